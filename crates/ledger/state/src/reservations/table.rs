//! Each account's reservations, in a hash table whose clones share what has not changed.
//!
//! The rows lie in their buckets. Copying a bucket of pointers would touch each one's cold count.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{Arc, LazyLock},
};

use tally_protocol::{AccountId, AccountReservations, Reservation};

use super::Key;

/// Of pages, and of each one's buckets. A bucket has 30 rows at the most reservations.
const WIDTH: usize = 256;

/// So that nobody can aim accounts at one bucket. Nothing depends on the table's order.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

type Page = [Option<Arc<[Row]>>; WIDTH];

#[derive(Clone, Debug, Default)]
pub struct Table {
    /// Empty until it is first written.
    pages: Arc<Vec<Arc<Page>>>,
}

/// An account has one for each reservation, or else one for its contest.
#[derive(Clone, Copy, Debug)]
struct Row {
    account: AccountId,
    contested_until: u64,
    reservation: Option<Reservation>,
}

impl Table {
    pub fn of(&self, key: &Key) -> Option<AccountReservations> {
        let mut rows = self.rows(key).peekable();
        let first = *rows.peek()?;
        Some(AccountReservations {
            account: first.account,
            contested_until: first.contested_until,
            chain: rows.filter_map(|it| it.reservation).collect(),
        })
    }

    pub fn get(&self, key: &Key, nonce: u64) -> Option<(AccountId, &Reservation)> {
        let mut all =
            (self.rows(key)).filter_map(|it| Some((it.account, it.reservation.as_ref()?)));
        all.find(|(_, it)| it.nonce == nonce)
    }

    pub fn put(&mut self, key: &Key, held: &AccountReservations) {
        let (pages, [page, bucket]) = (Arc::make_mut(&mut self.pages), place_of(key));
        if pages.is_empty() {
            pages.resize(WIDTH, Arc::new([const { None }; WIDTH]));
        }
        let bucket = &mut Arc::make_mut(&mut pages[page])[bucket];
        let is_only_contested = held.chain.is_empty() && held.contested_until != 0;
        let own = held.chain.iter().copied().map(Some);
        let own = (own.chain(is_only_contested.then_some(None))).map(|reservation| Row {
            account: held.account,
            contested_until: held.contested_until,
            reservation,
        });
        let old = bucket.as_deref().unwrap_or_default();
        let mut rows = Vec::with_capacity(old.len() + 1);
        rows.extend(old.iter().filter(|it| !it.account.0.starts_with(key)));
        rows.extend(own);
        *bucket = (!rows.is_empty()).then(|| rows.into());
    }

    fn rows(&self, key: &Key) -> impl Iterator<Item = &Row> {
        let [page, bucket] = place_of(key);
        let rows = self.pages.get(page).and_then(|it| it[bucket].as_deref());
        let key = *key;
        (rows.into_iter().flatten()).filter(move |it| it.account.0[..16] == key)
    }
}

fn place_of(key: &Key) -> [usize; 2] {
    let hash = HASHER.hash_one(key) as usize;
    [hash / WIDTH % WIDTH, hash % WIDTH]
}
