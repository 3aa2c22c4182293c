//! Timers on a browser's event loop. One `setTimeout` is set for the earliest.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    pin::{Pin, pin},
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::future::{Either, select};
use wasm_bindgen::prelude::*;
pub use web_time::Instant;

/// `setTimeout` takes more than 24 days for none.
const LONGEST_ALARM: Duration = Duration::from_secs(3600);
const FOR_EVER: Duration = Duration::from_secs(30 * 365 * 86_400);

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_name = setTimeout)]
    fn set_timeout(ring: &Closure<dyn FnMut()>, ms: u32) -> JsValue;
    #[wasm_bindgen(js_name = clearTimeout)]
    fn clear_timeout(alarm: &JsValue);
}

thread_local! {
    static TIMERS: RefCell<Timers> = RefCell::default();
    static RING: Closure<dyn FnMut()> = Closure::new(ring);
}

#[derive(Default)]
struct Timers {
    made: u64,
    waiting: BTreeMap<(Instant, u64), Waker>,
    alarm: Option<(Instant, JsValue)>,
}

impl Timers {
    /// An alarm that is too early only rings in vain.
    fn set_alarm(&mut self) {
        let Some(&(due, _)) = self.waiting.keys().next() else {
            return;
        };
        if let Some((_, late)) = self.alarm.take_if(|(set_for, _)| *set_for > due) {
            clear_timeout(&late);
        }
        self.alarm.get_or_insert_with(|| {
            let wait = (due - Instant::now()).min(LONGEST_ALARM);
            let ms = wait.as_micros().div_ceil(1000) as u32;
            (due, RING.with(|ring| set_timeout(ring, ms)))
        });
    }
}

fn ring() {
    let due = TIMERS.with_borrow_mut(|timers| {
        let later = timers.waiting.split_off(&(Instant::now(), u64::MAX));
        let due = std::mem::replace(&mut timers.waiting, later);
        timers.alarm = None;
        timers.set_alarm();
        due
    });
    due.into_values().for_each(Waker::wake);
}

/// Its deadline, and its number.
pub struct Sleep((Instant, u64));

impl Sleep {
    pub fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        *self = sleep_until(deadline);
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if Instant::now() >= self.0.0 {
            return Poll::Ready(());
        }
        TIMERS.with_borrow_mut(|timers| {
            timers.waiting.insert(self.0, context.waker().clone());
            timers.set_alarm();
        });
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        // A waker may own other timers.
        drop(TIMERS.with_borrow_mut(|timers| timers.waiting.remove(&self.0)));
    }
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    TIMERS.with_borrow_mut(|timers| {
        timers.made += 1;
        Sleep((deadline, timers.made))
    })
}

pub fn sleep(time: Duration) -> Sleep {
    sleep_until(Instant::now() + time.min(FOR_EVER))
}

#[derive(Debug, thiserror::Error)]
#[error("deadline has elapsed")]
pub struct Elapsed;

pub async fn timeout<T>(time: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    match select(pin!(work), sleep(time)).await {
        Either::Left((done, _)) => Ok(done),
        Either::Right(_) => Err(Elapsed),
    }
}
