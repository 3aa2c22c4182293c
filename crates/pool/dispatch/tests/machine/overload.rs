//! A crowd that offers twice what the pool can prove for a minute, to a queue that holds 8 s of it.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_dispatch::machine::*;

use crate::pool::*;

const SLOTS: u32 = 20;
const RUSH: Duration = secs(60);
/// 200 a second, against the slots' 100.
const ARRIVALS_PER_STEP: usize = 2;

#[derive(Default)]
struct Person {
    arrived: Time,
    ticket: Option<Ticket>,
    waited: Option<Duration>,
}

struct Outcome {
    people: Vec<Person>,
    counters: Counters,
    idle_steps_in_rush: u32,
}

/// `next_try` says when a refused person, by number, tries again, if ever.
fn rush(next_try: impl Fn(u64, &Refusal) -> Option<Duration>) -> Outcome {
    let mut pool = Pool::holding(800, SLOTS.into());
    let (start, mut people, mut idle_steps_in_rush) = (pool.now, Vec::<Person>::new(), 0);
    let mut returns = BTreeMap::<Time, Vec<u64>>::new();
    let mut witnesses = 0;
    while pool.now < start + RUSH * 3 {
        let mut callers = Vec::new();
        while let Some(due) = returns.first_entry().filter(|due| *due.key() <= pool.now) {
            callers.extend(due.remove());
        }
        if pool.now < start + RUSH {
            for _ in 0..ARRIVALS_PER_STEP {
                callers.push(people.len() as u64);
                people.push(Person {
                    arrived: pool.now,
                    ..Person::default()
                });
            }
        }
        for caller in callers {
            witnesses += 1;
            let ticket = people[caller as usize].ticket;
            pool.ask(Request {
                job: payment(witnesses).job,
                ticket: signed(ticket),
                ..payment(caller)
            });
        }
        let in_rush = (start + secs(1)..start + RUSH).contains(&pool.now);
        idle_steps_in_rush += u32::from(in_rush && pool.figures().slots_busy < SLOTS);
        pool.run(STEP);
        for (caller, answer) in pool.answers.drain(..) {
            let person = &mut people[caller as usize];
            match answer {
                Answer::Refused(refusal) => {
                    person.ticket = refusal.ticket;
                    if let Some(delay) = next_try(caller, &refusal) {
                        returns.entry(pool.now + delay).or_default().push(caller);
                    }
                }
                _ => person.waited = Some(pool.now - person.arrived),
            }
        }
    }
    Outcome {
        people,
        counters: pool.figures().counters,
        idle_steps_in_rush,
    }
}

#[test]
fn everyone_is_served_nearly_in_order_with_no_waste_and_few_returns() {
    let Outcome {
        people,
        counters,
        idle_steps_in_rush,
    } = rush(|_, told| Some(told.retry_after));
    // In perfect order, the last to arrive waits as long as the rush lasted.
    let longest = people
        .iter()
        .map(|person| person.waited.expect("served"))
        .max()
        .unwrap();
    assert!(longest < RUSH + secs(3), "{longest:?}");
    let count = people.len() as u64;
    assert_eq!(
        (counters.offered.payments, counters.proofs_made),
        (count, count)
    );
    assert_eq!((counters.proofs_wasted, idle_steps_in_rush), (0, 0));
    assert!(
        counters.refusals < 3 * count,
        "{} refusals",
        counters.refusals
    );
}

#[test]
fn slots_stay_full_when_ticket_holders_never_return() {
    let outcome = rush(|_, _| None);
    assert_eq!(
        (outcome.idle_steps_in_rush, outcome.counters.proofs_wasted),
        (0, 0)
    );
}

#[test]
fn impatient_people_wait_as_long_as_patient_ones() {
    let is_impatient = |number: u64| number.is_multiple_of(7);
    let people = rush(|number, told| {
        Some(if is_impatient(number) {
            ms(100)
        } else {
            told.retry_after
        })
    })
    .people;
    let mean_wait = |impatient| {
        let group = (0..)
            .zip(&people)
            .filter(|(number, _)| is_impatient(*number) == impatient);
        let waits: Vec<_> = group
            .map(|(_, person)| person.waited.expect("served"))
            .collect();
        waits.iter().sum::<Duration>().as_secs_f64() / waits.len() as f64
    };
    assert!(mean_wait(true) > 0.995 * mean_wait(false));
}

#[test]
fn those_turned_away_in_a_hiccup_are_back_soon_after_it() {
    let mut pool = Pool::holding(40, SLOTS.into());
    pool.run(secs(60));
    (0..SLOTS).for_each(|number| pool.ask(payment(number.into())));
    pool.frozen.extend(0..u64::from(SLOTS));
    pool.run(secs(1));
    for number in 100..200 {
        pool.ask(payment(number));
        pool.ask(claim(number + 100));
    }
    let come_back = |(_, answer): &(u64, Answer)| match answer {
        Answer::Refused(refusal) => Some(refusal.retry_after),
        _ => None,
    };
    let latest = pool.answers.iter().filter_map(come_back).max();
    assert!(
        latest.expect("some are turned away") <= secs(2),
        "{latest:?}"
    );
}

#[test]
fn a_queue_of_the_shipped_size_refuses_nobody_and_quotes_true_waits() {
    let mut pool = Pool::new(SLOTS.into(), 1);
    let (start, mut asked, mut errors) = (pool.now, Vec::new(), Vec::new());
    while pool.now < start + RUSH * 3 {
        for _ in (0..ARRIVALS_PER_STEP)
            .filter(|_| asked.len() < 12_000)
            .collect::<Vec<_>>()
        {
            pool.ask(payment(asked.len() as u64));
            asked.push(pool.now + pool.quotes.pop().map_or(PROOF, |(_, wait)| wait));
        }
        pool.run(STEP);
        for (caller, answer) in pool.answers.drain(..) {
            assert_eq!(answer, Answer::Proved(caller));
            errors.push(pool.now.abs_diff(asked[caller as usize]));
        }
    }
    assert_eq!(errors.len(), 12_000);
    assert!(
        errors.iter().all(|error| *error < 3 * PROOF),
        "{:?}",
        errors.iter().max()
    );
}

/// What became of one payer of [`surge`].
struct Payer {
    tapped: Time,
    refusals: Vec<Duration>,
    waited: Option<Duration>,
}

/// So many `times` the slots' rate for 30 s, and then half of it for a minute and a `deadline`. Those
/// who are refused come back as told, while they have time.
fn surge(times: u64, deadline: Duration) -> (Vec<Payer>, Counters) {
    let mut pool = Pool::new(SLOTS.into(), 1);
    let (start, mut payers) = (pool.now, Vec::<Payer>::new());
    let mut returns = BTreeMap::<Time, Vec<(u64, Option<Ticket>)>>::new();
    for step in 0..(secs(90) + 2 * deadline).div_duration_f64(STEP) as u64 {
        let now = pool.now - start;
        let taps = match now < secs(30) {
            true => times,
            false => step % 2 * u64::from(now < secs(90) + deadline),
        };
        let later = returns.split_off(&(now + STEP));
        let back = std::mem::replace(&mut returns, later)
            .into_values()
            .flatten();
        let new = (payers.len() as u64..).take(taps as usize);
        payers.extend(new.clone().map(|_| Payer {
            tapped: now,
            refusals: Vec::new(),
            waited: None,
        }));
        for (number, ticket) in back.chain(new.map(|it| (it, None))) {
            pool.ask(Request {
                time_left: (payers[number as usize].tapped + deadline).saturating_sub(now),
                ticket: signed(ticket),
                ..payment(number)
            });
        }
        pool.run(STEP);
        for (number, answer) in pool.answers.drain(..) {
            let payer = &mut payers[number as usize];
            match answer {
                Answer::Proved(_) => payer.waited = Some(now + STEP - payer.tapped),
                Answer::Refused(it) if it.cause == Cause::Full => {
                    payer.refusals.push(it.retry_after);
                    if now + it.retry_after + secs(1) < payer.tapped + deadline {
                        let back = returns.entry(now + it.retry_after).or_default();
                        back.push((number, it.ticket));
                    }
                }
                _ => {}
            }
        }
    }
    (payers, pool.figures().counters)
}

#[test]
fn what_the_pool_cannot_prove_in_time_is_refused_at_once_and_calm_is_back_within_a_deadline() {
    for times in [2, 4, 10] {
        let (payers, counters) = surge(times, secs(8));
        let ends = payers.iter().filter_map(|it| Some(it.tapped + it.waited?));
        let proved_in_surge = ends.filter(|it| *it <= secs(30)).count();
        assert!(proved_in_surge >= 2950, "{times}: {proved_in_surge}");
        assert!(
            100 * counters.out_of_time < counters.offered.payments,
            "{times}: {counters:?}"
        );
        let after = payers.iter().filter(|it| it.tapped >= secs(38));
        let longest = after.map(|it| it.waited.expect("it is paid")).max();
        assert!(longest <= Some(2 * PROOF), "{times}: {longest:?}");
    }
}

#[test]
fn a_refusals_pause_follows_the_overload() {
    let (payers, _) = surge(10, secs(8));
    let first_pauses = |from, to| {
        let tapped = payers
            .iter()
            .filter(move |it| (from..to).contains(&it.tapped));
        tapped.filter_map(|it| it.refusals.first().copied())
    };
    assert!(first_pauses(secs(0), secs(2)).max().unwrap() < secs(2));
    assert!(first_pauses(secs(15), secs(30)).min().unwrap() > secs(8));
    assert!(first_pauses(secs(0), secs(90)).max().unwrap() <= secs(25));
}

#[test]
fn a_surge_that_the_pool_can_work_off_in_time_refuses_nobody() {
    let (payers, counters) = surge(4, secs(120));
    assert!(payers.iter().all(|it| it.waited.is_some()));
    assert_eq!(counters.refusals, 0);
}

#[test]
fn a_job_that_may_have_been_promised_is_not_turned_away_by_an_overload() {
    let mut pool = Pool::new(1, 1);
    (0..100).for_each(|number| pool.ask(payment(number)));
    pool.run(STEP);
    let hurried = |number| Request {
        time_left: secs(10),
        ..payment(number)
    };
    assert_eq!(pool.refusal_of(hurried(100)).cause, Cause::Full);
    pool.ask(Request {
        moved: true,
        ..hurried(101)
    });
    pool.ask(Request {
        waited: secs(1),
        ..hurried(102)
    });
    assert_eq!(pool.figures().queued.payments, 101);
}
