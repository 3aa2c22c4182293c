//! The home thread lasts as long as its process, so this file has one test.
#![cfg(target_os = "linux")]

use std::time::Duration;

use rustix::process::getpriority_process;
use tally_node::threads;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_doors_give_way_once_however_often_they_are_told_and_no_other_thread_does() {
    let niceness = async || getpriority_process(None).unwrap();
    let usual = niceness().await;
    threads::start(Duration::from_millis(4)).unwrap();
    for _ in 0..2 {
        threads::give_way_at_doors().unwrap();
        let at_door = threads::host_of(0).spawn(niceness()).await.unwrap();
        assert_eq!(at_door, (usual + 10).min(19));
    }
    assert_eq!(niceness().await, usual);
    assert_eq!(threads::others().spawn(niceness()).await.unwrap(), usual);
}
