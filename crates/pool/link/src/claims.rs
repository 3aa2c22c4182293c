//! Spreads a rush of small claims, such as a payroll's, over the time that the pool needs for them.
//!
//! A claim that queues is checked by a prover, copied to a standby and answered twice. Doing that for a
//! whole payroll in one second holds up every payment, and proves no claim sooner. So claims join the
//! queue only as fast as the pool proves, and the rest are given a turn. Steady claims never meet
//! this, as each follows a payment. See `journal/payrolls.md`.

use std::time::Duration;

use bytes::Bytes;
use tally_timing::{PROOF, RETRY_PAUSE, backoff};

use crate::{Cause, Job, Refusal, Start, TICK, Time};

/// Claims may come this far ahead of their turns, as those of one block do.
const SLACK: Duration = PROOF.saturating_mul(2);
/// No turn is further off, since the pool may grow meanwhile. Any more share the second half of this.
const LAST_TURN: Duration = RETRY_PAUSE.saturating_mul(12);
/// Claims a second that cost no server much, however small the pool is.
const LEAST_RATE: f64 = 1000.0;
/// Whoever shows a ticket is let in, so no flood can starve a claim. Forging one gains only a place in
/// the queue, which has its own defences.
const TURN: Bytes = Bytes::from_static(&[0]);

#[derive(Default)]
pub(crate) struct ClaimPace {
    next_turn: Time,
    /// Proofs a second that this gateway can count on.
    rate: f64,
    /// Those that it got, smoothed, which is more if the other gateways are idle.
    recent_rate: f64,
    proofs_this_tick: u32,
}

impl ClaimPace {
    pub fn count_proof(&mut self) {
        self.proofs_this_tick += 1;
    }

    /// `slots` is this gateway's equal share of the pool.
    pub fn tick(&mut self, slots: f64) {
        let latest = f64::from(std::mem::take(&mut self.proofs_this_tick)) / TICK.as_secs_f64();
        self.recent_rate += (latest - self.recent_rate) / 4.0;
        self.rate = self.recent_rate.max(slots / PROOF.as_secs_f64());
    }

    /// For a new job that finds every slot busy.
    pub fn refusal(&mut self, now: Time, job: &Job) -> Option<Refusal> {
        let is_small_claim = job.intent.is_claim() && !job.intent.is_bulk_claim();
        if !is_small_claim || job.start == Start::Held || !job.ticket.is_empty() {
            return None;
        }
        let mut wait = self.next_turn.saturating_sub(now);
        if wait < LAST_TURN {
            self.next_turn = now + wait + Duration::from_secs(1).div_f64(self.rate.max(LEAST_RATE));
        } else {
            let draw = u32::from(job.intent.id().0[0]) << 24;
            wait = backoff(LAST_TURN, LAST_TURN, 1, draw);
        }
        let retry_after = wait.checked_sub(SLACK)?;
        Some(Refusal {
            cause: Cause::Full,
            message: "claims are coming faster than the pool proves".to_owned(),
            retry_after,
            expected_wait: wait + PROOF,
            ticket: TURN,
        })
    }
}
