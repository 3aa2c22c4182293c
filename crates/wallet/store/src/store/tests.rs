use std::fs;

use tally_protocol::testing::TestNetwork;

use super::*;
use crate::Seed;

pub(crate) fn network() -> ClientFile {
    ClientFile {
        version: ClientFile::VERSION,
        keyring: TestNetwork::default().keyring(),
        authority_pem: String::new(),
        gateways: Vec::new(),
        gateway_keys: Vec::new(),
    }
}

#[test]
fn a_passphrase_that_is_stopped_half_way_is_not_set_over_plain_keys() {
    let (dir, network) = (tempfile::tempdir().unwrap(), network());
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys, None).unwrap();
    let mut store = Store::open(&path, None).unwrap();
    // Rewriting the file makes each table anew, so this one stops it where a kill could.
    let stop = "CREATE TABLE stop (id); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE TABLE stop (id COLLATE unknown)' WHERE name = 'stop'";
    store.book.connection.execute_batch(stop).unwrap();
    let stopped = store
        .set_passphrase(Some(&"open sesame".into()))
        .unwrap_err();
    assert!(format!("{stopped:?}").contains("collation"), "{stopped:?}");
    assert!(!store.book.has_passphrase().unwrap());

    let db = &store.book.connection;
    for pragma in ["secure_delete", "fullfsync"] {
        let is_on = db.pragma_query_value(None, pragma, |row| row.get::<_, bool>(0));
        assert!(is_on.unwrap(), "{pragma}");
    }
}

#[test]
fn a_crash_in_a_migration_is_not_undone_in_the_copy_from_before() {
    let dir = tempfile::tempdir().unwrap();
    let [path, journal] = ["wallet", "wallet-journal"].map(|it| dir.path().join(it));
    let copy = include_bytes!("../../tests/voids/wallet-5");
    fs::write(&path, copy).unwrap();
    let book = Book::open(&path).unwrap();
    let history = book.history().unwrap();
    // Like the migration's last writes, this changes the rewritten pages and leaves the mark alone.
    let write = "BEGIN; DELETE FROM orders; DELETE FROM notes; CREATE TABLE new (id)";
    book.connection.execute_batch(write).unwrap();
    book.connection.cache_flush().unwrap();
    let undo = fs::read(&journal).unwrap();
    drop(book);

    fs::write(&path, copy).unwrap();
    fs::write(&journal, undo).unwrap();
    let again = Book::open(&path).unwrap().history().unwrap();
    assert_eq!(format!("{again:?}"), format!("{history:?}"));
}

#[test]
fn of_two_requests_that_overlap_under_one_id_only_one_is_kept() {
    let (dir, network) = (tempfile::tempdir().unwrap(), network());
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys, None).unwrap();
    let request = |id: &str, amount| PaymentRequest {
        id: Some(id.to_owned()),
        amount: Some(amount),
        ..keys.address().to_string().parse().unwrap()
    };
    let (mut server, mut command) = (
        Store::open(&path, None).unwrap(),
        Book::open(&path).unwrap(),
    );
    server.add_request(&request("served", 900)).unwrap();
    let first = command.remember_request(&request("served", 100)).unwrap();
    server.apply(&[]).unwrap();
    let kept = command.requested("served").unwrap().unwrap().request;
    assert_eq!(kept, Some(first));

    // The first commits when the second starts to wait for it.
    thread_local!(static FIRST: std::cell::Cell<Option<Book>> = const { std::cell::Cell::new(None) });
    let first = Book::open(&path).unwrap();
    first.connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    first.put_request(&request("typed", 100)).unwrap();
    FIRST.set(Some(first));
    let commit = |_| {
        FIRST
            .take()
            .unwrap()
            .connection
            .execute_batch("COMMIT")
            .is_ok()
    };
    command.connection.busy_handler(Some(commit)).unwrap();
    let second = command.remember_request(&request("typed", 900));
    assert!(matches!(second, Err(Error::IdReused(_))), "{second:?}");
}

#[test]
fn a_repeat_with_another_memo_does_not_undo_a_pairs_later_expiry() {
    let (dir, network) = (tempfile::tempdir().unwrap(), network());
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let [mut leader, mut follower, mut backup] = ["leader", "follower", "backup"].map(|name| {
        let path = dir.path().join(name);
        Store::create(&path, &network, &keys, None).unwrap();
        Store::open(&path, None).unwrap()
    });
    let soon = tally_timing::unix_ms() / 1000 + 1000;
    let request = |expires, memo: &str| PaymentRequest {
        id: Some("tea".to_owned()),
        amount: Some(5),
        expires: Some(expires),
        memo: memo.to_owned(),
        ..keys.address().to_string().parse().unwrap()
    };
    let share = |from: &mut Store, to: &mut Store, now: u64| {
        let mut sender = RequestSender::default();
        loop {
            let changes = sender.poll_changes(&from.book, 10).unwrap();
            let answer = to.copy_requests(&changes, false, now * 1000).unwrap();
            if changes.were_the_last(&answer) {
                return from.note_agreed(&changes).unwrap();
            }
            sender.handle_answer(&changes, answer);
        }
    };
    for store in [&leader, &backup] {
        store.book.remember_request(&request(soon, "")).unwrap();
    }
    let later = request(soon + 900, "");
    leader.book.remember_request(&later).unwrap();
    share(&mut leader, &mut follower, soon - 1);
    let repeat = request(soon + 900, "green");
    leader.book.remember_request(&repeat).unwrap();

    share(&mut leader, &mut backup, soon + 1);
    let kept = backup.book.requested("tea").unwrap().unwrap().request;
    assert_eq!(kept.unwrap().expires, later.expires);
}

#[test]
fn no_reader_goes_past_a_note_that_waits_for_its_dates() {
    let (dir, network) = (tempfile::tempdir().unwrap(), network());
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys, None).unwrap();
    let [undated, later] = [3, 5].map(|position| {
        let note = tally_kernel::Note {
            recipient: keys.account(),
            amount: position,
            serial: [0; 16],
            memo: String::new(),
            return_address: None,
            condition: tally_kernel::Condition::Final,
        };
        std::sync::Arc::new(crate::HeldNote {
            position,
            height: 1,
            time_ms: 1,
            clock_ms: 1,
            commitment: note.commitment(),
            note,
        })
    });
    let read = Change::Progress(crate::Progress {
        cursor: 10,
        old_cursor: u64::MAX,
        ..Default::default()
    });
    let waits = Change::Undated(vec![undated.clone()]);
    let mut store = Store::open(&path, None).unwrap();
    store.apply(&[Change::Note(later), waits, read]).unwrap();
    drop(store);

    let mut store = Store::open(&path, None).unwrap();
    assert_eq!(store.book.arrivals(None, 10).unwrap(), []);
    assert_eq!(
        store.load().unwrap().undated,
        std::slice::from_ref(&undated)
    );
    let dated = [Change::Note(undated), Change::Undated(Vec::new())];
    store.apply(&dated).unwrap();
    assert_eq!(store.book.arrivals(None, 10).unwrap().len(), 2);
}
