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

/// The first round leaves the file as release 0.6.0 would.
#[test]
fn a_file_that_grows_gets_piles_and_finds_its_old_and_new_sales_until_they_are_closed() {
    let (mut ledger, mut server) = (Ledger::new(keys().account()), Server::start(None));
    (ledger.return_address, server.store.bulk.ids) = (Some(keys().address()), 500);
    let (address, mut sizes) = (keys().address(), Vec::new());
    for round in 0..8 {
        for sale in 0..260 {
            // The first request is paid in every round.
            let id = if sale == 0 { 0 } else { sale + 260 * round }.to_string();
            ledger.pay(5, format!("\u{1f}{id}"));
            let request = crate::PaymentRequest {
                amount: Some(5),
                id: Some(id),
                ..crate::PaymentRequest::new(address)
            };
            server.store.add_request(&request).unwrap();
        }
        ledger.claim(0);
        server.read(&ledger);
        server = Server::start(Some(server.back_up()));
        server.store.bulk.ids = 500;
        let book = &server.store.book;
        assert_eq!(book.version().unwrap(), if round == 0 { 9 } else { 10 });
        let first = book.requested("0").unwrap().unwrap().payments;
        let duplicates = first
            .iter()
            .filter(|it| it.duplicate_of == Some(first[0].note));
        assert_eq!((first.len(), duplicates.count()), (round + 1, round));
        for held in ledger.notes().step_by(7).filter(|it| it.position % 260 > 0) {
            let is_open = round < 2 || held.position >= 260 * round as u64;
            let start = *held.commitment.0.first_chunk().unwrap();
            let id = &held.note.memo[1..];
            let found = [
                book.refundable(&held.commitment).unwrap().is_some(),
                book.refundable_from(start).unwrap().is_some(),
                book.position_of(&held.commitment).unwrap() == Some(held.position),
                !book.requested(id).unwrap().unwrap().payments.is_empty(),
            ];
            assert_eq!(found, [is_open; 4], "round {round}, request {id}");
        }
        if round > 0 {
            sizes.push(
                book.value::<u64>("SELECT sum(length(body)) FROM piles", [])
                    .unwrap(),
            );
            server.close(ledger.now_ms, false);
        }
    }
    assert!(
        sizes[6] < 6 * sizes[0],
        "closed sales stay in the piles: {sizes:?}"
    );
}
