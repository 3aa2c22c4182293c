//! The notary's log by itself.

use tally_recovery::{Notary, Tip};

use crate::store::Store;

fn tip(chain: u64, height: u64) -> Tip {
    Tip {
        chain,
        height,
        hash: [height as u8; 32],
        clock_ms: 125 * height,
        position: (1, height),
        term: None,
    }
}

fn founded() -> Notary<Store> {
    let notary = Notary(Store::default());
    assert_eq!(notary.head().unwrap(), None);
    notary.begin().unwrap();
    notary
}

fn flip_a_bit_of_the_last(notary: &Notary<Store>, folder: &str) {
    let mut objects = notary.0.objects.borrow_mut();
    let last = objects.iter_mut().rfind(|it| it.0.starts_with(folder));
    last.unwrap().1[1] ^= 1;
}

#[test]
fn a_day_of_tips_leaves_a_few_objects_and_is_read_in_four_calls() {
    let notary = founded();
    for second in 0..86_400 {
        notary.add_tip(&tip(0, 8 * second)).unwrap();
        assert!(notary.0.objects.borrow().len() < 20);
        if second % 10 == 0 {
            notary.prune(&tip(0, 8 * second)).unwrap();
        }
    }
    notary.0.calls.set(0);
    let head = notary.head().unwrap().unwrap();
    assert_eq!(head.tip, Some(tip(0, 8 * 86_399)));
    assert_eq!((head.claims, notary.0.calls.get()), (1, 4));
}

#[test]
fn only_one_of_two_resumes_gets_the_next_chain_and_the_old_one_is_told() {
    let notary = founded();
    assert_eq!(notary.visit(0).unwrap().head.chain, 0);
    let won = [70, 80, 70].map(|chain| notary.claim(1, chain).unwrap());
    assert_eq!(won, [true, false, true]);
    assert_eq!(notary.visit(0).unwrap().head.chain, 70);
}

#[test]
fn a_tip_that_arrives_late_takes_nothing_back() {
    let notary = founded();
    notary.0.fails_from.set(Some(0));
    for late in [tip(70, 9), tip(0, 500)] {
        notary.add_tip(&late).unwrap_err();
    }
    notary.0.fails_from.set(None);
    notary.visit(70).unwrap();
    notary.add_tip(&tip(70, 10)).unwrap();
    notary.0.deliver_delayed();
    assert_eq!(notary.head().unwrap().unwrap().tip, Some(tip(70, 10)));
}

#[test]
fn damage_never_reads_as_an_empty_notary_and_a_serving_replica_mends_it() {
    let notary = founded();
    notary.visit(70).unwrap();
    notary.add_tip(&tip(70, 1)).unwrap();
    flip_a_bit_of_the_last(&notary, "tips");
    assert!(notary.head().is_err());
    notary.add_tip(&tip(70, 2)).unwrap();
    flip_a_bit_of_the_last(&notary, "chains");
    assert!(notary.head().is_err());
    notary.visit(70).unwrap();
    let head = notary.head().unwrap().unwrap();
    assert_eq!((head.chain, head.tip), (70, Some(tip(70, 2))));
}

#[test]
fn a_failed_call_never_reads_as_an_earlier_head() {
    let notary = founded();
    notary.visit(0).unwrap();
    (1..4).for_each(|height| notary.add_tip(&tip(0, height)).unwrap());
    for call in 0..4 {
        (notary.0.fails_from).set(Some(notary.0.calls.get() + call));
        assert!(notary.head().is_err());
    }
}

#[test]
fn the_first_order_keeps_a_name_and_a_damaged_one_is_never_left_out() {
    let notary = founded();
    for (name, order, held) in [("02", "b", "b"), ("01", "a", "a"), ("02", "c", "b")] {
        let found = notary.notarize(name, order.as_bytes()).unwrap();
        assert_eq!(found, held.as_bytes());
    }
    assert_eq!(notary.orders("").unwrap(), ["01", "02"]);
    assert_eq!(notary.orders("02").unwrap(), ["02"]);
    assert!(notary.notarize("../chains/0", b"").is_err());
    flip_a_bit_of_the_last(&notary, "register");
    assert_eq!(notary.orders("").unwrap(), ["01", "02"]);
    let read = || ["01", "02"].map(|it| notary.order(it).unwrap());
    assert_eq!(read(), [Some(b"a".into()), None]);
    notary.notarize("02", b"b").unwrap();
    assert_eq!(read(), [Some(b"a".into()), Some(b"b".into())]);
}

#[test]
fn a_bare_mount_point_takes_nothing_from_a_replica_that_serves() {
    let notary = founded();
    notary.add_tip(&tip(0, 1)).unwrap();
    notary.0.set_unmounted(true);
    assert!(!notary.has_tip(&tip(0, 1)).unwrap());
    assert!(notary.visit(0).is_err() && notary.orders("").is_err());
    assert!(notary.notarize("01", b"a").is_err());
    assert!(notary.retire().is_err() && notary.prune(&tip(0, 1)).is_err());
    assert!(notary.0.objects.borrow().is_empty());
}

#[test]
fn a_visit_founds_no_mount_point_that_is_laid_bare_between_two_of_its_calls() {
    for call in 0..4 {
        let notary = founded();
        notary.add_tip(&tip(0, 1)).unwrap();
        (notary.0.unmounts_at).set(Some(notary.0.calls.get() + call));
        _ = notary.visit(0);
        assert!(notary.0.is_unmounted.get() && notary.0.objects.borrow().is_empty());
    }
}

#[test]
fn no_network_begins_beside_the_orders_of_an_earlier_start() {
    let notary = founded();
    notary.begin().unwrap();
    notary.notarize("01", b"a").unwrap();
    assert!(notary.begin().is_err());
}

#[test]
fn a_write_that_is_answered_and_not_kept_fails() {
    let notary = founded();
    notary.0.drops_writes.set(true);
    assert!(notary.add_tip(&tip(0, 1)).is_err() && notary.visit(70).is_err());
}

#[test]
fn a_retired_place_is_not_believed_though_a_copy_of_it_is() {
    let old = founded();
    old.add_tip(&tip(0, 1)).unwrap();
    old.retire().unwrap();
    assert!(old.head().is_err() && old.visit(0).unwrap().is_retired);
    let new = Notary(Store {
        objects: old.0.objects.clone(),
        location: "new".into(),
        ..Store::default()
    });
    assert_eq!(new.head().unwrap().unwrap().tip, Some(tip(0, 1)));
    old.adopt(0).unwrap();
    assert_eq!(old.head().unwrap(), new.head().unwrap());
}

#[test]
fn a_reading_of_a_bucket_that_keeps_versions_passes_only_the_last_hour_of_deleted_tips() {
    let notary = Notary(Store {
        keeps_versions: true,
        ..Store::default()
    });
    notary.begin().unwrap();
    for second in 0..20_000 {
        let tip = tip(70 * (second / 15_000), 8 * (second % 15_000));
        notary.add_tip(&tip).unwrap();
        if second % 10 == 0 {
            notary.prune(&tip).unwrap();
            notary.0.passed.set(0);
            assert_eq!(notary.head().unwrap().unwrap().tip, Some(tip));
            assert!(notary.0.passed.get() < 3600, "after {second} s");
        }
    }
    (notary.0.objects.borrow_mut()).retain(|name, _| !name.starts_with("tips"));
    notary.add_tip(&tip(0, 1)).unwrap();
    assert_eq!(notary.head().unwrap().unwrap().tip, Some(tip(0, 1)));
}

#[test]
fn replicas_meet_only_in_one_place_and_found_nothing_by_that() {
    let notary = Notary(Store::default());
    let meet = |me| notary.meet(me, (0..3).filter(|it| *it != me)).is_ok();
    notary.0.set_unmounted(true);
    assert!(!meet(2));
    notary.0.set_unmounted(false);
    assert_eq!([0, 1, 0, 2, 0].map(meet), [false, false, false, true, true]);
    assert_eq!(notary.head().unwrap(), None);
}

fn copy_of(notary: &Notary<Store>, location: &str) -> Notary<Store> {
    Notary(Store {
        objects: notary.0.objects.clone(),
        location: location.into(),
        ..Store::default()
    })
}

#[test]
fn a_copy_tells_each_replica_the_place_that_it_has_left() {
    let old = copy_of(&founded(), "old");
    assert!(!old.look().unwrap().unwrap().has_users);
    (0..3).for_each(|me| assert!(old.sign_in(me, 0b111).unwrap().unwrap().is_empty()));
    let new = copy_of(&old, "new");
    assert!(new.look().unwrap().unwrap().has_users);
    for me in [0, 1] {
        assert_eq!(new.sign_in(me, 0b111).unwrap().unwrap(), ["old"]);
        new.sign_out(me, 0b111, "old").unwrap();
        assert!(new.sign_in(me, 0b111).unwrap().unwrap().is_empty());
    }
    // The third may know this very place by that name, until it is removed.
    assert_eq!(new.sign_in(0, 0b1011).unwrap().unwrap(), ["old"]);
    new.sign_out(0, 0b1011, "old").unwrap();
    assert!(new.sign_in(1, 0b1011).unwrap().unwrap().is_empty());
}

#[test]
fn only_a_retired_place_keeps_the_claim_that_release_5_cannot_read() {
    let newest_claim_is_damaged = |notary: &Notary<Store>| {
        let objects = notary.0.objects.borrow();
        let number = |name: &str| name.strip_prefix("chains/")?.parse::<u32>().ok();
        objects
            .iter()
            .max_by_key(|it| number(it.0))
            .unwrap()
            .1
            .is_empty()
    };
    let old = founded();
    old.add_tip(&tip(0, 1)).unwrap();
    let head = old.head().unwrap();
    old.retire().unwrap();
    assert_eq!(old.sign_in(2, 0b111).unwrap(), None);
    assert_eq!(Some(old.visit(0).unwrap().head), head);
    assert!(newest_claim_is_damaged(&old));
    let new = copy_of(&old, "new");
    old.adopt(0).unwrap();
    for notary in [new, old] {
        assert_eq!(notary.head().unwrap(), head);
        notary.sign_in(2, 0b111).unwrap();
        assert!(!newest_claim_is_damaged(&notary));
    }
}
