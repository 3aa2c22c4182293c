use std::collections::BTreeMap;

use super::*;

const RATE: u64 = 2000;
const CALM_MS: u64 = 215;

/// Pays at `RATE` for `seconds` through three servers. `extra_ms` is given the second, the server
/// and its share of the last 200 payments. Returns each server's share of each second.
fn shares(seconds: u64, extra_ms: impl Fn(u64, usize, f64) -> u64) -> Vec<[f64; 3]> {
    let (start, mut standing) = (Instant::now(), Standing::new(3));
    let (mut under_way, mut chosen) = (BTreeMap::new(), Vec::new());
    for payment in 0..seconds * RATE {
        let now = start + Duration::from_micros(payment * 1_000_000 / RATE);
        while let Some(entry) = under_way
            .first_entry()
            .filter(|it| *it.key() <= (now, u64::MAX))
        {
            let (server, wait) = entry.remove();
            standing.paid(now, server, wait);
        }
        let server = standing.order(now, mix(payment))[0];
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
fn a_lone_phone_leaves_a_server_that_lost_one_call_and_comes_back() {
    let (now, mut standing) = (Instant::now(), Standing::new(3));
    let usual = standing.order(now, 7);
    standing.lost(now, usual[0]);
    assert_eq!(standing.order(now, 7), [usual[1], usual[2], usual[0]]);
    assert_eq!(
        standing.order(now + FIRST_REST + STEP * DOUBLINGS, 7),
        usual
    );
}

#[test]
fn overdue_payments_are_copied_only_within_a_budget() {
    let (now, mut standing) = (Instant::now(), Standing::new(2));
    let copies =
        |standing: &mut Standing| (0..1000).filter(|_| standing.may_copy_from(now, 0)).count();
    assert_eq!(copies(&mut standing), 20);
    (0..50).for_each(|_| standing.paid(now, 1, HICCUP));
    assert_eq!(copies(&mut standing), 5);
}
