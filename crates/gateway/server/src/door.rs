//! What a door does with its calls: it hashes their intents, and hands them to the table in batches.

use std::sync::Arc;

use tally_api::{
    Cause, Refusal,
    datagram::Condition,
    pb,
    serve::{Handler, Incoming, Responder},
};
use tally_gateway_machine::{Caller, Client, Decoded, Figures, limits::SHED_PAUSE};
use tally_node::NodeFolder;
use tally_protocol::Keyring;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::metrics::Metrics;

/// Calls on their way to the lanes. They pile up only if the table cannot even refuse them in time.
const UNSEEN_CALLS: usize = 128 << 10;

pub(crate) struct Wallet(pub Responder);

impl Caller for Wallet {
    fn is_gone(&self) -> bool {
        self.0.is_gone()
    }
}

pub(crate) struct Calls {
    pub calls: Vec<(Client, Decoded, Wallet)>,
    _room: OwnedSemaphorePermit,
}

pub(crate) struct Door {
    keyring: Keyring,
    room: Arc<Semaphore>,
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
            keyring: folder.keyring().clone(),
            figures,
            directory: folder.config.directory(),
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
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
    /// Far more than the table is given in a turn, so that a flood waits in the lanes, where it can be
    /// ranked and shed, and not in its socket.
    const CALLS_PER_TURN: u32 = 4096;

    fn handle(self: &Arc<Self>, incoming: Vec<Incoming>) {
        let Ok(room) = self
            .room
            .clone()
            .try_acquire_many_owned(incoming.len() as u32)
        else {
            let why = "calls are coming faster than this gateway can take them";
            let refusal = Refusal::new(Cause::Overloaded, why).with_retry_after(SHED_PAUSE);
            return (incoming.into_iter())
                .for_each(|it| self.refuse(it.responder, refusal.clone()));
        };
        let mut calls = Vec::with_capacity(incoming.len());
        for Incoming { request, responder } in incoming {
            let connection = responder.connection();
            let client = match connection.is_datagram() {
                true => Client::Datagram(connection.0),
                false => Client::Connection(connection.0),
            };
            match Decoded::new(&self.keyring.network(), request, responder.version()) {
                Ok(call) => calls.push((client, call, Wallet(responder))),
                Err(refusal) => self.refuse(responder, refusal),
            }
        }
        if !calls.is_empty() {
            _ = self.machine.send(Calls { calls, _room: room });
        }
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
        self.keyring.charter_serial()
    }

    fn refused(&self, refusal: &Refusal) {
        self.metrics.count(refusal);
    }
}
