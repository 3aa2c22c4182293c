//! How much work the gateway's own cores can take, from how long work waits for them.
//!
//! As in CoDel, only a queue that stands counts: its shortest wait in each tick. So a burst, or a host
//! that withholds the cores for a moment, refuses nothing. Nothing is learnt below the limit, so no rise
//! that fits is refused.

use std::time::Duration;

use tally_api::serve::Socket;
use tally_timing::HICCUP;

use super::Kind;
use crate::limits::PROVED_QUEUE;

/// The gate closes when a queue has been over `LONG_WAIT` in so many ticks running.
const STANDING_TICKS: u32 = 5;
/// Datagrams come in no bursts, and each that waits brings more.
const DATAGRAMS_TICKS: u32 = 2;
/// Phones begin to repeat their packets at about this.
const LONG_WAIT: Duration = HICCUP.checked_div(2).unwrap();
/// A queue is worked off in about this many seconds, and the rate falls to no less than so much for that.
const DRAINS_IN: f64 = 0.5;
const DEEPEST_CUT: f64 = 0.3;
/// What a tick does to the estimate of the cores' capacity, with a queue that does not shrink or with none.
/// It rises faster for each tick with none.
const FALL: f64 = 0.92;
const RISE: f64 = 0.003;
const STEEPEST_RISE: f64 = 0.25;
/// New payments that take less of the cores are not the cause of a queue, so they are spared its cure.
const SPARED_PART: f64 = 0.5;
/// The best rate is halved in 35 s.
const FADING: f64 = 0.998;
/// So much of it is let in whatever the queue, which refusals or other programs may be keeping up.
const KEPT_PART: f64 = 0.4;
/// The weight of each tick in the recent rates.
pub(super) const NEWEST: f64 = 0.3;

/// Where work waits for the cores.
#[derive(Debug, Clone, Copy)]
pub enum Queue {
    /// Between the doors and the table.
    Table,
    /// A door's tasks, for their thread.
    Thread,
    /// In sockets.
    Datagrams,
    Session,
}

impl From<Socket> for Queue {
    fn from(socket: Socket) -> Self {
        match socket {
            Socket::Datagrams => Self::Datagrams,
            Socket::Session => Self::Session,
        }
    }
}

/// One tick, in work a second.
pub(super) struct Load {
    pub seconds: f64,
    pub taken: f64,
    /// The new payments that came, let in or not.
    pub payments: f64,
    /// So much is let in however long the queues are.
    pub least: f64,
    /// The part of the calls that were `Submit`s.
    pub proved_share: f64,
    pub sheds_payments: bool,
}

#[derive(Default)]
pub(super) struct Cores {
    /// By queue, in this tick.
    shortest: [Option<Duration>; 4],
    /// In the last tick.
    wait: Duration,
    /// Ticks in a row with a long wait, or with none.
    long_ticks: u32,
    short_ticks: u32,
    /// Work a second.
    carried: f64,
    payments: f64,
    capacity: f64,
    /// The most that it has lately carried with no queue.
    best: f64,
}

impl Cores {
    pub fn waited(&mut self, queue: Queue, wait: Duration) {
        let shortest = &mut self.shortest[queue as usize];
        *shortest = Some(shortest.map_or(wait, |it| it.min(wait)));
    }

    /// The queue, as a part of that which proved transactions may have.
    pub fn fullness(&self) -> f64 {
        self.wait.div_duration_f64(PROVED_QUEUE)
    }

    pub fn is_strained(&self) -> bool {
        self.long_ticks > 0
    }

    /// The rate to let in, if the gate `is_closed` or must close.
    pub fn tick(&mut self, load: Load, is_closed: bool) -> Option<f64> {
        let datagrams_wait = self.shortest[Queue::Datagrams as usize] > Some(LONG_WAIT);
        let waits = std::mem::take(&mut self.shortest).into_iter().flatten();
        let wait = waits.max().unwrap_or_default();
        let grew = wait.as_secs_f64() - std::mem::replace(&mut self.wait, wait).as_secs_f64();
        // Only payments are worth a queue. What can wait must not keep one up, and so slow them.
        let long_wait = LONG_WAIT
            / if is_closed && !load.sheds_payments {
                3
            } else {
                1
            };
        let long_wait = long_wait.max(PROVED_QUEUE.mul_f64(load.proved_share.powi(2)));
        (self.long_ticks, self.short_ticks) = match wait > long_wait {
            true => (self.long_ticks + 1, 0),
            false => (0, self.short_ticks.saturating_add(1)),
        };
        // What only lengthened the queue was not carried.
        let growth = (grew / load.seconds).max(-0.5) * f64::from(self.is_strained());
        self.carried += NEWEST * (load.taken / (1.0 + growth) - self.carried);
        self.payments += NEWEST * (load.payments - self.payments);
        let calmly_carried = self.carried * f64::from(self.short_ticks >= STANDING_TICKS);
        self.best = calmly_carried.max(self.best * FADING);
        let least = load.least.max(KEPT_PART * self.best);
        let ticks = if datagrams_wait {
            DATAGRAMS_TICKS
        } else {
            STANDING_TICKS
        };
        if !is_closed && self.long_ticks < ticks {
            return None;
        }
        self.capacity = match (is_closed, self.is_strained()) {
            (false, _) => self.carried,
            (true, true) if grew < 0.0 => self.capacity.min(self.carried * 1.25),
            (true, true) => self.capacity * FALL,
            (true, false) => {
                let rise = (RISE * f64::from(self.short_ticks)).min(STEEPEST_RISE);
                (self.capacity * (1.0 + rise)).min(self.capacity.max(1.5 * self.carried))
            }
        };
        self.capacity = self.capacity.max(least);
        let cut = 1.0 - wait.saturating_sub(long_wait).as_secs_f64() / DRAINS_IN;
        let for_payments = self.payments * 100.0 / Kind::Payments.share();
        let spared = for_payments * f64::from(self.payments < SPARED_PART * self.best);
        Some(
            (self.capacity * cut.max(DEEPEST_CUT))
                .max(least)
                .max(spared),
        )
    }
}
