//! Wallets that hold no signing key.

use super::{Person, Town, serving::Server};
use crate::harness::text;

impl Town {
    pub(super) async fn viewer(&self, name: &str, of: &Person) -> Person {
        let (key, viewer) = (
            of.run(&["export-view"]).await.success(),
            self.device(name, of),
        );
        viewer
            .typing(
                &key,
                &["restore", "--view", "--network", text(self.network.dir())],
            )
            .await
            .success();
        viewer
    }
}

#[tokio::test]
async fn an_accountant_reads_the_same_books_and_can_move_nothing() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 100).await;
    shop.typing(&shop.phrase, &["rotate"]).await.success();
    let accountant = town.viewer("accountant", &shop).await;
    shop.pay(&issuer, 30, &["--key", "rent", "--reclaim-after", "0"])
        .await;
    issuer.pay(&shop, 5, &[]).await;
    assert_eq!(accountant.money().await, [70, 5, 30]);
    let statement = ["history", "--csv"];
    assert_eq!(
        accountant.run(&statement).await.success(),
        shop.run(&statement).await.success()
    );

    let payroll = town.write(
        "payroll.csv",
        format!("address,amount\n{},1\n", issuer.address),
    );
    let moves: [&[&str]; 6] = [
        &["pay", &issuer.address, "1"],
        &["payout", &payroll],
        &["claim"],
        &["reclaim"],
        &["cancel", "next"],
        &["watch"],
    ];
    for command in moves {
        assert_eq!(
            accountant.refusal(command).await.1["code"],
            "read_only",
            "{command:?}"
        );
    }
    let server = Server::start(&accountant).await;
    assert_eq!(server.ok("GET /v1/balance", ().into()).await["balance"], 70);
    let payment = serde_json::json!({"to": issuer.address, "amount": 1, "key": "k"});
    assert_eq!(server.ask("POST /v1/payments", payment).await.0, 403);
}
