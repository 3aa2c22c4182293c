//! The wallet's payment logic, with no I/O: time and randomness are passed in.
//!
//! After any input, call [`Wallet::poll_output`] until it gives `None`, and again at
//! [`Wallet::wake_at`]. Nothing is built before that poll, so orders given together travel together.
//!
//! Two rules keep an order from committing twice, or after it was reported failed:
//! - All attempts on one account state take the same nonce, so at most one commits. The wallet
//!   moves to a later state only by reading the record that made it, which ends the orders in it.
//! - An order fails only on a checked account proof that shows no unread transaction, at a height
//!   that none of its attempts can outlive. A server's "never" only sends the wallet to look.

mod account;
mod attempt;
mod calls;
mod mailbox;
mod notes;
mod orders;
mod plan;
mod types;
mod work;

use std::sync::Arc;

use bytes::Bytes;
use rand::CryptoRng;
use tally_api::{Refusal, Response};
use tally_kernel::{AccountState, Address};
use tally_protocol::{AccountId, CheckedHeader, Genesis, Hash, HeaderChecker, IntentId};

pub use self::types::*;
use self::{
    calls::Lane,
    notes::{Notes, Standing},
    orders::Pending,
    work::{Step, Work},
};
use crate::{Key, Keys, MAX_ORDERS, Order, OrderError, Seed, Time};

/// One device's view of one account. It holds no history: see [`Wallet::order`].
#[derive(Clone)]
pub struct Wallet {
    core: Core,
    /// Absent while there is nothing to do, which keeps an idle wallet small.
    work: Option<Box<Work>>,
}

#[derive(Clone)]
struct Core {
    keys: Keys,
    progress: Progress,
    notes: Notes,
    /// The newest header, and about when it was the chain's tip.
    tip: Option<(CheckedHeader, Time)>,
    proving: Proving,
    next_call: CallId,
}

impl Wallet {
    /// A wallet that knows nothing of its account yet, and reads it before it acts.
    pub fn new(keys: Keys) -> Self {
        let core = Core {
            keys,
            progress: Progress::default(),
            notes: Notes::default(),
            tip: None,
            proving: Proving::Pool,
            next_call: 1,
        };
        Self { core, work: None }
    }

    /// A wallet whose account is listed in genesis.
    pub fn funded(keys: Keys, genesis: &Genesis) -> Self {
        let state = AccountState::funded(keys.first_owner(), genesis.funding().opening_balance);
        let mut wallet = Self::new(keys);
        wallet.core.progress.state = Some(state);
        wallet
    }

    pub fn load(saved: Saved) -> Self {
        let mut wallet = Self::new(saved.keys);
        let open_until = saved.progress.open_until;
        wallet.core.progress = saved.progress;
        wallet.core.notes.consumed_ahead = saved.consumed_ahead.into_iter().collect();
        for held in saved.notes {
            wallet.core.notes.insert(held, false);
        }
        let work = wallet.work.insert(Box::default());
        // An attempt from before the restart may have committed since.
        work.stale = open_until > 0;
        for order in saved.orders {
            work.orders.push(Pending {
                order,
                since: wallet.core.next_call,
                open_until,
            });
        }
        wallet
    }

    /// What a store would hold after every `Save` so far, if `poll_output` has nothing left.
    pub fn saved(&self) -> Saved {
        let Core {
            keys,
            progress,
            notes,
            ..
        } = &self.core;
        Saved {
            keys: keys.clone(),
            progress: progress.clone(),
            orders: self.work.as_ref().map_or(Vec::new(), |it| it.orders.all()),
            notes: self.notes().cloned().collect(),
            consumed_ahead: notes.consumed_ahead.iter().copied().collect(),
        }
    }

    pub fn account(&self) -> AccountId {
        self.core.keys.account()
    }

    pub fn address(&self) -> Address {
        self.core.keys.address_of(self.core.progress.generation)
    }

    pub fn progress(&self) -> &Progress {
        &self.core.progress
    }

    /// As of the last transaction that the wallet has read, without unclaimed notes.
    pub fn balance(&self) -> u64 {
        self.core.progress.state.map_or(0, |state| state.balance)
    }

    /// The notes that it has found or sent, and could still claim or reclaim.
    pub fn notes(&self) -> impl Iterator<Item = &Arc<HeldNote>> {
        self.core.notes.iter().map(|entry| &entry.held)
    }

    pub fn pending(&self, key: &Key) -> Option<&Order> {
        self.work.as_ref()?.orders.get(key)
    }

    /// Whether a reply to `call` would still be of use.
    pub fn awaits(&self, call: CallId) -> bool {
        self.work.as_ref().is_some_and(|work| work.calls.has(call))
    }

    /// Whether an order, a claim or a sync is unfinished. Watching does not count.
    pub fn is_busy(&self) -> bool {
        let busy = |work: &Work| work.is_busy() || self.core.is_busy();
        self.work.as_deref().is_some_and(busy)
    }

    /// Whether a claim or a reclaim is unfinished.
    pub fn is_claiming(&self) -> bool {
        let claiming = |work: &Work| work.mailbox.is_busy() || self.core.is_busy();
        self.work.as_deref().is_some_and(claiming)
    }

    pub fn set_proving(&mut self, proving: Proving) {
        self.core.proving = proving;
    }

    /// Takes an order, which ends in one `Committed` or `Failed` event. Repeating an unfinished
    /// order changes nothing.
    ///
    /// The caller must not give a key that has ended, whether in such an event or in a `Settled`
    /// one from another device: remembering those is the store's job. A key that was paid in a
    /// transaction which this wallet has not read yet is safe, and ends with that receipt.
    pub fn order(&mut self, genesis: &Genesis, order: Order) -> Result<(), OrderError> {
        order.action.check(genesis, &self.account())?;
        let work = self.work.get_or_insert_default();
        match work.orders.get(&order.key) {
            Some(known) if known.action == order.action => return Ok(()),
            Some(_) => return Err(OrderError::KeyReused(order.key)),
            None if work.orders.len() >= MAX_ORDERS => return Err(OrderError::TooManyOrders),
            None => {}
        }
        let saved = Output::Save(Change::Ordered(order.clone()));
        work.outputs.push_back(saved);
        work.orders.push(Pending {
            order,
            since: self.core.next_call,
            open_until: 0,
        });
        Ok(())
    }

    /// Lets the `sync` or the `Rotate` order that follows use later generations' keys. They are
    /// forgotten when it ends.
    pub fn lend_seed(&mut self, seed: &Seed) -> Result<(), OrderError> {
        let keys = self.core.keys.with_all_generations(seed);
        self.core.keys = keys.ok_or(OrderError::WrongPhrase)?;
        self.work.get_or_insert_default();
        Ok(())
    }

    /// Reads the account, the mailbox and the fate of reclaimable notes, then gives `Synced`.
    pub fn sync(&mut self) {
        let work = self.work.get_or_insert_default();
        work.syncing = true;
        work.mark_stale();
        work.mailbox.read_after = self.core.next_call;
    }

    /// Reads the mailbox to its end and claims every note.
    pub fn claim(&mut self) {
        let work = self.work.get_or_insert_default();
        work.mailbox.claiming = true;
        work.mailbox.read_after = self.core.next_call;
        self.core.make_incoming_due();
    }

    /// Claims one note, and waits for it if the mailbox does not hold it yet. The caller must not
    /// name a note that has been consumed or lost.
    pub fn claim_note(&mut self, commitment: Hash) {
        let work = self.work.get_or_insert_default();
        if !self.core.make_due(&commitment) {
            work.mailbox.expected.insert(commitment);
        }
    }

    /// Claims a note whose opening came some other way than through the mailbox. The caller must
    /// not give one that has been consumed or lost.
    pub fn claim_opened(&mut self, held: HeldNote) {
        let held = Arc::new(held);
        self.core.notes.insert(held.clone(), true);
        let saved = Output::Save(Change::Note(held));
        self.work.get_or_insert_default().outputs.push_back(saved);
    }

    /// While this is on, the wallet claims each note as it arrives.
    pub fn set_watching(&mut self, on: bool) {
        self.work.get_or_insert_default().mailbox.watching = on;
        if on {
            self.core.make_incoming_due();
        }
    }

    /// Takes back a note that this account sent, as soon as its height allows. It ends in
    /// `NoteConsumed` or `NoteLost`.
    pub fn reclaim(&mut self, commitment: Hash) -> Result<(), OrderError> {
        let work = self.work.get_or_insert_default();
        if !self.core.make_due(&commitment) {
            if self.core.progress.unlocated.is_empty() {
                return Err(OrderError::NotReclaimable);
            }
            work.account.reclaim_when_located.insert(commitment);
        }
        Ok(())
    }

    /// Takes back every sent note whose height the wallet has seen.
    pub fn reclaim_all(&mut self) {
        self.work.get_or_insert_default();
        let (account, height) = (self.account(), self.core.progress.seen_height);
        for entry in self.core.notes.iter_mut() {
            entry.due |= !entry.is_incoming(&account)
                && entry.standing(&account, height) == Standing::Contested;
        }
    }

    /// A reply that is late, repeated or unasked for does no harm.
    pub fn handle_reply(
        &mut self,
        now: Time,
        headers: &HeaderChecker,
        call: CallId,
        reply: Result<Response, Refusal>,
    ) {
        if let Some(mut step) = self.step(now, headers) {
            step.reply(call, reply);
        }
    }

    /// The connection broke, before or after the server got the call.
    pub fn handle_lost(&mut self, now: Time, call: CallId) {
        if let Some(work) = &mut self.work
            && let Some(question) = work.calls.take(call)
        {
            work.calls.retry(now, question, Time::ZERO);
        }
    }

    /// The device has proved a transaction, or with `None` could not.
    pub fn handle_proof(&mut self, now: Time, id: IntentId, proof: Option<Bytes>) {
        if let Some(work) = &mut self.work {
            work.attempts.proved(now, id, proof);
        }
    }

    pub fn poll_output(
        &mut self,
        now: Time,
        headers: &HeaderChecker,
        rng: &mut impl CryptoRng,
    ) -> Option<Output> {
        let mut step = self.step(now, headers)?;
        if step.work.outputs.is_empty() {
            step.advance(rng);
        }
        let output = step.work.outputs.pop_front();
        if output.is_none() && step.work.is_idle() && !step.core.is_busy() {
            self.work = None;
            self.core.notes.shrink();
            self.core.progress.unlocated.shrink_to_fit();
        }
        output
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self) -> Option<Time> {
        let work = self.work.as_ref().filter(|work| !work.locked_out)?;
        let give_up = work.orders.next_give_up().map(|(time, _)| time);
        let times = [work.alarm, work.calls.next_due(), give_up];
        times.into_iter().flatten().min()
    }

    fn step<'a>(&'a mut self, now: Time, headers: &'a HeaderChecker) -> Option<Step<'a>> {
        Some(Step {
            work: self.work.as_mut()?,
            core: &mut self.core,
            headers,
            now,
        })
    }
}

impl Core {
    fn is_busy(&self) -> bool {
        !self.progress.unlocated.is_empty() || self.notes.iter().any(|entry| entry.due)
    }

    fn make_incoming_due(&mut self) {
        let account = self.keys.account();
        for entry in self.notes.iter_mut() {
            entry.due |= entry.is_incoming(&account);
        }
    }

    /// Whether the wallet holds such a note.
    fn make_due(&mut self, commitment: &Hash) -> bool {
        let mut found = false;
        for entry in self.notes.iter_mut() {
            if entry.held.commitment == *commitment {
                (entry.due, found) = (true, true);
            }
        }
        found
    }
}

impl Work {
    /// Nothing is built until an account proof that is asked for after now has been read.
    fn mark_stale(&mut self) {
        self.stale = true;
        if self.account.is_resting() {
            self.calls.cancel(Lane::Account);
        }
    }
}
