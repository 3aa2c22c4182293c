use std::collections::BTreeMap;

use super::*;

const RATE: u64 = 2000;
const CALM_MS: u64 = 215;
const START: Duration = Duration::from_secs(1_000_000);

fn ranking(servers: usize) -> Ranking {
    Ranking::new(START, SHORT_RESTS, vec![None; servers])
}

/// Pays at `RATE` for `seconds` through three servers. `extra_ms` is given the second, the server
/// and its share of the last 200 payments. Returns each server's share of each second.
fn shares(seconds: u64, extra_ms: impl Fn(u64, usize, f64) -> u64) -> Vec<[f64; 3]> {
    shares_at([0; 3], seconds, extra_ms)
}

/// The same, with servers that tell these distances from the log.
fn shares_at(
    told_ms: [u64; 3],
    seconds: u64,
    extra_ms: impl Fn(u64, usize, f64) -> u64,
) -> Vec<[f64; 3]> {
    let (start, mut ranking) = (START, ranking(3));
    let (mut under_way, mut chosen) = (BTreeMap::new(), Vec::new());
    for payment in 0..seconds * RATE {
        let now = start + Duration::from_micros(payment * 1_000_000 / RATE);
        while let Some(entry) = under_way
            .first_entry()
            .filter(|it| *it.key() <= (now, u64::MAX))
        {
            let (server, wait) = entry.remove();
            ranking.handle_distance(server, Duration::from_millis(told_ms[server]));
            ranking.paid(now, server, wait);
        }
        let server = ranking.order(now, mix(payment), None)[0];
        chosen.push(server);
        let load = chosen
            .iter()
            .rev()
            .take(200)
            .filter(|&&it| it == server)
            .count();
        let extra = extra_ms(payment / RATE, server, load as f64 / 200.0);
        let wait = Duration::from_millis(CALM_MS + mix(!payment) % 125 + extra);
        under_way.insert((now + wait, payment), (server, wait));
    }
    let share = |second: &[usize], server| {
        second.iter().filter(|&&it| it == server).count() as f64 / RATE as f64
    };
    let seconds = chosen.chunks(RATE as usize);
    seconds
        .map(|second| [0, 1, 2].map(|server| share(second, server)))
        .collect()
}

fn is_even(shares: &[f64; 3]) -> bool {
    shares.iter().all(|share| (0.28..0.39).contains(share))
}

fn mean_of_first(seconds: &[[f64; 3]]) -> f64 {
    seconds.iter().map(|it| it[0]).sum::<f64>() / seconds.len() as f64
}

#[test]
fn a_slow_server_is_left_its_wallets_spread_and_it_is_used_again_once_well() {
    let is_slow = |second, server| server == 0 && (10..70).contains(&second);
    let shares = shares(
        100,
        |second, server, _| if is_slow(second, server) { 150 } else { 0 },
    );
    assert!(shares[..10].iter().all(is_even));
    assert!(mean_of_first(&shares[12..70]) < 0.005);
    assert!(
        shares[12..70]
            .iter()
            .all(|it| it[0] < 0.03 && (it[1] - it[2]).abs() < 0.1)
    );
    assert!(shares[93..].iter().all(is_even));
}

#[test]
fn a_server_that_is_slow_only_under_load_is_overloaded_ever_more_rarely() {
    let shares = shares(
        120,
        |_, server, load| if server == 0 && load > 0.12 { 400 } else { 0 },
    );
    let overloaded = shares[30..].iter().filter(|it| it[0] > 0.12).count();
    assert!(overloaded <= 6, "{overloaded}");
}

#[test]
fn when_all_grow_slow_together_nobody_moves() {
    let shares = shares(30, |second, _, _| {
        [0, 0, 700, 700, 100, 900][second as usize % 6]
    });
    assert!(shares.iter().all(is_even), "{shares:?}");
}

#[test]
fn a_quiet_client_or_a_phone_leaves_a_server_that_lost_one_call_and_comes_back() {
    for policy in [SHORT_RESTS, LONG_RESTS] {
        let back = START + policy.first_rest + STEP * DOUBLINGS;
        let mut ranking = Ranking::new(START, policy, vec![None; 3]);
        let usual = ranking.order(START, 7, None);
        ranking.lost(START, usual[0], usual[1]);
        assert_eq!(
            ranking.order(START, 7, None),
            [usual[1], usual[2], usual[0]]
        );
        assert_eq!(ranking.order(back, 7, None), usual);
    }
}

#[test]
fn a_payment_is_not_copied_for_a_delay_that_every_gateway_shares() {
    let (mut ranking, queue) = (ranking(2), 3 * HICCUP);
    assert!(!ranking.is_worth_a_copy(START, 0, OVERDUE, None));
    assert!(!ranking.is_worth_a_copy(START, 0, OVERDUE, Some(queue)));
    assert!(ranking.is_worth_a_copy(START, 0, OVERDUE + queue, Some(queue)));
    assert!(ranking.is_worth_a_copy(START, 0, OVERDUE, Some(Duration::ZERO)));
}

#[test]
fn a_back_end_copies_no_payment_that_is_about_as_late_as_most_though_one_server_is_quick() {
    let (mut ranking, late) = (ranking(6), 2 * OVERDUE);
    (1..5).for_each(|server| ranking.paid(START, server, late));
    ranking.paid(START, 5, CALM_PAYMENT);
    let mut is_copied = |held| ranking.is_worth_a_copy(START, 0, held, None);
    let copied = [UNANSWERED, 2 * late - HICCUP, 2 * late].map(&mut is_copied);
    assert_eq!(copied, [false, false, true]);
}

#[test]
fn servers_that_all_hold_their_payments_excuse_each_other_for_a_bounded_time() {
    let mut ranking = ranking(3);
    let mut times = (0..100).map(|step| OVERDUE + step * HICCUP / 2);
    let first_copy = times.find(|&held| {
        (0..3).any(|server| ranking.is_worth_a_copy(START + held, server, held, None))
    });
    assert_eq!(first_copy, Some(LONGEST_SHARED_WAIT));
}

#[test]
fn a_server_that_finishes_nothing_while_others_do_loses_all_its_payments_within_a_window() {
    let mut ranking = ranking(3);
    let mut is_left = |after: Duration| {
        ranking.paid(START + after, 1, CALM_PAYMENT / 2);
        assert!(ranking.is_worth_a_copy(START + after, 0, OVERDUE + after, None));
        (0..100).all(|wallet| ranking.order(START + after, wallet, None)[2] == 0)
    };
    assert_eq!([Duration::ZERO, WINDOW].map(&mut is_left), [false, true]);
}

#[test]
fn a_phone_goes_round_the_zones_and_leaves_that_of_a_failed_gateway_for_last() {
    let zones: Vec<_> = (0..12).map(|server| server % 3).collect();
    for wallet in 0..100 {
        let mut ranking = Ranking::new(START, LONG_RESTS, vec![None; 12]);
        let order = ranking.order(START, wallet, Some(&zones));
        for round in order.chunks(3) {
            assert_eq!(round.iter().map(|&it| 1 << zones[it]).sum::<u8>(), 0b111);
        }
        ranking.lost(START, order[0], order[1]);
        let later = START + Duration::from_secs(60);
        let next = Ranking::new(later, LONG_RESTS, ranking.rests().collect());
        let next = next.order(later, wallet, Some(&zones));
        assert_eq!((next[0], next[11]), (order[1], order[0]));
        assert!(next[..8].iter().all(|&it| zones[it] != zones[order[0]]));
    }
}

#[test]
fn when_every_server_is_slow_no_payment_is_copied_for_speed() {
    let (mut ranking, later) = (ranking(3), START + 3 * SHORT_RESTS.first_rest);
    ranking.lost(START, 0, 1);
    ranking.paid(later, 1, OVERDUE);
    assert!((0..3).all(|server| !ranking.is_worth_a_copy(later, server, OVERDUE * 3 / 2, None)));
}

#[test]
fn a_busy_server_keeps_its_wallets_through_one_hiccup() {
    let mut ranking = ranking(3);
    for step in 0..300 {
        (0..3).for_each(|it| ranking.paid(START + step * HICCUP / 10, it, CALM_PAYMENT));
    }
    let after = START + 33 * HICCUP;
    (0..100).for_each(|_| ranking.lost(after, 0, 1));
    assert!(ranking.servers[0].is_trusted(after));
}

#[test]
fn a_server_that_is_later_with_an_outages_backlog_keeps_its_wallets_and_reads_for_5_s() {
    let (mut ranking, resumed) = (ranking(2), START + 450 * HICCUP);
    (0..450).for_each(|step| ranking.handle_payment(START + step * HICCUP));
    let is_left = |step: &u32| {
        let now = resumed + *step * HICCUP;
        ranking.handle_receipt(now);
        ranking.paid(now, 1, CALM_PAYMENT);
        ranking.is_worth_a_copy(now, 0, 2 * OVERDUE, None);
        ranking.lost(now, 0, 1);
        assert_eq!(
            ranking.reads_should_leave(now, 0),
            ranking.is_resting(now, 0)
        );
        ranking.is_resting(now, 0)
    };
    assert_eq!((0..100).find(is_left), Some(50));
}

#[test]
fn a_far_server_keeps_its_share_if_it_tells_its_distance_but_can_hide_no_fault_behind_it() {
    let first = |ms| move |_, server, _| if server == 0 { ms } else { 0 };
    assert!(mean_of_first(&shares(30, first(120))) < 0.05);
    assert!(shares_at([120, 0, 0], 30, first(120)).iter().all(is_even));
    assert!(mean_of_first(&shares_at([400, 0, 0], 30, first(400))) < 0.05);
}

#[test]
fn no_payment_is_copied_or_moved_to_a_server_that_sheds_its_own() {
    let mut ranking = ranking(2);
    let mut run = |seconds: std::ops::Range<u32>, is_full: bool| {
        let mut is_copied = false;
        for tick in seconds.start * 100..seconds.end * 100 {
            let now = START + Duration::from_millis(10) * tick;
            if is_full {
                ranking.handle_shed_payment(now, 1);
            }
            ranking.paid(now, 0, Duration::from_millis(900));
            ranking.paid(now, 1, Duration::from_millis(CALM_MS));
            is_copied |= ranking.is_worth_a_copy(now, 0, UNANSWERED, None);
        }
        (is_copied, ranking.rests().next().unwrap().is_some())
    };
    assert_eq!(run(0..5, true), (false, false));
    assert_eq!(run(5..8, false), (true, true));
}
