//! What gateways have called accepted, and whether anything has released them from that since.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail};
use tally_protocol::{AccountId, Hash, Intent, IntentId};

struct Built {
    intent: Intent,
    /// The numbers of the first and the last call that brought it to a gateway.
    calls: Option<[u64; 2]>,
    /// No gateway can help a note that its other party took, or an operator's control.
    was_barred: bool,
}

#[derive(Default)]
pub struct Promised {
    /// In the order in which they were built. The other fields hold places in this.
    built: Vec<Built>,
    by_id: HashMap<IntentId, usize>,
    by_new_state: HashMap<Hash, usize>,
    /// With the chain clock of its block.
    committed: HashMap<(AccountId, u64), (usize, u64)>,
    accepted: BTreeSet<usize>,
    calls: u64,
    pub clock_ms: u64,
    /// How many have committed after they were accepted.
    pub kept: u64,
}

impl Promised {
    pub fn built(&mut self, intent: &Intent) {
        self.by_id.insert(intent.id(), self.built.len());
        (self.by_new_state).insert(intent.new_commitment(), self.built.len());
        self.built.push(Built {
            intent: intent.clone(),
            calls: None,
            was_barred: false,
        });
    }

    /// A gateway has been sent it, or the rogue puts it in the log.
    pub fn arrived(&mut self, id: IntentId) {
        self.calls += 1;
        if let Some(&place) = self.by_id.get(&id) {
            self.built[place].calls.get_or_insert([self.calls; 2])[1] = self.calls;
        }
    }

    pub fn accepted(&mut self, id: IntentId) {
        self.accepted.extend(self.by_id.get(&id));
    }

    pub fn barred(&mut self, id: IntentId) {
        if let Some(&place) = self.by_id.get(&id) {
            self.built[place].was_barred = true;
        }
    }

    pub fn committed(&mut self, id: IntentId) {
        if let Some(&place) = self.by_id.get(&id) {
            let intent = &self.built[place].intent;
            (self.committed).insert((intent.account(), intent.nonce()), (place, self.clock_ms));
            self.kept += u64::from(self.accepted.remove(&place));
        }
    }

    pub fn count_built(&self) -> usize {
        self.built.len()
    }

    /// How many were accepted and have not committed, whatever the reason.
    pub fn count_uncommitted(&self) -> usize {
        self.accepted.len()
    }

    /// Those that were accepted, have not committed, and have not been cancelled.
    pub fn open(&self) -> impl Iterator<Item = &Intent> {
        let open = self.accepted.iter().filter(|it| !self.is_cancelled(**it));
        open.map(|it| &self.built[*it].intent)
    }

    /// Every accepted payment has committed, or has met one of the promise's stated limits.
    pub fn check_kept(&self) -> Result<()> {
        let is_owed = |it: &&usize| !self.line(**it).any(|it| self.is_excused(it));
        let Some(&place) = self.accepted.iter().find(is_owed) else {
            return Ok(());
        };
        let (intent, calls) = (&self.built[place].intent, self.built[place].calls);
        match self.line(place).find_map(|it| self.winner(it)) {
            Some((rival, clock_ms)) => bail!(
                "an earlier rival beat an accepted payment at {clock_ms} ms: {:?} beat {intent:?}",
                self.built[rival].intent
            ),
            None => bail!("an accepted payment has not committed: {intent:?}, of calls {calls:?}"),
        }
    }

    /// Its deadline came first, or a rival that was sent after it, or the ledger barred it.
    fn is_excused(&self, place: usize) -> bool {
        let (own, winner) = (&self.built[place], self.winner(place));
        let came_later = |(rival, _): (usize, u64)| {
            self.built[rival].calls.map(|[_, last]| last) > own.calls.map(|[first, _]| first)
        };
        let decided = (self.committed).get(&(own.intent.account(), own.intent.nonce()));
        let is_late = own.intent.deadline() <= decided.map_or(self.clock_ms, |(_, at)| *at);
        let has_committed = decided.is_some() && winner.is_none();
        !has_committed && (is_late || own.was_barred || winner.is_some_and(came_later))
    }

    /// A rival that was built later has taken its nonce or an ancestor's. An earlier one is no excuse.
    fn is_cancelled(&self, place: usize) -> bool {
        (self.line(place)).any(|it| self.winner(it).is_some_and(|(rival, _)| rival > it))
    }

    /// The rival that has committed in its place, and when.
    fn winner(&self, place: usize) -> Option<(usize, u64)> {
        let intent = &self.built[place].intent;
        let decided = self.committed.get(&(intent.account(), intent.nonce()));
        decided.copied().filter(|(it, _)| *it != place)
    }

    /// It, and then its ancestors.
    fn line(&self, place: usize) -> impl Iterator<Item = usize> {
        let parent = |it: &usize| (self.by_new_state).get(&self.built[*it].intent.old_commitment());
        std::iter::successors(Some(place), move |it| parent(it).copied())
    }
}
