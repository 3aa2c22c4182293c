use tally_consensus::{Location, Phase, Position, Status};
use tally_ledger::Ledger;
use tally_proof::Verifier;
use tally_protocol::{
    Amendment, ChainTime, Change, Close, Directive, Entry, Grant, Keyring, LIFETIME_BLOCKS, Pace,
    RegisteredKey, Revision, SigningKey, testing::TestNetwork,
};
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
    /// What is ordered at once, in a network whose gateway may have accepted payments and never calls.
    order: Option<fn() -> Directive>,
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

#[test]
fn only_the_operators_own_order_ends_the_wait_for_a_gateway() {
    fn later() -> Amendment {
        let expects = Revision {
            number: 1,
            ..Revision::EMPTY
        };
        Amendment {
            expects,
            ..Amendment::opening(Vec::new())
        }
    }
    let after = |order| {
        first_close(Restart {
            order: Some(order),
            ..Restart::default()
        })
    };
    let (at_ms, moved) = after(|| Directive::Amend(later().into())).unwrap();
    assert!(ms(at_ms) >= tally_timing::RESTART && moved.leaps() == 1);
    // A replica gives these two by itself.
    let opening = after(|| Directive::Amend(Amendment::opening(Vec::new()).into()));
    let lost = after(|| Directive::Reinstate(later().into()));
    assert_eq!([opening, lost], [None; 2]);
}

fn close_at(time_ms: u64) -> Entry {
    let pace = Some(Pace {
        elapsed_ms: 125,
        interval_ms: 125,
    });
    Entry::Close(Close { time_ms, pace })
}

fn commit(replica: &mut Replica, index: u64, entry: Entry) {
    let location = Location {
        segment: 0,
        offset: 0,
        length: 1,
    };
    let position = Position { term: 1, index };
    replica.handle_committed(ms(0), position, location, anyhow::Ok(entry));
}

fn add_block(ledger: &mut Ledger, keyring: &Keyring, entry: Option<Entry>) {
    let mut replica = Replica::new(ms(0), 0, keyring, ledger.view());
    let close = close_at(ledger.view().header().time_ms + 125);
    for (index, entry) in (1..).zip(entry.into_iter().chain([close])) {
        commit(&mut replica, index, entry);
    }
    while let Some(output) = replica.poll_output(ms(0), 0) {
        if let Output::Apply(block) = output {
            block.apply(ledger, keyring).unwrap();
        }
    }
}

/// When the new leader closes its first block, and how far that moves the chain clock.
fn first_close(restart: Restart) -> Option<(u64, ChainTime)> {
    let [error_before, error_now] = restart.errors_ms;
    let network = TestNetwork::default();
    let genesis = &network.genesis;
    let signed = |it: Directive| Entry::Directive(it.sign(&genesis.network(), &network.authority));
    let mut ledger = Ledger::from_genesis(genesis.clone(), Vec::new()).unwrap();
    let keyring = Keyring::new(genesis.clone());
    if restart.order.is_some() {
        let gateway = Change::Register(RegisteredKey {
            name: "gateway-0".into(),
            grant: Grant::Gateway,
            key: SigningKey::from_seed(&[9; 32]).public(),
            replaces: None,
            datagram_key: None,
            address: None,
        });
        let opening = Directive::Amend(Amendment::opening(vec![gateway]).into());
        add_block(&mut ledger, &keyring, Some(signed(opening)));
        (1..LIFETIME_BLOCKS).for_each(|_| add_block(&mut ledger, &keyring, None));
    }
    let (height, tip_ms) = (
        ledger.view().height() + 1,
        ledger.view().header().time_ms + 125,
    );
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
    commit(
        &mut replica,
        1,
        close_at(tip_ms.strict_add_signed(error_before)),
    );

    for now in (0..30_000).step_by(25) {
        let (now_ms, now) = (now, ms(now));
        let date_ms = (tip_ms + OUTAGE_MS + now_ms).strict_add_signed(error_now);
        let opening = (restart.rulebook_at_ms == Some(now_ms))
            .then(|| Directive::Amend(Amendment::opening(Vec::new()).into()));
        if let Some(order) = opening.or(restart.order.filter(|_| now_ms == 0).map(|it| it())) {
            let entry = signed(order).to_bytes();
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
                    let signed = (!restart.a_peer_is_replaying || peer == 1).then_some(height);
                    let answer = ProgressResponse {
                        signed,
                        attested: signed.unwrap_or(0),
                        clock_ms: date_ms,
                        chain_clock: (restart.a_peer_stayed_up && peer == 2).then_some(Reckoning {
                            since_ms: 125,
                            now_ms: 125 + OUTAGE_MS + now_ms,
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
