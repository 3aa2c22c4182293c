//! The rules that accept or reject each transaction of a block, in log order and with no I/O.

use std::sync::Arc;

use rayon::prelude::*;
use tally_protocol::{
    AccountId, AccountLeaf, Batch, EMPTY_COMMITMENT, Entry, Rejection, Statement, Supply,
};

use crate::StorageError;
use crate::directives::Directives;
use crate::leaves::{Account, Spent};
use crate::touched::{Place, Touched};
use crate::view::State;

/// What one block made of one copy of a transaction.
pub type Verdict = Result<(), Rejection>;

/// A block part-way through being judged.
pub(crate) struct Judge<'a> {
    parent: &'a State,
    height: u64,
    issuer: AccountId,
    pub accounts: Touched<Account>,
    pub nullifiers: Touched<Spent>,
    pub directives: Arc<Directives>,
    pub supply: u64,
    /// How many statements, and how many of their nullifiers, have been judged.
    statements_seen: usize,
    nullifiers_seen: usize,
}

impl<'a> Judge<'a> {
    /// Fetches all the state that `entries` can depend on.
    pub fn new(parent: &'a State, entries: &[Entry]) -> Result<Self, StorageError> {
        let statements = || entries.par_iter().flat_map_iter(Entry::read_statements);
        let (accounts, nullifiers) = rayon::join(
            || {
                let ids: Vec<Place> = statements().map(|s| (0, s.account().0)).collect();
                Touched::fetch(std::slice::from_ref(&parent.accounts), &ids)
            },
            || {
                let spent = statements().flat_map_iter(Statement::nullifiers);
                let spent: Vec<Place> = spent.map(|n| (n.era, n.digest.0)).collect();
                Touched::fetch(&parent.eras, &spent)
            },
        );
        Ok(Self {
            parent,
            height: parent.summary.header.height + 1,
            issuer: parent.genesis.issuer_account(),
            accounts: accounts?,
            nullifiers: nullifiers?,
            directives: parent.summary.directives.clone(),
            supply: parent.summary.header.supply,
            statements_seen: 0,
            nullifiers_seen: 0,
        })
    }

    /// Must be given the entries that `new` was given, in order.
    pub fn entry(&mut self, entry: &Entry) -> Vec<Verdict> {
        match entry {
            Entry::Batch(batch) => return self.batch(batch, entry.read_statements()),
            Entry::Directive(signed) if signed.is_issued_by(&self.parent.genesis) => {
                Arc::make_mut(&mut self.directives).obey(signed.directive, self.height);
            }
            Entry::Directive(_) | Entry::Seal { .. } => {}
        }
        Vec::new()
    }

    fn batch<'s>(
        &mut self,
        batch: &Batch,
        statements: impl Iterator<Item = &'s Statement>,
    ) -> Vec<Verdict> {
        let gateway_revoked = self.directives.is_revoked(batch.gateway());
        let judge = |(index, statement): (usize, &Statement)| {
            let verdict = if gateway_revoked {
                Err(Rejection::RevokedGateway)
            } else if self.directives.is_revoked(batch.prover_of(index)) {
                Err(Rejection::RevokedProver)
            } else {
                self.statement(statement)
            };
            self.statements_seen += 1;
            self.nullifiers_seen += statement.nullifiers().len();
            verdict
        };
        statements.enumerate().map(judge).collect()
    }

    /// Every check comes before any write, so a rejected transaction leaves no trace.
    fn statement(&mut self, statement: &Statement) -> Verdict {
        let height = self.height;
        if height > statement.expiry() {
            return Err(Rejection::Expired);
        }
        let reference = self
            .parent
            .summary
            .recent_hash(statement.reference_height());
        if reference != Some(statement.reference_hash()) {
            return Err(Rejection::UnknownReference);
        }
        let current = current_state(self.accounts.get(self.statements_seen));
        if Some(statement.nonce()) != current.nonce.checked_add(1)
            || statement.old_commitment() != current.commitment
        {
            return Err(Rejection::StaleAccount);
        }
        let nullifiers = statement.nullifiers().zip(self.nullifiers_seen..);
        for (nullifier, mention) in nullifiers.clone() {
            if nullifier.era as usize >= self.parent.eras.len() {
                return Err(Rejection::UnknownEra);
            }
            if self.nullifiers.get(mention).is_some() {
                return Err(Rejection::NoteSpent);
            }
        }
        let change = statement.supply();
        if change != Supply::Unchanged && statement.account() != self.issuer {
            return Err(Rejection::Supply);
        }
        self.supply = change.apply_to(self.supply).ok_or(Rejection::Supply)?;

        let (commitment, nonce) = (statement.new_commitment(), statement.nonce());
        let state = AccountLeaf {
            commitment,
            nonce,
            height,
        };
        self.accounts.set(
            self.statements_seen,
            Account {
                id: statement.account().0,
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
