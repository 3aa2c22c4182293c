use tally_dispatch::machine::*;

use crate::pool::*;

/// One slot, busy, with a full queue of 8 s: jobs 0 to 40.
fn full_pool() -> Pool {
    let mut pool = Pool::holding(41, 1);
    (0..=40).for_each(|number| pool.ask(payment(number)));
    assert_eq!(pool.answers, []);
    pool
}

/// Lets time pass while newcomers take all the room that appears.
fn keep_full(pool: &mut Pool, time: std::time::Duration) {
    let end = pool.now + time;
    while pool.now < end {
        pool.run(STEP);
        let figures = pool.figures();
        // One job is in the slot, and there may be a spare.
        for _ in figures.queued.payments..39 {
            pool.ask(payment(1000 + pool.figures().counters.offered.payments));
        }
    }
}

#[test]
fn a_ticket_is_given_only_beyond_the_queue_with_the_wait_behind_it() {
    let mut pool = full_pool();
    let refusal = pool.refusal_of(payment(100));
    assert_eq!(
        (refusal.cause, refusal.expected_wait),
        (Cause::Full, PROOF * 41)
    );
    assert!(refusal.ticket.is_some() && refusal.retry_after < refusal.expected_wait);
    assert_eq!(pool.figures().in_line.payments, 1);
}

#[test]
fn a_job_with_too_little_time_left_takes_no_slot() {
    let mut pool = Pool::new(1, 1);
    pool.machine.handle_block_interval(secs(1));
    let refusal = pool.refusal_of(Request {
        time_left: secs(1) + PROOF,
        ..payment(1)
    });
    assert_eq!((refusal.cause, pool.assigned.len()), (Cause::OutOfTime, 0));
}

#[test]
fn a_job_whose_turn_does_not_come_in_time_is_dropped_and_wastes_no_proof() {
    let mut pool = Pool::new(1, 1);
    (0..400).for_each(|number| {
        pool.ask(Request {
            time_left: secs(15),
            ..payment(number)
        })
    });
    pool.run(secs(15));
    let counters = pool.figures().counters;
    assert_eq!(pool.answers.len(), 400);
    assert_eq!(
        (
            counters.out_of_time + counters.proofs_made,
            counters.proofs_wasted
        ),
        (400, 0)
    );
    assert!(
        (70..=73).contains(&counters.proofs_made),
        "14.7 s hold 73 proofs"
    );
}

#[test]
fn an_impatient_copy_does_not_cut_short_the_owners_time() {
    let mut pool = Pool::new(1, 1);
    (0..20).for_each(|number| pool.ask(payment(number)));
    pool.ask(Request {
        caller: call(51),
        time_left: secs(1),
        ..payment(50)
    });
    pool.ask(payment(50));
    pool.run(secs(5));
    assert_eq!(pool.answer(50), Some(Answer::Proved(50)));
}

#[test]
fn a_ticket_keeps_its_place_with_a_rebuilt_witness_at_another_dispatcher() {
    let ticket = full_pool().refusal_of(payment(100)).ticket.unwrap();
    let mut other = Pool::holding(41, 1);
    other.run(secs(1));
    keep_full(&mut other, secs(5));
    let (started, offered) = (other.assigned.len(), other.figures().counters.offered);

    other.ask(Request {
        job: payment(101).job,
        ticket: signed(Some(ticket)),
        ..payment(100)
    });
    assert_eq!(
        other.figures().in_line.payments,
        1,
        "the last in the queue gave way"
    );
    other.run(PROOF);
    assert_eq!(other.assigned[started], (0, 101));
    assert_eq!(
        other.figures().counters.offered,
        offered,
        "it was counted where it first asked"
    );
}

#[test]
fn nobody_is_turned_away_from_a_free_slot() {
    let mut pool = full_pool();
    let ticket = pool.refusal_of(payment(100)).ticket;
    (101..500).for_each(|number| pool.ask(payment(number)));
    pool.join(1, 43);
    pool.ask(Request {
        ticket: signed(ticket),
        ..payment(100)
    });
    pool.ask(claim(600));
    pool.ask(Request {
        own_proof: Some(ms(1)),
        ..payment(601)
    });
    assert_eq!(pool.assigned[41..], [(1, 100), (1, 600), (1, 601)]);
}

#[test]
fn a_stale_or_borrowed_ticket_is_worth_nothing() {
    let mut pool = full_pool();
    let ticket = pool.refusal_of(payment(100)).ticket;
    keep_full(&mut pool, secs(10));
    let borrowed = pool.refusal_of(Request {
        ticket: signed(ticket),
        ..payment(101)
    });
    assert_eq!(borrowed.ticket.unwrap().place, pool.now);
    keep_full(&mut pool, Config::default().ticket_life + secs(25));
    let stale = pool.refusal_of(Request {
        ticket: signed(ticket),
        ..payment(100)
    });
    assert_eq!(stale.ticket.unwrap().place, pool.now);
}

#[test]
fn a_ticket_under_a_key_that_was_replaced_is_worth_nothing() {
    for (key, jumps_the_line) in [(testing::TICKET_KEY, true), (b"another", false)] {
        let ticket = full_pool().refusal_of(payment(100)).ticket;
        let mut pool = Pool::holding(41, 1);
        pool.run(secs(1));
        keep_full(&mut pool, secs(5));
        pool.machine.set_ticket_key(key);
        let started = pool.assigned.len();
        pool.ask(Request {
            ticket: signed(ticket),
            ..payment(100)
        });
        pool.run(PROOF);
        assert_eq!(pool.assigned[started] == (0, 100), jumps_the_line);
    }
}

#[test]
fn a_ticket_from_a_clock_far_ahead_does_not_lock_its_holder_out() {
    let mut pool = Pool::new(1, 1);
    pool.ask(payment(0));
    let (applicant, later) = (payment(1).applicant, pool.now + secs(86_400));
    let ticket = Some(Ticket {
        applicant,
        place: later,
        come_back: later,
    });
    pool.ask(Request {
        ticket: signed(ticket),
        ..payment(1)
    });
    pool.run(secs(1));
    assert_eq!(pool.answer(1), Some(Answer::Proved(1)));
}

#[test]
fn a_phone_that_is_faster_than_the_queue_is_told_at_once() {
    let mut pool = Pool::new(1, 1);
    (0..20).for_each(|number| pool.ask(payment(number)));
    let refusal = pool.refusal_of(Request {
        own_proof: Some(secs(3)),
        ..payment(50)
    });
    assert_eq!(
        (refusal.cause, refusal.expected_wait),
        (Cause::FasterOnDevice, secs(4))
    );
    pool.ask(Request {
        own_proof: Some(secs(5)),
        ..payment(51)
    });
    let figures = pool.figures();
    assert_eq!((figures.queued.payments, figures.in_line.payments), (20, 0));
    assert_eq!(figures.counters.offered.payments, 22);
}

#[test]
fn payments_go_before_claims_but_claims_keep_their_share() {
    let mut pool = Pool::new(1, 1);
    pool.ask(payment(0));
    pool.ask(claim(1));
    keep_full(&mut pool, secs(12));
    let turn = pool.assigned.iter().position(|(_, job)| *job == 1);
    assert_eq!(turn, Some(Config::default().claim_every as usize));
}

#[test]
fn a_bulk_claim_does_not_stand_behind_the_line_of_claims() {
    let mut pool = Pool::new(1, 1);
    (100..200).for_each(|number| pool.ask(claim(number)));
    pool.ask(bulk_claim(200));
    keep_full(&mut pool, secs(12));
    assert_eq!(pool.answer(200), Some(Answer::Proved(200)));
}

#[test]
fn a_flood_of_bulk_claims_takes_no_turn_from_payments_and_half_from_claims() {
    let config = Config {
        claim_every: 5,
        ..Config::default()
    };
    let mut pool = Pool::with(config, 1, 10);
    (0..300).for_each(|number| pool.ask(bulk_claim(number)));
    (1000..1300).for_each(|number| pool.ask(payment(number)));
    (2000..2300).for_each(|number| pool.ask(claim(number)));
    pool.run(secs(3));
    // The first ten found idle slots.
    let turns = &pool.assigned[10..110];
    let share = |kind| turns.iter().filter(|(_, job)| job / 1000 == kind).count();
    assert_eq!([0, 1, 2].map(share), [10, 80, 10]);
}

#[test]
fn a_payment_waits_for_one_free_slot_however_many_claims_are_queued() {
    let mut pool = Pool::new(10, 4);
    (0..5000).for_each(|number| pool.ask(claim(number)));
    pool.run(secs(2) + STEP);
    for number in 10_000..10_020 {
        pool.ask(payment(number));
    }
    pool.run(2 * PROOF);
    assert!((10_000..10_020).all(|number| pool.answer(number).is_some()));
}

#[test]
fn payments_push_claims_out_of_a_full_queue_but_never_all_of_them() {
    let mut pool = Pool::holding(160, 1);
    (0..160).for_each(|number| pool.ask(claim(number)));
    (1000..1400).for_each(|number| pool.ask(payment(number)));
    let queued = pool.figures().queued;
    assert_eq!((queued.payments, queued.claims), (149, 10));
    assert_eq!(pool.answer(1), None, "the earliest claims stay");
}

#[test]
fn copies_and_held_jobs_are_bounded() {
    let config = Config {
        max_bytes: 8 * BYTES,
        max_copies: 2,
        ..Config::default()
    };
    let mut pool = Pool::with(config, 1, 1);
    (0..2).for_each(|_| pool.ask(payment(0)));
    assert_eq!(pool.refusal_of(payment(0)).cause, Cause::Full);
    let held = |number| Request {
        held: true,
        ..payment(number)
    };
    (1..=2).for_each(|number| pool.ask(held(number)));
    assert_eq!(pool.refusal_of(held(3)).cause, Cause::Full);
}
