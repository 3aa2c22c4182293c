//! What the gateway knows of the chain: its last blocks, the live accounts and mailboxes, and the revoked keys.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use tally_api::{BlockPathAnswer, pb};
use tally_protocol::{
    BlockPath, CheckedHeader, Genesis, LIFETIME_BLOCKS, PublicKey, RecentChain, Reference,
    Requirements, Rulebook, RulebookId, Tag, encode,
};

use crate::{
    accounts::Accounts,
    block::Notes,
    limits::{BLOCKS_AHEAD, FAR_AHEAD, FRESH_FOR, RECENT_BLOCKS, RECENT_NOTE_BYTES, SILENCE},
    placed::Placed,
    replicas::Replicas,
};

/// It always has a tip, and its blocks follow each other with no gap.
pub(crate) struct ChainView {
    recent: VecDeque<(CheckedHeader, Option<Notes>)>,
    note_bytes: usize,
    /// The tip, encoded once.
    pub signed: Bytes,
    pub tip_came: Instant,
    /// The first block after the last stall.
    resumed_with: u64,
    /// How far it trailed the replicas then, beyond what one large block explains.
    pub lag: Duration,
    /// The tip is no lower than that of a replica which was asked at this time.
    confirmed: Option<Instant>,
    /// At this time no replica in reach was further, though none may have vouched for the tip.
    unsurpassed: Option<Instant>,
    /// Gives recent blocks their paths under the tip, once a replica has supplied a start.
    paths: Option<RecentChain>,
    pub accounts: Accounts,
    /// Each live tag, with the position from which the blocks have brought all of its notes.
    mailboxes: HashMap<Tag, u64>,
    pub revoked: HashSet<PublicKey>,
    pub requirements: Requirements,
    /// The one that proofs must name, if any.
    rulebook: Option<RulebookId>,
}

impl ChainView {
    pub fn new(now: Instant, header: CheckedHeader, signed: Bytes) -> Self {
        Self {
            accounts: Accounts::default(),
            mailboxes: HashMap::default(),
            resumed_with: header.height,
            recent: [(header, None)].into(),
            note_bytes: 0,
            signed,
            tip_came: now,
            lag: Duration::ZERO,
            confirmed: None,
            unsurpassed: None,
            paths: None,
            revoked: HashSet::default(),
            requirements: Requirements::default(),
            rulebook: None,
        }
    }

    pub fn tip(&self) -> &CheckedHeader {
        &self.recent.back().expect("there is always a tip").0
    }

    /// Whether the ledger would reject what this key has proved or folded.
    pub fn refuses(&self, key: &PublicKey) -> bool {
        self.revoked.contains(key) || self.requirements.lacks(key)
    }

    pub fn height(&self) -> u64 {
        self.tip().height
    }

    /// Whether `header` shows that the tip was lost in a restore that nobody announced.
    pub fn is_replaced_by(&self, header: &CheckedHeader) -> bool {
        let tip = self.tip();
        (header.height <= tip.height && header.clock_ms > tip.clock_ms)
            || (header.height == tip.height + 1 && header.parent != tip.hash())
    }

    /// `header` is the tip's child.
    pub fn push(
        &mut self,
        now: Instant,
        header: CheckedHeader,
        signed: Bytes,
        notes: Option<Notes>,
    ) {
        if now > self.tip_came + Duration::from_millis(self.tip().interval_ms.into()) + SILENCE {
            self.resumed_with = header.height;
        }
        self.paths.take_if(|paths| paths.push(&header).is_err());
        self.note_bytes += notes.as_ref().map_or(0, Notes::memory);
        self.recent.push_back((header, notes));
        (self.signed, self.tip_came) = (signed, now);
        let older = self.recent.len() - 1;
        for (age, (_, notes)) in (1..=older).rev().zip(&mut self.recent) {
            if age < RECENT_BLOCKS && self.note_bytes <= RECENT_NOTE_BYTES {
                break;
            }
            self.note_bytes -= notes.take().as_ref().map_or(0, Notes::memory);
        }
        if older >= RECENT_BLOCKS {
            self.recent.pop_front();
        }
    }

    /// Call it with each block of the feed, once the chain has its block.
    pub fn require(&mut self, told: Option<Requirements>) {
        if let Some(newer) = told.filter(|it| it.revision >= self.requirements.revision) {
            self.requirements = newer;
        }
        // A leader that was waiting for the first rulebook leaps in the block before the one that holds it.
        let implied = (self.tip().clock().leaps() > 0).then_some(&Rulebook::FIRST);
        self.rulebook = (self.requirements.rulebook.as_ref().or(implied)).map(Rulebook::id);
    }

    pub fn admits_rulebook(&self, named: RulebookId, reference: &Reference) -> bool {
        let mut former = self.requirements.former_rulebooks.iter();
        self.rulebook.is_none_or(|in_force| in_force == named)
            || former.any(|(id, replaced_at)| *id == named && reference.height < *replaced_at)
    }

    pub fn compare(&mut self, now: Instant, replicas: &Replicas) {
        self.confirmed = self.confirmed.max(replicas.confirmed(self.height()));
        self.unsurpassed = (self.unsurpassed).max(replicas.none_ahead(now, self.height()));
    }

    /// Call it as a block comes. Probes are small, so they may be quick while every block is late.
    pub fn measure_lag(&mut self, replicas: &Replicas) {
        let lacked = (replicas.highest().unwrap_or(0)).saturating_sub(self.height() + FAR_AHEAD);
        self.lag = Duration::from_millis(lacked.saturating_mul(self.tip().interval_ms.into()));
    }

    /// The tip is fresh, or is the last one before an outage.
    pub fn is_newest_known(&self, now: Instant) -> bool {
        (self.confirmed.max(self.unsurpassed)).is_some_and(|at| now <= at + FRESH_FOR)
    }

    /// Whether a caller may be answered from the tip. That a block has just arrived proves nothing:
    /// after a pause, old ones are still in the socket. A question asked lately does.
    pub fn can_answer(&self, now: Instant, min_height: u64) -> bool {
        min_height <= self.height() && self.confirmed.is_some_and(|at| now <= at + FRESH_FOR)
    }

    /// The first few blocks after a stall may have been closed before it, and their clocks are then old.
    pub fn is_moving(&self, now: Instant, genesis: &Genesis) -> bool {
        now <= self.quiet_after(genesis) && self.height() >= self.resumed_with + BLOCKS_AHEAD / 2
    }

    /// With no block by then, something is wrong. A version 1 header names no interval.
    pub fn quiet_after(&self, genesis: &Genesis) -> Instant {
        let interval = Duration::from_millis(self.tip().interval_ms.into());
        self.tip_came + interval.max(genesis.reclaim_block()) + SILENCE
    }

    /// How far blocks are stretched, and how overdue a replica has shown the next to be.
    pub fn extra_wait(&self, genesis: &Genesis) -> Duration {
        let interval = Duration::from_millis(self.tip().interval_ms.into());
        let seen_for = self
            .confirmed
            .map_or(Duration::ZERO, |at| at - self.tip_came);
        (interval.max(seen_for)).saturating_sub(genesis.shortest_interval())
    }

    /// The chain clock, or a little less.
    pub fn clock_ms(&self, now: Instant) -> u64 {
        (self.tip().clock_ms).saturating_add((now - self.tip_came).as_millis() as u64)
    }

    /// How long until the chain clock, which runs through an outage, reaches `deadline`.
    pub fn time_until(&self, now: Instant, deadline: u64) -> Duration {
        let at_tip = Duration::from_millis(deadline.saturating_sub(self.tip().clock_ms));
        at_tip.saturating_sub(now.duration_since(self.tip_came))
    }

    /// The tip is past the intent's deadline, and its account has not reached its nonce.
    pub fn has_expired(&self, intent: &Placed) -> bool {
        let (account, nonce) = &intent.slot;
        // A replica would first name a note that is spent.
        intent.newest_era.is_none()
            && intent.deadline <= self.tip().clock_ms
            && intent.version() == self.tip().version
            && (self.accounts.get(account)).is_some_and(|state| state.nonce < *nonce)
    }

    /// The intent's deadline is still ahead, and its account has not reached its nonce.
    pub fn is_undecided(&self, intent: &Placed) -> bool {
        let (account, nonce) = &intent.slot;
        intent.deadline > self.tip().clock_ms
            && (self.accounts.get(account)).is_some_and(|state| state.nonce < *nonce)
    }

    /// No later block can hold a transaction with this reference.
    pub fn is_stale(&self, reference: &Reference) -> bool {
        let Some(age) = self.height().checked_sub(reference.height) else {
            return false;
        };
        let header = || self.recent.iter().rev().nth(age as usize);
        age >= LIFETIME_BLOCKS || header().is_some_and(|(it, _)| it.hash() != reference.hash)
    }

    pub fn has_paths(&self) -> bool {
        self.paths.is_some()
    }

    pub fn start_paths(&mut self, BlockPathAnswer { tip, path }: &BlockPathAnswer) {
        let mut later = (self.recent.iter()).filter(|(it, _)| it.height > path.header.height);
        let paths = RecentChain::new(RECENT_BLOCKS as u64, path, &tip.header);
        self.paths = (paths.and_then(|mut paths| {
            later.try_for_each(|(header, _)| paths.push(header))?;
            Ok(paths)
        }))
        .ok();
    }

    pub fn tip_notes(&self) -> Option<&Notes> {
        self.recent.back()?.1.as_ref()
    }

    /// The position from which the blocks have brought every note of the mailbox, if it is live.
    pub fn complete_from(&self, tag: &Tag) -> Option<u64> {
        self.mailboxes.get(tag).copied()
    }

    /// Every block after the tip will be complete for it. False if it was live already.
    pub fn start_mailbox(&mut self, tag: Tag) -> bool {
        let (is_new, from) = (
            !self.mailboxes.contains_key(&tag),
            self.tip().next_position(),
        );
        self.mailboxes.entry(tag).or_insert(from);
        is_new
    }

    /// The tip came without this mailbox's notes.
    pub fn overflow_mailbox(&mut self, tag: Tag) {
        let next = self.tip().next_position();
        self.mailboxes.entry(tag).and_modify(|from| *from = next);
    }

    pub fn end_mailbox(&mut self, tag: &Tag) {
        self.mailboxes.remove(tag);
    }

    /// A page of a mailbox, if the blocks at hand hold all of it.
    pub fn page(&self, tag: Tag, from: u64, limit: u32) -> Option<pb::NotesResponse> {
        if from < (self.complete_from(&tag)).unwrap_or(self.tip().next_position()) {
            return None;
        }
        let first = (self.recent).partition_point(|(header, _)| header.next_position() <= from);
        if first == 0 && from < self.recent[0].0.first_position {
            return None;
        }
        let mut page = pb::NotesResponse {
            height: self.height(),
            tip: self.signed.clone(),
            next_position: self.tip().next_position().max(from),
            ..pb::NotesResponse::default()
        };
        for (header, notes) in self.recent.range(first..) {
            if header.note_count == 0 {
                continue;
            }
            let (notes, had) = (notes.as_ref()?, page.notes.len());
            for note in notes.find(tag, from.saturating_sub(header.first_position) as u32) {
                if page.notes.len() == limit as usize {
                    page.next_position = header.first_position + u64::from(note.0);
                    page.more = true;
                    break;
                }
                page.notes.push(notes.note(header.height, note));
            }
            if page.notes.len() > had {
                page.blocks.push(encode(&self.path_of(header)?).into());
            }
            if page.more {
                break;
            }
        }
        Some(page)
    }

    fn path_of(&self, header: &CheckedHeader) -> Option<BlockPath> {
        let path = match header.height == self.height() {
            true => Vec::new(),
            false => self.paths.as_ref()?.path(header.height, self.height())?,
        };
        Some(BlockPath {
            header: (**header).clone(),
            path,
        })
    }
}
