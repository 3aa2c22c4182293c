//! A business's jobs through the HTTP API alone. The leader is killed during each step that matters.

use serde_json::{Value, json};

use super::{Person, Town, repeat_of, serving::Server};
use crate::harness::eventually;

impl Town {
    /// Also checks that the same call then does nothing more.
    pub(super) async fn once_through_a_kill(
        &self,
        server: &Server,
        call: &str,
        body: Value,
    ) -> Value {
        let first = self.killing_the_leader(server.ok(call, body.clone())).await;
        assert_eq!(first["repeat"], false);
        assert_eq!(server.ok(call, body).await, repeat_of(&first));
        first
    }

    /// With the key that policies name for it.
    pub(super) async fn member_server(&self, name: &str) -> (Server, Value) {
        let person = self.person(name).await;
        let phrase = self.write(&format!("{name}.phrase"), &person.phrase);
        let server = Server::start_with(&person, &["--member-phrase-file", &phrase]).await;
        let key = server.get("member").await["key"].clone();
        (server, key)
    }
}

impl Server {
    async fn get(&self, path: &str) -> Value {
        self.ok(&format!("GET /v1/{path}"), Value::Null).await
    }

    pub(super) async fn refusal_code(&self, call: &str, body: Value) -> Value {
        let (status, answer) = self.ask(call, body).await;
        assert!((400..500).contains(&status), "{answer}");
        answer["code"].clone()
    }
}

#[tokio::test]
async fn a_hold_is_captured_and_a_mandate_charged_and_cancelled() {
    let (town, issuer) = Town::start().await;
    let hotel = town.person("hotel").await;
    let (guest, desk) = (Server::start(&issuer).await, Server::start(&hotel).await);
    let stay =
        json!({"key": "stay", "to": hotel.address, "amount": 50, "expires_in_seconds": 3600});
    let stay = town
        .once_through_a_kill(&guest, "POST /v1/holds", stay)
        .await;
    let bill = json!({"key": "bill", "hold": stay["hold"], "amount": 37});
    town.once_through_a_kill(&desk, "POST /v1/captures", bill)
        .await;

    let spa =
        json!({"key": "spa", "to": hotel.address, "amount": 30, "every": "month", "periods": 2});
    let spa = json!({"hold": guest.ok("POST /v1/mandates", spa).await["hold"]});
    let collect = || {
        desk.ok(
            "POST /v1/collections",
            json!({"key": "may", "charges": [spa]}),
        )
    };
    let first = town.killing_the_leader(collect()).await;
    assert_eq!(collect().await[0], repeat_of(&first[0]));
    let ended = town
        .killing_the_leader(guest.ok("POST /v1/releases", spa))
        .await;
    assert_eq!(
        [0, 1].map(|it| &ended["holds"][it]["status"]),
        ["captured", "cancelled"]
    );

    let view_key = desk.ok("POST /v1/view-keys", Value::Null).await;
    let accountant =
        town.viewer_by_key("accountant", &hotel, view_key["view_key"].as_str().unwrap());
    assert_eq!(accountant.await.money().await, [67, 0, 0]);
    let has_the_rest =
        async || (guest.get("balance").await["balance"] == 1_000_000 - 67).then_some(());
    eventually("the rest is back", has_the_rest).await;
}

#[tokio::test]
async fn a_till_refunds_and_two_approvers_pay() {
    let (town, customer) = Town::start().await;
    let shop = town.funded(&customer, "shop", 5000).await;
    let (till, key) = town.member("till", &shop).await;
    let owner = Server::start(&shop).await;
    let policy = json!({"key": "policy", "policy": {"roles": [
        {"name": "till", "power": "till", "keys": [key]},
        {"name": "board", "power": "govern", "keys": ["self", key], "threshold": 2},
    ]}});
    town.once_through_a_kill(&owner, "POST /v1/policy", policy)
        .await;
    let kit = town.keep(&owner.ok("POST /v1/kits", Value::Null).await, "kit", "kit");
    town.with_phrase(&till, &["join", &kit]).await;
    let till = Server::start(&till).await;

    let sale = customer.pay(&shop, 30, &["--return-address"]).await;
    let is_taken = async || (till.get("balance").await["balance"] == 5030).then_some(());
    eventually("the sale is claimed", is_taken).await;
    town.once_through_a_kill(&till, "POST /v1/refunds", json!({"note": sale["note"]}))
        .await;
    let van = json!({"key": "van", "to": customer.address, "amount": 4000});
    assert_eq!(
        till.refusal_code("POST /v1/payments", van.clone()).await,
        "needs_approval"
    );
    let (_, proposed) = till.ask("POST /v1/proposals", van).await;
    let approval = json!({"proposal": proposed["proposal"]});
    town.once_through_a_kill(&owner, "POST /v1/approvals", approval)
        .await;
    assert_eq!(owner.get("balance").await["balance"], 1000);
}

#[tokio::test]
async fn a_server_inherits_an_account_through_a_guardians_server_unless_it_is_vetoed() {
    let (town, issuer) = Town::start().await;
    let lost = town.funded(&issuer, "lost", 700).await;
    let owner = Server::start(&lost).await;
    let (bank, banks_key) = town.member_server("bank").await;
    let (heir, heirs_key) = town.member_server("heir").await;
    let set_delay = async |seconds: u64| {
        let policy = json!({"recovery_delay_seconds": seconds, "roles": [
            {"name": "me", "power": "govern", "keys": ["self"]},
            {"name": "bank", "power": "recover", "keys": [banks_key]},
        ]});
        let order = json!({"key": seconds.to_string(), "policy": policy});
        owner.ok("POST /v1/policy", order).await
    };
    set_delay(3600).await;
    let kit = owner.ok("POST /v1/kits", Value::Null).await;
    let (requests, finish) = (
        "POST /v1/recoveries/requests",
        "POST /v1/recoveries/completions",
    );
    assert_eq!(owner.refusal_code(requests, kit.clone()).await, "invalid");
    assert_eq!(heir.refusal_code(finish, kit.clone()).await, "not_found");

    let start = async || {
        let request = heir.ok(requests, kit.clone()).await;
        let approval =
            |heir| json!({"request": request["request"], "account": lost.address, "heir": heir});
        let approve = "POST /v1/recoveries/approvals";
        assert_eq!(
            bank.refusal_code(approve, approval(&banks_key)).await,
            "invalid"
        );
        let approved = bank.ok(approve, approval(&heirs_key)).await;
        let body = json!({"kit": kit["kit"], "approved": [approved["request"]]});
        let call = || heir.ask("POST /v1/recoveries", body.clone());
        for (status, answer) in [town.killing_the_leader(call()).await, call().await] {
            assert_eq!(
                (status, &answer["recovery"]["heir"]),
                (202, &heirs_key),
                "{answer}"
            );
        }
    };
    start().await;
    assert_eq!(heir.refusal_code(finish, kit.clone()).await, "too_soon");
    town.once_through_a_kill(&owner, "POST /v1/vetoes", json!({"key": "no"}))
        .await;
    assert_eq!(heir.refusal_code(finish, kit.clone()).await, "vetoed");

    set_delay(1).await;
    start().await;
    let is_over =
        async || Some(heir.ask(finish, kit.clone()).await.1).filter(|it| it["code"] != "too_soon");
    let finished = eventually("the delay passes", is_over).await;
    assert_eq!(heir.ok(finish, kit.clone()).await, finished);
    let regained = Person {
        file: finished["wallet_file"].as_str().unwrap().into(),
        ..lost
    };
    regained.pay(&issuer, 700, &[]).await;
}
