use std::time::Duration;

use smart_default::SmartDefault;

use crate::{Evidence, Policy, Rest, Time};

/// A peer that is shown slow rests, then has its trial, if it has one, and is then in use again.
/// A fault before that starts the same rest anew. Only one in use makes the next rest longer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    InUse,
    Resting,
    /// It is given as much to do as if it were in use, with nothing that matters.
    OnTrial,
}

/// Tracks one peer's [`State`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, SmartDefault)]
pub struct Health<T> {
    pub evidence: Evidence,
    /// The present rest, or the last.
    pub rest: Option<Rest<T>>,
    /// The looks that a trial lasts, and those that are left of the one that is due.
    trial: u32,
    trial_left: u32,
}

impl<T: Time> Health<T> {
    pub fn with_trial(looks: u32) -> Self {
        Self {
            trial: looks,
            ..Self::default()
        }
    }

    pub fn state(&self, now: T) -> State {
        match self.rest {
            Some(rest) if now < rest.until => State::Resting,
            _ if self.trial_left > 0 => State::OnTrial,
            _ => State::InUse,
        }
    }

    pub fn is_resting(&self, now: T) -> bool {
        self.state(now) == State::Resting
    }

    /// Takes one look, which stands for `span` of time. Returns whether that takes it out of use.
    pub fn observe(&mut self, now: T, policy: &Policy, is_worse: bool, span: Duration) -> bool {
        if self.evidence.observe(policy, is_worse, span) {
            return self.fail(now, policy);
        }
        if self.state(now) == State::OnTrial {
            self.trial_left -= 1;
            if self.trial_left == 0 {
                self.recall(now);
            }
        }
        false
    }

    /// For a fault that needs no more evidence. Returns whether that takes it out of use.
    pub fn fail(&mut self, now: T, policy: &Policy) -> bool {
        let was_in_use = self.state(now) == State::InUse;
        if was_in_use {
            self.rest = Some(Rest::after(self.rest, now, policy));
        } else if let Some(rest) = &mut self.rest {
            rest.until = now + rest.length;
        }
        self.suspend();
        was_in_use
    }

    /// It was out of reach, which is no reason for a rest. It is used again after its trial.
    pub fn suspend(&mut self) {
        self.trial_left = self.trial;
    }

    /// Takes it into use early, as when no other peer is left. Its rest still counts towards a relapse.
    pub fn recall(&mut self, now: T) {
        (self.evidence, self.trial_left) = (Evidence::default(), 0);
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

    #[test]
    fn a_peer_that_fails_its_trial_stays_out_of_use_and_its_rest_grows_no_longer() {
        let mut health = Health::with_trial(5);
        assert!(health.fail(ms(0), &POLICY));
        for now in (100..20_000).step_by(100).map(ms) {
            let is_worse = health.state(now) == State::OnTrial;
            assert!(!health.observe(now, &POLICY, is_worse, ms(100)));
            assert_ne!(health.state(now), State::InUse);
        }
        let rest = health.rest.unwrap();
        assert_eq!(rest.length, POLICY.first_rest);
        health.suspend();
        let states = [(); 5].map(|()| {
            health.observe(rest.until, &POLICY, false, ms(100));
            health.state(rest.until)
        });
        assert_eq!(states[3..], [State::OnTrial, State::InUse]);
    }
}
