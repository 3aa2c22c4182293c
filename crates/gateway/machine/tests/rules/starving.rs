//! Proved transactions that come faster than a stage takes them.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::Queue;
use tally_protocol::{Intent, Outcome};

use crate::world::{MS, Phone, World};

const STEP_MS: u64 = 10;
/// What the narrow stage carries. For the ledger it is about that.
const LIMIT_A_STEP: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Narrow {
    Ledger,
    Cores,
}

struct Sender {
    call: Call,
    phone: Phone,
    /// On the world's clock.
    back_at: Option<u64>,
    committed_at: Option<u64>,
}

/// Offers `times` the limit for `ms`, a quarter of it claims. A refused sender comes back after
/// `pause` of what it was told. Returns the longest that one waited on after a newer one had committed.
fn longest_overtaken(narrow: Narrow, times: u32, ms: u64, pause: fn(Duration) -> Duration) -> u64 {
    let mut world = World::new();
    if narrow == Narrow::Ledger {
        world.credit_per_block = 24_000;
        world.change_leader(1);
    }
    let (mut senders, mut refusals) = (Vec::<Sender>::new(), 0);
    let (began, mut oldest, mut carried) = (world.clock_ms(), 0, 0);
    while world.clock_ms() < began + ms || oldest < senders.len() {
        let now = world.clock_ms();
        for _ in 0..times * LIMIT_A_STEP * u32::from(now < began + ms) {
            let first = world.first(senders.len() as u32);
            let intent = match senders.len() % 4 {
                0 => world.changed(&world.claiming(&first, 0), |it| {
                    it.nullifiers[0].digest = first.id().into();
                }),
                _ => world.paying(&first),
            };
            let call = world.submit_call(&intent, world.ledger.height() - 1);
            senders.push(Sender {
                phone: world.call(call.clone()),
                call,
                back_at: None,
                committed_at: None,
            });
        }
        for it in senders[oldest..].iter_mut().rev() {
            if it.back_at.take_if(|at| *at <= now).is_some() {
                it.phone = world.call(it.call.clone());
            } else if it.committed_at.or(it.back_at).is_none() && !it.phone.waits() {
                match it.phone.reply() {
                    Ok(_) => {
                        assert!(matches!(it.phone.outcome(), Outcome::Committed(_)));
                        it.committed_at = Some(now);
                    }
                    Err(refusal) => {
                        if refusal.cause() == Cause::StaleReference {
                            let Call::Submit { intent, .. } = &it.call else {
                                unreachable!()
                            };
                            let intent =
                                Intent::decode(&world.ledger.tip().network, intent.clone());
                            it.call =
                                world.submit_call(&intent.unwrap(), world.ledger.height() - 1);
                        }
                        it.back_at = Some(now + pause(refusal.retry_after()).as_millis() as u64);
                        refusals += 1;
                    }
                }
            }
        }
        let done = senders[oldest..].iter();
        oldest += done.take_while(|it| it.committed_at.is_some()).count();
        if narrow == Narrow::Cores {
            let let_in: u64 = world.figures().calls.iter().map(|it| it.served).sum();
            carried = let_in.min(carried + u64::from(LIMIT_A_STEP));
            let wait = MS * ((let_in - carried) * STEP_MS) as u32 / LIMIT_A_STEP;
            world.gateway.gate().waited(Queue::Table, wait);
        }
        world.run(STEP_MS);
    }
    assert!(refusals > 0, "it was no overload");
    let times = senders.iter().rev().filter_map(|it| it.committed_at);
    let overtaken = times.scan(u64::MAX, |first_of_newer, own| {
        *first_of_newer = own.min(*first_of_newer);
        Some(own - *first_of_newer)
    });
    overtaken.max().unwrap()
}

fn none_waits_two_seconds_while_newer_ones_commit(narrow: Narrow) {
    let (as_told, soon) = (|told| told, |_| 100 * MS);
    let waits = [(2, 5000), (4, 2000)]
        .map(|(times, ms)| [as_told, soon].map(|it| longest_overtaken(narrow, times, ms, it)));
    assert!(
        waits.as_flattened().iter().all(|it| *it <= 2000),
        "{waits:?} ms"
    );
}

#[test]
fn behind_a_full_ledger_none_waits_two_seconds_while_newer_ones_commit() {
    none_waits_two_seconds_while_newer_ones_commit(Narrow::Ledger);
}

#[test]
fn on_full_cores_none_waits_two_seconds_while_newer_ones_commit() {
    none_waits_two_seconds_while_newer_ones_commit(Narrow::Cores);
}
