//! A server that runs, and cannot do all of its work.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt, path::Path, time::Instant};

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use rustix::process::Signal;
use serde_json::json;
use tally_node::Role;
use tally_protocol::{Hash, SigningKey};
use tally_wallet::{Book, OpenWallet, Options, PaymentRequest, RequestSender};

use super::{Pair, Person, Server, Town};
use crate::harness::{TALLY, eventually};

#[tokio::test]
async fn no_open_request_is_changed_while_the_partner_may_be_leading_too() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let [leader, follower] = pair.start().await;
    let tea = |seconds| json!({"amount": 250, "id": "tea", "expires_in": seconds});
    let link = leader.link(tea(900)).await;
    follower.signal(Signal::STOP);
    leader.until_role_is("alone").await;
    let withdraw = async || {
        leader
            .ask("POST /v1/requests/withdrawals", json!({"id": "tea"}))
            .await
            .0
    };
    assert_eq!(withdraw().await, 503);
    assert_eq!(leader.link(tea(1800)).await, link);
    // A firewall can refuse connections for a partner that runs.
    let index = pair.index_of(&follower);
    follower.kill().await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(withdraw().await, 503);
    assert_eq!(leader.link(tea(1800)).await, link);
    let _returned = Server::of(pair.spawn(index)).await;
    eventually("it is withdrawn", async || {
        (withdraw().await == 200).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_parted_pair_gives_one_verdict_on_the_payment_of_a_withdrawn_request() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let [leader, follower] = pair.start().await;
    let link = leader.link(json!({"amount": 250, "id": "tea"})).await;
    follower.signal(Signal::STOP);
    leader.until_role_is("alone").await;
    let tea = json!({"id": "tea"});
    leader.ok("POST /v1/requests/withdrawals", tea).await;
    leader.signal(Signal::STOP);
    follower.signal(Signal::CONT);
    follower.until_role_is("alone").await;
    issuer.pay_link(&link).await;
    let told = follower.request_with("tea", 1).await;
    assert_eq!(told["status"], "withdrawn");
    assert_eq!(told["payments"][0]["late"], true);
    follower.kill().await;
    leader.signal(Signal::CONT);
    assert_eq!(leader.request_with("tea", 1).await, told);
}

#[tokio::test]
async fn a_leader_whose_file_hangs_gives_up_the_lead() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let [leader, follower] = pair.start().await;
    let file = &pair.devices[usize::from(pair.index_of(&leader))].file;
    let other_program = rusqlite::Connection::open(file).unwrap();
    other_program.execute_batch("BEGIN").unwrap();
    other_program
        .query_one("SELECT count(*) FROM settings", [], |_| Ok(()))
        .unwrap();
    issuer.pay(&pair.devices[0], 5, &[]).await;
    // The leader would give up on its file, and exit, after 60 s.
    let leads =
        async || matches!(follower.role().await.as_str()?, "leader" | "alone").then_some(());
    let take_over = eventually("the follower leads", leads);
    tokio::time::timeout(std::time::Duration::from_secs(50), take_over)
        .await
        .unwrap();
    follower.link(json!({"amount": 5, "id": "bun"})).await;
}

#[tokio::test]
async fn a_crowd_of_callers_leaves_the_follower_its_files() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let leader = Server::of(pair.spawn(0)).await;
    leader.until_role_is("alone").await;
    pair.until_fit(0).await;
    let mut shell = tokio::process::Command::new("sh");
    shell.args([
        "-c",
        r#"ulimit -n 256; exec "$0" "$@""#,
        TALLY,
        "wallet",
        "--wallet",
    ]);
    shell.arg(&pair.devices[1].file).args(pair.options(1));
    let child = shell
        .stdout(std::process::Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let files = format!("/proc/{}/fd", child.id().unwrap());
    let follower = Server::of(child).await;
    follower.until_role_is("follower").await;
    let callers = (0..200).map(|_| follower.ok("GET /v1/arrivals?wait_ms=2000", json!({})));
    let count_files = async {
        loop {
            assert!(fs::read_dir(&files).unwrap().count() < 250);
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all(callers) => {}
        () = count_files => {}
    }
}

const SEED: [u8; 32] = [7; 32];

/// A shop, its device with a view key, and the program for that, which signs with the commands `sign`.
async fn till_with_signer(
    town: &Town,
    issuer: &Person,
    name: &str,
    sign: &str,
) -> (Person, Person, String) {
    let shop = town.funded(issuer, name, 10).await;
    let key = tally_kernel::SignerKey::Ed25519(SigningKey::from_seed(&SEED).public());
    let roles = json!([
        {"name": "hsm", "power": "pay", "keys": [key.to_string()]},
        {"name": "owner", "power": "govern", "keys": ["self"]},
    ]);
    let policy = town.write("policy.json", json!({"roles": roles}).to_string());
    shop.json(&["policy", "set", &policy, "--key=policy"]).await;
    let script = format!("#!/bin/sh\n[ $1 = key ] || {{ {sign}; }}\necho {key}");
    let signer = town.write(&format!("{name}-signer"), script);
    fs::set_permissions(&signer, fs::Permissions::from_mode(0o700)).unwrap();
    let till = town.viewer(&format!("{name}-till"), &shop).await;
    (shop, till, signer)
}

#[tokio::test]
async fn a_server_whose_signer_fails_is_unhealthy() {
    let (town, issuer) = Town::start().await;
    for (name, fault) in [("down", "exit 1"), ("hung", "exec sleep 100")] {
        let (shop, till, signer) = till_with_signer(&town, &issuer, name, fault).await;
        let server = Server::start_with(&till, &["--signer", &signer, "--give-up=5"]).await;
        issuer.pay(&shop, 5, &[]).await;
        // It says `stopped` only once the signer's run has ended.
        let fails = async || {
            (server.ask("GET /health", json!({})).await.1["code"] == "stopped").then_some(())
        };
        eventually("its health fails", fails).await;
    }
}

#[tokio::test]
async fn a_server_whose_signer_has_answered_is_healthy_while_the_pool_is_down() {
    let (town, issuer) = Town::start().await;
    // The signer leaves each message in a file, and gives what the test writes beside it.
    let sign = r#"touch "$0.$2"; until [ -e "$0.$2-signed" ]; do sleep 0.05; done; exec cat "$0.$2-signed""#;
    let (shop, till, signer) = till_with_signer(&town, &issuer, "slow", sign).await;
    issuer.pay(&shop, 5, &[]).await;
    for role in [Role::Scaler, Role::Prover] {
        let nodes = town.network.nodes_of(role);
        nodes.iter().for_each(|it| town.network.pause(*it).unwrap());
    }
    let server = Server::start_with(&till, &["--signer", &signer]).await;
    let (folder, mut signed) = (Path::new(&signer).parent().unwrap(), BTreeSet::new());
    let mut first = None;
    while first.is_none_or(|it: Instant| it.elapsed().as_secs() < 12) {
        for file in fs::read_dir(folder).unwrap() {
            let name = file.unwrap().file_name().into_string().unwrap();
            let digits = name.strip_prefix("slow-signer.");
            if let Some(message) = digits.and_then(|it| it.parse::<Hash>().ok())
                && signed.insert(message)
            {
                let signature = BASE64.encode(SigningKey::from_seed(&SEED).sign(&message).0);
                let written = town.write("signature", signature);
                fs::rename(written, format!("{signer}.{message}-signed")).unwrap();
                first.get_or_insert(Instant::now());
            }
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    server.ok("GET /health", json!({})).await;
}

#[tokio::test]
async fn a_later_expiry_is_not_confirmed_just_after_the_partner_has_fallen_silent() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let [leader, follower] = pair.start().await;
    let tea = |seconds| json!({"amount": 250, "id": "tea", "expires_in": seconds});
    let link = leader.link(tea(900)).await;
    follower.signal(Signal::STOP);
    assert_eq!(leader.link(tea(1800)).await, link);
}

#[tokio::test]
async fn a_later_expiry_that_the_partner_may_lack_is_not_confirmed_by_a_repeat() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let shop = &pair.devices[0];
    let request = async |seconds: &str| {
        let made = shop
            .json(&["request", "250", "--id=tea", "--expires-in", seconds])
            .await;
        made["uri"].as_str().unwrap().to_owned()
    };
    let link = request("900").await;
    // As a server leaves its file if the link fails during an extension.
    let wallet = OpenWallet::open(&shop.file, Options::default())
        .await
        .unwrap();
    let first = link.parse::<PaymentRequest>().unwrap().terms();
    wallet.begin_extension("tea", first).await.unwrap();
    wallet.close().await;
    request("1800").await;

    let server = Server::of(pair.spawn(0)).await;
    server.until_role_is("alone").await;
    let found = server.ok("GET /v1/requests?id=tea", json!({})).await;
    assert_eq!(
        json!([found["uri"], found["expires"]]),
        json!([link, first.expires])
    );
    let tea = json!({"amount": 250, "id": "tea", "expires_in": 1500});
    assert_eq!(server.link(tea).await, link);
}

#[tokio::test]
async fn no_request_is_withdrawn_beside_a_partner_of_0_5_0() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let server = Server::of(pair.spawn(0)).await;
    server.link(json!({"amount": 250, "id": "tea"})).await;
    let address: tally_kernel::Address = pair.devices[0].address.parse().unwrap();
    let start = json!({"file": 0, "row": 0, "id": ""});
    let changes = json!({"from": start, "to": start, "requests": [], "more": false});
    let mut copies =
        json!({"account": address.account, "is_from_leader": false, "changes": changes});
    for status in [503, 200] {
        server.ok("POST /pair/requests", copies.clone()).await;
        let withdrawn = server.ask("POST /v1/requests/withdrawals", json!({"id": "tea"}));
        assert_eq!(withdrawn.await.0, status);
        copies["led_at"] = json!(0);
    }
}

#[tokio::test]
async fn a_key_is_not_called_failed_while_its_cancel_waits_for_the_pool() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let server = Server::of(pair.spawn(0)).await;
    server.until_role_is("alone").await;
    for role in [Role::Scaler, Role::Prover] {
        let nodes = town.network.nodes_of(role);
        nodes.iter().for_each(|it| town.network.pause(*it).unwrap());
    }
    let look = async {
        let is_saved = || {
            Book::open(&pair.devices[0].file)
                .unwrap()
                .fate(&"rent".parse().unwrap())
                .unwrap()
        };
        eventually("the cancel is saved", async || is_saved()).await;
        server.ask("GET /v1/payments?key=rent", json!({})).await.1
    };
    tokio::select! {
        answer = server.ask("POST /v1/cancellations", json!({"key": "rent"})) => panic!("{answer:?}"),
        found = look => assert_eq!(found["status"], "unknown"),
    }
}

#[tokio::test]
async fn a_partner_of_0_5_0_is_sent_the_withdrawals_that_it_missed() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let server = Server::of(pair.spawn(0)).await;
    let link = server.link(json!({"amount": 250, "id": "tea"})).await;
    let tea = json!({"id": "tea"});
    server.ok("POST /v1/requests/withdrawals", tea).await;
    issuer.pay_link(&link).await;
    let paid_ms = server.request_with("tea", 1).await["payments"][0]["time_ms"].as_u64();

    // That release reads no void, and goes by the date that comes with a request.
    let book = Book::open(&pair.devices[0].file).unwrap();
    let sent = json!(RequestSender::default().poll_changes(&book, 9).unwrap());
    let withdrawn_ms = sent["requests"][0]["withdrawn_ms"].as_u64();
    assert!(withdrawn_ms.is_some() && withdrawn_ms < paid_ms, "{sent}");
}
