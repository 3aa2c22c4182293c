//! A ledger in memory that judges as the real one does, with real headers and paths.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_api::{
    AccountAnswer, AccountRow, Answer, BlockPathAnswer, Call, LedgerNote, NotesPage, pb,
};
use tally_ledger::{JudgedBlock, ReservationChanges, Reservations};
use tally_protocol::{
    AccountId, AccountLeaf, AccountProof, Batch, BlockPath, Change, Hash, Header, Intent, IntentId,
    ListTree, NeverReason, NotePath, Nullifier, Orders, Outcome, PublicKey, RELEASE, Receipt,
    Reference, Register, Rejection, Run, SignedHeader, Tag, encode,
    sparse::{self, SparseProof, Value},
    testing::TestNetwork,
};
use tally_watch::{AccountKey, Contents, RegisterNews};

pub struct Block {
    pub signed: SignedHeader,
    hash: Hash,
    pub whole: Arc<tally_watch::Block>,
    pub intents: Vec<Intent>,
    pub reservations: Reservations,
    pub lost_races: Vec<pb::AccountsLostRace>,
}

pub struct Ledger {
    pub network: TestNetwork,
    pub blocks: Vec<Block>,
    pub accounts: BTreeMap<AccountId, AccountLeaf>,
    pub spent: BTreeSet<Nullifier>,
    pub revoked: Vec<PublicKey>,
    register: Register,
    pub reservations: Reservations,
    /// For the next block.
    pub orders: Vec<Orders>,
    pub lost_races: Vec<pb::AccountsLostRace>,
    /// By replica. Nothing is ever swept from them.
    pub jobs: [BTreeMap<IntentId, pb::StoredJob>; 3],
    /// When each run last told the leader that it can finish its jobs, and that it reaches the pool.
    pub able_at_ms: BTreeMap<Run, u64>,
    pub pool_at_ms: BTreeMap<Run, u64>,
    pub restored_ms: u64,
    pub frozen: Option<AccountId>,
    /// Stored, and in no block yet.
    pub open: Vec<(Intent, Reference, PublicKey)>,
    /// Transactions that have reached the log, accepted or not.
    pub logged: usize,
}

impl Ledger {
    pub fn new(network: TestNetwork) -> Self {
        let header = network.sign(network.genesis.header());
        let mut ledger = Self {
            network,
            blocks: Vec::new(),
            accounts: BTreeMap::new(),
            spent: BTreeSet::new(),
            revoked: Vec::new(),
            register: Register::default(),
            reservations: Reservations::default(),
            orders: Vec::new(),
            lost_races: Vec::new(),
            jobs: Default::default(),
            able_at_ms: BTreeMap::new(),
            pool_at_ms: BTreeMap::new(),
            restored_ms: 0,
            frozen: None,
            open: Vec::new(),
            logged: 0,
        };
        ledger.amend(Change::LeastRelease(RELEASE));
        ledger.push(header, Vec::new(), Vec::new(), Default::default());
        ledger
    }

    /// Only the reservations go by it.
    pub fn amend(&mut self, change: Change) {
        let height = self.blocks.len() as u64;
        self.register.change(&self.network.genesis, &change, height);
    }

    pub fn height(&self) -> u64 {
        self.blocks.len() as u64 - 1
    }

    pub fn tip(&self) -> &Header {
        &self.signed(self.height()).header
    }

    pub fn signed(&self, height: u64) -> &SignedHeader {
        &self.blocks[height as usize].signed
    }

    pub fn store(&mut self, batch: &Batch) {
        for (index, intent) in batch.intents().iter().enumerate() {
            (self.open).push((
                intent.clone(),
                batch.window_of(index).0,
                *batch.prover_of(index),
            ));
            self.logged += 1;
        }
    }

    pub fn height_of(&self, intent: &Intent) -> Option<u64> {
        let found = self
            .blocks
            .iter()
            .position(|it| it.intents.contains(intent));
        found.map(|height| height as u64)
    }

    fn state(&self, intent: &Intent) -> (u64, Hash) {
        let leaf = self.accounts.get(&intent.account());
        leaf.map_or((0, Hash::ZERO), |leaf| (leaf.nonce, leaf.commitment))
    }

    pub fn close(&mut self, clock_ms: u64) {
        let (height, mut intents, mut rejected) = (self.height() + 1, Vec::new(), Vec::new());
        for (intent, reference, prover) in std::mem::take(&mut self.open) {
            let why = if height > reference.expiry() {
                Rejection::Expired
            } else if reference != Reference::of(&self.signed(reference.height).header) {
                Rejection::UnknownReference
            } else if clock_ms > intent.deadline() {
                Rejection::PastDeadline
            } else if self.revoked.contains(&prover) {
                Rejection::RevokedProver
            } else if self.state(&intent) != (intent.nonce() - 1, intent.old_commitment()) {
                Rejection::StaleAccount
            } else if self.reservations.holds_back(&intent, reference.height) {
                Rejection::Reserved
            } else if self.frozen == Some(intent.account()) {
                Rejection::Frozen
            } else if intent.nullifiers().any(|it| it.era > 0) {
                Rejection::UnknownEra
            } else if intent.nullifiers().any(|it| self.spent.contains(&it)) {
                Rejection::NoteSpent
            } else {
                let (commitment, nonce) = (intent.new_commitment(), intent.nonce());
                (self.accounts).insert(
                    intent.account(),
                    AccountLeaf {
                        commitment,
                        nonce,
                        height,
                    },
                );
                self.spent.extend(intent.nullifiers());
                intents.push(intent);
                continue;
            };
            rejected.push((row_of(&intent).account, intent.id(), why));
        }
        let state_of = |it: &AccountId| {
            (self.accounts.get(it)).map_or((0, Hash::ZERO), |it| (it.nonce, it.commitment))
        };
        let changes = self.reservations.follow(JudgedBlock {
            height,
            clock: clock_ms,
            register: &self.register,
            accepted: intents.iter(),
            state_of,
            orders: &std::mem::take(&mut self.orders),
        });
        let notes = note_tree(&intents);
        let header = Header {
            parent: self.tip().hash(),
            height,
            clock_ms: if self.tip().version == 1 { 0 } else { clock_ms },
            restored_ms: self.restored_ms,
            first_position: self.tip().next_position(),
            note_count: notes.leaves().len() as u32,
            note_root: notes.root(),
            transaction_count: intents.len() as u32,
            transaction_root: transaction_tree(&intents).root(),
            account_root: sparse::subtree_root(&self.leaves(), 0),
            chain_root: self.chain_tree(height).root(),
            ..self.tip().clone()
        };
        self.push(self.network.sign(header), intents, rejected, changes);
    }

    fn push(
        &mut self,
        header: SignedHeader,
        intents: Vec<Intent>,
        rejected: Vec<(AccountKey, IntentId, Rejection)>,
        changes: ReservationChanges,
    ) {
        let mut notes = Vec::new();
        for output in intents.iter().flat_map(Intent::outputs) {
            let length = (output.sealed.len() as u16).to_le_bytes();
            notes.extend(
                [
                    &output.commitment.0[..],
                    &output.tag.0,
                    &length,
                    output.sealed,
                ]
                .concat(),
            );
        }
        let register = RegisterNews {
            revoked: self.revoked.iter().flat_map(|it| it.0).collect(),
            ..RegisterNews::default()
        };
        let mut whole = tally_watch::Block {
            height: header.header.height,
            header: encode(&header).into(),
            leader: None,
            contents: Contents::new(
                (
                    transaction_tree(&intents),
                    intents.iter().map(row_of).collect(),
                ),
                (note_tree(&intents), notes.into()),
                rejected,
                register,
            ),
        };
        (whole.contents.reservations, whole.contents.kept) = (changes.accounts, changes.kept);
        self.blocks.push(Block {
            reservations: self.reservations.clone(),
            lost_races: std::mem::take(&mut self.lost_races),
            hash: header.header.hash(),
            signed: header,
            whole: whole.into(),
            intents,
        });
    }

    fn leaves(&self) -> Vec<([u8; 32], Hash)> {
        let leaf = |(id, leaf): (&AccountId, &AccountLeaf)| (id.0, leaf.leaf_hash(&id.0));
        self.accounts.iter().map(leaf).collect()
    }

    fn chain_tree(&self, count: u64) -> ListTree {
        ListTree::new(
            self.blocks[..count as usize]
                .iter()
                .map(|it| it.hash)
                .collect(),
        )
    }

    fn path(&self, block: u64) -> BlockPath {
        BlockPath {
            header: self.signed(block).header.clone(),
            path: match block == self.height() {
                true => Vec::new(),
                false => self.chain_tree(self.height()).path(block as usize),
            },
        }
    }

    /// All of a mailbox's.
    pub fn notes(&self, tag: Tag) -> impl Iterator<Item = LedgerNote> {
        self.blocks.iter().flat_map(move |block| {
            let outputs = block.intents.iter().flat_map(Intent::outputs).zip(0..);
            let own = outputs.filter(move |(output, _)| output.tag == tag);
            own.map(move |(output, index)| LedgerNote {
                commitment: output.commitment,
                tag,
                sealed: output.sealed.to_vec().into(),
                path: NotePath {
                    height: block.whole.height,
                    index,
                    path: block.whole.contents.note_tree.path(index as usize),
                },
            })
        })
    }

    pub fn answer(&self, call: &Call) -> Answer {
        let tip = self.signed(self.height()).clone();
        match call {
            Call::Header { block: Some(block) } => Answer::Header(self.signed(*block).clone()),
            Call::BlockPath { block } => Answer::BlockPath(BlockPathAnswer {
                tip,
                path: self.path(*block),
            }),
            Call::Account(account) => Answer::Account(AccountAnswer {
                tip,
                proof: self.prove(account),
                control: tally_api::AccountControl::Free,
                age_ms: None,
                rulebook: None,
            }),
            Call::Outcome { intent, .. } => {
                let intent = Intent::decode(&tip.header.network, intent.clone()).unwrap();
                Answer::Outcome(self.outcome(&intent, tip.into()))
            }
            Call::Notes {
                tag,
                from_position,
                limit,
                ..
            } => {
                let position = |it: &LedgerNote| {
                    self.signed(it.path.height).header.first_position + u64::from(it.path.index)
                };
                let mut rest = self.notes(*tag).filter(|it| position(it) >= *from_position);
                let notes = Vec::from_iter(rest.by_ref().take(*limit as usize));
                let by_block = notes.chunk_by(|a, b| a.path.height == b.path.height);
                let blocks = by_block.map(|it| self.path(it[0].path.height)).collect();
                let left_out = rest.next().as_ref().map(position);
                let next_position =
                    left_out.unwrap_or(tip.header.next_position().max(*from_position));
                Answer::Notes(NotesPage {
                    tip,
                    notes,
                    blocks,
                    next_position,
                    more: left_out.is_some(),
                })
            }
            _ => Answer::Header(tip),
        }
    }

    fn prove(&self, account: &AccountId) -> AccountProof {
        let (mut leaves, mut siblings) = (self.leaves(), Vec::new());
        while leaves.len() > 1 {
            let depth = siblings.len();
            let way = sparse::goes_right(&account.0, depth);
            let others: Vec<_>;
            (leaves, others) = leaves
                .iter()
                .partition(|it| sparse::goes_right(&it.0, depth) == way);
            siblings.push(sparse::subtree_root(&others, depth + 1));
        }
        let leaf = leaves
            .first()
            .map(|(key, _)| (*key, self.accounts[&AccountId(*key)]));
        AccountProof(SparseProof { siblings, leaf })
    }

    fn outcome(&self, intent: &Intent, tip: Box<SignedHeader>) -> Outcome {
        if let Some(height) = self.height_of(intent) {
            let intents = &self.blocks[height as usize].intents;
            let index = intents.iter().position(|it| it == intent).unwrap();
            return Outcome::Committed(Box::new(Receipt {
                block: self.signed(height).clone(),
                index: index as u32,
                path: transaction_tree(intents).path(index),
            }));
        }
        let (nonce, commitment) = self.state(intent);
        let reason = if nonce >= intent.nonce() {
            NeverReason::NonceTaken
        } else if tip.header.clock_ms >= intent.deadline() {
            NeverReason::Expired
        } else if nonce + 1 == intent.nonce() && commitment != intent.old_commitment() {
            NeverReason::WrongState
        } else if let Some(spent) = intent.nullifiers().find(|it| self.spent.contains(it)) {
            NeverReason::NoteSpent(spent)
        } else {
            return Outcome::Pending { tip };
        };
        Outcome::Never { reason, tip }
    }
}

fn row_of(intent: &Intent) -> AccountRow {
    AccountRow::new(&intent.account(), intent.nonce(), &intent.new_commitment())
}

fn transaction_tree(intents: &[Intent]) -> ListTree {
    ListTree::new(intents.iter().map(|it| it.id().into()).collect())
}

fn note_tree(intents: &[Intent]) -> ListTree {
    let outputs = intents.iter().flat_map(Intent::outputs);
    ListTree::new(outputs.map(|it| it.commitment).collect())
}
