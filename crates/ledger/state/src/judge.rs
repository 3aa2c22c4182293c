//! The rules that accept or reject each transaction of a block, in log order and with no I/O.

use std::sync::Arc;

use rayon::prelude::*;
use tally_protocol::{
    AccountId, AccountLeaf, Batch, Directive, EMPTY_COMMITMENT, Entry, Intent, Reference,
    Rejection, Supply,
};

use crate::directives::Directives;
use crate::leaves::{Account, Spent};
use crate::touched::{Place, Touched};
use crate::view::State;
use crate::{Source, StorageError};

/// What one block made of one copy of a transaction.
pub type Verdict = Result<(), Rejection>;

/// A block part-way through being judged.
pub(crate) struct Judge<'a> {
    parent: &'a State,
    source: &'a Source,
    height: u64,
    version: u8,
    clock_ms: u64,
    issuer: AccountId,
    pub accounts: Touched<Account>,
    pub nullifiers: Touched<Spent>,
    pub directives: Arc<Directives>,
    pub supply: u64,
    pub restored_ms: u64,
    /// See [`Applied::links`](crate::Applied::links).
    pub links: Vec<u64>,
    /// How many intents, and how many of their nullifiers, have been judged.
    intents_seen: usize,
    nullifiers_seen: usize,
}

impl<'a> Judge<'a> {
    /// Fetches all the state that `entries` can depend on.
    pub fn new(
        parent: &'a State,
        source: &'a Source,
        entries: &[Entry],
        version: u8,
        clock_ms: u64,
    ) -> Result<Self, StorageError> {
        let intents = || entries.par_iter().flat_map_iter(Entry::read_intents);
        let (accounts, nullifiers) = rayon::join(
            || {
                let ids: Vec<Place> = intents().map(|s| (0, s.account().0)).collect();
                Touched::fetch(|_| Some(&parent.accounts), &ids)
            },
            || {
                let spent = intents().flat_map_iter(Intent::nullifiers);
                let spent: Vec<Place> = spent.map(|n| (n.era, n.digest.0)).collect();
                Touched::fetch(|era| parent.eras.get(era), &spent)
            },
        );
        Ok(Self {
            parent,
            source,
            height: parent.summary.header.height + 1,
            version,
            clock_ms,
            issuer: parent.summary.directives.issuer(&parent.genesis),
            accounts: accounts?,
            nullifiers: nullifiers?,
            directives: parent.summary.directives.clone(),
            supply: parent.summary.header.supply,
            restored_ms: parent.summary.header.restored_ms,
            links: Vec::new(),
            intents_seen: 0,
            nullifiers_seen: 0,
        })
    }

    /// Must be given the entries that `new` was given, in order.
    pub fn entry(&mut self, entry: &Entry) -> Vec<Verdict> {
        match entry {
            Entry::Batch(batch) => return self.batch(batch, entry.read_intents()),
            Entry::Directive(signed) if signed.is_issued_by(&self.parent.genesis) => {
                if let Directive::Restored { time_ms } = signed.directive {
                    self.restored_ms = self.restored_ms.max(time_ms);
                }
                let (genesis, directives) =
                    (&self.parent.genesis, Arc::make_mut(&mut self.directives));
                directives.obey(genesis, signed, self.height);
                self.issuer = directives.issuer(genesis);
            }
            Entry::Directive(_) | Entry::Close(_) | Entry::Orders(_) => {}
        }
        Vec::new()
    }

    fn batch<'s>(
        &mut self,
        batch: &Batch,
        intents: impl Iterator<Item = &'s Intent>,
    ) -> Vec<Verdict> {
        let gateway_revoked = !self.directives.register.admits(batch.gateway());
        let judge = |(index, intent): (usize, &Intent)| {
            let verdict = if batch.version() != self.version {
                Err(Rejection::WrongVersion)
            } else if gateway_revoked {
                Err(Rejection::RevokedGateway)
            } else if !self.directives.register.admits(batch.prover_of(index)) {
                Err(Rejection::RevokedProver)
            } else {
                self.transaction(intent, batch.window_of(index))
            };
            self.intents_seen += 1;
            self.nullifiers_seen += intent.nullifiers().len();
            verdict
        };
        intents.enumerate().map(judge).collect()
    }

    /// Every check comes before any write, so a rejected transaction leaves no trace.
    fn transaction(&mut self, intent: &Intent, (reference, expiry): (Reference, u64)) -> Verdict {
        let height = self.height;
        if self.clock_ms > intent.deadline() {
            return Err(Rejection::PastDeadline);
        }
        if height > expiry {
            return Err(Rejection::Expired);
        }
        if self.parent.summary.recent_hash(reference.height) != Some(reference.hash) {
            return Err(Rejection::UnknownReference);
        }
        let current = current_state(self.accounts.get(self.intents_seen));
        if Some(intent.nonce()) != current.nonce.checked_add(1)
            || intent.old_commitment() != current.commitment
        {
            return Err(Rejection::StaleAccount);
        }
        let nullifiers = intent.nullifiers().zip(self.nullifiers_seen..);
        for (nullifier, mention) in nullifiers.clone() {
            if nullifier.era as usize >= self.parent.eras.count() {
                return Err(Rejection::UnknownEra);
            }
            if self.nullifiers.get(mention).is_some() {
                return Err(Rejection::NoteSpent);
            }
        }
        let change = intent.supply();
        if change != Supply::Unchanged && intent.account() != self.issuer {
            return Err(Rejection::Supply);
        }
        let supply = change.apply_to(self.supply).ok_or(Rejection::Supply)?;
        let has_controls = self.directives.register.applies_controls();
        let uses_permit = has_controls && self.pass_controls(intent, &current, supply)?;
        // The last check, since a replay knows only that the block rejected the transaction.
        if self.is_reserved(intent, reference.height) {
            return Err(Rejection::Reserved);
        }

        if uses_permit {
            (Arc::make_mut(&mut self.directives).permits).remove_mut(&intent.account());
        }
        self.supply = supply;
        self.links.push(current.height);
        let (commitment, nonce) = (intent.new_commitment(), intent.nonce());
        let state = AccountLeaf {
            commitment,
            nonce,
            height,
        };
        self.accounts.set(
            self.intents_seen,
            Account {
                id: intent.account().0,
                state,
            },
        );
        for (nullifier, mention) in nullifiers {
            self.nullifiers.set(
                mention,
                Spent {
                    digest: nullifier.digest.0,
                    height,
                },
            );
        }
        Ok(())
    }

    /// Returns whether the transaction uses up a permit.
    fn pass_controls(
        &self,
        intent: &Intent,
        current: &AccountLeaf,
        supply: u64,
    ) -> Result<bool, Rejection> {
        let (account, controls) = (intent.account(), self.directives.register.controls());
        if self.directives.register.freezes(intent) {
            return Err(Rejection::Frozen);
        }
        if supply > self.supply && controls.ceiling.is_some_and(|ceiling| supply > ceiling) {
            return Err(Rejection::OverCeiling);
        }
        let opens = current.commitment == EMPTY_COMMITMENT && current.nonce == 0;
        let has_permit = opens && self.directives.permits.contains(&account);
        if opens && !has_permit && controls.requires_permits && account != self.issuer {
            return Err(Rejection::NoPermit);
        }
        Ok(has_permit)
    }

    /// By the reservations as the block before left them.
    fn is_reserved(&self, intent: &Intent, reference: u64) -> bool {
        match self.source {
            Source::Log { .. } => (self.parent.summary.reservations).holds_back(intent, reference),
            Source::Block { rejected } => {
                self.directives.register.allows_reservations()
                    && rejected.binary_search(&self.intents_seen).is_ok()
            }
        }
    }
}

/// What an account's next transaction must build on.
pub(crate) fn current_state(account: Option<&Account>) -> AccountLeaf {
    let absent = AccountLeaf {
        commitment: EMPTY_COMMITMENT,
        nonce: 0,
        height: 0,
    };
    account.map_or(absent, |account| account.state)
}
