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
        let name = self.name();
        let behind = || format!("the store {name} is over {BEHIND_AFTER:?} behind this replica");
        (failure.map(|(_, alarm)| alarm.clone()))
            .or_else(|| is_behind.then(behind))
            .or_else(|| trouble.damage.clone())
    }

    /// The fault may be with a file that was to be copied, so only `why` names the culprit.
    pub(crate) fn report_failure(&self, why: String) {
        if !self.is_open() {
            return;
        }
        let alarm = format!("cannot use the store {}: {why}", self.name());
        let failure = &mut self.trouble.lock().failure;
        let is_news = (failure.as_ref()).is_none_or(|(at, _)| at.elapsed() >= ALARM_LASTS);
        if is_news {
            tracing::error!("{alarm}");
        }
        *failure = Some((Instant::now(), alarm));
    }

    pub(crate) fn forget_failure(&self) {
        self.trouble.lock().failure = None;
    }

    /// One segment's failure is an alarm and stops no other work, unless the store itself is down.
    pub(crate) fn pass_over<T>(&self, result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
        let error = match result {
            Ok(done) => return Ok(Some(done)),
            Err(error) => error,
        };
        self.report_failure(format!("{error:#}"));
        self.check_mark().map(|()| None)
    }

    pub(crate) fn report_damage(&self, what: String) {
        self.keep_alarm(format!("the store {} is damaged: {what}", self.name()));
    }

    /// It stays until the replica restarts.
    pub(crate) fn keep_alarm(&self, alarm: String) {
        tracing::error!("{alarm}");
        self.trouble.lock().damage = Some(alarm);
    }

    /// Whether the keeper has work that the store has yet to take.
    pub(crate) fn set_busy(&self, is_busy: bool) {
        let since = &mut self.trouble.lock().busy_since;
        *since = is_busy.then(|| since.unwrap_or_else(Instant::now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_a_stop_ends_raises_no_alarm() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::in_folder(dir.path()).unwrap();
        store.close();
        let ended = store.put("any", "thing".into());
        assert!(ended.is_err());
        _ = store.pass_over(ended);
        assert_eq!(store.alarm(), None);
    }
}
