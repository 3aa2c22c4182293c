//! Against MinIO on loopback.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tally_cluster::Reading;
use tally_node::testing::{Conditions, Proxy};
use tally_protocol::{Outcome, Receipt};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::{Child, Command},
    time::timeout,
};

use super::{ALL, Replicas, settings};
use crate::{
    harness::{PATIENCE, eventually, run, text},
    replicas::{Paid, final_outcome, reads::chained},
};

const USER: &str = "tally-test";
const PASSWORD: &str = "only-for-this-test";

fn free_address() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.local_addr().unwrap()
}

fn serve_minio(dir: &Path, address: SocketAddr, password: &str) -> Child {
    Command::new("minio")
        .args(["server", text(dir), "--address", &address.to_string()])
        .envs([
            ("MINIO_ROOT_USER", USER),
            ("MINIO_ROOT_PASSWORD", password),
            ("MINIO_BROWSER", "off"),
            ("MINIO_UPDATE", "off"),
        ])
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap()
}

fn keys_with(password: &str) -> String {
    format!("access_key_id = '{USER}'\nsecret_access_key = '{password}'\n")
}

/// Its bucket has Object Lock.
async fn start_minio() -> (Child, SocketAddr, TempDir) {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let server = serve_minio(dir.path(), address, PASSWORD);
    let made = async || {
        let mut curl = Command::new("curl");
        curl.args(["--fail", "--silent", "--noproxy", "*", "--request", "PUT"])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3"])
            .args(["--user", &format!("{USER}:{PASSWORD}")])
            .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .args(["--header", "x-amz-bucket-object-lock-enabled: true"])
            .arg(format!("http://{address}/ledger"));
        curl.status().await.unwrap().success().then_some(())
    };
    eventually("the bucket is made", made).await;
    (server, address, dir)
}

/// Drops a connection at a bulk delete, or at a put with no checksum. MinIO takes both, and some
/// providers refuse them.
async fn be_strict(listener: tokio::net::TcpListener, server: SocketAddr) {
    loop {
        let (client, _) = listener.accept().await.unwrap();
        let (mut answers, mut requests) = TcpStream::connect(server).await.unwrap().into_split();
        let (mut from_client, mut to_client) = client.into_split();
        tokio::spawn(async move {
            let forward = async {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = from_client.read(&mut buffer).await {
                    let head = String::from_utf8_lossy(&buffer[..length.min(2048)]);
                    let is_bare = head.starts_with("PUT /") && !head.contains("x-amz-checksum-");
                    let is_refused = is_bare || head.starts_with("POST /");
                    if is_refused || requests.write_all(&buffer[..length]).await.is_err() {
                        return;
                    }
                }
            };
            tokio::select! { () = forward => {}, _ = tokio::io::copy(&mut answers, &mut to_client) => {} }
        });
    }
}

pub async fn replicas_with_store_at(address: SocketAddr) -> Replicas {
    let replicas = replicas_that_name_a_store_at(address).await;
    replicas.adopt_store().await.success();
    replicas.wait_until_no_alarm().await;
    replicas
}

async fn replicas_that_name_a_store_at(address: SocketAddr) -> Replicas {
    let replicas = Replicas::start_with(settings(Some("none"))).await;
    let (keys, endpoint) = (replicas.dir().join("keys"), format!("http://{address}"));
    fs::write(&keys, keys_with(PASSWORD)).unwrap();
    let set = ["backup", "set-store", "s3://ledger/some/prefix"];
    let how = ["--endpoint", &endpoint, "--keys", text(&keys)];
    let set = run([&set[..], &how, &["--dir", text(replicas.dir())]].concat()).await;
    set.success();
    for replica in ALL {
        replicas.restart(replica).await.unwrap();
    }
    replicas
}

#[tokio::test]
async fn an_alarm_says_why_the_store_cannot_be_reached() {
    // Bound, so that nobody else takes the port, and not listening.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let replicas = replicas_that_name_a_store_at(closed.local_addr().unwrap()).await;
    replicas.alarm_with(ALL[0], "Connection refused").await;
    replicas.pay(1).await;
    replicas.finish().await;
}

#[tokio::test]
#[ignore = "needs `minio`, which .ci/run installs"]
async fn a_real_s3_server_that_is_strict_takes_backups_and_lets_old_ones_go() {
    let (_server, address, _dir) = start_minio().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let front = listener.local_addr().unwrap();
    let strict = tokio::spawn(be_strict(listener, address));
    let replicas = replicas_with_store_at(front).await;
    for _ in 0..10 {
        replicas.pay_and_back_up().await;
    }
    assert_eq!(replicas.status(ALL[0]).await.unwrap().alarm, None);
    replicas.kill_all();
    replicas.wipe(ALL[0]).unwrap();
    let listed = replicas.backup("restore", ALL[0], &["--backup", "1"]).await;
    listed.fails_with("no such backup");
    let listed = String::from_utf8(listed.0.stderr).unwrap();
    // Seven of each replica, and one more of each that was killed before it could delete.
    let kept = listed.split('[').nth(1).unwrap().split(',').count();
    assert!((21..=24).contains(&kept), "{listed}");
    strict.abort();
}

#[tokio::test]
#[ignore = "needs `minio`, which .ci/run installs"]
async fn a_real_s3_server_holds_old_blocks_and_backups_and_may_hang() {
    let (server, address, _dir) = start_minio().await;
    let pid = Pid::from_raw(server.id().unwrap() as i32).unwrap();
    let mut replicas = replicas_with_store_at(address).await;
    let mut paid = replicas.pay_and_age().await;

    kill_process(pid, Signal::STOP).unwrap();
    paid.extend(replicas.pay_often().await);
    replicas.alarm_with(ALL[0], "no answer in").await;
    // The check before each backup may have left the block in its cache, which nothing can refill now.
    replicas.restart(ALL[0]).await.unwrap();
    replicas.wait_ready(&ALL).await.unwrap();
    let (reader, block) = (replicas.only(ALL[0]), paid[0].1.height());
    let stuck = (0..20).map(|_| reader.block(block));
    let (stuck, meanwhile) = tokio::join!(join_all(stuck), replicas.pay_often());
    assert!(stuck.iter().all(Result::is_err));
    paid.extend(meanwhile);
    replicas.alarm_with(ALL[0], "no answer in").await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.start_node(ALL[0]);
    replicas.wait_ready(&ALL).await.unwrap();
    paid.push(replicas.pay(1).await);
    kill_process(pid, Signal::CONT).unwrap();
    replicas.assert_all_keep(&paid).await;

    let height = replicas.tip().await.height;
    replicas.wait_for_backup(ALL[1], height).await;
    replicas.restore_all(&[]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
#[ignore = "needs `minio`, which .ci/run installs"]
async fn a_real_s3_server_is_a_notary_that_shows_a_rollback_and_may_hang() {
    let (server, address, _dir) = start_minio().await;
    let pid = Pid::from_raw(server.id().unwrap() as i32).unwrap();
    let mut replicas = replicas_with_store_at(address).await;
    let signal = |it| move || kill_process(pid, it).unwrap();
    (replicas.assert_rides_out_the_notarys_outages(signal(Signal::STOP), signal(Signal::CONT)))
        .await;
    replicas.assert_the_first_order_keeps_a_name().await;
}

/// The step for a store's stolen keys in docs/security.md.
#[tokio::test]
#[ignore = "needs `minio`, which .ci/run installs"]
async fn a_real_s3_server_gets_new_keys_and_the_replicas_take_them_in_turn() {
    const NEW_PASSWORD: &str = "also-only-for-this-test";
    let (mut server, address, dir) = start_minio().await;
    let replicas = replicas_with_store_at(address).await;
    let mut paid = replicas.pay_and_age().await;
    server.kill().await.unwrap();
    let _server = serve_minio(dir.path(), address, NEW_PASSWORD);
    replicas.alarm_with(ALL[0], "403 Forbidden").await;
    for replica in ALL {
        let keys = replicas.folder_path(replica).join("secrets/store.toml");
        fs::write(keys, keys_with(NEW_PASSWORD)).unwrap();
        replicas.restart(replica).await.unwrap();
        paid.push(replicas.pay(1).await);
    }
    paid.push(replicas.pay_and_back_up().await);
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}

impl Replicas {
    /// The first payments of `accounts` accounts, each of which then pays in 30 more large blocks.
    async fn pay_in_turns(&self, accounts: usize) -> Vec<Paid> {
        let chains: Vec<_> = (0..accounts).map(|_| chained(self.draft(0), 31)).collect();
        let mut firsts = Vec::new();
        for turn in 0..31 {
            let own = chains.iter().map(|chain| chain[turn].clone());
            let block = own.flat_map(|own| [own, self.draft(30)]);
            let paid = self.commit(block.collect()).await;
            firsts.extend(paid.into_iter().step_by(2).filter(|_| turn == 0));
        }
        firsts
    }

    async fn restart_with(&self, checkpoint_blocks: i64, local_bytes: i64) {
        for replica in ALL {
            let mut folder = self.folder(replica).unwrap();
            folder.config.settings["checkpoint_blocks"] = checkpoint_blocks.into();
            folder.config.settings["store"]["local_bytes"] = local_bytes.into();
            folder.save_config().unwrap();
        }
        self.restart_all().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs `minio`, which .ci/run installs"]
async fn a_real_s3_server_gives_918_old_outcomes_while_a_replica_is_rebuilt() {
    const NEVER: i64 = 1_000_000;
    let (_server, address, _dir) = start_minio().await;
    let replicas = replicas_with_store_at(address).await;
    replicas.restart_with(NEVER, 1 << 30).await;
    let old = join_all((0..9).map(|_| replicas.pay_in_turns(102))).await;
    // Neighbours in the queue are not neighbours in the chain.
    let old: Vec<_> = (0..918).map(|it| &old[it % 9][it / 9]).collect();
    replicas.pass_blocks(40).await;
    let held = replicas.segments();
    replicas.restart_with(100, 0).await;
    for path in held {
        let is_gone = async || {
            replicas.pay(1).await;
            (!path.exists()).then_some(())
        };
        eventually("the blocks have left the disks", is_gone).await;
    }

    let far = Conditions {
        round_trip: Duration::from_millis(20),
        bytes_per_second: Some(12_500_000),
        ..Conditions::default()
    };
    let link = Proxy::to(&address.to_string(), far);
    let endpoint = format!("http://{}", link.address);
    replicas.edit_store_settings(|store| store["endpoint"] = endpoint.clone().into());
    let [asked, _, rebuilt] = ALL;
    replicas.kill_all();
    replicas.wipe(rebuilt).unwrap();
    replicas.restart_with(NEVER, 1 << 30).await;
    let missing = async || {
        let metrics = replicas.operator().metrics(rebuilt).await.unwrap();
        Reading::parse(&metrics).get("blocks_missing").unwrap()
    };
    assert!(missing().await > 0.0);

    let (reader, began) = (replicas.only(asked), Instant::now());
    let answers = old.iter().map(async |(intent, receipt)| {
        let outcome = timeout(PATIENCE, final_outcome(&reader, intent)).await;
        let is_it = |it: &Receipt| it.block.header == receipt.block.header;
        matches!(outcome, Ok(Outcome::Committed(it)) if is_it(&it))
    });
    let answered = join_all(answers).await.into_iter().filter(|it| *it).count();
    let (took, bytes, left) = (began.elapsed(), link.traffic().bytes(), missing().await);
    println!("{answered} answers in {took:?}, for {bytes} bytes, with {left} blocks to rebuild");
    assert_eq!(answered, old.len());
    replicas.pay(1).await;
}
