use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_archive::Archive;
use tally_files::Bodies;
use tempfile::{TempDir, tempdir};

use crate::model::{Chain, ON_DISK};

/// Every file under `dir`, by its path from there.
fn files(dir: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in dir.read_dir().unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        match entry.path().is_dir() {
            true => found.extend(files(&entry.path()).iter().map(|file| name.join(file))),
            false => found.push(name),
        }
    }
    found.sort();
    found
}

fn put(dir: &Path, file: &Path, bytes: &[u8]) {
    fs::create_dir_all(dir.join(file).parent().unwrap()).unwrap();
    fs::write(dir.join(file), bytes).unwrap();
}

fn copy(dir: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for file in files(dir) {
        put(copy.path(), &file, &fs::read(dir.join(&file)).unwrap());
    }
    copy
}

fn store(chain: &Chain, dir: &Path, heights: std::ops::Range<u64>) {
    let archive = chain.open(dir, ON_DISK);
    chain.append(dir, &archive, heights);
    archive.sync().unwrap();
}

#[test]
fn a_damaged_file_is_never_served_and_is_repaired() {
    let (sound, chain) = (tempdir().unwrap(), Chain::new(11, [25; 5]));
    store(&chain, sound.path(), 1..chain.end());
    let rng = &mut ChaCha8Rng::seed_from_u64(11);
    let mut noticed = 0;
    for file in files(sound.path()) {
        let bytes = fs::read(sound.path().join(&file)).unwrap();
        let flipped = |at: usize| {
            let mut bytes = bytes.clone();
            bytes[at] ^= 0x10;
            Some(bytes)
        };
        let anywhere = [(); 3].map(|()| rng.random_range(..bytes.len()));
        let mut harms = vec![flipped(0), flipped(bytes.len() - 1)];
        harms.extend(anywhere.map(flipped));
        harms.extend([Some(bytes[..bytes.len() / 2].to_vec()), None]);
        harms.extend(tally_fuzz::mutants(&[&bytes]).take(6).map(Some));
        for harm in harms {
            let dir = copy(sound.path());
            match harm {
                Some(bytes) => put(dir.path(), &file, &bytes),
                None => fs::remove_file(dir.path().join(&file)).unwrap(),
            }
            let archive = chain.open(dir.path(), ON_DISK);
            chain.repair_and_compare(&archive);
            noticed += usize::from(archive.latest_damage().is_some());
        }
    }
    assert!(noticed > 0);
}

#[test]
fn blocks_that_were_out_of_reach_are_taken_back_after_a_restart() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(16, [10; 8]));
    store(&chain, dir.path(), 1..5);
    let (bodies, away) = (dir.path().join("bodies"), dir.path().join("away"));
    fs::rename(&bodies, &away).unwrap();
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 5..chain.end());
    (1..5).for_each(|height| assert!(archive.verify(height).is_err()));
    assert_eq!(archive.take_back(1..5), 0);
    archive.sync().unwrap();
    drop(archive);

    for file in files(&away) {
        fs::rename(away.join(&file), bodies.join(&file)).unwrap();
    }
    let archive = chain.open(dir.path(), ON_DISK);
    assert!(archive.gaps(chain.end()).into_iter().eq(Some(1..5)));
    assert_eq!(archive.take_back(1..5), 4);
    crate::model::eventually(|| chain.compare(&archive).is_ok());
}

#[test]
fn fetched_blocks_outlast_a_kill_that_comes_before_any_sync() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(5, [5; 8]));
    store(&chain, dir.path(), 6..chain.end());
    let archive = chain.open(dir.path(), ON_DISK);
    chain.restore(&archive, 1..6);
    assert_eq!(archive.gaps(chain.end()), []);
    drop(archive);
    let archive = chain.open(dir.path(), ON_DISK);
    assert_eq!(archive.gaps(chain.end()), []);
    chain.repair_and_compare(&archive);
}

#[test]
fn a_slot_that_a_lost_chain_has_left_is_not_taken_back() {
    let (dir, lost) = (tempdir().unwrap(), Chain::new(5, [25; 8]));
    store(&lost, dir.path(), 1..4);
    let held = fs::read(dir.path().join("archive/held")).unwrap();
    store(&lost, dir.path(), 4..6);
    put(dir.path(), "archive/held".as_ref(), &held);

    let fork = Chain::new(5, [25, 25, 25, 9, 9, 9]);
    let archive = fork.open(dir.path(), ON_DISK);
    fork.restore(&archive, 6..7);
    assert!(archive.gaps(7).into_iter().eq(Some(4..6)));
    assert_eq!(archive.take_back(4..6), 0);
}

/// Between two syncs any file may be missing, old or new, and any sector of one old or new.
#[test]
fn a_loss_of_power_keeps_every_synced_block_and_a_replay_restores_the_rest() {
    let (after, chain) = (tempdir().unwrap(), Chain::new(12, [10; 24]));
    let synced = 9;
    store(&chain, after.path(), 1..synced);
    let before = copy(after.path());
    store(&chain, after.path(), synced..chain.end());

    let rng = &mut ChaCha8Rng::seed_from_u64(12);
    for _ in 0..12 {
        let dir = copy(before.path());
        for file in files(after.path()) {
            let mut bytes = fs::read(after.path().join(&file)).unwrap();
            let old = fs::read(before.path().join(&file)).unwrap_or_default();
            if file.ends_with("catalog") || file.ends_with("chain") {
                for (sector, new) in bytes.chunks_mut(512).enumerate() {
                    if rng.random_bool(0.5) {
                        let old = old.iter().skip(512 * sector).chain([&0; 512]);
                        new.iter_mut().zip(old).for_each(|(new, old)| *new = *old);
                    }
                }
            } else if file.ends_with("held") || (old.is_empty() && rng.random_bool(0.3)) {
                put(dir.path(), &file.with_extension("unfinished"), &bytes[..9]);
                continue;
            }
            put(dir.path(), &file, &bytes);
        }

        let archive = chain.open(dir.path(), ON_DISK);
        for height in 0..synced {
            chain.compare_block(&archive, height).unwrap();
        }
        chain.append(dir.path(), &archive, synced..chain.end());
        archive.sync().unwrap();
        crate::model::eventually(|| chain.compare(&archive).is_ok());
        assert_eq!(archive.latest_damage(), None);
    }
}

#[test]
fn a_replayed_block_is_not_written_twice() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(13, [10; 4]));
    store(&chain, dir.path(), 1..chain.end());
    let written = files(&dir.path().join("archive"));
    store(&chain, dir.path(), 1..chain.end());
    assert_eq!(files(&dir.path().join("archive")), written);
    chain.compare(&chain.open(dir.path(), ON_DISK)).unwrap();
}

#[test]
fn a_failed_write_is_never_reported_as_synced() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(14, [10; 2]));
    let archive = chain.open(dir.path(), ON_DISK);
    archive.sync().unwrap();
    fs::create_dir(dir.path().join("archive/held.unfinished")).unwrap();
    chain.append(dir.path(), &archive, 1..2);
    for _ in 0..2 {
        let error = archive.sync().unwrap_err().to_string();
        assert!(error.contains("archive/held"), "{error}");
    }
}

#[test]
fn a_file_of_a_later_version_is_refused_and_left_alone() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(15, [10]));
    store(&chain, dir.path(), 1..chain.end());
    let version = 2u32.to_le_bytes();
    let checksum = crc32fast::hash(&[&0u64.to_le_bytes()[..], &version].concat());
    let held = [version, checksum.to_le_bytes()].concat();
    put(dir.path(), "archive/held".as_ref(), &held);

    let bodies = Bodies::open(&dir.path().join("bodies")).unwrap();
    let genesis = &chain.network.genesis;
    let opened = Archive::open(&dir.path().join("archive"), bodies, genesis, ON_DISK);
    let error = opened.err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported, "{error}");
    assert_eq!(fs::read(dir.path().join("archive/held")).unwrap(), held);
}

#[test]
fn a_copy_that_had_synced_no_block_makes_the_first_again_when_it_is_cut_back() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(5, [25; 3]));
    fs::create_dir(dir.path().join("archive")).unwrap();
    tally_archive::cut_back(&dir.path().join("archive"), 0).unwrap();
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    archive.sync().unwrap();
    archive.verify(0).unwrap();
    assert_eq!(archive.damage_count(), 0);
}

#[test]
fn a_copy_that_is_cut_back_keeps_no_trace_of_the_blocks_after() {
    let (whole, lost) = (tempdir().unwrap(), Chain::new(5, [25; 20]));
    store(&lost, whole.path(), 1..lost.end());
    for height in [4, 7, 8, 10, 15] {
        let dir = copy(whole.path());
        tally_archive::cut_back(&dir.path().join("archive"), height as u64 + 1).unwrap();
        // Without its list of heights, it trusts every slot of the catalog.
        if height % 2 == 0 {
            fs::remove_file(dir.path().join("archive/held")).unwrap();
        }
        let fork = Chain::new(5, [vec![25; height], vec![9; 20 - height]].concat());
        assert_eq!(fork.header(height as u64), lost.header(height as u64));
        let (archive, end) = (fork.open(dir.path(), ON_DISK), fork.end());
        assert!(
            archive
                .gaps(end)
                .into_iter()
                .eq(Some(height as u64 + 1..end))
        );
        fork.append(dir.path(), &archive, height as u64 + 1..end);
        archive.sync().unwrap();
        fork.repair_and_compare(&archive);
        assert_eq!(archive.damage_count(), 0);
    }
}

#[test]
fn forgetting_the_newest_blocks_leaves_a_gap_a_gap_and_finds_no_damage() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(3, [5; 8]));
    store(&chain, dir.path(), 4..chain.end());
    tally_archive::forget_from(&dir.path().join("archive"), 7).unwrap();
    let archive = chain.open(dir.path(), ON_DISK);
    assert_eq!(archive.gaps(chain.end()), [1..4, 7..chain.end()]);
    chain.restore(&archive, 1..4);
    chain.append(dir.path(), &archive, 7..chain.end());
    chain.repair_and_compare(&archive);
    assert_eq!(archive.damage_count(), 0);
}

#[test]
fn an_empty_folder_that_forgets_all_after_genesis_finds_no_damage_in_block_0() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(3, [5; 2]));
    let folder = dir.path().join("archive");
    std::fs::create_dir(&folder).unwrap();
    tally_archive::forget_from(&folder, 1).unwrap();
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    chain.repair_and_compare(&archive);
    assert_eq!(archive.damage_count(), 0);
}
