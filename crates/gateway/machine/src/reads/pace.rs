//! Which queue a read waits in, and how much of each queue may be with the replicas.
//!
//! The reads that an outage has kept have queues of their own. So no new read waits for them, and their
//! answers come no faster than leaves room for payments. See `journal/kept-reads.md`.

use std::time::{Duration, Instant};

use super::ReadKind;
use crate::{
    limits::{
        FIRST_BLOCK_WAIT, LONGEST_READ_WAIT, NARROW_READ_WINDOW, PAYERS_READ_WINDOW, READ_WINDOW,
        RECEIPTS_FIRST_FOR, RECOVERY_READ_WINDOW,
    },
    replicas::Replicas,
};

/// Who waits for a read.
#[derive(Clone, Copy)]
pub(crate) enum Audience {
    Gateway,
    /// A wallet that learns from it whether its payment can still commit.
    Payer,
    Other,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum ReadQueue {
    Outcomes,
    /// A payment that committed as its wallet gave up is found in these.
    PayersPages,
    /// The other reads that a job or a payer waits for.
    Payments,
    Small,
    Paged,
    KeptPayers,
    KeptSmall,
    KeptPaged,
    /// A replica has said that these need its object store, which may be slow or silent.
    Store,
}

impl ReadQueue {
    /// An earlier queue is served first.
    pub const ALL: [Self; 9] = [
        Self::Outcomes,
        Self::PayersPages,
        Self::Payments,
        Self::Small,
        Self::Paged,
        Self::KeptPayers,
        Self::KeptSmall,
        Self::KeptPaged,
        Self::Store,
    ];
    pub const KEPT: [Self; 3] = [Self::KeptPayers, Self::KeptSmall, Self::KeptPaged];

    /// A payment's outcome hangs on its reads.
    pub fn is_payers(self) -> bool {
        matches!(
            self,
            Self::Outcomes | Self::PayersPages | Self::Payments | Self::KeptPayers
        )
    }

    /// The queues whose reads count against its window.
    pub fn sharers(&self) -> &[Self] {
        match self {
            Self::KeptPayers | Self::KeptSmall => &[Self::KeptPayers, Self::KeptSmall],
            alone => std::slice::from_ref(alone),
        }
    }
}

/// After an outage its payments go first, and so do the blocks that bring their receipts.
#[derive(Default, Clone, Copy)]
enum Phase {
    #[default]
    Full,
    /// No replica serves.
    Outage,
    /// The feed has not caught up since. That counts only until then.
    Held(Instant),
    /// Until then.
    Narrow(Instant),
    /// Until no kept read is left.
    Clearing,
}

#[derive(Default)]
pub(super) struct Pace {
    phase: Phase,
    /// When the last outage ended.
    resumed: Option<Instant>,
    /// The last block before it, while no replica has a later one. That block shows no payer anything.
    stalled_at: Option<u64>,
    /// The gate is closed, and only payers' kept reads are more urgent.
    pub calls_wait: bool,
}

impl Pace {
    pub fn is_outage(&self) -> bool {
        matches!(self.phase, Phase::Outage)
    }

    pub fn follow(
        &mut self,
        now: Instant,
        replicas: &Replicas,
        tip: Option<u64>,
        has_reads: impl Fn(ReadQueue) -> bool,
    ) {
        if replicas.usable().is_empty() {
            (self.phase, self.stalled_at) = (Phase::Outage, tip);
            return;
        }
        if self.is_outage() {
            self.resumed = Some(now);
            self.phase = match ReadQueue::ALL.into_iter().any(&has_reads) {
                true => Phase::Held(now + LONGEST_READ_WAIT),
                false => Phase::Full,
            };
        }
        let feed_lags = || tip.is_some_and(|tip| replicas.highest() > Some(tip + 1));
        self.phase = match self.phase {
            Phase::Held(until) if now >= until || !feed_lags() => {
                Phase::Narrow(now + RECEIPTS_FIRST_FOR)
            }
            Phase::Narrow(until) if now >= until => Phase::Clearing,
            Phase::Clearing if !ReadQueue::KEPT.into_iter().any(has_reads) => Phase::Full,
            phase => phase,
        };
        self.stalled_at.take_if(|height| {
            replicas.highest() > Some(*height)
                || self.resumed.is_some_and(|at| now >= at + FIRST_BLOCK_WAIT)
        });
    }

    pub fn line_for(&self, kind: ReadKind, audience: Audience) -> ReadQueue {
        let is_kept = match audience {
            Audience::Gateway => false,
            Audience::Payer => self.is_outage() || self.stalled_at.is_some(),
            Audience::Other => self.is_outage(),
        };
        match (kind, is_kept, audience) {
            (ReadKind::Outcome, ..) => ReadQueue::Outcomes,
            (ReadKind::Paged, _, Audience::Payer) => ReadQueue::PayersPages,
            (_, false, Audience::Gateway | Audience::Payer) => ReadQueue::Payments,
            (ReadKind::Small, false, _) => ReadQueue::Small,
            (ReadKind::Paged, false, _) => ReadQueue::Paged,
            (ReadKind::Small, true, Audience::Payer) => ReadQueue::KeptPayers,
            (ReadKind::Small, true, _) => ReadQueue::KeptSmall,
            (ReadKind::Paged, true, _) => ReadQueue::KeptPaged,
        }
    }

    pub fn window(&self, queue: ReadQueue) -> usize {
        match (self.phase, queue) {
            (Phase::Outage, _) => 0,
            (_, ReadQueue::Outcomes) => READ_WINDOW,
            (Phase::Held(_), _) => 0,
            (_, ReadQueue::PayersPages) => READ_WINDOW,
            (_, ReadQueue::KeptPayers) if self.stalled_at.is_some() => 0,
            (Phase::Narrow(_), _) if ReadQueue::KEPT.contains(&queue) => NARROW_READ_WINDOW,
            (_, ReadQueue::KeptPayers) => PAYERS_READ_WINDOW,
            (_, ReadQueue::KeptSmall | ReadQueue::KeptPaged) if self.calls_wait => {
                NARROW_READ_WINDOW
            }
            (Phase::Narrow(_) | Phase::Clearing, _) => RECOVERY_READ_WINDOW,
            (Phase::Full, _) => READ_WINDOW,
        }
    }

    /// When a read that came at `since` has waited for `age`. At the end of an outage its time starts
    /// anew, since a refusal then would only bring it back in the rush. None waits over twice `age`.
    pub fn wait_ends(&self, since: Instant, age: Duration) -> Instant {
        self.resumed.unwrap_or(since).clamp(since, since + age) + age
    }
}
