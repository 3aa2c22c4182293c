//! Blocks far larger than a batch, written into dead trees' memory, against the plain definition.

use std::collections::BTreeMap;

use rand::prelude::*;
use tally_protocol::sparse::{SparseProof, subtree_root};

use super::*;
use crate::leaves::Spent;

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
    assert!(tree.leaves_from([0; 32]).eq(&all));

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
        for height in 1..=16 {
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
