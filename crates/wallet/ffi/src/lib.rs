//! The wallet library for Python, Kotlin and Swift, through UniFFI.
//!
//! Calls block, so an app makes them off its main thread. They may overlap on one wallet.

mod callbacks;
mod error;
mod history;
mod holds;
mod policies;
mod process;
mod record;
mod signer;
mod types;
mod wallet;

use tally_config::ClientFile;
use tally_protocol::HeaderChecker;
use tally_wallet::{Delivery, PaymentProof};

use crate::{
    error::{WalletError, invalid},
    types::{PaymentRequest, ProvedPayment},
};

uniffi::setup_scaffolding!("tally_wallet");

/// A new recovery phrase of 24 words. Show it to the user once: no wallet stores it.
#[uniffi::export]
fn new_phrase() -> String {
    process::reseed();
    tally_wallet::new_phrase(&mut rand::rng()).to_string()
}

/// Checks a receipt. `network` is the text of `client.json`. With `to`, it also checks that the
/// payment was delivered to that address.
///
/// Unless `offline`, it raises if the ledger does not answer, has lost the payment, or shows that
/// its payer took it back.
#[uniffi::export(default(to = None, offline = false))]
fn verify_receipt(
    network: &str,
    receipt: &str,
    to: Option<String>,
    offline: bool,
) -> Result<ProvedPayment, WalletError> {
    let network = client_file(network)?;
    let headers = HeaderChecker::new(network.keyring.clone());
    let proof = PaymentProof::from_json(receipt).map_err(invalid)?;
    let paid = proof.verify(&headers).map_err(invalid)?;
    let to = to.map(|to| to.parse()).transpose().map_err(invalid)?;
    let delivery = to.map(|to| paid.check_recipient(&to)).transpose();
    let readable = delivery.map_err(invalid)? == Some(Delivery::Readable);
    if !offline {
        process::runtime().block_on(tally_wallet::confirm(&network, &paid))?;
    }
    Ok(ProvedPayment::new(headers.genesis(), paid, readable))
}

/// The account that an address pays, to compare with a receipt's recipient.
#[uniffi::export]
fn account_of(address: &str) -> Result<String, WalletError> {
    let address: tally_kernel::Address = address.parse().map_err(invalid)?;
    Ok(address.account.to_string())
}

/// Reads a `tally:` URI or a bare address.
#[uniffi::export]
fn parse_request(uri: &str) -> Result<PaymentRequest, WalletError> {
    let request: tally_wallet::PaymentRequest = uri.parse().map_err(invalid)?;
    Ok(request.into())
}

fn client_file(json: &str) -> Result<ClientFile, WalletError> {
    ClientFile::from_json(json).map_err(invalid)
}
