//! Tells a ledger that is away from a pool that is busy. In both, the gateways answer pings and hold
//! the wallet's calls. So a wallet whose callers have long heard nothing asks for the newest block.

use std::{collections::HashSet, time::Duration};

use tally_api::{Answer, Call};
use tally_protocol::Outcome;
use tally_timing::{RETRY_PAUSE, SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP};
use tokio::{task::JoinSet, time::sleep};

use super::driver::Driver;
use crate::{CallId, Time};

/// A short read on the slowest link, with a new session before it. It also outlasts one gateway
/// that is cut off, and holds the read until it refuses.
const LONGEST_READ: Duration = SLOWEST_ROUND_TRIP
    .saturating_mul(3)
    .saturating_add(SLOWEST_ANSWER);
/// For which a full page or batch, of about a megabyte, may keep that read off the slowest link.
const LONGEST_TRANSFER: Duration = Duration::from_secs((1 << 20) / SLOWEST_BYTES_PER_SECOND);

#[derive(Default)]
pub(super) struct Pulse {
    /// Since when callers have waited with no word from the ledger.
    quiet_since: Option<Time>,
    /// The question for the newest block, which ends when this is dropped, and when it was asked.
    probe: Option<(JoinSet<()>, Time)>,
    /// The calls that may fill the link.
    large: HashSet<CallId>,
}

impl Pulse {
    pub fn sent(&mut self, id: CallId, call: &Call) {
        let is_large = match call {
            Call::Account(_) | Call::Header { .. } | Call::Notes { wait_ms: 1.., .. } => false,
            Call::Prove { intent, .. } | Call::Outcome { intent, .. } => {
                intent.len() as u64 > SLOWEST_BYTES_PER_SECOND
            }
            _ => true,
        };
        self.large.extend(is_large.then_some(id));
    }

    /// A gateway needs no ledger to say that a transaction waits.
    pub fn heard(&mut self, answer: &Answer) {
        use Outcome::{Accepted, Pending};
        if !matches!(answer, Answer::Outcome(Accepted { .. } | Pending { .. })) {
            self.reset();
        }
    }

    fn reset(&mut self) {
        (self.quiet_since, self.probe) = (None, None);
    }
}

impl Driver {
    /// Whether callers have waited out their patience with no word from the ledger.
    pub(super) fn ledger_is_away(&mut self, now: Time) -> bool {
        let pulse = &mut self.outputs.pulse;
        pulse.large.retain(|call| self.wallet.awaits(*call));
        let probe = pulse.probe.as_mut();
        if self.waiters.is_empty() || probe.is_some_and(|it| it.0.try_join_next().is_some()) {
            pulse.reset();
            return false;
        }
        let ask_after = self.patience.saturating_sub(LONGEST_READ);
        if now - *pulse.quiet_since.get_or_insert(now) < ask_after.max(SLOWEST_ANSWER) {
            return false;
        }
        let (_, asked_at) = pulse.probe.get_or_insert_with(|| {
            let (mut task, client) = (JoinSet::new(), self.handles.client.clone());
            let ask = async move {
                while client.call(Call::TIP.at_least(0)).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            };
            task.spawn_on(ask, &self.handles.runtime);
            (task, now)
        });
        let transfer = LONGEST_TRANSFER * u32::from(!pulse.large.is_empty());
        let is_away = now - *asked_at >= LONGEST_READ + transfer;
        if is_away {
            pulse.reset();
        }
        is_away
    }
}
