//! Two cancels at one place of a payroll.

use tally_wallet::{Action, Change, Failure, Key, Order, Payment, Store};

use super::Town;

#[tokio::test]
async fn a_row_that_is_cancelled_under_a_void_key_stays_unpaid_when_it_moves() {
    let (town, issuer) = Town::start().await;
    let (bo, cy) = (town.person("bo").await, town.person("cy").await);
    for payee in [&bo, &cy] {
        let order = Order {
            key: Key::new("may:1").unwrap(),
            action: Action::Pay(Payment::new(payee.address.parse().unwrap(), 200)),
            give_up_at: Default::default(),
        };
        let stopped = [Change::Failed(order, Failure::Withdrawn)];
        Store::open(&issuer.file, None)
            .unwrap()
            .apply(&stopped)
            .unwrap();
        issuer.json(&["cancel", "may:1"]).await;
    }
    let rows = format!("address,amount\n{},200\n{},200", bo.address, cy.address);
    let (_, refusal) = issuer
        .refusal(&["payout", &town.write("may.csv", rows), "--key=may"])
        .await;
    assert_eq!(refusal["code"], "cancelled");
    assert_eq!(cy.money().await, [0, 0, 0]);
}
