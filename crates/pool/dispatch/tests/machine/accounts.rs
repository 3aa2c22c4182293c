//! Checks, chains, rivals and each account's share.

use std::time::Duration;

use tally_dispatch::machine::*;

use crate::pool::*;

const PAYER: u64 = 77_777;

fn held(request: Request) -> Request {
    Request {
        held: true,
        ..request
    }
}

/// As a gateway sends a chain: all checked at once, and then released in order.
fn send_chain(pool: &mut Pool, account: u64, first: u64, length: u64, bytes: usize) {
    for nonce in 0..length {
        let mut request = held(link(payment(first + nonce), account, nonce));
        request.job.bytes = bytes;
        pool.ask(request);
    }
    pool.run(STEP);
    for id in first..first + length {
        pool.input(|machine, now| machine.handle_release(now, id.into()));
    }
}

#[test]
fn a_held_job_is_checked_past_the_queue_and_takes_no_slot_until_it_is_released() {
    let mut pool = Pool::new(1, 1);
    (0..10).for_each(|number| pool.ask(payment(number)));
    pool.ask(held(payment(50)));
    pool.ask(held(forged(payment(51))));
    pool.run(STEP);
    assert!(pool.checked.contains(&50) && !pool.checked.contains(&51));
    assert_eq!(pool.answers, [(51, Answer::BadWitness)]);
    pool.run(secs(5));
    assert_eq!(pool.turn_of(50), None);
    pool.input(|machine, now| machine.handle_release(now, 50));
    pool.run(PROOF);
    assert_eq!(pool.answer(50), Some(Answer::Proved(50)));
}

#[test]
fn a_job_that_finds_a_slot_is_checked_only_if_asked() {
    let mut pool = Pool::new(1, 2);
    (1..=2).for_each(|number| pool.ask(payment(number)));
    pool.input(|machine, now| machine.handle_check_wanted(now, 2, call(2)));
    pool.run(STEP);
    assert_eq!(pool.checked, [2]);
}

#[test]
fn a_dead_or_frozen_provers_check_is_done_elsewhere() {
    for dies in [true, false] {
        let mut pool = Pool::new(2, 1);
        pool.frozen.insert(0);
        pool.ask(held(payment(1)));
        if dies {
            pool.kill(0);
        }
        pool.run(secs(1));
        assert_eq!(pool.checked, [1]);
    }
}

#[test]
fn a_chain_is_proved_side_by_side_and_in_order() {
    for (slots, rounds) in [(100, 1), (25, 4)] {
        let mut pool = Pool::new(1, slots);
        send_chain(&mut pool, PAYER, 1000, 100, 600_000);
        pool.run(PROOF * rounds);
        assert_eq!(pool.started(), Vec::from_iter(1000..1100));
        assert_eq!(pool.answers.len(), 100);
    }
}

#[test]
fn long_chains_do_not_keep_others_waiting() {
    for chains in [1, 40] {
        let mut pool = Pool::new(5, 4);
        (0..chains).for_each(|n| send_chain(&mut pool, PAYER + n, 1000 * (n + 1), 500, BYTES));
        pool.run(secs(1));
        // Two fifths of what the pool can prove.
        for number in 0..120 {
            pool.ask(payment(number));
            pool.run(ms(20 + number % 2 * 10));
        }
        pool.run(secs(1));
        assert!(
            (0..120).all(|number| pool.answer(number).is_some()),
            "{chains} chains"
        );
        assert_eq!(pool.figures().slots_busy, 20);
    }
}

#[test]
fn large_jobs_use_up_a_share_sooner() {
    let mut pool = Pool::new(1, 1);
    send_chain(&mut pool, PAYER, 1000, 50, 640_000);
    send_chain(&mut pool, PAYER + 1, 2000, 50, BYTES);
    pool.run(PROOF * 40);
    let large = pool.started().iter().filter(|job| **job < 2000).count();
    assert!((3..=6).contains(&large), "{large}");
}

#[test]
fn a_full_queue_drops_first_what_is_beyond_an_accounts_share() {
    let mut pool = Pool::holding(200, 1);
    (0..200).for_each(|nonce| pool.ask(link(payment(1000 + nonce), PAYER, nonce)));
    pool.run(STEP);
    (0..100).for_each(|number| pool.ask(claim(number)));
    let refused: Vec<_> = pool.answers.iter().map(|(caller, _)| *caller).collect();
    assert_eq!(refused, Vec::from_iter((1100..1200).rev()));
}

#[test]
fn a_strangers_jobs_do_not_count_against_the_account_that_they_name() {
    let mut pool = Pool::new(1, 1);
    (0..10).for_each(|number| pool.ask(payment(number)));
    let flood = |pool: &mut Pool, numbers: std::ops::Range<u64>| {
        numbers.for_each(|number| pool.ask(forged(link(payment(number), PAYER, 1))));
    };
    flood(&mut pool, 1000..6000);
    pool.ask(link(payment(10), PAYER, 1));
    flood(&mut pool, 6000..7000);
    (11..20).for_each(|number| pool.ask(payment(number)));
    pool.run(secs(5));
    assert_eq!(pool.started(), Vec::from_iter(0..20));
}

#[test]
fn a_cancel_takes_its_originals_place_once_it_is_checked() {
    let mut pool = Pool::new(1, 1);
    for number in 0..30 {
        pool.ask(payment(number));
        pool.run(STEP);
    }
    pool.ask(forged(link(payment(98), 6, 1)));
    pool.ask(link(payment(99), 5, 1));
    pool.run(secs(10));
    assert_eq!(
        [99, 6, 5].map(|job| pool.turn_of(job)),
        [5, 6, 30].map(Some)
    );
}

#[test]
fn a_payment_that_takes_a_claim_along_goes_before_it_but_not_before_other_payers() {
    let mut pool = Pool::new(1, 1);
    // A wallet takes along only a claim that was accepted, and so checked.
    (100..200).for_each(|number| {
        pool.ask(Request {
            check: true,
            ..claim(number)
        })
    });
    pool.run(STEP);
    (0..60).for_each(|number| pool.ask(payment(number)));
    pool.run(STEP);
    pool.ask(link(payment(60), 101, 1));
    pool.run(secs(40));
    assert!(pool.turn_of(59) < pool.turn_of(60));
    assert_eq!(pool.started().last(), Some(&101));
}

#[test]
fn a_payment_does_not_wait_behind_all_claims_for_the_one_below_it() {
    let mut pool = Pool::new(1, 2);
    (100..1000).for_each(|number| pool.ask(claim(number)));
    pool.run(STEP);
    pool.ask(forged(link(payment(1), 998, 2)));
    pool.ask(link(payment(2), 999, 2));
    pool.input(|machine, now| machine.handle_lift(now, 999, STEP));
    pool.run(PROOF * 3);
    assert!(pool.answer(2).is_some() && pool.answer(999).is_some());
    assert_eq!(pool.turn_of(998), None);
}

#[test]
fn a_burst_of_claims_is_checked_no_faster_than_the_pool_proves() {
    let mut pool = Pool::new(10, 4);
    (0..1000).for_each(|number| pool.ask(claim(number)));
    pool.run(secs(1) + STEP);
    assert_eq!(pool.checked.len(), pool.answers.len());

    // A gateway asks for a parent's check, which may come back after the child's.
    pool.ask(held(link(payment(2000), 500, 2)));
    pool.run(STEP);
    pool.input(|machine, now| machine.handle_check_wanted(now, 500, call(500)));
    pool.run(STEP);
    pool.input(|machine, now| machine.handle_release(now, 2000));
    pool.input(|machine, now| machine.handle_lift(now, 500, 2 * STEP));
    pool.run(2 * PROOF);
    assert!(pool.answer(500).is_some() && pool.answer(2000).is_some());
}

/// As a job comes from another dispatcher or from a standby: unchecked, and with its old place.
fn moved(request: Request, waited: std::time::Duration) -> Request {
    Request {
        waited,
        moved: true,
        ..request
    }
}

#[test]
fn a_chain_that_has_moved_is_proved_in_its_order_and_within_its_share() {
    let mut pool = Pool::new(1, 4);
    for nonce in 0..400 {
        pool.ask(moved(link(payment(1000 + nonce), PAYER, nonce), secs(2)));
    }
    pool.run(secs(6));
    assert!(pool.checked.len() > 200);
    let before = pool.started().len();
    (0..60).for_each(|number| pool.ask(payment(number)));
    pool.run(secs(20));
    let chain = pool.started().into_iter().filter(|job| *job >= 1000);
    assert_eq!(Vec::from_iter(chain), Vec::from_iter(1000..1400));
    assert!(pool.turn_of(59).unwrap() - before < 60 + 16);
}

#[test]
fn an_accounts_first_payment_keeps_its_place_when_it_moves_with_the_second() {
    let mut pool = Pool::new(1, 1);
    for number in 0..100 {
        let request = match number {
            40 => link(payment(number), PAYER, 1),
            99 => link(payment(number), PAYER, 2),
            _ => payment(number),
        };
        pool.ask(moved(request, secs(12) - ms(100) * number as u32));
    }
    pool.run(secs(21));
    assert_eq!([40, 99].map(|job| pool.turn_of(job)), [40, 99].map(Some));
}

#[test]
fn a_parent_that_comes_back_to_a_full_share_takes_the_place_of_the_last_child() {
    let config = Config {
        max_queued_per_account: 10,
        ..Config::default()
    };
    let mut pool = Pool::with(config, 1, 1);
    (0..5).for_each(|number| pool.ask(payment(number)));
    (1..=10).for_each(|nonce| pool.ask(link(payment(1000 + nonce), PAYER, nonce)));
    pool.run(STEP);
    pool.ask(link(payment(1000), PAYER, 0));
    pool.run(secs(4));
    assert_eq!(pool.started()[5..], Vec::from_iter(1000..1010));
}

#[test]
fn a_chain_that_is_sent_twice_does_not_wait_behind_its_own_spare_claim() {
    let mut pool = Pool::new(1, 4);
    (3000..3020).for_each(|number| pool.ask(claim(number)));
    (0..60).for_each(|number| pool.ask(payment(number)));
    for first in [1000, 2000] {
        pool.ask(link(claim(first), PAYER, 0));
        pool.ask(held(link(payment(first + 1), PAYER, 1)));
        pool.run(STEP);
        pool.input(|machine, now| machine.handle_check_wanted(now, first.into(), call(first)));
        pool.run(STEP);
        pool.input(|machine, now| machine.handle_release(now, (first + 1).into()));
        pool.input(|machine, now| machine.handle_lift(now, first.into(), 2 * STEP));
        pool.run(STEP);
    }
    // Others keep the queue as long as it was.
    for number in 100..300 {
        pool.ask(payment(number));
        pool.run(PROOF / 4);
    }
    assert!(pool.answer(2000).is_some() && pool.answer(2001).is_some());
}

#[test]
fn a_payment_on_several_claims_keeps_its_place_when_its_chain_is_sent_twice() {
    for claims in 1..=3 {
        let mut pool = Pool::new(1, 4);
        (3000..3020).for_each(|number| pool.ask(claim(number)));
        (0..60).for_each(|number| pool.ask(payment(number)));
        for first in [1000, 2000] {
            let last = first + claims;
            for id in first..=last {
                let request = if id < last { claim(id) } else { payment(id) };
                pool.ask(Request {
                    held: id > first,
                    check: true,
                    ..link(request, PAYER, id - first)
                });
            }
            pool.run(STEP);
            for id in first + 1..=last {
                pool.input(|machine, now| machine.handle_release(now, id.into()));
            }
            // A gateway lifts from the payment down.
            for id in (first..last).rev() {
                pool.input(|machine, now| machine.handle_lift(now, id.into(), STEP));
            }
            pool.run(STEP);
        }
        // Others keep the queue as long as it was.
        for number in 100..300 {
            pool.ask(payment(number));
            pool.run(PROOF / 4);
        }
        for nonce in 0..=claims {
            let is_proved = |first| pool.turn_of(first + nonce).is_some();
            assert!(is_proved(1000) || is_proved(2000), "{nonce} of {claims}");
        }
    }
}

#[test]
fn a_chain_that_is_sealed_anew_shares_the_first_ones_places_and_proofs() {
    let proved_after = |copies: u64| {
        let mut pool = Pool::new(1, 2);
        (3000..3020).for_each(|number| pool.ask(claim(number)));
        (0..50).for_each(|number| pool.ask(payment(number)));
        let firsts = (0..copies).map(|copy| 1000 + 10 * copy);
        for first in firsts.clone() {
            for nonce in 0..4 {
                let mut request = [claim, payment][usize::from(nonce == 3)](first + nonce);
                request.job.sealed.intent = payment(1000 + nonce).job.sealed.intent;
                (request.held, request.check) = (nonce > 0, true);
                pool.ask(link(request, PAYER, nonce));
            }
            pool.run(STEP);
            for id in first + 1..first + 4 {
                pool.input(|machine, now| machine.handle_release(now, id.into()));
            }
            for id in (first..first + 3).rev() {
                pool.input(|machine, now| machine.handle_lift(now, id.into(), STEP));
            }
            pool.run(STEP);
        }
        // Others keep the queue as long as it was.
        for number in 100..400 {
            pool.ask(payment(number));
            pool.run(PROOF / 2);
        }
        for (first, nonce) in firsts.flat_map(|it| (0..4).map(move |nonce| (it, nonce))) {
            assert!(pool.checked.contains(&(first + nonce)));
            assert_eq!(
                pool.answer(first + nonce),
                Some(Answer::Proved(1000 + nonce))
            );
        }
        pool.turn_of(1003).unwrap()
    };
    assert!(proved_after(3) <= proved_after(1));
}

#[test]
fn promised_twins_that_come_from_a_dead_dispatcher_share_proofs_in_any_order() {
    for waited_ms in [[0, 200, 400], [400, 200, 0]] {
        let mut pool = Pool::new(1, 2);
        (0..50).for_each(|number| pool.ask(payment(number)));
        let firsts = [1000, 1010, 1020];
        for (first, waited_ms) in firsts.into_iter().zip(waited_ms) {
            for nonce in 0..4 {
                let mut request = payment(first + nonce);
                request.job.sealed.intent = payment(1000 + nonce).job.sealed.intent;
                request.waited = Duration::from_millis(waited_ms);
                (request.moved, request.check) = (true, true);
                pool.ask(link(request, PAYER, nonce));
                pool.input(|machine, now| machine.handle_promise(now, (first + nonce).into()));
            }
        }
        pool.run(60 * PROOF);
        for nonce in 0..4 {
            let [a, b, c] = firsts.map(|first| pool.answer(first + nonce));
            assert!(
                matches!(a, Some(Answer::Proved(_))) && a == b && b == c,
                "{a:?} {b:?} {c:?}"
            );
        }
    }
}

#[test]
fn a_copy_is_not_told_of_a_check_that_was_made_under_an_earlier_rulebook() {
    use tally_protocol::{Requirements, Rulebook};

    let mut pool = Pool::new(1, 1);
    (0..50).for_each(|number| pool.ask(payment(number)));
    for (caller, serial) in [(100, 1), (101, 1), (102, 2)] {
        let requirements = Requirements {
            rulebook: Some(Rulebook {
                serial,
                ..Rulebook::FIRST
            }),
            ..Requirements::default()
        };
        pool.input(|machine, now| _ = machine.handle_requirements(now, 0, requirements));
        let mut copy = payment(100);
        (copy.caller, copy.check) = (crate::pool::call(caller), true);
        pool.ask(copy);
        pool.run(2 * PROOF);
        assert_eq!(pool.checked.contains(&caller), serial == 1, "{caller}");
    }
    pool.run(60 * PROOF);
    assert!(matches!(pool.answer(102), Some(Answer::Proved(_))));
}
