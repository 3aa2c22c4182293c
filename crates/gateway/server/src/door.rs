//! Where every public call comes in. Intents are hashed here, on their connections' cores.

use std::sync::Arc;

use tally_api::{
    Cause, Refusal,
    serve::{Handler, Incoming, Responder},
};
use tally_gateway_machine::{Caller, Client, Decoded};
use tally_protocol::NetworkId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::metrics::Metrics;

/// Calls that the machine has not looked at yet: about a tenth of a second of its work.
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
    network: NetworkId,
    room: Arc<Semaphore>,
    machine: mpsc::UnboundedSender<Calls>,
    metrics: Arc<Metrics>,
}

impl Door {
    pub fn new(
        network: NetworkId,
        metrics: Arc<Metrics>,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Calls>) {
        let (machine, calls) = mpsc::unbounded_channel();
        let door = Self {
            network,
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
    fn handle(self: &Arc<Self>, incoming: Vec<Incoming>) {
        let Ok(room) = (self.room.clone()).try_acquire_many_owned(incoming.len() as u32) else {
            for Incoming { responder, .. } in incoming {
                let why = "calls are coming faster than this gateway can take them";
                self.refuse(responder, Refusal::new(Cause::Overloaded, why));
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
            match Decoded::new(&self.network, request, responder.version()) {
                Ok(call) => calls.push((client, call, Wallet(responder))),
                Err(refusal) => self.refuse(responder, refusal),
            }
        }
        _ = self.machine.send(Calls { calls, _room: room });
    }

    fn refused(&self, refusal: &Refusal) {
        self.metrics.count(refusal);
    }
}
