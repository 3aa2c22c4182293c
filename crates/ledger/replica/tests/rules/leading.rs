use tally_consensus::{Location, Phase, Position, Status};
use tally_ledger::Ledger;
use tally_proof::Verifier;
use tally_protocol::{Amendment, ChainTime, Close, Entry, Keyring, Pace, testing::TestNetwork};
use tally_replica::{
    machine::{Offer, Output, Replica},
    summarize,
    wire::{ProgressResponse, Reckoning},
};

use crate::ms;

const OUTAGE_MS: u64 = 20_000;
const DAY_MS: i64 = 86_400_000;
/// The dates' errors when the last block was closed, and now.
const ERRORS_MS: [[i64; 2]; 6] = [
    [0, 0],
    [0, 200_000],
    [0, 3 * DAY_MS],
    [-3 * DAY_MS, 0],
    [600_000, 600_000],
    [600_000, 0],
];

#[derive(Clone, Copy, Default)]
struct Restart {
    errors_ms: [i64; 2],
    a_peer_stayed_up: bool,
    a_peer_is_replaying: bool,
    /// When the operator offers the first rulebook.
    rulebook_at_ms: Option<u64>,
}

#[test]
fn a_leader_that_has_only_replayed_old_blocks_counts_the_outage_that_a_peer_has_measured() {
    for errors_ms in ERRORS_MS {
        let (at_ms, moved) = first_close(Restart {
            errors_ms,
            a_peer_stayed_up: true,
            ..Restart::default()
        })
        .unwrap();
        // It hears the peer before it applies the block, which takes off a millisecond for drift.
        assert_eq!(
            (moved.leaps(), moved.measured()),
            (0, ms(OUTAGE_MS + at_ms - 1))
        );
    }
}

#[test]
fn after_every_machine_has_restarted_the_clock_leaps_and_counts_no_date() {
    for errors_ms in ERRORS_MS {
        let (at_ms, moved) = first_close(Restart {
            errors_ms,
            rulebook_at_ms: Some(0),
            ..Restart::default()
        })
        .unwrap();
        assert_eq!((moved.leaps(), moved.measured()), (1, ms(at_ms)));
    }
}

#[test]
fn after_an_unmeasured_outage_no_block_is_closed_before_the_first_rulebook() {
    assert_eq!(first_close(Restart::default()), None);
    let (at_ms, moved) = first_close(Restart {
        rulebook_at_ms: Some(5000),
        ..Restart::default()
    })
    .unwrap();
    assert!(at_ms >= 5000 && moved.leaps() == 1);
}

#[test]
fn a_leap_does_not_wait_for_a_peers_replay() {
    let (at_ms, moved) = first_close(Restart {
        a_peer_is_replaying: true,
        rulebook_at_ms: Some(0),
        ..Restart::default()
    })
    .unwrap();
    assert!(at_ms <= 250 && moved.leaps() == 1, "{at_ms} ms");
}

/// When the new leader closes its first block, and how far that moves the chain clock.
fn first_close(restart: Restart) -> Option<(u64, ChainTime)> {
    let [error_before, error_now] = restart.errors_ms;
    let network = TestNetwork::default();
    let (genesis, tip_ms) = (&network.genesis, network.genesis.header().time_ms + 125);
    let mut ledger = Ledger::from_genesis(genesis.clone(), Vec::new()).unwrap();
    let keyring = Keyring::new(genesis.clone());
    let mut replica = Replica::new(ms(0), 0, &keyring, ledger.view());
    let status = |leading| Status {
        phase: Phase::Open,
        leader: Some(0),
        term: 2,
        caught_up: true,
        leading,
        ..Status::default()
    };
    // It has passed what was committed at its start. The block that follows is 20 s old by now.
    replica.handle_log(ms(0), status(false));
    let close = Entry::Close(Close {
        time_ms: tip_ms.strict_add_signed(error_before),
        pace: Some(Pace {
            elapsed_ms: 125,
            interval_ms: 125,
        }),
    });
    let location = Location {
        segment: 0,
        offset: 0,
        length: 1,
    };
    let position = Position { term: 1, index: 1 };
    replica.handle_committed(ms(0), position, location, anyhow::Ok(close));

    for now in (0..10_000).step_by(25) {
        let (now_ms, now) = (now, ms(now));
        let date_ms = (tip_ms + OUTAGE_MS + now_ms).strict_add_signed(error_now);
        if restart.rulebook_at_ms == Some(now_ms) {
            let opening =
                Amendment::opening(Vec::new()).sign(&genesis.network(), &network.authority);
            let entry = Entry::Directive(opening.to_directive()).to_bytes();
            replica
                .handle_coming(&Offer::directive(&Verifier::new(genesis.clone()), entry).unwrap());
        }
        replica.handle_timeout(now, ms(0));
        while let Some(output) = replica.poll_output(now, date_ms) {
            match output {
                Output::Apply(block) => {
                    let block = block.apply(&mut ledger, &keyring).unwrap();
                    replica.handle_signed(&block, block.sign(0, &network.replicas[0]));
                    let summary = summarize(&block);
                    replica.handle_applied(now, block, summary);
                    replica.handle_log(now, status(true));
                }
                Output::Probe(peer) => {
                    let signed = (!restart.a_peer_is_replaying || peer == 1).then_some(1);
                    let answer = ProgressResponse {
                        signed,
                        attested: signed.unwrap_or(0),
                        clock_ms: date_ms,
                        chain_clock: (restart.a_peer_stayed_up && peer == 2).then_some(Reckoning {
                            since_ms: 125,
                            now_ms: 125 + OUTAGE_MS + now_ms,
                            is_by_date: false,
                        }),
                        ..ProgressResponse::default()
                    };
                    replica.handle_progress(now, peer, Some(answer));
                }
                Output::RecallHeaders { term, .. } => replica.handle_recalled(term, &[]),
                Output::Propose { mut entries, .. } => {
                    let last = Entry::decode(&genesis.network(), entries.pop().unwrap());
                    let Ok(Entry::Close(close)) = last else {
                        panic!("nothing was offered");
                    };
                    return Some((now_ms, close.pace.unwrap().elapsed_ms.into()));
                }
                _ => {}
            }
        }
    }
    None
}
