//! Where every public call comes in. Intents are hashed here, on their connections' cores.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use tally_api::{
    Cause, Refusal,
    datagram::Condition,
    pb,
    serve::{Handler, Incoming, Responder},
};
use tally_gateway_machine::{
    Caller, Client, Decoded, Figures,
    limits::{BACKLOG, SHED_PAUSE},
};
use tally_node::NodeFolder;
use tally_protocol::Genesis;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::metrics::Metrics;

/// Calls that the machine has not looked at yet.
const UNSEEN_CALLS: usize = 128 << 10;

pub(crate) struct Wallet(pub Responder);

impl Caller for Wallet {
    fn is_gone(&self) -> bool {
        self.0.is_gone()
    }
}

pub(crate) struct Calls {
    pub calls: Vec<(Client, Decoded, Wallet)>,
    came: Instant,
    is_behind: Arc<AtomicBool>,
    _room: OwnedSemaphorePermit,
}

impl Calls {
    /// As the machine takes them. While it is far behind, calls are refused before they cost it anything.
    pub fn report_wait(&self, now: Instant, is_last: bool) {
        (self.is_behind).store(!is_last && now > self.came + 2 * BACKLOG, Relaxed);
    }
}

pub(crate) struct Door {
    genesis: Genesis,
    room: Arc<Semaphore>,
    is_behind: Arc<AtomicBool>,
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
            machine,
            metrics,
        };
        (Arc::new(door), calls)
    }

    fn refuse(&self, responder: Responder, refusal: Refusal) {
        self.metrics.count(&refusal);
        responder.refuse(refusal);
    }
}

impl Handler for Door {
    fn handle(self: &Arc<Self>, incoming: Vec<Incoming>) {
        let room = (self.room.clone()).try_acquire_many_owned(incoming.len() as u32);
        let (Ok(room), false) = (room, self.is_behind.load(Relaxed)) else {
            for Incoming { responder, .. } in incoming {
                let why = "calls are coming faster than this gateway can take them";
                let refusal = Refusal::new(Cause::Overloaded, why);
                self.refuse(responder, refusal.with_retry_after(SHED_PAUSE / 2));
            }
            return;
        };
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
