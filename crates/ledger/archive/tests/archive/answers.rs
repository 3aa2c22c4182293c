use tally_archive::{Limits, ReadError};
use tally_protocol::Hash;
use tempfile::tempdir;

use crate::model::{BUSY, Chain, ON_DISK, eventually, tag};

#[test]
fn a_block_answers_alike_from_memory_and_from_disk() {
    let (dir, chain) = (
        tempdir().unwrap(),
        Chain::new(1, [0, 1, 2, 39, 40, 0, 81, 1500]),
    );
    let archive = chain.open(dir.path(), Limits::default());
    chain.append(dir.path(), &archive, 1..chain.end());
    chain.compare(&archive).unwrap();
    archive.sync().unwrap();
    drop(archive);

    let archive = chain.open(dir.path(), ON_DISK);
    assert_eq!(archive.gaps(chain.end()), []);
    chain.compare(&archive).unwrap();
}

#[test]
fn each_note_arrives_exactly_once_at_any_page_size_while_runs_are_merged() {
    let dir = tempdir().unwrap();
    let chain = Chain::new(2, (0..60).map(|height| height % 7 * 12));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    for page in [1, 2, 3, 254, 255, 256, 10_000] {
        chain.compare_mailboxes(&archive, page).unwrap();
    }
}

#[test]
fn a_read_sees_no_note_after_its_tip() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(3, [50; 6]));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    archive.sync().unwrap();
    for end in (0..chain.end()).map(|height| chain.header(height).next_position()) {
        let mut expected = chain.mailbox(tag(1));
        expected.retain(|position| *position < end);
        assert_eq!(archive.find_notes(tag(1), 0..end, 999).unwrap(), expected);
    }
}

#[test]
fn a_run_with_three_levels_of_pages_is_searched_from_any_position() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(4, [55_000]));
    assert!(chain.next_position() > 255 * 255);
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    archive.sync().unwrap();
    chain.compare_mailboxes(&archive, 97).unwrap();
}

#[test]
fn the_number_of_runs_does_not_grow_with_the_chain() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(5, [3; 120]));
    let archive = chain.open(dir.path(), ON_DISK);
    for height in 1..chain.end() {
        chain.append(dir.path(), &archive, height..height + 1);
        archive.sync().unwrap();
    }
    let files = || dir.path().join("archive/mailbox").read_dir().unwrap();
    eventually(|| archive.mailbox_runs() <= 16 && files().count() <= 16);
    chain.compare_mailboxes(&archive, 10).unwrap();
}

#[test]
fn every_block_has_a_path_to_every_later_one() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(6, [0; 70]));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    for later in 0..chain.end() {
        for height in 0..=later {
            chain.compare_path(&archive, height, later).unwrap();
        }
    }
}

#[test]
fn a_gap_is_not_here_yet_rather_than_empty() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(7, [20; 20]));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..4);
    chain.append(dir.path(), &archive, 13..chain.end());
    archive.sync().unwrap();
    drop(archive);

    let archive = chain.open(dir.path(), ON_DISK);
    assert_eq!(
        archive.gaps(chain.end()),
        [std::ops::Range { start: 4, end: 13 }]
    );
    let (missing, end) = (chain.header(8).first_position, chain.next_position());
    let not_here = |result| matches!(result, Err(ReadError::NotHereYet { .. }));
    assert!(not_here(chain.compare_block(&archive, 8)));
    assert!(not_here(archive.height_of(missing).map(drop)));
    assert!(not_here(chain.compare_path(&archive, 15, 20)));
    for from in [0, missing] {
        assert!(not_here(
            archive.find_notes(tag(1), from..end, 999).map(drop)
        ));
    }
    let from = chain.header(13).first_position;
    let mut after_the_gap = chain.mailbox(tag(1));
    after_the_gap.retain(|position| *position >= from);
    let found = archive.find_notes(tag(1), from..end, 999).unwrap();
    assert_eq!(found, after_the_gap);
    chain.compare_block(&archive, 13).unwrap();

    chain.repair_and_compare(&archive);
    assert_eq!(archive.damage_count(), 0);
}

#[test]
fn a_peers_chain_peaks_give_paths_without_older_blocks_only_if_they_match_the_header() {
    let (dirs, chain) = (
        [tempdir().unwrap(), tempdir().unwrap()],
        Chain::new(8, [0; 40]),
    );
    let [peer, rebuilt] = [0, 1].map(|at| chain.open(dirs[at].path(), ON_DISK));
    chain.append(dirs[0].path(), &peer, 1..chain.end());
    chain.append(dirs[1].path(), &rebuilt, 27..chain.end());

    let peaks = peer.chain_peaks(27).unwrap();
    let mut altered = peaks.clone();
    altered[1] = Hash([1; 32]);
    assert!(!rebuilt.learn_chain_peaks(chain.header(27), &altered));
    assert!(!rebuilt.learn_chain_peaks(chain.header(27), &[chain.header(27).chain_root]));
    assert!(chain.compare_path(&rebuilt, 27, 40).is_err());

    assert!(rebuilt.learn_chain_peaks(chain.header(27), &peaks));
    for height in 27..chain.end() {
        chain.compare_path(&rebuilt, height, 40).unwrap();
    }
}

#[test]
fn an_old_nonce_is_found_without_the_blocks_long_after_it() {
    let (dir, chain) = (tempdir().unwrap(), Chain::upgraded_at(1, 9, [4; 400]));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..100);
    chain.append(dir.path(), &archive, 399..chain.end());
    archive.sync().unwrap();
    let (history, latest) = (&chain.histories[&BUSY], chain.latest(&BUSY));
    for nonce in 1..=64 {
        let found = archive.block_of_nonce(&BUSY, nonce, &latest).unwrap();
        assert_eq!(found, Some(history[nonce as usize - 1]));
    }
    let in_the_gap = archive.block_of_nonce(&BUSY, latest.nonce / 2, &latest);
    assert!(matches!(in_the_gap, Err(ReadError::NotHereYet { .. })));

    chain.repair_and_compare(&archive);
    assert_eq!(archive.damage_count(), 0);
}

#[test]
fn a_wrong_link_gives_no_wrong_block_and_its_block_is_fetched_again() {
    let (dir, mut chain) = (tempdir().unwrap(), Chain::upgraded_at(1, 10, [12; 6]));
    let sound = chain.links.clone();
    chain.links[5].fill(2);
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    archive.sync().unwrap();
    assert!(chain.compare_histories(&archive).is_err());
    assert_eq!(archive.gaps(chain.end()).pop(), Some(5..6));
    chain.links = sound;
    chain.repair_and_compare(&archive);
}
