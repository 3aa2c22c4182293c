//! A receiver reads the events of whichever file leads, a few at a time, through all that befalls a pair.
//! It must end up with each event of the surviving transactions once and in order, and with the end of
//! every request that has one.

use std::collections::{HashMap, HashSet};

use rand::RngExt;
use tally_kernel::{Condition, Note};

use super::{Server, Shop, keys};
use crate::{
    AccountEvent, Action, Done, Error, Happening, Key, Payment, RequestStatus, refund_prefix,
    store::{ReadTo, Source},
};

#[derive(Default)]
struct Receiver {
    cursor: Option<String>,
    /// The events of transactions, less those that a loss has made void.
    booked: Vec<AccountEvent>,
    /// Those that a closing took before it came for them.
    closed: HashSet<String>,
    endings: Vec<Happening>,
    /// How many of each kind it has had, so that a run shows that it has covered them.
    kinds: HashMap<String, usize>,
}

impl Server {
    fn end_requests(&mut self, now_ms: u64) {
        let read_to = ReadTo {
            time_ms: now_ms,
            clock_ms: now_ms,
        };
        while !(self.store.queue_requests().unwrap() && self.store.end_requests(read_to).unwrap()) {
        }
    }

    fn all_events(&self) -> Vec<AccountEvent> {
        self.store
            .book
            .events(None, usize::MAX, Source::default())
            .unwrap()
            .0
            .events
    }
}

impl Receiver {
    /// Says whether there may be more.
    fn read(&mut self, shop: &Shop, limit: usize) -> bool {
        let book = &shop.leader.store.book;
        let last_closed = book.summary(book.closed().unwrap().nonce).unwrap();
        let source = Source {
            run: crc32fast::hash(shop.leader.path.as_os_str().as_encoded_bytes()),
            has_every_request: shop.is_paired,
        };
        let page = book.events(self.cursor.as_deref(), limit, source);
        if self.cursor.is_none() || matches!(page, Err(Error::PeriodClosed { .. })) {
            let events = shop.never_closed.all_events().into_iter();
            let closed = events.filter(|it| it.height <= last_closed.as_ref().map(|it| it.height));
            self.closed.extend(closed.map(|it| it.id));
        }
        let page = match page {
            Err(Error::PeriodClosed { cursor }) => return self.cursor.replace(cursor).is_some(),
            page => {
                page.unwrap_or_else(|why| panic!("{why}: {:?}", self.cursor))
                    .0
            }
        };
        // A receiver may keep either cursor.
        let last = page.events.last().filter(|_| limit.is_multiple_of(2));
        self.cursor = Some(last.map_or(page.cursor, |it| it.cursor.clone()));
        let has_any = !page.events.is_empty();
        for event in page.events {
            let kind = serde_json::to_value(&event).unwrap()["type"].to_string();
            *self.kinds.entry(kind).or_default() += 1;
            match event.what {
                Happening::BlocksLost { after_height } => {
                    self.booked.retain(|it| it.height <= Some(after_height));
                }
                Happening::Expired { .. } | Happening::Withdrawn { .. } => {
                    self.endings.push(event.what)
                }
                _ => self.booked.push(event),
            }
        }
        has_any
    }

    /// It has read everything.
    fn check(&self, shop: &Shop) {
        let open = |events: &[AccountEvent]| {
            let events = events.iter().filter(|it| !self.closed.contains(&it.id));
            Vec::from_iter(events.map(|it| (it.id.clone(), summary_of(&it.what))))
        };
        let all = shop.never_closed.all_events();
        assert_eq!(open(&self.booked), open(&all));
        let each = shop
            .ledger
            .claims()
            .map(|it| it.consumed.len() + it.orders.len() + it.voided.len());
        assert_eq!(all.len(), each.sum::<usize>());

        for id in shop.links.iter().filter_map(|it| it.id.as_ref()) {
            let found = shop.leader.store.book.requested(id).unwrap().unwrap();
            let expires = found.terms.and_then(|it| it.expires);
            let told = |is_withdrawal| {
                self.endings.iter().any(|it| match it {
                    Happening::Withdrawn { request, .. } => request == id && is_withdrawal,
                    Happening::Expired {
                        request,
                        expires: at,
                        ..
                    } => request == id && *at == expires && !is_withdrawal,
                    _ => false,
                })
            };
            match found.status_at(shop.ledger.now_ms) {
                RequestStatus::Expired => assert!(told(false) && !told(true), "{id}"),
                RequestStatus::Withdrawn => assert!(told(true), "{id}"),
                RequestStatus::Open | RequestStatus::Paid => {
                    assert!(!told(false) && !told(true), "{id}")
                }
                _ => {}
            }
            let parts = shop.ledger.claims().flat_map(|it| &it.orders);
            let prefix = found.settled_by.map(|it| refund_prefix(&it));
            let is_part = |it: &&Done| {
                prefix
                    .as_ref()
                    .is_some_and(|all| it.key.as_str().starts_with(all))
            };
            assert_eq!(found.refunded, parts.filter(is_part).count() as u64);
        }
    }
}

/// What does not depend on a file's requests or closings.
fn summary_of(what: &Happening) -> String {
    match what {
        Happening::Received(it) => format!("received {} {}", it.note, it.amount),
        Happening::Refunded { refund, .. } => format!("refunded {refund:?}"),
        other => format!("{other:?}"),
    }
}

impl Shop {
    /// Pays some, refunds some, and fails some.
    fn transact(&mut self) {
        let (to, now_ms) = (keys().address(), self.ledger.now_ms);
        let sales = Vec::from_iter(self.ledger.notes().map(|it| it.commitment));
        let (mut orders, mut voided) = (Vec::new(), Vec::new());
        for number in 0..self.rng.random_range(1..5) {
            let key = |prefix: &str| Key::new(&format!("{prefix}{now_ms}{number}")).unwrap();
            let key = match (self.rng.random_range(0..3), sales.last()) {
                (0, Some(sale)) => key(&refund_prefix(sale)),
                (1, Some(_)) => key("pay-"),
                _ => {
                    voided.push(key("fail-"));
                    continue;
                }
            };
            let note = Note {
                recipient: to.account,
                amount: 1,
                serial: Default::default(),
                memo: key.to_string(),
                return_address: None,
                condition: Condition::Final,
            };
            let (action, note) = (Action::Pay(Payment::new(to, 1)), Some(note));
            orders.push(Done { key, action, note });
        }
        self.ledger.transact(0, orders, voided);
        self.catch_up();
    }

    /// As each server does by itself.
    fn catch_up(&mut self) {
        self.never_closed.read(&self.ledger);
        let follower = self.is_paired.then_some(&mut self.follower);
        for server in [&mut self.leader].into_iter().chain(follower) {
            server.read(&self.ledger);
            // A new file hears of a restore even if the chain has no block of the shop's.
            if self.ledger.blocks.is_empty() {
                server.store.apply(&self.ledger.changes_after(0)).unwrap();
            }
            server.end_requests(self.ledger.now_ms);
        }
    }
}

#[test]
fn a_receiver_misses_no_event_of_a_pair() {
    let (seeds, mut kinds) = (
        std::env::var("TALLY_SEEDS").map_or(16, |it| it.parse().unwrap()),
        HashSet::new(),
    );
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut shop, mut receiver) = (Shop::new(seed, seed % 2 == 0), Receiver::default());
        shop.ledger.return_address = Some(keys().address());
        receiver.read(&shop, 1);
        for _ in 0..100 {
            match shop.rng.random_ratio(1, 8) {
                true => shop.transact(),
                false => shop.step(),
            }
            shop.catch_up();
            let limit = shop.rng.random_range(1..5);
            match shop.rng.random_range(0..6) {
                0 => {
                    // A withdrawal's event comes a second later.
                    shop.ledger.now_ms += 1000;
                    shop.catch_up();
                    while receiver.read(&shop, limit) {}
                    receiver.check(&shop);
                    shop.check();
                }
                1 | 2 => _ = receiver.read(&shop, limit),
                _ => {}
            }
        }
        kinds.extend(receiver.kinds.into_keys());
    }
    assert_eq!(kinds.len(), 7, "{kinds:?}");
}

#[test]
fn a_cursor_that_is_changed_in_any_place_is_refused() {
    let mut shop = Shop::new(1, true);
    shop.ledger.pay(5, String::new());
    shop.transact();
    let book = &shop.leader.store.book;
    let cursor = book.events(None, 1, Source::default()).unwrap().0.cursor;
    let changed = (0..cursor.len()).map(|at| {
        let digit = if &cursor[at..=at] == "0" { "1" } else { "0" };
        [&cursor[..at], digit, &cursor[at + 1..]].concat()
    });
    for wrong in changed.chain(["", "0", "é", &cursor[2..]].map(str::to_owned)) {
        assert!(
            matches!(
                book.events(Some(&wrong), 1, Source::default()),
                Err(Error::UnknownPage)
            ),
            "{wrong}"
        );
    }
}
