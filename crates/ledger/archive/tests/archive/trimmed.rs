//! An archive that deletes its oldest blocks, as a mirror's does.

use tally_archive::{Limits, forget_from, keep_mailboxes_up_to};
use tempfile::tempdir;

use crate::model::{Chain, ON_DISK};

/// All the blocks of a test end in one run.
const ONE_RUN: Limits = Limits {
    blocks_per_flush: 1000,
    ..ON_DISK
};

#[test]
fn the_mailbox_index_stays_whole_whichever_block_a_restart_goes_back_to() {
    let chain = Chain::new(5, [60, 0, 60, 60, 60, 0, 60, 60]);
    for last in 2..chain.end() {
        let dir = tempdir().unwrap();
        let archive = chain.open(dir.path(), ONE_RUN);
        chain.append(dir.path(), &archive, 1..chain.end());
        archive.forget_before(last).unwrap();
        drop(archive);

        let folder = dir.path().join("archive");
        // As after a start that was cut off.
        for _ in 0..2 {
            keep_mailboxes_up_to(&folder, chain.header(last)).unwrap();
        }
        forget_from(&folder, last + 1).unwrap();
        let archive = chain.open(dir.path(), ONE_RUN);
        chain.append(dir.path(), &archive, last + 1..chain.end());
        chain.compare_mailboxes(&archive, 7).unwrap();
        chain.restore(&archive, 1..last);
        chain.compare_histories(&archive).unwrap();
        assert_eq!(archive.damage_count(), 0);
    }
}

#[test]
fn segments_of_fetched_blocks_count_as_old_and_are_closed_once_blocks_are_deleted() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(5, [5; 8]));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 6..chain.end());
    chain.restore(&archive, 3..6);
    archive.forget_before(2).unwrap();
    for folder in archive.segment_folders() {
        let segments = folder.segments().unwrap();
        let newest_in = |it: &tally_files::Segment| archive.newest_block_in(it.id).unwrap();
        let mut newest = Vec::from_iter(segments.iter().map(newest_in));
        newest.sort_unstable();
        assert_eq!(newest, [5, chain.end() - 1]);
        assert!(segments.iter().any(|it| it.is_closed && newest_in(it) == 5));
    }
}
