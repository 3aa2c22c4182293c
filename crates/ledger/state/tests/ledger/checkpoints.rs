//! Checkpoints through crashes, damage and transfer.

use std::cell::{Cell, RefCell};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use tally_ledger::{Checkpoint, Checkpoints, Ledger, StorageError};
use tally_protocol::{Directive, Genesis, IntentFields, Rejection};
use tempfile::{TempDir, tempdir};

use crate::support::{CLOSE, Chain, account, notes, nullifier, prover};

const ERA: u64 = 1000;

/// A chain whose era 0 is on disk and whose era 2 is in memory, each with `ERA` spent notes.
struct Saved {
    chain: Chain,
    checkpoints: Checkpoints,
    dir: TempDir,
}

impl Saved {
    fn new() -> Self {
        Self::keeping(tally_ledger::DEFAULT_RESIDENT_ERAS)
    }

    fn keeping(resident_eras: usize) -> Self {
        let mut chain = Chain::new(2000, ERA);
        for _ in 0..2 {
            let outputs = notes(ERA as usize);
            chain.commit(&[&IntentFields {
                outputs,
                ..chain.next(account(0))
            }]);
        }
        let dir = tempdir().unwrap();
        let mut saved = Self {
            chain,
            checkpoints: Checkpoints::open(dir.path())
                .unwrap()
                .with_resident_eras(resident_eras),
            dir,
        };
        saved.spend(0, 0..ERA);
        saved.spend(2, 0..ERA);
        saved.save();
        saved
    }

    /// Era 0 has 50 more, in a patch.
    fn patched() -> Self {
        let mut saved = Self::new();
        saved.chain.open_register();
        saved.spend(0, 10 * ERA..10 * ERA + 50);
        saved.save();
        assert_eq!(saved.eras_with("patch"), ["era0"]);
        saved
    }

    fn eras_with(&self, extension: &str) -> Vec<String> {
        let era = |it: PathBuf| Some(it.file_name()?.to_str()?.split('-').next()?.to_owned());
        let files = self.files().into_iter();
        let files = files.filter(|it| it.extension().unwrap() == extension);
        files.filter_map(era).collect()
    }

    fn spend(&mut self, era: u32, indexes: Range<u64>) {
        let payer = indexes.start % 2000;
        let spent: Vec<_> = indexes.map(|index| nullifier(era, index)).collect();
        assert_eq!(
            self.chain.commit(&[&self.chain.spend(payer, &spent)]),
            [Ok(())]
        );
    }

    fn save(&mut self) -> Checkpoint {
        let checkpoint = self
            .checkpoints
            .write(self.chain.view(), b"position".to_vec())
            .unwrap();
        self.chain.ledger.adopt(&checkpoint).unwrap();
        checkpoint
    }

    fn files(&self) -> Vec<PathBuf> {
        self.checkpoints.latest().unwrap().files()
    }

    fn genesis(&self) -> Genesis {
        self.chain.network.genesis.clone()
    }

    /// Restarts from `dir`, and reads every spent note of era 0.
    fn restart(&self, dir: &Path) -> Result<Ledger, StorageError> {
        let checkpoints = Checkpoints::open(dir)?;
        let ledger = Ledger::from_checkpoint(self.genesis(), checkpoints.latest().unwrap())?;
        for index in 0..ERA {
            assert_eq!(ledger.view().spent_at(&nullifier(0, index))?, Some(3));
        }
        Ok(ledger)
    }
}

fn copy(files: &[PathBuf]) -> TempDir {
    let dir = tempdir().unwrap();
    for file in files {
        fs::copy(file, dir.path().join(file.file_name().unwrap())).unwrap();
    }
    dir
}

fn bytes<'a>(files: impl IntoIterator<Item = &'a PathBuf>) -> u64 {
    files
        .into_iter()
        .map(|file| file.metadata().unwrap().len())
        .sum()
}

fn flip_byte(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 0x10;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_restart_keeps_the_position_the_revocations_and_the_reference_blocks() {
    let mut saved = Saved::new();
    let waiting = saved.chain.transaction(&saved.chain.next(account(7)));
    saved
        .chain
        .close(&[saved.chain.directive(Directive::Revoke(prover()))]);
    saved.save();
    assert_eq!(
        Checkpoints::open(saved.dir.path())
            .unwrap()
            .latest()
            .unwrap()
            .position(),
        b"position"
    );

    let mut restarted = saved.restart(saved.dir.path()).unwrap();
    let other = tally_protocol::testing::key(50).public();
    let entries = [saved
        .chain
        .batch_by(other, &[(waiting.clone(), prover()), (waiting, other)])];
    let applied = restarted.apply(&entries, &CLOSE).unwrap();
    assert_eq!(applied.verdicts, [[Err(Rejection::RevokedProver), Ok(())]]);
    assert_eq!(
        applied.header,
        saved.chain.ledger.apply(&entries, &CLOSE).unwrap().header
    );
}

#[test]
fn an_era_on_disk_refuses_a_second_spend_and_takes_a_first() {
    let mut saved = Saved::new();
    let (spent, fresh) = (nullifier(0, 5), nullifier(0, ERA));
    let chain = &mut saved.chain;
    let verdicts = chain.commit(&[&chain.spend(1, &[spent]), &chain.spend(2, &[fresh])]);
    assert_eq!(verdicts, [Err(Rejection::NoteSpent), Ok(())]);
    let view = chain.view();
    let proof = view.nullifier_proof(&fresh).unwrap();
    assert_eq!(
        proof.check(view.genesis(), view.header(), &fresh),
        Ok(Some(5))
    );
}

#[test]
fn a_checkpoint_writes_little_more_than_what_changed_and_its_files_stay_few() {
    let mut saved = Saved::new();
    let (whole, mut written) = (bytes(&saved.files()), 0);
    for round in ERA..ERA + 40 {
        let before = saved.files();
        saved.spend(0, round..round + 1);
        saved.spend(2, round..round + 1);
        let files = saved.save().files();
        written += bytes(files.iter().filter(|file| !before.contains(file)));
        saved.checkpoints.prune().unwrap();
        assert_eq!(fs::read_dir(saved.dir.path()).unwrap().count(), files.len());
        assert!(files.len() <= 20, "{files:?}");
    }
    assert!(
        written / 40 < whole / 20,
        "{written} bytes in 40 checkpoints of {whole}"
    );
}

#[test]
fn a_long_checkpoint_that_is_drafted_while_blocks_go_on_holds_a_late_state_whole() {
    const ACCOUNTS: u64 = 250_000;
    let (chain, dir) = (RefCell::new(Chain::new(ACCOUNTS, ERA)), tempdir().unwrap());
    let calls = Cell::new(0);
    let newest = || {
        let (chain, call) = (&mut *chain.borrow_mut(), calls.replace(calls.get() + 1));
        if call % 16 == 0 {
            // One account pays in every block, and the others once.
            let spend = chain.spend(0, &[nullifier(0, call)]);
            let verdicts = chain.commit(&[&spend, &chain.next(account(1 + call))]);
            assert_eq!(verdicts, [Ok(()), Ok(())]);
        }
        (chain.view().clone(), chain.view().height())
    };
    let mut checkpoints = Checkpoints::open(dir.path()).unwrap();
    let (draft, height) = checkpoints.draft(newest).unwrap();
    let checkpoint = checkpoints.commit(draft, Vec::new()).unwrap();
    checkpoints.prune().unwrap();

    let view = chain.into_inner().view().clone();
    assert!(height > 100);
    assert_eq!(height, view.height());
    let restarted = Ledger::from_checkpoint(view.genesis().clone(), &checkpoint).unwrap();
    assert_eq!(restarted.view().header(), view.header());
    assert!(bytes(&checkpoint.files()) < ACCOUNTS * 81);
}

#[test]
fn late_claims_are_saved_as_pages_while_a_peer_may_be_too_old_for_patches() {
    let mut saved = Saved::new();
    saved.spend(0, ERA..ERA + 1);
    saved.save();
    assert_eq!(saved.eras_with("pages"), ["era0", "era0"]);
    assert!(saved.eras_with("patch").is_empty());
}

#[test]
fn over_the_budget_the_largest_patch_becomes_pages_and_no_claim_is_forgotten() {
    let mut saved = Saved::patched();
    let checkpoints = Checkpoints::open(saved.dir.path()).unwrap();
    saved.checkpoints = checkpoints
        .with_resident_eras(0)
        .with_late_claim_bytes(20_000);
    saved.save();
    let mut patched = Vec::new();
    for first in (ERA..ERA + 400).step_by(100) {
        saved.spend(2, first..first + 100);
        saved.save();
        patched.push(saved.eras_with("patch").join(" "));
    }
    assert_eq!(patched, ["era0 era2", "era0", "era0 era2", "era0"]);
    saved.checkpoints.prune().unwrap();
    saved.chain.ledger = saved.restart(saved.dir.path()).unwrap();
    for spent in [
        nullifier(0, 10 * ERA),
        nullifier(2, ERA),
        nullifier(2, ERA + 399),
    ] {
        let again = saved.chain.spend(1, &[spent]);
        assert_eq!(saved.chain.commit(&[&again]), [Err(Rejection::NoteSpent)]);
    }
}

#[test]
fn a_damaged_patch_is_written_again_from_memory() {
    let mut saved = Saved::patched();
    let mut files = saved.files().into_iter();
    flip_byte(
        &files.find(|it| it.extension().unwrap() == "patch").unwrap(),
        100,
    );
    assert!(saved.checkpoints.latest().unwrap().verify().is_err());
    saved.checkpoints.forget_runs();
    saved.save().verify().unwrap();
    let restarted = saved.restart(saved.dir.path()).unwrap();
    let spent_at = restarted.view().spent_at(&nullifier(0, 10 * ERA));
    assert_eq!(spent_at.unwrap(), Some(6));
}

#[test]
fn a_ledger_adopts_a_peers_checkpoint_whose_patch_has_what_its_own_pages_had() {
    let (mut saved, mut peer) = (Saved::patched(), Saved::patched());
    saved.checkpoints = Checkpoints::open(saved.dir.path())
        .unwrap()
        .with_late_claim_bytes(0);
    for replica in [&mut saved, &mut peer] {
        replica.chain.idle(1);
    }
    saved.save();
    for replica in [&mut saved, &mut peer] {
        replica.spend(0, ERA..ERA + 1);
    }
    let staging = copy(&peer.save().files());
    saved.spend(0, ERA + 1..ERA + 2);
    let installed = saved.checkpoints.install(staging.path()).unwrap();
    saved.chain.ledger.adopt(&installed).unwrap();
    saved.save();
    saved.checkpoints.prune().unwrap();
    let restarted = saved.restart(saved.dir.path()).unwrap();
    let spent_at = |index| restarted.view().spent_at(&nullifier(0, index)).unwrap();
    assert_eq!([10 * ERA, ERA, ERA + 1].map(spent_at), [6, 8, 9].map(Some));
}

#[test]
fn a_damaged_era_is_mended_from_a_peer_that_keeps_it_in_memory() {
    let (mut saved, mut peer) = (Saved::new(), Saved::keeping(3));
    assert_eq!(peer.eras_with("pages"), [""; 0]);
    for replica in [&mut saved, &mut peer] {
        replica.spend(0, ERA..ERA + 1);
    }
    let staging = copy(&peer.save().files());
    saved.spend(0, ERA + 1..ERA + 2);
    let is_pages = |it: &PathBuf| it.extension().unwrap() == "pages";
    let pages = saved.files().into_iter().find(is_pages).unwrap();
    flip_byte(&pages, bytes([&pages]) as usize / 2);
    assert!(saved.checkpoints.latest().unwrap().verify().is_err());

    let installed = saved.checkpoints.install_to_adopt(staging.path()).unwrap();
    installed.verify().unwrap();
    assert_eq!(installed.position(), b"position");
    saved.chain.ledger.adopt(&installed).unwrap();
    saved.checkpoints.prune().unwrap();
    for index in 0..ERA {
        let spent_at = saved.chain.view().spent_at(&nullifier(0, index));
        assert_eq!(spent_at.unwrap(), Some(3));
    }
    saved.save().verify().unwrap();
    let restarted = saved.restart(saved.dir.path()).unwrap();
    let spent_at = |index| restarted.view().spent_at(&nullifier(0, index)).unwrap();
    assert_eq!([ERA, ERA + 1].map(spent_at), [5, 6].map(Some));
}

#[test]
fn a_crash_at_any_step_of_writing_leaves_the_old_checkpoint_or_the_new() {
    let mut saved = Saved::new();
    let old = saved.files();
    saved.spend(0, ERA..ERA + 600);
    saved.spend(2, ERA..ERA + 600);
    let mut new = saved.save().files();
    new.retain(|file| !old.contains(file));
    for finished in 0..=new.len() {
        let dir = copy(&[&old, &new[..finished]].concat());
        fs::write(dir.path().join("accounts-6.unfinished"), "half a file").unwrap();
        let mut checkpoints = Checkpoints::open(dir.path()).unwrap();
        checkpoints.prune().unwrap();
        let height = saved.restart(dir.path()).unwrap().view().height();
        assert_eq!(height, if finished == new.len() { 6 } else { 4 });
        checkpoints.write(saved.chain.view(), Vec::new()).unwrap();
        assert_eq!(
            saved.restart(dir.path()).unwrap().view().header(),
            saved.chain.view().header()
        );
    }
}

#[test]
fn a_damaged_or_shortened_file_is_never_served() {
    let saved = Saved::patched();
    for file in saved.files() {
        let size = bytes([&file]) as usize;
        for damage in [
            Some(0),
            Some(13),
            Some(16),
            Some(size / 2),
            Some(size - 1),
            None,
        ] {
            let dir = copy(&saved.files());
            let file = dir.path().join(file.file_name().unwrap());
            match damage {
                Some(at) => flip_byte(&file, at),
                None => fs::write(&file, &fs::read(&file).unwrap()[..size - 1]).unwrap(),
            }
            let result = saved.restart(dir.path());
            assert!(
                matches!(result, Err(StorageError::Damaged { .. })),
                "{file:?}: {result:?}"
            );
        }
    }
}

#[test]
fn a_mangled_file_is_never_served() {
    let saved = Saved::patched();
    for file in saved.files() {
        let (dir, sound) = (copy(&saved.files()), fs::read(&file).unwrap());
        for mangled in tally_fuzz::mutants(&[&sound]).take(50) {
            fs::write(dir.path().join(file.file_name().unwrap()), &mangled).unwrap();
            let restarted = saved.restart(dir.path());
            assert_eq!(restarted.is_ok(), mangled == sound, "{file:?}");
        }
    }
}

#[test]
fn a_block_that_meets_a_damaged_page_fails_and_changes_nothing() {
    let mut saved = Saved::new();
    let pages = saved
        .files()
        .into_iter()
        .find(|file| file.extension().unwrap() == "pages")
        .unwrap();
    flip_byte(&pages, bytes([&pages]) as usize - 10);
    let entries = [saved
        .chain
        .batch(&[&saved.chain.spend(1, &[nullifier(0, 5)])])];
    assert!(saved.chain.ledger.apply(&entries, &CLOSE).is_err());
    assert_eq!(saved.chain.view().height(), 4);
}

#[test]
fn a_peer_catches_up_from_the_files_alone_and_refuses_damaged_ones() {
    let saved = Saved::new();
    let peer_dir = tempdir().unwrap();
    let mut peer = Checkpoints::open(peer_dir.path()).unwrap();
    let behind = Chain::new(2000, ERA);
    peer.write(behind.view(), Vec::new()).unwrap();

    let staging = copy(&saved.files());
    flip_byte(
        &staging.path().join(saved.files()[1].file_name().unwrap()),
        100,
    );
    assert!(matches!(
        peer.install(staging.path()),
        Err(StorageError::Damaged { .. })
    ));
    assert_eq!(
        Checkpoints::open(peer_dir.path())
            .unwrap()
            .latest()
            .unwrap()
            .height(),
        0
    );

    peer.install(copy(&saved.files()).path()).unwrap();
    peer.prune().unwrap();
    assert_eq!(
        saved.restart(peer_dir.path()).unwrap().view().header(),
        saved.chain.view().header()
    );
    assert!(matches!(
        peer.write(behind.view(), Vec::new()),
        Err(StorageError::Superseded { .. })
    ));
}

/// Two replicas at one height, whose newest files of pages have the same length and checksum, but
/// point into different older files. Returns each with that file.
fn twins() -> [(Saved, PathBuf); 2] {
    let prefix = |index: u64| nullifier(0, index).digest.0[..2].to_vec();
    let neighbour = (ERA + 1..).find(|it| prefix(*it) == prefix(ERA)).unwrap();
    [false, true].map(|is_later| {
        let mut saved = Saved::new();
        saved.spend(0, ERA..ERA + 1);
        if is_later {
            saved.checkpoints = Checkpoints::open(saved.dir.path().join("later")).unwrap();
            saved.save();
        }
        saved.spend(0, neighbour..neighbour + 1);
        let mut files = saved.save().files().into_iter();
        let newest = files.rfind(|file| file.extension().unwrap() == "pages");
        (saved, newest.unwrap())
    })
}

#[test]
fn twin_files_have_different_names_and_one_in_the_others_place_is_found() {
    let [(saved, own), (_other, twin)] = twins();
    let [own_bytes, twin_bytes] = [&own, &twin].map(|file| fs::read(file).unwrap());
    assert_ne!(own_bytes, twin_bytes);
    assert_eq!(crc32fast::hash(&own_bytes), crc32fast::hash(&twin_bytes));
    assert_ne!(own.file_name(), twin.file_name());

    let checkpoint = saved.checkpoints.latest().unwrap();
    checkpoint.verify().unwrap();
    fs::write(&own, twin_bytes).unwrap();
    assert!(checkpoint.verify().unwrap_err().is_damage());
}

#[test]
fn a_ledger_that_reads_a_twin_adopts_the_sound_file_that_is_installed_under_its_name() {
    let [(mut saved, own), (_other, twin)] = twins();
    let sound = copy(&saved.files());
    fs::copy(twin, own).unwrap();
    let read_all = |saved: &Saved| {
        let read = |index| saved.chain.view().spent_at(&nullifier(0, index)).map(drop);
        (0..ERA).try_for_each(read)
    };
    assert!(read_all(&saved).unwrap_err().is_damage());

    let installed = saved.checkpoints.install(sound.path()).unwrap();
    saved.chain.ledger.adopt(&installed).unwrap();
    read_all(&saved).unwrap();
}

#[test]
fn another_networks_checkpoint_is_refused() {
    let saved = Saved::new();
    let other = Chain::new(0, ERA + 1).network.genesis;
    let result = Ledger::from_checkpoint(other, saved.checkpoints.latest().unwrap());
    assert!(matches!(result, Err(StorageError::OtherNetwork { .. })));
}

#[test]
fn a_manifest_has_the_old_format_until_the_upgrade_and_a_restart_keeps_the_plan() {
    let (mut chain, dir) = (Chain::of_version(1, 10, ERA), tempdir().unwrap());
    let mut checkpoints = Checkpoints::open(dir.path()).unwrap();
    let (version, height) = (2, 3);
    chain.close(&[chain.directive(Directive::Upgrade { version, height })]);
    for expected in [1, 1, 2] {
        let checkpoint = checkpoints.write(chain.view(), Vec::new()).unwrap();
        let manifest = fs::read(checkpoint.files().pop().unwrap()).unwrap();
        assert_eq!(manifest[12..16], [expected, 0, 0, 0]);
        let (genesis, found) = (
            chain.view().genesis().clone(),
            Checkpoints::open(dir.path()).unwrap(),
        );
        chain.ledger = Ledger::from_checkpoint(genesis, found.latest().unwrap()).unwrap();
        assert_eq!(chain.commit(&[&chain.next(account(1))]), [Ok(())]);
    }
}
