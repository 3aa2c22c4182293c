//! A replica: the real ledger, archive, checkpoints and rules, joined as its tasks join them.

mod leading;
mod serving;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tally_archive::{Archive, Limits, NewBlock};
use tally_consensus::{Bodies, BodyWriter, Position};
use tally_ledger::{Checkpoint, Checkpoints, Ledger};
use tally_protocol::{
    Attestation, Block, CheckedHeader, Entry, Hash, JudgedEntry, SignedHeader, Tag, decode, encode,
};
use tally_replica::rules::{Clocks, Freshness, LOOK_EVERY, Quorum, Slowness, Timeline};
use tally_replica::{AppliedBlock, Feed, Tip, summarize};
use tally_timing::{HICCUP, SLOWEST_ANSWER};

pub use self::serving::{Heard, SILENCE};
use crate::log::{LEASE, Member};
use crate::network::{LinkId, Node};
use crate::oracle::Oracle;
use crate::setting::{Setting, Time};
use crate::world::World;

/// Blocks that may be applied and not yet attested.
const WINDOW: u64 = 8;
/// The most blocks whose attestations come with one answer to a probe.
const ATTESTED_AT_ONCE: u64 = 128;
/// In real time, for the archive's own thread.
const INDEXING_PATIENCE: Duration = Duration::from_secs(60);

pub struct Replica {
    index: usize,
    pub member: Member,
    pub ledger: Ledger,
    checkpoints: Checkpoints,
    /// Written, and not yet adopted.
    fresh: Option<Checkpoint>,
    pub archive: Archive,
    bodies: BodyWriter,
    /// Entries of the log that have been taken, and those of them that await their close.
    taken: usize,
    open: Vec<Entry>,
    /// It has applied all that it may have signed before its start.
    is_caught_up: bool,
    /// Of blocks that are not attested here yet, its own included.
    attestations: BTreeMap<u64, Vec<(Hash, Attestation)>>,
    /// Each block with the number of entries up to its close.
    quorum: Quorum<(AppliedBlock, usize)>,
    pub tip: Arc<Tip>,
    tip_taken: usize,
    /// The highest block for which it or a peer holds a proof.
    proved: u64,
    timeline: Timeline,
    freshness: Freshness,
    slowness: Slowness,
    clocks: Clocks,
    feed: Feed,
    subscribers: BTreeMap<LinkId, serving::Subscriber>,
    spell: Option<leading::Spell>,
    /// Gateways' streams that it relays, each with its own link to the leader.
    relays: BTreeMap<LinkId, LinkId>,
}

impl Replica {
    /// Starts from what is in `dir`, or from a peer's checkpoint in `staging`.
    pub fn open(
        now: Time,
        index: usize,
        dir: &Path,
        staging: Option<&Path>,
        setting: &Setting,
    ) -> Result<Self> {
        let genesis = setting.genesis();
        let mut checkpoints =
            Checkpoints::open(dir.join("ledger"))?.with_resident_eras(setting.resident_eras);
        staging.map(|it| checkpoints.install(it)).transpose()?;
        let (ledger, header, taken) = match checkpoints.latest() {
            Some(checkpoint) => {
                let (taken, signed): (usize, _) = decode("position", checkpoint.position())?;
                let ledger = Ledger::from_checkpoint(genesis.clone(), checkpoint)?;
                (ledger, setting.headers.check(signed)?, taken)
            }
            None => {
                let ledger = Ledger::from_genesis(genesis.clone(), setting.funded.clone())?;
                (ledger, CheckedHeader::genesis(genesis), 0)
            }
        };
        let bodies = Bodies::open(&dir.join("bodies"))?;
        let limits = Limits {
            // Small, so that reads go to the disk too.
            recent_bytes: 1 << 15,
            // Real syncs would take most of a run's time.
            blocks_per_flush: 256,
            ..Limits::default()
        };
        Ok(Self {
            index,
            member: Member::default(),
            archive: Archive::open(&dir.join("archive"), bodies.clone(), genesis, limits)?,
            bodies: bodies.writer(),
            taken,
            open: Vec::new(),
            is_caught_up: false,
            attestations: BTreeMap::new(),
            quorum: Quorum::new(genesis.majority(), header.height),
            proved: header.height,
            timeline: Timeline::new(now, genesis.clone(), (*header).clone(), Some(0)),
            freshness: Freshness::new(genesis.majority()),
            slowness: Slowness::new(index as u32, setting.replicas() as u32),
            clocks: Clocks::new(genesis.majority()),
            feed: Feed::default(),
            subscribers: BTreeMap::new(),
            spell: None,
            relays: BTreeMap::new(),
            tip: Tip::new(header, ledger.view().clone()),
            tip_taken: taken,
            fresh: None,
            ledger,
            checkpoints,
        })
    }

    pub fn height(&self) -> u64 {
        self.tip.header.height
    }

    pub fn is_slow(&self) -> bool {
        (self.slowness.slow()).any(|(slow, ..)| slow as usize == self.index)
    }

    pub fn checkpoint_files(&self) -> Option<Vec<PathBuf>> {
        self.checkpoints.latest().map(Checkpoint::files)
    }

    /// Fetches the blocks that it lacks, and waits in real time until they are indexed.
    pub fn backfill(&mut self, setting: &Setting, oracle: &Oracle) -> Result<()> {
        for gap in self.archive.gaps(self.height() + 1) {
            let fetch = |height| {
                let (block, links) = (oracle.block(height).clone(), oracle.links(height));
                Ok((setting.headers.check(block.signed.clone())?, block, links))
            };
            (self.archive).restore(gap.map(fetch).collect::<Result<_>>()?)?;
        }
        let (all, started) = (0..self.tip.header.next_position(), Instant::now());
        while (self.archive.find_notes(Tag([0; 8]), all.clone(), 1)).is_err() {
            let is_late = started.elapsed() > INDEXING_PATIENCE;
            ensure!(!is_late, "the mailbox index was never rebuilt");
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    fn serves(&mut self, now: Time) -> bool {
        self.freshness.handle_tip(self.height()) > Some(now)
    }

    fn signed(&self) -> Option<u64> {
        self.is_caught_up.then(|| self.ledger.view().height())
    }
}

impl World {
    pub fn start_replica(&mut self, index: usize) {
        let node = Node::Replica(index);
        (self.net).every(node, LOOK_EVERY, move |world| world.look(index));
        self.net.every(node, HICCUP / 2, move |world| {
            world.replicate(index);
            Ok(())
        });
        for peer in (0..self.replicas.len()).filter(|peer| *peer != index) {
            self.probe_peer(index, peer, self.net.now);
        }
    }

    pub fn poll_replica(&mut self, index: usize) -> Result<()> {
        while self.take_entry(index)? || self.publish(index)? {}
        self.feed_subscribers(index);
        self.lead(index)
    }

    fn date_ms(&mut self, index: usize) -> u64 {
        let true_ms = self.setting.genesis().parameters().time_ms + self.net.now.as_millis() as u64;
        true_ms.saturating_add_signed(self.net.machine(Node::Replica(index)).skew_ms)
    }

    fn look(&mut self, index: usize) -> Result<()> {
        let (it, now) = (&mut self.replicas[index], self.net.now);
        if let Some(fresh) = it.fresh.take_if(|_| self.net.chance(0.05)) {
            it.ledger.adopt(&fresh)?;
        }
        if self.net.chance(0.001) {
            it.archive.sync()?;
            let position = encode(&(it.tip_taken, it.tip.header.signed()));
            it.fresh = Some(it.checkpoints.write(&it.tip.view, position)?);
            it.checkpoints.prune()?;
        }
        let (serves, disk) = (it.serves(now), it.member.disk_delay(now));
        (it.slowness).handle_look(now, disk, it.freshness.behind_for(now), serves);
        if !serves {
            it.feed.end_streams();
        }
        if now > it.member.heard_at + LEASE {
            self.hear_of_leader(index, None);
        }
        if self.log.leader == Some(index)
            && let Some(successor) = self.replicas[index].slowness.poll_successor(now)
        {
            self.net
                .note(Node::Replica(index), "slow leaders that handed over");
            self.begin_term(Some(successor as usize));
        }
        Ok(())
    }

    fn probe_peer(&mut self, index: usize, peer: usize, at: Time) {
        let (node, peer_node) = (Node::Replica(index), Node::Replica(peer));
        let delay = at.saturating_sub(self.net.now);
        self.net.after(node, delay, move |world| {
            let (it, asked_at) = (&mut world.replicas[index], world.net.now);
            let (own, from) = (it.signed(), it.height() + 1);
            it.slowness.handle_asked(asked_at, peer as u32);
            let again = move |world: &mut World| {
                world.probe_peer(index, peer, asked_at + HICCUP);
                Ok(())
            };
            let link = world.net.open(node, peer_node, SLOWEST_ANSWER, again);
            world.net.send(link, node, "", move |world| {
                let (clock_ms, other) = (world.date_ms(peer), &world.replicas[peer]);
                let (report, signed, tip) =
                    (other.slowness.own_report(), other.signed(), other.height());
                let mut attestations = other.attestations.clone();
                for height in from..=tip.min(from + ATTESTED_AT_ONCE) {
                    let proof = &world.oracle.block(height).signed;
                    let hash = proof.header.hash();
                    attestations.insert(
                        height,
                        proof.attestations.iter().map(|it| (hash, *it)).collect(),
                    );
                }
                world.net.reply(link, peer_node, "", move |world| {
                    let (it, now, peer) = (&mut world.replicas[index], world.net.now, peer as u32);
                    it.proved = it.proved.max(tip);
                    it.slowness.handle_answer(now, peer, Some(report));
                    it.clocks.handle_reading(peer, asked_at, clock_ms);
                    (it.freshness).handle_answer(now, peer, asked_at, [own, signed]);
                    (attestations.into_iter())
                        .for_each(|(height, all)| world.attested(index, height, all));
                    again(world)
                });
                Ok(())
            });
            Ok(())
        });
    }

    fn attested(&mut self, index: usize, height: u64, all: Vec<(Hash, Attestation)>) {
        if height > self.replicas[index].height() {
            let known = self.replicas[index].attestations.entry(height).or_default();
            known.extend(all);
            known.sort_by_key(|(_, it)| it.replica);
            known.dedup();
        }
    }

    /// Takes the next entry that is committed and on its own disk.
    fn take_entry(&mut self, index: usize) -> Result<bool> {
        let (it, now) = (&mut self.replicas[index], self.net.now);
        it.is_caught_up |= it.member.replays_to.is_some_and(|end| it.taken >= end);
        if it.taken >= it.member.committed.min(it.member.stored)
            || it.ledger.view().height() >= it.height() + WINDOW
        {
            return Ok(false);
        }
        let bytes = self.log.entries[it.taken].clone();
        it.taken += 1;
        let close = match Entry::decode(&it.tip.header.network, bytes)? {
            Entry::Close(close) => close,
            entry => {
                it.open.push(entry);
                return Ok(true);
            }
        };
        let entries = std::mem::take(&mut it.open);
        let applied = it.ledger.apply(&entries, &close)?;
        let view = it.ledger.view().clone();
        let (height, hash) = (view.height(), view.header_hash());
        (it.timeline).handle_block(now, view.header().clone(), Some(0), it.is_caught_up);
        let own = Attestation::new(index as u8, &self.setting.network.replicas[index], &hash);
        let block = AppliedBlock {
            locations: it
                .bodies
                .append(&Vec::from_iter(entries.iter().map(Entry::to_bytes)))?,
            entries,
            applied,
            view,
            position: Position::default(),
            seen_at: now,
        };
        it.quorum.handle_applied(hash, own, (block, it.taken));
        self.attested(index, height, vec![(hash, own)]);
        for peer in (0..self.replicas.len()).filter(|peer| *peer != index) {
            self.net.post(
                Node::Replica(index),
                Node::Replica(peer),
                "attests",
                move |world| {
                    world.attested(peer, height, vec![(hash, own)]);
                    Ok(())
                },
            );
        }
        Ok(true)
    }

    /// Makes the next block the tip, if a majority has attested it.
    fn publish(&mut self, index: usize) -> Result<bool> {
        let it = &mut self.replicas[index];
        let height = it.height() + 1;
        for (hash, attestation) in it.attestations.get(&height).into_iter().flatten() {
            if let Some(dissent) = it.quorum.handle_attestation(height, *hash, *attestation) {
                bail!("P3: replicas disagree: {dissent:?}");
            }
        }
        let Some(((block, taken), attestations)) = it.quorum.poll_attested() else {
            return Ok(false);
        };
        it.attestations.remove(&height);
        let header = block.applied.header.clone();
        let signed = SignedHeader {
            header,
            attestations,
        };
        let leader = it.member.leader.map(|leader| leader as u32);
        (it.feed).send(summarize(&block), &signed, &block.view, leader);
        let entries: Vec<_> = (block.entries.into_iter().zip(&block.applied.verdicts))
            .map(|(entry, verdicts)| JudgedEntry::new(entry, verdicts.iter().map(Result::is_ok)))
            .collect();
        let whole = Block {
            signed: signed.clone(),
            entries: entries.clone(),
        };
        (self.oracle).published(&mut self.net, Node::Replica(index), whole, &block.applied)?;
        let header = self.setting.headers.check(signed)?;
        it.archive.append(NewBlock {
            header: header.clone(),
            entries: entries.into_iter().zip(block.locations).collect(),
            transactions: block.applied.transactions,
            notes: block.applied.notes,
            links: block.applied.links,
        })?;
        (it.tip, it.tip_taken) = (Tip::new(header, block.view), taken);
        it.proved = it.proved.max(height);
        Ok(true)
    }
}
