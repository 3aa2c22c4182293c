//! What proofs are bound to.

use std::time::Duration;

use tally_pool_link::{Cause, Command, Event, Job, Reference};

use crate::ledger::Ledger;
use crate::network::{Network, Wire, next, until};

#[tokio::test]
async fn a_job_that_waited_is_bound_to_the_block_at_which_its_work_starts() {
    let network = Network::new(1);
    let job = network.job(&Network::claim(&network.ledger, 1));
    let (_, mut events) = network.gateway.send(job.clone());
    assert!(matches!(next(&mut events).await, Event::Queued { .. }));
    for _ in 0..3 {
        network.until_height(network.ledger.close(&[]).height).await;
    }
    let _provers = network.provers(1, 1).await;
    let reference = network.end_of(job.intent, &mut events).await.unwrap();
    assert_eq!(reference, Reference::of(&network.ledger.tip()));
}

#[tokio::test]
async fn an_anchor_from_before_the_dispatcher_started_or_missed_blocks_gets_its_path() {
    let ledger = Ledger::new();
    let ancient = Network::claim(&ledger, 1);
    (0..100).for_each(|_| _ = ledger.close(&[]));
    let network = Network::over(ledger, 1);
    let mut provers = network.provers(1, 1).await;
    assert_eq!(
        network.ask(network.job(&ancient)).await.unwrap().height,
        101
    );

    provers.kill("node-0");
    until(async || network.gateway.outlook().slots == 0).await;
    let job = network.job(&Network::claim(&network.ledger, 2));
    let (_, mut events) = network.gateway.send(job.clone());
    assert!(matches!(next(&mut events).await, Event::Queued { .. }));
    (0..100).for_each(|_| _ = network.ledger.close(&[]));
    network.until_height(202).await;
    provers.start("node-1").unwrap();
    assert_eq!(
        network
            .end_of(job.intent, &mut events)
            .await
            .unwrap()
            .height,
        202
    );
}

#[tokio::test]
async fn an_anchor_that_never_comes_holds_its_job_only_until_its_time_runs_out() {
    let network = Network::new(1);
    let _provers = network.provers(1, 1).await;
    let job = Job {
        anchor_height: Some(u64::MAX),
        time_left: Duration::from_secs(1),
        ..network.job(&network.transaction(1))
    };
    assert_eq!(network.ask(job).await.unwrap_err().cause, Cause::OutOfTime);
}

#[tokio::test]
async fn the_pool_goes_on_proving_while_no_replica_answers() {
    let network = Network::new(2);
    let _provers = network.provers(2, 4).await;
    network
        .ledger_wires
        .iter()
        .for_each(|it| _ = it.send_replace(Wire::Dead));
    network.prove_all(0..24).await;
}

#[tokio::test]
async fn a_dispatcher_that_is_behind_the_chain_gets_no_job_until_it_has_caught_up() {
    let network = Network::new(2);
    let _provers = network.provers(2, 4).await;
    until(async || network.split().await == [1, 1]).await;
    network.ledger_wires[0].send_replace(Wire::Dead);
    tokio::task::yield_now().await;
    (0..100).for_each(|_| _ = network.ledger.close(&[]));
    network.gateway.link.send([Command::Tip { height: 100 }]);
    for number in 0..8 {
        let job = network.job(&network.transaction(number));
        assert_eq!(network.ask(job).await.unwrap().height, 100);
    }
    until(async || network.split().await == [0, 2]).await;
    network.ledger_wires[0].send_replace(Wire::Open);
    until(async || network.split().await == [1, 1]).await;
}

#[tokio::test]
async fn after_a_restore_no_proof_is_bound_to_a_lost_block() {
    let network = Network::new(1);
    let _provers = network.provers(1, 1).await;
    let kept = Network::claim(&network.ledger, 1);
    network.ledger.close(&[]);
    let lost = Network::claim(&network.ledger, 2);
    network.until_height(3).await;
    let job = network.job(&kept);
    assert_eq!(network.ask(job.clone()).await.unwrap().height, 3);

    let restored = network.ledger.restore(1);
    network.until_height(2).await;
    assert_eq!(network.ask(job).await.unwrap(), Reference::of(&restored));
    network.ledger.close(&[]);
    assert_eq!(
        network.ask(network.job(&lost)).await.unwrap_err().cause,
        Cause::BadWitness
    );
}
