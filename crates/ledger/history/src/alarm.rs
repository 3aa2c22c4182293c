//! What is wrong with a store, for `tally status`.

use std::time::{Duration, Instant};

use crate::{Store, store::CALL_TIMEOUT};

/// How long a fault stays in the alarm, so that whatever watches it sees it.
const ALARM_LASTS: Duration = CALL_TIMEOUT.saturating_mul(2);
/// Work that has been waiting this long is an alarm too.
const BEHIND_AFTER: Duration = CALL_TIMEOUT.saturating_mul(30);

#[derive(Default)]
pub struct Trouble {
    failure: Option<(Instant, String)>,
    damage: Option<String>,
    busy_since: Option<Instant>,
}

impl Store {
    pub fn alarm(&self) -> Option<String> {
        let trouble = self.trouble.lock();
        let failure = trouble.failure.as_ref();
        let failure = failure.filter(|(at, _)| at.elapsed() < ALARM_LASTS);
        let is_behind = (trouble.busy_since).is_some_and(|since| since.elapsed() > BEHIND_AFTER);
        let behind = || format!("is over {BEHIND_AFTER:?} behind this replica");
        let what = (failure.map(|(_, why)| format!("has failed: {why}")))
            .or_else(|| is_behind.then(behind))
            .or_else(|| Some(format!("is damaged: {}", trouble.damage.as_ref()?)))?;
        Some(format!("the store {} {what}", self.name()))
    }

    pub(crate) fn report_failure(&self, why: String) {
        let failure = &mut self.trouble.lock().failure;
        let is_news = (failure.as_ref()).is_none_or(|(at, _)| at.elapsed() >= ALARM_LASTS);
        if is_news && self.is_open() {
            tracing::error!("the store {} has failed: {why}", self.name());
        }
        *failure = Some((Instant::now(), why));
    }

    /// It stays in the alarm until the replica restarts.
    pub(crate) fn report_damage(&self, what: String) {
        tracing::error!("the store {} is damaged: {what}", self.name());
        self.trouble.lock().damage = Some(what);
    }

    /// Whether the keeper has work that the store has yet to take.
    pub(crate) fn set_busy(&self, is_busy: bool) {
        let since = &mut self.trouble.lock().busy_since;
        *since = is_busy.then(|| since.unwrap_or_else(Instant::now));
    }
}
