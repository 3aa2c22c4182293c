//! `waits.csv` and `notices.csv`, from which the quantiles of any seconds and any generator can be read.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Run, Tap};
use crate::workload::{Ms, WalletId};

const STEP_MS: Ms = 5;

/// So many of one second's taps waited up to `wait_ms`, and longer than a step less.
#[derive(Serialize)]
pub(super) struct WaitCount {
    second: u32,
    phones: &'static str,
    wait_ms: Option<Ms>,
    count: u32,
    /// The generator that ran the wallet which waited.
    part: u32,
}

/// From a cold phone's tap to its receipt.
pub(super) fn receipts(run: &Run, taps: &[Tap]) -> Vec<WaitCount> {
    count(run, taps, |tap| {
        let phones = if tap.is_real { "real" } else { "bulk" };
        (tap.has_only(Some("cold"))).then_some((phones, tap.payment.payer, tap.row.receipt))
    })
}

/// From a tap until its payee, which listens, holds the note.
pub(super) fn notices(run: &Run, taps: &[Tap], busiest: Option<WalletId>) -> Vec<WaitCount> {
    count(run, taps, |tap| {
        let payee = tap.payment.payee;
        let phones = match run.workload.listeners().contains(&payee) {
            true if run.workload.expects_money(payee) => "in front",
            true => "in the background",
            false => (Some(payee) == busiest).then_some("the busiest server")?,
        };
        let is_in_time = (tap.row.receipt).is_some_and(|it| it <= run.workload.schedule_end());
        is_in_time.then_some((phones, payee, tap.row.noticed))
    })
}

/// `waiter` says, of a tap that counts, what kind of wallet waited, which one, and until when.
fn count(
    run: &Run,
    taps: &[Tap],
    waiter: impl Fn(&Tap) -> Option<(&'static str, WalletId, Option<Ms>)>,
) -> Vec<WaitCount> {
    let mut counts = BTreeMap::<_, u32>::new();
    for tap in taps {
        if let Some((phones, wallet, until)) = waiter(tap) {
            let wait = until.map(|at| at.saturating_sub(tap.at).next_multiple_of(STEP_MS));
            let key = (tap.at / 1000, phones, wallet % run.record.parts, wait);
            *counts.entry(key).or_default() += 1;
        }
    }
    let row = |((second, phones, part, wait_ms), count)| WaitCount {
        second,
        phones,
        wait_ms,
        count,
        part,
    };
    counts.into_iter().map(row).collect()
}
