//! What a door does with its calls: it hashes their intents, and hands them to the table in batches.

use std::sync::{Arc, LazyLock};

use tally_api::{
    Call, Cause, Refusal,
    datagram::Condition,
    pb,
    serve::{Handler, Incoming, Responder},
};
use tally_gateway_machine::{Caller, Client, Decoded, Figures, Lane, limits::SHED_PAUSE};
use tally_node::NodeFolder;
use tally_protocol::{Intent, Keyring};
use tally_timing::backoff;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::{metrics::Metrics, payers::Payers};

/// Calls on their way to the lanes. They pile up only if the table cannot even refuse them in time.
const UNSEEN_CALLS: usize = 128 << 10;
/// More calls than this at once come from a back end, and not from a phone.
const FEW_CALLS: usize = 4;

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
    /// Kept only in an overload.
    payers: LazyLock<Payers>,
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
            payers: LazyLock::default(),
            machine,
            metrics,
        };
        (Arc::new(door), calls)
    }

    fn refuse(&self, responder: Responder, refusal: Refusal) {
        self.metrics.count(&refusal);
        responder.refuse(refusal);
    }

    /// Reads are half of an overload's calls. While their lane is full, a back end's would only be shed,
    /// which costs half as much here. A payer's read of its account may belong in another lane.
    fn refuse_hopeless_reads(&self, incoming: &mut Vec<Incoming>) {
        if incoming.len() <= FEW_CALLS || incoming[0].responder.connection().is_datagram() {
            return;
        }
        let figures = self.figures.borrow();
        let (sheds_jobs, pause) = (
            figures.is_shedding,
            figures.lanes[Lane::Reads as usize].pause,
        );
        drop(figures);
        for it in incoming.iter().filter(|_| sheds_jobs) {
            if let Call::Prove { intent, .. } | Call::Submit { intent, .. } = &it.request.call
                && let Ok((account, _)) = Intent::peek(intent)
            {
                self.payers.insert(&account);
            }
        }
        let Some(pause) = pause else { return };
        let hopeless = incoming.extract_if(.., |it| match &it.request.call {
            Call::Prove { .. } | Call::Submit { .. } | Call::Outcome { .. } => false,
            Call::Account(account) => !self.payers.contains(account),
            _ => true,
        });
        for Incoming { responder, .. } in hopeless {
            let refusal = Refusal::new(Cause::Overloaded, "too many reads are waiting");
            self.refuse(
                responder,
                refusal.with_retry_after(backoff(pause, pause, 1, rand::random())),
            );
        }
    }
}

impl Handler for Door {
    /// Far more than the table is given in a turn, so that a flood waits in the lanes, where it can be
    /// ranked and shed, and not in its socket.
    const CALLS_PER_TURN: u32 = 4096;

    fn handle(self: &Arc<Self>, mut incoming: Vec<Incoming>) {
        self.refuse_hopeless_reads(&mut incoming);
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
