//! Mirrors on real processes: what they take off the replicas, and that no fault of one shows.

use std::{cell::Cell, fs};

use futures::future::join_all;
use tally_api::{Call, Cause};
use tally_client::{CheckedReader, Client, Link};
use tally_cluster::{Operator, Reading};
use tally_node::{Peer, Role};
use tally_protocol::AccountId;

use crate::{
    harness::{Network, TALLY, copy_folder, eventually, free_ports},
    key_changes::register::lose,
};

const MIRROR: Peer = Peer::mirror(0);

/// With a checkpoint every second, so that a mirror which lacks two seconds fetches one.
async fn start(mirrors: u32, mirror_settings: &str) -> Network {
    Network::start_with(|shape, spec| {
        shape.mirrors = mirrors;
        for role in [Role::Replica, Role::Mirror] {
            spec.settings
                .push((role, "checkpoint_blocks = 8".parse().unwrap()));
        }
        spec.settings
            .push((Role::Mirror, mirror_settings.parse().unwrap()));
    })
    .await
}

fn address(network: &Network) -> String {
    network
        .operator()
        .layout()
        .place(MIRROR)
        .unwrap()
        .address()
        .unwrap()
}

fn link(network: &Network) -> Link {
    network
        .operator()
        .folder()
        .tls
        .session(MIRROR, &address(network))
        .unwrap()
}

async fn metric(network: &Network, node: Peer, name: &str) -> Option<f64> {
    Reading::parse(&network.operator().metrics(node).await.ok()?).get(name)
}

/// Until each gateway sends its reads to the mirror, or until it sends them elsewhere.
async fn wait_for_reads(network: &Network, operator: &Operator, go_to_the_mirror: bool) {
    /// Far more than the gateways' probes could come to meanwhile.
    const READS: usize = 200;
    let asked = async || {
        let metrics = Reading::parse(&operator.metrics(MIRROR).await.ok()?);
        Some(metrics.get("reads_served_total")? + metrics.get("reads_refused_total")?)
    };
    for gateway in network.nodes_of(Role::Gateway) {
        let client = network.gateway(gateway.index as _);
        let have_moved = async || {
            let before = asked().await?;
            let read = |_| client.call(Call::Account(AccountId(rand::random())).at_least(0));
            let are_answered = join_all((0..READS).map(read))
                .await
                .iter()
                .all(Result::is_ok);
            let is_used = asked().await? >= before + READS as f64;
            (are_answered && is_used == go_to_the_mirror).then_some(())
        };
        eventually("the gateway's reads have moved", have_moved).await;
    }
}

/// Until the mirror by itself shows every block that the network has, with the same hashes.
async fn wait_for_whole_copy(network: &Network) {
    let mirror = CheckedReader::new(
        Client::over(vec![link(network)]).unwrap(),
        network.keyring().clone(),
    );
    let replicas = network.operator().reader().unwrap();
    let tip = eventually("there is a tip", async || replicas.tip().await.ok()).await;
    let mut expected = tip.hash();
    for height in (0..=tip.height).rev() {
        let block = eventually("the mirror has it", async || {
            mirror.block(height).await.ok()
        })
        .await;
        assert_eq!(block.signed.header.hash(), expected);
        expected = block.signed.header.parent;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_stay_right_while_a_mirror_is_killed_paused_rolled_back_and_wiped() {
    let network = start(1, "").await;
    let (is_done, rounds) = (Cell::new(false), Cell::new(0));
    let pay_and_read = async |gateway| {
        let reader = CheckedReader::new(network.gateway(gateway), network.keyring().clone());
        let (mut payer, shop) = (network.account(), network.account());
        while !is_done.get() {
            let paid = network.pay(&mut payer, &shop, 1).await;
            reader.header(paid.receipt.height()).await.unwrap();
            for _ in 0..20 {
                // The reader checks each proof, and that no tip is below one that it has seen.
                let (_, leaf) = reader.account(payer.id()).await.unwrap();
                assert_eq!(leaf.unwrap().nonce, paid.intent.nonce());
            }
            network.consuming(&shop, &[&paid]).await;
            rounds.set(rounds.get() + 1);
        }
    };
    let load_goes_on = async || {
        let (wanted, height) = (rounds.get() + 8, network.tip().await.height + 24);
        eventually("the load goes on", async || {
            (rounds.get() >= wanted).then_some(())
        })
        .await;
        network.wait_for_height(height).await;
    };
    let faults = async {
        let (data, saved) = (
            network.folder_path(MIRROR).join("data"),
            network.dir().join("saved"),
        );
        wait_for_reads(&network, network.operator(), true).await;
        network.pause(MIRROR).unwrap();
        load_goes_on().await;
        network.resume(MIRROR).unwrap();
        for fault in ["killed", "rolled back", "wiped"] {
            let served = async || metric(&network, MIRROR, "reads_served_total").await;
            let before = eventually("it runs", served).await;
            // Far more than the gateways' probes could come to.
            let is_used = async || served().await.filter(|it| *it > before + 1500.0);
            eventually("the gateways read from it", is_used).await;
            network.kill(MIRROR);
            match fault {
                "killed" => copy_folder(&data, &saved),
                _ => network.wipe(MIRROR).unwrap(),
            }
            if fault == "rolled back" {
                fs::rename(&saved, &data).unwrap();
            }
            network.start(MIRROR).unwrap();
            wait_for_whole_copy(&network).await;
            let alarm = network.status(MIRROR).await.unwrap().alarm;
            assert_eq!(alarm, None, "{fault}");
        }
        is_done.set(true);
    };
    tokio::join!(
        join_all([0, 1].repeat(4).into_iter().map(&pay_and_read)),
        faults
    );
    let status = network.status(MIRROR).await.unwrap();
    assert!(status.alarm.is_none() && status.details["checkpoint_bytes_fetched"] != 0);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_never_serves_the_blocks_that_a_resume_has_left_behind() {
    let network = start(1, "").await;
    let (mut payer, shop) = (network.account(), network.account());
    let (account, mirror) = (payer.id(), link(&network));
    let before = network.reader.account(account).await.unwrap().1;
    let pay = async || {
        let paid = network.pay(&mut payer, &shop, 1).await;
        let height = paid.receipt.height() as f64;
        let is_notarized = async || {
            metric(&network, network.leader().await?, "notary_height")
                .await
                .filter(|it| *it >= height)
        };
        eventually("the notary has the block", is_notarized).await;
        wait_for_whole_copy(&network).await;
    };
    lose(&network, pay).await;
    let read = async || mirror.call(Call::Account(account).at_least(0)).await;
    eventually("its lease runs out", async || read().await.err()).await;

    let first_answer = eventually("it serves again", async || read().await.ok());
    let (resumed, first_answer) = tokio::join!(
        network.tally(&["backup", "resume", "--give-up-backups"]),
        first_answer
    );
    resumed.success();
    let answer: tally_api::AccountAnswer = first_answer.answer.try_into().unwrap();
    let tip = answer.tip.check(network.keyring()).unwrap();
    assert!(tip.restored_ms > 0);
    assert_eq!(answer.proof.check(&tip, &account).unwrap(), before);
    wait_for_whole_copy(&network).await;
    wait_for_reads(&network, network.operator(), true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_is_added_and_revoked_on_a_running_network_with_no_new_charter() {
    let network = Network::start().await;
    let charter = async || network.status(Peer::replica(0)).await.unwrap().charter;
    let (before, port) = (charter().await, free_ports().to_string());
    let issue = [
        "credential",
        "issue",
        "mirror",
        "--host",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    assert!(
        network
            .tally(&issue)
            .await
            .success()
            .contains("Issued mirror-0")
    );
    let grown = tally_cluster::LocalCluster::open(TALLY.as_ref(), network.dir()).unwrap();
    grown.start(MIRROR).unwrap();
    wait_for_reads(&network, grown.operator(), true).await;
    let (mut payer, shop) = (network.account(), network.account());
    network.pay(&mut payer, &shop, 1).await;
    assert!(
        network
            .tally(&["status", "--wait", "60"])
            .await
            .success()
            .contains("mirror-0")
    );

    network
        .tally(&["credential", "revoke", "mirror-0"])
        .await
        .success();
    wait_for_reads(&network, grown.operator(), false).await;
    let is_shut_out = async || grown.status(MIRROR).await.ok().filter(|it| !it.ready);
    eventually("the replicas refuse it", is_shut_out).await;
    network.pay(&mut payer, &shop, 1).await;
    assert!(
        !network
            .tally(&["status", "--wait", "60"])
            .await
            .success()
            .contains("mirror-0")
    );
    assert_eq!(charter().await, before);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_deletes_its_oldest_blocks_and_a_replica_answers_for_them() {
    let network = start(1, "mirror_block_bytes = 1").await;
    let (mut payer, shop, mirror) = (network.account(), network.account(), link(&network));
    let paid = network.pay(&mut payer, &shop, 1).await;
    let block = paid.receipt.height();
    network.wait_for_height(block + 24).await;
    wait_for_whole_copy(&network).await;
    // That closes its segments.
    network.restart(MIRROR).await.unwrap();
    let is_deleted = async || {
        let answer = mirror
            .call(
                Call::Block {
                    block,
                    from_entry: 0,
                }
                .at_least(0),
            )
            .await;
        answer.err().filter(|it| it.cause() == Cause::NotHereYet)
    };
    eventually("the block is deleted", is_deleted).await;
    wait_for_reads(&network, network.operator(), true).await;
    let later = network.pay(&mut payer, &shop, 1).await;
    network
        .commit(&shop.sign(network.consuming(&shop, &[&paid, &later]).await))
        .await;
    let path = Call::BlockPath {
        block: later.receipt.height(),
    };
    eventually("it has later blocks' paths", async || {
        mirror.call(path.clone().at_least(0)).await.ok()
    })
    .await;
    assert_eq!(network.status(MIRROR).await.unwrap().alarm, None);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_whose_last_block_no_replica_can_read_serves_from_a_checkpoint() {
    let store = tempfile::tempdir().unwrap();
    let location = store.path().to_str().unwrap();
    let settings = toml::toml! {
        checkpoint_blocks = 8
        retained_log_bytes = 2000
        recent_block_bytes = 0
        store = { location = location, local_bytes = 0 }
    };
    let network = Network::start_with(|shape, spec| {
        shape.mirrors = 1;
        spec.settings.push((Role::Replica, settings));
        spec.settings
            .push((Role::Mirror, toml::toml! { checkpoint_blocks = 8 }));
    })
    .await;
    let (mut payer, shop) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &shop, 1).await;
    network.wait_for_height(paid.receipt.height() + 24).await;
    wait_for_whole_copy(&network).await;
    network.kill(MIRROR);

    // An index is written within 32 blocks.
    let height = network.tip().await.height;
    network.wait_for_height(height + 40).await;
    let replicas = network.nodes_of(Role::Replica);
    let indexes = |it: &Peer| fs::read_dir(network.folder_path(*it).join("data/archive/indexes"));
    let old = replicas.iter().flat_map(|it| indexes(it).unwrap());
    let old = Vec::from_iter(old.map(|it| it.unwrap().path()));
    while old.iter().any(|path| path.exists()) {
        network.pay(&mut payer, &shop, 1).await;
    }
    replicas.iter().for_each(|it| network.kill(*it));
    for folder in fs::read_dir(store.path()).unwrap() {
        fs::remove_dir_all(folder.unwrap().path().join("segments")).unwrap();
    }
    for node in replicas.iter().chain([&MIRROR]) {
        network.start(*node).unwrap();
    }
    let serves = async || network.status(MIRROR).await.ok().filter(|it| it.ready);
    let status = eventually("the mirror serves", serves).await;
    assert!(status.height > Some(height + 40));
}
