//! Which shard runs each wallet.
//!
//! A transaction of a thousand notes takes its wallet about 100 ms. That is part of its own wait,
//! and must not be part of anyone else's. So servers are kept apart from phones, and a wallet that
//! pays a burst, takes a whole share of the taps or gets a rush of notes after an outage has a
//! shard to itself. Beside a bulk, the phones that stay real have shards of their own too.

use std::{ops::Range, thread};

use tally_proof::PROOF_TIME;

use super::Options;
use crate::{
    plan::Part,
    workload::{
        Action, Burst, FIRST_PHONE, Fault, REAL_ONE_IN, Skew, WalletId, Workload, stays_real,
    },
};

/// Keeps a shard under about half a core: a payment with its claim takes it about 0.4 ms.
const PAYMENTS_A_SHARD: f64 = 1200.0;
const CLAIMS_A_SHARD: f64 = 2.0 * PAYMENTS_A_SHARD;
/// The receipts of all payments that an outage has held up come at once.
const HELD_PAYMENTS_A_SHARD: f64 = 2000.0;
/// A cold phone checks each header itself, and its calls cross a pipe.
const COLD_COST: f64 = 0.75;
const COLD_READ_COST: f64 = 0.25;
const READS_A_PAYMENT_COSTS: f64 = 30.0;
/// A phone that the pool turns away builds its transaction several times.
const OVERLOAD_COST: f64 = 2.0;
const PHONE_SHARDS_A_SERVER_SHARD: u32 = 3;
/// Unsealing and claiming this many notes at once takes a wallet about 50 ms.
const HELD_NOTES_OF_A_LONER: f64 = 500.0;
const MAX_LONERS: usize = 32;
/// A thread of the bulk is given this many times the payments of one with real wallets, if the servers
/// may be on the same machine. A part has its machine to itself, and its packets cost it more.
const BULK_GAIN: u32 = 2;
/// A thread that stalls in its work holds up one shard, so the bulk has more of those.
const SHARDS_A_BULK_THREAD: u32 = 2;
/// Of many machines, some are on hosts that withhold their cores.
const SHARDS_A_PARTS_BULK_THREAD: u32 = 3;

/// The phones' shards come first, then the servers', then one for each loner.
pub(super) struct Placement {
    pub part: Part,
    pub phone_shards: u32,
    /// Beside a bulk, the first of the phones' shards are the real ones'. Otherwise this is 0.
    pub sample_shards: u32,
    pub bulk_threads: u32,
    server_shards: u32,
    loners: Vec<WalletId>,
    phones: Range<WalletId>,
}

impl Placement {
    pub fn new(workload: &Workload, part: Part, options: Options) -> Self {
        let cores = thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Self::on_cores(workload, part, options, cores)
    }

    fn on_cores(workload: &Workload, part: Part, options: Options, cores: u32) -> Self {
        let load =
            workload.rate.peak() * (1.0 + workload.reads_per_payment.0 / READS_A_PAYMENT_COSTS);
        let cold_reads = f64::from(options.cold_reads) * workload.reads_per_payment.0;
        let load = load * (1.0 + (COLD_COST + COLD_READ_COST * cold_reads) * workload.cold_share.0);
        let slots = f64::from(workload.provers.start) * f64::from(workload.slots_per_prover.0);
        let overloaded = workload.rate.peak() * PROOF_TIME.as_secs_f64() > slots;
        let load = load * if overloaded { OVERLOAD_COST } else { 1.0 };
        let wanted = (load / f64::from(part.of) / PAYMENTS_A_SHARD).ceil() as u32;
        let steady = wanted.clamp(1, (cores * 3).div_ceil(4));
        let for_rush = (claim_rush(workload) / f64::from(part.of) / CLAIMS_A_SHARD) as u32;
        let held = held_payments(workload, options.meets_other_faults) / f64::from(part.of);
        let for_outage = (held / HELD_PAYMENTS_A_SHARD) as u32;
        let real_shards = (steady + for_rush).max(for_outage).min(cores);
        let (mut phone_shards, mut sample_shards, mut bulk_threads) =
            (options.shards.unwrap_or(real_shards), 0, 0);
        if options.bulk {
            let wanted = (wanted + for_rush).max(for_outage);
            sample_shards = wanted.div_ceil(REAL_ONE_IN).max(1);
            let (threads, shards_a_thread) = match part.of {
                1 => (wanted.div_ceil(BULK_GAIN), SHARDS_A_BULK_THREAD),
                _ => (wanted, SHARDS_A_PARTS_BULK_THREAD),
            };
            bulk_threads = threads.min(cores.saturating_sub(sample_shards)).max(2);
            let shards = bulk_threads * shards_a_thread;
            phone_shards = sample_shards + options.shards.unwrap_or(shards);
        }

        let ranges = workload.payer_skew.iter().chain(&workload.payee_skew);
        let is_heavy = |range: &&Skew| {
            let held_each = held * f64::from(part.of) * range.share / range.ids.len() as f64;
            range.ids.len() == 1 || held_each >= HELD_NOTES_OF_A_LONER
        };
        let heavy = ranges.filter(is_heavy).flat_map(|range| range.ids.clone());
        let mut loners = Vec::new();
        for wallet in workload.bursts.iter().map(|burst| burst.payer).chain(heavy) {
            let is_sampled = options.bulk && stays_real(wallet);
            if part.holds(wallet)
                && !is_sampled
                && !loners.contains(&wallet)
                && loners.len() < MAX_LONERS
            {
                loners.push(wallet);
            }
        }
        let server_shards = steady
            .max(for_outage)
            .min(phone_shards)
            .div_ceil(PHONE_SHARDS_A_SERVER_SHARD);
        Self {
            part,
            phone_shards,
            sample_shards,
            bulk_threads,
            server_shards,
            loners,
            phones: workload.phones(),
        }
    }

    pub fn shards(&self) -> u32 {
        self.phone_shards + self.server_shards + self.loners.len() as u32
    }

    /// A wallet of this part: its shard, and its slot there.
    pub fn of(&self, wallet: WalletId) -> (u32, usize) {
        let (first, count) = match self.loners.iter().position(|&loner| loner == wallet) {
            Some(index) => return (self.phone_shards + self.server_shards + index as u32, 0),
            None if wallet < FIRST_PHONE => (self.phone_shards, self.server_shards),
            None if self.sample_shards > 0 && stays_real(wallet) => {
                let number = wallet / REAL_ONE_IN;
                // The same remainder picks the part, so it cannot pick the shard too.
                return (number / self.part.of % self.sample_shards, number as usize);
            }
            None => (self.sample_shards, self.phone_shards - self.sample_shards),
        };
        let number = wallet / self.part.of;
        (first + number % count, (number / count) as usize)
    }

    pub fn holds(&self, shard: u32, wallet: WalletId) -> bool {
        self.part.holds(wallet) && self.of(wallet).0 == shard
    }

    pub fn is_in_bulk(&self, shard: u32) -> bool {
        self.sample_shards > 0 && shard >= self.sample_shards
    }

    /// If it is in the bulk and not a loner's: its number among all parts' shards of its kind, and
    /// how many those are.
    pub fn among_its_like(&self, shard: u32) -> Option<(u32, u32)> {
        let (first, count) = match shard < self.phone_shards {
            true => (self.sample_shards, self.phone_shards - self.sample_shards),
            false => (self.phone_shards, self.server_shards),
        };
        let place = || {
            (
                self.part.index * count + shard - first,
                self.part.of * count,
            )
        };
        (self.is_in_bulk(shard) && !self.is_for_a_loner(shard)).then(place)
    }

    /// Of all parts' phones, if it is one of the phones' shards.
    pub fn share_of_phones(&self, shard: u32) -> f64 {
        let real = f64::from(self.sample_shards.min(1)) / f64::from(REAL_ONE_IN);
        let (share, shards) = match shard < self.sample_shards {
            true => (real, self.sample_shards),
            false => (1.0 - real, self.phone_shards - self.sample_shards),
        };
        share / f64::from(shards * self.part.of)
    }

    pub fn is_for_a_loner(&self, shard: u32) -> bool {
        shard >= self.phone_shards + self.server_shards
    }

    pub fn holds_phones(&self, shard: u32) -> bool {
        let loner = shard.checked_sub(self.phone_shards + self.server_shards);
        shard < self.phone_shards || loner.is_some_and(|at| self.loners[at as usize] >= FIRST_PHONE)
    }

    /// More than the highest slot in use.
    pub fn slots(&self, shard: u32) -> usize {
        let others = self.phone_shards - self.sample_shards;
        match shard {
            _ if shard < self.sample_shards => (self.phones.end / REAL_ONE_IN) as usize + 1,
            _ if shard < self.phone_shards => {
                (self.phones.end / self.part.of / others) as usize + 1
            }
            _ => FIRST_PHONE as usize,
        }
    }

    /// The phone in a slot of one of the phones' shards, if there is one.
    pub fn phone_at(&self, shard: u32, slot: usize) -> Option<WalletId> {
        let (slot, others) = (slot as u32, self.phone_shards - self.sample_shards);
        let wallet = match shard.checked_sub(self.sample_shards) {
            Some(shard) => (slot * others + shard) * self.part.of + self.part.index,
            None => slot * REAL_ONE_IN,
        };
        (self.phones.contains(&wallet) && self.holds(shard, wallet)).then_some(wallet)
    }
}

/// The most payments that one fault may hold up. A fault that is not the workload's may be of any length.
fn held_payments(workload: &Workload, meets_other_faults: bool) -> f64 {
    let held_s = |fault: &Fault| {
        let stops = matches!(
            fault.action,
            Action::Kill | Action::Pause | Action::Partition
        );
        Some(fault.for_s.filter(|_| stops)?.0 * fault.share.map_or(1.0, |share| share.0))
    };
    let lengths = workload.faults.iter().filter_map(held_s);
    let longest = lengths
        .chain(meets_other_faults.then_some(f64::INFINITY))
        .fold(0.0, f64::max);
    workload.rate.peak() * longest.min(workload.give_up_s.0)
}

/// About the most claims a second that fall due from bursts. Those of one second land together.
fn claim_rush(workload: &Workload) -> f64 {
    let rate = |burst: &Burst| -> f64 {
        let delays = workload.claim.iter().map(|delay| {
            let spread_s = (delay.after_s.hi - delay.after_s.lo).max(burst.over_s);
            delay.share * f64::from(burst.payments) / spread_s.max(PROOF_TIME.as_secs_f64())
        });
        delays.sum()
    };
    let around = |at_s: f64| {
        let bursts = workload.bursts.iter();
        let near = bursts.filter(|it| (it.at_s - 1.0..=it.at_s + it.over_s + 1.0).contains(&at_s));
        near.map(rate).sum()
    };
    let starts = workload.bursts.iter().map(|burst| burst.at_s);
    starts.map(around).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn payrolls_that_land_together_add_up_to_one_rush_of_claims() {
        let text = "rate = [[0, 1], [60, 1]]\nclaim = [[0.5, 1, 3]]\n\
                    bursts = [[5, 7, 4000, 0], [5.5, 8, 8000, 4], [30, 9, 6000, 0]]";
        assert_eq!(claim_rush(&Workload::parse(text, &[]).unwrap()), 2000.0);
    }

    #[test]
    fn the_payments_that_an_outage_holds_up_get_threads_for_their_receipts() {
        let shards = |fault: &str, meets_other_faults, cores| {
            let text = format!(
                "rate = [[0, 1000], [60, 1000]]\nprovers = [999, 999, 999]\ngive_up_s = 20\nfault = [{fault}]"
            );
            let options = Options {
                meets_other_faults,
                ..Options::default()
            };
            let workload = Workload::parse(&text, &[]).unwrap();
            let placement = Placement::on_cores(&workload, Part::WHOLE, options, cores);
            (placement.phone_shards, placement.server_shards)
        };
        let kill = "{ at_s = 5, role = 'leader', action = 'kill', for_s = 16 }";
        assert_eq!(shards("", false, 32), (1, 1));
        assert_eq!(shards(&kill.replace("kill", "slow"), false, 32), (1, 1));
        assert_eq!(shards(kill, false, 32), (8, 3));
        assert_eq!(shards(kill, false, 2), (2, 1));
        assert_eq!(shards("", true, 32), (10, 4));
    }

    #[test]
    fn every_wallet_has_a_slot_of_its_own_in_exactly_one_part() {
        let text = "rate = [[0, 1]]\nwallets = 1234\nbursts = [[0, 7, 1, 0], [0, 1100, 1, 0], [1, 7, 1, 0]]";
        let (workload, mut taken) = (Workload::parse(text, &[]).unwrap(), BTreeSet::new());
        let options = Options {
            shards: Some(4),
            ..Options::default()
        };
        for (bulk, index) in [false, true]
            .into_iter()
            .flat_map(|it| [(it, 0), (it, 1), (it, 2)])
        {
            let options = Options { bulk, ..options };
            let placement = Placement::new(&workload, Part { index, of: 3 }, options);
            for wallet in (0..1234).filter(|&wallet| placement.part.holds(wallet)) {
                let (shard, slot) = placement.of(wallet);
                assert!(shard < placement.shards() && slot < placement.slots(shard));
                assert!(taken.insert((bulk, index, shard, slot)));
                let is_with_phones = shard < placement.phone_shards;
                assert!(!is_with_phones || placement.phone_at(shard, slot) == Some(wallet));
                assert_eq!(placement.is_in_bulk(shard), bulk && !stays_real(wallet));
            }
        }
        assert_eq!(taken.len(), 2 * 1234);
    }
}
