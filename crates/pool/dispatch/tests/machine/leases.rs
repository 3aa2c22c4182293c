use tally_dispatch::machine::*;
use tally_pool_link::wire::answer::Result::{BadWitness, Declined};
use tally_pool_link::wire::from_prover;

use crate::pool::*;

#[test]
fn copies_of_a_job_share_one_proof_even_when_they_come_late() {
    let mut pool = Pool::new(2, 2);
    pool.ask(payment(1));
    pool.ask(Request {
        caller: call(2),
        ..payment(1)
    });
    pool.run(secs(1));
    pool.ask(Request {
        caller: call(3),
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
    pool.run(Config::default().max_overdue);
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
fn a_prover_is_named_while_it_stays_slow_and_not_for_one_freeze() {
    let mut pool = Pool::new(2, 1);
    let mut numbers = 0..;
    let mut slow_after = |pool: &mut Pool, rounds, is_held_up| {
        for _ in 0..rounds {
            pool.frozen.extend(Some(1).filter(|_| is_held_up));
            (numbers.by_ref().take(2)).for_each(|number| pool.ask(payment(number)));
            pool.run(secs(1));
            pool.frozen.clear();
            pool.run(secs(1));
        }
        pool.machine.slow_provers()
    };
    assert_eq!(slow_after(&mut pool, 1, true).count, 0);
    let slow = slow_after(&mut pool, 10, true);
    assert!(
        slow.count == 1 && slow.named[0].0.ends_with('1'),
        "{slow:?}"
    );
    assert_eq!(slow_after(&mut pool, 20, false).count, 0);
    assert_eq!(slow_after(&mut pool, 10, true).count, 1);
    pool.kill(1);
    assert_eq!(pool.machine.slow_provers().count, 0);
}

#[test]
fn an_idle_pool_does_not_quote_the_time_of_a_slow_spell() {
    let mut pool = Pool::new(4, 1);
    let usual = pool.figures().expected_wait.payments;
    for number in 0..30 {
        pool.frozen.extend(0..4);
        pool.ask(payment(number));
        pool.run(secs(1));
        pool.frozen.clear();
        pool.run(secs(1));
    }
    assert!(pool.figures().proof_time > 2 * usual);
    assert_eq!(pool.figures().expected_wait.payments, usual);
}

#[test]
fn a_witness_that_kills_provers_is_given_up_and_stays_refused() {
    let mut pool = Pool::new(5, 1);
    pool.ask(payment(1));
    for prover in 0..3 {
        while pool.assigned.last() != Some(&(prover, 1)) {
            pool.run(STEP);
        }
        pool.kill(prover);
    }
    assert!(matches!(pool.answer(1), Some(Answer::Refused(r)) if r.cause == Cause::GivenUp));

    assert_eq!(pool.refusal_of(payment(1)).cause, Cause::GivenUp);
    assert_eq!(pool.assigned.len(), 3);

    pool.ask(link(payment(2), 1, 1));
    assert_eq!(
        pool.assigned.len(),
        4,
        "the account that it names is not to blame"
    );
    pool.run(Config::default().poison_memory + secs(1));
    pool.ask(payment(1));
    assert_eq!(pool.assigned.len(), 5);
}

#[test]
fn a_prover_with_a_bad_proof_is_dropped_and_its_other_jobs_run_elsewhere() {
    let mut pool = Pool::new(2, 2);
    pool.ask(payment(1));
    pool.run(STEP);
    pool.ask(payment(2));
    pool.input(|machine, now| machine.handle_bad_proof(now, 0));
    pool.run(PROOF);
    assert_eq!(pool.dismissed, [(0, Dismissal::BadProof)]);
    assert_eq!(pool.assigned, [(0, 1), (1, 2), (1, 1)]);
    assert_eq!(pool.figures().counters.proofs_made, 2);
}

#[test]
fn jobs_that_come_together_go_to_one_prover_and_others_are_spread() {
    let mut pool = Pool::new(3, 4);
    (1..=3).for_each(|number| pool.ask(payment(number)));
    for number in 4..=6 {
        pool.run(STEP);
        pool.ask(payment(number));
    }
    assert_eq!(
        pool.assigned,
        [(0, 1), (0, 2), (0, 3), (1, 4), (2, 5), (0, 6)]
    );
}

#[test]
fn a_job_that_provers_decline_is_not_taken_for_poison() {
    let mut pool = Pool::new(6, 1);
    pool.ask(payment(1));
    for prover in 0..5 {
        pool.drain(prover);
        pool.say(prover, testing::answer(1, Task::Prove, Declined(true)));
    }
    pool.run(PROOF);
    assert_eq!(pool.answers, [(1, Answer::Proved(1))]);
}

#[test]
fn a_result_for_a_job_that_the_prover_does_not_hold_is_ignored() {
    let mut pool = Pool::new(2, 1);
    pool.ask(payment(1));
    pool.prove(1, 1);
    pool.say(
        1,
        testing::answer(1, Task::Prove, BadWitness(String::new())),
    );
    assert_eq!(pool.answers, []);
}

#[test]
fn a_draining_prover_finishes_its_jobs_and_takes_no_more() {
    let mut pool = Pool::new(2, 2);
    pool.ask(payment(1));
    pool.drain(0);
    (2..6).for_each(|number| pool.ask(payment(number)));
    assert_eq!(pool.dismissed, []);
    pool.run(secs(1));
    assert_eq!(pool.dismissed, [(0, Dismissal::Drained)]);
    assert_eq!(pool.assigned, [(0, 1), (1, 2), (1, 3), (1, 4), (1, 5)]);
    assert_eq!(pool.answers.len(), 5);
}

#[test]
fn jobs_outlast_the_last_prover_in_their_order_or_until_their_time_runs_out() {
    let mut pool = Pool::new(2, 1);
    pool.ask(Request {
        time_left: secs(5),
        ..payment(0)
    });
    (1..=3).for_each(|number| pool.ask(payment(number)));
    (0..2).for_each(|prover| pool.kill(prover));
    pool.run(secs(10));
    assert!(matches!(pool.answers[..], [(0, Answer::Refused(r))] if r.cause == Cause::OutOfTime));
    pool.ask(payment(4));
    assert!(
        pool.quotes.last().unwrap().1 > secs(10),
        "nobody knows when a prover will come"
    );
    pool.join(2, 1);
    pool.run(secs(1));
    assert_eq!(pool.started()[2..], [1, 2, 3, 4]);
}

#[test]
fn a_recall_returns_only_its_own_jobs_from_the_front_of_the_queue() {
    let mut pool = Pool::new(1, 1);
    (0..8).for_each(|number| pool.ask(payment(number)));
    pool.input(|machine, now| machine.handle_recall(now, 2, |caller| caller.job % 2 == 0));
    assert_eq!(pool.answers, [(2, Answer::Returned), (4, Answer::Returned)]);
    pool.ask(Request {
        waited: secs(1),
        moved: true,
        ..payment(20)
    });
    pool.run(PROOF);
    assert_eq!(
        pool.started()[1],
        20,
        "a job that has moved keeps its place"
    );
    assert_eq!(pool.figures().counters.offered.payments, 8);
}

#[test]
fn a_queued_job_is_dropped_only_when_all_its_callers_are_gone() {
    let mut pool = Pool::new(1, 1);
    (1..=3).for_each(|number| pool.ask(payment(number)));
    pool.ask(Request {
        caller: call(4),
        ..payment(3)
    });
    (2..=3).for_each(|job| {
        pool.machine
            .handle_withdrawal(pool.now, job.into(), call(job))
    });
    pool.run(secs(1));
    assert_eq!(
        pool.answers,
        [(1, Answer::Proved(1)), (4, Answer::Proved(3))]
    );
}

#[test]
fn a_witness_that_kills_the_only_prover_is_given_up_too() {
    let mut pool = Pool::new(0, 1);
    pool.ask(payment(1));
    for prover in 0..3 {
        pool.join(prover, 1);
        while pool.assigned.last() != Some(&(prover, 1)) {
            pool.run(STEP);
        }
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

#[test]
fn a_job_whose_only_prover_is_frozen_can_be_recalled_once_its_lease_is_over() {
    let mut pool = Pool::new(1, 1);
    pool.frozen.insert(0);
    let request = payment(1);
    let id = request.job.key;
    pool.ask(request);
    for answers in [vec![], vec![(1, Answer::Returned)]] {
        pool.input(|machine, now| machine.handle_recall_of(now, id));
        assert_eq!(pool.answers, answers);
        pool.run(secs(1));
    }
}

#[test]
fn a_late_prover_keeps_its_job_for_the_whole_lease_only_if_it_answers_echoes() {
    let echo = |at: Time| from_prover::Message::Echo(at.as_micros() as u64).into();
    for (answers_echoes, moves_after) in [(false, ms(300)..=ms(370)), (true, ms(600)..=ms(660))] {
        let mut pool = Pool::new(2, 1);
        pool.frozen.insert(0);
        pool.ask(payment(1));
        let start = pool.now;
        while pool.assigned.len() < 2 {
            pool.run(STEP);
            (u64::from(!answers_echoes)..2).for_each(|prover| pool.say(prover, echo(pool.now)));
        }
        assert_eq!(pool.assigned, [(0, 1), (1, 1)]);
        assert!(
            moves_after.contains(&(pool.now - start)),
            "{:?}",
            pool.now - start
        );
    }
}

fn echo(pool: &mut Pool, prover: LinkId) {
    pool.run(STEP);
    pool.say(
        prover,
        from_prover::Message::Echo(pool.now.as_micros() as u64).into(),
    );
}

#[test]
fn an_outage_that_reaches_the_provers_one_by_one_is_not_taken_for_poison() {
    let mut pool = Pool::new(20, 1);
    pool.ask(payment(1));
    (15..20).for_each(|prover| pool.kill(prover));
    for prover in 0..15 {
        echo(&mut pool, prover);
        pool.kill(prover);
    }
    assert!(pool.assigned.len() >= 3);
    pool.join(20, 1);
    pool.run(secs(6));
    assert_eq!(pool.answers, [(1, Answer::Proved(1))]);
}

#[test]
fn a_claim_that_was_lost_with_every_prover_waits_behind_the_outages_payments() {
    let mut pool = Pool::new(1, 2);
    pool.ask(claim(1));
    pool.ask(payment(2));
    pool.kill(0);
    (3..6).for_each(|number| pool.ask(payment(number)));
    pool.run(secs(1));
    pool.join(1, 1);
    pool.run(secs(2));
    assert_eq!(pool.started()[2..], [2, 3, 4, 5, 1]);
}

#[test]
fn an_attempt_is_taken_back_when_its_silent_prover_returns() {
    let mut pool = Pool::new(2, 1);
    pool.frozen.extend([0, 1]);
    pool.ask(payment(1));
    pool.run(secs(1));
    for (prover, is_present) in [(0, false), (1, false), (0, true)] {
        pool.input(|machine, now| machine.handle_presence(now, prover, is_present));
    }
    pool.kill_work(0);
    echo(&mut pool, 0);
    assert_eq!(pool.assigned, [(0, 1), (1, 1), (0, 1)]);
    pool.kill(0);
    pool.join(2, 1);
    pool.run(secs(6));
    assert_eq!(pool.answers, [(1, Answer::Proved(1))]);
}

#[test]
fn a_witness_that_keeps_coming_back_kills_few_provers_in_an_hour_and_is_never_called_bad() {
    let mut pool = Pool::new(1, 1);
    let (end, mut prover) = (pool.now + secs(3600), 0);
    let mut come_back = Some(pool.now);
    while pool.now < end {
        if come_back.take_if(|at| *at <= pool.now).is_some() {
            pool.ask(payment(1));
        }
        if pool.assigned.last() == Some(&(prover, 1)) {
            pool.kill(prover);
            prover += 1;
            pool.join(prover, 1);
        }
        if let Some((_, Answer::Refused(refusal))) = pool.answers.pop() {
            come_back = Some(pool.now + refusal.retry_after);
        }
        pool.run(secs(1) / 10);
    }
    assert!((4..=10).contains(&prover), "{prover}");
    let refused = Cause::GivenUp.refusal(PROOF);
    assert_eq!(refused.cause(), tally_pool_link::wire::refused::Cause::Full);
}

#[test]
fn a_dispatchers_own_pause_is_not_taken_for_the_time_of_a_proof() {
    let mut pool = Pool::new(2, 64);
    (0..128).for_each(|number| pool.ask(payment(number)));
    pool.now += secs(13);
    pool.run(secs(1));
    assert!(pool.figures().proof_time < secs(2));
    pool.ask(Request {
        time_left: secs(1),
        ..payment(200)
    });
    pool.run(PROOF);
    assert_eq!(pool.answer(200), Some(Answer::Proved(200)));
}
