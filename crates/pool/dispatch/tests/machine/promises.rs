//! Jobs whose phones have left.

use tally_dispatch::machine::*;

use crate::pool::*;

fn promise(pool: &mut Pool, request: Request) {
    let key = request.job.key;
    pool.ask(Request {
        time_left: secs(12),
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
fn a_promised_job_takes_its_more_patient_parent_along() {
    let mut pool = Pool::new(1, 1);
    (10..15).for_each(|number| pool.ask(payment(number)));
    pool.ask(link(payment(1), 7, 1));
    promise(&mut pool, link(payment(2), 7, 2));
    overtake(&mut pool);
    pool.run(secs(10));
    assert!(pool.turn_of(1).is_some() && pool.turn_of(1) < pool.turn_of(2));
}
