//! `tally status`: whether payments work, and what every node says about itself.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tally_cluster::{Fullness, NodeReport, Operator, Survey};

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, or the operator's or a monitor's.
    #[arg(long)]
    dir: PathBuf,
    /// First wait up to this long for all to be well, as between planned restarts. With the
    /// operator's folder, this also begins a network that has never run, and finishes a change of
    /// the replicas.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
    /// Begin the chain although the network was made over a day ago. It must never have run.
    #[arg(long, requires = "wait")]
    begin: bool,
    /// Print the nodes as a JSON list.
    #[arg(long)]
    json: bool,
    /// With --json, list how full each role is in place of the nodes.
    #[arg(long, requires = "json")]
    roles: bool,
}

/// Fails unless payments work, every node is ready, none has an alarm, and any one may be stopped.
pub async fn run(args: Args) -> Result<()> {
    // The register may list nodes that another copy of the folder has issued.
    _ = Operator::open(&args.dir)?.read_snapshot().await;
    let operator = Operator::open(&args.dir)?;
    let deadline = Instant::now() + Duration::from_secs(args.wait.into());
    let mut survey = survey_and_allow_leap(&operator).await;
    let mut outcome = check(&operator, &survey).await;
    while outcome.is_err() && Instant::now() < deadline {
        if operator.begin_if_new(args.begin).await? {
            eprintln!("The network is new, and its replicas have begun the chain.");
        }
        if survey.reports.iter().all(NodeReport::is_well)
            && operator
                .finish_change_of_replicas()
                .await
                .is_ok_and(|it| it)
        {
            eprintln!("A block's proof now takes a majority of the present replicas.");
        }
        tokio::time::sleep(POLL).await;
        survey = survey_and_allow_leap(&operator).await;
        outcome = check(&operator, &survey).await;
    }
    if args.roles {
        println!("{}", serde_json::to_string_pretty(&survey.fullness())?);
    } else if args.json {
        println!("{}", serde_json::to_string_pretty(&survey.reports)?);
    } else {
        println!("{}.\n", survey.verdict());
        print_fullness(&survey.fullness());
        print_table(&survey.reports);
    }
    // It must not fail the wait between two restarts of that upgrade.
    if let Some(warning) = crate::upgrade::unfinished(&operator)? {
        eprintln!("\n{warning}");
    }
    outcome
}

async fn survey_and_allow_leap(operator: &Operator) -> Survey {
    let survey = operator.survey().await;
    for report in &survey.reports {
        operator.allow_awaited_leap(&report.status).await;
    }
    survey
}

async fn check(operator: &Operator, survey: &Survey) -> Result<()> {
    operator.check_none_is_shut_out(&survey.reports)?;
    let (verdict, nodes) = (survey.verdict(), survey.reports.len());
    let unwell = survey.reports.iter().filter(|it| !it.is_well()).count();
    ensure!(
        unwell == 0,
        "{unwell} of {nodes} nodes are not ready or have an alarm. {verdict}"
    );
    let is_settled = survey.unsettled_gateway().is_none();
    ensure!(verdict.payments_work && is_settled, "{verdict}");
    operator.check_revocations_are_whole().await?;
    // The upgrade's last step ends them.
    ensure!(
        !operator.lists_revoked_officer()? || operator.admits_release_5()?,
        "a revoked officer's certificates still count: run `tally tier officers`"
    );
    ensure!(
        !operator.has_unfinished_resume()?,
        "a resume has not finished: run `tally backup resume` again"
    );
    // A folder that reaches only status ports may lack the charter that has finished it.
    let charter = operator.keyring().keys();
    let is_outdated = (survey.reports.iter()).any(|it| it.status.charter > charter.serial);
    ensure!(
        is_outdated || !charter.lets_a_minority_prove(),
        "a change of the replicas is not finished, and a minority of their keys could forge a \
         receipt: run `tally credential publish`"
    );
    Ok(())
}

fn print_fullness(rows: &[Fullness]) {
    let Some(width) = rows.iter().map(|it| it.detail.len()).max() else {
        return;
    };
    println!(
        "{:<14} FULL  {:<width$}  FOR MORE ROOM",
        "FULLEST FIRST", "LIMIT"
    );
    for Fullness {
        of,
        percent,
        detail,
        remedy,
        ..
    } in rows
    {
        println!("{of:<14} {percent:>3}%  {detail:<width$}  {remedy}");
    }
    println!();
}

fn print_table(reports: &[NodeReport]) {
    println!(
        "{:<14} {:<5} {:<14} {:>10}",
        "NODE", "READY", "STATE", "HEIGHT"
    );
    for NodeReport {
        node,
        status,
        remarks,
    } in reports
    {
        let ready = if status.ready { "yes" } else { "no" };
        let height = status
            .height
            .map_or("-".to_owned(), |height| height.to_string());
        let line = format!(
            "{node:<14} {ready:<5} {:<14} {height:>10}  {remarks}",
            status.state
        );
        println!("{}", line.trim_end());
    }
}
