//! Collects attestations until each applied block has a majority's.

use std::collections::VecDeque;

use tally_protocol::{Attestation, Hash, Quorum as Proof};

/// After replicas are added, a block waits for this many more for a proof by the first ones, which
/// is the only kind that a wallet accepts if it knows nothing but genesis.
const BLOCKS_FOR_BEST: usize = 1;

/// Holds applied blocks, each with a `T`, and releases them in order with their block proofs.
#[derive(Debug)]
pub struct Quorum<T> {
    /// Of the present replicas.
    pub majority: usize,
    /// The height of the last block released.
    attested: u64,
    waiting: VecDeque<Waiting<T>>,
}

#[derive(Debug)]
struct Waiting<T> {
    hash: Hash,
    agreeing: Vec<Attestation>,
    /// Replicas that attested another header, with its hash.
    dissenting: Vec<(u8, Hash)>,
    block: T,
}

/// Replicas attested another header than this one's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dissent {
    pub height: u64,
    pub replicas: Vec<u8>,
    /// They agree with each other and are a majority, so it is this replica that is wrong.
    pub is_majority: bool,
}

impl<T> Quorum<T> {
    pub fn new(majority: usize, attested: u64) -> Self {
        Self {
            majority,
            attested,
            waiting: VecDeque::new(),
        }
    }

    pub fn attested(&self) -> u64 {
        self.attested
    }

    /// Takes the next block, with this replica's own attestation of it.
    pub fn handle_applied(&mut self, hash: Hash, own: Attestation, block: T) {
        self.waiting.push_back(Waiting {
            hash,
            agreeing: vec![own],
            dissenting: Vec::new(),
            block,
        });
    }

    /// Takes a checked attestation of `hash`. One for a block that is not waiting is ignored.
    pub fn handle_attestation(
        &mut self,
        height: u64,
        hash: Hash,
        attestation: Attestation,
    ) -> Option<Dissent> {
        let at = height.checked_sub(self.attested + 1)?;
        let waiting = self.waiting.get_mut(usize::try_from(at).ok()?)?;
        let replica = attestation.replica;
        if hash == waiting.hash {
            let agreeing = &mut waiting.agreeing;
            if let Err(at) = agreeing.binary_search_by_key(&replica, |known| known.replica) {
                agreeing.insert(at, attestation);
            }
            return None;
        }
        if waiting.dissenting.iter().any(|(by, _)| *by == replica) {
            return None;
        }
        waiting.dissenting.push((replica, hash));
        let alike = waiting
            .dissenting
            .iter()
            .filter(|(_, other)| *other == hash);
        let replicas: Vec<_> = alike.map(|(by, _)| *by).collect();
        Some(Dissent {
            height,
            is_majority: replicas.len() >= self.majority,
            replicas,
        })
    }

    /// Drops the next block with no proof, if it has been applied.
    pub fn pass_over(&mut self) -> bool {
        let is_applied = self.waiting.pop_front().is_some();
        self.attested += u64::from(is_applied);
        is_applied
    }

    /// The next block, once `prove` finds a proof among its attestations.
    pub fn poll_attested(
        &mut self,
        prove: impl Fn(&T, &[Attestation]) -> Option<Proof>,
    ) -> Option<(T, Vec<Attestation>)> {
        let next = self.waiting.front()?;
        let is_overdue = self.waiting.len() > BLOCKS_FOR_BEST;
        let proof = prove(&next.block, &next.agreeing).filter(|it| it.is_best || is_overdue)?;
        self.attested += 1;
        Some((self.waiting.pop_front()?.block, proof.attestations))
    }
}
