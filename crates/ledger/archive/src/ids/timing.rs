//! Times the index of ids. Run it in a release build, with `--ignored --nocapture` and `TMPDIR` on a disk.

use std::{fs::File, sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{Advice, fadvise};
use tally_protocol::testing::TestNetwork;

use super::{IdStart, Ids, Row};
use crate::runs::{self, Run};

/// A block of a country's evening has 6,400 transactions and 3,750 notes.
const BLOCK_ROWS: usize = 10_150;

fn add_block(index: &Ids, height: u64, ids: impl Iterator<Item = IdStart>) {
    let mut header = TestNetwork::default().genesis.header();
    header.height = height;
    let rows = ids.map(|id| Row::new(id, height)).collect();
    index.add(Run::of_block(&header, rows));
}

#[test]
#[ignore = "it is a benchmark"]
fn the_cost_of_a_row() {
    const BLOCKS: u64 = 64 * 64;
    let dir = tempfile::tempdir().unwrap();
    let index = Ids::open(dir.path(), Arc::default()).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let start = Instant::now();
    let mut merging = 0.0;
    for height in 1..=BLOCKS {
        add_block(&index, height, (0..BLOCK_ROWS).map(|_| rng.random()));
        if height % 64 == 0 {
            index.flush().unwrap();
            let start = Instant::now();
            while index.compact(&|| false).unwrap() {}
            merging += start.elapsed().as_secs_f64();
        }
    }
    let searched = index.candidates([0; 5]).unwrap().searched;
    assert!(searched.into_iter().flatten().eq(1..=BLOCKS));
    let ns_a_row = |seconds: f64| seconds * 1e9 / (BLOCKS as f64 * BLOCK_ROWS as f64);
    println!(
        "A row takes {:.0} ns to write, and {:.0} ns to merge into {} files.",
        ns_a_row(start.elapsed().as_secs_f64() - merging),
        ns_a_row(merging),
        index.runs().len()
    );
}

/// A search reads the same few pages of each file whatever its size, so the files here are small.
#[test]
#[ignore = "it is a benchmark"]
fn a_search_of_a_months_files() {
    const FILES: u64 = 400;
    let dir = tempfile::tempdir().unwrap();
    let index = Ids::open(dir.path(), Arc::default()).unwrap();
    let ids_of = |height| {
        let mut rng = ChaCha8Rng::seed_from_u64(height);
        (0..1 << 20).map(move |_| rng.random::<IdStart>())
    };
    for height in 1..=FILES {
        add_block(&index, height, ids_of(height));
        index.flush().unwrap();
    }
    let files = runs::run_files(&dir.path().join("ids")).unwrap();
    let mut waits = Vec::from_iter((1..=FILES).step_by(20).map(|height| {
        for (path, _) in &files {
            fadvise(File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
        let start = Instant::now();
        let found = index.candidates(ids_of(height).next().unwrap()).unwrap();
        assert!(found.heights.contains(&height));
        start.elapsed()
    }));
    waits.sort();
    println!(
        "With an empty page cache, a search of {FILES} files takes {:.0?}, and at most {:.0?}.",
        waits[waits.len() / 2],
        waits[waits.len() - 1]
    );
}
