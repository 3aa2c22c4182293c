//! How the driver writes what the wallet has said, so that the disk holds up as little as it can.

use std::mem;

use tally_protocol::MAX_NOTES;

use super::driver::{Driver, Read};
use crate::{Change, Error, Output, Store, Time};

/// So many rows take some milliseconds to write, which is worth a thread.
pub(super) const LONG_WRITE: usize = MAX_NOTES;

/// What the wallet does during a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Meanwhile {
    Nothing,
    Build,
    /// If the write is long, and only up to the first job that waits for the file.
    TakeReplies,
}

impl Driver {
    pub(super) fn save_and_release(
        &mut self,
        now: Time,
        meanwhile: Meanwhile,
    ) -> Result<(), Error> {
        let changes = mem::take(&mut self.outputs.unsaved);
        let mut held = mem::take(&mut self.outputs.held);
        let is_long = changes.iter().map(rows).sum::<usize>() >= LONG_WRITE;
        if meanwhile == Meanwhile::Build || (meanwhile == Meanwhile::TakeReplies && is_long) {
            let reads = mem::take(&mut self.reads);
            self.write_long(&changes, reads, meanwhile)?;
        } else if !changes.is_empty() || self.store.has_unsaved_memory() {
            self.note_what_was_learned();
            let is_call = |it: &mut Output| matches!(it, Output::Send { .. });
            // That takes no new room, so a cancel outlives a full disk.
            let is_urgent = held.iter_mut().any(is_call) || changes.iter().any(is_cancel);
            if is_urgent && self.store.write_ahead(&changes)? {
                for output in held.extract_if(.., is_call) {
                    self.release(now, output)?;
                }
            }
            self.store.apply(&changes)?;
        }
        for output in held {
            self.release(now, output)?;
        }
        self.reads.drain(..).for_each(|read| read(Ok(&self.store)));
        Ok(())
    }

    /// A browser has one thread, so the wallet builds afterwards.
    #[cfg(target_family = "wasm")]
    fn write_long(
        &mut self,
        changes: &[Change],
        reads: Vec<Read>,
        meanwhile: Meanwhile,
    ) -> Result<(), Error> {
        self.note_what_was_learned();
        write_and_read(&mut self.store, changes, reads)?;
        if meanwhile == Meanwhile::Build {
            let now = self.now();
            self.parts().0.poll(now);
        }
        Ok(())
    }

    /// It writes and reads on another thread. What the wallet says meanwhile waits for the next write.
    #[cfg(not(target_family = "wasm"))]
    fn write_long(
        &mut self,
        changes: &[Change],
        reads: Vec<Read>,
        meanwhile: Meanwhile,
    ) -> Result<(), Error> {
        use std::{
            panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
            thread,
        };

        use super::{Cores, SystemClocks, driver::Input};

        self.note_what_was_learned();
        let (mut exchange, store, inputs, queue) = self.parts();
        let (mut clock, handles) = (store.memory.clock, exchange.handles);
        let written = thread::scope(|scope| {
            let writer = thread::Builder::new().spawn_scoped(scope, || {
                let written =
                    catch_unwind(AssertUnwindSafe(|| write_and_read(store, changes, reads)));
                _ = handles.inputs.send(Input::Written);
                written.unwrap_or_else(|panic| resume_unwind(panic))
            })?;
            if meanwhile == Meanwhile::Build {
                let now = clock.read(SystemClocks::now());
                Cores::of_this_process().run(|| exchange.poll(now));
            }
            let mut takes_replies = meanwhile == Meanwhile::TakeReplies;
            for input in inputs.iter().take_while(|it| !matches!(it, Input::Written)) {
                match input {
                    Input::Reply(call, reply) if takes_replies => {
                        let now = clock.read(SystemClocks::now());
                        Cores::of_this_process().run(|| exchange.reply(now, call, *reply));
                    }
                    other => {
                        takes_replies &= matches!(other, Input::Early(_) | Input::Read(_));
                        queue.push_back(other);
                    }
                }
            }
            writer.join().unwrap_or_else(|panic| resume_unwind(panic))
        });
        self.store.memory.clock = clock;
        written
    }
}

fn write_and_read(store: &mut Store, changes: &[Change], reads: Vec<Read>) -> Result<(), Error> {
    let written = store.apply(changes);
    (reads.into_iter()).for_each(|read| read(written.clone().map(|()| &*store)));
    written
}

fn is_cancel(change: &Change) -> bool {
    matches!(change, Change::Ordered(it) if it.limit.ends_in_a_void())
}

fn rows(change: &Change) -> usize {
    match change {
        Change::Settled(it) => 1 + it.orders.len() + it.consumed.len(),
        _ => 1,
    }
}
