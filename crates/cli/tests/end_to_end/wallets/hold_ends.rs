//! What a wallet says and does as a hold begins and ends.

use serde_json::{Value, json};
use tally_node::Peer;
use tally_wallet::{Book, Fate};

use super::{Person, Town};
use crate::{harness::eventually, leaps::restart_with_no_uptimes};

impl Person {
    async fn hold_50(&self, to: &Person, life: &str) -> String {
        let hold = [
            "hold",
            &to.address,
            "50",
            "--expires-in",
            life,
            "--memo",
            "Room 12",
        ];
        self.json(&hold).await["hold"].as_str().unwrap().to_owned()
    }

    async fn mandate_25(&self, to: &Person, key: &str) -> String {
        let create = [
            "mandate",
            "create",
            &to.address,
            "25",
            "--periods",
            "2",
            "--key",
            key,
        ];
        self.json(&create).await["hold"]
            .as_str()
            .unwrap()
            .to_owned()
    }
}

#[tokio::test]
async fn a_claim_waits_for_an_expired_hold_and_counts_it() {
    let (town, issuer) = Town::start().await;
    let guest = town.funded(&issuer, "guest", 1000).await;
    guest.hold_50(&issuer, "5s").await;
    eventually("it expires", async || {
        (guest.money().await[1] == 50).then_some(())
    })
    .await;
    let claimed = guest.json(&["claim"]).await;
    assert_eq!(
        json!([claimed["amount"], claimed["balance"]]),
        json!([50, 1000])
    );
}

#[tokio::test]
async fn another_order_under_a_cancels_key_does_not_keep_a_mandate_alive() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 1000).await;
    let id = shop.mandate_25(&issuer, "gym").await;
    let last = &shop.json(&["holds", &id]).await[1]["position"];
    shop.pay(&issuer, 1, &["--key", &format!("release-{id:.32}-{last}")])
        .await;
    let periods = shop.json(&["mandate", "cancel", &id]).await;
    assert_eq!(
        [&periods[0]["status"], &periods[1]["status"]],
        ["cancelled"; 2]
    );
}

#[tokio::test]
async fn money_that_may_come_back_is_in_the_balance_as_soon_as_its_order_is_answered() {
    let (town, issuer) = Town::start().await;
    let guest = town.funded(&issuer, "guest", 1000).await;
    let id = guest.hold_50(&issuer, "1h").await;
    assert_eq!(
        guest.json(&["holds", "--offline", &id]).await[0]["status"],
        "open"
    );
    guest.pay(&issuer, 7, &["--reclaim-after", "3days"]).await;
    let funds = guest.json(&["balance", "--offline"]).await;
    assert_eq!(
        json!([funds["balance"], funds["held"], funds["reclaimable"]]),
        json!([943, 50, 7])
    );
}

#[tokio::test]
async fn a_lost_capture_is_found_by_its_payment_id_whether_or_not_its_hold_is_left() {
    let (town, issuer) = Town::start().await;
    let hotel = town.funded(&issuer, "hotel", 10).await;
    let kept = issuer.hold_50(&hotel, "1h").await;
    town.back_up().await;
    let mut notes = Vec::new();
    for id in [kept, issuer.hold_50(&hotel, "1h").await] {
        hotel.json(&["capture", &id, "37"]).await;
        let note: Value = hotel.json(&["holds", &id]).await[0]["note"].clone();
        notes.push(note.as_str().unwrap().parse().unwrap());
    }
    town.lose_every_disk().await;
    hotel.money().await;
    let book = Book::open(&hotel.file).unwrap();
    for note in notes {
        let found = json!(book.entry_of_note(&note).unwrap());
        assert_eq!(
            json!([
                found["kind"],
                found["status"],
                found["amount"],
                found["memo"]
            ]),
            json!(["captured", "lost", 37, "Room 12"])
        );
    }
}

#[tokio::test]
async fn an_outage_that_nobody_measured_puts_off_the_listed_expiry() {
    let (town, issuer) = Town::start().await;
    let hotel = town.person("hotel").await;
    let id = issuer.hold_50(&hotel, "1h").await;
    let expiry = async || {
        issuer.json(&["holds", &id]).await[0]["expires_time_ms"]
            .as_u64()
            .unwrap()
    };
    let before = expiry().await;
    let key = Book::open(&issuer.file)
        .unwrap()
        .history()
        .unwrap()
        .pop()
        .unwrap()
        .key
        .unwrap()
        .parse()
        .unwrap();
    (0..3).for_each(|it| town.network.kill(Peer::replica(it)));
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    restart_with_no_uptimes(&town.network);
    let has_leapt = async || (town.network.tip().await.clock().leaps() > 0).then_some(());
    eventually("the clock leaps", has_leapt).await;
    let is_well = town.network.tally(&["status", "--wait", "60"]);
    is_well.await.success();
    issuer.pay(&hotel, 1, &[]).await;
    let after = expiry().await;
    assert!(after > before + 2000, "{before} {after}");
    let tip = town.network.tip().await;
    let Some(Fate::Committed(made)) = Book::open(&issuer.file).unwrap().fate(&key).unwrap() else {
        panic!("the hold has committed");
    };
    let left_ms = made.note.unwrap().hold().unwrap().expires_ms - tip.clock().measured_ms();
    assert!(after.abs_diff(tip.time_ms + left_ms) < 2000);
}

#[tokio::test]
async fn a_run_that_an_outage_keeps_from_its_period_charges_no_later_one() {
    let (town, issuer) = Town::start().await;
    let member = town.funded(&issuer, "member", 1000).await;
    let (old, new) = (
        town.funded(&issuer, "old gym", 1).await,
        town.person("new gym").await,
    );
    // The first gives up. The second has never had money, and outwaits its period.
    for (gym, give_up) in [(&old, "--give-up=1"), (&new, "--give-up=30")] {
        let to = &*gym.address;
        let terms = ["--every=5s", "--periods=100", "--key", &to[..32]];
        let create = [&["mandate", "create", to, "2"], &terms[..]].concat();
        let made = member.json(&create).await;
        let id = made["hold"].as_str().unwrap();
        let rows = town.write("may.csv", format!("mandate,amount\n{id},2\n"));
        let collect = ["mandate", "collect", &rows, "--key=may", "--json"];
        let count = async |status: &str| {
            let periods = gym.json(&["holds", id]).await;
            let periods = periods.as_array().unwrap().iter();
            periods.filter(|it| it["status"] == status).count()
        };
        town.stop_proving();
        gym.run(&[&[give_up], &collect[..]].concat()).await;
        let expired = count("expired").await;
        let has_ended = async || (count("expired").await > expired).then_some(());
        eventually("the period ends", has_ended).await;
        town.drop_jobs().await;
        town.start_proving().await;

        let ran = gym.run(&collect).await;
        let repeat: Value = serde_json::from_str(&ran.stdout()).unwrap();
        let code = ran.0.status.code();
        assert_eq!(
            json!([
                code,
                repeat["uncharged"][0]["code"],
                count("captured").await
            ]),
            json!([4, "hold_expired", 0])
        );
    }
}

#[tokio::test]
async fn a_run_under_another_spelling_of_its_name_charges_no_later_period() {
    let (town, issuer) = Town::start().await;
    let gym = town.funded(&issuer, "gym", 1).await;
    let terms = ["--every=4s", "--periods=100"];
    let made = issuer
        .json(&[&["mandate", "create", &gym.address, "2"], &terms[..]].concat())
        .await;
    let id = made["hold"].as_str().unwrap();
    let rows = town.write("may.csv", format!("mandate,amount\n{id},2\n"));
    let collect = async |name| {
        let ran = gym
            .run(&["mandate", "collect", &rows, "--key", name, "--json"])
            .await;
        let summary: Value = serde_json::from_str(&ran.stdout()).unwrap();
        json!([summary["charged"], summary["repeats"]])
    };
    // On a busy machine a period can end before its charge.
    let first = async || {
        let again = ["mandate", "collect", &rows, "--key=May", "--again"];
        gym.run(&again).await.0.status.success().then_some(())
    };
    eventually("a period is charged", first).await;
    let is_open = async || {
        let periods = gym.json(&["holds", id]).await;
        periods
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["status"] == "open")
            .then_some(())
    };
    eventually("the next period opens", is_open).await;
    for name in ["may", "May "] {
        assert_eq!(collect(name).await, json!([0, 1]), "{name:?}");
    }
}
