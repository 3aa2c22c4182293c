//! Which outages are measured. `leading.rs` has what a leader makes of them.

use std::time::Duration;

use tally_api::pb::BlockAge;
use tally_consensus::ReplicaSet;
use tally_node::{Peer, Role};
use tally_protocol::{ChainTime, Header, testing::TestNetwork};
use tally_replica::{
    rules::{Callers, ClockNote, Clocks, Outage, Reading, Uptime},
    wire::Reckoning,
};

const LAST_MS: u64 = 9_000_000;
const DAY_MS: u64 = 86_400_000;

/// By a note from `noted_ms` on the chain clock, a day later.
fn reckoning(noted_ms: u64, [boot_then, boot_now]: [u128; 2]) -> Option<Reckoning> {
    let note = ClockNote {
        since_ms: noted_ms,
        chain_ms: noted_ms,
        uptime: Uptime {
            boot: boot_then,
            ms: 777,
        },
    };
    note.reckon(Uptime {
        boot: boot_now,
        ms: 777 + DAY_MS,
    })
}

#[test]
fn one_machine_that_has_stayed_up_measures_an_outage_of_any_length() {
    let all = [[1, 2], [3, 3], [4, 5]].map(|boots| reckoning(LAST_MS, boots));
    let outage = Outage::since(LAST_MS.into(), all.into_iter().flatten());
    assert_eq!(outage, Outage::Measured(Duration::from_millis(DAY_MS)));
}

#[test]
fn an_uptime_from_another_boot_or_an_unnamed_one_measures_nothing() {
    assert_eq!(
        [[1, 2], [0, 0]].map(|boots| reckoning(LAST_MS, boots)),
        [None; 2]
    );
}

#[test]
fn a_note_from_long_before_the_last_block_is_not_used() {
    assert_eq!(
        Outage::since(LAST_MS.into(), reckoning(0, [1, 1])),
        Outage::Unmeasured
    );
}

#[test]
fn a_note_from_the_other_side_of_a_leap_is_not_used() {
    let leapt_ms = ChainTime::from(LAST_MS).after_a_leap().into();
    for (noted_ms, last_ms) in [(LAST_MS, leapt_ms), (leapt_ms, LAST_MS)] {
        assert_eq!(
            Outage::since(last_ms.into(), reckoning(noted_ms, [1, 1])),
            Outage::Unmeasured
        );
    }
}

const SECOND: Duration = Duration::from_secs(1);

fn last_block() -> Header {
    Header {
        height: 1000,
        clock_ms: LAST_MS,
        time_ms: 100 * DAY_MS,
        ..TestNetwork::default().genesis.header()
    }
}

fn aged(age_ms: u64) -> Option<BlockAge> {
    Some(BlockAge {
        clock_ms: LAST_MS,
        age_ms,
    })
}

fn expecting(gateways: u32) -> Callers {
    let mut callers = Callers::default();
    callers.expected = (0..gateways).map(Peer::gateway).collect();
    callers
}

#[test]
fn a_gateway_measures_an_outage_only_if_the_date_agrees() {
    let last = last_block();
    let outage = |age_ms, by_date_ms| {
        let mut callers = expecting(1);
        assert!(callers.are_awaited(SECOND, &Clocks::default(), true));
        callers.handle_call(SECOND, Peer::gateway(0), aged(age_ms));
        assert!(!callers.are_awaited(SECOND, &Clocks::default(), true));
        callers.outage(SECOND, last.time_ms + by_date_ms, &last, &Clocks::default())
    };
    assert_eq!(outage(30_000, 30_500), Outage::Measured(30 * SECOND));
    for (age_ms, by_date_ms) in [(DAY_MS, 30_000), (1000, 30_000), (30_000, DAY_MS)] {
        assert_eq!(outage(age_ms, by_date_ms), Outage::Unmeasured);
    }
}

#[test]
fn a_leap_waits_for_the_first_gateway_however_late_and_then_for_a_while_for_the_rest() {
    let (mut callers, late) = (expecting(3), 3600 * SECOND);
    assert!(callers.are_awaited(late, &Clocks::default(), true));
    callers.handle_call(late, Peer::gateway(0), None);
    callers.handle_call(late + 9 * SECOND, Peer::gateway(1), None);
    assert!(callers.are_awaited(late + 9 * SECOND, &Clocks::default(), true));
    assert!(!callers.are_awaited(late + 10 * SECOND, &Clocks::default(), true));
    callers.handle_call(late + 9 * SECOND, Peer::gateway(2), None);
    assert!(!callers.are_awaited(late + 9 * SECOND, &Clocks::default(), true));
}

#[test]
fn a_gateway_that_reaches_only_a_follower_counts_and_so_does_its_word_before_a_restart() {
    let (last, mut follower, mut leader) = (last_block(), expecting(1), expecting(1));
    follower.handle_call(SECOND, Peer::gateway(0), aged(30_000));
    follower.handle_call(2 * SECOND, Peer::gateway(0), None);
    leader.handle_peers(
        7 * SECOND,
        1,
        Role::Gateway,
        &follower.own(3 * SECOND, Role::Gateway),
    );
    assert!(
        !leader.are_awaited(7 * SECOND, &Clocks::default(), true)
            && leader.own(7 * SECOND, Role::Gateway).is_empty()
    );
    let outage = leader.outage(8 * SECOND, last.time_ms + 33_000, &last, &Clocks::default());
    assert_eq!(outage, Outage::Measured(33 * SECOND));
}

/// Of three replicas, whose own dates have moved by so much since the last block. The first is the leader.
fn dates(moved_ms: &[u64]) -> (Clocks, u64) {
    // No two agreed before, and none with the block's.
    let restarted = |replica: u32| {
        let (mut clocks, then_ms) = (Clocks::default(), DAY_MS * u64::from(replica + 1));
        let note = ClockNote {
            since_ms: LAST_MS,
            chain_ms: LAST_MS,
            uptime: Uptime { boot: 1, ms: 777 },
        };
        clocks.handle_members(ReplicaSet::from_bits(0b111));
        clocks.handle_dated_note(note, then_ms);
        (clocks, then_ms + moved_ms[replica as usize])
    };
    let (mut leader, own_ms) = restarted(0);
    for peer in 1..moved_ms.len() as u32 {
        let (clocks, date_ms) = restarted(peer);
        let reading = Reading {
            date_ms,
            reckoning: None,
            dated: clocks.dated(date_ms),
            height: None,
        };
        leader.handle_reading(SECOND, peer, SECOND, reading);
    }
    (leader, own_ms)
}

#[test]
fn most_replicas_dates_confirm_a_gateways_count_and_neither_one_date_nor_dates_alone_will_do() {
    let outage = |age_ms: Option<u64>, moved_ms: [u64; 3]| {
        let (mut callers, (clocks, date_ms)) = (expecting(1), dates(&moved_ms));
        callers.handle_call(SECOND, Peer::gateway(0), age_ms.and_then(aged));
        callers.outage(SECOND, date_ms, &last_block(), &clocks)
    };
    for wrong in 0..3 {
        for wrong_ms in [0, 26_000, 34_000, DAY_MS] {
            let mut moved_ms = [30_500; 3];
            moved_ms[wrong] = wrong_ms;
            assert_eq!(
                outage(Some(30_000), moved_ms),
                Outage::Measured(30 * SECOND)
            );
            assert_eq!(outage(Some(wrong_ms), moved_ms), Outage::Unmeasured);
            assert_eq!(outage(None, moved_ms), Outage::Unmeasured);
        }
    }
}

#[test]
fn a_gateways_count_waits_a_while_for_the_date_of_a_replica_that_is_late() {
    let (mut callers, (two, _), (all, _)) = (expecting(1), dates(&[0; 2]), dates(&[0; 3]));
    callers.handle_call(SECOND, Peer::gateway(0), None);
    assert!(!callers.are_awaited(SECOND, &two, true));
    callers.handle_call(SECOND, Peer::gateway(0), aged(30_000));
    assert!(callers.are_awaited(SECOND, &two, true) && !callers.are_awaited(SECOND, &all, true));
    assert!(!callers.are_awaited(11 * SECOND, &two, true));
}

#[test]
fn two_roles_measure_an_outage_without_the_dates_and_one_role_never_does() {
    let (last, [gateway, dispatcher, mirror]) = (last_block(), Callers::ROLES);
    let outage = |calls: &[(Role, u64)], by_date_ms| {
        let mut callers = expecting(1);
        for (index, (role, age_ms)) in (0..).zip(calls) {
            callers.handle_call(SECOND, Peer::new(*role, index), aged(*age_ms));
        }
        callers.outage(SECOND, last.time_ms + by_date_ms, &last, &Clocks::default())
    };
    let measured = Outage::Measured(30 * SECOND);
    for role in Callers::ROLES {
        assert_eq!(outage(&[(role, 30_000)], 30_500), measured);
        assert_eq!(outage(&[(role, DAY_MS); 9], 30_500), Outage::Unmeasured);
    }
    for [one, other] in [
        [gateway, dispatcher],
        [gateway, mirror],
        [dispatcher, mirror],
    ] {
        assert_eq!(outage(&[(one, 30_000), (other, 29_000)], 4000), measured);
        assert_eq!(
            outage(&[(one, 30_000), (other, 20_000)], 4000),
            Outage::Unmeasured
        );
    }
    let with_a_thief = [
        (gateway, DAY_MS),
        (gateway, DAY_MS),
        (mirror, 30_000),
        (dispatcher, 30_000),
    ];
    assert_eq!(outage(&with_a_thief, 4000), measured);
}

#[test]
fn a_node_that_stays_away_is_awaited_for_long_only_while_there_are_promises() {
    let (mut callers, clocks) = (expecting(1), Clocks::default());
    callers
        .expected
        .extend([Peer::dispatcher(0), Peer::mirror(0)]);
    // No payment can come through a dispatcher, so its call starts no wait.
    callers.handle_call(SECOND, Peer::dispatcher(0), None);
    assert!(callers.are_awaited(60 * SECOND, &clocks, false));
    callers.handle_call(60 * SECOND, Peer::gateway(0), None);
    assert!(!callers.are_awaited(61 * SECOND, &clocks, false));
    assert!(callers.are_awaited(69 * SECOND, &clocks, true));
    callers.handle_call(69 * SECOND, Peer::mirror(0), None);
    assert!(!callers.are_awaited(69 * SECOND, &clocks, true));
}
