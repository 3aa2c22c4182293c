//! A link's timers: checks while the server owes an answer, and pings while it does not.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime},
};

use tally_timing::{READING_LIFE, SLOWEST_ROUND_TRIP};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    SILENT, Shared, fail,
    liveness::{Nap, Urgency, Verdict},
    state::{EXPECTING_PING, State},
};

/// The monotonic clock stops while a phone is suspended, so a long sleep looks at the wall clock
/// this often. That wakes neither the radio nor a suspended phone.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The least that keeps a day in the background under 200 KB. Twice this is inside the four minutes
/// for which a common load balancer remembers a connection.
const PROBE_AFTER: Duration = Duration::from_secs(115);

impl Shared {
    pub fn expect_money(&self, expects: bool) {
        self.change(|state| state.expects_money = expects);
        self.review_subscriptions();
    }

    /// What was true of the network before may no longer be.
    pub fn woke(&self) {
        self.memory.lock().datagram_heard_at = None;
        self.change(|state| {
            (state.heard_at, state.datagram_heard_at) = (None, None);
            (state.has_met_silence, state.missed_probes) = (false, 0);
            if self.on_demand && !state.is_open {
                (state.failure, state.failures, state.retry_at) = (None, 0, Instant::now());
            }
            if state.is_open {
                state.is_doubted = true;
                state.liveness.want_ping();
            }
        });
    }

    /// Returns why the link has failed, or nothing once it is no longer needed.
    pub(super) async fn watch(&self) -> Option<String> {
        let unneeded = self.until(|state| (self.on_demand && state.is_useless()).then_some(()));
        let checks = async {
            loop {
                self.idle().await?;
                loop {
                    self.wait_for_check().await;
                    match self.check() {
                        Verdict::Idle => break,
                        Verdict::Dead => return Some(SILENT.to_owned()),
                        Verdict::Waiting | Verdict::Late => {}
                    }
                }
            }
        };
        tokio::select! {
            biased;
            () = unneeded => None,
            failure = checks => failure,
        }
    }

    async fn wait_for_check(&self) {
        let Some((nap, urgency)) = self.begin_nap() else {
            return sleep(self.patience.check_period).await;
        };
        let disturbed = self.until(|state| {
            let is_as_before = state.owed(self.on_demand) == Some(urgency);
            (!is_as_before || !state.liveness.is_napping()).then_some(())
        });
        let check_at = tokio::select! {
            biased;
            () = disturbed => Some(nap.end_early(Instant::now())),
            () = sleep_until(nap.end()) => None,
        };
        self.state.lock().liveness.end_nap();
        if let Some(check_at) = check_at {
            sleep_until(check_at).await;
        }
    }

    /// Only a phone naps. Other links are few and busy, and judge their reads at every check.
    fn begin_nap(&self) -> Option<(Nap, Urgency)> {
        let round_trip = self.on_demand.then(|| self.memory.lock().round_trip())?;
        let (now, mut state) = (Instant::now(), self.state.lock());
        let (urgency, longest) = (state.owed(self.on_demand)?, state.time_to_overdue(now));
        let nap = state
            .liveness
            .begin_nap(now, longest, urgency, round_trip)?;
        Some((nap, urgency))
    }

    /// Sleeps until the server owes an answer, or returns nothing if it is time to hang up.
    async fn idle(&self) -> Option<()> {
        loop {
            let plan = |state: &State| state.idling(self.on_demand);
            let idling = plan(&self.state.lock());
            let stirred = self.until(|state| {
                let is_owed = state.owed(self.on_demand).is_some();
                (is_owed || plan(state) != idling).then_some(is_owed)
            });
            let due = async {
                if idling.probes && self.memory.lock().trusts_probes() {
                    Box::pin(self.rest_with_a_probe()).await;
                } else {
                    sleep_through_suspend(idling.time, SystemTime::now).await;
                }
                if idling.takes_turns {
                    sleep_through_suspend(self.time_to_its_turn(), SystemTime::now).await;
                }
            };
            tokio::select! {
                biased;
                is_owed = stirred => if is_owed { return Some(()) },
                () = due => {
                    self.change(|state| state.end_idling(self.on_demand))?;
                    self.review_subscriptions();
                }
            }
        }
    }

    /// Returns when a ping is due, which is at once if the gateway does not answer. A probe takes half
    /// a ping's bytes, but keeps no router from forgetting the connection.
    async fn rest_with_a_probe(&self) {
        sleep_through_suspend(PROBE_AFTER, SystemTime::now).await;
        let patience = self.memory.lock().round_trip().late_after() + SLOWEST_ROUND_TRIP;
        if let Ok(Ok(())) = timeout(patience, self.probe_anew()).await {
            self.state.lock().missed_probes = 0;
            sleep_through_suspend(PROBE_AFTER, SystemTime::now).await;
        } else {
            self.state.lock().missed_probes += 1;
        }
    }

    /// Of two links that hold the same subscriptions, the one that was heard earlier pings first.
    fn time_to_its_turn(&self) -> Duration {
        let state = self.state.lock();
        let (own, subscriptions) = (state.heard_at, state.subscriptions());
        drop(state);
        let twins = (subscriptions.iter()).map(|(it, index)| it.twin_heard_at(*index));
        match twins.min().flatten() {
            Some(twin) if Some(twin) > own => EXPECTING_PING.saturating_sub(twin.elapsed()),
            Some(_) => EXPECTING_PING,
            None => Duration::ZERO,
        }
    }

    /// When its open session last heard the server, unless that is overdue.
    pub fn heard_on_session_at(&self) -> Option<Instant> {
        (self.state.lock().heard_at).filter(|_| self.up.load(Relaxed))
    }

    /// Pings now, unless the server has just been heard.
    pub fn doubt(&self) {
        if (self.heard_on_session_at()).is_some_and(|at| at.elapsed() > READING_LIFE) {
            self.change(|state| state.liveness.want_ping());
        }
    }

    fn review_subscriptions(&self) {
        if self.on_demand {
            let subscriptions = self.state.lock().subscriptions();
            (subscriptions.iter()).for_each(|(delivery, index)| delivery.review(*index));
        }
    }

    fn check(&self) -> Verdict {
        let (now, round_trip) = (Instant::now(), self.memory.lock().round_trip());
        let mut state = self.state.lock();
        let owed = state.owed(self.on_demand);
        state.liveness.probes_rarely = state.has_only_held_datagrams();
        let verdict = match state.liveness.check(now, owed, round_trip) {
            Verdict::Dead if state.is_resolving => Verdict::Late,
            verdict => verdict,
        };
        let opened_at = state.opened_at.filter(|_| state.is_open);
        self.publish(&state);
        // Waking polls the whole link again, and most checks give it nothing to do.
        if state.liveness.wants_ping() {
            state.waker.take().inspect(|waker| waker.wake_by_ref());
        }
        drop(state);
        match verdict {
            Verdict::Late => self.report_silence(now, opened_at),
            Verdict::Waiting => {
                self.report_overdue(now);
                self.move_reads();
            }
            Verdict::Idle | Verdict::Dead => {}
        }
        verdict
    }

    fn report_silence(&self, now: Instant, opened_at: Option<Instant>) {
        if let Some(opened_at) = opened_at {
            (self.memory.lock().black_hole).handle_late_session(now, opened_at);
        }
        let (silent, failed) =
            self.change(|state| (state.deliveries(), state.give_up_direct_calls()));
        if self.on_demand {
            self.memory.lock().silent_since.get_or_insert(now);
        }
        fail(failed, SILENT);
        (silent.iter()).for_each(|(delivery, index)| delivery.silent_on(*index));
    }

    /// A read may take any time, so it is judged by how its server does with payments.
    fn move_reads(&self) {
        let next = || (!self.on_demand).then(|| self.state.lock().next_read())?;
        while next().is_some_and(|(delivery, index)| delivery.follow_payments(index)) {
            self.state.lock().first_read += 1;
        }
    }

    fn report_overdue(&self, now: Instant) {
        // An overloaded server is slow to answer pings too, which must not excuse it. A phone's
        // round trip does change.
        let memory = self.memory.lock();
        let on_the_way = match memory.least_round_trip() {
            Some(least) if !self.on_demand => least,
            _ => memory.round_trip().smoothed(),
        };
        drop(memory);
        if self.on_demand {
            self.state.lock().excuse_payments(now);
        }
        let next = || {
            self.state
                .lock()
                .next_overdue(now, on_the_way + on_the_way / 4)
        };
        while let Some(((delivery, index), held)) = next()
            && delivery.overdue_on(index, held)
        {
            self.state.lock().first_in_time += 1;
        }
    }
}

/// Returns once `time` has passed on either clock.
async fn sleep_through_suspend(time: Duration, wall_clock: impl Fn() -> SystemTime) {
    let (start, wall_start) = (Instant::now(), wall_clock());
    let on_the_wall = || wall_clock().duration_since(wall_start).unwrap_or_default();
    while let Some(left) = time.checked_sub(start.elapsed().max(on_the_wall()))
        && !left.is_zero()
    {
        sleep(left.min(LOOK_EVERY)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ping_that_fell_due_during_suspend_goes_out_soon_after_it() {
        let (start, minutes) = (Instant::now(), |count: u64| Duration::from_secs(60 * count));
        let wall_clock = |suspended_for: Duration| {
            move || {
                let suspended = suspended_for * u32::from(start.elapsed() > minutes(1));
                SystemTime::UNIX_EPOCH + start.elapsed() + suspended
            }
        };
        sleep_through_suspend(minutes(3), wall_clock(minutes(60))).await;
        assert!((minutes(1)..=minutes(1) + LOOK_EVERY).contains(&start.elapsed()));
        let start = Instant::now();
        sleep_through_suspend(minutes(3), wall_clock(Duration::ZERO)).await;
        assert_eq!(start.elapsed(), minutes(3));
    }
}
