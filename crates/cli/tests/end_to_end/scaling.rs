use std::time::{Duration, SystemTime};

use tally_node::{Peer, Role};
use tally_scaler::{Commands, LocalPool, LocalPoolSpec, Settings, seed_history};

use crate::harness::{Network, TALLY, eventually};

const SCALER: Peer = Peer::new(Role::Scaler, 0);

/// Each node is a file in the scaler's folder, and every start is written down.
pub fn file_provider(nodes: u32) -> Settings {
    let shell = |script| ["sh", "-c", script, "sh"].map(str::to_owned).to_vec();
    let commands = Commands {
        start: shell("touch \"$@\"; printf '%s\\n' \"$@\" >> started"),
        list: shell("ls"),
        stop: shell("rm -f \"$@\""),
    };
    Settings {
        min_nodes: nodes,
        max_nodes: nodes * 2,
        commands: Some(commands),
        ..Settings::default()
    }
}

async fn network_with_stopped_scaler() -> Network {
    let network = Network::start_with(|shape, spec| {
        (shape.scaler, shape.provers) = (true, 1);
        spec.settings.push((
            Role::Scaler,
            toml::Table::try_from(file_provider(0)).unwrap(),
        ));
    })
    .await;
    network.stop(SCALER).await.unwrap();
    network
}

fn configure(network: &Network, settings: Settings) {
    let mut folder = network.folder(SCALER).unwrap();
    folder.config.settings = toml::Table::try_from(settings).unwrap();
    folder.save_config().unwrap();
}

/// The network's only provers become those of a local pool, which starts at its minimum.
async fn local_pool(network: &Network, min: u32, max: u32) -> LocalPool {
    network.kill(Peer::prover(0));
    configure(network, Settings::default());
    let spec = LocalPoolSpec {
        program: TALLY.into(),
        prover_dirs: vec![network.folder_path(Peer::prover(0))],
        log: network.log_path(Peer::prover(0)),
        scaler_dir: Some(network.folder_path(SCALER)),
        min,
        at_start: min,
        max,
        join_delay: Duration::from_secs(2)..=Duration::from_secs(3),
        seed: 0,
    };
    LocalPool::start(spec).await.unwrap()
}

async fn wait_for(network: &Network, figure: &str, value: u32) {
    let reached =
        async || (network.status(SCALER).await.ok()?.details[figure] == value).then_some(());
    eventually(&format!("the scaler has {value} {figure}"), reached).await;
}

#[tokio::test]
async fn a_dead_node_is_replaced_and_the_scalers_death_stops_no_payment() {
    let network = network_with_stopped_scaler().await;
    let pool = local_pool(&network, 2, 2).await;
    network.start(SCALER).unwrap();
    wait_for(&network, "serving", 2).await;

    pool.lose(0).unwrap();
    eventually("the node is ordered again", async || {
        (pool.serving() == [1, 2]).then_some(())
    })
    .await;
    wait_for(&network, "serving", 2).await;
    network.kill(SCALER);
    network
        .pay(&mut network.account(), &network.account(), 5)
        .await;
    assert_eq!(pool.serving(), [1, 2]);

    pool.stop().await.unwrap();
    assert_eq!(pool.failure(), None);
    network.finish().await;
}

#[tokio::test]
async fn a_forecast_grows_the_pool_and_nodes_over_a_lowered_maximum_are_drained() {
    let network = network_with_stopped_scaler().await;
    let pool = local_pool(&network, 1, 20).await;
    let yesterday = vec![(-600.0, 5000.0), (600.0, 5000.0)];
    seed_history(
        &network.folder_path(SCALER),
        &[yesterday],
        SystemTime::now(),
    )
    .unwrap();
    network.start(SCALER).unwrap();
    wait_for(&network, "serving", 20).await;
    let metrics = network.operator().metrics(SCALER).await.unwrap();
    let wanted = metrics
        .lines()
        .find(|line| line.starts_with("tally_provers_wanted"));
    assert!(wanted.unwrap().ends_with(" 20"), "{metrics}");

    network.stop(SCALER).await.unwrap();
    let settings = network.folder(SCALER).unwrap().settings().unwrap();
    configure(
        &network,
        Settings {
            max_nodes: 19,
            ..settings
        },
    );
    network.start(SCALER).unwrap();
    eventually("a node is stopped", async || {
        (pool.counts().serving == 19).then_some(())
    })
    .await;
    let needed = &network.status(SCALER).await.unwrap().details["needed"];
    assert!(
        needed["forecast"].as_u64().unwrap() > 19,
        "the history outlived the restart"
    );
    network
        .pay(&mut network.account(), &network.account(), 5)
        .await;
    network.finish().await;
}

#[tokio::test]
async fn a_scaler_killed_while_its_nodes_join_does_not_order_them_again() {
    let network = network_with_stopped_scaler().await;
    configure(&network, file_provider(3));
    let started =
        || std::fs::read_to_string(network.folder_path(SCALER).join("started")).unwrap_or_default();
    for _ in 0..3 {
        network.start(SCALER).unwrap();
        network.wait_ready(&[SCALER]).await.unwrap();
        eventually("the nodes are ordered", async || {
            (!started().is_empty()).then_some(())
        })
        .await;
        wait_for(&network, "joining", 3).await;
        network.kill(SCALER);
    }
    assert_eq!(started(), "node-0\nnode-1\nnode-2\n");
    network.finish().await;
}

#[tokio::test]
async fn a_scaler_that_is_revoked_is_missed_no_more() {
    let network = network_with_stopped_scaler().await;
    assert!(!network.tally(&["status"]).await.0.status.success());
    (network.tally(&["credential", "revoke", "scaler-0"]).await).success();
    let status = network.tally(&["status", "--wait", "60"]).await.success();
    assert!(!status.contains("scaler-0"), "{status}");
}
