//! A running replica: it applies the log, trades attestations, and keeps checkpoints.
//!
//! It has no gate, and so answers however far behind it is. Callers must be safe even then.

mod reads;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tally_api::BlockSummary;
use tally_archive::{Archive, Limits, NewBlock};
use tally_consensus::{Bodies, BodyWriter};
use tally_ledger::{Applied, Checkpoint, Checkpoints, Ledger, View};
use tally_protocol::{
    Attestation, Block, CheckedHeader, Entry, Hash, JudgedEntry, SignedHeader, Tag, decode, encode,
};
use tally_replica::{Quorum, Tip};

use crate::log::Log;
use crate::message::{Message, Node};
use crate::network::Network;
use crate::oracle::Oracle;
use crate::setting::{GATEWAYS, Setting};
use reads::HeldRead;

/// Blocks that may be applied and not yet attested.
const WINDOW: u64 = 32;
/// In real time, for the archive's own thread.
const INDEXING_PATIENCE: Duration = Duration::from_secs(60);

pub struct Replica {
    index: usize,
    ledger: Ledger,
    checkpoints: Checkpoints,
    /// Written, and not yet adopted.
    fresh: Option<Checkpoint>,
    archive: Archive,
    bodies: BodyWriter,
    /// Entries of the log that have been taken, and those of them that await their seal.
    taken: usize,
    open: Vec<Entry>,
    own: BTreeMap<u64, (Hash, Attestation)>,
    quorum: Quorum<Judged>,
    tip: Arc<Tip>,
    /// Entries of the log up to the tip's seal.
    tip_position: u64,
    held: Vec<HeldRead>,
}

struct Judged {
    entries: Vec<Entry>,
    applied: Applied,
    view: View,
    position: u64,
}

impl Replica {
    /// Starts from what is in `dir`, or from a peer's checkpoint in `staging`.
    pub fn start(
        index: usize,
        dir: &Path,
        staging: Option<&Path>,
        setting: &Setting,
    ) -> Result<Self> {
        let genesis = setting.genesis();
        let mut checkpoints =
            Checkpoints::open(dir.join("ledger"))?.with_resident_eras(setting.resident_eras);
        staging
            .map(|staging| checkpoints.install(staging))
            .transpose()?;
        let (ledger, header, position) = match checkpoints.latest() {
            Some(checkpoint) => {
                let (position, signed): (u64, _) = decode("position", checkpoint.position())?;
                let ledger = Ledger::from_checkpoint(genesis.clone(), checkpoint)?;
                (ledger, setting.headers.check(signed)?, position)
            }
            None => {
                let ledger = Ledger::from_genesis(genesis.clone(), setting.funded.clone())?;
                (ledger, CheckedHeader::genesis(genesis), 0)
            }
        };
        let bodies = Bodies::open(&dir.join("bodies"))?;
        // Small, so that reads go to the disk too.
        let limits = Limits {
            recent_bytes: 1 << 15,
            ..Limits::default()
        };
        Ok(Self {
            index,
            archive: Archive::open(&dir.join("archive"), bodies.clone(), genesis, limits)?,
            bodies: bodies.writer(),
            taken: position as usize,
            open: Vec::new(),
            own: BTreeMap::new(),
            quorum: Quorum::new(genesis.majority(), header.height),
            tip: Tip::new(header, ledger.view().clone()),
            tip_position: position,
            held: Vec::new(),
            fresh: None,
            ledger,
            checkpoints,
        })
    }

    /// What a crash would leave of the archive depends on its threads, which no seed controls. So
    /// it is synced, and losses come from rolling the disk back.
    pub fn stop(self) -> Result<()> {
        Ok(self.archive.sync()?)
    }

    pub fn height(&self) -> u64 {
        self.tip.header.height
    }

    pub fn checkpoint_files(&self) -> Option<Vec<PathBuf>> {
        self.checkpoints.latest().map(Checkpoint::files)
    }

    /// Fetches the blocks that it lacks, and waits in real time until they are indexed.
    pub fn backfill(&mut self, setting: &Setting, oracle: &Oracle) -> Result<()> {
        for gap in self.archive.gaps(self.height() + 1) {
            let fetch = |height| {
                let block = oracle.block(height).clone();
                Ok((setting.headers.check(block.signed.clone())?, block))
            };
            self.archive
                .restore(gap.map(fetch).collect::<Result<_>>()?)?;
        }
        let (positions, started) = (0..self.tip.header.next_position(), Instant::now());
        while self
            .archive
            .find_notes(Tag([0; 8]), positions.clone(), 1)
            .is_err()
        {
            ensure!(
                started.elapsed() < INDEXING_PATIENCE,
                "the mailbox index was never rebuilt"
            );
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    pub fn handle(
        &mut self,
        net: &mut Network,
        (setting, log, oracle): (&Setting, &mut Log, &mut Oracle),
        from: Node,
        message: Message,
    ) -> Result<()> {
        match message {
            Message::Order(entry) => log.propose(self.index, entry),
            Message::Committed(length) => {
                self.take_entries(net, setting, &log.committed[..length])?
            }
            Message::AskAttestations { from_height } => {
                let all = (from_height..from_height + WINDOW).flat_map(|at| self.attestations(at));
                net.send(self.node(), from, Message::Attestations(all.collect()));
            }
            Message::Attestations(all) => {
                for (height, hash, attestation) in all {
                    if let Some(dissent) = self.quorum.handle_attestation(height, hash, attestation)
                    {
                        bail!("P3: replicas disagree: {dissent:?}");
                    }
                }
                while let Some((judged, attestations)) = self.quorum.poll_attested() {
                    self.publish(net, setting, oracle, judged, attestations)?;
                }
            }
            Message::Read(caller, request, then) => {
                self.held
                    .push(HeldRead::new(net.now, from, caller, request, then));
            }
            _ => bail!("a replica got {}", message.describe()),
        }
        self.answer_reads(net, setting, oracle)
    }

    pub fn tick(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        oracle: &mut Oracle,
    ) -> Result<()> {
        if self.ledger.view().height() > self.height() {
            let from_height = self.height() + 1;
            self.tell_peers(net, setting, &Message::AskAttestations { from_height });
        }
        if let Some(fresh) = self.fresh.take_if(|_| net.chance(0.1)) {
            self.ledger.adopt(&fresh)?;
        }
        if net.chance(0.01) {
            self.archive.sync()?;
            let position = encode(&(self.tip_position, self.tip.header.signed()));
            self.fresh = Some(self.checkpoints.write(&self.tip.view, position)?);
            self.checkpoints.prune()?;
        }
        self.answer_reads(net, setting, oracle)
    }

    fn node(&self) -> Node {
        Node::Replica(self.index)
    }

    fn tell_peers(&self, net: &mut Network, setting: &Setting, message: &Message) {
        for peer in (0..setting.replicas()).filter(|peer| *peer != self.index) {
            net.send(self.node(), Node::Replica(peer), message.clone());
        }
    }

    fn take_entries(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        committed: &[bytes::Bytes],
    ) -> Result<()> {
        while let Some(bytes) = committed.get(self.taken)
            && self.ledger.view().height() < self.height() + WINDOW
        {
            self.taken += 1;
            let entry = setting
                .verifier
                .verify_entry_bytes(bytes.clone())?
                .into_inner();
            let Entry::Seal { time_ms } = entry else {
                self.open.push(entry);
                continue;
            };
            let entries = std::mem::take(&mut self.open);
            let applied = self.ledger.apply(&entries, time_ms)?;
            let view = self.ledger.view().clone();
            let (height, hash) = (view.height(), view.header_hash());
            let own = Attestation::new(
                self.index as u8,
                &setting.network.replicas[self.index],
                &hash,
            );
            self.own.insert(height, (hash, own));
            let position = self.taken as u64;
            self.quorum.handle_applied(
                hash,
                own,
                Judged {
                    entries,
                    applied,
                    view,
                    position,
                },
            );
            self.tell_peers(
                net,
                setting,
                &Message::Attestations(vec![(height, hash, own)]),
            );
        }
        Ok(())
    }

    /// The block's whole proof if the archive has it, or else this replica's own part.
    fn attestations(&self, height: u64) -> Vec<(u64, Hash, Attestation)> {
        let archived = (height <= self.height()).then(|| {
            self.archive
                .read(height, |block| Ok(block.signed().clone()))
        });
        if let Some(Ok(SignedHeader {
            header,
            attestations,
        })) = archived
        {
            let hash = header.hash();
            return attestations
                .into_iter()
                .map(|one| (height, hash, one))
                .collect();
        }
        self.own
            .get(&height)
            .map(|(hash, own)| (height, *hash, *own))
            .into_iter()
            .collect()
    }

    fn publish(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        oracle: &mut Oracle,
        Judged {
            entries,
            applied,
            view,
            position,
        }: Judged,
        attestations: Vec<Attestation>,
    ) -> Result<()> {
        let Applied {
            header,
            verdicts,
            transactions,
            notes,
        } = applied;
        let header = setting.headers.check(SignedHeader {
            header,
            attestations,
        })?;
        let intents = entries
            .iter()
            .flat_map(Entry::intents)
            .zip(verdicts.concat());
        let summary = BlockSummary {
            header: header.signed().clone(),
            accepted: transactions.leaves().to_vec(),
            rejected: intents
                .filter_map(|(it, verdict)| Some((it.id(), verdict.err()?)))
                .collect(),
            revoked: Vec::new(),
            leader: None,
        };
        let locations = self
            .bodies
            .write(&entries.iter().map(Entry::to_bytes).collect::<Vec<_>>())?;
        let entries: Vec<_> = (entries.into_iter().zip(&verdicts))
            .map(|(entry, verdicts)| JudgedEntry::new(entry, verdicts.iter().map(Result::is_ok)))
            .collect();
        let block = Block {
            signed: header.signed().clone(),
            entries: entries.clone(),
        };
        oracle.published(net, self.node(), block, &summary.rejected)?;
        let entries = entries.into_iter().zip(locations).collect();
        self.archive.append(NewBlock {
            header: header.clone(),
            entries,
            transactions,
            notes,
        })?;
        (self.tip, self.tip_position) = (Tip::new(header, view), position);
        for gateway in 0..GATEWAYS {
            net.send(
                self.node(),
                Node::Gateway(gateway),
                Message::Block(summary.clone()),
            );
        }
        Ok(())
    }
}
