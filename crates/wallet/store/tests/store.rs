//! The wallet's file.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf, sync::mpsc, thread, time::Duration};

use tally_config::ClientFile;
use tally_protocol::testing::TestNetwork;
use tally_wallet::{
    Action, Book, Change, Error, Key, Keys, Limit, OpenOrder, Order, Payment, Progress, Saved,
    Seed, Store,
};
use tempfile::TempDir;

struct Fixture {
    dir: TempDir,
    path: PathBuf,
    network: ClientFile,
    keys: Keys,
}

fn wallet(passphrase: Option<&str>) -> Fixture {
    let network = ClientFile {
        version: ClientFile::VERSION,
        keyring: TestNetwork::default().keyring(),
        authority_pem: String::new(),
        gateways: Vec::new(),
        gateway_keys: Vec::new(),
    };
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys, passphrase).unwrap();
    Fixture {
        dir,
        path,
        network,
        keys,
    }
}

impl Fixture {
    fn order(&self) -> OpenOrder {
        let payment = Payment {
            memo: "a memo to look for".into(),
            ..Payment::new(self.keys.address(), 5)
        };
        let order = Order {
            key: Key::from(1),
            action: Action::Pay(payment),
            give_up_at: Duration::from_secs(9),
        };
        let limit = Limit::Deadline(7);
        OpenOrder {
            order,
            limit,
            list: None,
        }
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.dir.path())
            .unwrap()
            .map(|entry| entry.unwrap().path())
    }

    fn shows_its_secret(&self) -> bool {
        // Generation 0's secret stands before the length of an empty list.
        let keys = borsh::to_vec(&self.keys).unwrap();
        let secret = &keys[keys.len() - 36..][..32];
        self.files()
            .any(|file| find(&fs::read(file).unwrap(), secret).is_some())
    }
}

/// One that keeps the pages' checksums. Opening any wallet has made that layer known to SQLite.
fn connect(wallet: &Fixture) -> rusqlite::Connection {
    let (path, layer) = (&wallet.path, "tally-checking");
    let db =
        rusqlite::Connection::open_with_flags_and_vfs(path, Default::default(), layer).unwrap();
    // It leaves the sums of rows as they are.
    (db.create_scalar_function("digest", -1, Default::default(), |_| Ok(0))).unwrap();
    db
}

fn find(bytes: &[u8], part: &[u8]) -> Option<usize> {
    bytes.windows(part.len()).position(|window| window == part)
}

#[test]
fn a_saved_order_survives_in_files_that_only_the_owner_can_read() {
    let wallet = wallet(None);
    let mut store = Store::open(&wallet.path, None).unwrap();
    store.apply(&[Change::Ordered(wallet.order())]).unwrap();
    for file in wallet.files() {
        assert_eq!(
            file.metadata().unwrap().permissions().mode() & 0o777,
            0o600,
            "{file:?}"
        );
    }
    drop(store);
    let saved = Store::open(&wallet.path, None).unwrap().load().unwrap();
    assert_eq!(
        (saved.orders, saved.keys),
        (vec![wallet.order()], wallet.keys.clone())
    );
    let again = Store::create(&wallet.path, &wallet.network, &wallet.keys, None);
    assert!(matches!(again, Err(Error::Exists(_))));
}

#[test]
fn a_passphrase_leaves_no_trace_of_the_plain_keys() {
    let wallet = wallet(None);
    assert!(wallet.shows_its_secret());
    let mut store = Store::open(&wallet.path, None).unwrap();
    store.set_passphrase(Some(&"café".into())).unwrap();
    store.apply(&[Change::Keys(wallet.keys.clone())]).unwrap();
    assert!(!wallet.shows_its_secret());
    drop(store);
    assert!(matches!(
        Store::open(&wallet.path, None),
        Err(Error::NeedsPassphrase)
    ));
    assert!(matches!(
        Store::open(&wallet.path, Some("cafe")),
        Err(Error::WrongPassphrase)
    ));
    let store = Store::open(&wallet.path, Some("cafe\u{301}")).unwrap();
    assert_eq!(store.load().unwrap().keys, wallet.keys);
}

#[test]
fn a_second_opener_waits_for_the_first_while_readers_do_not() {
    let wallet = wallet(None);
    let mut first = Store::open(&wallet.path, None).unwrap();
    assert!(!first.is_wanted());
    let (path, (opened, second)) = (wallet.path.clone(), mpsc::channel());
    thread::spawn(move || _ = opened.send(Store::open(&path, None).unwrap().load().unwrap()));
    while !first.is_wanted() {
        thread::sleep(Duration::from_millis(5));
    }
    first.apply(&[Change::Ordered(wallet.order())]).unwrap();
    assert_eq!(
        Book::open(&wallet.path).unwrap().history().unwrap().len(),
        1
    );
    assert!(second.try_recv().is_err());
    drop(first);
    assert_eq!(second.recv().unwrap().orders, [wallet.order()]);
}

#[test]
fn a_damaged_newer_or_foreign_file_is_refused() {
    let wallet = wallet(None);
    let mut store = Store::open(&wallet.path, None).unwrap();
    store.apply(&[Change::Ordered(wallet.order())]).unwrap();
    drop(store);
    let good = fs::read(&wallet.path).unwrap();
    let load_with_bit_flipped = |at: usize, bit: u8| {
        let mut bytes = good.clone();
        bytes[at] ^= bit;
        fs::write(&wallet.path, bytes).unwrap();
        Store::open(&wallet.path, None).and_then(|store| store.load())
    };
    let amount = find(&good, b"a memo to look for").unwrap() - 12;
    // SQLite's header holds its magic at 0, and ends the user's version at 63.
    for bit in [2, 8] {
        assert!(matches!(
            load_with_bit_flipped(amount, bit),
            Err(Error::Damaged)
        ));
        assert!(matches!(
            load_with_bit_flipped(0, bit),
            Err(Error::NotAWallet(_))
        ));
    }
    assert!(matches!(
        load_with_bit_flipped(63, 6),
        Err(Error::UnknownVersion(15))
    ));
    // Version 9 becomes 5, which is known. The file must not be migrated as one.
    let as_older = load_with_bit_flipped(63, 12).map(drop);
    assert!(matches!(as_older, Err(Error::Storage(_))), "{as_older:?}");
    let mut left = fs::read(&wallet.path).unwrap();
    left[63] ^= 12;
    assert!(left == good);
    assert!(matches!(load_with_bit_flipped(63, 14), Err(Error::Damaged)));
}

#[test]
fn a_file_whose_committed_keys_do_not_add_up_is_refused() {
    let wallet = wallet(None);
    let mut store = Store::open(&wallet.path, None).unwrap();
    store.apply(&[Change::Ordered(wallet.order())]).unwrap();
    drop(store);
    connect(&wallet)
        .execute_batch(
            "UPDATE orders SET committed = 1; UPDATE counts SET count = 0 WHERE name = 'orders'",
        )
        .unwrap();
    assert!(matches!(
        Store::open(&wallet.path, None),
        Err(Error::Damaged)
    ));
}

#[test]
fn a_file_that_is_replaced_while_it_is_open_takes_no_more_orders() {
    let wallet = wallet(None);
    let backup = fs::read(&wallet.path).unwrap();
    let mut store = Store::open(&wallet.path, None).unwrap();
    let progress = Progress {
        cursor: 7,
        ..Progress::default()
    };
    store.apply(&[Change::Progress(progress)]).unwrap();
    fs::write(&wallet.path, backup).unwrap();
    let refused = store.apply(&[Change::Ordered(wallet.order())]).unwrap_err();
    assert!(refused.to_string().contains("changed it while it was open"));
}

#[test]
fn a_torn_write_is_undone_in_its_own_file_and_never_in_a_backup() {
    let wallet = wallet(None);
    let backup = fs::read(&wallet.path).unwrap();
    let mut store = Store::open(&wallet.path, None).unwrap();
    let progress = Progress {
        cursor: 7,
        ..Progress::default()
    };
    let changes = [Change::Progress(progress), Change::Ordered(wallet.order())];
    store.apply(&changes).unwrap();
    drop(store);

    // The files as a crash leaves them, once a write has reached the database.
    let journal = wallet.path.with_file_name("wallet-journal");
    let database = connect(&wallet);
    let write = "BEGIN; DELETE FROM orders; INSERT INTO settings VALUES ('new', x'00')";
    database.execute_batch(write).unwrap();
    database.cache_flush().unwrap();
    let (torn, undo) = (fs::read(&wallet.path).unwrap(), fs::read(&journal).unwrap());
    drop(database);

    for (file, orders, cursor) in [(torn, 1, 7), (backup, 0, 0)] {
        fs::write(&wallet.path, file).unwrap();
        fs::write(&journal, &undo).unwrap();
        let saved = Store::open(&wallet.path, None).unwrap().load().unwrap();
        assert_eq!(
            (saved.orders.len(), saved.progress.cursor),
            (orders, cursor)
        );
    }
}

/// Leaves the files as a crash does, once an order may have left but before the database has it.
fn crash_after_writing_ahead(wallet: &Fixture) -> Progress {
    let mut progress = Progress::default();
    progress.exposure.deadline_ms = 7;
    let changes = [
        Change::Ordered(wallet.order()),
        Change::Progress(progress.clone()),
    ];
    let mut store = Store::open(&wallet.path, None).unwrap();
    assert!(store.write_ahead(&changes).unwrap());
    progress
}

fn load(wallet: &Fixture) -> Saved {
    Store::open(&wallet.path, None).unwrap().load().unwrap()
}

#[test]
fn an_order_that_was_written_ahead_survives_a_crash_with_its_bounds() {
    for is_read_first in [false, true] {
        let wallet = wallet(None);
        let progress = crash_after_writing_ahead(&wallet);
        if is_read_first {
            let balance = Book::open(&wallet.path).unwrap().balance().unwrap();
            assert_eq!(balance.set_aside, 5);
        }
        for saved in [load(&wallet), load(&wallet)] {
            assert_eq!(
                (saved.orders, &saved.progress),
                (vec![wallet.order()], &progress)
            );
        }
    }
}

#[test]
fn an_order_that_was_written_ahead_enters_no_backup_and_no_other_wallet() {
    let (wallet, stranger) = (wallet(None), Seed::from_bytes([2; 32]));
    let other = wallet.dir.path().join("other");
    let keys = Keys::new(&stranger, &wallet.network.keyring.network());
    Store::create(&other, &wallet.network, &keys, None).unwrap();
    let backup = fs::read(&wallet.path).unwrap();

    crash_after_writing_ahead(&wallet);
    fs::copy(other, &wallet.path).unwrap();
    assert_eq!(load(&wallet).orders, []);

    fs::write(&wallet.path, &backup).unwrap();
    Store::open(&wallet.path, None).unwrap().apply(&[]).unwrap();
    crash_after_writing_ahead(&wallet);
    fs::write(&wallet.path, &backup).unwrap();
    assert_eq!(load(&wallet).orders, []);

    // Without a crash, nothing is left even for the file that it was written for.
    let mut store = Store::open(&wallet.path, None).unwrap();
    let changes = [Change::Ordered(wallet.order())];
    assert!(store.write_ahead(&changes).unwrap());
    store.apply(&changes).unwrap();
    drop(store);
    fs::write(&wallet.path, &backup).unwrap();
    assert_eq!(load(&wallet).orders, []);
    let shows_memo = |file| find(&fs::read(file).unwrap(), b"a memo to look for").is_some();
    assert!(!wallet.files().any(shows_memo));
}

#[test]
fn a_write_ahead_that_is_torn_anywhere_counts_as_never_made() {
    let wallet = wallet(None);
    crash_after_writing_ahead(&wallet);
    let lock = wallet.path.with_file_name("wallet-lock");
    let whole = fs::read(&lock).unwrap();
    for at in (4096..whole.len()).filter(|at| whole[*at] != 0) {
        let mut flipped = whole.clone();
        flipped[at] ^= 0x80;
        for torn in [&whole[..at], &flipped] {
            fs::write(&lock, torn).unwrap();
            assert_eq!(load(&wallet).orders, [], "at {at}");
        }
    }
}

#[test]
fn only_orders_and_their_bounds_are_written_ahead() {
    let wallet = wallet(None);
    let mut store = Store::open(&wallet.path, None).unwrap();
    let changes = [
        Change::Ordered(wallet.order()),
        Change::Keys(wallet.keys.clone()),
    ];
    assert!(!store.write_ahead(&changes).unwrap());
}

/// The pages that it reads back from its journal are checked.
#[test]
fn a_write_is_rolled_back_by_the_connection_that_made_it() {
    let wallet = wallet(None);
    let db = connect(&wallet);
    let fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 3000)
        INSERT INTO payouts SELECT hex(randomblob(20)) FROM n";
    let (empty, few_pages) = ("DELETE FROM payouts", "PRAGMA cache_size = 5");
    for sql in [fill, empty, fill, few_pages, empty, fill, empty] {
        db.execute_batch(&format!("BEGIN; {sql}; ROLLBACK; {sql}"))
            .unwrap();
    }
    Store::open(&wallet.path, None).unwrap();
}
