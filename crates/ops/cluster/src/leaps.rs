//! The operator's part in the leaps of the chain clock.

use std::sync::OnceLock;

use anyhow::Result;
use tally_node::NodeStatus;
use tally_protocol::{Amendment, ChainTime, Change, SignedAmendment};
use tally_recovery::Head;
use tally_timing::RESTART;
use tokio::time::timeout;

use crate::Operator;

/// The most leaps that a resume from this folder has asked for.
const RECORD: &str = "leaps.json";
/// The lost chain may have leapt once more since the notary's last tip.
const LEAPS_PAST_THE_NOTARY: u32 = 2;
/// Without a notary nothing says how often it has. So many are not the rule, since a wallet of release
/// 0.4.0 loses one of its checks for unannounced restores from the fourth leap on.
const LEAPS_PAST_THE_UNKNOWN: u32 = 64;

/// Takes the chain clock past every deadline that was signed on the chain whose blocks are lost.
pub(crate) struct ResumesLeap {
    notarized: Option<ChainTime>,
    least: OnceLock<u32>,
}

impl ResumesLeap {
    pub fn past(head: Option<Head>) -> Self {
        let tip = head.and_then(|it| it.tip);
        Self {
            notarized: tip.map(|it| it.clock_ms.into()),
            least: OnceLock::new(),
        }
    }

    /// The amendment that orders it, until the ledger has that. It opens the register if need be.
    pub async fn lacking(&self, operator: &Operator) -> Result<Option<SignedAmendment>> {
        let shown = operator.read_snapshot().await?;
        let (lost, margin) = match self.notarized {
            Some(clock) => (clock, LEAPS_PAST_THE_NOTARY),
            None => (ChainTime::default(), LEAPS_PAST_THE_UNKNOWN),
        };
        let known = lost.max(shown.clock_ms.into()).leaps();
        let least = operator.amend_file(RECORD, |recorded: &mut u32| {
            *recorded = *self.least.get_or_init(|| known.max(*recorded) + margin);
            *recorded
        })?;
        if shown.register.least_leaps() >= least {
            return Ok(None);
        }
        let mut changes = vec![Change::LeastLeaps(least)];
        if !shown.register.is_open() {
            changes = Amendment::opening(changes).changes;
        }
        Ok(Some(operator.clerk()?.draft(
            &shown,
            changes,
            rand::random(),
        )))
    }
}

impl Operator {
    /// The next resume takes the clock past so many leaps.
    pub(crate) fn leap_at_least(&self, leaps: u32) -> Result<()> {
        self.amend_file(RECORD, |recorded: &mut u32| {
            *recorded = leaps.max(*recorded)
        })
    }

    /// Opens the register if this node is a leader that makes no block without its first rulebook.
    pub async fn allow_awaited_leap(&self, status: &NodeStatus) {
        if status.details["awaits_upgrade"] == true {
            // It fails while an older server runs, and the leader's alarm then says what to do.
            _ = timeout(RESTART, self.open_register()).await;
        }
    }
}
