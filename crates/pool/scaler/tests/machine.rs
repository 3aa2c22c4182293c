//! The state machine's rules, against dispatchers and a cloud that are only numbers.

mod rig;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rig::{Rig, START};
use tally_scaler::machine::{Action, FleetRecord, History, Holding, NodeId, Policy, Scaler, Time};

const NEVER: Time = Time::MAX;

/// Days of 1,600 payments a second, some with five times that from second 600 to 700.
fn after_days(surges: &[bool]) -> Rig {
    let day = |&surges: &bool| {
        let peak = if surges { 8000.0 } else { 1600.0 };
        vec![
            (-2000.0, 1600.0),
            (599.0, 1600.0),
            (600.0, peak),
            (700.0, peak),
            (701.0, 1600.0),
            (3000.0, 1600.0),
        ]
    };
    let days: Vec<_> = surges.iter().map(day).collect();
    Rig::with(100, Policy::default(), History::from_curves(&days, START))
}

#[test]
fn joining_nodes_are_counted_so_a_steady_load_is_ordered_for_once() {
    let mut rig = Rig::new(80);
    rig.run(1000, 1600);
    assert_eq!((rig.ordered(), rig.cloud.len()), (20, 100));
}

#[test]
fn a_climbing_load_is_ordered_for_within_seconds() {
    let mut rig = Rig::new(100);
    rig.run(60, 1600);
    (1..=4).for_each(|second| rig.step(1600 + 300 * second));
    rig.assert_size(500..=1000);
}

#[test]
fn noise_a_step_or_a_stall_is_not_taken_for_a_climb() {
    let mut rig = Rig::new(110);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    // This has the variance of a Poisson count.
    (0..20_000).for_each(|_| rig.step(rng.random_range(1531..=1669)));
    for payments in [0, 800, 4000, 1600, 1600, 1600, 1750] {
        rig.step(payments);
    }
    rig.run(300, 1900);
    assert!(rig.ordered() <= 30, "{}", rig.ordered());
}

#[test]
fn orders_for_a_climb_that_stopped_are_cancelled_before_they_join() {
    let mut rig = Rig::new(100);
    rig.run(60, 1000);
    (1..=3).for_each(|second| rig.step(1000 + 200 * second));
    rig.assert_size(300..=1000);
    rig.run(60, 1600);
    rig.assert_size(100..=110);
}

#[test]
fn those_who_wait_in_line_are_ordered_for() {
    let mut rig = Rig::new(100);
    rig.figures.in_line.payments = 60_000;
    rig.run(5, 1600);
    // 120,000 in 60 s take 100 nodes, beside the 80 that the load keeps busy.
    rig.assert_size(180..=181);
}

#[test]
fn a_busy_pool_with_no_queue_keeps_its_size() {
    let mut rig = Rig::new(100);
    rig.figures.slots_busy = 200;
    rig.run(2000, 0);
    assert_eq!(rig.actions, []);
}

#[test]
fn the_pool_is_held_after_a_surprise_and_then_shrinks_slowly_to_its_minimum() {
    let mut rig = Rig::with(
        100,
        Policy {
            min_nodes: 7,
            ..Policy::default()
        },
        History::default(),
    );
    rig.run(400, 1600);
    rig.run(295, 0);
    rig.assert_size(100..=100);
    rig.run(70, 0);
    rig.assert_size(45..=60);
    rig.run(600, 0);
    rig.assert_size(7..=7);
}

#[test]
fn a_node_is_stopped_only_after_it_has_drained_or_every_witness_has_expired() {
    let mut rig = Rig::new(100);
    rig.draining = false;
    rig.run(325, 800);
    assert!(!rig.actions.is_empty());
    assert!(
        rig.actions
            .iter()
            .all(|action| matches!(action, Action::Drain(_)))
    );
    rig.run(200, 800);
    rig.assert_size(50..=54);
}

#[test]
fn with_no_figures_the_pool_is_held_as_it_is() {
    let mut rig = Rig::new(100);
    rig.run(400, 1600);
    rig.answering = [false; 2];
    rig.run(5000, 0);
    assert_eq!(rig.scaler.status().holding, Some(Holding::NoFigures));
    assert_eq!(rig.scaler.status().wanted, 100);
    rig.answering = [true; 2];
    rig.run(200, 0);
    assert_eq!(rig.actions, []);
}

#[test]
fn nodes_behind_a_silent_dispatcher_are_not_given_up_and_the_pool_can_still_grow() {
    let mut rig = Rig::new(100);
    rig.run(400, 1600);
    rig.answering[1] = false;
    rig.run(2000, 1600);
    assert_eq!(
        (rig.actions.len(), rig.scaler.status().holding),
        (0, Some(Holding::PartialFigures))
    );
    rig.run(20, 8000);
    rig.assert_size(250..=1000);
}

#[test]
fn nodes_that_died_with_a_dispatcher_are_replaced_while_it_is_down() {
    for max_nodes in [1000, 100] {
        let policy = Policy {
            max_nodes,
            ..Policy::default()
        };
        let mut rig = Rig::with(100, policy, History::default());
        rig.run(400, 1600);
        // The first dispatcher now has all the load, and only the even nodes ever reach it.
        rig.answering[1] = false;
        rig.run(15, 3200);
        assert!(rig.ordered() >= 50 || max_nodes == 100);
        rig.run(3000, 3200);
        let serving = rig.scaler.status().counts.serving;
        assert!(serving >= 98, "{:?}", rig.scaler.status());
        rig.assert_size(100..=250);
    }
}

#[test]
fn without_a_list_of_nodes_nothing_is_ordered() {
    let mut rig = Rig::new(100);
    rig.listing = false;
    rig.run(500, 8000);
    assert_eq!(
        (rig.actions.len(), rig.scaler.status().holding),
        (0, Some(Holding::NoListing))
    );
}

#[test]
fn a_dispatchers_restart_is_neither_a_fall_nor_a_rise_in_load() {
    let mut rig = Rig::new(100);
    rig.run(400, 1600);
    (
        rig.dispatcher_started,
        rig.figures.counters.offered.payments,
    ) = (rig.now, 0);
    rig.run(400, 1600);
    assert_eq!(rig.actions, []);
}

#[test]
fn dead_nodes_are_replaced_and_one_that_is_soon_back_is_not() {
    let mut rig = Rig::new(100);
    rig.run(10, 1600);
    rig.cloud
        .insert(NodeId(1), rig.now + Duration::from_secs(6));
    rig.run(20, 1600);
    assert_eq!(rig.actions, []);
    // The provider knows of one death, and not of the other.
    rig.cloud.remove(&NodeId(2));
    rig.cloud.insert(NodeId(3), NEVER);
    rig.run(300, 1600);
    assert_eq!(
        (
            rig.ordered(),
            rig.scaler.status().counts.serving,
            rig.cloud.len()
        ),
        (2, 100, 100)
    );
}

#[test]
fn a_node_that_never_joins_is_replaced_without_passing_the_maximum() {
    let mut rig = Rig::with(
        100,
        Policy {
            max_nodes: 100,
            ..Policy::default()
        },
        History::default(),
    );
    rig.cloud.insert(NodeId(5), NEVER);
    for _ in 0..700 {
        rig.step(5000);
        rig.assert_size(99..=100);
    }
    assert_eq!(rig.scaler.status().counts.serving, 100);
}

#[test]
fn provers_that_the_scaler_did_not_start_count_as_capacity() {
    let mut rig = Rig::new(30);
    rig.other_provers = 60;
    rig.run(600, 1600);
    rig.assert_size(40..=40);
}

#[test]
fn a_restart_at_any_second_never_orders_twice() {
    for restart_at in 1..200 {
        // The order may also have been saved and never have reached the provider.
        for order_is_lost in [false, true] {
            let mut rig = Rig::new(80);
            rig.obeying = !order_is_lost;
            rig.run(restart_at, 1600);
            rig.restart();
            rig.obeying = true;
            rig.run(200, 1600);
            assert_eq!(
                (rig.ordered(), rig.scaler.status().counts.serving),
                (20, 100),
                "at {restart_at} s"
            );
        }
    }
}

#[test]
fn a_scaler_that_lost_its_files_counts_the_joining_nodes_from_the_list() {
    let mut rig = Rig::new(80);
    rig.run(20, 1600);
    rig.scaler = Scaler::new(
        rig.now,
        Policy::default(),
        History::default(),
        FleetRecord::default(),
    );
    rig.run(200, 1600);
    assert_eq!(rig.ordered(), 20);
}

#[test]
fn a_daily_surge_is_prepared_for_and_given_back_soon_after() {
    let mut rig = after_days(&[true, false, true]);
    rig.run(340, 1600);
    rig.assert_size(100..=100);
    rig.run(215, 1600);
    assert!(
        rig.scaler.status().counts.serving >= 500,
        "ready 45 s early"
    );
    rig.run(45, 1600);
    rig.run(100, 8000);
    rig.run(240, 1600);
    rig.assert_size(100..=120);
}

#[test]
fn of_a_daily_surge_that_is_higher_than_usual_only_the_excess_is_kept() {
    let mut rig = after_days(&[true, true]);
    rig.run(600, 1600);
    rig.run(100, 9600);
    rig.run(240, 1600);
    rig.assert_size(200..=220);
    rig.run(180, 1600);
    rig.assert_size(100..=103);
}

#[test]
fn a_freak_surge_is_not_prepared_for_and_last_weeks_is() {
    let mut freak = after_days(&[false, false, true]);
    freak.run(600, 1600);
    freak.assert_size(100..=100);
    let mut weekly = after_days(&[true, false, false, false, false, false, false]);
    weekly.run(600, 1600);
    weekly.assert_size(500..=500);
}

#[test]
fn the_forecast_follows_todays_level() {
    let mut rig = after_days(&[true, true]);
    rig.run(600, 1200);
    rig.assert_size(370..=390);
}

#[test]
fn a_surge_seen_today_is_forecast_tomorrow_across_a_restart() {
    let mut rig = Rig::new(100);
    rig.run(600, 1600);
    rig.run(100, 8000);
    rig.restart();
    rig.run(24 * 3600 - 105, 1600);
    assert!(rig.scaler.status().counts.serving >= 500);
}

#[test]
fn an_announced_spike_is_ordered_for_a_join_time_ahead_and_given_back_afterwards() {
    let mut rig = Rig::new(100);
    let at = |seconds| START + Duration::from_secs(seconds);
    rig.scaler.announce(&[tally_scaler::machine::Spike {
        from: at(600),
        until: at(660),
        payments_per_s: 8000.0,
    }]);
    rig.run(360, 1600);
    rig.assert_size(100..=100);
    rig.run(60, 1600);
    rig.assert_size(500..=501);
    rig.run(240, 1600);
    rig.assert_size(500..=501);
    rig.run(300, 1600);
    rig.assert_size(100..=103);
}

#[test]
fn a_larger_surge_to_ride_out_keeps_a_larger_pool_unless_nodes_join_quickly() {
    // Ten times 1,600 payments a second wait 108 s of 180 if two fifths of them are proved.
    for (join_s, nodes) in [(180, 320), (60, 100)] {
        let policy = Policy {
            surge: 10.0,
            join_time: Duration::from_secs(join_s),
            ..Policy::default()
        };
        let mut rig = Rig::with(100, policy, History::default());
        rig.run(600, 1600);
        rig.assert_size(nodes..=nodes + 1);
    }
}

fn in_three_zones() -> Rig {
    let policy = Policy {
        zones: 3,
        ..Policy::default()
    };
    let mut rig = Rig::with(120, policy, History::default());
    rig.run(600, 1600);
    rig
}

/// The load keeps 80 nodes busy.
#[test]
fn any_two_of_three_zones_carry_the_load_and_a_lost_one_is_made_up_for_until_it_is_back() {
    let mut rig = in_three_zones();
    assert_eq!(rig.serving_by_zone(), [40; 3]);
    rig.lost_zone = Some(1);
    rig.run(170, 1600);
    assert_eq!(rig.serving_by_zone(), [60, 0, 60]);
    rig.run(1000, 2000);
    assert_eq!(rig.serving_by_zone(), [75, 0, 75]);
    rig.assert_size(150..=152);
    rig.lost_zone = None;
    for _ in 0..600 {
        rig.step(2000);
        assert!(rig.serving_by_zone().iter().sum::<usize>() >= 150);
    }
    let serving = rig.serving_by_zone();
    assert!(
        serving.iter().all(|it| (50..=51).contains(it)),
        "{serving:?}"
    );
    for action in &rig.actions {
        if let Action::Start(nodes) | Action::Stop(nodes) = action {
            assert!(nodes.iter().all(|it| it.zone(3) == nodes[0].zone(3)));
        }
    }
}

#[test]
fn a_zone_that_is_lost_with_a_dispatcher_is_ordered_for_once() {
    let mut rig = in_three_zones();
    (rig.lost_zone, rig.answering) = (Some(1), [true, false]);
    // The first dispatcher now gets the whole load.
    rig.run(400, 3200);
    assert_eq!((rig.serving_by_zone(), rig.ordered()), ([60, 0, 60], 41));
}

#[test]
fn a_zone_whose_nodes_leave_the_list_is_made_up_for_until_it_is_back() {
    let mut rig = in_three_zones();
    rig.withdrawn_zone = Some(1);
    rig.run(163, 1600);
    assert_eq!(rig.serving_by_zone(), [60, 0, 60]);
    rig.withdrawn_zone = None;
    rig.run(900, 1600);
    let serving = rig.serving_by_zone();
    assert!(
        serving.iter().all(|it| (40..=41).contains(it)),
        "{serving:?}"
    );
}

#[test]
fn a_zone_that_has_never_made_a_node_is_made_up_for() {
    let policy = Policy {
        zones: 3,
        min_nodes: 6,
        ..Policy::default()
    };
    let mut rig = Rig::with(0, policy, History::default());
    rig.withdrawn_zone = Some(1);
    rig.run(200, 0);
    assert_eq!(rig.serving_by_zone(), [3, 0, 3]);
}
