//! Everything that the seed decides about payments, drawn before the run. Wallets never see it.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use serde::Serialize;

use crate::{
    draws::{Arrivals, Purpose, Stream, stream},
    workload::{FIRST_PHONE, Ms, Skew, WalletId, Workload, ms},
};

/// An index into `Plan::payments`, and the payment's idempotency key.
pub type PaymentId = u32;

/// The two sides of a race start at most this far apart.
const RACE_MS: Ms = 50;
/// After this many draws of the payer itself, the payees are taken to hold nobody else.
const REDRAWS: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Rate,
    Burst,
    Respend,
    SecondDevice,
}

/// What a hold, or each period of a mandate, sets aside. No payment is larger.
pub const HELD: u8 = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Method {
    Push,
    Hold,
    /// The payee charges only its first period.
    Mandate,
}

impl Method {
    pub fn periods(self) -> u16 {
        match self {
            Self::Push | Self::Hold => 1,
            Self::Mandate => 3,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub kind: Kind,
    pub method: Method,
    pub payer: WalletId,
    pub payee: WalletId,
    pub amount: u8,
    /// `None` for a respend, which is tapped when its claim falls due.
    pub at: Option<Ms>,
    /// From the payer's receipt to the claim. `None`: the note is never claimed.
    pub claim_after: Option<Ms>,
    /// From the payer's receipt to its reclaim, in a reclaim race.
    pub reclaim_after: Option<Ms>,
    /// The payment that a second device taps just after this one.
    pub second_device: Option<PaymentId>,
    /// The payment that the payee taps when its claim falls due.
    pub respend: Option<PaymentId>,
    /// Forged copies to send just before it.
    pub forgeries: u32,
}

impl Payment {
    /// What it takes from the payer's balance at first.
    pub fn cost(&self) -> u16 {
        match self.method {
            Method::Push => self.amount.into(),
            method => u16::from(HELD) * method.periods(),
        }
    }
}

/// One of several generators that share a workload. Each runs the wallets whose id leaves its
/// remainder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub index: u32,
    pub of: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    pub fn holds(&self, wallet: WalletId) -> bool {
        wallet % self.of == self.index
    }
}

impl std::str::FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers = text
            .split_once('/')
            .and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
        let (index, of) = numbers.context("expected I/N, such as 0/4")?;
        ensure!(index < of, "parts count from 0, so I must be below N");
        Ok(Self { index, of })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Plan {
    pub payments: Vec<Payment>,
    /// When each spare account makes the payment that it will send too late. The account of
    /// item `i` is wallet `wallets + i`.
    pub stale: Vec<Ms>,
}

impl Plan {
    /// With several `parts`, a phone is paid only from its own part, because its claim falls due
    /// by the payer's receipt and the generators do not talk to each other.
    pub fn new(workload: &Workload, parts: u32) -> Self {
        let seed = workload.seed;
        let plan = Self {
            payments: Vec::new(),
            stale: Vec::new(),
        };
        let mut planner = Planner {
            workload,
            parts,
            plan,
            rng: stream(seed, Purpose::Taps, 0),
        };
        for at in Arrivals::new(&workload.rate, 1.0, stream(seed, Purpose::TapTimes, 0)) {
            planner.add_rate_tap(at);
        }
        for (number, burst) in (0..).zip(&workload.bursts) {
            planner.rng = stream(seed, Purpose::Burst, number);
            let gap_s = burst.over_s / f64::from(burst.payments);
            let times = (0..burst.payments).map(|i| ms(burst.at_s + gap_s * f64::from(i)));
            for at in times.take_while(|&at| at <= workload.schedule_end()) {
                planner.add(Kind::Burst, burst.payer, Some(at), false);
            }
        }
        planner.plan
    }

    /// How many accounts must be funded.
    pub fn accounts(&self, workload: &Workload) -> u64 {
        u64::from(workload.wallets.0) + self.stale.len() as u64
    }

    pub fn payment(&self, id: PaymentId) -> &Payment {
        &self.payments[id as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (PaymentId, &Payment)> {
        (0..).zip(&self.payments)
    }
}

struct Planner<'a> {
    workload: &'a Workload,
    parts: u32,
    rng: Stream,
    plan: Plan,
}

impl Planner<'_> {
    fn add_rate_tap(&mut self, at: Ms) {
        let workload = self.workload;
        let payer = workload.draw_wallet(&workload.payer_skew, &mut self.rng);
        let by_phone = payer >= FIRST_PHONE;
        let reclaim_race = self.rng.random_bool(workload.reclaim_race_share.0) && by_phone;
        let device_race = self.rng.random_bool(workload.device_race_share.0) && by_phone;
        let first = self.add(Kind::Rate, payer, Some(at), reclaim_race);
        let payment = &mut self.plan.payments[first as usize];
        // A workload without holds draws nothing for them, so its seed keeps its plan.
        let may_hold =
            workload.hold_share.0 > 0.0 && by_phone && payment.payee < FIRST_PHONE && !reclaim_race;
        if may_hold && self.rng.random_bool(workload.hold_share.0) {
            payment.method = if self.rng.random() {
                Method::Hold
            } else {
                Method::Mandate
            };
        }
        let later = at + self.rng.random_range(0..=RACE_MS);
        if device_race && later <= workload.schedule_end() {
            let second = self.add(Kind::SecondDevice, payer, Some(later), false);
            self.plan.payments[first as usize].second_device = Some(second);
        }
    }

    fn add(
        &mut self,
        kind: Kind,
        payer: WalletId,
        at: Option<Ms>,
        reclaim_race: bool,
    ) -> PaymentId {
        let workload = self.workload;
        let payee = self.draw_payee(
            if kind == Kind::Burst {
                &[]
            } else {
                &workload.payee_skew
            },
            payer,
        );
        let (claim_after, reclaim_after) = if payee < FIRST_PHONE {
            (Some(0), reclaim_race.then_some(0))
        } else if reclaim_race {
            let gap = self.rng.random_range(0..=RACE_MS);
            if self.rng.random() {
                (Some(0), Some(gap))
            } else {
                (Some(gap), Some(0))
            }
        } else {
            (workload.draw_claim_delay(payee, &mut self.rng), None)
        };
        let id = self.plan.payments.len();
        let payment = Payment {
            kind,
            method: Method::Push,
            payer,
            payee,
            amount: self.rng.random_range(1..=HELD),
            at,
            claim_after,
            reclaim_after,
            second_device: None,
            respend: None,
            forgeries: self.draw_count(workload.forged_share.0),
        };
        self.plan.payments.push(payment);

        let may_respend = kind != Kind::Respend && payee >= FIRST_PHONE && claim_after.is_some();
        // A raced note may go back to its sender, and no payment could then follow its claim.
        if self.rng.random_bool(workload.respend_share.0) && may_respend && !reclaim_race {
            self.plan.payments[id].respend = Some(self.add(Kind::Respend, payee, None, false));
        }
        let stale = self.draw_count(workload.stale_share.0);
        self.plan
            .stale
            .extend(at.into_iter().flat_map(|at| (0..stale).map(move |_| at)));
        id as PaymentId
    }

    /// A whole number whose mean is `ratio`.
    fn draw_count(&mut self, ratio: f64) -> u32 {
        ratio as u32 + u32::from(self.rng.random_bool(ratio.fract()))
    }

    fn draw_payee(&mut self, skew: &[Skew], payer: WalletId) -> WalletId {
        let (parts, wallets) = (self.parts, self.workload.wallets.0);
        for _ in 0..REDRAWS {
            let drawn = self.workload.draw_wallet(skew, &mut self.rng);
            let payee = if drawn < FIRST_PHONE {
                drawn
            } else {
                drawn - drawn % parts + payer % parts
            };
            if payee != payer && payee < wallets && (payee < FIRST_PHONE) == (drawn < FIRST_PHONE) {
                return payee;
            }
        }
        WalletId::from(payer == 0)
    }
}

impl Workload {
    pub fn draw_wallet(&self, skew: &[Skew], rng: &mut Stream) -> WalletId {
        let (range, phones) = (pick(rng, skew, |range| range.share), self.phones());
        // Without phones the shares add up to 1, give or take rounding.
        let range = range.or(skew.last().filter(|_| phones.is_empty()));
        rng.random_range(range.map_or(phones, |range| range.ids.clone()))
    }

    /// From the payer's receipt to the claim. `None`: the note is never claimed.
    pub fn draw_claim_delay(&self, payee: WalletId, rng: &mut Stream) -> Option<Ms> {
        if payee < FIRST_PHONE {
            return Some(0);
        }
        pick(rng, &self.claim, |delay| delay.share).map(|delay| delay.after_s.draw_ms(rng))
    }
}

/// One of `choices` by its share, or `None` for the share that they leave.
fn pick<'a, T>(rng: &mut Stream, choices: &'a [T], share: impl Fn(&T) -> f64) -> Option<&'a T> {
    let mut left: f64 = rng.random();
    choices.iter().find(|choice| {
        left -= share(choice);
        left < 0.0
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(keys: &str, parts: u32) -> Plan {
        let text = format!("rate = [[0, 5000], [10, 5000]]\n{keys}");
        Plan::new(&Workload::parse(&text, &[]).unwrap(), parts)
    }

    fn assert_share(plan: &Plan, expected: f64, counts: impl Fn(&Payment) -> bool) {
        let taps = plan
            .payments
            .iter()
            .filter(|payment| payment.kind == Kind::Rate);
        let share =
            taps.clone().filter(|payment| counts(payment)).count() as f64 / taps.count() as f64;
        assert!(
            (share - expected).abs() < 0.01,
            "{share} is not about {expected}"
        );
    }

    #[test]
    fn the_seed_fixes_the_plan() {
        assert!(plan("seed = 1", 1) == plan("seed = 1", 1));
        assert!(plan("seed = 1", 1) != plan("seed = 2", 1));
    }

    #[test]
    fn shares_are_honoured() {
        let plan = plan(
            "payer_skew = [[5, 1, 0.2]]\npayee_skew = [[0, 2, 0.3]]\nclaim = [[0.5, 1, 2]]\n\
             respend_share = 0.2\ndevice_race_share = 0.1\nforged_share = 1.25",
            1,
        );
        assert_share(&plan, 0.2, |payment| payment.payer == 5);
        assert_share(&plan, 0.3, |payment| {
            payment.payee < 2 && payment.claim_after == Some(0)
        });
        assert_share(&plan, 0.35, |payment| {
            matches!(payment.claim_after, Some(1000..=2000))
        });
        assert_share(&plan, 0.07, |payment| payment.respend.is_some());
        assert_share(&plan, 0.08, |payment| payment.second_device.is_some());
        assert_share(&plan, 0.25, |payment| payment.forgeries == 2);
        assert!(
            plan.payments
                .iter()
                .all(|p| p.kind != Kind::Respend || p.respend.is_none())
        );
    }

    #[test]
    fn nobody_pays_themselves_even_when_the_skews_ask_for_it() {
        let plan = plan("payer_skew = [[0, 2, 1]]\npayee_skew = [[0, 1, 1]]", 1);
        assert!(
            plan.payments
                .iter()
                .all(|payment| payment.payer != payment.payee)
        );
    }

    #[test]
    fn a_burst_is_evenly_spaced_and_stops_with_the_schedule() {
        let plan = plan("bursts = [[8, 900, 4, 4]]", 1);
        let burst = plan
            .payments
            .iter()
            .filter(|payment| payment.kind == Kind::Burst);
        assert_eq!(
            burst.flat_map(|payment| payment.at).collect::<Vec<_>>(),
            [8000, 9000, 10_000]
        );
    }

    #[test]
    fn a_phone_is_paid_from_its_own_part() {
        let plan = plan("payee_skew = [[0, 1, 0.1]]", 3);
        assert!(
            plan.payments
                .iter()
                .all(|p| p.payee == 0 || (p.payee >= 1000 && p.payee % 3 == p.payer % 3))
        );
        assert_share(&plan, 0.1, |payment| payment.payee == 0);
    }
}
