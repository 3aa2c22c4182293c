//! What a node's folder holds besides its certificate, when the operator copies it over the running one.

use std::path::Path;

use tally_api::pb::authority_server::AuthorityServer;
use tally_node::{InternalServer, NodeFolder, Peer, Role};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Cutter, Stale,
    copies::{credential, every_replica_has_it, issue},
    moves::copy_with_replicas,
    reach::copy_over,
    register::{lose, tally},
};
use crate::{
    getting_started::Up,
    harness::{Network, copy_folder, copy_of_operator, eventually, free_ports, text, turn},
};

fn give_store_keys(dir: &Path, keys: &str) {
    for replica in 0..3 {
        let path = dir.join(format!("replica-{replica}/secrets/store.toml"));
        tally_node::files::write_secret(&path, keys).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_missed_new_keys_of_the_store_hands_out_no_replicas_folder() {
    let network = Network::start().await;
    let older = copy_with_replicas(&network);
    give_store_keys(
        older.path(),
        "access_key_id = 'tally'\nsecret_access_key = 'stolen'",
    );
    give_store_keys(
        network.dir(),
        "access_key_id = 'tally'\nsecret_access_key = 'new'",
    );
    for replica in network.nodes_of(Role::Replica) {
        let shows_them = async || network.status(replica).await.ok()?.store_keys;
        eventually("it has read its keys", shows_them).await;
    }
    for command in [
        "credential renew",
        "credential replace replica-1",
        "replicas add 127.0.0.1",
        "replicas move replica-1 127.0.0.1",
    ] {
        (tally(older.path(), command).await).fails_with("store.toml is not the file");
    }
    give_store_keys(
        older.path(),
        "\u{feff}# Typed again\r\nsecret_access_key=\"new\"\r\naccess_key_id=\"tally\"\r\n",
    );
    credential(older.path(), "renew").await.success();
}

/// A known issue, ember-4: nothing tells this copy from one that is up to date.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it hands out the former store")]
async fn a_copy_that_missed_a_move_of_the_store_renews_while_every_replica_is_down() {
    let (network, store) = (Network::start().await, tempfile::tempdir().unwrap());
    let older = copy_with_replicas(&network);
    let set_store = format!("backup set-store {}", text(store.path()));
    tally(network.dir(), &set_store).await.success();
    (network.nodes_of(Role::Replica).into_iter()).for_each(|it| network.kill(it));
    let renewed = credential(older.path(), "renew").await;
    if renewed.0.status.success() {
        assert!(String::from_utf8_lossy(&renewed.0.stderr).contains("No replica has shown"));
        let running = network.folder_path(Peer::replica(0));
        copy_over(&older.path().join("replica-0"), &running);
    }
    let config = network.folder(Peer::replica(0)).unwrap().config;
    assert!(
        config.store_places().contains(text(store.path())),
        "it hands out the former store"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_is_set_in_a_copy_that_lacks_an_added_replicas_folder() {
    let (network, store) = (Network::start().await, tempfile::tempdir().unwrap());
    let older = copy_with_replicas(&network);
    let add = format!("replicas add 127.0.0.1 --first-port {}", free_ports());
    tally(network.dir(), &add).await.success();
    every_replica_has_it(&network).await;
    credential(older.path(), "renew").await.success();
    let set_store = format!("backup set-store {}", text(store.path()));
    let said = tally(older.path(), &set_store).await.success();
    assert!(said.contains("replica-3 is not here"), "{said}");
    let folder = NodeFolder::inspect(older.path().join("replica-2")).unwrap();
    assert!(folder.config.store_places().contains(text(store.path())));
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_whose_only_dispatcher_is_revoked_start_again_from_the_folders_of_any_copy() {
    let network = Network::start_with(|shape, _| shape.dispatchers = 1).await;
    let (older, gateway) = (copy_of_operator(network.dir()), Peer::gateway(0));
    let in_older = older.path().join("gateway-0");
    copy_folder(&network.folder_path(gateway), &in_older);
    (credential(network.dir(), &issue("dispatcher")).await).success();
    network.start(Peer::dispatcher(1)).unwrap();
    (credential(network.dir(), "revoke dispatcher-0").await).success();
    network.kill(Peer::dispatcher(0));
    every_replica_has_it(&network).await;

    credential(older.path(), "renew gateway-0").await.success();
    copy_over(&in_older, &network.folder_path(gateway));
    let own = network.folder(Peer::dispatcher(1)).unwrap().config.listen;
    for node in [Role::Gateway, Role::Prover]
        .map(|it| network.nodes_of(it))
        .concat()
    {
        let listed = network.folder(node).unwrap().config.dispatchers;
        assert_eq!(listed, [String::new(), own.unwrap().to_string()], "{node}");
        network.kill(node);
        network.start(node).unwrap();
    }
    super::is_well(&network).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewed_prover_lists_no_revoked_gateway() {
    let network = Network::start().await;
    for command in ["revoke gateway-0", "renew prover-0"] {
        credential(network.dir(), command).await.success();
    }
    let listed = network.folder(Peer::prover(0)).unwrap().config.gateways;
    assert_eq!(listed, ["", &network.client_file().gateways[1]]);
}

#[tokio::test]
async fn up_names_the_gateways_to_its_provers() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let up = Up::start(dir.path()).await;
    let ports = tally_cluster::LocalCluster::open(crate::harness::TALLY.as_ref(), dir.path());
    let prover = || NodeFolder::inspect(dir.path().join("prover-0")).unwrap();
    let mut folder = prover();
    let gateways = std::mem::take(&mut folder.config.gateways);
    up.ctrl_c().await;
    folder.save_config().unwrap();
    Up::start(dir.path()).await.ctrl_c().await;
    assert_eq!(prover().config.gateways, gateways);
    drop(ports.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_replacement_of_the_ticket_key_that_is_cut_off_hands_out_no_mix_of_keys() {
    let network = Network::start().await;
    let (cutter, replace) = (
        Cutter::new(&network).await,
        ["credential", "replace", "ticket"],
    );
    assert!(cutter.kill(&replace, "dispatcher-0", 1).await);
    (credential(network.dir(), "renew").await).fails_with("is not the key in force");
    network.tally(&replace).await.success();
    credential(network.dir(), "renew").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_program_cannot_adopt_a_store_is_not_called_silent() {
    let (network, old) = (Network::start().await, Peer::replica(2));
    network.stop(old).await.unwrap();
    let folder = network.folder(old).unwrap();
    let knows_little = Stale(Default::default(), Default::default(), Default::default());
    let server = InternalServer::new(&folder.tls)
        .service(AuthorityServer::new(knows_little), &[Role::Operator])
        .serve(folder.bind().unwrap(), Default::default());
    let _server = AbortOnDropHandle::new(tokio::spawn(server));
    (tally(network.dir(), "backup adopt-store").await).fails_with("runs an older program");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_names_a_dispatcher_that_it_shuts_out_again() {
    let (network, node) = (Network::start().await, Peer::dispatcher(1));
    let copy = copy_of_operator(network.dir());
    let replace = async || _ = (credential(copy.path(), "replace dispatcher-1").await).success();
    lose(&network, replace).await;
    let resume = "backup resume --force --give-up-backups";
    let said = tally(copy.path(), resume).await.success();
    assert!(said.contains("dispatcher-1 runs with a retired"), "{said}");
    copy_over(
        &copy.path().join("dispatcher-1"),
        &network.folder_path(node),
    );
    tally(copy.path(), "status --wait 60").await.success();
}
