//! Where every public call comes in. Intents are hashed here, on their connections' cores.

use std::{
    sync::Arc,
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
    Caller, Client, Decoded, Figures, Gateway, Overload,
    limits::{BACKLOG, FAR_BEHIND, HELD_REFUSALS, REFUSAL_HOLD, SHED_PAUSE},
};
use tally_node::{NodeFolder, threads};
use tally_protocol::Keyring;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::sleep,
};

use crate::metrics::Metrics;

/// Calls that the machine has not looked at yet.
const UNSEEN_CALLS: usize = 128 << 10;
/// Phones' calls about payments that get in however far behind the machine is: some 10 ms of its work.
const RESERVED_CALLS: usize = 1 << 10;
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
    pub came: Instant,
    pub jobs: usize,
    _room: OwnedSemaphorePermit,
}

/// What the door knows of the machine, so that it can refuse calls before they cost that anything.
#[derive(Default)]
pub(crate) struct Gate {
    overload: Option<Overload>,
    /// They have been passed on, and `overload` does not count them yet.
    unseen_jobs: usize,
    is_far_behind: bool,
    /// The furthest that a session with jobs was behind, since the machine was last told.
    behind: Duration,
}

impl Gate {
    /// The machine has taken so many more `jobs`. The last had `waited` so long, if more still wait.
    pub fn update(&mut self, machine: &mut Gateway<Wallet>, jobs: usize, waited: Option<Duration>) {
        machine.handle_backlog(std::mem::take(&mut self.behind));
        (self.overload, self.is_far_behind) = (machine.overload(), waited > Some(FAR_BEHIND));
        self.unseen_jobs -= jobs;
    }
}

pub(crate) struct Door {
    keyring: Keyring,
    room: Arc<Semaphore>,
    reserve: Arc<Semaphore>,
    gate: Arc<Mutex<Gate>>,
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
        gate: Arc<Mutex<Gate>>,
        metrics: Arc<Metrics>,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Calls>) {
        let (machine, calls) = mpsc::unbounded_channel();
        let door = Self {
            keyring: folder.keyring().clone(),
            figures,
            directory: folder.config.directory(),
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
            reserve: Arc::new(Semaphore::new(RESERVED_CALLS)),
            gate,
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
    fn refuse_all(&self, responders: Vec<Responder>, refusal: Refusal, is_back_end: bool) {
        let count = responders.len();
        self.metrics.count_many(&refusal, count);
        let replies = responders
            .into_iter()
            .map(move |it| (it, refusal.clone().into()));
        match self.held.clone().try_acquire_many_owned(count as u32) {
            Ok(room) if is_back_end => {
                _ = tokio::spawn(async move {
                    sleep(REFUSAL_HOLD).await;
                    Responder::reply_all(replies);
                    drop(room);
                });
            }
            _ => Responder::reply_all(replies),
        }
    }

    /// Refuses what the machine has no time for. A phone's payment may have committed, and only the
    /// machine knows, so some room is kept for those.
    fn make_room(
        &self,
        incoming: &mut Vec<Incoming>,
        is_back_end: bool,
    ) -> Option<OwnedSemaphorePermit> {
        let take = |room: &Arc<Semaphore>, calls: usize| {
            room.clone().try_acquire_many_owned(calls as u32).ok()
        };
        let room = take(&self.room, incoming.len());
        if room.is_some() && !self.gate.lock().is_far_behind {
            return room;
        }
        let is_urgent = |it: &Incoming| {
            use Call::{Outcome, Prove, Submit};
            !is_back_end
                && matches!(
                    it.request.call,
                    Prove { .. } | Submit { .. } | Outcome { .. }
                )
        };
        let urgent = incoming.iter().filter(|it| is_urgent(it)).count();
        let room = take(&self.reserve, urgent).filter(|_| urgent > 0);
        let refused = incoming.extract_if(.., |it| room.is_none() || !is_urgent(it));
        let responders = refused.map(|it| it.responder).collect();
        let why = "calls are coming faster than this gateway can take them";
        let refusal = Refusal::new(Cause::Overloaded, why).with_retry_after(SHED_PAUSE);
        self.refuse_all(responders, refusal, is_back_end);
        room
    }

    /// Takes out a back end's transactions if the machine would only refuse them, and counts the rest.
    /// A back end's session has had more to read for `behind`.
    fn shed(&self, calls: &mut Vec<(Client, Decoded, Wallet)>, behind: Option<Duration>) -> usize {
        let (mut gate, mut jobs) = (self.gate.lock(), 0);
        // Only the machine knows a repeat of a job that it holds, so it decides while it has the time.
        let spares_machine = behind.is_some_and(|it| it > BACKLOG / 2 || threads::is_crowded());
        let (overload, ahead) = (gate.overload.filter(|_| spares_machine), gate.unseen_jobs);
        let behind = behind.unwrap_or_default();
        let shed = calls.extract_if(.., |(_, call, _)| {
            let passes = overload.is_none_or(|it| it.passes(ahead + jobs, behind, call));
            jobs += usize::from(passes && call.is_transaction());
            !passes
        });
        let shed: Vec<_> = shed.collect();
        gate.unseen_jobs += jobs;
        if jobs + shed.len() > 0 {
            gate.behind = gate.behind.max(behind);
        }
        drop(gate);
        if let Some(overload) = overload.filter(|_| !shed.is_empty()) {
            let responders = shed.into_iter().map(|(.., wallet)| wallet.0).collect();
            self.refuse_all(responders, overload.refusal(rand::random()), true);
        }
        jobs
    }
}

impl Handler for Door {
    fn handle(self: &Arc<Self>, incoming: Vec<Incoming>) {
        self.handle_backlog(incoming, Instant::now());
    }

    fn handle_backlog(self: &Arc<Self>, mut incoming: Vec<Incoming>, since: Instant) {
        let is_back_end = incoming.len() > FEW_CALLS;
        let Some(room) = self.make_room(&mut incoming, is_back_end) else {
            return;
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
        let jobs = self.shed(&mut calls, is_back_end.then(|| since.elapsed()));
        if !calls.is_empty() {
            _ = self.machine.send(Calls {
                calls,
                came: Instant::now(),
                jobs,
                _room: room,
            });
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
        self.keyring.confirmed_serial()
    }

    fn refused(&self, refusal: &Refusal) {
        self.metrics.count(refusal);
    }
}

#[cfg(test)]
mod tests {
    use tally_api::{
        pb::tally_client::TallyClient,
        serve::{Port, service},
    };
    use tally_protocol::{
        AccountId,
        testing::{TestNetwork, opening_fields},
    };

    use super::*;

    #[tokio::test]
    async fn a_machine_that_is_far_behind_still_hears_a_few_phones_ask_about_their_payments() {
        let keyring = TestNetwork::default().keyring();
        let intent = opening_fields(AccountId([1; 32])).encode(&keyring.network());
        let question = pb::GetOutcomeRequest {
            intent: intent.unwrap().bytes().clone(),
            ..Default::default()
        };
        let gate = Gate {
            is_far_behind: true,
            ..Gate::default()
        };
        let (machine, mut unseen) = mpsc::unbounded_channel();
        let door = Door {
            keyring,
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
            reserve: Arc::new(Semaphore::new(1)),
            gate: Arc::new(Mutex::new(gate)),
            held: Arc::new(Semaphore::new(HELD_REFUSALS)),
            machine,
            metrics: Arc::default(),
            figures: watch::channel(Figures::default()).1,
            directory: Vec::new(),
        };
        let connect = |_: &_| Some(Port::for_strangers().connect());
        let mut phone = TallyClient::new(service(Arc::new(door), connect));
        let cause = |status| Refusal::from(status).cause();

        let read = phone.get_header(pb::GetHeaderRequest::default()).await;
        assert_eq!(cause(read.unwrap_err()), Cause::Overloaded);
        for _ in 0..2 {
            let _unseen = tokio::select! {
                calls = unseen.recv() => calls,
                reply = phone.get_outcome(question.clone()) => panic!("{reply:?}"),
            };
            let beyond = phone.get_outcome(question.clone()).await;
            assert_eq!(cause(beyond.unwrap_err()), Cause::Overloaded);
        }
    }
}
