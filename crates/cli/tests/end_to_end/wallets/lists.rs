//! `pay_many` pays all or none.

use std::{sync::mpsc, time::Duration};

use futures::{future::join_all, poll};
use tally_kernel::Address;
use tally_protocol::{MAX_NOTES, SealingKey};
use tally_wallet::{Action, Error, Key, OpenWallet, Options, Payment, Status, Terms};

use super::{Person, Town};
use crate::harness::eventually;

fn order(key: &str, to: &Person, amount: u64) -> (Key, Action) {
    let payment = Payment::new(to.address.parse().unwrap(), amount);
    (key.parse().unwrap(), Action::Pay(payment))
}

#[tokio::test]
async fn lists_that_overlap_do_not_count_the_same_money() {
    let (town, issuer) = Town::start().await;
    let wallet = town.funded(&issuer, "ann", 100).await.open().await;
    let list = |n| Vec::from_iter(["a", "b"].map(|it| order(&format!("{it}{n}"), &issuer, 30)));
    let mut lists = Box::pin(join_all((0..8).map(|n| wallet.order_all(list(n)))));
    // The wallet is held while the callers move, so it gets all their jobs in one round.
    let answers = loop {
        let ((release, held), (holds, is_held)) = (mpsc::channel::<()>(), mpsc::channel());
        let mut hold = Box::pin(wallet.read(move |_| Ok((holds.send(()), held.recv()))));
        assert!(poll!(&mut hold).is_pending());
        is_held.recv().unwrap();
        let polled = poll!(&mut lists);
        drop(release);
        match polled {
            std::task::Poll::Ready(answers) => break answers,
            _ => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    };
    let refusals = Vec::from_iter(answers.into_iter().filter_map(Result::err));
    let is_short = |it: &Error| matches!(it, Error::Short { .. });
    assert!(
        refusals.len() == 7 && refusals.iter().all(is_short),
        "{refusals:?}"
    );
    assert_eq!(wallet.sync().await.unwrap().balance, 40);
    town.network.finish().await;
}

#[tokio::test]
async fn no_list_is_begun_while_one_of_its_payments_may_fail_alone() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 100).await,
        town.person("shop").await,
    );
    let [goods, delivery] = [("goods", 30), ("delivery", 7)].map(|it| order(it.0, &shop, it.1));
    town.stop_proving();
    let hasty = Options {
        give_up_after: Duration::ZERO,
        patience: Duration::from_secs(1),
        ..Options::default()
    };
    let wallet = OpenWallet::open(&ann.file, hasty).await.unwrap();
    let paid = wallet.order(goods.0.clone(), goods.1.clone()).await;
    assert_eq!(paid.unwrap_err().code(), "unknown");
    wallet.close().await;
    town.drop_jobs().await;

    let wallet = ann.open().await;
    let list = wallet.order_all(vec![goods, delivery.clone()]);
    let (refused, ()) = tokio::join!(list, town.start_proving());
    assert_eq!(refused.unwrap_err().code(), "invalid");

    let weak = Address {
        sealing_key: SealingKey([0; 32]),
        ..shop.address.parse().unwrap()
    };
    let unsealable = ("weak".parse().unwrap(), Action::Pay(Payment::new(weak, 1)));
    let refused = wallet.order_all(vec![delivery, unsealable]).await;
    assert_eq!(refused.unwrap_err().code(), "invalid");
    assert_eq!(shop.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_list_is_checked_again_when_the_network_has_lost_its_money() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 40).await,
        town.person("shop").await,
    );
    town.back_up().await;
    issuer.pay(&ann, 60, &[]).await;
    ann.json(&["claim"]).await;
    town.stop_proving();
    let patient = Options {
        patience: Duration::from_secs(120),
        ..Options::default()
    };
    let wallet = OpenWallet::open(&ann.file, patient).await.unwrap();
    let loss = async {
        let is_saved = async || (ann.count_sent(Status::Pending) > 0).then_some(());
        eventually("the list is saved", is_saved).await;
        town.lose_every_disk().await;
    };
    let list = wallet.order_all(vec![order("a", &shop, 30), order("b", &shop, 30)]);
    let (refused, ()) = tokio::join!(list, loss);
    assert!(matches!(refused, Err(Error::Short { .. })), "{refused:?}");
    assert_eq!(shop.money().await, [0, 0, 0]);
}

#[tokio::test]
async fn a_list_takes_in_no_unfinished_payment_and_keeps_its_money_from_a_later_call() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 100).await;
    let orders = [("goods", 30), ("delivery", 40), ("tip", 10), ("lunch", 60)];
    let [goods, delivery, tip, lunch] = orders.map(|it| order(it.0, &issuer, it.1));
    town.stop_proving();
    let patient = Options {
        patience: Duration::from_secs(120),
        ..Options::default()
    };
    let wallet = OpenWallet::open(&ann.file, patient).await.unwrap();
    wallet
        .place(vec![goods.clone()], Terms::default())
        .await
        .unwrap();
    let mixed = wallet.order_all(vec![goods, delivery.clone()]).await;
    assert!(
        mixed
            .unwrap_err()
            .to_string()
            .contains("\"goods\" is under way")
    );
    let later = async {
        let is_kept = async || (wallet.balance().await.unwrap().set_aside == 80).then_some(());
        eventually("the list's money is set aside", is_kept).await;
        tokio::join!(wallet.order(lunch.0, lunch.1), town.start_proving()).0
    };
    let list = || wallet.order_all(vec![delivery.clone(), tip.clone()]);
    let (first, repeat, later) = tokio::join!(list(), list(), later);
    let commits = [first.unwrap(), repeat.unwrap()].concat();
    assert!(
        commits
            .iter()
            .all(|it| it.transaction == commits[0].transaction)
    );
    assert_eq!(later.unwrap_err().code(), "overdraft");
    town.network.finish().await;
}

#[tokio::test]
async fn a_list_that_no_transaction_holds_is_refused() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let mut list = Vec::from_iter((0..=MAX_NOTES).map(|n| order(&n.to_string(), &shop, 1)));
    let wallet = issuer.open().await;
    let refused = wallet.order_all(list.clone()).await;
    assert_eq!(refused.unwrap_err().code(), "invalid");
    list.pop();
    let commits = wallet.order_all(list).await.unwrap();
    assert!(
        commits
            .iter()
            .all(|it| !it.repeat && it.nonce == commits[0].nonce)
    );
    town.network.finish().await;
}

#[tokio::test]
async fn a_list_that_is_resumed_is_checked_again() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 100).await,
        town.person("shop").await,
    );
    let tablet = town.restore("tablet", &ann).await;
    town.stop_proving();
    let list = vec![order("a", &shop, 30), order("b", &shop, 30)];
    let wallet = ann.open().await;
    let is_saved = async || (ann.count_sent(Status::Pending) == 2).then_some(());
    tokio::select! {
        early = wallet.order_all(list.clone()) => panic!("{early:?}"),
        () = eventually("the list is saved", is_saved) => wallet.close().await,
    }
    town.drop_jobs().await;
    town.start_proving().await;
    tablet.pay(&issuer, 60, &[]).await;
    let refused = ann.open().await.order_all(list).await;
    assert!(matches!(refused, Err(Error::Short { .. })), "{refused:?}");
    assert_eq!(shop.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_list_that_is_paid_in_part_is_not_failed_by_its_give_up_time() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 100).await;
    ann.pay(&issuer, 30, &["--key", "a"]).await;
    let list = vec![order("a", &issuer, 30), order("b", &issuer, 30)];
    let hasty = Options {
        give_up_after: Duration::ZERO,
        ..Options::default()
    };
    let wallet = OpenWallet::open(&ann.file, hasty).await.unwrap();
    let late = wallet.order_all(list.clone()).await;
    assert_eq!(late.unwrap_err().code(), "unknown");
    wallet.close().await;
    let paid = ann.open().await.order_all(list).await.unwrap();
    assert!(paid[0].repeat && !paid[1].repeat);
    town.network.finish().await;
}
