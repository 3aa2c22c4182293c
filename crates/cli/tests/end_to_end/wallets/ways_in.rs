//! Each way of giving an order, against an outage, another spelling of its key and a reserved key.
//! Then a cancel against short runs and a full disk, and a payment against a corrected date.

use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;
use serde_json::json;
use tally_client::CheckedReader;
use tally_wallet::{Book, Fate, Limit, OpenWallet, Options, Payment};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use super::{Person, Town, serving::Server};
use crate::{
    harness::{Ran, TALLY, eventually, text},
    replicas::faults::Faults,
};

async fn ruled(town: &Town, issuer: &Person, name: &str) -> Person {
    let person = town.funded(issuer, name, 1000).await;
    let roles = json!([{"name": "me", "power": "govern", "keys": ["self"]}]);
    town.rule(&person, json!({"roles": roles})).await;
    person
}

#[tokio::test]
async fn the_give_up_time_of_every_order_runs_while_it_waits_for_the_network() {
    const GIVE_UP: Duration = Duration::from_secs(5);
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let to = shop.address.as_str();
    let list = town.write("list.csv", format!("address,amount\n{to},12\n"));
    let dated = shop.json(&["request", "13", "--expires-in", "3600"]).await;
    let plain = shop.json(&["request", "14"]).await;
    let roles = json!({"roles": [{"name": "me", "power": "govern", "keys": ["self"]}]});
    let policy = town.write("policy.json", roles.to_string());
    let ways: [&[&str]; 8] = [
        &["pay", to, "11", "--key", "k", "--again"],
        &["pay-list", &list, "--key", "list"],
        &["payout", &list],
        &["pay", dated["uri"].as_str().unwrap()],
        &["pay", plain["uri"].as_str().unwrap(), "--again"],
        &["propose", "--key", "k", "pay", to, "15"],
        &["payout", &list, "--key", "may", "--again"],
        &["policy", "set", &policy, "--key", "k"],
    ];
    let mut payers = Vec::new();
    for number in 0..ways.len() {
        payers.push(town.funded(&issuer, &number.to_string(), 100).await);
    }
    town.go_offline();
    assert_eq!(payers[0].hurried(&ways[0][..5]).await, 3);
    assert_eq!(payers[0].hurried(&["cancel", "k"]).await, 3);
    assert_eq!(
        payers[6]
            .hurried(&["pay", to, "12", "--key", "may:1"])
            .await,
        3
    );
    assert_eq!(payers[6].hurried(&["cancel", "may:1"]).await, 3);
    let give_up = format!("--give-up={}", GIVE_UP.as_secs());
    let start = async |(payer, way): (&Person, &[&str])| {
        let mut child = payer.spawn(&[way, &[&give_up, "--timeout=120"]].concat());
        let mut said = BufReader::new(child.stderr.take().unwrap()).lines();
        // A dated request waits for the ledger's date in silence.
        if way != ways[3] {
            said.next_line().await.unwrap();
        }
        (child, said)
    };
    let started = join_all(payers.iter().zip(ways).map(start)).await;
    tokio::time::sleep(2 * GIVE_UP).await;
    town.go_online();
    for ((mut child, _said), way) in started.into_iter().zip(ways) {
        let code = child.wait().await.unwrap().code();
        assert_eq!(
            code,
            Some(if way[0] == "payout" { 3 } else { 4 }),
            "{way:?}"
        );
    }
    assert_eq!(shop.money().await, [0, 0, 0]);
}

#[tokio::test]
async fn no_way_in_takes_a_reserved_key_or_pays_another_spelling_of_a_key() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        ruled(&town, &issuer, "ann").await,
        town.person("shop").await,
    );
    let to = shop.address.as_str();
    let list = town.write("list.csv", format!("address,amount\n{to},3\n{to},7\n"));
    let ways: [&[&str]; 4] = [
        &["pay-list", &list],
        &["propose", "pay", to, "10"],
        &["pay", to, "10"],
        &["hold", to, "10", "--expires-in", "1day"],
    ];
    for way in ways {
        let give = async |key: &str, more: &[&str]| {
            let ran = ann.run(&[way, &["--key", key], more].concat()).await;
            ran.0.status.code().unwrap()
        };
        let (key, capitals) = (way[0], way[0].to_uppercase());
        assert_eq!([give(key, &[]).await, give(key, &[]).await], [0, 0]);
        for spelling in [&capitals, &format!("{key} ")] {
            let (code, refusal) = ann.refusal(&[way, &["--key", spelling]].concat()).await;
            assert_eq!((code, refusal["key"].as_str()), (5, Some(key)), "{way:?}");
        }
        assert_eq!(give(&capitals, &["--again"]).await, 0, "{way:?}");
        assert_eq!(give(&format!("\u{fdd0}{key}"), &[]).await, 1, "{way:?}");
    }
    assert_eq!(ann.money().await, [920, 0, 0]);
}

/// It has an unfinished payment of 700 under the key `k`, with a deadline, and the gateways are down.
async fn phone_in_an_outage(town: &Town, issuer: &Person) -> Person {
    let phone = town.funded(issuer, "phone", 1000).await;
    let options = Options {
        give_up_after: Duration::from_secs(3000),
        ..Options::default()
    };
    let open = OpenWallet::open(&phone.file, options).await.unwrap();
    open.sync().await.unwrap();
    town.go_offline();
    let has_deadline = async || {
        matches!(
            fate(&phone),
            Some(Fate::Pending {
                limit: Limit::Deadline(_),
                ..
            })
        )
        .then_some(())
    };
    tokio::select! {
        early = open.pay("k".parse().unwrap(), Payment::new(issuer.address.parse().unwrap(), 700)) => panic!("{early:?}"),
        () = eventually("the payment is saved", has_deadline) => {}
    }
    open.close().await;
    phone
}

fn fate(phone: &Person) -> Option<Fate> {
    Book::open(&phone.file)
        .unwrap()
        .fate(&"k".parse().unwrap())
        .unwrap()
}

#[tokio::test]
async fn a_cancel_that_a_full_disk_keeps_from_being_saved_says_so() {
    let (town, issuer) = Town::start().await;
    let phone = phone_in_an_outage(&town, &issuer).await;
    let mut cancel = Command::new("sh");
    cancel.args(["-c", "trap '' XFSZ; ulimit -f 1; exec \"$0\" \"$@\"", TALLY]);
    cancel.args(["wallet", "-w", text(&phone.file), "cancel", "k"]);
    let ran = Ran(cancel.output().await.unwrap());
    assert_eq!(ran.0.status.code(), Some(1));
    ran.fails_with("The cancel may not be saved");
}

#[tokio::test]
async fn a_cancel_is_finished_with_one_void_by_runs_that_leave_before_it_commits() {
    let (town, issuer) = Town::start().await;
    let phone = phone_in_an_outage(&town, &issuer).await;
    let nonce = async || {
        let book = Book::open(&phone.file).unwrap();
        let ledger = CheckedReader::to_network(&book.network().unwrap()).unwrap();
        let (_, leaf) = ledger.account(book.address().unwrap().account).await.ok()?;
        Some(leaf?.nonce)
    };
    // Its claim had the first nonce. The second time the key has failed, and has no order to be saved with.
    for before in [1, 2] {
        assert_eq!(phone.hurried(&["cancel", "k"]).await, 3);
        town.go_online();
        let has_moved = async || {
            phone.money().await;
            (nonce().await? > before).then_some(())
        };
        eventually("the void commits", has_moved).await;
        phone.money().await;
        assert!(fate(&phone).unwrap().has_failed());
        // A repeat waits for any void that is still owed.
        assert_eq!(
            phone
                .refusal(&["pay", &issuer.address, "700", "--key", "k"])
                .await
                .0,
            4
        );
        assert_eq!(eventually("the account is read", nonce).await, before + 1);
        town.go_offline();
    }
}

#[tokio::test]
async fn a_correction_of_the_date_ends_no_payment_that_has_a_deadline() {
    let faults = Faults::new().await;
    for step in ["-3", "4000"] {
        let (town, issuer) = Town::start().await;
        let phone = phone_in_an_outage(&town, &issuer).await;
        town.go_online();
        let mut repeat = Command::new(TALLY);
        repeat.args([
            "wallet",
            "-w",
            text(&phone.file),
            "pay",
            &issuer.address,
            "700",
            "--key",
            "k",
        ]);
        repeat
            .env("LD_PRELOAD", faults.library())
            .env("DATE_OFF_BY", step);
        Ran(repeat.output().await.unwrap()).success();
    }
}

#[tokio::test]
async fn a_veto_under_a_used_key_is_refused_while_a_recovery_is_pending() {
    let (town, issuer) = Town::start().await;
    let owner = town.funded(&issuer, "owner", 1000).await;
    let (guardian, guardians_key) = town.member("guardian", &owner).await;
    let (heir, heirs_key) = town.member("heir", &owner).await;
    let roles = json!([
        {"name": "me", "power": "govern", "keys": ["self"]},
        {"name": "guardian", "power": "recover", "keys": [guardians_key]},
    ]);
    let kit = town
        .rule(
            &owner,
            json!({"roles": roles, "recovery_delay_seconds": 3600}),
        )
        .await;
    let start = async || {
        let asked = town.with_phrase(&heir, &["recover", "request", &kit]).await;
        let asked = town.keep(&asked, "request", "asked");
        let approve = [
            "recover",
            "approve",
            &asked,
            "--account",
            &owner.address,
            "--heir",
            heirs_key.as_str().unwrap(),
        ];
        let approved = town.keep(
            &town.with_phrase(&guardian, &approve).await,
            "request",
            "approved",
        );
        let started = town
            .with_phrase(&heir, &["recover", "start", &kit, &approved])
            .await;
        assert_eq!(started["status"], "pending");
    };
    let veto = ["recover", "veto", "--key", "veto"];
    start().await;
    assert_eq!(owner.json(&veto).await["repeat"], false);
    assert_eq!(owner.json(&veto).await["repeat"], true);
    start().await;
    owner.run(&veto).await.fails_with("a recovery is pending");
}

#[tokio::test]
async fn a_prompt_repeat_finishes_a_keyless_new_try_that_was_cut_off() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 1000).await;
    let pay = ["pay", &issuer.address, "100", "--again"];
    town.go_offline();
    assert_eq!(phone.hurried(&pay).await, 3);
    town.go_online();
    phone.json(&pay).await;
    assert_eq!(phone.json(&["balance"]).await["spendable"], 900);
}

#[tokio::test]
async fn the_give_up_time_runs_while_an_order_waits_for_a_place_in_a_server() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.funded(&issuer, "shop", 100).await,
        town.person("ann").await,
    );
    let server = Server::start_with(&shop, &["--give-up=5", "--timeout=600"]).await;
    town.go_offline();
    // Repeats of one order take every place, and end together.
    let filler = json!({"to": issuer.address, "amount": 1, "key": "filler"});
    let batch = json!(vec![filler; 10_000]);
    let batches = join_all((0..10).map(|_| server.ask("POST /v1/batches", batch.clone())));
    let late = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        let order = json!({"to": ann.address, "amount": 7, "key": "late"});
        server.ask("POST /v1/payments", order).await
    };
    let outage = async {
        tokio::time::sleep(Duration::from_secs(15)).await;
        town.go_online();
    };
    let (_, (status, answer), ()) = tokio::join!(batches, late, outage);
    assert_ne!(status, 200, "{answer}");
    assert_eq!(ann.money().await, [0; 3]);
}

#[tokio::test]
async fn a_cancel_through_a_silent_server_is_unknown_only_if_the_file_has_it() {
    let (town, issuer) = Town::start().await;
    let phone = phone_in_an_outage(&town, &issuer).await;
    let server = Server::start(&phone).await;
    server.signal(Signal::STOP);
    assert_eq!(phone.hurried(&["cancel", "k"]).await, 1);
    server.signal(Signal::CONT);
    let is_saved = async || (phone.hurried(&["cancel", "k"]).await == 3).then_some(());
    eventually("the cancel is saved", is_saved).await;
    assert!(matches!(
        fate(&phone),
        Some(Fate::Pending {
            limit: Limit::Cancelled,
            ..
        })
    ));
}
