use std::ops::Add;
use std::time::Duration;

use smart_default::SmartDefault;

/// An `Instant`, or a `Duration` since some start.
pub trait Time: Copy + Ord + Add<Duration, Output = Self> {}

impl<T: Copy + Ord + Add<Duration, Output = T>> Time for T {}

/// How much worse than another a peer may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Margin {
    /// The other's delay is multiplied by this many eighths.
    pub eighths: u32,
    pub slack: Duration,
}

impl Margin {
    pub const fn twice_plus(slack: Duration) -> Self {
        Self { eighths: 16, slack }
    }

    /// The longest delay that is not far worse than `other`.
    pub fn limit(self, other: Duration) -> Duration {
        (other.saturating_mul(self.eighths) / 8).saturating_add(self.slack)
    }

    /// Whether `own` is far worse than the best of `others`. With no others it is not.
    pub fn is_exceeded(self, own: Duration, others: impl IntoIterator<Item = Duration>) -> bool {
        others.into_iter().any(|other| own > self.limit(other))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Policy {
    /// A peer is slow once it has done worse for this much longer than it has not.
    pub slow_after: Duration,
    pub first_rest: Duration,
    /// A new rest that begins within twice this of the last one's end is a relapse.
    pub longest_rest: Duration,
}

/// Rises while a peer does worse, and falls while it does not, so hiccups never add up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Evidence(Duration);

impl Evidence {
    /// Takes one look, which stands for `span` of time. Returns whether it shows the peer slow.
    pub fn observe(&mut self, policy: &Policy, is_worse: bool, span: Duration) -> bool {
        self.0 = match is_worse {
            true => self.0.saturating_add(span).min(policy.slow_after),
            false => self.0.saturating_sub(span),
        };
        is_worse && self.0 == policy.slow_after
    }

    pub fn is_clear(&self) -> bool {
        self.0.is_zero()
    }
}

/// A time in which a peer is not used. The fields are public so that they can be stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rest<T> {
    pub until: T,
    pub length: Duration,
}

impl<T: Time> Rest<T> {
    /// The rest that begins now, after the peer's `last`.
    pub fn after(last: Option<Self>, now: T, policy: &Policy) -> Self {
        let recent = last.filter(|it| now < it.until + 2 * policy.longest_rest);
        let doubled = recent.map_or(Duration::ZERO, |it| it.length.saturating_mul(2));
        let length = doubled.clamp(policy.first_rest, policy.longest_rest);
        Self {
            until: now + length,
            length,
        }
    }
}

/// One peer's record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, SmartDefault)]
pub struct Health<T> {
    pub evidence: Evidence,
    /// The present rest, or the last.
    pub rest: Option<Rest<T>>,
}

impl<T: Time> Health<T> {
    pub fn is_resting(&self, now: T) -> bool {
        self.rest.is_some_and(|rest| now < rest.until)
    }

    /// Takes one look, which stands for `span` of time. Returns whether a rest has just begun.
    ///
    /// A peer that is shown slow during its rest starts that rest again, so it returns only once
    /// it has been well for the whole length.
    pub fn observe(&mut self, now: T, policy: &Policy, is_worse: bool, span: Duration) -> bool {
        self.evidence.observe(policy, is_worse, span) && self.fail(now, policy)
    }

    /// For a fault that needs no more evidence. Returns whether a rest has just begun.
    pub fn fail(&mut self, now: T, policy: &Policy) -> bool {
        let begins = !self.is_resting(now);
        match &mut self.rest {
            Some(rest) if !begins => rest.until = now + rest.length,
            rest => *rest = Some(Rest::after(*rest, now, policy)),
        }
        begins
    }

    /// Ends a rest early, as when no other peer is left. It still counts towards a relapse.
    pub fn recall(&mut self, now: T) {
        self.evidence = Evidence::default();
        if let Some(rest) = &mut self.rest {
            rest.until = rest.until.min(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    const POLICY: Policy = Policy {
        slow_after: ms(300),
        first_rest: ms(1000),
        longest_rest: ms(4000),
    };

    /// Looks every 100 ms, and returns the times at which the peer left and came back.
    fn changes(run_ms: u64, is_worse: impl Fn(u64, bool) -> bool) -> Vec<u64> {
        let (mut health, mut rests) = (Health::default(), false);
        let has_changed = |&now: &u64| {
            let began = health.observe(ms(now), &POLICY, is_worse(now, rests), ms(100));
            let rested = std::mem::replace(&mut rests, health.is_resting(ms(now)));
            assert_eq!(began, rests && !rested);
            rests != rested
        };
        (0..run_ms).step_by(100).filter(has_changed).collect()
    }

    #[test]
    fn nobody_is_far_worse_when_all_are_slow_or_it_is_alone() {
        let margin = Margin::twice_plus(ms(30));
        assert!(margin.is_exceeded(ms(51), [ms(900), ms(10)]));
        assert!(!margin.is_exceeded(ms(50), [ms(10)]));
        assert!(!margin.is_exceeded(ms(1500), [ms(900), ms(800)]));
        assert!(!margin.is_exceeded(Duration::MAX, []));
        assert!(!margin.is_exceeded(ms(1), [Duration::MAX]));
    }

    #[test]
    fn hiccups_do_not_add_up_but_a_stutter_does() {
        assert_eq!(changes(60_000, |now, _| now % 500 < 200), []);
        assert_eq!(changes(60_000, |now, _| now % 300 < 200), [400]);
    }

    #[test]
    fn a_peer_returns_once_it_has_been_well_for_a_whole_rest() {
        assert_eq!(changes(60_000, |now, _| now <= 5000), [200, 6000]);
    }

    #[test]
    fn rests_double_for_a_peer_that_is_slow_only_under_load() {
        let times = changes(13_000, |_, rests| !rests);
        let rests: Vec<_> = times.chunks_exact(2).map(|it| it[1] - it[0]).collect();
        assert_eq!(rests, [1000, 2000, 4000, 4000]);
    }

    #[test]
    fn an_old_rest_is_forgiven_and_a_recalled_one_is_not() {
        let mut health = Health::default();
        assert!(health.fail(ms(0), &POLICY));
        health.recall(ms(10));
        assert!(!health.is_resting(ms(10)));
        assert!(health.fail(ms(20), &POLICY));
        assert_eq!(health.rest.unwrap().until, ms(2020));
        assert!(health.fail(ms(10_020), &POLICY));
        assert_eq!(health.rest.unwrap().length, POLICY.first_rest);
    }
}
