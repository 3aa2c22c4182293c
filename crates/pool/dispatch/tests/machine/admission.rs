use tally_dispatch::machine::*;

use crate::pool::*;

/// One slot, busy, with a full queue of 8 s: jobs 0 to 40.
fn full_pool() -> Pool {
    let mut pool = Pool::new(1, 1);
    (0..=40).for_each(|number| pool.ask(payment(number)));
    assert_eq!(pool.answers, []);
    pool
}

/// Lets time pass while newcomers take all the room that appears.
fn keep_full(pool: &mut Pool, time: std::time::Duration) {
    let end = pool.now + time;
    while pool.now < end {
        pool.run(STEP);
        while pool.figures().queued.payments < 40 {
            pool.ask(payment(1000 + pool.figures().counters.offered.payments));
        }
    }
}

#[test]
fn a_refusal_quotes_the_wait_behind_the_queue_and_the_line() {
    let mut pool = full_pool();
    let first = pool.refusal_of(payment(100));
    assert_eq!(
        (first.cause, first.expected_wait),
        (Cause::Busy, PROOF * 41)
    );
    assert_eq!(pool.refusal_of(payment(101)).expected_wait, PROOF * 42);
    assert!(first.retry_after > secs(1) && first.retry_after < first.expected_wait);
    assert_eq!(pool.figures().in_line.payments, 2);
}

#[test]
fn a_job_that_would_expire_in_the_queue_is_not_admitted() {
    let mut pool = Pool::new(1, 1);
    (0..20).for_each(|number| pool.ask(payment(number)));
    assert_eq!(
        pool.refusal_of(Request {
            time_left: secs(4),
            ..payment(50)
        })
        .cause,
        Cause::Busy
    );
    pool.run(secs(5));
    assert_eq!(
        pool.refusal_of(Request {
            time_left: secs(1),
            ..payment(51)
        })
        .cause,
        Cause::TooLate
    );
}

#[test]
fn a_job_whose_turn_does_not_come_in_time_gets_a_ticket_not_a_proof() {
    let mut pool = Pool::new(10, 1);
    (0..400).for_each(|number| pool.ask(payment(number)));
    (1..10).for_each(|prover| pool.kill(prover));
    pool.run(LIFE);
    let has_ticket = |answer: &Answer| matches!(answer, Answer::Refused(r) if r.ticket.is_some());
    let tickets = pool
        .answers
        .iter()
        .filter(|(_, answer)| has_ticket(answer))
        .count() as u64;
    let counters = pool.figures().counters;
    assert_eq!(
        (tickets + counters.proofs_made, counters.proofs_wasted),
        (400, 0)
    );
    assert!(counters.proofs_made <= 70, "14 s hold 70 proofs");
}

#[test]
fn a_ticket_keeps_its_place_with_a_rebuilt_witness_at_another_dispatcher() {
    let ticket = full_pool().refusal_of(payment(100)).ticket.unwrap();
    let mut other = Pool::new(1, 1);
    other.run(secs(1));
    keep_full(&mut other, secs(5));
    let (started, offered) = (other.assigned.len(), other.figures().counters.offered);

    other.ask(Request {
        job: payment(101).job,
        ticket: Some(ticket),
        ..payment(100)
    });
    other.run(PROOF);
    assert_eq!(other.assigned[started], (0, 101));
    assert_eq!(
        other.figures().counters.offered,
        offered,
        "it was counted where it first asked"
    );
    assert_eq!(
        other.figures().in_line.payments,
        1,
        "the last in the queue gave way"
    );
}

#[test]
fn hammering_with_or_without_the_ticket_changes_nothing() {
    let mut pool = full_pool();
    let Refusal {
        ticket,
        retry_after,
        ..
    } = pool.refusal_of(payment(100));
    for shown in [ticket, None, ticket, None] {
        pool.run(retry_after.mul_f64(0.24));
        assert_eq!(
            pool.refusal_of(Request {
                ticket: shown,
                ..payment(100)
            })
            .ticket,
            ticket
        );
    }
    let figures = pool.figures();
    assert_eq!(
        (figures.counters.offered.payments, figures.in_line.payments),
        (42, 1)
    );
}

#[test]
fn nobody_is_turned_away_from_a_free_slot() {
    let mut pool = full_pool();
    let ticket = pool.refusal_of(payment(100)).ticket;
    (101..500).for_each(|number| pool.ask(payment(number)));
    pool.join(1, 43);
    pool.ask(Request {
        ticket,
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
        ticket,
        ..payment(101)
    });
    assert_eq!(borrowed.ticket.unwrap().place, pool.now);
    keep_full(&mut pool, Config::default().ticket_life);
    let stale = pool.refusal_of(Request {
        ticket,
        ..payment(100)
    });
    assert_eq!(stale.ticket.unwrap().place, pool.now);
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
        ticket,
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
    let mut pool = full_pool();
    pool.ask(claim(100));
    (101..200).for_each(|number| _ = pool.refusal_of(claim(number)));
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
fn a_bulk_claim_displaces_its_own_claim_and_is_displaced_by_its_own_payment() {
    let mut pool = full_pool();
    let of_account = |request: Request<TestJob>| Request {
        applicant: Applicant {
            account: 100,
            ..request.applicant
        },
        ..request
    };
    pool.ask(claim(100));
    pool.ask(of_account(bulk_claim(101)));
    let queued = pool.figures().queued;
    assert_eq!((queued.claims, queued.bulk_claims), (0, 1));
    pool.ask(of_account(payment(102)));
    let figures = pool.figures();
    assert_eq!(
        figures.queued.all_claims() + figures.in_line.all_claims(),
        0
    );
}

#[test]
fn a_payment_displaces_its_own_waiting_claim_and_no_other() {
    let mut pool = full_pool();
    pool.ask(claim(100));
    pool.refusal_of(claim(101));
    pool.refusal_of(claim(102));
    for account in [100, 101] {
        let applicant = payment(account).applicant;
        pool.ask(Request {
            applicant,
            ..payment(account + 100)
        });
    }
    assert!(matches!(pool.answer(100), Some(Answer::Refused(told)) if told.ticket.is_some()));
    let figures = pool.figures();
    assert_eq!((figures.queued.claims, figures.in_line.claims), (0, 1));
}

#[test]
fn one_account_cannot_fill_the_pool() {
    let mut pool = Pool::new(100, 4);
    let greedy = |number| Request {
        applicant: payment(0).applicant,
        ..payment(number)
    };
    (0..8).for_each(|number| pool.ask(greedy(number)));
    assert_eq!(pool.refusal_of(greedy(8)).cause, Cause::AccountLimit);
    pool.run(PROOF);
    pool.ask(greedy(8));
    assert_eq!(pool.assigned.len(), 9);
}

#[test]
fn the_queue_the_copies_and_the_line_are_bounded() {
    let config = Config {
        max_bytes: 5000,
        max_copies: 2,
        max_holders: 3,
        ..Config::default()
    };
    let mut pool = Pool::with(config, 1, 1);
    (0..2).for_each(|_| pool.ask(payment(0)));
    assert_eq!(pool.refusal_of(payment(0)).cause, Cause::AccountLimit);
    (1..4).for_each(|number| pool.ask(payment(number)));
    assert!((4..20).all(|number| pool.refusal_of(payment(number)).ticket.is_some()));
    assert_eq!(
        (
            pool.figures().queued.payments,
            pool.figures().in_line.payments
        ),
        (3, 3)
    );
}
