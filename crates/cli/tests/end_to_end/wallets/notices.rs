//! A back end that wakes its users' phones.

use std::process::Stdio;

use serde_json::{Value, json};
use tally_node::Role;
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
    time::timeout,
};

use super::{Person, Town};
use crate::harness::{PATIENCE, TALLY, text};

pub(super) struct Notices {
    pub process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Notices {
    fn start(town: &Town, options: &[&str]) -> Self {
        Self::start_on(text(town.network.dir()), options)
    }

    pub fn start_on(network: &str, options: &[&str]) -> Self {
        let mut process = Command::new(TALLY)
            .args(["notices", "--network", network])
            .args(options)
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        Self { process, lines }
    }

    pub async fn line(&mut self) -> Value {
        let line = timeout(PATIENCE, self.lines.next_line()).await.unwrap();
        serde_json::from_str(&line.unwrap().unwrap()).unwrap()
    }

    /// The next line that names anybody is that of this payment. Gives its cursor.
    async fn expect(&mut self, paid: &Value, to: &Person) -> String {
        loop {
            let line = self.line().await;
            if line["addresses"] != json!([]) || line["height"].as_u64() >= paid["height"].as_u64()
            {
                let cursor = line["cursor"].as_str().unwrap_or_default();
                let due =
                    json!({"height": paid["height"], "cursor": cursor, "addresses": [to.address]});
                assert_eq!(line, due);
                return cursor.to_owned();
            }
        }
    }
}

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
    let mut notices = Notices::start(&town, &[&file, "--after", &before.to_string()]);
    notices.expect(&missed, &ann).await;

    town.write("users", format!("{}\r\n{}\r\n", ann.address, bob.address));
    issuer.pay(&stranger, 1, &[]).await;
    let paid = issuer.pay(&bob, 1, &[]).await;
    notices.expect(&paid, &bob).await;
    town.network.finish().await;
}

#[tokio::test]
async fn a_list_that_is_being_rewritten_loses_no_notice() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let mut notices = Notices::start(&town, &[&town.write("users", &ann.address)]);
    notices.line().await;
    town.write("users", "");
    notices.expect(&issuer.pay(&ann, 1, &[]).await, &ann).await;
    town.network.finish().await;
}

#[tokio::test]
async fn an_address_that_is_listed_in_an_outage_counts_for_the_blocks_made_in_it() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let gateways = town.network.nodes_of(Role::Gateway);
    let mut network = town.network.client_file();
    network.gateways.truncate(1);
    network.gateway_keys.truncate(1);
    let one = town.path("one.json");
    network.write(&one).unwrap();
    let mut notices = Notices::start_on(text(&one), &[&town.write("users", &issuer.address)]);
    notices.line().await;
    town.network.pause(gateways[0]).unwrap();
    // By the end of this payment, it waits for a tip.
    issuer.json(&["mint", "1"]).await;
    town.write("users", &ann.address);
    let paid = issuer.pay(&ann, 1, &[]).await;
    town.network.kill(gateways[0]);
    town.network.start(gateways[0]).unwrap();
    notices.expect(&paid, &ann).await;
}

#[tokio::test]
async fn a_place_in_lost_blocks_is_refused() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let file = town.write("users", &ann.address);
    town.back_up().await;
    let mut notices = Notices::start(&town, &[&file]);
    notices.line().await;
    let lost = issuer.pay(&ann, 1, &[]).await;
    let cursor = notices.expect(&lost, &ann).await;
    town.lose_every_disk().await;
    for after in [lost["height"].to_string(), cursor] {
        let mut refused = Notices::start(&town, &[&file, "--after", &after]).process;
        let ended = timeout(PATIENCE, refused.wait()).await.unwrap();
        assert!(!ended.unwrap().success());
    }
    let mark = Notices::start(&town, &[&file]).line().await;
    let paid = issuer.pay(&ann, 2, &[]).await;
    let after = [&file, "--after", mark["cursor"].as_str().unwrap()];
    Notices::start(&town, &after).expect(&paid, &ann).await;
}

#[tokio::test]
async fn a_bad_line_keeps_no_other_address_out() {
    let (town, issuer) = Town::start().await;
    let (ann, bob) = (town.person("ann").await, town.person("bob").await);
    let mut notices = Notices::start(&town, &[&town.write("users", &ann.address)]);
    notices.line().await;
    let lines = format!("\n{}\n{}", bob.address, &ann.address[..40]);
    town.write("users", [b"\xff", lines.as_bytes()].concat());
    for person in [&bob, &ann] {
        let paid = issuer.pay(person, 1, &[]).await;
        notices.expect(&paid, person).await;
    }
}

/// To the reader, that is as a first answer from a replica that lags.
#[tokio::test]
async fn a_place_just_past_the_first_tip_is_not_called_lost() {
    let (town, issuer) = Town::start().await;
    let file = town.write("users", &issuer.address);
    let after = town.network.tip().await.height + 4;
    let mut notices = Notices::start(&town, &[&file, "--after", &after.to_string()]);
    assert_eq!(notices.line().await["height"], after + 1);
}

#[tokio::test]
async fn changes_count_as_they_are_appended_and_after_a_restart() {
    let (town, issuer) = Town::start().await;
    let [ann, bob, cat] = [
        town.person("ann").await,
        town.person("bob").await,
        town.person("cat").await,
    ];
    let (file, changes) = (town.write("users", &ann.address), town.write("changes", ""));
    let append = |text: &str| {
        let mut log = std::fs::File::options()
            .append(true)
            .open(&changes)
            .unwrap();
        std::io::Write::write_all(&mut log, text.as_bytes()).unwrap();
    };
    let mut notices = Notices::start(&town, &[&file, "--changes", &changes]);
    notices.line().await;
    // A line that is half written is neither bad nor passed over.
    append(&format!("+{}", &bob.address[..40]));
    notices.expect(&issuer.pay(&ann, 1, &[]).await, &ann).await;
    append(&format!("{}\n", &bob.address[40..]));
    let cursor = notices.expect(&issuer.pay(&bob, 1, &[]).await, &bob).await;
    drop(notices);

    append(&format!("{}\n", cat.address));
    let missed = issuer.pay(&cat, 1, &[]).await;
    append(&format!("-{}\n", cat.address));
    let mut notices = Notices::start(&town, &[&file, "--changes", &changes, "--after", &cursor]);
    notices.expect(&missed, &cat).await;
    // One that is written anew, and is no shorter, is read from its start.
    town.write(
        "changes",
        format!("{}\nnonsense\n{}", issuer.address, "\n".repeat(999)),
    );
    notices
        .expect(&ann.pay(&issuer, 1, &[]).await, &issuer)
        .await;
    let mut refused = Notices::start(&town, &[&file, "--changes", &changes]).process;
    assert!(
        !timeout(PATIENCE, refused.wait())
            .await
            .unwrap()
            .unwrap()
            .success()
    );
}
