//! The piles give every position that was added under an id, to the writer and to other readers.

use std::collections::{BTreeSet, HashMap};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::By;
use crate::{Book, Error, Keys, Seed, Store, store::tests::network};

#[test]
fn no_entry_is_lost_through_deals_failed_writes_and_emptying() {
    for seed in 0..4 {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let keys = Keys::new(&Seed::from_bytes([1; 32]), &network().keyring.network());
        let path = dir.path().join("wallet");
        Store::create(&path, &network(), &keys, None).unwrap();
        let (writer, reader) = (Book::open(&path).unwrap(), Book::open(&path).unwrap());
        let db = &writer.connection;
        db.execute_batch("PRAGMA synchronous = OFF").unwrap();
        let (mut model, mut positions) = (HashMap::<u16, BTreeSet<u64>>::new(), 0..);
        for round in 0..30 {
            let write = db.unchecked_transaction().unwrap();
            let piles = writer.piles().unwrap();
            let piles = piles.unwrap_or_else(|| writer.begin_piles().unwrap());
            // The id 0 is paid again and again.
            let ids = (0..rng.random_range(0..600))
                .map(|_| rng.random::<u16>() * u16::from(rng.random_ratio(9, 10)));
            let added = Vec::from_iter(ids.zip(&mut positions));
            let entries =
                Vec::from_iter((added.iter()).map(|it| (piles.hash(&it.0.to_le_bytes()), it.1)));
            (writer.add_to_piles(piles, entries.clone(), entries)).unwrap();
            if round > 0 && rng.random_ratio(1, 6) {
                write.rollback().unwrap();
            } else {
                write.commit().unwrap();
                for (id, position) in added {
                    model.entry(id).or_default().insert(position);
                }
            }
            if round == 12 {
                writer.empty_piles().unwrap();
                model.clear();
            }
            let known = model.keys().copied().take(100);
            for id in Vec::from_iter(known.chain([0, rng.random(), rng.random()])) {
                let wanted = model.get(&id).cloned().unwrap_or_default();
                for (book, by) in [
                    (&writer, By::Note),
                    (&writer, By::Request),
                    (&reader, By::Request),
                ] {
                    let piles = book.piles().unwrap().unwrap();
                    let found = book.piled(&piles, by, &id.to_le_bytes()).unwrap();
                    let is_short = found.len() <= wanted.len().max(1);
                    assert!(
                        is_short && wanted.is_subset(&BTreeSet::from_iter(found)),
                        "seed {seed}"
                    );
                }
            }
            reader.check_piles().unwrap();
        }
        db.execute(
            "DELETE FROM piles WHERE id = (SELECT max(id) FROM piles)",
            [],
        )
        .unwrap();
        assert!(matches!(reader.check_history(), Err(Error::Damaged)));
    }
}
