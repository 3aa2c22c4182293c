//! Restores, second devices, backups, thefts and passphrases.

use std::fs;

use serde_json::json;
use tokio::time::timeout;

use super::{Person, Town, merchants::Watch, repeat_of};
use crate::harness::PATIENCE;

#[tokio::test]
async fn the_phrase_restores_everything_and_second_devices_and_old_backups_never_pay_twice() {
    let (town, issuer) = Town::start().await;
    let (phone, bo) = (town.person("phone").await, town.person("bo").await);
    issuer
        .pay(&phone, 100, &["--memo", "wages", "--return-address"])
        .await;
    let backup = town.device("backup", &phone);
    fs::copy(&phone.file, &backup.file).unwrap();
    let rent = phone
        .pay(&bo, 10, &["--key", "rent", "--memo", "May"])
        .await;
    phone
        .pay(&bo, 20, &["--key", "loan", "--reclaim-after", "0"])
        .await;
    issuer.pay(&phone, 5, &[]).await;

    let tablet = town.restore("tablet", &phone).await;
    assert_eq!(tablet.money().await, [70, 5, 20]);
    assert_eq!(
        tablet.json(&["history"]).await,
        phone.json(&["history"]).await
    );
    assert_eq!(
        tablet
            .pay(&bo, 10, &["--key", "rent", "--memo", "May"])
            .await,
        repeat_of(&rent)
    );
    assert_eq!(
        backup
            .pay(&bo, 10, &["--key", "rent", "--memo", "May"])
            .await,
        repeat_of(&rent)
    );

    let same = ["--key", "same"];
    let (one, other, _) = tokio::join!(
        phone.pay(&bo, 1, &same),
        tablet.pay(&bo, 1, &same),
        backup.pay(&bo, 2, &[])
    );
    assert_eq!(repeat_of(&one), repeat_of(&other));
    assert_ne!(one["repeat"], other["repeat"]);
    assert_eq!(tablet.json(&["reclaim"]).await["amount"], 20);
    backup.json(&["claim"]).await;
    for device in [&phone, &tablet, &backup] {
        assert_eq!(device.money().await, [92, 0, 0]);
    }
    assert_eq!(bo.money().await, [0, 13, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn after_a_theft_the_owner_rotates_the_key_and_keeps_the_account() {
    let (town, issuer) = Town::start().await;
    let (stolen, fence) = (town.person("stolen").await, town.person("fence").await);
    issuer.pay(&stolen, 100, &[]).await;
    stolen.pay(&fence, 10, &[]).await;
    let mut owner = town.restore("owner", &stolen).await;
    let till = town.restore("till", &stolen).await;
    owner
        .typing(&fence.phrase, &["rotate"])
        .await
        .fails_with("another account");
    let rotated = owner
        .typing(&stolen.phrase, &["rotate", "--json"])
        .await
        .json();
    owner.address = owner.json(&["address"]).await["address"]
        .as_str()
        .unwrap()
        .to_owned();
    assert!(rotated["address"] == owner.address && owner.address != stolen.address);

    stolen
        .run(&["pay", &fence.address, "10"])
        .await
        .fails_with("rotated on another device");
    // A till that nobody restored stops at the first payment that it cannot read.
    issuer.pay(&owner, 2, &[]).await;
    let watch = timeout(PATIENCE, till.run(&["watch"])).await.unwrap();
    watch.fails_with("rotated on another device");
    issuer.pay(&stolen, 1, &[]).await;
    let later = town.restore("later", &owner).await;
    later.pay(&issuer, 93, &[]).await;
    assert_eq!(
        (owner.money().await, fence.money().await),
        ([0, 0, 0], [0, 10, 0])
    );
    town.network.finish().await;
}

/// The statement opens the wallet again for a note that this device cannot read.
#[tokio::test]
async fn a_command_that_opens_the_wallet_twice_reads_a_piped_passphrase_once() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    town.claim_without_marks(&issuer, &shop).await;
    let file = town.write("passphrase", "open sesame");
    till.json(&["passphrase", "--new-passphrase-file", &file])
        .await;
    let csv = ["history", "--csv", "--passphrase-file", "/dev/stdin"];
    let statement = till.typing("open sesame", &csv).await.success();
    assert!(statement.trim_end().ends_with(",50,60"), "{statement}");
    town.network.finish().await;
}

#[tokio::test]
async fn a_passphrase_guards_the_keys_and_the_history_and_the_phrase_is_in_no_file() {
    let (town, issuer) = Town::start().await;
    let (old, new) = (
        town.write("old", "open sesame\n"),
        town.write("new", "another"),
    );
    let ann = town.person_with("ann", &["--passphrase-file", &old]).await;
    issuer.pay(&ann, 10, &[]).await;
    let pay = ["pay", &issuer.address, "1"];
    for command in [&pay[..], &["history", "--offline"], &["address"]] {
        ann.run(command)
            .await
            .fails_with("protected by a passphrase");
    }
    ann.json(&[
        "passphrase",
        "--passphrase-file",
        &old,
        "--new-passphrase-file",
        &new,
    ])
    .await;
    ann.run(&[&pay[..], &["--passphrase-file", &old]].concat())
        .await
        .fails_with("passphrase is wrong");
    let from_notepad = town.write("notepad", "\u{feff}another\r\n");
    ann.pay(&issuer, 1, &["--passphrase-file", &from_notepad])
        .await;
    ann.json(&["passphrase", "--remove", "--passphrase-file", &new])
        .await;
    assert_eq!(ann.money().await, [9, 0, 0]);
    assert!(!String::from_utf8_lossy(&fs::read(&ann.file).unwrap()).contains(&ann.phrase));
    town.network.finish().await;
}

#[tokio::test]
async fn a_backup_that_is_put_over_a_crashed_wallet_does_not_pay_again() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    issuer.pay(&shop, 100, &[]).await;
    let backup = fs::read(&shop.file).unwrap();
    let refund = shop.pay(&issuer, 10, &["--key", "refund"]).await;
    let mut watch = Watch::start(&shop, &json!(0));
    issuer.pay(&shop, 1, &[]).await;
    while watch.next().await["amount"] != 1 {}
    watch.child.kill().await.unwrap();

    fs::write(&shop.file, backup).unwrap();
    assert_eq!(
        shop.pay(&issuer, 10, &["--key", "refund"]).await,
        repeat_of(&refund)
    );
    assert_eq!(shop.money().await, [91, 0, 0]);
    town.network.finish().await;
}

impl Person {
    /// What a page that lists nothing up to `end` does to the file.
    fn believe_an_empty_page(&self, end: u64) {
        let mut store = tally_wallet::Store::open(&self.file, None).unwrap();
        let mut progress = store.load().unwrap().progress;
        progress.cursor = end;
        let change = tally_wallet::Change::Progress(progress);
        store.apply(&[change]).unwrap();
    }
}

#[tokio::test]
async fn notes_that_a_gateway_left_out_are_found_and_claimed_once() {
    let (town, issuer) = Town::start().await;
    let phone = town.person("phone").await;
    issuer.pay(&phone, 1, &[]).await;
    assert_eq!(phone.money().await, [0, 1, 0]);
    let tablet = town.restore("tablet", &phone).await;
    issuer.pay(&phone, 20, &[]).await;
    tablet.json(&["claim"]).await;
    let rows = format!("{},3\n", phone.address).repeat(100);
    let payroll = town.write("payroll", format!("address,amount\n{rows}"));
    issuer.json(&["payout", &payroll, "--key", "may"]).await;
    let height = issuer.pay(&phone, 4000, &[]).await["height"].as_u64();
    let tip = town.network.wait_for_height(height.unwrap()).await;
    phone.believe_an_empty_page(tip.next_position());

    let claimed = async || {
        let claimed = phone.json(&["claim"]).await;
        assert_eq!(claimed["lost_notes"], 0);
        (claimed["balance"] == 4321).then_some(())
    };
    crate::harness::eventually("the hidden notes are claimed", claimed).await;
    assert_eq!(phone.money().await, [4321, 0, 0]);
    let statement = async |it: &Person| it.run(&["history", "--csv"]).await.success();
    assert_eq!(statement(&phone).await, statement(&tablet).await);
    town.network.finish().await;
}
