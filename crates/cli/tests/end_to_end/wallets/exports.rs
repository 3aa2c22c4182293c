//! The operator's export of the ledger, and what support sees of an address.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::timeout,
};

use super::Town;
use crate::harness::{PATIENCE, TALLY, text};

async fn export(town: &Town, after: &str) -> Vec<Value> {
    let ran = town.network.tally(&["export", "--after", after]).await;
    let ran = ran.success();
    let parse = |line| serde_json::from_str(line).unwrap();
    ran.lines().map(parse).collect()
}

fn cursor(line: &Value) -> &str {
    line["cursor"].as_str().unwrap()
}

#[tokio::test]
async fn an_export_has_every_block_once_and_goes_on_from_any_cursor() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let height = issuer.pay(&ann, 5, &[]).await["height"].as_u64().unwrap();
    town.network.wait_for_height(height + 4).await;

    let all = export(&town, "0").await;
    let mut rest = &all[..];
    for height in 1.. {
        let Some(end) = rest.iter().position(|it| it["type"] == "block") else {
            break;
        };
        assert_eq!(rest[end]["height"], height);
        assert_eq!(rest[end]["transaction_count"], end);
        assert!(rest[..end].iter().all(|it| it["block"] == height));
        rest = &rest[end + 1..];
    }
    assert!(rest.is_empty());
    let at = all.iter().position(|it| it["block"] == height).unwrap();
    let shown = ["block", &height.to_string(), "--json"];
    let shown = town.network.tally(&shown).await.json();
    for (field, value) in shown["transactions"][0].as_object().unwrap() {
        assert_eq!(all[at][field], *value, "{field}");
    }
    assert_eq!(all[at]["kind"], "payment");
    assert!(all.iter().any(|it| it["kind"] == "mint"));

    let again = export(&town, cursor(&all[at - 1])).await;
    assert_eq!(again[..2], all[at..at + 2]);
    for (after, why) in [
        ("yesterday", "takes a line's cursor"),
        ("1-0000000000000000", "no such block"),
        ("99999999", "the chain ends at block"),
    ] {
        let refused = town.network.tally(&["export", "--after", after]).await;
        refused.fails_with(why);
        assert_eq!(refused.stdout(), "");
    }
}

#[tokio::test]
async fn an_export_stops_at_a_loss_of_blocks_and_takes_only_cursors_from_before_it() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let kept = export(&town, "0").await.remove(0);
    town.back_up().await;
    let mut follower = Command::new(TALLY)
        .args(["export", "--follow", "--dir", text(town.network.dir())])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let paid = issuer.pay(&ann, 1, &[]).await;
    let lost = loop {
        let line = timeout(PATIENCE, lines.next_line()).await.unwrap();
        let line: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
        if line["height"] == paid["height"] {
            break line;
        }
    };
    let drain = async {
        while let Some(line) = lines.next_line().await.unwrap() {
            let line: Value = serde_json::from_str(&line).unwrap();
            assert_eq!(line["restored_ms"].as_u64().unwrap_or(0), 0);
        }
    };
    let (_, drained) = tokio::join!(town.lose_every_disk(), timeout(2 * PATIENCE, drain));
    drained.unwrap();
    assert!(!follower.wait().await.unwrap().success());

    let refused = ["export", "--after", cursor(&lost)];
    (town.network.tally(&refused).await).fails_with("give earlier cursors");
    let again = export(&town, cursor(&kept)).await;
    assert_ne!(again.last().unwrap()["restored_ms"], 0);
    assert!(again.iter().all(|it| it["block"] != paid["height"]));
}

#[tokio::test]
async fn an_address_that_has_claimed_nothing_shows_what_was_sent_to_it() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let mut blocks = Vec::new();
    for amount in 1..=3 {
        blocks.insert(0, issuer.pay(&ann, amount, &[]).await["height"].take());
    }
    (town
        .network
        .wait_for_height(blocks[0].as_u64().unwrap() + 4))
    .await;
    let show = async |which: &str| {
        let command = ["account", which, "--latest", "2", "--json"];
        town.network.tally(&command).await.json()
    };
    let shown = show(&ann.address).await;
    let sent = &shown["sent_to_address"];
    assert_eq!(
        (&shown["exists"], &sent["notes"]),
        (&json!(false), &json!(3))
    );
    let latest = sent["latest"].as_array().unwrap().iter();
    assert!(latest.map(|it| &it["block"]).eq(&blocks[..2]));
    let by_id = show(shown["account"].as_str().unwrap()).await;
    assert_eq!(by_id["sent_to_address"], Value::Null);

    ann.json(&["claim"]).await;
    ann.typing(&ann.phrase, &["rotate"]).await.success();
    (town
        .network
        .wait_for_height(town.network.tip().await.height + 4))
    .await;
    let command = ["account", &ann.address, "--json"];
    let shown = town.network.tally(&command).await.json();
    let kinds = shown["transactions"].as_array().unwrap().iter();
    let kinds = Vec::from_iter(kinds.map(|it| it["kind"].as_str().unwrap()));
    assert!(
        kinds.contains(&"void_or_change_of_keys") && kinds.contains(&"claim"),
        "{kinds:?}"
    );
}
