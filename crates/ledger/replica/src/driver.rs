//! Gives the [`Replica`] machine its inputs, and carries out what it asks for.
//!
//! Every thread calls the machine directly, under one lock, so that no input waits for a thread
//! switch. Under that lock an output is only ever put in a channel.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, OnceLock, mpsc as blocking},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tally_api::{Refusal, pb::Grant};
use tally_archive::Archive;
use tally_consensus::Stash;
use tally_node::{
    NodeStatus,
    metrics::{self, Histogram},
};
use tokio::sync::{Notify, mpsc, watch};

use crate::{
    apply::Step,
    backfill,
    egress::Egress,
    feed::{
        Feed,
        slicer::{Input, Slicer},
    },
    machine::{Output, Replica, Sender, Tip},
    publish::Event,
    rules::StreamId,
    serving::Serving,
};

#[derive(derive_more::Deref)]
pub struct Driver {
    #[deref(forward)]
    pub serving: Arc<Serving>,
    pub headers: Feed,
    pub slicer: Slicer,
    pub stash: Stash,
    pub store: OnceLock<Arc<tally_history::Store>>,
    /// Set once it has fetched the reserved jobs that it lacked when it began to serve.
    pub refilled: OnceLock<()>,
    /// The machine bounds what is in each of these.
    pub steps: blocking::Sender<Step>,
    pub events: blocking::Sender<Event>,
    chores: mpsc::UnboundedSender<Output>,
    /// The machine is due sooner than it was.
    pub sooner: Notify,
    /// A block has been signed, applied or published.
    progressed: Notify,
    state: Mutex<State>,
    close_to_feed: Histogram,
}

struct State {
    machine: Replica,
    streams: BTreeMap<StreamId, watch::Sender<StreamNews>>,
    streams_opened: StreamId,
}

/// The latest that the machine has said of one stream of offers.
#[derive(Clone, Default)]
pub struct StreamNews {
    pub grant: Option<Grant>,
    pub relay_to: Option<u32>,
    pub ended: Option<Refusal>,
}

/// The other ends of the driver's channels.
pub struct Work {
    pub steps: blocking::Receiver<Step>,
    pub events: blocking::Receiver<Event>,
    pub cuts: blocking::Receiver<Input>,
    pub chores: mpsc::UnboundedReceiver<Output>,
}

impl Driver {
    pub fn new(index: u32, tip: Arc<Tip>) -> (Arc<Self>, Work) {
        let (steps, events) = (blocking::channel(), blocking::channel());
        let (chores, (slicer, cuts)) = (mpsc::unbounded_channel(), Slicer::new());
        let help = "From learning of a committed close to sending its block to the gateways";
        let driver = Self {
            state: Mutex::new(State {
                machine: Replica::new(Duration::ZERO, index, &tip.keyring, &tip.view),
                streams: BTreeMap::new(),
                streams_opened: 0,
            }),
            serving: Serving::new(tip, Egress::paced()),
            headers: Feed::default(),
            slicer,
            stash: Stash::default(),
            store: OnceLock::new(),
            refilled: OnceLock::new(),
            steps: steps.0,
            events: events.0,
            chores: chores.0,
            sooner: Notify::new(),
            progressed: Notify::new(),
            close_to_feed: metrics::histogram("close_to_feed_seconds", help),
        };
        let work = Work {
            steps: steps.1,
            events: events.1,
            cuts,
            chores: chores.1,
        };
        (Arc::new(driver), work)
    }

    /// Gives the machine an input.
    pub fn tell<T>(&self, input: impl FnOnce(&mut Replica, Duration) -> T) -> T {
        let state = &mut *self.state.lock();
        // Read under the lock, so that time never runs back.
        let (now, date_ms) = (self.now(), tally_timing::unix_ms());
        let due_before = state.machine.poll_timeout();
        let result = input(&mut state.machine, now);
        while let Some(output) = state.machine.poll_output(now, date_ms) {
            self.carry_out(state, now, output);
        }
        if state.machine.poll_timeout() < due_before {
            self.sooner.notify_one();
        }
        result
    }

    /// As [`Self::tell`], for a block's progress.
    pub fn tell_progress(&self, input: impl FnOnce(&mut Replica, Duration)) {
        self.tell(input);
        self.progressed.notify_waiters();
    }

    pub fn ask<T>(&self, question: impl FnOnce(&Replica) -> T) -> T {
        question(&self.state.lock().machine)
    }

    /// Waits for something that only a block's progress can bring about.
    pub async fn wait_until(&self, holds: impl Fn(&Replica) -> bool) {
        loop {
            let progressed = pin!(self.progressed.notified());
            if self.ask(&holds) {
                return;
            }
            progressed.await;
        }
    }

    fn carry_out(&self, state: &mut State, now: Duration, output: Output) {
        let tell_stream = |stream, change: &dyn Fn(&mut StreamNews)| {
            (state.streams.get(&stream).into_iter()).for_each(|it| it.send_modify(change));
        };
        match output {
            Output::Grant(stream, grant) => tell_stream(stream, &|it| it.grant = Some(grant)),
            Output::Relay { stream, leader } => {
                tell_stream(stream, &|it| it.relay_to = Some(leader));
            }
            Output::EndStream(stream, why) => {
                tell_stream(stream, &|it| it.ended = Some(why.clone()));
            }
            Output::Prepare(entries) => _ = self.steps.send(Step::Prepare(entries)),
            Output::Apply(block) => _ = self.steps.send(Step::Apply(block)),
            Output::Attested(attested, for_feeds) => {
                let view = &attested.block.view;
                // First, so that the slicer has every block of which a caller can have heard here.
                (self.slicer).tell(Input::Block(for_feeds.clone(), view.clone()));
                self.headers.send(&for_feeds, view);
                let took = now - attested.block.closed.seen_at;
                self.close_to_feed.observe(took.as_secs_f64());
                _ = self.events.send(Event::Attested(attested));
            }
            Output::PassedOver => self.interrupt_feeds(),
            Output::Permit(permit) => self.set_permit(permit),
            Output::EndFeeds => {
                self.headers.end_streams();
                self.slicer.tell(Input::EndStreams);
            }
            chore => _ = self.chores.send(chore),
        }
    }

    /// Ends every stream and forgets every block, since the next will not follow the last.
    pub fn interrupt_feeds(&self) {
        self.headers.interrupt();
        self.slicer.tell(Input::Gap);
    }

    /// It must be [closed](Self::close_stream).
    pub fn open_stream(&self, sender: Sender) -> (StreamId, watch::Receiver<StreamNews>) {
        let (stream, news) = {
            let state = &mut *self.state.lock();
            state.streams_opened += 1;
            let stream = state.streams_opened;
            (stream, state.streams.entry(stream).or_default().subscribe())
        };
        self.tell(|machine, now| machine.handle_opened(now, stream, sender));
        (stream, news)
    }

    pub fn close_stream(&self, stream: StreamId) {
        self.tell(|machine, _| machine.handle_closed(stream));
        self.state.lock().streams.remove(&stream);
    }

    pub fn due_at(&self) -> Instant {
        let wait = self.ask(Replica::poll_timeout).saturating_sub(self.now());
        Instant::now() + wait
    }

    /// How many blocks up to the tip `archive` lacks, and has not given up.
    pub fn missing(&self, archive: &Archive) -> u64 {
        backfill::count(&archive.awaited(self.height() + 1))
    }

    /// `alarm` is shown with those of the archive and the store.
    pub fn status(&self, archive: &Archive, alarm: Option<String>) -> NodeStatus {
        let missing = self.missing(archive);
        let store_alarm = self.store.get().and_then(|store| store.alarm());
        let alarms = [alarm, archive.latest_damage(), store_alarm];
        let alarms = alarms.into_iter().flatten().collect();
        self.tell(|machine, now| machine.handle_read(now, tally_ledger::bytes_read()));
        let mut status = self.tell(|machine, now| machine.status(now, missing, alarms));
        if status.ready && self.tip.borrow().view.reservations().is_empty() {
            _ = self.refilled.set(());
        }
        // Whoever empties replicas in turn waits for each to be ready.
        if status.ready && self.refilled.get().is_none() {
            (status.ready, status.state) = (false, "fetching jobs".to_owned());
        }
        status.details["copies_used"] = self.stash.taken().into();
        status.details["mailbox_runs"] = serde_json::json!(archive.mailbox_runs());
        status
    }
}

/// It counts the time for which the machine was suspended, as the chain clock must and `Instant` does not.
pub fn time_since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    const UPTIME: ClockId = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    const UPTIME: ClockId = ClockId::Monotonic;
    Duration::try_from(clock_gettime(UPTIME)).expect("no uptime is negative")
}
