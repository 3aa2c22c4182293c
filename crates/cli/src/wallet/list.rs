//! `tally wallet pay-list`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tally_wallet::{Action, Error, Key, OpenWallet, Terms, payout::read_sheet};

use super::{
    open::WalletArgs,
    pay::{ask_if_repeat, commit_json, typed, unprinted},
};

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file as for `payout`, in UTF-8, with up to 1,024 payments.
    file: PathBuf,
    /// Names the list. Payment n has the idempotency key NAME/n.
    #[arg(long, value_name = "NAME")]
    key: String,
    /// Pay what was refused as a possible repeat.
    #[arg(long)]
    again: bool,
}

pub async fn run(
    wallet: &WalletArgs,
    Args {
        file,
        key: name,
        again,
    }: Args,
) -> Result<()> {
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
        let terms = typed(Terms {
            again,
            ..Terms::default()
        });
        let commits = open
            .order_all_on(terms, orders.clone())
            .await
            .map_err(|why| ask_if_repeat(name_the_list(why)))?;
        let text = match commits.iter().filter(|it| !it.repeat).count() {
            0 => "Nothing moved now: this is a repeat, and all were paid before.".to_owned(),
            paid => format!("Paid {paid} in one transaction."),
        };
        let answers = (orders.iter().zip(&commits))
            .map(|((key, action), commit)| commit_json(open, key, action, commit));
        wallet
            .print(&Vec::from_iter(answers), text)
            .map_err(|why| unprinted(&orders[0].0, &commits[0], why))
    };
    wallet.with(pay).await
}

/// The user is told which `--key` shows the earlier payments. A payment's own key would name a new list.
fn name_the_list(mut error: Error) -> Error {
    if let Error::Repeat(key, _) = &mut error
        && let Some(Ok(name)) = key
            .as_str()
            .rsplit_once('/')
            .map(|(name, _)| Key::new(name))
    {
        *key = name;
    }
    error
}
