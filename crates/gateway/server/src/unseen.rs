//! Calls on their way from the doors to the lanes.
//!
//! They pile up here when the table cannot even refuse them in time. Each kind then has a line of its own,
//! so the questions of those who were shed hold up no payment. See `journal/refusals.md`.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
};

use tally_api::Call;
use tally_gateway_machine::{Client, Decoded};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::door::Wallet;

/// In each line.
pub(crate) const UNSEEN_CALLS: usize = 128 << 10;

pub(crate) type Calls = Vec<(Client, Decoded, Wallet)>;
type Batch = (Calls, OwnedSemaphorePermit);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Transaction,
    Outcome,
    Read,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Transaction, Self::Outcome, Self::Read];

    pub fn of(call: &Call) -> Self {
        match call {
            Call::Prove { .. } | Call::Submit { .. } => Self::Transaction,
            Call::Outcome { .. } => Self::Outcome,
            _ => Self::Read,
        }
    }

    /// Its part of a round's sorting while every line is full. The smallest is still more than the lanes
    /// then serve of that kind.
    fn share(self) -> usize {
        match self {
            Self::Transaction => 8,
            Self::Outcome | Self::Read => 1,
        }
    }
}

/// The doors' end of a line.
pub(crate) struct Line {
    room: Arc<Semaphore>,
    batches: mpsc::UnboundedSender<Batch>,
}

impl Line {
    pub fn reserve(&self, calls: usize) -> Option<OwnedSemaphorePermit> {
        self.room.clone().try_acquire_many_owned(calls as u32).ok()
    }

    pub fn send(&self, calls: Calls, room: OwnedSemaphorePermit) {
        _ = self.batches.send((calls, room));
    }
}

/// The table's end of them all.
pub(crate) struct Unseen {
    lines: [mpsc::UnboundedReceiver<Batch>; 3],
    /// In this round, by kind.
    taken: [usize; 3],
}

impl Unseen {
    pub fn new() -> ([Line; 3], Self) {
        let channels = Kind::ALL.map(|_| mpsc::unbounded_channel());
        let senders = channels.each_ref().map(|(batches, _)| Line {
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
            batches: batches.clone(),
        });
        let (lines, taken) = (channels.map(|it| it.1), [0; 3]);
        (senders, Self { lines, taken })
    }

    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(|it| it.is_empty())
    }

    /// How many calls have been taken in this round.
    pub fn taken(&self) -> usize {
        self.taken.iter().sum()
    }

    pub fn begin_round(&mut self) {
        self.taken = [0; 3];
    }

    /// From the line that is furthest behind its share.
    pub fn take(&mut self) -> Option<Calls> {
        let waiting = Kind::ALL.into_iter();
        let kind = (waiting.filter(|it| !self.lines[*it as usize].is_empty()))
            .min_by_key(|it| self.taken[*it as usize] / it.share())?;
        let batch = self.lines[kind as usize].try_recv().ok()?;
        Some(self.count(kind, batch))
    }

    pub async fn next(&mut self) -> Calls {
        poll_fn(|context| self.poll_next(context)).await
    }

    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Calls> {
        for kind in Kind::ALL {
            if let Poll::Ready(Some(batch)) = self.lines[kind as usize].poll_recv(context) {
                return Poll::Ready(self.count(kind, batch));
            }
        }
        Poll::Pending
    }

    fn count(&mut self, kind: Kind, (calls, _room): Batch) -> Calls {
        self.taken[kind as usize] += calls.len();
        calls
    }
}
