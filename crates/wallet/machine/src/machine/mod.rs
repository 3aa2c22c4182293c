//! The wallet's payment logic, with no I/O: time and randomness are passed in.
//!
//! After any input, call [`Wallet::poll_output`] until it gives `None`, and again at
//! [`Wallet::wake_at`]. Nothing is built before that poll, so orders given together travel together.
//!
//! Four rules keep an order from committing twice, or after it was reported failed:
//! - Along any branch of attempts a key appears at most once. The wallet builds only on its own
//!   attempts, or on a state whose records it has all read, which ends the orders in them.
//! - An order fails only on a checked account proof that shows no unread transaction, when no
//!   branch that holds it can commit. A server's "never" only sends the wallet to look.
//! - Another device may hold the same key, so a transaction voids it before the order fails. A void
//!   ends only the tries that came before it, so each cancel makes its own.
//! - An order is withdrawn once the history that it was checked against has changed: see
//!   [`Precondition`].
//!
//! `docs/wallet-rules.md` has them all, and `tests/rules` searches a model of them.

mod account;
mod attempt;
mod build;
mod calls;
mod cancels;
mod cap_room;
mod chain;
mod claims;
mod clock;
mod currency;
mod dates;
mod deferral;
mod device;
mod expiry;
mod frozen;
mod governing;
mod holds;
mod issuing;
mod lists;
mod losses;
mod lost_addresses;
mod mailbox;
mod notes;
mod orders;
mod overtaken;
mod passing;
mod paths;
mod plan;
mod precondition;
mod read_ahead;
mod roles;
mod rulebook;
mod saved;
mod settle;
mod shutouts;
mod stops;
mod sweeps;
mod tries;
mod turns;
mod types;
mod verdicts;
mod work;

use std::{num::NonZeroU32, sync::Arc};

use bytes::Bytes;
use rand::CryptoRng;
use tally_api::{NotesPage, Refusal, Response};
use tally_kernel::{AccountState, Address};
use tally_protocol::{AccountId, CheckedHeader, Genesis, Hash, HeaderChecker, IntentId, Keyring};

use self::{
    calls::Topic,
    chain::EARLIER_RUN,
    notes::Notes,
    orders::{Pending, Stage, Voiding},
    precondition::Watched,
    work::{Step, Work},
};
pub use self::{
    cancels::SentCancel,
    governing::Evidence,
    lists::List,
    precondition::{CheckedHistory, Precondition},
    saved::*,
    tries::{TryId, TryStart},
    types::*,
    work::is_unsound,
};
use crate::{Failure, Key, Keys, MAX_ORDERS, Order, OrderError, Seed, Succession, Time};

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
    /// Most accounts never rotate or take a policy.
    succession: Option<Box<Succession>>,
    notes: Notes,
    watched: Option<Box<Watched>>,
    /// The newest header since the wallet was loaded, and when it last came.
    tip: Option<CheckedHeader>,
    /// Half the size of a `Time`.
    tip_at_ns: u64,
    /// How far that header set the reckoning of the chain clock back. It may be so old.
    tip_set_back_ms: u64,
    /// How long the device takes over a proof, if it can make one.
    proof_ms: Option<NonZeroU32>,
    always_proves: bool,
    is_alone: bool,
    next_call: CallId,
}

impl Wallet {
    /// A wallet that knows nothing of its account yet, and reads it before it acts.
    pub fn new(keys: Keys) -> Self {
        let core = Core {
            keys,
            progress: Progress::default(),
            succession: None,
            notes: Notes::default(),
            watched: None,
            tip: None,
            tip_at_ns: 0,
            tip_set_back_ms: 0,
            proof_ms: None,
            always_proves: false,
            is_alone: false,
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

    pub fn load(genesis: &Genesis, mut saved: Saved) -> Self {
        let mut wallet = Self::new(saved.keys);
        let (account, core) = (wallet.account(), &mut wallet.core);
        core.progress = saved.progress;
        if !saved.cancels.is_empty() {
            core.watched.get_or_insert_default().cancels.sent = saved.cancels;
        }
        if let Some(rules) = &core.progress.rules {
            let set_ms = saved.succession.policy_set_ms();
            saved.succession.shutouts.catch_up(&rules.policy, set_ms);
        }
        core.set_succession(saved.succession);
        for position in saved.consumed_ahead {
            core.notes.consume_ahead(position);
        }
        for held in saved.notes {
            core.notes.insert(genesis, account, held, false);
        }
        let work = wallet.work.insert(Box::default());
        (saved.undated.into_iter()).for_each(|it| work.undated.add(it));
        work.chain.last_exposed = EARLIER_RUN;
        work.chain.earlier_run = core.progress.exposure;
        if core.progress.rereading {
            work.read_everything(core);
        } else if !saved.orders.is_empty() {
            // An attempt from before the restart may have committed since.
            work.mark_stale(core);
        }
        // An earlier release took such keys, which can be neither recognised as paid nor voided.
        for open in saved
            .orders
            .iter_mut()
            .filter(|it| it.order.key.is_made_up())
        {
            open.limit = Limit::Withdrawn;
        }
        let broken_lists = lists::broken(&saved.orders);
        for OpenOrder { order, limit, list } in saved.orders {
            let is_withdrawn =
                core.progress.rereading || list.is_some_and(|it| broken_lists.contains(&it));
            let limit = match is_withdrawn && !limit.ends_in_a_void() {
                true => Limit::Withdrawn,
                false => limit,
            };
            let (stage, latest_ms) = match limit {
                Limit::Unmeasured => (Stage::Dormant, u64::MAX),
                Limit::Deadline(deadline_ms) => (Stage::Waiting, deadline_ms),
                Limit::Cancelled => (Stage::Doomed(Failure::Cancelled), 0),
                Limit::Voided => (Stage::Doomed(Failure::Voided), 0),
                Limit::Withdrawn => (Stage::Doomed(Failure::Withdrawn), 0),
            };
            let voiding = match limit {
                Limit::Withdrawn => Voiding::Needless,
                _ => Voiding::Owed,
            };
            work.orders.push(Pending {
                limit,
                list,
                precondition: Precondition::RESUMED,
                latest_ms,
                stage,
                exposure: core.progress.exposure,
                sent_in: EARLIER_RUN,
                awaits_own_void: limit.ends_in_a_void(),
                ..Pending::new(order, core.next_call, voiding)
            });
        }
        wallet
    }

    /// What a store would hold after every `Save` so far, if `poll_output` has nothing left.
    pub fn saved(&self) -> Saved {
        let orders = self.work.iter().flat_map(|work| work.orders.open());
        Saved {
            keys: self.core.keys.clone(),
            progress: self.core.progress.clone(),
            succession: self.core.succession().clone(),
            orders: orders.collect(),
            cancels: self
                .core
                .watched
                .iter()
                .flat_map(|it| it.cancels.sent.clone())
                .collect(),
            notes: self.notes().cloned().collect(),
            consumed_ahead: self.core.notes.consumed_ahead().collect(),
            undated: self.work.iter().flat_map(|it| it.undated.all()).collect(),
        }
    }

    /// As if an earlier run had seen the chain clock at `chain_ms` when the device's was at `at`.
    pub fn remember_clock(&mut self, at: Time, chain_ms: u64) {
        self.core.progress.clock_offset_ms = Some(clock::offset(chain_ms, at));
    }

    /// So much of the time that the device's clock has counted may not have passed.
    pub fn doubt_clock(&mut self, by: Time) {
        self.core.progress.doubt_clock(by);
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

    /// The newest header that it has checked since it was loaded.
    pub fn tip(&self) -> Option<&CheckedHeader> {
        self.core.tip.as_ref()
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
        let pending = self.work.as_ref()?.orders.get(key);
        pending.filter(|it| !it.is_bare).map(|it| &it.order)
    }

    /// The orders that have no outcome yet, oldest first.
    pub fn unfinished(&self) -> impl Iterator<Item = &Order> {
        let orders = self.work.iter().flat_map(|work| work.orders.all());
        orders.map(|it| &it.order)
    }

    /// Whether a reply to `call` would still be of use.
    pub fn awaits(&self, call: CallId) -> bool {
        self.work
            .as_ref()
            .is_some_and(|work| work.calls.get(call).is_some())
    }

    /// The attempt that `call` submits or waits for.
    pub fn attempt_of(&self, call: CallId) -> Option<IntentId> {
        let work = self.work.as_ref()?;
        match work.calls.get(call)?.topic {
            Topic::Attempt(serial) => Some(work.chain.get(serial)?.id()),
            _ => None,
        }
    }

    /// Whether an order, a claim or a sync is unfinished. Watching and listening do not count.
    pub fn is_busy(&self) -> bool {
        let busy = |work: &Work| work.is_busy() || self.core.is_busy();
        self.work.as_deref().is_some_and(busy)
    }

    pub fn set_proving(&mut self, proving: Proving) {
        let millis = |time| NonZeroU32::new(calls::millis(time).max(1));
        (self.core.proof_ms, self.core.always_proves) = match proving {
            Proving::Pool => (None, false),
            Proving::Either(time) => (millis(time), false),
            Proving::Device(time) => (millis(time), true),
        };
    }

    /// Takes an order, which ends in one `Committed` or `Failed` event. Repeating an unfinished
    /// order wakes one that was loaded with [`Limit::Unmeasured`], and undoes
    /// [`keep_local`](Self::keep_local). An order under a key that is being voided fails with it.
    ///
    /// The caller must not give a key that is paid, whether such an event said so or a `Settled`
    /// one, nor a failed or voided one unless its user asks for a new try: remembering those is the
    /// store's job. A key that has ended in a transaction which is yet to be read is safe.
    pub fn order(&mut self, keyring: &Keyring, order: Order) -> Result<(), OrderError> {
        self.order_if(keyring, order, Precondition::default())
    }

    /// Like [`order`](Self::order), for one that the caller has checked against all that the wallet
    /// has read. It ends as [`Failure::Withdrawn`] if it must be checked again.
    pub fn order_if(
        &mut self,
        keyring: &Keyring,
        order: Order,
        precondition: Precondition,
    ) -> Result<(), OrderError> {
        order.action.check(keyring, &self.account())?;
        if order.action == crate::Action::Govern(crate::Governance::Veto) {
            // An attempt that the pool has accepted would not hear of a freeze.
            self.work.get_or_insert_default().mark_stale(&self.core);
        }
        let (orders, key) = (
            &mut self.work.get_or_insert_default().orders,
            order.key.clone(),
        );
        let voiding = self.core.voiding();
        orders.update(&key, |known| {
            known.precondition = known.precondition.and(precondition);
            if known.voiding == Voiding::Needless && !known.was_stopped() {
                known.voiding = voiding;
            }
        });
        match orders.get(&key) {
            Some(known) if known.is_bare => {
                orders.update(&key, |it| (it.order, it.is_bare) = (order, false));
            }
            Some(known) if known.order.action != order.action => {
                return Err(OrderError::KeyReused(key));
            }
            Some(known) if known.stage != Stage::Dormant => return Ok(()),
            Some(known) => {
                let members = known.list.map(|list| orders.members(list));
                for key in members.unwrap_or_else(|| vec![key.clone()]) {
                    orders.wake(key, order.give_up_at);
                }
            }
            None if key.is_made_up() => return Err(OrderError::ReservedKey),
            None if orders.len() >= MAX_ORDERS => return Err(OrderError::TooManyOrders),
            None => orders.push(Pending {
                precondition,
                ..Pending::new(order, self.core.next_call, voiding)
            }),
        }
        orders.unsaved.push(key.clone());
        orders.unmeasured.push(key);
        Ok(())
    }

    /// Lets the `sync` or the `Rotate` order that follows use later generations' keys. They are
    /// forgotten when it ends.
    pub fn lend_seed(&mut self, seed: &Seed) -> Result<(), OrderError> {
        if !self.core.keys.lend(seed) {
            return Err(OrderError::WrongPhrase);
        }
        self.work
            .get_or_insert_default()
            .mailbox
            .searches
            .start_again();
        Ok(())
    }

    /// Checks that the chain still holds what the wallet has seen, reads the account, the mailbox
    /// and the fate of reclaimable notes, and then gives `Synced`.
    pub fn sync(&mut self) {
        let (work, progress) = (self.work.get_or_insert_default(), &self.core.progress);
        work.syncing = true;
        work.checks.add(progress.seen);
        work.checks.add(progress.notes_block);
        work.read_everything(&self.core);
    }

    /// Reads the mailbox to its end and claims every note.
    pub fn claim(&mut self) {
        let work = self.work.get_or_insert_default();
        work.checks.add(self.core.progress.notes_block);
        work.mailbox.claiming = true;
        work.account.governing.over_cap = None;
        work.mailbox.read_after = self.core.next_call;
        self.core.notes.make_due(|entry| entry.incoming);
    }

    /// Claims one note, and waits for it if the mailbox does not hold it yet. The caller must not
    /// name a note that has been consumed or lost.
    pub fn claim_note(&mut self, commitment: Hash) {
        let work = self.work.get_or_insert_default();
        if !self.core.notes.make_one_due(&commitment) {
            // It is most likely there, and a plain read needs no lasting connection.
            if !work.mailbox.is_subscribed() {
                work.mailbox.read_after = self.core.next_call;
                work.checks.was_interrupted = true;
            }
            work.mailbox.expected.insert(commitment);
        }
    }

    /// Claims a note whose opening came some other way than through the mailbox. It is saved only with
    /// its claim. The caller must not give one that has been consumed or lost.
    pub fn claim_opened(&mut self, genesis: &Genesis, held: HeldNote) {
        let (account, position) = (self.account(), held.position);
        let is_new = self.core.notes.get(position).is_none();
        self.core
            .notes
            .insert(genesis, account, Arc::new(held), true);
        self.core
            .notes
            .update(position, |it| it.is_from_receipt |= is_new);
        self.work.get_or_insert_default();
    }

    /// Takes up a note again that it had given up, and that the ledger proves unspent.
    pub fn reopen(&mut self, genesis: &Genesis, held: HeldNote) {
        let (held, account) = (Arc::new(held), self.account());
        let work = self.work.get_or_insert_default();
        let is_due = work.mailbox.watching && held.note.recipient == account;
        self.core
            .notes
            .insert(genesis, account, held.clone(), is_due);
        work.saves.push_back(Change::Note(held));
    }

    /// Takes the notes that a gateway left out from `page`, which lists again what the wallet has
    /// read, and says whether there was one. The caller says which positions the wallet has never
    /// held a note for, and which the account has `consumed`.
    pub fn take_missed(
        &mut self,
        now: Time,
        headers: &HeaderChecker,
        page: NotesPage,
        is_new: impl Fn(u64) -> bool,
        consumed: &[u64],
    ) -> Result<bool, Refusal> {
        self.work.get_or_insert_default();
        let mut step = self.step(now, headers).expect("it has work");
        step.take_missed(page, is_new, consumed)
    }

    /// While this is on, the wallet is told of each note as it arrives, and claims it.
    pub fn set_watching(&mut self, on: bool) {
        self.subscription(on).watching = on;
        if on {
            self.core.notes.make_due(|entry| entry.incoming);
        }
    }

    /// While this is on, the wallet is told of each note as it arrives.
    pub fn set_listening(&mut self, on: bool) {
        self.subscription(on).listening = on;
    }

    fn subscription(&mut self, on: bool) -> &mut mailbox::Mailbox {
        let work = self.work.get_or_insert_default();
        if on && !work.mailbox.is_subscribed() {
            work.checks.add(self.core.progress.notes_block);
        }
        &mut work.mailbox
    }

    /// Takes back a note that this account sent, as soon as its reclaim moment allows. It ends in
    /// `NoteConsumed` or `NoteLost`.
    pub fn reclaim(&mut self, commitment: Hash) -> Result<(), OrderError> {
        self.check_may_pay()?;
        let work = self.work.get_or_insert_default();
        if !self.core.notes.make_one_due(&commitment) {
            if self.core.progress.unlocated.is_empty() {
                return Err(OrderError::NotReclaimable);
            }
            work.account.reclaim_when_located.insert(commitment);
        }
        Ok(())
    }

    /// Takes back every sent note whose reclaim moment the wallet has seen pass.
    pub fn reclaim_all(&mut self) {
        self.work.get_or_insert_default();
        let seen_ms = self.core.progress.seen_clock_ms;
        self.core
            .notes
            .make_due(|it| !it.incoming && it.reclaim_ms <= seen_ms);
    }

    /// A reply that is late, repeated or unasked for does no harm. Returns false for a refusal, for
    /// an answer that fails its checks, and for one that such a failure made it ask for again.
    pub fn handle_reply(
        &mut self,
        now: Time,
        headers: &HeaderChecker,
        call: CallId,
        reply: Result<Response, Refusal>,
    ) -> bool {
        match self.step(now, headers) {
            Some(mut step) => step.reply(call, reply),
            None => reply.is_ok(),
        }
    }

    /// The connection broke, before or after the server got the call.
    pub fn handle_lost(&mut self, now: Time, call: CallId) {
        if let Some(work) = &mut self.work
            && let Some(question) = work.calls.take(call)
        {
            work.retry(&self.core, now, question, Time::ZERO);
        }
    }

    /// The device woke or changed network, so calls that have failed may work now.
    pub fn handle_wake(&mut self) {
        if let Some(work) = &mut self.work {
            work.calls.retry_now();
        }
    }

    /// The device has proved the job whose intent is `id`, or with `None` could not.
    pub fn handle_proof(&mut self, id: IntentId, proof: Option<Bytes>) {
        if let Some(work) = &mut self.work {
            work.chain.proved(id, proof);
        }
    }

    pub fn poll_output(
        &mut self,
        now: Time,
        headers: &HeaderChecker,
        rng: &mut impl CryptoRng,
    ) -> Option<Output> {
        let mut step = self.step(now, headers)?;
        let output = step.work.next_output(step.core).or_else(|| {
            step.advance(rng);
            step.work.next_output(step.core)
        });
        if output.is_none() && step.work.is_idle() && !step.core.is_busy() {
            self.work = None;
            self.core.notes.shrink();
        }
        output
    }

    /// Like [`poll_output`](Self::poll_output), but it starts nothing: it gives the saves of new
    /// orders and what replies have led to. Those can be written while the poll builds.
    pub fn poll_without_building(&mut self, now: Time, headers: &HeaderChecker) -> Option<Output> {
        let mut step = self.step(now, headers)?;
        if !step.work.locked_out {
            step.save_orders();
        }
        step.work.next_output(step.core)
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self) -> Option<Time> {
        let work = self.work.as_ref().filter(|work| !work.locked_out)?;
        let give_up = work.orders.next_give_up().map(|order| order.give_up_at);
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
        self.progress.rereading || !self.progress.unlocated.is_empty() || self.notes.has_due()
    }

    fn voiding(&self) -> Voiding {
        match self.is_alone {
            true => Voiding::Needless,
            false => Voiding::Owed,
        }
    }

    fn nonce(&self) -> u64 {
        self.progress.state.map_or(0, |state| state.nonce)
    }
}
