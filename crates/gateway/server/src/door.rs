//! Where every public call comes in. Intents are hashed here, on their connections' cores.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_api::{
    Call, Cause, Refusal,
    datagram::Condition,
    pb,
    serve::{Handler, Incoming, Responder},
};
use tally_gateway_machine::{
    Caller, Client, Decoded, Figures,
    limits::{BACKLOG, HELD_REFUSALS, REFUSAL_HOLD, SHED_PAUSE, TICK},
};
use tally_node::NodeFolder;
use tally_protocol::Genesis;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::sleep,
};

use crate::metrics::Metrics;

/// Calls that the machine has not looked at yet.
const UNSEEN_CALLS: usize = 128 << 10;
/// More calls than this at once come from a back end, and not from a phone.
const FEW_CALLS: usize = 4;
/// In an overload the machine still sees this much more than it lets in, so that it can choose fairly.
const SURPLUS: f64 = 1.2;

pub(crate) struct Wallet(pub Responder);

impl Caller for Wallet {
    fn is_gone(&self) -> bool {
        self.0.is_gone()
    }
}

pub(crate) struct Calls {
    pub calls: Vec<(Client, Decoded, Wallet)>,
    pub came: Instant,
    is_behind: Arc<AtomicBool>,
    _room: OwnedSemaphorePermit,
}

impl Calls {
    /// As the machine takes them. While it is far behind, calls are refused before they cost it anything.
    pub fn report_wait(&self, now: Instant, is_last: bool) {
        (self.is_behind).store(!is_last && now > self.came + 3 * BACKLOG, Relaxed);
    }
}

pub(crate) struct Door {
    genesis: Genesis,
    room: Arc<Semaphore>,
    is_behind: Arc<AtomicBool>,
    /// In an overload, when the transactions that were passed on will have been earned.
    earned: Mutex<Instant>,
    held: Arc<Semaphore>,
    machine: mpsc::UnboundedSender<Calls>,
    metrics: Arc<Metrics>,
    figures: watch::Receiver<Figures>,
    directory: Vec<pb::Gateway>,
}

impl Door {
    pub fn new(
        folder: &NodeFolder,
        figures: watch::Receiver<Figures>,
        metrics: Arc<Metrics>,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Calls>) {
        let (machine, calls) = mpsc::unbounded_channel();
        let door = Self {
            genesis: folder.genesis().clone(),
            figures,
            directory: folder.config.directory(),
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
            is_behind: Arc::default(),
            earned: Instant::now().into(),
            held: Arc::new(Semaphore::new(HELD_REFUSALS)),
            machine,
            metrics,
        };
        (Arc::new(door), calls)
    }

    fn refuse(&self, responder: Responder, refusal: Refusal) {
        self.metrics.count(&refusal);
        responder.refuse(refusal);
    }

    /// A back end hears only after a while, so it waits whether it means to or not.
    fn refuse_all(&self, incoming: Vec<Incoming>, refusal: Refusal) {
        let responders: Vec<_> = incoming.into_iter().map(|it| it.responder).collect();
        let count = responders.len();
        self.metrics.count_many(&refusal, count);
        let replies = responders
            .into_iter()
            .map(move |it| (it, refusal.clone().into()));
        match self.held.clone().try_acquire_many_owned(count as u32) {
            Ok(room) if count > FEW_CALLS => {
                _ = tokio::spawn(async move {
                    sleep(REFUSAL_HOLD).await;
                    Responder::reply_all(replies);
                    drop(room);
                });
            }
            _ => Responder::reply_all(replies),
        }
    }

    /// Takes out a back end's transactions if the machine would only refuse them.
    fn shed(&self, incoming: &mut Vec<Incoming>) {
        let overload = (incoming.len() > FEW_CALLS).then(|| self.figures.borrow().overload);
        let Some(overload) = overload.flatten() else {
            return;
        };
        let is_job =
            |it: &Incoming| matches!(it.request.call, Call::Prove { .. } | Call::Submit { .. });
        let (now, mut earned) = (Instant::now(), self.earned.lock());
        if *earned <= now + TICK / 2 {
            let jobs = incoming.iter().filter(|it| is_job(it)).count() as f64;
            let cost =
                Duration::from_secs_f64(jobs / (SURPLUS * overload.jobs_per_second as f64 + 1.0));
            *earned = now.max(*earned) + cost.min(TICK);
            return;
        }
        drop(earned);
        self.refuse_all(
            incoming.extract_if(.., |it| is_job(it)).collect(),
            overload.refusal(rand::random()),
        );
    }
}

impl Handler for Door {
    fn handle(self: &Arc<Self>, mut incoming: Vec<Incoming>) {
        self.shed(&mut incoming);
        let room = (self.room.clone()).try_acquire_many_owned(incoming.len() as u32);
        let (Ok(room), false) = (room, self.is_behind.load(Relaxed)) else {
            let why = "calls are coming faster than this gateway can take them";
            let refusal = Refusal::new(Cause::Overloaded, why).with_retry_after(SHED_PAUSE);
            return self.refuse_all(incoming, refusal);
        };
        if incoming.is_empty() {
            return;
        }
        let mut calls = Vec::with_capacity(incoming.len());
        for Incoming { request, responder } in incoming {
            let connection = responder.connection();
            let client = match connection.is_datagram() {
                true => Client::Datagram(connection.0),
                false => Client::Connection(connection.0),
            };
            match Decoded::new(&self.genesis.network(), request, responder.version()) {
                Ok(call) => calls.push((client, call, Wallet(responder))),
                Err(refusal) => self.refuse(responder, refusal),
            }
        }
        _ = self.machine.send(Calls {
            calls,
            came: Instant::now(),
            is_behind: self.is_behind.clone(),
            _room: room,
        });
    }

    fn condition(&self) -> Condition {
        let figures = self.figures.borrow();
        Condition {
            is_turning_away: figures.unfit.is_some(),
            shared_delay: figures.shared_delay,
        }
    }

    fn gateways(&self) -> Vec<pb::Gateway> {
        self.directory.clone()
    }

    fn charter(&self) -> u32 {
        self.genesis.charter_serial()
    }

    fn refused(&self, refusal: &Refusal) {
        self.metrics.count(refusal);
    }
}
