//! Wallets that hold no signing key.

use serde_json::{Value, json};
use tokio::process::Command;

use super::{Person, Town, serving::Server};
use crate::harness::{Ran, text};

impl Town {
    pub(super) async fn viewer(&self, name: &str, of: &Person) -> Person {
        let key = of.run(&["export-view"]).await.success();
        self.viewer_by_key(name, of, &key).await
    }

    pub(super) async fn viewer_by_key(&self, name: &str, of: &Person, key: &str) -> Person {
        let viewer = self.device(name, of);
        viewer
            .typing(
                key,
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
    let payment = json!({"to": issuer.address, "amount": 1, "key": "k"});
    assert_eq!(server.ask("POST /v1/payments", payment).await.0, 403);
}

#[tokio::test]
#[ignore = "it needs softhsm2 and opensc, which .ci/run installs"]
async fn a_p256_key_in_softhsm_pays_and_approves_while_the_leader_is_killed() {
    let (town, issuer) = Town::start().await;
    let (shop, dir) = (
        town.funded(&issuer, "shop", 1000).await,
        text(town.dir.path()),
    );
    let settings = town.write(
        "softhsm2.conf",
        format!("directories.tokendir = {dir}/tokens"),
    );
    let script_of = |name: &str, lines: &str| {
        let script = town.write(&format!("{name}.sh"), format!(
            "#!/bin/sh -e\nexport SOFTHSM2_CONF={settings} PKCS11_MODULE=/usr/lib/softhsm/libsofthsm2.so PKCS11_KEY_ID=01\n{lines}"
        ));
        // A file that this process has had open for writing may be busy in another test's child.
        assert!(
            std::process::Command::new("install")
                .args([&script, text(&town.path(name))])
                .status()
                .unwrap()
                .success()
        );
        format!("{dir}/{name}")
    };
    let make_key = format!(
        "mkdir {dir}/tokens; softhsm2-util --init-token --free --label shop --so-pin 0000 --pin 1234
        pkcs11-tool --module $PKCS11_MODULE --pin 1234 --keypairgen --key-type EC:prime256v1 --id 01"
    );
    let run = async |program: &str| {
        Ran(Command::new(program).arg("key").output().await.unwrap()).success()
    };
    run(&script_of("make-key", &make_key)).await;
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../ops/pkcs11-signer");
    let [signer, wrong_pin] = ["1234", "4321"].map(|pin| {
        script_of(
            pin,
            &format!("cat > {dir}/shown; PKCS11_PIN={pin} {program} \"$@\""),
        )
    });
    let key = run(&signer).await;
    let roles = json!([
        {"name": "hsm", "power": "pay", "keys": [key], "daily_amount": 100},
        {"name": "board", "power": "govern", "keys": ["self", key], "threshold": 2},
    ]);
    let policy = town.write("policy.json", json!({"roles": roles}).to_string());
    shop.json(&["policy", "set", &policy, "--key", "policy"])
        .await;
    let server = town.viewer("server", &shop).await;

    let pay = |signer| {
        [
            "pay",
            &issuer.address,
            "30",
            "--key",
            "rent",
            "--signer",
            signer,
        ]
    };
    assert_eq!(server.refusal_code(&pay(&wrong_pin)).await, "declined");
    assert_eq!(
        town.killing_the_leader(server.json(&pay(&signer))).await["repeat"],
        false
    );
    let shown: Value = serde_json::from_slice(&std::fs::read(town.path("shown")).unwrap()).unwrap();
    assert_eq!(
        shown["orders"],
        json!([{"key": "rent", "kind": "sent", "amount": 30, "memo": "", "to": issuer.address}])
    );

    let proposed = shop
        .run(&[
            "propose",
            "pay",
            &issuer.address,
            "500",
            "--key",
            "van",
            "--json",
        ])
        .await;
    let proposed: Value = serde_json::from_str(&proposed.stdout()).unwrap();
    let proposal = town.write("proposal", proposed["proposal"].as_str().unwrap());
    server
        .json(&["approve", &proposal, "--signer", &signer])
        .await;
    assert_eq!(shop.money().await, [470, 0, 0]);

    let served = Server::start_with(&server, &["--signer", &signer]).await;
    let pens = json!({"key": "pens", "to": issuer.address, "amount": 70});
    town.once_through_a_kill(&served, "POST /v1/payments", pens)
        .await;
    assert_eq!(shop.money().await, [400, 0, 0]);
}
