//! The commands that give or cancel one order.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tally_protocol::Hash;
use tally_wallet::{
    Action, Book, Commit, Error, Fate, Key, Limit, OpenWallet, Payment, PaymentRequest,
    Reclaimable, Refund, Submitted, Terms, hold_id, payout::parse_amount,
};

use super::{
    errors::{ErrorReport, OrderStatus},
    format_time,
    open::WalletArgs,
    serve::Server,
};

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
    /// Let this wallet take the payment back if it is unclaimed after this long, such as 90s or 3days.
    /// A bare number counts quarters of a second.
    #[arg(long, value_name = "DURATION", value_parser = parse_window)]
    reclaim_after: Option<Window>,
    /// If the provers are busy, exit with code 3 once a gateway has queued the payment. The same
    /// command tells later how it ended.
    #[arg(long, requires = "key")]
    no_wait: bool,
    /// Try again what has failed or was cancelled, or pay what was refused as a possible repeat.
    #[arg(long)]
    again: bool,
}

#[derive(Clone, Copy)]
enum Window {
    Blocks(u64),
    Time(Duration),
}

fn parse_window(text: &str) -> Result<Window, humantime::DurationError> {
    let blocks = text.parse().map(Window::Blocks);
    blocks.or_else(|_| humantime::parse_duration(text).map(Window::Time))
}

#[derive(clap::Args)]
pub struct RefundArgs {
    /// The payment's id, which `watch` and `history` give as "note".
    note: Hash,
    /// In minor units. [default: all that is left]
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    /// Numbers the refunds of one payment: 1, 2, 3 and so on. Each is made at most once.
    #[arg(long, default_value_t = 1)]
    part: u32,
    /// Try the part again if it has failed or was cancelled.
    #[arg(long)]
    again: bool,
}

/// Where an order's idempotency key comes from.
pub enum Naming {
    Given(Key),
    Request(Key),
    Automatic,
}

impl Naming {
    pub fn new(given: Option<Key>, requested: Option<Key>) -> Self {
        match (given, requested) {
            (Some(key), _) => Self::Given(key),
            (None, Some(key)) => Self::Request(key),
            (None, None) => Self::Automatic,
        }
    }
}

pub async fn pay(wallet: &WalletArgs, args: PayArgs) -> Result<()> {
    let mut request = args.to.with_memo(args.memo)?;
    request.refundable |= args.return_address;
    let blocks = |window| match window {
        Window::Blocks(blocks) => anyhow::Ok(blocks),
        Window::Time(time) => Ok(Payment::reclaim_blocks(
            &wallet.book()?.network()?.keyring,
            time,
        )),
    };
    let payment = Payment {
        reclaim_after: args.reclaim_after.map(blocks).transpose()?,
        ..request.payment(args.amount)?
    };
    let naming = Naming::new(args.key, request.key());
    let terms = Terms {
        expires: request.expires,
        again: args.again,
        retry_failed: args.again,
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
#[derive(Debug, derive_more::Display)]
#[display("accepted, with about {} s to wait. Repeat it with key {key:?} for the outcome", expected.as_secs().max(1))]
pub struct Accepted {
    pub key: Key,
    pub expected: Duration,
}

async fn submit(wallet: &WalletArgs, terms: Terms, key: Key, action: Action) -> Result<()> {
    let submit = async |open: &OpenWallet| {
        let submitted = open.submit(typed(terms), key.clone(), action.clone()).await;
        match submitted.map_err(ask_if_repeat)? {
            Submitted::Committed(commit) => print_commit(wallet, open, &key, &action, &commit),
            Submitted::Accepted { expected } => bail!(Accepted { key, expected }),
        }
    };
    wallet.with(submit).await
}

pub async fn cancel(wallet: &WalletArgs, key: Key) -> Result<()> {
    match Server::of(&wallet.path) {
        Some(server) => {
            let body = Some(json!({"key": key.as_str()}));
            let answer = wallet.ask(&server, "cancellations", body).await;
            answer.map_err(|error| unanswered_cancel(wallet, &key, error))?;
        }
        None => wallet.cancel(key.clone()).await?,
    }
    let text = format!("Cancelled: the order under key {key} will never commit.");
    wallet.print(&json!({"status": "cancelled", "key": key.as_str()}), text)
}

/// "Unknown" promises that the wallet goes on with the cancel. If the server has not said so itself,
/// only its file can.
fn unanswered_cancel(wallet: &WalletArgs, key: &Key, error: anyhow::Error) -> anyhow::Error {
    let why = match (error.downcast_ref(), error.downcast_ref::<ErrorReport>()) {
        (Some(Error::Unreachable(why)), _) => why.clone(),
        // A pair's follower has lost its leader.
        (_, Some(it)) if it.status == OrderStatus::Unknown && it.key.is_none() => it.to_string(),
        _ => return error,
    };
    match Book::open(&wallet.path).and_then(|it| it.fate(key)) {
        Ok(Some(Fate::Pending {
            limit: Limit::Cancelled,
            ..
        })) => Error::Unknown(key.clone(), why),
        _ => Error::Unreachable(format!("{why}. The cancel may not be saved: repeat it")),
    }
    .into()
}

pub async fn refund(wallet: &WalletArgs, args: RefundArgs) -> Result<()> {
    let RefundArgs {
        note,
        amount,
        part,
        again,
    } = args;
    let refund = async |open: &OpenWallet| {
        let (key, action, commit) = open
            .refund(Refund {
                note,
                amount,
                part,
                again,
            })
            .await?;
        print_commit(wallet, open, &key, &action, &commit)
    };
    wallet.with(refund).await
}

pub async fn order(
    wallet: &WalletArgs,
    naming: Naming,
    terms: Terms,
    action: Action,
) -> Result<()> {
    let order = async |open: &OpenWallet| {
        let (ordered, is_given) = (action.clone(), matches!(naming, Naming::Given(_)));
        let outcome = match naming {
            Naming::Given(key) => open
                .order_on(typed(terms), key.clone(), ordered)
                .await
                .map(|it| (key, it)),
            Naming::Request(key) => open.order_requested(terms, key, ordered).await,
            Naming::Automatic => open.order_unnamed(terms, ordered).await,
        };
        let (key, commit) = outcome.map_err(ask_if_repeat)?;
        if !is_given && let Err(why) = open.telling(Some(key.clone())).await {
            eprintln!("The same command may now be taken for a repeat, so give it a --key: {why}");
        }
        if let Err(unprinted) = print_commit(wallet, open, &key, &action, &commit) {
            // If this fails too, the same command asks whether it is a repeat.
            _ = open.telling(None).await;
            return Err(unprinted);
        }
        // The ledger has the order even if the disk is full, and the next command reads it there.
        _ = open.answered(key).await;
        Ok(())
    };
    wallet.with(order).await
}

/// People type these keys, and `Invoice-17` for `invoice-17` would pay twice.
pub fn typed(terms: Terms) -> Terms {
    Terms {
        is_typed: true,
        ..terms
    }
}

pub fn ask_if_repeat(error: Error) -> anyhow::Error {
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
        Action::TopUp(ref payment) => ("Topped up", payment.amount),
        Action::Hold(_) => ("Set aside", action.cost()),
        _ => ("Paid", action.cost()),
    }
}

pub fn commit_json(open: &OpenWallet, key: &Key, action: &Action, commit: &Commit) -> Value {
    let note = commit.note.as_ref();
    let reclaimable = Reclaimable::of_commit(open.genesis(), commit);
    let mut json = json!({
        "status": "committed",
        "repeat": commit.repeat,
        "key": key.as_str(),
        "amount": verb_and_amount(action).1,
        "transaction": commit.transaction,
        "height": commit.height,
        "note": note.map(|note| note.commitment()),
        "reclaim_height": reclaimable.reclaim_height,
        "reclaim_time_ms": reclaimable.reclaim_time_ms,
    });
    if let Some(id) = note.and_then(hold_id) {
        json["hold"] = json!(id);
    }
    json
}

fn print_commit(
    wallet: &WalletArgs,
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
    let mut text = format!("{done}\nKey: {key}\nTransaction: {id}");
    text.extend(json["hold"].as_str().map(|id| format!("\nId: {id}")));
    wallet
        .print(&json, text)
        .map_err(|why| unprinted(key, commit, why))
}

/// The order is carried out, so the command must not exit as one that did nothing.
pub fn unprinted(key: &Key, commit: &Commit, why: anyhow::Error) -> anyhow::Error {
    let height = commit.height;
    let why = format!("its block is {height}, but the answer could not be printed: {why}");
    Error::Unknown(key.clone(), why).into()
}
