//! A replica: the real machine, ledger, archive and checkpoints, on simulated links, log and time.

mod offers;
mod peers;
mod serving;

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::prelude::*;
use tally_archive::{Archive, Limits};
use tally_consensus::{Bodies, BodyWriter};
use tally_ledger::{Checkpoint, Checkpoints, Ledger};
use tally_protocol::{Block, CheckedHeader, Entry, JudgedEntry, Tag};
use tally_replica::lanes::{Logged, Resume};
use tally_replica::machine::{
    self, Attestations, AttestedBlock, ClosedBlock, EARLY_BLOCKS, Output, Permit,
};
use tally_replica::{Bookmark, Feed, Restored, Tip, recall_headers, summarize};
use tally_timing::HICCUP;

use self::offers::Sink;
pub use self::serving::{Heard, SILENCE};
use crate::log::{HEAD, length_at};
use crate::network::{LinkId, Node};
use crate::oracle::Oracle;
use crate::setting::{Setting, Time, millis};
use crate::world::World;

/// In real time, for the archive's own thread.
const INDEXING_PATIENCE: Duration = Duration::from_secs(60);

pub struct Replica {
    machine: machine::Replica,
    pub ledger: Ledger,
    /// What waits for the ledger's thread.
    unapplied: VecDeque<ClosedBlock>,
    checkpoints: Checkpoints,
    /// Written, and not yet adopted.
    fresh: Option<Checkpoint>,
    pub archive: Archive,
    bodies: BodyWriter,
    pub tip: Arc<Tip>,
    /// Where the logs go on after the tip.
    pub resume: Option<Resume>,
    permit: Permit,
    feed: Feed,
    subscribers: BTreeMap<LinkId, serving::Subscriber>,
    streams: BTreeMap<LinkId, Sink>,
    gatherers: BTreeMap<LinkId, peers::Gatherer>,
    /// From each peer, those that the machine cannot take yet.
    attestations: BTreeMap<usize, VecDeque<Attestations>>,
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
        let (ledger, header, resume) = match checkpoints.latest() {
            Some(checkpoint) => {
                let restored = Restored::from_checkpoint(genesis, checkpoint)?;
                (
                    restored.ledger,
                    restored.header,
                    restored.saved.map(|it| it.resume),
                )
            }
            None => {
                let ledger = Ledger::from_genesis(genesis.clone(), setting.funded.clone())?;
                (ledger, CheckedHeader::genesis(genesis), None)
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
            machine: machine::Replica::new(
                now,
                index as u32,
                ledger.view(),
                resume.as_ref(),
                setting.lanes,
            ),
            unapplied: VecDeque::new(),
            archive: Archive::open(&dir.join("archive"), bodies.clone(), genesis, limits)?,
            bodies: bodies.writer(),
            permit: Permit::default(),
            feed: Feed::default(),
            subscribers: BTreeMap::new(),
            streams: BTreeMap::new(),
            gatherers: BTreeMap::new(),
            attestations: BTreeMap::new(),
            tip: Tip::new(header, ledger.view().clone()),
            resume,
            fresh: None,
            ledger,
            checkpoints,
        })
    }

    pub fn height(&self) -> u64 {
        self.tip.header.height
    }

    pub fn lanes(&self) -> u8 {
        self.machine.lanes()
    }

    pub fn checkpoint_files(&self) -> Option<Vec<PathBuf>> {
        self.checkpoints.latest().map(Checkpoint::files)
    }

    fn write_checkpoint(&mut self) -> Result<()> {
        let is_new = self
            .checkpoints
            .latest()
            .is_none_or(|it| it.height() < self.height());
        if let Some(resume) = self.resume.clone().filter(|_| is_new) {
            self.archive.sync()?;
            let block_proof = self.tip.header.signed().attestations.clone();
            let bookmark = Bookmark {
                resume,
                block_proof,
            }
            .to_bytes();
            self.fresh = Some(self.checkpoints.write(&self.tip.view, bookmark)?);
            self.checkpoints.prune()?;
        }
        Ok(())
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

    fn serves(&self, now: Time) -> bool {
        self.permit.check(now).is_ok()
    }
}

impl World {
    pub fn start_replica(&mut self, index: usize) {
        let node = Node::Replica(index);
        (self.net).every(node, HICCUP / 4, move |world| world.keep_checkpoints(index));
        self.net.every(node, HICCUP / 2, move |world| {
            (0..world.logs.len()).for_each(|log| world.replicate(log, index));
            Ok(())
        });
        for peer in (0..self.replicas.len()).filter(|peer| *peer != index) {
            self.gather(index, peer);
        }
    }

    pub fn poll_replica(&mut self, index: usize) -> Result<()> {
        let (now, date_ms) = (self.net.now, self.date_ms(index));
        let delays = self.logs.iter().map(|it| it.members[index].disk_delay(now));
        let disk_delay = delays.max().unwrap_or_default();
        (self.replicas[index].machine).handle_timeout(now, disk_delay);
        loop {
            while let Some(output) = self.replicas[index].machine.poll_output(now, date_ms) {
                self.carry_out_for_replica(index, output)?;
            }
            if !self.give_waiting_input(index)? {
                break;
            }
        }
        self.send_attestations(index);
        self.feed_subscribers(index);
        let due = self.replicas[index].machine.poll_timeout();
        self.net.wake(Node::Replica(index), due);
        Ok(())
    }

    /// Gives the machine one input that a log or a peer has ready, if there is any.
    fn give_waiting_input(&mut self, index: usize) -> Result<bool> {
        let it = &mut self.replicas[index];
        let fits = |next: &mut Attestations| next.height <= it.machine.signed() + EARLY_BLOCKS;
        if let Some(next) = (it.attestations.values_mut()).find_map(|it| it.pop_front_if(fits)) {
            it.machine.handle_attestations(self.net.now, next);
            return Ok(true);
        }
        for lane in 0..it.lanes() {
            if self.give_input_of_log(index, lane)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn give_input_of_log(&mut self, index: usize, lane: u8) -> Result<bool> {
        let (it, log) = (&mut self.replicas[index], &mut self.logs[usize::from(lane)]);
        let (machine, now) = (&mut it.machine, self.net.now);
        let is_settled = usize::from(lane) != HEAD || machine.is_settled();
        if let Some(status) = log.poll_status(now, index, is_settled) {
            machine.handle_log(now, lane, status);
        } else if let Some((term, stored)) = log.poll_outcome(index) {
            machine.handle_outcome(now, lane, term, stored);
        } else if machine.has_room(lane)
            && let Some((position, bytes)) = log.deliver(index)
        {
            let location = it.bodies.append(std::slice::from_ref(&bytes))?[0];
            let logged = match machine.take_checked(lane, &bytes) {
                Some(checked) => checked,
                None => Logged::check(&self.setting.verifier, bytes)?,
            };
            machine.handle_committed(now, lane, (position, location), anyhow::Ok(logged));
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn carry_out_for_replica(&mut self, index: usize, output: Output) -> Result<()> {
        let (it, node) = (&mut self.replicas[index], Node::Replica(index));
        match output {
            Output::OpenLane(_) => {}
            Output::Propose {
                lane,
                term,
                entries,
            } => {
                let id = usize::from(lane);
                if self.logs[id].is_led_by(index, term) {
                    for entry in entries {
                        if Entry::is_close(&entry) {
                            self.slip_in_before(index, &entry)?;
                        } else if id != HEAD {
                            self.net.note(node, "batches sent to a lane");
                        }
                        self.logs[id].entries.push(entry);
                    }
                    self.replicate(id, index);
                }
                self.logs[id].note_proposal(index, term);
            }
            Output::RecallHeaders { term, heights } => {
                (it.machine).handle_recalled(term, &recall_headers(&it.archive, &heights));
            }
            Output::Grant(stream, grant) => {
                self.grant(node, stream, grant);
                self.read_stream(index, stream, Sink::Machine)?;
            }
            Output::Relay { stream, leader } => self.relay(index, stream, leader as usize)?,
            Output::EndStream(stream, refusal) => self.end_stream(index, stream, Some(refusal))?,
            Output::Apply(block) => {
                it.unapplied.push_back(block);
                let takes = millis(&mut self.net.rng, 0..3);
                self.net.after(node, takes, move |it| it.apply(index));
            }
            Output::Attested(attested) => self.publish(index, *attested)?,
            Output::Probe(peer) => self.probe(index, peer),
            Output::Permit(permit) => it.permit = permit,
            Output::EndFeeds => it.feed.end_streams(),
            Output::Slow(is_slow) => {
                (self.logs.iter_mut()).for_each(|it| it.members[index].campaigns_last = is_slow)
            }
            Output::PassLead { lane, successor } => {
                self.net.note(
                    node,
                    match lane.into() {
                        HEAD => "slow leaders that handed over",
                        _ => "lanes passed to another leader",
                    },
                );
                self.begin_term(lane.into(), Some(successor as usize));
            }
            // Its logs have fixed members. Those of `tally-consensus`'s own simulation change.
            Output::Want(_) => {}
            Output::Diverged => bail!("P3: replica {index} disagrees with the others"),
        }
        Ok(())
    }

    fn date_ms(&mut self, index: usize) -> u64 {
        let true_ms = self.setting.genesis().parameters().time_ms + self.net.now.as_millis() as u64;
        true_ms.saturating_add_signed(self.net.machine(Node::Replica(index)).skew_ms)
    }

    fn keep_checkpoints(&mut self, index: usize) -> Result<()> {
        let it = &mut self.replicas[index];
        if let Some(fresh) = it.fresh.take_if(|_| self.net.chance(0.05)) {
            it.ledger.adopt(&fresh)?;
        }
        if self.net.chance(0.001) {
            it.write_checkpoint()?;
        }
        if it.lanes() > 1 && self.net.chance(0.05) {
            self.catch_up_by_checkpoint(index)?;
        }
        Ok(())
    }

    /// One log of a running replica that is behind brings a peer's checkpoint. The others go on
    /// from where they were.
    fn catch_up_by_checkpoint(&mut self, index: usize) -> Result<()> {
        let (node, rng) = (Node::Replica(index), &mut self.net.rng);
        let lane = rng.random_range(0..self.replicas[index].lanes().into());
        let peer = rng.random_range(0..self.replicas.len());
        let (own, resume) = (&self.replicas[index], &self.replicas[peer].resume);
        let length = length_at(resume, lane);
        let is_far = own.height() + 10 < self.replicas[peer].height() && own.unapplied.is_empty();
        let is_needed = is_far && length_at(&own.resume, lane) < length;
        if !(is_needed
            && self.net.connects(node, Node::Replica(peer))
            && self.logs[lane].jump(index, length))
        {
            return Ok(());
        }
        self.net
            .note(node, "checkpoints that one log of several brought");
        self.replicas[peer].write_checkpoint()?;
        let files = self.replicas[peer].checkpoint_files().unwrap_or_default();
        let it = &mut self.replicas[index];
        it.machine.handle_installing();
        let checkpoint = it.checkpoints.install(&self.disks[index].stage(&files)?)?;
        let restored = Restored::from_checkpoint(self.setting.genesis(), &checkpoint)?;
        let resume = restored
            .saved
            .context("a checkpoint has a position")?
            .resume;
        (it.machine).handle_installed(self.net.now, restored.ledger.view(), &resume);
        it.tip = Tip::new(restored.header, restored.ledger.view().clone());
        (it.ledger, it.resume, it.fresh) = (restored.ledger, Some(resume), None);
        it.feed.interrupt();
        it.machine.handle_published(it.tip.header.height);
        it.backfill(&self.setting, &self.oracle)
    }

    fn apply(&mut self, index: usize) -> Result<()> {
        let it = &mut self.replicas[index];
        let closed = it.unapplied.pop_front().expect("each has its turn");
        let block = closed.apply(&mut it.ledger)?;
        self.oracle.applied(index, block.view.header())?;
        let own = block.sign(index as u8, &self.setting.network.replicas[index]);
        it.machine.handle_signed(&block, own);
        let summary = summarize(&block);
        it.machine.handle_applied(self.net.now, block, summary);
        Ok(())
    }

    fn publish(&mut self, index: usize, attested: AttestedBlock) -> Result<()> {
        let (it, block) = (&mut self.replicas[index], &attested.block);
        it.feed.send(&attested);
        let entries = (block.closed.entries.iter().zip(&block.applied.verdicts))
            .map(|(entry, all)| JudgedEntry::new(entry.clone(), all.iter().map(Result::is_ok)));
        let whole = Block {
            signed: attested.signed.clone(),
            entries: entries.collect(),
        };
        (self.oracle).published(&mut self.net, Node::Replica(index), whole, &block.applied)?;
        it.resume = Some(block.closed.resume.clone());
        it.tip = attested.archive(&it.archive)?;
        it.machine.handle_published(it.tip.header.height);
        Ok(())
    }
}
