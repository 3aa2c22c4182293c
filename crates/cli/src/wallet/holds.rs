//! The commands for holds and mandates.

mod collect;

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use clap::Subcommand;
use serde_json::{Value, json};
use tally_kernel::Address;
use tally_protocol::Hash;
use tally_wallet::{
    Action, Authorisation, Charge, Charged, HoldEntry, HoldRefusal, Key, OpenWallet, Period,
    Schedule, Terms, payout::parse_amount,
};

use super::{
    format_time,
    history::name,
    open::WalletArgs,
    pay::{Naming, order},
    print_json,
};

#[derive(Subcommand)]
pub enum Command {
    /// Set money aside, of which the payee can capture any part until the hold expires.
    Hold {
        #[command(flatten)]
        offer: Offer,
        /// Such as 15min or 7days. What is not captured by then comes back.
        #[arg(long, value_name = "DURATION")]
        expires_in: Period,
    },
    /// Take money from a hold. The rest goes back to its payer.
    Capture {
        #[command(flatten)]
        taking: Taking,
        /// The idempotency key. [default: one that is made from the hold's id]
        #[arg(long)]
        key: Option<Key>,
    },
    /// Give a hold back to its payer, whole.
    Release {
        /// The hold's id.
        hold: Hash,
    },
    /// List the holds and the mandates' periods that this account has given or been given.
    Holds {
        /// Only the hold or mandate with this id.
        hold: Option<Hash>,
        /// Do not catch up with the ledger first.
        #[arg(long)]
        offline: bool,
    },
    /// Let a biller charge this account in each period, or charge such mandates.
    #[command(subcommand)]
    Mandate(MandateCommand),
}

#[derive(Subcommand)]
pub enum MandateCommand {
    /// Set money aside for some periods, in each of which the biller can charge once.
    Create {
        #[command(flatten)]
        offer: Offer,
        /// The length of a period, such as week, month or 3months. The first begins now.
        #[arg(long, value_name = "DURATION", default_value = "month")]
        every: Period,
        /// How many periods to set the amount aside for.
        #[arg(long, value_name = "COUNT")]
        periods: u16,
    },
    /// Take money from a mandate's present period.
    Charge {
        #[command(flatten)]
        taking: Taking,
        /// The idempotency key, which is new for each period.
        #[arg(long)]
        key: Key,
    },
    /// Charge every mandate in a CSV file. It is safe to run again.
    Collect(collect::Args),
    /// End a mandate, as its payer or its biller. All that was not charged goes back.
    Cancel {
        /// The mandate's id.
        mandate: Hash,
    },
}

#[derive(clap::Args)]
pub struct Offer {
    /// The payee's address.
    to: Address,
    /// The most that the payee can take at a time, in minor units.
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: u64,
    /// The idempotency key. [default: a random one]
    #[arg(long)]
    key: Option<Key>,
    /// Up to 140 bytes, such as a booking's or a customer's number.
    #[arg(
        long,
        allow_hyphen_values = true,
        default_value = "",
        hide_default_value = true
    )]
    memo: String,
    /// Try again what has failed or was cancelled, or make what was refused as a possible repeat.
    #[arg(long)]
    again: bool,
}

#[derive(clap::Args)]
pub struct Taking {
    /// The id of the hold or the mandate.
    hold: Hash,
    /// In minor units. [default: all that it holds]
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    /// Try the key again if it has failed or was cancelled.
    #[arg(long)]
    again: bool,
}

pub async fn run(wallet: &WalletArgs, command: Command) -> Result<()> {
    match command {
        Command::Hold { offer, expires_in } => offer.make(wallet, Schedule::Firm(expires_in)).await,
        Command::Mandate(MandateCommand::Create {
            offer,
            every,
            periods,
        }) => offer.make(wallet, Schedule::Mandate(every, periods)).await,
        Command::Capture { taking, key } => {
            let key = key.unwrap_or_else(|| Charge::default_key(&taking.hold));
            taking.capture(wallet, key).await
        }
        Command::Mandate(MandateCommand::Charge { taking, key }) => {
            taking.capture(wallet, key).await
        }
        Command::Mandate(MandateCommand::Collect(args)) => collect::run(wallet, args).await,
        Command::Release { hold } | Command::Mandate(MandateCommand::Cancel { mandate: hold }) => {
            print_holds(
                wallet,
                &wallet
                    .with(async |open| Ok(open.release(hold).await?))
                    .await?,
            )
        }
        Command::Holds { hold, offline } => {
            let entries = match offline {
                true => wallet.book()?.holds(hold.as_ref(), None, usize::MAX)?,
                false => {
                    wallet
                        .with(async |open| Ok(open.holds(hold, None, usize::MAX).await?))
                        .await?
                }
            };
            if hold.is_some() && entries.is_empty() {
                return Err(tally_wallet::Error::from(HoldRefusal::NotFound).into());
            }
            print_holds(wallet, &entries)
        }
    }
}

pub fn terms(again: bool) -> Terms {
    Terms {
        again,
        retry_failed: again,
        ..Terms::default()
    }
}

impl Offer {
    async fn make(self, wallet: &WalletArgs, schedule: Schedule) -> Result<()> {
        let Self {
            to,
            amount,
            key,
            memo,
            again,
        } = self;
        let action = Action::Hold(Authorisation {
            to,
            amount,
            memo,
            schedule,
        });
        order(wallet, Naming::new(key, None), terms(again), action).await
    }
}

impl Taking {
    async fn capture(self, wallet: &WalletArgs, key: Key) -> Result<()> {
        let Self {
            hold,
            amount,
            again,
        } = self;
        let charge = Charge { key, hold, amount };
        let capture = async |open: &OpenWallet| {
            Ok(open
                .capture(super::pay::typed(terms(again)), charge.clone())
                .await?)
        };
        let charged = wallet.with(capture).await?;
        let Charged { amount, commit } = &charged;
        let done = match commit.repeat {
            true => format!("Nothing moved now: this is a repeat. {amount} was captured"),
            false => format!("Captured {amount}"),
        };
        let text = format!(
            "{done} in block {}\nKey: {}\nTransaction: {}",
            commit.height, charge.key, commit.transaction
        );
        wallet.print(&charged_json(&charge, &charged), text)
    }
}

pub fn charged_json(charge: &Charge, Charged { amount, commit }: &Charged) -> Value {
    json!({
        "status": "committed",
        "repeat": commit.repeat,
        "key": charge.key.as_str(),
        "hold": charge.hold,
        "amount": amount,
        "transaction": commit.transaction,
        "height": commit.height,
    })
}

fn print_holds(wallet: &WalletArgs, entries: &[HoldEntry]) -> Result<()> {
    if wallet.json {
        return print_json(&entries);
    }
    let mut out = BufWriter::new(io::stdout());
    writeln!(
        out,
        "{:64}  KIND     ROLE   STATUS           AMOUNT      CAPTURED  EXPIRES               MEMO",
        "ID"
    )?;
    for entry in entries {
        let HoldEntry {
            hold,
            amount,
            captured,
            memo,
            ..
        } = entry;
        let kind = if entry.is_mandate { "mandate" } else { "hold" };
        let role = if entry.is_sent { "payer" } else { "payee" };
        let (status, expires) = (name(&entry.status), format_time(entry.expires_time_ms));
        // Quoted, so that a stranger's memo cannot drive the terminal.
        writeln!(
            out,
            "{hold}  {kind:7}  {role}  {status:9}  {amount:12}  {captured:12}  {expires}  {memo:?}"
        )?;
    }
    Ok(out.flush()?)
}
