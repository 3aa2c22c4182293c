//! Made-up blocks, in which one account spends as many notes as it makes.

use std::{ops::Range, sync::mpsc, thread};

use anyhow::{Result, ensure};
use rand::prelude::*;
use rayon::prelude::*;
use tally_ledger::Ledger;
use tally_protocol::{
    AccountId, Batch, Close, EMPTY_COMMITMENT, Entry, Hash, Header, IntentFields, MAX_NOTES,
    Nullifier, Output, PublicKey, Reference, Supply, Tag, Transaction,
};

/// Few enough that all can refer to the block before the era.
const BLOCKS_PER_ERA: u64 = 16;

/// Made-up blocks all carry the date of genesis.
pub fn close_after(parent: &Header) -> Close {
    Close {
        time_ms: parent.time_ms,
        pace: None,
    }
}

#[derive(Default)]
pub struct Filler {
    nonce: u64,
}

impl Filler {
    /// The ledger must be at the start of an era.
    ///
    /// Each block draws its nullifiers from its own slice of the keys. The tree comes out as it
    /// would from any order, and each part of it is built only once.
    pub fn fill_era(&mut self, ledger: &mut Ledger, notes: u64) -> Result<Vec<Header>> {
        let reference = ledger.view().header().clone();
        let era = ledger.view().genesis().era_of(reference.next_position());
        let close = close_after(&reference);
        thread::scope(|scope| {
            let (made, blocks) = mpsc::sync_channel(1);
            scope.spawn(move || {
                let width = u64::MAX / BLOCKS_PER_ERA;
                (0..BLOCKS_PER_ERA).try_for_each(|slice| {
                    let keys = slice * width..(slice + 1) * width;
                    let notes = (notes + slice) / BLOCKS_PER_ERA;
                    made.send(self.block(&reference, era, keys, notes as usize))
                })
            });
            let apply = |entries: Result<Vec<Entry>>| {
                let applied = ledger.apply(&entries?, &close)?;
                let is_accepted = applied.verdicts.iter().flatten().all(Result::is_ok);
                ensure!(is_accepted, "the ledger rejected a made-up transaction");
                Ok(applied.header)
            };
            blocks.into_iter().map(apply).collect()
        })
    }

    fn block(
        &mut self,
        reference: &Header,
        era: u32,
        keys: Range<u64>,
        notes: usize,
    ) -> Result<Vec<Entry>> {
        let (network, first_nonce) = (&reference.network, self.nonce + 1);
        let transactions = notes.div_ceil(MAX_NOTES);
        self.nonce += transactions as u64;
        let entry = |index: usize| {
            let (count, mut rng) = (
                MAX_NOTES.min(notes - index * MAX_NOTES),
                rand::make_rng::<SmallRng>(),
            );
            let nullifier = |_| {
                let mut digest = Hash(rng.random());
                digest.0[..8].copy_from_slice(&rng.random_range(keys.clone()).to_be_bytes());
                Nullifier { era, digest }
            };
            let note = Output {
                commitment: Hash::ZERO,
                tag: Tag([0; 8]),
                sealed: Vec::new(),
            };
            let fields = IntentFields {
                account: AccountId([0; 32]),
                nonce: first_nonce + index as u64,
                old_commitment: EMPTY_COMMITMENT,
                new_commitment: EMPTY_COMMITMENT,
                deadline: u64::MAX,
                supply: Supply::Unchanged,
                nullifiers: (0..count).map(nullifier).collect(),
                outputs: vec![note; count],
                record: Vec::new(),
            };
            let transaction = Transaction {
                intent: fields.encode(network)?,
                reference: Reference::of(reference),
            };
            let nobody = PublicKey([0; 32]);
            let unproved = [(&transaction, &nobody)].into_iter();
            let batch = Batch::encode(network, &nobody, unproved, |_| Vec::new())?;
            Ok(Entry::decode(network, batch)?)
        };
        (0..transactions).into_par_iter().map(entry).collect()
    }
}
