//! A request for payment, as a URI: `tally:ADDRESS?amount=250&memo=Table+4&id=order-17`.

use std::{fmt, str::FromStr};

use tally_kernel::{Address, AddressError, MAX_MEMO_BYTES};
use tally_protocol::Namespace;

use crate::Key;

const SCHEME: &str = "tally";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentRequest {
    pub to: Address,
    /// `None` leaves it to the payer.
    pub amount: Option<u64>,
    pub memo: String,
    /// Makes it a request for one payment: a wallet that scans it twice pays once.
    pub id: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("the request's amount must be a whole number of minor units, at least 1")]
    Amount,
    #[error("the request's memo is longer than {MAX_MEMO_BYTES} bytes")]
    Memo,
    #[error("the request gives {0:?} twice")]
    Repeated(String),
    #[error("the request needs {0:?}, which this wallet does not know")]
    Unsupported(String),
}

impl PaymentRequest {
    /// The idempotency key for paying it. A requester cannot choose one that the payer has used.
    pub fn key(&self) -> Option<Key> {
        let digest = Namespace::WalletKey.hash(&("request", self.to.account, self.id.as_ref()?));
        Key::new(&format!("request-{digest:.24}")).ok()
    }
}

/// Also takes a bare address.
impl FromStr for PaymentRequest {
    type Err = RequestError;

    fn from_str(text: &str) -> Result<Self, RequestError> {
        let rest = match text.trim().split_once(':') {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case(SCHEME) => rest,
            _ => text,
        };
        let (address, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (mut amount, mut memo, mut id) = (None, None, None);
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let field = match &*name {
                "amount" => &mut amount,
                "memo" => &mut memo,
                "id" => &mut id,
                _ if name.starts_with("req-") => {
                    return Err(RequestError::Unsupported(name.into()));
                }
                _ => continue,
            };
            if field.replace(value.into_owned()).is_some() {
                return Err(RequestError::Repeated(name.into()));
            }
        }
        let whole = |text: String| text.parse().ok().filter(|amount| *amount > 0);
        let amount = amount.map(|text| whole(text).ok_or(RequestError::Amount));
        let memo = memo.unwrap_or_default();
        if memo.len() > MAX_MEMO_BYTES {
            return Err(RequestError::Memo);
        }
        Ok(Self {
            to: address.parse()?,
            amount: amount.transpose()?,
            memo,
            id,
        })
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut query = form_urlencoded::Serializer::new(String::new());
        query.extend_pairs(self.amount.map(|amount| ("amount", amount.to_string())));
        query.extend_pairs((!self.memo.is_empty()).then_some(("memo", &self.memo)));
        query.extend_pairs(self.id.as_ref().map(|id| ("id", id)));
        match query.finish() {
            query if query.is_empty() => write!(f, "{SCHEME}:{}", self.to),
            query => write!(f, "{SCHEME}:{}?{query}", self.to),
        }
    }
}
