//! A command that finds a key which an earlier one left.

use std::fs;

use tally_cluster::Operator;
use tally_node::{NodeFolder, Peer};

use super::Cutter;
use crate::harness::{Network, free_ports};

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_of_the_issuer_that_is_repeated_keeps_the_key_of_its_first_try() {
    let network = Network::start().await;
    let (cutter, replace) = (
        Cutter::new(&network).await,
        ["credential", "replace", "issuer"],
    );
    let key = |name| fs::read(network.dir().join("operator/secrets").join(name)).unwrap();
    assert!(cutter.kill(&replace, "operator/secrets", 1).await);
    let named = key("issuer.key.new");
    network.tally(&replace).await.success();
    assert_eq!(key("issuer.key"), named);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_of_the_issuer_that_is_repeated_names_the_first_issuer() {
    let network = Network::start().await;
    let (cutter, replace) = (
        Cutter::new(&network).await,
        ["credential", "replace", "issuer"],
    );
    let issuer = || {
        Operator::open(network.dir())
            .unwrap()
            .genesis()
            .issuer_account()
    };
    let first = issuer();
    for step in 1.. {
        assert!(cutter.kill(&replace, "operator/secrets", step).await);
        if issuer() != first {
            break;
        }
        fs::remove_file(network.dir().join("operator/secrets/issuer.key.new")).unwrap();
    }
    let said = network.tally(&replace).await.success();
    assert!(said.contains(&format!("freeze {first}")), "{said}");
    assert!(!said.contains(&format!("freeze {}", issuer())), "{said}");
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_does_not_keep_a_key_that_no_charter_names() {
    let (network, node) = (Network::start().await, Peer::replica(1));
    let cutter = Cutter::new(&network).await;
    network.kill(node);
    let replace = ["credential", "replace", "replica-1"];
    assert!(cutter.kill(&replace, "replica-1/secrets", 1).await);
    let port = free_ports().to_string();
    let moved = [
        "replicas",
        "move",
        "replica-1",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    network.tally(&moved).await.success();

    let folder = NodeFolder::inspect(network.folder_path(node)).unwrap();
    let charter = Operator::open(network.dir()).unwrap().genesis().keys();
    let held = charter.key_number(&folder.signing_key().unwrap().public());
    assert_eq!(held, Some(charter.member(1).unwrap().key));
}
