//! `tally wallet pay-list`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tally_wallet::{Action, Key, OpenWallet, payout::read_sheet};

use super::{open::WalletArgs, pay::commit_json};

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file as for `payout`, in UTF-8, with up to 1,024 payments.
    file: PathBuf,
    /// Names the list. Payment n has the idempotency key NAME/n.
    #[arg(long, value_name = "NAME")]
    key: String,
}

pub async fn run(wallet: &WalletArgs, Args { file, key: name }: Args) -> Result<()> {
    let bytes = std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let network = wallet.book()?.network()?.keyring.network();
    let rows = read_sheet(&bytes, "utf-8", None, &network);
    let mut orders = Vec::new();
    for (row, number) in rows.context("nothing was paid")?.into_iter().zip(1..) {
        orders.push((
            Key::new(&format!("{name}/{number}"))?,
            Action::Pay(row.payment),
        ));
    }
    let pay = async |open: &OpenWallet| {
        let commits = open.order_all(orders.clone()).await?;
        let text = match commits.iter().filter(|it| !it.repeat).count() {
            0 => "Nothing moved now: this is a repeat, and all were paid before.".to_owned(),
            paid => format!("Paid {paid} in one transaction."),
        };
        let answers = (orders.iter().zip(&commits))
            .map(|((key, action), commit)| commit_json(open, key, action, commit));
        wallet.print(&Vec::from_iter(answers), text)
    };
    wallet.with(pay).await
}
