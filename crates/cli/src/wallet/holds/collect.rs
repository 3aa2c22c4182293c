//! `tally wallet mandate collect`: a biller's run of charges.

use std::{collections::HashMap, fmt::Write, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tally_node::files;
use tally_protocol::Hash;
use tally_wallet::{Charge, Charged, Error, payout::parse_amount};

use super::terms;
use crate::wallet::{
    errors::{ErrorReport, OrderStatus},
    open::WalletArgs,
};

#[derive(clap::Args)]
pub struct Args {
    /// It has the columns `mandate` and `amount`, under a header row.
    file: PathBuf,
    /// The run's name, such as 2027-05. Under one name, each mandate is charged at most once.
    #[arg(long, value_name = "NAME")]
    key: String,
    /// Try the charges again that have failed or were cancelled.
    #[arg(long)]
    again: bool,
}

#[derive(Default, Serialize)]
struct Summary {
    /// By this run, and their sum.
    charged: usize,
    amount: u128,
    /// By an earlier run of that name.
    repeats: usize,
    uncharged: Vec<Uncharged>,
}

#[derive(Serialize)]
struct Uncharged {
    row: u64,
    mandate: Hash,
    #[serde(flatten)]
    why: ErrorReport,
}

pub async fn run(wallet: &WalletArgs, args: Args) -> Result<()> {
    let rows = read(&files::read_text(&args.file)?, &args.key).context("nothing was charged")?;
    let charges = Vec::from_iter(rows.iter().map(|(_, charge)| charge.clone()));
    let outcomes =
        wallet.with(async |open| Ok(open.capture_each(terms(args.again), charges).await?));
    let mut summary = Summary::default();
    for ((row, charge), outcome) in rows.into_iter().zip(outcomes.await?) {
        summary.add(row, charge.hold, outcome);
    }
    let Summary {
        charged,
        amount,
        repeats,
        uncharged,
    } = &summary;
    let mut text = format!(
        "Charged now: {charged}, for {amount}\nCharged before: {repeats}\nNot charged: {}",
        uncharged.len()
    );
    for Uncharged { row, why, .. } in uncharged {
        write!(text, "\nRow {row}: {why}")?;
    }
    wallet.print(&summary, text)?;
    let is_open =
        |it: &Uncharged| it.why.status == OrderStatus::Unknown || it.why.code == "unavailable";
    if !uncharged.is_empty() {
        crate::process::exit(if uncharged.iter().any(is_open) { 3 } else { 4 });
    }
    Ok(())
}

impl Summary {
    fn add(&mut self, row: u64, mandate: Hash, outcome: Result<Charged, Error>) {
        match outcome {
            Ok(Charged { commit, .. }) if commit.repeat => self.repeats += 1,
            Ok(Charged { amount, .. }) => {
                self.charged += 1;
                self.amount += u128::from(amount);
            }
            Err(error) => {
                let why = ErrorReport::of(&error.into());
                self.uncharged.push(Uncharged { row, mandate, why });
            }
        }
    }
}

/// Each charge with its line. A row with more cells than the header is refused, since `12,50` makes one.
fn read(text: &str, name: &str) -> Result<Vec<(u64, Charge)>> {
    let mut table = csv::ReaderBuilder::new()
        .trim(csv::Trim::All)
        .from_reader(text.as_bytes());
    let header = table.headers()?.clone();
    let column = |title: &str| {
        let found =
            Vec::from_iter((0..header.len()).filter(|it| header[*it].eq_ignore_ascii_case(title)));
        ensure!(
            found.len() == 1,
            "the first row must name one column {title:?}, between commas"
        );
        Ok(found[0])
    };
    let (mandate, amount) = (column("mandate")?, column("amount")?);
    let (mut rows, mut lines) = (Vec::new(), HashMap::new());
    for cells in table.records() {
        let cells = cells?;
        let line = cells.position().map_or(0, csv::Position::line);
        let hold: Hash = cells[mandate]
            .parse()
            .with_context(|| format!("row {line} has no mandate's id"))?;
        let amount = parse_amount(&cells[amount]).with_context(|| format!("row {line}"))?;
        if let Some(earlier) = lines.insert(hold, line) {
            bail!("rows {earlier} and {line} have the same mandate");
        }
        let (key, amount) = (Charge::key_in_run(name, &hold)?, Some(amount));
        rows.push((line, Charge { key, hold, amount }));
    }
    Ok(rows)
}

#[test]
fn a_file_that_can_be_misread_is_refused_whole() {
    let (one, other) = (Hash([1; 32]), Hash([2; 32]));
    let rows = read(
        &format!("\u{feff}Name,Amount,mandate\r\nAnn, 12 ,{one}\r\nBo,5,{other}\r\n"),
        "may",
    )
    .unwrap();
    assert_eq!(
        Vec::from_iter(rows.iter().map(|(_, it)| (it.hold, it.amount))),
        [(one, Some(12)), (other, Some(5))]
    );
    for rest in [
        format!("{one},12,50"),
        format!("{one},12.50"),
        format!("{one},"),
        format!("{one},1\n{one},2"),
        "17,1".into(),
    ] {
        assert!(
            read(&format!("mandate,amount\n{rest}"), "may").is_err(),
            "{rest}"
        );
    }
    assert!(read("mandate,amount,amount\n", "may").is_err());
}
