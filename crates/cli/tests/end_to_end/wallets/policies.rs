//! Tills, approvers and guardians, on a network whose leader is killed in the middle of their work.

use serde_json::{Value, json};

use super::{Person, Town, repeat_of, serving::Server};
use crate::harness::{eventually, text};

impl Town {
    /// Someone with a phrase and no wallet, and the key that a policy names for them.
    pub(super) async fn member(&self, name: &str, of: &Person) -> (Person, Value) {
        let mut member = self.device(name, of);
        let made = member.json(&["member", "new"]).await;
        member.phrase = made["phrase"].as_str().unwrap().to_owned();
        (member, made["key"].clone())
    }

    pub(super) fn keep(&self, answer: &Value, field: &str, name: &str) -> String {
        self.write(
            name,
            answer[field].as_str().unwrap_or_else(|| panic!("{answer}")),
        )
    }

    /// Sets the policy, and gives the kit's file.
    pub(super) async fn rule(&self, owner: &Person, policy: Value) -> String {
        let set = [
            "policy",
            "set",
            &self.write("policy.json", policy.to_string()),
            "--key",
            "policy",
        ];
        let first = owner.json(&set).await;
        assert_eq!(owner.json(&set).await, repeat_of(&first));
        self.keep(&owner.json(&["policy", "kit"]).await, "kit", "kit")
    }

    /// The answer or refusal of a command that reads the person's phrase and needs the network's file.
    pub(super) async fn with_phrase(&self, person: &Person, args: &[&str]) -> Value {
        person
            .answer_to_phrase(&[args, &["--network", text(self.network.dir())]].concat())
            .await
    }

    pub(super) async fn killing_the_leader<T>(&self, work: impl Future<Output = T>) -> T {
        let leader = self.network.wait_for_leader().await.unwrap();
        let height = self.network.tip().await.height;
        let kill = async {
            self.network.wait_for_height(height + 1).await;
            self.network.kill(leader);
        };
        let (done, ()) = tokio::join!(work, kill);
        self.network.start(leader).unwrap();
        self.network.wait_ready(&[leader]).await.unwrap();
        done
    }
}

impl Person {
    pub(super) async fn answer_to_phrase(&self, args: &[&str]) -> Value {
        let ran = self
            .typing(&self.phrase, &[args, &["--json"]].concat())
            .await;
        serde_json::from_str(&ran.stdout()).unwrap()
    }

    pub(super) async fn refusal_code(&self, args: &[&str]) -> Value {
        let (exit_code, refusal) = self.refusal(args).await;
        assert_eq!(exit_code, 1, "{refusal}");
        refusal["code"].clone()
    }
}

#[tokio::test]
async fn a_till_takes_payments_and_refunds_them_and_cannot_drain_the_shop() {
    let (town, customer) = Town::start().await;
    let shop = town.funded(&customer, "shop", 5000).await;
    let (till, key) = town.member("till", &shop).await;
    let roles = json!([
        {"name": "owner", "power": "govern", "keys": ["self"]},
        {"name": "till", "power": "till", "keys": [key], "daily_amount": 100},
    ]);
    let kit = town.rule(&shop, json!({"roles": roles})).await;
    assert_eq!(
        town.with_phrase(&till, &["join", &kit]).await["balance"],
        5000
    );
    let (stranger, _) = town.member("stranger", &shop).await;
    assert_eq!(
        town.with_phrase(&stranger, &["join", &kit]).await["code"],
        "invalid"
    );

    let small = customer.pay(&shop, 30, &["--return-address"]).await;
    let large = customer.pay(&shop, 90, &["--return-address"]).await;
    assert_eq!(till.json(&["claim"]).await["amount"], 120);
    let [small, large] = [&small, &large].map(|it| it["note"].as_str().unwrap());
    let refund = ["refund", small, "20"];
    let refunded = town.killing_the_leader(till.json(&refund)).await;
    assert_eq!(till.json(&refund).await, repeat_of(&refunded));

    let own = json!({"roles": [{"name": "thief", "power": "govern", "keys": ["self"]}]});
    let own = town.write("own.json", own.to_string());
    let attempts: [(&[&str], _); 6] = [
        (&["refund", small, "--part", "2"], "not_refundable"),
        (&["refund", large], "over_limit"),
        (
            &["pay", &customer.address, "1", "--key", "rent"],
            "forbidden",
        ),
        (&["reclaim"], "forbidden"),
        (&["policy", "set", &own], "invalid"),
        (&["policy", "set", &own, "--hand-over"], "forbidden"),
    ];
    for (command, code) in attempts {
        assert_eq!(till.refusal_code(command).await, code, "{command:?}");
    }
    shop.pay(&customer, 1, &["--key", "rent"]).await;
    assert_eq!(
        shop.json(&["refund", small, "--part", "2"]).await["amount"],
        10
    );
    let restored = town.restore("restored", &shop).await;
    assert_eq!(restored.money().await, [5089, 0, 0]);
    let used = &restored.json(&["policy", "show"]).await["today"][1];
    assert_eq!(
        *used,
        json!({"role": "till", "sent": 20, "transactions": 2})
    );
}

#[tokio::test]
async fn a_payment_above_the_limit_is_made_once_two_approvers_agree() {
    let (town, supplier) = Town::start().await;
    let firm = town.funded(&supplier, "firm", 9000).await;
    let [(clerk, a), (director, b)] = [
        town.member("clerk", &firm).await,
        town.member("director", &firm).await,
    ];
    let policy = json!({"roles": [
        {"name": "clerk", "power": "pay", "keys": [a], "daily_amount": 100},
        {"name": "board", "power": "govern", "keys": ["self", b], "threshold": 2},
    ]});
    let kit = town.rule(&firm, policy).await;
    for member in [&clerk, &director] {
        assert_eq!(
            town.with_phrase(member, &["join", &kit]).await["balance"],
            9000
        );
    }
    let server = Server::start(&clerk).await;
    let payment =
        |key: &str, amount: u64| json!({"key": key, "to": supplier.address, "amount": amount});
    server.ok("POST /v1/proposals", payment("pens", 100)).await;
    let (status, proposed) = server.ask("POST /v1/proposals", payment("van", 5000)).await;
    assert_eq!(
        (status, &proposed["status"]),
        (202, &json!("needs_approval"))
    );
    assert_eq!(
        firm.refusal_code(&["pay", &supplier.address, "5000"]).await,
        "needs_approval"
    );

    let proposal = town.keep(&proposed, "proposal", "van");
    assert_eq!(
        director.json(&["proposal", &proposal]).await["amount"],
        5000
    );
    let mut signed = proposal;
    for _ in 0..2 {
        let ran = director.run(&["approve", &signed]).await;
        assert_eq!(ran.0.status.code(), Some(7));
        signed = town.write("signed", ran.stdout());
    }
    let paid = town
        .killing_the_leader(firm.json(&["approve", &signed]))
        .await;
    assert_eq!(director.json(&["approve", &signed]).await, repeat_of(&paid));
    assert_eq!(
        server.ok("POST /v1/proposals", payment("van", 5000)).await,
        repeat_of(&paid)
    );

    let mut policy = server.ok("GET /v1/policy", Value::Null).await["policy"].clone();
    policy["roles"][0]["daily_amount"] = 900.into();
    let (_, proposed) = server
        .ask(
            "POST /v1/proposals",
            json!({"key": "raise", "policy": policy}),
        )
        .await;
    let signed = firm
        .run(&["approve", &town.keep(&proposed, "proposal", "raise")])
        .await;
    director
        .json(&["approve", &town.write("signed", signed.stdout())])
        .await;
    server.ok("POST /v1/payments", payment("desk", 900)).await;
    let left = server.ok("GET /v1/balance", Value::Null).await;
    assert_eq!(left["balance"], 3000);
    // Another device's gateway can be a block behind.
    let agrees = async || (firm.money().await == [3000, 0, 0]).then_some(());
    eventually("the firm's device agrees", agrees).await;
}

#[tokio::test]
async fn guardians_give_an_account_back_after_a_delay_unless_its_owner_vetoes() {
    let (town, employer) = Town::start().await;
    let phone = town.funded(&employer, "phone", 700).await;
    let [(sister, a), (bank, b)] = [
        town.member("sister", &phone).await,
        town.member("bank", &phone).await,
    ];
    let policy = |delay: u64| {
        json!({"recovery_delay_seconds": delay, "roles": [
            {"name": "me", "power": "govern", "keys": ["self"]},
            {"name": "guardians", "power": "recover", "keys": [a, b], "threshold": 2},
        ]})
    };
    let kit = town.rule(&phone, policy(3600)).await;
    let rotated = phone.answer_to_phrase(&["rotate"]).await;
    assert!(rotated["address"].is_string(), "{rotated}");
    let (heir, key) = town.member("new phone", &phone).await;
    let gather = async || {
        let request = town.keep(
            &town.with_phrase(&heir, &["recover", "request", &kit]).await,
            "request",
            "request",
        );
        let approve = async |guardian, key: &Value| {
            town.with_phrase(
                guardian,
                &[
                    "recover",
                    "approve",
                    &request,
                    "--account",
                    &phone.address,
                    "--heir",
                    key.as_str().unwrap(),
                ],
            )
            .await
        };
        assert_eq!(approve(&sister, &a).await["code"], "invalid");
        assert_eq!(approve(&heir, &key).await["code"], "invalid");
        [
            town.keep(&approve(&sister, &key).await, "request", "first"),
            town.keep(&approve(&bank, &key).await, "request", "second"),
        ]
    };
    let [first, second] = gather().await;
    let start = ["recover", "start", &kit, &first, &second];
    let finish = async || heir.answer_to_phrase(&["recover", "finish"]).await;
    assert_eq!(
        town.with_phrase(&heir, &start[..4]).await["code"],
        "needs_approval"
    );
    let started = town
        .killing_the_leader(town.with_phrase(&heir, &start))
        .await;
    assert_eq!(started["recovery"]["heir"], key, "{started}");
    assert_eq!(town.with_phrase(&heir, &start).await["status"], "pending");
    assert_eq!(finish().await["code"], "too_soon");

    let warning = phone.run(&["balance"]).await.0.stderr;
    assert!(String::from_utf8_lossy(&warning).contains("recover veto"));
    phone.json(&["recover", "veto"]).await;
    assert_eq!(finish().await["code"], "vetoed");
    assert_eq!(town.with_phrase(&heir, &start).await["code"], "invalid");

    phone
        .json(&[
            "policy",
            "set",
            &town.write("short.json", policy(1).to_string()),
        ])
        .await;
    gather().await;
    assert_eq!(town.with_phrase(&heir, &start).await["status"], "pending");
    let is_ready = async || {
        (heir.json(&["policy", "show"]).await["recovery"]["is_ready"] == true).then_some(())
    };
    eventually("the delay passes", is_ready).await;
    let finished = town.killing_the_leader(finish()).await;
    assert_eq!(finished["kit"], std::fs::read_to_string(&kit).unwrap());
    assert_eq!(finish().await["status"], "committed");
    assert_eq!(phone.refusal_code(&["balance"]).await, "locked_out");

    employer.pay(&phone, 50, &[]).await;
    let tablet = town.device("tablet", &heir);
    assert_eq!(
        town.with_phrase(&tablet, &["join", &kit]).await["unclaimed"],
        50
    );
    tablet.pay(&employer, 750, &[]).await;
    assert_eq!(heir.money().await, [0, 0, 0]);
}
