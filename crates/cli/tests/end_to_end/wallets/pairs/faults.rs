//! A server that runs, and cannot do all of its work.

use std::{fs, os::unix::fs::PermissionsExt};

use rustix::process::Signal;
use serde_json::json;

use super::{Pair, Server, Town};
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
    follower.kill().await;
    eventually("it is withdrawn", async || {
        (withdraw().await == 200).then_some(())
    })
    .await;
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

#[tokio::test]
async fn a_server_whose_signer_fails_is_unhealthy() {
    let (town, issuer) = Town::start().await;
    for (name, fault) in [("down", "exit 1"), ("hung", "exec sleep 100")] {
        let shop = town.funded(&issuer, name, 10).await;
        let key = tally_kernel::SignerKey::Ed25519(
            tally_protocol::SigningKey::from_seed(&[7; 32]).public(),
        );
        let roles = json!([
            {"name": "hsm", "power": "pay", "keys": [key.to_string()]},
            {"name": "owner", "power": "govern", "keys": ["self"]},
        ]);
        let policy = town.write("policy.json", json!({"roles": roles}).to_string());
        shop.json(&["policy", "set", &policy, "--key=policy"]).await;
        let script = format!("#!/bin/sh\n[ $1 = key ] || {fault}\necho {key}");
        let signer = town.write(&format!("{name}-signer"), script);
        fs::set_permissions(&signer, fs::Permissions::from_mode(0o700)).unwrap();
        let till = town.viewer(&format!("{name}-till"), &shop).await;
        let server = Server::start_with(&till, &["--signer", &signer, "--give-up=5"]).await;
        issuer.pay(&shop, 5, &[]).await;
        // It says `stopped` only once the signer's run has ended.
        let fails = async || {
            (server.ask("GET /health", json!({})).await.1["code"] == "stopped").then_some(())
        };
        eventually("its health fails", fails).await;
    }
}
