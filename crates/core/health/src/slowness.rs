use std::ops::Add;
use std::time::Duration;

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

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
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
}
