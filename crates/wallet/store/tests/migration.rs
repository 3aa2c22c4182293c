//! What releases 0.1.0, 0.2.0 and 0.4.0 wrote, in `release-N/`: a wallet under the
//! passphrase "sesame", its `history --json`, and the receipt of its payment "rent".

use std::{fs, path::Path, time::Duration};

use serde_json::Value;
use tally_protocol::HeaderChecker;
use tally_wallet::{
    Action, Book, Change, Delivery, Error, Failure, Fate, Key, Order, PaymentProof, ProofError,
    Store,
};

fn released(name: &str) -> Vec<u8> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    fs::read(folder.join(name)).unwrap()
}

/// Opens a release's wallet, and checks it against what that release printed.
fn open(path: &Path, release: &str, file: &str) -> (Book, Vec<Value>, String) {
    let released = |name: &str| released(&format!("{release}/{name}"));
    fs::write(path, released(file)).unwrap();
    let book = Book::open(path).unwrap();
    let old: Vec<Value> = serde_json::from_slice(&released("history.json")).unwrap();
    let new = serde_json::to_value(book.history().unwrap()).unwrap();
    assert_eq!(new.as_array().unwrap().len(), old.len());
    for (index, entry) in old.iter().enumerate() {
        for (field, value) in entry.as_object().unwrap() {
            assert_eq!(new[index][field], *value, "{field} of entry {index}");
        }
    }
    let printed = String::from_utf8(released("receipt.json")).unwrap();
    let proof = book.payment_proof(&Key::new("rent").unwrap()).unwrap();
    assert_eq!(proof.to_json(), printed.trim_end());
    (book, old, printed)
}

#[test]
fn a_wallet_of_version_7_opens_whole_with_and_without_a_passphrase() {
    for (file, passphrase) in [("wallet-7", None), ("wallet-7-sealed", Some("sesame"))] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("wallet");
        let history = open(&path, "release-4", file).0.history().unwrap();
        let store = Store::open(&path, passphrase).unwrap();
        let (book, saved) = (store.book(), store.load().unwrap());
        assert_eq!(book.history().unwrap(), history);
        let sums = book.balance().unwrap();
        assert_eq!([sums.balance, sums.revocable], [1167, 7]);
        assert_eq!([sums.reclaimable, sums.set_aside], [20, 40]);
        assert_eq!(saved.keys.address(), book.address().unwrap());
        assert_eq!(saved.orders[0].order.key.as_str(), "gas");
        let requested = book.requested("order-17").unwrap().unwrap();
        assert_eq!(requested.settled_by, Some(requested.payments[0].note));
        let claimed = book
            .incoming(0, 9)
            .unwrap()
            .into_iter()
            .map(|it| (it.cursor, it.late));
        assert_eq!(
            Vec::from_iter(claimed),
            [(1024, Some(false)), (2048, Some(false)), (3072, Some(true))]
        );

        let shows_memo = fs::read(&path)
            .unwrap()
            .windows(12)
            .any(|it| it == b"Rent for May");
        let is_locked = matches!(Book::open(&path), Err(Error::NeedsPassphrase));
        assert_eq!(
            [shows_memo, is_locked],
            [passphrase.is_none(), passphrase.is_some()]
        );
    }
}

#[test]
fn a_wallet_of_version_4_opens_whole_and_gets_its_statement() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    let (book, ..) = open(&path, "release-2", "wallet-4");
    let sums = book.balance().unwrap();
    assert_eq!(
        [
            sums.balance,
            sums.revocable,
            sums.reclaimable,
            sums.set_aside
        ],
        [1134, 7, 20, 40]
    );
    let requested = book.requested("order-17").unwrap().unwrap();
    assert_eq!(requested.payments[0].amount, 250);

    let statement = |book: &Book| book.statement(None, 0..=u64::MAX, usize::MAX);
    assert!(
        matches!(statement(&book), Err(Error::NotRead)),
        "only the keys show each balance"
    );
    let store = Store::open(&path, Some("sesame")).unwrap();
    let balances = Vec::from_iter(statement(store.book()).unwrap().iter().map(|it| it.balance));
    assert_eq!(balances, [1000, 1250, 1150, 1120, 1150, 1130, 1135, 1134]);
}

#[test]
fn a_wallet_of_version_3_opens_whole() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    let (book, old, printed) = open(&path, "release-1", "wallet-3");
    let sums = book.balance().unwrap();
    assert_eq!([sums.balance, sums.unclaimed, sums.revocable], [967, 7, 7]);
    assert_eq!(
        [sums.reclaimable, sums.set_aside, sums.height],
        [20, 40, 23]
    );

    let taken_back = |key| match book.order(&Key::new(key).unwrap()).unwrap().unwrap().fate {
        Fate::Committed(commit) => book.was_taken_back(&commit.note.unwrap()).unwrap(),
        other => panic!("{other:?}"),
    };
    assert_eq!(["undone", "loan"].map(taken_back), [true, false]);

    let headers = HeaderChecker::new(book.network().unwrap().keyring);
    let paid = PaymentProof::from_json(&printed).unwrap().verify(&headers);
    let (paid, to) = (paid.unwrap(), old[1]["address"].as_str().unwrap());
    let mut to: tally_kernel::Address = to.parse().unwrap();
    assert_eq!(paid.note.memo, "May");
    assert_eq!(paid.check_recipient(&to), Ok(Delivery::SealNotShown));
    to.tag.0[0] ^= 1;
    assert_eq!(paid.check_recipient(&to), Err(ProofError::NotDelivered));

    let store = Store::open(&path, Some("sesame")).unwrap();
    let (book, saved) = (store.book(), store.load().unwrap());
    assert_eq!(saved.keys.address(), book.address().unwrap());
    assert_eq!((saved.orders.len(), saved.notes.len()), (1, 2));
    let statement = book.statement(None, 0..=u64::MAX, usize::MAX).unwrap();
    assert_eq!(statement.last().unwrap().balance, sums.balance);
}

/// In `voids/`, 447d41e read the void of "rent" and then its payment. 71001ba migrated that file,
/// and paid the key once more. The key "gas" was voided too, and never paid.
#[test]
fn a_payment_that_followed_its_keys_void_is_put_back_from_its_record() {
    let dir = tempfile::tempdir().unwrap();
    for (file, sent) in [
        ("wallet-4", &[("rent", 5000), ("tea", 7)][..]),
        ("wallet-5", &[("rent", 5000), ("tea", 7)]),
        (
            "wallet-5-paid-twice",
            &[("rent", 5000), ("tea", 7), ("rent", 5000)],
        ),
    ] {
        let path = dir.path().join(file);
        fs::write(&path, released(&format!("voids/{file}"))).unwrap();
        let store = Store::open(&path, None).unwrap();
        let fate = |key| store.book().fate(&Key::new(key).unwrap()).unwrap().unwrap();
        assert!(matches!(fate("rent"), Fate::Committed(_)), "{file}");
        assert!(fate("gas").has_failed());

        let history = store.book().history().unwrap();
        let orders = history
            .iter()
            .filter_map(|it| Some((it.key.as_deref()?, it.amount)));
        assert_eq!(Vec::from_iter(orders), sent, "{file}");
        let statement = store
            .book()
            .statement(None, 0..=u64::MAX, usize::MAX)
            .unwrap();
        let rows = statement
            .iter()
            .filter_map(|it| Some((it.key.as_deref()?, it.amount)));
        assert_eq!(Vec::from_iter(rows), sent, "{file}");
    }
}

/// 447d41e read the void of "rent" and then its payment here too, under the passphrase "sesame".
#[test]
fn a_file_that_lacks_a_payment_denies_none_before_it_is_unlocked() {
    let dir = tempfile::tempdir().unwrap();
    let (path, key) = (dir.path().join("wallet"), Key::new("rent").unwrap());
    fs::write(&path, released("voids/wallet-4-sealed")).unwrap();
    let book = Book::open(&path).unwrap();
    assert!(matches!(book.payment_proof(&key), Err(Error::NotRead)));
    assert!(matches!(book.history(), Err(Error::NotRead)));
    assert_eq!(book.balance().unwrap().balance, 4100);

    let store = Store::open(&path, Some("sesame")).unwrap();
    let book = store.book();
    book.payment_proof(&key).unwrap();
    assert_eq!(book.history().unwrap().last().unwrap().amount, 5000);
}

/// `voids/wallet-6` is `wallet-5`, as 1c8e7297 left it.
#[test]
fn a_wallet_of_version_6_opens_whole_and_keeps_an_order_that_is_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let [five, six] = ["wallet-5", "wallet-6"].map(|file| {
        let path = dir.path().join(file);
        fs::write(&path, released(&format!("voids/{file}"))).unwrap();
        let mut store = Store::open(&path, None).unwrap();
        let order = Order {
            key: Key::from(1),
            action: Action::Redeem(1),
            give_up_at: Duration::ZERO,
        };
        let dropped = Change::Failed(order, Failure::Withdrawn);
        store.apply(&[dropped]).unwrap();
        let sql = "SELECT group_concat(name) FROM (SELECT name FROM sqlite_master ORDER BY name)";
        let file = rusqlite::Connection::open(&path).unwrap();
        let names: String = file.query_one(sql, [], |row| row.get(0)).unwrap();
        format!("{names} {:?}", store.book().history().unwrap())
    });
    assert_eq!(five, six);
}

/// 0.5.0 made a hold of 100 under a key that begins with U+FDD0, and kept only its sum.
#[test]
fn a_hold_that_was_not_believed_is_taken_up_once() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    fs::write(&path, released("voids/wallet-8-reserved-key")).unwrap();
    for _ in 0..2 {
        let store = Store::open(&path, None).unwrap();
        let order = |key| store.book().order(&Key::new(key).unwrap()).unwrap();
        assert!(order("\u{fdd0}sent-3").is_none());
        assert!(matches!(
            order("\u{fdd0}order-0-3").unwrap().action,
            Action::Hold(_)
        ));
        assert_eq!(store.load().unwrap().progress.unlocated.len(), 1);
    }
}
