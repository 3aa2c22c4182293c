//! One register, whichever copy of the operator's folder is used.

use std::{fs, path::Path, time::Duration};

use tally_api::Cause;
use tally_cluster::{Operator, Orderer};
use tally_node::{CertifiedKey, NodeFolder, Peer, Role};
use tally_protocol::{Entry, Grant};

use super::copies::{copy_that_missed, credential, issue};
use crate::harness::{
    Network, Ran, copy_folder, copy_of_operator, eventually, free_ports, prover, run, settle, text,
};

pub async fn tally(folder: &Path, command: &str) -> Ran {
    run(command.split(' ').chain(["--dir", text(folder)])).await
}

/// Whether a payment that this prover's key has proved commits.
pub async fn proves(network: &Network, key: &CertifiedKey) -> bool {
    let now = network
        .wait_for_height(network.tip().await.height + 2)
        .await;
    let payment = network.account().payment(&now, &network.issuer(), 1);
    let call = network.submit_with(&prover(network.genesis(), key), &payment.intent);
    match settle(network.reader.client(), call).await {
        Ok(outcome) => _ = network.receipt(&payment.intent, outcome),
        Err(refusal) if refusal.cause() == Cause::RevokedKey => return false,
        Err(refusal) => panic!("{refusal}"),
    }
    true
}

fn key_in(folder: &Path) -> CertifiedKey {
    let folder = NodeFolder::inspect(folder).unwrap();
    CertifiedKey {
        secret: folder.secret(tally_node::SecretName::Signing).unwrap(),
        credential: folder.credential().unwrap(),
    }
}

/// Runs `lost`, and then takes every replica's disk back to before it.
pub async fn lose(network: &Network, lost: impl AsyncFnOnce()) {
    let (replicas, saved) = (
        network.nodes_of(Role::Replica),
        tempfile::tempdir().unwrap(),
    );
    let paths = |it: &Peer| {
        (
            network.folder_path(*it).join("data"),
            saved.path().join(it.to_string()),
        )
    };
    replicas.iter().for_each(|it| network.kill(*it));
    replicas
        .iter()
        .map(paths)
        .for_each(|(data, copy)| copy_folder(&data, &copy));
    replicas.iter().for_each(|it| network.start(*it).unwrap());
    network.wait_ready(&replicas).await.unwrap();
    lost().await;
    replicas.iter().for_each(|it| network.kill(*it));
    for (data, copy) in replicas.iter().map(paths) {
        fs::remove_dir_all(&data).unwrap();
        copy_folder(&copy, &data);
    }
    replicas.iter().for_each(|it| network.start(*it).unwrap());
}

/// Restarts the gateways and dispatchers without their copies of the orders.
fn silence_the_observers(network: &Network) {
    for node in [Role::Gateway, Role::Dispatcher]
        .into_iter()
        .flat_map(|it| network.nodes_of(it))
    {
        network.kill(node);
        _ = fs::remove_file(network.folder_path(node).join(tally_node::observer::FILE));
        network.start(node).unwrap();
    }
}

/// The same as [`lose`], and no observer has kept an order.
pub async fn lose_unobserved(network: &Network, lost: impl AsyncFnOnce()) {
    let lost_and_forgotten = async || {
        lost().await;
        (network.nodes_of(Role::Replica).iter()).for_each(|it| network.kill(*it));
        silence_the_observers(network);
    };
    lose(network, lost_and_forgotten).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_that_issue_at_once_give_two_names_and_either_revokes_both() {
    let (network, copy) = copy_that_missed(&[]).await;
    let folders = [network.dir(), copy.path()];
    let issue = async |folder: &Path| {
        let out = folder.join("new");
        credential(folder, &format!("{} --out {}", issue("prover"), text(&out)))
            .await
            .success();
        (NodeFolder::inspect(&out).unwrap().peer(), key_in(&out))
    };
    let (first, second) = tokio::join!(issue(folders[0]), issue(folders[1]));
    assert_ne!(first.0, second.0);
    for ((node, key), other_folder) in [(first, folders[1]), (second, folders[0])] {
        assert!(proves(&network, &key).await);
        credential(other_folder, &format!("revoke {node}"))
            .await
            .success();
        assert!(!proves(&network, &key).await);
    }
    let unregistered = network.operator().certify(Grant::Prover).unwrap();
    assert!(!proves(&network, &unregistered).await);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_covers_the_key_that_another_copy_gave_a_silent_prover() {
    let (network, copy) = copy_that_missed(&["replace prover-0"]).await;
    network.kill(Peer::prover(0));
    let key = key_in(&network.folder_path(Peer::prover(0)));
    assert!(proves(&network, &key).await);
    let said = credential(copy.path(), "revoke prover-0").await.success();
    assert_eq!(said.matches("Revoked prover-0").count(), 2, "{said}");
    assert!(!proves(&network, &key).await);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_certifies_the_nodes_that_another_has_added() {
    let (network, copy) = copy_that_missed(&[&issue("gateway"), &issue("prover")]).await;
    let add = format!("replicas add 127.0.0.1 --first-port {}", free_ports());
    tally(network.dir(), &add).await.success();
    credential(copy.path(), "replace tls-authority")
        .await
        .success();
    let authority = |of: &str| fs::read(copy.path().join(of).join("ca.pem")).ok();
    for node in ["gateway-2", "prover-2", "replica-3"] {
        assert_eq!(authority(node), authority("operator"), "{node}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn while_the_ledger_is_down_certificates_renew_and_no_name_is_given() {
    let (network, copy) = copy_that_missed(&[]).await;
    network.stop_all().await.unwrap();
    // What release 0.3.0 left of a `revoke prover-1` that was cut off.
    let key = key_in(&network.folder_path(Peer::prover(1))).credential.key;
    let record = serde_json::json!({ "revoked": [key], "restored_ms": 0 });
    fs::write(
        network.dir().join("operator/directives.json"),
        record.to_string(),
    )
    .unwrap();
    let said = credential(network.dir(), "renew").await.success();
    assert!(said.contains("Renewed 9 certificates"), "{said}");

    let is_refused = async |folder| {
        credential(folder, &issue("gateway"))
            .await
            .fails_with("nothing was issued");
        assert!(!folder.join("gateway-2").exists());
    };
    tokio::join!(is_refused(network.dir()), is_refused(copy.path()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_from_an_old_copy_revives_no_key_and_lifts_no_freeze() {
    let network = Network::start().await;
    let old = copy_of_operator(network.dir());
    let [frozen, thawed] = [(); 2].map(|()| network.account().id());
    tally(network.dir(), &format!("control freeze {thawed}"))
        .await
        .success();
    let orders = async || {
        // So that only the notary remembers the charter.
        let others = network
            .nodes()
            .into_iter()
            .filter(|it| it.role != Role::Replica);
        others.for_each(|it| network.kill(it));
        let other = copy_of_operator(network.dir());
        for command in [
            "credential revoke prover-1",
            "credential replace monitor",
            &format!(
                "credential {} --out {}/new",
                issue("prover"),
                text(network.dir())
            ),
            &format!("control freeze {frozen}"),
            &format!("control unfreeze {thawed}"),
        ] {
            tally(other.path(), command).await.success();
        }
    };
    lose(&network, orders).await;
    tally(old.path(), "backup resume").await.success();

    let shown = tally(old.path(), "control show --json").await.json();
    assert_eq!(shown["frozen"], serde_json::json!([frozen]));
    assert!(
        Operator::open(old.path())
            .unwrap()
            .keyring()
            .keys()
            .has_retired("monitor-0", 0)
    );
    let mut others = network.nodes();
    others.retain(|it| it.role != Role::Replica && *it != Peer::prover(1));
    others.iter().for_each(|it| network.start(*it).unwrap());
    network.wait_ready(&others).await.unwrap();
    assert!(!proves(&network, &key_in(&network.folder_path(Peer::prover(1)))).await);
    assert!(proves(&network, &key_in(&network.dir().join("new"))).await);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_holds_while_the_notary_is_down_and_is_notarized_once_it_is_back() {
    let network = Network::start().await;
    let (old, account) = (copy_of_operator(network.dir()), network.account().id());
    let (orders, aside) = (network.dir().join("notary"), network.dir().join("aside"));
    let freeze = async || {
        fs::rename(&orders, &aside).unwrap();
        fs::write(&orders, "no folder").unwrap();
        let frozen = tally(network.dir(), &format!("control freeze {account}")).await;
        assert!(String::from_utf8_lossy(&frozen.0.stderr).contains("not yet witnessed"));
        frozen.success();
        let unfreeze = tally(network.dir(), &format!("control unfreeze {account}")).await;
        unfreeze.fails_with("the notary does not answer");
        fs::remove_file(&orders).unwrap();
        fs::rename(&aside, &orders).unwrap();
        let is_notarized = async || {
            network
                .operator()
                .snapshot()
                .await
                .ok()
                .filter(|it| it.is_notarized())
        };
        eventually("the notary has it", is_notarized).await;
    };
    lose(&network, freeze).await;
    tally(old.path(), "backup resume --unnoticed")
        .await
        .success();
    let shown = tally(old.path(), "control show --json").await.json();
    assert_eq!(shown["frozen"], serde_json::json!([account]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_a_resume_without_the_notary_missed_raises_an_alarm_until_it_is_back() {
    let network = Network::start().await;
    let old = copy_of_operator(network.dir());
    let (notary, aside) = (network.dir().join("notary"), network.dir().join("aside"));
    let revoke = async || {
        credential(network.dir(), "revoke prover-1").await.success();
        fs::rename(&notary, &aside).unwrap();
        fs::write(&notary, "no folder").unwrap();
    };
    lose_unobserved(&network, revoke).await;
    tally(old.path(), "backup resume --force").await.success();
    fs::remove_file(&notary).unwrap();
    fs::rename(&aside, &notary).unwrap();
    let has_alarm = async |wanted| {
        let alarm = network.status(Peer::replica(0)).await.ok()?.alarm;
        (alarm.is_some_and(|it| it.contains("credential publish")) == wanted).then_some(())
    };
    eventually("it has compared them", async || has_alarm(true).await).await;
    credential(old.path(), "publish").await.success();
    eventually("nothing is lacking", async || has_alarm(false).await).await;
    let key = key_in(&network.folder_path(Peer::prover(1))).credential.key;
    assert!(network.operator().revoked().await.unwrap().1.contains(&key));
}

#[tokio::test(flavor = "multi_thread")]
async fn restrictions_that_a_resume_without_the_notary_missed_come_back_with_the_notary() {
    let network = Network::start().await;
    let old = copy_of_operator(network.dir());
    let (notary, aside) = (network.dir().join("notary"), network.dir().join("aside"));
    let [thawed, frozen] = [(); 2].map(|()| network.account().id());
    let restrict = async || {
        for command in [
            format!("control freeze {thawed}"),
            format!("control unfreeze {thawed}"),
            format!("control freeze {frozen}"),
            "credential revoke prover-1".to_owned(),
        ] {
            tally(network.dir(), &command).await.success();
        }
        fs::rename(&notary, &aside).unwrap();
        fs::write(&notary, "no folder").unwrap();
    };
    lose_unobserved(&network, restrict).await;
    tally(old.path(), "backup resume --force").await.success();
    fs::remove_file(&notary).unwrap();
    fs::rename(&aside, &notary).unwrap();
    let key = key_in(&network.folder_path(Peer::prover(1))).credential.key;
    let is_revoked = async || {
        network
            .operator()
            .revoked()
            .await
            .ok()?
            .1
            .contains(&key)
            .then_some(())
    };
    eventually("the key is revoked again", is_revoked).await;
    let shown = tally(old.path(), "control show --json").await.json();
    assert_eq!(shown["frozen"], serde_json::json!([frozen]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_officer_permits_and_freezes_and_does_nothing_else_until_it_is_revoked() {
    let network = Network::start().await;
    let (folder, account) = (network.dir().join("desk"), network.account().id());
    let issue = format!("issue officer --out {}", text(&folder));
    assert!(
        credential(network.dir(), &issue)
            .await
            .success()
            .contains("Issued officer-0")
    );
    let secrets = fs::read_dir(folder.join("secrets")).unwrap();
    let mut secrets = Vec::from_iter(secrets.map(|it| it.unwrap().file_name()));
    secrets.sort();
    assert_eq!(secrets, ["signing.key", "tls.key"]);

    let (freeze, permit) = (
        format!("control freeze {account}"),
        format!("control permit {}", "07".repeat(32)),
    );
    tally(&folder, &freeze).await.success();
    tally(&folder, &permit).await.success();
    for command in [
        &format!("control unfreeze {account}"),
        "control ceiling 5",
        "control permits off",
    ] {
        tally(&folder, command)
            .await
            .fails_with("an officer can only permit and freeze");
    }
    tally(&folder, "credential revoke prover-0")
        .await
        .fails_with("an officer can only permit and freeze");
    let shown = tally(&folder, "control show --json").await.json();
    assert_eq!(
        (&shown["frozen"], &shown["unused_permits"]),
        (&serde_json::json!([account]), &1.into())
    );

    credential(network.dir(), "revoke officer-0")
        .await
        .success();
    let late = tally(
        &folder,
        &format!("control freeze {}", network.account().id()),
    )
    .await;
    late.fails_with("is revoked");
    assert_eq!(
        tally(network.dir(), "control show --json").await.json()["frozen"],
        shown["frozen"]
    );
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_is_emptied_gets_its_orders_back_along_with_its_tips() {
    let network = Network::start().await;
    let (old, account) = (copy_of_operator(network.dir()), network.account().id());
    let freeze = async || {
        tally(network.dir(), &format!("control freeze {account}"))
            .await
            .success();
        // So that every replica has seen the order at the notary.
        network
            .wait_for_height(network.tip().await.height + 8)
            .await;
        fs::rename(network.dir().join("notary"), network.dir().join("gone")).unwrap();
        tally(network.dir(), "backup adopt-store").await.success();
        // By then each replica has given it a tip.
        let height = network.tip().await.height + 120;
        let has_tips = async || {
            let tip = network.operator().notary_head().await.ok()??.tip?;
            (tip.height >= height).then_some(())
        };
        eventually("the notary has new tips", has_tips).await;
    };
    lose(&network, freeze).await;
    tally(old.path(), "backup resume").await.success();
    let shown = tally(old.path(), "control show --json").await.json();
    assert_eq!(shown["frozen"], serde_json::json!([account]));
}

/// A resume sends it if it has read the register before the replicas had opened their logs.
#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_that_the_ledger_holds_may_be_sent_again_after_its_officer_is_revoked() {
    let network = Network::start().await;
    let (desk, account) = (network.dir().join("desk"), network.account().id());
    credential(
        network.dir(),
        &format!("issue officer --out {}", text(&desk)),
    )
    .await
    .success();
    tally(&desk, &format!("control freeze {account}"))
        .await
        .success();
    tally(&desk, "backup resume --force")
        .await
        .fails_with("needs the operator's folder");
    credential(network.dir(), "revoke officer-0")
        .await
        .success();

    let register = network.operator().snapshot().await.unwrap().register;
    let freeze = register.history().iter().find(|it| it.officer.is_some());
    let freeze = freeze.unwrap().to_directive();
    let orderer = Orderer::new(network.operator().folder().replica_channels().unwrap());
    orderer
        .order(Entry::Directive(freeze).to_bytes(), Duration::from_mins(1))
        .await
        .unwrap();
    assert_eq!(
        network.operator().snapshot().await.unwrap().register,
        register
    );
}
