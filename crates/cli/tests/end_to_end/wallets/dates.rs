//! Wallets on devices whose date is wrong.

use std::time::Duration;

use tokio::process::Command;

use super::Town;
use crate::{
    harness::{Ran, TALLY, text},
    replicas::faults::Faults,
};

#[tokio::test]
async fn a_new_wallet_whose_date_is_behind_pays_no_expired_request() {
    let faults = Faults::new().await;
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    issuer.pay(&ann, 1000, &[]).await;
    let request = issuer.json(&["request", "250", "--expires-in", "0"]).await;
    // Its date is then before the expiry, and not before the network began.
    tokio::time::sleep(Duration::from_secs(6)).await;
    let link = request["uri"].as_str().unwrap();
    let mut pay = Command::new(TALLY);
    pay.args(["wallet", "-w", text(&ann.file), "pay", link])
        .env("LD_PRELOAD", faults.library())
        .env("DATE_OFF_BY", "-9");
    Ran(pay.output().await.unwrap()).fails_with("the request has expired");
    town.network.finish().await;
}
