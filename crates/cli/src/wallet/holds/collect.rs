//! `tally wallet mandate collect`: a biller's run of charges.

use std::{collections::HashMap, fmt::Write, path::PathBuf};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use tally_protocol::Hash;
use tally_wallet::{
    Charge, Charged, Error, HoldRefusal, OrderError,
    payout::{parse_amount, read_charges},
};

use super::terms;
use crate::wallet::{
    errors::{ErrorReport, OrderStatus},
    open::WalletArgs,
    pay::typed,
};

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with the columns mandate and amount (in minor units).
    file: PathBuf,
    /// The run's name, such as 2027-05. Under one name, each mandate is charged at most once.
    #[arg(long, value_name = "NAME")]
    key: String,
    /// Charge nothing unless all the file's charges come to this sum, in minor units.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, allow_negative_numbers = true)]
    total: Option<u64>,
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
    row: usize,
    mandate: Hash,
    #[serde(flatten)]
    why: ErrorReport,
    /// A repeat may still charge it, in the period that the run is for.
    #[serde(skip)]
    is_open: bool,
}

pub async fn run(wallet: &WalletArgs, args: Args) -> Result<()> {
    let file = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {file}"))?;
    let rows = read(&bytes, args.total, &args.key).context("nothing was charged")?;
    let charges = Vec::from_iter(rows.iter().map(|(_, charge)| charge.clone()));
    let outcomes =
        wallet.with(async |open| Ok(open.capture_each(typed(terms(args.again)), charges).await?));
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

    if !uncharged.is_empty() {
        crate::process::exit(if uncharged.iter().any(|it| it.is_open) {
            3
        } else {
            4
        });
    }
    Ok(())
}

impl Summary {
    fn add(&mut self, row: usize, mandate: Hash, outcome: Result<Charged, Error>) {
        match outcome {
            Ok(Charged { commit, .. }) if commit.repeat => self.repeats += 1,
            Ok(Charged { amount, .. }) => {
                self.charged += 1;
                self.amount += u128::from(amount);
            }
            Err(error) => {
                let may_pass = matches!(
                    error,
                    Error::Refused(OrderError::Forbidden(_) | OrderError::TooManyOrders)
                        | Error::Hold(HoldRefusal::NotOpen)
                );
                let why = ErrorReport::of(&error.into());
                let is_open =
                    may_pass || why.status == OrderStatus::Unknown || why.code == "unavailable";
                self.uncharged.push(Uncharged {
                    row,
                    mandate,
                    why,
                    is_open,
                });
            }
        }
    }
}

/// Each charge with its row's number.
fn read(bytes: &[u8], total: Option<u64>, name: &str) -> Result<Vec<(usize, Charge)>> {
    let (mut rows, mut numbers) = (Vec::new(), HashMap::new());
    for row in read_charges(bytes, total)? {
        let (number, hold, amount) = (row.number, row.mandate, Some(row.amount));
        if let Some(earlier) = numbers.insert(hold, number) {
            bail!("rows {earlier} and {number} have the same mandate");
        }
        let key = Charge::key_in_run(name, &hold)?;
        rows.push((number, Charge { key, hold, amount }));
    }
    Ok(rows)
}

#[test]
fn a_file_gives_the_same_charges_however_a_spreadsheet_saves_it() {
    let (one, other) = (Hash([0xab; 32]), Hash([2; 32]));
    for text in [
        format!("name;mandate;amount\nZoë;{one};1 250\nBo;{other};5\n"),
        format!("name\tmandate\tamount\r\nZoë\t{one}\t1250\r\n \r\nBo\t{other}\t5\r\n\t\t\r\n"),
        format!("sep=,\nMay\n\nMandate,Amount\n{one},1250\n{other},5\nTotal,1255\n"),
    ] {
        let latin_1 = Vec::from_iter(text.chars().map(|it| it as u8));
        let rows = read(&latin_1, Some(1255), "may").unwrap();
        assert_eq!(
            Vec::from_iter(rows.iter().map(|(_, it)| (it.hold, it.amount))),
            [(one, Some(1250)), (other, Some(5))]
        );
        assert!(read(&latin_1, Some(1250), "may").is_err());
    }
}

#[test]
fn a_file_that_can_be_misread_is_refused_whole() {
    let read = |text: &str, name| read(text.as_bytes(), None, name);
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
    for text in [
        format!("mandate,amount,amount\n{one},1,a"),
        format!("mandate,amount,note\n{one},1,250"),
        format!("mandate,amount,currency\n{one},1,EUR\n{other},1,USD"),
        format!("mandate,amount,name\n{one},1,\"Ann\n{other},1,Bo"),
    ] {
        assert!(read(&text, "may").is_err(), "{text}");
    }
}

#[test]
fn a_row_that_a_cap_or_a_signer_holds_up_stays_open_and_one_over_its_mandate_does_not() {
    use tally_kernel::Forbidden::{BalanceCap, Declined};
    let mut summary = Summary::default();
    for refusal in [
        OrderError::Forbidden(BalanceCap).into(),
        OrderError::Forbidden(Declined).into(),
        HoldRefusal::NotOpen.into(),
        HoldRefusal::OverLimit(5).into(),
        HoldRefusal::Cancelled.into(),
    ] {
        summary.add(1, Hash([1; 32]), Err(refusal));
    }
    let are_open = Vec::from_iter(summary.uncharged.iter().map(|it| it.is_open));
    assert_eq!(are_open, [true, true, true, false, false]);
}
