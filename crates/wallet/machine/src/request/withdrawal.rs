//! An account withdraws a request by voiding the request's key. That puts the withdrawal among the
//! payments in the order of blocks, which every device reads alike.

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};
use tally_protocol::Namespace;

use super::PaymentRequest;
use crate::Key;

/// Unicode reserves it for a program's own use, so no text has it.
const MARK: char = '\u{fdd1}';
/// Twelve such keys fit in a record.
const HASH_BYTES: usize = 9;

impl PaymentRequest {
    /// The key whose void withdraws this account's own request with that id.
    pub fn withdrawal_key(id: &str) -> Key {
        let digest = Namespace::WalletKey.hash(&("withdrawal", id));
        let digits = BASE64.encode(&digest.0[..HASH_BYTES]);
        Key::new(&format!("{MARK}{digits}")).expect("it is short and plain")
    }

    pub fn is_withdrawal_key(key: &Key) -> bool {
        key.as_str().starts_with(MARK)
    }
}
