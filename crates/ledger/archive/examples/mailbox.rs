//! Measures the mailbox index: `cargo run --release -p tally-archive --example mailbox -- DIR BLOCKS`.
//!
//! Blocks of 100,000 notes, to 3 million Zipf-skewed tags, are appended as fast as they are taken.
//! Four of them are one second at 400,000 notes a second. No entry is written: that is the log's job.

use std::{
    env, fs,
    path::Path,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tally_archive::{Archive, Limits, NewBlock};
use tally_files::{Bodies, Location};
use tally_protocol::{
    AccountId, Batch, Entry, Hash, Header, JudgedEntry, ListTree, Output, Tag,
    testing::{TestNetwork, key, opening_fields, transaction},
};

const BATCHES: usize = 100;
const NOTES_PER_BATCH: usize = 1000;
const NOTES: u64 = (BATCHES * NOTES_PER_BATCH) as u64;
const TAGS: u64 = 3_000_000;
const READS: u32 = 5000;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn open(dir: &Path, network: &TestNetwork) -> Result<Archive> {
    let bodies = Bodies::open(&dir.join("bodies"))?;
    let limits = Limits {
        recent_bytes: 0,
        ..Limits::default()
    };
    Ok(Archive::open(
        &dir.join("index"),
        bodies,
        &network.genesis,
        limits,
    )?)
}

fn main() -> Result<()> {
    let mut args = env::args().skip(1);
    let (dir, blocks) = args.next().zip(args.next()).ok_or("usage: DIR BLOCKS")?;
    measure(dir.as_ref(), blocks.parse()?)
}

fn measure(dir: &Path, blocks: u64) -> Result<()> {
    let network = TestNetwork::default();
    let body = Bodies::open(&dir.join("bodies"))?.writer().write(&[[0]])?[0];
    let index = open(dir, &network)?;
    let (mut making, mut slowest, start) = (Duration::ZERO, Duration::ZERO, Instant::now());
    for height in 1..=blocks {
        let before = cpu(ClockId::ThreadCPUTime);
        let block = make_block(&network, height, body)?;
        making += cpu(ClockId::ThreadCPUTime) - before;
        let adding = Instant::now();
        index.append(block)?;
        slowest = slowest.max(adding.elapsed());
    }
    index.sync()?;
    let (elapsed, end) = (start.elapsed(), blocks * NOTES);
    let per_note = wait_until_idle().saturating_sub(making).as_secs_f64() / end as f64;
    println!("{end} notes in {elapsed:.1?}, slowest block {slowest:.0?}");
    println!("{:.3} cores at 400,000 notes/s", per_note * 400_000.0);
    let status = fs::read_to_string("/proc/self/status")?;
    println!(
        "{}",
        status
            .lines()
            .find(|l| l.starts_with("VmHWM"))
            .unwrap_or_default()
    );

    time_reads(&index, end)?;
    drop(index);
    let reopening = Instant::now();
    let index = open(dir, &network)?;
    println!("reopened in {:.1?}", reopening.elapsed());
    time_reads(&index, end)
}

fn time_reads(index: &Archive, end: u64) -> Result<()> {
    for (name, from) in [
        ("all history", 0),
        ("the last second", end.saturating_sub(4 * NOTES)),
    ] {
        let (before, mut found) = (cpu(ClockId::ThreadCPUTime), 0);
        for _ in 0..READS {
            let tag = tag_of(rand::random_range(1..TAGS));
            found += index.find_notes(tag, from..end, 1024)?.len();
        }
        let each = (cpu(ClockId::ThreadCPUTime) - before) / READS;
        println!("one mailbox over {name}: {each:.1?} ({found} notes in {READS} reads)");
    }
    Ok(())
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Returns the process's CPU time once its background work has ended.
fn wait_until_idle() -> Duration {
    loop {
        let before = cpu(ClockId::ProcessCPUTime);
        std::thread::sleep(Duration::from_secs(2));
        if cpu(ClockId::ProcessCPUTime) - before < Duration::from_millis(20) {
            return before;
        }
    }
}

fn tag_of(rank: u64) -> Tag {
    Tag(rank.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes())
}

fn make_block(network: &TestNetwork, height: u64, body: Location) -> Result<NewBlock> {
    let (genesis, signer) = (network.genesis.header(), key(9).public());
    let note = |_| Output {
        commitment: Hash::ZERO,
        tag: tag_of((TAGS as f64).powf(rand::random()) as u64),
        sealed: Vec::new(),
    };
    let entry = |_| {
        let mut fields = opening_fields(AccountId(rand::random()));
        fields.outputs = (0..NOTES_PER_BATCH).map(note).collect();
        let made = transaction(fields.encode(&genesis.network)?, &genesis);
        let proved = [(&made, &signer)].into_iter();
        let bytes = Batch::encode(&genesis.network, &signer, proved, |_| Vec::new())?;
        Ok((
            JudgedEntry::new(Entry::decode(&genesis.network, bytes)?, [true]),
            body,
        ))
    };
    let entries = (0..BATCHES).map(entry).collect::<Result<_>>()?;
    let header = Header {
        height,
        first_position: (height - 1) * NOTES,
        note_count: NOTES as u32,
        transaction_count: BATCHES as u32,
        ..genesis
    };
    Ok(NewBlock {
        header: network.sign(header).check(&network.genesis)?,
        entries,
        links: vec![0; BATCHES],
        transactions: ListTree::new(vec![Hash::ZERO; BATCHES]),
        notes: ListTree::new(vec![Hash::ZERO; NOTES as usize]),
    })
}
