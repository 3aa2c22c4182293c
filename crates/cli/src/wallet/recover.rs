//! `tally wallet recover`: regain an account through its guardians.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tally_kernel::SignerKey;
use tally_wallet::{
    Action, Governance, Key, OpenWallet, RecoveryRequest, approve_recovery, request_recovery,
};

use super::{
    format_time,
    open::WalletArgs,
    policy::{govern, read_document},
    setup::{NewArgs, read_phrase},
};
use crate::network::NetworkArg;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a request for the guardians. It reads a new phrase, from `member new`, on standard input.
    Request {
        /// The account's kit.
        kit: PathBuf,
        #[command(flatten)]
        network: NetworkArg,
    },
    /// As a guardian, approve a request and print it. It reads the guardian's phrase on standard input.
    Approve {
        request: PathBuf,
        /// An address of the account that you guard for this person, from your own records.
        #[arg(long, value_name = "ADDRESS")]
        account: String,
        /// The new key, as the account's owner has told it to you in person.
        #[arg(long, value_name = "KEY")]
        heir: String,
        #[command(flatten)]
        network: NetworkArg,
    },
    /// Make the new wallet, and start the delay. It reads the new phrase on standard input.
    Start {
        /// The account's kit.
        kit: PathBuf,
        /// The request, as each guardian has returned it.
        #[arg(required = true)]
        approved: Vec<PathBuf>,
        #[command(flatten)]
        new: NewArgs,
    },
    /// After the delay, take the account and print its kit. It reads the new phrase on standard input.
    Finish,
    /// Stop a recovery that you did not ask for.
    Veto {
        /// The idempotency key. [default: a random one]
        #[arg(long)]
        key: Option<Key>,
    },
}

pub async fn run(wallet: &WalletArgs, command: Command) -> Result<()> {
    let patience = wallet.options(None)?.patience;
    match command {
        Command::Request { kit, network } => {
            let (kit, network) = (read_document(&kit)?, network.read()?);
            print_request(
                wallet,
                request_recovery(&network, &kit, &read_phrase()?, patience).await?,
            )
        }
        Command::Approve {
            request,
            account,
            heir,
            network,
        } => {
            let (mut request, network) = (read_document(&request)?, network.read()?);
            approve_recovery(
                &network,
                &mut request,
                (&account, &heir),
                &read_phrase()?,
                patience,
            )
            .await?;
            print_request(wallet, request)
        }
        Command::Start { kit, approved, new } => {
            let copies: Result<_> = approved.iter().map(|it| read_document(it)).collect();
            let request = RecoveryRequest::merged(copies?)?;
            let (kit, (network, seed, options)) = (read_document(&kit)?, new.read(wallet)?);
            let (open, pending) = OpenWallet::start_recovery(
                &wallet.path,
                &network,
                (&kit, &request),
                &seed,
                options,
            )
            .await?;
            open.close().await;
            let text = format!(
                "Unless it is vetoed, run `recover finish` from {} on.",
                format_time(pending.ready_time_ms)
            );
            wallet.print(&json!({"status": "pending", "recovery": pending}), text)
        }
        Command::Finish => {
            let seed = read_phrase()?;
            let kit = wallet
                .with(async |open| Ok(open.finish_recovery(&seed).await?))
                .await?;
            eprintln!(
                "The account is yours. Keep its kit: your phrase and your guardians need it."
            );
            let printed =
                wallet.print(&json!({"status": "committed", "kit": kit.to_string()}), kit);
            printed.context("run `tally wallet policy kit` for the kit")
        }
        Command::Veto { key } => {
            let veto =
                async |open: &OpenWallet| govern(open, key, Action::Govern(Governance::Veto)).await;
            let answer = wallet.with(veto).await?;
            wallet.print(
                &answer,
                format_args!("No recovery was pending after block {}.", answer["height"]),
            )
        }
    }
}

fn print_request(wallet: &WalletArgs, request: RecoveryRequest) -> Result<()> {
    let (account, heir) = (request.account, SignerKey::from(request.heir).to_string());
    eprintln!("This asks that the account {account} go to the key {heir}");
    wallet.print(&request_json(&request), request)
}

pub fn request_json(request: &RecoveryRequest) -> Value {
    let heir = SignerKey::from(request.heir).to_string();
    json!({"request": request.to_string(), "account": request.account, "heir": heir})
}
