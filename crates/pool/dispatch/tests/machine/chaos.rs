use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_dispatch::machine::*;

use crate::pool::*;

/// Random requests, copies and prover faults, then calm.
#[test]
fn every_request_gets_exactly_one_answer_and_only_its_own_proof() {
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let max_bytes = [30 * BYTES, 1 << 30][seed as usize % 2];
        let mut pool = Pool::with(
            Config {
                max_bytes,
                ..Config::default()
            },
            3,
            2,
        );
        let (mut provers, mut job_of) = (3, BTreeMap::new());
        for caller in 0..2000 {
            let prover = rng.random_range(provers - 3..provers);
            match rng.random_range(0..100) {
                0..3 => {
                    pool.join(provers, rng.random_range(1..4));
                    provers += 1;
                }
                3 => pool.kill(prover),
                4 => pool.drain(prover),
                5 => drop(pool.frozen.insert(prover)),
                6 => drop(pool.frozen.pop_first()),
                7 => pool.input(|machine, now| machine.handle_bad_proof(now, prover)),
                8 => pool.input(|machine, now| machine.handle_recall(now, 3, |_| true)),
                9..15 => {
                    let id = caller / 2 + rng.random_range(0..40);
                    pool.input(|machine, now| machine.handle_release(now, id.into()));
                }
                15..35 => pool.run(ms(rng.random_range(0..200))),
                _ => {
                    let id = caller / 2 + rng.random_range(0..40);
                    let mut request = match id % 6 {
                        0 => bulk_claim(id),
                        3 => claim(id),
                        _ => payment(id),
                    };
                    request.caller = call(caller);
                    request = link(request, id % 7, id / 7 % 5);
                    (request.held, request.check) = (rng.random_bool(0.2), rng.random_bool(0.2));
                    request.time_left = ms(rng.random_range(500..15_000));
                    request.own_proof = rng.random_bool(0.1).then_some(secs(1));
                    if id % 11 == 0 {
                        request = forged(request);
                    }
                    job_of.insert(caller, id);
                    pool.ask(request);
                }
            }
            let figures = pool.figures();
            let queued = figures.queued.total();
            assert!(
                queued == 0 || figures.slots_busy >= figures.slots_serving,
                "seed {seed}"
            );
        }
        pool.run(secs(90));
        for (caller, answer) in &pool.answers {
            let id = job_of
                .remove(caller)
                .unwrap_or_else(|| panic!("seed {seed}: two answers"));
            assert!(
                !matches!(answer, Answer::Proved(other) if *other != id),
                "seed {seed}"
            );
        }
        assert!(
            job_of.is_empty() && pool.machine.is_idle(),
            "seed {seed}: {job_of:?}"
        );
        let figures = pool.figures();
        assert_eq!(
            (figures.slots_busy, figures.in_line),
            (0, ByClass::default()),
            "seed {seed}"
        );
    }
}
