use std::time::{Duration, Instant};

use tally_gateway::waiting::{Arrival, Waiting};
use tally_protocol::{
    AccountId, Hash, Intent, PublicKey,
    testing::{TestNetwork, opening_fields},
};

const KEY: PublicKey = PublicKey([1; 32]);

fn intent(account: u8) -> Intent {
    let genesis = TestNetwork::default().genesis;
    opening_fields(AccountId([account; 32]), &genesis.header())
        .encode(&genesis.network())
        .unwrap()
}

#[test]
fn copies_are_ordered_once_and_all_answered() {
    let (mut waiting, now, paid) = (Waiting::default(), Instant::now(), intent(1));
    assert_eq!(waiting.arrive(now, &paid, KEY, "first"), Arrival::First);
    assert_eq!(waiting.arrive(now, &paid, KEY, "copy"), Arrival::Joined);
    assert_eq!(waiting.join(paid.id(), "job"), Ok(()));
    let (index, sent) = waiting
        .take_accepted(1, &[Hash::ZERO, paid.id().into()])
        .pop()
        .unwrap();
    assert_eq!(
        (index, sent.into_waiters().collect()),
        (1, vec!["first", "copy", "job"])
    );
    assert_eq!(waiting.join(paid.id(), "late"), Err("late"));
}

#[test]
fn a_copy_with_another_key_is_ordered_too() {
    let (mut waiting, now, paid) = (Waiting::default(), Instant::now(), intent(1));
    assert_eq!(waiting.arrive(now, &paid, KEY, ()), Arrival::First);
    assert_eq!(
        waiting.arrive(now, &paid, PublicKey([2; 32]), ()),
        Arrival::First
    );
}

#[test]
fn a_replay_is_looked_up_for_a_whole_lifetime_and_then_forgotten() {
    let (mut waiting, now) = (Waiting::default(), Instant::now());
    let (replayed, forgotten) = (intent(1), intent(2));
    waiting.take_accepted(59, &[]);
    waiting.arrive(now, &replayed, KEY, ());
    waiting.arrive(now, &forgotten, KEY, ());
    waiting.take_accepted(60, &[replayed.id().into(), forgotten.id().into()]);
    waiting.take_accepted(119, &[]);
    assert_eq!(
        waiting.arrive(now, &replayed, KEY, ()),
        Arrival::SeenBefore(())
    );
    waiting.take_accepted(120, &[]);
    assert_eq!(waiting.arrive(now, &forgotten, KEY, ()), Arrival::First);
}

#[test]
fn waiters_for_one_transaction_are_bounded() {
    let (mut waiting, now, paid) = (Waiting::default(), Instant::now(), intent(1));
    let kept = (0..100).filter(|copy| {
        !matches!(
            waiting.arrive(now, &paid, KEY, *copy),
            Arrival::SeenBefore(_)
        )
    });
    assert_eq!(kept.count(), 17);
}

#[test]
fn only_overdue_transactions_are_let_go() {
    let (mut waiting, start, second) = (Waiting::default(), Instant::now(), Duration::from_secs(1));
    waiting.arrive(start, &intent(1), KEY, "old");
    waiting.arrive(start + 2 * second, &intent(2), KEY, "new");
    let overdue = waiting
        .take_sent_before(start + second)
        .into_iter()
        .flat_map(|sent| sent.into_waiters());
    assert_eq!((overdue.collect(), waiting.len()), (vec!["old"], 1));
}
