//! Lets jobs in while fewer are under way than their kind's window holds.
//!
//! - The windows nest, so a kind is refused only while every kind with a smaller one is.
//! - A sender leaves a part of the room that it finds, so one that asks for little is not refused for one
//!   that floods.
//! - A trickle gets in beyond the windows, so no kind is shut out for good.

use std::time::Instant;

use foldhash::HashMap;

use super::{Kind, Meter};
use crate::Client;

/// A sender leaves room for one job for each so many that it has brought since the last [`Room`].
const BROUGHT_PER_LEFT: usize = 4;
/// Of the rate.
const TRICKLE: f64 = 0.04;

/// In jobs, from `jobs/admission.rs`.
#[derive(Default)]
pub(crate) struct Room {
    pub under_way: usize,
    /// They will be under way before a new claim is, so they take its room.
    pub parked: usize,
    pub for_claims: usize,
    pub for_retries: usize,
    /// For any job that comes with its proof.
    pub for_proved: usize,
    pub for_payments: usize,
    /// The jobs that can complete in a second.
    pub rate: f64,
    pub is_late: bool,
}

pub(super) struct Window {
    pub room: Room,
    /// When it was last full for a job, or else when it began.
    pub bound_at: Instant,
    brought: HashMap<Client, usize>,
    trickle: Meter,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            room: Room::default(),
            bound_at: now,
            brought: HashMap::default(),
            trickle: Meter::new(now, 1.0),
        }
    }

    pub fn set_room(&mut self, room: Room) {
        self.trickle.rate = (TRICKLE * room.rate).max(1.0);
        self.trickle.tick();
        self.brought.clear();
        self.room = room;
    }

    /// The part of the payments' window that is closed to the sender.
    pub fn fullness(&self, sender: Client) -> f64 {
        self.taken(sender) as f64 / self.room.for_payments as f64
    }

    fn taken(&self, sender: Client) -> usize {
        self.room.under_way + self.brought.get(&sender).unwrap_or(&0) / BROUGHT_PER_LEFT
    }

    pub fn take(&mut self, now: Instant, kind: Kind, sender: Client, job: &super::Weighed) -> bool {
        let (most, parked) = match kind {
            // It joins the job that was let in.
            Kind::Receipts => return true,
            Kind::Payments => (self.room.for_payments, 0),
            _ if job.has_proof() => (self.room.for_proved, 0),
            Kind::Retries => (self.room.for_retries, 0),
            _ => (self.room.for_claims, self.room.parked),
        };
        let taken = self.taken(sender);
        if taken >= most {
            self.bound_at = now;
        }
        if taken + parked >= most {
            if !self.trickle.has_room(now, kind, Some(sender)) {
                return false;
            }
            self.trickle.charge(kind, sender, job.jobs as f64);
        }
        self.room.under_way += job.jobs;
        *self.brought.entry(sender).or_default() += job.jobs;
        true
    }
}
