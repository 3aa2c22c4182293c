//! Long histories: links from block to block, and what reading them costs others.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tally_api::{Call, NotesPage, TransactionsPage};
use tally_cluster::Reading;
use tally_protocol::{IntentFields, NeverReason, Outcome};

use super::{Paid, Replicas, ask, final_outcome, notes_call, reads::chained};
use crate::harness::{eventually, never};

fn history_up_to((intent, receipt): &Paid) -> Call {
    Call::Transactions {
        account: intent.account(),
        block: receipt.height(),
        from_nonce: 0,
    }
}

#[tokio::test]
async fn a_rebuilt_replica_gives_a_whole_history_in_one_call_and_every_first_receipt() {
    let replicas = Replicas::start().await;
    let mut paid = Vec::new();
    for (part, together) in chained(replicas.draft(0), 100).chunks(9).enumerate() {
        paid.extend(replicas.commit(together.to_vec()).await);
        // Further than a search without links goes.
        replicas.pass_blocks(if part == 3 { 130 } else { 0 }).await;
    }
    replicas.pass_blocks(60).await;
    let [_, rebuilt, _] = replicas.roles().await;
    replicas.kill(rebuilt);
    replicas.wipe(rebuilt).unwrap();
    replicas.start(rebuilt).unwrap();
    replicas.assert_keeps(rebuilt, &paid).await;

    let reader = replicas.only(rebuilt);
    let page: TransactionsPage = ask(&reader, history_up_to(&paid[99])).await;
    let found = page.transactions.iter().map(|it| &it.intent);
    assert!(found.eq(paid.iter().map(|(intent, _)| intent.bytes())));
    assert_eq!((page.more, page.earlier_block), (false, None));
    let (account, block) = (paid[0].0.account(), paid[99].1.height());
    let from_nonce = 37;
    let page: TransactionsPage = ask(
        &reader,
        Call::Transactions {
            account,
            block,
            from_nonce,
        },
    )
    .await;
    assert_eq!(page.transactions[0].intent, paid[36].0.bytes());
    assert_eq!(page.earlier_block, Some(paid[35].1.height()));

    let rival = replicas.encode(&IntentFields {
        record: vec![1],
        ..paid[4].0.to_fields()
    });
    assert_eq!(
        never(&final_outcome(&reader, &rival).await),
        Some(NeverReason::NonceTaken)
    );
    replicas.finish().await;
}

#[tokio::test]
async fn cheap_reads_pass_a_flood_of_costly_ones_and_abandoned_ones_are_not_done() {
    const FLOOD: usize = 900;
    let replicas = Replicas::start().await;
    let long = replicas.commit(chained(replicas.draft(1), 1000)).await;
    let short = replicas.pay(1).await;
    let [_, replica, _] = replicas.roles().await;
    replicas
        .assert_keeps(replica, std::slice::from_ref(&short))
        .await;

    let (reader, answered) = (replicas.only(replica), Arc::new(AtomicUsize::new(0)));
    let send = |_| {
        let (call, answered) = (history_up_to(&long[999]).at_least(0), answered.clone());
        (reader.client()).send(call.into(), move |_| _ = answered.fetch_add(1, Relaxed))
    };
    let flood: Vec<_> = (0..FLOOD).map(send).collect();
    let page: TransactionsPage = ask(&reader, history_up_to(&short)).await;
    assert_eq!(page.transactions.len(), 1);
    let _: NotesPage = ask(&reader, notes_call(1000, 1, 0)).await;
    assert!(matches!(
        final_outcome(&reader, &long[990].0).await,
        Outcome::Committed(_)
    ));
    assert!(answered.load(Relaxed) < FLOOD / 4);

    flood.into_iter().for_each(|sent| sent.cancel());
    let dropped = async || {
        let metrics = replicas.operator().metrics(replica).await.ok()?;
        (Reading::parse(&metrics).get("reads_abandoned_total")? > FLOOD as f64 / 2.0).then_some(())
    };
    eventually("the replica drops them", dropped).await;
    replicas.finish().await;
}
