//! The summary, for people.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::{Summary, waits::Waits};

/// More faults than this are shown as their worst.
const FAULTS_LISTED: usize = 24;

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.decimals$}"))
}

fn percent(share: Option<f64>) -> String {
    figure(share.map(|share| share * 100.0), 3) + "%"
}

fn p99(waits: Option<Waits>) -> String {
    figure(waits.map(|waits| waits.p99_ms), 0)
}

fn after(ms: Option<u32>) -> String {
    ms.map_or("never".to_owned(), |ms| format!("after {ms} ms"))
}

/// What the workload file calls a role, an action or a kind of proof.
pub fn name(value: impl Serialize) -> String {
    serde_json::json!(value)
        .as_str()
        .unwrap_or_default()
        .to_owned()
}

impl Display for Summary {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self {
            workload,
            seed,
            replicas,
            taps,
            ..
        } = self;
        let proofs = name(self.prove_mode);
        writeln!(
            f,
            "{workload}: seed {seed}, {replicas} replicas, {proofs} proofs, {taps} taps\n"
        )?;
        self.write_waits(f)?;
        self.write_pool(f)?;
        for (role, usage) in &self.usage {
            writeln!(
                f,
                "{role:<12}{:>9.1} CPU s{:>8} MB at most",
                usage.cpu_s, usage.peak_memory_mb
            )?;
        }
        for it in &self.unpaid {
            let (kind, why) = (name(it.kind), name(it.why).replace('_', " "));
            writeln!(
                f,
                "no receipt: {} {kind} taps from {} to {} s, {why}",
                it.count, it.from_s, it.until_s
            )?;
        }
        writeln!(
            f,
            "outcomes learnt late: {} by the clock, {} with outages and overloads excused",
            self.late_by_the_clock, self.violations.unresolved_payments
        )?;
        writeln!(
            f,
            "told \"accepted\": {} payments, of which {} did not commit\n",
            self.accepted, self.accepted_but_not_committed
        )?;
        self.write_faults(f)?;
        self.write_trouble(f)?;
        write!(f, "{}", self.validity)?;
        self.write_headline(f)
    }
}

impl Summary {
    fn write_waits(&self, f: &mut Formatter) -> fmt::Result {
        let (worst, bulk) = (self.ordinary_worst_10s, self.bulk.as_ref());
        let elsewhere = self
            .ordinary_away_from_faults
            .filter(|_| !self.faults.is_empty());
        writeln!(
            f,
            "{:<34}{:>9}{:>8}{:>8}{:>8}{:>8}{:>11}",
            "ms", "count", "p50", "p99", "p99.9", "max", "unfinished"
        )?;
        for (label, waits) in [
            ("ordinary wait".to_owned(), self.ordinary),
            (
                format!("  worst 10 s, from {} s", worst.map_or(0, |w| w.from_s)),
                worst.map(|w| w.waits),
            ),
            ("  away from faults".to_owned(), elsewhere),
            ("cold wait".to_owned(), self.cold),
            (
                "  in calm".to_owned(),
                self.cold_calm.filter(|_| !self.faults.is_empty()),
            ),
            ("  at the highest rate".to_owned(), self.cold_plateau),
            (
                "the bulk's ordinary wait".to_owned(),
                bulk.and_then(|it| it.ordinary),
            ),
            (
                "the bulk's cold wait".to_owned(),
                bulk.and_then(|it| it.cold),
            ),
            ("notice".to_owned(), self.notice),
            ("impatient phones' wait".to_owned(), self.impatient),
            ("wait of all taps".to_owned(), self.all_taps),
            ("lag of \"expired\"".to_owned(), self.expired_lag),
            ("lag of \"failed\"".to_owned(), self.failed_lag),
            ("claim lag, phones".to_owned(), self.phone_claim_lag),
            (
                format!(
                    "claim lag, busiest server ({})",
                    self.busiest_server.unwrap_or(0)
                ),
                self.busiest_server_claim_lag,
            ),
        ] {
            if let Some(Waits {
                count,
                unfinished,
                p50_ms,
                p99_ms,
                p999_ms,
                max_ms,
            }) = waits
            {
                writeln!(
                    f,
                    "{label:<34}{count:>9}{p50_ms:>8}{p99_ms:>8}{p999_ms:>8}{max_ms:>8}{unfinished:>11}"
                )?;
            }
        }
        writeln!(
            f,
            "reads: {:.0}/s on the plateau, {} failed",
            self.plateau_reads_per_s, self.reads_failed
        )
    }

    fn write_faults(&self, f: &mut Formatter) -> fmt::Result {
        let mut faults: Vec<_> = self.faults.iter().collect();
        if faults.len() > FAULTS_LISTED {
            writeln!(f, "the longest stall of {} faults:", faults.len())?;
            faults = faults
                .into_iter()
                .max_by_key(|after| after.longest_stall_ms)
                .into_iter()
                .collect();
        }
        for after in faults {
            let (fault, stall) = (&after.fault, after.longest_stall_ms);
            let (at, action, role) = (
                f64::from(fault.at_ms) / 1000.0,
                name(fault.action),
                name(fault.role),
            );
            write!(
                f,
                "{at:.0} s {action} {role} ({}): stall {stall}, ",
                fault.hit
            )?;
            write!(f, "unpaid {}, p99 of first 10 s/rest:", after.unpaid_taps)?;
            for (kind, first, rest) in [
                ("ordinary", after.ordinary_next_10s, after.ordinary_rest),
                ("cold", after.cold_next_10s, after.cold_rest),
                ("notice", after.notice_next_10s, after.notice_rest),
            ] {
                if first.is_some() {
                    write!(f, " {kind} {}/{}", p99(first), p99(rest))?;
                }
            }
            if let Some(waits) = after.cold_on_return.or(after.ordinary_on_return) {
                write!(f, ", on its return {}", waits.p99_ms)?;
            }
            if let Some(ratio) = after.survivors_load_ratio {
                write!(f, ", survivors' loads 1 to {ratio:.2}")?;
            }
            match after.caught_up_after_s {
                Some(seconds) => writeln!(f, ", caught up in {seconds:.1} s")?,
                None => writeln!(f)?,
            }
        }
        Ok(())
    }

    fn write_trouble(&self, f: &mut Formatter) -> fmt::Result {
        let trouble = &self.trouble;
        writeln!(
            f,
            "calls for each tap in calm: {}",
            figure(trouble.calm_calls_per_tap, 2)
        )?;
        for recovery in trouble.recoveries.iter().take(FAULTS_LISTED) {
            writeln!(
                f,
                "faults end at {} s: first block {}, then calm {}, new taps' p99 {}, calls up to {} times calm",
                recovery.until_ms / 1000,
                after(recovery.first_block_after_ms),
                after(recovery.calm_after_ms),
                p99(recovery.new_taps),
                figure(recovery.most_calls_against_calm, 2),
            )?;
        }
        if let Some(fall) = &trouble.fall {
            writeln!(
                f,
                "the load falls at {} s: calm {}",
                fall.at_ms / 1000,
                after(fall.calm_after_ms)
            )?;
        }
        if let Some(flood) = &trouble.flood {
            writeln!(
                f,
                "p99 before the flood {}, and in it {}",
                p99(flood.before),
                p99(flood.during)
            )?;
        }
        Ok(())
    }

    fn write_pool(&self, f: &mut Formatter) -> fmt::Result {
        let pool = &self.pool;
        writeln!(
            f,
            "pool: {:.0} provers serving on average, {} prover-seconds a payment, {} ms of CPU a proof",
            pool.mean_provers_serving,
            figure(pool.prover_seconds_per_payment, 3),
            figure(pool.cpu_ms_per_proof, 2),
        )?;
        if let Some(lowest) = pool.slot_use_in_overload.values().copied().reduce(f64::min) {
            let windows = pool.slot_use_in_overload.len();
            writeln!(
                f,
                "overload: {windows} windows of 10 s, lowest slot use {}",
                percent(Some(lowest))
            )?;
        }
        if let Some(joined) = pool.first_new_prover_s {
            let calm = figure(pool.calm_from_s.map(f64::from), 0);
            writeln!(
                f,
                "first new prover at {joined} s; ordinary p99 under 1 s from {calm} s"
            )?;
        }
        Ok(())
    }

    /// The audit's verdict and the run's validity, each with whether it is good.
    pub(super) fn verdicts(&self) -> [(String, bool); 2] {
        let counts = serde_json::json!(self.violations);
        let counts = counts.as_object().into_iter().flatten();
        let found: Vec<_> = counts
            .filter(|(_, count)| **count != 0)
            .map(|(name, count)| format!("{name} {count}"))
            .collect();
        let audit = match found.is_empty() {
            true => "audit clean".to_owned(),
            false => format!("AUDIT FAILED: {}", found.join(", ")),
        };
        let validity = match self.validity.flaw() {
            None => "run valid".to_owned(),
            Some(flaw) => format!("THIS RUN MEASURES NOTHING: {flaw}"),
        };
        [(audit, found.is_empty()), (validity, self.validity.valid)]
    }

    fn write_headline(&self, f: &mut Formatter) -> fmt::Result {
        let servers = figure(self.server_cpu_us_per_transaction, 0);
        write!(f, "CPU us/tx: servers {servers}")?;
        for (role, us) in &self.cpu_us_per_transaction {
            write!(f, " | {role} {us:.0}")?;
        }
        write!(
            f,
            "\n{:.0} tx/s | ordinary p50 {} p99 {} worst-10s {} ms",
            self.plateau_transactions_per_s,
            figure(self.ordinary.map(|waits| waits.p50_ms), 0),
            p99(self.ordinary),
            p99(self.ordinary_worst_10s.map(|window| window.waits)),
        )?;
        let calm = self.ordinary_calm.filter(|_| !self.faults.is_empty());
        for (label, waits) in [
            ("calm", calm),
            ("cold", self.cold),
            ("notice", self.notice),
            ("claim", self.phone_claim_lag),
            ("merchant notice", self.busiest_server_notice),
            ("merchant claim", self.busiest_server_claim_lag),
        ] {
            if waits.is_some() {
                write!(f, " | {label} p99 {}", p99(waits))?;
            }
        }
        if let Some(slowest) = self.burst_completion_ms.iter().copied().reduce(f64::max) {
            write!(f, " | slowest burst {slowest}")?;
        }
        match self.bulk.as_ref().map(|it| it.agrees) {
            Some(true) => write!(f, " | the bulk's waits agree")?,
            Some(false) => write!(f, " | THE BULK'S WAITS DIFFER")?,
            None => {}
        }
        let [(audit, _), (validity, _)] = self.verdicts();
        write!(
            f,
            "\nstall {} ms | unpaid {} | unclaimed {} | waste {} | {audit} | {validity}",
            self.longest_stall_ms,
            percent(Some(self.unpaid_share)),
            self.unfinished_claims,
            percent(self.pool.waste),
        )
    }
}
