//! A veto, a removed key and a rotation keep a thief out, whatever the operator does meanwhile.

use serde_json::json;
use tally_node::Role;
use tally_wallet::{Book, Kind, Status};

use super::{Person, Town};
use crate::harness::eventually;

impl Town {
    /// Gives the owner a guardian, who starts a recovery. Returns the heir.
    async fn start_a_recovery(&self, owner: &Person) -> Person {
        let name = &owner.address[10..20];
        let (guardian, key) = self.member(&format!("guardian {name}"), owner).await;
        let policy = json!({"roles": [
            {"name": "me", "power": "govern", "keys": ["self"]},
            {"name": "guardian", "power": "recover", "keys": [key]},
        ]});
        let kit = self.rule(owner, policy).await;
        let (heir, key) = self.member(&format!("heir {name}"), owner).await;
        let request = self.with_phrase(&heir, &["recover", "request", &kit]).await;
        let request = self.keep(&request, "request", "request");
        let approve = [
            "recover",
            "approve",
            &request,
            "--account",
            &owner.address,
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

    /// The owner's veto is lost, the account is frozen, and the only prover is down.
    async fn with_a_stuck_veto() -> (Self, Person) {
        let (town, bank) = Self::start_with(|shape, _| shape.provers = 1).await;
        let owner = town.funded(&bank, "owner", 100).await;
        town.start_a_recovery(&owner).await;
        town.back_up().await;
        owner.json(&["recover", "veto"]).await;
        town.lose_every_disk().await;
        let freeze = ["control", "freeze", &owner.address];
        town.network.tally(&freeze).await.success();
        town.network.kill(town.network.nodes_of(Role::Prover)[0]);
        (town, owner)
    }

    fn start_the_prover(&self) {
        let prover = self.network.nodes_of(Role::Prover)[0];
        self.network.start(prover).unwrap();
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
async fn a_lost_veto_is_made_again_even_on_a_frozen_account() {
    let (town, bank) = Town::start().await;
    let mut families = Vec::new();
    for name in ["ann", "bo", "cy"] {
        let owner = town.funded(&bank, name, 100).await;
        families.push((town.start_a_recovery(&owner).await, owner));
    }
    town.back_up().await;
    // Any transaction of a governing key is a veto. Cy makes none.
    families[0].1.pay(&bank, 1, &[]).await;
    families[1].1.json(&["recover", "veto"]).await;
    families[2].1.json(&["balance"]).await;
    town.lose_every_disk().await;
    let freeze = ["control", "freeze", &families[1].1.address];
    town.network.tally(&freeze).await.success();

    for ((_, owner), is_pending) in families.iter().zip([false, false, true]) {
        owner.json(&["balance"]).await;
        let shown = owner.json(&["policy", "show"]).await;
        assert_eq!(shown["recovery"].is_object(), is_pending, "{shown}");
    }
    let finish = families[0].0.answer_to_phrase(&["recover", "finish"]).await;
    assert_eq!(finish["code"], "vetoed");
}

#[tokio::test]
async fn a_frozen_accounts_lost_veto_that_expires_is_made_again_by_the_next_command() {
    let (town, owner) = Town::with_a_stuck_veto().await;
    owner.run(&["--give-up=2", "--timeout=5", "balance"]).await;
    town.start_the_prover();
    let is_vetoed = async || {
        owner.run(&["balance"]).await;
        (owner.json(&["policy", "show"]).await["recovery"].is_null()).then_some(())
    };
    eventually("the recovery is vetoed", is_vetoed).await;
}

#[tokio::test]
async fn a_frozen_accounts_lost_veto_that_expires_is_made_again_by_an_open_wallet() {
    let (town, owner) = Town::with_a_stuck_veto().await;
    let _watcher = owner.spawn(&["--give-up=5", "watch"]);
    let count = |status| {
        let history = Book::open(&owner.file).ok()?.history().ok()?.into_iter();
        Some((history.filter(|it| it.kind == Kind::Governed && it.status == status)).count())
    };
    let has_two = async || {
        count(Status::Pending).filter(|it| *it >= 2)?;
        count(Status::Committed)
    };
    let before = eventually("a second veto is ordered", has_two).await;
    town.start_the_prover();
    let has_vetoed = async || count(Status::Committed).filter(|it| *it > before);
    eventually("a veto commits", has_vetoed).await;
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

#[tokio::test]
async fn a_frozen_account_vetoes_at_once_and_removes_its_key_again_at_the_thaw() {
    let (town, bank) = Town::start().await;
    let owner = town.funded(&bank, "owner", 100).await;
    let heir = town.start_a_recovery(&owner).await;
    town.back_up().await;
    let me = json!({"name": "me", "power": "govern", "keys": ["self"]});
    let alone = town.write("alone.json", json!({"roles": [me]}).to_string());
    owner.json(&["policy", "set", &alone]).await;
    town.lose_every_disk().await;
    (town
        .network
        .tally(&["control", "freeze", &owner.address])
        .await)
        .success();
    owner.run(&["balance"]).await;
    let finish = heir.answer_to_phrase(&["recover", "finish"]).await;
    assert_eq!(finish["code"], "vetoed");

    (town
        .network
        .tally(&["control", "unfreeze", &owner.address])
        .await)
        .success();
    owner.json(&["balance"]).await;
    let roles = &owner.json(&["policy", "show"]).await["policy"]["roles"];
    assert_eq!(roles.as_array().unwrap().len(), 1);
}
