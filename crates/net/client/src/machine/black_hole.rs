//! Tells a path that drops large packets from an outage. On such a path, one session after another
//! shakes hands, and falls silent at its first long message.

use std::time::Duration;

use tally_timing::SLOWEST_ROUND_TRIP;

/// A session that is sending a long call is late only after about this much silence.
const TIME_TO_NOTICE: Duration = Duration::from_secs(5);
/// The next session has opened and fallen silent by then, or else the trouble is over.
const LONGEST_GAP: Duration = TIME_TO_NOTICE.saturating_add(SLOWEST_ROUND_TRIP);

#[derive(Default)]
pub(crate) struct BlackHole(Option<Streak>);

struct Streak {
    first: Duration,
    last: Duration,
    /// A session that opened after the first silence has fallen silent too.
    has_recurred: bool,
}

impl BlackHole {
    pub fn handle_late_session(&mut self, now: Duration, opened_at: Duration) {
        self.0.take_if(|it| now > it.last + LONGEST_GAP);
        let streak = self.0.get_or_insert(Streak {
            first: now,
            last: now,
            has_recurred: false,
        });
        streak.last = now;
        streak.has_recurred |= opened_at > streak.first;
    }

    /// For how long the path has been one, if it is.
    pub fn age(&self, now: Duration) -> Option<Duration> {
        let streak = self.0.as_ref()?;
        (streak.has_recurred && now <= streak.last + LONGEST_GAP)
            .then(|| now - streak.first + TIME_TO_NOTICE)
    }
}

#[test]
fn only_sessions_that_open_and_fall_silent_in_turn_show_a_black_hole() {
    let at = Duration::from_secs;
    let age_at = |now, late_and_opened: &[(u64, u64)]| {
        let mut hole = BlackHole::default();
        (late_and_opened.iter()).for_each(|it| hole.handle_late_session(at(it.0), at(it.1)));
        hole.age(at(now)).map(|it| it.as_secs())
    };
    assert_eq!(age_at(20, &[(10, 9), (15, 11), (20, 16)]), Some(15));
    assert_eq!(age_at(20, &[(10, 1), (11, 2), (19, 2)]), None, "an outage");
    assert_eq!(age_at(30, &[(10, 9), (15, 11)]), None, "it is over");
    assert_eq!(age_at(60, &[(10, 9), (60, 11)]), None, "two hiccups");
}
