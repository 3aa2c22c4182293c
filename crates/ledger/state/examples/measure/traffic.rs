//! Valid blocks of synthetic transactions.

use rand::prelude::*;
use rayon::prelude::*;
use tally_ledger::View;
use tally_protocol::testing::{key, opening_fields};
use tally_protocol::{
    AccountId, Batch, Entry, FundedAccount, Hash, IntentFields, Nullifier, Output, Reference, Tag,
    Transaction,
};

const INTENTS_PER_BATCH: usize = 16;

pub struct Traffic {
    nonces: Vec<u32>,
    rng: StdRng,
}

#[derive(Clone, Copy)]
pub struct Shape {
    pub transactions: usize,
    /// Notes that each transaction consumes, and as many that it makes.
    pub notes: usize,
    /// The share of consumed notes that come from any era but the last two, and not from the newest.
    pub old_share: f64,
    /// Keeps a block's nullifiers to a sixteenth of the keys, by turns, which fills a tree sooner.
    pub is_narrow: bool,
}

pub fn account(index: usize) -> AccountId {
    AccountId(SmallRng::seed_from_u64(index as u64).random())
}

fn commitment(nonce: u32) -> Hash {
    Hash([nonce as u8; 32])
}

pub fn funded(accounts: usize) -> Vec<FundedAccount> {
    let row = |index| FundedAccount {
        account: account(index),
        commitment: commitment(0),
    };
    (0..accounts).into_par_iter().map(row).collect()
}

impl Traffic {
    /// The first `accounts` pay, and their ids are spread among the others'.
    pub fn new(view: &View, accounts: usize) -> Self {
        let nonce = |index| {
            view.account(&account(index))
                .map_or(0, |leaf| leaf.nonce as u32)
        };
        Self {
            nonces: (0..accounts).into_par_iter().map(nonce).collect(),
            rng: StdRng::seed_from_u64(view.height()),
        }
    }

    pub fn block(&mut self, view: &View, shape: Shape) -> Vec<Entry> {
        let payers: Vec<(usize, u32, u64)> = (0..shape.transactions)
            .map(|_| {
                let payer = self.rng.random_range(0..self.nonces.len());
                self.nonces[payer] += 1;
                (payer, self.nonces[payer], self.rng.random())
            })
            .collect();
        let (network, signer) = (view.genesis().network(), key(20).public());
        let newest_era = view.genesis().era_of(view.header().next_position());
        let reference = Reference::of(view.header());
        let template = opening_fields(account(0));
        // With one note each way, this makes an intent of the real size, 457 bytes.
        let sealed_bytes = if shape.notes == 1 { 110 } else { 0 };
        let intent = |&(payer, nonce, seed): &(usize, u32, u64)| {
            let mut rng = SmallRng::seed_from_u64(seed);
            let nullifier = |_| {
                let old = rng.random_bool(shape.old_share);
                let era = if old {
                    rng.random_range(0..=newest_era.saturating_sub(2))
                } else {
                    newest_era
                };
                let mut digest = Hash(rng.random());
                if shape.is_narrow {
                    digest.0[0] = (view.height() as u8) << 4 | digest.0[0] & 15;
                }
                Nullifier { era, digest }
            };
            let note = Output {
                commitment: Hash([7; 32]),
                tag: Tag([0; 8]),
                sealed: vec![0; sealed_bytes],
            };
            let fields = IntentFields {
                account: account(payer),
                nonce: nonce.into(),
                old_commitment: commitment(nonce - 1),
                new_commitment: commitment(nonce),
                nullifiers: (0..shape.notes).map(nullifier).collect(),
                outputs: vec![note; shape.notes],
                record: vec![0; 147],
                ..template.clone()
            };
            fields
                .encode(&network)
                .expect("the intent is within the limits")
        };
        let batch = |payers: &[_]| {
            let made = payers.iter().map(|payer| Transaction {
                intent: intent(payer),
                reference,
            });
            let made: Vec<_> = made.collect();
            let proved = made.iter().map(|one| (one, &signer));
            let bytes = Batch::encode(&network, &signer, proved, |_| Vec::new());
            Entry::decode(&network, bytes.expect("it fits")).expect("it was just encoded")
        };
        let per_batch = INTENTS_PER_BATCH * if shape.notes == 1 { 16 } else { 1 };
        payers.par_chunks(per_batch).map(batch).collect()
    }
}
