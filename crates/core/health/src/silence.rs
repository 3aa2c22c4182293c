use std::time::Duration;

/// For how long a peer has given no sign of life, counted in its owner's checks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Silence {
    length: Duration,
    was_broken: bool,
}

impl Silence {
    /// The peer gave a sign of life, or owes none. It is cheap enough for every read.
    pub fn end(&mut self) {
        (self.length, self.was_broken) = (Duration::ZERO, true);
    }

    /// Call it every `period`, and only once for periods that were missed. Returns the length, which
    /// is up to one period less than the truth and never more.
    pub fn check(&mut self, period: Duration) -> Duration {
        if !std::mem::take(&mut self.was_broken) {
            self.length = self.length.saturating_add(period);
        }
        self.length
    }

    /// As of the last check.
    pub fn length(&self) -> Duration {
        self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(50);

    #[test]
    fn only_whole_periods_without_a_sign_count() {
        let mut silence = Silence::default();
        assert_eq!(silence.check(PERIOD), PERIOD);
        silence.end();
        assert_eq!(silence.length(), Duration::ZERO);
        let lengths = [(); 3].map(|()| silence.check(PERIOD));
        assert_eq!(lengths, [0, 1, 2].map(|periods| periods * PERIOD));
    }
}
