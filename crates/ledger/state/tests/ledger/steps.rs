//! A block that is judged in steps, beside the same block judged whole.

use tally_ledger::{Applied, Checkpoints, Ledger};
use tally_protocol::{Close, Entry, IntentFields, Pace, Rejection};

use crate::support::{Chain, account, notes, nullifier};

/// Prepares after each entry, and holds the result to that of a ledger that was told nothing.
fn in_steps(chain: &mut Chain, entries: &[Entry], elapsed_ms: u64) -> Applied {
    let pace = Some(Pace {
        elapsed_ms,
        interval_ms: 125,
    });
    let close = Close { time_ms: 0, pace };
    let whole = Ledger::from_view(chain.view().clone()).apply(entries, &close);
    for count in 1..=entries.len() {
        chain.ledger.prepare(&entries[..count]).unwrap();
    }
    let (whole, applied) = (whole.unwrap(), chain.ledger.apply(entries, &close).unwrap());
    assert_eq!(applied.header, whole.header);
    assert_eq!(applied.verdicts, whole.verdicts);
    assert_eq!(applied.links, whole.links);
    applied
}

#[test]
fn only_a_deadline_that_the_close_may_pass_keeps_a_batch_from_being_judged_early() {
    for (left_ms, elapsed_ms, judged_early, is_late) in [
        (0, 125, 3, true),
        (1, 125, 1, true),
        (124, 125, 1, true),
        (125, 125, 1, false),
        (250, 125, 3, false),
        (250, 250, 3, false),
        (250, 251, 0, true),
        (9000, 5000, 3, false),
    ] {
        let mut chain = Chain::new(3, 100);
        in_steps(&mut chain, &[], 125);
        let now = chain.view().header().clock_ms;
        let entries = [(0, 60_000), (1, left_ms), (2, 60_000)].map(|(payer, left_ms)| {
            chain.batch(&[&IntentFields {
                deadline: now + left_ms,
                ..chain.next(account(payer))
            }])
        });
        let applied = in_steps(&mut chain, &entries, elapsed_ms);
        let was_late = applied.verdicts[1] == [Err(Rejection::PastDeadline)];
        assert_eq!((applied.judged_early, was_late), (judged_early, is_late));
    }
}

#[test]
fn steps_write_into_an_era_on_disk_and_see_each_others_notes() {
    const ERA: u64 = 1000;
    let (mut chain, dir) = (Chain::new(2000, ERA), tempfile::tempdir().unwrap());
    chain.open_register();
    for _ in 0..2 {
        let (outputs, next) = (notes(ERA as usize), chain.next(account(0)));
        chain.commit(&[&IntentFields { outputs, ..next }]);
    }
    let (mut checkpoints, mut spent) = (Checkpoints::open(dir.path()).unwrap(), 1);
    for size in [300, 1, 7, 300, 40, 2] {
        let batch = |step: u64| {
            // Its first note is the last of the batch before.
            let notes = (spent - 1..spent + size).zip(step * (size + 1)..);
            spent += size;
            let spend = |(note, payer)| chain.spend(payer, &[nullifier(0, note)]);
            chain.batch(&Vec::from_iter(&Vec::from_iter(notes.map(spend))))
        };
        let entries = Vec::from_iter((0..5).map(batch));
        let applied = in_steps(&mut chain, &entries, 125);
        assert_eq!(applied.judged_early as u64, 5 * (size + 1));
        assert_eq!(applied.verdicts[4][0], Err(Rejection::NoteSpent));

        let saved = checkpoints.write(chain.view(), Vec::new()).unwrap();
        chain.ledger.adopt(&saved).unwrap();
        let reopened = Ledger::from_checkpoint(chain.network.genesis.clone(), &saved).unwrap();
        for view in [chain.view(), reopened.view()] {
            for note in (0..spent).step_by(3).map(|it| nullifier(0, it)) {
                let proof = view.nullifier_proof(&note).unwrap();
                let height = proof.check(view.genesis(), view.header(), &note).unwrap();
                assert!(height.is_some());
            }
        }
    }
}
