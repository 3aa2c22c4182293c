//! "Committed" and "will never commit" stay true, on every device and under every kind of key.

use std::process::Stdio;

use serde_json::{Value, json};
use tally_node::Role;
use tally_wallet::{Book, Fate, Limit, OpenWallet, Options, Payment, Status};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use super::{Person, Town, serving::Server};
use crate::harness::{Ran, TALLY, eventually, text};

impl Town {
    pub(super) fn stop_proving(&self) {
        let pool = [Role::Dispatcher, Role::Prover].map(|it| self.network.nodes_of(it));
        pool.concat()
            .into_iter()
            .for_each(|it| self.network.kill(it));
    }

    pub(super) async fn start_proving(&self) {
        let pool = [Role::Dispatcher, Role::Prover].map(|it| self.network.nodes_of(it));
        pool.concat()
            .into_iter()
            .for_each(|it| self.network.start(it).unwrap());
        self.network.wait_ready(&pool.concat()).await.unwrap();
    }

    /// Gateways forget the jobs that they hold.
    pub(super) async fn drop_jobs(&self) {
        self.go_offline();
        self.go_online();
    }

    pub(super) fn go_offline(&self) {
        let gateways = self.network.nodes_of(Role::Gateway);
        gateways.iter().for_each(|it| self.network.kill(*it));
    }

    pub(super) fn go_online(&self) {
        let gateways = self.network.nodes_of(Role::Gateway);
        gateways
            .iter()
            .for_each(|it| self.network.start(*it).unwrap());
    }

    pub(super) async fn funded(&self, issuer: &Person, name: &str, amount: u64) -> Person {
        let person = self.person(name).await;
        issuer.pay(&person, amount, &[]).await;
        person.json(&["claim"]).await;
        person
    }
}

impl Person {
    pub(super) async fn open(&self) -> OpenWallet {
        let open = OpenWallet::open(&self.file, Options::default());
        open.await.unwrap()
    }

    /// The exit code of a command that soon stops waiting for the network.
    pub(super) async fn hurried(&self, args: &[&str]) -> i32 {
        let ran = self.run(&[args, &["--timeout", "1"]].concat()).await;
        ran.0.status.code().unwrap()
    }

    /// Starts a payment that cannot end, and is closed once its file holds that.
    pub(super) async fn pay_and_close(&self, mut payment: tokio::process::Child) {
        let is_saved = async || (self.count_sent(Status::Pending) > 0).then_some(());
        eventually("the payment is saved", is_saved).await;
        payment.kill().await.unwrap();
    }

    async fn has_saved(&self, key: &str, is_wanted: fn(Limit) -> bool) {
        let fate = || Book::open(&self.file).unwrap().fate(&key.parse().unwrap());
        let is_saved = async || {
            matches!(fate(), Ok(Some(Fate::Pending { limit, .. })) if is_wanted(limit))
                .then_some(())
        };
        eventually("the order's limit is saved", is_saved).await;
    }

    /// From then on it sends the payment no more.
    async fn has_cancelled(&self, key: &str) {
        self.has_saved(key, |it| it == Limit::Cancelled).await;
    }

    fn under(&self, program: &str, script: &str, args: &[&str]) -> Command {
        let mut shell = Command::new("sh");
        shell.args([
            "-c",
            script,
            program,
            "wallet",
            "--wallet",
            text(&self.file),
        ]);
        shell
            .args(args)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        shell
    }
}

pub(super) fn again<'a>(command: &[&'a str]) -> Vec<&'a str> {
    [command, &["--again"]].concat()
}

#[tokio::test]
async fn a_key_that_one_device_cancelled_or_gave_up_is_not_paid_by_a_phone_that_was_closed() {
    let (town, issuer) = Town::start().await;
    let landlord = town.person("landlord").await;
    for (cancels, is_dated) in [(true, false), (false, false), (true, true)] {
        let phone = town
            .funded(&issuer, &format!("phone-{cancels}-{is_dated}"), 1000)
            .await;
        let tablet = town
            .restore(&format!("tablet-{cancels}-{is_dated}"), &phone)
            .await;
        let mut rent = vec!["pay", &landlord.address, "500", "--key", "rent"];
        // A reclaim window makes the phone read a header, which gives the order a deadline. Only
        // such an order goes on unasked.
        if is_dated {
            rent.extend(["--reclaim-after", "400000"]);
        }
        town.stop_proving();
        let paying = phone.spawn(&rent);
        if is_dated {
            let has_deadline = |limit| matches!(limit, Limit::Deadline(_));
            phone.has_saved("rent", has_deadline).await;
        }
        phone.pay_and_close(paying).await;
        let give_up = if cancels { "120" } else { "1" };
        let early = tablet.spawn(&[&rent[..], &["--give-up", give_up, "--timeout", "2"]].concat());
        if cancels {
            tablet.pay_and_close(early).await;
        } else {
            let ran = Ran(early.wait_with_output().await.unwrap());
            assert_eq!(
                ran.0.status.code(),
                Some(3),
                "the phone's attempt is at large"
            );
        }
        town.drop_jobs().await;
        town.start_proving().await;
        match cancels {
            true => assert_eq!(
                tablet.json(&["cancel", "rent"]).await["status"],
                "cancelled"
            ),
            false => assert_eq!(tablet.refusal(&rent).await.0, 4),
        }

        phone.json(&["balance"]).await;
        assert_eq!(phone.refusal(&rent).await.0, 4);
        let laptop = town
            .restore(&format!("laptop-{cancels}-{is_dated}"), &phone)
            .await;
        assert_eq!(laptop.refusal(&rent).await.1["code"], "voided");
        assert_eq!(phone.money().await, [1000, 0, 0]);
    }
    assert_eq!(landlord.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn no_key_that_was_called_failed_is_paid_elsewhere_be_it_drawn_or_of_a_new_account() {
    let (town, issuer) = Town::start().await;
    let phone = town.person("phone").await;
    let tablet = town.restore("tablet", &phone).await;
    let rent = ["pay", &issuer.address, "500", "--key", "rent"];
    let (code, answer) = phone.refusal(&rent).await;
    assert_eq!(
        (code, &answer["status"], &answer["code"]),
        (1, &json!("error"), &json!("overdraft"))
    );
    assert_eq!(phone.count_sent(Status::Failed), 0);

    issuer.pay(&phone, 100, &[]).await;
    let (code, answer) = phone.refusal(&rent[..3]).await;
    assert_eq!(code, 4);
    issuer.pay(&phone, 1000, &[]).await;
    let drawn = [&rent[..4], &[answer["key"].as_str().unwrap()]].concat();
    assert_eq!(tablet.refusal(&drawn).await.1["code"], "voided");
    assert_eq!(tablet.json(&rent).await["repeat"], false);
    assert_eq!(phone.json(&rent).await["repeat"], true);
    town.network.finish().await;
}

#[tokio::test]
async fn a_refund_or_a_request_that_has_ended_is_tried_again_only_on_demand() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.person("shop").await,
        town.funded(&issuer, "ann", 100).await,
    );
    let uri = shop.json(&["request", "300"]).await["uri"].clone();
    let pay = ["pay", uri.as_str().unwrap()];
    assert_eq!(ann.refusal(&pay).await.0, 4);
    issuer.pay(&ann, 200, &[]).await;
    assert_eq!(ann.refusal(&pay).await.0, 4, "after a top-up");
    let note = ann.json(&again(&pay)).await["note"].clone();
    assert_eq!(ann.refusal(&pay).await.0, 5);

    shop.pay(&issuer, 250, &[]).await;
    let server = Server::start(&shop).await;
    let refund = async |part: u32, amount: u64, again: bool| {
        let refund = json!({"note": note, "amount": amount, "part": part, "again": again});
        let (status, answer) = server.ask("POST /v1/refunds", refund).await;
        (
            status,
            answer["code"].as_str().unwrap_or_default().to_owned(),
        )
    };
    assert_eq!(refund(1, 200, false).await, (409, "overdraft".into()));
    issuer.pay(&shop, 1000, &[]).await;
    assert_eq!(refund(1, 200, false).await, (409, "overdraft".into()));
    assert_eq!(refund(2, 150, false).await.0, 200);
    assert_eq!(refund(1, 200, true).await, (400, "not_refundable".into()));

    town.stop_proving();
    let key = format!("refund-{:.32}-3", note.as_str().unwrap());
    let cancel = async {
        let is_saved = async || (shop.count_sent(Status::Pending) > 0).then_some(());
        eventually("the refund is saved", is_saved).await;
        let restart = async {
            shop.has_cancelled(&key).await;
            town.drop_jobs().await;
            town.start_proving().await;
        };
        tokio::join!(
            server.ok("POST /v1/cancellations", json!({"key": key})),
            restart
        )
    };
    let (ended, _) = tokio::join!(refund(3, 50, false), cancel);
    assert_eq!(ended, (409, "cancelled".into()));
    assert_eq!(refund(3, 50, false).await, ended);
    assert_eq!(refund(3, 50, true).await.0, 200);
    assert_eq!(ann.money().await, [0, 200, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_payout_leaves_out_a_cancelled_row_until_it_is_told_otherwise() {
    let (town, issuer) = Town::start().await;
    let (firm, ann) = (
        town.funded(&issuer, "firm", 1000).await,
        town.person("ann").await,
    );
    let file = town.write(
        "may.csv",
        format!("address,amount\n{0},1\n{0},20\n", ann.address),
    );
    let payout = ["payout", &file, "--key", "may"];
    town.stop_proving();
    firm.pay_and_close(firm.spawn(&payout)).await;
    town.drop_jobs().await;
    let cancel = firm.spawn(&["cancel", "may:2"]);
    firm.has_cancelled("may:2").await;
    town.drop_jobs().await;
    town.start_proving().await;
    Ran(cancel.wait_with_output().await.unwrap()).success();
    assert_eq!(firm.refusal(&payout).await.1["code"], "cancelled");
    assert_eq!(ann.money().await, [0, 1, 0]);
    assert_eq!(firm.json(&again(&payout)).await["paid_now"], 1);
    town.network.finish().await;
}

#[tokio::test]
async fn however_full_the_disk_is_a_command_gives_one_true_answer() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 1000).await,
        town.person("shop").await,
    );
    let (memo, mut paid, mut was_cut_short) = ("m".repeat(140), 0, false);
    // The file may not grow, so sooner or later a payment fits and its receipt does not.
    for number in 0..30 {
        let blocks = ann.file.metadata().unwrap().len() / 512;
        let script = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" \"$@\"");
        let key = number.to_string();
        let pay = [
            "pay",
            &shop.address,
            "1",
            "--key",
            &key,
            "--memo",
            &memo,
            "--json",
        ];
        let ran = Ran(ann.under(TALLY, &script, &pay).output().await.unwrap());
        let answer: Value = serde_json::from_str(&ran.stdout()).expect("there is one answer");
        match ran.0.status.code() {
            Some(0) => was_cut_short |= ann.count_sent(Status::Pending) > 0,
            code => assert_eq!((code, &answer["status"]), (Some(3), &json!("unknown"))),
        }
        ann.run(&pay).await.success();
        paid += 1;
        if was_cut_short {
            break;
        }
    }
    assert!(was_cut_short);
    assert_eq!(shop.money().await, [0, paid, 0]);

    let pay = ["pay", &shop.address, "1", "--key", "unseen"];
    let unseen = ann
        .under(TALLY, "exec \"$0\" \"$@\" >/dev/full", &pay)
        .output()
        .await;
    assert_eq!(unseen.unwrap().status.code(), Some(3));
    let (new, nobody) = (
        ["new", "--network", text(town.network.dir())],
        town.device("nobody", &ann),
    );
    let closed = nobody
        .under(TALLY, "exec \"$0\" \"$@\" >&-", &new)
        .output()
        .await;
    Ran(closed.unwrap()).fails_with("no wallet was made");
    assert!(!nobody.file.exists());
    town.network.finish().await;
}

#[tokio::test]
async fn a_failure_that_only_the_file_knew_is_voided_for_every_device() {
    let (town, issuer) = Town::start().await;
    let (phone, landlord) = (town.funded(&issuer, "phone", 10).await, &issuer.address);
    // Such a wallet stores what release 447d41e did.
    let alone = Options {
        alone: true,
        ..Options::default()
    };
    let earlier = OpenWallet::open(&phone.file, alone).await.unwrap();
    for key in ["rent", "gas"] {
        let payment = Payment::new(landlord.parse().unwrap(), 500);
        let failed = earlier.pay(key.parse().unwrap(), payment).await;
        assert_eq!(failed.unwrap_err().code(), "overdraft");
    }
    earlier.close().await;
    issuer.pay(&phone, 1000, &[]).await;

    let [rent, gas] = ["rent", "gas"].map(|key| ["pay", landlord, "500", "--key", key]);
    assert_eq!(phone.json(&again(&gas)).await["repeat"], false);
    assert_eq!(phone.refusal(&rent).await.1["code"], "overdraft");
    let tablet = town.restore("tablet", &phone).await;
    assert_eq!(tablet.refusal(&rent).await.1["code"], "voided");
    assert_eq!(tablet.json(&gas).await["repeat"], true);
    assert_eq!(tablet.money().await, [510, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn with_no_prover_a_caller_hears_that_its_try_has_expired_and_later_that_it_failed() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.funded(&issuer, "shop", 10).await,
        town.funded(&issuer, "ann", 10).await,
    );
    let server = Server::start_with(&shop, &["--give-up", "1"]).await;
    town.stop_proving();
    let tea = json!({"to": issuer.address, "amount": 5, "key": "tea"});
    let (status, over_http) = server.ask("POST /v1/payments", tea.clone()).await;
    let pay = [
        "pay",
        &issuer.address,
        "5",
        "--key",
        "tea",
        "--give-up",
        "1",
    ];
    let mut waiting = ann.spawn(&pay);
    let mut told = BufReader::new(waiting.stderr.take().unwrap()).lines();
    while !told
        .next_line()
        .await
        .unwrap()
        .unwrap()
        .contains("has expired unpaid")
    {}
    assert!(
        status == 503 && over_http["status"] == "unknown" && over_http["code"] == "try_expired"
    );

    town.start_proving().await;
    assert_eq!(
        server.ask("POST /v1/payments", tea).await.1["code"],
        "gave_up"
    );
    assert_eq!(waiting.wait().await.unwrap().code(), Some(4));
    town.network.finish().await;
}
