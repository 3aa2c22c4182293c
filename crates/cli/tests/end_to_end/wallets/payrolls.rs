//! A payroll's rows that were cancelled or have moved.

use tally_wallet::{
    Event, OpenWallet, Options, Payment, Status,
    payout::{Name, Payout, PayoutError, Row},
};
use tokio::time::timeout;

use super::{Person, Town};
use crate::harness::{PATIENCE, eventually};

impl Town {
    pub(super) fn payroll(&self, to: &Person, amounts: &[u64]) -> String {
        let rows = amounts.iter().map(|it| format!("{},{it}\n", to.address));
        self.write(
            "may.csv",
            format!("address,amount\n{}", String::from_iter(rows)),
        )
    }

    /// Leaves the payout in the wallet, with no attempt of it anywhere.
    async fn cut_off(&self, firm: &Person, payout: &[&str]) {
        self.stop_proving();
        firm.pay_and_close(firm.spawn(payout)).await;
        self.drop_jobs().await;
        self.start_proving().await;
    }
}

async fn check<'a>(wallet: &'a OpenWallet, to: &Person, name: Name) -> Payout<'a> {
    let row = |amount| Row {
        number: amount as usize,
        payment: Payment::new(to.address.parse().unwrap(), amount),
    };
    let payout = Payout::check(wallet, vec![row(1), row(20)], name);
    payout.await.unwrap()
}

#[tokio::test]
async fn a_row_that_is_cancelled_in_an_outage_stays_cancelled_wherever_it_moves() {
    let (town, issuer) = Town::start().await;
    let (firm, ann) = (
        town.funded(&issuer, "firm", 1000).await,
        town.person("ann").await,
    );
    let payout = ["payout", &town.payroll(&ann, &[1, 20]), "--key", "may"];
    town.cut_off(&firm, &payout).await;
    town.go_offline();
    assert_eq!(firm.hurried(&["cancel", "may:2"]).await, 3);
    town.go_online();
    assert_eq!(firm.refusal(&payout).await.1["code"], "cancelled");
    town.payroll(&ann, &[1, 300, 20]);
    for device in [&firm, &town.restore("laptop", &firm).await] {
        assert_eq!(device.refusal(&payout).await.1["code"], "cancelled");
    }
    assert_eq!(ann.money().await, [0, 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_row_that_is_cancelled_after_the_check_is_not_paid() {
    let (town, issuer) = Town::start().await;
    let (office, ann) = (
        town.funded(&issuer, "office", 1000).await,
        town.person("ann").await,
    );
    let laptop = town.restore("laptop", &office).await.open().await;
    let row = ["pay", &ann.address, "20", "--key", "may:2"];
    town.cut_off(&office, &row).await;
    for name in [Name::Given, Name::Again] {
        let payout = check(&laptop, &ann, name("may".into())).await;
        office.json(&["cancel", "may:2"]).await;
        laptop.sync().await.unwrap();
        let paid = payout.pay(|_| {}).await;
        assert!(matches!(paid, Err(PayoutError::Cancelled(_))), "{paid:?}");
    }
    assert_eq!(ann.money().await, [0, 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_row_that_is_cancelled_under_its_old_key_after_the_check_is_not_paid() {
    let (town, issuer) = Town::start().await;
    let (office, ann) = (
        town.funded(&issuer, "office", 1000).await,
        town.person("ann").await,
    );
    let laptop = town.restore("laptop", &office).await.open().await;
    // It is the second row of the laptop's file.
    let row = ["pay", &ann.address, "20", "--key", "may:3"];
    town.cut_off(&office, &row).await;
    let payout = check(&laptop, &ann, Name::Given("may".into())).await;
    office.json(&["cancel", "may:3"]).await;
    let paid = payout.pay(|_| {}).await;
    assert!(matches!(paid, Err(PayoutError::Cancelled(_))), "{paid:?}");
    assert_eq!(ann.money().await, [0, 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn no_cancelled_row_is_voided_before_its_mark() {
    let (town, issuer) = Town::start().await;
    let firm = town.funded(&issuer, "firm", 1000).await;
    // Three such keys fill a transaction.
    let name = "m".repeat(60);
    let file = town.payroll(&issuer, &[1, 20, 300]);
    town.cut_off(&firm, &["payout", &file, "--key", &name])
        .await;
    town.go_offline();
    for row in 1..=3 {
        assert_eq!(firm.hurried(&["cancel", &format!("{name}:{row}")]).await, 3);
    }
    let open = firm.open().await;
    let (mut events, mut rows, mut marks) = (open.events(), 0, 0);
    town.go_online();
    while rows < 3 {
        if let Event::Settled(settled) = timeout(PATIENCE, events.recv()).await.unwrap().unwrap() {
            let keys = settled.voided.iter();
            let voided_rows = keys.filter(|it| it.as_str().starts_with(&name)).count();
            rows += voided_rows;
            marks += settled.voided.len() - voided_rows;
            assert!(marks >= rows, "{marks} marks for {rows} rows");
        }
    }
    town.network.finish().await;
}

#[tokio::test]
async fn a_paid_row_that_moves_into_an_unpaid_rows_place_is_refused() {
    let (town, issuer) = Town::start().await;
    let (office, ann) = (
        town.funded(&issuer, "office", 300).await,
        town.person("ann").await,
    );
    let till = town.restore("till", &office).await;
    let payout = [
        "payout",
        &town.payroll(&ann, &[10, 200, 30]),
        "--key",
        "may",
    ];
    town.cut_off(&office, &payout).await;
    till.pay(&issuer, 150, &[]).await;
    let (_, short) = office.refusal(&payout).await;
    assert_eq!(ann.money().await, [0, 40, 0]);
    town.payroll(&ann, &[10, 30]);
    for device in [&office, &till] {
        device.run(&payout).await.fails_with("rows have moved");
    }
    let said = short["error"].as_str().unwrap();
    assert!(
        said.contains("2 rows") && short["code"] == "overdraft",
        "{short}"
    );
    town.payroll(&ann, &[10, 5, 30]);
    assert_eq!(office.json(&payout).await["paid_now"], 1);

    // However the amounts differ.
    town.payroll(&ann, &[11, 6, 31]);
    let misspelt = [&payout[..3], &["May"]].concat();
    assert_eq!(office.refusal(&misspelt).await.0, 5);
    assert_eq!(ann.money().await, [0, 45, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_tills_keys_that_look_like_rows_do_not_send_a_payout_back_to_its_check() {
    let (town, issuer) = Town::start().await;
    let (till, ann) = (
        town.funded(&issuer, "till", 1000).await,
        town.person("ann").await,
    );
    let office = town.restore("office", &till).await.open().await;
    let payout = check(&office, &ann, Name::Given("may".into())).await;
    till.pay(&issuer, 1, &["--key", "order:17"]).await;
    let mut events = office.events();
    assert_eq!(payout.pay(|_| {}).await.unwrap().paid_now, 2);
    while let Ok(event) = events.try_recv() {
        assert!(!matches!(event, Event::Synced));
    }
    town.network.finish().await;
}

#[tokio::test]
async fn a_row_that_has_given_up_can_be_cancelled() {
    let (town, issuer) = Town::start().await;
    let (firm, ann) = (
        town.funded(&issuer, "firm", 1000).await,
        town.person("ann").await,
    );
    let payout = ["payout", &town.payroll(&ann, &[1, 20]), "--key", "may"];
    town.stop_proving();
    let brief = [&payout[..], &["--give-up", "1"]].concat();
    assert_eq!(firm.refusal(&brief).await.0, 3);
    let have_ended = async || {
        firm.money().await;
        (firm.count_sent(Status::Pending) == 0).then_some(())
    };
    eventually("the rows have given up", have_ended).await;
    assert_eq!(firm.count_sent(Status::Failed), 0);
    town.start_proving().await;
    firm.json(&["cancel", "may:2"]).await;
    assert_eq!(firm.refusal(&["cancel", "may:3"]).await.0, 1);
    assert_eq!(firm.refusal(&payout).await.1["code"], "cancelled");
    town.payroll(&ann, &[1, 300, 20]);
    let laptop = town.restore("laptop", &firm).await;
    assert_eq!(laptop.refusal(&payout).await.1["code"], "cancelled");
    assert_eq!(ann.money().await, [0, 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_row_is_not_called_cancelled_while_its_lost_void_cannot_be_made_again() {
    let (town, issuer) = Town::start().await;
    let firm = town.person("firm").await;
    town.back_up().await;
    issuer.pay(&firm, 100, &[]).await;
    let payout = ["payout", &town.payroll(&issuer, &[20]), "--key", "may"];
    town.cut_off(&firm, &payout).await;
    town.go_offline();
    assert_eq!(firm.hurried(&["cancel", "may:1"]).await, 3);
    town.go_online();
    assert_eq!(firm.refusal(&payout).await.1["code"], "cancelled");
    town.lose_every_disk().await;
    assert_eq!(firm.refusal(&payout).await.1["status"], "unknown");
    issuer.pay(&firm, 100, &[]).await;
    assert_eq!(firm.refusal(&payout).await.1["code"], "cancelled");
    let laptop = town.restore("laptop", &firm).await;
    assert_eq!(laptop.refusal(&payout).await.1["code"], "cancelled");
}

#[tokio::test]
async fn a_cancelled_row_that_has_moved_stays_cancelled_when_its_old_key_pays_another() {
    let (town, issuer) = Town::start().await;
    let (firm, ann) = (
        town.funded(&issuer, "firm", 1000).await,
        town.person("ann").await,
    );
    let payout = ["payout", &town.payroll(&ann, &[20]), "--key", "may"];
    town.cut_off(&firm, &payout).await;
    town.go_offline();
    assert_eq!(firm.hurried(&["cancel", "may:1"]).await, 3);
    town.go_online();
    firm.json(&["cancel", "may:1"]).await;
    firm.pay(&ann, 300, &["--key", "may:1", "--again"]).await;
    town.payroll(&ann, &[300, 20]);
    for device in [&firm, &town.restore("laptop", &firm).await] {
        assert_eq!(device.refusal(&payout).await.1["code"], "cancelled");
    }
    assert_eq!(ann.money().await, [0, 300, 0]);
    firm.json(&[&payout[..], &["--again"]].concat()).await;
    assert_eq!(firm.json(&payout).await["paid_before"], 2);
    town.network.finish().await;
}

#[tokio::test]
async fn a_wallet_that_is_opened_for_a_cancel_does_not_send_the_row_first() {
    let (town, issuer) = Town::start().await;
    let firm = town.funded(&issuer, "firm", 1000).await;
    let file = town.payroll(&issuer, &[20]);
    let payout = ["payout", &file, "--key", "may", "--give-up", "3000"];
    town.cut_off(&firm, &payout).await;
    town.network
        .wait_ready(&town.network.nodes())
        .await
        .unwrap();
    let held = Options {
        waits_for_first_call: true,
        ..Options::default()
    };
    let open = OpenWallet::open(&firm.file, held).await.unwrap();
    // A row that was sent would have had the time to commit.
    for _ in 0..3 {
        issuer.pay(&issuer, 1, &[]).await;
    }
    open.cancel("may:1".parse().unwrap()).await.unwrap();
    town.network.finish().await;
}
