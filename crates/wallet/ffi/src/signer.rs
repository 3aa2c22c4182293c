//! A signing key that stays outside the wallet.

use std::sync::Arc;

use tally_kernel::SignerKey;
use tally_wallet::Kind;

use crate::{
    callbacks::Foreign,
    error::{WalletError, invalid},
    record::{optional_text, record},
};

/// A key in an enclave or an HSM, which the account's policy names.
#[uniffi::export(with_foreign)]
pub trait Signer: Send + Sync {
    /// "p256:" or "ed25519:", and then the public key in hex.
    fn key(&self) -> String;
    /// Signs the request's `message`, or gives nothing to decline. For P-256 that is ECDSA with SHA-256,
    /// as DER or as 64 bytes. It is called on a thread of the library's, and may wait for the user.
    fn sign(&self, request: SigningRequest) -> Option<Vec<u8>>;
}

#[derive(uniffi::Record)]
pub struct SigningRequest {
    message: Vec<u8>,
    /// All that the signature lets leave the account, or changes in it.
    orders: Vec<ShownOrder>,
    /// What it takes in from notes that wait for the account.
    claims: u64,
    /// It approves an order that another key will carry out.
    is_approval: bool,
}

record! {
    struct ShownOrder {
        key: String,
        kind: Kind,
        amount: u64,
        memo: String,
        to: Option<String> = optional_text,
    }
}

struct ForeignSigner(SignerKey, Foreign<dyn Signer>);

pub fn adapt(signer: Arc<dyn Signer>) -> Result<Arc<dyn tally_wallet::Signer>, WalletError> {
    Ok(Arc::new(ForeignSigner(
        signer.key().parse().map_err(invalid)?,
        Foreign::new(signer),
    )))
}

impl tally_wallet::Signer for ForeignSigner {
    fn key(&self) -> SignerKey {
        self.0
    }

    fn sign(&self, request: &tally_wallet::SigningRequest) -> Option<Vec<u8>> {
        let orders = request
            .orders
            .iter()
            .cloned()
            .map(tally_wallet::ShownOrder::new);
        let request = SigningRequest {
            message: request.message.0.into(),
            orders: orders.map(ShownOrder::from).collect(),
            claims: request.claims,
            is_approval: request.is_approval,
        };
        self.1.call(|it| it.sign(request))?
    }
}
