//! Tells a pool that proves nothing from one that is slow. In both, the gateways go on taking the
//! wallet's transactions and quoting waits, so only a transaction that commits is progress.

use std::{mem, time::Duration};

use tally_timing::STALL;

use crate::{Time, shell::pulse::SHORTEST_PATIENCE};

pub(super) const BLACK_HOLE: &str = "connections to the gateways open and then fall silent, as on a path that drops large packets: try another network, or leave the VPN";

#[derive(Default)]
pub(in crate::shell) struct Stall {
    /// When a transaction was first sent or queued since the last progress.
    since: Option<Time>,
    /// The longest wait that has been quoted since then.
    quoted: Duration,
    looked_at: Time,
    /// The transaction may then never have reached the pool.
    pub is_in_a_black_hole: bool,
}

impl Stall {
    pub fn queued(&mut self, now: Time, quoted: Duration) {
        self.since.get_or_insert(now);
        self.quoted = self.quoted.max(quoted);
    }

    pub fn end(&mut self) {
        (self.since, self.quoted) = (None, Duration::ZERO);
    }

    /// Call it often while callers wait. A process that was suspended has yet to read its receipts,
    /// so it counts anew. No time counts while it `is_sending`: the pool may have nothing to prove yet.
    pub fn look(&mut self, now: Time, is_sending: bool) {
        let passed = now.saturating_sub(mem::replace(&mut self.looked_at, now));
        if passed > STALL {
            self.since = self.since.and(Some(now));
        } else if is_sending {
            self.since = self.since.map(|it| now.min(it + passed));
        }
    }

    pub fn cause(&self, of_the_pool: &str) -> String {
        match self.is_in_a_black_hole {
            true => BLACK_HOLE.to_owned(),
            false => of_the_pool.to_owned(),
        }
    }

    /// What the pool's queue adds to a time-out. A quote is only an estimate, so it counts twice.
    pub fn allowance(&self) -> Duration {
        self.quoted.saturating_mul(2)
    }

    /// Whether a caller who has waited since `began` is to stop.
    pub fn outlasts(&self, now: Time, began: Time, patience: Duration) -> bool {
        let limit = (patience.max(SHORTEST_PATIENCE)).saturating_add(self.allowance());
        (self.since).is_some_and(|since| now.saturating_sub(since.max(began)) >= limit)
    }
}

#[test]
fn patience_runs_from_the_last_progress_or_the_call_and_allows_for_the_quote() {
    let at = Duration::from_secs;
    let stops_at = |began, patience, quote, commit_at| {
        let mut stall = Stall::default();
        (0..1000).find(|&now| {
            if now == commit_at {
                stall.end();
            }
            stall.queued(at(now), at(quote));
            stall.look(at(now), false);
            stall.outlasts(at(now), at(began), at(patience))
        })
    };
    assert_eq!(stops_at(0, 30, 0, 0), Some(30));
    assert_eq!(stops_at(0, 0, 0, 0), Some(13));
    assert_eq!(stops_at(0, 30, 40, 0), Some(110));
    assert_eq!(stops_at(0, 30, 0, 25), Some(55));
    assert_eq!(stops_at(100, 30, 0, 0), Some(130));
    assert!(!Stall::default().outlasts(at(1000), at(0), at(30)));
}

#[test]
fn a_suspended_process_does_not_blame_the_pool() {
    let (at, mut stall) = (Duration::from_secs, Stall::default());
    stall.queued(at(0), at(0));
    let stops_at = (100..1000).find(|&now| {
        stall.look(at(now), false);
        stall.outlasts(at(now), at(0), at(30))
    });
    assert_eq!(stops_at, Some(130));
}

#[test]
fn the_time_of_an_upload_is_not_held_against_the_pool() {
    let stops_at = |is_sending: fn(u64) -> bool| {
        let (at, mut stall) = (Duration::from_secs, Stall::default());
        stall.queued(at(0), at(0));
        (0..1000).find(|&now| {
            stall.look(at(now), is_sending(now));
            stall.outlasts(at(now), at(0), at(30))
        })
    };
    assert_eq!(stops_at(|now| now <= 56), Some(86));
    assert_eq!(stops_at(|now| now % 10 == 1), Some(34), "sent repeatedly");
}
