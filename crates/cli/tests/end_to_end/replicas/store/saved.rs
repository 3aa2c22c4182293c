//! Backups of a stopped replica, in a folder.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf, process::Command};

use super::{ALL, Replicas, files_under, flip_bits, objects, settings};
use crate::harness::{Ran, TALLY, run, text};

/// The number in "Saved backup N: ...".
pub fn number(saved: &str) -> String {
    saved.split([' ', ':']).nth(2).unwrap().to_owned()
}

#[tokio::test]
async fn a_save_takes_no_buckets_address_for_a_folder() {
    let replicas = Replicas::start().await;
    replicas.stop(ALL[0]).await.unwrap();
    let mut save = Command::new(TALLY);
    save.args([
        "backup",
        "save",
        "--dir",
        ".",
        "--store",
        "s3://vault/tally",
    ]);
    let saved = save.current_dir(replicas.folder_path(ALL[0])).output();
    Ran(saved.unwrap()).fails_with("--store takes a folder");
}

#[tokio::test]
async fn backups_share_what_is_unchanged_and_only_the_newest_are_kept() {
    let replicas = Replicas::start_with(settings(Some("none"))).await;
    let (dir, file) = (
        replicas.dir().join("saved"),
        replicas.data(ALL[0]).join("extra"),
    );
    let store = ["--store", text(&dir)];
    let save = async |more: &[&str]| {
        replicas
            .backup("save", ALL[0], &[&store, more].concat())
            .await
    };
    let contents: Vec<u8> = (0..(16 << 20) + 300).map(|i| (i % 251) as u8).collect();
    fs::write(&file, &contents[..16 << 20]).unwrap();
    fs::create_dir(file.with_file_name("empty")).unwrap();
    save(&[]).await.fails_with("stop the replica");
    save(&["--warm-up"]).await.success();
    let check = async || run([&["backup", "check"], &store[..]].concat()).await;
    check().await.fails_with("holds no backups");

    let mut numbers = Vec::new();
    for tail in [100, 200, 300] {
        replicas.pass_blocks(3).await;
        replicas.stop(ALL[0]).await.unwrap();
        fs::write(&file, &contents[..(16 << 20) + tail]).unwrap();
        let saved = save(&["--keep", "2"]).await.success();
        assert!(saved.contains("of which 0."), "{saved}");
        numbers.push(number(&saved));
        replicas.start_node(ALL[0]);
        replicas.wait_ready(&ALL).await.unwrap();
    }
    assert_eq!(check().await.success().matches("is whole").count(), 2);
    let sizes = objects(&dir, "pieces")
        .into_iter()
        .map(|it| fs::read(it).unwrap());
    assert!(
        !sizes
            .into_iter()
            .any(|it| it == contents[16 << 20..][..100])
    );

    replicas.kill(ALL[1]);
    let restore = async |number: &str| {
        replicas.wipe(ALL[1]).unwrap();
        let chosen = [&store[..], &["--backup", number]].concat();
        replicas.backup("restore", ALL[1], &chosen).await
    };
    restore(&numbers[0]).await.fails_with("no such backup");
    for (number, tail) in numbers[1..].iter().zip([200, 300]) {
        restore(number).await.success();
        let restored = fs::read(replicas.data(ALL[1]).join("extra")).unwrap();
        assert!(restored == contents[..(16 << 20) + tail]);
        assert!(replicas.data(ALL[1]).join("empty").is_dir());
    }

    let piece = objects(&dir, "pieces")
        .into_iter()
        .max_by_key(|it| it.metadata().unwrap().len());
    let piece = piece.unwrap();
    flip_bits(&piece);
    check().await.fails_with("is damaged");
    restore(&numbers[2]).await.fails_with("is damaged");
    assert_eq!(fs::read_dir(replicas.data(ALL[1])).unwrap().count(), 0);
    fs::remove_file(piece).unwrap();
    replicas.stop(ALL[0]).await.unwrap();
    save(&[]).await.success();
    restore(&numbers[2]).await.success();

    let other = tempfile::tempdir().unwrap();
    let init = [
        "init",
        "--work-rounds",
        "1",
        "--replicas",
        "a,b,c",
        "--gateways",
        "a",
    ];
    let hosts = [
        "--dispatchers",
        "a",
        "--provers",
        "a",
        "--dir",
        text(other.path()),
    ];
    run([&init[..], &hosts].concat()).await.success();
    let stranger = other.path().join("replica-0");
    for action in ["save", "restore"] {
        let args = [&["backup", action, "--dir", text(&stranger)], &store[..]].concat();
        run(args).await.fails_with("another network");
    }
}

#[tokio::test]
async fn a_saved_backup_holds_the_blocks_that_had_left_the_disk_and_fills_a_mounted_one() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let (paid, dir) = (replicas.pay_and_age().await, replicas.dir().join("saved"));
    let store = ["--store", text(&dir)];
    replicas.stop_all().await.unwrap();
    replicas.backup("save", ALL[0], &store).await.success();
    for replica in ALL {
        fs::remove_dir_all(replicas.folder_path(replica).join("object-store")).unwrap();
        replicas.wipe(replica).unwrap();
    }
    run([&["backup", "check"], &store[..]].concat())
        .await
        .success();

    // A mount point cannot be replaced, and holds this folder. A restore into it was killed.
    let data = replicas.data(ALL[0]);
    fs::create_dir_all(data.join("lost+found")).unwrap();
    for name in ["restoring", "half"] {
        fs::write(data.join(name), []).unwrap();
    }
    let refused = run(["replica", "--dir", text(&replicas.folder_path(ALL[0]))]).await;
    refused.fails_with("did not finish");
    let inode = data.metadata().unwrap().ino();
    for replica in ALL {
        replicas.backup("restore", replica, &store).await.success();
    }
    assert_eq!(data.metadata().unwrap().ino(), inode);
    assert!(!files_under(&data).contains(&data.join("half")));
    fs::remove_dir_all(&dir).unwrap();
    replicas.resume_restored().await;
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}

/// A small disk in memory.
struct Mount(PathBuf);

impl Mount {
    fn on(folder: PathBuf) -> Self {
        fs::create_dir_all(&folder).unwrap();
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", "size=256m", "tmpfs", text(&folder)]);
        assert!(mount.status().unwrap().success());
        Self(folder)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[tokio::test]
#[ignore = "needs the right to mount"]
async fn a_real_mount_takes_a_restore_from_either_kind_of_backup() {
    let store = tempfile::tempdir().unwrap();
    let replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let (mut paid, dir) = (replicas.pay_and_age().await, replicas.dir().join("saved"));
    let saved = ["--store", text(&dir)];
    replicas.stop(ALL[0]).await.unwrap();
    replicas.backup("save", ALL[0], &saved).await.success();
    let mut mounts = Vec::new();
    for (replica, from) in [(ALL[0], &saved[..]), (ALL[1], &[])] {
        replicas.kill(replica);
        replicas.wipe(replica).unwrap();
        mounts.push(Mount::on(replicas.data(replica)));
        replicas.backup("restore", replica, from).await.success();
        replicas.start_node(replica);
        replicas.wait_ready(&ALL).await.unwrap();
        paid.push(replicas.pay(1).await);
        replicas.assert_keeps(replica, &paid).await;
    }
    replicas.kill_all();
}
