//! A replica: the real machine, ledger, archive and checkpoints, on simulated links, log and time.

mod jobs;
mod mirror;
mod offers;
mod peers;
mod serving;
mod watches;

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tally_archive::{Archive, Limits};
use tally_consensus::{Bodies, BodyWriter};
use tally_ledger::{Checkpoint, Checkpoints, Ledger};
use tally_protocol::{
    Amendment, Block, CheckedHeader, Directive, Entry, JudgedEntry, Tag, decode, encode,
};
use tally_replica::machine::{
    self, Attestations, AttestedBlock, ClosedBlock, EARLY_BLOCKS, Output, Permit,
};
use tally_replica::rules::{ClockNote, Pacer, Uptime};
use tally_replica::{Feed, JOBS, JobLimits, JobStore, LedgerState, Tip, recall_headers, summarize};
use tally_timing::HICCUP;

pub use self::mirror::Mirror;
use self::offers::Sink;
pub use self::serving::{Heard, SILENCE, number_of};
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
    pub jobs: JobStore,
    pub tip: Arc<Tip>,
    /// The number of entries in the log up to the tip's close.
    pub tip_taken: usize,
    /// From before its start.
    clock_note: Option<ClockNote>,
    /// Counts its machine's starts.
    boot: u128,
    permit: Permit,
    pacer: Pacer,
    /// The reads that it holds back, for each purpose.
    held: [VecDeque<serving::Held>; 3],
    feed: Feed,
    watches: watches::Watches,
    subscribers: BTreeMap<LinkId, serving::Subscriber>,
    /// Each mirror that takes whole blocks, and the next that it is owed.
    mirrored: BTreeMap<LinkId, (usize, u64)>,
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
        let mut machine =
            machine::Replica::new(now, index as u32, setting.keyring(), ledger.view());
        // They cut their blocks into different steps, and must agree all the same.
        machine.prepare_from([1, 3, usize::MAX][index % 3]);
        Ok(Self {
            machine,
            unapplied: VecDeque::new(),
            archive: Archive::open(&dir.join("archive"), bodies.clone(), genesis, limits)?,
            bodies: bodies.writer(),
            jobs: JobStore::open(
                dir.join(JOBS),
                JobLimits {
                    syncs: false,
                    free_bytes: 0,
                    ..JobLimits::default()
                },
            )?,
            clock_note: None,
            boot: 1,
            permit: Permit::default(),
            pacer: Pacer::new(now),
            held: Default::default(),
            feed: Feed::default(),
            watches: Default::default(),
            subscribers: BTreeMap::new(),
            mirrored: BTreeMap::new(),
            streams: BTreeMap::new(),
            gatherers: BTreeMap::new(),
            attestations: BTreeMap::new(),
            tip: Tip::new(setting.keyring(), header, ledger.view().clone(), None),
            tip_taken: taken,
            fresh: None,
            ledger,
            checkpoints,
        })
    }

    pub fn height(&self) -> u64 {
        self.tip.header.height
    }

    /// Takes over the note of the chain clock from the process before. Returns whether that is of use.
    pub fn recall_clock(
        &mut self,
        now: Time,
        (note, boot): (Option<ClockNote>, u128),
        has_rebooted: bool,
    ) -> bool {
        (self.clock_note, self.boot) = (note, boot + u128::from(has_rebooted));
        let reckoning = note.and_then(|it| it.reckon(self.uptime(now)));
        reckoning
            .inspect(|it| self.machine.handle_reckoning(now, *it))
            .is_some()
    }

    /// Its last note, and the boot in which it runs.
    pub fn note_clock(&self, now: Time) -> (Option<ClockNote>, u128) {
        let own = self
            .machine
            .chain_clock(now)
            .map(|it| ClockNote::new(it, self.uptime(now)));
        (own.or(self.clock_note), self.boot)
    }

    /// The uptimes of two boots say nothing of each other.
    fn uptime(&self, now: Time) -> Uptime {
        let ms = now.as_millis() + self.boot * 1_000_000;
        Uptime {
            boot: self.boot,
            ms: ms as u64,
        }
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

    fn serves(&self, now: Time) -> bool {
        self.permit.check(now).is_ok()
    }
}

impl World {
    pub fn start_replica(&mut self, index: usize) {
        let node = Node::Replica(index);
        (self.replicas[index].machine).set_scale(self.net.scale_of_gateway() as u64);
        (self.net).every(node, HICCUP / 4, move |world| world.keep_checkpoints(index));
        self.net.every(node, HICCUP / 2, move |world| {
            world.replicate(index);
            Ok(())
        });
        self.keep_jobs(index);
        for peer in (0..self.replicas.len()).filter(|peer| *peer != index) {
            self.gather(index, peer);
        }
    }

    pub fn poll_replica(&mut self, index: usize) -> Result<()> {
        let (now, date_ms) = (self.net.now, self.date_ms(index));
        let disk_delay = self.log.members[index].disk_delay(now);
        let Replica { machine, pacer, .. } = &mut self.replicas[index];
        machine.handle_timeout(now, disk_delay);
        machine.pace(now, pacer);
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
        self.send_slices(index);
        self.answer_held(index)?;
        self.send_blocks(index);
        let due = self.replicas[index].machine.poll_timeout();
        self.net.wake(Node::Replica(index), due);
        Ok(())
    }

    /// Gives the machine one input that the log or a peer has ready, if there is any.
    fn give_waiting_input(&mut self, index: usize) -> Result<bool> {
        let (it, log) = (&mut self.replicas[index], &mut self.log);
        let (machine, now) = (&mut it.machine, self.net.now);
        let fits = |next: &mut Attestations| next.height <= machine.signed() + EARLY_BLOCKS;
        if let Some(next) = (it.attestations.values_mut()).find_map(|it| it.pop_front_if(fits)) {
            machine.handle_attestations(now, next);
        } else if let Some(status) = log.poll_status(now, index, machine.is_settled()) {
            machine.handle_log(now, status);
        } else if let Some((term, stored)) = log.poll_outcome(index) {
            machine.handle_outcome(now, term, stored);
        } else if machine.has_room()
            && let Some((position, bytes)) = log.deliver(index)
        {
            let location = it.bodies.append(std::slice::from_ref(&bytes))?[0];
            let entry = match machine.take_checked(&bytes) {
                Some(checked) => checked,
                None => (self.setting.verifier.verify_entry_bytes(bytes)?).into_inner(),
            };
            machine.handle_committed(now, position, location, anyhow::Ok(entry));
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn carry_out_for_replica(&mut self, index: usize, output: Output) -> Result<()> {
        let (it, node) = (&mut self.replicas[index], Node::Replica(index));
        match output {
            Output::Propose { term, entries } => {
                if self.log.is_led_by(index, term) {
                    // A new network's register opens with its first block.
                    if !self.log.entries.iter().any(|it| Entry::is_close(it)) {
                        self.direct(Directive::Amend(Amendment::opening(Vec::new()).into()));
                    }
                    for entry in entries {
                        self.slip_in_before(index, &entry)?;
                        self.log.entries.push(entry);
                        (self.oracle.clock).proposed(self.net.now, self.log.entries.len() as u64);
                    }
                    self.replicate(index);
                }
                self.log.note_proposal(index, term);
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
            Output::Prepare(entries) => it.ledger.prepare(&entries)?,
            Output::Apply(block) => {
                let count = block.entries.iter().flat_map(Entry::intents).count();
                it.unapplied.push_back(block);
                let takes = millis(&mut self.net.rng, 0..3);
                self.net
                    .judge(node, count, takes, move |it| it.apply(index));
            }
            Output::Attested(attested, for_feeds) => {
                let view = &attested.block.view;
                it.feed.send(&for_feeds, view);
                (it.watches.machine).handle_block(for_feeds, LedgerState(view.clone()));
                self.publish(index, *attested)?;
            }
            Output::Probe(peer) => self.probe(index, peer),
            Output::Permit(permit) => it.permit = permit,
            Output::EndFeeds => {
                it.feed.end_streams();
                it.watches.machine.end_streams();
            }
            Output::Slow(is_slow) => self.log.members[index].campaigns_last = is_slow,
            Output::PassLead(successor) => {
                self.net.note(node, "slow leaders that handed over");
                self.begin_term(Some(successor as usize));
            }
            // Its log has fixed members. Those of `tally-consensus`'s own simulation change.
            Output::Want(_) => {}
            Output::PassedOver => unreachable!("no peer is said to lack a block"),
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
            it.archive.sync()?;
            let position = encode(&(it.tip_taken, it.tip.header.signed()));
            it.fresh = Some(it.checkpoints.write(&it.tip.view, position)?);
            it.checkpoints.prune()?;
        }
        Ok(())
    }

    fn apply(&mut self, index: usize) -> Result<()> {
        let it = &mut self.replicas[index];
        let closed = it.unapplied.pop_front().expect("each has its turn");
        let block = closed.apply(&mut it.ledger, &it.tip.keyring)?;
        self.oracle.applied(index, block.view.header())?;
        let own = block.sign(index as u8, &self.setting.network.replicas[index]);
        it.machine.handle_signed(&block, own);
        let summary = summarize(&block);
        it.machine.handle_applied(self.net.now, block, summary);
        Ok(())
    }

    fn publish(&mut self, index: usize, attested: AttestedBlock) -> Result<()> {
        let (it, block) = (&mut self.replicas[index], &attested.block);
        let entries = (block.closed.entries.iter().zip(&block.applied.verdicts))
            .map(|(entry, all)| JudgedEntry::new(entry.clone(), all.iter().map(Result::is_ok)));
        let whole = Block {
            signed: attested.signed.clone(),
            entries: entries.collect(),
        };
        let (node, close_index) = (Node::Replica(index), block.closed.position.index);
        (self.oracle).published(&mut self.net, node, whole, &block.applied, close_index)?;
        it.tip_taken = block.closed.position.index as usize;
        it.tip = attested.archive(&it.archive, &it.tip.keyring)?;
        it.machine.handle_published(it.tip.header.height);
        Ok(())
    }
}
