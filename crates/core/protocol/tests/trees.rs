use std::{collections::BTreeMap, convert::Infallible};

use proptest::prelude::*;
use sha2::{Digest, Sha256};
use tally_protocol::{
    Hash, ListTree, hash_pair,
    list_tree::{Frontier, includes, path_in_prefix},
    sparse::{Key, SparseProof, Value, goes_right, subtree_root},
};

fn leaves(count: usize) -> Vec<Hash> {
    (0..count)
        .map(|index| Hash(Sha256::digest(index.to_le_bytes()).into()))
        .collect()
}

/// RFC 6962's definition, with plain SHA-256.
fn naive_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [only] => *only,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Hash(Sha256::digest([naive_root(left).0, naive_root(right).0].concat()).into())
        }
    }
}

#[test]
fn a_list_has_the_same_root_and_paths_however_it_is_kept() {
    let all = leaves(70);
    let full_node = |level: u32, index: u64| {
        Ok::<_, Infallible>(naive_root(&all[(index as usize) << level..][..1 << level]))
    };
    let mut frontier = Frontier::default();
    for count in 0..all.len() {
        let tree = ListTree::new(all[..count].to_vec());
        assert_eq!(tree.root(), naive_root(&all[..count]));
        assert_eq!(frontier.root(), tree.root());
        for (index, leaf) in all[..count].iter().enumerate() {
            let path = tree.path(index);
            assert!(includes(
                &tree.root(),
                count as u64,
                index as u64,
                leaf,
                &path
            ));
            assert_eq!(
                path_in_prefix(count as u64, index as u64, full_node),
                Ok(path)
            );
        }
        frontier.push(all[count]);
    }
}

#[test]
fn a_path_holds_for_one_index_only() {
    for count in 1..20 {
        let tree = ListTree::new(leaves(count));
        for (index, leaf) in tree.leaves().iter().enumerate() {
            let holds =
                |other: &u64| includes(&tree.root(), count as u64, *other, leaf, &tree.path(index));
            assert_eq!(
                (0..64).chain([u64::MAX]).filter(holds).collect::<Vec<_>>(),
                [index as u64]
            );
        }
    }
}

#[test]
fn an_inner_node_cannot_pass_as_a_leaf() {
    let leaves = leaves(4);
    let (left, right) = (
        hash_pair(&leaves[0], &leaves[1]),
        hash_pair(&leaves[2], &leaves[3]),
    );
    assert!(!includes(
        &ListTree::new(leaves).root(),
        4,
        0,
        &left,
        &[right]
    ));
}

fn prove(contents: &BTreeMap<Key, u64>, key: &Key) -> SparseProof<u64> {
    let mut on_the_way: Vec<_> = contents
        .iter()
        .map(|(key, value)| (*key, value.leaf_hash(key)))
        .collect();
    let mut siblings = Vec::new();
    while on_the_way.len() > 1 {
        let depth = siblings.len();
        let aside: Vec<_>;
        (on_the_way, aside) = on_the_way
            .iter()
            .partition(|(other, _)| goes_right(other, depth) == goes_right(key, depth));
        siblings.push(subtree_root(&aside, depth + 1));
    }
    SparseProof {
        siblings,
        leaf: on_the_way.first().map(|(key, _)| (*key, contents[key])),
    }
}

/// Keys that share long prefixes.
fn key() -> impl Strategy<Value = Key> {
    (0..4u8, 0..4u8).prop_map(|(first, last)| {
        let mut key = [0; 32];
        (key[0], key[31]) = (first << 6, last);
        key
    })
}

proptest! {
    #[test]
    fn no_sparse_proof_gives_a_key_another_value(
        contents in prop::collection::btree_map(key(), any::<u64>(), 0..12),
        asked in key(),
        proved in key(),
    ) {
        let leaves: Vec<_> = contents.iter().map(|(key, value)| (*key, value.leaf_hash(key))).collect();
        let root = subtree_root(&leaves, 0);
        let honest = prove(&contents, &asked);
        prop_assert_eq!(honest.resolve(&asked), Ok((root, contents.get(&asked))));
        let borrowed = prove(&contents, &proved);
        let emptied = SparseProof { leaf: None, ..honest };
        for proof in [borrowed, emptied] {
            if let Ok((reached, value)) = proof.resolve(&asked) && reached == root {
                prop_assert_eq!(value, contents.get(&asked));
            }
        }
    }
}
