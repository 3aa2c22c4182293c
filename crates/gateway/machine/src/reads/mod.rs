//! Questions for the replicas, taken in turns so that no client's reads hold up another's.
//!
//! Few reads are with the replicas at once. The rest wait here, where they cost nothing and can
//! still be dropped when their caller has gone.

mod pace;
mod stalls;
mod window;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use slotmap::SlotMap;
use smart_default::SmartDefault;
use tally_api::{Call, Cause, Refusal, ReplyBody, Request};
use tally_turns::{LastTurn, Turns};

pub(crate) use self::pace::Audience;
use self::{
    pace::{Pace, ReadQueue},
    stalls::Stalls,
    window::Window,
};
use crate::{
    Client, FIRST_MIRROR,
    limits::{
        CLIENT_READ_WINDOW, LEAST_READ_WINDOW, LONGEST_READ_WAIT, LONGEST_STORE_WAIT, NOTES_GUESS,
        PAGE_GUESS, QUEUED_READ_BYTES, READ_WINDOW, READS_TOGETHER, REVIEW_PERIOD, SMALL_READ,
    },
    replicas::Replicas,
    shares::Shares,
};

slotmap::new_key_type! { struct Key; }

/// Names one try of a read. The answer to one that was taken back then passes for no other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReadId {
    key: Key,
    sent_at: u32,
}

/// Each has its own connections, so that no small answer waits behind megabytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum ReadKind {
    /// What became of a payment. That is a receipt too, so no backlog of other reads holds it up.
    Outcome,
    Small,
    Paged,
}

impl ReadKind {
    pub const ALL: [Self; 3] = [Self::Outcome, Self::Small, Self::Paged];
}

#[derive(Debug)]
pub struct Read {
    pub id: ReadId,
    pub replica: usize,
    pub kind: ReadKind,
    pub request: Request,
}

struct Entry<P> {
    request: Request,
    /// In place of a header that is in the store.
    takes_hash: bool,
    purpose: P,
    client: Client,
    queue: ReadQueue,
    since: Instant,
    /// What it takes of the windows, once it has left its client's backlog.
    cost: Option<usize>,
    /// A bit for each replica that could not answer, and one for all mirrors.
    tried: u64,
    /// The server that has it, and since which tick.
    with: Option<(usize, u32)>,
    was_taken_back: bool,
}

impl<P> Entry<P> {
    fn awaits(&self, id: ReadId) -> bool {
        self.with.is_some_and(|(_, sent_at)| sent_at == id.sent_at)
    }

    /// It stays with a server that sits on it until then. So one that is slow everywhere is begun only twice.
    fn stays_until(&self) -> Instant {
        match self.queue {
            ReadQueue::Store => self.since + LONGEST_STORE_WAIT,
            _ => self.since + LONGEST_READ_WAIT * u32::from(self.was_taken_back),
        }
    }
}

/// One client's reads in one queue.
#[derive(Default)]
struct Reader {
    backlog: VecDeque<Key>,
    admitted: usize,
    last_turn: LastTurn,
    /// The size of its recent replies, which is the best guess at the work of the next.
    reply_bytes: Option<usize>,
}

#[derive(Default)]
struct Queue {
    turns: Turns<Key>,
    /// How many reads have left their clients' backlogs, and have not ended.
    live: usize,
    in_flight: usize,
    /// The part of that which is not with mirrors.
    with_replicas: usize,
    window: Window,
    /// Which replica takes the reads, counted up, and until when.
    turn: usize,
    turn_ends: Option<Instant>,
}

/// `P` says what each answer is for.
#[derive(SmartDefault)]
pub(crate) struct Reads<P> {
    entries: SlotMap<Key, Entry<P>>,
    readers: HashMap<(Client, ReadQueue), Reader>,
    queues: [Queue; ReadQueue::ALL.len()],
    /// Oldest first, with some that have ended.
    by_age: VecDeque<Key>,
    /// Admitted, and refused by every replica that serves, or by one for want of room. They are tried again at the next tick.
    waiting: Vec<Key>,
    pace: Pace,
    stalls: Stalls,
    /// The reads are not searched for those past their client's share again before then.
    next_sweep: Option<Instant>,
    #[default(Shares::new(QUEUED_READ_BYTES))]
    bytes: Shares<Client>,
}

impl<P> Reads<P> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// No replica serves.
    pub fn is_outage(&self) -> bool {
        self.pace.is_outage()
    }

    pub fn set_calls_wait(&mut self, calls_wait: bool) {
        self.pace.calls_wait = calls_wait;
    }

    pub fn bytes_came(&mut self, server: usize, kind: ReadKind) {
        self.stalls.bytes_came(server, kind);
    }

    /// Gives `purpose` back if the client has used up its share.
    pub fn push(
        &mut self,
        now: Instant,
        client: Client,
        mut request: Request,
        audience: Audience,
        purpose: P,
    ) -> Option<P> {
        if !self.bytes.try_take(client.holder(), size(&request.call)) {
            return Some(purpose);
        }
        let queue = self.pace.line_for(kind_of(&request.call), audience);
        let takes_hash = std::mem::replace(&mut request.skips_store, true);
        let key = (client, queue);
        let id = self.entries.insert(Entry {
            request,
            takes_hash,
            purpose,
            client,
            queue,
            since: now,
            cost: None,
            tried: 0,
            with: None,
            was_taken_back: false,
        });
        self.by_age.push_back(id);
        self.readers.entry(key).or_default().backlog.push_back(id);
        self.admit(key);
        None
    }

    fn admit(&mut self, key: (Client, ReadQueue)) {
        let Some(reader) = self.readers.get_mut(&key) else {
            return;
        };
        while reader.admitted < CLIENT_READ_WINDOW
            && let Some(id) = reader.backlog.pop_front()
        {
            if let Some(entry) = self.entries.get_mut(id) {
                let cost = cost(&entry.request.call, reader.reply_bytes);
                (entry.cost, reader.admitted) = (Some(cost), reader.admitted + cost);
                let queue = &mut self.queues[key.1 as usize];
                queue.turns.push(&mut reader.last_turn, cost, id);
                queue.live += 1;
            }
        }
        if reader.admitted == 0 {
            self.readers.remove(&key);
        }
    }

    /// The next read to send. Those that nobody wants any more are dropped on the way.
    pub fn poll(
        &mut self,
        now: Instant,
        replicas: &Replicas,
        tip: Option<u64>,
        is_wanted: impl Fn(&P) -> bool,
    ) -> Option<Read> {
        let has_reads = |queue: ReadQueue| self.queues[queue as usize].live > 0;
        self.pace.follow(now, replicas, tip, has_reads);
        for queue in ReadQueue::ALL {
            while self.has_room(queue)
                && let Some(id) = self.queues[queue as usize].turns.pop()
            {
                let Some(entry) = self.entries.get_mut(id) else {
                    continue;
                };
                if !is_wanted(&entry.purpose) {
                    self.remove(id);
                    continue;
                }
                let queue = &mut self.queues[queue as usize];
                if queue.turn_ends <= Some(now) {
                    (queue.turn, queue.turn_ends) =
                        (queue.turn.wrapping_add(1), Some(now + READS_TOGETHER));
                }
                let Some(replica) = choose_mirror(replicas, entry, queue.turn, &self.stalls)
                    .or_else(|| choose(replicas, entry.tried | avoided(&self.stalls), queue.turn))
                    .or_else(|| choose(replicas, entry.tried, queue.turn))
                else {
                    self.waiting.push(id);
                    continue;
                };
                let cost = entry.cost.unwrap_or(0);
                if replica < FIRST_MIRROR {
                    if queue.with_replicas >= queue.window.bytes() {
                        queue.turns.put_back(id);
                        break;
                    }
                    queue.with_replicas += cost;
                }
                let id = ReadId {
                    key: id,
                    sent_at: self.stalls.ticks(),
                };
                entry.with = Some((replica, id.sent_at));
                self.stalls.watch(id);
                queue.in_flight += cost;
                return Some(Read {
                    id,
                    replica,
                    kind: kind_of(&entry.request.call),
                    request: entry.request.clone(),
                });
            }
        }
        None
    }

    fn has_room(&self, queue: ReadQueue) -> bool {
        let in_flight = |it: &ReadQueue| self.queues[*it as usize].in_flight;
        queue.sharers().iter().map(in_flight).sum::<usize>() < self.pace.window(queue)
    }

    /// Returns the read's purpose, unless it is to be tried on another replica.
    pub fn answered(
        &mut self,
        now: Instant,
        id: ReadId,
        reply: &ReplyBody,
        replicas: &Replicas,
    ) -> Option<P> {
        let (server, sent_at) = self.entries.get(id.key).filter(|it| it.awaits(id))?.with?;
        let id = id.key;
        self.end_try(id, server);
        let entry = &self.entries[id];
        let key = (entry.client, entry.queue);
        let queue = &mut self.queues[key.1 as usize];
        if key.1 != ReadQueue::Store {
            self.stalls.answered(server, sent_at);
        }
        if entry.takes_hash
            && let ReplyBody::Refusal(refusal) = reply
            && (refusal.old_block.as_ref()).is_some_and(|it| !it.hashes.is_empty())
        {
            return self.remove(id);
        }
        if matches!(reply, ReplyBody::Refusal(it) if it.needs_store)
            && entry.request.skips_store
            && server < FIRST_MIRROR
        {
            self.wait_for_store(id);
            return None;
        }
        if matches!(reply, ReplyBody::Refusal(it) if it.cause() == Cause::Overloaded)
            && server < FIRST_MIRROR
            && key.1 != ReadQueue::Store
        {
            // Another replica, or the wallet's next try, would only bring the same load again.
            self.narrow(key.1, sent_at);
            self.waiting.push(id);
            return None;
        }
        let is_overdue = now >= entry.since + LONGEST_READ_WAIT;
        if let ReplyBody::Refusal(refusal) = reply
            // No proof backs a refusal, so a mirror's is never passed on.
            && (server >= FIRST_MIRROR || refusal.cause().is_local_to_server()
            // Each try may take as long as the store's time-out.
            && !(key.1 == ReadQueue::Store && is_overdue)
            && (may_pass(refusal) || choose(replicas, entry.tried, 0).is_some()))
        {
            queue.turns.push(&mut LastTurn::default(), 0, id);
            return None;
        }
        if let Some(reader) = self.readers.get_mut(&key) {
            let fading = reader.reply_bytes.unwrap_or(0) / 2;
            reader.reply_bytes = Some(reply.encoded_len().max(fading));
        }
        self.remove(id)
    }

    /// A replica had no room for a read of that queue. Payers give way only once nobody else can.
    fn narrow(&mut self, queue: ReadQueue, sent_at: u32) {
        let can_give_way = |it: &ReadQueue| {
            !it.is_payers() && self.queues[*it as usize].with_replicas > LEAST_READ_WINDOW
        };
        let mut queues = Vec::from_iter(ReadQueue::ALL.into_iter().filter(can_give_way));
        if queues.is_empty() || !queue.is_payers() {
            queues = vec![queue];
        }
        for queue in queues {
            let queue = &mut self.queues[queue as usize];
            (queue.window).refused(sent_at, self.stalls.ticks(), queue.with_replicas);
        }
    }

    fn end_try(&mut self, id: Key, server: usize) {
        let entry = &mut self.entries[id];
        let queue = &mut self.queues[entry.queue as usize];
        entry.with = None;
        entry.tried |= 1 << server.min(FIRST_MIRROR);
        let cost = entry.cost.unwrap_or(0);
        queue.in_flight -= cost;
        if server < FIRST_MIRROR {
            queue.with_replicas -= cost;
        }
    }

    /// Call it once a tick. The reads that a server sits on go to another, and so do new ones for a while.
    pub fn take_back(&mut self, now: Instant) {
        let is_open = |id: ReadId| self.entries.get(id.key).is_some_and(|it| it.awaits(id));
        for id in self.stalls.tick(is_open) {
            let entry = &mut self.entries[id.key];
            let Some((server, _)) = entry.with else {
                continue;
            };
            // The bytes may be another read's, and another server far faster. So a first try does not wait.
            let may_be_arriving = entry.was_taken_back
                && (self.stalls).has_bytes_arriving(server, kind_of(&entry.request.call));
            if self.stalls.is_moving(server) || may_be_arriving || now < entry.stays_until() {
                self.stalls.watch(id);
                continue;
            }
            entry.was_taken_back = true;
            if entry.queue != ReadQueue::Store {
                self.stalls.avoid(server);
            }
            (self.queues[entry.queue as usize].turns).push(&mut LastTurn::default(), 0, id.key);
            self.end_try(id.key, server);
        }
    }

    /// Moves the read to the queue of those that a slow store may hold up.
    fn wait_for_store(&mut self, id: Key) {
        self.leave_line(id);
        let entry = &mut self.entries[id];
        (entry.queue, entry.tried, entry.request.skips_store) = (ReadQueue::Store, 0, false);
        let key = (entry.client, entry.queue);
        self.readers.entry(key).or_default().backlog.push_back(id);
        self.admit(key);
    }

    /// Gives every replica another chance at the reads that all of them refused.
    pub fn tick(&mut self) {
        if self.entries.is_empty() && self.entries.capacity() > READ_WINDOW / SMALL_READ {
            // Frees the room that a flood took.
            self.stalls.free_memory();
            *self = Self {
                stalls: std::mem::take(&mut self.stalls),
                ..Self::default()
            };
        }
        self.queues.iter_mut().for_each(|it| it.window.tick());
        for id in std::mem::take(&mut self.waiting) {
            if let Some(entry) = self.entries.get_mut(id) {
                entry.tried = 0;
                let queue = &mut self.queues[entry.queue as usize];
                queue.turns.push(&mut LastTurn::default(), 0, id);
            }
        }
    }

    /// Ends the reads that have waited for `age` and are with no replica. It looks at no younger one.
    /// Each comes with whether it was waiting for the store.
    pub fn end_older(&mut self, now: Instant, age: Duration) -> Vec<(P, bool)> {
        let (mut ended, mut in_flight) = (Vec::new(), Vec::new());
        while let Some(&id) = self.by_age.front() {
            match self.entries.get(id) {
                Some(entry) if now < self.pace.wait_ends(entry.since, age) => break,
                Some(entry) if entry.with.is_some() => in_flight.push(id),
                entry => {
                    let needs_store = entry.is_some_and(|it| it.queue == ReadQueue::Store);
                    ended.extend(self.remove(id).map(|it| (it, needs_store)));
                }
            }
            self.by_age.pop_front();
        }
        (in_flight.into_iter().rev()).for_each(|id| self.by_age.push_front(id));
        self.forget_ended();
        ended
    }

    /// Ends waiting reads of the clients that hold more than their share.
    pub fn end_excess(&mut self, now: Instant) -> Vec<P> {
        if !self.bytes.is_tight() || self.next_sweep > Some(now) {
            return Vec::new();
        }
        self.next_sweep = Some(now + REVIEW_PERIOD);
        let mut ended = Vec::new();
        for id in self.by_age.clone() {
            let is_excess =
                |it: &Entry<P>| it.with.is_none() && self.bytes.is_over(&it.client.holder());
            if self.entries.get(id).is_some_and(is_excess) {
                ended.extend(self.remove(id));
            }
        }
        ended
    }

    /// In an outage nothing takes its turn, so nothing else would clear the queues.
    fn forget_ended(&mut self) {
        for queue in &mut self.queues {
            if queue.turns.len() > 2 * queue.live {
                queue.turns.retain(|id| self.entries.contains_key(id));
            }
        }
    }

    fn remove(&mut self, id: Key) -> Option<P> {
        self.leave_line(id);
        let entry = self.entries.remove(id)?;
        (self.bytes).give_back(entry.client.holder(), size(&entry.request.call));
        Some(entry.purpose)
    }

    fn leave_line(&mut self, id: Key) {
        let Some(entry) = self.entries.get_mut(id) else {
            return;
        };
        let key = (entry.client, entry.queue);
        if let (Some(cost), Some(reader)) = (entry.cost.take(), self.readers.get_mut(&key)) {
            reader.admitted -= cost;
            self.queues[key.1 as usize].live -= 1;
            self.admit(key);
        }
    }
}

pub(crate) fn too_many_reads() -> Refusal {
    Refusal::new(Cause::Overloaded, "too many reads are under way")
}

/// Other refusals say something about the request, which waiting would not mend.
fn may_pass(refusal: &Refusal) -> bool {
    refusal.cause() == Cause::Unavailable && !refusal.is_unknown_call()
}

/// A read is given to one mirror at most, since the others would most likely lack the same block.
fn choose_mirror<P>(
    replicas: &Replicas,
    entry: &Entry<P>,
    turn: usize,
    stalls: &Stalls,
) -> Option<usize> {
    let mirrors = replicas.mirrors().for_call(&entry.request.call);
    let mut in_turn =
        (0..mirrors.len()).map(|step| mirrors[turn.wrapping_add(step) % mirrors.len()]);
    (in_turn.find(|mirror| stalls.avoided().all(|it| it != *mirror)))
        .filter(|_| entry.tried == 0 && entry.queue != ReadQueue::Store)
}

/// A bit for each replica.
fn avoided(stalls: &Stalls) -> u64 {
    let replicas = stalls.avoided().filter(|it| *it < FIRST_MIRROR);
    replicas.map(|it| 1 << it).sum()
}

/// A near replica in turn, or after those any that serves, since it may hold what they lack.
fn choose(replicas: &Replicas, tried: u64, turn: usize) -> Option<usize> {
    let near = replicas.nearest();
    let in_turn = (0..near.len()).map(|step| near[turn.wrapping_add(step) % near.len()]);
    let in_turn = in_turn.chain(replicas.usable().iter().copied());
    let others = (0..replicas.count()).filter(|replica| replicas.serves(*replica));
    in_turn.chain(others).find(|it| tried >> it & 1 == 0)
}

fn kind_of(call: &Call) -> ReadKind {
    match call {
        Call::Outcome { .. } => ReadKind::Outcome,
        Call::Block { .. }
        | Call::Notes { .. }
        | Call::NotePositions { .. }
        | Call::Transactions { .. } => ReadKind::Paged,
        _ if items(call) > 1 => ReadKind::Paged,
        _ => ReadKind::Small,
    }
}

pub(crate) fn items(call: &Call) -> usize {
    match call {
        Call::Nullifiers(nullifiers) => nullifiers.len(),
        Call::NotePaths(positions) => positions.len(),
        _ => 0,
    }
}

/// The memory of a waiting read.
pub(crate) fn size(call: &Call) -> usize {
    let intent = match call {
        Call::Outcome { intent, .. } => intent.len(),
        _ => 0,
    };
    512 + 36 * items(call) + intent
}

/// A replica's work, as the bytes that it will read and send.
fn cost(call: &Call, recent_reply: Option<usize>) -> usize {
    let page = |guess: usize| recent_reply.map_or(guess, |bytes| bytes.max(guess / 4));
    match call {
        Call::Notes { .. } | Call::NotePositions { .. } => page(NOTES_GUESS),
        Call::Block { .. } | Call::Transactions { .. } => page(PAGE_GUESS),
        _ => size(call) + SMALL_READ * items(call).max(1),
    }
}
