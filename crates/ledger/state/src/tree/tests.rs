//! Blocks far larger than a batch, written into dead trees' memory, against the plain definition.

use std::collections::BTreeMap;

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
    }
}

#[test]
fn packs_go_to_pages_and_take_more_leaves_there() {
    let (rng, dir) = (&mut StdRng::seed_from_u64(0), tempfile::tempdir().unwrap());
    let (mut tree, mut plain, mut files) = (Tree::default(), Plain::new(), Vec::new());
    let mut write = |tree: &mut Tree<Spent>, height, size| {
        let written: Plain = (0..size).map(|_| (key(rng), height)).collect();
        let keys: Vec<_> = written.keys().copied().collect();
        Tree::fetch_paths([(&mut *tree, &keys[..])].into_iter()).unwrap();
        tree.insert(&leaves(&written), []);
        plain.extend(written);
    };
    for (height, size) in (1..).step_by(2).zip([6000, 50, 3000, 10]) {
        write(&mut tree, height, size);
        let out = FileWriter::create(dir.path(), "era".into(), VERSION, None).unwrap();
        let saved = tree.save_pages(out, &files).unwrap();
        write(&mut tree, height + 1, 200);
        let on_disk = Tree::open_pages(dir.path(), &saved).unwrap();
        on_disk.verify_pages().unwrap();
        (tree, files) = (tree.evict(&on_disk, height).unwrap(), saved.files);
    }
    for (key, height) in &plain {
        assert_eq!(tree.get(key).unwrap().map(|it| it.height), Some(*height));
    }
    let hashed = leaves(&plain).into_iter().map(|it| (it.digest, it.hash()));
    assert_eq!(tree.root(), subtree_root(&Vec::from_iter(hashed), 0));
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
