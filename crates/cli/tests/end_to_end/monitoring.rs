use std::{collections::BTreeSet, fs};

use tally_cluster::Operator;
use tally_node::metrics::Stage;

use crate::{
    getting_started::{Up, shell},
    harness::{Network, eventually, turn},
};

const ALERTS: &str = include_str!("../../../../ops/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../ops/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/operations.md");

fn words_from<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words
        .filter(|word| word.starts_with(prefix) && *word != prefix)
        .collect()
}

#[test]
fn the_manual_says_what_to_do_for_every_alert() {
    assert_eq!(words_from(ALERTS, "Tally"), words_from(MANUAL, "Tally"));
}

#[tokio::test]
async fn every_metric_that_an_alert_or_the_dashboard_reads_is_exported_and_every_stage_is_timed() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let up = Up::start(dir.path()).await;
    for command in &up.commands {
        shell(command).await;
    }
    let operator = Operator::open(dir.path()).unwrap();
    let mut exported = String::new();
    for place in &operator.layout().0 {
        let read = async || operator.metrics(place.node).await.ok();
        exported += &eventually("the node answers", read).await;
    }
    let (wanted, found) = (
        &words_from(ALERTS, "tally_") | &words_from(DASHBOARD, "tally_"),
        words_from(&exported, "tally_"),
    );
    let missing: Vec<_> = wanted.difference(&found).collect();
    assert!(missing.is_empty(), "no node exports {missing:?}");
    for stage in Stage::ALL {
        let count = format!("tally_stage_seconds_count{{stage=\"{stage}\"}}");
        let timed = exported
            .lines()
            .any(|line| line.starts_with(&count) && !line.ends_with(" 0"));
        assert!(timed, "{stage:?} was never timed");
    }
    up.ctrl_c().await;
}

#[tokio::test]
async fn logs_are_json_lines_that_hold_no_secret() {
    let network = Network::start().await;
    network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
    network.stop_all().await.unwrap();
    for node in network.nodes() {
        let log = fs::read_to_string(network.log_path(node)).unwrap();
        assert!(log.contains(&node.to_string()), "{node} logged nothing");
        for line in log.lines() {
            let entry: serde_json::Value = serde_json::from_str(line).expect(line);
            assert!(
                entry["timestamp"].is_string() && entry["level"].is_string(),
                "{line}"
            );
        }
        for file in fs::read_dir(network.folder_path(node).join("secrets")).unwrap() {
            let secret = fs::read_to_string(file.unwrap().path()).unwrap();
            assert!(
                !secret.lines().any(|line| log.contains(line)),
                "{node} logged a secret"
            );
        }
    }
}

#[tokio::test]
async fn status_fails_while_the_pool_is_dead_though_every_listed_node_is_ready() {
    let network = Network::start_with(|shape, _| shape.provers = 1).await;
    let well = network.tally(&["status", "--wait", "60"]).await.success();
    assert!(well.starts_with("Payments work."), "{well}");
    // As with a scaler's provers, which are not listed.
    let prover = tally_node::Peer::prover(0);
    network.operator().clone().forget(prover).unwrap();
    network.kill(prover);
    let failed =
        async || Some(network.tally(&["status"]).await).filter(|it| !it.0.status.success());
    eventually("status fails", failed)
        .await
        .fails_with("the pool has no provers");
    network.start(prover).unwrap();
    network.tally(&["status", "--wait", "60"]).await.success();
    network.finish().await;
}

#[tokio::test]
async fn status_names_a_replica_that_was_replaced_without_the_others_store() {
    let network = Network::start().await;
    let replaced = tally_node::Peer::replica(1);
    network.kill(replaced);
    network.wipe(replaced).unwrap();
    fs::remove_dir_all(network.folder_path(replaced).join("object-store")).unwrap();
    network.start(replaced).unwrap();
    let said = network.tally(&["status", "--wait", "60"]).await.success();
    assert!(said.contains("replica-1 makes no backups"), "{said}");
    network.finish().await;
}

#[tokio::test]
async fn a_gateway_that_is_named_by_host_answers_on_both_ip_versions() {
    let (network, gateway) = (Network::start().await, tally_node::Peer::gateway(0));
    let place = network.operator().layout().place(gateway).unwrap();
    let (port, mut folder) = (place.port.unwrap(), network.folder(gateway).unwrap());
    folder.config.listen = Some(place.on_host("g0.example.com").unwrap().listen_on(port));
    folder.save_config().unwrap();
    network.restart(gateway).await.unwrap();
    let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
    for host in ["127.0.0.1"].into_iter().chain(has_ipv6.then_some("[::1]")) {
        let client = network.client_of(format!("{host}:{port}"));
        let reader = tally_client::CheckedReader::new(client, network.keyring().clone());
        eventually(host, async || reader.tip().await.ok()).await;
    }
    network.finish().await;
}
