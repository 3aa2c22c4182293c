//! Damage in what a data folder remembers of its store.

use std::{fs, path::Path};

use super::{ALL, Replicas, settings};
use crate::harness::{eventually, text};

/// Another hex digit takes its place.
fn change_digit(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] = if bytes[at] == b'0' { b'1' } else { b'0' };
    fs::write(path, bytes).unwrap();
}

/// Reading its start fails as a bad sector does.
fn make_unreadable(path: &Path) {
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

#[tokio::test]
async fn a_damaged_mark_or_list_of_segments_stops_no_start_and_no_backup() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let mut paid = replicas.pay_and_age().await;
    paid.push(replicas.pay_and_back_up().await);
    replicas.stop_all().await.unwrap();
    let [marks, lists] =
        ["store-mark", "store-segments"].map(|name| ALL.map(|it| replicas.data(it).join(name)));
    let whole = marks.each_ref().map(|it| fs::read(it).unwrap());
    change_digit(&marks[0], 5);
    change_digit(&lists[0], 12);
    make_unreadable(&marks[1]);
    make_unreadable(&lists[1]);
    fs::write(&marks[2], [0; 32]).unwrap();
    fs::write(&lists[2], []).unwrap();

    let saved = ALL.map(|it| replicas.dir().join(format!("saved-{it}")));
    for (replica, folder) in ALL.into_iter().zip(&saved) {
        let store = ["--store", text(folder)];
        replicas.backup("save", replica, &store).await.success();
        replicas.start_node(replica);
    }
    replicas.wait_ready(&ALL).await.unwrap();
    replicas.pay_and_back_up().await;
    assert_eq!(marks.map(|it| fs::read(it).unwrap()), whole);

    replicas.kill_all();
    for (replica, folder) in ALL.into_iter().zip(&saved) {
        replicas.wipe(replica).unwrap();
        fs::remove_dir_all(replicas.folder_path(replica).join("object-store")).unwrap();
        let store = ["--store", text(folder)];
        replicas.backup("restore", replica, &store).await.success();
    }
    replicas.resume_restored().await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn the_chart_keeps_the_notes_that_a_replica_writes_beside_its_data() {
    let pod = include_str!("../../../../../../ops/helm/tally/templates/_pod.tpl");
    let kept = pod
        .split_once("for name in ")
        .unwrap()
        .1
        .split_once(';')
        .unwrap()
        .0;
    let replicas = Replicas::start().await;
    for name in ["object-store", "chain-clock"] {
        let path = replicas.folder_path(ALL[0]).join(name);
        eventually("the replica writes it", async || {
            path.exists().then_some(())
        })
        .await;
        assert!(
            kept.split(' ').any(|it| it == name),
            "{name} is not in {kept}"
        );
    }
}
