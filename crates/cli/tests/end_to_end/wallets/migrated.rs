//! Wallet files of release 0.3.0 that lack a fact, on a live network.

use std::fs;

use rusqlite::Connection;
use serde_json::json;
use tally_node::files::with_checksum;
use tally_protocol::encode;
use tally_wallet::{Action, Fate, Key, Limit, Payment};

use super::{Person, Town};

impl Person {
    /// Puts the account into a file that 0.3.0 wrote, column by column.
    fn as_version_5(&self) -> Connection {
        let current = self.file.with_extension("current");
        fs::rename(&self.file, &current).unwrap();
        fs::write(
            &self.file,
            include_bytes!("../../../../wallet/store/tests/voids/wallet-5"),
        )
        .unwrap();
        let file = Connection::open(&self.file).unwrap();
        let sql = "SELECT it.name, group_concat(columns.name)
            FROM sqlite_master it, pragma_table_info(it.name) columns WHERE it.type = 'table' GROUP BY 1";
        let tables: Vec<(String, String)> = {
            let mut query = file.prepare(sql).unwrap();
            query
                .query_map([], |row| row.try_into())
                .unwrap()
                .map(Result::unwrap)
                .collect()
        };
        file.execute("ATTACH ? AS current", [current.to_str()])
            .unwrap();
        for (table, columns) in tables {
            let copy = format!(
                "DELETE FROM {table}; INSERT INTO {table} ({columns}) SELECT {columns} FROM current.{table}"
            );
            file.execute_batch(&copy).unwrap();
        }
        file
    }

    /// Its payout `may` is unfinished.
    fn as_version_5_in_a_payout(&self) -> Connection {
        let (file, name) = (self.as_version_5(), with_checksum(encode(&Some("may"))));
        file.execute("REPLACE INTO settings VALUES ('payout', ?)", [name])
            .unwrap();
        file
    }
}

#[tokio::test]
async fn a_half_saved_revocable_note_is_opened_again_and_one_that_was_taken_back_is_not() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 100).await;
    issuer.pay(&ann, 7, &["--reclaim-after", "3days"]).await;
    issuer
        .pay(&ann, 900, &["--reclaim-after", "0", "--key", "slip"])
        .await;
    ann.pay(&issuer, 20, &["--reclaim-after", "3days"]).await;
    issuer.pay(&ann, 7, &["--reclaim-after", "3days"]).await;
    ann.money().await;
    issuer.json(&["reclaim", "slip"]).await;
    let before = ann.money().await;
    assert!(
        (7..=14).contains(&before[1]) && before[2] == 20,
        "{before:?}"
    );

    ann.as_version_5()
        .execute("DELETE FROM open_notes", [])
        .unwrap();
    assert_eq!(ann.money().await, before);
    assert_eq!(ann.json(&["claim"]).await["balance"], 94);
    town.network.finish().await;
}

#[tokio::test]
async fn a_row_that_was_withdrawn_or_cancelled_is_paid_only_when_it_is_named() {
    let (town, issuer) = Town::start().await;
    let (firm, ann) = (
        town.funded(&issuer, "firm", 1000).await,
        town.person("ann").await,
    );
    let file = firm.as_version_5_in_a_payout();
    for (key, amount) in [("may:1", 1), ("may:2", 20)] {
        let action = Action::Pay(Payment::new(ann.address.parse().unwrap(), amount));
        let fate = Fate::Pending {
            give_up_ms: 0,
            limit: Limit::Cancelled,
        };
        let body = with_checksum(encode(&(Key::new(key).unwrap(), action, fate)));
        file.execute(
            "INSERT INTO orders (key, committed, body) VALUES (?, 0, ?)",
            (key, body),
        )
        .unwrap();
    }
    drop(file);

    let payout = ["payout", &town.payroll(&ann, &[1, 20, 300]), "--key", "may"];
    let with = |option| [&payout[..], &[option]].concat();
    assert_eq!(
        firm.json(&with("--check")).await["uncertain"],
        json!([2, 3])
    );
    assert_eq!(firm.refusal(&payout).await.1["code"], "uncertain");
    assert_eq!(ann.money().await, [0, 300, 0]);
    firm.run(&with("--include=1"))
        .await
        .fails_with("no payment in row 1");
    assert_eq!(
        firm.refusal(&with("--include=3")).await.1["code"],
        "uncertain"
    );
    firm.json(&["cancel", "may:1"]).await;
    assert_eq!(firm.refusal(&payout).await.1["code"], "cancelled");
    assert_eq!(ann.money().await, [0, 320, 0]);
    town.network.finish().await;
}

/// Its void names no payment, like every void of 0.3.0.
#[tokio::test]
async fn a_row_that_the_file_has_lost_can_be_cancelled_and_no_device_pays_it_wherever_it_moves() {
    let (town, issuer) = Town::start().await;
    let (firm, ann) = (
        town.funded(&issuer, "firm", 1000).await,
        town.person("ann").await,
    );
    firm.as_version_5_in_a_payout();
    assert_eq!(
        firm.refusal(&["cancel", "june:2"]).await.1["code"],
        "not_found"
    );
    firm.json(&["cancel", "may:2"]).await;

    let payout = ["payout", &town.payroll(&ann, &[1, 300, 20]), "--key", "may"];
    let laptop = town.restore("laptop", &firm).await;
    for device in [&firm, &laptop] {
        assert_eq!(device.refusal(&payout).await.1["code"], "uncertain");
    }
    assert_eq!(ann.money().await, [0, 0, 0]);
    laptop
        .refusal(&[&payout[..], &["--include", "2-3"]].concat())
        .await;
    assert_eq!(ann.money().await, [0, 301, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn an_old_cancel_needs_no_prover_after_the_migration() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 100).await;
    let action = Action::Pay(Payment::new(issuer.address.parse().unwrap(), 5));
    let fate = Fate::Failed(tally_wallet::Failure::Cancelled);
    let body = with_checksum(encode(&(Key::new("order:17").unwrap(), action, fate)));
    let file = phone.as_version_5();
    file.execute(
        "INSERT INTO orders (key, committed, body) VALUES ('order:17', 0, ?)",
        [body],
    )
    .unwrap();
    file.execute("INSERT INTO voided VALUES ('order:17')", [])
        .unwrap();
    drop(file);
    town.stop_proving();
    let read = phone.run(&["balance", "--timeout", "5"]).await;
    assert!(!String::from_utf8_lossy(&read.0.stderr).contains("cancelled row"));
    read.success();
}

#[tokio::test]
async fn a_capture_whose_record_names_another_hold_is_no_repeat_of_that_holds() {
    let (town, issuer) = Town::start().await;
    let hotel = town.person("hotel").await;
    let hold = async |key| {
        let hold = [
            "hold",
            &hotel.address,
            "50",
            "--expires-in",
            "1h",
            "--key",
            key,
        ];
        issuer.json(&hold).await["hold"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let decoy = hold("decoy").await;
    hotel.json(&["capture", &decoy, "--key", "bill"]).await;
    // The older file has no table of holds, so the hotel must read this one afterwards.
    let stay = hold("stay").await;

    // As the annex of a stolen till leaves the file.
    let file = hotel.as_version_5();
    let sql = "SELECT body FROM orders WHERE key = 'bill'";
    let body: Vec<u8> = file.query_one(sql, [], |row| row.get(0)).unwrap();
    let told = hex::encode(tally_node::files::checked(&body).unwrap());
    let lie = with_checksum(hex::decode(told.replace(&decoy, &stay)).unwrap());
    assert_ne!(lie, body);
    (file.execute("UPDATE orders SET body = ? WHERE key = 'bill'", [lie])).unwrap();
    drop(file);

    let bill = ["capture", &stay, "50", "--key", "bill"];
    assert_eq!(hotel.refusal_code(&bill).await, "key_reused");
    assert_eq!(hotel.json(&["capture", &stay]).await["repeat"], false);
}

#[tokio::test]
async fn the_first_payment_after_an_update_finds_the_change_that_was_passed_over() {
    let (town, issuer) = Town::start().await;
    let (guest, _) = guest_with_change_passed_over(&town, &issuer).await;
    guest.pay(&issuer, 500, &["--key", "rent"]).await;
}

#[tokio::test]
async fn an_order_from_before_an_update_finds_the_change_that_was_passed_over() {
    let (town, issuer) = Town::start().await;
    let (guest, file) = guest_with_change_passed_over(&town, &issuer).await;
    let (key, to) = (Key::new("rent").unwrap(), issuer.address.parse().unwrap());
    let fate = Fate::Pending {
        give_up_ms: 1 << 50,
        limit: Limit::Deadline(1 << 50),
    };
    let body = with_checksum(encode(&(&key, Action::Pay(Payment::new(to, 500)), fate)));
    let sql = "INSERT INTO orders (key, committed, body) VALUES ('rent', 0, ?)";
    file.execute(sql, [body]).unwrap();
    drop(file);

    // No call is made that would list the mailbox.
    let open = guest.open().await;
    let ended = async || {
        let key = key.clone();
        let fate = open.read(move |book| book.fate(&key)).await.unwrap();
        fate.filter(|it| !matches!(it, Fate::Pending { .. }))
    };
    let fate = crate::harness::eventually("the order ends", ended).await;
    assert!(matches!(fate, Fate::Committed(_)), "{fate:?}");
}

/// All its money is 900 of change, which its file of version 5 lacks.
async fn guest_with_change_passed_over(town: &Town, issuer: &Person) -> (Person, Connection) {
    let guest = town.funded(issuer, "guest", 1000).await;
    let held = guest
        .json(&["hold", &issuer.address, "1000", "--expires-in", "1day"])
        .await;
    issuer
        .json(&["capture", held["hold"].as_str().unwrap(), "100"])
        .await;
    let has_change = async || (guest.money().await[1] == 900).then_some(());
    crate::harness::eventually("the change arrives", has_change).await;
    let pass_over = "DELETE FROM notes WHERE position IN open_notes; DELETE FROM open_notes";
    let file = guest.as_version_5();
    file.execute_batch(pass_over).unwrap();
    (guest, file)
}
