//! `tally tier`: caps and fees, for all accounts and for single ones.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tally_cluster::Operator;
use tally_kernel::Address;
use tally_page::views::parse_account;
use tally_protocol::{Fee, NetworkId, Tier, Tiers};
use tally_wallet::Certificate;

pub type Args = crate::network::OperatorArgs<Command>;

const MAX_NAME_BYTES: usize = 32;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set the tier of every account that has no certificate. A limit that is left out is lifted.
    Base {
        #[command(flatten)]
        terms: Terms,
        /// After so many transactions in all, an account must become ruled to move money, which wallets of
        /// 0.4.0 cannot do. Until then it pays no fee, and the daily cap only bounds each transaction.
        #[arg(long, value_name = "COUNT")]
        plain_transactions: Option<u64>,
        #[command(flatten)]
        timing: Timing,
    },
    /// Print a certificate that puts one account in a tier of its own. Its wallet must add it.
    Issue {
        /// Its id or address.
        account: String,
        /// What its wallet calls the tier.
        name: String,
        #[command(flatten)]
        terms: Terms,
        /// It holds for today and so many more days.
        #[arg(long, default_value_t = 365)]
        days: u16,
    },
    /// Let the present officers issue certificates. Those of any other officer stop counting.
    Officers {
        #[command(flatten)]
        timing: Timing,
    },
    /// Show the base tier, and whose certificates count.
    Show {
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args, Default)]
pub struct Timing {
    /// Change the tiers or their officers without waiting for accepted payments, which that may end.
    #[arg(long)]
    now: bool,
}

impl Timing {
    pub async fn run<T>(
        &self,
        operator: &Operator,
        order: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let say = || {
            eprintln!(
                "Waiting for the payments that gateways have called accepted. --now does not wait."
            )
        };
        match self.now {
            true => order.await,
            false => operator.between_promises(say, order).await,
        }
    }

    pub async fn end_revoked_certificates(&self, operator: &Operator) -> Result<()> {
        if operator.lists_revoked_officer()? {
            let dropped = self.run(operator, operator.drop_revoked_officers()).await;
            dropped
                .context("the rest is done, but a revoked officer's certificates still count")?;
            println!(
                "Accounts whose certificate a revoked officer issued are now in the base tier."
            );
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Terms {
    /// An account claims no payment that would leave it with more.
    #[arg(long, value_name = "AMOUNT")]
    balance_cap: Option<u64>,
    /// The most that an account sends in a day.
    #[arg(long, value_name = "AMOUNT")]
    daily_cap: Option<u64>,
    /// The share of each payment that an account takes in: 150 is 1.5%.
    #[arg(long, value_name = "N", requires = "collector", value_parser = clap::value_parser!(u16).range(1..=i64::from(Fee::WHOLE)))]
    fee_basis_points: Option<u16>,
    /// The address that the fees are paid to.
    #[arg(long, value_name = "ADDRESS", requires = "fee_basis_points")]
    collector: Option<Address>,
    /// An account pays its fees once they add up to this.
    #[arg(
        long,
        value_name = "AMOUNT",
        default_value_t = Fee::USUAL_SWEEP_AT,
        requires = "collector"
    )]
    sweep_at: u64,
}

impl Terms {
    fn tier(&self, network: &NetworkId, name: String) -> Result<Tier> {
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
            "a tier's name is 1 to {MAX_NAME_BYTES} bytes of plain text"
        );
        if let Some(collector) = self.collector {
            collector.check_network(network)?;
            ensure!(
                collector.is_sealable(),
                "nothing can be sealed to the collector's address"
            );
        }
        Ok(Tier {
            name,
            balance_cap: self.balance_cap,
            daily_cap: self.daily_cap,
            fee: self
                .fee_basis_points
                .zip(self.collector)
                .map(|(basis_points, to)| Fee {
                    basis_points,
                    sweep_at: self.sweep_at,
                    collector: (to.account, to.sealing_key, to.tag),
                }),
        })
    }
}

pub async fn run(args: Args) -> Result<()> {
    let operator = args.folder.open()?;
    let network = operator.genesis().network();
    match args.command {
        Command::Base {
            terms,
            plain_transactions,
            timing,
        } => {
            let base = terms.tier(&network, "base".to_owned())?;
            ensure!(
                plain_transactions.is_some() || (base.daily_cap.is_none() && base.fee.is_none()),
                "a daily cap and a fee bind only ruled accounts: say with --plain-transactions how long an account may stay plain"
            );
            let set = |tiers: &mut Tiers, _: &_| {
                (tiers.base, tiers.plain_last_nonce) = (base.clone(), plain_transactions)
            };
            println!(
                "The base tier is in force as of block {}.",
                timing.run(&operator, operator.amend_tiers(set)).await?
            );
        }
        Command::Issue {
            account,
            name,
            terms,
            days,
        } => {
            let (account, tier) = (
                parse_account(&network, account.trim())?,
                terms.tier(&network, name)?,
            );
            println!(
                "{}",
                Certificate(operator.issue_tier(account, tier, days).await?.into())
            );
        }
        Command::Officers { timing } => {
            let height = timing.run(&operator, operator.name_tier_officers()).await?;
            println!(
                "As of block {height}, only the present officers' and the authority's certificates count."
            );
        }
        Command::Show { json } => {
            let register = operator.snapshot().await?.register;
            let rulebook = register
                .rulebook()
                .context("the network has no rulebook yet")?;
            let shown = describe(
                &network,
                rulebook.serial,
                rulebook.tiers().cloned().unwrap_or_default(),
            );
            match shown.as_object().filter(|_| !json) {
                None => println!("{shown}"),
                Some(fields) => fields
                    .iter()
                    .filter(|it| !it.1.is_null())
                    .for_each(|(name, value)| println!("{name}: {value}")),
            }
        }
    }
    Ok(())
}

fn describe(network: &NetworkId, serial: u32, tiers: Tiers) -> Value {
    let fee = tiers.base.fee;
    let address = |(account, sealing_key, tag)| Address {
        network: network.prefix(),
        account,
        sealing_key,
        tag,
    };
    json!({
        "rulebook": serial,
        "balance_cap": tiers.base.balance_cap,
        "daily_cap": tiers.base.daily_cap,
        "fee_basis_points": fee.map(|it| it.basis_points),
        "sweep_at": fee.map(|it| it.sweep_at),
        "collector": fee.map(|it| address(it.collector)),
        "plain_transactions": tiers.plain_last_nonce,
        "officers": tiers.officers,
    })
}
