//! A payment that a live gateway holds is copied only if another would be quicker.

use std::time::Duration;

use crate::world::{Errand, Figures, RELEASED, Setting, ms, play};

fn and_released(setting: Setting) -> [Figures; 2] {
    [setting.patience, RELEASED].map(|patience| {
        let setting = Setting {
            patience,
            ..setting.clone()
        };
        play(setting, Errand::Pay, 600, 1)
    })
}

#[test]
fn a_ledger_that_is_late_for_all_costs_no_second_proof_and_fewer_packets_than_it_did() {
    type Lateness = fn(Duration) -> Duration;
    let ledgers: [Lateness; 4] = [
        |_| ms(300),
        |_| ms(600),
        |_| ms(1500),
        |at| ms(900) * u32::from(at > ms(500)),
    ];
    for lateness in ledgers {
        let [today, released] = and_released(Setting {
            lateness,
            ..Setting::default()
        });
        assert_eq!((today.proofs, today.dials), (1.0, 0.0), "{released:?}");
        assert!(
            today.datagrams < released.datagrams,
            "{today:?} and {released:?}"
        );
    }
}

#[test]
fn a_ledger_that_stops_for_a_while_costs_no_second_proof() {
    for length in [900, 2000, 4000] {
        let setting = Setting {
            outage: ms(500)..ms(500 + length),
            ..Setting::default()
        };
        let figures = play(setting, Errand::Pay, 600, 1);
        assert!(
            figures.proofs == 1.0 && figures.longest < length + 700,
            "{figures:?}"
        );
    }
}

/// Phones of 0.6.0 copy without asking.
#[test]
fn a_gateway_that_is_slow_by_itself_is_left_as_soon_as_ever_or_450_ms_later_if_it_blames_the_ledger()
 {
    for (blames_the_ledger, excused) in [(false, 0), (true, 450)] {
        let [today, released] = and_released(Setting {
            slow: (|it| it == 0, ms(10_000)),
            blames_the_ledger,
            ..Setting::default()
        });
        // A phone checks every 25 ms.
        assert!(
            today.longest <= released.longest + excused + 25,
            "{today:?} and {released:?}"
        );
    }
}

#[test]
fn a_slow_gateway_is_left_soon_after_a_stop_of_the_ledger_has_ceased_to_excuse_it() {
    let setting = Setting {
        slow: (|it| it % 3 == 0, ms(10_000)),
        outage: ms(300)..ms(1200),
        ..Setting::default()
    };
    let figures = play(setting, Errand::Pay, 600, 1);
    assert!(figures.longest < 2500, "{figures:?}");
}

#[test]
fn a_slow_gateway_is_left_though_the_next_one_is_dead() {
    let setting = Setting {
        slow: (|it| it == 0, ms(10_000)),
        // By then the others' payments have their receipts.
        dead: (|it| it % 3 == 1, ms(650)),
        ..Setting::default()
    };
    let figures = play(setting, Errand::Pay, 100, 1);
    assert!(figures.longest < 2500, "{figures:?}");
}
