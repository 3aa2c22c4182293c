//! The leader's credit for promises, its pause, and whom it names as orphans.

use std::time::Duration;

use tally_api::pb::{Grant, Offered};
use tally_ledger::MAX_RESERVATIONS;
use tally_protocol::{MAX_ORDERS, Order, Orders};
use tally_replica::rules::{ORPHANED_AFTER, PAUSE_LASTS, PROMISES_PER_SECOND, Promising, Standing};

use crate::{
    jobs::{Chain, reserve, signed},
    ms,
};

struct Leader {
    rule: Promising,
    standing: Standing,
    now: Duration,
    closed: u64,
    one: Orders,
}

impl Leader {
    /// Each gateway's run is its stream's number.
    fn new(gateways: u64) -> Self {
        let chain = Chain::new();
        let mut leader = Self {
            rule: Promising::new(ms(7000), 0),
            standing: Standing::of(chain.view()),
            now: ms(7000),
            closed: 0,
            one: signed(&chain.network, 1, &[reserve(&chain.intent(0), 0, 0)]),
        };
        (1..=gateways).for_each(|it| leader.hear(it, false));
        leader
    }

    fn hear(&mut self, run: u64, cannot_finish: bool) {
        let offered = Offered {
            run,
            cannot_finish,
            ..Offered::default()
        };
        self.rule.handle_hint(self.now, run, &offered);
    }

    fn grant(&self, stream: u64) -> Grant {
        let mut grant = Grant::default();
        (self.rule).complete(self.now, (stream, &mut grant), &self.standing, false);
        grant
    }

    fn takes(&mut self, order: Order, count: usize) -> bool {
        let orders = Orders {
            orders: vec![order; count].into(),
            ..self.one.clone()
        };
        self.rule.handle_orders(self.now, &self.standing, orders)
    }

    fn promise(&mut self, count: usize) -> bool {
        self.takes(self.one.orders[0], count)
    }

    fn close(&mut self) {
        (self.now, self.closed) = (self.now + ms(125), self.closed + 1);
        self.rule.take_waiting(self.closed);
        self.rule.handle_applied(self.now, self.closed - 1);
    }
}

#[test]
fn gateways_that_heed_their_credit_get_the_rate_and_lose_no_order() {
    for (gateways, busy) in [(1, 1), (6, 1), (54, 54), (54, 9)] {
        let (mut leader, mut promised) = (Leader::new(gateways), 0);
        for _ in 0..8 * 20 {
            for credit in Vec::from_iter((1..=busy).map(|it| leader.grant(it).promise_credit)) {
                for part in vec![(); credit as usize].chunks(MAX_ORDERS) {
                    assert!(leader.promise(part.len()));
                }
                promised += credit;
            }
            leader.close();
        }
        let seconds = f64::from(promised) / f64::from(PROMISES_PER_SECOND);
        assert!((19.5..21.1).contains(&seconds), "{seconds} of {gateways}");
    }
}

#[test]
fn a_gateway_that_ignores_its_credit_gets_no_more() {
    let (mut leader, mut promised) = (Leader::new(1), 0);
    let release = Order::Adopt { from: 1, most: 1 };
    for _ in 0..8 * 20 {
        promised += 1000 * (0..100).filter(|_| leader.promise(1000)).count() as u32;
        assert!((0..100).filter(|_| leader.takes(release, 1000)).count() <= 65);
        leader.close();
    }
    assert!(promised <= 22 * PROMISES_PER_SECOND);
}

#[test]
fn there_is_no_credit_before_the_upgrade_behind_batches_or_beyond_the_bound() {
    let mut leader = Leader::new(1);
    let mut grant = Grant::default();
    (leader.rule).complete(leader.now, (1, &mut grant), &leader.standing, true);
    assert!(grant.promise_credit == 0 && leader.grant(1).promise_credit > 0);
    leader.standing.count = MAX_RESERVATIONS;
    assert_eq!(leader.grant(1).promise_credit, 0);
    leader.standing = Standing::default();
    assert_eq!(leader.grant(1).promise_credit, 0);
    // A replica of release 0.6.0 could not read it.
    assert!(!leader.takes(Order::Adopt { from: 1, most: 1 }, 1));
    assert!(leader.rule.take_waiting(0).is_empty());
}

#[test]
fn a_pause_counts_what_is_on_its_way_and_takes_no_more() {
    let mut leader = Leader::new(1);
    let count = |it: &mut Leader| it.rule.pause(it.now, &it.standing);
    (0..2).for_each(|_| leader.close());
    assert!(leader.promise(3));
    assert_eq!(count(&mut leader), 3);
    assert!(!leader.promise(1) && leader.takes(Order::Adopt { from: 1, most: 1 }, 1));
    leader.close();
    assert_eq!((count(&mut leader), leader.grant(1).promise_credit), (3, 0));
    leader.close();
    assert_eq!(count(&mut leader), 0);
    leader.now += PAUSE_LASTS;
    assert!(leader.grant(1).promise_credit > 0 && leader.promise(1));
    // The last leader's orders may be in a new one's first block.
    assert_ne!(count(&mut Leader::new(1)), 0);
}

#[test]
fn a_keeper_is_an_orphan_once_it_has_been_silent_or_stuck_for_a_while() {
    let (mut leader, began) = (Leader::new(3), ms(7000));
    // The fourth never reaches this leader.
    leader.standing.keepers = vec![1, 2, 3, 4];
    let mut named = [(); 2].map(|()| std::collections::BTreeSet::new());
    for _ in 0..24 {
        leader.hear(1, false);
        leader.hear(2, true);
        for (stream, named) in (1..).zip(&mut named) {
            let orphan = leader.grant(stream).orphan;
            assert_eq!(orphan != 0, leader.now >= began + ORPHANED_AFTER);
            named.extend(Some(orphan).filter(|it| *it != 0));
        }
        leader.close();
    }
    assert_eq!(named.map(Vec::from_iter), [vec![2, 3, 4], vec![3, 4]]);
    (2..=4).for_each(|it| leader.hear(it, false));
    assert_eq!(leader.grant(1).orphan, 0);
}
