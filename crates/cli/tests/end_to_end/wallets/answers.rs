//! Every answer says what this call did, and what the ledger holds.

use tally_node::Role;

use super::Town;

#[tokio::test]
async fn two_devices_that_claim_one_note_report_it_once() {
    let (town, issuer) = Town::start().await;
    let till = town.person("till").await;
    let office = town.restore("office", &till).await;
    issuer.pay(&till, 70, &[]).await;
    assert_eq!([till.money().await, office.money().await], [[0, 70, 0]; 2]);
    assert_eq!(till.json(&["claim"]).await["amount"], 70);
    let late = office.json(&["claim"]).await;
    let told = ["amount", "notes_taken_elsewhere", "balance"].map(|it| late[it].clone());
    assert_eq!(told, [0, 1, 70]);
    town.network.finish().await;
}

#[tokio::test]
async fn money_that_can_be_taken_back_is_marked_and_is_not_paid_once_it_has_been() {
    let (town, issuer) = Town::start().await;
    let (phone, shop) = (town.person("phone").await, town.person("shop").await);
    issuer.pay(&phone, 1000, &[]).await;
    issuer.pay(&shop, 1, &[]).await;
    let loan = [
        "pay",
        &shop.address,
        "250",
        "--key",
        "loan",
        "--reclaim-after",
        "0",
    ];
    phone.json(&loan).await;
    let receipt = town.write("receipt", phone.run(&["receipt", "loan"]).await.success());

    let balance = shop.json(&["balance"]).await;
    assert!(balance["unclaimed"] == 251 && balance["revocable"] == 250);
    assert!(
        shop.run(&["balance"])
            .await
            .success()
            .contains("take back 250")
    );
    let table = shop.run(&["history"]).await.success();
    assert_eq!(table.matches("revocable").count(), 1);
    // The statement lists no money that the account may never get.
    let statement = shop.run(&["history", "--csv"]).await.success();
    assert_eq!(statement.lines().count(), 1);

    let tablet = town.restore("tablet", &phone).await;
    assert_eq!(tablet.json(&["reclaim", "loan"]).await["amount"], 250);
    for device in [&phone, &tablet] {
        let (code, answer) = device.refusal(&loan).await;
        assert_eq!((code, answer["status"].as_str()), (4, Some("reclaimed")));
        assert!(!device.run(&["receipt", "loan"]).await.0.status.success());
    }
    let late = shop.run(&["claim", "--receipt", &receipt]).await;
    late.fails_with("the payer has taken that payment back");
    let live = town
        .network
        .tally(&["receipt", "verify", &receipt, "--live"])
        .await;
    live.fails_with("the payer has taken that payment back");
    town.network.finish().await;
}

#[tokio::test]
async fn a_payment_with_no_outcome_is_set_aside() {
    let (town, issuer) = Town::start().await;
    let gateways = town.network.nodes_of(Role::Gateway);
    gateways.iter().for_each(|node| town.network.kill(*node));
    let pay = ["pay", &issuer.address, "5", "--key", "a", "--timeout", "0"];
    assert_eq!(issuer.refusal(&pay).await.0, 3);
    assert_eq!(issuer.json(&["balance", "--offline"]).await["set_aside"], 5);
    town.network.start(gateways[0]).unwrap();
    issuer.json(&pay[..5]).await;
    assert_eq!(issuer.json(&["balance"]).await["set_aside"], 0);
}

#[tokio::test]
async fn a_receipt_convinces_only_of_a_payment_that_the_shop_will_find() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let verify = async |to: tally_kernel::Address| {
        let paid = issuer.json(&["pay", &to.to_string(), "50"]).await;
        let receipt = issuer
            .run(&["receipt", paid["key"].as_str().unwrap()])
            .await;
        let file = town.write("receipt", receipt.success());
        let verify = ["receipt", "verify", &file, "--to", &shop.address];
        (paid, town.network.tally(&verify).await)
    };
    let real: tally_kernel::Address = shop.address.parse().unwrap();
    let (paid, verified) = verify(real).await;
    assert!(verified.success().contains(paid["note"].as_str().unwrap()));
    let mut other_tag = real;
    other_tag.tag.0[0] ^= 1;
    let mut other_key = real;
    other_key.sealing_key = tally_protocol::SealingKey::from_secret(&[1; 32]);
    verify(other_tag).await.1.fails_with("will not find it");
    verify(other_key)
        .await
        .1
        .fails_with("not sealed to its key");
    town.network.finish().await;
}
