//! A long write gives the same rows and the same counts as its changes do one by one.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::types::Value;

use super::{Ledger, Server, keys};

fn rows(server: &Server) -> Vec<Vec<Value>> {
    let tables = [
        "notes",
        "note_ids",
        "requests",
        "open_notes",
        "consumed",
        "counts WHERE name != 'settings'",
    ];
    let rows_of = |table| {
        let sql = format!("SELECT * FROM {table} ORDER BY 1");
        let mut query = server.store.book.connection.prepare(&sql).unwrap();
        let columns = 0..query.column_count();
        let rows = query.query_map([], |row| columns.clone().map(|it| row.get(it)).collect());
        rows.unwrap().collect::<Result<Vec<_>, _>>().unwrap()
    };
    tables.map(rows_of).concat()
}

#[test]
fn a_long_write_with_repeats_and_early_claims_is_as_its_parts() {
    for seed in 0..6 {
        let (mut rng, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::new(keys().account()));
        let [mut long, mut short] = [(); 2].map(|()| Server::start(None));
        for round in 0..3 {
            let height = ledger.blocks.len();
            for sale in 0..300 {
                ledger.return_address = rng.random::<bool>().then(|| keys().address());
                ledger.pay(
                    5,
                    ["".to_owned(), format!("\u{1f}{sale}")]
                        .choose(&mut rng)
                        .unwrap()
                        .clone(),
                );
                if rng.random_ratio(1, 100) {
                    ledger.claim(0);
                }
            }
            let mut changes = ledger.changes_after(height);
            for _ in 0..round {
                // A note that comes again, and one that comes after its claim.
                let (again, at) = (
                    ledger.notes().nth(rng.random_range(0..300)),
                    rng.random_range(0..300),
                );
                changes.insert(at, crate::Change::Note(again.unwrap().clone().into()));
                if let crate::Change::Note(_) = changes[at + 1] {
                    let late = changes.remove(at + 1);
                    changes.push(late);
                }
            }
            long.store.apply(&changes).unwrap();
            changes
                .chunks(40)
                .for_each(|it| short.store.apply(it).unwrap());
            assert!(rows(&long) == rows(&short), "seed {seed}");
            long.store.book.check_counts().unwrap();
        }
    }
}
