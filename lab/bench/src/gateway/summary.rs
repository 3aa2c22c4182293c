//! Checks every answer, and sums up each step.

use std::{collections::BTreeMap, fmt, time::Duration};

use rayon::prelude::*;
use serde::Serialize;
use tally_api::Answer;
use tally_protocol::{HeaderChecker, Keyring, Outcome};

use super::{Args, SETTLING, payments::Payment};

#[derive(Serialize)]
pub(super) struct Summary {
    steps: Vec<Step>,
    /// Answers that were neither a refusal nor a receipt that holds.
    pub wrong_answers: usize,
}

#[derive(Serialize)]
struct Step {
    offered_per_s: u32,
    receipts_per_s: u64,
    /// Of the payments that were due in this step.
    refused: usize,
    unanswered: usize,
    /// Of those that got a receipt.
    p50_ms: u128,
    p99_ms: u128,
    generator_late_ms: u128,
    /// For each receipt, by role. The gateway is the loaded one alone.
    cpu_us: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Receipt(Duration),
    Refused,
    Unanswered,
    Wrong,
}

fn end_of(payment: &Payment, headers: &HeaderChecker) -> End {
    let Some((wait, reply)) = payment.reply.clone() else {
        return End::Unanswered;
    };
    match reply.into_response().map(|it| it.answer) {
        Ok(Answer::Outcome(Outcome::Committed(receipt))) => {
            (receipt.check(headers, payment.id)).map_or(End::Wrong, |_| End::Receipt(wait))
        }
        Ok(_) => End::Wrong,
        Err(_) => End::Refused,
    }
}

impl Summary {
    pub fn new(
        args: &Args,
        keyring: &Keyring,
        payments: &[Payment],
        cpu_ms: Vec<BTreeMap<String, u64>>,
    ) -> Self {
        let checker = || HeaderChecker::new(keyring.clone());
        let ends = (payments.par_iter()).map_init(checker, |headers, it| (it, end_of(it, headers)));
        let ends: Vec<_> = ends.collect();
        let receipts = || {
            ends.iter().filter_map(|&(it, end)| match end {
                End::Receipt(wait) => Some((it.due, wait)),
                _ => None,
            })
        };
        let step = |(step, (&rate, cpu_ms)): (u32, (&u32, BTreeMap<String, u64>))| {
            let time = args.step() * step + SETTLING..args.step() * (step + 1);
            let due = || ends.iter().filter(|it| time.contains(&it.0.due));
            let waits = receipts().filter(|it| time.contains(&it.0));
            let mut waits = Vec::from_iter(waits.map(|it| it.1.as_millis()));
            waits.sort_unstable();
            let wait = |percent: usize| *waits.get(waits.len() * percent / 100).unwrap_or(&0);
            let came = receipts().filter(|&(due, wait)| time.contains(&(due + wait)));
            let came = came.count() as u64;
            let for_each = |(role, ms): (String, u64)| (role, ms * 1000 / came.max(1));
            Step {
                offered_per_s: rate,
                receipts_per_s: came / (time.end - time.start).as_secs(),
                refused: due().filter(|it| it.1 == End::Refused).count(),
                unanswered: due().filter(|it| it.1 == End::Unanswered).count(),
                p50_ms: wait(50),
                p99_ms: wait(99),
                generator_late_ms: (due().map(|it| it.0.lateness.as_millis()).max()).unwrap_or(0),
                cpu_us: cpu_ms.into_iter().map(for_each).collect(),
            }
        };
        Self {
            steps: ((0..).zip(args.rates.iter().zip(cpu_ms)).map(step)).collect(),
            wrong_answers: ends.iter().filter(|it| it.1 == End::Wrong).count(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let head = "offered/s receipts/s refused unanswered p50 ms p99 ms late ms";
        writeln!(out, "{head}  CPU µs for a receipt")?;
        for it in &self.steps {
            let cpu = Vec::from_iter(it.cpu_us.iter().map(|(role, us)| format!("{role} {us}")));
            writeln!(
                out,
                "{:>9} {:>10} {:>7} {:>10} {:>6} {:>6} {:>7}  {}",
                it.offered_per_s,
                it.receipts_per_s,
                it.refused,
                it.unanswered,
                it.p50_ms,
                it.p99_ms,
                it.generator_late_ms,
                cpu.join(", ")
            )?;
        }
        write!(out, "wrong answers: {}", self.wrong_answers)
    }
}
