//! A veto, a removed key and a rotation keep a thief out, whatever the operator does meanwhile.

use serde_json::json;

use super::{Person, Town};

impl Town {
    /// Gives the owner a guardian, who starts a recovery. Returns the heir.
    async fn start_a_recovery(&self, owner: &Person) -> Person {
        let (guardian, key) = self.member("guardian", owner).await;
        let policy = json!({"roles": [
            {"name": "me", "power": "govern", "keys": ["self"]},
            {"name": "guardian", "power": "recover", "keys": [key]},
        ]});
        let kit = self.rule(owner, policy).await;
        let (heir, key) = self.member("heir", owner).await;
        let request = self.with_phrase(&heir, &["recover", "request", &kit]).await;
        let request = self.keep(&request, "request", "request");
        let approve = [
            "recover",
            "approve",
            &request,
            "--heir",
            key.as_str().unwrap(),
        ];
        let approved = self.with_phrase(&guardian, &approve).await;
        let approved = self.keep(&approved, "request", "approved");
        let started = self
            .with_phrase(&heir, &["recover", "start", &kit, &approved])
            .await;
        assert_eq!(started["status"], "pending");
        heir
    }
}

#[tokio::test]
async fn a_frozen_account_vetoes_ahead_of_its_stuck_payment_and_does_nothing_else() {
    let (town, bank) = Town::start().await;
    let owner = town.funded(&bank, "owner", 500).await;
    let heir = town.start_a_recovery(&owner).await;
    let freeze = ["control", "freeze", &owner.address];
    town.network.tally(&freeze).await.success();
    bank.pay(&owner, 7, &[]).await;
    let rent = ["pay", &bank.address, "30", "--key=rent", "--give-up=600"];
    assert_eq!(owner.refusal(&rent).await.0, 3);

    assert_eq!(
        owner.json(&["recover", "veto"]).await["status"],
        "committed"
    );
    let finish = heir.answer_to_phrase(&["recover", "finish"]).await;
    assert_eq!(finish["code"], "vetoed");
    assert_eq!(owner.refusal(&rent).await.0, 3);
    assert_eq!(owner.money().await, [500, 7, 0]);
    town.network.tally(&["audit"]).await.success();
}

#[tokio::test]
async fn a_removed_key_a_vetoed_heir_and_a_stolen_phone_stay_out_after_a_loss_of_blocks() {
    let (town, bank) = Town::start().await;
    let [shop, ann, bo] = [
        town.funded(&bank, "shop", 100).await,
        town.funded(&bank, "ann", 100).await,
        town.funded(&bank, "bo", 100).await,
    ];
    let (clerk, key) = town.member("clerk", &shop).await;
    let me = json!({"name": "me", "power": "govern", "keys": ["self"]});
    let clerks = json!({"name": "clerk", "power": "pay", "keys": [key]});
    let kit = town.rule(&shop, json!({"roles": [me, clerks]})).await;
    town.with_phrase(&clerk, &["join", &kit]).await;
    let stolen = [
        town.restore("shop's", &shop).await,
        town.restore("bo's", &bo).await,
    ];
    let heir = town.start_a_recovery(&ann).await;
    town.back_up().await;

    let alone = town.write("alone.json", json!({"roles": [me]}).to_string());
    shop.json(&["policy", "set", &alone]).await;
    // Any transaction of a governing key is a veto.
    ann.pay(&bank, 1, &[]).await;
    for owner in [&shop, &bo] {
        assert_eq!(
            owner.answer_to_phrase(&["rotate"]).await["status"],
            "committed"
        );
    }
    town.lose_every_disk().await;
    for owner in [&shop, &ann, &bo] {
        owner.json(&["balance"]).await;
    }

    assert_eq!(
        heir.answer_to_phrase(&["recover", "finish"]).await["code"],
        "vetoed"
    );
    for thief in stolen.iter().chain([&clerk]) {
        assert_eq!(
            thief.refusal_code(&["pay", &bank.address, "1"]).await,
            "locked_out"
        );
    }
    for (owner, name) in [(&shop, "new shop"), (&bo, "new bo")] {
        let restored = town.restore(name, owner).await;
        restored.pay(&bank, 100, &[]).await;
        let roles = &restored.json(&["policy", "show"]).await["policy"]["roles"];
        assert_eq!(roles.as_array().unwrap().len(), 1);
    }
}
