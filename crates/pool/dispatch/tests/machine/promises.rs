//! Jobs whose phones have left.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tally_dispatch::machine::*;
use tally_pool_link::{
    longest_promise,
    wire::{self, from_gateway::Message},
};

use crate::pool::*;

fn promise(pool: &mut Pool, request: Request) {
    promise_for(pool, secs(12), request);
}

fn promise_for(pool: &mut Pool, time_left: Duration, request: Request) {
    let key = request.job.key;
    pool.ask(Request {
        time_left,
        ..request
    });
    pool.input(|machine, now| machine.handle_promise(now, key));
}

/// Half a minute of work with earlier places, as ticket holders bring.
fn overtake(pool: &mut Pool) {
    for number in 1000..1150 {
        pool.ask(Request {
            waited: secs(20),
            ..payment(number)
        });
    }
}

#[test]
fn a_promised_job_that_is_overtaken_is_proved_in_time_and_no_sooner_than_it_must_be() {
    for request in [payment(1), claim(1)] {
        let mut pool = Pool::new(1, 1);
        pool.ask(payment(0));
        pool.ask(claim(2));
        promise(&mut pool, request);
        overtake(&mut pool);
        pool.run(secs(7));
        assert_eq!(pool.answer(1), None);
        pool.run(secs(2));
        assert_eq!(pool.answer(1), Some(Answer::Proved(1)));
    }
}

#[test]
fn a_job_that_is_promised_on_more_time_than_it_came_with_keeps_its_place() {
    let mut pool = Pool::new(1, 1);
    (0..100).for_each(|number| pool.ask(payment(number)));
    pool.ask(Request {
        time_left: secs(5),
        ..payment(100)
    });
    let promise = Message::Promise(wire::Promise {
        needed_in_us: None,
        job: 100,
        time_left_ms: 60_000,
    });
    pool.input(|machine, now| machine.handle_gateway_message(now, GATEWAY, promise.into()));
    pool.run(secs(21));
    assert_eq!(pool.turn_of(100), Some(100));
}

#[test]
fn a_promised_job_takes_its_more_patient_parent_along() {
    let mut pool = Pool::new(1, 1);
    (10..15).for_each(|number| pool.ask(payment(number)));
    pool.ask(link(payment(1), 7, 1));
    promise(&mut pool, link(payment(2), 7, 2));
    overtake(&mut pool);
    pool.run(secs(10));
    assert!(pool.turn_of(1).is_some() && pool.turn_of(1) < pool.turn_of(2));
}

/// As a gateway does: only if the quote after its check fits.
fn offer(pool: &mut Pool, time_left: Duration, request: Request) -> Vec<u64> {
    let number = request.caller.job;
    pool.ask(checked(time_left, request));
    pool.run(STEP);
    promise_what_fits(pool, time_left, &[number])
}

fn assert_proved(pool: &Pool, promised: &[u64]) {
    let is_proved = |it: &&u64| pool.answer(**it) == Some(Answer::Proved(**it));
    let dropped = promised.len() - promised.iter().filter(is_proved).count();
    assert!(dropped == 0, "{dropped} of {}", promised.len());
}

fn of_one_chain(number: u64) -> Request {
    link(payment(number), 7, number + 1)
}

/// For 70 s each phone pays from a new account as soon as its last payment has its proof.
fn keep_paying(pool: &mut Pool, phones: usize, mut pay: impl FnMut(&mut Pool, Request)) {
    let (mut open, mut numbers) = (Vec::new(), 1000..);
    let end = pool.now + secs(70);
    while pool.now < end {
        open.retain(|&number| match pool.answer(number) {
            Some(Answer::Proved(_)) => false,
            None => true,
            Some(other) => panic!("with {phones} phones, at {:?}: {other:?}", pool.now),
        });
        for number in numbers.by_ref().take(phones - open.len()) {
            pay(pool, payment(number));
            open.push(number);
        }
        pool.run(PROOF);
    }
}

/// Jobs that were promised at a lost dispatcher join the promised queue whatever it holds.
#[test]
fn promises_that_have_moved_here_are_kept_and_cost_no_later_one_its_deadline() {
    for job in [claim, of_one_chain] {
        for taps_a_second in [3, 10] {
            let (mut pool, mut promised) = (Pool::new(1, 1), Vec::from_iter(0..150));
            (0..150).for_each(|it| promise_for(&mut pool, secs(70), job(it)));
            for number in 1000..1000 + 70 * taps_a_second {
                promised.extend(offer(&mut pool, secs(10), payment(number)));
                pool.run(secs(1) / taps_a_second as u32 - STEP);
            }
            pool.run(secs(10));
            assert!(promised.len() > 150 + 20, "{}", promised.len());
            assert_proved(&pool, &promised);
        }
    }
}

/// Each is promised only if its own share of the turns would reach it in time.
#[test]
fn promised_claims_and_chains_leave_other_payments_seven_turns_in_eight() {
    for job in [claim, of_one_chain] {
        let mut pool = Pool::new(1, 1);
        let promised = Vec::from_iter((0..400).flat_map(|it| offer(&mut pool, secs(70), job(it))));
        let before = pool.started().len();
        keep_paying(&mut pool, 12, Pool::ask);
        assert!(promised.len() >= 3, "{promised:?}");
        assert_proved(&pool, &promised);
        let payments = |turns: &[u64]| turns.iter().filter(|it| **it >= 1000).count();
        let fewest = pool.started()[before..].windows(64).map(payments).min();
        assert!(fewest >= Some(56), "{fewest:?}");
    }
}

#[test]
fn a_job_on_many_that_are_due_later_is_not_promised_and_one_on_a_few_takes_them_along() {
    for (below, is_promised) in [(150, false), (4, true)] {
        let mut pool = Pool::new(1, 1);
        (500..520).for_each(|number| pool.ask(payment(number)));
        (0..below).for_each(|it| _ = offer(&mut pool, LIFE, link(claim(it), 7, it)));
        let promised = offer(&mut pool, secs(12), link(payment(below), 7, below));
        assert_eq!(!promised.is_empty(), is_promised);
        overtake(&mut pool);
        pool.run(secs(10));
        assert!(!is_promised || (0..=below).all(|it| pool.turn_of(it).is_some()));
    }
}

#[test]
fn promises_outlast_the_loss_of_a_third_of_the_provers_at_any_time_in_an_overload() {
    for lost_at in [5, 15, 30, 60] {
        let (mut pool, mut promised) = (Pool::new(6, 1), Vec::new());
        for number in 0..9000 {
            promised.extend(offer(&mut pool, secs(30), payment(number)));
            if number == lost_at * 100 {
                (0..2).for_each(|prover| pool.kill(prover));
            }
        }
        pool.run(secs(30));
        assert!(promised.len() > 450, "{}", promised.len());
        assert_proved(&pool, &promised);
    }
}

#[test]
fn rivals_of_a_promised_job_take_no_turn_from_the_line() {
    let mut pool = Pool::new(1, 1);
    let promised = Vec::from_iter((0..30).flat_map(|it| offer(&mut pool, secs(12), payment(it))));
    overtake(&mut pool);
    (2000..2100).for_each(|it| pool.ask(checked(secs(12), link(payment(it), 20, 1))));
    pool.run(secs(12));
    assert!(promised.contains(&25));
    assert_proved(&pool, &promised);
}

#[test]
fn a_short_patience_is_no_way_past_the_queue() {
    let mut pool = Pool::new(1, 1);
    (0..100).for_each(|number| pool.ask(payment(number)));
    assert!(offer(&mut pool, secs(12), payment(100)).is_empty());
    pool.run(secs(21));
    assert_eq!(pool.turn_of(100), None);
}

#[test]
fn a_chain_that_was_not_promised_keeps_to_its_share_however_short_its_time() {
    let mut pool = Pool::new(1, 1);
    for number in 0..150 {
        pool.ask(Request {
            time_left: secs(70),
            ..of_one_chain(number)
        });
    }
    keep_paying(&mut pool, 12, Pool::ask);
    let started = &pool.started()[280..344];
    assert_eq!(started.iter().filter(|it| **it < 150).count(), 64 / 16);
}

#[test]
fn every_job_whose_longest_wait_can_be_promised_outlasts_a_busy_spell() {
    let of_five_chains = |it| link(payment(it), it % 5, it / 5 + 1);
    let of_both_kinds = |it| [claim, bulk_claim][it as usize % 2](it);
    let cases = [
        (claim as fn(u64) -> Request, 2),
        (of_both_kinds, 4),
        (of_one_chain, 8),
        (of_five_chains, 20),
    ];
    for (job, fewest) in cases {
        let (mut pool, time_left) = (Pool::new(1, 1), secs(70));
        let promised = (0..150).flat_map(|it| offer(&mut pool, time_left, job(it)));
        let promised = Vec::from_iter(promised);
        assert_eq!(pool.checked.len(), 150);
        keep_paying(&mut pool, 12, Pool::ask);
        assert_proved(&pool, &promised);
        assert!(promised.len() >= fewest, "{promised:?}");
    }
    // They come at once, and the later payments want places in the promised queue too.
    for (job, fewest) in cases {
        let (mut pool, time_left) = (Pool::new(1, 1), secs(70));
        (0..150).for_each(|it| pool.ask(checked(time_left, job(it))));
        pool.run(PROOF);
        assert_eq!(pool.checked.len(), 150);
        let first = (0..150).flat_map(|it| promise_what_fits(&mut pool, time_left, &[it]));
        let (first, mut later) = (Vec::from_iter(first), Vec::new());
        keep_paying(&mut pool, 12, |pool, it| {
            later.extend(offer(pool, secs(10), it))
        });
        pool.run(secs(10));
        assert!(first.len() >= fewest, "{first:?}");
        assert!(later.len() >= 100, "{}", later.len());
        assert_proved(&pool, &[first, later].concat());
    }
}

#[test]
fn a_burst_of_short_chains_is_promised_no_more_than_the_pool_can_prove() {
    for nonces in [[1, 2, 3, 4], [4, 3, 2, 1]] {
        let (mut pool, time_left, mut promised) = (Pool::new(2, 1), secs(30), Vec::new());
        for account in 0..150 {
            let number = |nonce| 4 * account + nonce;
            for nonce in nonces {
                pool.ask(checked(
                    time_left,
                    link(payment(number(nonce)), account, nonce),
                ));
            }
            pool.run(ms(20));
            for number in (1..=4).map(number) {
                let quote = pool.quotes.iter().rfind(|it| it.0 == number).map(|it| it.1);
                let wait = quote.max(pool.longest_waits.get(&number).copied());
                if wait > Some(longest_promise(time_left)) {
                    break;
                }
                pool.input(|machine, now| machine.handle_promise(now, number.into()));
                promised.push(number);
            }
        }
        pool.run(time_left);
        let is_dropped = |number: &&u64| pool.answer(**number) != Some(Answer::Proved(**number));
        let dropped = promised.iter().filter(is_dropped).count();
        assert!(dropped == 0, "{dropped} of {}", promised.len());
        assert!(promised.len() >= 150, "{}", promised.len());
    }
}

/// An overload turns no job away that has moved, so the promised queue meets every one of these.
fn checked(time_left: Duration, request: Request) -> Request {
    Request {
        time_left,
        check: true,
        moved: true,
        ..request
    }
}

#[test]
fn payments_that_were_promised_leave_no_debt_to_their_accounts_next() {
    let mut pool = Pool::new(2, 1);
    (1000..1020).for_each(|it| pool.ask(payment(it)));
    for step in 0..300 {
        if step % 6 == 0 {
            let nonce = step / 6 + 1;
            pool.ask(checked(secs(120), link(payment(nonce), 1, nonce)));
            pool.run(ms(20));
            pool.input(|machine, now| machine.handle_promise(now, nonce.into()));
            pool.run(ms(80));
        } else {
            pool.ask(checked(secs(120), payment(2000 + step)));
            pool.run(ms(100));
        }
    }
    pool.ask(checked(secs(120), link(payment(51), 1, 51)));
    pool.run(ms(20));
    assert_eq!(promise_what_fits(&mut pool, secs(120), &[51]), [51]);
    let (_, wait) = *pool.quotes.iter().rfind(|it| it.0 == 51).unwrap();
    assert!(wait < secs(8), "{wait:?}");
}

/// They come with their promises, and are checked afterwards.
#[test]
fn no_later_job_passes_short_chains_that_have_moved() {
    for nonces in [[1, 2, 3, 4], [4, 3, 2, 1]] {
        let mut pool = Pool::new(2, 1);
        pool.run(secs(5));
        let mut numbers = Vec::new();
        for (account, nonce) in (0..38).flat_map(|it| nonces.map(|nonce| (it, nonce))) {
            let number = 4 * account + nonce;
            let moved = Request {
                waited: secs(3),
                check: true,
                ..link(payment(number), account, nonce)
            };
            promise_for(&mut pool, secs(25), moved);
            numbers.push(number);
        }
        for number in 1000..1250 {
            pool.ask(Request {
                waited: secs(2),
                ..checked(secs(120), payment(number))
            });
        }
        pool.run(secs(25));
        numbers.retain(|it| pool.answer(*it) != Some(Answer::Proved(*it)));
        assert!(numbers.is_empty(), "{} were dropped", numbers.len());
    }
}

#[test]
fn long_chains_are_promised_no_more_than_their_share_can_prove() {
    let (mut pool, time_left, mut promised) = (Pool::new(10, 1), secs(40), Vec::new());
    (5000..5200).for_each(|it| pool.ask(payment(it)));
    for account in 0..100 {
        let number = |nonce| 10 * account + nonce;
        for nonce in 1..=10 {
            let request = link(payment(number(nonce)), account, nonce);
            pool.ask(checked(time_left, request));
        }
        pool.run(ms(20));
        for number in (1..=10).map(number) {
            let quote = pool.quotes.iter().rfind(|it| it.0 == number).map(|it| it.1);
            if quote.max(pool.longest_waits.get(&number).copied())
                > Some(longest_promise(time_left))
            {
                break;
            }
            pool.input(|machine, now| machine.handle_promise(now, number.into()));
            promised.push(number);
        }
    }
    for number in 10_000..13_000 {
        promise_for(
            &mut pool,
            secs(120),
            link(payment(number), number / 4, number % 4 + 1),
        );
    }
    pool.run(time_left);
    let count = promised.len();
    promised.retain(|it| pool.answer(*it) != Some(Answer::Proved(*it)));
    assert!(
        promised.is_empty(),
        "promises are broken: {} of {count}",
        promised.len()
    );
    assert!(count >= 400, "{count}");
}

/// As a gateway does: up to the first whose longest wait does not fit. Returns those that it promised.
fn promise_what_fits(pool: &mut Pool, time_left: Duration, chain: &[u64]) -> Vec<u64> {
    let fits = |it: &&u64| pool.longest_waits.get(*it) <= Some(&longest_promise(time_left));
    let promised = Vec::from_iter(chain.iter().take_while(fits).copied());
    for &number in &promised {
        pool.input(|machine, now| machine.handle_promise(now, number.into()));
    }
    promised
}

/// Each account sends one chain. All are quoted before any is promised, `together` at a time.
fn offer_chains(
    pool: &mut Pool,
    time_left: Duration,
    accounts: Range<u64>,
    length: u64,
    together: usize,
) -> Vec<u64> {
    let mut promised = Vec::new();
    for accounts in Vec::from_iter(accounts).chunks(together) {
        let chain = |account: u64| Vec::from_iter((0..length).map(|it| 1000 * account + it));
        for number in accounts.iter().flat_map(|it| chain(*it)) {
            let request = link(payment(number), number / 1000, number % 1000);
            pool.ask(checked(time_left, request));
        }
        pool.run(ms(20));
        for &account in accounts {
            promised.extend(promise_what_fits(pool, time_left, &chain(account)));
        }
    }
    promised
}

#[test]
fn no_promise_is_broken_when_bursts_follow_long_chains() {
    // The chains' length, how many come together, and the later chains' length and time.
    let cases = [
        (10, 1, 4, 120),
        (10, 100, 4, 120),
        (10, 100, 1, 30),
        (40, 1, 1, 120),
        (40, 10, 10, 40),
    ];
    for case @ (length, together, later_length, later_secs) in cases {
        let mut pool = Pool::new(10, 1);
        (0..200).for_each(|it| pool.ask(payment(it)));
        let mut promised = offer_chains(&mut pool, secs(40), 1..101, length, together);
        assert!(promised.len() >= 400, "{case:?}: {}", promised.len());
        let (time_left, accounts) = (secs(later_secs), 101..101 + 3000 / later_length);
        promised.extend(offer_chains(
            &mut pool,
            time_left,
            accounts,
            later_length,
            3000,
        ));
        pool.run(time_left.max(secs(40)));
        let answers = BTreeMap::from_iter(pool.answers.iter().copied());
        let is_dropped = |it: &&u64| answers.get(*it) != Some(&Answer::Proved(**it));
        let dropped = promised.iter().filter(is_dropped).count();
        assert!(dropped == 0, "{case:?}: {dropped} of {}", promised.len());
    }
}

#[test]
fn no_promise_counts_on_more_jobs_running_out_of_time() {
    let mut pool = Pool::new(4, 1);
    offer_chains(&mut pool, secs(8), 1..600, 1, 600);
    pool.run(secs(9));
    assert!(pool.figures().counters.out_of_time > 400);
    let mut promised = offer_chains(&mut pool, secs(8), 600..1200, 1, 5);
    assert!(promised.len() >= 67, "{}", promised.len());
    pool.run(secs(8));
    promised.retain(|it| pool.answer(*it) != Some(Answer::Proved(*it)));
    assert!(promised.is_empty(), "{} were dropped", promised.len());
}

/// A gateway judges a job that is sent again by what remains of its last quote.
#[test]
fn no_promise_is_made_on_an_old_quote_that_later_jobs_have_passed() {
    let mut pool = Pool::new(2, 1);
    let (mut promised, mut refused) = (Vec::new(), Vec::new());
    for account in 1..112 {
        let end = pool.now + secs(30);
        let at_once = offer_chains(&mut pool, secs(30), account..account + 1, 4, 1);
        let rest = (at_once.len() as u64..4).map(|it| 1000 * account + it);
        refused.extend(rest.map(|it| (it, pool.now + pool.longest_waits[&it], end)));
        promised.extend(at_once);
    }
    for _ in 0..27 {
        pool.run(secs(1));
        let now = pool.now;
        let fits = |(_, ready_by, end): &mut (u64, Time, Time)| {
            (now..=now + longest_promise(*end - now)).contains(ready_by)
        };
        for (number, ..) in refused.extract_if(.., fits) {
            pool.input(|machine, now| machine.handle_promise(now, number.into()));
            promised.push(number);
        }
    }
    pool.run(secs(3));
    assert!(promised.len() >= 165, "{}", promised.len());
    promised.retain(|it| pool.answer(*it) != Some(Answer::Proved(*it)));
    assert!(promised.is_empty(), "{} were dropped", promised.len());
}

#[test]
fn long_chains_take_no_turn_from_payments_that_were_promised_before_they_came() {
    let mut pool = Pool::new(10, 1);
    let mut promised = offer_chains(&mut pool, secs(20), 1..681, 1, 680);
    assert!(promised.len() >= 450, "{}", promised.len());
    pool.run(ms(700));
    promised.extend(offer_chains(&mut pool, secs(60), 700..760, 10, 1));
    promised.extend(offer_chains(&mut pool, secs(120), 800..820, 60, 1));
    pool.run(secs(120));
    promised.retain(|it| pool.answer(*it) != Some(Answer::Proved(*it)));
    assert!(promised.is_empty(), "{} were dropped", promised.len());
}

/// A gateway asks for no new quote when a job's patience grows.
#[test]
fn a_quote_that_later_jobs_may_pass_fits_no_longer_patience() {
    let mut pool = Pool::new(2, 1);
    let promised = offer_chains(&mut pool, secs(15), 1..61, 4, 1);
    let last = 60_003;
    assert!(!promised.contains(&last));
    let (wait, patience) = (pool.longest_waits[&last], secs(3600));
    assert!(wait > patience + longest_promise(patience), "{wait:?}");
}

#[test]
fn a_chain_joins_whole_though_its_one_deadline_arrives_a_little_unevenly() {
    let mut pool = Pool::new(1, 4);
    (1000..1020).for_each(|number| pool.ask(payment(number)));
    let chain = Vec::from_iter(0..200);
    for &number in &chain {
        let error = Duration::from_micros(40 * (50 - number % 50));
        pool.ask(checked(secs(600) + error, of_one_chain(number)));
    }
    pool.run(STEP);
    assert_eq!(promise_what_fits(&mut pool, secs(600), &chain), chain);
}

#[test]
fn a_parent_that_moves_is_still_due_by_its_childs_deadline() {
    let mut pool = Pool::new(1, 1);
    pool.ask(payment(0));
    pool.ask(payment(1));
    let promise = Message::Promise(wire::Promise {
        job: 1,
        time_left_ms: 60_000,
        needed_in_us: Some(10_000_000),
    });
    pool.input(|machine, now| machine.handle_gateway_message(now, GATEWAY, promise.into()));
    overtake(&mut pool);
    pool.run(secs(9));
    assert_proved(&pool, &[1]);
}

#[test]
fn a_parent_that_is_in_line_is_brought_forward_when_its_gateway_takes_up_a_child() {
    let mut pool = Pool::new(1, 1);
    pool.ask(payment(0));
    pool.ask(payment(1));
    for needed_in_us in [None, Some(10_000_000)] {
        let promise = Message::Promise(wire::Promise {
            job: 1,
            time_left_ms: 60_000,
            needed_in_us,
        });
        pool.input(|machine, now| machine.handle_gateway_message(now, GATEWAY, promise.into()));
    }
    overtake(&mut pool);
    pool.run(secs(9));
    assert_proved(&pool, &[1]);
}

#[test]
fn a_lost_gateways_promises_keep_their_room_until_their_deadlines() {
    let mut pool = Pool::new(1, 1);
    let burst = |pool: &mut Pool, numbers: Range<u64>| {
        let offered = numbers.flat_map(|number| offer(pool, secs(30), payment(number)));
        offered.collect::<Vec<_>>().len()
    };
    let first = burst(&mut pool, 0..150);
    pool.input(|machine, now| machine.handle_closed(now, GATEWAY));
    let meanwhile = burst(&mut pool, 200..350);
    pool.run(secs(31));
    let later = burst(&mut pool, 400..550);
    assert!(
        first > 70 && meanwhile < 15 && later > 70,
        "{first}, {meanwhile}, {later}"
    );
}

#[test]
fn promises_that_are_about_to_expire_keep_no_patient_job_out_of_the_line() {
    let mut pool = Pool::new(1, 1);
    (1000..1200).for_each(|number| pool.ask(payment(number)));
    for round in 0..40 {
        // As from a journal, so that it joins whether it fits or not.
        let time_left = Duration::from_millis(800 + 55 * round);
        promise_for(&mut pool, time_left, payment(round));
        pool.run(TICK);
        let patient = offer(&mut pool, secs(600), payment(100 + round));
        assert_eq!(patient.len(), 1, "beside one with {time_left:?}");
        pool.run(3 * PROOF);
    }
}
