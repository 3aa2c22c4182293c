//! Pins the formats of ruled accounts to `docs/ruled-vectors.json`.

use serde_json::{Value, json};
use tally_kernel::{CheckedRecord, Draft, SealingSecret, SignedIntent, Spending, Subject};
use tally_protocol::{Supply, encode};

use crate::{shop::*, tiers::OFFICER};

const PINNED: &str = include_str!("../../../../../docs/ruled-vectors.json");

fn bytes(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(encode(value))
}

/// Two directors pay 500 from an account that claims 700 in the same transaction, and sweeps the fee on it.
fn example(shop: Shop) -> Value {
    let rules = shop.rules.clone().unwrap();
    let payments = vec![Spending {
        to: shop.customer.address,
        amount: 500,
        memo: "tea",
    }];
    let subject = Subject::transaction(rules.term(), payments, Supply::Unchanged, None);
    let mut draft = Draft {
        outputs: shop.paying(DIRECTOR, 500).outputs,
        ..shop.taking(DIRECTOR, &[shop.own.note(700)])
    };
    ruled(&mut draft).approval = Some(shop.approval(&subject, &[(1, 14)]));
    let signed = shop.sign(draft, DIRECTOR.1).unwrap();
    shop.execute(&signed).unwrap();
    let SignedIntent { intent, witness } = signed;
    let record = CheckedRecord::open(&SealingSecret::new(&shop.own.sealing_secret), &intent);
    let tail = witness.ruled.as_ref().unwrap();

    json!({
        "secrets": {
            "signer": hex::encode([DIRECTOR.1; 32]), "approver": hex::encode([14; 32]),
            "officer": hex::encode([OFFICER; 32]), "own_sealing": hex::encode(shop.own.sealing_secret),
        },
        "network": shop.genesis.network(),
        "rulebook": { "bytes": bytes(&shop.rulebook), "id": shop.rulebook.id() },
        "policy": { "bytes": bytes(&rules.policy), "hash": rules.policy.hash() },
        "old_rules": { "bytes": bytes(&rules), "owner": witness.old.owner },
        "new_rules": { "bytes": bytes(tail.after.as_ref().unwrap()), "owner": witness.new.owner },
        "approval": {
            "bytes": bytes(tail.approval.as_ref().unwrap()), "subject": bytes(&subject),
            "stamp": bytes(&intent.nullifiers().last().unwrap()),
        },
        "checked_record": bytes(&record.unwrap()),
        "intent": { "bytes": hex::encode(intent.bytes()), "id": intent.id() },
        "witness": bytes(&witness),
    })
}

#[test]
fn the_formats_match_the_published_vectors() {
    let certified = |sweep_at| {
        let mut shop = Shop::ruled_under_tiers();
        let fee = shop.fee(sweep_at);
        let certificate = shop.certificate(OFFICER, |it| it.tier.fee = fee);
        shop.install(Some(certificate)).unwrap();
        shop
    };
    let mut computed = example(certified(10));
    // Here the fee stays owed.
    computed["version_2"] = example(certified(1000).upgraded());
    let pinned: Value = serde_json::from_str(PINNED).unwrap();
    assert!(computed == pinned, "the formats now give:\n{computed:#}\n");
}
