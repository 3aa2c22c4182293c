//! A past for the benchmark's own network, so that a run can start on a large ledger.
//!
//! The real state machine applies made-up blocks, and the replicas' own keys attest the last one.
//! Each replica then starts as if it had taken that checkpoint from a peer. Nobody keeps the older
//! blocks, so the audit starts from the checkpoint too.

mod blocks;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use rustix::fs::statvfs;
use tally_archive::{Archive, Limits, NewBlock};
use tally_cluster::LocalCluster;
use tally_consensus::{Bodies, Position};
use tally_history::{NotaryStore, Settings};
use tally_ledger::{Checkpoint, Checkpoints, DEFAULT_RESIDENT_ERAS, Ledger, View};
use tally_node::{NodeFolder, Role};
use tally_protocol::{
    Attestation, CheckedHeader, Hash, Header, ListTree, Parameters, SignedHeader, encode,
};
use tally_replica::{ARCHIVE, BODIES, Bookmark, LEDGER, LOG};

use blocks::{Filler, close_after};

/// A little more than a page file takes.
const DISK_BYTES_PER_NOTE: u64 = 48;

#[derive(clap::Args)]
#[group(conflicts_with = "cluster")]
#[command(next_help_heading = "Starting from a large ledger")]
pub struct Growth {
    /// Fund this many more accounts, which no wallet uses.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub idle_accounts: u32,
    /// Start from a checkpoint in which this many notes are spent. Each takes 46 bytes of disk.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    spent_notes: u64,
    /// Notes in each nullifier tree.
    #[arg(long, value_name = "COUNT", default_value_t = Parameters::DEFAULT_ERA_SIZE)]
    pub era_size: u64,
    /// The replicas' setting. With 0, every claim is from an era on disk.
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_RESIDENT_ERAS as u16)]
    resident_eras: u16,
}

/// What came between genesis and the run. By default, nothing.
#[derive(Default)]
pub struct History {
    /// From block 1 on.
    pub headers: Vec<Header>,
    /// Holds the checkpoint of the last of them.
    pub checkpoint_dir: Option<PathBuf>,
}

impl History {
    pub fn next_position(&self) -> u64 {
        self.headers.last().map_or(0, Header::next_position)
    }
}

impl Growth {
    pub fn replica_settings(&self) -> (Role, toml::Table) {
        let setting = ("resident_eras".into(), i64::from(self.resident_eras).into());
        (Role::Replica, toml::Table::from_iter([setting]))
    }

    /// The cluster must never have run.
    pub fn age(&self, cluster: &LocalCluster) -> Result<History> {
        if self.spent_notes == 0 {
            return Ok(History::default());
        }
        let (began, dir) = (Instant::now(), cluster.dir().join("history"));
        check_room(cluster.dir(), self.spent_notes)?;
        let (genesis, operator) = (cluster.genesis(), cluster.operator().folder());
        let mut ledger = Ledger::from_genesis(genesis.clone(), operator.funded_accounts()?)?;
        let mut headers = self.spend(&mut ledger, &dir)?;

        // The last block is empty, so that the archives can hold it without a body.
        let peaks = ledger.view().chain().peaks().to_vec();
        let close = close_after(ledger.view().header());
        let last = ledger.apply(&[], &close)?.header;
        let replicas = cluster.nodes_of(Role::Replica).into_iter();
        let replicas: Vec<_> = replicas
            .map(|it| cluster.folder(it))
            .collect::<Result<_>>()?;
        let attested = attest(&last, &replicas)?;
        let bookmark = Bookmark {
            position: Position { term: 0, index: 0 },
            block_proof: attested.signed().attestations.clone(),
        };
        let mut checkpoints =
            Checkpoints::open(&dir)?.with_resident_eras(self.resident_eras.into());
        let checkpoint = checkpoints.write(ledger.view(), encode(&bookmark))?;
        checkpoints.prune()?;
        for replica in &replicas {
            hand_over(replica, &checkpoint, &attested, &peaks)?;
        }
        let bytes = drop_from_cache(&checkpoint)?;
        eprintln!(
            "spent {} notes in {:.1} s; the checkpoint takes {:.1} GB",
            last.next_position(),
            began.elapsed().as_secs_f64(),
            bytes as f64 / 1e9
        );
        headers.push(last);
        Ok(History {
            headers,
            checkpoint_dir: Some(dir),
        })
    }

    /// Each era that is to end up on disk is written there while the next one fills.
    fn spend(&self, ledger: &mut Ledger, dir: &Path) -> Result<Vec<Header>> {
        let genesis = ledger.view().genesis().clone();
        let (era_size, eras) = (
            genesis.parameters().era_size,
            genesis.era_count(self.spent_notes),
        );
        let mut checkpoints = Checkpoints::open(dir)?.with_resident_eras(0);
        let ((orders, ordered), (done, written)) = (mpsc::sync_channel::<View>(0), mpsc::channel());
        thread::scope(|scope| {
            scope.spawn(move || {
                for view in ordered {
                    _ = done.send(checkpoints.write(&view, Vec::new()));
                }
            });
            let (orders, mut filler, mut headers) = (orders, Filler::default(), Vec::new());
            let mut is_writing = false;
            for era in 0..eras {
                let notes = era_size.min(self.spent_notes - era * era_size);
                headers.extend(filler.fill_era(ledger, notes)?);
                if is_writing {
                    ledger.adopt(&written.recv()??)?;
                }
                is_writing = era + u64::from(self.resident_eras) < eras;
                if is_writing {
                    orders.send(ledger.view().clone())?;
                }
            }
            if is_writing {
                ledger.adopt(&written.recv()??)?;
            }
            Ok(headers)
        })
    }
}

fn check_room(dir: &Path, notes: u64) -> Result<()> {
    let disk = statvfs(dir)?;
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    let needed = notes.saturating_mul(DISK_BYTES_PER_NOTE);
    ensure!(
        needed < free,
        "{notes} spent notes need {} GB, and the disk of {} has {} GB free",
        needed / 1_000_000_000,
        dir.display(),
        free / 1_000_000_000
    );
    Ok(())
}

fn attest(header: &Header, replicas: &[NodeFolder]) -> Result<CheckedHeader> {
    let keyring = replicas[0].keyring();
    let sign = |(folder, index): (&NodeFolder, u8)| {
        Ok(Attestation::new(
            index,
            &folder.signing_key()?,
            &header.hash(),
        ))
    };
    let majority = replicas.iter().zip(0..).take(keyring.majority());
    let signed = SignedHeader {
        header: header.clone(),
        attestations: majority.map(sign).collect::<Result<_>>()?,
    };
    Ok(signed.check(keyring)?)
}

/// A checkpoint's files never change, so the replicas can share one copy.
fn hand_over(
    replica: &NodeFolder,
    checkpoint: &Checkpoint,
    header: &CheckedHeader,
    peaks: &[Hash],
) -> Result<()> {
    let data = replica.data_dir();
    fs::create_dir_all(data.join(LEDGER))?;
    // Blocks with no log would be a restored disk, which waits for a resume.
    fs::create_dir_all(data.join(LOG))?;
    // Only a first start with no blocks would found it.
    NotaryStore::open(replica, &Settings::of(replica)?, None)?.begin()?;
    for file in checkpoint.files() {
        let link = data.join(LEDGER).join(file.file_name().unwrap_or_default());
        fs::hard_link(&file, &link).with_context(|| format!("cannot make {}", link.display()))?;
    }
    let bodies = Bodies::open(&data.join(BODIES))?;
    let archive = Archive::open(
        &data.join(ARCHIVE),
        bodies,
        replica.genesis(),
        Limits::default(),
    )?;
    ensure!(
        archive.learn_chain_peaks(header, peaks),
        "the chain's peaks are wrong"
    );
    archive.append(NewBlock {
        header: header.clone(),
        entries: Vec::new(),
        links: Vec::new(),
        transactions: ListTree::new(Vec::new()),
        notes: ListTree::new(Vec::new()),
    })?;
    Ok(archive.sync()?)
}

/// An old ledger is not in the page cache, and neither should this one be. Returns its size.
fn drop_from_cache(checkpoint: &Checkpoint) -> Result<u64> {
    let forget = |path| {
        let file = File::open(path)?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(file.metadata()?.len())
    };
    checkpoint.files().into_iter().map(forget).sum()
}
