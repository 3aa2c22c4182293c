//! The one task that owns the machine. It takes whatever has come, then does what the machine asks.

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use tally_api::{Call, ReplyBody, pb, serve::Responder};
use tally_client::Link;
use tally_dispatch::PoolLink;
use tally_gateway_machine::{
    Config, Figures, Gate, Gateway, Output, Probed, Queue, Read, ReadId, ReadKind, Receipts, Slice,
    StreamId, Verdicts, limits::TICK,
};
use tally_node::{NodeFolder, Tls, threads};
use tally_pool_link::{Command, Event};
use tally_proof::Verifier;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, watch},
    task::{JoinSet, spawn_blocking, yield_now},
    time::sleep_until,
};
use tokio_util::sync::CancellationToken;

use crate::{
    door::{Calls, Wallet},
    inherited::{Journal, call_rosters},
    job_stores::JobStores,
    metrics::{Metrics, show_figures},
    mirrors::Mirrors,
    streams::{FeedAlarm, Streams},
};

/// Work of up to about half a millisecond is done in place, which saves waking two threads.
const PROOFS_IN_PLACE: usize = 32;
const RECEIPTS_IN_PLACE: usize = 1024;
/// Work that has begun is looked at again after so many new calls, which take a few milliseconds.
const CALLS_IN_A_TURN: usize = 1024;

/// Everything but a wallet's call. Each kind is bounded by what the machine asked for, or by a permit.
pub(crate) enum Input {
    Pool(Vec<Event>),
    Verdicts(Verdicts),
    Read(ReadId, ReplyBody),
    Probe(usize, Probed),
    Slice(StreamId, Box<Slice>, OwnedSemaphorePermit),
    FeedBytes(StreamId),
    Grant(StreamId, pb::Grant),
    JobsStored(u64, bool),
    JobsFound(u64, Option<pb::FoundJobs>),
    OlderPromises(bool),
    StreamEnded(StreamId, Option<u32>),
}

pub(crate) type Inbox = mpsc::UnboundedSender<Input>;

pub(crate) struct Driver {
    machine: Gateway<Wallet>,
    /// They go out together at the end of a flush, which locks and wakes each session once.
    replies: Vec<(Responder, ReplyBody)>,
    inbox: Inbox,
    inputs: mpsc::UnboundedReceiver<Input>,
    verifier: Arc<Verifier>,
    /// The table bounds it.
    pool: mpsc::UnboundedSender<Vec<Command>>,
    streams: Streams,
    job_stores: JobStores,
    _upgrade: JoinSet<()>,
    mirrors: Mirrors,
    tls: Tls,
    probes: Vec<Link>,
    /// By kind, then by replica.
    reads: [Vec<Link>; 3],
    metrics: Arc<Metrics>,
    figures: watch::Sender<Figures>,
}

impl Driver {
    pub fn new(
        folder: &NodeFolder,
        metrics: Arc<Metrics>,
    ) -> Result<(Self, watch::Receiver<Figures>)> {
        let config = Config {
            index: folder.config.index,
            keyring: folder.keyring().clone(),
            key: folder.signing_key()?,
            credential: folder.credential()?,
            run: rand::random_range(1..=u64::MAX),
            near_replicas: (folder.config.replicas.iter().enumerate())
                .filter(|(_, address)| folder.config.zone_of(address) == folder.config.zone)
                .map(|(index, _)| index)
                .collect(),
            cores: std::thread::available_parallelism()?.get(),
        };
        let mut machine = Gateway::new(Instant::now(), config);
        let journal = Journal::of(folder);
        machine.inherit(journal.read()?);
        machine.handle_older_promises(true);
        let (figures, watched) = watch::channel(machine.figures(Instant::now()));
        let (inbox, inputs) = mpsc::unbounded_channel();
        let links = || folder.tls.replica_links(&folder.replica_places());
        let pool_inbox = inbox.clone();
        let streams = Streams::new(folder, inbox.clone())?;
        let job_stores = JobStores::new(folder, inbox.clone())?;
        let mut upgrade = JoinSet::new();
        upgrade.spawn(journal.empty_when_done(watched.clone()));
        upgrade.spawn(call_rosters(folder, watched.clone(), inbox.clone())?);
        let home = threads::home();
        let _links_at_home = home.enter();
        let link = PoolLink::spawn(folder, move |events| {
            _ = pool_inbox.send(Input::Pool(events))
        })?;
        let (pool, mut commands) = mpsc::unbounded_channel();
        // Routing takes a lock that the links share, so it leaves a crowded thread with them.
        tokio::spawn(threads::movable(Box::pin(async move {
            while let Some(commands) = commands.recv().await {
                link.send(commands);
            }
        })));
        let driver = Self {
            machine,
            replies: Vec::new(),
            verifier: Arc::new(Verifier::new(folder.genesis().clone())),
            pool,
            streams,
            job_stores,
            _upgrade: upgrade,
            mirrors: Mirrors::new(folder),
            tls: folder.tls.clone(),
            probes: links()?,
            reads: [links()?, links()?, links()?],
            inbox,
            inputs,
            metrics,
            figures,
        };
        Ok((driver, watched))
    }

    pub fn gate(&self) -> Arc<Gate> {
        self.machine.gate()
    }

    pub fn feed_alarm(&self) -> FeedAlarm {
        self.streams.alarm.clone()
    }

    pub async fn run(
        mut self,
        mut calls: mpsc::UnboundedReceiver<Calls>,
        shutdown: CancellationToken,
    ) {
        let mut timer = Box::pin(sleep_until(Instant::now().into()));
        let (mut next_report, gate) = (Instant::now(), self.gate());
        loop {
            let (mut first_input, mut first_calls) = (None, None);
            tokio::select! {
                biased;
                Some(first) = self.inputs.recv() => first_input = Some(first),
                Some(first) = calls.recv() => first_calls = Some(first),
                () = &mut timer => {}
            }
            let woke = Instant::now();
            for _ in 0..=self.inputs.len() {
                if let Some(input) = first_input.take().or_else(|| self.inputs.try_recv().ok()) {
                    self.take(input);
                }
            }
            let now = Instant::now();
            let (mut taken, mut wait) = (0, None);
            while taken < CALLS_IN_A_TURN
                && let Some(batch) = first_calls.take().or_else(|| calls.try_recv().ok())
            {
                (taken, wait) = (taken + batch.calls.len(), Some(now - batch.came));
                self.machine.handle_calls(now, batch.calls);
            }
            wait.inspect(|it| gate.waited(Queue::Table, *it));
            self.machine.handle_timeout(now);
            if now >= next_report {
                next_report = now + TICK / 2;
                self.report(now, shutdown.is_cancelled());
                self.tell_of_arriving_answers();
                gate.waited(Queue::Thread, threads::turn_wait());
            }
            self.flush();
            let due = self.machine.poll_timeout().into();
            if timer.deadline() != due {
                timer.as_mut().reset(due);
            }
            (self.metrics.busy_microseconds).inc_by(woke.elapsed().as_micros() as u64);
            // The tasks that were just woken may be waiting for this very thread.
            if !calls.is_empty() || !self.inputs.is_empty() {
                yield_now().await;
            }
        }
    }

    fn report(&mut self, now: Instant, is_stopping: bool) {
        if is_stopping {
            self.machine.drain(now);
        }
        let figures = self.machine.figures(now);
        show_figures(&figures);
        self.figures.send_replace(figures);
    }

    fn tell_of_arriving_answers(&mut self) {
        for kind in ReadKind::ALL {
            let mirrors = (self.mirrors.all()).map(|(at, it)| (at, &it.reads[kind as usize]));
            for (server, link) in self.reads[kind as usize].iter().enumerate().chain(mirrors) {
                if link.bytes_arriving() > 0 {
                    self.machine.handle_read_bytes(server, kind);
                }
            }
        }
    }

    fn take(&mut self, input: Input) {
        let (machine, now) = (&mut self.machine, Instant::now());
        match input {
            Input::Pool(events) => machine.handle_pool(now, events),
            Input::Verdicts(verdicts) => machine.handle_verdicts(now, verdicts),
            Input::Read(id, reply) => machine.handle_read(now, id, reply),
            Input::Probe(replica, probed) => machine.handle_probe(now, replica, probed),
            Input::Slice(stream, slice, _room) => {
                let Some(block) = slice.block() else {
                    return machine.handle_slice(now, stream, *slice);
                };
                (block.revoked().iter()).for_each(|key| self.tls.refuse_key(*key));
                machine.handle_slice(now, stream, *slice);
                self.flush();
                if let Some(mirrors) = self.mirrors.follow(self.machine.registered_mirrors()) {
                    self.machine.set_mirrors(now, &mirrors);
                }
            }
            Input::FeedBytes(stream) => machine.handle_feed_bytes(now, stream),
            Input::Grant(stream, grant) => {
                self.streams.copies.send_to(grant.copy_to);
                machine.handle_grant(now, stream, &grant);
            }
            Input::JobsStored(serial, is_stored) => machine.handle_jobs_stored(serial, is_stored),
            Input::JobsFound(serial, found) => machine.handle_jobs_found(now, serial, found),
            Input::OlderPromises(may_have_some) => machine.handle_older_promises(may_have_some),
            Input::StreamEnded(stream, leader) => machine.handle_stream_ended(now, stream, leader),
        }
    }

    fn flush(&mut self) {
        let now = Instant::now();
        while let Some(output) = self.machine.poll_output(now) {
            self.carry_out(now, output);
        }
        Responder::reply_all(self.replies.drain(..));
    }

    fn carry_out(&mut self, now: Instant, output: Output<Wallet>) {
        match output {
            Output::Reply(wallet, reply) => {
                if let ReplyBody::Refusal(refusal) = &reply {
                    self.metrics.count(refusal);
                }
                self.replies.push((wallet.0, reply));
            }
            Output::Receipts(receipts) if receipts.waits.len() <= RECEIPTS_IN_PLACE => {
                hand_out(receipts, &self.metrics);
            }
            Output::Receipts(receipts) => {
                let metrics = self.metrics.clone();
                spawn_blocking(move || hand_out(receipts, &metrics));
            }
            Output::Pool(commands) => _ = self.pool.send(commands),
            Output::Verify(batch) if batch.proofs() <= PROOFS_IN_PLACE => {
                let verdicts = batch.run(&self.verifier);
                self.machine.handle_verdicts(now, verdicts);
            }
            Output::Verify(batch) => {
                let (verifier, inbox) = (self.verifier.clone(), self.inbox.clone());
                spawn_blocking(move || _ = inbox.send(Input::Verdicts(batch.run(&verifier))));
            }
            Output::Read(Read {
                id,
                replica,
                kind,
                request,
            }) => {
                let inbox = self.inbox.clone();
                let link = match self.mirrors.get(replica) {
                    Some(mirror) => &mirror.reads[kind as usize],
                    None => &self.reads[kind as usize][replica],
                };
                // A mirror that is removed meanwhile keeps its link until it has answered.
                let kept = link.clone();
                link.relay(request.into(), move |reply| {
                    _ = inbox.send(Input::Read(id, reply));
                    drop(kept);
                });
            }
            Output::Probe { replica } => {
                let probes = (self.mirrors.get(replica))
                    .map_or_else(|| &self.probes[replica], |it| &it.probes);
                let (inbox, link) = (self.inbox.clone(), probes.clone());
                probes.send(Call::TIP.at_least(0).into(), move |reply| {
                    _ = inbox.send(Input::Probe(
                        replica,
                        Probed::from_reply(reply, link.is_up()),
                    ));
                });
            }
            Output::Watch {
                stream,
                replica,
                opening,
            } => self.streams.watch(stream, replica, opening),
            Output::Interest(interest) => self.streams.tell(interest),
            Output::OpenOffers { stream, replica } => self.streams.open_offers(stream, replica),
            Output::Offer(offered) => self.streams.offer(offered),
            Output::PutJobs {
                serial,
                replicas,
                bundle,
            } => {
                (replicas.into_iter())
                    .for_each(|it| self.job_stores.put(serial, it, bundle.clone()));
            }
            Output::GetJobs {
                serial,
                replica,
                ids,
            } => self.job_stores.get(serial, replica, ids),
        }
    }
}

fn hand_out(mut receipts: Receipts<Wallet>, metrics: &Metrics) {
    metrics.traces.record(&receipts);
    let waits = std::mem::take(&mut receipts.waits);
    Responder::reply_all((receipts.into_replies()).map(|(wallet, reply)| (wallet.0, reply)));
    metrics.observe(&waits);
}
