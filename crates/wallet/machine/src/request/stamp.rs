//! A request's terms, stamped by the account that made it. The payment brings them back, so any
//! device of that account can judge it, whichever made the link.

use std::{fmt, str::FromStr};

use tally_protocol::encode;

use crate::{
    Generation, Keys,
    keys::{derive, leading},
};

/// What a payment must meet to settle a one-time request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RequestTerms {
    pub amount: Option<u64>,
    /// In seconds since 1970.
    pub expires: Option<u64>,
}

/// A keyed hash of a request's id and terms. Each guess at one takes a payment, so 64 bits are enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq, derive_more::Display)]
#[display("{_0:016x}")]
pub struct Stamp(u64);

impl RequestTerms {
    pub fn is_short(&self, amount: u64) -> bool {
        self.amount.is_some_and(|asked| amount < asked)
    }

    /// `time_ms` is the date of a block.
    pub fn has_expired_by(&self, time_ms: u64) -> bool {
        self.expires.is_some_and(|at| at <= time_ms / 1000)
    }

    pub fn outlasts(&self, other: &Self) -> bool {
        self.expires.unwrap_or(u64::MAX) > other.expires.unwrap_or(u64::MAX)
    }

    /// Only the account's present `generation` may be believed, since a thief may hold the earlier ones.
    pub fn stamp(&self, id: &str, keys: &Keys, generation: Generation) -> Stamp {
        let terms = encode(&(id, self.amount, self.expires));
        let hash = derive(&keys.record_secret(generation), "request", &terms);
        Stamp(u64::from_be_bytes(leading(hash)))
    }
}

impl FromStr for Stamp {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let number = u64::from_str_radix(text, 16).ok();
        number.filter(|_| text.len() == 16).map(Self).ok_or(())
    }
}

/// As a memo holds them: `AMOUNT.EXPIRES.STAMP`, where either number may be missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StampedTerms(pub RequestTerms, pub Stamp);

impl fmt::Display for StampedTerms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = |number: Option<u64>| number.map(|it| it.to_string()).unwrap_or_default();
        write!(
            f,
            "{}.{}.{}",
            text(self.0.amount),
            text(self.0.expires),
            self.1
        )
    }
}

impl FromStr for StampedTerms {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (amount, rest) = text.split_once('.').ok_or(())?;
        let (expires, stamp) = rest.split_once('.').ok_or(())?;
        let number = |it: &str| (!it.is_empty()).then(|| it.parse().or(Err(()))).transpose();
        let terms = RequestTerms {
            amount: number(amount)?,
            expires: number(expires)?,
        };
        Ok(Self(terms, stamp.parse()?))
    }
}
