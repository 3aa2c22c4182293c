//! Trades signatures of each applied block, and releases the block with its proof.
//!
//! Each replica asks every other for attestations from its own first unproved block, so
//! nothing is lost in a crash: a block that is replayed is signed and asked for again. A replica that
//! gets stuck all the same is sent what it lacks by those that probe it. The leader reaches every
//! replica that has a block, so it can gather the proof and pass it on.
//!
//! No header covers the reservations, so their digest goes beside each attestation. One with another
//! digest does not count, and a replica stops if a majority has another.
//!
//! Peers that start from later checkpoints cannot sign a replayed block again. If their archives
//! lack it too, it can have no proof, and is passed over. It is then a gap, as if this replica had
//! installed one of those checkpoints, and the next proof vouches for the state.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use tally_archive::Archive;
use tally_consensus::ReplicaSet;
use tally_protocol::{
    Attestation, Charter, Hash, Namespace, SignedHeader, SigningKey, decode, encode,
};
use tally_timing::HICCUP;
use tally_watch::{Block, Contents};

use super::{AppliedBlock, AttestedBlock, Output, Replica, paced_from};
use crate::{
    rules::{Dissent, Quorum},
    wire::{Attested, ProgressRequest, ProgressResponse},
};

/// Bounds what is read from disk for a peer that then installs a checkpoint instead.
pub const ATTESTATIONS_PER_STREAM: u64 = 256;
/// The pause before a stream that brought no block nearer is opened again.
pub const REOPEN_ATTESTATIONS_AFTER: Duration = HICCUP.checked_div(2).unwrap();
/// A peer's attestation is taken this many blocks before the ledger signs that block itself.
pub const EARLY_BLOCKS: u64 = 8;
/// Own attestations kept in memory. Older blocks are in the archive, with their whole proofs.
const REMEMBERED: usize = 256;

/// Checked signatures of one header.
#[derive(Clone, Debug)]
pub struct Attestations {
    pub height: u64,
    hash: Hash,
    /// Their digest, if the sender knows it.
    reservations: Option<Hash>,
    all: Vec<Attestation>,
}

impl Attestations {
    pub fn check(charter: &Charter, message: &Attested) -> Result<Self> {
        let (height, hash) = (message.height, decode("header hash", &message.header_hash)?);
        let all: Vec<Attestation> = decode("attestations", &message.attestations)?;
        ensure!(
            all.len() <= tally_protocol::MAX_REPLICAS
                && all.iter().all(|one| one.attests(charter, &hash)),
            "an attestation of block {height} does not hold"
        );
        let digest = Some(&message.reservations).filter(|it| !it.is_empty());
        let reservations = digest.map(|it| decode("digest", it)).transpose()?;
        Ok(Self {
            height,
            hash,
            reservations,
            all,
        })
    }

    /// An old block's whole proof.
    pub fn archived(archive: &Archive, height: u64) -> Option<Self> {
        let signed = archive.read(height, |it| Ok(it.signed().clone())).ok()?;
        let (hash, all) = (signed.header.hash(), signed.attestations);
        Some(Self {
            height,
            hash,
            reservations: None,
            all,
        })
    }

    /// `tip` is the sender's [`Replica::attested`].
    pub fn to_message(&self, tip: u64) -> Attested {
        Attested {
            height: self.height,
            header_hash: encode(&self.hash).into(),
            attestations: encode(&self.all).into(),
            reservations: self.reservations.iter().flat_map(|it| it.0).collect(),
            tip,
        }
    }
}

pub struct Attesting {
    /// Of the blocks that were applied last.
    own: BTreeMap<u64, Signed>,
    /// The last of them, or an installed checkpoint's height.
    signed: u64,
    /// Peers' attestations that `quorum` has yet to be given, by height and signer.
    early: BTreeMap<(u64, u8), (Hash, Option<Hash>, Attestation)>,
    quorum: Quorum<(AppliedBlock, Contents)>,
    /// Each peer's unproved blocks by its last answer, and whether the one before began there too.
    unproved: BTreeMap<u32, (Range<u64>, bool)>,
    /// An unproved block, and the peers that have gone past it and kept no attestation.
    lacking: (u64, ReplicaSet),
    /// The last block that was passed over.
    pub passed_over: u64,
}

struct Signed {
    hash: Hash,
    reservations: Hash,
    own: Attestation,
    /// Empty until the block has one.
    proof: Vec<Attestation>,
}

impl Signed {
    fn attested_by(&self, height: u64, all: Vec<Attestation>) -> Attestations {
        Attestations {
            height,
            hash: self.hash,
            reservations: Some(self.reservations),
            all,
        }
    }
}

/// What replicas must agree on after a block.
fn outcome(header: Hash, reservations: Hash) -> Hash {
    Namespace::Reservations.hash(&(header, reservations))
}

impl Attesting {
    pub fn new(majority: usize, height: u64) -> Self {
        Self {
            own: BTreeMap::new(),
            signed: height,
            early: BTreeMap::new(),
            quorum: Quorum::new(majority, height),
            unproved: BTreeMap::new(),
            lacking: Default::default(),
            passed_over: 0,
        }
    }

    pub fn jump_to(&mut self, majority: usize, height: u64) {
        (self.quorum, self.signed) = (Quorum::new(majority, height), height);
    }
}

impl Replica {
    /// Peers can have the signature from now on, while the block's summary is made.
    pub fn handle_signed(&mut self, block: &AppliedBlock, own: Attestation) {
        let attesting = &mut self.attesting;
        attesting.signed = block.view.height();
        let (hash, proof) = (block.view.header_hash(), Vec::new());
        let reservations = block.view.reservations().digest();
        (attesting.own).insert(
            attesting.signed,
            Signed {
                hash,
                reservations,
                own,
                proof,
            },
        );
        if attesting.own.len() > REMEMBERED {
            attesting.own.pop_first();
        }
    }

    pub fn handle_applied(&mut self, now: Duration, block: AppliedBlock, summary: Contents) {
        self.follow_members(now, &block.view);
        let (header, from) = (block.view.header().clone(), paced_from(&block.view));
        let Signed {
            hash,
            reservations,
            own,
            ..
        } = self.attesting.own[&header.height];
        if self.serves(now) {
            (self.health.slowness).handle_judged(now - block.closed.seen_at);
        }
        self.follow_reservations(now, &block.view);
        if block.has_amendment() {
            self.follow_register(&block.view);
        }
        (self.timeline).handle_block(block.closed.seen_at, header, from);
        (self.lead).handle_applied(block.closed.position.term, &mut self.timeline);
        (self.attesting.quorum).handle_applied(outcome(hash, reservations), own, (block, summary));
        self.release_blocks(now);
    }

    /// Those of a block more than [`EARLY_BLOCKS`] past [`Self::signed`] are dropped.
    pub fn handle_attestations(&mut self, now: Duration, peers: Attestations) {
        if peers.all.len() > 1 {
            // It is a whole proof, so some replica has shown the block.
            self.handle_proved(now, peers.height);
        }
        if peers.height <= self.signed() + EARLY_BLOCKS {
            let keyed = |one: Attestation| {
                (
                    (peers.height, one.replica),
                    (peers.hash, peers.reservations, one),
                )
            };
            (self.attesting.early).extend(peers.all.into_iter().map(keyed));
            self.release_blocks(now);
        }
    }

    /// `peer` has gone past block `height`, and has no attestation of it.
    pub fn handle_lacking(&mut self, now: Duration, peer: u32, height: u64) {
        if height != self.attested() + 1 {
            return;
        }
        let attesting = &mut self.attesting;
        if attesting.lacking.0 != height {
            attesting.lacking = (height, ReplicaSet::default());
        }
        attesting.lacking.1 = attesting.lacking.1 | ReplicaSet::from_iter([peer]);
        let could_sign = self.counted - attesting.lacking.1;
        if !self.counted.has_majority_in(could_sign) && attesting.quorum.pass_over() {
            if attesting.passed_over + 1 != height {
                tracing::warn!(height, "passing over blocks whose proofs no peer has kept");
            }
            attesting.passed_over = height;
            self.outputs.push_back(Output::PassedOver);
            self.release_blocks(now);
        }
    }

    /// This replica's attestation of a recent block.
    pub fn own_attestation(&self, height: u64) -> Option<Attestations> {
        let signed = self.attesting.own.get(&height)?;
        Some(signed.attested_by(height, vec![signed.own]))
    }

    /// The replica's key is now this one. Blocks that await their proofs may have ended the last.
    pub fn handle_signer(&mut self, now: Duration, number: u8, key: &SigningKey) {
        let (unproved, attesting) = (self.attested() + 1.., &mut self.attesting);
        for (height, signed) in attesting.own.range_mut(unproved) {
            if signed.own.replica != number {
                signed.own = Attestation::new(number, key, &signed.hash);
                (attesting.early).insert((*height, number), (signed.hash, None, signed.own));
            }
        }
        self.release_blocks(now);
    }

    /// What to send for an [`Output::Probe`]. The peer takes each part as it does a stream's.
    pub fn probe(&self, peer: u32) -> ProgressRequest {
        let stuck = self.attesting.unproved.get(&peer).filter(|it| it.1);
        let blocks = stuck
            .into_iter()
            .flat_map(|it| self.attesting.own.range(it.0.clone()));
        let message = |(&height, signed): (&u64, &Signed)| {
            let own = Some(signed.own).filter(|own| !signed.proof.contains(own));
            let all = signed.proof.iter().copied().chain(own).collect();
            signed.attested_by(height, all).to_message(self.attested())
        };
        ProgressRequest {
            padding: Default::default(),
            missed: blocks.map(message).collect(),
        }
    }

    pub(super) fn handle_peers_blocks(
        &mut self,
        now: Duration,
        peer: u32,
        answer: &ProgressResponse,
    ) {
        let (first, known) = (answer.attested + 1, &mut self.attesting.unproved);
        let count = answer
            .applied
            .saturating_sub(answer.attested)
            .min(EARLY_BLOCKS);
        let was_waiting = |(last, _): &(Range<u64>, _)| last.start == first && !last.is_empty();
        let is_stuck = known.get(&peer).is_some_and(was_waiting);
        known.insert(peer, (first..first + count, is_stuck));
        self.handle_proved(now, answer.attested);
        self.release_blocks(now);
    }

    /// The last block that this process has signed or installed.
    pub fn signed(&self) -> u64 {
        self.attesting.signed
    }

    /// The last block for which this replica holds a proof, or has given up on one.
    pub fn attested(&self) -> u64 {
        self.attesting.quorum.attested()
    }

    pub(super) fn release_blocks(&mut self, now: Duration) {
        self.attesting.quorum.majority = self.keyring.majority();
        while let Some(first) = self.attesting.early.first_entry()
            && first.key().0 <= self.timeline.height()
        {
            let ((height, _), (hash, theirs, one)) = first.remove_entry();
            let own = self.attesting.own.get(&height).map(|it| it.reservations);
            let theirs = outcome(hash, theirs.or(own).unwrap_or(Hash::ZERO));
            if let Some(dissent) = self
                .attesting
                .quorum
                .handle_attestation(height, theirs, one)
            {
                self.report(&dissent);
            }
        }
        let newest = self.keyring.keys();
        let (counted, proved) = (self.counted, self.health.permit.proved);
        let prove = |(block, _): &(AppliedBlock, _), all: &[Attestation]| {
            let (view, first) = (&block.view, block.view.genesis().first_charter());
            let in_force = view.charter().map_or(&first, |it| it);
            // Fewer may make a proof once replicas were added. Freshness needs a majority all the same.
            let members = in_force.replicas.iter().chain(&newest.replicas);
            let signers = members.filter(|it| all.iter().any(|one| one.replica == it.key));
            let is_known = counted.has_majority_in(signers.map(|it| it.index).collect());
            let may_show = is_known || view.height() <= proved || view.charter().is_none();
            may_show.then(|| newest.quorum(in_force, view.height(), all))?
        };
        while let Some(((block, summary), attestations)) =
            self.attesting.quorum.poll_attested(prove)
        {
            self.handle_proved(now, block.view.height());
            if let Some(signed) = self.attesting.own.get_mut(&block.view.height()) {
                signed.proof.clone_from(&attestations);
            }
            let (header, leader) = (block.applied.header.clone(), self.log.leader);
            let signed = SignedHeader {
                header,
                attestations,
            };
            let for_feeds = Block {
                height: block.view.height(),
                header: encode(&signed).into(),
                leader,
                contents: summary,
            };
            let attested = AttestedBlock { block, signed };
            (self.outputs).push_back(Output::Attested(attested.into(), for_feeds.into()));
        }
    }

    fn report(&mut self, dissent: &Dissent) {
        let (replicas, height) = (&dissent.replicas, dissent.height);
        let what = format!(
            "replicas {replicas:?} attested another header for block {height}, or other reservations"
        );
        if !dissent.is_majority {
            return self.raise_alarm(what);
        }
        self.diverge(&what);
    }

    /// The archive's block `height` is not the parent of its next.
    pub fn handle_lost_block(&mut self, height: u64) {
        self.diverge(&format!("block {height} in its archive is of a lost chain"));
    }

    fn diverge(&mut self, what: &str) {
        self.raise_alarm(format!(
            "{what}, so this replica has stopped serving: empty its data"
        ));
        self.health.permit.has_diverged = true;
        self.outputs.push_back(Output::Diverged);
    }
}
