//! Holds and mandates, through the command line and the HTTP API.

use serde_json::{Value, json};

use super::{Person, Town, repeat_of, serving::Server};
use crate::harness::eventually;

fn id_of(made: &Value) -> String {
    made["hold"].as_str().unwrap().to_owned()
}

/// One field of each entry.
fn each(entries: &Value, field: &str) -> Value {
    entries
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it[field].clone())
        .collect()
}

impl Person {
    /// What it can spend, and what is in holds and in mandates.
    async fn standing(&self) -> [u64; 3] {
        let balance = self.json(&["balance"]).await;
        let field = |name: &str| balance[name].as_u64().unwrap();
        [
            field("balance") + field("unclaimed"),
            field("held"),
            field("mandated"),
        ]
    }

    /// The kind and the change of each row of its statement.
    async fn movements(&self) -> Vec<String> {
        let table = self.run(&["history", "--csv"]).await.success();
        let rows = table
            .lines()
            .skip(1)
            .map(|row| Vec::from_iter(row.split(',')));
        rows.map(|cells| format!("{} {}", cells[2], cells[12]))
            .collect()
    }
}

#[tokio::test]
async fn a_hotel_captures_37_of_50_while_the_leader_is_killed_and_both_books_add_up() {
    let (town, issuer) = Town::start().await;
    let (guest, hotel) = (
        town.funded(&issuer, "guest", 100).await,
        town.person("hotel").await,
    );
    let hold = [
        "hold",
        &hotel.address,
        "50",
        "--expires-in",
        "1h",
        "--key",
        "stay",
        "--memo",
        "Room 12",
    ];
    let made = guest.json(&hold).await;
    assert_eq!(guest.json(&hold).await, repeat_of(&made));
    let id = &*id_of(&made);
    assert_eq!(hotel.json(&["claim"]).await["amount"], 0);
    assert_eq!(
        (guest.standing().await, hotel.standing().await),
        ([50, 50, 0], [0; 3])
    );
    assert_eq!(guest.refusal_code(&["release", id]).await, "invalid");
    assert_eq!(guest.refusal_code(&["receipt", "stay"]).await, "not_found");
    assert_eq!(
        hotel.refusal_code(&["capture", id, "51"]).await,
        "over_limit"
    );

    let capture = ["capture", id, "37"];
    let captured = town.killing_the_leader(hotel.json(&capture)).await;
    let other_desk = town.restore("other desk", &hotel).await;
    assert_eq!(other_desk.json(&capture).await, repeat_of(&captured));
    assert_eq!(
        hotel.refusal_code(&["capture", id, "38"]).await,
        "key_reused"
    );
    assert_eq!(
        hotel
            .refusal_code(&["capture", id, "1", "--key", "more"])
            .await,
        "hold_captured"
    );
    assert_eq!(
        (guest.standing().await, hotel.standing().await),
        ([63, 0, 0], [37, 0, 0])
    );
    for person in [&guest, &other_desk] {
        let entry = &person.json(&["holds"]).await[0];
        assert_eq!(
            json!([entry["hold"], entry["status"], entry["captured"]]),
            json!([id, "captured", 37])
        );
    }

    let paid = other_desk.run(&["watch", "--once"]).await.json();
    assert_eq!(
        json!([paid["amount"], paid["hold"], paid["memo"]]),
        json!([37, id, "Room 12"])
    );
    assert_eq!(guest.run(&["watch", "--once"]).await.json()["amount"], 100);
    assert_eq!(
        hotel
            .json(&["refund", paid["note"].as_str().unwrap()])
            .await["amount"],
        37
    );
    assert_eq!(other_desk.movements().await, ["received 37", "sent -37"]);
    assert_eq!(
        town.restore("tablet", &guest).await.movements().await,
        ["received 100", "held -50", "returned 13"]
    );
}

#[tokio::test]
async fn a_hold_comes_back_when_it_is_released_or_expires() {
    let (town, issuer) = Town::start().await;
    let (guest, hotel) = (
        town.funded(&issuer, "guest", 100).await,
        town.person("hotel").await,
    );
    let hold = async |life| {
        id_of(
            &guest
                .json(&["hold", &hotel.address, "50", "--expires-in", life])
                .await,
        )
    };
    let (short, long) = (&*hold("2s").await, &*hold("1h").await);
    let released = hotel.json(&["release", long]).await;
    assert_eq!(hotel.json(&["release", long]).await, released);
    let has_expired =
        async || (guest.json(&["holds", short]).await[0]["status"] == "expired").then_some(());
    eventually("the hold expires", has_expired).await;
    assert_eq!(
        hotel.refusal_code(&["capture", short]).await,
        "hold_expired"
    );
    assert_eq!(
        hotel.refusal_code(&["capture", long]).await,
        "hold_cancelled"
    );
    assert_eq!(guest.standing().await, [100, 0, 0]);
    guest.pay(&issuer, 100, &[]).await;
    for person in [&hotel, &guest, &town.restore("tablet", &guest).await] {
        assert_eq!(
            each(&person.json(&["holds"]).await, "status"),
            json!(["expired", "released"])
        );
    }
    assert_eq!(
        guest.movements().await[3..],
        ["returned 50", "returned 50", "sent -100"]
    );
}

#[tokio::test]
async fn a_run_charges_each_mandate_once_while_the_leader_is_killed_and_names_the_cancelled_one() {
    let (town, issuer) = Town::start().await;
    let (member, gym) = (
        town.funded(&issuer, "member", 1000).await,
        town.person("gym").await,
    );
    let mut ids = Vec::new();
    for key in ["ann", "bo", "cy"] {
        ids.push(id_of(
            &member
                .json(&[
                    "mandate",
                    "create",
                    &gym.address,
                    "30",
                    "--periods",
                    "3",
                    "--key",
                    key,
                ])
                .await,
        ));
    }
    assert_eq!(
        each(&gym.json(&["holds", &ids[1]]).await, "status"),
        json!(["open", "scheduled", "scheduled"])
    );
    member.json(&["mandate", "cancel", &ids[1]]).await;
    assert_eq!(member.standing().await, [820, 0, 180]);

    let file = town.write(
        "may.csv",
        format!("mandate,amount\n{},25\n", ids.join(",25\n")),
    );
    let collect = async |device: &Person| {
        let ran = device
            .run(&["mandate", "collect", &file, "--key", "may", "--json"])
            .await;
        let summary: Value = serde_json::from_str(&ran.stdout()).unwrap();
        json!([
            ran.0.status.code(),
            summary["amount"],
            summary["repeats"],
            each(&summary["uncharged"], "code")
        ])
    };
    let first = town.killing_the_leader(collect(&gym)).await;
    assert_eq!(first, json!([4, 50, 0, ["hold_cancelled"]]));
    assert_eq!(
        collect(&town.restore("office", &gym).await).await,
        json!([4, 0, 2, ["hold_cancelled"]])
    );
    assert_eq!(
        gym.refusal_code(&["mandate", "charge", &ids[0], "5", "--key", "june"])
            .await,
        "hold_captured"
    );
    assert_eq!(
        each(
            &member.json(&["mandate", "cancel", &ids[0]]).await,
            "status"
        ),
        json!(["captured", "cancelled", "cancelled"])
    );
    gym.json(&["mandate", "cancel", &ids[2]]).await;
    assert_eq!(
        (member.standing().await, gym.standing().await),
        ([950, 0, 0], [50, 0, 0])
    );
}

#[tokio::test]
async fn the_api_charges_a_later_period_only_under_a_new_key() {
    let (town, issuer) = Town::start().await;
    let gym = town.person("gym").await;
    let (payer, biller) = (Server::start(&issuer).await, Server::start(&gym).await);
    let mandate =
        json!({"to": gym.address, "amount": 30, "key": "gym", "every": "3s", "periods": 120});
    let id = id_of(&payer.ok("POST /v1/mandates", mandate).await);
    // A charge fails if it meets the end of a period, and is refused until the next one begins.
    let charge = async |key: &str| {
        let body = json!({"hold": id, "amount": 20, "key": key, "again": true});
        let once = async || {
            Some(biller.ask("POST /v1/captures", body.clone()).await).filter(|it| it.0 == 200)
        };
        eventually("a period is charged", once).await.1
    };
    let first = charge("first").await;
    assert_eq!(charge("second").await["repeat"], false);
    assert_eq!(charge("first").await, repeat_of(&first));
    let periods = payer.ok("POST /v1/releases", json!({"hold": id})).await;
    let charged = periods["holds"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["captured"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(charged.filter(|it| *it > 0)), [20, 20]);
    let is_seen = async || {
        let path = format!("GET /v1/holds?hold={id}");
        let seen = biller.ok(&path, Value::Null).await;
        (seen["holds"].as_array()?.last()?["status"] == "cancelled").then_some(())
    };
    eventually("the biller sees the cancel", is_seen).await;

    let hold = json!({"to": gym.address, "amount": 9, "key": "towel", "expires_in_seconds": 3600});
    let towel = id_of(&payer.ok("POST /v1/holds", hold).await);
    let run = json!({"key": "run", "charges": [{"hold": id}, {"hold": towel}]});
    let answers = biller.ok("POST /v1/collections", run).await;
    assert_eq!(
        json!([answers[0]["status"], answers[1]["amount"]]),
        json!(["error", 9])
    );
    assert_eq!(
        payer
            .ok(&format!("GET /v1/holds?hold={towel}"), Value::Null)
            .await["holds"][0]["captured"],
        9
    );
    assert_eq!(issuer.standing().await, [1_000_000 - 49, 0, 0]);
}
