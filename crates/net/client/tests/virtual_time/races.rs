//! Prints the tables of `journal/frugal-phones.md` and `journal/ask-before-copying.md`:
//! `cargo test -p tally-client --test virtual_time -- --ignored --nocapture`

use tally_client::Patience;

use crate::world::{Errand, Figures, RELEASED, Setting, ms, play, rush};

const RIVALS: [(&str, Patience); 2] = [("0.6.0", RELEASED), ("today", Patience::PHONE)];

#[test]
#[ignore = "it only prints"]
fn calm_loss_and_dead_gateways() {
    type Scene = (&'static str, Errand, u32, fn(&mut Setting));
    let scenes: [Scene; 30] = [
        ("calm", Errand::Pay, 1, |_| ()),
        ("calm, claim", Errand::Claim, 1, |_| ()),
        ("calm, read", Errand::Read(900), 1, |_| ()),
        ("calm, read of a note", Errand::Read(1450), 1, |_| ()),
        ("2% loss", Errand::Pay, 1, |it| it.loss = 0.02),
        ("2% loss, read", Errand::Read(1450), 1, |it| it.loss = 0.02),
        ("10% loss", Errand::Pay, 1, |it| it.loss = 0.1),
        ("jitter of 30 ms", Errand::Pay, 200, |it| it.jitter = ms(30)),
        ("radio asleep, 10%", Errand::Pay, 200, |it| {
            it.radio = (0.1, ms(260))
        }),
        ("radio asleep, 50%", Errand::Pay, 200, |it| {
            it.radio = (0.5, ms(260))
        }),
        ("stalls of 100 ms", Errand::Pay, 1, |it| it.stall = ms(100)),
        ("stalls of 200 ms", Errand::Pay, 1, |it| it.stall = ms(200)),
        ("slow blocks, 50 ms", Errand::Pay, 1, |it| {
            it.commit_tail = ms(50)
        }),
        ("slow blocks, 130 ms", Errand::Pay, 1, |it| {
            it.commit_tail = ms(130)
        }),
        ("slow blocks, 300 ms", Errand::Pay, 1, |it| {
            it.commit_tail = ms(300)
        }),
        ("ledger late, 300 ms", Errand::Pay, 1, |it| {
            it.lateness = |_| ms(300)
        }),
        ("ledger late, 600 ms", Errand::Pay, 1, |it| {
            it.lateness = |_| ms(600)
        }),
        ("ledger late, 1.5 s", Errand::Pay, 1, |it| {
            it.lateness = |_| ms(1500)
        }),
        ("ledger turns late", Errand::Pay, 1, |it| {
            it.lateness = |at| ms(900) * u32::from(at > ms(2000))
        }),
        ("late, with stalls", Errand::Pay, 1, |it| {
            (it.lateness, it.stall) = (|_| ms(600), ms(200))
        }),
        ("late, with 2% loss", Errand::Pay, 1, |it| {
            (it.lateness, it.loss) = (|_| ms(600), 0.02)
        }),
        ("late, a region goes", Errand::Pay, 1, |it| {
            it.lateness = |_| ms(600);
            it.dead = (|it| it % 3 == 0, ms(2000));
        }),
        ("one is slow, 1 s", Errand::Pay, 1, |it| {
            it.slow = (|it| it == 0, ms(1000))
        }),
        ("one is slow, 3 s", Errand::Pay, 1, |it| {
            it.slow = (|it| it == 0, ms(3000))
        }),
        ("slow, blames ledger", Errand::Pay, 1, |it| {
            it.slow = (|it| it == 0, ms(3000));
            it.blames_the_ledger = true;
        }),
        ("slow, ledger stops", Errand::Pay, 1, |it| {
            it.slow = (|it| it % 3 == 0, ms(10_000));
            it.outage = ms(1000)..ms(1900);
        }),
        ("a region gone, near", Errand::Pay, 1, |it| {
            (it.dead.0, it.round_trip_ms) = (|it| it % 3 == 0, 30..70)
        }),
        ("a region gone", Errand::Pay, 1, |it| {
            it.dead.0 = |it| it % 3 == 0
        }),
        ("a region gone, read", Errand::Read(1450), 1, |it| {
            it.dead.0 = |it| it % 3 == 0
        }),
        ("a region goes", Errand::Pay, 1, |it| {
            it.dead = (|it| it % 3 == 0, ms(2000))
        }),
    ];
    for (scene, errand, rounds, change) in scenes {
        for (rival, patience) in RIVALS {
            let mut setting = Setting {
                patience,
                ..Setting::default()
            };
            change(&mut setting);
            let figures = play(setting, errand, (4000 / rounds as usize).max(50), rounds);
            println!("{scene:22} {rival:6} {figures:.3?}");
        }
    }
}

/// The 10 s from just before a region's loss, those from its loss, and the time after. Each cause is added by itself, and then all.
#[test]
#[ignore = "it only prints"]
fn causes_as_a_region_goes() {
    for (is_dead, is_far, stops) in [
        (false, false, false),
        (true, false, false),
        (false, true, false),
        (false, false, true),
        (true, true, false),
        (false, true, true),
        (true, true, true),
    ] {
        let mut setting = Setting {
            commit_time: ms(if is_far { 170 } else { 80 }),
            commit_tail: ms(if is_far { 50 } else { 30 }),
            outage: ms(2000)..ms(if stops { 2900 } else { 2000 }),
            ..Setting::default()
        };
        if is_dead {
            setting.dead = (|it| it % 3 == 0, ms(2000));
        }
        let taps = rush(setting, &[(20, 500)]).taps;
        let p99s = [1500..11_500, 2000..12_000, 12_000..20_000].map(|span| {
            Figures::of(taps.iter().filter(|it| span.contains(&it.at.as_millis()))).p99
        });
        println!("dead gateways {is_dead}, far majority {is_far}, stop {stops}: {p99s:?}");
    }
}

/// Each of three gateways reads 25 packets a second, and its buffer holds 2.7 s of them, or 0.1.
#[test]
#[ignore = "it only prints"]
fn overload() {
    for (buffer, rush_rate) in [(2700, 150), (100, 150)] {
        for calm_rate in [15, 37] {
            for (rival, patience) in RIVALS {
                let setting = Setting {
                    patience,
                    gateways: 3,
                    capacity: (ms(40), ms(buffer)),
                    ..Setting::default()
                };
                let world = rush(setting, &[(5, calm_rate), (20, rush_rate), (45, calm_rate)]);
                let paid_at = world.taps.iter().filter_map(|it| Some(it.at + it.wait?));
                let paid = paid_at
                    .filter(|it| (15..25).contains(&it.as_secs()))
                    .count()
                    / 10;
                let within = |seconds: std::ops::Range<u64>| {
                    Figures::of(
                        world
                            .taps
                            .iter()
                            .filter(|it| seconds.contains(&it.at.as_secs())),
                    )
                };
                let calm = (25..70)
                    .rfind(|&it| within(it..it + 1).p99 >= 1000)
                    .map_or(0, |it| it - 24);
                let (rush, last) = (within(15..25), within(55..65));
                println!(
                    "buffer {buffer:4} ms, {calm_rate}/{rush_rate} {rival:6} paid {paid}/s with {:.1} datagrams and {:.2} dials; calm after {calm} s; {last:.1?}",
                    rush.datagrams, rush.dials
                );
            }
        }
    }
}
