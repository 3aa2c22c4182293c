//! Blocks far larger than a batch, written into dead trees' memory, against the plain definition.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use tally_protocol::AccountLeaf;
use tally_protocol::sparse::{SparseProof, subtree_root};

use super::*;
use crate::file::{FileWriter, VERSION};
use crate::leaves::{Account, Spent};

type Plain = BTreeMap<Key, u64>;

fn leaves(plain: &Plain) -> Vec<Spent> {
    let leaf = |(&digest, &height)| Spent { digest, height };
    plain.iter().map(leaf).collect()
}

/// Some keys share up to all but their last bits, as a stranger's could if hashes were cheap.
fn key(rng: &mut StdRng) -> Key {
    let mut key: Key = rng.random();
    key[..*[0, 0, 0, 0, 1, 8, 31].choose(rng).unwrap()].fill(0xa5);
    key
}

fn check(tree: &Tree<Spent>, plain: &Plain, rng: &mut StdRng) {
    let all = leaves(plain);
    let hashed: Vec<_> = all.iter().map(|leaf| (leaf.digest, leaf.hash())).collect();
    assert_eq!(tree.root(), subtree_root(&hashed, 0));
    assert!(tree.leaves_from([0; 32]).eq(all.iter().copied()));

    let since = rng.random_range(0..=tree.newest().unwrap_or(0));
    let mut recent = all.iter().filter(|leaf| leaf.height >= since);
    let mut is_next = |leaf: &Spent| (recent.next() == Some(leaf)).then_some(()).ok_or(*leaf);
    assert_eq!(tree.visit_since(since, &mut is_next), Ok(()));
    assert_eq!(recent.next(), None);

    let mut keys: Vec<_> = all.sample(rng, 200).map(|leaf| leaf.digest).collect();
    keys.extend((0..200).map(|_| key(rng)));
    keys.sort_unstable();
    let mut found = vec![None; keys.len()];
    tree.get_each(&keys, &mut found);
    for (key, found) in keys.iter().zip(found) {
        assert_eq!(found.map(|leaf| leaf.height), plain.get(key).copied());
        let path = tree.path(key).unwrap();
        let (siblings, leaf) = (path.siblings, path.end.map(|it| (it.digest, it.height)));
        let proof = SparseProof { siblings, leaf };
        assert_eq!(proof.resolve(key), Ok((tree.root(), plain.get(key))));
    }
}

#[test]
fn large_blocks_match_the_definition_and_change_no_tree_that_is_still_held() {
    for seed in 0..4 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut tree, mut plain) = (Tree::default(), Plain::new());
        let (mut held, mut dead) = (Vec::new(), Vec::new());
        // Half of the chains outgrow the packs' narrow heights.
        for height in (1..=16).map(|it| it + seed % 2 * (u64::from(u32::MAX) - 8)) {
            let size = *[0, 1, 40, 300, 3000].choose(rng).unwrap();
            let mut written = plain.keys().copied().sample(rng, size);
            written.extend((0..size).map(|_| key(rng)));
            let written: Plain = written.into_iter().map(|key| (key, height)).collect();
            let before = tree.clone();
            tree.insert(&leaves(&written), dead.drain(..));
            if rng.random_bool(0.2) {
                held.push((before.clone(), plain.clone()));
            }
            dead.push(before);
            plain.extend(written);
            check(&tree, &plain, rng);
        }
        for (tree, plain) in held {
            check(&tree, &plain, rng);
        }
    }
}

#[test]
fn packed_accounts_keep_nonces_of_any_size() {
    let rng = &mut StdRng::seed_from_u64(0);
    let ids: Vec<Key> = (0..2000).map(|_| key(rng)).collect();
    let (mut tree, mut plain) = (Tree::default(), BTreeMap::new());
    for (height, bits) in (1..).zip([4, 16, 16, 17, 16, 64, 4]) {
        let written = ids.sample(rng, 300).map(|&id| {
            let state = AccountLeaf {
                commitment: Hash(rng.random()),
                nonce: rng.random::<u64>() >> (64 - bits),
                height,
            };
            (id, Account { id, state })
        });
        let written: BTreeMap<_, _> = written.collect();
        tree.insert(&Vec::from_iter(written.values().copied()), []);
        plain.extend(written);
        let hashed: Vec<_> = plain.values().map(|it| (it.id, it.hash())).collect();
        assert_eq!(tree.root(), subtree_root(&hashed, 0));
        assert!(tree.leaves_from([0; 32]).eq(plain.values().copied()));
        let prefixes = Vec::from_iter(ids.iter().map(|id| *id.first_chunk().unwrap()));
        for (prefix, found) in prefixes.iter().zip(tree.get_by_prefix(&prefixes)) {
            assert_eq!(
                found.as_ref(),
                plain.values().find(|it| it.id[..16] == *prefix)
            );
        }
        for id in &ids {
            assert_eq!(tree.get(id).unwrap().as_ref(), plain.get(id));
            let path = tree.path(id).unwrap();
            let (siblings, leaf) = (path.siblings, path.end.map(|it| (it.id, it.state)));
            let (proof, state) = (
                SparseProof { siblings, leaf },
                plain.get(id).map(|it| &it.state),
            );
            assert_eq!(proof.resolve(id), Ok((tree.root(), state)));
        }
    }
}

/// Beside it runs a tree that stays in memory, which the first test holds to the definition.
#[test]
fn a_tree_on_disk_matches_one_in_memory_through_patches_new_pages_and_restarts() {
    for (seed, first_size) in (0..).zip([1, 12, 100, 6000, 6000, 70_000]) {
        let (rng, dir) = (
            &mut StdRng::seed_from_u64(seed),
            tempfile::tempdir().unwrap(),
        );
        let create = || FileWriter::create(dir.path(), "era".into(), VERSION, None).unwrap();
        let (mut tree, mut twin, mut height) = (Tree::default(), Tree::default(), 0);
        let mut write = |tree: &mut Tree<Spent>, size, rng: &mut StdRng| {
            height += 1;
            let written: Plain = (0..size).map(|_| (key(rng), height)).collect();
            let spent = (0..20).filter_map(|_| twin.leaves_from(key(rng)).next());
            let spent: Vec<_> = spent.map(|leaf: Spent| leaf.digest).collect();
            let keys = Vec::from_iter(BTreeSet::from_iter(written.keys().chain(&spent).copied()));
            tree.fetch(&keys).unwrap();
            let mut found = vec![None; keys.len()];
            tree.get_each(&keys, &mut found);
            assert!(keys.iter().map(|key| twin.get(key).unwrap()).eq(found));
            tree.insert(&leaves(&written), []);
            twin.insert(&leaves(&written), []);
            assert_eq!((tree.root(), tree.newest()), (twin.root(), twin.newest()));
            for key in spent.iter().chain([&key(rng)]) {
                let [ours, theirs] = [&*tree, &twin].map(|tree| tree.path(key).unwrap());
                assert_eq!((ours.siblings, ours.end), (theirs.siblings, theirs.end));
            }
            (height, twin.clone())
        };
        write(&mut tree, first_size, rng);
        let mut pages = tree.save_pages(create(), false).unwrap();
        let (mut tree, mut patch) = (Tree::open(dir.path(), &pages, None).unwrap(), None);
        for _ in 0..16 {
            let [size, later] = [(); 2].map(|()| *[1, 5, 40, 300, 3000].choose(rng).unwrap());
            let (height, _) = write(&mut tree, size, rng);
            if rng.random_bool(0.25) {
                (pages, patch) = (tree.save_pages(create(), true).unwrap(), None);
            } else {
                let stack = Stack(patch.map_or(Vec::new(), |it: SavedPatch| it.runs));
                patch = Some(tree.save_patch(stack, height, create()).unwrap());
            }
            let saved = Tree::open(dir.path(), &pages, patch.as_ref()).unwrap();
            write(&mut tree, later, rng);
            if patch.is_none() || rng.random() {
                tree = tree.rebased(&saved, height);
            }
        }
        let (_, twin) = write(&mut tree, 1, rng);
        tree.verify_pages().unwrap();
        let [ours, theirs] = [tree, twin].map(|tree| tree.save_pages(create(), false).unwrap());
        assert_eq!(ours.files, theirs.files);
    }
}

#[test]
fn a_tree_that_goes_to_disk_keeps_what_it_gained_while_its_pages_were_written() {
    let (rng, dir) = (&mut StdRng::seed_from_u64(0), tempfile::tempdir().unwrap());
    let [early, late] =
        [1, 2].map(|height| Plain::from_iter((0..6000).map(|_| (key(rng), height))));
    let mut tree = Tree::default();
    tree.insert(&leaves(&early), []);
    let out = FileWriter::create(dir.path(), "era".into(), VERSION, None).unwrap();
    let pages = tree.save_pages(out, false).unwrap();
    tree.insert(&leaves(&late), []);
    let on_disk = tree.rebased(&Tree::open(dir.path(), &pages, None).unwrap(), 1);
    for leaf in tree.leaves_from([0; 32]) {
        assert_eq!(on_disk.get(&leaf.digest).unwrap(), Some(leaf));
    }
}

impl Sorted<Spent> for Vec<Spent> {
    type Error = ();

    fn count(&self) -> u64 {
        self.len() as u64
    }

    fn key(&self, at: u64) -> Result<Key, ()> {
        Ok(self[at as usize].digest)
    }

    fn read(&self, places: std::ops::Range<u64>, out: &mut Vec<Spent>) -> Result<(), ()> {
        out.extend(&self[places.start as usize..places.end as usize]);
        Ok(())
    }

    fn out_of_order(&self) {}
}

#[test]
fn long_lists_load_with_the_last_word_on_each_key_and_disorder_is_refused() {
    let rng = &mut StdRng::seed_from_u64(0);
    let (mut lists, mut plain) = (Vec::new(), Plain::new());
    for (height, size) in (1..).zip([300_000, 0, 40_000, 5]) {
        let mut written = plain.keys().copied().sample(rng, size);
        written.extend((0..size).map(|_| key(rng)));
        let written: Plain = written.into_iter().map(|key| (key, height)).collect();
        lists.push(leaves(&written));
        plain.extend(written);
    }
    let tree = Tree::load(&lists).unwrap();
    check(&tree, &plain, rng);
    assert_eq!(Tree::root_of(&lists), Ok(tree.root()));

    let last = lists[0].len() - 1;
    lists[0].swap(0, last);
    assert_eq!(Tree::root_of(&lists), Err(()));
    assert_eq!(Tree::root_of(&[vec![lists[0][0]; 100_000]]), Err(()));
}
