//! Searches every run of a small model of the wallet's rules, and shows that each rule is needed.

mod model;
mod tries;

use std::{
    collections::HashSet,
    fmt::Debug,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
};

use model::{ELSEWHERE, State, Verdict};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Break {
    None,
    BelievesNever,
    TakesAnyCommitForTheEndOfAll,
    ForgetsWhatItSent,
    FailsATickEarly,
    TakesAnOldProof,
    LooksOnlyAtTheParent,
    ForgetsACancel,
    SkipsRecords,
    SavesTheNextKeyLate,
    JudgesByItsOwnClock,
    ResumesUnmeasured,
    ReckonsAgainAfterARestart,
    TakesAContestedNoteAlong,
    TakesSpentForLost,
    VoidsNoCancel,
    VoidsOnlyCancels,
    SkipsVoids,
    ForgetsAVoid,
}

/// The bounds of one search. Only the first device cancels, rotates, crashes or has a wrong clock.
#[derive(Debug, Clone, Copy)]
pub struct Scenario {
    /// How many keys each device is told to pay. Both start from the same one.
    keys: [usize; 2],
    attempts: usize,
    ticks: i8,
    crashes: u8,
    cancels: bool,
    wrong_clocks: bool,
    rotation: bool,
    note: bool,
    /// Anything may happen while an account proof is on its way.
    slow_answers: bool,
    /// No key is voided, so each device answers only for its own attempts.
    alone: bool,
    /// A later tap has a later deadline, which the other device knows nothing of.
    last_tap: i8,
}

const CHAIN: Scenario = Scenario {
    keys: [2, 0],
    attempts: 3,
    ticks: 2,
    crashes: 1,
    cancels: true,
    wrong_clocks: false,
    rotation: false,
    note: false,
    slow_answers: false,
    alone: true,
    last_tap: 0,
};
const DEVICES: Scenario = Scenario {
    keys: [1, 1],
    rotation: true,
    ..CHAIN
};
const CLOCKS: Scenario = Scenario {
    keys: [1, 0],
    ticks: 4,
    crashes: 2,
    wrong_clocks: true,
    ..CHAIN
};
const NOTE: Scenario = Scenario {
    keys: [1, 0],
    wrong_clocks: true,
    note: true,
    ..CHAIN
};
const SLOW_ANSWERS: Scenario = Scenario {
    keys: [1, 1],
    attempts: 2,
    slow_answers: true,
    ..CHAIN
};
const EVERYTHING: Scenario = Scenario {
    keys: [2, 1],
    attempts: 2,
    rotation: true,
    ..NOTE
};

const VOIDED_KEY: Scenario = Scenario {
    keys: [1, 1],
    alone: false,
    last_tap: 1,
    ..CHAIN
};
const VOIDED_CHAIN: Scenario = Scenario {
    alone: false,
    ..CHAIN
};
const VOIDED_LATE: Scenario = Scenario {
    alone: false,
    ..SLOW_ANSWERS
};

/// The number of states, or the first promise that is broken.
fn search_from<S: Clone + Debug + Hash, M: Copy + Debug>(
    mut stack: Vec<S>,
    moves: impl Fn(&S) -> Result<Vec<M>, &'static str>,
    apply: impl Fn(&mut S, M) -> Verdict,
) -> Result<usize, &'static str> {
    let fingerprint = |state: &S| BuildHasherDefault::<DefaultHasher>::new().hash_one(state);
    let mut seen: HashSet<_> = stack.iter().map(fingerprint).collect();
    while let Some(state) = stack.pop() {
        for step in moves(&state)? {
            let mut next = state.clone();
            apply(&mut next, step).inspect_err(|why| println!("{why}: {step:?} in {state:?}"))?;
            if seen.insert(fingerprint(&next)) {
                stack.push(next);
            }
        }
    }
    Ok(seen.len())
}

fn search(scenario: Scenario, planted: Break) -> Result<usize, &'static str> {
    let moves = |state: &State| {
        if planted == Break::None {
            state.check_that_all_ends(&scenario)?;
        }
        Ok(state.moves(&scenario, planted))
    };
    search_from(State::first(&scenario), moves, |state, step| {
        state.apply(step, &scenario, planted)
    })
}

fn holds(scenario: Scenario) {
    println!("{} states", search(scenario, Break::None).unwrap());
}

#[test]
fn the_rules_hold_for_a_chain_with_cancels_and_a_crash() {
    holds(CHAIN);
}

#[test]
fn the_rules_hold_for_two_devices_with_one_key_and_a_rotation() {
    holds(DEVICES);
}

#[test]
fn the_rules_hold_for_wrong_clocks_that_change_in_crashes() {
    holds(CLOCKS);
}

#[test]
fn the_rules_hold_for_a_note_that_its_sender_takes_back() {
    holds(NOTE);
}

#[test]
fn the_rules_hold_for_answers_that_come_late() {
    holds(SLOW_ANSWERS);
}

#[test]
fn a_cancelled_or_failed_key_is_dead_on_every_device() {
    holds(VOIDED_KEY);
}

#[test]
fn the_rules_hold_for_a_chain_that_voids_keys() {
    holds(VOIDED_CHAIN);
}

#[test]
fn the_rules_hold_for_voids_that_are_read_late() {
    holds(VOIDED_LATE);
}

#[test]
#[ignore = "it takes minutes"]
fn the_rules_hold_for_everything_at_once() {
    for alone in [true, false] {
        holds(Scenario {
            alone,
            ..EVERYTHING
        });
    }
}

#[test]
fn each_planted_break_is_caught() {
    const COMMITTED: &str = "a failed order committed";
    const TWICE: &str = "a key was paid twice";
    const LATE: &str = "a payment was made after its give-up time";
    let cases = [
        (Break::BelievesNever, CHAIN, COMMITTED),
        (Break::TakesAnyCommitForTheEndOfAll, CHAIN, COMMITTED),
        (Break::ForgetsWhatItSent, CHAIN, COMMITTED),
        (Break::FailsATickEarly, CHAIN, COMMITTED),
        (Break::LooksOnlyAtTheParent, CHAIN, TWICE),
        (
            Break::ForgetsACancel,
            CHAIN,
            "a cancelled order was sent again",
        ),
        (Break::TakesAnOldProof, SLOW_ANSWERS, COMMITTED),
        (Break::SkipsRecords, DEVICES, COMMITTED),
        (
            Break::SavesTheNextKeyLate,
            DEVICES,
            "a rotation shut out its maker",
        ),
        (Break::JudgesByItsOwnClock, CLOCKS, COMMITTED),
        (Break::ResumesUnmeasured, CLOCKS, LATE),
        (Break::ReckonsAgainAfterARestart, CLOCKS, LATE),
        (
            Break::TakesAContestedNoteAlong,
            NOTE,
            "a reclaim spoiled a payment",
        ),
        (
            Break::TakesSpentForLost,
            NOTE,
            "a claimed note was called lost",
        ),
        (Break::VoidsNoCancel, VOIDED_KEY, ELSEWHERE),
        (Break::VoidsOnlyCancels, VOIDED_KEY, ELSEWHERE),
        (Break::SkipsVoids, VOIDED_KEY, ELSEWHERE),
        (Break::ForgetsAVoid, VOIDED_KEY, ELSEWHERE),
    ];
    for (planted, scenario, broken) in cases {
        assert_eq!(search(scenario, planted), Err(broken), "{planted:?}");
    }
}
