//! The reservations that this run keeps, whether it asked for them or adopted them.
//!
//! For each, the gateway has a promised job, or else a *debt*: it fetches the job from the replicas, or
//! releases a reservation whose job can never commit. Only blocks say what it keeps, so a job that ends here
//! for any other reason is simply fetched again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tally_api::pb::{FoundJobs, Grant, JobIds, StoredJob};
use tally_pool_link::Command;
use tally_protocol::{Intent, Order, Reservation, Reserve, Run};

use super::{
    Ending, JobId, Jobs,
    job::{Author, Job, Promise, SealedWitness, Source},
    pool_id,
    rules::{less_margin, time_for_pool},
};
use crate::{
    Caller, Client, Output,
    accounts::AccountKey,
    chain::ChainView,
    limits::{
        ACCEPT_AFTER, ADOPTED_AT_ONCE, ADOPTION_PERIOD, DEBT_REVIEW_PERIOD, FETCHED_AT_ONCE,
        JOB_BYTES,
    },
    outbox::Outbox,
    placed::{Placed, Slot},
    replicas::Replicas,
};

/// The client of jobs that no caller has brought.
pub(super) const ADOPTED: Client = Client::Connection(u64::MAX - 1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Debt {
    /// It is fetched from the next review on.
    Rests,
    Fetch,
    /// Of the grant at this height.
    Release(u64),
}

/// Some jobs, which one replica after another is asked for.
struct Fetch {
    serial: u64,
    slots: Vec<Slot>,
    /// Those that are still to be asked, last first.
    replicas: Vec<usize>,
    is_asking: bool,
    have_all_answered: bool,
}

#[derive(Default)]
pub(super) struct Keeping {
    run: Run,
    /// Each has its account watched.
    debts: BTreeMap<Slot, Debt>,
    /// So have these, of which it may keep a reservation and has no row yet.
    awaited: BTreeSet<AccountKey>,
    /// A promised job of each has left the table.
    pub left: Vec<AccountKey>,
    to_fetch: VecDeque<Slot>,
    fetch: Option<Fetch>,
    last_serial: u64,
    /// Moves the choice on from a replica that has failed.
    failures: usize,
    next_review: Option<Instant>,
    next_adoption: Option<Instant>,
}

impl Keeping {
    pub fn new(run: Run) -> Self {
        Self {
            run,
            ..Self::default()
        }
    }

    pub fn debts(&self) -> usize {
        self.debts.len() + self.awaited.len()
    }

    fn kept<'a>(&self, chain: &'a ChainView, slot: &Slot) -> Option<&'a Reservation> {
        (chain.accounts.reservation(slot)).filter(|it| it.keeper == self.run)
    }

    fn owe<C>(&mut self, out: &mut Outbox<C>, slot: Slot, debt: Debt) {
        if self.debts.insert(slot, debt).is_none() {
            out.watches.accounts.retain(out.now, slot.0);
        }
        self.to_fetch.extend((debt == Debt::Fetch).then_some(slot));
    }

    fn settle<C>(&mut self, out: &mut Outbox<C>, slot: &Slot) {
        if self.debts.remove(slot).is_some() {
            out.watches.accounts.release(out.now, slot.0);
        }
    }

    /// The ledger's history is new.
    pub fn forget<C>(&mut self, out: &mut Outbox<C>) {
        let fresh = Self {
            last_serial: self.last_serial,
            ..Self::new(self.run)
        };
        let Self { debts, awaited, .. } = std::mem::replace(self, fresh);
        for account in debts.into_keys().map(|it| it.0).chain(awaited) {
            out.watches.accounts.release(out.now, account);
        }
    }
}

impl<C: Caller> Jobs<C> {
    /// A replica says that this run may keep a reservation of the account.
    pub fn may_keep(&mut self, chain: &ChainView, out: &mut Outbox<C>, account: AccountKey) {
        if chain.accounts.get(&account).is_some() {
            self.reservations_came(chain, out, account);
        } else if self.keeping.awaited.insert(account) {
            out.watches.accounts.retain(out.now, account);
        }
    }

    /// The account has its first row, or its reservations have changed.
    pub fn reservations_came(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        account: AccountKey,
    ) {
        self.keep_all(chain, out, account, Debt::Fetch);
        if self.keeping.awaited.remove(&account) {
            out.watches.accounts.release(out.now, account);
        }
    }

    /// Marks the jobs of these nonces, and the children of the last.
    pub fn mark_reserved(&mut self, account: AccountKey, reservations: &[Reservation]) {
        let above = reservations.last().map(|it| it.nonce.wrapping_add(1));
        for nonce in reservations.iter().map(|it| it.nonce).chain(above) {
            self.marked.extend(self.table.rivals(&(account, nonce)));
        }
    }

    /// Call it once no job is between leaving the table and coming back.
    pub(super) fn keep_those_that_left(&mut self, chain: &ChainView, out: &mut Outbox<C>) {
        while let Some(account) = self.keeping.left.pop() {
            self.keep_all(chain, out, account, Debt::Rests);
        }
    }

    /// Gives each reservation that it keeps of the account a promised job, or else a `debt`.
    fn keep_all(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        account: AccountKey,
        debt: Debt,
    ) {
        let mut needed_by = u64::MAX;
        for it in chain.accounts.reservations(&account).iter().rev() {
            let (slot, promise) = ((account, it.nonce), Promise::kept(it.until, needed_by));
            needed_by = needed_by.min(it.until);
            let owed = self.keeping.debts.get(&slot).copied();
            if it.keeper != self.keeping.run || owed == Some(Debt::Release(it.granted_at)) {
                continue;
            }
            let copies = self.table.at(&slot).filter(|(_, job)| {
                job.intent.id() == it.intent && job.is_owners() && job.witness().is_some()
            });
            match (copies.max_by_key(|(_, job)| job.is_promised())).map(|(id, _)| id) {
                Some(id) => {
                    self.keeping.settle(out, &slot);
                    self.promise(chain, out, id, it, promise);
                }
                None if matches!(owed, Some(Debt::Rests | Debt::Fetch)) => {}
                None => self.keeping.owe(out, slot, debt),
            }
        }
    }

    fn promise(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        id: JobId,
        reservation: &Reservation,
        promise: Promise,
    ) {
        let (now, job) = (out.now, &mut self.table[id]);
        let was_promised = job.is_promised();
        if std::mem::replace(&mut job.promise, promise) == promise {
            return;
        }
        let ends = now + chain.time_until(now, reservation.until);
        job.patience_ends = job.patience_ends.max(ends);
        self.marked.push_back(id);
        // Its phone has sent it again, to the back of the queue, since its first gateway has gone.
        let place = place_of(chain, now, reservation);
        if place + ACCEPT_AFTER < job.queued_since {
            job.queued_since = place;
            if job.ready_at() > Some(now + ACCEPT_AFTER) {
                return self.start_again(out, id, None);
            }
        }
        if job.is_pooled() {
            self.tell_of_promise(chain, out, id);
        } else if !was_promised && job.order() == super::Order::Queued {
            self.to_send.push_promised(id, job.intent.bytes().len());
        }
    }

    /// A reserved child needs its ancestors' proofs in its own time.
    pub(super) fn tell_of_promise(&self, chain: &ChainView, out: &mut Outbox<C>, id: JobId) {
        let (job, margin) = (&self.table[id], self.margin.extra());
        let needed_in = job.needed_by().map(|it| chain.time_until(out.now, it));
        out.commands.push(Command::Promise {
            job: pool_id(id),
            time_left: time_for_pool(chain, out.now, job, margin),
            needed_in: needed_in.map(|it| less_margin(it, margin)),
        });
    }

    /// A job whose reservation has ended goes on as any other. So does one that another gateway has
    /// adopted, unless it would only cost a second proof.
    pub(super) fn check_still_kept(&mut self, chain: &ChainView, id: JobId) -> Result<(), Ending> {
        let job = &mut self.table[id];
        if !job.is_promised() || chain.accounts.get(&job.slot().0).is_none() {
            return Ok(());
        }
        match chain.accounts.reserves(&job.intent) {
            Some(it) if it.keeper == self.keeping.run => {}
            None if job.promise == Promise::Inherited => {}
            adopted => {
                job.promise = Promise::None;
                if adopted.is_some() && job.waiters.is_empty() && job.proof().is_none() {
                    return Err(Ending::Decided);
                }
            }
        }
        Ok(())
    }

    /// The job can never commit, so its nonce is not to wait for it.
    pub(super) fn release(&mut self, chain: &ChainView, out: &mut Outbox<C>, id: JobId) {
        let intent = &self.table[id].intent;
        if chain.accounts.reserves(intent).is_some() {
            self.release_slot(chain, out, intent.slot);
        }
    }

    fn release_slot(&mut self, chain: &ChainView, out: &mut Outbox<C>, slot: Slot) {
        if let Some(&Reservation { granted_at, .. }) = self.keeping.kept(chain, &slot)
            && let Some(account) = chain.accounts.reserved_id(&slot.0)
        {
            self.keeping.owe(out, slot, Debt::Release(granted_at));
            self.orders.push(Order::Release {
                account,
                nonce: slot.1,
                granted_at,
            });
        }
    }

    /// Drops the debts that blocks have ended, and tries the others again.
    pub(super) fn review_debts(&mut self, chain: &ChainView, out: &mut Outbox<C>) {
        if self.keeping.next_review > Some(out.now) {
            return;
        }
        self.keeping.next_review = Some(out.now + DEBT_REVIEW_PERIOD);
        for (slot, debt) in self.keeping.debts.clone() {
            match (self.keeping.kept(chain, &slot), debt) {
                _ if chain.accounts.get(&slot.0).is_none() => {}
                (None, _) => self.keeping.settle(out, &slot),
                (Some(it), Debt::Release(granted_at)) if it.granted_at == granted_at => {
                    self.release_slot(chain, out, slot);
                }
                (Some(it), _) if chain.time_until(out.now, it.until).is_zero() => {}
                (Some(_), Debt::Fetch) => {}
                (Some(_), _) => self.keeping.owe(out, slot, Debt::Fetch),
            }
        }
    }

    /// Takes its share of an orphan's reservations, once it has the jobs of the last that it took.
    pub fn adopt(&mut self, now: Instant, grant: &Grant) {
        let keeping = &mut self.keeping;
        let has_room = keeping.debts() < ADOPTED_AT_ONCE && self.table.bytes() < JOB_BYTES / 4 * 3;
        if has_room
            && ![0, keeping.run].contains(&grant.orphan)
            && keeping.next_adoption <= Some(now)
        {
            keeping.next_adoption = Some(now + ADOPTION_PERIOD);
            self.orders.push(Order::Adopt {
                from: grant.orphan,
                most: (ADOPTED_AT_ONCE as u32).div_ceil(grant.gateways.max(1)),
            });
        }
    }

    pub fn fetch(&mut self, chain: &ChainView, out: &mut Outbox<C>, replicas: &Replicas) {
        let keeping = &mut self.keeping;
        if keeping.fetch.is_none() && !keeping.to_fetch.is_empty() {
            let count = keeping.to_fetch.len().min(FETCHED_AT_ONCE);
            let members = self.keyring.replicas();
            let mut order = Vec::from_iter(members.iter().map(|it| it.index as usize));
            order.sort_by_key(|it| (replicas.is_usable(*it), replicas.nearest().contains(it)));
            order.rotate_right(keeping.failures % members.len());
            keeping.fetch = Some(Fetch {
                serial: 0,
                slots: keeping.to_fetch.drain(..count).collect(),
                replicas: order,
                is_asking: false,
                have_all_answered: true,
            });
        }
        let Some(mut fetch) = keeping.fetch.take_if(|it| !it.is_asking) else {
            return;
        };
        let mut ids = Vec::new();
        fetch.slots.retain(|slot| {
            let kept = keeping.kept(chain, slot);
            let Some(debt @ Debt::Fetch) = keeping.debts.get(slot).copied() else {
                return false;
            };
            // With no row, or no reservation, the next review decides.
            (keeping.debts).insert(*slot, kept.map_or(Debt::Rests, |_| debt));
            kept.inspect(|it| ids.extend(it.intent.0)).is_some()
        });
        match fetch.replicas.pop().filter(|_| !ids.is_empty()) {
            Some(replica) => {
                keeping.last_serial += 1;
                (fetch.serial, fetch.is_asking) = (keeping.last_serial, true);
                out.outputs.push_back(Output::GetJobs {
                    serial: fetch.serial,
                    replica,
                    ids: JobIds { ids: ids.into() },
                });
                keeping.fetch = Some(fetch);
            }
            None => {
                for slot in fetch.slots {
                    match fetch.have_all_answered {
                        true => self.release_slot(chain, out, slot),
                        false => self.keeping.owe(out, slot, Debt::Rests),
                    }
                }
            }
        }
    }

    /// `found` is absent if the replica did not answer.
    pub fn fetched(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        serial: u64,
        found: Option<FoundJobs>,
    ) {
        let keeping = &mut self.keeping;
        let Some(fetch) = keeping.fetch.as_mut().filter(|it| it.serial == serial) else {
            return;
        };
        fetch.is_asking = false;
        let Some(found) = found.filter(|it| it.answered > 0) else {
            (fetch.have_all_answered, keeping.failures) = (false, keeping.failures + 1);
            return;
        };
        let answered = fetch.slots.len().min(found.answered as usize);
        keeping.to_fetch.extend(fetch.slots.drain(answered..));
        for stored in found.jobs {
            if let Some(job) = self.reserved_job(chain, out.now, stored) {
                let account = job.slot().0;
                self.take_up(out, job);
                self.keep_all(chain, out, account, Debt::Fetch);
            }
        }
    }

    /// The gateway that stored it had it checked. With a stolen key it may have stored anything.
    fn reserved_job(&self, chain: &ChainView, now: Instant, stored: StoredJob) -> Option<Job<C>> {
        let mut job = self.stored_job(chain, now, stored)?;
        let (it, intent) = (self.keeping.kept(chain, &job.slot())?, &job.intent);
        let states = [intent.old_commitment, intent.new_commitment].map(|it| Reserve::half(&it));
        let is_it = (it.intent, [it.old, it.new]) == (intent.id(), states);
        let is_owed = self.keeping.debts.get(&job.slot()) == Some(&Debt::Fetch);
        (job.queued_since, job.intent.keys) = (place_of(chain, now, it), it.keys);
        (is_it && is_owed && job.intent.deadline > chain.tip().clock_ms).then_some(job)
    }

    /// With no patience yet.
    pub(super) fn stored_job(
        &self,
        chain: &ChainView,
        now: Instant,
        stored: StoredJob,
    ) -> Option<Job<C>> {
        let intent = Intent::decode(
            &self.keyring.network(),
            Bytes::copy_from_slice(&stored.intent),
        );
        let source = Source::SealedWitness(Box::new(SealedWitness {
            sealed: Bytes::copy_from_slice(&stored.sealed_witness),
            anchor_height: stored.anchor_height,
            ticket: Bytes::new(),
            own_proof_ms: 0,
        }));
        Some(Job {
            author: Author::Owner,
            ..Job::new(
                Placed::from(intent.ok()?),
                source,
                ADOPTED,
                [now; 2],
                chain.height(),
            )
        })
    }

    pub(super) fn take_up(&mut self, out: &mut Outbox<C>, job: Job<C>) {
        let is_known = |it: &Job<C>| it.is_owners() && it.covers(&job).is_some();
        if !self.table.at(&job.slot()).any(|it| is_known(it.1)) {
            self.totals.taken += 1;
            self.totals.taken_up += 1;
            self.insert(out, job);
        }
    }
}

/// When its job first came to a gateway.
fn place_of(chain: &ChainView, now: Instant, reservation: &Reservation) -> Instant {
    let waited_ms = chain.clock_ms(now).saturating_sub(reservation.asked_at);
    let waited = Duration::from_millis(waited_ms).min(crate::limits::LONGEST_JOB);
    now.checked_sub(waited).unwrap_or(now)
}
