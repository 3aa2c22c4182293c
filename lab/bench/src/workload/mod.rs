//! A workload file: one open-loop run. `docs/benchmarks.md` describes every key.

mod fault;
mod values;
mod zones;

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use smart_default::SmartDefault;
use tally_node::ProveMode;

pub use fault::{Action, Fault, Target};
pub use values::{
    Amount, Burst, ClaimDelay, Count, Curve, Drops, Flood, Impatience, Interval, LogNormal,
    PoolLimits, SelfProve, Share, Skew,
};
pub use zones::{Zone, Zones};

/// Milliseconds from the start of the schedule, or a length of time.
pub type Ms = u32;
pub type WalletId = u32;

/// Wallets below this id are servers, and the rest are phones.
pub const FIRST_PHONE: WalletId = 1000;

/// With `--bulk`, the phones whose id this divides stay real. It is a prime, so that they fall evenly
/// among parts and ranges of ids.
pub const REAL_ONE_IN: WalletId = 61;

pub fn stays_real(wallet: WalletId) -> bool {
    wallet >= FIRST_PHONE && wallet.is_multiple_of(REAL_ONE_IN)
}

/// A run keeps a few hundred bytes in memory for each tap.
const MAX_TAPS: f64 = 2e8;
const MAX_OF_A_ROLE: u32 = 192;
const MAX_RUN_S: f64 = 7.0 * 24.0 * 3600.0;
/// Shares that are written to add up to 1 may pass it by a rounding error.
const ROUNDING: f64 = 1e-9;
const AT_ONCE: Interval = Interval { lo: 0.0, hi: 0.0 };

pub fn ms(seconds: f64) -> Ms {
    (seconds * 1000.0).round() as Ms
}

#[derive(Debug, Clone, PartialEq, Deserialize, SmartDefault)]
#[serde(deny_unknown_fields, default)]
pub struct Workload {
    pub seed: i64,
    #[default(Count(10_000))]
    pub wallets: Count,
    #[default(Curve(Vec::new()))]
    pub rate: Curve,
    pub history: Vec<Curve>,
    pub payer_skew: Vec<Skew>,
    pub payee_skew: Vec<Skew>,
    pub bursts: Vec<Burst>,
    #[default(vec![ClaimDelay { share: 1.0, after_s: AT_ONCE }])]
    pub claim: Vec<ClaimDelay>,
    pub respend_share: Share,
    #[default(SelfProve { share: 0.0, proof_ms: LogNormal { median: 1000.0, p99: 1000.0 } })]
    pub self_prove: SelfProve,
    #[default(LogNormal { median: 0.0, p99: 0.0 })]
    pub rtt_ms: LogNormal,
    #[default(Drops { share: 0.0, offline_s: AT_ONCE })]
    pub drop: Drops,
    #[default(Impatience { share: 0.0, every_ms: 2000 })]
    pub impatient: Impatience,
    pub reads_per_payment: Amount,
    #[default(Amount(120.0))]
    pub give_up_s: Amount,
    pub device_race_share: Share,
    pub reclaim_race_share: Share,
    pub hold_share: Share,
    pub duplicate_share: Share,
    pub forged_share: Amount,
    pub stale_share: Amount,
    #[default(ProveMode::Hold)]
    pub prove_mode: ProveMode,
    #[default(PoolLimits { min: 1, start: 1, max: 1 })]
    pub provers: PoolLimits,
    #[default(Count(1))]
    pub slots_per_prover: Count,
    #[default(Interval { lo: 120.0, hi: 180.0 })]
    pub join_delay_s: Interval,
    #[default(Count(3))]
    pub replicas: Count,
    /// These three are in all, dealt out over the zones.
    pub mirrors: u8,
    pub gateways: Option<Count>,
    pub dispatchers: Option<Count>,
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
    pub cold_share: Share,
    pub listening: Count,
    pub background_share: Share,
    pub flood: Option<Flood>,
    #[serde(rename = "zone_rtt_ms")]
    pub zones: Zones,
}

impl Workload {
    /// Each of `overrides` is a line of TOML, such as `seed = 2`, that replaces the file's key.
    pub fn read(path: &Path, overrides: &[String]) -> Result<Self> {
        let read = || Self::parse(&fs::read_to_string(path)?, overrides);
        read().with_context(|| format!("cannot use the workload {}", path.display()))
    }

    pub fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        // From the text first, because only then does an error show its line.
        let mut workload: Self = toml::from_str(text)?;
        let mut table: toml::Table = toml::from_str(text)?;
        for line in overrides {
            let mut apply = || -> Result<Self> {
                table.extend(toml::from_str::<toml::Table>(line)?);
                Ok(table.clone().try_into()?)
            };
            workload = apply().with_context(|| format!("in the override `{line}`"))?;
        }
        workload.check()?;
        Ok(workload)
    }

    /// The last point of `rate`. Nothing that falls due later is started.
    pub fn schedule_end(&self) -> Ms {
        ms(self.rate.last_s())
    }

    pub fn run_end(&self) -> Ms {
        self.schedule_end() + ms(self.give_up_s.0)
    }

    pub fn phones(&self) -> std::ops::Range<WalletId> {
        FIRST_PHONE..self.wallets.0.max(FIRST_PHONE)
    }

    pub fn listeners(&self) -> std::ops::Range<WalletId> {
        FIRST_PHONE..FIRST_PHONE.saturating_add(self.listening.0)
    }

    /// The first listeners have their app in front. The others are in the background.
    pub fn expects_money(&self, wallet: WalletId) -> bool {
        let in_front = f64::from(self.listening.0) * (1.0 - self.background_share.0);
        (FIRST_PHONE..FIRST_PHONE + in_front.round() as u32).contains(&wallet)
    }

    /// How many calls the flood adds to each extra read and each submission at that time.
    pub fn flood_copies(&self, at: Ms) -> u32 {
        let flood = self.flood.filter(|flood| flood.during().contains(&at));
        flood.map_or(0, |flood| flood.times - 1)
    }

    pub fn burst_taps(&self) -> f64 {
        let sizes = self.bursts.iter().map(|burst| f64::from(burst.payments));
        sizes.sum()
    }

    /// Whether any proof is made outside the pool. Those are always timer proofs.
    pub fn generator_proves(&self) -> bool {
        self.self_prove.share > 0.0 || self.forged_share.0 > 0.0 || self.stale_share.0 > 0.0
    }

    /// Adds faults that kill every process at once, evenly spaced, for a second each.
    pub fn add_blackouts(&mut self, count: u32) {
        let gap_s = self.rate.last_s() / (f64::from(count) + 1.0);
        self.faults.extend((1..=count).map(|number| Fault {
            at_s: Amount(gap_s * f64::from(number)),
            target: Target::Everything,
            action: Action::Kill,
            share: None,
            for_s: Some(Amount(1.0)),
        }));
    }

    /// Multiplies the load, and the pool and the listeners with it.
    pub fn scale_load(&mut self, factor: f64) {
        let scale = |count: u32| (f64::from(count) * factor).ceil() as u32;
        for (_, rate) in self.points() {
            *rate *= factor;
        }
        for burst in &mut self.bursts {
            burst.payments = scale(burst.payments);
        }
        self.listening.0 = scale(self.listening.0);
        let PoolLimits { min, start, max } = self.provers;
        self.provers = PoolLimits {
            min: scale(min),
            start: scale(start),
            max: scale(max),
        };
    }

    /// Multiplies every time of the schedule and of the faults, and the join delay.
    pub fn scale_time(&mut self, factor: f64) {
        for (time, _) in self.points() {
            *time *= factor;
        }
        for burst in &mut self.bursts {
            burst.at_s *= factor;
            burst.over_s *= factor;
        }
        for fault in &mut self.faults {
            fault.at_s.0 *= factor;
            fault.for_s = fault.for_s.map(|length| Amount(length.0 * factor));
        }
        if let Some(Flood { during_s, .. }) = &mut self.flood {
            during_s.lo *= factor;
            during_s.hi *= factor;
        }
        self.join_delay_s.lo *= factor;
        self.join_delay_s.hi *= factor;
    }

    /// Ends the schedule at `seconds`, if it is longer.
    pub fn cut_at(&mut self, seconds: f64) {
        if seconds < self.rate.last_s() {
            let last = (seconds, self.rate.at(seconds));
            self.rate.0.retain(|&(time, _)| time < seconds);
            self.rate.0.push(last);
        }
    }

    fn points(&mut self) -> impl Iterator<Item = &mut (f64, f64)> {
        self.history
            .iter_mut()
            .chain([&mut self.rate])
            .flat_map(|curve| &mut curve.0)
    }

    /// The rules that join several keys. Each value has checked itself.
    pub fn check(&self) -> Result<()> {
        let (wallets, phones) = (self.wallets.0, self.phones().len());
        let first = self.rate.0.first().context("`rate` is required")?;
        ensure!(
            first.0 == 0.0,
            "`rate` must start at 0 s, not {} s",
            first.0
        );
        ensure!(
            self.rate.last_s() + self.give_up_s.0 <= MAX_RUN_S,
            "`rate` and `give_up_s` make the run longer than {MAX_RUN_S} s"
        );
        let taps = (self.rate.total() + self.burst_taps())
            * (1.0 + self.forged_share.0 + self.stale_share.0);
        ensure!(
            taps <= MAX_TAPS,
            "the run has about {taps:.0} taps, and the limit is {MAX_TAPS}"
        );
        ensure!(
            wallets >= 2,
            "`wallets` must be at least 2, because nobody pays themselves"
        );
        let no_phones = format!("there are no phones: raise `wallets` above {FIRST_PHONE}");

        for (key, ranges) in [
            ("payer_skew", &self.payer_skew),
            ("payee_skew", &self.payee_skew),
        ] {
            for Skew { ids, .. } in ranges {
                ensure!(
                    ids.end <= wallets,
                    "`{key}` names wallet {}, of only {wallets}",
                    ids.end - 1
                );
            }
            let total = total_share(key, ranges.iter().map(|range| range.share))?;
            ensure!(
                phones > 0 || total >= 1.0 - ROUNDING,
                "`{key}` leaves a share to phones, and {no_phones}"
            );
        }
        total_share("claim", self.claim.iter().map(|delay| delay.share))?;
        for Burst { payer, .. } in &self.bursts {
            ensure!(
                *payer < wallets,
                "`bursts` names wallet {payer}, of only {wallets}"
            );
            ensure!(phones > 0, "`bursts` pay phones, and {no_phones}");
        }
        ensure!(
            phones > 0 || self.reads_per_payment.0 == 0.0,
            "`reads_per_payment` are made by phones, and {no_phones}"
        );
        ensure!(
            self.listening.0 as usize <= phones,
            "`listening` is {}, of only {phones} phones",
            self.listening.0
        );
        ensure!(
            self.slots_per_prover.0 > 0,
            "`slots_per_prover` must be at least 1"
        );
        ensure!(
            matches!(self.replicas.0, 3 | 5),
            "`replicas` must be 3 or 5"
        );
        for (key, count) in [
            ("gateways", self.gateways),
            ("dispatchers", self.dispatchers),
        ] {
            ensure!(
                count.is_none_or(|it| (self.zones.count()..=MAX_OF_A_ROLE).contains(&it.0)),
                "`{key}` must be at least one for each zone, and at most {MAX_OF_A_ROLE}"
            );
        }
        for (number, fault) in (1..).zip(&self.faults) {
            fault
                .check(self.zones)
                .with_context(|| format!("in fault {number}"))?;
        }
        Ok(())
    }
}

fn total_share(key: &str, shares: impl Iterator<Item = f64>) -> Result<f64> {
    let total: f64 = shares.sum();
    ensure!(
        total <= 1.0 + ROUNDING,
        "the shares of `{key}` add up to {total}, which is over 1"
    );
    Ok(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: &str = "rate = [[0, 10], [5, 20]]\n";

    fn error(text: &str) -> String {
        format!("{:#}", Workload::parse(text, &[]).unwrap_err())
    }

    #[test]
    fn every_shipped_workload_parses() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let paths: Vec<_> = fs::read_dir(folder)
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .collect();
        assert!(paths.len() >= 7);
        for path in paths {
            Workload::read(&path, &[]).unwrap();
        }
    }

    #[test]
    fn any_text_is_read_or_refused() {
        let samples = [
            include_str!("../../../../workloads/evening-peak.toml"),
            include_str!("../../../../workloads/expected-surge.toml"),
            include_str!("../../../../workloads/real-work.toml"),
        ];
        tally_fuzz::fuzz_text(&samples, |text| {
            let ordered = |it: Workload| assert!(it.schedule_end() <= it.run_end());
            Workload::parse(text, &[]).map(ordered).is_ok()
        });
    }

    #[test]
    fn a_file_saved_on_windows_reads_the_same() {
        let windows = format!("\u{feff}{RATE}seed = 4\n").replace('\n', "\r\n");
        let plain = Workload::parse(&format!("{RATE}seed = 4"), &[]).unwrap();
        assert_eq!(Workload::parse(&windows, &[]).unwrap(), plain);
    }

    #[test]
    fn integers_and_floats_are_interchangeable_where_the_value_allows() {
        let text = format!("{RATE}wallets = 3e6\ngive_up_s = 7\nrespend_share = 1");
        let workload = Workload::parse(&text, &[]).unwrap();
        assert_eq!(
            (workload.wallets.0, workload.run_end()),
            (3_000_000, 12_000)
        );
    }

    #[test]
    fn each_mistake_is_named() {
        let fault = "[[fault]]\nat_s = 1\nrole = 'leader'\naction = 'kill'\n";
        for (line, expected) in [
            ("walets = 5", "unknown field `walets`"),
            ("wallets = 10.5", "not a whole number"),
            ("wallets = 500", "there are no phones"),
            ("duplicate_share = 1.5", "not a share"),
            ("give_up_s = nan", "not a finite number"),
            ("rtt_ms = [50, 200, 3]", "expected [median, p99]"),
            ("rtt_ms = [200, 50]", "below the median"),
            ("claim = [[0.8, 0, 3], [0.3, 0, 3]]", "`claim` add up to"),
            ("payee_skew = [[9990, 11, 0.1]]", "names wallet 10000"),
            ("provers = [2, 1, 3]", "min <= at start <= max"),
            ("history = [[[0, 1], [0, 2]]]", "times must increase"),
            ("listening = 9001", "of only 9000 phones"),
            ("flood = [1, 2, 0]", "1 to 1000 times"),
            ("replicas = 4", "3 or 5"),
            ("gateways = 0", "`gateways` must be at least one"),
            ("dispatchers = 2\nzone_rtt_ms = [1, 1, 1]", "for each zone"),
            ("zone_rtt_ms = [30, 50]", "expected [a to b"),
            (&fault.replace("leader", "zone"), "needs `zone_rtt_ms`"),
            (&format!("{fault}share = 0.5"), "only for `provers`"),
            (&format!("{fault}until = 3"), "unknown field `until`"),
        ] {
            let message = error(&format!("{RATE}{line}"));
            assert!(message.contains(expected), "{line}: {message}");
        }
        assert!(error("seed = 1").contains("`rate` is required"));
        assert!(error("rate = [[1, 5], [2, 5]]").contains("start at 0 s"));
    }

    #[test]
    fn only_the_first_listeners_expect_money() {
        let text = format!("{RATE}listening = 500\nbackground_share = 0.98");
        let workload = Workload::parse(&text, &[]).unwrap();
        let expecting = (0..2000).filter(|&wallet| workload.expects_money(wallet));
        assert!(expecting.eq(1000..1010));
    }

    #[test]
    fn overrides_replace_keys_and_cutting_keeps_the_curve() {
        let mut workload = Workload::parse(RATE, &["seed=9".to_owned()]).unwrap();
        workload.cut_at(2.5);
        assert_eq!(
            (workload.seed, workload.rate.0),
            (9, vec![(0.0, 10.0), (2.5, 15.0)])
        );
    }
}
