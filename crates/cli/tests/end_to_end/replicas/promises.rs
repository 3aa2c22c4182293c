use std::time::Duration;

use tally_api::{Call, Cause};
use tally_protocol::{Hash, IntentFields, Outcome, SignedHeader};
use tokio::time::{sleep, timeout};

use super::watches::{Watch, header_of};
use super::{ALL, INTERVAL_MS, Replicas, final_outcome, notes_call};
use crate::harness::{eventually, outcome_of};

#[tokio::test]
async fn nothing_is_answered_before_a_majority_has_it_and_a_late_majority_reverts_nothing() {
    let replicas = Replicas::start().await;
    let mut paid = vec![replicas.pay(1).await];
    let [leader, followers @ ..] = replicas.roles().await;
    let (service, alone) = (replicas.service(leader), replicas.only(leader));
    let intent = replicas.encode(&replicas.draft(1));
    let mut feed = Watch::open(&replicas, leader, None, &[intent.account()])
        .await
        .slices;
    let entry = replicas.batch(&replicas.tip().await, std::slice::from_ref(&intent));

    followers.iter().for_each(|f| replicas.pause(*f).unwrap());
    let ordering = crate::offering::offer(service, entry);
    let ordered = timeout(Duration::from_secs(3), ordering);
    let cut_off = async || match alone.client().ask(outcome_of(&intent).at_least(0)).await {
        Ok(Outcome::Pending { .. }) => None,
        Ok(outcome) => panic!("one replica answered {outcome:?}"),
        Err(refusal) => Some(refusal.cause()),
    };
    // The leader is asked while it still serves, and not only once it knows that it is cut off.
    let (ordered, cause) = tokio::join!(ordered, eventually("it stops answering", cut_off));
    assert!(!matches!(ordered, Ok(Ok(_))), "one replica is no majority");
    assert_eq!(cause, Cause::Unavailable);
    while let Ok(Ok(Some(slice))) = timeout(Duration::from_millis(300), feed.message()).await {
        let cut = slice.block.unwrap();
        assert!(cut.accepted.is_empty());
        assert!(header_of(&replicas, &cut).signed().attestations.len() >= 2);
    }

    followers.iter().for_each(|f| replicas.resume(*f).unwrap());
    replicas.order(std::slice::from_ref(&intent)).await;
    let Outcome::Committed(receipt) = final_outcome(&replicas.reader, &intent).await else {
        panic!("no block was made in the meantime, so it cannot have expired");
    };
    paid.push((intent, *receipt));
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
    replicas.finish().await;
}

#[tokio::test]
async fn two_replicas_that_lack_a_commit_wait_for_the_one_that_holds_it() {
    let replicas = Replicas::start().await;
    let [holder, forgetful, absent] = replicas.roles().await;
    replicas.kill(absent);
    let paid = replicas.pay(1).await;
    replicas.pause(holder).unwrap();
    replicas.kill(forgetful);
    replicas.wipe(forgetful).unwrap();
    let others = [forgetful, absent];
    others.iter().for_each(|it| replicas.start(*it).unwrap());

    // Long enough for several elections.
    for _ in 0..60 {
        for replica in others {
            let status = eventually("it is up", async || replicas.status(replica).await.ok());
            assert!(!status.await.ready, "{replica} serves without the commit");
        }
        sleep(Duration::from_millis(50)).await;
    }
    replicas.resume(holder).unwrap();
    for replica in ALL {
        replicas
            .assert_keeps(replica, std::slice::from_ref(&paid))
            .await;
    }
    replicas.finish().await;
}

/// Both have the next nonce, a reference block within the 60 and a proof that holds.
#[tokio::test]
async fn a_made_up_old_state_and_a_passed_deadline_commit_nothing() {
    let replicas = Replicas::start().await;
    let tip = replicas.tip().await;
    let made_up = replicas.encode(&IntentFields {
        old_commitment: Hash([9; 32]),
        ..replicas.draft(1)
    });
    let late = replicas.encode(&IntentFields {
        deadline: tip.clock_ms,
        ..replicas.draft(1)
    });
    replicas.pass_blocks(1).await;
    let refused = [made_up, late];
    replicas.order(&refused).await;
    // Its receipt shows that the two before it have been judged.
    let (_, receipt) = replicas.pay(1).await;
    for intent in refused {
        let read = async || {
            let (tip, account) = replicas.reader.account(intent.account()).await.ok()?;
            (tip.height >= receipt.height()).then_some(account)
        };
        assert_eq!(eventually("a replica answers", read).await, None);
    }
    replicas.finish().await;
}

#[tokio::test]
async fn moving_to_an_older_replica_never_shows_an_older_state() {
    let replicas = Replicas::start().await;
    let [_, lagging, _] = replicas.roles().await;
    // A bare link checks nothing, so what it returns is what the replica said.
    let link = &replicas.reader.client().links()[lagging.index as usize];
    let assert_not_older = async |call: Call, seen: u64| match link.call(call.at_least(seen)).await
    {
        Ok(response) => assert!(response.height >= seen, "{response:?} is before {seen}"),
        Err(refusal) => assert!(refusal.cause().is_local_to_server(), "{refusal}"),
    };
    for ahead in [1, 2, 9, 1000, u64::MAX] {
        link.wait_until_up().await;
        let seen = replicas.tip().await.height.saturating_add(ahead);
        let calls = [Call::TIP, notes_call(0, 1, 0), Call::Nullifiers(Vec::new())];
        futures::future::join_all(calls.map(|call| assert_not_older(call, seen))).await;
    }
    for _ in 0..3 {
        replicas.pause(lagging).unwrap();
        let (intent, receipt) = replicas.pay(1).await;
        let read = assert_not_older(Call::Account(intent.account()), receipt.height());
        tokio::join!(read, async { replicas.resume(lagging).unwrap() });
    }
    replicas.finish().await;
}

#[tokio::test]
async fn blocks_are_never_closer_than_the_interval_across_stalls_and_leaders() {
    let replicas = Replicas::start().await;
    let [leader, followers @ ..] = replicas.roles().await;
    followers.iter().for_each(|f| replicas.pause(*f).unwrap());
    sleep(Duration::from_millis(400)).await;
    followers.iter().for_each(|f| replicas.resume(*f).unwrap());
    replicas.pass_blocks(5).await;
    replicas.restart(leader).await.unwrap();
    for _ in 0..3 {
        let [leader, ..] = replicas.roles().await;
        replicas.restart(leader).await.unwrap();
        replicas.pass_blocks(2).await;
    }

    let mut times = Vec::new();
    for height in 1..=replicas.tip().await.height {
        let block = Some(height);
        let signed: SignedHeader = super::ask(&replicas.reader, Call::Header { block }).await;
        times.push(signed.header.time_ms);
    }
    let spaced = |a: &u64, b: &u64| a + u64::from(INTERVAL_MS) <= *b;
    assert!(times.is_sorted_by(spaced), "{times:?}");
    replicas.finish().await;
}
