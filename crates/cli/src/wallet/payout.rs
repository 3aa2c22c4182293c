//! `tally wallet payout`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use tally_wallet::{
    OpenWallet,
    payout::{Name, Payout, RowNumbers, parse_amount, read_sheet},
};

use super::open::WalletArgs;

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with the columns address, amount (in minor units) and, if you like, memo.
    file: PathBuf,
    /// Names the payout. Needed once an earlier payout has paid anyone in the file. [default: a hash of its payments]
    #[arg(long, value_name = "NAME")]
    key: Option<String>,
    /// Pay rows that were cancelled, or that another payout has paid in the last three days.
    #[arg(long, requires = "key")]
    again: bool,
    /// Pay these rows even if they are cancelled or uncertain, such as 2,5-9. They are numbered as in a spreadsheet.
    #[arg(long, value_name = "ROWS", requires = "key", conflicts_with = "again")]
    include: Option<RowNumbers>,
    /// Pay nothing unless all the file's payments come to this sum, in minor units.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, allow_negative_numbers = true)]
    total: Option<u64>,
    /// Check the file and the funds, and pay nothing.
    #[arg(long)]
    check: bool,
    /// The file's text encoding, if it has no byte-order mark.
    #[arg(long, default_value = "utf-8")]
    encoding: String,
}

pub async fn run(wallet: &WalletArgs, args: Args) -> Result<()> {
    let file = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {file}"))?;
    let network = wallet.book()?.network()?.keyring.network();
    let rows = read_sheet(&bytes, &args.encoding, args.total, &network);
    let rows = rows.with_context(|| format!("nothing was paid from {file}"))?;
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} paid, {eta} left")?;
    let name = match (args.key, args.include) {
        (None, _) => Name::Automatic,
        (Some(name), _) if args.again => Name::Again(name),
        (Some(name), Some(rows)) => Name::Including(name, rows),
        (Some(name), None) => Name::Given(name),
    };
    let pay = async |open: &OpenWallet| {
        let payout = Payout::check(open, rows, name).await?;
        if args.check {
            return Ok(payout.summary);
        }
        let bar = ProgressBar::new(payout.summary.payments as u64).with_style(style);
        let bar = bar.with_position(payout.summary.paid_before as u64);
        bar.tick();
        Ok(payout.pay(|paid| bar.set_position(paid as u64)).await?)
    };
    let summary = wallet.with(pay).await?;
    let (name, payments, total) = (&summary.name, summary.payments, summary.total);
    let mut text = format!("Payout {name}: {payments} payments, {total} in all\n");
    text += &match (summary.paid_before, summary.paid_now) {
        (before, _) if before == payments => {
            "Nothing moved now: this is a repeat, and all were paid before.".to_owned()
        }
        (before, now) if args.check => {
            let uncertain = summary.uncertain.len();
            let left = payments - before - now - summary.cancelled - uncertain;
            match uncertain {
                0 => format!("Checked. {left} are still to pay."),
                _ => {
                    format!("Checked. {left} are still to pay, and {uncertain} more are uncertain.")
                }
            }
        }
        (0, now) => format!("Paid {now}."),
        (before, now) => format!("Paid {now} now, and {before} before."),
    };
    wallet.print(&summary, text)
}
