//! Runs the driver on a thread of its own.

pub use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, ops::ControlFlow, thread};

use super::Driver;
use crate::Time;

pub fn start(open: impl FnOnce() -> Option<Driver> + Send + 'static) -> io::Result<()> {
    let thread = thread::Builder::new().name("wallet".to_owned());
    thread.spawn(|| open().map(run)).map(drop)
}

fn run(mut driver: Driver) {
    if driver.waits_for_first_call {
        let first = driver.store.book().idle(|| driver.inputs.recv());
        driver.take_first_call(first.ok());
    }
    let mut save_at = Time::ZERO;
    loop {
        if let Some(wait) = driver.work(&mut save_at) {
            let (book, inputs) = (driver.store.book(), &driver.inputs);
            driver.queue.extend(book.idle(|| inputs.recv_timeout(wait)));
        }
        if let ControlFlow::Break(closer) = driver.take_inputs(&mut save_at) {
            return driver.close(closer);
        }
    }
}
