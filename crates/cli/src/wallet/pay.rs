//! The commands that make one transaction.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tally_protocol::Hash;
use tally_wallet::{
    Action, Claimed, Commit, Error, Key, OpenWallet, Payment, PaymentRequest, Reclaimable,
    Submitted, Terms, payout::parse_amount,
};

use super::{format_time, open::Wallet, receipt::read_proof};

#[derive(clap::Args)]
pub struct PayArgs {
    /// An address, or a tally: URI.
    to: PaymentRequest,
    /// In minor units. A request may give it instead.
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    /// The idempotency key: repeating a payment with its key never pays twice.
    /// [default: the request's, or a random one]
    #[arg(long)]
    key: Option<Key>,
    /// Up to 140 bytes, which only the recipient can read.
    #[arg(long, allow_hyphen_values = true)]
    memo: Option<String>,
    /// Tell the recipient this wallet's address.
    #[arg(long)]
    return_address: bool,
    /// Let this wallet take the payment back if it is unclaimed after this many quarters of a second.
    #[arg(long, value_name = "BLOCKS")]
    reclaim_after: Option<u64>,
    /// If the provers are busy, exit with code 3 once a gateway has queued the payment. The same
    /// command tells later how it ended.
    #[arg(long, requires = "key")]
    no_wait: bool,
    /// Pay once more what the wallet has refused as a possible repeat.
    #[arg(long)]
    again: bool,
}

#[derive(clap::Args)]
pub struct RefundArgs {
    /// The payment's id, which `watch` and `history` give as "note".
    note: Hash,
    /// In minor units. [default: all that is left]
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    /// Numbers the refunds of one payment. Each is made at most once.
    #[arg(long, default_value_t = 1)]
    part: u32,
}

/// Where an order's idempotency key comes from.
pub enum Naming {
    Given(Key),
    Request(Key),
    Automatic,
}

impl Naming {
    pub fn new(given: Option<Key>, requested: Option<Key>, again: bool) -> Self {
        match (given, requested) {
            (Some(key), _) => Self::Given(key),
            (None, Some(key)) if !again => Self::Request(key),
            (None, _) => Self::Automatic,
        }
    }
}

pub async fn pay(wallet: &Wallet, args: PayArgs) -> Result<()> {
    let mut request = args.to;
    request.memo = args.memo.unwrap_or(request.memo);
    request.refundable |= args.return_address;
    let payment = Payment {
        reclaim_after: args.reclaim_after,
        ..request.payment(args.amount)?
    };
    let naming = Naming::new(args.key, request.key(), args.again);
    let terms = Terms {
        expires: request.expires,
        again: args.again,
        ..Terms::default()
    };
    match naming {
        Naming::Given(key) if args.no_wait => {
            submit(wallet, terms, key, Action::Pay(payment)).await
        }
        naming => order(wallet, naming, terms, Action::Pay(payment)).await,
    }
}

/// The order is queued, and has no outcome yet.
#[derive(Debug)]
pub struct Accepted {
    pub key: Key,
    pub expected: Duration,
}

impl fmt::Display for Accepted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, seconds) = (&self.key, self.expected.as_secs());
        write!(
            f,
            "accepted, with about {seconds} s to wait. Repeat it with key {key:?} for the outcome"
        )
    }
}

async fn submit(wallet: &Wallet, terms: Terms, key: Key, action: Action) -> Result<()> {
    let submit = async |open: &OpenWallet| {
        check_spelling(open, terms, &key, &action).await?;
        let submitted = open.submit(terms, key.clone(), action.clone()).await;
        match submitted.map_err(ask_if_repeat)? {
            Submitted::Committed(commit) => print_commit(wallet, open, &key, &action, &commit),
            Submitted::Accepted { expected } => bail!(Accepted { key, expected }),
        }
    };
    wallet.with(submit).await
}

pub async fn cancel(wallet: &Wallet, key: Key) -> Result<()> {
    let cancel = async |open: &OpenWallet| Ok(open.cancel(key.clone()).await?);
    wallet.with(cancel).await?;
    let text = format!("Cancelled: the order under key {key} will never commit.");
    wallet.print(&json!({"status": "cancelled", "key": key.as_str()}), text)
}

pub async fn refund(wallet: &Wallet, args: RefundArgs) -> Result<()> {
    let refund = async |open: &OpenWallet| {
        let (key, action, commit) = open.refund(args.note, args.amount, args.part).await?;
        print_commit(wallet, open, &key, &action, &commit)
    };
    wallet.with(refund).await
}

pub async fn order(wallet: &Wallet, naming: Naming, terms: Terms, action: Action) -> Result<()> {
    let order = async |open: &OpenWallet| {
        if let Naming::Given(key) = &naming {
            check_spelling(open, terms, key, &action).await?;
        }
        let ordered = action.clone();
        let outcome = match naming {
            Naming::Given(key) => open
                .order_on(terms, key.clone(), ordered)
                .await
                .map(|it| (key, it)),
            Naming::Request(key) => {
                let commit = open.order_requested(terms, key.clone(), ordered).await;
                commit.map(|it| (key, it))
            }
            Naming::Automatic => open.order_unnamed(terms, ordered).await,
        };
        let (key, commit) = outcome.map_err(ask_if_repeat)?;
        print_commit(wallet, open, &key, &action, &commit)?;
        Ok(open.answered(key).await?)
    };
    wallet.with(order).await
}

/// People type these keys, and `Invoice-17` for `invoice-17` would pay twice.
async fn check_spelling(open: &OpenWallet, terms: Terms, key: &Key, action: &Action) -> Result<()> {
    let order = (key.clone(), action.clone());
    let earlier = open.read(move |book| book.near_miss(&order.0, &order.1));
    let Some(earlier) = earlier.await?.filter(|_| !terms.again) else {
        return Ok(());
    };
    match open.order_on(terms, earlier.clone(), action.clone()).await {
        Ok(commit) => Err(ask_if_repeat(Error::Repeat(earlier, commit.into()))),
        Err(Error::Failed(..) | Error::TakenBack(_)) => Ok(()),
        Err(unknown) => Err(unknown.into()),
    }
}

fn ask_if_repeat(error: Error) -> anyhow::Error {
    let Error::Repeat(key, commit) = &error else {
        return error.into();
    };
    let question = format!(
        "is this the order of {}? If so, add --key {key} to see it. To make it once more, add --again",
        format_time(commit.time_ms)
    );
    anyhow::Error::from(error).context(question)
}

fn verb_and_amount(action: &Action) -> (&'static str, u64) {
    match *action {
        Action::Mint(amount) => ("Minted", amount),
        Action::Redeem(amount) => ("Redeemed", amount),
        _ => ("Paid", action.cost()),
    }
}

pub fn commit_json(open: &OpenWallet, key: &Key, action: &Action, commit: &Commit) -> Value {
    let note = commit.note.as_ref();
    let reclaimable = Reclaimable::of_commit(open.genesis(), commit);
    json!({
        "status": "committed",
        "repeat": commit.repeat,
        "key": key.as_str(),
        "amount": verb_and_amount(action).1,
        "transaction": commit.transaction,
        "height": commit.height,
        "note": note.map(|note| note.commitment()),
        "reclaim_height": reclaimable.reclaim_height,
        "reclaim_time_ms": reclaimable.reclaim_time_ms,
    })
}

fn print_commit(
    wallet: &Wallet,
    open: &OpenWallet,
    key: &Key,
    action: &Action,
    commit: &Commit,
) -> Result<()> {
    let (json, (verb, amount)) = (
        commit_json(open, key, action, commit),
        verb_and_amount(action),
    );
    let (height, id) = (commit.height, commit.transaction);
    let done = match commit.repeat {
        true => format!(
            "Nothing moved now: this is a repeat. {amount} was {} in block {height} at {}",
            verb.to_lowercase(),
            format_time(commit.time_ms)
        ),
        false => format!("{verb} {amount} in block {height}"),
    };
    let text = format!("{done}\nKey: {key}\nTransaction: {id}");
    wallet.print(&json, text)
}

pub async fn claim(wallet: &Wallet, receipt: Option<PathBuf>) -> Result<()> {
    let proof = receipt.as_deref().map(read_proof).transpose()?;
    consume(wallet, "Claimed", async |open| match &proof {
        Some(proof) => Ok(open.claim_receipt(proof).await?),
        None => Ok(open.claim().await?),
    })
    .await
}

pub async fn reclaim(wallet: &Wallet, key: Option<Key>) -> Result<()> {
    consume(wallet, "Reclaimed", async |open| {
        Ok(open.reclaim(key).await?)
    })
    .await
}

async fn consume(
    wallet: &Wallet,
    verb: &str,
    work: impl AsyncFnOnce(&OpenWallet) -> Result<Claimed>,
) -> Result<()> {
    let work = async |open: &OpenWallet| Ok((work(open).await?, open.balance().await?.balance));
    let (claimed, balance) = wallet.with(work).await?;
    let (notes, amount, lost) = (claimed.consumed.len(), claimed.amount(), claimed.lost.len());
    let mut text = format!("{verb} {amount} from {}\nBalance: {balance}", count(notes));
    if lost > 0 {
        text += &format!("\nThe other party took {} first", count(lost));
    }
    let elsewhere = claimed.elsewhere.len();
    if elsewhere > 0 {
        text += &format!("\nAnother device or command took {} in", count(elsewhere));
    }
    let json = json!({
        "notes": notes,
        "amount": amount,
        "lost_notes": lost,
        "notes_taken_elsewhere": elsewhere,
        "balance": balance,
    });
    wallet.print(&json, text)
}

pub fn count(notes: usize) -> String {
    format!("{notes} note{}", if notes == 1 { "" } else { "s" })
}
