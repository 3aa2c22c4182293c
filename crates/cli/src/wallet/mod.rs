//! `tally wallet` and `tally receipt`.

mod claim;
mod errors;
mod history;
mod holds;
mod list;
mod open;
mod pay;
mod payout;
mod periods;
mod phrase;
mod policy;
pub mod receipt;
mod recover;
mod request;
mod serve;
mod setup;
mod signer;
mod watch;

use std::{io::Write, path::PathBuf};

use anyhow::Result;
use clap::Subcommand;
use serde::Serialize;
use serde_json::json;
use tally_wallet::{Action, Key, Terms, payout::parse_amount};

use self::{errors::ErrorReport, open::WalletArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    wallet: WalletArgs,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a wallet for a new account, and show its recovery phrase once.
    New(setup::NewArgs),
    /// Make a wallet for an existing account from its recovery phrase, read from standard input.
    Restore(setup::RestoreArgs),
    /// Print a view key, with which `restore --view` makes a wallet that reads and cannot spend.
    ExportView,
    /// Show the address that others pay.
    Address,
    /// Show the balance, and what waits in notes.
    Balance {
        /// Do not catch up with the ledger first.
        #[arg(long)]
        offline: bool,
    },
    /// Pay an address or a payment request, and wait for the receipt.
    Pay(pay::PayArgs),
    /// Make all the payments of a CSV file in one transaction, or none of them.
    PayList(list::Args),
    /// Stop an unfinished order on every device, and say whether that was in time.
    Cancel {
        /// The order's idempotency key.
        key: Key,
    },
    /// Give a claimed payment back to its return address, whole or in part.
    Refund(pay::RefundArgs),
    #[command(flatten)]
    Holds(holds::Command),
    /// Claim the notes that were paid to this account.
    Claim {
        /// Claim the one note in a payer's receipt.
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
    },
    /// Take back reclaimable payments that were not claimed.
    Reclaim {
        /// One payment's key. It waits for that payment's time. [default: all that are ready]
        key: Option<Key>,
    },
    /// List what was sent and received.
    History(history::Args),
    /// Write a period's statement, and move its received payments out of the wallet's file.
    ClosePeriod(periods::Args),
    /// Add money to the issuer's account. The amount is public.
    Mint(SupplyArgs),
    /// Take money out of circulation from the issuer's account. The amount is public.
    Redeem(SupplyArgs),
    /// Show the money in circulation, with the block that attests it.
    Supply(history::SupplyArgs),
    /// Claim notes as they arrive, and print each payment as a line of JSON.
    Watch(watch::Args),
    /// Print each final payment as a line of JSON, whether or not it is claimed.
    Arrivals(watch::ArrivalsArgs),
    /// Let many programs on this machine pay, refund and read payments, over HTTP.
    Serve(Box<serve::Args>),
    /// Pay every row of a CSV file. It is safe to run again.
    Payout(payout::Args),
    /// Make a payment request, as a URI and a QR code.
    Request(request::Args),
    /// Show whether a request is open, paid, expired or withdrawn.
    RequestStatus { id: String },
    /// End an open request. A payment of its link is late from then on.
    WithdrawRequest { id: String },
    /// Print the receipt of one payment, for `tally receipt verify`.
    Receipt {
        /// The payment's idempotency key.
        key: Key,
        /// Do not ask the ledger whether another device has made the payment, or taken it back.
        #[arg(long)]
        offline: bool,
    },
    /// After a theft: shut out every other device. It reads the recovery phrase from standard input.
    Rotate(setup::SeedSource),
    #[command(flatten)]
    Policies(policy::Command),
    /// Regain an account whose phrase is lost, through its guardians.
    #[command(subcommand)]
    Recover(recover::Command),
    /// Set, change or remove the passphrase.
    Passphrase(setup::PassphraseArgs),
    /// Take the gateways from a newer client.json of the same network.
    Network { file: PathBuf },
}

#[derive(clap::Args)]
struct SupplyArgs {
    /// In minor units.
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: u64,
    /// The idempotency key. [default: a random one]
    #[arg(long)]
    key: Option<Key>,
    /// Try again what has failed or was cancelled, or make what was refused as a possible repeat.
    #[arg(long)]
    again: bool,
}

impl SupplyArgs {
    async fn order(self, wallet: &WalletArgs, action: fn(u64) -> Action) -> Result<()> {
        let naming = pay::Naming::new(self.key, None);
        let terms = Terms {
            again: self.again,
            retry_failed: self.again,
            ..Terms::default()
        };
        pay::order(wallet, naming, terms, action(self.amount)).await
    }
}

pub async fn run(Args { wallet, command }: Args) -> Result<()> {
    let Err(error) = execute(&wallet, command).await else {
        return Ok(());
    };
    let refusal = ErrorReport::of(&error);
    eprintln!("error: {}", refusal.error);
    if wallet.json {
        // The exit code stands even if nobody reads this.
        _ = print_json(&refusal);
    }
    tally_node::logs::flush();
    crate::process::exit(refusal.exit_code())
}

async fn execute(wallet: &WalletArgs, command: Command) -> Result<()> {
    match command {
        Command::New(args) => setup::new(wallet, args).await,
        Command::Restore(args) => setup::restore(wallet, args).await,
        Command::Address => {
            let address = wallet.book()?.address()?;
            wallet.print(
                &json!({"address": address, "account": address.account}),
                address,
            )
        }
        Command::Balance { offline } => history::balance(wallet, offline).await,
        Command::Pay(args) => pay::pay(wallet, args).await,
        Command::Cancel { key } => pay::cancel(wallet, key).await,
        Command::Refund(args) => pay::refund(wallet, args).await,
        Command::Holds(command) => holds::run(wallet, command).await,
        Command::ExportView => setup::export_view(wallet).await,
        Command::Serve(args) => serve::run(wallet, *args).await,
        Command::Claim { receipt } => claim::claim(wallet, receipt).await,
        Command::Reclaim { key } => claim::reclaim(wallet, key).await,
        Command::History(args) => history::run(wallet, args).await,
        Command::ClosePeriod(args) => periods::run(wallet, args).await,
        Command::Mint(args) => args.order(wallet, Action::Mint).await,
        Command::Redeem(args) => args.order(wallet, Action::Redeem).await,
        Command::Watch(args) => watch::run(wallet, args).await,
        Command::Arrivals(args) => watch::arrivals(wallet, args).await,
        Command::Payout(args) => payout::run(wallet, args).await,
        Command::PayList(args) => list::run(wallet, args).await,
        Command::Supply(args) => history::supply(wallet, args).await,
        Command::Request(args) => request::run(wallet, args).await,
        Command::RequestStatus { id } => request::status(wallet, &id).await,
        Command::WithdrawRequest { id } => request::withdraw(wallet, &id).await,
        Command::Receipt { key, offline } => receipt::show(wallet, &key, offline).await,
        Command::Rotate(source) => setup::rotate(wallet, source).await,
        Command::Policies(command) => policy::run(wallet, command).await,
        Command::Recover(command) => recover::run(wallet, command).await,
        Command::Passphrase(args) => setup::passphrase(wallet, args),
        Command::Network { file } => setup::network(wallet, &file),
    }
}

/// Unlike `println!`, a closed pipe is an error and not a panic.
fn print(text: impl std::fmt::Display) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn print_json(value: &impl Serialize) -> Result<()> {
    print(serde_json::to_string(value)?)
}

fn format_time(time_ms: u64) -> String {
    // The end of the year 9999. A stranger chooses a note's reclaim time.
    const LATEST_MS: u64 = 253_402_300_799_000;
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(time_ms.min(LATEST_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}
