//! Runs a [`Sequencer`] for as long as this replica leads.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::FuturesOrdered};
use parking_lot::Mutex;
use tally_api::{
    Cause, Refusal,
    pb::{Grant, Offered},
};
use tally_archive::Archive;
use tally_consensus::{Consensus, Position, ProposeError};
use tally_node::metrics;
use tally_proof::Verifier;
use tally_protocol::Entry;
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::{sleep, sleep_until},
};

use crate::{
    health::{Health, own_date_ms},
    intake::Proposed,
    rules::{Closer, LOOK_EVERY, NoCredit, Sequencer, StreamId, Timeline},
};

/// Batches that come by `Order` share one stream's credit. Directives have their own, so that no
/// flood keeps a revocation out.
const ORDERED_BATCHES: StreamId = 0;
const DIRECTIVES: StreamId = 1;

/// Each group's outcome, and when it was proposed.
type Groups = FuturesOrdered<BoxFuture<'static, (Result<Position, ProposeError>, Duration)>>;

pub struct Leader {
    pub index: u32,
    pub stretches: bool,
    pub consensus: Consensus,
    pub verifier: Arc<Verifier>,
    pub proposed: Arc<Proposed>,
    pub health: Arc<Health>,
    pub archive: Arc<Archive>,
    pub timeline: watch::Receiver<Timeline>,
    pub spell: Spell,
}

/// What exists only while this replica leads.
#[derive(Default)]
pub struct Spell {
    state: Mutex<Option<State>>,
    /// The sequencer is due sooner than it was.
    sooner: Notify,
    pub began: Notify,
    streams_opened: AtomicU64,
}

struct State {
    sequencer: Sequencer,
    /// Dropping one ends its stream.
    grants: BTreeMap<StreamId, watch::Sender<Grant>>,
}

impl State {
    fn open(&mut self, id: StreamId) -> watch::Receiver<Grant> {
        self.sequencer.handle_opened(id);
        self.grants.entry(id).or_default().subscribe()
    }

    fn send_grants(&mut self, now: Duration) {
        while let Some((id, grant)) = self.sequencer.poll_grant(now) {
            self.grants[&id].send_replace(grant);
        }
    }
}

impl Leader {
    /// Opens a gateway's stream, which must be [`end`](Self::end)ed.
    pub fn open(&self) -> Result<(StreamId, watch::Receiver<Grant>), Refusal> {
        let id = DIRECTIVES + 1 + self.spell.streams_opened.fetch_add(1, Relaxed);
        self.with_state(|state, _| Ok((id, state.open(id))))
    }

    pub fn end(&self, id: StreamId) {
        if let Some(state) = &mut *self.spell.state.lock() {
            state.sequencer.handle_ended(id);
            state.grants.remove(&id);
        }
    }

    /// After a refusal the stream must end.
    pub fn offer(&self, id: StreamId, offered: &Offered) -> Result<(), Refusal> {
        let checked = offered.entries.iter().map(|it| self.check(it.clone()));
        let checked: Vec<_> = checked.collect::<Result<_, _>>()?;
        self.with_state(|state, now| {
            if !state.grants.contains_key(&id) {
                return Err(self.not_leader());
            }
            (state.sequencer).handle_hint(now, id, offered);
            (checked.into_iter()).try_for_each(|entry| self.take(state, now, id, entry).map(drop))
        })
    }

    /// Returns once a majority has stored the entry.
    pub async fn order(&self, bytes: Bytes) -> Result<(), Refusal> {
        self.with_state(|_, _| Ok(()))?;
        let entry = self.check(bytes)?;
        let id = match entry {
            Entry::Directive(_) => DIRECTIVES,
            _ => ORDERED_BATCHES,
        };
        let (count, mut grants) = self.with_state(|state, now| {
            let count = self.take(state, now, id, entry)?;
            Ok((count, state.grants[&id].subscribe()))
        })?;
        let stored = grants.wait_for(|grant| grant.stored >= count).await;
        stored.map(drop).map_err(|_| self.not_leader())
    }

    pub fn not_leader(&self) -> Refusal {
        let why = "this replica does not lead, and what it has not reported as stored may still be";
        Refusal {
            leader: self.health.leader(),
            ..Refusal::new(Cause::NotLeader, why)
        }
    }

    fn check(&self, bytes: Bytes) -> Result<Entry, Refusal> {
        if Entry::is_close(&bytes) {
            let why = "only the leader closes blocks";
            return Err(Refusal::new(Cause::Malformed, why));
        }
        let entry = self.verifier.verify_entry_bytes(bytes)?.into_inner();
        if let Entry::Batch(_) = entry {
            self.health.refuse_if_held()?;
        }
        Ok(entry)
    }

    fn take(
        &self,
        state: &mut State,
        now: Duration,
        id: StreamId,
        entry: Entry,
    ) -> Result<u64, Refusal> {
        let taken = state.sequencer.handle_entry(now, id, entry.to_bytes());
        let count = taken.map_err(|NoCredit| {
            metrics::counter("orders_refused", "Entries refused for lack of credit").inc();
            Refusal::new(
                Cause::Overloaded,
                "the sender has no credit left in this block",
            )
        })?;
        self.proposed.0.lock().push_back(entry);
        Ok(count)
    }

    fn with_state<T>(
        &self,
        change: impl FnOnce(&mut State, Duration) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut state = self.spell.state.lock();
        let state = state.as_mut().ok_or_else(|| self.not_leader())?;
        let (now, due_before) = (self.health.now(), state.sequencer.due_at());
        let result = change(state, now);
        state.send_grants(now);
        if state.sequencer.due_at() != due_before {
            self.spell.sooner.notify_one();
        }
        result
    }

    /// Leads whenever this replica is elected.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        let mut status = self.consensus.status();
        loop {
            let term = status.wait_for(|now| now.leading).await?.term;
            let (mut groups, mut stored) = (Groups::new(), None);
            tokio::select! {
                ended = self.lead(term, &mut groups, &mut stored) => ended?,
                _ = status.wait_for(|now| !now.leading || now.term != term) => {}
            }
            *self.spell.state.lock() = None;
            self.proposed.0.lock().clear();
            // It may lead the same term again, and must then know which of its closes stand.
            let settled = async {
                while let Some((outcome, _)) = groups.next().await {
                    stored = stored.max(outcome.ok());
                }
                if let Some(position) = stored {
                    self.consensus.settle(position).await?;
                }
                sleep(LOOK_EVERY).await;
                anyhow::Ok(())
            };
            tokio::select! {
                settled = settled => settled?,
                _ = status.wait_for(|now| now.term != term) => {}
            }
        }
    }

    /// Returns when a proposal has failed.
    async fn lead(
        &self,
        term: u64,
        groups: &mut Groups,
        stored: &mut Option<Position>,
    ) -> Result<()> {
        let seconds =
            metrics::histogram("log_commit_seconds", "A group of entries' time to commit");
        self.begin().await?;
        let (mut timeline, mut proved) = (self.timeline.clone(), self.health.proved.subscribe());
        loop {
            let Ok(due) = self.propose_due(term, groups) else {
                return Ok(());
            };
            let due = async {
                match due {
                    Some(due) => sleep_until(self.health.instant(due).into()).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                Some((outcome, proposed_at)) = groups.next() => {
                    let Ok(position) = outcome else {
                        return Ok(());
                    };
                    *stored = Some(position);
                    seconds.observe((self.health.now() - proposed_at).as_secs_f64());
                    self.update(|sequencer, _| sequencer.handle_stored());
                }
                _ = proved.changed() => {
                    let height = *proved.borrow();
                    self.update(|sequencer, now| sequencer.handle_proved(now, height));
                }
                _ = timeline.changed() => {
                    self.update(|sequencer, _| sequencer.handle_applied(&timeline.borrow()));
                }
                () = self.spell.sooner.notified() => {}
                () = due => {}
            }
        }
    }

    fn update(&self, change: impl FnOnce(&mut Sequencer, Duration)) {
        if let Some(state) = &mut *self.spell.state.lock() {
            change(&mut state.sequencer, self.health.now());
        }
    }

    async fn begin(&self) -> Result<()> {
        let (mut timeline, archive) = (self.timeline.borrow().clone(), self.archive.clone());
        let recall_promises = move || {
            for height in Vec::from_iter(timeline.unknown_promises()) {
                if let Ok(header) = archive.read(height, |block| Ok(block.header().clone())) {
                    timeline.handle_promise(&header);
                }
            }
            timeline
        };
        let timeline = spawn_blocking(recall_promises).await?;
        let closer = loop {
            let now = self.health.now();
            let majority_ms = (self.health.peers.lock().clocks).majority_ms(now, own_date_ms());
            match Closer::new(now, &timeline, majority_ms) {
                Some(closer) => break closer,
                None => sleep(LOOK_EVERY).await,
            }
        };
        let mut state = State {
            sequencer: Sequencer::new(self.index, &timeline, closer, self.stretches),
            grants: BTreeMap::new(),
        };
        state.open(ORDERED_BATCHES);
        state.open(DIRECTIVES);
        *self.spell.state.lock() = Some(state);
        self.spell.began.notify_waiters();
        Ok(())
    }

    /// Returns when more will be due.
    fn propose_due(
        &self,
        term: u64,
        groups: &mut Groups,
    ) -> Result<Option<Duration>, ProposeError> {
        let mut state = self.spell.state.lock();
        let state = state.as_mut().ok_or(ProposeError::NotLeader)?;
        let now = self.health.now();
        let date_ms = || {
            let tip_ms = self.health.tip.borrow().header.time_ms;
            (self.health.peers.lock().clocks).agreed_ms(now, own_date_ms(), tip_ms)
        };
        if let Some(entries) = state.sequencer.poll_group(now, date_ms) {
            let proposal = self.consensus.propose(term, entries)?;
            groups.push_back(Box::pin(async move { (proposal.await, now) }));
        }
        state.send_grants(now);
        Ok(state.sequencer.due_at())
    }
}
