//! Runs the driver as a task of a browser's worker. It waits only where a thread would, so no call
//! leaves in the middle of a write.

use std::{io, ops::ControlFlow, time::Duration};

use tally_runtime::{Handle, timeout};
pub use tokio::sync::mpsc::{
    UnboundedReceiver as Receiver, UnboundedSender as Sender, unbounded_channel as channel,
};

use super::Driver;
use crate::Time;

/// The network's tasks share the thread, so a driver that is never idle must still let them run.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);

pub fn start(open: impl FnOnce() -> Option<Driver> + 'static) -> io::Result<()> {
    if let Some(driver) = open() {
        Handle::current().spawn(run(driver));
    }
    Ok(())
}

async fn run(mut driver: Driver) {
    if driver.waits_for_first_call {
        let first = driver.inputs.recv().await;
        driver.take_first_call(first);
    }
    let mut save_at = Time::ZERO;
    loop {
        if let Some(wait) = driver.work(&mut save_at) {
            let first = timeout(wait.max(SHORTEST_WAIT), driver.inputs.recv()).await;
            driver.queue.extend(first.ok().flatten());
        }
        if let ControlFlow::Break(closer) = driver.take_inputs(&mut save_at) {
            return driver.close(closer);
        }
    }
}
