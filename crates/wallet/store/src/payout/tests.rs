use tally_protocol::IntentId;

use super::*;
use crate::{Commit, Failure, Fate, Keys, Payment, Seed, Store};

#[test]
fn an_unnamed_file_is_refused_if_any_payout_has_ever_paid_one_of_its_recipients() {
    let network = crate::store::tests::network();
    let keys = |person| Keys::new(&Seed::from_bytes([person; 32]), &network.keyring.network());
    let payment = |person, amount| Payment::new(keys(person).address(), amount);
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys(0), None).unwrap();
    let store = Store::open(&path, None).unwrap();

    let paid_in_1970 = Fate::Committed(Box::new(Commit {
        transaction: IntentId([0; 32]),
        nonce: 1,
        height: 1,
        time_ms: 0,
        note: None,
        clock_ms: 0,
        repeat: false,
    }));
    for (key, person, fate) in [
        ("april:1", 1, paid_in_1970.clone()),
        ("may:1", 1, paid_in_1970.clone()),
        ("may:2", 2, Fate::Failed(Failure::GaveUp)),
        (
            "may:3",
            3,
            Fate::Pending {
                give_up_ms: 0,
                limit: crate::Limit::Unmeasured,
            },
        ),
        ("invoice", 4, paid_in_1970),
    ] {
        let action = Action::Pay(payment(person, 10));
        store.put_ended(&Key::new(key).unwrap(), &action, fate);
    }
    let repeat = |person, amount| {
        let row = |number, payment| (Key::from(number as u64), Row { number, payment });
        let rows = [row(2, payment(9, 10)), row(3, payment(person, amount))];
        match find_earlier_form(store.book(), "edited", &rows).unwrap()? {
            Objection::Repeats { row, name } => Some((row, name)),
            other => panic!("{other}"),
        }
    };
    let of_may = Some((3, "may".to_owned()));
    assert_eq!(repeat(1, 10), of_may, "however long ago");
    assert_eq!(repeat(1, 11), of_may, "with its amount mended");
    assert_eq!(repeat(3, 10), of_may, "it may yet commit");
    assert_eq!(repeat(2, 10), None, "it was never paid");
    assert_eq!(repeat(4, 10), None, "it was in no payout");

    let hours_of_blocks =
        |hours: u128| hours * 3_600_000 / network.keyring.longest_interval().as_millis();
    let copies = |amount, hours_by_date: u64, hours_by_blocks| {
        let (number, payment) = (2, payment(1, amount));
        let rows = [(Key::from(1), Row { number, payment })];
        let height = hours_of_blocks(hours_by_blocks) as u64;
        let recent = Recent::before(&network.keyring, height, hours_by_date * 3_600_000);
        let found = find_recent_copy(store.book(), "mya", &rows, recent);
        found.unwrap().is_some()
    };
    assert!(copies(10, 71, 71));
    assert!(!copies(10, 73, 73), "a named one is new after three days");
    assert!(!copies(11, 71, 71), "or with other amounts");
    assert!(copies(10, 73, 0) && copies(10, 0, 73), "a date may jump");

    let is_misspelt = |name| find_other_spelling(store.book(), name).unwrap().is_some();
    assert_eq!(
        ["May ", "APRIL", "may", "mya"].map(is_misspelt),
        [true, true, false, false]
    );
}

#[test]
fn a_cancel_that_names_no_payment_leaves_each_unpaid_row_uncertain_until_it_is_named() {
    let network = crate::store::tests::network();
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys, None).unwrap();
    let mut store = Store::open(&path, None).unwrap();
    let rows = [1, 2].map(|number| {
        let payment = Payment::new(keys.address(), number as u64);
        let key = Key::new(&format!("may:{number}")).unwrap();
        (key, Row { number, payment })
    });
    // The second row was the first when it was cancelled.
    store.put_cancel(&rows[0].0).unwrap();
    let unpaid_and_uncertain = |naming| {
        let it = Standing::of(
            store.book(),
            "may",
            &rows,
            &naming,
            Prepared::new(Terms::RETRY),
        )
        .unwrap();
        let unpaid = Vec::from_iter(it.unpaid.iter().map(|(_, row)| row.number));
        (unpaid, Vec::from_iter(it.uncertain.0.iter().map(|it| it.0)))
    };
    assert_eq!(
        unpaid_and_uncertain(Name::Given("may".into())),
        (vec![], vec![1, 2])
    );
    let second = Name::Including("may".into(), "2".parse().unwrap());
    assert_eq!(unpaid_and_uncertain(second), (vec![2], vec![1]));
}

#[test]
fn a_payout_that_has_only_a_cancelled_row_is_found_from_another_name() {
    let network = crate::store::tests::network();
    let keys = Keys::new(&Seed::from_bytes([1; 32]), &network.keyring.network());
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("wallet");
    Store::create(&path, &network, &keys, None).unwrap();
    let mut store = Store::open(&path, None).unwrap();
    let (key, payment) = (Key::new("july:2").unwrap(), |it| {
        Payment::new(keys.address(), it)
    });
    store
        .put_cancel(&mark_of(&key, &Action::Pay(payment(400))).unwrap())
        .unwrap();
    store.put_cancel(&key).unwrap();
    assert!(find_other_spelling(store.book(), "July").unwrap().is_some());
    let is_refused = |amount| {
        let rows = [(
            Key::from(1),
            Row {
                number: 2,
                payment: payment(amount),
            },
        )];
        find_earlier_form(store.book(), "edited", &rows)
            .unwrap()
            .is_some()
    };
    assert_eq!([400, 401].map(is_refused), [true, false]);
}
