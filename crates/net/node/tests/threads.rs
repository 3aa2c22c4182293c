//! The home thread lasts as long as its process, so this file has one test.

use std::{thread, time::Duration};

use tally_node::threads;
use tokio::{
    sync::{mpsc, oneshot},
    task::yield_now,
    time::{sleep, timeout},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_leaves_home_while_it_is_crowded_comes_back_and_can_be_stopped_while_away() {
    threads::start(Duration::from_millis(4)).unwrap();
    let (ask, mut asked) = mpsc::channel::<oneshot::Sender<bool>>(1);
    let task = threads::home().spawn(threads::movable(Box::pin(async move {
        while let Some(answer) = asked.recv().await {
            _ = answer.send(thread::current().name() == Some("home"));
        }
    })));
    let until_at_home = async |wanted: bool| {
        loop {
            let (answer, answered) = oneshot::channel();
            ask.send(answer).await.unwrap();
            if answered.await.unwrap() == wanted {
                return;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let crowd = || {
        threads::home().spawn(async {
            loop {
                yield_now().await;
            }
        })
    };
    let story = async {
        until_at_home(true).await;
        let hog = crowd();
        until_at_home(false).await;
        hog.abort();
        until_at_home(true).await;
        let hog = crowd();
        until_at_home(false).await;
        task.abort();
        ask.closed().await;
        hog.abort();
    };
    timeout(Duration::from_secs(60), story).await.unwrap();
}
