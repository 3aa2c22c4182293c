//! The operator's controls, as wallets meet them.

use tally_cluster::Orderer;
use tally_node::{Peer, Role};
use tally_protocol::{Control, Directive, Entry};

use super::{Person, Town};
use crate::harness::{PATIENCE, eventually};

async fn control(town: &Town, args: &[&str]) -> String {
    let args = [&["control"], args].concat();
    town.network.tally(&args).await.success()
}

async fn is_stopped(person: &Person, args: &[&str], rule: &str) -> i32 {
    let (code, answer) = person.refusal(args).await;
    let error = answer["error"].as_str().unwrap();
    assert!(error.contains(rule), "{answer}");
    code
}

/// A gateway repeats the ledger's last refusal for a moment.
async fn goes_through(person: &Person, args: &[&str]) {
    let done = async || person.run(args).await.0.status.success().then_some(());
    eventually("the control is lifted", done).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_account_is_told_why_and_an_unfreeze_takes_no_answer_back() {
    let (town, issuer) = Town::start_with(|_, spec| {
        let settings = toml::toml! { checkpoint_blocks = 8 };
        spec.settings.push((Role::Replica, settings));
    })
    .await;
    let (ada, bob) = (town.person("ada").await, town.person("bob").await);
    issuer.pay(&ada, 100, &[]).await;
    ada.json(&["claim"]).await;

    control(&town, &["freeze", &ada.address]).await;
    let rent = [
        "pay",
        &bob.address,
        "30",
        "--key",
        "rent",
        "--give-up",
        "600",
    ];
    assert_eq!(
        is_stopped(&ada, &rent, "frozen").await,
        3,
        "it may yet commit"
    );
    issuer.pay(&ada, 5, &[]).await;

    // The freeze is part of the ledger's state, and so of its checkpoints.
    town.network
        .wait_for_height(town.network.tip().await.height + 20)
        .await;
    town.network.stop_all().await.unwrap();
    town.network.start_all().await.unwrap();
    is_stopped(&ada, &rent, "frozen").await;
    assert_eq!(bob.money().await, [0, 0, 0]);

    control(&town, &["unfreeze", &ada.address]).await;
    goes_through(&ada, &rent).await;
    assert_eq!(bob.money().await, [0, 30, 0], "it is paid once");

    // Every gateway may order a directive, and the first freeze is there for all to read.
    let account = ada
        .address
        .parse::<tally_kernel::Address>()
        .unwrap()
        .account;
    let first = Directive::Control {
        serial: 1,
        control: Control::Freeze(account),
    };
    let again = town.network.operator().sign(first);
    let gateway = town.network.folder(Peer::gateway(0)).unwrap();
    let orderer = Orderer::new(gateway.replica_channels().unwrap());
    let entry = Entry::Directive(again.unwrap()).to_bytes();
    orderer.order(entry, PATIENCE).await.unwrap();
    ada.pay(&bob, 1, &[]).await;

    // A payment whose time runs out under a freeze is not made after it.
    control(&town, &["freeze", &ada.address]).await;
    let late = ["pay", &bob.address, "7", "--key", "late", "--give-up", "3"];
    let (first, _) = ada.refusal(&late).await;
    let clock_ms = town.network.tip().await.clock_ms;
    let is_past = async || (town.network.tip().await.clock_ms > clock_ms + 4000).then_some(());
    eventually("its time runs out", is_past).await;
    control(&town, &["unfreeze", &ada.address]).await;
    let has_failed = async || (ada.refusal(&late).await.0 == 4).then_some(());
    eventually("it is known to have failed", has_failed).await;
    assert!([3, 4].contains(&first));
    assert_eq!(bob.money().await, [0, 31, 0]);

    let audit = town.network.tally(&["audit"]).await.success();
    assert_eq!(
        audit.matches(&format!(": freeze {account}")).count(),
        2,
        "{audit}"
    );
    assert!(audit.contains(&format!(": unfreeze {account}")), "{audit}");
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_issuer_mints_up_to_the_ceiling_and_no_further() {
    let (town, issuer) = Town::start().await;
    let funded = town.network.genesis().header().supply;
    let minted = async || Some(town.network.tip().await.supply).filter(|it| *it > funded);
    let ceiling = eventually("this gateway has the town's mint", minted).await + 50;
    control(&town, &["ceiling", &ceiling.to_string()]).await;
    issuer.json(&["mint", "50"]).await;
    let more = ["mint", "1", "--key", "more", "--give-up", "600"];
    is_stopped(&issuer, &more, "ceiling").await;
    assert_eq!(town.network.tip().await.supply, ceiling);

    // A mint that waits must not keep the issuer from anything else.
    issuer.json(&["cancel", "more"]).await;
    control(&town, &["ceiling", "1"]).await;
    issuer.json(&["redeem", "10"]).await;
    issuer.pay(&town.person("ada").await, 5, &[]).await;
    assert!(control(&town, &["show"]).await.contains("a ceiling of 1 "));

    control(&town, &["ceiling", "--remove"]).await;
    let later = issuer.run(&["mint", "100"]).await;
    assert_eq!(
        later.0.stderr, b"",
        "a new intent is not refused by a lifted control"
    );
    later.success();
    assert_eq!(town.network.tip().await.supply, ceiling + 90);
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_opens_only_with_a_permit_once_they_are_required() {
    let (town, issuer) = Town::start().await;
    let [ada, bob] = [town.person("ada").await, town.person("bob").await];
    issuer.pay(&ada, 10, &[]).await;
    ada.json(&["claim"]).await;
    control(&town, &["permits", "on"]).await;

    ada.pay(&bob, 4, &[]).await;
    is_stopped(&bob, &["claim"], "permit").await;
    assert_eq!(bob.money().await, [0, 4, 0]);

    let list = town.write(
        "checked.txt",
        format!("{}\r\n\r\n{}\r\n", ada.address, bob.address),
    );
    control(&town, &["permit", "--file", &list]).await;
    let shown = town
        .network
        .tally(&["control", "show", "--json"])
        .await
        .json();
    assert_eq!(shown["unused_permits"], 1, "an open account needs none");
    goes_through(&bob, &["claim"]).await;
    assert_eq!(bob.money().await, [4, 0, 0]);
    let shown = town
        .network
        .tally(&["control", "show", "--json"])
        .await
        .json();
    assert_eq!(shown["unused_permits"], 0);

    let wrong = town.network.tally(&["control", "permit", "bob"]).await;
    wrong.fails_with("\"bob\" is not an account");
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_brings_back_no_replaced_key_and_lifts_no_control() {
    let (town, old_issuer) = Town::start().await;
    town.back_up().await;
    for what in ["issuer", "replica-1"] {
        town.network
            .tally(&["credential", "replace", what])
            .await
            .success();
    }
    control(&town, &["freeze", &old_issuer.address]).await;
    town.lose_every_disk().await;

    let rules = town.network.operator().rules(&[]).await.unwrap();
    assert_eq!(
        rules.charter,
        tally_api::charter_bytes(town.network.keyring())
    );
    assert!(!rules.charter.is_empty());
    let ada = town.person("ada").await;
    is_stopped(&old_issuer, &["pay", &ada.address, "1"], "frozen").await;
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_orders_again_a_freeze_that_was_cut_off_and_repeated() {
    let (town, _) = Town::start().await;
    town.back_up().await;
    let operator = town.network.operator();
    let accounts = [(); 2].map(|()| town.network.account().id());
    // All that a command does before a Ctrl-C in its last moment.
    let cut_off = operator.sign(Directive::Control {
        serial: 1,
        control: Control::Freeze(accounts[0]),
    });
    let orderer = Orderer::new(operator.folder().replica_channels().unwrap());
    let entry = Entry::Directive(cut_off.unwrap()).to_bytes();
    orderer.order(entry, PATIENCE).await.unwrap();
    for account in accounts.iter().rev() {
        control(&town, &["freeze", &account.to_string()]).await;
    }
    town.lose_every_disk().await;

    let shown = control(&town, &["show"]).await;
    assert_eq!(shown.matches("frozen: ").count(), 2, "{shown}");
    town.network.finish().await;
}
