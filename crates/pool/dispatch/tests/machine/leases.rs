use tally_dispatch::machine::*;

use crate::pool::*;

#[test]
fn copies_of_a_job_share_one_proof_even_when_they_come_late() {
    let mut pool = Pool::new(2, 2);
    pool.ask(payment(1));
    pool.ask(Request {
        caller: 2,
        ..payment(1)
    });
    pool.run(secs(1));
    pool.ask(Request {
        caller: 3,
        ..payment(1)
    });
    assert_eq!(
        pool.answers,
        [1, 2, 3].map(|caller| (caller, Answer::Proved(1)))
    );
    assert_eq!(pool.assigned.len(), 1);
    assert_eq!(pool.figures().counters.offered.payments, 1);
}

#[test]
fn a_bad_witness_under_an_honest_intent_costs_only_its_sender() {
    let mut pool = Pool::new(1, 1);
    pool.ask(payment(9));
    let job = TestJob {
        id: 1,
        witness: Witness::Bad,
    };
    (10..20).for_each(|caller| {
        pool.ask(Request {
            caller,
            job,
            ..payment(1)
        })
    });
    pool.ask(payment(1));
    pool.run(secs(1));
    assert_eq!(pool.answer(1), Some(Answer::Proved(1)));
    assert!((10..20).all(|caller| pool.answer(caller) == Some(Answer::BadWitness)));
}

#[test]
fn a_dead_provers_job_restarts_at_once_and_ahead_of_the_queue() {
    let mut pool = Pool::new(2, 1);
    (1..=4).for_each(|number| pool.ask(payment(number)));
    pool.kill(0);
    pool.run(PROOF);
    assert_eq!(pool.assigned, [(0, 1), (1, 2), (1, 1), (1, 3)]);
}

#[test]
fn a_prover_that_wakes_after_its_lease_causes_no_second_answer() {
    let mut pool = Pool::new(2, 1);
    pool.frozen.insert(0);
    pool.ask(payment(1));
    pool.run(secs(1));
    assert_eq!(pool.assigned, [(0, 1), (1, 1)]);
    assert_eq!(pool.figures().provers_serving, 1);

    pool.frozen.clear();
    pool.run(secs(1));
    assert_eq!(pool.answers, [(1, Answer::Proved(1))]);
    let Figures {
        counters,
        provers_serving,
        ..
    } = pool.figures();
    assert_eq!(
        (
            counters.proofs_made,
            counters.proofs_wasted,
            provers_serving
        ),
        (2, 1, 2)
    );
}

#[test]
fn a_straggler_that_finishes_first_still_wins() {
    let mut pool = Pool::new(2, 1);
    pool.frozen.extend([0, 1]);
    pool.ask(payment(1));
    pool.run(secs(1));
    pool.frozen.remove(&0);
    pool.run(STEP);
    assert_eq!(pool.answers, [(1, Answer::Proved(1))]);
}

#[test]
fn a_prover_past_its_lease_gets_no_more_jobs_and_is_dropped_in_the_end() {
    let mut pool = Pool::new(2, 4);
    pool.frozen.insert(0);
    pool.ask(payment(1));
    pool.run(secs(1));
    (2..10).for_each(|number| pool.ask(payment(number)));
    pool.run(LIFE);
    assert_eq!(
        pool.assigned
            .iter()
            .filter(|(prover, _)| *prover == 0)
            .count(),
        1
    );
    assert_eq!(pool.dismissed, [(0, Dismissal::Hung)]);
}

#[test]
fn leases_grow_when_every_proof_is_slow() {
    let mut pool = Pool::new(4, 1);
    for number in 0..30 {
        pool.frozen.extend(0..4);
        pool.ask(payment(number));
        pool.run(secs(1));
        pool.frozen.clear();
        pool.run(secs(1));
    }
    assert!(pool.figures().counters.second_attempts < 8);
}

#[test]
fn a_witness_that_kills_provers_is_given_up_and_stays_refused_when_rebuilt() {
    let mut pool = Pool::new(5, 1);
    pool.ask(payment(1));
    for prover in 0..3 {
        while pool.assigned.last() != Some(&(prover, 1)) {
            pool.run(STEP);
        }
        pool.kill(prover);
    }
    assert!(matches!(pool.answer(1), Some(Answer::Refused(r)) if r.cause == Cause::GivenUp));

    let rebuilt = || Request {
        job: payment(2).job,
        ..payment(1)
    };
    assert_eq!(pool.refusal_of(rebuilt()).cause, Cause::GivenUp);
    assert_eq!(pool.assigned.len(), 3);

    pool.run(Config::default().poison_memory + secs(1));
    pool.ask(rebuilt());
    assert_eq!(pool.assigned.len(), 4);
}

#[test]
fn provers_that_return_bad_proofs_are_dropped_and_the_job_is_not_blamed() {
    let mut pool = Pool::new(5, 1);
    pool.liars.extend(0..4);
    pool.ask(payment(1));
    pool.run(secs(2));
    assert_eq!(pool.answers, [(1, Answer::Proved(1))]);
    assert_eq!(
        pool.dismissed,
        [0, 1, 2, 3].map(|prover| (prover, Dismissal::BadProof))
    );
}

#[test]
fn a_result_for_a_job_that_the_prover_does_not_hold_is_ignored() {
    let mut pool = Pool::new(2, 1);
    pool.ask(payment(1));
    pool.input(|machine, now| machine.handle_proof(now, 1, 1, 1));
    pool.input(|machine, now| machine.handle_bad_witness(now, 1, 1, ()));
    assert_eq!(pool.answers, []);
}

#[test]
fn a_draining_prover_finishes_its_jobs_and_takes_no_more() {
    let mut pool = Pool::new(2, 2);
    pool.ask(payment(1));
    pool.input(|machine, now| machine.handle_prover_draining(now, 0));
    (2..6).for_each(|number| pool.ask(payment(number)));
    assert_eq!(pool.dismissed, []);
    pool.run(secs(1));
    assert_eq!(pool.dismissed, [(0, Dismissal::Drained)]);
    assert_eq!(pool.assigned, [(0, 1), (1, 2), (1, 3), (1, 4), (1, 5)]);
    assert_eq!(pool.answers.len(), 5);
}

#[test]
fn waiting_jobs_are_sent_elsewhere_with_their_places_when_the_last_prover_leaves() {
    let mut pool = Pool::new(1, 1);
    let asked = pool.now;
    (1..=3).for_each(|number| pool.ask(payment(number)));
    pool.run(ms(100));
    pool.kill(0);
    assert_eq!((pool.answers.len(), pool.machine.weight()), (3, 0));
    for (_, answer) in pool.answers {
        let Answer::Refused(refusal) = answer else {
            panic!("{answer:?}")
        };
        assert_eq!(
            (refusal.cause, refusal.ticket.unwrap().place),
            (Cause::NoProvers, asked)
        );
    }
}

#[test]
fn a_queued_job_is_dropped_only_when_all_its_callers_are_gone() {
    let mut pool = Pool::new(1, 1);
    (1..=3).for_each(|number| pool.ask(payment(number)));
    pool.ask(Request {
        caller: 4,
        ..payment(3)
    });
    pool.machine
        .handle_callers_gone(|caller| [2, 3].contains(caller));
    pool.run(secs(1));
    assert_eq!(
        pool.answers,
        [(1, Answer::Proved(1)), (4, Answer::Proved(3))]
    );
}

#[test]
fn a_witness_that_kills_the_only_prover_is_given_up_too() {
    let mut pool = Pool::new(0, 1);
    for prover in 0..3 {
        pool.join(prover, 1);
        pool.ask(payment(1));
        pool.kill(prover);
    }
    pool.join(3, 1);
    assert_eq!(pool.refusal_of(payment(1)).cause, Cause::GivenUp);
}

#[test]
fn provers_that_die_together_do_not_get_an_innocent_job_given_up() {
    for others_are_busy in [false, true] {
        let mut pool = Pool::new(20, 1);
        pool.ask(payment(1));
        (0..18).for_each(|prover| pool.kill(prover));
        if others_are_busy {
            pool.run(STEP);
            pool.ask(payment(2));
        }
        pool.run(if others_are_busy { PROOF * 2 } else { secs(4) });
        assert_eq!(pool.answer(1), Some(Answer::Proved(1)));
    }
}

#[test]
fn a_prover_holds_a_spare_job_only_while_the_queue_is_long() {
    let mut pool = Pool::new(2, 1);
    (0..6).for_each(|number| pool.ask(payment(number)));
    pool.run(PROOF);
    assert_eq!(pool.assigned[2..], [(0, 2), (0, 3), (1, 4)]);
    assert_eq!(pool.figures().slots_busy, 2);
    pool.run(PROOF * 2);
    assert_eq!((pool.answers.len(), pool.figures().proof_time), (6, PROOF));
}

#[test]
fn a_dead_or_frozen_provers_spare_job_is_proved_elsewhere() {
    for dies in [true, false] {
        let mut pool = Pool::new(2, 1);
        (0..20).for_each(|number| pool.ask(payment(number)));
        pool.run(PROOF);
        if dies {
            pool.kill(0);
        } else {
            pool.frozen.insert(0);
        }
        pool.run(secs(4));
        (0..20).for_each(|number| assert_eq!(pool.answer(number), Some(Answer::Proved(number))));
    }
}
