//! Files of ruled accounts that release 0.5.0 wrote, in `release-5/`. It kept no record of past policies.

use std::{fs, path::Path};

use tally_protocol::Genesis;
use tally_wallet::{DocumentError, Proposed, Store, Wallet};

fn released(name: &str) -> Vec<u8> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-5");
    fs::read(folder.join(name)).unwrap()
}

/// As the first run after the update finds it, and as the second does.
fn updated(name: &str) -> [(Wallet, Genesis); 2] {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join(name);
    fs::write(&path, released(name)).unwrap();
    [(); 2].map(|()| {
        let store = Store::open(&path, None).unwrap();
        let genesis = store.book().network().unwrap().keyring.genesis().clone();
        (Wallet::load(&genesis, store.load().unwrap()), genesis)
    })
}

/// The approver's role was removed after the proposal, and the same policy was then set again.
#[test]
fn an_updated_approver_knows_that_a_proposal_was_ended() {
    let text = String::from_utf8(released("ended-proposal")).unwrap();
    for (wallet, genesis) in updated("approver") {
        let mut ended: Proposed = text.parse().unwrap();
        let (order, later) = ((ended.key.clone(), ended.action.clone()), u64::MAX);
        let approved = wallet.approve(&genesis.network(), &mut ended);
        assert_eq!(approved, Err(DocumentError::Outdated));
        let mut anew = wallet.propose(order, later, 0).unwrap();
        wallet.approve(&genesis.network(), &mut anew).unwrap();
    }
}

/// She is on the board of an account that has rotated, and has only started a recovery.
#[test]
fn an_updated_claimant_is_not_taken_for_an_heir() {
    for (wallet, _) in updated("claimant") {
        assert!(!wallet.has_inherited());
    }
}

#[test]
fn a_file_gets_the_version_that_release_5_refuses_once_it_is_opened_for_writing() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    fs::write(&path, released("approver")).unwrap();
    // The last byte of SQLite's `user_version`.
    let version = || fs::read(&path).unwrap()[63];
    let history = || {
        tally_wallet::Book::open(&path)
            .unwrap()
            .history()
            .unwrap()
            .len()
    };
    let entries = history();
    assert_eq!(version(), 8);
    drop(Store::open(&path, None).unwrap());
    assert_eq!((version(), history()), (9, entries));
}
