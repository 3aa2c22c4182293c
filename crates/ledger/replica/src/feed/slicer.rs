//! The thread that runs [`Subscriptions`], so that no slice is cut under the replica's lock.

use std::{
    collections::BTreeMap,
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc as blocking,
    },
    time::{Duration, Instant},
};

use futures::{Stream, StreamExt, stream};
use prost::Message;
use tally_api::{
    Refusal,
    pb::{AccountsLostRace, Interest, Slice},
};
use tally_ledger::View;
use tally_node::metrics::{self, Counter, Gauge, Histogram};
use tally_watch::{Block, Output, StreamId, Subscriptions};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::{LedgerState, headers::fell_behind};

/// What one stream may have waiting for the thread. A new block waits behind no more of them.
const UNREAD_BYTES: usize = 256 << 10;
/// A stream with more than this waiting for its gateway is ended. It is the rows of 3 million accounts.
const UNSENT_BYTES: usize = 128 << 20;
/// What a queued message takes beside its own bytes.
const OVERHEAD_BYTES: usize = 512;
/// Inputs and outputs take turns of this length, so that a flood of either holds up neither.
const TURN: Duration = Duration::from_millis(2);

pub enum Input {
    Block(Arc<Block>, View),
    Gap,
    EndStreams,
    Opened(StreamId, Outlet),
    Interest(StreamId, Box<Interest>, OwnedSemaphorePermit),
    Closed(StreamId),
    LostRaces(Vec<AccountsLostRace>),
    Stop,
}

/// The way to the thread.
pub struct Slicer {
    inbox: blocking::Sender<Input>,
    streams_opened: AtomicU64,
}

/// The way back to one gateway.
pub struct Outlet {
    slices: mpsc::UnboundedSender<Result<(Box<Slice>, OwnedSemaphorePermit), Refusal>>,
    room: Arc<Semaphore>,
}

impl Slicer {
    pub fn new() -> (Self, blocking::Receiver<Input>) {
        let ((inbox, inputs), streams_opened) = (blocking::channel(), AtomicU64::default());
        (
            Self {
                inbox,
                streams_opened,
            },
            inputs,
        )
    }

    pub fn tell(&self, input: Input) {
        _ = self.inbox.send(input);
    }

    /// The stream lasts until its slices are dropped, even if the gateway has no more to say.
    pub fn open<I: Stream<Item = Result<Interest, Status>> + Send + Unpin + 'static>(
        &self,
        first: Interest,
        later: I,
    ) -> impl Stream<Item = Result<Slice, Status>> + use<I> {
        let (id, inbox) = (
            self.streams_opened.fetch_add(1, Relaxed),
            self.inbox.clone(),
        );
        let ((slices, unsent), room) = (
            mpsc::unbounded_channel(),
            Semaphore::new(UNSENT_BYTES).into(),
        );
        self.tell(Input::Opened(id, Outlet { slices, room }));
        let inbox = scopeguard::guard(inbox, move |it| _ = it.send(Input::Closed(id)));
        let reader = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut interests = stream::iter([Ok(first)]).chain(later);
            let room = Arc::new(Semaphore::new(UNREAD_BYTES));
            while let Some(interest) = interests.next().await {
                let Ok(interest) = interest else { return };
                let room = room
                    .clone()
                    .acquire_many_owned(cost(&interest, UNREAD_BYTES));
                let room = room.await.expect("it is never closed");
                _ = inbox.send(Input::Interest(id, interest.into(), room));
            }
            std::future::pending().await
        }));
        UnboundedReceiverStream::new(unsent).scan(reader, |_, next| {
            ready(Some(next.map(|(slice, _)| *slice).map_err(Status::from)))
        })
    }
}

fn cost(message: &impl Message, most: usize) -> u32 {
    (message.encoded_len() + OVERHEAD_BYTES).min(most) as u32
}

struct Thread {
    machine: Subscriptions<LedgerState>,
    outlets: BTreeMap<StreamId, Outlet>,
    /// When the oldest block came of which slices are still to be sent.
    block_came: Option<Instant>,
    cut_seconds: Histogram,
    sent_bytes: Counter,
    counts: [Gauge; 2],
}

pub fn run(inputs: &blocking::Receiver<Input>) {
    let mut thread = Thread {
        machine: Subscriptions::default(),
        outlets: BTreeMap::new(),
        block_came: None,
        cut_seconds: metrics::histogram("cut_seconds", "The time to cut a block's slices"),
        sent_bytes: crate::egress::sent_bytes("slices"),
        counts: [
            metrics::gauge("watch_streams", "Gateways that take their blocks here"),
            metrics::gauge("watches", "The accounts and tags that they watch"),
        ],
    };
    let mut is_idle = true;
    loop {
        let mut next = match is_idle {
            true => inputs.recv().ok().or(Some(Input::Stop)),
            false => inputs.try_recv().ok(),
        };
        let began = Instant::now();
        while let Some(input) = next {
            if thread.take(input).is_none() {
                return;
            }
            next = (began.elapsed() < TURN)
                .then(|| inputs.try_recv().ok())
                .flatten();
        }
        is_idle = thread.send_slices();
    }
}

impl Thread {
    /// `None` to stop.
    fn take(&mut self, input: Input) -> Option<()> {
        match input {
            Input::Block(block, view) => {
                self.block_came.get_or_insert_with(Instant::now);
                self.machine.handle_block(block, LedgerState(view));
                let (streams, watches) = self.machine.counts();
                self.counts[0].set(streams as i64);
                self.counts[1].set(watches as i64);
            }
            Input::Gap => self.machine.handle_gap(),
            Input::EndStreams => self.machine.end_streams(),
            Input::Opened(id, outlet) => _ = self.outlets.insert(id, outlet),
            Input::Interest(id, interest, _room) if self.outlets.contains_key(&id) => {
                self.machine.handle_interest(id, &interest);
            }
            Input::Interest(..) => {}
            Input::Closed(id) => self.end(id, None),
            Input::LostRaces(races) => self.machine.handle_lost_races(races),
            Input::Stop => return None,
        }
        Some(())
    }

    /// Whether none is left.
    fn send_slices(&mut self) -> bool {
        let began = Instant::now();
        while began.elapsed() < TURN {
            match self.machine.poll_output() {
                Some(Output::Slice(id, slice)) => self.send(id, slice),
                Some(Output::End(id, why)) => self.end(id, Some(why)),
                None => {
                    let took = self.block_came.take().map(|at| at.elapsed());
                    took.inspect(|it| self.cut_seconds.observe(it.as_secs_f64()));
                    return true;
                }
            }
        }
        false
    }

    fn send(&mut self, id: StreamId, slice: Box<Slice>) {
        let Some(outlet) = self.outlets.get(&id) else {
            return;
        };
        let cost = cost(&slice, UNSENT_BYTES);
        let Ok(room) = outlet.room.clone().try_acquire_many_owned(cost) else {
            return self.end(id, Some(fell_behind()));
        };
        self.sent_bytes
            .inc_by(u64::from(cost) - OVERHEAD_BYTES as u64);
        _ = outlet.slices.send(Ok((slice, room)));
    }

    fn end(&mut self, id: StreamId, why: Option<Refusal>) {
        self.machine.handle_closed(id);
        if let Some((outlet, why)) = self.outlets.remove(&id).zip(why) {
            _ = outlet.slices.send(Err(why));
        }
    }
}
