//! `tally wallet payout`.

use tally_node::Role;
use tally_wallet::Status;

use super::Town;
use crate::harness::{Ran, eventually};

#[tokio::test]
async fn a_payout_is_checked_whole_and_finishes_once_after_a_crash() {
    const ROWS: u64 = 6000;
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let rows: String = (0..ROWS)
        .map(|n| format!("{};2;row {n}\r\n", ann.address))
        .collect();
    let sheet = |name, last: &str| {
        town.write(
            name,
            format!(
                "\u{feff}Address;Amount;Memo\r\n{rows}{};{last};\r\n",
                ann.address
            ),
        )
    };
    let (good, edited) = (sheet("good.csv", "1"), sheet("edited.csv", "2"));
    issuer
        .run(&["payout", &sheet("bad.csv", "1,50")])
        .await
        .fails_with("row 6002: the amount \"1,50\" is ambiguous");
    issuer
        .run(&["payout", &sheet("dear.csv", "999999")])
        .await
        .fails_with("nothing was paid");
    assert_eq!(issuer.money().await, [1_000_000, 0, 0]);

    // One block could hold all of it, so its first rows are paid apart and the rest find no prover.
    let checked = issuer.json(&["payout", &good, "--check"]).await;
    let start: String = rows.split_inclusive('\n').take(1500).collect();
    let start = town.write("start.csv", format!("address;amount;memo\n{start}"));
    let name = checked["name"].as_str().unwrap();
    issuer.json(&["payout", &start, "--key", name]).await;
    let provers = town.network.nodes_of(Role::Prover);
    provers.iter().for_each(|node| town.network.kill(*node));
    // What it leaves in the wallet has given up by the time that it runs again.
    let mut crashed = issuer.spawn(&["payout", &good, "--give-up", "3"]);
    let is_under_way = async || (issuer.count_sent(Status::Pending) > 0).then_some(());
    eventually("it is under way", is_under_way).await;
    crashed.kill().await.unwrap();
    // A gateway goes on with what it was sent, so the provers return only after the deadline.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    provers
        .iter()
        .for_each(|it| town.network.start(*it).unwrap());
    issuer
        .run(&["payout", &edited])
        .await
        .fails_with("is unfinished");
    let summary = issuer.json(&["payout", &good]).await;
    assert!(
        summary["paid_before"].as_u64() > Some(0) && summary["paid_now"].as_u64() > Some(0),
        "{summary}"
    );
    // It may be next month's.
    assert_eq!(issuer.refusal(&["payout", &good]).await.0, 5);
    let repeat = issuer.json(&["payout", &good, "--key", name]).await;
    assert!(repeat["repeat"] == true && repeat["paid_now"] == 0);
    issuer
        .run(&["payout", &edited, "--key", name])
        .await
        .fails_with("row 6002: idempotency key");
    assert_eq!(ann.money().await, [0, 2 * ROWS + 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_payout_that_is_sorted_mended_or_run_on_another_device_pays_no_row_twice() {
    let (town, issuer) = Town::start().await;
    let (phone, ann) = (town.person("phone").await, town.person("ann").await);
    issuer.pay(&phone, 1000, &[]).await;
    let tablet = town.restore("tablet", &phone).await;
    let sheet = |name, amounts: &[u64]| {
        let rows = amounts.iter().map(|it| format!("{},{it}\n", ann.address));
        town.write(
            name,
            format!("address,amount\n{}", rows.collect::<String>()),
        )
    };
    let (first, longer) = (sheet("first", &[1, 2, 2]), sheet("longer", &[1, 2, 2, 10]));
    let payout = ["payout", &first];
    let payout = [&payout[..], &["--json"]].concat();
    let (one, other) = tokio::join!(phone.run(&payout), tablet.run(&payout));
    // One that starts late is told that all are paid.
    let ran = [one, other]
        .into_iter()
        .filter(|it| it.0.status.code() != Some(5));
    let summaries: Vec<_> = ran.map(Ran::json).collect();
    let paid_now = summaries.iter().map(|it| it["paid_now"].as_u64().unwrap());
    assert_eq!(paid_now.sum::<u64>(), 3);
    let summary = &summaries[0];
    assert_eq!(ann.money().await, [0, 5, 0]);

    let (name, laptop) = (
        summary["name"].as_str().unwrap(),
        town.restore("laptop", &phone).await,
    );
    let sorted = laptop.run(&["payout", &sheet("sorted", &[2, 2, 1])]).await;
    sorted.fails_with("moved or changed since they were paid:\nrow 2");
    let extended = laptop.run(&["payout", &longer]).await;
    extended.fails_with(&format!("row 2 is for someone whom payout {name} has paid"));
    assert_eq!(
        laptop.json(&["payout", &longer, "--key", name]).await["paid_now"],
        1
    );
    let renamed = laptop.run(&["payout", &first, "--key", "june"]).await;
    renamed.fails_with("in the last three days");
    assert_eq!(
        laptop
            .json(&["payout", &first, "--key", "june", "--again"])
            .await["paid_now"],
        3
    );
    let mended = laptop.run(&["payout", &sheet("mended", &[100])]).await;
    mended.fails_with("row 2 is for someone whom payout june has paid");
    let to_another = format!("address,amount\n{},100\n", issuer.address);
    let to_another = town.write("another", to_another);
    assert_eq!(laptop.json(&["payout", &to_another]).await["paid_now"], 1);
    assert_eq!(ann.money().await, [0, 20, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn two_devices_that_start_different_forms_of_a_payroll_pay_no_row_twice() {
    let (town, issuer) = Town::start().await;
    let (phone, ann) = (town.person("phone").await, town.person("ann").await);
    issuer.pay(&phone, 1000, &[]).await;
    phone.json(&["claim"]).await;
    let tablet = town.restore("tablet", &phone).await;
    let to = &ann.address;
    let first = town.write("first", format!("address,amount\n{to},1\n{to},10\n"));
    let longer = town.write(
        "longer",
        format!("address,amount\n{to},100\n{to},10\n{to},1\n"),
    );

    // With no prover, both pass their checks before either has paid a row.
    let provers = town.network.nodes_of(Role::Prover);
    provers.iter().for_each(|node| town.network.kill(*node));
    let start_the_pool = async {
        let are_waiting = || {
            [&phone, &tablet]
                .iter()
                .all(|it| it.count_sent(Status::Pending) > 0)
        };
        eventually("both have begun", async || are_waiting().then_some(())).await;
        town.network.start(provers[0]).unwrap();
    };
    let forms = (["payout", &first], ["payout", &longer, "--key", "may"]);
    let (one, other, ()) = tokio::join!(phone.run(&forms.0), tablet.run(&forms.1), start_the_pool);
    let (loser, paid) = match one.0.status.success() {
        true => (other, 11),
        false => (one, 111),
    };
    loser.fails_with("another device is paying another form");
    assert_eq!(ann.money().await, [0, paid, 0]);
    town.network.finish().await;
}
