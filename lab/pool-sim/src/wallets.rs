//! A model of wallets, gateways and the ledger, with only what bears on the pool.
//!
//! A wallet chains its payments, and has one claim under way at a time. A payment takes the place
//! of a claim that is queued. The ledger closes blocks on time and is never the bottleneck.

use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use rand::RngExt;
use smallvec::SmallVec;
use tally_bench::draws::{Purpose, Stream, Traits, stream};
use tally_bench::workload::{FIRST_PHONE, Ms, WalletId, Workload, ms};
use tally_dispatch::machine::{Applicant, Call, Class, Job, JobKey, LinkId, Request};
use tally_pool_link::{Cause, Refusal, wire};
use tally_protocol::{BULK_CLAIM_NOTES, Parameters};

use crate::agenda::{Agenda, Event};
use crate::mailboxes::Mailboxes;
use crate::record::Record;

const SHORTEST_BLOCK_MS: Ms = Parameters::DEFAULT_BLOCK_INTERVAL_MS;
const LONGEST_BLOCK_MS: Ms = 1000;
const LIFETIME_BLOCKS: Ms = tally_protocol::LIFETIME_BLOCKS as Ms;
/// From a finished proof into the log: checking it, and folding a batch.
const ORDER_MS: Ms = 8;
/// From a block's close to the receipt at the gateway: replication, the roots and the attestations.
const ATTEST_MS: Ms = 20;
const CLAIM_LIFE_MS: Ms = 3_600_000;
const FIRST_BACK_OFF_MS: Ms = 500;
/// What a payment or a claim takes at a dispatcher.
const JOB_BYTES: usize = 2400;

/// One intent.
#[derive(Clone, Copy, PartialEq)]
pub struct Attempt {
    /// Unique among all attempts.
    pub turn: u64,
    pub wallet: WalletId,
}

/// Each wallet stands for a gateway's link of its own.
impl Attempt {
    pub fn call(self) -> Call {
        Call {
            link: self.wallet.into(),
            job: self.turn,
        }
    }

    pub fn of_call(link: LinkId, turn: u64) -> Self {
        let wallet = link as WalletId;
        Self { turn, wallet }
    }

    pub fn key(self) -> JobKey {
        JobKey::from(self.wallet) << 64 | JobKey::from(self.turn)
    }

    pub fn of_key(key: JobKey) -> Self {
        Self::of_call((key >> 64) as u64, key as u64)
    }
}

/// When each payment was tapped, or each claim fell due.
type Times = SmallVec<[Ms; 2]>;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unsent,
    Sent,
    Queued,
    /// It waits for its parent. A proof from the pool has the time when it was made.
    Proved {
        from_pool: Option<Ms>,
    },
}

struct Step {
    turn: u64,
    payments: Times,
    claims: Times,
    stage: Stage,
    ticket: Bytes,
    refusals: u32,
}

/// Exists only while it has something to do.
struct Wallet {
    traits: Traits,
    /// That of the chain's first step.
    nonce: u64,
    chain: SmallVec<[Step; 1]>,
    /// Claims that no step carries yet.
    due: Times,
    /// Queued claims that a payment has replaced. The gateway withdraws them when it commits.
    rivals: Vec<u64>,
}

pub struct Wallets<'a> {
    workload: &'a Workload,
    /// Set if wallets back off by themselves, for a pool that gives no time to come back.
    max_back_off: Option<Ms>,
    active: HashMap<WalletId, Wallet>,
    /// Set if phones claim late.
    mailboxes: Option<Mailboxes>,
    /// Servers then claim each block's notes, as a watching wallet does.
    gathered: HashMap<WalletId, Times>,
    turns: u64,
    block_ms: Ms,
    /// When blocks may shorten.
    stretched_until: Ms,
    /// Jobs whose proofs nobody wants any more.
    pub withdrawn: Vec<Attempt>,
    rng: Stream,
}

impl<'a> Wallets<'a> {
    pub fn new(
        workload: &'a Workload,
        max_back_off: Option<Ms>,
        mailboxes: Option<Mailboxes>,
    ) -> Self {
        Self {
            workload,
            max_back_off,
            active: HashMap::default(),
            mailboxes,
            gathered: HashMap::default(),
            turns: 0,
            block_ms: SHORTEST_BLOCK_MS,
            stretched_until: 0,
            withdrawn: Vec::new(),
            rng: stream(workload.seed, Purpose::Taps, 0),
        }
    }

    pub fn draw_payer(&mut self) -> WalletId {
        (self.workload).draw_wallet(&self.workload.payer_skew, &mut self.rng)
    }

    /// Stretches blocks so that 60 outlast the pool's wait, and returns their length.
    pub fn pace_blocks(&mut self, now: Ms, pool_wait: Duration) -> Duration {
        let wanted = (pool_wait / LIFETIME_BLOCKS).as_millis();
        let wanted = wanted.clamp(SHORTEST_BLOCK_MS.into(), LONGEST_BLOCK_MS.into()) as Ms;
        if wanted >= self.block_ms || now >= self.stretched_until {
            (self.block_ms, self.stretched_until) = (wanted, now + LIFETIME_BLOCKS * wanted);
        }
        Duration::from_millis(self.block_ms.into())
    }

    pub fn tap(&mut self, id: WalletId, agenda: &mut Agenda) {
        self.mailboxes.iter_mut().for_each(|it| it.pay(id));
        let wallet = self.wake(id);
        if let Some(last) = wallet.chain.last_mut() {
            if last.stage == Stage::Unsent {
                return last.payments.push(agenda.now);
            }
            if last.payments.is_empty() && (last.stage == Stage::Queued || last.refusals > 0) {
                wallet.due.append(&mut last.claims);
                wallet.rivals.push(last.turn);
                wallet.chain.pop();
            }
        }
        self.build(0, id, [agenda.now].into_iter().collect(), agenda);
    }

    fn gather(&mut self, id: WalletId, agenda: &mut Agenda) {
        let notes = self.gathered.entry(id).or_default();
        if notes.is_empty() {
            // The rest of this block's notes come within the millisecond.
            agenda.after(1, Event::Gathered(id));
        }
        notes.push(agenda.now);
    }

    /// As the real wallet does, it builds on its claims that are under way.
    pub fn claim_gathered(&mut self, id: WalletId, agenda: &mut Agenda) {
        let notes = self.gathered.remove(&id).unwrap_or_default();
        let wallet = self.wake(id);
        wallet.due.extend(notes);
        let is_queued = wallet.chain.iter().any(|it| it.stage == Stage::Queued);
        if !is_queued || wallet.due.len() >= BULK_CLAIM_NOTES {
            self.build(0, id, Times::new(), agenda);
        }
    }

    pub fn claim_due(&mut self, id: WalletId, agenda: &mut Agenda) {
        if id < FIRST_PHONE && self.mailboxes.is_some() {
            return self.gather(id, agenda);
        }
        let notes = self.mailboxes.as_mut().map_or(1, |it| it.receive(id));
        if notes == 0 {
            return;
        }
        let wallet = self.wake(id);
        wallet.due.extend(std::iter::repeat_n(agenda.now, notes));
        // A small claim that is queued makes way for a bulk claim.
        if let [only] = &mut wallet.chain[..]
            && (only.stage, only.payments.len()) == (Stage::Queued, 0)
            && only.claims.len() < BULK_CLAIM_NOTES
            && wallet.due.len() >= BULK_CLAIM_NOTES
        {
            wallet.due.append(&mut only.claims);
            wallet.rivals.push(only.turn);
            wallet.chain.clear();
        }
        if wallet.chain.is_empty() {
            self.build(0, id, Times::new(), agenda);
        }
    }

    /// The request that reaches the pool now, if any, and whether it is a repeat.
    pub fn arrive(
        &mut self,
        attempt: Attempt,
        now: Ms,
        record: &mut Record,
    ) -> Option<(Request, bool)> {
        let give_up = ms(self.workload.give_up_s.0);
        let (wallet, index) = self.find(attempt)?;
        let step = &mut wallet.chain[index];
        step.stage = Stage::Sent;
        let (class, deadline) = match step.payments.first() {
            Some(tap) => (Class::Payment, tap + give_up),
            None if step.claims.len() >= BULK_CLAIM_NOTES => {
                (Class::BulkClaim, now + CLAIM_LIFE_MS)
            }
            None => (Class::Claim, now + CLAIM_LIFE_MS),
        };
        record.submissions += u64::from(class == Class::Payment);
        let request = Request {
            job: Job {
                key: attempt.key(),
                sealed: wire::Sealed {
                    intent: attempt.key().to_le_bytes().to_vec().into(),
                    ..Default::default()
                },
                anchor_height: None,
                bytes: JOB_BYTES,
            },
            caller: attempt.call(),
            applicant: Applicant {
                account: account(attempt.wallet),
                nonce: wallet.nonce + index as u64,
                class,
            },
            held: false,
            check: false,
            time_left: Duration::from_millis(deadline.saturating_sub(now).into()),
            waited: Duration::ZERO,
            moved: false,
            own_proof: (wallet.traits.proof_ms).map(|proof| Duration::from_millis(proof.into())),
            ticket: step.ticket.clone(),
        };
        Some((request, step.refusals > 0))
    }

    pub fn claim_below_a_payment(&self, wallet: WalletId) -> Option<Attempt> {
        let [first, _, ..] = &self.active.get(&wallet)?.chain[..] else {
            return None;
        };
        let turn = first.turn;
        (first.payments.is_empty()).then_some(Attempt { turn, wallet })
    }

    pub fn queued(&mut self, attempt: Attempt) {
        if let Some((wallet, index)) = self.find(attempt) {
            wallet.chain[index].stage = Stage::Queued;
        }
    }

    pub fn refused(
        &mut self,
        attempt: Attempt,
        refusal: Refusal,
        agenda: &mut Agenda,
        record: &mut Record,
    ) {
        if refusal.cause == Cause::OutOfTime {
            return self.give_up(attempt, agenda, record);
        }
        let (draw, most, workload) = (self.rng.random::<f64>(), self.max_back_off, self.workload);
        let Some((wallet, index)) = self.find(attempt) else {
            return;
        };
        let (traits, step) = (wallet.traits, &mut wallet.chain[index]);
        if !refusal.ticket.is_empty() {
            step.ticket = refusal.ticket;
        }
        (step.stage, step.refusals) = (Stage::Sent, step.refusals + 1);
        if let Some(own) =
            (traits.proof_ms).filter(|own| u128::from(*own) < refusal.expected_wait.as_millis())
        {
            return self.prove(traits.rtt_ms + own, attempt, None, agenda);
        }
        let mut delay = refusal.retry_after.as_micros().div_ceil(1000) as Ms;
        if let Some(most) = most {
            let ceiling = FIRST_BACK_OFF_MS.saturating_mul(2u32.saturating_pow(step.refusals - 1));
            delay = (f64::from(ceiling.min(most)) * draw) as Ms;
        }
        if traits.impatient && !step.payments.is_empty() {
            delay = workload.impatient.every_ms;
        }
        agenda.after(traits.rtt_ms + delay, Event::Arrives(attempt));
    }

    /// Schedules the close of the block that judges a proof which reaches a gateway after `delay`.
    pub fn prove(&self, delay: Ms, attempt: Attempt, from_pool: Option<Ms>, agenda: &mut Agenda) {
        let close = (agenda.now + delay + ORDER_MS).next_multiple_of(self.block_ms);
        agenda.after(close - agenda.now, Event::Closed { attempt, from_pool });
    }

    pub fn closed(
        &mut self,
        attempt: Attempt,
        from_pool: Option<Ms>,
        agenda: &mut Agenda,
        record: &mut Record,
    ) {
        let (id, now) = (attempt.wallet, agenda.now);
        let Some((wallet, index)) = self.find(attempt) else {
            return;
        };
        wallet.chain[index].stage = Stage::Proved { from_pool };
        let (traits, answer) = (wallet.traits, ATTEST_MS + wallet.traits.downlink_ms());
        let (mut payments, mut rivals) = (0, Vec::new());
        while let Some(Stage::Proved { from_pool }) = wallet.chain.first().map(|step| step.stage) {
            let step = wallet.chain.remove(0);
            wallet.nonce += 1;
            rivals.append(&mut wallet.rivals);
            if let Some(made) = from_pool {
                record.second(now).pool_committed += 1;
                record.second(made).pool_useful += 1;
            }
            payments += step.payments.len();
            (step.payments.iter())
                .for_each(|&tap| record.payment(tap, id, traits, Some(now + answer)));
            (step.claims.iter()).for_each(|&due| record.claim(due, Some(now + answer)));
        }
        self.withdraw(id, rivals);
        self.go_on(answer, id, Times::new(), agenda);
        for _ in 0..payments {
            let payee = (self.workload).draw_wallet(&self.workload.payee_skew, &mut self.rng);
            let due = match self.mailboxes {
                // A listener hears of all of a block's notes together.
                Some(_) => Some(ATTEST_MS),
                None => {
                    (self.workload.draw_claim_delay(payee, &mut self.rng)).map(|it| answer + it)
                }
            };
            if let Some(due) = due.filter(|due| now + due <= self.workload.schedule_end()) {
                agenda.after(due, Event::ClaimDue(payee));
            }
        }
    }

    pub fn record_unfinished(self, record: &mut Record) {
        record.claims_put_off = self.mailboxes.map_or(0, |it| it.claims_put_off());
        for (id, wallet) in self.active {
            let payments = wallet.chain.iter().flat_map(|step| &step.payments);
            payments.for_each(|&tap| record.payment(tap, id, wallet.traits, None));
            let claims = wallet.chain.iter().flat_map(|step| &step.claims);
            claims
                .chain(&wallet.due)
                .for_each(|&due| record.claim(due, None));
        }
    }

    /// The step's payments fail. What was built on it is built again.
    fn give_up(&mut self, attempt: Attempt, agenda: &mut Agenda, record: &mut Record) {
        let Some((wallet, index)) = self.find(attempt) else {
            return;
        };
        let (id, traits, mut again) = (attempt.wallet, wallet.traits, Times::new());
        let mut dead = std::mem::take(&mut wallet.rivals);
        for mut step in wallet.chain.drain(index..) {
            wallet.due.append(&mut step.claims);
            if step.turn == attempt.turn {
                (step.payments.iter()).for_each(|&tap| record.payment(tap, id, traits, None));
            } else {
                again.append(&mut step.payments);
                dead.push(step.turn);
            }
        }
        self.withdraw(id, dead);
        self.go_on(traits.downlink_ms(), id, again, agenda);
    }

    fn withdraw(&mut self, wallet: WalletId, turns: Vec<u64>) {
        (self.withdrawn).extend(turns.into_iter().map(|turn| Attempt { turn, wallet }));
    }

    fn go_on(&mut self, delay: Ms, id: WalletId, payments: Times, agenda: &mut Agenda) {
        let wallet = &self.active[&id];
        if !payments.is_empty() || (wallet.chain.is_empty() && !wallet.due.is_empty()) {
            self.build(delay, id, payments, agenda);
        } else if wallet.chain.is_empty() {
            self.active.remove(&id);
        }
    }

    fn find(&mut self, attempt: Attempt) -> Option<(&mut Wallet, usize)> {
        let wallet = self.active.get_mut(&attempt.wallet)?;
        let index = (wallet.chain.iter()).position(|step| step.turn == attempt.turn)?;
        Some((wallet, index))
    }

    fn wake(&mut self, id: WalletId) -> &mut Wallet {
        self.active.entry(id).or_insert_with(|| Wallet {
            traits: Traits::of(self.workload, id),
            nonce: self.turns,
            chain: SmallVec::new(),
            due: Times::new(),
            rivals: Vec::new(),
        })
    }

    /// Adds a step with these payments and every claim that is due, and sends it.
    fn build(&mut self, delay: Ms, id: WalletId, payments: Times, agenda: &mut Agenda) {
        self.turns += 1;
        let (turn, wallet) = (self.turns, self.wake(id));
        wallet.chain.push(Step {
            turn,
            payments,
            claims: std::mem::take(&mut wallet.due),
            stage: Stage::Unsent,
            ticket: Bytes::new(),
            refusals: 0,
        });
        let attempt = Attempt { turn, wallet: id };
        agenda.after(delay + wallet.traits.uplink_ms(), Event::Arrives(attempt));
    }
}

pub fn account(wallet: WalletId) -> u64 {
    u64::from(wallet)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15)
        .rotate_left(32)
}
