//! `tally status` fails, from every copy of the folder, while a change is only half made.

use std::{fs, path::Path};

use tally_cluster::{Operator, Orderer};
use tally_node::{Peer, Role, observer};
use tally_protocol::{Directive, Entry};
use tally_timing::RESTART;

use super::{
    Cutter,
    copies::{copy_that_missed, credential, every_replica_has_it},
    reach::copy_over,
    register::{lose, tally},
};
use crate::harness::{Network, eventually, free_ports, text};

async fn status_fails_with(folder: &Path, why: &str) {
    let says_so = async || {
        let status = tally(folder, "status").await;
        let said = String::from_utf8_lossy(&status.0.stderr).contains(why);
        said.then_some(status)
    };
    eventually("the status says so", says_so)
        .await
        .fails_with(why);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_only_the_ledger_holds_fails_the_status_and_outlasts_a_loss() {
    let (network, copy) = copy_that_missed(&[]).await;
    let (cutter, operator) = (Cutter::new(&network).await, network.operator());
    let desk = network.dir().join("desk");
    (credential(
        network.dir(),
        &format!("issue officer --out {}", text(&desk)),
    )
    .await)
        .success();
    let register = || operator.known_register().unwrap();
    let key = register().keys_of("officer-0").next().unwrap().key;
    let cut_off = async || {
        let (revoke, mut steps) = (["credential", "revoke", "officer-0"], 1..);
        while !register().is_revoked(&key) {
            assert!(
                cutter
                    .kill(&revoke, "operator", steps.next().unwrap())
                    .await
            );
        }
        // The order that it would have sent next.
        let bare = Entry::Directive(operator.sign(Directive::Revoke(key)).unwrap());
        let orderer = Orderer::new(operator.folder().replica_channels().unwrap());
        orderer.order(bare.to_bytes(), RESTART).await.unwrap();
        status_fails_with(copy.path(), &format!("tally credential revoke {key}")).await;
    };
    lose(&network, cut_off).await;
    tally(network.dir(), "backup resume --force")
        .await
        .success();
    assert!(operator.revoked().await.unwrap().1.contains(&key));
    tally(copy.path(), "status --wait 60").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_was_cut_off_outlasts_a_resume_from_a_copy_that_never_heard_of_it() {
    let (network, copy) = copy_that_missed(&[]).await;
    let (operator, desk) = (network.operator(), network.dir().join("desk"));
    let issue = format!("issue officer --out {}", text(&desk));
    credential(network.dir(), &issue).await.success();
    let register = operator.known_register().unwrap();
    let key = register.keys_of("officer-0").next().unwrap().key;
    let cut_off = async || {
        let bare = Entry::Directive(operator.sign(Directive::Revoke(key)).unwrap());
        let orderer = Orderer::new(operator.folder().replica_channels().unwrap());
        orderer.order(bare.to_bytes(), RESTART).await.unwrap();
        let is_kept = async || {
            let orders = operator.notarized("revoked").await.ok()?;
            orders.into_iter().find(|it| it.0.starts_with("revoked"))
        };
        eventually("the notary has the revocation", is_kept).await;
    };
    lose(&network, cut_off).await;
    tally(copy.path(), "backup resume --force").await.success();
    assert!(operator.revoked().await.unwrap().1.contains(&key));
    tally(copy.path(), "status --wait 60").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_dispatcher_whose_second_certificate_still_counts_fails_the_status() {
    let (network, copy) = copy_that_missed(&[]).await;
    let (cutter, operator) = (Cutter::new(&network).await, network.operator());
    credential(network.dir(), "replace dispatcher-1")
        .await
        .success();
    let (revoke, mut steps) = (["credential", "revoke", "dispatcher-1"], 1..);
    while !(operator.snapshot().await.unwrap().register).is_dismissed("dispatcher-1") {
        assert!(
            cutter
                .kill(&revoke, "operator", steps.next().unwrap())
                .await
        );
    }
    every_replica_has_it(&network).await;
    status_fails_with(network.dir(), "tally credential revoke dispatcher-1").await;
    credential(network.dir(), "revoke dispatcher-1")
        .await
        .success();
    tally(copy.path(), "status --wait 60").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_freeze_of_a_revoked_officer_that_only_an_observer_holds_is_an_alarm_until_it_is_answered()
 {
    let network = Network::start().await;
    let (desk, thief) = (network.dir().join("desk"), network.account().id());
    let issue = format!("issue officer --out {}", text(&desk));
    credential(network.dir(), &issue).await.success();
    let observers = [Role::Gateway, Role::Dispatcher]
        .map(|it| network.nodes_of(it))
        .concat();
    let freeze = async || {
        tally(&desk, &format!("control freeze {thief}"))
            .await
            .success();
        let file = network.folder_path(observers[0]).join(observer::FILE);
        let is_saved = async || {
            fs::read(&file)
                .ok()?
                .windows(32)
                .position(|it| *it == thief.0)
        };
        eventually("the gateway has saved the order", is_saved).await;
        let nodes = [network.nodes_of(Role::Replica), observers.clone()].concat();
        nodes.iter().for_each(|it| network.kill(*it));
        let notary = fs::read_dir(network.dir().join("notary")).unwrap();
        let objects = notary.last().unwrap().unwrap().path();
        fs::remove_dir_all(objects.join("notary/register")).unwrap();
    };
    lose(&network, freeze).await;
    tally(network.dir(), "backup resume --force")
        .await
        .success();
    credential(network.dir(), "revoke officer-0")
        .await
        .success();
    observers.iter().for_each(|it| network.start(*it).unwrap());
    let is_named = async || {
        let alarm = network.status(Peer::replica(0)).await.ok()?.alarm;
        alarm.filter(|it| it.contains(&thief.to_string()))
    };
    eventually("an alarm names the freeze", is_named).await;
    tally(network.dir(), &format!("control unfreeze {thief}"))
        .await
        .success();
    tally(network.dir(), "status --wait 60").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_gateway_whose_certificate_still_counts_fails_the_status() {
    let (network, copy) = copy_that_missed(&[]).await;
    // The command's first step.
    network.operator().revoke_named("gateway-1").await.unwrap();
    every_replica_has_it(&network).await;
    status_fails_with(copy.path(), "tally credential revoke gateway-1").await;
    credential(copy.path(), "revoke gateway-1").await.success();
    tally(network.dir(), "status --wait 60").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dispatcher_that_lacks_its_new_certificate_fails_the_status() {
    let (network, copy) = copy_that_missed(&[]).await;
    credential(copy.path(), "replace dispatcher-1")
        .await
        .success();
    every_replica_has_it(&network).await;
    for folder in [copy.path(), network.dir()] {
        status_fails_with(folder, "dispatcher-1 has an alarm").await;
        let status = tally(folder, "status").await;
        assert!(status.stdout().contains("its certificate is retired"));
    }
    let said = credential(network.dir(), "publish").await.success();
    assert!(said.contains("dispatcher-1 runs with a retired"), "{said}");
    let running = network.folder_path(Peer::dispatcher(1));
    copy_over(&copy.path().join("dispatcher-1"), &running);
    tally(network.dir(), "status --wait 60").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_passes_only_once_two_keys_of_five_prove_nothing() {
    let network = Network::start().await;
    let monitor = network.dir().join("monitor");
    let add = format!(
        "replicas add 127.0.0.1,127.0.0.1 --first-port {}",
        free_ports()
    );
    for command in [
        add,
        format!("credential issue monitor --out {}", text(&monitor)),
    ] {
        tally(network.dir(), &command).await.success();
    }
    for newcomer in [3, 4].map(Peer::replica) {
        network.start(newcomer).unwrap();
    }
    for folder in [&monitor, network.dir()] {
        status_fails_with(folder, "a minority of their keys").await;
    }
    for folder in [network.dir(), &monitor] {
        tally(folder, "status --wait 60").await.success();
    }
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    let first_three_end = charter.key_sets[0].last_height.unwrap();
    network.wait_for_height(first_three_end + 1).await;
    network.finish().await;
}
