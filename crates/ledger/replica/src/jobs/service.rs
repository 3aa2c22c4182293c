//! The `JobStore` and `Reservations` calls, and the thread that owns the [`JobStore`].

use std::{
    fs, io,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use prost::Message;
use tally_api::{
    Cause, MAX_MESSAGE_BYTES, Refusal,
    pb::{
        FoundJobs, JobBundle, JobIds, JobsStored, PausePromisesRequest, StandingReservations,
        job_store_server::{self, JobStoreServer},
        reservations_server::{Reservations, ReservationsServer},
    },
};
use tally_ledger::View;
use tally_node::{Peer, Role, metrics};
use tally_protocol::{IntentId, MAX_ORDERS};
use tally_timing::{HICCUP, READING_LIFE};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tonic::{Request, Response, Status};

use super::{JOBS, JobLimits, JobStore, refill};
use crate::{driver::Driver, feed::slicer::Input, links::Links, restore::REPLACED, run::Stages};

/// Of the calls that wait for the thread, which is most of a second at the full rate.
const WAITING_BYTES: usize = 32 << 20;
/// What a waiting call counts for at least.
const LEAST_CALL_BYTES: usize = 4 << 10;
/// The log shares the disk, and a promise waits for a block in any case.
const SYNC_EVERY: Duration = HICCUP.checked_div(4).unwrap();
const SWEEP_EVERY: Duration = READING_LIFE;

type Work = Box<dyn FnOnce(&mut JobStore, &View) + Send>;

enum Task {
    Put(JobBundle, oneshot::Sender<Result<(), Refusal>>),
    Other(Work),
}

/// The way to the thread.
#[derive(Clone)]
pub struct Jobs {
    pub(super) driver: Arc<Driver>,
    tasks: mpsc::Sender<(Task, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

pub fn start(data: &Path, driver: &Arc<Driver>, links: Links, stages: &mut Stages) -> Jobs {
    let (tasks, waiting) = mpsc::channel();
    let jobs = Jobs {
        driver: driver.clone(),
        room: Semaphore::new(WAITING_BYTES).into(),
        tasks,
    };
    let (data, driver, stop) = (data.to_owned(), driver.clone(), stages.stop.clone());
    stages.thread("jobs", move || {
        // A resume keeps the data that it sets aside for good, which no witness should be.
        _ = fs::remove_dir_all(data.join(REPLACED).join(JOBS));
        let store = JobStore::open(data.join(JOBS), JobLimits::default());
        let mut store = store.context("cannot list the stored jobs")?;
        let mut swept_at = Instant::now();
        while !stop.is_cancelled() {
            let first = waiting.recv_timeout(HICCUP).ok();
            let (began, tip) = (Instant::now(), driver.tip.borrow().view.clone());
            let has_synced = work(
                &mut store,
                &tip,
                first.into_iter().chain(waiting.try_iter()),
            );
            if swept_at.elapsed() >= SWEEP_EVERY {
                swept_at = began;
                sweep(&mut store, &tip);
            }
            drop(tip);
            if has_synced {
                thread::sleep(SYNC_EVERY.saturating_sub(began.elapsed()));
            }
        }
        Ok(())
    });
    stages.task(refill::run(jobs.clone(), links));
    jobs
}

/// Returns whether any task was a put.
fn work(
    store: &mut JobStore,
    tip: &View,
    tasks: impl Iterator<Item = (Task, OwnedSemaphorePermit)>,
) -> bool {
    let (mut bundles, mut answers, mut others) = (Vec::new(), Vec::new(), Vec::new());
    let (tasks, _room): (Vec<_>, Vec<_>) = tasks.unzip();
    for task in tasks {
        match task {
            Task::Put(bundle, answer) => {
                bundles.push(bundle);
                answers.push(answer);
            }
            Task::Other(other) => others.push(other),
        }
    }
    if !bundles.is_empty() {
        let verdicts = store.put(tip, &bundles).into_iter().zip(answers);
        verdicts.for_each(|(verdict, answer)| _ = answer.send(verdict));
    }
    others.into_iter().for_each(|other| other(store, tip));
    !bundles.is_empty()
}

fn sweep(store: &mut JobStore, tip: &View) {
    if let Err(error) = store.sweep(tip) {
        tracing::warn!(%error, "cannot delete old jobs");
    }
    let (count, bytes) = store.size();
    let standing = tip.reservations().len();
    metrics::gauge("reservations", "Nonces that are kept for accepted payments")
        .set(standing as i64);
    metrics::gauge("stored_jobs", "Sealed jobs on this replica's disk").set(count as i64);
    metrics::gauge("stored_job_bytes", "The size of their files").set(bytes as i64);
}

impl Jobs {
    pub const CALLERS: &[Role] = &[Role::Gateway, Role::Replica];

    pub fn store_server(&self) -> JobStoreServer<Self> {
        JobStoreServer::new(self.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }

    pub fn operators_server(&self) -> ReservationsServer<Self> {
        ReservationsServer::new(self.clone())
    }

    /// Runs `work` on the thread, with the tip.
    pub async fn with_store<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&mut JobStore, &View) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let task = |answer: oneshot::Sender<T>| {
            Task::Other(Box::new(|store, tip| _ = answer.send(work(store, tip))))
        };
        self.ask(bytes, task).await
    }

    async fn ask<T>(
        &self,
        bytes: usize,
        task: impl FnOnce(oneshot::Sender<T>) -> Task,
    ) -> Result<T, Refusal> {
        let room = (self.room.clone()).try_acquire_many_owned(bytes.max(LEAST_CALL_BYTES) as u32);
        let room = room.map_err(|_| Refusal::new(Cause::Overloaded, "its disk is behind"))?;
        let (answer, answered) = oneshot::channel();
        _ = self.tasks.send((task(answer), room));
        (answered.await).map_err(|_| Refusal::new(Cause::Unavailable, "this replica has stopped"))
    }
}

#[tonic::async_trait]
impl job_store_server::JobStore for Jobs {
    async fn put_jobs(&self, request: Request<JobBundle>) -> Result<Response<JobsStored>, Status> {
        Peer::require(&request, &[Role::Gateway])?;
        let mut bundle = request.into_inner();
        if !bundle.lost_races.is_empty() {
            let races = std::mem::take(&mut bundle.lost_races);
            self.driver.slicer.tell(Input::LostRaces(races));
        }
        if !bundle.jobs.is_empty() {
            (self.ask(bundle.encoded_len(), |answer| Task::Put(bundle, answer))).await??;
        }
        Ok(JobsStored {}.into())
    }

    async fn get_jobs(&self, request: Request<JobIds>) -> Result<Response<FoundJobs>, Status> {
        let ids = bytemuck::try_cast_slice::<_, IntentId>(&request.get_ref().ids).ok();
        let malformed = || {
            Refusal::new(
                Cause::Malformed,
                "there are too many ids, or one is cut short",
            )
        };
        let ids = (ids
            .filter(|it| it.len() <= MAX_ORDERS)
            .ok_or_else(malformed)?)
        .to_vec();
        // Its answer counts, since that is in memory before the pacer sees it.
        let found = self.with_store(tally_api::PAGE_BYTES, move |store, _| store.get(&ids));
        let unreadable = |error: io::Error| Refusal::new(Cause::Unavailable, error);
        Ok(found.await?.map_err(unreadable)?.into())
    }
}

#[tonic::async_trait]
impl Reservations for Jobs {
    async fn pause_promises(
        &self,
        _: Request<PausePromisesRequest>,
    ) -> Result<Response<StandingReservations>, Status> {
        let count = self
            .driver
            .tell(|machine, now| machine.pause_promises(now))? as u64;
        Ok(StandingReservations { count }.into())
    }
}
