//! `tally receipt verify`, which needs no wallet.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::json;
use tally_client::CheckedReader;
use tally_kernel::Address;
use tally_node::files;
use tally_protocol::HeaderChecker;
use tally_wallet::{
    Delivery, Error, Key, NoteStatus, PaymentProof, PaymentRequest, Reclaimable, confirm,
    shows_a_later_restore,
};

use super::{format_time, open::WalletArgs, print, print_json};
use crate::network::NetworkArg;

const NO_VERDICT: &str =
    "only the ledger can say that it still holds this payment, and --offline checks the rest";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check a receipt that `tally wallet receipt` printed, and show what it proves.
    ///
    /// Do not take the network's file from the payer.
    Verify {
        file: PathBuf,
        #[command(flatten)]
        network: NetworkArg,
        /// Fail unless the payment is to this address. After a rotation, repeat it for each earlier one.
        #[arg(long, value_name = "ADDRESS")]
        to: Vec<Address>,
        /// Do not ask the ledger whether it still holds the payment, and whether its payer took it back.
        #[arg(long)]
        offline: bool,
        /// The default.
        #[arg(long, hide = true, conflicts_with = "offline")]
        live: bool,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
}

/// `tally wallet receipt`.
pub async fn show(wallet: &WalletArgs, key: &Key, offline: bool) -> Result<()> {
    let may_be_outdated = async || {
        let book = wallet.book()?;
        let ledger = CheckedReader::to_network(&book.network()?)?;
        let is_open = !book.has_last_word_on(key)?;
        anyhow::Ok(is_open || shows_a_later_restore(&ledger, book.restored_ms()?).await)
    };
    if !offline && may_be_outdated().await? {
        wallet.sync().await?;
    }
    print(wallet.book()?.payment_proof(key)?.to_json())
}

pub fn read_proof(file: &Path) -> Result<PaymentProof> {
    Ok(PaymentProof::from_json(&files::read_text(file)?)?)
}

pub async fn run(
    Command::Verify {
        file,
        network,
        to,
        offline,
        live: _,
        json,
    }: Command,
) -> Result<()> {
    let network = network.read()?;
    let headers = HeaderChecker::new(network.keyring.clone());
    let paid = read_proof(&file)?.verify(&headers)?;
    let deliveries = to.iter().map(|it| paid.check_recipient(it));
    let delivery = deliveries.reduce(Result::or).transpose()?;
    let mut standing = None;
    if !offline {
        standing = match confirm(&network, &paid).await {
            Err(Error::PayerTookItBack) => bail!("the payer has taken that payment back"),
            Err(silent @ Error::Unreachable(_)) => return Err(silent).context(NO_VERDICT),
            status => Some(status?),
        };
    }
    let (memo, request) = PaymentRequest::split_memo(&paid.note.memo);
    let (note, time) = (&paid.note, format_time(paid.time_ms));
    let reclaimable = Reclaimable::of_receipt(headers.genesis(), &paid);
    if json {
        return print_json(&json!({
            "amount": note.amount,
            "payer": paid.payer,
            "recipient": note.recipient,
            "memo": memo,
            "request": request,
            "standing": standing,
            "reclaim_height": reclaimable.reclaim_height,
            "reclaim_time_ms": reclaimable.reclaim_time_ms,
            "readable": delivery == Some(Delivery::Readable),
            "transaction": paid.transaction,
            "note": note.commitment(),
            "height": paid.height,
            "time_ms": paid.time_ms,
        }));
    }
    let mut finality = match reclaimable.reclaim_time_ms {
        _ if standing == Some(NoteStatus::Claimed) => "Its recipient has claimed it.".to_owned(),
        None => "The payer cannot take it back.".to_owned(),
        Some(from) => format!(
            "If it is unclaimed, the payer can take it back from {}.",
            format_time(from)
        ),
    };
    if delivery == Some(Delivery::SealNotShown) {
        finality += "\nA version 1 receipt cannot show that the wallet can read the note. If it is not in the history, use `tally wallet claim --receipt`.";
    }
    if offline {
        finality += "\nThe ledger was not asked whether it still holds this payment.";
    }
    let request = request.map_or_else(String::new, |id| format!("Request: {id:?}\n"));
    print(format_args!(
        "Valid: {} was paid in block {} at {time}\nTransaction: {}\nPayment id: {}\nFrom account: {}\nTo account: {}\nMemo: {:?}\n{request}{finality}",
        note.amount,
        paid.height,
        paid.transaction,
        note.commitment(),
        paid.payer,
        note.recipient,
        memo
    ))
}
