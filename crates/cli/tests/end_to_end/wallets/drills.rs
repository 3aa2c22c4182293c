//! A drill signs with production's authority, so its charters are valid there too.

use tally_api::Call;
use tally_client::Client;
use tally_cluster::Operator;
use tally_dispatch::PoolAdmin;
use tally_node::{ClientFile, NodeFolder, Peer, Secret};
use tally_protocol::{Charter, Directive, Keyring, Retired};
use tokio::time::timeout;

use super::Town;
use crate::harness::{Network, PATIENCE, Ran, eventually, text};

/// A keyring with the charter of a drill that was resumed a minute ago, and then made `change`.
fn after_a_drill(network: &Network, change: impl FnOnce(&mut Charter)) -> Keyring {
    let keyring = network.keyring().afresh();
    let mut charter = keyring.first_charter();
    charter.serial = (tally_timing::unix_ms() / 1000 - 60) as u32;
    change(&mut charter);
    let signed = network.operator().sign(Directive::Charter(charter.into()));
    assert!(
        keyring
            .adopt(&signed.unwrap().to_charter().unwrap())
            .unwrap()
    );
    keyring
}

/// Starts `node` with the drill's charter, which must leave it able to serve.
async fn stray(network: &Network, node: Peer, drill: &Keyring) {
    network.kill(node);
    NodeFolder::write_charter(&network.folder_path(node), drill).unwrap();
    network.start(node).unwrap();
    network.wait_ready(&[node]).await.unwrap();
    let shown = network.status(node).await.unwrap().charter;
    assert_eq!(shown, drill.charter_serial());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drills_gateway_passes_on_productions_charter_and_not_its_own() {
    let (network, node) = (Network::start().await, Peer::gateway(1));
    network.tally(&["credential", "publish"]).await.success();
    let in_force = Operator::open(network.dir()).unwrap().keyring().keys();
    stray(&network, node, &after_a_drill(&network, |_| {})).await;

    let place = network.operator().layout().place(node).unwrap();
    let file = ClientFile {
        keyring: network.keyring().afresh(),
        gateways: vec![place.address().unwrap()],
        ..network.client_file()
    };
    let client = Client::to_network(&file).unwrap();
    let ask = async || client.call(Call::Genesis.at_least(0)).await.ok();
    let tally_api::Answer::Genesis(told) = eventually("it answers", ask).await.answer else {
        panic!("that is no genesis");
    };
    assert_eq!(
        (file.keyring.keys(), told.keys()),
        (in_force.clone(), in_force.clone())
    );
    let peer = network.status(Peer::gateway(0)).await.unwrap();
    assert!(peer.charter <= in_force.serial);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_keys_takes_no_charter_from_a_drills_gateway() {
    let (network, node) = (Network::start().await, Peer::gateway(1));
    stray(&network, node, &after_a_drill(&network, |_| {})).await;
    let refused = network.tally(&["credential", "publish"]).await;
    let operator = Operator::open(network.dir()).unwrap();
    assert_eq!(operator.keyring().charter_serial(), 0);
    refused.fails_with("If the gateway is a drill's, stop it");

    network.kill(node);
    network.tally(&["credential", "publish"]).await.success();
}

/// Resumes beside a gateway of a drill that has retired the monitor, and then made `change`.
async fn resume_beside_a_drill(network: &Network, change: impl FnOnce(&mut Charter)) -> Ran {
    let drill = after_a_drill(network, |charter| {
        change(charter);
        let (node, serial) = ("monitor-0".to_owned(), charter.serial);
        charter.retired.push(Retired { node, serial });
    });
    stray(network, Peer::gateway(1), &drill).await;
    let resumed = network.tally(&["backup", "resume", "--unnoticed"]).await;
    let keys = Operator::open(network.dir()).unwrap().keyring().keys();
    assert!(keys.retired.is_empty(), "it has taken the drill's charter");
    resumed
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_takes_no_charter_from_a_drills_gateway() {
    let network = Network::start().await;
    let refused = resume_beside_a_drill(&network, |_| {}).await;
    refused.fails_with("If the gateway is a drill's, stop it");

    network.kill(Peer::gateway(1));
    (network.tally(&["backup", "resume", "--unnoticed"]).await).success();
}

/// served-2. The serials of 71001ba make no leap after a resume.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it has taken the drill's charter")]
async fn a_resume_takes_no_charter_from_a_gateway_of_an_earlier_releases_drill() {
    resume_beside_a_drill(&Network::start().await, |charter| charter.serial = 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drills_dispatcher_passes_on_productions_charter_and_not_its_own() {
    let (network, node) = (Network::start().await, Peer::dispatcher(1));
    network.tally(&["credential", "publish"]).await.success();
    let operator = Operator::open(network.dir()).unwrap();
    let in_force = operator.keyring().keys();
    stray(&network, node, &after_a_drill(&network, |_| {})).await;

    let pool = PoolAdmin::connect(operator.folder()).unwrap();
    eventually("it answers", async || pool.figures().await.swap_remove(1)).await;
    assert_eq!(operator.keyring().keys(), in_force);
    network
        .pay(&mut network.account(), &network.issuer(), 1)
        .await;
    for other in network.nodes().into_iter().filter(|it| *it != node) {
        assert!(network.status(other).await.unwrap().charter <= in_force.serial);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_that_took_a_drills_keys_comes_back_after_a_resume_and_a_charter() {
    let (town, issuer) = Town::start().await;
    let network = &town.network;
    let keyring = after_a_drill(network, |charter| {
        let mut members = charter.replicas.clone();
        for member in &mut members {
            let key = Secret::generate().signing_key().public();
            member.key = charter.add_key(key).unwrap();
        }
        charter.set_replicas(members);
        charter.end_broken_sets(1);
    });
    let (file, path) = (network.client_file(), town.path("drill.json"));
    ClientFile { keyring, ..file }.write(&path).unwrap();
    issuer.json(&["network", text(&path)]).await;
    let refuses = async || {
        let ran = timeout(PATIENCE, issuer.run(&["--timeout", "2", "balance"])).await;
        let ran = ran.expect("it keeps its time-out");
        String::from_utf8_lossy(&ran.0.stderr)
            .contains("not attested")
            .then_some(())
    };
    eventually("it refuses production's blocks", refuses).await;

    (network.tally(&["backup", "resume", "--unnoticed"]).await).success();
    network.tally(&["credential", "publish"]).await.success();
    assert_eq!(issuer.json(&["mint", "1"]).await["status"], "committed");
    assert_eq!(issuer.json(&["balance"]).await["balance"], 1_000_001);
}
