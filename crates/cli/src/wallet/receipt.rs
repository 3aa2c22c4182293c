//! `tally receipt verify`, which needs no wallet and no connection.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde_json::json;
use tally_kernel::Address;
use tally_node::files;
use tally_protocol::HeaderChecker;
use tally_wallet::{Book, Fate, Key, PaymentProof};

use super::{format_time, print, print_json};
use crate::network::NetworkArg;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check, offline, a receipt that `tally wallet receipt` printed, and show what it proves.
    ///
    /// Do not take the network's file from the payer.
    Verify {
        file: PathBuf,
        #[command(flatten)]
        network: NetworkArg,
        /// Fail unless the payment is to this address.
        #[arg(long, value_name = "ADDRESS")]
        to: Option<Address>,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
}

/// `tally wallet receipt`.
pub fn show(wallet: &Path, key: &Key) -> Result<()> {
    let book = Book::open(wallet)?;
    if let Some(Fate::Committed(commit)) = book.order(key)?.map(|order| order.fate)
        && let Some(note) = &commit.note
        && book.was_taken_back(note)?
    {
        eprintln!("This payment was taken back since, so its recipient does not have it.");
    }
    print(book.payment_proof(key)?.to_json())
}

pub fn read_proof(file: &Path) -> Result<PaymentProof> {
    Ok(PaymentProof::from_json(&files::read_text(file)?)?)
}

pub fn run(
    Command::Verify {
        file,
        network,
        to,
        json,
    }: Command,
) -> Result<()> {
    let headers = HeaderChecker::new(network.read()?.genesis);
    let paid = read_proof(&file)?.verify(&headers)?;
    to.map(|address| paid.check_recipient(&address))
        .transpose()?;
    let (note, time) = (&paid.note, format_time(paid.time_ms));
    let reclaim_height = note.reclaim.map(|reclaim| reclaim.height);
    if json {
        return print_json(&json!({
            "amount": note.amount,
            "payer": paid.payer,
            "recipient": note.recipient,
            "memo": note.memo,
            "reclaim_height": reclaim_height,
            "transaction": paid.transaction,
            "note": note.commitment(),
            "height": paid.height,
            "time_ms": paid.time_ms,
        }));
    }
    let finality = match reclaim_height {
        None => "The payer cannot take it back.".to_owned(),
        Some(height) => {
            format!("If it is unclaimed, the payer can take it back from block {height}.")
        }
    };
    print(format_args!(
        "Valid: {} was paid in block {} at {time}\nPayment id: {}\nFrom account: {}\nTo account: {}\nMemo: {:?}\n{finality}",
        note.amount,
        paid.height,
        note.commitment(),
        paid.payer,
        note.recipient,
        note.memo
    ))
}
