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
