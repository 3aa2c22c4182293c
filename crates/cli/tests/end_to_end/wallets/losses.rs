//! A network that is restored from a backup, and so loses blocks that wallets have seen.

use std::fs;

use serde_json::{Value, json};
use tally_node::Role;
use tally_wallet::{Action, Event, Key, OpenWallet, Options, Payment, Terms};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::TcpListener,
    sync::mpsc,
    time::timeout,
};

use super::{Person, Town, merchants::Watch, serving::Server};
use crate::harness::{PATIENCE, eventually, run, text};

impl Town {
    async fn on_backup(&self, command: &str, replica: tally_node::Peer) {
        let (folder, store) = (self.network.folder_path(replica), self.path("backups"));
        let places = ["--dir", text(&folder), "--store", text(&store)];
        run([&["backup", command][..], &places].concat())
            .await
            .success();
    }

    pub(super) async fn back_up(&self) {
        let source = self.network.wait_for_leader().await.unwrap();
        self.network.stop_all().await.unwrap();
        self.on_backup("save", source).await;
        self.network.start_all().await.unwrap();
    }

    /// Returns once the chain has passed its old height.
    pub(super) async fn lose_every_disk(&self) {
        let network = &self.network;
        let old_height = network.tip().await.height;
        network.stop_all().await.unwrap();
        for replica in network.nodes_of(Role::Replica) {
            fs::remove_dir_all(network.folder(replica).unwrap().data_dir()).unwrap();
            self.on_backup("restore", replica).await;
        }
        network
            .nodes()
            .into_iter()
            .for_each(|it| network.start(it).unwrap());
        network
            .tally(&["backup", "resume", "--give-up-backups"])
            .await
            .success();
        network.wait_for_height(old_height + 1).await;
    }
}

#[tokio::test]
async fn every_command_answers_by_the_restored_chain_and_names_what_was_lost() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let mut watch = Watch::start(&shop, &json!(0));
    issuer.pay(&shop, 100, &[]).await;
    let kept = watch.next().await;
    town.back_up().await;
    let order = ["--key", "order", "--memo", "sofa"];
    issuer.pay(&shop, 700, &order).await;
    let lost = watch.next().await;
    let receipt = town.write("receipt", issuer.run(&["receipt", "order"]).await.success());
    let verify = ["receipt", "verify", &receipt, "--live", "--json"];
    assert_eq!(
        town.network.tally(&verify).await.json()["standing"],
        "claimed"
    );
    watch.child.kill().await.unwrap();
    let till = town.restore("till", &shop).await;
    let app = town.restore("app", &shop).await;
    let mut running = Watch::start(&town.restore("running", &shop).await, &kept["cursor"]);
    assert_eq!(running.next().await, lost);
    town.lose_every_disk().await;

    town.network.tally(&verify).await.fails_with("was lost");
    let app = OpenWallet::open(&app.file, Options::default()).await;
    let incoming = app.unwrap().incoming(0, 10).await.unwrap();
    assert_eq!(incoming.iter().map(|it| it.amount).sum::<u64>(), 100);
    let balance = shop.run(&["balance", "--json"]).await;
    assert!(String::from_utf8_lossy(&balance.0.stderr).contains("sofa"));
    let balance = balance.json();
    assert!(balance["balance"] == 100 && balance["lost_payments"] == 1);
    let history = shop.json(&["history"]).await;
    assert!(history[1]["status"] == "lost" && history[1]["note"] == lost["note"]);
    assert!(!running.exit().await.success());

    // The ledger does not hold the key, so the repeat pays, and says that it did.
    assert_eq!(issuer.pay(&shop, 700, &order).await["repeat"], false);
    assert_eq!(issuer.json(&["balance"]).await["lost_payments"], 0);
    let watch_from = async |device: &Person, line: &Value| {
        let cursor = line["cursor"].to_string();
        device.run(&["watch", "--once", "--cursor", &cursor]).await
    };
    let line = watch_from(&shop, &kept).await.json();
    assert!(line["amount"] == 700 && line["note"] != lost["note"]);
    // The new claim has the lost one's nonce, and a device that never saw the loss is not fooled.
    for device in [&shop, &till, &town.restore("later", &shop).await] {
        let before = format!("The last one before it is {}", kept["cursor"]);
        watch_from(device, &lost).await.fails_with(&before);
    }
    assert_eq!(shop.money().await, [800, 0, 0]);
}

#[tokio::test]
async fn a_reclaim_goes_on_waiting_after_later_blocks_are_lost() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 100).await;
    let gift = ["--key", "gift", "--reclaim-after", "1000000"];
    ann.pay(&issuer, 5, &gift).await;
    town.back_up().await;
    ann.pay(&issuer, 3, &[]).await;
    let options = Options {
        patience: 10 * PATIENCE,
        ..Options::default()
    };
    let open = OpenWallet::open(&ann.file, options).await.unwrap();
    // Whatever the reclaim can do at once, it has done by then.
    let settle = async || {
        for _ in 0..4 {
            open.sync().await.unwrap();
        }
    };
    let loss = async {
        settle().await;
        town.lose_every_disk().await;
        settle().await;
    };
    tokio::select! {
        biased;
        early = open.reclaim(Some(Key::new("gift").unwrap())) => panic!("{early:?}"),
        () = loss => {}
    }
    open.close().await;
    assert_eq!(ann.money().await[0], 95);
}

#[tokio::test]
async fn a_payment_of_money_that_was_lost_ends_as_an_overdraft() {
    let (town, issuer) = Town::start().await;
    let phone = town.person("phone").await;
    town.back_up().await;
    issuer.pay(&phone, 55, &[]).await;
    phone.json(&["claim"]).await;
    town.lose_every_disk().await;
    // The account is not open, so it waits for its deadline, and for longer than its patience.
    let limits = ["--give-up", "10", "--timeout", "5"];
    let pay = [&["pay", &issuer.address, "50"][..], &limits].concat();
    let (_, answer) = phone.refusal(&pay).await;
    assert!(answer["status"] == "error" && answer["code"] == "overdraft");
    assert_eq!(phone.money().await, [0, 0, 0]);
}

#[tokio::test]
async fn a_webhook_is_told_which_payments_were_lost_and_goes_on_from_there() {
    let (town, issuer) = Town::start().await;
    let (shop, (posted, mut posts)) = (town.person("shop").await, mpsc::unbounded_channel());
    let take = async move |body: String| posted.send(body).unwrap();
    let receiver = axum::Router::new().route("/paid", axum::routing::post(take));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/paid", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, receiver).into_future());
    let mut next_post = async || {
        let body = timeout(PATIENCE, posts.recv()).await.unwrap().unwrap();
        serde_json::from_str::<Value>(&body).unwrap()
    };
    let server = Server::start_with(&shop, &["--webhook", &url]).await;
    issuer.pay(&shop, 100, &[]).await;
    let kept = next_post().await;
    town.back_up().await;
    issuer.pay(&shop, 700, &[]).await;
    assert_eq!(next_post().await["payments"][0]["amount"], 700);
    town.lose_every_disk().await;

    let lost = next_post().await;
    assert!(lost["type"] == "payments.lost" && lost["cursor"] == kept["cursor"]);
    issuer.pay(&shop, 30, &[]).await;
    let next = next_post().await;
    assert!(next["type"] == "payments.received" && next["payments"][0]["amount"] == 30);
    let balance = server.ok("GET /v1/balance", json!({})).await;
    assert!(balance["balance"] == 130 && balance["lost_payments"] == 1);
}

#[tokio::test]
async fn a_key_whose_void_was_lost_is_voided_again() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 10).await;
    town.back_up().await;
    let rent = ["pay", &issuer.address, "500", "--key", "rent"];
    assert_eq!(phone.refusal(&rent).await.0, 4);
    town.lose_every_disk().await;
    issuer.pay(&phone, 1000, &[]).await;
    phone.json(&["balance"]).await;
    phone.pay(&issuer, 1, &[]).await;
    let tablet = town.restore("tablet", &phone).await;
    assert_eq!(tablet.refusal(&rent).await.1["code"], "voided");
}

#[tokio::test]
async fn a_lost_claim_reclaim_or_void_is_named_and_what_pays_nobody_is_made_again() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 1000).await,
        town.funded(&issuer, "shop", 50).await,
    );
    let tablet = town.restore("tablet", &ann).await;
    let revocable = |key| ["--key", key, "--memo", key, "--reclaim-after", "0"];
    ann.pay(&shop, 400, &revocable("sofa")).await;
    ann.pay(&issuer, 30, &revocable("mistake")).await;
    town.back_up().await;
    shop.json(&["claim"]).await;
    ann.json(&["reclaim", "mistake"]).await;
    let [rent, gas] = ["rent", "gas"].map(|key| ["pay", &issuer.address, "5000", "--key", key]);
    for failing in [&rent, &gas] {
        assert_eq!(ann.refusal(failing).await.0, 4);
    }
    town.lose_every_disk().await;
    issuer.pay(&ann, 20_000, &[]).await;
    // Only Ann's file knows of the failure.
    tablet.json(&rent).await;

    // With no prover, nothing is made good before it is named.
    let said = async |person: &Person| {
        town.stop_proving();
        let mut balance = person.spawn(&["balance"]);
        let (mut stderr, mut text) = (
            BufReader::new(balance.stderr.take().unwrap()),
            String::new(),
        );
        while !text.contains("were lost with them") {
            assert!(stderr.read_line(&mut text).await.unwrap() > 0, "{text}");
        }
        town.start_proving().await;
        stderr.read_to_string(&mut text).await.unwrap();
        assert!(balance.wait().await.unwrap().success());
        text
    };
    assert!(said(&shop).await.contains("sofa"));
    tablet.refusal(&["reclaim", "sofa"]).await;
    let balance = shop.json(&["balance"]).await;
    assert!(balance["balance"] == 450 && balance["lost_payments"] == 0);

    let told = said(&ann).await;
    for part in [
        "mistake",
        "since paid: 1 [\"rent\"]",
        "voids again: 1 [\"gas\"]",
    ] {
        assert!(told.contains(part), "{told}");
    }
    assert_eq!(tablet.refusal(&gas).await.1["code"], "voided");
    assert_eq!(ann.json(&["balance"]).await["lost_payments"], 1);
    ann.json(&["reclaim", "mistake"]).await;
    assert_eq!(ann.json(&["balance"]).await["lost_payments"], 0);
}

#[tokio::test]
async fn a_lost_void_is_made_again_as_soon_as_a_new_account_can_be_opened() {
    let (town, issuer) = Town::start().await;
    let (phone, app) = (town.person("phone").await, town.person("app").await);
    let rent = ["pay", &issuer.address, "500", "--key", "rent"];
    issuer.pay(&phone, 100, &[]).await;
    town.back_up().await;
    issuer.pay(&app, 100, &[]).await;
    for person in [&phone, &app] {
        assert_eq!(person.refusal(&rent).await.0, 4);
    }
    town.lose_every_disk().await;
    // One has a note to open with when it finds the loss, and the other gets one later.
    phone.json(&["balance"]).await;
    let open = app.open().await;
    open.sync().await.unwrap();
    issuer.pay(&app, 100, &[]).await;
    open.sync().await.unwrap();
    let is_open = async || (open.balance().await.unwrap().balance == 100).then_some(());
    eventually("the void opens the account", is_open).await;
    for (name, person) in [("tablet", &phone), ("laptop", &app)] {
        let other = town.restore(name, person).await;
        issuer.pay(person, 1000, &[]).await;
        assert_eq!(other.refusal(&rent).await.1["code"], "voided");
    }
}

#[tokio::test]
async fn a_failure_is_not_called_final_while_its_lost_void_cannot_be_made_again() {
    let (town, issuer) = Town::start().await;
    let phone = town.person("phone").await;
    town.back_up().await;
    issuer.pay(&phone, 100, &[]).await;
    let rent = ["pay", &issuer.address, "500", "--key", "rent"];
    assert_eq!(phone.refusal(&rent).await.0, 4);
    town.lose_every_disk().await;
    let told = phone.run(&["balance"]).await.0.stderr;
    for command in [&rent[..], &["cancel", "rent"], &rent] {
        assert_eq!(phone.refusal(command).await.1["status"], "unknown");
    }
    assert!(String::from_utf8_lossy(&told).contains("another device can pay"));
    issuer.pay(&phone, 1000, &[]).await;
    assert_eq!(phone.refusal(&rent).await.0, 4);
    let tablet = town.restore("tablet", &phone).await;
    assert_eq!(tablet.refusal(&rent).await.1["code"], "voided");
}

#[tokio::test]
async fn a_claim_or_a_reclaim_of_all_notes_outlasts_a_loss() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 100).await,
        town.person("shop").await,
    );
    ann.pay(&issuer, 30, &["--reclaim-after", "0"]).await;
    issuer.pay(&shop, 50, &[]).await;
    town.back_up().await;
    issuer.pay(&issuer, 1, &[]).await;
    town.stop_proving();
    let patient = Options {
        patience: 10 * PATIENCE,
        ..Options::default()
    };
    let ann = OpenWallet::open(&ann.file, patient.clone()).await.unwrap();
    let shop = OpenWallet::open(&shop.file, patient).await.unwrap();
    let events = [ann.events(), shop.events()];
    let loss = async {
        for mut events in events {
            while !matches!(events.recv().await.unwrap(), Event::Submitted { .. }) {}
        }
        town.lose_every_disk().await;
    };
    let (reclaimed, claimed, ()) = tokio::join!(ann.reclaim(None), shop.claim(), loss);
    assert_eq!(
        [reclaimed, claimed].map(|it| it.unwrap().amount()),
        [30, 50]
    );
}

/// A wallet with 1,000, restored after its rotation was lost. Then 50 is sent to that rotation's address.
async fn restored_after_a_lost_rotation(town: &Town, issuer: &Person) -> Person {
    let old = town.funded(issuer, "old", 1000).await;
    town.back_up().await;
    let rotated = old.typing(&old.phrase, &["rotate", "--json"]).await.json();
    town.lose_every_disk().await;
    let new = town.restore("new", &old).await;
    issuer
        .json(&["pay", rotated["address"].as_str().unwrap(), "50"])
        .await;
    new
}

#[tokio::test]
async fn money_sent_to_a_lost_rotations_address_is_found_by_the_next_rotation() {
    let (town, issuer) = Town::start().await;
    let new = restored_after_a_lost_rotation(&town, &issuer).await;
    new.json(&["balance"]).await;
    new.typing(&new.phrase, &["rotate"]).await.success();
    let is_found = async || (new.money().await.iter().sum::<u64>() == 1050).then_some(());
    eventually("the note is found", is_found).await;
}

#[tokio::test]
async fn money_sent_to_a_lost_rotations_address_shows_at_once_on_a_restored_wallet() {
    let (town, issuer) = Town::start().await;
    let new = restored_after_a_lost_rotation(&town, &issuer).await;
    assert_eq!(new.money().await, [1000, 50, 0], "the note is not seen");
}

#[tokio::test]
async fn an_unfinished_payment_whose_cancel_was_lost_is_withdrawn_and_named() {
    let (town, issuer) = Town::start().await;
    let (phone, landlord) = (
        town.funded(&issuer, "phone", 700).await,
        town.person("landlord").await,
    );
    let tablet = town.restore("tablet", &phone).await;
    town.back_up().await;
    town.stop_proving();
    let (rent, to) = (Key::new("rent").unwrap(), landlord.address.parse().unwrap());
    let patient = Options {
        give_up_after: 30 * PATIENCE,
        ..Options::default()
    };
    for device in [&tablet, &phone] {
        let open = OpenWallet::open(&device.file, patient.clone())
            .await
            .unwrap();
        // A recent header gives the order a deadline, so that it goes on unasked.
        open.sync().await.unwrap();
        let order = (rent.clone(), Action::Pay(Payment::new(to, 300)));
        open.place(vec![order], Terms::default()).await.unwrap();
        open.sync().await.unwrap();
        open.close().await;
    }
    town.drop_jobs().await;
    town.start_proving().await;
    phone.json(&["cancel", "rent"]).await;
    town.lose_every_disk().await;

    let told = String::from_utf8(tablet.run(&["balance"]).await.0.stderr).unwrap();
    tablet.pay(&issuer, 1, &[]).await;
    assert_eq!(landlord.money().await, [0, 0, 0]);
    assert!(told.contains("may have been lost: 1 [\"rent\"]"), "{told}");
}

/// A limit: only the phone's file knows of the failure.
#[tokio::test]
#[should_panic(expected = "the failed key is paid")]
async fn a_key_whose_void_was_lost_is_paid_by_no_device() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 10).await;
    let tablet = town.restore("tablet", &phone).await;
    town.back_up().await;
    let rent = ["pay", &issuer.address, "500", "--key", "rent"];
    assert_eq!(phone.refusal(&rent).await.0, 4);
    town.lose_every_disk().await;
    issuer.pay(&phone, 1000, &[]).await;
    let status = tablet.run(&rent).await.0.status;
    assert!(!status.success(), "the failed key is paid");
}

#[tokio::test]
async fn a_server_that_only_pays_names_what_was_lost() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 100).await;
    town.back_up().await;
    shop.pay(&issuer, 7, &["--key", "wage"]).await;
    town.lose_every_disk().await;
    let log = town.path("log");
    let server = Server::start_after(&format!("exec 2>'{}'", text(&log)), &shop, &[]).await;
    let payment = json!({"to": issuer.address, "amount": 8, "key": "next"});
    server.ok("POST /v1/payments", payment).await;
    let is_named = async || {
        fs::read_to_string(&log)
            .unwrap()
            .contains("wage")
            .then_some(())
    };
    eventually("the server names the loss", is_named).await;
}

#[tokio::test]
async fn a_wrongly_sealed_note_that_is_claimed_again_is_listed_once_on_another_device() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    let receipt = town.wrongly_sealed(&issuer, &shop).await;
    town.back_up().await;
    shop.json(&["claim", "--receipt", &receipt]).await;
    till.run(&["watch", "--once"]).await.success();
    town.lose_every_disk().await;
    till.json(&["balance"]).await;
    shop.json(&["claim", "--receipt", &receipt]).await;
    till.run(&["watch", "--once"]).await.success();
    let history = till.json(&["history"]).await;
    assert_eq!(history.as_array().unwrap().len(), 2, "{history}");
}
