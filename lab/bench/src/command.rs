//! `tally bench`.

use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use tally_cluster::Operator;
use tally_node::{NodeFolder, Role};
use tokio::task::block_in_place;
use tokio_util::sync::CancellationToken;

use crate::{
    Accounts,
    audit::{Findings, read_back},
    clock::Clock,
    generator::{Generator, Options},
    history::{Growth, History},
    output::Run,
    parts::{Parts, RunName},
    plan::{Part, Plan},
    record::Record,
    servers::{Servers, Settings, give_prover_keys, inflict, watch},
    setup, told,
    workload::{Count, Workload},
};

/// From the end of the set-up to second 0.
const COUNTDOWN: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// A workload file, such as workloads/evening-peak.toml.
    file: PathBuf,
    /// Where to write payments.csv, seconds.csv, audit.json, summary.json and report.html.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Make the cluster here, and keep it [default: a scratch folder in --out]
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    data: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    generator: Options,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    growth: Growth,
    #[command(flatten)]
    existing: Existing,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Changing the workload")]
struct Changes {
    #[arg(long)]
    seed: Option<i64>,
    #[arg(long)]
    replicas: Option<u32>,
    /// Replace any key, in TOML: --set give_up_s=15 --set 'fault=[]'
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Multiply the rates, the bursts, the listeners and the pool.
    #[arg(long, value_name = "FACTOR", value_parser = positive, default_value_t = 1.0)]
    scale: f64,
    /// Multiply the times of the schedule and of the faults, and the join delay.
    #[arg(long, value_name = "FACTOR", value_parser = positive, default_value_t = 1.0)]
    scale_time: f64,
    /// End the schedule here.
    #[arg(long, value_name = "SECONDS", value_parser = positive)]
    until: Option<f64>,
    /// Kill every server and prover at once this many times, evenly spaced, for 1 s each.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    blackouts: u16,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Driving a cluster that is already running")]
struct Existing {
    /// The operator's folder of a network made with `tally init --bench-wallets N`.
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Pass over this many funded accounts, which earlier runs have used.
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "cluster")]
    skip_wallets: u32,
    #[command(flatten)]
    parts: Parts,
    /// The faults that the cluster met, which the audit and the summary then allow for. It is read
    /// when the run has ended.
    #[arg(
        long,
        value_name = "FILE",
        requires = "cluster",
        conflicts_with = "part"
    )]
    faults: Option<PathBuf>,
    /// Run nothing: put a key for each of the workload's prover nodes into this prover's folder,
    /// for `tally prover --host`.
    #[arg(long, value_name = "DIR", requires = "cluster", conflicts_with_all = ["part", "merge"])]
    give_prover_keys: Option<PathBuf>,
}

fn positive(text: &str) -> Result<f64> {
    let number: f64 = text.parse()?;
    ensure!(number > 0.0 && number.is_finite(), "it must be above 0");
    Ok(number)
}

/// Fails if the audit finds a violation, or if the run measures nothing.
pub async fn run(args: Args, shutdown: CancellationToken) -> Result<()> {
    let workload = Arc::new(args.workload()?);
    setup::create_folder(&args.out)?;
    let run = async {
        match &args.existing.cluster {
            Some(dir) if let Some(prover) = &args.existing.give_prover_keys => {
                let folder = NodeFolder::inspect(prover)?;
                ensure!(
                    folder.peer().role == Role::Prover,
                    "{} is not a prover's folder",
                    prover.display()
                );
                give_prover_keys(&Operator::open(dir)?, &workload, &[folder]).await
            }
            Some(dir) => args.drive_existing(Operator::open(dir)?, workload).await,
            None => args.drive_own(workload).await,
        }
    };
    shutdown
        .run_until_cancelled(run)
        .await
        .context("interrupted")?
}

impl Args {
    fn workload(&self) -> Result<Workload> {
        let changes = &self.changes;
        let mut workload = Workload::read(&self.file, &changes.set)?;
        workload.seed = changes.seed.unwrap_or(workload.seed);
        workload.replicas = changes.replicas.map_or(workload.replicas, Count);
        workload.scale_load(changes.scale);
        workload.scale_time(changes.scale_time);
        workload.cut_at(changes.until.unwrap_or(f64::INFINITY));
        workload.add_blackouts(changes.blackouts.into());
        workload.check()?;
        Ok(workload)
    }

    async fn drive_own(&self, workload: Arc<Workload>) -> Result<()> {
        let began = Instant::now();
        let (plan, mut accounts) = (
            Arc::new(block_in_place(|| Plan::new(&workload, 1))),
            Accounts::generate(),
        );
        let scratch = setup::scratch_folder(&self.out)?;
        let (dir, logs) = (
            self.data.as_deref().unwrap_or(scratch.path()),
            self.out.join("logs"),
        );
        let funded =
            accounts.funded_with_idle(plan.accounts(&workload), self.growth.idle_accounts.into());
        let run = async {
            let servers = Arc::new(
                Servers::start(&workload, dir, funded, &self.settings, &self.growth).await?,
            );
            accounts.first_note = servers.history.next_position();
            let operator = servers.cluster.operator();
            let generator = Generator::prepare(
                operator,
                accounts,
                &workload,
                &plan,
                Part::WHOLE,
                self.generator,
            )
            .await?;
            let (end, clock) = (
                workload.run_end(),
                Clock::starting_at(SystemTime::now() + COUNTDOWN)?,
            );
            eprintln!(
                "set up in {:.1} s; running for {} s",
                began.elapsed().as_secs_f64(),
                end.div_ceil(1000)
            );
            let helpers = generator.pids.clone();
            let (mut record, (seconds, usage), faults, ()) = tokio::try_join!(
                generator.run(clock),
                watch(operator, Part::WHOLE, Some(&servers), &helpers, clock, end),
                inflict(servers.clone(), &workload, clock),
                servers.start_scaler(&workload, clock),
            )?;
            (record.servers, record.usage, record.faults) = (seconds, usage, faults);
            servers.revive_replicas()?;
            let findings = read_back(operator, &servers.history, &workload, &plan, &record).await;
            let crashes = servers.crashes();
            crashes.iter().for_each(|crash| eprintln!("{crash}"));
            let mut findings = findings?;
            findings.violations.unordered_crashes = crashes.len() as u64;
            anyhow::Ok((record, findings))
        };
        let result = run.await;
        if self.data.is_none() {
            _ = fs::remove_dir_all(&logs);
            _ = fs::rename(dir.join("logs"), &logs);
        }
        let (record, findings) = result?;
        self.report(&workload, &plan, &record, &findings)
    }

    async fn drive_existing(&self, operator: Operator, mut workload: Arc<Workload>) -> Result<()> {
        let (existing, genesis) = (&self.existing, operator.genesis());
        Arc::make_mut(&mut workload).replicas = Count(operator.keyring().replica_count() as u32);
        let name = RunName::new(genesis.network(), &workload);
        let part = existing.parts.part();
        let plan = Arc::new(block_in_place(|| Plan::new(&workload, part.of)));
        let play = self.run_part(&operator, &workload, &plan, part);
        let Some(mut record) = existing.parts.gather(&self.out, name, play).await? else {
            return Ok(());
        };
        if let Some(file) = &existing.faults {
            let (start, end) = (record.start_unix_ms, workload.run_end());
            record.faults = told::read(file, operator.layout(), start, end)?;
        }
        let findings = read_back(&operator, &History::default(), &workload, &plan, &record).await?;
        self.report(&workload, &plan, &record, &findings)
    }

    async fn run_part(
        &self,
        operator: &Operator,
        workload: &Arc<Workload>,
        plan: &Arc<Plan>,
        part: Part,
    ) -> Result<Record> {
        let (genesis, skipped) = (operator.genesis(), u64::from(self.existing.skip_wallets));
        let accounts = Accounts::load(operator, skipped)?;
        let (needed, funded) = (
            skipped + plan.accounts(workload),
            genesis.funding().accounts,
        );
        ensure!(
            needed <= funded,
            "the run needs {needed} funded accounts, and this network has {funded}"
        );
        ensure!(
            workload.faults.is_empty(),
            "faults can be inflicted only on the benchmark's own cluster: leave them out with --set 'fault=[]', and list your own with --faults"
        );
        ensure!(
            genesis.parameters().allow_timer_proofs || !workload.generator_proves(),
            "`self_prove`, `forged_share` and `stale_share` need a network made with --timer-proofs"
        );
        let wallets = (plan.payments.iter()).flat_map(|payment| [payment.payer, payment.payee]);
        let wallets = wallets.filter(|&wallet| part.holds(wallet));
        accounts.ensure_unused(operator, wallets).await?;
        let mut options = self.generator;
        options.meets_other_faults = self.existing.faults.is_some();
        let generator =
            Generator::prepare(operator, accounts, workload, plan, part, options).await?;
        let start = self.existing.parts.start();
        let clock = Clock::starting_at(start.unwrap_or(SystemTime::now() + COUNTDOWN))?;
        let helpers = generator.pids.clone();
        let (mut record, seen) = tokio::try_join!(
            generator.run(clock),
            watch(operator, part, None, &helpers, clock, workload.run_end())
        )?;
        (record.servers, record.usage) = seen;
        Ok(record)
    }

    fn report(
        &self,
        workload: &Workload,
        plan: &Plan,
        record: &Record,
        findings: &Findings,
    ) -> Result<()> {
        let name = &self.file.file_name().unwrap_or_default().to_string_lossy();
        let summary = block_in_place(|| {
            Run {
                name,
                workload,
                plan,
                record,
                findings,
            }
            .write(&self.out)
        })?;
        println!("{summary}");
        if !findings.violations.is_clean() {
            bail!(
                "the audit found violations: see {}",
                self.out.join("audit.json").display()
            );
        }
        match summary.validity.flaw() {
            Some(flaw) => bail!("this run measures nothing: {flaw}"),
            None => Ok(()),
        }
    }
}
