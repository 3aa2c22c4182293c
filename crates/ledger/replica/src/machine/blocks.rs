//! A block at each of its stages, and the work that takes it to the next.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tally_archive::{Archive, NewBlock};
use tally_consensus::{Location, Position};
use tally_ledger::{Applied, ApplyError, Ledger, Source, View};
use tally_protocol::{
    Attestation, CheckedHeader, Close, Entry, Hash, JudgedEntry, Keyring, PublicKey, SignedHeader,
    SigningKey,
};

/// Its close is committed.
pub struct ClosedBlock {
    pub entries: Vec<Entry>,
    pub locations: Vec<Location>,
    pub source: Source,
    pub close: Close,
    /// Of its close.
    pub position: Position,
    /// When this replica learned that the close was committed.
    pub seen_at: Duration,
}

/// The ledger has judged it.
pub struct AppliedBlock {
    pub closed: ClosedBlock,
    pub applied: Applied,
    /// The state after it.
    pub view: View,
    /// The keys that it revokes.
    revoked: Vec<PublicKey>,
    /// Under its header's chain root.
    chain_peaks: Vec<Hash>,
}

/// It has its block proof.
pub struct AttestedBlock {
    pub block: AppliedBlock,
    pub signed: SignedHeader,
}

/// An attested block, the state after it, and an archive that has been given it.
pub struct Tip {
    /// Proves `header`.
    pub keyring: Keyring,
    pub header: CheckedHeader,
    pub view: View,
    /// Of its close. `None` at genesis.
    pub position: Option<Position>,
    /// `view` has given up its trees, to make room for a peer's checkpoint.
    pub(crate) is_emptied: bool,
}

/// Lets `keyring` check the headers that follow `view`.
pub(crate) fn adopt_charter_of(view: &View, keyring: &Keyring) {
    // The judge has checked it.
    _ = view.charter().map(|it| keyring.adopt(it));
}

impl ClosedBlock {
    pub fn apply(self, ledger: &mut Ledger, keyring: &Keyring) -> Result<AppliedBlock, ApplyError> {
        let before = ledger.view().register().clone();
        let chain_peaks = ledger.view().chain().peaks().to_vec();
        let applied = ledger.apply_from(&self.source, &self.entries, &self.close)?;
        adopt_charter_of(ledger.view(), keyring);
        let after = ledger.view().register();
        let revoked = match Arc::ptr_eq(&before, after) {
            true => Vec::new(),
            false => Vec::from_iter(after.revoked() - before.revoked()),
        };
        Ok(AppliedBlock {
            applied,
            view: ledger.view().clone(),
            revoked,
            chain_peaks,
            closed: self,
        })
    }
}

impl AppliedBlock {
    pub fn sign(&self, index: u8, key: &SigningKey) -> Attestation {
        Attestation::new(index, key, &self.view.header_hash())
    }

    /// The keys that this block revokes.
    pub fn revoked(&self) -> impl Iterator<Item = PublicKey> {
        self.revoked.iter().copied()
    }

    pub fn has_amendment(&self) -> bool {
        let amends = |it: &Entry| matches!(it, Entry::Directive(it) if it.to_amendment().is_some());
        self.closed.entries.iter().any(amends)
    }
}

impl AttestedBlock {
    pub fn archive(self, archive: &Archive, keyring: &Keyring) -> Result<Arc<Tip>> {
        let AppliedBlock {
            closed,
            applied,
            view,
            chain_peaks,
            ..
        } = self.block;
        let header = self.signed.check(keyring)?;
        // The block then has a path even if every older one is lost.
        archive.learn_chain_peaks(&header, &chain_peaks);
        let entries = (closed.entries.into_iter().zip(&applied.verdicts))
            .map(|(entry, verdicts)| JudgedEntry::new(entry, verdicts.iter().map(Result::is_ok)));
        archive.append(NewBlock {
            header: header.clone(),
            entries: entries.zip(closed.locations).collect(),
            transactions: applied.transactions,
            notes: applied.notes,
            links: applied.links,
        })?;
        Ok(Tip::new(keyring, header, view, Some(closed.position)))
    }
}

impl Tip {
    pub fn new(
        keyring: &Keyring,
        header: CheckedHeader,
        view: View,
        position: Option<Position>,
    ) -> Arc<Self> {
        Arc::new(Self {
            keyring: keyring.clone(),
            header,
            view,
            position,
            is_emptied: false,
        })
    }

    pub(crate) fn emptied(&self) -> Arc<Self> {
        Arc::new(Self {
            keyring: self.keyring.clone(),
            header: self.header.clone(),
            view: self.view.without_trees(),
            position: self.position,
            is_emptied: true,
        })
    }
}
