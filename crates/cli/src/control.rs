//! `tally control`: freeze accounts, cap the supply, and ask for permits.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tally_cluster::{Operator, accounts_in};
use tally_node::{Role, files};
use tally_page::views::parse_account;
use tally_protocol::Control;

pub type Args = crate::network::OperatorArgs<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Accept no transaction of an account. It can still be paid, but cannot claim.
    Freeze {
        /// Its id or address.
        account: String,
    },
    /// Accept its transactions again.
    Unfreeze {
        /// Its id or address.
        account: String,
    },
    /// Accept no mint that takes the supply above an amount.
    Ceiling {
        #[arg(required_unless_present = "remove")]
        amount: Option<u64>,
        #[arg(long, conflicts_with = "amount")]
        remove: bool,
    },
    /// Say whether an account needs a permit to open. Open accounts never do.
    Permits { setting: Setting },
    /// Let accounts open.
    Permit {
        /// Their ids or addresses.
        #[arg(required_unless_present = "file")]
        accounts: Vec<String>,
        /// A file with one on each line.
        #[arg(long)]
        file: Option<PathBuf>,
    },
    /// Show the controls in force.
    Show {
        #[arg(long)]
        json: bool,
    },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Setting {
    On,
    Off,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = args.folder.open()?;
    ensure!(
        operator.folder().config.role != Role::Monitor
            || matches!(args.command, Command::Show { .. }),
        "a monitor can only read: use an officer's or the operator's folder"
    );
    let parse = |account: &str| parse_account(&operator.genesis().network(), account.trim());
    let control = match args.command {
        Command::Freeze { account } => Control::Freeze(parse(&account)?),
        Command::Unfreeze { account } => Control::Unfreeze(parse(&account)?),
        Command::Ceiling { amount, .. } => Control::Ceiling(amount),
        Command::Permits { setting } => Control::RequirePermits(setting == Setting::On),
        Command::Permit { accounts, file } => {
            let named =
                |text: &str| parse(text).with_context(|| format!("{text:.80?} is not an account"));
            let mut accounts: Vec<_> =
                accounts.iter().map(|it| named(it)).collect::<Result<_>>()?;
            if let Some(file) = file {
                accounts.extend(files::read_lines(&file, named)?);
            }
            ensure!(!accounts.is_empty(), "the file names no account");
            operator.permit(&accounts).await?;
            println!(
                "Accounts that may now open, or are open: {}.",
                accounts.len()
            );
            return Ok(());
        }
        Command::Show { json } => return show(&operator, json).await,
    };
    let height = operator.control(control).await?;
    println!("In force as of block {height}: {control}.");
    Ok(())
}

async fn show(operator: &Operator, as_json: bool) -> Result<()> {
    let rules = operator.rules(&[]).await?;
    let frozen: Vec<_> = accounts_in(&rules.frozen).collect();
    if as_json {
        let shown = json!({
            "height": rules.height,
            "ceiling": rules.ceiling,
            "requires_permits": rules.requires_permits,
            "unused_permits": rules.unused_permits,
            "frozen": frozen,
        });
        println!("{shown}");
        return Ok(());
    }
    println!("As of block {}:", rules.height);
    println!("{}", Control::Ceiling(rules.ceiling));
    let permits = Control::RequirePermits(rules.requires_permits);
    println!("{permits} ({} unused)", rules.unused_permits);
    frozen.iter().for_each(|it| println!("frozen: {it}"));
    Ok(())
}
