//! Decides when and on which thread each read is answered.
//!
//! A read that needs only a look-up in memory is answered on its connection's task. The rest go to
//! a few threads behind bounded queues, so that no flood of reads takes more than those threads.

mod answers;
mod history;
mod polls;

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_api::{
    Answer, Call, CallBody, Cause, Refusal, Request, Response,
    serve::{Handler, Responder},
};
use tally_archive::Archive;
use tally_ledger::StorageError;
use tally_node::metrics::{self, Counter};
use tally_protocol::Tag;
use tokio::sync::{Semaphore, mpsc};

pub use self::answers::{Answers, Failure};
use self::{
    answers::{behind, needed_height},
    polls::{NotParked, Polls},
};
use crate::{
    Settings,
    health::{Health, MAX_LAG_BLOCKS, Tip},
    workers::Workers,
};

/// Replicas are normally within a few ms of each other. After this, another is the better bet.
const WAIT_FOR_HEIGHT: Duration = Duration::from_millis(300);
const MAX_WAITING_FOR_HEIGHT: usize = 1 << 16;
const LOOKUP_THREADS: usize = 8;
/// A few tenths of a second of look-ups.
const MAX_QUEUED_LOOKUPS: usize = 1 << 15;
/// Whole blocks have threads of their own, so that an audit never holds up a wallet.
const BLOCK_THREADS: usize = 2;
const MAX_QUEUED_BLOCKS: usize = 256;
/// A larger intent takes over 10 µs to hash and look up, which is too long for a connection's task.
const MAX_INLINE_INTENT_BYTES: usize = 4096;
const EXPIRE_POLLS_EVERY: Duration = Duration::from_millis(20);

pub struct Reads {
    health: Arc<Health>,
    archive: Arc<Archive>,
    resident_eras: u64,
    lookups: Workers,
    blocks: Workers,
    waiting_for_height: Arc<Semaphore>,
    polls: Mutex<Polls<Poll>>,
    damage: mpsc::Sender<StorageError>,
    served: Counter,
    refused: Counter,
}

/// A read of a mailbox.
struct Poll {
    tag: Tag,
    from_position: u64,
    limit: usize,
    deadline: Instant,
    responder: Responder,
}

impl Handler for Reads {
    fn handle(self: &Arc<Self>, _: Option<SocketAddr>, call: CallBody, responder: Responder) {
        let admitted = Request::try_from(call).map_err(Refusal::from);
        match admitted.and_then(|request| Ok((self.health.serving_tip()?, request))) {
            Ok((tip, request)) if tip.header.height >= needed_height(&request) => {
                self.answer(tip, request.call, responder);
            }
            Ok((_, request)) => self.answer_at_height(request, responder),
            Err(refusal) => self.refuse(responder, refusal),
        }
    }
}

impl Reads {
    /// Damage that a read finds in the ledger's files is sent to `damage`.
    pub fn new(
        health: Arc<Health>,
        archive: Arc<Archive>,
        settings: &Settings,
        damage: mpsc::Sender<StorageError>,
    ) -> Result<Self> {
        Ok(Self {
            health,
            archive,
            resident_eras: settings.resident_eras as u64,
            lookups: Workers::new("read", LOOKUP_THREADS)?,
            blocks: Workers::new("read-blocks", BLOCK_THREADS)?,
            waiting_for_height: Arc::new(Semaphore::new(MAX_WAITING_FOR_HEIGHT)),
            polls: Mutex::new(Polls::new()),
            damage,
            served: metrics::counter("reads_served", "Reads answered"),
            refused: metrics::counter("reads_refused", "Reads refused, for any cause"),
        })
    }

    /// Call it once the block with these tags is the tip.
    pub fn wake(self: &Arc<Self>, height: u64, tags: impl Iterator<Item = Tag>) {
        let woken = self.polls.lock().take_tagged(height, tags);
        self.resume(woken);
    }

    pub fn wake_all(self: &Arc<Self>, height: u64) {
        let woken = self.polls.lock().take_all(height);
        self.resume(woken);
    }

    /// Ends each long poll at its deadline, and all of them if this replica stops serving.
    pub async fn expire_polls(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(EXPIRE_POLLS_EVERY).await;
            let ended = match self.health.serving_tip() {
                Ok(_) => self.polls.lock().take_due(Instant::now()),
                Err(_) => self.polls.lock().take_all(0),
            };
            self.resume(ended);
        }
    }

    fn answer_at_height(self: &Arc<Self>, request: Request, responder: Responder) {
        let (needed, this) = (needed_height(&request), self.clone());
        let height = self.health.height();
        let permit = self.waiting_for_height.clone().try_acquire_owned().ok();
        let Some(permit) = permit.filter(|_| needed <= height + MAX_LAG_BLOCKS) else {
            return self.refuse(responder, behind(height, needed));
        };
        tokio::spawn(async move {
            let mut tips = this.health.tip.subscribe();
            let reached = tips.wait_for(|tip| tip.header.height >= needed);
            _ = tokio::time::timeout(WAIT_FOR_HEIGHT, reached).await;
            match this.health.serving_tip() {
                Ok(tip) if tip.header.height >= needed => this.answer(tip, request.call, responder),
                Ok(tip) => this.refuse(responder, behind(tip.header.height, needed)),
                Err(refusal) => this.refuse(responder, refusal),
            }
            drop(permit);
        });
    }

    fn answer(self: &Arc<Self>, tip: Arc<Tip>, call: Call, responder: Responder) {
        if let Some(result) = self.answer_from_memory(&tip, &call).transpose() {
            return self.respond(responder, &tip, result);
        }
        let (workers, limit) = match call {
            Call::Block { .. } => (&self.blocks, MAX_QUEUED_BLOCKS),
            _ => (&self.lookups, MAX_QUEUED_LOOKUPS),
        };
        if workers.queued() >= limit {
            let why = "this replica has too many reads waiting";
            return self.refuse(responder, Refusal::new(Cause::Overloaded, why));
        }
        // A queued read takes the tip anew, so that the queue keeps no old state alive.
        let this = self.clone();
        workers.spawn(move || this.answer_from_disk(call, responder));
    }

    /// `None` if the answer may need the disk.
    fn answer_from_memory(&self, tip: &Tip, call: &Call) -> Result<Option<Answer>, Failure> {
        let answers = self.answers(tip);
        match call {
            Call::Genesis | Call::Header { block: None } | Call::Account(_) => {
                answers.answer(call).map(Some)
            }
            Call::Outcome { intent } if intent.len() <= MAX_INLINE_INTENT_BYTES => {
                let intent = answers.decode(intent)?;
                let eras = tip.view.genesis().era_count(tip.header.next_position());
                let first_resident = eras.saturating_sub(self.resident_eras);
                if (intent.nullifiers()).any(|spent| u64::from(spent.era) < first_resident) {
                    return Ok(None);
                }
                Ok(answers.outlook(&intent)?.ok().map(Answer::Outcome))
            }
            _ => Ok(None),
        }
    }

    fn answer_from_disk(&self, call: Call, responder: Responder) {
        if let Call::Notes {
            tag,
            from_position,
            limit,
            wait_ms,
        } = call
        {
            return self.read_mailbox(Poll {
                tag,
                from_position,
                limit: limit as usize,
                deadline: Instant::now() + Duration::from_millis(wait_ms.into()),
                responder,
            });
        }
        let tip = self.health.tip.borrow().clone();
        self.respond(responder, &tip, self.answers(&tip).answer(&call));
    }

    fn read_mailbox(&self, mut poll: Poll) {
        loop {
            let tip = match self.health.serving_tip() {
                Ok(tip) => tip,
                Err(refusal) => return self.refuse(poll.responder, refusal),
            };
            match (self.answers(&tip)).mailbox(poll.tag, poll.from_position, poll.limit) {
                Ok(page) if page.notes.is_empty() && Instant::now() < poll.deadline => {
                    poll.from_position = page.next_position;
                }
                result => return self.respond(poll.responder, &tip, result.map(Answer::Notes)),
            }
            let parked = (self.polls.lock()).park(poll.tag, tip.header.height, poll.deadline, poll);
            match parked {
                Ok(()) => return,
                Err(NotParked::Stale(again)) => poll = again,
                Err(NotParked::Full(poll)) => {
                    let why = "this replica has too many long polls waiting";
                    return self.refuse(poll.responder, Refusal::new(Cause::Overloaded, why));
                }
            }
        }
    }

    fn resume(self: &Arc<Self>, polls: Vec<Poll>) {
        for poll in polls {
            let this = self.clone();
            self.lookups.spawn(move || this.read_mailbox(poll));
        }
    }

    fn answers<'a>(&'a self, tip: &'a Tip) -> Answers<'a> {
        let archive = &self.archive;
        Answers { tip, archive }
    }

    fn respond(&self, responder: Responder, tip: &Tip, result: Result<Answer, Failure>) {
        match result {
            Ok(answer) => {
                self.served.inc();
                let height = tip.header.height;
                responder.respond(Ok(Response { height, answer }));
            }
            Err(Failure::Refused(refusal)) => self.refuse(responder, refusal),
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

    fn refuse(&self, responder: Responder, refusal: Refusal) {
        self.refused.inc();
        responder.refuse(refusal);
    }
}
