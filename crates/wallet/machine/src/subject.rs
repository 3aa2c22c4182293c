//! What two orders under different keys can have in common, so that the second would pay again.

use tally_kernel::MAX_MEMO_BYTES;
use tally_protocol::{AccountId, Hash, encode};
use unicode_normalization::UnicodeNormalization;

use crate::{Action, Key, PaymentRequest};

const REFUND_PREFIX: &str = "refund-";
const REFUND_DIGITS: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    /// A one-time request, by its own key.
    Request(Key),
    /// A payee and an amount, which is all that names a request whose id had no room in the memo.
    UnnamedRequest(AccountId, u64),
    /// The payment that is given back, by its [`refund_prefix`].
    Refund(String),
    /// A [`folded`] key, and the bytes of its action.
    Spelling(String, Vec<u8>),
    /// A payout, by its [`folded`] name.
    Payout(String),
    /// The recipient of a payout's row.
    Payee(AccountId),
}

impl Subject {
    pub(crate) fn unnamed_request(action: &Action) -> Option<Self> {
        let payment = action.payment()?;
        Some(Self::UnnamedRequest(payment.to.account, payment.amount))
    }

    pub(crate) fn refund(key: &Key) -> Option<Self> {
        let (id, _part) = key.as_str().strip_prefix(REFUND_PREFIX)?.rsplit_once('-')?;
        let is_id = id.len() == REFUND_DIGITS && id.bytes().all(|it| it.is_ascii_hexdigit());
        is_id.then(|| Self::Refund(format!("{REFUND_PREFIX}{id}-")))
    }

    pub(crate) fn spelling(key: &Key, action: &Action) -> Self {
        Self::Spelling(folded(key.as_str()), encode(action))
    }

    pub(crate) fn payout(key: &Key) -> Option<Self> {
        Some(Self::Payout(folded(payout_of(key)?)))
    }

    pub(crate) fn payee(key: &Key, action: &Action) -> Option<Self> {
        payout_of(key).and(Some(Self::Payee(action.payment()?.to.account)))
    }
}

/// What the keys of all refunds of the payment `note` begin with. The part's number follows.
pub fn refund_prefix(note: &Hash) -> String {
    format!("{REFUND_PREFIX}{note:.REFUND_DIGITS$}-")
}

/// The start of the id of the payment that an order under `key` gives back.
pub fn refunded_under(key: &Key) -> Option<[u8; REFUND_DIGITS / 2]> {
    let Subject::Refund(prefix) = Subject::refund(key)? else {
        return None;
    };
    let digits = &prefix[REFUND_PREFIX.len()..][..REFUND_DIGITS];
    u128::from_str_radix(digits, 16).ok().map(u128::to_be_bytes)
}

/// The payout that a key of the form `NAME:n` belongs to.
pub fn payout_of(key: &Key) -> Option<&str> {
    split_row_key(key.as_str()).map(|(name, _)| name)
}

pub fn split_row_key(key: &str) -> Option<(&str, usize)> {
    let (name, index) = key.rsplit_once(':')?;
    Some((name, index.parse().ok()?))
}

/// The key of the one-time request that `action` pays.
pub fn request_of(action: &Action) -> Option<Key> {
    PaymentRequest::key_answered_by(action.payment()?)
}

/// Whether it pays a request, and has no room for another character of the memo.
pub fn may_be_cut(action: &Action) -> bool {
    action.payment().is_some_and(|it| {
        it.memo.len() + char::MAX.len_utf8() > MAX_MEMO_BYTES
            && PaymentRequest::split_memo(&it.memo).1.is_some()
    })
}

/// What texts have in common that differ only in capitals, outer spaces or how an accent is encoded.
/// In the key `NAME/n` of a list's payment, the spaces after the name are outer ones too.
pub fn folded(text: &str) -> String {
    let is_number = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
    match text.trim().rsplit_once('/') {
        Some((name, number)) if is_number(number) => format!("{}/{number}", folded_whole(name)),
        _ => folded_whole(text),
    }
}

fn folded_whole(text: &str) -> String {
    match text.trim() {
        plain if plain.is_ascii() => plain.to_ascii_lowercase(),
        // Both ways, since "ß", "ẞ" and "SS" are one letter.
        other => other
            .to_lowercase()
            .to_uppercase()
            .to_lowercase()
            .nfc()
            .collect(),
    }
}

#[test]
fn capitals_spaces_and_encodings_of_an_accent_are_folded_in_any_script() {
    for (one, other) in [
        ("invoice-17", " Invoice-17\u{a0}"),
        ("überweisung", "U\u{308}BERWEISUNG"),
        ("straße", "STRASSE"),
        ("order-17/2", "Order-17 /2"),
        ("οδος", "ΟΔΟΣ"),
    ] {
        assert_eq!(folded(one), folded(other));
    }
    assert_ne!(folded("über"), folded("uber"));
}
