//! How much work the gateway's own cores can take, from how long work waits for them.
//!
//! As in CoDel, only a queue that stands counts: its shortest wait in each tick. So a burst, or a host
//! that withholds the cores for a moment, refuses nothing. Nothing is learnt below the limit, so no rise
//! that fits is refused.

use std::time::Duration;

use tally_api::serve::Socket;
use tally_timing::HICCUP;

use crate::limits::PROVED_QUEUE;

/// The gate closes when a queue has been over `LONG_WAIT` in so many ticks running.
const STANDING_TICKS: u32 = 5;
/// Phones begin to repeat their packets at about this.
const LONG_WAIT: Duration = HICCUP.checked_div(2).unwrap();
/// A queue is worked off in about this many seconds, and the rate falls to no less than so much for that.
const DRAINS_IN: f64 = 0.5;
const DEEPEST_CUT: f64 = 0.3;
/// What a tick does to the estimate of the cores' capacity, with a queue that does not shrink or with none.
/// It rises faster for each tick with none.
const FALL: f64 = 0.92;
const RISE: f64 = 0.005;
const STEEPEST_RISE: f64 = 0.25;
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
    capacity: f64,
}

impl Cores {
    pub fn waited(&mut self, queue: Queue, wait: Duration) {
        let shortest = &mut self.shortest[queue as usize];
        *shortest = Some(shortest.map_or(wait, |it| it.min(wait)));
    }

    pub fn trace(&self) -> String {
        format!(
            "wait {} carried {:.0} cap {:.0}",
            self.wait.as_millis(),
            self.carried,
            self.capacity
        )
    } // TRACE
    pub fn is_strained(&self) -> bool {
        self.long_ticks > 0
    }

    /// The rate to let in, if the gate `is_closed` or must close. The gateway has just `carried` so much a
    /// second, and `least` is let in however long the queues are. `proved_share` of the calls were `Submit`s.
    pub fn tick(
        &mut self,
        [carried, least]: [f64; 2],
        proved_share: f64,
        is_closed: bool,
    ) -> Option<f64> {
        let datagrams_wait = self.shortest[Queue::Datagrams as usize] > Some(LONG_WAIT);
        let waits = std::mem::take(&mut self.shortest).into_iter().flatten();
        let wait = waits.max().unwrap_or_default();
        let long_wait = LONG_WAIT
            .mul_f64(super::tune("LONG", 1.0))
            .max(PROVED_QUEUE.mul_f64(proved_share.powi(2)));
        let shrinks = wait < std::mem::replace(&mut self.wait, wait);
        (self.long_ticks, self.short_ticks) = match wait > long_wait {
            true => (self.long_ticks + 1, 0),
            false => (0, self.short_ticks.saturating_add(1)),
        };
        self.carried += NEWEST * (carried - self.carried);
        if !is_closed
            && self.long_ticks < STANDING_TICKS
            && !(datagrams_wait && self.long_ticks >= 2)
        {
            return None;
        }
        self.capacity = match (is_closed, self.is_strained()) {
            (false, _) => self.carried,
            (true, true) if shrinks => self.capacity,
            (true, true) => self.capacity * super::tune("FALL", FALL),
            (true, false) => {
                let rise =
                    (super::tune("RISE", RISE) * f64::from(self.short_ticks)).min(STEEPEST_RISE);
                (self.capacity * (1.0 + rise)).min(self.capacity.max(2.0 * self.carried))
            }
        };
        self.capacity = self.capacity.max(least);
        let cut =
            1.0 - wait.saturating_sub(long_wait).as_secs_f64() / super::tune("CDRAIN", DRAINS_IN);
        Some((self.capacity * cut.max(DEEPEST_CUT)).max(least))
    }
}
