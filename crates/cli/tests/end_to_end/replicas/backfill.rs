//! A rebuilt replica fetches old blocks over a bad link.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use super::{ALL, Replicas};
use crate::harness::eventually;

const BYTES_PER_SECOND: usize = 250_000;

/// Passes on what `server` sends slowly, and breaks each connection after `most_bytes`.
async fn bad_link(server: String, most_bytes: usize, carried: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let relay = move |mut client: TcpStream| {
        let (server, carried) = (server.clone(), carried.clone());
        async move {
            let mut server = TcpStream::connect(server).await?;
            let ((mut requests, mut to_client), (answers, mut to_server)) =
                (client.split(), server.split());
            let (mut answers, mut piece) = (answers.take(most_bytes as u64), [0; 8192]);
            let trickle = async {
                while let length @ 1.. = answers.read(&mut piece).await? {
                    to_client.write_all(&piece[..length]).await?;
                    carried.fetch_add(length, Relaxed);
                    sleep(Duration::from_secs(length as u64) / BYTES_PER_SECOND as u32).await;
                }
                io::Result::Ok(())
            };
            tokio::select! {
                ended = trickle => ended,
                ended = io::copy(&mut requests, &mut to_server) => ended.map(drop),
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client));
        }
    });
    address
}

/// Orders `batches` at once, of `notes` each, and has a wiped replica fetch them. Returns the bytes
/// that crossed its link for each byte of theirs.
async fn fetch_over_a_bad_link(batches: usize, notes: usize, most_bytes: usize) -> f64 {
    let replicas = Replicas::start().await;
    let intents = (0..batches).map(|_| replicas.encode(&replicas.draft(notes)));
    let intents: Vec<_> = intents.collect();
    futures::future::join_all(intents.chunks(1).map(|one| replicas.order(one))).await;
    replicas.pass_blocks(60).await;
    let [_, wiped, _] = replicas.roles().await;
    replicas.kill(wiped);
    replicas.wipe(wiped).unwrap();

    let (path, carried) = (
        replicas.folder_path(wiped).join("node.toml"),
        Arc::default(),
    );
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    for address in config["replicas"].as_array_mut().unwrap() {
        let server = address.as_str().unwrap().to_owned();
        *address = bad_link(server, most_bytes, Arc::clone(&carried))
            .await
            .into();
    }
    fs::write(&path, config.to_string()).unwrap();
    replicas.start(wiped).unwrap();

    let reader = replicas.only(wiped);
    eventually("it has block 1", async || reader.block(1).await.ok()).await;
    let carried = carried.load(Relaxed);
    let log = fs::read_to_string(replicas.log_path(wiped)).unwrap();
    assert!(log.contains("installed a peer's checkpoint"), "{log}");
    replicas.finish().await;
    let needed: usize = intents.iter().map(|intent| intent.bytes().len()).sum();
    carried as f64 / needed as f64
}

#[tokio::test]
async fn a_link_that_breaks_before_a_block_is_whole_still_brings_every_block() {
    fetch_over_a_bad_link(16, 400, 150_000).await;
}

#[tokio::test]
async fn a_slow_link_carries_each_old_block_about_once() {
    let cost = fetch_over_a_bad_link(14, 1000, usize::MAX).await;
    assert!(cost < 1.5, "{cost}");
}

/// A leader that was paused at this point once never answered again. No run has shown that since.
#[tokio::test]
async fn a_leader_that_is_paused_after_installing_a_checkpoint_answers_again() {
    let replicas = Replicas::start().await;
    let mut paid = vec![replicas.pay(1).await];
    // Far enough that the log no longer reaches back to genesis.
    replicas.pass_blocks(80).await;
    // A leader that stops hands over to the last of the replicas whose logs are longest.
    let rebuilt = ALL[2];
    replicas.kill(rebuilt);
    replicas.wipe(rebuilt).unwrap();
    replicas.start(rebuilt).unwrap();
    replicas.wait_ready(&[rebuilt]).await.unwrap();
    let log = fs::read_to_string(replicas.log_path(rebuilt)).unwrap();
    assert!(log.contains("installed a peer's checkpoint"), "{log}");
    let leads = async || {
        let leader = replicas.wait_for_leader().await.unwrap();
        if leader != rebuilt {
            replicas.restart(leader).await.unwrap();
        }
        (leader == rebuilt).then_some(())
    };
    eventually("it leads", leads).await;

    replicas.pause(rebuilt).unwrap();
    paid.push(replicas.pay(1).await);
    replicas.resume(rebuilt).unwrap();
    replicas.assert_keeps(rebuilt, &paid).await;
    replicas.finish().await;
}
