//! Policies, their members, and the orders that several members must approve.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tally_kernel::SignerKey;
use tally_node::files;
use tally_wallet::{
    Action, Approved, DocumentError, Governance, Key, Limits, OpenWallet, Origin, PaymentRequest,
    PolicyStatus, Proposed, Seed, Terms, WrittenProposal, new_phrase, payment_to_propose,
    payout::parse_amount,
};

use super::{
    format_time,
    history::print_balance,
    open::WalletArgs,
    pay::commit_json,
    setup::{NewArgs, read_phrase},
};

/// An order that waits for approvals is not made, and has not failed.
const NEEDS_APPROVAL_EXIT_CODE: i32 = 7;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say which keys may do what with the account.
    #[command(subcommand)]
    Policy(PolicyCommand),
    /// Make or show a key that a policy can name. It needs no wallet.
    #[command(subcommand)]
    Member(MemberCommand),
    /// Make a wallet for an account whose policy names the phrase on standard input.
    Join {
        /// The output of `policy kit`.
        kit: PathBuf,
        /// Act with the key that made the account, even if a policy has named the phrase's member key.
        #[arg(long)]
        as_maker: bool,
        #[command(flatten)]
        new: NewArgs,
    },
    /// Carry out an order, or print a proposal if other keys must approve it.
    Propose {
        /// The idempotency key.
        #[arg(long, global = true)]
        key: Option<Key>,
        /// Carry out what was refused as a possible repeat.
        #[arg(long, global = true)]
        again: bool,
        #[command(subcommand)]
        order: ProposedOrder,
    },
    /// Show what a proposal would do. It needs no wallet.
    Proposal { file: PathBuf },
    /// Approve a proposal. It is carried out if that is enough, or else printed for the next approver.
    Approve {
        file: PathBuf,
        /// Approve what was refused as a possible repeat.
        #[arg(long)]
        again: bool,
    },
    /// Show the caps and the fee that the operator has set for the account.
    Limits,
    /// Move the account to another tier.
    #[command(subcommand)]
    Tier(TierCommand),
}

#[derive(clap::Subcommand)]
pub enum TierCommand {
    /// Take up a certificate from the operator, or print a proposal if other keys must approve that.
    Add {
        certificate: PathBuf,
        /// The idempotency key. [default: a random one]
        #[arg(long)]
        key: Option<Key>,
    },
}

#[derive(clap::Subcommand)]
pub enum PolicyCommand {
    /// Print the policy, what each role has used today, and any pending recovery.
    Show,
    /// Set the policy. After an account's first, older wallets can still pay it, but can no longer use it.
    Set {
        #[command(flatten)]
        policy: PolicyFile,
        /// The idempotency key. [default: a random one]
        #[arg(long)]
        key: Option<Key>,
    },
    /// Print the kit that members join with, and that a recovery needs.
    Kit,
    /// Move an account of version 1 to version 2, or print a proposal if other keys must approve that.
    ///
    /// Update all of the account's devices first: one of 0.5.0 stops until it is updated.
    Upgrade {
        /// The idempotency key. [default: a random one]
        #[arg(long)]
        key: Option<Key>,
    },
}

#[derive(clap::Subcommand)]
pub enum MemberCommand {
    /// Make a phrase, and show it once with its key.
    New,
    /// Show the key of the phrase on standard input.
    Key,
}

#[derive(clap::Subcommand)]
pub enum ProposedOrder {
    /// Pay an address or a payment request.
    Pay {
        to: PaymentRequest,
        #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
        amount: Option<u64>,
        #[arg(long)]
        memo: Option<String>,
    },
    /// Set the policy.
    Policy(PolicyFile),
    /// Add money to the issuer's account.
    Mint {
        #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
        amount: u64,
    },
    /// Take money out of circulation from the issuer's account.
    Redeem {
        #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
        amount: u64,
    },
}

#[derive(clap::Args)]
pub struct PolicyFile {
    /// The policy, in JSON.
    file: PathBuf,
    /// Allow a policy in which none of the keys that govern now goes on governing.
    #[arg(long)]
    hand_over: bool,
}

impl PolicyFile {
    async fn order(&self, open: &OpenWallet) -> Result<Action> {
        Ok(open
            .policy_order(files::read_json(&self.file)?, self.hand_over)
            .await?)
    }
}

pub fn read_document<T: std::str::FromStr<Err = DocumentError>>(file: &Path) -> Result<T> {
    (files::read_text(file)?.parse()).with_context(|| format!("cannot use {}", file.display()))
}

pub async fn run(wallet: &WalletArgs, command: Command) -> Result<()> {
    match command {
        Command::Policy(PolicyCommand::Show) => show(
            wallet,
            wallet.with(async |open| Ok(open.policy().await?)).await?,
        ),
        Command::Policy(PolicyCommand::Set { policy, key }) => {
            let set = async |open: &OpenWallet| govern(open, key, policy.order(open).await?).await;
            let set = async |open: &OpenWallet| tally_wallet::as_one_call(set(open)).await;
            let answer = wallet.with(set).await?;
            let text = match answer["repeat"] == true {
                true => "Nothing changed now: this is a repeat. That policy was set in block",
                false => "The policy was set in block",
            };
            wallet.print(&answer, format_args!("{text} {}.", answer["height"]))
        }
        Command::Policy(PolicyCommand::Kit) => {
            let kit = wallet.with(async |open| Ok(open.kit().await?)).await?;
            wallet.print(&json!({"kit": kit.to_string()}), kit)
        }
        Command::Policy(PolicyCommand::Upgrade { key }) => {
            govern_or_propose(wallet, key, Governance::Upgrade).await
        }
        Command::Member(MemberCommand::New) => {
            let phrase = new_phrase(&mut rand::rng());
            let key = SignerKey::from(Seed::from_phrase(&phrase)?.member_key()).to_string();
            let text = "Write down this phrase. It is not stored, and not shown again:";
            wallet.print(
                &json!({"key": key, "phrase": *phrase}),
                format_args!("Key: {key}\n\n{text}\n\n{}", *phrase),
            )
        }
        Command::Member(MemberCommand::Key) => {
            let key = SignerKey::from(read_phrase()?.member_key());
            wallet.print(&json!({"key": key.to_string()}), key)
        }
        Command::Join { kit, as_maker, new } => {
            let (kit, (network, seed, options)) = (read_document(&kit)?, new.read(wallet)?);
            let origin = if as_maker {
                Origin::Maker
            } else {
                Origin::Member
            };
            let open =
                OpenWallet::join_as(origin, &wallet.path, &network, &kit, &seed, options).await?;
            let balance = open.balance().await;
            open.close().await;
            print_balance(wallet, balance?)
        }
        Command::Propose { key, again, order } => {
            let key = key.context("give a --key, under which the order is made at most once")?;
            let propose = async |open: &OpenWallet| {
                let action = match order {
                    ProposedOrder::Pay { to, amount, memo } => {
                        payment_to_propose(&to.with_memo(memo)?, amount)?
                    }
                    ProposedOrder::Policy(policy) => policy.order(open).await?,
                    ProposedOrder::Mint { amount } => Action::Mint(amount),
                    ProposedOrder::Redeem { amount } => Action::Redeem(amount),
                };
                propose(open, typed_terms(again), key, action).await
            };
            let propose = async |open: &OpenWallet| tally_wallet::as_one_call(propose(open)).await;
            print_approved(wallet, wallet.with(propose).await?)
        }
        Command::Limits => show_limits(
            wallet,
            wallet.with(async |open| Ok(open.limits().await?)).await?,
        ),
        Command::Tier(TierCommand::Add { certificate, key }) => {
            let add = Governance::AddTier(read_document(&certificate)?);
            govern_or_propose(wallet, key, add).await
        }
        Command::Proposal { file } => {
            let shown = WrittenProposal::of(&read_document(&file)?)?;
            wallet.print(&shown, serde_json::to_string_pretty(&shown)?)
        }
        Command::Approve { file, again } => {
            let proposed = read_document(&file)?;
            print_approved(
                wallet,
                wallet
                    .with(async |open| approve(open, typed_terms(again), proposed).await)
                    .await?,
            )
        }
    }
}

async fn govern_or_propose(wallet: &WalletArgs, key: Option<Key>, order: Governance) -> Result<()> {
    let (key, action) = (key.unwrap_or_else(Key::random), Action::Govern(order));
    let propose = async |open: &OpenWallet| propose(open, Terms::default(), key, action).await;
    print_approved(wallet, wallet.with(propose).await?)
}

fn show(wallet: &WalletArgs, status: PolicyStatus) -> Result<()> {
    // Standard output is a file for `policy set`.
    wallet.print(&status, serde_json::to_string_pretty(&status.policy)?)?;
    if wallet.json {
        return Ok(());
    }
    eprintln!(
        "This device's key: {}",
        status.own_key.as_deref().unwrap_or("none")
    );
    if !status.ruled {
        eprintln!("The account has no policy yet, which comes to this one.");
        return Ok(());
    }
    if status.version == Some(1) {
        eprintln!("The account has version 1. Once its devices are updated, run `policy upgrade`.");
    }
    eprintln!(
        "In the day that ends at {}:",
        format_time(status.day_ends_ms)
    );
    for used in status.today {
        eprintln!(
            "  {:?} has sent {} in {} transactions",
            used.role, used.sent, used.transactions
        );
    }
    if let Some(pending) = status.recovery {
        let ready = format_time(pending.ready_time_ms);
        eprintln!(
            "Unless it is vetoed, {} can take the account from {ready}.",
            pending.heir
        );
    }
    Ok(())
}

fn show_limits(wallet: &WalletArgs, limits: Limits) -> Result<()> {
    let (day_ends, fee) = (format_time(limits.day_ends_ms), limits.fee_basis_points);
    let lines = [
        Some(format!(
            "Tier: {}",
            limits.tier.as_deref().unwrap_or("none").escape_debug()
        )),
        limits
            .tier_ends_ms
            .map(|it| format!("Until: {}", format_time(it))),
        limits.balance_cap.map(|it| format!("Balance cap: {it}")),
        limits.daily_cap.map(|it| format!("Daily cap: {it}")),
        limits
            .sent_today
            .map(|it| format!("Sent in the day that ends at {day_ends}: {it}")),
        (fee > 0).then(|| format!("Fee: {}.{:02}% of what it takes in", fee / 100, fee % 100)),
    ];
    wallet.print(
        &limits,
        Vec::from_iter(lines.into_iter().flatten()).join("\n"),
    )
}

pub async fn govern(open: &OpenWallet, key: Option<Key>, action: Action) -> Result<Value> {
    let key = key.unwrap_or_else(Key::random);
    let commit = open
        .order_on(Terms::default(), key.clone(), action.clone())
        .await?;
    Ok(commit_json(open, &key, &action, &commit))
}

fn typed_terms(again: bool) -> Terms {
    super::pay::typed(Terms {
        again,
        ..Terms::default()
    })
}

pub async fn propose(open: &OpenWallet, terms: Terms, key: Key, action: Action) -> Result<Value> {
    let approved = open
        .propose_on(terms, key.clone(), action.clone())
        .await
        .map_err(super::pay::ask_if_repeat)?;
    Ok(approved_json(open, &key, &action, approved))
}

pub async fn approve(open: &OpenWallet, terms: Terms, proposed: Proposed) -> Result<Value> {
    let (key, action) = (proposed.key.clone(), proposed.action.clone());
    Ok(approved_json(
        open,
        &key,
        &action,
        open.approve_on(terms, proposed)
            .await
            .map_err(super::pay::ask_if_repeat)?,
    ))
}

fn approved_json(open: &OpenWallet, key: &Key, action: &Action, approved: Approved) -> Value {
    match approved {
        Approved::Committed(commit) => commit_json(open, key, action, &commit),
        Approved::NeedsApproval(proposed) => {
            json!({"status": "needs_approval", "key": key.as_str(), "proposal": proposed.to_string()})
        }
    }
}

fn print_approved(wallet: &WalletArgs, answer: Value) -> Result<()> {
    let Some(proposal) = answer["proposal"].as_str() else {
        let text = match answer["repeat"] == true {
            true => "Nothing moved now: this is a repeat. It was carried out in block",
            false => "Carried out in block",
        };
        return wallet.print(&answer, format_args!("{text} {}.", answer["height"]));
    };
    wallet.print(&answer, proposal)?;
    eprintln!("It needs more approvals. Give this proposal to the next approver.");
    crate::process::exit(NEEDS_APPROVAL_EXIT_CODE)
}
