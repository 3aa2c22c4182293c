//! Wakes the machine when it has asked to be.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Poll, ready},
    time::Duration,
};

use tally_api::datagram::unix_time;
use tally_runtime::{sleep, task_id};
use tally_timing::READING_LIFE;

use super::Driver;

/// The monotonic clock stops while a phone is suspended, so a long sleep looks at the wall clock
/// this often. That wakes neither the radio nor a suspended phone.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// It is ended from outside, once the machine needs no timer.
pub(super) async fn run(driver: Arc<Driver>) {
    let mut timer = pin!(sleep(Duration::ZERO));
    let mut clocks = Clocks {
        own: driver.now(),
        wall: unix_time(),
    };
    poll_fn(|context| {
        loop {
            let mut state = driver.state.lock();
            let due = state.machine.poll_timeout();
            // A caller that it has just answered may have made a call, and with it another timer.
            let own = state.timer.as_mut().filter(|it| it.0.id == task_id());
            let (Some(due), Some((task, set_for))) = (due, own) else {
                return Poll::Pending;
            };
            *set_for = due.min(clocks.own + LOOK_EVERY);
            task.waker = Some(context.waker().clone());
            let deadline = driver.start.0 + set_for.saturating_sub(driver.start.1);
            drop(state);
            timer.as_mut().reset(deadline);
            ready!(timer.as_mut().poll(context));
            driver.input(|machine, now| {
                if let Some(length) = clocks.suspension(now, unix_time()) {
                    machine.handle_suspension(now, length);
                }
                machine.handle_timeout(now);
            });
        }
    })
    .await
}

/// As they last stood.
struct Clocks {
    own: Duration,
    wall: Duration,
}

impl Clocks {
    fn suspension(&mut self, own: Duration, wall: Duration) -> Option<Duration> {
        let length = (wall.saturating_sub(self.wall)).saturating_sub(own - self.own);
        *self = Self { own, wall };
        (length >= READING_LIFE).then_some(length)
    }
}

#[test]
fn only_time_that_the_wall_clock_alone_has_counted_is_a_suspension() {
    let seconds = Duration::from_secs;
    let mut clocks = Clocks {
        own: seconds(0),
        wall: seconds(100),
    };
    let looks = [(5, 105), (10, 3710), (15, 3715), (20, 0)];
    let found = looks.map(|(own, wall)| clocks.suspension(seconds(own), seconds(wall)));
    assert_eq!(found, [None, Some(seconds(3600)), None, None]);
}
