//! A shop's part of the ledger, as the changes that a wallet would save on reading it.

use std::sync::Arc;

use tally_kernel::{Address, Condition, Note};
use tally_protocol::{
    AccountId, Hash, Header, HeaderChecker, IntentFields, ListTree, Nullifier,
    testing::{TestNetwork, opening_fields},
};

use crate::{Change, Done, HeldNote, Key, Progress, Settled, Writer, record_of_voids};

pub struct Ledger {
    network: TestNetwork,
    account: AccountId,
    /// One for each block.
    pub blocks: Vec<Change>,
    pub now_ms: u64,
    restored_ms: u64,
    /// That of every payer.
    pub return_address: Option<Address>,
}

fn unique(number: u64) -> Hash {
    let mut bytes = [1; 32];
    bytes[..8].copy_from_slice(&number.to_be_bytes());
    Hash(bytes)
}

impl Ledger {
    pub fn new(account: AccountId) -> Self {
        Self {
            network: TestNetwork::default(),
            account,
            blocks: Vec::new(),
            now_ms: 1_000_000,
            restored_ms: 0,
            return_address: None,
        }
    }

    pub fn notes(&self) -> impl Iterator<Item = &HeldNote> {
        self.blocks.iter().filter_map(|it| match it {
            Change::Note(held) => Some(&**held),
            _ => None,
        })
    }

    pub fn claims(&self) -> impl Iterator<Item = &Settled> {
        self.blocks.iter().filter_map(|it| match it {
            Change::Settled(claim) => Some(&**claim),
            _ => None,
        })
    }

    pub fn pay(&mut self, amount: u64, memo: String) {
        self.now_ms += 1000;
        let note = Note {
            recipient: self.account,
            amount,
            serial: Default::default(),
            memo,
            return_address: self.return_address,
            condition: Condition::Final,
        };
        self.blocks.push(Change::Note(Arc::new(HeldNote {
            position: self.notes().count() as u64,
            height: self.blocks.len() as u64 + 1,
            time_ms: self.now_ms,
            commitment: unique(self.now_ms),
            note,
            clock_ms: self.now_ms,
        })));
    }

    /// Claims all that waits, in a block whose date is `ahead_ms` wrong.
    pub fn claim(&mut self, ahead_ms: u64) {
        self.transact(ahead_ms, Vec::new(), Vec::new());
    }

    /// The claim also carries out these orders, and voids these keys.
    pub fn transact(&mut self, ahead_ms: u64, orders: Vec<Done>, voided: Vec<Key>) {
        let done = self.claims().flat_map(|it| &it.orders).chain(&orders);
        let spent: u64 = done.map(|it| it.action.cost()).sum();
        self.now_ms += 1000;
        let claimed = self.claims().map(|it| it.consumed.len()).sum();
        let consumed = Vec::from_iter(self.notes().skip(claimed).map(|it| it.position));
        let nullifier = |at: &u64| Nullifier {
            era: 0,
            digest: unique(*at),
        };
        let first = opening_fields(self.account);
        let fields = IntentFields {
            nonce: self.claims().count() as u64 + 1,
            old_commitment: self
                .claims()
                .last()
                .map_or(first.old_commitment, |it| it.intent.new_commitment()),
            new_commitment: unique(self.now_ms),
            nullifiers: consumed.iter().map(nullifier).collect(),
            record: record_of_voids(&super::keys(), &consumed, &voided),
            ..first
        };
        let intent = fields.encode(&self.network.genesis.network()).unwrap();
        let block = self.network.sign(Header {
            height: self.blocks.len() as u64 + 1,
            time_ms: self.now_ms + ahead_ms,
            restored_ms: self.restored_ms,
            transaction_count: 1,
            transaction_root: ListTree::new(vec![intent.id().into()]).root(),
            ..self.network.genesis.header()
        });
        let receipt = tally_protocol::Receipt {
            block,
            index: 0,
            path: Vec::new(),
        };
        let headers = HeaderChecker::new(self.network.keyring());
        self.blocks.push(Change::Settled(Arc::new(Settled {
            receipt: receipt.check(&headers, intent.id()).unwrap(),
            intent,
            orders,
            voided,
            consumed,
            balance: self.notes().map(|it| it.note.amount).sum::<u64>() - spent,
            own: false,
            writer: Writer::Current,
            denies_rows: false,
        })));
    }

    pub fn lose_all_after(&mut self, height: usize) {
        self.blocks.truncate(height);
        self.now_ms += 1000;
        self.restored_ms = self.now_ms;
    }

    pub fn changes_after(&self, height: usize) -> Vec<Change> {
        let progress = Progress {
            cursor: self.notes().count() as u64,
            old_cursor: u64::MAX,
            restored_ms: self.restored_ms,
            ..Progress::default()
        };
        [&self.blocks[height..], &[Change::Progress(progress)]].concat()
    }
}
