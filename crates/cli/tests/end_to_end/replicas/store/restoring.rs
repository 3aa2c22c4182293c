//! Stores and restores on the machines and links that operators really have.

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use tally_history::{Settings, Store};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::sleep,
};

use super::{ALL, Replicas, files_under, objects, settings};
use crate::{
    harness::text,
    replicas::{faults::Faults, rollbacks::Snapshot},
};

#[tokio::test]
async fn the_notary_works_in_a_folder_that_has_no_hard_links() {
    let (faults, replicas) = (Faults::new().await, Replicas::start().await);
    replicas.kill_all();
    let _running = ALL.map(|replica| {
        let mut command = faults.command(&replicas, replica);
        command.env("NO_LINKS_IN", "/notary/").spawn().unwrap()
    });
    replicas.pay(1).await;
    replicas.notarize_the_tip().await;
    replicas.wait_until_no_alarm().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_goes_on_for_as_long_as_its_bytes_come() {
    const SECONDS: usize = 12;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = Settings {
        location: Some("s3://bucket".into()),
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        ..Settings::default()
    };
    tokio::spawn(async move {
        let (mut link, _) = listener.accept().await.unwrap();
        _ = link.read(&mut [0; 4096]).await.unwrap();
        let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {SECONDS}\r\n\r\n");
        link.write_all(head.as_bytes()).await.unwrap();
        for _ in 0..SECONDS {
            sleep(Duration::from_secs(1)).await;
            link.write_all(&[7]).await.unwrap();
        }
    });
    let network = tally_protocol::testing::TestNetwork::default()
        .genesis
        .network();
    let keys = "access_key_id = 'a'\nsecret_access_key = 'b'";
    let store = Store::in_bucket(&settings, keys, network).unwrap();
    let got = tokio::task::spawn_blocking(move || store.get_sound("piece", Some));
    assert_eq!(got.await.unwrap().unwrap().unwrap(), [7; SECONDS][..]);
}

#[tokio::test]
async fn what_root_restores_belongs_to_the_owner_of_the_replicas_folder() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_and_back_up().await;
    replicas.kill_all();
    replicas.wipe(ALL[0]).unwrap();
    // Only root can give a folder away. Any other user must stay the owner.
    let folder = replicas.folder_path(ALL[0]);
    _ = std::os::unix::fs::chown(&folder, Some(7400), Some(7400));
    replicas.backup("restore", ALL[0], &[]).await.success();
    let owner_of = |path: &std::path::Path| fs::metadata(path).unwrap().uid();
    for file in files_under(&replicas.data(ALL[0])) {
        let owners = [&file, file.parent().unwrap()].map(owner_of);
        assert_eq!(owners, [owner_of(&folder); 2], "{file:?}");
    }
}

#[tokio::test]
async fn saving_a_replica_that_waits_behind_the_notary_deletes_no_backup() {
    let (replicas, saved) = (Replicas::start().await, tempfile::tempdir().unwrap());
    let keeping_one = ["--store", text(saved.path()), "--keep", "1"];
    let save = async || {
        replicas.stop(ALL[0]).await.unwrap();
        (replicas.backup("save", ALL[0], &keeping_one).await).success();
        objects(saved.path(), "backups").len()
    };
    replicas.pay_and_back_up().await;
    assert_eq!(save().await, 1);
    replicas.restart_all().await;
    replicas.pay_and_back_up().await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pass_blocks(10).await;
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    earlier.roll_back("");
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.alarm_with(ALL[0], "tally backup resume").await;
    assert_eq!(save().await, 2);
}
