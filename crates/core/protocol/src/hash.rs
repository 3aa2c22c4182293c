//! SHA-256, with a namespace for every use.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::ids::byte_string;
#[cfg(target_arch = "x86_64")]
use crate::wide_hash::{hash_most, hash_most_pairs};

byte_string!(Hash, 32);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);
}

/// Every purpose that the protocol hashes for. A signature is always over one of these hashes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Namespace {
    Network,
    Genesis,
    AccountId,
    AccountState,
    Note,
    Nullifier,
    Change,
    /// A version 1 intent.
    Statement,
    Credential,
    Work,
    Proof,
    Rulebook,
    Batch,
    Directive,
    Entries,
    Header,
    AccountLeaf,
    SpentLeaf,
    EraLeaf,
    Ticket,
    WalletKey,
    Intent,
    Transaction,
    Mailbox,
    SealingSeed,
    Pass,
    Amendment,
    Policy,
    Rules,
    Approval,
    Refund,
    RecordSeed,
    Derived,
    Tier,
    RuledState,
    Veto,
    Orders,
    Reservations,
}

impl Namespace {
    /// Each ends in a newline, so none is a prefix of another.
    pub const fn prefix(self) -> &'static [u8] {
        match self {
            Self::Network => b"tally1 network\n",
            Self::Genesis => b"tally1 genesis\n",
            Self::AccountId => b"tally1 account id\n",
            Self::AccountState => b"tally1 account state\n",
            Self::Note => b"tally1 note\n",
            Self::Nullifier => b"tally1 nullifier\n",
            Self::Change => b"tally1 change\n",
            Self::Statement => b"tally1 statement\n",
            Self::Credential => b"tally1 credential\n",
            Self::Work => b"tally1 work\n",
            Self::Proof => b"tally1 proof\n",
            Self::Rulebook => b"tally1 rulebook\n",
            Self::Batch => b"tally1 batch\n",
            Self::Directive => b"tally1 directive\n",
            Self::Entries => b"tally1 entries\n",
            Self::Header => b"tally1 header\n",
            Self::AccountLeaf => b"tally1 account leaf\n",
            Self::SpentLeaf => b"tally1 spent\n",
            Self::EraLeaf => b"tally1 era\n",
            Self::Ticket => b"tally1 ticket\n",
            Self::WalletKey => b"tally1 wallet key\n",
            Self::Intent => b"tally1 intent\n",
            Self::Transaction => b"tally1 transaction\n",
            Self::Mailbox => b"tally1 mailbox\n",
            Self::SealingSeed => b"tally1 sealing seed\n",
            Self::Pass => b"tally1 pass\n",
            Self::Amendment => b"tally1 amendment\n",
            Self::Policy => b"tally1 policy\n",
            Self::Rules => b"tally1 rules\n",
            Self::Approval => b"tally1 approval\n",
            Self::Refund => b"tally1 refund\n",
            Self::RecordSeed => b"tally1 record seed\n",
            Self::Tier => b"tally1 tier\n",
            Self::Veto => b"tally1 veto\n",
            Self::RuledState => b"tally1 ruled state\n",
            Self::Orders => b"tally1 orders\n",
            Self::Reservations => b"tally1 reservations\n",
            Self::Derived => b"tally1 derived\n",
        }
    }

    pub fn hasher(self) -> Hasher {
        Hasher(Sha256::new_with_prefix(self.prefix()))
    }

    /// The hash of this namespace's prefix and the value's Borsh bytes.
    pub fn hash(self, value: &impl BorshSerialize) -> Hash {
        let mut hasher = self.hasher();
        hasher.value(value);
        hasher.finish()
    }

    /// The hash of this namespace's prefix and each value's bytes.
    pub fn hash_each<T, const N: usize>(
        self,
        values: &[T],
        bytes: impl Fn(&T) -> [u8; N],
        hashes: &mut [Hash],
    ) {
        let prefix = self.prefix();
        let done = hash_most(blocks_for(prefix.len() + N), hashes, |index, message| {
            join(prefix, &bytes(&values[index]), message)
        });
        for (value, hash) in values.iter().zip(hashes).skip(done) {
            *hash = self.hash(&bytes(value));
        }
    }

    /// The hash of this namespace's prefix, `start` and each of `rests`, with no lengths.
    pub(crate) fn hash_all(self, start: &[u8], rests: &[&[u8]]) -> Vec<Hash> {
        let start = [self.prefix(), start].concat();
        let blocks = rests
            .iter()
            .map(|rest| blocks_for(start.len() + rest.len()));
        let mut order: Vec<(usize, usize)> = blocks.zip(0..).collect();
        order.sort_unstable();
        let mut hashes = vec![Hash::ZERO; rests.len()];
        for alike in order.chunk_by(|a, b| a.0 == b.0) {
            let mut wide = vec![Hash::ZERO; alike.len()];
            let done = hash_most(alike[0].0, &mut wide, |index, message| {
                join(&start, rests[alike[index].1], message)
            });
            for (index, &(_, at)) in alike.iter().enumerate() {
                let alone = || Hasher(Sha256::new_with_prefix(&start).chain_update(rests[at]));
                hashes[at] = if index < done {
                    wide[index]
                } else {
                    alone().finish()
                };
            }
        }
        hashes
    }
}

/// How many of SHA-256's blocks a message takes with its padding.
fn blocks_for(length: usize) -> usize {
    (length + 9).div_ceil(64)
}

#[inline(always)]
fn join(start: &[u8], rest: &[u8], message: &mut [u8]) -> usize {
    message[..start.len()].copy_from_slice(start);
    message[start.len()..][..rest.len()].copy_from_slice(rest);
    start.len() + rest.len()
}

pub struct Hasher(Sha256);

impl Hasher {
    /// Adds bytes as they are, with no length.
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn value(&mut self, value: &impl BorshSerialize) {
        value
            .serialize(self)
            .expect("no value here has 2^32 elements");
    }

    pub fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl std::io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.bytes(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// An inner node of any tree. It needs no namespace: no leaf is the hash of exactly 64 bytes.
pub fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    let mut parent = [Hash::ZERO];
    hash_pairs(&[*left, *right], &mut parent);
    parent[0]
}

/// Hashes neighbours in bulk: `parents[i]` covers `children[2i]` and `children[2i + 1]`.
pub fn hash_pairs(children: &[Hash], parents: &mut [Hash]) {
    // The library checks no bounds.
    assert_eq!(children.len(), 2 * parents.len());
    let pairs: &[[u8; 64]] = bytemuck::cast_slice(children);
    let done = hash_most_pairs(pairs, parents);
    hash_rest(&children[2 * done..], &mut parents[done..]);
}

#[cfg(not(feature = "hashtree"))]
fn hash_rest(children: &[Hash], parents: &mut [Hash]) {
    for (pair, parent) in bytemuck::cast_slice::<_, [u8; 64]>(children)
        .iter()
        .zip(parents)
    {
        *parent = Hash(Sha256::digest(pair).into());
    }
}

#[cfg(feature = "hashtree")]
fn hash_rest(children: &[Hash], parents: &mut [Hash]) {
    static CHOOSE_INSTRUCTIONS: std::sync::Once = std::sync::Once::new();
    CHOOSE_INSTRUCTIONS.call_once(|| _ = hashtree_rs::init());
    let count = parents.len();
    if count > 0 {
        hashtree_rs::hash(
            bytemuck::cast_slice_mut(parents),
            bytemuck::cast_slice(children),
            count,
        );
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn hash_most(_: usize, _: &mut [Hash], _: impl Fn(usize, &mut [u8]) -> usize) -> usize {
    0
}

#[cfg(not(target_arch = "x86_64"))]
fn hash_most_pairs(_: &[[u8; 64]], _: &mut [Hash]) -> usize {
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_of_mixed_lengths_keep_their_order() {
        let bytes: Vec<u8> = (0..=255).cycle().take(1000).collect();
        for count in [0, 1, 9, 60, 400] {
            let rests: Vec<_> = (0..count).map(|at| &bytes[at..][..at * 37 % 300]).collect();
            let alone = |rest: &&[u8]| {
                Hash(Sha256::digest([Namespace::Work.prefix(), b"start", rest].concat()).into())
            };
            assert!(
                rests
                    .iter()
                    .map(alone)
                    .eq(Namespace::Work.hash_all(b"start", &rests))
            );
        }
    }

    #[test]
    fn hashing_many_at_once_gives_what_the_library_gives_for_each() {
        fn check<const N: usize>(values: &[Hash]) {
            let bytes = |value: &Hash| std::array::from_fn::<u8, N, _>(|at| value.0[at % 31]);
            let mut hashes = values.to_vec();
            Namespace::Work.hash_each(values, bytes, &mut hashes);
            let expected = values.iter().map(|it| Namespace::Work.hash(&bytes(it)));
            assert!(expected.eq(hashes), "{N} bytes");
        }
        for count in 0..70_u32 {
            let values: Vec<_> = (0..2 * count)
                .map(|at| Namespace::Work.hash(&(count, at)))
                .collect();
            // With the prefix: the longest message of one block, the shortest of two, and the longest.
            check::<43>(&values);
            check::<44>(&values);
            check::<107>(&values);
            let mut parents = vec![Hash::ZERO; count as usize];
            hash_pairs(&values, &mut parents);
            let pairs = values.chunks(2).map(bytemuck::cast_slice::<_, u8>);
            assert!(
                pairs
                    .map(|pair| Hash(Sha256::digest(pair).into()))
                    .eq(parents)
            );
        }
    }
}
