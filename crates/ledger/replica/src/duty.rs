//! The health of work that is done again and again. Slowness is a fault, like a failure.

use std::time::{Duration, Instant};

pub struct Duty {
    limit: Duration,
    /// Of the turn that is under way.
    began: Option<Instant>,
    /// Of the last turn.
    fault: Option<String>,
}

impl Duty {
    pub fn within(limit: Duration) -> Self {
        Self {
            limit,
            began: None,
            fault: None,
        }
    }

    pub fn begin(&mut self, at: Instant) {
        self.began = Some(at);
    }

    pub fn end(&mut self, outcome: anyhow::Result<()>) {
        let failure = outcome.err().map(|it| format!("{it:#}"));
        self.fault = failure.or_else(|| self.lateness(Instant::now()));
        self.began = None;
    }

    pub fn fault(&self, now: Instant) -> Option<String> {
        self.fault.clone().or_else(|| self.lateness(now))
    }

    fn lateness(&self, now: Instant) -> Option<String> {
        (now > self.began? + self.limit).then(|| format!("it is over {:?} behind", self.limit))
    }
}

#[test]
fn a_turn_that_hangs_or_ends_late_is_a_fault_until_one_is_on_time() {
    let (limit, now) = (Duration::from_secs(5), Instant::now());
    let mut duty = Duty::within(limit);
    duty.begin(now - 2 * limit);
    assert_eq!(duty.fault(now - limit), None);
    assert!(duty.fault(now).is_some());
    duty.end(Ok(()));
    assert!(duty.fault(now).is_some());
    duty.begin(now + 1000 * limit);
    duty.end(Ok(()));
    assert_eq!(duty.fault(now), None);
}
