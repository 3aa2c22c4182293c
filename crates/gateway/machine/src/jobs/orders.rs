//! The way of an order to the log. A `Reserve` leaves only once a majority of the replicas has its job on disk.
//!
//! Any order may be lost on the way. Nothing here repeats one: a job asks again if no block shows its grant.

use std::{collections::VecDeque, time::Instant};

use tally_api::pb::{JobBundle, StoredJob};
use tally_protocol::{Keyring, MAX_ORDERS, Order, Reserve};

use crate::{
    Caller, Output,
    chain::ChainView,
    limits::{
        BUNDLE_BYTES, BUNDLE_SPACING, JOB_OVERHEAD_BYTES, ORDER_WITHIN, TICK, UNORDERED_BYTES,
    },
    offers::millis,
    outbox::Outbox,
};

/// Jobs that have been sent to every replica.
struct Bundle {
    serial: u64,
    reserves: Vec<(Reserve, usize)>,
    /// How many more replicas must store it, and how many have yet to answer.
    needed: usize,
    unanswered: usize,
}

#[derive(Default)]
pub(crate) struct Orders {
    unsent: VecDeque<(Reserve, StoredJob)>,
    last_bundle: Option<Instant>,
    last_serial: u64,
    /// They leave in order, so that no child passes its parent.
    bundles: VecDeque<Bundle>,
    /// Each with its job's size.
    stored: VecDeque<(Reserve, usize)>,
    /// Of the jobs in those three.
    bytes: usize,
    others: VecDeque<Order>,
    /// Of the leader's last grant, and what is left of that.
    granted: usize,
    credit: usize,
}

impl Orders {
    pub fn has_credit(&self) -> bool {
        self.granted > 0
    }

    pub fn has_room(&self) -> bool {
        self.bytes < UNORDERED_BYTES
    }

    pub fn set_credit(&mut self, credit: u32) {
        (self.granted, self.credit) = (credit as usize, credit as usize);
    }

    /// Its `order_by` is set as it leaves.
    pub fn reserve(&mut self, reserve: Reserve, job: StoredJob) {
        self.bytes += size(&job);
        self.unsent.push_back((reserve, job));
    }

    pub fn push(&mut self, order: Order) {
        if self.others.len() < MAX_ORDERS {
            self.others.push_back(order);
        }
    }

    /// When [`Self::send_bundle`] will next send one. Lost races alone can wait, as they go out with a block.
    pub fn next_bundle(&self, now: Instant, has_races: bool) -> Option<Instant> {
        let spacing = match self.unsent.is_empty() {
            true => has_races.then_some(TICK)?,
            false => BUNDLE_SPACING,
        };
        Some(self.last_bundle.map_or(now, |it| it + spacing))
    }

    /// Lost races go to every replica too, so they ride along.
    pub fn send_bundle<C: Caller>(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        keys: &Keyring,
    ) {
        let due = self.next_bundle(out.now, out.lost_races.has_untold());
        if due.is_none_or(|it| it > out.now) {
            return;
        }
        let lost_races = out.lost_races.take_untold();
        let order_by = chain.clock_ms(out.now) + u64::from(millis(ORDER_WITHIN));
        let (mut jobs, mut reserves, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < BUNDLE_BYTES
            && let Some((reserve, job)) = self.unsent.pop_front()
        {
            bytes += size(&job);
            let reserve = Reserve {
                order_by,
                ..reserve
            };
            reserves.push((reserve, size(&job)));
            jobs.push(job);
        }
        self.last_bundle = self.unsent.is_empty().then_some(out.now);
        self.last_serial += 1;
        let replicas = Vec::from_iter(keys.replicas().iter().map(|it| it.index as usize));
        if !reserves.is_empty() {
            self.bundles.push_back(Bundle {
                serial: self.last_serial,
                reserves,
                needed: replicas.len() / 2 + 1,
                unanswered: replicas.len(),
            });
        }
        out.outputs.push_back(Output::PutJobs {
            serial: self.last_serial,
            replicas,
            bundle: JobBundle {
                jobs,
                order_by,
                lost_races,
            },
        });
    }

    /// One replica has stored the bundle, or has failed to.
    pub fn answered(&mut self, serial: u64, is_stored: bool) {
        if let Ok(place) = self.bundles.binary_search_by_key(&serial, |it| it.serial) {
            let bundle = &mut self.bundles[place];
            bundle.needed = bundle.needed.saturating_sub(is_stored.into());
            bundle.unanswered -= 1;
        }
        let is_decided = |it: &mut Bundle| it.needed == 0 || it.needed > it.unanswered;
        while let Some(bundle) = self.bundles.pop_front_if(is_decided) {
            match bundle.needed {
                0 => self.stored.extend(bundle.reserves),
                _ => self.bytes -= bundle.reserves.iter().map(|it| it.1).sum::<usize>(),
            }
        }
    }

    /// Drops what no block could grant any more.
    pub fn tick(&mut self, chain: &ChainView) {
        let is_late = |it: &mut (Reserve, usize)| it.0.order_by < chain.tip().clock_ms;
        while let Some((_, bytes)) = self.stored.pop_front_if(is_late) {
            self.bytes -= bytes;
        }
    }

    pub fn has_any(&self) -> bool {
        !self.others.is_empty() || self.stored.len().min(self.credit) > 0
    }

    /// For one entry.
    pub fn take(&mut self) -> Vec<Order> {
        let mut orders = Vec::from_iter(self.others.drain(..));
        let count = (self.stored.len().min(self.credit)).min(MAX_ORDERS - orders.len());
        self.credit -= count;
        for (reserve, bytes) in self.stored.drain(..count) {
            self.bytes -= bytes;
            orders.push(Order::Reserve(reserve));
        }
        orders
    }

    /// The ledger's history is new. Answers to earlier bundles will find none.
    pub fn forget(&mut self) {
        *self = Self {
            last_serial: self.last_serial,
            ..Self::default()
        };
    }
}

fn size(job: &StoredJob) -> usize {
    JOB_OVERHEAD_BYTES + job.intent.len() + job.sealed_witness.len()
}
