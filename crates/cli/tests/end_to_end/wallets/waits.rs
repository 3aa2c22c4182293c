//! Payments that have to wait: accepted, cancelled, and over a slow link.

use std::{collections::BTreeSet, time::Duration};

use tally_api::datagram::Packet;
use tally_node::{
    Role,
    testing::{Conditions, Proxy},
};
use tally_wallet::{Key, Payment, Status};
use tokio::{process::Command, time::timeout};

use super::{Person, Town, serving::Server};
use crate::{
    harness::{PATIENCE, Ran, TALLY, eventually, text},
    replicas::faults::Faults,
};

impl Town {
    /// From now on the person reaches one gateway, through this link.
    pub(super) async fn link(&self, person: &Person, conditions: Conditions) -> Proxy {
        let proxy = Proxy::to(&self.network.client_file().gateways[0], conditions);
        self.reach_at(person, proxy.address.clone()).await;
        proxy
    }

    /// From now on the person looks for the first gateway there, and for no other.
    pub(super) async fn reach_at(&self, person: &Person, address: String) {
        let mut network = self.network.client_file();
        network.gateways = vec![address];
        network.gateway_keys.truncate(1);
        let file = self.path("linked.json");
        network.write(&file).unwrap();
        person.json(&["network", text(&file)]).await;
    }
}

/// A link on which a payment's packets can be counted, however busy the machine is.
pub(super) struct CountingLink {
    proxy: Proxy,
    faults: Faults,
}

impl CountingLink {
    pub async fn of(town: &Town, person: &Person) -> Self {
        let conditions = Conditions {
            round_trip: Duration::from_secs(1),
            ..Conditions::default()
        };
        Self {
            proxy: town.link(person, conditions).await,
            faults: Faults::new().await,
        }
    }

    /// Afterwards the wallet trusts datagrams, and no session is ending.
    pub async fn learn(&self, person: &Person) {
        let needs_no_session = async || {
            let before = self.proxy.traffic().tcp_bytes;
            person.json(&["balance"]).await;
            (self.proxy.traffic().tcp_bytes == before).then_some(())
        };
        eventually("a command needs no session", needs_no_session).await;
    }

    /// A process that waits for a core looks like a lost packet, so the payer's timers stand still.
    pub async fn assert_pays_in_one_datagram(&self, payer: &Person, to: &Person) {
        let mut pay = Command::new(TALLY);
        pay.args(["wallet", "-w", text(&payer.file), "pay", &to.address, "5"])
            .env("LD_PRELOAD", self.faults.library())
            .env("TIMERS_STOP", "1")
            .kill_on_drop(true);
        let before = self.proxy.traffic();
        Ran(timeout(PATIENCE, pay.output()).await.unwrap().unwrap()).success();
        let after = self.proxy.traffic();
        assert_eq!(after.datagrams_up.len() - before.datagrams_up.len(), 1);
        assert_eq!(after.tcp_bytes, before.tcp_bytes);
        assert!(after.bytes() - before.bytes() < 5000);
    }
}

#[tokio::test]
async fn a_payment_from_a_new_process_is_one_datagram_and_its_answer() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let link = CountingLink::of(&town, &issuer).await;
    link.learn(&issuer).await;
    link.assert_pays_in_one_datagram(&issuer, &ann).await;

    // With its timers running it may repeat the call, or probe for it, but it makes no other.
    link.learn(&issuer).await;
    let before = link.proxy.traffic().datagrams_up.len();
    issuer.pay(&ann, 5, &[]).await;
    let sent = link.proxy.traffic().datagrams_up.split_off(before);
    let packets = sent.iter().map(|it| Packet::decode(it).unwrap());
    let distinct: BTreeSet<_> = packets.map(|it| (it.call, it.index)).collect();
    assert_eq!(distinct.len(), 1);
    town.network.finish().await;
}

#[tokio::test]
async fn an_accepted_payment_is_made_after_its_device_has_left() {
    let (town, issuer) = Town::with_one_slot().await;
    let ann = town.person("ann").await;
    town.queue_a_payment(&issuer, &ann).await;
    let pay = [
        "pay",
        &ann.address,
        "5",
        "--key",
        "k",
        "--no-wait",
        "--json",
    ];
    let arrived = async || (ann.money().await == [0, 5, 0]).then_some(());
    eventually("the payment arrives", arrived).await;
    assert_eq!(issuer.run(&pay).await.json()["repeat"], true);

    let (code, answer) = issuer.refusal(&["cancel", "k"]).await;
    assert_eq!((code, answer["status"].as_str()), (6, Some("committed")));
    issuer
        .run(&["cancel", "other"])
        .await
        .fails_with("no order");
    town.network.finish().await;
}

#[tokio::test]
async fn an_accepted_payment_is_cancelled_by_its_own_key() {
    let (town, issuer) = Town::with_one_slot().await;
    let ann = town.person("ann").await;
    town.queue_a_payment(&issuer, &ann).await;
    assert_eq!(issuer.json(&["cancel", "k"]).await["status"], "cancelled");
    assert_eq!(ann.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_cancelled_payment_is_never_made() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let pay = ["pay", &ann.address, "5", "--key", "k", "--timeout", "0"];
    let gateways = town.network.nodes_of(Role::Gateway);
    gateways.iter().for_each(|node| town.network.kill(*node));
    assert_eq!(issuer.refusal(&pay).await.0, 3);
    assert_eq!(
        issuer.refusal(&["cancel", "k", "--timeout", "0"]).await.0,
        3
    );
    gateways
        .iter()
        .for_each(|it| town.network.start(*it).unwrap());

    assert_eq!(issuer.json(&["cancel", "k"]).await["status"], "cancelled");
    assert_eq!(issuer.refusal(&pay[..5]).await.0, 4);
    assert_eq!(issuer.count_sent(Status::Failed), 1);
    assert_eq!(issuer.json(&["balance"]).await["set_aside"], 0);
    assert_eq!(ann.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_command_stops_waiting_for_gateways_that_take_its_bytes_and_say_nothing() {
    let (town, issuer) = Town::start().await;
    let gateways = town.network.nodes_of(Role::Gateway);
    assert!(gateways.len() > 1);
    for gateway in &gateways {
        town.network.pause(*gateway).unwrap();
    }
    let pay = ["pay", &issuer.address, "5", "--key", "k", "--timeout", "1"];
    // The second outlasts its first connections, and the new ones are no sign of life.
    for (command, code) in [(&pay[..], 3), (&["balance", "--timeout", "15"], 1)] {
        let (ended_with, answer) = timeout(PATIENCE, issuer.refusal(command)).await.unwrap();
        let error = answer["error"].as_str().unwrap();
        assert!(ended_with == code && error.ends_with("silent"));
    }
    for gateway in &gateways {
        town.network.resume(*gateway).unwrap();
    }
    issuer.json(&pay[..5]).await;
    town.network.finish().await;
}

#[tokio::test]
async fn commands_stop_waiting_while_the_replicas_are_down() {
    let (town, issuer) = Town::start().await;
    let (ann, bob) = (town.person("ann").await, town.person("bob").await);
    let replicas = town.network.nodes_of(Role::Replica);
    replicas.iter().for_each(|it| town.network.kill(*it));
    let pay = ["pay", &ann.address, "5", "--key", "k", "--give-up", "600"];
    let code = async |person: &Person, command: &[&str]| {
        let command = [command, &["--timeout", "2"]].concat();
        timeout(PATIENCE, person.refusal(&command)).await.unwrap().0
    };
    let codes = tokio::join!(
        code(&ann, &["balance"]),
        code(&bob, &["claim"]),
        code(&issuer, &pay)
    );
    assert_eq!(codes, (1, 1, 3));
}

#[tokio::test]
async fn a_claim_stops_waiting_while_nothing_is_proved() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    issuer.pay(&ann, 500, &[]).await;
    // The gateways and the dispatchers go on, and hold the call.
    for role in [Role::Scaler, Role::Prover] {
        let nodes = town.network.nodes_of(role);
        nodes.iter().for_each(|it| town.network.pause(*it).unwrap());
    }
    let claim = ann.refusal(&["claim", "--timeout", "2", "--give-up", "2"]);
    let (_, answer) = timeout(PATIENCE, claim).await.unwrap();
    assert_eq!(answer["code"], "unavailable");
}

#[tokio::test]
async fn the_time_out_holds_long_before_the_give_up_time_while_nothing_is_proved() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    issuer.pay(&ann, 500, &[]).await;
    let pool = [Role::Scaler, Role::Prover].map(|role| town.network.nodes_of(role));
    let pool = pool.concat();
    pool.iter().for_each(|it| town.network.pause(*it).unwrap());
    let pay = ["pay", &ann.address, "5", "--key", "k"];
    let code = async |person: &Person, command: &[&str]| {
        let command = [command, &["--timeout", "2", "--give-up", "600"]].concat();
        timeout(PATIENCE, person.refusal(&command)).await.unwrap().0
    };
    let codes = tokio::join!(code(&ann, &["claim"]), code(&issuer, &pay));
    assert_eq!(codes, (1, 3));
    pool.iter().for_each(|it| town.network.resume(*it).unwrap());
    assert_eq!(issuer.json(&pay).await["status"], "committed");
    assert_eq!(ann.money().await.iter().sum::<u64>(), 505);
}

#[tokio::test]
async fn a_claim_or_a_reclaim_waits_only_for_its_own_notes() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 100).await;
    for (key, wait) in [("gift", "1000000"), ("ready", "0")] {
        let terms = ["--key", key, "--reclaim-after", wait];
        ann.pay(&issuer, 5, &terms).await;
    }
    issuer.pay(&ann, 500, &[]).await;
    let open = ann.open().await;
    let reclaim = |key| open.reclaim(Some(Key::new(key).unwrap()));
    let others = async {
        // It reads the account after the first reclaim has.
        open.sync().await.unwrap();
        open.sync().await.unwrap();
        assert_eq!(open.claim().await.unwrap().amount(), 500);
        assert_eq!(reclaim("ready").await.unwrap().amount(), 5);
        assert_eq!(open.reclaim(None).await.unwrap().amount(), 0);
    };
    tokio::select! {
        biased;
        early = reclaim("gift") => panic!("{early:?}"),
        ended = timeout(PATIENCE, others) => ended.unwrap(),
    }
    town.network.finish().await;
}

#[tokio::test]
async fn steady_readers_hold_up_neither_each_other_nor_a_payment() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let conditions = Conditions {
        round_trip: Duration::from_millis(400),
        ..Conditions::default()
    };
    let _link = town.link(&issuer, conditions).await;
    let open = issuer.open().await;
    let readers = async {
        loop {
            _ = timeout(Duration::from_millis(10), open.sync()).await;
        }
    };
    let work = async {
        open.sync().await.unwrap();
        let payment = Payment::new(ann.address.parse().unwrap(), 5);
        open.pay(Key::from(1), payment).await.unwrap();
    };
    tokio::select! {
        () = readers => {}
        ended = timeout(PATIENCE, work) => ended.unwrap(),
    }
    town.network.finish().await;
}

#[tokio::test]
async fn a_command_stops_waiting_for_the_server_that_has_its_wallet() {
    let (town, issuer) = Town::start().await;
    let pay = ["pay", &issuer.address, "5", "--key", "k", "--timeout", "0"];
    town.network.kill_all();
    assert_eq!(issuer.refusal(&pay).await.0, 3);
    let _server = Server::start_with(&issuer, &["--timeout", "600"]).await;
    for (command, code) in [
        (&["balance"][..], 1),
        (&["cancel", "k"], 3),
        (&["reclaim"], 1),
    ] {
        let command = [command, &["--timeout", "1"]].concat();
        let ended = timeout(PATIENCE, issuer.refusal(&command)).await.unwrap();
        assert_eq!(ended.0, code);
    }
}

#[tokio::test]
async fn an_order_whose_wallet_closes_under_it_has_an_unknown_outcome() {
    use tally_wallet::{Action, Error, Key, OpenWallet, Options};
    let (town, issuer) = Town::start().await;
    town.network.kill_all();
    let options = Options {
        patience: PATIENCE,
        ..Options::default()
    };
    let open = OpenWallet::open(issuer.file.as_ref(), options)
        .await
        .unwrap();
    let key = Key::from(1);
    let close = async {
        let is_saved = async || open.read(|book| book.order(&Key::from(1))).await.unwrap();
        eventually("the order is saved", is_saved).await;
        // The cancel is polled first, and the wallet takes its jobs before it closes.
        tokio::join!(biased; open.cancel(key.clone()), open.close()).0
    };
    let (paid, cancelled) = tokio::join!(open.order(key.clone(), Action::Mint(5)), close);
    assert!(matches!(paid, Err(Error::Unknown(..))), "{paid:?}");
    assert!(
        matches!(cancelled, Err(Error::Unknown(..))),
        "{cancelled:?}"
    );
}
