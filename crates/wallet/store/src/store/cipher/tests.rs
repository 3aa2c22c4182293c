//! A file under a passphrase, through crashes and on a disk that changes bits.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use tally_config::files::beside;
use tempfile::TempDir;

use super::Passphrase;
use crate::{
    Action, Book, Change, Error, Key, Keys, Limit, OpenOrder, Order, Payment, PaymentRequest, Seed,
    Store, Unpublished, store::tests::network,
};

/// It stands in every key, memo and request of these tests.
const SECRET: &str = "nobody may see this";

fn wallet() -> (TempDir, PathBuf, Passphrase, Store) {
    let (dir, network, passphrase) = (tempfile::tempdir().unwrap(), network(), "sesame".into());
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let path = dir.path().join("wallet");
    let file = Unpublished::create(&path, &network, &keys, Some(&passphrase));
    file.unwrap().publish().unwrap();
    let mut store = Store::unlock(&path, Some(&passphrase)).unwrap();
    store
        .apply(&Vec::from_iter((0..100).map(|it| order(&store, it))))
        .unwrap();
    (dir, path, passphrase, store)
}

fn order(store: &Store, number: u64) -> Change {
    let payment = Payment {
        memo: SECRET.to_owned(),
        ..Payment::new(store.book.address().unwrap(), 1)
    };
    let order = Order {
        key: Key::new(&format!("{SECRET} {number}")).unwrap(),
        action: Action::Pay(payment),
        give_up_at: Duration::ZERO,
    };
    Change::Ordered(OpenOrder {
        order,
        limit: Limit::Unmeasured,
        list: None,
    })
}

fn shows_the_secret(dir: &Path) -> bool {
    fs::read_dir(dir).unwrap().any(|file| {
        let bytes = fs::read(file.unwrap().path()).unwrap();
        bytes
            .windows(SECRET.len())
            .any(|it| it == SECRET.as_bytes())
    })
}

fn count_orders(path: &Path, passphrase: &Passphrase) -> Result<usize, Error> {
    let store = Store::unlock(path, Some(passphrase))?;
    store.book.history()?;
    Ok(store.load()?.orders.len())
}

#[test]
fn no_file_shows_an_order_and_one_that_was_written_ahead_survives() {
    let (dir, path, passphrase, mut store) = wallet();
    assert!(store.write_ahead(&[order(&store, 100)]).unwrap());
    let told = Some(Key::new(&format!("{SECRET:-<64}")).unwrap());
    store.set_told(told.clone()).unwrap();
    drop(store);
    assert!(!shows_the_secret(dir.path()));
    assert!(matches!(Book::open(&path), Err(Error::NeedsPassphrase)));
    let wrong = Book::unlock(&path, Some(&"barley".into()));
    assert!(matches!(wrong, Err(Error::WrongPassphrase)));
    assert_eq!(count_orders(&path, &passphrase).unwrap(), 101);

    Store::unlock(&path, Some(&passphrase))
        .unwrap()
        .set_passphrase(None)
        .unwrap();
    assert!(shows_the_secret(dir.path()));
    assert_eq!(Store::open(&path, None).unwrap().told, told);
}

#[test]
fn a_torn_write_is_undone_by_any_program_from_a_journal_that_shows_nothing() {
    let (dir, path, passphrase, store) = wallet();
    let (db, journal) = (&store.book.connection, beside(&path, "-journal"));
    db.execute_batch("BEGIN; DELETE FROM orders").unwrap();
    db.cache_flush().unwrap();
    let (torn, undo) = (fs::read(&path).unwrap(), fs::read(&journal).unwrap());
    assert!(undo.len() > 4096 && !shows_the_secret(dir.path()));
    drop(store);
    assert_eq!(count_orders(&path, &passphrase).unwrap(), 100);

    for is_opened_by_another_first in [false, true] {
        fs::write(&path, &torn).unwrap();
        fs::write(&journal, &undo).unwrap();
        if is_opened_by_another_first {
            let other = rusqlite::Connection::open(&path).unwrap();
            let version = other.pragma_query_value(None, "user_version", |it| it.get(0));
            assert_eq!(version, Ok(crate::store::VERSION));
            assert!(!journal.exists());
        }
        assert_eq!(count_orders(&path, &passphrase).unwrap(), 100);
    }
}

#[test]
fn a_changed_bit_is_called_damage_and_never_a_wrong_passphrase() {
    let (_dir, path, passphrase, store) = wallet();
    drop(store);
    let (good, mut refused) = (fs::read(&path).unwrap(), 0);
    let ends = (4096..=good.len()).step_by(4096);
    for at in (0..101).chain(ends.flat_map(|end| [end - 2000, end - 20, end - 1])) {
        let mut bytes = good.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, bytes).unwrap();
        match count_orders(&path, &passphrase) {
            Ok(orders) => assert_eq!(orders, 100, "byte {at}"),
            Err(Error::Damaged) => refused += 1,
            Err(other) => assert!(at < 100 && other.code() == "storage", "byte {at}: {other}"),
        }
    }
    assert!(refused > 150, "{refused}");
}

#[test]
fn a_statement_that_needs_room_to_be_undone_makes_no_temporary_file() {
    let (_dir, _, _, store) = wallet();
    let fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 9000)
        INSERT INTO payouts SELECT hex(randomblob(40)) FROM n";
    let write =
        format!("PRAGMA cache_size = 5; BEGIN; {fill}; {fill}; DELETE FROM payouts; ROLLBACK");
    store.book.connection.execute_batch(&write).unwrap();
    store.book.check_indexes().unwrap();
}

#[test]
fn a_request_is_never_saved_in_the_file_that_a_new_passphrase_has_replaced() {
    let (_dir, path, passphrase, mut store) = wallet();
    let reader = Book::unlock(&path, Some(&passphrase)).unwrap();
    let request = PaymentRequest {
        id: Some(SECRET.to_owned()),
        ..PaymentRequest::new(reader.address().unwrap())
    };
    store.set_passphrase(Some(&"barley".into())).unwrap();
    assert!(matches!(
        reader.remember_request(&request),
        Err(Error::Storage(_))
    ));
    store.book.remember_request(&request).unwrap();
}
