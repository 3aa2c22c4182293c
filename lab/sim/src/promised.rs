//! What gateways have called accepted, and whether anything has released them from that since.

use std::collections::{BTreeSet, HashMap};

use tally_protocol::{AccountId, Hash, Intent, IntentId};

#[derive(Default)]
pub struct Promised {
    /// In the order in which they were built. The other fields hold places in this.
    intents: Vec<Intent>,
    by_id: HashMap<IntentId, usize>,
    by_new_state: HashMap<Hash, usize>,
    committed: HashMap<(AccountId, u64), usize>,
    accepted: BTreeSet<usize>,
}

impl Promised {
    pub fn built(&mut self, intent: &Intent) {
        self.by_id.insert(intent.id(), self.intents.len());
        (self.by_new_state).insert(intent.new_commitment(), self.intents.len());
        self.intents.push(intent.clone());
    }

    pub fn accepted(&mut self, id: IntentId) {
        self.accepted.extend(self.by_id.get(&id));
    }

    pub fn committed(&mut self, id: IntentId) {
        if let Some(&place) = self.by_id.get(&id) {
            let intent = &self.intents[place];
            (self.committed).insert((intent.account(), intent.nonce()), place);
            self.accepted.remove(&place);
        }
    }

    pub fn count_built(&self) -> usize {
        self.intents.len()
    }

    /// How many were accepted and have not committed, whatever the reason.
    pub fn count_uncommitted(&self) -> usize {
        self.accepted.len()
    }

    /// Those that were accepted, have not committed, and have not been cancelled.
    pub fn open(&self) -> impl Iterator<Item = &Intent> {
        let open = self.accepted.iter().filter(|it| !self.is_cancelled(**it));
        open.map(|it| &self.intents[*it])
    }

    /// A rival that was built later has taken its nonce or an ancestor's. An earlier one is no excuse.
    fn is_cancelled(&self, place: usize) -> bool {
        let parent = |it: &usize| self.by_new_state.get(&self.intents[*it].old_commitment());
        let mut line = std::iter::successors(Some(place), |it| parent(it).copied());
        line.any(|it| {
            let intent = &self.intents[it];
            self.committed.get(&(intent.account(), intent.nonce())) > Some(&it)
        })
    }
}
