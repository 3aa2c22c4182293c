//! Disks are lost after the replicas have changed, and spare folders and backups are from before.

use std::{fs, path::Path, time::Duration};

use tally_cluster::{NetworkSpec, Operator, Shape};
use tally_node::{FirstStart, NodeFolder, NodeStatus, Peer, Role};
use tally_protocol::{Hash, Header};
use tokio::{net::TcpStream, time::sleep};

use super::{run_with_ports, settles_on};
use crate::{
    harness::{
        Network, PATIENCE, copy_folder, copy_of_operator, eventually, free_ports, run, text,
    },
    replicas::rollbacks::{Snapshot, wait_until_notarized},
};

fn each(replicas: &[u32]) -> impl Iterator<Item = Peer> {
    replicas.iter().copied().map(Peer::replica)
}

fn start(network: &Network, replicas: &[u32]) {
    each(replicas).for_each(|it| network.start(it).unwrap());
}

/// Leaves each with its folder as `tally init` made it.
fn lose_machines(network: &Network, replicas: &[u32]) {
    each(replicas).for_each(|it| network.kill(it));
    for replica in each(replicas) {
        network.wipe(replica).unwrap();
        let folder = network.folder_path(replica);
        _ = fs::remove_file(folder.join("charter.json"));
        fs::remove_dir_all(folder.join(NodeFolder::DEFAULT_STORE)).unwrap();
        fs::create_dir(folder.join(NodeFolder::DEFAULT_STORE)).unwrap();
    }
}

async fn add(network: &Network, added: &[u32], members: &[u32]) {
    let hosts = vec!["127.0.0.1"; added.len()].join(",");
    run_with_ports(network, &["replicas", "add", &hosts]).await;
    start(network, added);
    settles_on(network, members).await;
}

async fn remove(network: &Network, removed: &[u32]) {
    let names = Vec::from_iter(each(removed).map(|it| it.to_string())).join(",");
    network
        .tally(&["replicas", "remove", &names])
        .await
        .success();
    each(removed).for_each(|it| network.kill(it));
}

async fn backup(network: &Network, action: &str, replica: Peer, store: &Path) {
    let folder = network.folder_path(replica);
    let places = ["--dir", text(&folder), "--store", text(store)];
    run([&["backup", action][..], &places].concat())
        .await
        .success();
}

async fn block_one(network: &Network) -> Hash {
    let read = async || network.operator().reader().ok()?.block(1).await.ok();
    eventually("it is served", read).await.signed.header.hash()
}

/// Several times as long as a new chain takes to begin.
async fn assert_none_serves(network: &Network, replicas: &[u32]) {
    for replica in each(replicas) {
        eventually("it runs", async || network.status(replica).await.ok()).await;
    }
    sleep(Duration::from_secs(4)).await;
    for replica in each(replicas) {
        let status = network.status(replica).await.unwrap();
        assert_eq!((status.ready, status.height), (false, None), "{status:?}");
    }
}

#[tokio::test]
async fn the_first_three_of_five_begin_no_second_chain_from_their_spare_folders() {
    let network = Network::start().await;
    add(&network, &[3, 4], &[0, 1, 2, 3, 4]).await;
    let first = block_one(&network).await;
    each(&[3, 4]).for_each(|it| network.pause(it).unwrap());
    lose_machines(&network, &[0, 1, 2]);
    start(&network, &[0, 1, 2]);
    assert_none_serves(&network, &[0, 1, 2]).await;

    each(&[3, 4]).for_each(|it| network.resume(it).unwrap());
    network.tally(&["backup", "resume"]).await.success();
    settles_on(&network, &[0, 1, 2, 3, 4]).await;
    assert_eq!(block_one(&network).await, first);
}

#[tokio::test]
async fn two_of_five_whose_folders_know_no_others_wait_for_them_and_rejoin() {
    let network = Network::start().await;
    remove(&network, &[2]).await;
    fs::remove_dir_all(network.folder_path(Peer::replica(2))).unwrap();
    let of_two = fs::read(network.operator().folder().path().join("charter.json")).unwrap();
    add(&network, &[2], &[0, 1, 2]).await;
    add(&network, &[3, 4], &[0, 1, 2, 3, 4]).await;
    let first = block_one(&network).await;
    each(&[2, 3, 4]).for_each(|it| network.pause(it).unwrap());
    lose_machines(&network, &[0, 1]);
    for replica in each(&[0, 1]) {
        fs::write(network.folder_path(replica).join("charter.json"), &of_two).unwrap();
    }
    start(&network, &[0, 1]);
    assert_none_serves(&network, &[0, 1]).await;

    each(&[2, 3, 4]).for_each(|it| network.resume(it).unwrap());
    settles_on(&network, &[0, 1, 2, 3, 4]).await;
    assert_eq!(block_one(&network).await, first);
}

#[tokio::test]
async fn a_spare_folder_from_before_an_addition_joins() {
    let network = Network::start().await;
    add(&network, &[3, 4], &[0, 1, 2, 3, 4]).await;
    lose_machines(&network, &[0]);
    start(&network, &[0]);
    settles_on(&network, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test]
async fn a_spare_folder_that_knows_nobodys_address_joins() {
    let network = Network::start().await;
    for moved in [1, 2] {
        let name = Peer::replica(moved).to_string();
        run_with_ports(&network, &["replicas", "move", &name, "127.0.0.1"]).await;
        network.kill(Peer::replica(moved));
        start(&network, &[moved]);
        settles_on(&network, &[0, 1, 2]).await;
    }
    lose_machines(&network, &[0]);
    start(&network, &[0]);
    settles_on(&network, &[0, 1, 2]).await;
}

#[tokio::test]
async fn half_of_four_disks_are_lost_and_the_resume_goes_on_from_the_others() {
    let network = Network::start().await;
    add(&network, &[3], &[0, 1, 2, 3]).await;
    let first = block_one(&network).await;
    lose_machines(&network, &[0, 1]);
    start(&network, &[0, 1]);
    network.tally(&["backup", "resume"]).await.success();
    settles_on(&network, &[0, 1, 2, 3]).await;
    assert_eq!(block_one(&network).await, first);
}

async fn save(network: &Network, store: &Path) {
    network.stop(Peer::replica(0)).await.unwrap();
    backup(network, "save", Peer::replica(0), store).await;
    start(network, &[0]);
    (network.wait_ready(&network.nodes_of(Role::Replica)).await).unwrap();
}

async fn restore(network: &Network, members: &[u32], store: &Path) {
    each(members).for_each(|it| network.kill(it));
    for replica in each(members) {
        network.wipe(replica).unwrap();
        backup(network, "restore", replica, store).await;
    }
    start(network, members);
}

async fn restore_and_resume(network: &Network, members: &[u32], store: &Path, options: &[&str]) {
    restore(network, members, store).await;
    let resume = [&["backup", "resume"], options].concat();
    let resume = tokio::time::timeout(PATIENCE, network.tally(&resume));
    resume.await.expect("the resume ends").success();
    settles_on(network, members).await;
}

/// The gateways may still be on the lost chain at first.
async fn assert_audits(network: &Network) {
    eventually("it audits", async || {
        network
            .tally(&["audit"])
            .await
            .0
            .status
            .success()
            .then_some(())
    })
    .await;
}

/// Saves a backup, has `change` leave the network with `members`, and resumes them from that backup.
async fn assert_resumes_from_before(
    adjust: impl FnOnce(&mut Shape, &mut NetworkSpec),
    change: impl AsyncFnOnce(&Network),
    members: &[u32],
) {
    let (network, store) = (
        Network::start_with(adjust).await,
        tempfile::tempdir().unwrap(),
    );
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 1).await;
    network.wait_for_height(paid.receipt.height() + 10).await;
    save(&network, store.path()).await;
    change(&network).await;

    restore_and_resume(&network, members, store.path(), &[]).await;
    let height = paid.receipt.height();
    let read = async || network.operator().reader().ok()?.block(height).await.ok();
    let kept = eventually("it is served", read).await.signed.header;
    assert_eq!(kept, paid.receipt.block.header);
    assert_audits(&network).await;

    // The log's own list of members is the new one too.
    each(members).for_each(|it| network.kill(it));
    start(&network, members);
    settles_on(&network, members).await;
}

#[tokio::test]
async fn a_backup_of_five_replicas_is_resumed_by_the_three_that_stayed() {
    let shrink = async |network: &Network| remove(network, &[3, 4]).await;
    assert_resumes_from_before(|shape, _| shape.replicas = 5, shrink, &[0, 1, 2]).await;
}

#[tokio::test]
async fn a_backup_is_resumed_when_most_of_its_voters_have_been_replaced() {
    let replace = async |network: &Network| {
        add(network, &[3, 4], &[0, 1, 2, 3, 4]).await;
        remove(network, &[0, 1]).await;
    };
    assert_resumes_from_before(|_, _| {}, replace, &[2, 3, 4]).await;
}

#[tokio::test]
async fn a_folder_that_is_written_after_the_network_has_shrunk_starts() {
    let network = Network::start_with(|shape, _| shape.replicas = 5).await;
    remove(&network, &[3, 4]).await;
    run_with_ports(&network, &["replicas", "move", "replica-2", "127.0.0.1"]).await;
    network.kill(Peer::replica(2));
    start(&network, &[2]);
    settles_on(&network, &[0, 1, 2]).await;
}

/// Stops every node, and returns what puts `part` of the first three replicas' folders back.
fn snapshot(network: &Network) -> impl AsyncFn(&str) {
    let snapshot = Snapshot::of(network);
    async move |part: &str| {
        wait_until_notarized(network, &*network.tip().await).await;
        network.kill_all();
        snapshot.roll_back(part);
    }
}

async fn status_shows(network: &Network, replicas: &[u32], holds: impl Fn(&NodeStatus) -> bool) {
    let operator = Operator::open(network.dir()).unwrap();
    for replica in each(replicas) {
        let shows = async || operator.status(replica).await.ok().filter(&holds);
        eventually(&format!("{replica}'s status has changed"), shows).await;
    }
}

async fn wait_for_resume(network: &Network, replicas: &[u32]) {
    let waits = |it: &NodeStatus| {
        !it.ready && (it.alarm.as_ref()).is_some_and(|it| it.contains("tally backup resume"))
    };
    status_shows(network, replicas, waits).await;
}

async fn pay(network: &Network) -> Header {
    let paid = network
        .pay(&mut network.account(), &network.issuer(), 1)
        .await;
    paid.receipt.block.header
}

async fn assert_resume_keeps(network: &Network, members: &[u32], block: &Header) {
    network.tally(&["backup", "resume"]).await.success();
    settles_on(network, members).await;
    let gateway = Peer::gateway(0);
    network.kill(gateway);
    network.start(gateway).unwrap();
    let read = async || {
        let reader = Operator::open(network.dir()).unwrap().reader().ok()?;
        reader.block(block.height).await.ok()
    };
    assert_eq!(&eventually("it is served", read).await.signed.header, block);
}

async fn assert_newcomers_blocks_are_kept(restart: impl AsyncFnOnce(&Network)) {
    let network = Network::start().await;
    let roll_back = snapshot(&network);
    network.start_all().await.unwrap();
    add(&network, &[3, 4], &[0, 1, 2, 3, 4]).await;
    let paid = pay(&network).await;
    status_shows(&network, &[3, 4], |it| it.height > Some(paid.height)).await;
    // With the notary's last block they would need no resume.
    each(&[3, 4]).for_each(|it| network.kill(it));
    (network.wait_for_height(network.tip().await.height + 20)).await;
    roll_back("").await;
    restart(&network).await;
    wait_for_resume(&network, &[0, 1, 2, 3, 4]).await;
    status_shows(&network, &[3, 4], |it| it.state == "silent").await;
    assert_resume_keeps(&network, &[0, 1, 2, 3, 4], &paid).await;
}

#[tokio::test]
async fn after_a_rollback_of_the_first_three_the_resume_keeps_what_the_newcomers_logs_hold() {
    let restart = async |network: &Network| {
        start(network, &[0, 1, 2]);
        wait_for_resume(network, &[0, 1, 2]).await;
        start(network, &[3, 4]);
    };
    assert_newcomers_blocks_are_kept(restart).await;
}

#[tokio::test]
async fn newcomers_take_no_entry_from_rolled_back_replicas_that_start_after_them() {
    let restart = async |network: &Network| {
        start(network, &[3, 4]);
        status_shows(network, &[3, 4], |it| it.waiting_for == [0, 1, 2]).await;
        start(network, &[0, 1, 2]);
    };
    assert_newcomers_blocks_are_kept(restart).await;
}

#[tokio::test]
async fn replicas_from_before_a_removal_say_what_ends_their_wait() {
    let network = Network::start_with(|shape, _| shape.replicas = 5).await;
    let paid = pay(&network).await;
    let roll_back = snapshot(&network);
    network.start_all().await.unwrap();
    remove(&network, &[3, 4]).await;
    roll_back("data").await;
    start(&network, &[0, 1, 2]);
    wait_for_resume(&network, &[0, 1, 2]).await;
    assert_resume_keeps(&network, &[0, 1, 2], &paid).await;
}

#[tokio::test]
async fn the_status_names_the_resume_for_whole_folders_from_before_a_removal() {
    let network = Network::start().await;
    let paid = pay(&network).await;
    let roll_back = snapshot(&network);
    network.start_all().await.unwrap();
    remove(&network, &[2]).await;
    roll_back("").await;
    start(&network, &[0, 1]);
    status_shows(&network, &[0, 1], |it| it.waiting_for == [2]).await;
    wait_for_resume(&network, &[0, 1]).await;
    let status = network.tally(&["status"]).await;
    status.fails_with("Payments do not work");
    assert!(status.stdout().contains("tally backup resume"));
    assert_resume_keeps(&network, &[0, 1], &paid).await;
}

#[tokio::test]
async fn a_whole_folder_from_before_an_addition_and_a_removal_rejoins() {
    let network = Network::start().await;
    let roll_back = snapshot(&network);
    network.start_all().await.unwrap();
    add(&network, &[3, 4], &[0, 1, 2, 3, 4]).await;
    remove(&network, &[0, 1]).await;
    settles_on(&network, &[2, 3, 4]).await;
    let paid = pay(&network).await;
    status_shows(&network, &[3, 4], |it| it.height > Some(paid.height)).await;
    roll_back("").await;
    // Its gate starts before anybody can bring it the newer charter.
    start(&network, &[2]);
    status_shows(&network, &[2], |it| it.waiting_for == [0, 1]).await;
    start(&network, &[3, 4]);
    status_shows(&network, &[2], |it| {
        it.ready && it.height > Some(paid.height)
    })
    .await;
}

#[tokio::test]
async fn an_old_copy_that_is_put_over_a_folder_which_has_seen_a_block_begins_no_chain() {
    let network = Network::start().await;
    wait_until_notarized(&network, &*network.tip().await).await;
    network.kill_all();
    lose_machines(&network, &[0, 1, 2]);
    let leave = FirstStart::of(network.operator().folder());
    each(&[0, 1, 2]).for_each(|it| leave.grant(it).unwrap());

    start(&network, &[0, 1, 2]);
    wait_for_resume(&network, &[0, 1, 2]).await;
    let status = network.tally(&["status", "--wait", "1"]).await;
    assert!(!status.0.status.success());
    assert_none_serves(&network, &[0, 1, 2]).await;
}

#[tokio::test]
async fn no_rollback_to_before_every_replica_got_keys_is_served() {
    let (network, all) = (Network::start().await, [0, 1, 2]);
    let roll_back = snapshot(&network);
    network.start_all().await.unwrap();
    for replica in each(&all) {
        let replace = ["credential", "replace", &replica.to_string()];
        network.tally(&replace).await.success();
        settles_on(&network, &all).await;
    }
    roll_back("").await;
    start(&network, &all);
    wait_for_resume(&network, &all).await;
}

/// Of the keys that the network began with.
fn last_height_of_the_first_keys(network: &Network) -> u64 {
    let operator = Operator::open(network.dir()).unwrap();
    operator.keyring().keys().key_sets[0].last_height.unwrap()
}

#[tokio::test]
async fn a_rollback_to_before_a_change_of_keys_is_resumed_with_the_new_ones() {
    let (network, all) = (Network::start().await, [0, 1, 2]);
    let kept = pay(&network).await;
    let snapshot = Snapshot::of(&network);
    network.start_all().await.unwrap();
    (network.tally(&["credential", "replace", "replica-1"]).await).success();
    settles_on(&network, &all).await;
    network.kill(Peer::replica(0));
    let ended_at = last_height_of_the_first_keys(&network);
    wait_until_notarized(&network, &*network.wait_for_height(ended_at + 1).await).await;
    network.kill_all();
    let (rekeyed, new_folder) = (
        network.folder_path(Peer::replica(1)),
        network.dir().join("new"),
    );
    copy_folder(&rekeyed, &new_folder);
    snapshot.roll_back("");
    start(&network, &all);
    wait_for_resume(&network, &all).await;

    network.kill(Peer::replica(1));
    for name in [
        "charter.json",
        "cert.pem",
        "secrets/tls.key",
        "secrets/signing.key",
    ] {
        fs::copy(new_folder.join(name), rekeyed.join(name)).unwrap();
    }
    start(&network, &[1]);
    assert_resume_keeps(&network, &all, &kept).await;
}

#[tokio::test]
async fn blocks_that_rolled_back_replicas_proved_with_replaced_keys_stay_proved() {
    let settings = toml::toml! { checkpoint_blocks = 5 };
    let network =
        Network::start_with(|_, spec| spec.settings.push((Role::Replica, settings))).await;
    let (all, rekeyed) = ([0, 1, 2], network.folder_path(Peer::replica(1)));
    let (snapshot, new_folder) = (Snapshot::of(&network), network.dir().join("new"));
    network.start_all().await.unwrap();
    settles_on(&network, &all).await;
    (network.tally(&["credential", "replace", "replica-1"]).await).success();
    settles_on(&network, &all).await;
    let ended_at = last_height_of_the_first_keys(&network);
    network.wait_for_height(ended_at + 10).await;

    network.kill_all();
    copy_folder(&rekeyed, &new_folder);
    snapshot.roll_back_unnoticed();
    start(&network, &all);
    let height = async || network.status(Peer::replica(0)).await.ok()?.height;
    eventually("they have passed the change", async || {
        height().await.filter(|it| *it > ended_at + 20)
    })
    .await;

    // They restart with the newest charter, before any resume.
    network.kill_all();
    for name in ["cert.pem", "secrets/tls.key", "secrets/signing.key"] {
        fs::copy(new_folder.join(name), rekeyed.join(name)).unwrap();
    }
    for replica in each(&all) {
        let charter = network.folder_path(replica).join("charter.json");
        fs::copy(new_folder.join("charter.json"), charter).unwrap();
    }
    start(&network, &all);
    network
        .tally(&["backup", "resume", "--force"])
        .await
        .success();
    network.start_all().await.unwrap();
    network.tally(&["audit"]).await.success();
}

async fn assert_replaced_keys_end_at_the_tip(resume: impl AsyncFnOnce(&Network, &Path)) {
    let (network, store) = (Network::start().await, tempfile::tempdir().unwrap());
    save(&network, store.path()).await;
    network
        .wait_for_height(network.tip().await.height + 80)
        .await;
    (network.tally(&["credential", "replace", "replica-1"]).await).success();
    settles_on(&network, &[0, 1, 2]).await;
    let ended_at = last_height_of_the_first_keys(&network);
    let wallet = Operator::open(network.dir()).unwrap().reader().unwrap();
    resume(&network, store.path()).await;
    let tip = Operator::open(network.dir())
        .unwrap()
        .rules(&[])
        .await
        .unwrap()
        .height;
    assert!(
        last_height_of_the_first_keys(&network) <= tip.min(ended_at - 1),
        "they prove blocks above the tip"
    );
    let read = async || wallet.tip().await.ok().filter(|it| it.restored_ms > 0);
    let seen = eventually("a wallet with the lost charter reads the new chain", read).await;
    let end = wallet.headers().keyring().keys().key_sets[0].last_height;
    assert!(end.is_some_and(|it| it < seen.height), "{end:?}");
    assert_audits(&network).await;
}

#[tokio::test]
async fn keys_that_were_replaced_in_lost_blocks_prove_nothing_above_the_resumed_tip() {
    let resume =
        async |it: &Network, store: &Path| restore_and_resume(it, &[0, 1, 2], store, &[]).await;
    assert_replaced_keys_end_at_the_tip(resume).await;
}

#[tokio::test]
async fn a_second_resume_from_a_newer_backup_keeps_the_proofs_of_its_blocks() {
    let network = Network::start().await;
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    save(&network, old.path()).await;
    (network.wait_for_height(network.tip().await.height + 100)).await;
    let paid = network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
    save(&network, new.path()).await;
    (network.tally(&["credential", "replace", "replica-2"]).await).success();
    settles_on(&network, &[0, 1, 2]).await;
    for store in [old.path(), new.path()] {
        restore_and_resume(&network, &[0, 1, 2], store, &["--give-up-backups"]).await;
    }
    assert!(last_height_of_the_first_keys(&network) >= paid.receipt.block.header.height);
    assert_audits(&network).await;
}

/// Has another copy of the folder replace `name`, and then loses all that knows of it but gateways.
async fn lose_a_change_of(name: &str, network: &Network) {
    let (store, other) = (
        tempfile::tempdir().unwrap(),
        copy_of_operator(network.dir()),
    );
    let copy = other.path();
    save(network, store.path()).await;
    (run(["credential", "replace", name, "--dir", text(copy)]).await).success();
    let serial = Operator::open(copy).unwrap().keyring().charter_serial();
    for gateway in network.nodes_of(Role::Gateway) {
        let has_it = async || {
            let folder = network.folder(gateway).ok()?;
            (folder.keyring().charter_serial() == serial).then_some(())
        };
        eventually("the gateway has it", has_it).await;
    }
    lose_machines(network, &[0, 1, 2]);
    restore(network, &[0, 1, 2], store.path()).await;
}

#[tokio::test]
async fn a_resume_orders_again_a_charter_that_only_the_gateways_hold() {
    let network = Network::start().await;
    lose_a_change_of("monitor", &network).await;
    network.tally(&["backup", "resume"]).await.success();
    let operator = Operator::open(network.dir()).unwrap();
    assert!(operator.keyring().keys().has_retired("monitor-0", 0));
    assert!(!operator.rules(&[]).await.unwrap().charter.is_empty());
}

#[tokio::test]
async fn a_resume_refuses_replicas_that_the_gateways_know_to_be_replaced() {
    let network = Network::start().await;
    lose_a_change_of("replica-1", &network).await;
    (network.tally(&["backup", "resume"]).await).fails_with("which changed the replicas");
}

#[tokio::test]
async fn a_resume_finishes_the_folder_of_a_move_that_was_killed_just_past_its_order() {
    let (network, store) = (Network::start().await, tempfile::tempdir().unwrap());
    let (node, operator) = (Peer::replica(1), network.dir().join(Operator::FOLDER));
    let kept = pay(&network).await;
    save(&network, store.path()).await;
    network.kill(node);
    let (other, port) = (copy_of_operator(network.dir()), free_ports().to_string());
    copy_folder(&network.folder_path(node), &other.path().join("replica-1"));
    let moved = ["replicas", "move", "replica-1", "127.0.0.1"];
    let options = ["--first-port", &port, "--dir", text(other.path())];
    run([moved, options].concat()).await.success();
    let serial = Operator::open(other.path())
        .unwrap()
        .keyring()
        .charter_serial();
    status_of_gateways_shows(&network, serial).await;

    // A kill would have left in the network's own folders only the record from before the order.
    lose_machines(&network, &[0, 1, 2]);
    let record = serde_json::json!({"serial": serial, "shutting_out": [node, serial]});
    fs::write(operator.join("keys.json"), record.to_string()).unwrap();
    restore(&network, &[0, 1, 2], store.path()).await;
    (network.tally(&["backup", "resume"]).await).fails_with("is shut out already: start");
    network.kill(node);
    start(&network, &[1]);
    assert_resume_keeps(&network, &[0, 1, 2], &kept).await;
}

async fn status_of_gateways_shows(network: &Network, charter: u32) {
    for gateway in network.nodes_of(Role::Gateway) {
        let has_it =
            async || (network.status(gateway).await.ok()).filter(|it| it.charter == charter);
        eventually("the gateway has it", has_it).await;
    }
}

#[tokio::test]
async fn a_resume_orders_again_a_charter_that_only_restarted_gateways_hold() {
    let network = Network::start().await;
    lose_a_change_of("monitor", &network).await;
    for node in [Role::Gateway, Role::Dispatcher]
        .map(|it| network.nodes_of(it))
        .concat()
    {
        network.kill(node);
    }
    for gateway in network.nodes_of(Role::Gateway) {
        network.start(gateway).unwrap();
        let address = network
            .operator()
            .layout()
            .place(gateway)
            .unwrap()
            .address()
            .unwrap();
        eventually("it listens", async || {
            TcpStream::connect(&address).await.ok()
        })
        .await;
    }
    network.tally(&["backup", "resume"]).await.success();
    let operator = Operator::open(network.dir()).unwrap();
    assert!(operator.keyring().keys().has_retired("monitor-0", 0));
}

/// The resume stops once the replicas serve.
async fn restore_and_begin_to_resume(network: &Network, store: &Path) {
    restore(network, &[0, 1, 2], store).await;
    let client_file = network.dir().join("client.json");
    let as_it_was = fs::read(&client_file).unwrap();
    fs::remove_file(&client_file).unwrap();
    fs::create_dir(&client_file).unwrap();
    (network.tally(&["backup", "resume"]).await).fails_with("client.json");
    fs::remove_dir(&client_file).unwrap();
    fs::write(&client_file, as_it_was).unwrap();
    assert!(network.operator().has_unfinished_resume().unwrap());
}

#[tokio::test]
async fn replaced_keys_prove_nothing_above_the_tip_while_a_resume_is_unfinished() {
    assert_replaced_keys_end_at_the_tip(restore_and_begin_to_resume).await;
}

#[tokio::test]
async fn a_resume_that_stops_once_the_replicas_serve_is_finished_by_its_repeat() {
    let resume = async |network: &Network, store: &Path| {
        restore_and_begin_to_resume(network, store).await;
        network.tally(&["backup", "resume"]).await.success();
        (network.tally(&["backup", "resume"]).await).fails_with("no replica is waiting");
    };
    assert_replaced_keys_end_at_the_tip(resume).await;
}

#[tokio::test]
async fn a_gateway_witnesses_the_orders_that_only_added_replicas_have() {
    let network = Network::start().await;
    add(&network, &[3, 4], &[0, 1, 2, 3, 4]).await;
    remove(&network, &[0, 1]).await;
    each(&[0, 1, 2]).for_each(|it| network.kill(it));
    let thief = network.account().id();
    let freeze = ["control", "freeze", &thief.to_string()];
    network.tally(&freeze).await.success();
    let gateway = network.nodes_of(tally_node::Role::Gateway)[0];
    let file = network
        .folder_path(gateway)
        .join(tally_node::observer::FILE);
    let is_saved = async || {
        let saved = std::fs::read(&file).ok()?;
        saved.windows(32).find(|it| *it == thief.0).map(drop)
    };
    eventually("the gateway has saved the order", is_saved).await;
}
