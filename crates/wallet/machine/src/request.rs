//! A request for payment, as a URI: `tally:ADDRESS?amount=250&memo=Table+4&id=order-17`.
//!
//! Mail, chat and QR tools change a link on its way. One whose id came out differently would be
//! paid a second time, so a link is read as it was made or refused.

mod stamp;
mod withdrawal;

use std::{fmt, str::FromStr};

use tally_kernel::{Address, AddressError, MAX_MEMO_BYTES};
use tally_protocol::Namespace;

pub use self::stamp::{RequestTerms, Stamp, StampedTerms};
use crate::{Key, Payment};

const SCHEME: &str = "tally";
/// In a note's memo, this stands before the id of the request that the note pays, and before its terms.
const ID_MARK: char = '\u{1f}';
const MAX_ID_BYTES: usize = MAX_MEMO_BYTES - ID_MARK.len_utf8();
const KEY_PREFIX: &str = "request-";
const KEY_DIGITS: usize = 24;
const GARBLED: &str = "a field is garbled";
/// What a sentence puts after a link.
const PUNCTUATION: [char; 12] = ['.', ',', ';', ':', '!', '?', ')', ']', '>', '\'', '"', '*'];

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentRequest {
    pub to: Address,
    /// `None` leaves it to the payer.
    pub amount: Option<u64>,
    pub memo: String,
    /// Makes it a request for one payment: a wallet that scans it twice pays once.
    pub id: Option<String>,
    /// In seconds since 1970. A wallet does not pay it from then on.
    pub expires: Option<u64>,
    /// Asks for the payer's address, so that the payment can be refunded.
    pub refundable: bool,
    /// Of its id and [`terms`](Self::terms).
    pub stamp: Option<Stamp>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("the request's amount must be a whole number of minor units, at least 1")]
    Amount,
    #[error("a memo may have at most {MAX_MEMO_BYTES} bytes")]
    Memo,
    #[error("a request's id is 1 to {MAX_ID_BYTES} bytes of text, with no control characters")]
    Id,
    #[error(
        "the memo and the request's id travel together, and must fit in {MAX_ID_BYTES} bytes: this id leaves {0} for the memo"
    )]
    NoRoomForId(usize),
    #[error("a memo may not hold the character U+001F, which marks a request's id")]
    MarkInMemo,
    #[error("the request's expiry must be a whole number of seconds since 1970")]
    Expiry,
    #[error("give an amount: the request leaves it to the payer")]
    NoAmount,
    #[error("the request asks for {asked}, not {given}")]
    OtherAmount { asked: u64, given: u64 },
    #[error("the request gives {0:?} twice")]
    Repeated(String),
    #[error("the request needs {0:?}, which this wallet does not know")]
    Unsupported(String),
    #[error("the link was changed on its way, so use the original: {0}")]
    Altered(&'static str),
}

impl PaymentRequest {
    /// A bare address.
    pub fn new(to: Address) -> Self {
        Self {
            to,
            amount: None,
            memo: String::new(),
            id: None,
            expires: None,
            refundable: false,
            stamp: None,
        }
    }

    pub fn terms(&self) -> RequestTerms {
        RequestTerms {
            amount: self.amount,
            expires: self.expires,
        }
    }

    /// Refuses a request that no wallet could pay as it stands. Call it before showing one.
    pub fn check_whole(&self) -> Result<(), RequestError> {
        self.check_fields()?;
        match self.room_for_memo() {
            room if self.memo.len() > room => Err(RequestError::NoRoomForId(room)),
            _ => Ok(()),
        }
    }

    /// The request with the payer's own memo, if there is one. That is never cut short.
    pub fn with_memo(self, memo: Option<String>) -> Result<Self, RequestError> {
        let Some(memo) = memo else {
            return Ok(self);
        };
        let request = Self { memo, ..self };
        request.check_whole().map(|()| request)
    }

    fn check_fields(&self) -> Result<(), RequestError> {
        let is_bad = |id: &String| {
            id.trim().is_empty() || id.len() > MAX_ID_BYTES || id.contains(char::is_control)
        };
        match self {
            Self {
                amount: Some(0), ..
            } => Err(RequestError::Amount),
            _ if self.memo.len() > MAX_MEMO_BYTES => Err(RequestError::Memo),
            _ if self.memo.contains(ID_MARK) => Err(RequestError::MarkInMemo),
            _ if self.id.as_ref().is_some_and(is_bad) => Err(RequestError::Id),
            _ => Ok(()),
        }
    }

    fn room_for_memo(&self) -> usize {
        let room = |id: &String| MAX_ID_BYTES.saturating_sub(id.len());
        self.id.as_ref().map_or(MAX_MEMO_BYTES, room)
    }

    /// The payment that answers it. Its memo always carries the id. Where another program's link
    /// leaves no room for that, the memo's end gives way: its maker knows it. The stamped terms go
    /// with it if they fit.
    pub fn payment(&self, amount: Option<u64>) -> Result<Payment, RequestError> {
        let given = amount.or(self.amount).ok_or(RequestError::NoAmount)?;
        if let Some(asked) = self.amount.filter(|asked| *asked != given) {
            return Err(RequestError::OtherAmount { asked, given });
        }
        self.check_fields()?;
        let memo = &self.memo[..self.memo.floor_char_boundary(self.room_for_memo())];
        let with_id = self.id.as_ref().map(|id| {
            let terms = self.stamp.map(|it| StampedTerms(self.terms(), it));
            let stamped = terms.map(|terms| format!("{memo}{ID_MARK}{terms}{ID_MARK}{id}"));
            let stamped = stamped.filter(|it| it.len() <= MAX_MEMO_BYTES);
            stamped.unwrap_or_else(|| format!("{memo}{ID_MARK}{id}"))
        });
        Ok(Payment {
            memo: with_id.unwrap_or_else(|| self.memo.clone()),
            return_address: self.refundable,
            ..Payment::new(self.to, given)
        })
    }

    /// A note's memo as people read it, and the id of the request that the note pays.
    pub fn split_memo(memo: &str) -> (&str, Option<&str>) {
        let (memo, _, id) = Self::read_memo(memo);
        (memo, id)
    }

    /// The same, and between them the terms that the payer says it was given.
    pub fn read_memo(memo: &str) -> (&str, Option<StampedTerms>, Option<&str>) {
        let Some((rest, id)) = memo.rsplit_once(ID_MARK) else {
            return (memo, None, None);
        };
        let stamped = rest.rsplit_once(ID_MARK);
        let stamped = stamped.and_then(|(text, terms)| Some((text, terms.parse().ok()?)));
        let (text, terms) = stamped.unzip();
        (
            text.unwrap_or(rest),
            terms,
            Some(id).filter(|id| !id.is_empty()),
        )
    }

    /// Two links of one request may differ in their expiry, and paying either is the same order.
    pub(crate) fn is_same_memo(one: &str, other: &str) -> bool {
        one == other || {
            let parts = Self::split_memo(one);
            parts.1.is_some() && parts == Self::split_memo(other)
        }
    }

    /// A stranger's memo, made safe to send on. It may hold several ids, and one that was left in
    /// would pay a request of the stranger's choice.
    pub fn without_ids(memo: &str) -> &str {
        memo.split(ID_MARK).next().unwrap_or_default()
    }

    /// The [`key`](Self::key) of the one-time request that `payment` answers, if it names one.
    pub fn key_answered_by(payment: &Payment) -> Option<Key> {
        let id = Some(Self::split_memo(&payment.memo).1?.to_owned());
        Self {
            id,
            ..Self::new(payment.to)
        }
        .key()
    }

    /// The idempotency key for paying it. A requester cannot choose one that the payer has used.
    pub fn key(&self) -> Option<Key> {
        let digest = Namespace::WalletKey.hash(&("request", self.to.account, self.id.as_ref()?));
        Key::new(&format!("{KEY_PREFIX}{digest:.KEY_DIGITS$}")).ok()
    }

    /// Whether it has the form of some request's [`key`](Self::key).
    pub fn is_own_key(key: &Key) -> bool {
        let digits = key.as_str().strip_prefix(KEY_PREFIX).unwrap_or_default();
        digits.len() == KEY_DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit())
    }

    fn check(&self) -> String {
        let fields = (self.to.account, self.amount, &self.memo, &self.id);
        let terms = (self.expires, self.refundable);
        format!(
            "{:.8}",
            Namespace::WalletKey.hash(&("check", fields, terms))
        )
    }
}

#[derive(Default)]
struct Fields {
    amount: Option<String>,
    memo: Option<String>,
    id: Option<String>,
    check: Option<String>,
    expires: Option<String>,
    refundable: Option<String>,
    stamp: Option<String>,
    /// The name of the last one, whose value takes in whatever was put after the link.
    last: String,
    /// A value holds U+FFFD, as bytes that are no UTF-8 are read. Its maker's text may have too.
    may_be_garbled: bool,
}

impl Fields {
    fn read(query: &str) -> Result<Self, RequestError> {
        let mut fields = Self::default();
        for pair in query.split('&') {
            // Base64 ends in signs of its own.
            if pair.trim_end_matches('=').matches('=').count() > 1 {
                return Err(RequestError::Altered("two fields have run together"));
            }
            let Some((name, value)) = form_urlencoded::parse(pair.as_bytes()).next() else {
                continue;
            };
            // HTML writes `&` as `&amp;`, once for each time that it was escaped.
            let name = name.to_ascii_lowercase();
            let name = name.trim_start_matches("amp;");
            let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
            if !name.chars().all(is_plain) {
                return Err(RequestError::Altered(GARBLED));
            }
            fields.may_be_garbled |= value.contains(char::REPLACEMENT_CHARACTER);
            name.clone_into(&mut fields.last);
            let field = match name {
                "amount" => &mut fields.amount,
                "memo" => &mut fields.memo,
                "id" => &mut fields.id,
                "req-expires" => &mut fields.expires,
                "refundable" => &mut fields.refundable,
                "check" => &mut fields.check,
                "stamp" => &mut fields.stamp,
                _ if name.starts_with("req-") => {
                    return Err(RequestError::Unsupported(name.into()));
                }
                _ => continue,
            };
            if field.replace(value.into_owned()).is_some() {
                return Err(RequestError::Repeated(name.into()));
            }
        }
        Ok(fields)
    }

    /// Why a link with no check may not be what its maker wrote.
    fn doubt(&self, link: &str, has_fragment: bool) -> Option<&'static str> {
        let texts = || self.memo.iter().chain(&self.id);
        if self.may_be_garbled {
            Some(GARBLED)
        } else if !link.contains(char::is_lowercase)
            && texts().any(|it| it.contains(char::is_uppercase))
        {
            Some("it is all in capitals")
        } else if self.last == "memo" && has_fragment {
            Some("a # cuts its memo short")
        } else if self.last == "id" && link.ends_with(PUNCTUATION) {
            Some("it ends in punctuation")
        } else if self.last == "id" && link.rsplit('&').next()?.contains(char::is_whitespace) {
            Some("words follow it")
        } else {
            None
        }
    }
}

/// Also takes a bare address.
impl FromStr for PaymentRequest {
    type Err = RequestError;

    fn from_str(text: &str) -> Result<Self, RequestError> {
        let text = text.trim();
        let bracketed = text.strip_prefix('<').and_then(|it| it.strip_suffix('>'));
        let text = bracketed.unwrap_or(text);
        let (link, fragment) = text.split_once('#').unwrap_or((text, ""));
        if fragment.contains(['=', '&']) {
            return Err(RequestError::Altered("a # cuts off some of its fields"));
        }
        let is_unseen = |it: char| it.is_control() || matches!(it, '\u{200b}'..='\u{200f}');
        if link.contains(is_unseen) {
            return Err(RequestError::Altered("it has a line break in it"));
        }
        let rest = match link.split_once(':') {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case(SCHEME) => rest,
            _ => link,
        };
        let (address, query) = rest.split_once('?').unwrap_or((rest, ""));
        let to = address.trim_matches('/').parse()?;
        let fields = Fields::read(query)?;
        let doubt = fields.doubt(link, link.len() < text.len());
        let whole = |text: String| text.parse().ok().filter(|amount| *amount > 0);
        let amount = fields
            .amount
            .map(|it| whole(it).ok_or(RequestError::Amount));
        let expires = fields
            .expires
            .map(|it| it.parse().or(Err(RequestError::Expiry)));
        let request = Self {
            to,
            amount: amount.transpose()?,
            memo: fields.memo.unwrap_or_default(),
            id: fields.id,
            expires: expires.transpose()?,
            refundable: fields.refundable.is_some_and(|it| it == "1"),
            stamp: fields.stamp.and_then(|it| it.parse().ok()),
        };
        request.check_fields()?;
        match (fields.check, doubt) {
            (Some(check), _) if !check.eq_ignore_ascii_case(&request.check()) => {
                Err(RequestError::Altered("its fields do not match its check"))
            }
            (None, Some(doubt)) => Err(RequestError::Altered(doubt)),
            _ => Ok(request),
        }
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut query = form_urlencoded::Serializer::new(String::new());
        // First, so that a link that is cut short still has it.
        query.extend_pairs((*self != Self::new(self.to)).then(|| ("check", self.check())));
        query.extend_pairs(self.expires.map(|it| ("req-expires", it.to_string())));
        query.extend_pairs(self.refundable.then_some(("refundable", "1")));
        query.extend_pairs(self.stamp.map(|it| ("stamp", it.to_string())));
        query.extend_pairs(self.amount.map(|amount| ("amount", amount.to_string())));
        query.extend_pairs((!self.memo.is_empty()).then_some(("memo", &self.memo)));
        query.extend_pairs(self.id.as_ref().map(|id| ("id", id)));
        match query.finish() {
            query if query.is_empty() => write!(f, "{SCHEME}:{}", self.to),
            query => write!(f, "{SCHEME}:{}?{query}", self.to),
        }
    }
}
