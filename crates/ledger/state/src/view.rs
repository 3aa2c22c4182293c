//! The state at one height, and the questions that it answers.

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::list_tree::Frontier;
use tally_protocol::sparse::SparseProof;
use tally_protocol::{
    AccountId, AccountLeaf, AccountProof, Controls, Genesis, Hash, Header, Intent, LIFETIME_BLOCKS,
    NeverReason, Nullifier, NullifierProof, PublicKey, Register, SignedCharter,
};

use crate::directives::Directives;
use crate::eras::Eras;
use crate::judge::current_state;
use crate::leaves::Account;
use crate::tree::Tree;
use crate::{Reservations, StorageError, workers};

/// The whole state after one block. It never changes, and cloning it is cheap.
///
/// Questions about nullifiers of an old era read a few pages from disk, and fail if one is damaged.
#[derive(Clone, derive_more::Debug)]
#[debug("View(block {}, {})", self.height(), self.header_hash())]
pub struct View(pub(crate) Arc<State>);

pub(crate) struct State {
    pub genesis: Arc<Genesis>,
    pub summary: Summary,
    pub accounts: Tree<Account>,
    /// One tree for each era that has begun.
    pub eras: Eras,
}

/// The state apart from its trees.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    pub header: Header,
    /// The hashes of the blocks that a live transaction can refer to, this one first.
    recent: VecDeque<Hash>,
    /// Every header's hash, this one's included.
    pub chain: Frontier,
    pub directives: Arc<Directives>,
    /// A checkpoint has them in a file of their own.
    #[borsh(skip)]
    pub reservations: Reservations,
}

/// What the state alone says of an intent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outlook {
    /// It is in no block so far, and a later one could hold it.
    Possible,
    /// It is in one of these blocks, or else another transaction took its nonce.
    NonceUsed { blocks: RangeInclusive<u64> },
    /// The account has gone on past its nonce, and is now at `latest`. The block that took the
    /// nonce holds either it or a rival.
    NoncePassed { latest: AccountLeaf },
    /// It is in no block, and never will be.
    Never(NeverReason),
}

impl View {
    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    pub fn header(&self) -> &Header {
        &self.0.summary.header
    }

    pub fn height(&self) -> u64 {
        self.header().height
    }

    pub fn header_hash(&self) -> Hash {
        self.0.summary.recent[0]
    }

    /// `None` unless the block is one of the last [`LIFETIME_BLOCKS`].
    pub fn recent_hash(&self, height: u64) -> Option<Hash> {
        self.0.summary.recent_hash(height)
    }

    /// The same block and register, with no account and no spent note. It takes this view's place
    /// while a later state is loaded, and must answer no question.
    pub fn without_trees(&self) -> Self {
        Self(Arc::new(State {
            genesis: self.0.genesis.clone(),
            summary: self.0.summary.clone(),
            accounts: Tree::default(),
            eras: Eras::default(),
        }))
    }

    /// Gives the trees' memory back before it returns, if its clones go within `patience`.
    pub fn free(mut self, patience: Duration) {
        const LOOKS: u32 = 100;
        for _ in 0..LOOKS {
            if let Some(state) = Arc::get_mut(&mut self.0) {
                mem::take(&mut state.accounts).free();
                return mem::take(&mut state.eras).free();
            }
            thread::sleep(patience / LOOKS);
        }
    }

    /// The list of header hashes 0 to this height, whose root is the next header's `chain_root`.
    pub fn chain(&self) -> &Frontier {
        &self.0.summary.chain
    }

    /// The rules that the next block follows, whatever is ordered into it.
    pub fn next_version(&self) -> u8 {
        self.0.summary.directives.version_after(self.header())
    }

    /// The height at which an upgrade that is ordered will begin, and its version.
    pub fn planned_upgrade(&self) -> Option<(u64, u8)> {
        self.0.summary.directives.planned_upgrade(self.header())
    }

    /// The charter in force, unless that is charter 0.
    pub fn charter(&self) -> Option<&SignedCharter> {
        self.register().charter()
    }

    pub fn controls(&self) -> &Controls {
        self.register().controls()
    }

    pub fn register(&self) -> &Arc<Register> {
        &self.0.summary.directives.register
    }

    /// There are none in a ledger that is made [from blocks](crate::Source::Block).
    pub fn reservations(&self) -> &Reservations {
        &self.0.summary.reservations
    }

    /// The permits that no account has used yet.
    pub fn permits(&self) -> &rpds::RedBlackTreeSetSync<AccountId> {
        &self.0.summary.directives.permits
    }

    /// Why no transaction of `account` would be accepted now, if a control says so.
    pub fn control_on(&self, account: &AccountId) -> Option<tally_protocol::Rejection> {
        use tally_protocol::Rejection::{Frozen, NoPermit};
        let lacks_permit = self.controls().requires_permits
            && !self.permits().contains(account)
            && *account != self.0.summary.directives.issuer(&self.0.genesis)
            && self.account(account).is_none();
        let is_frozen = self.controls().frozen.contains(account);
        is_frozen
            .then_some(Frozen)
            .or(lacks_permit.then_some(NoPermit))
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.register().is_revoked(key)
    }

    pub fn revoked(&self) -> impl Iterator<Item = &PublicKey> {
        self.register().revoked().iter()
    }

    pub fn account(&self, id: &AccountId) -> Option<AccountLeaf> {
        let account = self.0.accounts.get(&id.0).expect(ACCOUNTS_ARE_IN_MEMORY);
        account.map(|account| account.state)
    }

    /// For each prefix, the account whose id starts with it. Of two such, which take 2^64 hashes to
    /// make, it is the lower.
    pub fn accounts_by_prefix(
        &self,
        prefixes: &[[u8; 16]],
    ) -> Vec<Option<(AccountId, AccountLeaf)>> {
        let found = self.0.accounts.get_by_prefix(prefixes).into_iter();
        (found.map(|it| it.map(|account| (AccountId(account.id), account.state)))).collect()
    }

    /// The accounts whose ids are `first` or higher, by rising id.
    pub fn accounts_from(
        &self,
        first: AccountId,
    ) -> impl Iterator<Item = (AccountId, AccountLeaf)> {
        let accounts = self.0.accounts.leaves_from(first.0);
        accounts.map(|account| (AccountId(account.id), account.state))
    }

    /// Makes questions about a few dozen accounts cheaper, by overlapping their cache misses.
    pub fn prefetch_accounts(&self, ids: &[AccountId]) {
        self.0.accounts.prefetch(ids.iter().map(|id| &id.0));
    }

    pub fn account_proof(&self, id: &AccountId) -> AccountProof {
        let path = self.0.accounts.path(&id.0).expect(ACCOUNTS_ARE_IN_MEMORY);
        let leaf = path.end.map(|account| (account.id, account.state));
        AccountProof(SparseProof {
            siblings: path.siblings,
            leaf,
        })
    }

    /// Whether questions about this era's nullifiers may read the disk.
    pub fn is_on_disk(&self, era: u32) -> bool {
        self.0.eras.get(era as usize).is_some_and(Tree::is_on_disk)
    }

    /// The memory that eras on disk take, for the claims that their pages lack.
    pub fn late_claim_bytes(&self) -> u64 {
        self.0.eras.patch_bytes()
    }

    /// The block that spent the note, if any has.
    pub fn spent_at(&self, nullifier: &Nullifier) -> Result<Option<u64>, StorageError> {
        let Some(era) = self.0.eras.get(nullifier.era as usize) else {
            return Ok(None);
        };
        Ok(era.get(&nullifier.digest.0)?.map(|spent| spent.height))
    }

    pub fn nullifier_proof(&self, nullifier: &Nullifier) -> Result<NullifierProof, StorageError> {
        let index = nullifier.era as usize;
        let Some(era) = self.0.eras.get(index) else {
            let in_era = SparseProof {
                siblings: Vec::new(),
                leaf: None,
            };
            return Ok(NullifierProof {
                in_era,
                era_path: Vec::new(),
            });
        };
        let path = era.path(&nullifier.digest.0)?;
        let leaf = path.end.map(|spent| (spent.digest, spent.height));
        Ok(NullifierProof {
            in_era: SparseProof {
                siblings: path.siblings,
                leaf,
            },
            era_path: self.0.eras.path(index),
        })
    }

    /// `Never` holds at every later height too. Revocation and the age of a reference play no part,
    /// since the same intent can be proved again.
    pub fn outlook(&self, intent: &Intent) -> Result<Outlook, StorageError> {
        let account = current_state(self.0.accounts.get(&intent.account().0)?.as_ref());
        if account.nonce >= intent.nonce() {
            return Ok(where_nonce_went(intent, &account));
        }
        for nullifier in intent.nullifiers() {
            if self.spent_at(&nullifier)?.is_some() {
                return Ok(Outlook::Never(NeverReason::NoteSpent(nullifier)));
            }
        }
        let is_next = account.nonce + 1 == intent.nonce();
        let window = intent.version_1_window();
        // Every block's clock is past its parent's.
        let has_expired = self.genesis().clock_at(self.header()) >= intent.deadline()
            || intent.version() < self.next_version()
            || window.is_some_and(|(_, expiry)| self.height() >= expiry);
        let is_forked = window.is_some_and(|(reference, _)| {
            let ours = self.0.summary.recent_hash(reference.height);
            ours.is_some_and(|hash| hash != reference.hash)
        });
        Ok(if has_expired {
            Outlook::Never(NeverReason::Expired)
        } else if is_forked {
            Outlook::Never(NeverReason::UnknownReference)
        } else if is_next && account.commitment != intent.old_commitment() {
            Outlook::Never(NeverReason::WrongState)
        } else {
            Outlook::Possible
        })
    }
}

pub(crate) const ACCOUNTS_ARE_IN_MEMORY: &str = "the account tree never reads the disk";

/// Narrows down the blocks that could hold an intent whose nonce the account has reached.
fn where_nonce_went(intent: &Intent, account: &AccountLeaf) -> Outlook {
    let was_latest = account.nonce == intent.nonce();
    let (mut first, last) = match intent.version_1_window() {
        _ if intent.nonce() == 0 => return Outlook::Never(NeverReason::NonceTaken),
        Some((reference, expiry)) => (reference.height + 1, expiry.min(account.height)),
        None if was_latest => (account.height, account.height),
        None => return Outlook::NoncePassed { latest: *account },
    };
    if was_latest {
        first = first.max(account.height);
    }
    if first > last || (was_latest && account.commitment != intent.new_commitment()) {
        return Outlook::Never(NeverReason::NonceTaken);
    }
    Outlook::NonceUsed {
        blocks: first..=last,
    }
}

impl Summary {
    pub fn genesis(genesis: &Genesis) -> Self {
        let header = genesis.header();
        let (recent, chain, directives) = Default::default();
        Self {
            header: header.clone(),
            recent,
            chain,
            directives,
            reservations: Reservations::default(),
        }
        .followed_by(header)
    }

    pub fn followed_by(mut self, header: Header) -> Self {
        let hash = header.hash();
        self.recent.truncate(LIFETIME_BLOCKS as usize - 1);
        self.recent.push_front(hash);
        self.chain.push(hash);
        Self { header, ..self }
    }

    /// `None` for a block that is yet to come, or too old for any live transaction to refer to.
    pub fn recent_hash(&self, height: u64) -> Option<Hash> {
        let age = self.header.height.checked_sub(height)?;
        self.recent.get(usize::try_from(age).ok()?).copied()
    }
}

impl Drop for State {
    fn drop(&mut self) {
        let (accounts, eras) = (mem::take(&mut self.accounts), mem::take(&mut self.eras));
        workers::sweep(move || {
            accounts.free();
            eras.free();
        });
    }
}
