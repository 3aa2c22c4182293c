//! Intents of the sizes that real wallets make.

use anyhow::Result;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use tally_protocol::{
    AccountId, CheckedHeader, Genesis, Hash, IntentFields, Nullifier, Output, Supply, Tag,
};
use tally_wallet_machine::TYPICAL_RECORD_BYTES;

use super::accounts::SeededAccounts;

/// Notes in and out, equally likely: one of each on average.
const SHAPES: [(usize, usize); 4] = [(0, 1), (1, 0), (1, 1), (2, 2)];
/// A note with no memo: the encapsulated key, 30 bytes of note and the cipher's tag.
pub(crate) const SEALED_NOTE_BYTES: usize = 32 + 30 + 16;
/// A consumed note is one of this many newest, so that more than one era is busy at a boundary.
const CLAIM_REACH: u64 = 1 << 20;

/// A wallet's default patience.
const DEADLINE_MS: u64 = 120_000;
/// With its rival that makes 100 transactions, of which one must lose.
const TRANSACTIONS_A_CONFLICT: usize = 99;

/// What two transactions both want.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Conflict {
    Nonce,
    Note,
}

#[derive(Clone, Copy)]
pub(crate) struct Account {
    pub id: AccountId,
    pub commitment: Hash,
    pub nonce: u64,
}

pub(crate) struct Traffic {
    rng: SmallRng,
    recipients: Zipf<f64>,
    /// Spreads recipients' ranks over all tags.
    tag_multiplier: u64,
    late_percent: u32,
}

impl Traffic {
    pub fn new(accounts: &SeededAccounts, sender: u64, late_percent: u32) -> Result<Self> {
        let mut seed = [0; 32];
        let mut words = SmallRng::seed_from_u64(accounts.seed);
        let tag_multiplier = words.random::<u64>() | 1;
        (0..=sender).for_each(|_| words.fill(&mut seed));
        Ok(Self {
            rng: SmallRng::from_seed(seed),
            recipients: Zipf::new(accounts.count as f64, 1.0)?,
            tag_multiplier,
            late_percent,
        })
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.rng.random_range(..bound)
    }

    pub fn next(
        &mut self,
        genesis: &Genesis,
        account: &Account,
        reference: &CheckedHeader,
    ) -> IntentFields {
        let (inputs, outputs) = SHAPES[self.below(SHAPES.len())];
        IntentFields {
            account: account.id,
            nonce: account.nonce + 1,
            old_commitment: account.commitment,
            new_commitment: self.hash(),
            deadline: reference.clock_ms + DEADLINE_MS,
            supply: Supply::Unchanged,
            nullifiers: (0..inputs)
                .map(|_| self.nullifier(genesis, reference))
                .collect(),
            outputs: (0..outputs).map(|_| self.output()).collect(),
            record: self.bytes(TYPICAL_RECORD_BYTES),
        }
    }

    /// Whether the next transaction has a rival, and over what.
    pub fn conflict(&mut self) -> Option<Conflict> {
        match self.below(2 * TRANSACTIONS_A_CONFLICT) {
            0 => Some(Conflict::Nonce),
            1 => Some(Conflict::Note),
            _ => None,
        }
    }

    pub fn nullifier(&mut self, genesis: &Genesis, reference: &CheckedHeader) -> Nullifier {
        let made = reference.next_position();
        let old = made.saturating_sub(2 * genesis.parameters().era_size);
        let position = match old > 0 && self.rng.random_ratio(self.late_percent, 100) {
            true => self.rng.random_range(..old),
            false => made.saturating_sub(self.rng.random_range(..CLAIM_REACH)),
        };
        Nullifier {
            era: genesis.era_of(position),
            digest: self.hash(),
        }
    }

    fn output(&mut self) -> Output {
        let rank = self.rng.sample(self.recipients) as u64;
        let tag = Tag(rank.wrapping_mul(self.tag_multiplier).to_be_bytes());
        Output {
            commitment: self.hash(),
            tag,
            sealed: self.bytes(SEALED_NOTE_BYTES),
        }
    }

    fn hash(&mut self) -> Hash {
        let mut hash = Hash::ZERO;
        self.rng.fill(&mut hash.0);
        hash
    }

    fn bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use tally_kernel::{Address, Note};
    use tally_protocol::SealingKey;

    use super::*;

    #[test]
    fn sealed_bytes_have_the_length_of_a_real_note() {
        let account = AccountId([1; 32]);
        let to = Address {
            network: [0; 4],
            account,
            sealing_key: SealingKey::from_secret(&[2; 32]),
            tag: Tag([3; 8]),
        };
        let note = Note {
            recipient: account,
            amount: 5,
            serial: [4; 16],
            memo: String::new(),
            return_address: None,
            condition: tally_kernel::Condition::Final,
        };
        assert_eq!(note.seal(&to).unwrap().sealed.len(), SEALED_NOTE_BYTES);
    }
}
