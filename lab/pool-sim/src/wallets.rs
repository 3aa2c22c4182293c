//! A model of wallets and the ledger, with only what bears on the pool.
//!
//! A wallet has one transaction at a time, which carries all its payments and due claims. A phone
//! asks for a header before each attempt. The ledger seals on time and is never the bottleneck.

use std::time::Duration;

use foldhash::HashMap;
use rand::RngExt;
use smallvec::SmallVec;
use tally_bench::draws::{Purpose, Stream, Traits, stream};
use tally_bench::workload::{FIRST_PHONE, Ms, WalletId, Workload, ms};
use tally_dispatch::machine::{Applicant, Class, Job, Refusal, Request, Ticket};

use crate::agenda::{Agenda, Event};
use crate::record::Record;

const BLOCK_MS: Ms = 250;
const WITNESS_LIFE_MS: Ms = 60 * BLOCK_MS;
/// From a finished proof into the log: checking it, and folding a batch.
const ORDER_MS: Ms = 8;
/// From a seal to the receipt at the gateway: replication, the roots and the attestations.
const ATTEST_MS: Ms = 20;
/// A phone does not start a proof that would leave less than this of its witness's life.
const DEVICE_MARGIN_MS: Ms = 2000;
const FIRST_BACK_OFF_MS: Ms = 500;

/// One build of a wallet's transaction.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// Unique among all attempts.
    turn: u64,
    nonce: u64,
    wallet: WalletId,
    /// It carries this many of the wallet's oldest payments and claims.
    payments: u32,
    claims: u32,
    expires: Ms,
}

impl Job for Attempt {
    type Id = u64;
    type Caller = Attempt;
    type Proof = ();
    type Fault = ();

    fn id(&self) -> u64 {
        self.turn
    }
}

impl Attempt {
    fn applicant(&self) -> Applicant {
        let class = if self.payments > 0 {
            Class::Payment
        } else {
            Class::Claim
        };
        let account = u64::from(self.wallet)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .rotate_left(32);
        Applicant {
            account,
            nonce: self.nonce,
            class,
        }
    }
}

/// Exists only while it has something to do.
struct Wallet {
    traits: Traits,
    nonce: u64,
    /// Events of an earlier turn are out of date.
    turn: u64,
    /// When each was tapped, or fell due.
    payments: SmallVec<[Ms; 2]>,
    claims: SmallVec<[Ms; 2]>,
    ticket: Option<Box<Ticket>>,
    refusals: u32,
    on_device: bool,
}

pub struct Wallets<'a> {
    workload: &'a Workload,
    /// Set if wallets back off by themselves, for a pool that gives no time to come back.
    max_back_off: Option<Ms>,
    active: HashMap<WalletId, Wallet>,
    turns: u64,
    rng: Stream,
}

impl<'a> Wallets<'a> {
    pub fn new(workload: &'a Workload, max_back_off: Option<Ms>) -> Self {
        let rng = stream(workload.seed, Purpose::Taps, 0);
        Self {
            workload,
            max_back_off,
            active: HashMap::default(),
            turns: 0,
            rng,
        }
    }

    pub fn draw_payer(&mut self) -> WalletId {
        self.workload
            .draw_wallet(&self.workload.payer_skew, &mut self.rng)
    }

    /// A payment does not wait behind a claim: it takes the claim's nonce, and the claim along.
    pub fn tap(&mut self, id: WalletId, agenda: &mut Agenda) {
        let wallet = self.wake(id);
        wallet.payments.push(agenda.now);
        if wallet.payments.len() == 1 {
            (wallet.refusals, wallet.on_device) = (0, false);
            self.build_after(0, id, agenda);
        }
    }

    pub fn claim_due(&mut self, id: WalletId, agenda: &mut Agenda) {
        let wallet = self.wake(id);
        wallet.claims.push(agenda.now);
        if wallet.payments.is_empty() && wallet.claims.len() == 1 {
            self.build_after(0, id, agenda);
        }
    }

    /// The request that reaches the pool now, if any, and whether it is a repeat.
    pub fn attempt(
        &mut self,
        id: WalletId,
        turn: u64,
        agenda: &mut Agenda,
        record: &mut Record,
    ) -> Option<(Request<Attempt>, bool)> {
        let wallet = self
            .active
            .get_mut(&id)
            .filter(|wallet| wallet.turn == turn)?;
        let (now, give_up) = (agenda.now, ms(self.workload.give_up_s.0));
        let abandoned = wallet.payments.partition_point(|tap| tap + give_up < now);
        for tap in wallet.payments.drain(..abandoned) {
            record.payment(tap, id, wallet.traits, None);
        }
        if wallet.payments.is_empty() && wallet.claims.is_empty() {
            self.active.remove(&id);
            return None;
        }
        let reference = now.saturating_sub(wallet.traits.rtt_ms + ATTEST_MS) / BLOCK_MS * BLOCK_MS;
        let attempt = Attempt {
            turn,
            nonce: wallet.nonce,
            wallet: id,
            payments: wallet.payments.len() as u32,
            claims: wallet.claims.len() as u32,
            expires: reference + WITNESS_LIFE_MS,
        };
        let own_proof = own_proof(wallet.traits);
        if let Some(proof) = own_proof.filter(|_| wallet.on_device) {
            seal_after(proof, attempt, false, agenda);
            return None;
        }
        let request = Request {
            job: attempt,
            caller: attempt,
            applicant: attempt.applicant(),
            time_left: Duration::from_millis(attempt.expires.saturating_sub(now).into()),
            own_proof: own_proof.map(|proof| Duration::from_millis(proof.into())),
            ticket: wallet.ticket.as_deref().copied(),
        };
        Some((request, wallet.refusals > 0))
    }

    pub fn refused(&mut self, attempt: Attempt, refusal: Refusal, agenda: &mut Agenda) {
        let wallet = self.active.get_mut(&attempt.wallet);
        let Some(wallet) = wallet.filter(|wallet| wallet.turn == attempt.turn) else {
            return;
        };
        wallet.ticket = refusal.ticket.map(Box::new).or(wallet.ticket.take());
        wallet.refusals += 1;
        let mut delay = refusal.retry_after.as_micros().div_ceil(1000) as Ms;
        if let Some(most) = self.max_back_off {
            let ceiling =
                FIRST_BACK_OFF_MS.saturating_mul(2u32.saturating_pow(wallet.refusals - 1));
            delay = self.rng.random_range(0..=ceiling.min(most));
        }
        if wallet.traits.impatient && attempt.payments > 0 {
            delay = self.workload.impatient.every_ms;
        }
        if own_proof(wallet.traits)
            .is_some_and(|own| u128::from(own) < refusal.expected_wait.as_millis())
        {
            (wallet.on_device, delay) = (true, 0);
        }
        let downlink = wallet.traits.downlink_ms();
        self.build_after(downlink + delay, attempt.wallet, agenda);
    }

    pub fn sealed(
        &mut self,
        attempt: Attempt,
        by_pool: bool,
        agenda: &mut Agenda,
        record: &mut Record,
    ) {
        let (id, now) = (attempt.wallet, agenda.now);
        let Some(wallet) = self
            .active
            .get_mut(&id)
            .filter(|wallet| wallet.nonce == attempt.nonce)
        else {
            return;
        };
        let (traits, answer) = (wallet.traits, ATTEST_MS + wallet.traits.downlink_ms());
        if now > attempt.expires {
            if wallet.turn == attempt.turn {
                self.build_after(answer, id, agenda);
            }
            return;
        }
        record.second(now).pool_committed += u32::from(by_pool);
        for tap in wallet.payments.drain(..attempt.payments as usize) {
            record.payment(tap, id, traits, Some(now + answer));
        }
        for due in wallet.claims.drain(..attempt.claims as usize) {
            record.claim(due, Some(now + answer));
        }
        if wallet.payments.is_empty() && wallet.claims.is_empty() {
            self.active.remove(&id);
        } else {
            self.turns += 1;
            (
                wallet.nonce,
                wallet.ticket,
                wallet.refusals,
                wallet.on_device,
            ) = (self.turns, None, 0, false);
            self.build_after(answer, id, agenda);
        }
        for _ in 0..attempt.payments {
            let payee = self
                .workload
                .draw_wallet(&self.workload.payee_skew, &mut self.rng);
            let due = self
                .workload
                .draw_claim_delay(payee, &mut self.rng)
                .map(|delay| answer + delay);
            if let Some(due) = due.filter(|due| now + due <= self.workload.schedule_end()) {
                agenda.after(due, Event::ClaimDue(payee));
            }
        }
    }

    pub fn record_unfinished(self, record: &mut Record) {
        for (id, wallet) in self.active {
            wallet
                .payments
                .iter()
                .for_each(|&tap| record.payment(tap, id, wallet.traits, None));
            wallet
                .claims
                .iter()
                .for_each(|&due| record.claim(due, None));
        }
    }

    fn wake(&mut self, id: WalletId) -> &mut Wallet {
        self.turns += 1;
        self.active.entry(id).or_insert_with(|| Wallet {
            traits: Traits::of(self.workload, id),
            nonce: self.turns,
            turn: self.turns,
            payments: SmallVec::new(),
            claims: SmallVec::new(),
            ticket: None,
            refusals: 0,
            on_device: false,
        })
    }

    /// Starts a new turn. A server follows the chain, and a phone first asks for a header.
    fn build_after(&mut self, delay: Ms, id: WalletId, agenda: &mut Agenda) {
        let Some(wallet) = self.active.get_mut(&id) else {
            return;
        };
        self.turns += 1;
        wallet.turn = self.turns;
        let header = if id < FIRST_PHONE {
            0
        } else {
            wallet.traits.rtt_ms
        };
        agenda.after(
            delay + header + wallet.traits.uplink_ms(),
            Event::Attempt {
                wallet: id,
                turn: wallet.turn,
            },
        );
    }
}

fn own_proof(traits: Traits) -> Option<Ms> {
    traits
        .proof_ms
        .filter(|proof| proof + traits.rtt_ms + DEVICE_MARGIN_MS < WITNESS_LIFE_MS)
}

/// Schedules the seal that judges a proof which reaches a gateway after `delay`.
pub fn seal_after(delay: Ms, attempt: Attempt, by_pool: bool, agenda: &mut Agenda) {
    let seal = (agenda.now + delay + ORDER_MS).next_multiple_of(BLOCK_MS);
    agenda.after(seal - agenda.now, Event::Sealed { attempt, by_pool });
}
