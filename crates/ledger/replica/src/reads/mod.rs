//! Decides when and on which thread each read is answered.
//!
//! A look-up in memory is answered on its connection's task. Any other read is first tried on a
//! quick thread with a small budget, and only if that runs out on a slow one. So costly reads wait
//! only for each other, and take no more than the slow threads. Those that need the object store
//! have threads of their own too. One whose caller has gone is dropped.
//!
//! None of these threads, nor the connections', carries the log or the blocks.
//!
//! A read that the pacer holds back waits in the queue of its purpose, and is answered only once it may be
//! sent. So it costs nothing meanwhile, and its answer is fresh.

mod answers;
mod fair_queue;
mod history;
mod limit;
mod side_by_side;

use std::{
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use tally_api::{
    Answer, Call, Cause, Refusal, ReplyBody, Response,
    serve::{ConnectionId, Handler, Incoming, Responder},
};
use tally_archive::Archive;
use tally_files::with_remote_reads;
use tally_ledger::StorageError;
use tally_node::{
    metrics::{self, Counter},
    threads,
};
use tally_protocol::{AccountId, Intent, Keyring};
use tally_timing::HICCUP;
use tokio::sync::{Semaphore, mpsc};

pub use self::answers::{Answers, Failure};
use self::{
    answers::{behind, needed_height},
    fair_queue::FairQueue,
    limit::ReadLimit,
};
use crate::{
    machine::Tip,
    rules::{FRESH_FOR, LONGEST_READ_WAIT, Purpose},
    serving::Serving,
};

/// A read that asks for a block further ahead than this is sent elsewhere at once.
const MAX_LAG_BLOCKS: u64 = 10;

const MAX_WAITING_FOR_HEIGHT: usize = 1 << 16;
/// They sleep unless the disk or a backlog holds up the one before.
const QUICK_THREADS: usize = 4;
const SLOW_THREADS: usize = 2;
/// They mostly wait for the store's answers, of which an old outcome needs up to about 40.
const REMOTE_THREADS: usize = 64;
/// In each queue: a second or two of quick reads.
const MAX_QUEUED: usize = 1 << 15;
const MAX_QUEUED_ON_A_SUBJECT: usize = 1 << 10;
/// A larger intent takes over 10 µs to hash and look up, which is too long for a connection's task.
const MAX_INLINE_INTENT_BYTES: usize = 4096;

const PREFETCHED_CALLS: usize = 32;

/// A gateway's connection carries many callers, so each subject on it takes its own turn.
/// Each read comes with the time after which the pacer may not hold it.
type Queue = FairQueue<(ConnectionId, u64), (Incoming, Instant)>;

/// Those of reads, which come first in [`Purpose::ALL`].
const PURPOSES: usize = 3;

pub struct Reads {
    keyring: Keyring,
    serving: Arc<Serving>,
    archive: Arc<Archive>,
    /// One for each purpose, so that no outcome waits behind a thread that the pacer holds.
    quick: [Arc<Queue>; PURPOSES],
    slow: Arc<Queue>,
    remote: Arc<Queue>,
    waiting_for_height: Arc<Semaphore>,
    damage: mpsc::Sender<StorageError>,
    served: Counter,
    refused: Counter,
    abandoned: Counter,
}

impl Handler for Reads {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        let early = self.answer_or_queue(calls);
        if !early.is_empty() {
            self.answer_at_height(early);
        }
    }

    fn charter(&self) -> u32 {
        self.keyring.charter_serial()
    }
}

impl Drop for Reads {
    fn drop(&mut self) {
        self.quick.iter().for_each(|it| it.close());
        self.slow.close();
        self.remote.close();
    }
}

impl Reads {
    /// Damage that a read finds in the ledger's files is sent to `damage`.
    pub fn start(
        serving: Arc<Serving>,
        archive: Arc<Archive>,
        damage: mpsc::Sender<StorageError>,
    ) -> Result<Arc<Self>> {
        threads::doors()?;
        let queue = || Arc::new(Queue::new(MAX_QUEUED_ON_A_SUBJECT, MAX_QUEUED));
        let keyring = serving.keyring.clone();
        let reads = Arc::new(Self {
            keyring,
            serving,
            archive,
            quick: std::array::from_fn(|_| queue()),
            slow: queue(),
            remote: queue(),
            waiting_for_height: Arc::new(Semaphore::new(MAX_WAITING_FOR_HEIGHT)),
            damage,
            served: metrics::counter("reads_served", "Reads answered"),
            refused: metrics::counter("reads_refused", "Reads refused, for any cause"),
            abandoned: metrics::counter("reads_abandoned", "Reads whose caller left first"),
        });
        let quick =
            (reads.quick.each_ref()).map(|it| ("read-quick", it, ReadLimit::quick as fn() -> _));
        let slow = ("read-slow", &reads.slow, ReadLimit::full as fn() -> _);
        for (name, queue, budget) in
            [quick.repeat(QUICK_THREADS), vec![slow; SLOW_THREADS]].concat()
        {
            let (reads, queue) = (Arc::downgrade(&reads), queue.clone());
            let thread = thread::Builder::new().name(name.to_owned());
            thread.spawn(move || Self::work(&reads, &queue, budget))?;
        }
        for _ in 0..REMOTE_THREADS {
            let (reads, queue) = (Arc::downgrade(&reads), reads.remote.clone());
            let work = move || with_remote_reads(|| Self::work(&reads, &queue, ReadLimit::remote));
            let thread = thread::Builder::new().name("read-remote".to_owned());
            thread.spawn(work)?;
        }
        Ok(reads)
    }

    fn work(reads: &Weak<Self>, queue: &Queue, budget: fn() -> ReadLimit) {
        while let Some((call, deadline)) = queue.pop()
            && let Some(reads) = reads.upgrade()
        {
            reads.answer_in_turn(call, deadline, budget());
        }
    }

    /// Returns the calls that need a later block.
    fn answer_or_queue(&self, calls: Vec<Incoming>) -> Vec<Incoming> {
        let (mut early, mut queued) = (Vec::new(), [const { Vec::new() }; PURPOSES]);
        let tip = self.serving.lease();
        let mut calls = calls.into_iter();
        for number in 0.. {
            if let Ok((tip, _)) = &tip
                && number % PREFETCHED_CALLS == 0
            {
                let ahead = calls.as_slice().iter().take(PREFETCHED_CALLS);
                let accounts: Vec<_> = ahead
                    .filter_map(|it| account_of(&it.request.call))
                    .collect();
                tip.view.prefetch_accounts(&accounts);
            }
            let Some(call) = calls.next() else { break };
            let purpose = Purpose::of(&call.request.call);
            match &tip {
                Err(refusal) => self.refuse(call.responder, refusal.clone()),
                Ok((tip, _)) if tip.header.height < needed_height(&call.request) => {
                    early.push(call)
                }
                Ok(_) if !self.serving.egress.is_clear(purpose) => {
                    queued[purpose as usize].push(call)
                }
                Ok((tip, time_left)) => {
                    match self.answer_from_memory(tip, &call.request.call).transpose() {
                        Some(result) => {
                            let result = result.map(|it| with_age(it, *time_left));
                            self.respond(call, tip, result);
                        }
                        None => queued[purpose as usize].push(call),
                    }
                }
            }
        }
        for (queue, calls) in self.quick.iter().zip(queued).filter(|it| !it.1.is_empty()) {
            self.queue(queue, calls);
        }
        early
    }

    /// Replicas are normally within a few ms of each other. After a hiccup, another is the better bet.
    fn answer_at_height(self: &Arc<Self>, calls: Vec<Incoming>) {
        let (height, this) = (self.serving.height(), self.clone());
        let is_near = |call: &Incoming| needed_height(&call.request) <= height + MAX_LAG_BLOCKS;
        let (mut near, far): (Vec<_>, _) = calls.into_iter().partition(is_near);
        self.refuse_as_behind(far);
        let room = self.waiting_for_height.clone();
        let Ok(permit) = room.try_acquire_many_owned(near.len() as u32) else {
            return self.refuse_as_behind(near);
        };
        tokio::spawn(async move {
            let mut tips = this.serving.tip.subscribe();
            let catch_up = async {
                while let Some(needed) = near.iter().map(|it| needed_height(&it.request)).min() {
                    _ = tips.wait_for(|tip| tip.header.height >= needed).await;
                    near = this.answer_or_queue(std::mem::take(&mut near));
                }
            };
            _ = tokio::time::timeout(3 * HICCUP, catch_up).await;
            this.refuse_as_behind(near);
            drop(permit);
        });
    }

    /// `None` if the answer may need the disk.
    fn answer_from_memory(&self, tip: &Tip, call: &Call) -> Result<Option<Answer>, Failure> {
        let answers = self.answers(tip);
        match call {
            Call::Genesis | Call::Header { block: None } | Call::Account(_) => {
                answers.answer(call, &mut ReadLimit::quick()).map(Some)
            }
            Call::Outcome { intent, .. } if intent.len() <= MAX_INLINE_INTENT_BYTES => {
                let intent = answers.decode(intent)?;
                if (intent.nullifiers()).any(|spent| tip.view.is_on_disk(spent.era)) {
                    return Ok(None);
                }
                let outlook = tip.view.outlook(&intent)?;
                Ok(answers.settled(&outlook).map(Answer::Outcome))
            }
            _ => Ok(None),
        }
    }

    fn answer_in_turn(&self, call: Incoming, deadline: Instant, mut budget: ReadLimit) {
        if call.responder.is_gone() {
            self.abandoned.inc();
            return;
        }
        let purpose = Purpose::of(&call.request.call);
        if !self.serving.egress.await_turn(purpose, deadline) {
            return self.refuse(call.responder, overloaded());
        }
        // It takes the tip anew, so that the queue keeps no old state alive.
        let (tip, time_left) = match self.serving.lease() {
            Ok(lease) => lease,
            Err(refusal) => return self.refuse(call.responder, refusal),
        };
        match self.answers(&tip).answer(&call.request.call, &mut budget) {
            Err(Failure::Costly) => self.queue(&self.slow, vec![call]),
            Err(Failure::Remote) if call.request.skips_store => {
                let old_block = match call.request.call {
                    Call::Header { block } => block.map(|it| self.answers(&tip).old_block(it)),
                    _ => None,
                };
                call.responder.refuse(Refusal {
                    needs_store: true,
                    old_block,
                    ..Refusal::new(Cause::Unavailable, "the answer is in the store")
                });
            }
            Err(Failure::Remote) => self.queue(&self.remote, vec![call]),
            result => self.respond(call, &tip, result.map(|it| with_age(it, time_left))),
        }
    }

    fn queue(&self, queue: &Queue, calls: Vec<Incoming>) {
        let sender = |call: &Incoming| (call.responder.connection(), subject(&call.request.call));
        let deadline = Instant::now() + LONGEST_READ_WAIT;
        for (call, _) in queue.push(calls.into_iter().map(|it| (sender(&it), (it, deadline)))) {
            self.refuse(call.responder, overloaded());
        }
    }

    fn answers<'a>(&'a self, tip: &'a Tip) -> Answers<'a> {
        let archive = &self.archive;
        Answers { tip, archive }
    }

    fn respond(&self, call: Incoming, tip: &Tip, result: Result<Answer, Failure>) {
        let Incoming { request, responder } = call;
        match result {
            Ok(answer) => {
                self.served.inc();
                let reply = ReplyBody::from(Response::new(tip.header.height, answer));
                (self.serving.egress).spend(Purpose::of(&request.call), reply.encoded_len());
                responder.reply(reply);
            }
            Err(Failure::Refused(refusal)) => self.refuse(responder, refusal),
            Err(Failure::Costly | Failure::Remote) => self.refuse(responder, overloaded()),
            Err(Failure::Ledger(error)) => {
                tracing::error!(%error, "cannot read the ledger");
                if error.is_damage() {
                    _ = self.damage.try_send(error);
                }
                let why = "this replica cannot read its disk";
                self.refuse(responder, Refusal::new(Cause::Unavailable, why));
            }
        }
    }

    fn refuse_as_behind(&self, calls: Vec<Incoming>) {
        for Incoming { request, responder } in calls {
            self.refuse(
                responder,
                behind(self.serving.height(), needed_height(&request)),
            );
        }
    }

    fn refuse(&self, responder: Responder, refusal: Refusal) {
        self.refused.inc();
        responder.refuse(refusal);
    }
}

/// `time_left` is for how much longer the answer's tip counts as fresh.
fn with_age(mut answer: Answer, time_left: Duration) -> Answer {
    if let Answer::Account(account) = &mut answer {
        let age = FRESH_FOR.saturating_sub(time_left);
        account.age_ms = Some(age.as_millis() as u32 + 1);
    }
    answer
}

fn overloaded() -> Refusal {
    Refusal::new(Cause::Overloaded, "this replica has too many reads waiting")
}

/// The account whose state a read looks up.
fn account_of(call: &Call) -> Option<AccountId> {
    match call {
        Call::Account(account) => Some(*account),
        Call::Outcome { intent, .. } => Some(Intent::peek(intent).ok()?.0),
        _ => None,
    }
}

/// What a read is about.
fn subject(call: &Call) -> u64 {
    let start = |bytes: &[u8]| bytes.first_chunk().copied().map_or(0, u64::from_le_bytes);
    match call {
        Call::Header { block: Some(block) } | Call::BlockPath { block } => *block,
        Call::Transactions { account, .. } => start(&account.0),
        Call::Notes { tag, .. } | Call::NotePositions { tag, .. } => start(&tag.0),
        Call::NotePaths(positions) => positions.first().copied().unwrap_or(0),
        Call::Nullifiers(all) => all.first().map_or(0, |first| start(&first.digest.0)),
        _ => account_of(call).map_or(u64::MAX, |account| start(&account.0)),
    }
}
