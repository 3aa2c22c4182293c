//! Collects attestations until each applied block has a majority's.

use std::collections::VecDeque;

use tally_protocol::{Attestation, Hash};

/// Holds applied blocks, each with a `T`, and releases them in order with their block proofs.
#[derive(Debug)]
pub struct Quorum<T> {
    majority: usize,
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

    /// The next block, once it has a majority's attestations, which come in rising order of replica.
    pub fn poll_attested(&mut self) -> Option<(T, Vec<Attestation>)> {
        let majority = self.majority;
        let mut next = (self.waiting).pop_front_if(|next| next.agreeing.len() >= majority)?;
        self.attested += 1;
        next.agreeing.truncate(majority);
        Some((next.block, next.agreeing))
    }
}
