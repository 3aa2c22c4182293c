use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_replica::rules::{Delay, LOOK_EVERY, PeerReport, Slowness};

use crate::ms;

/// What ails one replica in one millisecond.
#[derive(Clone, Copy, Default)]
struct Ailment {
    is_frozen: bool,
    disk_ms: u64,
    /// Added to each of its round trips.
    link_ms: u64,
    drops_large_packets: bool,
    /// What a block takes it after the close.
    judging_ms: u64,
}

const WELL: Ailment = Ailment {
    is_frozen: false,
    disk_ms: 0,
    link_ms: 0,
    drops_large_packets: false,
    judging_ms: 7,
};
const ONSET: u64 = 5000;

fn ailing(delay: Delay, now: u64) -> Ailment {
    match (now.checked_sub(ONSET), delay) {
        (None, _) => WELL,
        (_, Delay::Paused) => Ailment {
            is_frozen: now % 100 < 90,
            ..WELL
        },
        (_, Delay::Link) => Ailment {
            link_ms: 200,
            ..WELL
        },
        (_, Delay::LargePackets) => Ailment {
            drops_large_packets: true,
            ..WELL
        },
        // 7 MB/s come, and one is written.
        (Some(since), _) => Ailment {
            disk_ms: since * 6 / 7,
            ..WELL
        },
    }
}

/// When each hand-over came and to whom, and whom the last replica finds slow at the end.
type Outcome = (Vec<(u64, usize)>, Vec<(u32, Delay)>);

/// Replicas in zones 10 ms apart, of which 0 leads at first. `ail` takes the time, a replica and
/// whether it leads.
fn run(count: usize, run_ms: u64, ail: impl FnMut(u64, usize, bool) -> Ailment) -> Outcome {
    run_in_regions([10; 3], count, run_ms, ail)
}

/// The replicas go round three regions, with these round trips from 0 to 1, 0 to 2 and 1 to 2.
fn run_in_regions(
    regions_ms: [u64; 3],
    count: usize,
    run_ms: u64,
    mut ail: impl FnMut(u64, usize, bool) -> Ailment,
) -> Outcome {
    let new = |index| Slowness::new(index, count as u32);
    let mut replicas: Vec<_> = (0..count as u32).map(new).collect();
    let mut next_look = vec![Duration::ZERO; count];
    // For each asker and peer: when it last asked, and the answer once that is on its way.
    let mut probes = vec![vec![(0, None::<Option<PeerReport>>); count]; count];
    let (mut leader, mut hand_overs) = (0, Vec::new());
    for now in 0..run_ms {
        let ailments: Vec<_> = (0..count).map(|it| ail(now, it, it == leader)).collect();
        for me in (0..count).filter(|it| !ailments[*it].is_frozen) {
            for peer in (0..count).filter(|peer| *peer != me) {
                let distance = match [me % 3, peer % 3] {
                    [one, other] if one == other => 10,
                    [one, other] => regions_ms[one + other - 1],
                };
                let trip = distance + ailments[me].link_ms + ailments[peer].link_ms;
                if now % 1000 == 0 {
                    replicas[me].handle_large_asked(ms(now), peer as u32);
                    if ![me, peer]
                        .iter()
                        .any(|it| ailments[*it].drops_large_packets)
                    {
                        replicas[me].handle_large_answer(ms(now), peer as u32);
                    }
                }
                match &mut probes[me][peer] {
                    (asked, answer @ None) if now >= *asked + 100 => {
                        (*asked, *answer) = (now, Some(None));
                        replicas[me].handle_asked(ms(now), peer as u32);
                    }
                    (asked, Some(report @ None))
                        if now >= *asked + trip / 2 && !ailments[peer].is_frozen =>
                    {
                        *report = Some(replicas[peer].own_report());
                    }
                    (asked, answer @ Some(Some(_))) if now >= *asked + trip => {
                        replicas[me].handle_answer(
                            ms(now),
                            peer as u32,
                            answer.take().flatten().unwrap(),
                        );
                    }
                    _ => {}
                }
            }
            if now % 125 == 0 {
                replicas[me].handle_judged(ms(ailments[me].judging_ms));
            }
            if ms(now) >= next_look[me] {
                next_look[me] = ms(now) + LOOK_EVERY;
                replicas[me].handle_look(ms(now), ms(ailments[me].disk_ms), ms(0), true);
                if me == leader
                    && let Some(successor) = replicas[me].poll_successor(ms(now))
                {
                    leader = successor as usize;
                    hand_overs.push((now, leader));
                }
            }
        }
    }
    let slow = replicas[count - 1].slow();
    (hand_overs, slow.map(|(it, delay, _)| (it, delay)).collect())
}

const CAUSES: [Delay; 3] = [Delay::Disk, Delay::Paused, Delay::Link];

#[test]
fn a_leader_that_alone_is_slow_hands_over_within_a_second_and_all_know_why() {
    for (count, cause) in CAUSES.into_iter().flat_map(|it| [(3, it), (5, it)]) {
        let ail = |now, replica, _| [ailing(cause, now), WELL][usize::from(replica > 0)];
        let (hand_overs, slow) = run(count, 30_000, ail);
        println!("{cause:?} of {count}: {hand_overs:?}");
        assert!(matches!(hand_overs[..], [(at, _)] if (ONSET..ONSET + 1000).contains(&at)));
        assert_eq!(slow, [(0, cause)]);
    }
}

#[test]
fn the_lead_never_goes_to_a_follower_that_is_slow_in_another_way() {
    for sick in [1, 2] {
        let ail = |now: u64, replica, _| match replica {
            0 => ailing(Delay::Link, now.saturating_sub(2000)),
            _ if replica == sick => ailing(Delay::Disk, now),
            _ => WELL,
        };
        assert!(matches!(run(3, 20_000, ail).0[..], [(_, to)] if to == 3 - sick));
    }
}

#[test]
fn nobody_moves_when_all_are_slow_or_only_a_follower_is() {
    for cause in CAUSES {
        assert_eq!(
            run(3, 30_000, |now, _, _| ailing(cause, now)),
            (vec![], vec![])
        );
        let ail = |now, replica, _| [WELL, ailing(cause, now)][usize::from(replica == 1)];
        assert_eq!(run(3, 30_000, ail), (vec![], vec![(1, cause)]));
    }
}

#[test]
fn nobody_moves_in_twenty_minutes_of_hiccups() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    // Every few seconds each replica stands still, or waits for a sync or a lost packet.
    let mut hiccups = [(0, 0, 0); 3];
    let ail = |now, replica: usize, _| {
        let (kind, began, ends) = &mut hiccups[replica];
        if now > *ends + 1000 && rng.random_bool(0.0005) {
            (*kind, *began) = (rng.random_range(0..3), now);
            *ends = now + rng.random_range(..[300u64, 600, 250][*kind]);
        }
        let is = |wanted| *kind == wanted && now < *ends;
        Ailment {
            is_frozen: is(0),
            disk_ms: if is(1) { now - *began } else { 3 },
            link_ms: if is(2) { 250 } else { 0 },
            ..WELL
        }
    };
    assert_eq!(run(3, 1_200_000, ail).0, []);
}

#[test]
fn a_lead_that_makes_its_holder_slow_soon_stops_moving() {
    let ail = |_, _, leads| Ailment {
        disk_ms: if leads { 500 } else { 0 },
        ..WELL
    };
    let (hand_overs, _) = run(3, 600_000, ail);
    assert!((3..=16).contains(&hand_overs.len()), "{hand_overs:?}");
}

#[test]
fn a_replica_that_is_well_again_is_used_again() {
    let ail = |now, replica, leads| match (now, replica) {
        (..10_000, 0) | (60_000.., 1..) if leads => ailing(Delay::Link, now),
        _ => WELL,
    };
    assert_eq!(run(3, 70_000, ail).0.last().unwrap().1, 0);
}

#[test]
fn a_far_replica_is_not_slow_but_gives_the_lead_to_where_commits_are_quickest() {
    for (count, regions_ms) in [(3, [90, 100, 10]), (5, [50, 70, 30])] {
        let (hand_overs, slow) = run_in_regions(regions_ms, count, 60_000, |_, _, _| WELL);
        assert!(
            matches!(hand_overs[..], [(10_000..11_000, to)] if to % 3 > 0),
            "{hand_overs:?}"
        );
        assert_eq!(slow, []);
    }
}

#[test]
fn a_region_that_has_returned_gets_the_lead_only_once_it_has_been_well_for_10_s() {
    let ail = |now, replica, _| Ailment {
        is_frozen: replica == 2 && now < 20_000,
        ..WELL
    };
    let (hand_overs, _) = run_in_regions([70, 50, 30], 5, 60_000, ail);
    assert!(
        matches!(hand_overs[..], [(30_000..32_000, _)]),
        "{hand_overs:?}"
    );
}

#[test]
fn a_leader_whose_links_gain_150_ms_is_slow_even_beside_far_regions() {
    let ail = |now, replica, _| Ailment {
        link_ms: 150 * u64::from(replica == 0 && now >= ONSET),
        ..WELL
    };
    let (hand_overs, slow) = run_in_regions([30, 50, 70], 3, 60_000, ail);
    assert!(
        matches!(hand_overs[..], [(at, _)] if at < ONSET + 1000),
        "{hand_overs:?}"
    );
    assert_eq!(slow, [(0, Delay::Link)]);
}

#[test]
fn a_new_leader_does_not_hand_back_to_the_nearer_one_that_has_just_stopped() {
    let mut far = Slowness::new(0, 3);
    let near = PeerReport {
        is_serving: true,
        ..PeerReport::default()
    };
    for now in (0..40_000).step_by(100) {
        far.handle_asked(ms(now), 1);
        if now < 20_000 {
            far.handle_answer(ms(now + 70), 1, near);
        }
        far.handle_look(ms(now + 70), ms(0), ms(0), true);
        if now >= 19_900 {
            assert_eq!(far.poll_successor(ms(now + 70)), None, "at {now} ms");
        }
    }
}

#[test]
fn a_leader_whose_link_drops_large_packets_hands_over_and_is_named() {
    for count in [3, 5] {
        let ail = |hit| {
            move |now, replica, _| match replica == hit {
                true => ailing(Delay::LargePackets, now),
                false => WELL,
            }
        };
        let (hand_overs, slow) = run(count, 40_000, ail(0));
        assert!(
            matches!(hand_overs[..], [(at, _)] if at < ONSET + 2000),
            "{hand_overs:?}"
        );
        assert_eq!(slow, [(0, Delay::LargePackets)]);
        assert_eq!(run(count, 40_000, ail(1)).0, []);
    }
    let everywhere = |now, _, _| ailing(Delay::LargePackets, now);
    assert_eq!(run(5, 40_000, everywhere), (vec![], vec![]));
}

#[test]
fn a_leader_whose_link_is_late_hands_over_only_once_it_has_nothing_left_to_shed() {
    let mut leader = Slowness::new(0, 3);
    let well = PeerReport {
        is_serving: true,
        ..PeerReport::default()
    };
    let mut first_hand_over = None;
    for now in (0..3000).step_by(25) {
        for peer in [1, 2] {
            // The first round trip takes 25 ms, and each later one 200.
            if now % 200 == 25 {
                leader.handle_answer(ms(now), peer, well);
            }
            leader.handle_asked(ms(now), peer);
        }
        leader.handle_load(now < 2000);
        leader.handle_look(ms(now), ms(0), ms(0), true);
        first_hand_over = first_hand_over.or(leader.poll_successor(ms(now)).map(|_| now));
    }
    assert_eq!((first_hand_over, leader.lateness()), (Some(2000), ms(175)));
}

const COUNTRY: [u64; 3] = [30, 50, 70];

fn judging(judging_ms: u64) -> Ailment {
    Ailment { judging_ms, ..WELL }
}

#[test]
fn a_starved_leader_hands_over_in_calm_to_a_near_replica_with_cores_to_spare() {
    let ail = |_, replica: usize, _| judging([19, 18, 5, 7, 7][replica]);
    let (hand_overs, slow) = run_in_regions(COUNTRY, 5, 120_000, ail);
    assert!(
        matches!(hand_overs[..], [(10_000..15_000, 3 | 4)]),
        "{hand_overs:?}"
    );
    assert_eq!(slow, []);
    let a_little = |_, replica, _| judging(if replica == 0 { 13 } else { 7 });
    assert_eq!(run_in_regions(COUNTRY, 5, 120_000, a_little).0, []);
}

#[test]
fn a_lead_that_starves_its_holder_soon_stops_moving() {
    let (hand_overs, _) = run(3, 600_000, |_, _, leads| {
        judging(if leads { 19 } else { 7 })
    });
    assert!((3..=16).contains(&hand_overs.len()), "{hand_overs:?}");
}

/// A minute of load from 20 s, in which all are late in spells of a second or two, and the leader most.
fn spike(seed: u64, judging_ms: [u64; 2]) -> Vec<(u64, usize)> {
    let (rng, mut spells) = (&mut ChaCha8Rng::seed_from_u64(seed), [(0, 0); 5]);
    let ail = |now, replica: usize, leads| {
        let (link_ms, ends) = &mut spells[replica];
        if now >= *ends {
            let most = if leads && rng.random_bool(0.3) {
                160
            } else {
                20
            };
            (*link_ms, *ends) = (rng.random_range(..most), now + rng.random_range(500..2000));
        }
        match now {
            20_000..80_000 => Ailment {
                link_ms: *link_ms * (now - 20_000).min(5000) / 5000,
                ..judging(judging_ms[usize::from(leads)])
            },
            _ => WELL,
        }
    };
    run_in_regions(COUNTRY, 5, 100_000, ail).0
}

#[test]
fn a_spike_moves_no_lead_although_the_same_delays_would_in_calm() {
    for seed in 0..8 {
        assert_eq!(spike(seed, [45, 140]), [], "{seed}");
        assert_ne!(spike(seed, [7, 7]), [], "{seed}");
    }
}

#[test]
fn a_fault_moves_the_lead_in_a_spike_too_the_sooner_the_worse_it_is() {
    for (link_ms, within) in [(200, 7000), (500, 4000), (1500, 2000)] {
        let ail = |now, replica, _| Ailment {
            link_ms: link_ms * u64::from(replica == 0 && now >= ONSET),
            ..judging(45)
        };
        let (hand_overs, _) = run_in_regions(COUNTRY, 5, 30_000, ail);
        println!("{link_ms} ms: {hand_overs:?}");
        assert!(
            matches!(hand_overs[..], [(at, to)] if at < ONSET + within && to != 2),
            "{link_ms}: {hand_overs:?}"
        );
    }
}

#[test]
fn a_region_that_returns_and_is_no_nearer_leaves_the_lead_alone() {
    let ail = |now, replica, _| Ailment {
        is_frozen: replica % 3 == 1 && (10_000..70_000).contains(&now),
        ..WELL
    };
    assert_eq!(run_in_regions(COUNTRY, 5, 120_000, ail).0, []);
}
