//! A wallet's file on a disk that changes bits.

use std::{fs, path::Path, time::Duration};

use rusqlite::Connection;
use tally_wallet::{
    Action, Book, Change, Error, Failure, HeldNote, Key, Keys, Limit, OpenOrder, Order,
    PaymentRequest, Seed, Store,
};

const PAGE: usize = 4096;

fn copy_released(name: &str, to: &Path) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    fs::write(to, fs::read(folder.join(name)).unwrap()).unwrap();
}

/// What a payment goes by. It reads no history, which has checks of its own.
fn standing(store: &Store) -> Result<String, Error> {
    let (book, saved) = (store.book(), store.load()?);
    let fates =
        ["rent", "tea", "gas", "undone", "loan"].map(|it| book.fate(&Key::new(it).unwrap()));
    let fates: Vec<_> = fates.into_iter().collect::<Result<_, _>>()?;
    Ok(format!("{:?}", (saved, fates)))
}

/// All that the file says.
fn answers(path: &Path, passphrase: Option<&str>) -> Result<String, Error> {
    let store = Store::open(path, passphrase)?;
    let (book, standing) = (store.book(), standing(&store)?);
    let statement = book.statement(None, 0..=u64::MAX, usize::MAX)?;
    let claimed = (book.incoming(0, usize::MAX)?, book.requested("order-17")?);
    let whole = (book.balance()?, book.history()?, statement, claimed);
    Ok(format!("{:?}", (standing, whole)))
}

#[test]
fn a_changed_bit_anywhere_is_refused_or_changes_no_answer() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("release-2/wallet-4", &path);
    let mut store = Store::open(&path, Some("sesame")).unwrap();
    store.set_passphrase(None).unwrap();
    drop(store);
    let (expected, good) = (answers(&path, None).unwrap(), fs::read(&path).unwrap());

    // A page's rows fill it from its end, and its start says where they are.
    let in_a_page = || {
        (0..12)
            .chain(PAGE - 48..PAGE)
            .chain((100..PAGE).step_by(499))
    };
    let pages = (0..good.len()).step_by(PAGE);
    let places = pages.flat_map(|page| in_a_page().map(move |at| page + at));
    let mut refused = 0;
    for at in (0..100).chain(places) {
        let mut bytes = good.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, bytes).unwrap();
        match answers(&path, None) {
            Ok(found) => assert!(found == expected, "byte {at} changes an answer"),
            Err(Error::Damaged) => refused += 1,
            Err(other) => assert!(at < 100 && other.code() == "storage", "byte {at}: {other}"),
        }
    }
    assert!(refused > 1000, "{refused}");

    let mut moved = good.clone();
    moved.copy_within(2 * PAGE..3 * PAGE, 4 * PAGE);
    for bytes in [&moved[..], &good[..good.len() - PAGE]] {
        fs::write(&path, bytes).unwrap();
        assert!(matches!(answers(&path, None), Err(Error::Damaged)));
    }
}

#[test]
fn an_earlier_releases_file_has_its_damage_mended_or_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (shop, payer) = (
        ("release-2/wallet-4", Some("sesame")),
        ("voids/wallet-5", None),
    );
    for (index, ((file, passphrase), damage, is_mended)) in [
        (shop, "UPDATE requests SET id = 'order-16'", true),
        (shop, "UPDATE note_ids SET position = position + 64", true),
        (shop, "UPDATE open_notes SET position = position + 64", true),
        (shop, "UPDATE notes SET position = position + 64", false),
        (
            payer,
            "UPDATE voided SET key = 'gar' WHERE key = 'gas'",
            true,
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let [sound, damaged] = ["sound", "bad"].map(|it| dir.path().join(format!("{it}{index}")));
        copy_released(file, &sound);
        copy_released(file, &damaged);
        let changed = Connection::open(&damaged).unwrap().execute(damage, []);
        assert!(changed.unwrap() > 0, "{damage}");
        match answers(&damaged, passphrase) {
            Ok(found) => assert!(found == answers(&sound, passphrase).unwrap(), "{damage}"),
            Err(error) => assert!(!is_mended && matches!(error, Error::Damaged), "{damage}"),
        }
    }

    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let sql = "SELECT rootpage FROM sqlite_master WHERE name = 'sqlite_autoindex_orders_1'";
    let index = Connection::open(&path)
        .unwrap()
        .query_one(sql, [], |row| row.get::<_, usize>(0));
    let mut bytes = fs::read(&path).unwrap();
    let index = &mut bytes[(index.unwrap() - 1) * PAGE..][..PAGE];
    let key = index.windows(3).rposition(|it| it == b"tea").unwrap();
    index[key + 2] ^= 0x10;
    fs::write(&path, bytes).unwrap();
    assert!(matches!(Book::open(&path), Err(Error::Damaged)));
}

/// Such as an earlier release that waited for the file while it was brought up to date.
#[test]
fn a_program_that_keeps_no_checksums_can_read_the_file_and_cannot_change_it() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let other = Connection::open(&path).unwrap();
    assert!(other.table_exists(None, "orders").unwrap());
    let expected = answers(&path, None).unwrap();
    let count = other.query_one("SELECT count(*) FROM transactions", [], |row| {
        row.get::<_, u32>(0)
    });
    assert!(count.unwrap() > 0);
    assert!(other.execute("DELETE FROM settings", []).is_err());
    assert_eq!(answers(&path, None).unwrap(), expected);
}

#[test]
fn a_page_whose_write_the_disk_lost_is_refused_or_hides_no_note() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("release-2/wallet-4", &path);
    let mut store = Store::open(&path, Some("sesame")).unwrap();
    store.set_passphrase(None).unwrap();
    let (before, mut notes) = (fs::read(&path).unwrap(), store.load().unwrap().notes);
    let new = HeldNote {
        position: 1000,
        ..(*notes[0]).clone()
    };
    notes.push(new.into());
    let found = Change::Note(notes.last().unwrap().clone());
    store.apply(&[found]).unwrap();
    drop(store);
    let (after, mut refused) = (fs::read(&path).unwrap(), 0);
    for (index, old) in before.chunks(PAGE).enumerate() {
        let mut bytes = after.clone();
        bytes[index * PAGE..][..PAGE].copy_from_slice(old);
        fs::write(&path, bytes).unwrap();
        match Store::open(&path, None).and_then(|it| it.load()) {
            Ok(saved) => assert!(saved.notes == notes, "page {index} hides a note"),
            Err(error) => refused += usize::from(matches!(error, Error::Damaged)),
        }
    }
    assert!(refused >= 2, "{refused}");
}

/// SQLite keeps no copy of a free page that it reuses, so a power cut can leave one torn.
#[test]
fn a_torn_free_page_is_no_damage() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let mut store = Store::open(&path, None).unwrap();
    let order = |number| Order {
        key: Key::from(number),
        action: Action::Redeem(1),
        give_up_at: Duration::ZERO,
    };
    let given = (0..3000).map(|it| OpenOrder {
        order: order(it),
        limit: Limit::Unmeasured,
        list: None,
    });
    let dropped = (0..1000).map(|it| Change::Failed(order(it), Failure::Withdrawn));
    store
        .apply(&Vec::from_iter(given.map(Change::Ordered)))
        .unwrap();
    store.apply(&Vec::from_iter(dropped)).unwrap();
    drop(store);
    let (expected, mut bytes) = (answers(&path, None).unwrap(), fs::read(&path).unwrap());
    let start_of = |at: usize| {
        let number = u32::from_be_bytes(*bytes[at..].first_chunk().unwrap());
        (number as usize - 1) * PAGE
    };
    // The header names the page that lists the free ones.
    let free = start_of(start_of(32) + 8);
    bytes[free..][..PAGE / 2].fill(7);
    fs::write(&path, bytes).unwrap();
    let mut store = Store::open(&path, None).unwrap();
    store.set_passphrase(Some(&"sesame".into())).unwrap();
    drop(store);
    assert_eq!(answers(&path, Some("sesame")).unwrap(), expected);
}

/// Such a page has a sound checksum, and as many rows.
#[test]
fn a_page_whose_write_the_disk_lost_undoes_no_saved_cancel() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let save = |limit| {
        let order = Order {
            key: Key::from(1),
            action: Action::Redeem(1),
            give_up_at: Duration::ZERO,
        };
        let open = OpenOrder {
            order,
            limit,
            list: None,
        };
        let mut store = Store::open(&path, None).unwrap();
        store.apply(&[Change::Ordered(open)]).unwrap();
        fs::read(&path).unwrap()
    };
    let (before, after) = (save(Limit::Unmeasured), save(Limit::Cancelled));
    for (index, old) in before.chunks(PAGE).enumerate() {
        let mut bytes = after.clone();
        bytes[index * PAGE..][..PAGE].copy_from_slice(old);
        fs::write(&path, bytes).unwrap();
        if let Ok(saved) = Store::open(&path, None).and_then(|it| it.load()) {
            let limit = saved.orders.last().unwrap().limit;
            assert!(limit == Limit::Cancelled, "the cancel is undone");
        }
    }
}

/// Without it, a cancel would not find a payout's row that has given up.
#[test]
fn a_page_whose_write_the_disk_lost_forgets_no_dropped_order() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let [before, after] = [1, 2].map(|amount| {
        let order = Order {
            key: Key::from(1),
            action: Action::Redeem(amount),
            give_up_at: Duration::ZERO,
        };
        let (mut store, dropped) = (Store::open(&path, None).unwrap(), Failure::Withdrawn);
        store.apply(&[Change::Failed(order, dropped)]).unwrap();
        fs::read(&path).unwrap()
    });
    let stored = || {
        let (file, sql) = (Connection::open(&path).unwrap(), "SELECT body FROM dropped");
        file.query_one(sql, [], |row| row.get::<_, Vec<u8>>(0))
    };
    let expected = stored().unwrap();
    for (index, old) in before.chunks(PAGE).enumerate() {
        let mut bytes = after.clone();
        bytes[index * PAGE..][..PAGE].copy_from_slice(old);
        fs::write(&path, bytes).unwrap();
        if Store::open(&path, None).and_then(|it| it.load()).is_ok() {
            assert!(stored().unwrap() == expected, "page {index} undoes it");
        }
    }
}

#[test]
fn a_page_whose_write_the_disk_lost_forgets_no_request() {
    assert!(!is_request_forgotten(|before, after| {
        let pages = before.chunks(PAGE).enumerate();
        Vec::from_iter(pages.map(|(index, old)| {
            let mut bytes = after.to_vec();
            bytes[index * PAGE..][..PAGE].copy_from_slice(old);
            bytes
        }))
    }));
}

/// The next request would take the lost one's row, and both ids would find it.
#[test]
fn a_page_whose_write_the_disk_lost_gives_no_request_anothers_amount() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let make = |id: &str, amount| {
        let store = Store::open(&path, None)?;
        let request = PaymentRequest {
            id: Some(id.to_owned()),
            amount: Some(amount),
            ..store.book().address()?.to_string().parse().unwrap()
        };
        store.book().remember_request(&request)?;
        Ok::<_, Error>(store)
    };
    let [before, after] = ["lamp", "sofa"].map(|id| {
        make(id, 900).unwrap();
        fs::read(&path).unwrap()
    });
    for (index, old) in before.chunks(PAGE).enumerate() {
        let mut bytes = after.clone();
        bytes[index * PAGE..][..PAGE].copy_from_slice(old);
        fs::write(&path, bytes).unwrap();
        if let Ok(sofa) = make("pin", 3).and_then(|it| it.book().requested("sofa")) {
            assert_eq!(sofa.unwrap().request.unwrap().amount, Some(900));
        }
    }
}

/// A stated limit: the file is then its own backup, byte for byte.
#[test]
#[should_panic(expected = "the write is undone")]
fn a_write_of_which_the_disk_lost_every_page_is_missed() {
    let is_undone = is_request_forgotten(|before, _| vec![before.to_vec()]);
    assert!(!is_undone, "the write is undone");
}

/// `spoil` makes files out of the one before a request was saved and the one after.
fn is_request_forgotten(spoil: impl Fn(&[u8], &[u8]) -> Vec<Vec<u8>>) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    let (book, before) = (Book::open(&path).unwrap(), fs::read(&path).unwrap());
    let request = PaymentRequest {
        id: Some("sofa".to_owned()),
        ..book.address().unwrap().to_string().parse().unwrap()
    };
    book.remember_request(&request).unwrap();
    drop(book);
    let files = spoil(&before, &fs::read(&path).unwrap());
    files.into_iter().any(|bytes| {
        fs::write(&path, bytes).unwrap();
        let found = Store::open(&path, None).and_then(|it| it.book().requested("sofa"));
        matches!(found, Ok(None))
    })
}

/// The file of a process that died at the end of a write, and SQLite's journal of that write.
struct Crash {
    before: Vec<u8>,
    after: Vec<u8>,
    journal: Vec<u8>,
}

impl Crash {
    const HEADER: usize = 512;
    /// A page's number, the page, and a sum of one byte in every 200.
    const RECORD: usize = 4 + PAGE + 4;

    fn new(path: &Path) -> Self {
        copy_released("voids/wallet-5", path);
        Self::of(path)
    }

    fn of(path: &Path) -> Self {
        let mut store = Store::open(path, None).unwrap();
        let before = fs::read(path).unwrap();
        let order = OpenOrder {
            order: Order {
                key: Key::new("loan").unwrap(),
                action: Action::Redeem(1),
                give_up_at: Duration::ZERO,
            },
            limit: Limit::Cancelled,
            list: None,
        };
        store.apply(&[Change::Ordered(order)]).unwrap();
        Self::between(before, fs::read(path).unwrap())
    }

    fn between(before: Vec<u8>, after: Vec<u8>) -> Self {
        let pages = (1u32..).zip(before.chunks(PAGE).zip(after.chunks(PAGE)));
        let changed = Vec::from_iter(pages.filter(|(_, (old, new))| old != new));
        let mut journal = vec![0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
        let nonce = u32::from_be_bytes(after[96..100].try_into().unwrap());
        for field in [
            changed.len(),
            nonce as usize,
            before.len() / PAGE,
            Self::HEADER,
            PAGE,
        ] {
            journal.extend((field as u32).to_be_bytes());
        }
        journal.resize(Self::HEADER, 0);
        for (number, (old, _)) in changed {
            let mut old = old.to_vec();
            if number == 1 {
                // SQLite never sees the byte that keeps other programs from writing.
                old[18] = 1;
            }
            let sampled = old.iter().rev().skip(199).step_by(200);
            let sum = sampled.fold(nonce, |sum, it| sum.wrapping_add(u32::from(*it)));
            journal.extend([&number.to_be_bytes(), &old[..], &sum.to_be_bytes()].concat());
        }
        Self {
            before,
            after,
            journal,
        }
    }

    /// Lays out the two files, with a bit of the journal changed if `at` is given.
    fn leave(&self, path: &Path, at: Option<usize>) {
        let mut journal = self.journal.clone();
        at.inspect(|at| journal[*at] ^= 1 << (at % 8));
        fs::write(path, &self.after).unwrap();
        fs::write(path.with_file_name("wallet-journal"), journal).unwrap();
    }
}

/// A journal is played back by the next opening, or by a reader that had the file open already.
#[test]
fn a_changed_bit_in_the_journal_of_a_crash_is_refused_or_leaves_the_write_whole_or_undone() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    let crash = Crash::new(&path);
    let read = || standing(&Store::open(&path, None)?);
    let sound = [&crash.before, &crash.after].map(|bytes| {
        fs::write(&path, bytes).unwrap();
        read().unwrap()
    });
    crash.leave(&path, None);
    assert!(read().unwrap() == sound[0] && sound[0] != sound[1]);

    let in_a_record = || (0..16).chain((Crash::RECORD - 64..Crash::RECORD).step_by(3));
    let records = (Crash::HEADER..crash.journal.len()).step_by(Crash::RECORD);
    let places = records.flat_map(|record| in_a_record().map(move |at| record + at));
    for at in (0..28).chain(places) {
        for has_reader in [false, true] {
            fs::write(path.with_file_name("wallet-journal"), []).unwrap();
            fs::write(&path, &crash.after).unwrap();
            let reader = has_reader.then(|| Book::open(&path).unwrap());
            crash.leave(&path, Some(at));
            _ = reader.map(|it| it.address());
            match read() {
                Ok(found) => assert!(sound.contains(&found), "byte {at}, {has_reader}"),
                Err(error) => assert!(error.code() == "storage", "byte {at}: {error}"),
            }
        }
    }
}

/// The journal is that of the first write after the file was migrated, or made anew under its name.
#[test]
fn a_backup_is_not_ruined_by_the_journal_of_the_file_that_it_replaces() {
    let dir = tempfile::tempdir().unwrap();
    let (path, other) = (dir.path().join("wallet"), dir.path().join("other"));
    let history = |path: &Path| {
        Book::open(path)
            .and_then(|it| it.history())
            .map_err(|it| it.code())
    };
    copy_released("release-4/wallet-7", &other);
    let expected = history(&other);
    for is_made_anew in [false, true] {
        copy_released("release-4/wallet-7", &path);
        if is_made_anew {
            let network = Book::open(&path).unwrap().network().unwrap();
            fs::remove_file(&path).unwrap();
            let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
            Store::create(&path, &network, &keys, None).unwrap();
        }
        let lock = path.with_file_name("wallet-lock");
        drop(Store::open(&path, None).unwrap());
        let before_the_write = fs::read(&lock).unwrap();
        Crash::of(&path).leave(&path, None);
        fs::write(&lock, before_the_write).unwrap();
        copy_released("release-4/wallet-7", &path);
        assert_eq!(history(&path), expected, "{is_made_anew}");
    }
}

/// Neither copy has had fewer writes than the `-lock` file counts.
#[test]
fn a_copy_that_has_gone_on_elsewhere_is_not_ruined_by_the_journal_of_the_file_that_it_replaces() {
    let dir = tempfile::tempdir().unwrap();
    let (path, copy) = (dir.path().join("wallet"), dir.path().join("copy"));
    for writes in [0, 1, 60] {
        copy_released("voids/wallet-5", &path);
        drop(Store::open(&path, None).unwrap());
        fs::copy(&path, &copy).unwrap();
        let request = |file: &Path, id| {
            let book = Book::open(file).unwrap();
            let link = format!("tally:{}?amount=5&id={id}", book.address().unwrap());
            book.remember_request(&link.parse().unwrap()).unwrap();
        };
        (0..writes).for_each(|id| request(&copy, id));
        (100..160).for_each(|id| request(&path, id));
        let lock = path.with_file_name("wallet-lock");
        let before_the_write = fs::read(&lock).unwrap();
        Crash::of(&path).leave(&path, None);
        fs::write(&lock, before_the_write).unwrap();
        fs::copy(&copy, &path).unwrap();
        Book::open(&path).unwrap();
        assert!(
            fs::read(&path).unwrap() == fs::read(&copy).unwrap(),
            "{writes}"
        );
    }
}

/// Makes 60 requests, and dies in the write of one more.
fn crash_among_requests(path: &Path) -> Crash {
    let book = Book::open(path).unwrap();
    let request = |id| {
        let link = format!("tally:{}?amount=5&id={id}", book.address().unwrap());
        book.remember_request(&link.parse().unwrap()).unwrap();
    };
    (0..60).for_each(request);
    let before = fs::read(path).unwrap();
    request(60);
    Crash::between(before, fs::read(path).unwrap())
}

/// Requests leave such a file at its version, and the `-lock` file does not count them.
#[test]
fn a_backup_of_0_5_0_is_not_ruined_by_the_journal_of_a_request() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("release-5/claimant", &path);
    let backup = fs::read(&path).unwrap();
    let crash = crash_among_requests(&path);
    assert_eq!(crash.after[60..64], 8u32.to_be_bytes());
    for (found, left) in [
        (&crash.after, &crash.before),
        (&crash.before, &crash.before),
        (&backup, &backup),
    ] {
        crash.leave(&path, None);
        fs::write(&path, found).unwrap();
        Book::open(&path).unwrap();
        assert!(fs::read(&path).unwrap()[100..] == left[100..]);
    }
}

#[test]
fn readers_that_start_together_after_a_crash_all_open_the_file_and_spare_a_backup() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    copy_released("voids/wallet-5", &path);
    drop(Store::open(&path, None).unwrap());
    let backup = fs::read(&path).unwrap();
    let crash = crash_among_requests(&path);
    for round in 0..200 {
        let (found, left) = [(&backup, &backup), (&crash.after, &crash.before)][round % 2];
        crash.leave(&path, None);
        fs::write(&path, found).unwrap();
        let start = std::sync::Barrier::new(4);
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    start.wait();
                    Book::open(&path).unwrap();
                });
            }
        });
        assert!(
            fs::read(&path).unwrap()[100..] == left[100..],
            "round {round}"
        );
    }
}
