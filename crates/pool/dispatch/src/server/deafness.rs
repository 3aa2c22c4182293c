//! The alarm of a dispatcher that reaches the replicas, and cannot use what they send.

use std::time::{Duration, Instant};

use tonic::{Code, Status};

/// A restart or an election among the replicas is over sooner.
const ALARM_AFTER: Duration = Duration::from_secs(10);

/// The first failure's time and the latest one's cause, since a header was last taken.
#[derive(Default)]
pub(super) struct Deafness(Option<(Instant, String)>);

impl Deafness {
    pub fn handle_header(&mut self) {
        self.0 = None;
    }

    pub fn handle_failure(&mut self, now: Instant, error: &anyhow::Error) {
        // A replica that is down or does not serve shows that in its own status. `OutOfRange` is
        // this side's refusal of a message for its size.
        if (error.downcast_ref::<Status>()).is_none_or(|it| it.code() == Code::OutOfRange) {
            self.0.get_or_insert((now, String::new())).1 = format!("{error:#}");
        }
    }

    pub fn alarm(&self, now: Instant) -> Option<String> {
        let (since, cause) = self.0.as_ref()?;
        (now >= *since + ALARM_AFTER).then(|| format!("it cannot follow the chain: {cause}"))
    }
}

#[test]
fn only_answers_that_stay_unusable_raise_the_alarm() {
    let (mut deafness, start) = (Deafness::default(), Instant::now());
    let after = |periods| start + ALARM_AFTER * periods;
    deafness.handle_failure(start, &Status::unavailable("down").into());
    deafness.handle_failure(after(1), &Status::out_of_range("too large").into());
    assert_eq!(deafness.alarm(after(1)), None);
    deafness.handle_failure(after(2), &anyhow::anyhow!("no path"));
    assert!(deafness.alarm(after(2)).unwrap().ends_with("no path"));
    deafness.handle_header();
    assert_eq!(deafness.alarm(after(3)), None);
}
