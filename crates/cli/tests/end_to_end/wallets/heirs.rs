//! Heirs whose keys are more than a new phrase's, and accounts that have rotated.

use std::{fs, os::unix::fs::PermissionsExt};

use serde_json::{Value, json};
use tally_kernel::SignerKey;
use tally_node::Role;
use tally_protocol::SigningKey;

use super::{Person, Town};
use crate::harness::eventually;

#[tokio::test]
async fn an_heirs_server_starts_again_after_a_veto_and_a_rotation() {
    let (town, issuer) = Town::start().await;
    let owner = town.funded(&issuer, "owner", 700).await;
    let (bank, banks_key) = town.member_server("bank").await;
    let (heir, heirs_key) = town.member_server("heir").await;
    let policy = json!({"recovery_delay_seconds": 1, "roles": [
        {"name": "me", "power": "govern", "keys": ["self"]},
        {"name": "bank", "power": "recover", "keys": [banks_key]},
    ]});
    let kit = fs::read_to_string(town.rule(&owner, policy).await).unwrap();
    let start = async || {
        let request = (heir.ok("POST /v1/recoveries/requests", json!({"kit": kit}))).await;
        let approval =
            json!({"request": request["request"], "account": owner.address, "heir": heirs_key});
        let approved = bank.ok("POST /v1/recoveries/approvals", approval).await;
        let body = json!({"kit": kit, "approved": [approved["request"]]});
        for _ in 0..2 {
            let (status, answer) = heir.ask("POST /v1/recoveries", body.clone()).await;
            assert_eq!(status, 202, "{answer}");
        }
    };
    start().await;
    owner.json(&["recover", "veto"]).await;
    assert!(owner.answer_to_phrase(&["rotate"]).await["address"].is_string());
    start().await;
    let finish = async || {
        let answer = heir.ask("POST /v1/recoveries/completions", json!({"kit": kit}));
        Some(answer.await.1).filter(|it| it["code"] != "too_soon")
    };
    let finished = eventually("the delay passes", finish).await;
    assert_eq!(finished["status"], "committed", "{finished}");
}

#[tokio::test]
async fn a_member_who_has_rotated_is_told_to_inherit_with_a_new_phrase() {
    let (town, issuer) = Town::start().await;
    let owner = town.funded(&issuer, "owner", 700).await;
    let (ann, anns) = town.member("ann", &owner).await;
    let (bank, banks) = town.member("bank", &owner).await;
    let policy = json!({"roles": [
        {"name": "partners", "power": "govern", "keys": ["self", anns]},
        {"name": "bank", "power": "recover", "keys": [banks]},
    ]});
    let kit = town.rule(&owner, policy).await;
    town.with_phrase(&ann, &["join", &kit]).await;
    let request = ["recover", "request", &kit];
    let early = town.keep(&town.with_phrase(&ann, &request).await, "request", "early");
    assert!(ann.answer_to_phrase(&["rotate"]).await["address"].is_string());

    let approve = [
        "recover",
        "approve",
        &early,
        "--account",
        &owner.address,
        "--heir",
        anns.as_str().unwrap(),
    ];
    let approved = town.keep(
        &town.with_phrase(&bank, &approve).await,
        "request",
        "approved",
    );
    let tablet = town.device("tablet", &ann);
    for step in [&request[..], &["recover", "start", &kit, &approved]] {
        let refusal = town.with_phrase(&tablet, step).await;
        let error = refusal["error"].as_str().unwrap_or_default();
        assert!(error.contains("member new"), "{step:?}: {refusal}");
    }
}

impl Town {
    /// A signer that declines everything.
    fn declining_signer(&self) -> String {
        let key = SignerKey::from(SigningKey::from_seed(&[9; 32]).public()).to_string();
        let script = format!("#!/bin/sh\n[ $1 = key ] && echo {key}");
        let signer = self.write("signer", script);
        fs::set_permissions(&signer, fs::Permissions::from_mode(0o700)).unwrap();
        signer
    }
}

#[tokio::test]
async fn an_heir_whose_device_has_a_signer_inherits_with_its_phrase() {
    let (town, issuer) = Town::start().await;
    let owner = town.funded(&issuer, "owner", 700).await;
    let (heir, heirs) = town.member("heir", &owner).await;
    let (bank, banks) = town.member("bank", &owner).await;
    let policy = json!({"recovery_delay_seconds": 1, "roles": [
        {"name": "me", "power": "govern", "keys": ["self"]},
        {"name": "bank", "power": "recover", "keys": [banks]},
    ]});
    let kit = town.rule(&owner, policy).await;
    let request = town.with_phrase(&heir, &["recover", "request", &kit]).await;
    let request = town.keep(&request, "request", "request");
    let approve = [
        "recover",
        "approve",
        &request,
        "--account",
        &owner.address,
        "--heir",
        heirs.as_str().unwrap(),
    ];
    let approved = town.keep(
        &town.with_phrase(&bank, &approve).await,
        "request",
        "approved",
    );
    let signer = town.declining_signer();
    let start = ["recover", "start", &kit, &approved, "--signer", &signer];
    let started = town.with_phrase(&heir, &start).await;
    assert_eq!(started["recovery"]["heir"], heirs, "{started}");
    let finish = async || {
        let answer = heir
            .answer_to_phrase(&["recover", "finish", "--signer", &signer])
            .await;
        Some(answer).filter(|it| it["code"] != "too_soon")
    };
    let finished = eventually("the delay passes", finish).await;
    assert_eq!(finished["status"], "committed", "{finished}");
}

#[tokio::test]
async fn a_guardian_of_two_accounts_approves_only_the_one_that_it_names() {
    let (town, issuer) = Town::start().await;
    let (bank, banks) = town.member("bank", &issuer).await;
    let policy = json!({"roles": [
        {"name": "me", "power": "govern", "keys": ["self"]},
        {"name": "bank", "power": "recover", "keys": [banks]},
    ]});
    let ann = town.funded(&issuer, "ann", 700).await;
    let thief = town.funded(&issuer, "thief", 1).await;
    town.rule(&thief, policy.clone()).await;
    let anns_kit = town.rule(&ann, policy).await;
    let (heir, heirs) = town.member("heir", &thief).await;
    let request = town
        .with_phrase(&heir, &["recover", "request", &anns_kit])
        .await;
    let request = town.keep(&request, "request", "request");
    let approve = async |account: &str| {
        let known = ["--account", account, "--heir", heirs.as_str().unwrap()];
        let approve = [&["recover", "approve", &request], &known[..]].concat();
        town.with_phrase(&bank, &approve).await
    };
    for wrong in [&thief.address, "tally1"] {
        let refusal = approve(wrong).await;
        assert_eq!(refusal["code"], "invalid", "{refusal}");
    }
    assert!(approve(&ann.address).await["request"].is_string());
}

/// An heir, its key, the account's kit and a request that has all of its approvals.
async fn approved_heir(town: &Town, issuer: &Person) -> (Person, Value, String, String) {
    let owner = town.funded(issuer, "owner", 700).await;
    let (heir, heirs) = town.member("heir", &owner).await;
    let (bank, banks) = town.member("bank", &owner).await;
    let policy = json!({"roles": [
        {"name": "me", "power": "govern", "keys": ["self"]},
        {"name": "bank", "power": "recover", "keys": [banks]},
    ]});
    let kit = town.rule(&owner, policy).await;
    let request = town.with_phrase(&heir, &["recover", "request", &kit]).await;
    let request = town.keep(&request, "request", "request");
    let known = [
        "--account",
        &owner.address,
        "--heir",
        heirs.as_str().unwrap(),
    ];
    let approve = [&["recover", "approve", &request], &known[..]].concat();
    let approved = town.keep(
        &town.with_phrase(&bank, &approve).await,
        "request",
        "approved",
    );
    (heir, heirs, kit, approved)
}

#[tokio::test]
async fn a_start_that_finds_no_prover_gives_up_and_its_approvals_stay_good() {
    let (town, issuer) = Town::start().await;
    let (heir, heirs, kit, approved) = approved_heir(&town, &issuer).await;
    let pool = [Role::Scaler, Role::Prover]
        .map(|it| town.network.nodes_of(it))
        .concat();
    pool.iter().for_each(|it| town.network.pause(*it).unwrap());
    let start = ["recover", "start", &kit, &approved, "--timeout", "120"];
    let hurried = [&start[..], &["--give-up", "3"]].concat();
    let gave_up = town.with_phrase(&heir, &hurried).await;
    assert_eq!(gave_up["code"], "gave_up", "{gave_up}");
    pool.iter().for_each(|it| town.network.resume(*it).unwrap());
    let repeat = town.with_phrase(&heir, &start).await;
    assert_eq!(repeat["recovery"]["heir"], heirs, "{repeat}");
}

#[tokio::test]
async fn the_repeat_of_a_start_that_was_cut_off_finds_its_own_recovery() {
    let (town, issuer) = Town::start().await;
    let (heir, heirs, kit, approved) = approved_heir(&town, &issuer).await;
    let pool = [Role::Scaler, Role::Prover]
        .map(|it| town.network.nodes_of(it))
        .concat();
    pool.iter().for_each(|it| town.network.pause(*it).unwrap());
    let start = ["recover", "start", &kit, &approved, "--give-up", "600"];
    let cut_off = town
        .with_phrase(&heir, &[&start[..], &["--timeout", "5"]].concat())
        .await;
    assert!(cut_off["error"].is_string(), "{cut_off}");
    let end_the_pause = async {
        // The repeat most likely gives its order in this time. It must succeed in either case.
        let height = town.network.tip().await.height;
        town.network.wait_for_height(height + 4).await;
        pool.iter().for_each(|it| town.network.resume(*it).unwrap());
    };
    let (repeat, ()) = tokio::join!(town.with_phrase(&heir, &start), end_the_pause);
    assert_eq!(repeat["recovery"]["heir"], heirs, "{repeat}");
}
