//! Values as the package's `types.ts` has them.

use std::{fmt::Display, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::{Value, json};
use tally_wallet::{Commit, Error, Event, PaymentRequest, ProvedPayment};

/// The ends of the names whose numbers a double holds exactly. Every other becomes a `bigint`, so a new
/// amount is safe by default.
const SMALL: [&str; 6] = ["_ms", "height", "_notes", "_payments", "cursor", "expires"];

/// A value that comes as text, amounts included.
pub struct Text<T>(pub T);

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let parsed = String::deserialize(input)?.parse();
        parsed.map(Self).map_err(de::Error::custom)
    }
}

pub fn invalid(why: impl ToString) -> Error {
    Error::Setup(why.to_string())
}

pub fn plain(value: impl Serialize) -> Value {
    serde_json::to_value(value).expect("it is plain data")
}

/// Gives names in camel case, and marks the numbers that are a `bigint`.
pub fn for_javascript(name: &str, value: Value) -> Value {
    match value {
        Value::Number(it) if !SMALL.iter().any(|end| name.ends_with(end)) => {
            json!({ "$bigint": it.to_string() })
        }
        Value::Array(all) => all.into_iter().map(|it| for_javascript(name, it)).collect(),
        Value::Object(fields) => (fields.into_iter())
            .map(|(name, it)| (camel_case(&name), for_javascript(&name, it)))
            .collect(),
        other => other,
    }
}

fn camel_case(name: &str) -> String {
    let mut words = name.split('_');
    let first = words.next().unwrap_or_default().to_owned();
    words.fold(first, |all, it| all + &it[..1].to_uppercase() + &it[1..])
}

pub fn commit(commit: Commit) -> Value {
    json!({
        "transaction": commit.transaction,
        "height": commit.height,
        "time_ms": commit.time_ms,
        "repeat": commit.repeat,
        "note": commit.note.map(|it| it.commitment()),
    })
}

pub fn request(request: &PaymentRequest) -> Value {
    json!({
        "to": request.to,
        "amount": request.amount,
        "memo": request.memo,
        "key": request.key().map(|it| it.to_string()),
        "expires": request.expires,
    })
}

pub fn proved(paid: &ProvedPayment, readable: bool) -> Value {
    let (memo, request) = PaymentRequest::split_memo(&paid.note.memo);
    json!({
        "note": paid.note.commitment(),
        "amount": paid.note.amount,
        "payer": paid.payer.to_string(),
        "recipient": paid.note.recipient.to_string(),
        "memo": memo,
        "request": request,
        "revocable": paid.note.reclaim().is_some(),
        "readable": readable,
        "transaction": paid.transaction,
        "height": paid.height,
        "time_ms": paid.time_ms,
    })
}

pub fn changed() -> Value {
    json!({ "type": "changed" })
}

/// `None` for one that an app has no use for.
pub fn event(event: Event) -> Option<Value> {
    Some(match event {
        Event::NoteFound(held) if held.note.hold().is_none() => {
            let (memo, request) = PaymentRequest::split_memo(&held.note.memo);
            json!({
                "type": "money",
                "note": held.commitment,
                "amount": held.note.amount,
                "memo": memo,
                "request": request,
                "revocable": held.note.reclaim().is_some(),
            })
        }
        Event::Waiting { expected } | Event::Accepted { expected, .. } => {
            json!({ "type": "queued", "expected_ms": expected.as_millis() as u64 })
        }
        Event::Settled(_)
        | Event::NoteFound(_)
        | Event::NoteLost(_)
        | Event::HoldExpired(_)
        | Event::Failed { .. }
        | Event::Reread => changed(),
        _ => return None,
    })
}
