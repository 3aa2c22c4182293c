//! Joins the state machine to the open streams. Every method is brief and never waits.

use std::time::{Duration, Instant, SystemTime};

use foldhash::{HashMap, HashSet};
use tally_node::metrics::Stage;
use tally_proof::VerifyError;
use tally_protocol::{Intent, IntentId, PublicKey};
use tokio::sync::mpsc;
use tonic::Status;

use super::job::{Call, CheckedProof, GatewayId, SharedJob};
use super::refusal;
use super::ticket::TicketKey;
use crate::Report;
use crate::client::route::account_digest;
use crate::machine::{
    Applicant, Cause, Class, Config, Dismissal, Dispatcher, Figures, Output, ProverId, Request,
    Time,
};
use crate::wire::{self, Hello, ProveReply, prove_reply, to_gateway, to_prover};

/// Every second tick, however the ticks jitter.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(75);
/// Long enough for the scaler to stop the node; short enough that a dead scaler idles nothing.
const DRAIN_BAR: Duration = Duration::from_secs(60);
const BAD_PROOF_BAR: Duration = Duration::from_secs(600);
/// Ten times the pool that one dispatcher is sized for.
const MAX_PROVERS: usize = 20_000;

pub(super) type Outbox<T> = mpsc::Sender<Result<T, Status>>;

struct ProverLink {
    name: String,
    slots: u32,
    key: PublicKey,
    outbox: Outbox<wire::ToProver>,
    draining: bool,
    had_job_since_heartbeat: bool,
}

pub(super) struct Hub {
    machine: Dispatcher<SharedJob>,
    tickets: TicketKey,
    /// The wall clock is read once, so that a jump in it cannot disturb leases or the line.
    started: (Instant, Time),
    last_stream: u64,
    gateways: HashMap<GatewayId, Outbox<wire::ToGateway>>,
    provers: HashMap<ProverId, ProverLink>,
    /// Names that may not join, until when, and what they are told.
    barred: HashMap<String, (Time, Status)>,
    revoked: HashSet<PublicKey>,
    next_heartbeat: Time,
    stopping: bool,
}

impl Hub {
    pub fn new(config: Config, tickets: TicketKey) -> Self {
        Self {
            machine: Dispatcher::new(config),
            tickets,
            started: (
                Instant::now(),
                SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            ),
            last_stream: 0,
            gateways: HashMap::default(),
            provers: HashMap::default(),
            barred: HashMap::default(),
            revoked: HashSet::default(),
            next_heartbeat: Time::ZERO,
            stopping: false,
        }
    }

    fn now(&self) -> Time {
        self.started.1 + self.started.0.elapsed()
    }

    pub fn figures(&self) -> Figures {
        self.machine.figures(self.now())
    }

    pub fn report(&self) -> Report {
        let provers = self.provers.iter().map(|(id, link)| wire::ProverFigures {
            name: link.name.clone(),
            slots: link.slots,
            slots_busy: self.machine.busy_slots(*id).unwrap_or(0),
            draining: link.draining,
        });
        Report {
            started_at: self.started.1,
            figures: self.figures(),
            provers: provers.collect(),
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping
    }

    pub fn is_idle(&self) -> bool {
        self.machine.is_idle()
    }

    pub fn has_prover(&self, name: &str) -> bool {
        self.provers.values().any(|link| link.name == name)
    }

    pub fn tick(&mut self) {
        self.apply(Dispatcher::handle_tick);
        let now = self.now();
        if now < self.next_heartbeat {
            return;
        }
        self.next_heartbeat = now + HEARTBEAT_INTERVAL;
        self.barred.retain(|_, (until, _)| *until > now);
        let heartbeat = wire::Heartbeat {
            has_gateways: !self.gateways.is_empty(),
        };
        for link in self.provers.values_mut() {
            // Half of the outbox is kept for jobs.
            if !std::mem::take(&mut link.had_job_since_heartbeat)
                && link.outbox.capacity() > link.outbox.max_capacity() / 2
            {
                let _ = link
                    .outbox
                    .try_send(Ok(to_prover::Message::Heartbeat(heartbeat).into()));
            }
        }
    }

    pub fn begin_stopping(&mut self) {
        self.stopping = true;
        for prover in self.provers_where(|_| true) {
            self.prover_leaving(prover);
        }
    }

    pub fn close_streams(&mut self) {
        self.gateways.clear();
        self.provers.clear();
    }

    pub fn gateway_joined(&mut self, outbox: Outbox<wire::ToGateway>) -> GatewayId {
        self.last_stream += 1;
        self.gateways.insert(self.last_stream, outbox);
        self.ping(self.last_stream);
        self.last_stream
    }

    pub fn gateway_lost(&mut self, gateway: GatewayId) {
        self.gateways.remove(&gateway);
        self.machine
            .handle_callers_gone(|call| call.gateway == gateway);
    }

    pub fn ping(&mut self, gateway: GatewayId) {
        self.tell_gateway(gateway, to_gateway::Message::Weight(self.machine.weight()));
    }

    pub fn request(&mut self, caller: Call, job: SharedJob, request: &wire::ProveRequest) {
        let intent = &job.0.intent;
        let applicant = Applicant {
            account: account_digest(&intent.account()),
            nonce: intent.nonce(),
            class: Class::of(intent),
        };
        let own_proof = Duration::from_millis(request.own_proof_ms.into());
        let request = Request {
            job,
            caller,
            applicant,
            time_left: Duration::from_millis(request.time_left_ms.into()),
            own_proof: Some(own_proof).filter(|time| !time.is_zero()),
            ticket: self.tickets.check(applicant, &request.ticket),
        };
        self.apply(|machine, now| machine.handle_request(now, request));
    }

    pub fn reply(&mut self, call: Call, result: prove_reply::Result, try_elsewhere: bool) {
        let reply = ProveReply {
            call: call.number,
            result: Some(result),
            try_elsewhere,
        };
        self.tell_gateway(call.gateway, to_gateway::Message::Reply(reply));
    }

    pub fn revoke(&mut self, key: PublicKey) {
        if !self.revoked.insert(key) {
            return;
        }
        self.machine.forget_proofs(|proof| proof.key == key);
        let holders = self.provers_where(|link| link.key == key);
        // All stop taking jobs first, or each would inherit the jobs of the one before.
        holders
            .iter()
            .for_each(|prover| self.prover_leaving(*prover));
        holders.iter().for_each(|prover| self.prover_lost(*prover));
    }

    pub fn prover_joined(
        &mut self,
        hello: Hello,
        key: PublicKey,
        outbox: Outbox<wire::ToProver>,
    ) -> Result<ProverId, Status> {
        let Hello {
            name,
            slots,
            only_with_gateways,
            ..
        } = hello;
        if self.revoked.contains(&key) {
            return Err(Status::permission_denied("this prover's key is revoked"));
        }
        if let Some((_, why)) = self.barred.get(&name) {
            return Err(why.clone());
        }
        if self.stopping {
            return Err(Status::unavailable("this dispatcher is stopping"));
        }
        if only_with_gateways && self.gateways.is_empty() {
            return Err(Status::unavailable(
                "no gateway is connected to this dispatcher",
            ));
        }
        if self.provers.len() >= MAX_PROVERS {
            return Err(Status::unavailable(format!(
                "this dispatcher has {MAX_PROVERS} provers"
            )));
        }
        self.last_stream += 1;
        let prover = self.last_stream;
        let link = ProverLink {
            name,
            slots,
            key,
            outbox,
            draining: false,
            had_job_since_heartbeat: false,
        };
        self.provers.insert(prover, link);
        self.apply(|machine, now| machine.handle_prover_joined(now, prover, slots));
        Ok(prover)
    }

    pub fn prover_leaving(&mut self, prover: ProverId) {
        self.provers
            .entry(prover)
            .and_modify(|link| link.draining = true);
        self.apply(|machine, now| machine.handle_prover_draining(now, prover));
    }

    pub fn prover_lost(&mut self, prover: ProverId) {
        self.provers.remove(&prover);
        self.apply(|machine, now| machine.handle_prover_lost(now, prover));
    }

    pub fn drain(&mut self, name: &str) {
        let why = Status::failed_precondition("this prover is being drained");
        let until = self.now() + DRAIN_BAR;
        let bar = self.barred.entry(name.to_owned()).or_insert((until, why));
        bar.0 = bar.0.max(until);
        for prover in self.provers_where(|link| link.name == name) {
            self.prover_leaving(prover);
        }
    }

    /// The intent to check the proof against, if this prover holds that job.
    pub fn proof_returned(&mut self, prover: ProverId, id: IntentId) -> Option<Intent> {
        let job = self.apply(|machine, now| machine.handle_returned(now, prover, id))?;
        Some(job.0.intent.clone())
    }

    pub fn proof_checked(
        &mut self,
        prover: ProverId,
        id: IntentId,
        verdict: Result<CheckedProof, VerifyError>,
    ) {
        if let (Err(error), Some(link)) = (&verdict, self.provers.get(&prover)) {
            tracing::error!(prover = link.name, %error, "dropped a prover for a bad proof");
            let why = Status::permission_denied(format!("it returned a bad proof: {error}"));
            self.barred
                .insert(link.name.clone(), (self.now() + BAD_PROOF_BAR, why));
        }
        let proof = verdict
            .ok()
            .filter(|proof| !self.revoked.contains(&proof.key));
        self.apply(|machine, now| machine.handle_checked(now, prover, id, proof));
    }

    pub fn bad_witness(&mut self, prover: ProverId, id: IntentId, fault: String) {
        self.apply(|machine, now| machine.handle_bad_witness(now, prover, id, fault));
    }

    fn provers_where(&self, select: impl Fn(&ProverLink) -> bool) -> Vec<ProverId> {
        self.provers
            .iter()
            .filter(|(_, link)| select(link))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Gives the machine one input and sends whatever comes of it.
    fn apply<T>(&mut self, input: impl FnOnce(&mut Dispatcher<SharedJob>, Time) -> T) -> T {
        let now = self.now();
        let result = input(&mut self.machine, now);
        while let Some(output) = self.machine.poll_output() {
            self.send(output);
        }
        result
    }

    fn send(&mut self, output: Output<SharedJob>) {
        match output {
            Output::Assign { prover, job } => {
                let Some(link) = self.provers.get_mut(&prover) else {
                    return;
                };
                let job = wire::Job {
                    intent: job.0.intent.bytes().clone(),
                    sealed_witness: job.0.sealed_witness.clone(),
                };
                link.had_job_since_heartbeat = true;
                // If this fails the stream is ending, and the lease covers the job.
                let _ = link
                    .outbox
                    .try_send(Ok(to_prover::Message::Job(job).into()));
            }
            Output::Proved {
                caller,
                proof,
                stages,
            } => {
                if let Some(stages) = stages {
                    Stage::Admission.observe(stages.admission);
                    Stage::Queue.observe(stages.queue);
                    Stage::Proof.observe(stages.proof);
                }
                self.reply(caller, prove_reply::Result::Proof(proof.bytes), false);
            }
            Output::Refused { caller, refusal } => {
                let result = prove_reply::Result::Refusal(refusal::to_wire(&refusal, |it| {
                    self.tickets.sign(&it)
                }));
                self.reply(caller, result, refusal.cause == Cause::NoProvers);
            }
            Output::BadWitness { caller, fault } => {
                self.reply(
                    caller,
                    prove_reply::Result::Refusal(refusal::bad_witness(&fault)),
                    false,
                );
            }
            Output::Dismiss { prover, why } => {
                if let (Some(link), Dismissal::Hung) = (self.provers.remove(&prover), why) {
                    tracing::warn!(prover = link.name, "dropped a prover that hung on a job");
                }
            }
        }
    }

    fn tell_gateway(&mut self, gateway: GatewayId, message: to_gateway::Message) {
        let Some(outbox) = self.gateways.get(&gateway) else {
            return;
        };
        if outbox.try_send(Ok(message.into())).is_err() {
            // Ending the stream makes the gateway send its jobs again, so no reply is just lost.
            self.gateways.remove(&gateway);
        }
    }
}
