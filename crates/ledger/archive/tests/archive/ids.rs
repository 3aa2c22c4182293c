use std::{fs, time::Duration};

use tally_archive::{Archive, Candidates, Limits};
use tally_protocol::Hash;
use tempfile::tempdir;

use crate::model::{Chain, ON_DISK, eventually};

fn find(archive: &Archive, id: Hash) -> Candidates {
    archive.find_id(id.0.as_chunks().0[0]).unwrap()
}

fn assert_finds_every_id(chain: &Chain, archive: &Archive) {
    eventually(|| find(archive, Hash::ZERO).searched.first() == Some(&(0..chain.end())));
    for block in &chain.blocks {
        let (header, trees) = (
            &block.signed.header,
            [block.transaction_tree(), block.note_tree()],
        );
        let ids = trees.iter().flat_map(|it| it.leaves()).copied();
        for id in ids.chain([header.hash()]) {
            assert_eq!(find(archive, id).heights, [header.height]);
        }
    }
    assert!(find(archive, Hash([0xff; 32])).heights.is_empty());
}

#[test]
fn every_id_is_found_also_after_its_index_is_damaged_or_was_never_made() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(5, [0, 900, 3, 40].repeat(6)));
    let archive = chain.open(dir.path(), ON_DISK);
    chain.append(dir.path(), &archive, 1..chain.end());
    archive.sync().unwrap();
    assert_finds_every_id(&chain, &archive);
    drop(archive);

    let ids = dir.path().join("archive/ids");
    for file in fs::read_dir(&ids).unwrap().step_by(2) {
        fs::write(file.unwrap().path(), [7; 5000]).unwrap();
    }
    assert_finds_every_id(&chain, &chain.open(dir.path(), ON_DISK));
    fs::remove_dir_all(ids).unwrap();
    assert_finds_every_id(&chain, &chain.open(dir.path(), ON_DISK));
}

#[test]
fn old_ids_leave_the_index_and_no_younger_one_does() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(6, [2; 200]));
    let ids_kept = Duration::from_secs(10);
    let archive = chain.open(
        dir.path(),
        Limits {
            ids_kept,
            ..ON_DISK
        },
    );
    for height in 1..chain.end() {
        chain.append(dir.path(), &archive, height..height + 1);
        archive.sync().unwrap();
        let oldest = chain.header(height.saturating_sub(10));
        assert_eq!(find(&archive, oldest.hash()).heights, [oldest.height]);
        // As in a real chain, merges keep up with the blocks.
        eventually(|| {
            fs::read_dir(dir.path().join("archive/ids"))
                .unwrap()
                .count()
                < 24
        });
    }
    eventually(|| find(&archive, chain.header(1).hash()).heights.is_empty());
    assert!(find(&archive, Hash::ZERO).searched[0].start > 1);
}
