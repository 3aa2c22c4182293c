//! The nonces that the ledger keeps for accepted payments, as a pure function of the log.
//!
//! 1. While a reservation stands, its nonce goes only to its intent, or to a transaction that moves
//!    nothing or vetoes and was proved after the grant.
//! 2. An account's reservations are one chain from its state.
//! 3. One ends only when its nonce is taken, its time is up, its keeper releases it, or one below it ends
//!    without a commit. No other order, however late or often it comes, ends one or shortens its time.
//! 4. Reservations only ever reject. No root covers them, so replicas compare their [digests](Reservations::digest).

mod sorted_set;
mod table;

use std::{collections::BTreeMap, sync::Arc};

use tally_protocol::{
    AccountId, AccountReservations, CONTEST_MS, Hash, Intent, IntentId, MAX_RESERVATION_MS,
    MAX_RESERVATIONS_OF_ACCOUNT, Namespace, Order, Orders, Register, Reservation, Reserve, Run,
};

use self::{sorted_set::SortedSet, table::Table};

/// Of reservations, and of the accounts that have one or are contested. They take about 1 GB.
pub const MAX_RESERVATIONS: usize = 2_000_000;
/// The accounts that one block clears of expired reservations, and the reservations that it lets gateways
/// adopt. After a leap of the clock, all at once would hold up that block for seconds.
const MOST_PER_BLOCK: usize = 16_384;

/// The first half of an account's id, by which gateways watch it.
type Key = [u8; 16];

/// Cloning is cheap, and the clone goes its own way.
#[derive(Clone, Debug, Default)]
pub struct Reservations {
    accounts: Table,
    /// Each account, under the earliest of its times.
    by_time: SortedSet<(u64, Key)>,
    /// Each reservation's keeper, height of grant, account and nonce.
    by_keeper: SortedSet<(Run, u64, Key, u64)>,
    digest: [u8; 32],
    /// Of the last block.
    clock: u64,
}

/// What reservations need to know of a block that has been judged.
pub struct JudgedBlock<'a, Accepted, States> {
    pub height: u64,
    pub clock: u64,
    /// As the block leaves it.
    pub register: &'a Register,
    /// Its transactions in order.
    pub accepted: Accepted,
    /// Gives an account's nonce and commitment after the block.
    pub state_of: States,
    pub orders: &'a [Orders],
}

/// What one block did to the reservations.
#[derive(Clone, Debug, Default)]
pub struct ReservationChanges {
    /// Each account that changed, as it now is.
    pub accounts: Vec<Arc<AccountReservations>>,
    /// The runs that were granted a reservation or adopted one, with its account.
    pub kept: Vec<(Run, Key)>,
}

impl Reservations {
    /// How many there are. Some may be past their time, for a few blocks after very many expired together.
    pub fn len(&self) -> usize {
        self.by_keeper.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// It depends only on what stands now, and is zero while nothing does.
    pub fn digest(&self) -> Hash {
        Hash(self.digest)
    }

    /// The account whose id starts with `key`. Of two such, only the first to ask is granted any.
    pub fn of(&self, key: &Key) -> Option<AccountReservations> {
        (self.by_time.len() > 0).then(|| self.accounts.of(key))?
    }

    pub fn get(&self, account: &AccountId, nonce: u64) -> Option<&Reservation> {
        let (holder, found) = self.accounts.get(&key_of(account), nonce)?;
        (holder == *account).then_some(found)
    }

    /// Whether this intent's job must still be kept.
    pub fn names(&self, account: &AccountId, nonce: u64, intent: &IntentId) -> bool {
        (self.get(account, nonce)).is_some_and(|it| it.intent == *intent)
    }

    /// Whether the next block rejects a transaction that builds on its account's state, with a proof that
    /// refers to block `reference`. A reservation on another state has lost its parent in that block.
    #[inline]
    pub fn holds_back(&self, intent: &Intent, reference: u64) -> bool {
        !self.is_empty()
            && (self.get(&intent.account(), intent.nonce())).is_some_and(|it| {
                it.until >= self.clock
                    && it.old == Reserve::half(&intent.old_commitment())
                    && !it.admits(intent, reference)
            })
    }

    /// In an order that every replica shares.
    pub fn accounts(&self) -> impl Iterator<Item = AccountReservations> {
        (self.by_time.iter_from(Default::default())).filter_map(|(_, key)| self.of(key))
    }

    /// The runs that keep any, rising.
    pub fn keepers(&self) -> impl Iterator<Item = Run> {
        let first_from = |run| Some(self.by_keeper.iter_from((run, 0, [0; 16], 0)).next()?.0);
        std::iter::successors(first_from(0), move |run| first_from(run.checked_add(1)?))
    }

    /// The account of each reservation that `run` keeps, oldest grant first.
    pub fn kept_by(&self, run: Run) -> impl Iterator<Item = Key> {
        let kept = self.by_keeper.iter_from((run, 0, [0; 16], 0));
        kept.take_while(move |it| it.0 == run).map(|it| it.2)
    }

    /// Those that later blocks granted.
    pub fn granted_after(&self, height: u64) -> impl Iterator<Item = (AccountId, &Reservation)> {
        let of_run = move |run| {
            let later = self.by_keeper.iter_from((run, height + 1, [0; 16], 0));
            later.take_while(move |it| it.0 == run)
        };
        let later = self.keepers().flat_map(of_run);
        later.filter_map(|(_, _, key, nonce)| self.accounts.get(key, *nonce))
    }

    /// What [`Self::accounts`] gave after a block with this `clock`.
    pub fn restored(clock: u64, accounts: impl IntoIterator<Item = AccountReservations>) -> Self {
        let mut all = Self {
            clock,
            ..Self::default()
        };
        (accounts.into_iter()).for_each(|it| all.replace(&nothing_of(it.account), &it));
        all
    }

    /// Ends the reservations that the block has overtaken, and then obeys its orders.
    pub fn follow<'a>(
        &mut self,
        block: JudgedBlock<
            'a,
            impl Iterator<Item = &'a Intent>,
            impl Fn(&AccountId) -> (u64, Hash),
        >,
    ) -> ReservationChanges {
        self.clock = block.clock;
        let mut step = Step {
            all: self,
            height: block.height,
            register: block.register,
            changed: BTreeMap::new(),
            kept: Vec::new(),
            adopted: 0,
        };
        if step.all.by_time.len() > 0 {
            block.accepted.for_each(|intent| step.pass(intent));
            step.expire();
        }
        let counts = |it: &&Orders| {
            block.register.allows_reservations()
                && block.register.admits(&it.gateway.key)
                && it.run != 0
        };
        for signed in block.orders.iter().filter(counts) {
            for order in &*signed.orders {
                step.obey(signed.run, order, &block.state_of);
            }
        }
        ReservationChanges {
            accounts: step.changed.into_values().collect(),
            kept: step.kept,
        }
    }

    /// The one place that writes, so the indexes and the digest cannot stray.
    fn replace(&mut self, old: &AccountReservations, new: &AccountReservations) {
        let (account, key) = (new.account, key_of(&new.account));
        for it in old.chain.iter().filter(|it| !new.chain.contains(it)) {
            (self.by_keeper).remove(&(it.keeper, it.granted_at, key, it.nonce));
            self.toggle(Namespace::Reservations.hash(&(account, it)));
        }
        for it in new.chain.iter().filter(|it| !old.chain.contains(it)) {
            (self.by_keeper).insert((it.keeper, it.granted_at, key, it.nonce));
            self.toggle(Namespace::Reservations.hash(&(account, it)));
        }
        for until in [old.contested_until, new.contested_until] {
            if until != 0 {
                self.toggle(Namespace::Reservations.hash(&(account, until)));
            }
        }
        let (was_due, is_due) = (first_time(old), first_time(new));
        if was_due != is_due {
            was_due.inspect(|time| self.by_time.remove(&(*time, key)));
            is_due.inspect(|time| self.by_time.insert((*time, key)));
        }
        self.accounts.put(&key, new);
    }

    fn toggle(&mut self, hash: Hash) {
        (self.digest.iter_mut().zip(hash.0)).for_each(|(sum, byte)| *sum ^= byte);
    }
}

/// One block's changes, under way.
struct Step<'a> {
    all: &'a mut Reservations,
    height: u64,
    register: &'a Register,
    changed: BTreeMap<AccountId, Arc<AccountReservations>>,
    kept: Vec<(Run, Key)>,
    adopted: usize,
}

impl Step<'_> {
    /// Has `change` work on what has not expired.
    fn edit(&mut self, account: AccountId, change: impl FnOnce(&mut AccountReservations)) {
        let clock = self.all.clock;
        self.write(account, |held| {
            let alive = held.chain.iter().take_while(|it| it.until >= clock).count();
            held.chain.truncate(alive);
            if held.contested_until < clock {
                held.contested_until = 0;
            }
            change(held);
        });
    }

    fn write(&mut self, account: AccountId, change: impl FnOnce(&mut AccountReservations)) {
        let has_room = self.all.by_time.len() < MAX_RESERVATIONS;
        let old =
            (self.all.of(&key_of(&account))).or_else(|| has_room.then(|| nothing_of(account)));
        let Some(old) = old.filter(|it| it.account == account) else {
            return;
        };
        let mut new = old.clone();
        change(&mut new);
        if new != old {
            self.all.replace(&old, &new);
            self.changed.insert(account, new.into());
        }
    }

    /// `intent` has committed. If its own time ends in this block, that takes no child along.
    fn pass(&mut self, intent: &Intent) {
        let state = (intent.nonce() + 1, Reserve::half(&intent.new_commitment()));
        self.write(intent.account(), |held| {
            let next = held.chain.iter().position(|it| (it.nonce, it.old) == state);
            held.chain.drain(..next.unwrap_or(held.chain.len()));
        });
    }

    fn listed(&self, key: &Key) -> AccountReservations {
        self.all
            .of(key)
            .expect("the indexes list only what the table has")
    }

    fn expire(&mut self) {
        for _ in 0..MOST_PER_BLOCK {
            let first = self.all.by_time.iter_from(Default::default()).next();
            let Some(&(_, key)) = first.filter(|it| it.0 < self.all.clock) else {
                return;
            };
            self.edit(self.listed(&key).account, |_| {});
        }
    }

    fn obey(&mut self, run: Run, order: &Order, state_of: impl Fn(&AccountId) -> (u64, Hash)) {
        match *order {
            Order::Reserve(wanted) => self.reserve(run, &wanted, state_of(&wanted.account)),
            Order::Release {
                account,
                nonce,
                granted_at,
            } => self.edit(account, |held| {
                let is_it = |it: &Reservation| {
                    (it.nonce, it.granted_at, it.keeper) == (nonce, granted_at, run)
                };
                let place = held.chain.iter().position(is_it);
                held.chain.truncate(place.unwrap_or(usize::MAX));
            }),
            Order::Adopt { from, most } if from != run => self.adopt(run, from, most as usize),
            Order::Adopt { .. } => {}
            Order::Contest { account } => {
                let until = self.all.clock + CONTEST_MS;
                self.edit(account, |held| held.contested_until = until);
            }
        }
    }

    fn reserve(&mut self, keeper: Run, wanted: &Reserve, (nonce, commitment): (u64, Hash)) {
        let clock = self.all.clock;
        if clock > wanted.order_by.min(wanted.until)
            || wanted.checked_at < self.register.rulebook_since()
            || self.register.controls().frozen.contains(&wanted.account)
        {
            return;
        }
        let new = Reservation {
            nonce: wanted.nonce,
            intent: wanted.intent,
            old: wanted.old,
            new: wanted.new,
            until: wanted.until.min(clock + MAX_RESERVATION_MS),
            asked_at: wanted.asked_at,
            keys: wanted.keys,
            granted_at: self.height,
            keeper,
        };
        let (has_room, mut is_granted) = (self.all.len() < MAX_RESERVATIONS, false);
        self.edit(wanted.account, |held| {
            if held.contested_until != 0 {
                return;
            }
            let is_repeat =
                |it: &&mut Reservation| (it.nonce, it.intent) == (new.nonce, new.intent);
            if let Some(standing) = held.chain.iter_mut().find(is_repeat) {
                standing.until = standing.until.max(new.until);
                return;
            }
            let state = (nonce, Reserve::half(&commitment));
            let (nonce, commitment) = held.chain.last().map_or(state, |it| (it.nonce, it.new));
            is_granted = (nonce.checked_add(1), commitment) == (Some(new.nonce), new.old)
                && held.chain.len() < MAX_RESERVATIONS_OF_ACCOUNT
                && has_room;
            held.chain.extend(is_granted.then_some(new));
        });
        (self.kept).extend(is_granted.then(|| (keeper, key_of(&wanted.account))));
    }

    fn adopt(&mut self, run: Run, from: Run, most: usize) {
        let limit = (self.adopted + most).min(MOST_PER_BLOCK);
        while self.adopted < limit {
            let Some(key) = self.all.kept_by(from).next() else {
                return;
            };
            let held = self.listed(&key);
            self.adopted += held.chain.iter().filter(|it| it.keeper == from).count();
            self.kept.push((run, key));
            self.edit(held.account, |held| {
                let orphans = held.chain.iter_mut().filter(|it| it.keeper == from);
                orphans.for_each(|it| it.keeper = run);
            });
        }
    }
}

fn key_of(account: &AccountId) -> Key {
    *account.0.first_chunk().expect("16 is below 32")
}

fn nothing_of(account: AccountId) -> AccountReservations {
    AccountReservations {
        account,
        chain: Vec::new(),
        contested_until: 0,
    }
}

/// When something of the account's next ends, unless it has nothing.
fn first_time(held: &AccountReservations) -> Option<u64> {
    let contest = Some(held.contested_until).filter(|it| *it != 0);
    held.chain.iter().map(|it| it.until).chain(contest).min()
}
