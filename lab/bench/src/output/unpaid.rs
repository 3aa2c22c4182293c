//! Why taps have no receipt.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Run, Tap};
use crate::{
    plan::Kind,
    record::Row,
    workload::{Ms, ms},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// The ledger has it, and its wallet had not learnt that when the run ended.
    Committed,
    /// A respend, whose wallet had not found or claimed the note by the time to give up.
    NoteCameLate,
    /// Its wallet sent no attempt.
    NeverSent,
    /// Its wallet sent it, and learnt that it will not commit.
    Failed,
    /// Its wallet sent it, and had no answer when the run ended.
    InDoubt,
}

impl Why {
    fn of(kind: Kind, row: &Row, commits: u32, give_up_ms: Ms) -> Self {
        let give_up_at = row.tap.unwrap_or(0) + give_up_ms;
        match row.attempts {
            _ if commits > 0 => Self::Committed,
            0 if kind == Kind::Respend && row.ordered.is_none_or(|at| at >= give_up_at) => {
                Self::NoteCameLate
            }
            0 => Self::NeverSent,
            _ if row.expired.or(row.failed).is_some() => Self::Failed,
            _ => Self::InDoubt,
        }
    }
}

#[derive(Debug, Clone, Serialize)]
pub struct Unpaid {
    pub kind: Kind,
    pub why: Why,
    pub count: u32,
    /// Of the first and the last tap.
    pub from_s: u32,
    pub until_s: u32,
}

pub(super) fn count(run: &Run, taps: &[Tap]) -> Vec<Unpaid> {
    let give_up_ms = ms(run.workload.give_up_s.0);
    let mut groups = BTreeMap::new();
    for tap in taps.iter().filter(|it| it.row.receipt.is_none()) {
        let (kind, second) = (tap.payment.kind, tap.at / 1000);
        let commits = run.findings.fates[tap.id as usize].commits;
        let why = Why::of(kind, tap.row, commits, give_up_ms);
        let group = groups.entry((kind as u8, why)).or_insert(Unpaid {
            kind,
            why,
            count: 0,
            from_s: second,
            until_s: second,
        });
        (group.count, group.until_s) = (group.count + 1, second);
    }
    groups.into_values().collect()
}

#[test]
fn each_way_to_go_unpaid_has_its_own_reason() {
    use Kind::{Rate, Respend};
    for (kind, ordered, attempts, failed, commits, why) in [
        (Respend, None, 0, None, 0, Why::NoteCameLate),
        (Respend, Some(21_000), 0, Some(21_100), 0, Why::NoteCameLate),
        (Respend, Some(20_999), 0, Some(21_100), 0, Why::NeverSent),
        (Respend, Some(20_000), 1, Some(25_000), 0, Why::Failed),
        (Rate, Some(1000), 0, Some(21_000), 0, Why::NeverSent),
        (Rate, Some(1000), 2, None, 0, Why::InDoubt),
        (Rate, Some(1000), 2, None, 1, Why::Committed),
    ] {
        let row = Row {
            tap: Some(1000),
            ordered,
            attempts,
            failed,
            ..Row::default()
        };
        assert_eq!(Why::of(kind, &row, commits, 20_000), why, "{row:?}");
    }
}
