//! Listings across blocks that will never come.

use std::iter::once;

use tempfile::tempdir;

use crate::model::{Chain, ON_DISK, eventually, tag};

#[test]
fn a_listing_passes_a_gap_once_all_of_it_is_given_up_and_names_only_notes_that_have_paths() {
    let (dirs, chain) = ([(); 2].map(|()| tempdir().unwrap()), Chain::new(3, [9; 40]));
    let [peer, archive] = [0, 1].map(|at| chain.open(dirs[at].path(), ON_DISK));
    chain.append(dirs[0].path(), &peer, 1..chain.end());
    chain.append(dirs[1].path(), &archive, 1..11);
    assert!(archive.learn_chain_peaks(chain.header(27), &peer.chain_peaks(27).unwrap()));
    chain.append(dirs[1].path(), &archive, 27..chain.end());
    archive.sync().unwrap();
    let (all, mut expected) = (0..chain.next_position(), chain.mailbox(tag(1)));
    archive.give_up(once(11..26)).unwrap();
    assert!(archive.find_notes(tag(1), all.clone(), 999).is_err());
    assert_eq!(archive.awaited(chain.end()).pop(), Some(26..27));

    archive.give_up(once(26..27)).unwrap();
    drop(archive);
    let archive = chain.open(dirs[1].path(), ON_DISK);
    expected.retain(|it| *it >= chain.header(27).first_position);
    assert!(archive.awaited(chain.end()).is_empty());
    for limit in [2, expected.len()] {
        let found = archive.find_notes(tag(1), all.clone(), limit).unwrap();
        assert_eq!(found, expected[..limit]);
    }

    chain.restore(&archive, 11..27);
    eventually(|| archive.find_notes(tag(1), all.clone(), 999).ok() == Some(chain.mailbox(tag(1))));
}
