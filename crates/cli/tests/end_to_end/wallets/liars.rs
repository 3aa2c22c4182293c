//! A gateway that has a true certificate, and leaves notes out of its answers.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use serde_json::json;
use tally_api::{
    Answer, Call, Cause, Refusal, Request, Response,
    serve::{Handler, Incoming},
};
use tally_client::Client;
use tally_kernel::SealingSecret;
use tally_node::{Peer, serve_public, testing::loopback_listener};
use tally_timing::{RETRY_PAUSE, SLOWEST_ANSWER};
use tally_wallet::{Book, Fate, OpenWallet, Options, PaymentProof, hold_id};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{Person, Town, merchants::Watch, notices::Notices, serving::Server};
use crate::harness::{PATIENCE, eventually, text};

/// Stands in front of a real gateway.
struct Front {
    behind: Client,
    /// It hides the notes of the blocks below this height.
    hides_below: AtomicU64,
    /// It sends a reader of the mailbox to another gateway, as one that lags would.
    lags: AtomicBool,
    /// It hides them even from one who asks by their positions.
    denies: AtomicBool,
    /// It refuses a reader who has seen a block, as a chain that has lost a long stretch does.
    is_short: AtomicBool,
    /// It leaves an account's transactions out.
    omits: AtomicBool,
    /// A block never arrives, as on a link that is too slow for it.
    holds_blocks: AtomicBool,
    /// Its account proofs are as old as they may be.
    is_stale: AtomicBool,
    hidden: AtomicUsize,
    blocks_read: AtomicUsize,
}

impl Front {
    async fn answer(&self, request: Request) -> Result<Response, Refusal> {
        let reads_mailbox = matches!(request.call, Call::Notes { .. });
        let asks_too_much = request.min_height > 0 && self.is_short.load(Relaxed);
        if asks_too_much || (reads_mailbox && self.lags.load(Relaxed)) {
            return Err(Refusal::new(Cause::Behind, "this gateway lags"));
        }
        if matches!(request.call, Call::Block { .. }) {
            self.blocks_read.fetch_add(1, Relaxed);
            if self.holds_blocks.load(Relaxed) {
                return std::future::pending().await;
            }
        }
        let mut response = loop {
            match self.behind.call(request.clone()).await {
                // A wallet would do without this listing, however honest.
                Err(_) if matches!(request.call, Call::NotePositions { .. }) => {
                    sleep(RETRY_PAUSE).await
                }
                response => break response?,
            }
        };
        let hides_below = self.hides_below.load(Relaxed);
        match &mut response.answer {
            Answer::Notes(page) if reads_mailbox || self.denies.load(Relaxed) => {
                let hidden = page.notes.extract_if(.., |it| it.path.height < hides_below);
                self.hidden.fetch_add(hidden.count(), Relaxed);
                page.blocks.retain(|it| it.header.height >= hides_below);
            }
            Answer::NotePositions(page) if hides_below > 0 => page.positions.clear(),
            Answer::Account(it) if self.is_stale.load(Relaxed) => it.age_ms = None,
            Answer::Transactions(page) if self.omits.load(Relaxed) => page.transactions.clear(),
            _ => {}
        }
        Ok(response)
    }
}

impl Handler for Front {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        for Incoming { request, responder } in calls {
            let this = self.clone();
            tokio::spawn(async move { responder.respond(this.answer(request).await) });
        }
    }
}

/// The wallet's two gateways. Its pages come from the first, which lies.
struct Fronts {
    liar: Arc<Front>,
    other: Arc<Front>,
    _servers: JoinSet<anyhow::Result<()>>,
}

impl Fronts {
    async fn serve(town: &Town, person: &Person) -> Self {
        let (mut file, mut servers) = (town.network.client_file(), JoinSet::new());
        let [liar, other] = [0, 1].map(|index| {
            let front = Arc::new(Front {
                behind: town.network.gateway(index),
                hides_below: if index == 0 { u64::MAX } else { 0 }.into(),
                lags: (index == 1).into(),
                denies: false.into(),
                is_short: false.into(),
                omits: false.into(),
                holds_blocks: false.into(),
                is_stale: false.into(),
                hidden: 0.into(),
                blocks_read: 0.into(),
            });
            let tls = town.network.folder(Peer::gateway(index)).unwrap().tls;
            let ((listener, address), handler) = (loopback_listener(), front.clone());
            let secret = SealingSecret::new(&rand::random());
            file.gateways[index as usize] = address;
            file.gateway_keys[index as usize] = secret.public();
            let (routes, never) = Default::default();
            servers.spawn(async move {
                serve_public(&tls, secret, handler, routes, listener, never).await
            });
            front
        });
        let path = town.path("fronts.json");
        file.write(&path).unwrap();
        person.json(&["network", text(&path)]).await;
        Self {
            liar,
            other,
            _servers: servers,
        }
    }

    /// The liar's page was believed, so no later page will hold the note.
    async fn hide_from(&self, person: &Person) {
        let is_hidden = async || {
            person.json(&["balance"]).await;
            (self.liar.hidden.load(Relaxed) > 0).then_some(())
        };
        eventually("the liar has left the note out", is_hidden).await;
        self.other.lags.store(false, Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_lying_gateway_cannot_hide_a_note_from_a_phone() {
    let (town, issuer) = Town::start().await;
    let phone = town.person("phone").await;
    let fronts = Fronts::serve(&town, &phone).await;
    issuer.pay(&phone, 700, &[]).await;
    fronts.hide_from(&phone).await;
    let claimed = async || (phone.json(&["claim"]).await["balance"] == 700).then_some(());
    eventually("the hidden note is claimed", claimed).await;
    phone.pay(&issuer, 700, &[]).await;
    assert_eq!(phone.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_cursor_is_refused_on_the_word_of_gateways_that_may_lack_its_block() {
    let (town, _) = Town::start().await;
    let till = town.person("till").await;
    let fronts = Fronts::serve(&town, &till).await;
    let server = Server::start(&till).await;
    server.ok("GET /v1/incoming", json!({})).await;
    for front in [&fronts.liar, &fronts.other] {
        front.is_stale.store(true, Relaxed);
    }
    let began = std::time::Instant::now();
    let (_, refusal) = server.ask("GET /v1/incoming?cursor=7", json!({})).await;
    assert_eq!(refusal["code"], "unknown_cursor");
    assert!(began.elapsed() >= tally_timing::OLDEST_ANSWER);
}

#[tokio::test(flavor = "multi_thread")]
async fn watch_skips_no_payment_that_a_gateway_hid_and_another_device_claimed() {
    let (town, issuer) = Town::start().await;
    let till = town.person("till").await;
    let tablet = town.restore("tablet", &till).await;
    let Fronts { liar, .. } = &Fronts::serve(&town, &till).await;
    let mut watch = Watch::start(&till, &0.into());
    liar.hides_below.store(0, Relaxed);
    issuer.pay(&till, 1, &[]).await;
    assert_eq!(watch.next().await["amount"], 1);

    liar.hides_below.store(u64::MAX, Relaxed);
    let height = issuer.pay(&till, 700, &[]).await["height"].as_u64();
    let is_hidden = async || (liar.hidden.load(Relaxed) > 0).then_some(());
    eventually("the liar has left the note out", is_hidden).await;
    liar.hides_below.store(height.unwrap() + 1, Relaxed);
    assert_eq!(tablet.json(&["claim"]).await["balance"], 701);
    issuer.pay(&till, 5, &[]).await;
    for amount in [700, 5] {
        assert_eq!(watch.next().await["amount"], amount);
    }
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_note_that_two_gateways_hid_is_found_by_a_restore() {
    let (town, issuer) = Town::start().await;
    let phone = town.person("phone").await;
    let fronts = Fronts::serve(&town, &phone).await;
    fronts.other.hides_below.store(u64::MAX, Relaxed);
    issuer.pay(&phone, 700, &[]).await;
    fronts.hide_from(&phone).await;
    assert_eq!(phone.money().await, [0, 0, 0]);
    let restored = town.restore("restored", &phone).await;
    assert_eq!(restored.money().await, [0, 700, 0]);
    town.network.finish().await;
}

async fn keep_only_the_liar(town: &Town, till: &Person) {
    let path = town.path("fronts.json");
    let mut file = tally_node::ClientFile::read(&path).unwrap();
    file.gateways.truncate(1);
    file.gateway_keys.truncate(1);
    file.write(&path).unwrap();
    till.json(&["network", text(&path)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tills_only_gateway_cannot_make_it_skip_a_payment() {
    let (town, issuer) = Town::start().await;
    let till = town.person("till").await;
    let tablet = town.restore("tablet", &till).await;
    let Fronts { liar, .. } = &Fronts::serve(&town, &till).await;
    keep_only_the_liar(&town, &till).await;
    let height = issuer.pay(&till, 700, &[]).await["height"].as_u64();
    liar.hides_below.store(height.unwrap() + 1, Relaxed);
    liar.denies.store(true, Relaxed);
    tablet.json(&["claim"]).await;
    issuer.pay(&till, 5, &[]).await;
    tablet.json(&["claim"]).await;
    let refused = till.run(&["watch", "--once"]).await;
    refused.fails_with("no gateway shows");
    liar.denies.store(false, Relaxed);
    let mut watch = Watch::start(&till, &0.into());
    for amount in [700, 5] {
        assert_eq!(watch.next().await["amount"], amount);
    }
}

/// A till that has read a page of the liar's, and will not list its mailbox by itself for a minute.
async fn deceived_till(town: &Town, shop: &Person, pay: impl Future) -> (Server, Fronts) {
    let fronts = Fronts::serve(town, shop).await;
    let till = Server::start(shop).await;
    till.ok("GET /v1/balance", json!({})).await;
    pay.await;
    fronts.hide_from(shop).await;
    (till, fronts)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_whose_payment_a_gateway_hid_does_not_expire() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    // The request comes second, so that a slow machine pays in time too.
    let link = format!("tally:{}?id=lamp&amount=250", shop.address);
    let mut expires = 0;
    let pay = async {
        issuer.json(&["pay", &link]).await;
        let terms = ["request", "250", "--id", "lamp", "--expires-in", "2"];
        expires = shop.json(&terms).await["expires"].as_u64().unwrap();
    };
    let (till, _fronts) = deceived_till(&town, &shop, pay).await;
    let is_past = async || (town.network.tip().await.time_ms / 1000 > expires).then_some(());
    eventually("a block is past the expiry", is_past).await;
    let is_paid = async || {
        let found = till.ok("GET /v1/requests?id=lamp", json!({})).await;
        assert_ne!(found["status"], "expired");
        (found["status"] == "paid").then_some(())
    };
    eventually("the request is paid", is_paid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_statement_has_each_note_that_a_gateway_hid_and_another_device_claimed() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let tablet = town.restore("tablet", &shop).await;
    let pay = async || {
        issuer.pay(&shop, 700, &[]).await;
        issuer.pay(&shop, 300, &[]).await;
        tablet.json(&["claim"]).await;
    };
    let (till, fronts) = deceived_till(&town, &shop, pay()).await;
    let page = till.ok("GET /v1/statement", json!({})).await;
    assert_eq!(
        [0, 1].map(|it| &page["movements"][it]["amount"]),
        [700, 300]
    );

    fronts.other.lags.store(true, Relaxed);
    pay().await;
    let csv = ["history", "--csv"];
    let [own, other] = [shop.run(&csv).await, tablet.run(&csv).await];
    assert_eq!(own.success(), other.success());
}

/// Two honest gateways, from which no block arrives.
async fn too_slow_for_blocks(town: &Town, person: &Person) -> Fronts {
    let fronts = Fronts::serve(town, person).await;
    for front in [&fronts.liar, &fronts.other] {
        front.hides_below.store(0, Relaxed);
        front.lags.store(false, Relaxed);
        front.holds_blocks.store(true, Relaxed);
    }
    fronts
}

#[tokio::test(flavor = "multi_thread")]
async fn the_statement_needs_no_block_if_two_gateways_can_list_the_mailbox() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    let _fronts = too_slow_for_blocks(&town, &till).await;
    let till = Server::start(&till).await;
    till.ok("GET /v1/balance", json!({})).await;
    town.claim_without_marks(&issuer, &shop).await;
    // The till's gateway may be a block behind the one that gave the other device its receipt.
    let has_heard =
        async || (till.ok("GET /v1/balance", json!({})).await["balance"] == 60).then_some(());
    eventually("the till has heard of the claim", has_heard).await;
    let page = till.ok("GET /v1/statement", json!({})).await;
    assert_eq!(page["movements"][1]["amount"], 50);
}

/// A limit: only the block shows that the gateway has not garbled the note itself.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "there is no statement")]
async fn the_statement_needs_no_block_from_a_wallets_only_gateway() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    let _fronts = too_slow_for_blocks(&town, &till).await;
    keep_only_the_liar(&town, &till).await;
    town.claim_without_marks(&issuer, &shop).await;
    let ran = till.run(&["history", "--csv", "--timeout", "2"]).await;
    assert!(ran.0.status.success(), "there is no statement");
}

/// Only the payer and the device that claimed the note can read it.
#[tokio::test(flavor = "multi_thread")]
async fn every_device_prints_a_wrongly_sealed_note_that_was_claimed_without_marks() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    town.claim_without_marks(&issuer, &shop).await;
    let last_line = async |device: &Person| {
        let printed = device.run(&["watch", "--once"]).await.success();
        serde_json::from_str::<serde_json::Value>(printed.lines().last().unwrap()).unwrap()
    };
    let (own, other) = (last_line(&shop).await, last_line(&till).await);
    assert_eq!(
        [&own["amount"], &other["unreadable"]],
        [&json!(50), &json!(true)]
    );
    for field in ["cursor", "amount", "note", "height", "time_ms"] {
        assert_eq!(own[field], other[field], "{field}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_whose_position_is_unread_is_waited_for_and_never_called_absent() {
    let (town, issuer) = Town::start().await;
    let guest = town.funded(&issuer, "guest", 1000).await;
    let Fronts { liar, other, .. } = &Fronts::serve(&town, &guest).await;
    let omit = |omits| [liar, other].map(|it| it.omits.store(omits, Relaxed));
    let hold = ["hold", &issuer.address, "50", "--expires-in=1h", "--key=k"];
    let look_up = async |made: &serde_json::Value| {
        let id = made["hold"].as_str().unwrap();
        guest.run(&["holds", "--offline", "--json", id]).await
    };
    omit(true);
    let (made, ()) = tokio::join!(guest.json(&hold), async {
        let has_committed = async || {
            let funds = guest.json(&["balance", "--offline"]).await;
            (funds["held"] == 50).then_some(())
        };
        eventually("the hold commits", has_committed).await;
        let book = Book::open(&guest.file).unwrap();
        let Some(Fate::Committed(made)) = book.fate(&"k".parse().unwrap()).unwrap() else {
            panic!("the hold has committed");
        };
        let unread = look_up(&json!({"hold": hold_id(&made.note.unwrap())})).await;
        assert!(
            unread.stdout().contains("unavailable"),
            "{}",
            unread.stdout()
        );
        sleep(SLOWEST_ANSWER + RETRY_PAUSE).await;
        omit(false);
    });
    assert_eq!(look_up(&made).await.json()[0]["status"], "open");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_leaves_a_gateway_that_omits_a_transaction_and_gives_up_if_all_do() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 50).await;
    let tablet = town.restore("tablet", &phone).await;
    let Fronts { liar, other, .. } = &Fronts::serve(&town, &phone).await;
    other.lags.store(false, Relaxed);
    // Whichever it likes best, one of the two rounds begins at the one that omits.
    for (balance, omits) in [(49, [true, false]), (48, [false, true])] {
        tablet.pay(&issuer, 1, &[]).await;
        liar.omits.store(omits[0], Relaxed);
        other.omits.store(omits[1], Relaxed);
        assert_eq!(phone.json(&["balance"]).await["balance"], balance);
    }
    tablet.pay(&issuer, 1, &[]).await;
    liar.omits.store(true, Relaxed);
    let (_, refusal) = phone.refusal(&["balance", "--timeout", "1"]).await;
    assert_eq!(refusal["code"], "unavailable");
    town.network.finish().await;
}

/// A block can be too long for a slow link.
#[tokio::test(flavor = "multi_thread")]
async fn a_note_is_taken_from_its_marks_without_its_block() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    let Fronts { liar, other, .. } = &Fronts::serve(&town, &till).await;
    liar.hides_below.store(0, Relaxed);
    other.lags.store(false, Relaxed);
    let receipt = town.wrongly_sealed(&issuer, &shop).await;
    shop.json(&["claim", "--receipt", &receipt]).await;

    assert_eq!(till.json(&["history"]).await[1]["amount"], 50);
    assert_eq!([liar, other].map(|it| it.blocks_read.load(Relaxed)), [0, 0]);
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_block_is_read_for_a_note_that_lacks_some_of_its_marks() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    let Fronts { liar, other, .. } = &Fronts::serve(&town, &till).await;
    liar.hides_below.store(0, Relaxed);
    other.lags.store(false, Relaxed);
    let receipt = fs::read_to_string(town.wrongly_sealed(&issuer, &shop).await).unwrap();
    // It voids no marks, and an overdraft then voids a first one.
    let alone = Options {
        alone: true,
        ..Options::default()
    };
    let open = OpenWallet::open(&shop.file, alone).await.unwrap();
    let receipt = PaymentProof::from_json(&receipt).unwrap();
    let note = open
        .claim_receipt(&receipt)
        .await
        .unwrap()
        .consumed
        .remove(0);
    let first = open.incoming(0, 1).await.unwrap()[0].cursor;
    open.close().await;
    let mark = format!("note mark {} {:.6}0032", note.position, note.commitment);
    let overdraft = ["pay", &issuer.address, "1000", "--key", &mark];
    assert_eq!(shop.refusal(&overdraft).await.0, 4);

    let open = OpenWallet::open(&till.file, Options::default())
        .await
        .unwrap();
    assert_eq!(open.sync().await.unwrap().balance, 60);
    let page = open.incoming(first, 10).await.unwrap();
    assert_eq!(
        Vec::from_iter(page.iter().map(|it| (it.amount, it.unreadable))),
        [(50, true)]
    );
    open.close().await;
    assert_eq!([liar, other].map(|it| it.blocks_read.load(Relaxed)), [0, 0]);
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn notices_reports_a_loss_before_the_chain_is_as_long_again() {
    let (town, issuer) = Town::start().await;
    town.back_up().await;
    let fronts = Fronts::serve(&town, &issuer).await;
    let users = town.write("users", &issuer.address);
    let mut notices = Notices::start_on(text(&town.path("fronts.json")), &[&users]);
    notices.line().await;
    for front in [&fronts.liar, &fronts.other] {
        front.is_short.store(true, Relaxed);
    }
    town.lose_every_disk().await;
    let ended = timeout(PATIENCE, notices.process.wait()).await.unwrap();
    assert!(!ended.unwrap().success());
}
