//! Which key a device acts with, when a phrase has several or a rotation replaces one.

use serde_json::{Value, json};
use tally_node::Role;

use super::{Person, Town};
use crate::harness::text;

async fn own_key(person: &Person) -> Value {
    person.json(&["policy", "show"]).await["own_key"].clone()
}

#[tokio::test]
async fn a_till_with_the_owners_phrase_gets_the_owners_key_only_by_asking_for_it() {
    let (town, bank) = Town::start().await;
    let shop = town.funded(&bank, "shop", 500).await;
    let key = &shop.answer_to_phrase(&["member", "key"]).await["key"];
    let owner = json!({"name": "owner", "power": "govern", "keys": ["self"]});
    let till = json!({"name": "till", "power": "till", "keys": [key]});
    let kit = town.rule(&shop, json!({"roles": [owner, till]})).await;
    let join = async |name: &str, options: &[&str]| {
        let (device, args) = (
            town.device(name, &shop),
            [&["join", &kit], options].concat(),
        );
        assert_eq!(town.with_phrase(&device, &args).await["balance"], 500);
        own_key(&device).await
    };
    assert_eq!(join("till", &[]).await, *key);
    assert_eq!(join("office", &["--as-maker"]).await, own_key(&shop).await);
    let alone = town.write("alone.json", json!({"roles": [owner]}).to_string());
    shop.json(&["policy", "set", &alone]).await;
    assert_eq!(join("removed", &[]).await, *key);
}

#[tokio::test]
async fn a_policy_behind_an_unfinished_rotation_names_the_new_key_and_a_saved_one_is_refused() {
    let (town, bank) = Town::start_with(|shape, _| shape.provers = 1).await;
    let phone = town.funded(&bank, "phone", 500).await;
    let policy = |key: &Value| json!({"roles": [{"name": "me", "power": "govern", "keys": [key]}]});
    let kit = town.rule(&phone, policy(&json!("self"))).await;
    let (stolen, prover) = (
        own_key(&phone).await,
        town.network.nodes_of(Role::Prover)[0],
    );
    town.network.kill(prover);
    let rotated = phone
        .typing(&phone.phrase, &["--timeout=5", "rotate"])
        .await;
    assert_eq!(rotated.0.status.code(), Some(3));
    town.network.start(prover).unwrap();
    let file = town.path("policy.json");
    phone.json(&["policy", "set", text(&file)]).await;
    let new = own_key(&phone).await;
    assert_ne!(new, stolen);

    let saved = town.write("saved.json", policy(&stolen).to_string());
    let refused = phone
        .refusal_code(&["policy", "set", &saved, "--hand-over"])
        .await;
    assert_eq!(refused, "forbidden");
    let tablet = town.device("tablet", &phone);
    town.with_phrase(&tablet, &["join", &kit]).await;
    assert_eq!(own_key(&tablet).await, new);
}
