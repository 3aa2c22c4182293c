//! What a cold call costs in packets, and what the packets that it saves would have bought.

use crate::world::{Errand, Figures, RELEASED, Setting, World, ms, play};

/// Today's phones, and those of 0.6.0.
fn both(setting: Setting, errand: Errand, phones: usize) -> [Figures; 2] {
    [setting.patience, RELEASED].map(|patience| {
        play(
            Setting {
                patience,
                ..setting.clone()
            },
            errand,
            phones,
            1,
        )
    })
}

#[test]
fn a_calm_call_takes_its_request_its_reply_and_for_a_payment_one_acknowledgement() {
    let errands = [
        Errand::Pay,
        Errand::Claim,
        Errand::Read(900),
        Errand::Read(1450),
    ];
    for (errand, packets) in errands.into_iter().zip([3.0, 4.0, 2.0, 3.0]) {
        let [today, released] = both(Setting::default(), errand, 300);
        assert!(
            (packets..packets + 0.03).contains(&today.datagrams),
            "{errand:?}: {today:?}"
        );
        assert_eq!(
            (today.median, today.longest),
            (released.median, released.longest)
        );
    }
}

#[test]
fn a_gateway_whose_payments_take_longer_says_so_and_is_still_not_probed() {
    let far = Setting {
        commit_time: ms(250),
        ..Setting::default()
    };
    let figures = play(far, Errand::Pay, 30, 40);
    assert!(
        figures.datagrams < 3.2 && figures.proofs == 1.0,
        "{figures:?}"
    );
}

#[test]
fn a_slow_read_is_acknowledged_before_its_phone_turns_to_another_gateway() {
    let slow = Setting {
        read_time: ms(70),
        ..Setting::default()
    };
    assert_eq!(play(slow, Errand::Read(900), 300, 1).datagrams, 3.0);
}

#[test]
fn a_region_that_is_gone_costs_less_than_it_did_and_no_second_proof() {
    let gone = Setting {
        dead: (|it| it % 3 == 0, ms(0)),
        ..Setting::default()
    };
    let [today, released] = both(gone.clone(), Errand::Pay, 2000);
    assert!(
        today.p99 <= 800 && today.longest < released.longest,
        "{today:?}"
    );
    assert_eq!((today.proofs, today.dials), (1.0, 0.0));
    let [today, released] = both(gone, Errand::Read(900), 300);
    assert!(today.longest < released.longest, "{today:?}");
}

#[test]
fn a_payment_whose_gateway_dies_after_acknowledging_it_is_paid_within_a_second_and_a_half() {
    let goes = Setting {
        dead: (|it| it % 3 == 0, ms(500)),
        ..Setting::default()
    };
    let figures = play(goes, Errand::Pay, 1000, 1);
    assert!((1000..1500).contains(&figures.longest), "{figures:?}");
}

#[test]
fn a_link_that_loses_one_packet_in_fifty_keeps_the_p99_under_800_ms() {
    let lossy = Setting {
        loss: 0.02,
        ..Setting::default()
    };
    let figures = play(lossy, Errand::Pay, 2000, 1);
    assert!(
        figures.p99 < 800 && figures.datagrams < 3.4 && figures.dials == 0.0,
        "{figures:?}"
    );
}

#[test]
fn a_phone_whose_radio_is_often_slow_to_wake_wastes_at_most_one_proof_in_a_hundred() {
    for sleeps in [0.02, 0.2, 0.9] {
        let setting = Setting {
            radio: (sleeps, ms(260)),
            ..Setting::default()
        };
        let figures = play(setting, Errand::Pay, 5, 303);
        assert!(figures.proofs <= 1.01, "{figures:?}");
    }
}

#[test]
fn a_phone_that_only_reads_learns_that_its_round_trip_has_changed() {
    for (stored, round_trip) in [(1, 1000), (100, 160), (400, 60)] {
        let setting = Setting {
            round_trip_ms: round_trip..round_trip + 1,
            ..Setting::default()
        };
        let mut world = World::new(1, setting);
        (0..2).for_each(|tap| world.tap(ms(60_000 * tap), 0, Errand::Read(900)));
        world.phones.get_mut(&0).unwrap().1.round_trip = Some(ms(stored));
        let second = &world.run()[1];
        assert_eq!((second.datagrams, second.dials), (2, 0));
        assert!(
            world.phones[&0]
                .1
                .round_trip
                .unwrap()
                .abs_diff(ms(round_trip))
                <= ms(25)
        );
    }
}
