//! A back end that wakes its users' phones.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::timeout,
};

use super::Town;
use crate::harness::{PATIENCE, TALLY, text};

#[tokio::test]
async fn a_back_end_learns_who_was_paid_from_their_addresses_alone() {
    let (town, issuer) = Town::start().await;
    let [ann, bob, stranger] = [
        town.person("ann").await,
        town.person("bob").await,
        town.person("x").await,
    ];
    let (file, before) = (
        town.write("users", &ann.address),
        town.network.tip().await.height,
    );
    let missed = issuer.pay(&ann, 1, &[]).await;
    let mut notices = Command::new(TALLY);
    notices.args([
        "notices",
        &file,
        "--network",
        text(town.network.dir()),
        "--after",
        &before.to_string(),
    ]);
    let mut notices = notices
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(notices.stdout.take().unwrap()).lines();
    let mut next = async || loop {
        let line = timeout(PATIENCE, lines.next_line())
            .await
            .unwrap()
            .unwrap()
            .unwrap();
        let line: Value = serde_json::from_str(&line).unwrap();
        if line["addresses"] != json!([]) {
            return line;
        }
    };
    assert_eq!(
        next().await,
        json!({"height": missed["height"], "addresses": [ann.address]})
    );

    town.write("users", format!("{}\r\n{}\r\n", ann.address, bob.address));
    issuer.pay(&stranger, 1, &[]).await;
    let paid = issuer.pay(&bob, 1, &[]).await;
    assert_eq!(
        next().await,
        json!({"height": paid["height"], "addresses": [bob.address]})
    );
    town.network.finish().await;
}
