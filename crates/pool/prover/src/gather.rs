//! Runs the kernel on one thread's quick tasks together, which costs less for each. A load test has
//! thousands of provers to fit beside the servers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tally_pool_link::wire::Answer;
use tally_timing::PROOF;
use tokio::task::spawn_blocking;

use crate::engine::Work;
use crate::node::Setup;
use crate::timer::Timer;

/// A timer proof has time to spare. A busy thread gets a score of them in this long, and more would
/// make it late for those that are due.
const GATHER_PROOFS_FOR: Duration = PROOF.checked_div(20).unwrap();

type Done = Box<dyn FnOnce(Answer) + Send>;

/// Timer proofs, and checks. It holds no more than the dispatchers have leased to its nodes.
#[derive(Default)]
pub(crate) struct Gathered([Mutex<Vec<(Work, Done)>>; 2]);

impl Gathered {
    /// `done` is never called before this returns.
    pub fn add(
        self: &Arc<Self>,
        setup: &Arc<Setup>,
        timer: &Timer,
        (task, signer): Work,
        done: impl FnOnce(Answer) + Send + 'static,
    ) {
        let kind = usize::from(task.check);
        let mut waiting = self.0[kind].lock();
        if waiting.is_empty() {
            let (gathered, setup) = (self.clone(), setup.clone());
            let run = move || gathered.run(kind, &setup);
            match task.check {
                // Elsewhere, as a payroll's claims bring more checks than the thread has time for.
                true => timer.at(Instant::now(), || drop(spawn_blocking(run))),
                false => timer.at(Instant::now() + GATHER_PROOFS_FOR, run),
            }
        }
        waiting.push(((task, signer), Box::new(done)));
    }

    fn run(&self, kind: usize, setup: &Setup) {
        let waiting = std::mem::take(&mut *self.0[kind].lock());
        let (tasks, callers): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
        for (done, answer) in callers.into_iter().zip(setup.engine().answer_all(tasks)) {
            done(answer);
        }
    }
}
