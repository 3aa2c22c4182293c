//! Runs the real dispatcher and scaler in virtual time, job by job, against modelled wallets.

mod agenda;
mod kubernetes;
mod mailboxes;
mod policies;
mod promises;
mod queues;
mod record;
mod wallets;
mod week;
mod world;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_bench::workload::{Action, FIRST_PHONE, Ms, Target, Workload};

use mailboxes::Mailboxes;
pub use policies::{Policies, QueueKind, ScalerKind};
pub use record::{Record, Second, Waits};
pub use world::simulate;

/// Keeps a scaled run within the ids of wallets and the memory of one machine.
const MAX_SCALE: f64 = 100.0;

#[derive(clap::Args)]
pub struct Args {
    /// A workload file, as for `tally bench`.
    #[arg(required_unless_present = "week")]
    file: Option<PathBuf>,
    /// Run a week whose daily peaks reach the file's last rate, or 9,500 payments a second with no file.
    #[arg(long)]
    week: bool,
    /// Cut the week into this many parts, which run in parallel.
    #[arg(long, default_value_t = 56, requires = "week", value_parser = clap::value_parser!(u32).range(1..=168))]
    parts: u32,
    /// Replace a key of the workload, as in --set give_up_s=15.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Multiply the load, the wallets and the pool.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Also run the baseline and other policies, and print a table of wait against cost.
    #[arg(long)]
    compare: bool,
    /// Write each second's figures to this CSV file.
    #[arg(long, value_name = "FILE", conflicts_with = "compare")]
    seconds: Option<PathBuf>,
    #[command(flatten)]
    policies: Policies,
}

pub fn run(args: Args) -> Result<()> {
    args.policies.check()?;
    let parts = args.parts()?;
    let mut waiting = vec![Mailboxes::empty(&parts[0].0)];
    for (workload, warm_up) in &parts[..parts.len() - 1] {
        let mut next = waiting[waiting.len() - 1].clone();
        let measured = 1.0 - f64::from(*warm_up) / f64::from(workload.schedule_end());
        if args.policies.late_claims {
            next.skip(workload, (workload.rate.total() * measured) as u64);
        }
        waiting.push(next);
    }
    let run = |policies: &Policies| {
        let parts = parts.par_iter().zip(&waiting).with_max_len(1);
        let records = parts.map(|((workload, warm_up), waiting)| {
            world::simulate_from(waiting, workload, policies, *warm_up)
        });
        records
            .reduce_with(Record::append)
            .expect("there is at least one part")
    };
    if args.compare {
        let row = |policies: &Policies| (policies.name(), figures(&run(policies)));
        print_table(
            &args
                .policies
                .comparison()
                .par_iter()
                .with_max_len(1)
                .map(row)
                .collect::<Vec<_>>(),
        );
        return Ok(());
    }
    let create = |path: &PathBuf| {
        csv::Writer::from_path(path).with_context(|| format!("cannot write {}", path.display()))
    };
    let file = args.seconds.as_ref().map(create).transpose()?;
    let record = run(&args.policies);
    println!("{:26} {}", "policy", args.policies.name());
    for (name, value) in figures(&record).into_iter().chain(details(&record)) {
        println!("{name:26} {value}");
    }
    if let Some(mut file) = file {
        record
            .seconds()
            .iter()
            .try_for_each(|second| file.serialize(second))?;
        file.flush()?;
    }
    Ok(())
}

impl Args {
    /// Each run, with its warm-up.
    fn parts(&self) -> Result<Vec<(Workload, Ms)>> {
        ensure!(
            self.scale > 0.0 && self.scale <= MAX_SCALE,
            "--scale must be above 0 and at most {MAX_SCALE}"
        );
        let workload = match &self.file {
            Some(file) => Workload::read(file, &self.overrides)?,
            None => Workload::parse(week::KEYS, &self.overrides)?,
        };
        let mut parts = match self.week {
            true => week::parts(&workload, self.parts),
            false => vec![(workload, 0)],
        };
        let ignored = unmodelled(&parts[0].0);
        if !ignored.is_empty() {
            eprintln!("note: the simulation leaves out {}", ignored.join(", "));
        }
        for (workload, _) in &mut parts {
            scale(workload, self.scale);
        }
        Ok(parts)
    }
}

/// With the phones scaled too, each is as busy as before, so as many claims share a transaction.
pub fn scale(workload: &mut Workload, factor: f64) {
    workload.scale_load(factor);
    let phones = (workload.phones().len() as f64 * factor).ceil() as u32;
    if phones > 0 {
        workload.wallets.0 = FIRST_PHONE.saturating_add(phones);
    }
    // So is each server, or its claims would take a larger part of a smaller pool.
    let groups = workload
        .payer_skew
        .iter_mut()
        .chain(&mut workload.payee_skew);
    for ids in groups.map(|it| &mut it.ids).filter(|_| factor < 1.0) {
        let end = ids.start + (ids.len() as f64 * factor).ceil() as u32;
        *ids = ids.start.min(workload.wallets.0 - 1)..end.min(workload.wallets.0);
    }
}

/// What the workload asks for that would cost the pool something.
fn unmodelled(workload: &Workload) -> Vec<&'static str> {
    let other_faults = workload
        .faults
        .iter()
        .any(|f| f.target != Target::Provers || f.action != Action::Kill);
    let keys = [
        ("respend_share", workload.respend_share.0 > 0.0),
        ("drop", workload.drop.share > 0.0),
        ("device_race_share", workload.device_race_share.0 > 0.0),
        ("reclaim_race_share", workload.reclaim_race_share.0 > 0.0),
        ("duplicate_share", workload.duplicate_share.0 > 0.0),
        ("faults other than killing provers", other_faults),
    ];
    keys.into_iter()
        .filter(|(_, used)| *used)
        .map(|(key, _)| key)
        .collect()
}

type Figures = Vec<(&'static str, String)>;

fn seconds(wait: f64) -> String {
    match wait {
        f64::INFINITY => "never".to_owned(),
        ..10.0 => format!("{wait:.2} s"),
        _ => format!("{wait:.1} s"),
    }
}

fn figures(record: &Record) -> Figures {
    let unpaid = record.all.unfinished as f64 / record.all.count().max(1) as f64;
    vec![
        ("p50", seconds(record.all.quantile_s(0.5))),
        ("p99", seconds(record.all.quantile_s(0.99))),
        (
            "worst 10 s, ordinary p99",
            seconds(record.worst_window_p99_s()),
        ),
        (
            "unpaid",
            format!("{} ({:.2}%)", record.all.unfinished, unpaid * 100.0),
        ),
        ("claim lag p99", seconds(record.claims.quantile_s(0.99))),
        ("waste", format!("{:.2}%", record.waste() * 100.0)),
        ("provers serving", format!("{:.0}", record.mean_serving())),
        ("cost", format!("{:.2}x", record.cost())),
        (
            "proofs a payment",
            format!("{:.3}", record.proofs_per_payment()),
        ),
        (
            "slot-seconds a payment",
            format!("{:.3}", record.slot_seconds_per_payment()),
        ),
    ]
}

fn details(record: &Record) -> Figures {
    let at = |second: Option<usize>| {
        second.map_or("never".to_owned(), |second| format!("second {second}"))
    };
    let mean = |waits: &Waits| {
        if waits.count() == 0 {
            "-".to_owned()
        } else {
            format!("{:.2} s", waits.mean_s())
        }
    };
    let least_use = record.least_use_in_overload();
    vec![
        ("taps", record.all.count().to_string()),
        ("p99.9", seconds(record.all.quantile_s(0.999))),
        ("mean wait, patient", mean(&record.ordinary)),
        ("mean wait, impatient", mean(&record.impatient)),
        ("payments accepted", record.promises.payments.to_string()),
        ("claims accepted", record.promises.claims.to_string()),
        (
            "accepted and not proved",
            record.promises.broken.to_string(),
        ),
        ("claims unfinished", record.claims.unfinished.to_string()),
        (
            "least use in overload",
            least_use.map_or("-".to_owned(), |share| format!("{:.1}%", share * 100.0)),
        ),
        ("first new prover", at(record.first_join_s())),
        ("ordinary p99 under 1 s", at(record.calm_from_s())),
    ]
}

/// In Markdown.
fn print_table(rows: &[(String, Figures)]) {
    let names: Vec<_> = rows[0].1.iter().map(|(name, _)| *name).collect();
    println!(
        "| policy | {} |\n|---|{}",
        names.join(" | "),
        "---|".repeat(names.len())
    );
    for (policy, figures) in rows {
        let values: Vec<_> = figures.iter().map(|(_, value)| value.as_str()).collect();
        println!("| {policy} | {} |", values.join(" | "));
    }
}
