//! A void ends a try and not its key, so the file's word on a failed key may be out of date.

use rustix::process::{Pid, Signal, kill_process};
use tally_timing::SLOWEST_ANSWER;
use tally_wallet::{OpenWallet, Payment};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
};

use super::{Person, Town, finality::again};
use crate::harness::eventually;

/// Two devices and a landlord. The key `rent` has failed, and the account can now pay it.
async fn after_a_failure(town: &Town, issuer: &Person) -> [Person; 3] {
    let (phone, landlord) = (
        town.funded(issuer, "phone", 10).await,
        town.person("landlord").await,
    );
    let tablet = town.restore("tablet", &phone).await;
    assert_eq!(phone.refusal(&rent(&landlord)).await.0, 4);
    issuer.pay(&phone, 1000, &[]).await;
    [phone, tablet, landlord]
}

fn rent(landlord: &Person) -> [&str; 5] {
    ["pay", &landlord.address, "500", "--key", "rent"]
}

#[tokio::test]
async fn a_cancel_stops_another_devices_new_try_also_if_it_was_saved_in_an_outage() {
    let (town, issuer) = Town::start().await;
    let [phone, tablet, landlord] = after_a_failure(&town, &issuer).await;
    let rent = rent(&landlord);
    for cancels_offline in [false, true] {
        town.go_offline();
        assert_eq!(phone.hurried(&again(&rent)).await, 3);
        if cancels_offline {
            assert_eq!(tablet.hurried(&["cancel", "rent"]).await, 3);
            town.go_online();
            assert_eq!(tablet.refusal(&rent).await.0, 4);
        } else {
            town.go_online();
            tablet.json(&["cancel", "rent"]).await;
        }
        assert_eq!(phone.refusal(&rent).await.0, 4);
    }
    assert_eq!(landlord.money().await, [0, 0, 0]);
    assert_eq!(phone.json(&again(&rent)).await["repeat"], false);
    assert_eq!(tablet.refusal(&["cancel", "rent"]).await.0, 6);
    town.network.finish().await;
}

/// The phone's new try of `pay` waits for the network, and must fail by the tablet's cancel.
async fn cancel_while_it_waits(
    town: &Town,
    [phone, tablet]: [&Person; 2],
    pay: &[&str],
    key: &str,
) {
    town.go_offline();
    let mut trying = phone.spawn(&[pay, &["--again", "--timeout", "90"]].concat());
    let mut said = BufReader::new(trying.stderr.take().unwrap()).lines();
    assert!(said.next_line().await.unwrap().unwrap().contains("trying"));
    let pid = Pid::from_raw(trying.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    town.go_online();
    // Any sooner, the two count as made at once.
    tokio::time::sleep(2 * SLOWEST_ANSWER).await;
    tablet.json(&["cancel", key]).await;
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(trying.wait().await.unwrap().code(), Some(4));
}

#[tokio::test]
async fn a_new_try_of_a_request_is_dated_before_it_waits_for_the_network() {
    let (town, issuer) = Town::start().await;
    let [phone, tablet, landlord] = after_a_failure(&town, &issuer).await;
    let request = landlord.json(&["request", "5000"]).await;
    let pay = ["pay", request["uri"].as_str().unwrap()];
    let (_, failed) = tablet.refusal(&pay).await;
    issuer.pay(&phone, 9000, &[]).await;
    let key = failed["key"].as_str().unwrap();
    cancel_while_it_waits(&town, [&phone, &tablet], &pay, key).await;
    assert_eq!(landlord.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_new_try_passes_the_void_that_its_device_owed_however_late_that_commits() {
    let (town, issuer) = Town::start().await;
    let [phone, _, landlord] = after_a_failure(&town, &issuer).await;
    town.go_offline();
    assert_eq!(phone.hurried(&["cancel", "rent"]).await, 3);
    let pay = [&rent(&landlord)[..], &["--again", "--timeout", "90"]].concat();
    let outage = async {
        tokio::time::sleep(2 * SLOWEST_ANSWER).await;
        town.go_online();
    };
    assert_eq!(tokio::join!(phone.json(&pay), outage).0["repeat"], false);
    town.network.finish().await;
}

#[tokio::test]
async fn a_cancel_that_cannot_be_saved_is_not_called_unknown() {
    let (town, issuer) = Town::start().await;
    let [_, tablet, _] = after_a_failure(&town, &issuer).await;
    town.go_offline();
    let (code, answer) = tablet.refusal(&["cancel", "rent", "--timeout", "1"]).await;
    assert_eq!((code, answer["code"].as_str()), (1, Some("unavailable")));
}

#[tokio::test]
async fn a_lost_cancel_is_made_again_though_an_older_void_of_its_key_survives() {
    let (town, issuer) = Town::start().await;
    let [phone, tablet, landlord] = after_a_failure(&town, &issuer).await;
    let rent = rent(&landlord);
    town.back_up().await;
    town.go_offline();
    assert_eq!(phone.hurried(&again(&rent)).await, 3);
    town.go_online();
    tablet.json(&["cancel", "rent"]).await;
    town.lose_every_disk().await;
    tablet.json(&["balance"]).await;
    assert_eq!(phone.refusal(&rent).await.0, 4);
    assert_eq!(landlord.money().await, [0, 0, 0]);
}

#[tokio::test]
async fn a_new_try_that_is_still_catching_up_is_stopped_by_a_later_cancel() {
    let (town, issuer) = Town::start().await;
    let [phone, tablet, landlord] = after_a_failure(&town, &issuer).await;
    cancel_while_it_waits(&town, [&phone, &tablet], &rent(&landlord), "rent").await;
    assert_eq!(landlord.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn with_no_network_only_an_answer_that_no_device_can_undo_is_repeated() {
    let (town, issuer) = Town::start().await;
    let [phone, tablet, landlord] = after_a_failure(&town, &issuer).await;
    let rent = rent(&landlord);
    let tea = ["pay", &landlord.address, "1", "--key", "tea"];
    let loan = [&tea[..4], &["loan", "--reclaim-after", "0"]].concat();
    phone.json(&tea).await;
    phone.json(&loan).await;
    tablet.json(&again(&rent)).await;
    tablet.json(&["reclaim", "loan"]).await;

    town.go_offline();
    assert_eq!(phone.hurried(&rent).await, 3);
    assert_eq!(phone.hurried(&["cancel", "rent"]).await, 3);
    assert_eq!(phone.hurried(&loan).await, 3);
    assert_eq!(phone.hurried(&tea).await, 0);
    town.go_online();
    assert_eq!(phone.json(&rent).await["repeat"], true);
    assert_eq!(phone.refusal(&loan).await.1["status"], "reclaimed");
    town.network.finish().await;
}

/// Starts a new try of `rent` while `holder` has the file. What follows is clearly later.
async fn try_behind(town: &Town, holder: &OpenWallet, phone: &Person, rent: &[&str]) -> Child {
    let trying = phone.spawn(&again(rent));
    let is_waiting = async || holder.is_wanted().await.unwrap().then_some(());
    eventually("it waits for the file", is_waiting).await;
    let later_ms = town.network.tip().await.clock_ms + 2 * SLOWEST_ANSWER.as_millis() as u64;
    let is_later = async || (town.network.tip().await.clock_ms > later_ms).then_some(());
    eventually("the chain clock moves on", is_later).await;
    trying
}

#[tokio::test]
async fn a_new_try_that_waits_for_its_file_is_stopped_by_a_later_cancel() {
    let (town, issuer) = Town::start().await;
    let [phone, tablet, landlord] = after_a_failure(&town, &issuer).await;
    let holder = phone.open().await;
    let mut trying = try_behind(&town, &holder, &phone, &rent(&landlord)).await;
    tablet.json(&["cancel", "rent"]).await;
    holder.sync().await.unwrap();
    holder.close().await;
    assert_eq!(trying.wait().await.unwrap().code(), Some(4));
    assert_eq!(landlord.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_new_try_that_waits_for_its_file_passes_the_failure_that_the_holder_voids() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 10).await;
    let holder = phone.open().await;
    let mut trying = try_behind(&town, &holder, &phone, &rent(&issuer)).await;
    let payment = Payment::new(issuer.address.parse().unwrap(), 500);
    let failed = holder.pay("rent".parse().unwrap(), payment).await;
    assert_eq!(failed.unwrap_err().code(), "overdraft");
    issuer.pay(&phone, 1000, &[]).await;
    holder.close().await;
    assert!(trying.wait().await.unwrap().success());
    town.network.finish().await;
}

#[tokio::test]
async fn a_cancel_is_too_late_if_another_device_has_paid_the_key_with_other_details() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 1000).await;
    let tablet = town.restore("tablet", &phone).await;
    town.go_offline();
    assert_eq!(phone.hurried(&rent(&issuer)).await, 3);
    town.go_online();
    tablet.pay(&issuer, 7, &["--key", "rent"]).await;
    assert_eq!(phone.refusal(&["cancel", "rent"]).await.0, 6);
}
