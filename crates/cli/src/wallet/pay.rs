//! The commands that make one transaction.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tally_wallet::{
    Action, Claimed, Commit, Key, Payment, PaymentRequest, Purse, payout::parse_amount,
};

use super::{open::Wallet, receipt::read_proof};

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
    /// Let this wallet take the payment back if it is unclaimed after this many blocks.
    #[arg(long, value_name = "BLOCKS")]
    reclaim_after: Option<u64>,
}

/// Where an order's idempotency key comes from.
pub enum Naming {
    Given(Key),
    Request(Key),
    Automatic,
}

impl From<Option<Key>> for Naming {
    fn from(key: Option<Key>) -> Self {
        key.map_or(Self::Automatic, Self::Given)
    }
}

pub async fn pay(wallet: &Wallet, args: PayArgs) -> Result<()> {
    let request = args.to;
    let amount = args.amount.or(request.amount).context("give an amount")?;
    let asked = request.amount.unwrap_or(amount);
    ensure!(
        asked == amount,
        "the request asks for {asked}, not {amount}"
    );
    let key = match (args.key, request.key()) {
        (None, Some(key)) => Naming::Request(key),
        (given, _) => given.into(),
    };
    let payment = Payment {
        to: request.to,
        amount,
        memo: args.memo.unwrap_or(request.memo),
        return_address: args.return_address,
        reclaim_after: args.reclaim_after,
    };
    order(wallet, key, Action::Pay(payment)).await
}

pub async fn order(wallet: &Wallet, naming: impl Into<Naming>, action: Action) -> Result<()> {
    let order = async |purse: &Purse| {
        let (key, commit) = match naming.into() {
            Naming::Given(key) => (key.clone(), purse.order(key, action.clone()).await?),
            Naming::Request(key) => (key.clone(), purse.retry(key, action.clone()).await?),
            Naming::Automatic => {
                let (key, repeated) = purse.key_for(action.clone()).await?;
                if repeated {
                    eprintln!("finishing the same order, which was cut off under key {key}");
                }
                (key.clone(), purse.order(key, action.clone()).await?)
            }
        };
        print_commit(wallet, &key, &action, &commit)?;
        Ok(purse.answered(key).await?)
    };
    wallet.with(order).await
}

fn print_commit(wallet: &Wallet, key: &Key, action: &Action, commit: &Commit) -> Result<()> {
    let (verb, amount) = match *action {
        Action::Mint(amount) => ("Minted", amount),
        Action::Redeem(amount) => ("Redeemed", amount),
        _ => ("Paid", action.cost()),
    };
    let note = commit.note.as_ref();
    let json = json!({
        "status": "committed",
        "key": key.as_str(),
        "amount": amount,
        "transaction": commit.transaction,
        "height": commit.height,
        "note": note.map(|note| note.commitment()),
        "reclaim_height": note.and_then(|note| Some(note.reclaim?.height)),
    });
    let (height, id) = (commit.height, commit.transaction);
    let text = format!("{verb} {amount} in block {height}\nKey: {key}\nTransaction: {id}");
    wallet.print(&json, text)
}

pub async fn claim(wallet: &Wallet, receipt: Option<PathBuf>) -> Result<()> {
    let proof = receipt.as_deref().map(read_proof).transpose()?;
    consume(wallet, "Claimed", async |purse| match &proof {
        Some(proof) => Ok(purse.claim_receipt(proof).await?),
        None => Ok(purse.claim().await?),
    })
    .await
}

pub async fn reclaim(wallet: &Wallet, key: Option<Key>) -> Result<()> {
    consume(wallet, "Reclaimed", async |purse| {
        Ok(purse.reclaim(key).await?)
    })
    .await
}

async fn consume(
    wallet: &Wallet,
    verb: &str,
    work: impl AsyncFnOnce(&Purse) -> Result<Claimed>,
) -> Result<()> {
    let work = async |purse: &Purse| Ok((work(purse).await?, purse.balance().await?.balance));
    let (claimed, balance) = wallet.with(work).await?;
    let (notes, amount, lost) = (claimed.consumed.len(), claimed.amount(), claimed.lost.len());
    let mut text = format!("{verb} {amount} from {}\nBalance: {balance}", count(notes));
    if lost > 0 {
        text += &format!("\nThe other party took {} first", count(lost));
    }
    let json = json!({"notes": notes, "amount": amount, "lost_notes": lost, "balance": balance});
    wallet.print(&json, text)
}

pub fn count(notes: usize) -> String {
    format!("{notes} note{}", if notes == 1 { "" } else { "s" })
}
