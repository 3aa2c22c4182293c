//! The dispatchers, and provers that run the kernel. The stream between them is taken as reliable
//! until either end fails.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rand::prelude::*;
use tally_api::Refusal;
use tally_dispatch::machine::{self, Applicant, Class, Config, Dispatcher, Output, Ticket};
use tally_kernel::{Witness, execute};
use tally_proof::{Effort, Prover};
use tally_protocol::{Grant, Intent, IntentId, PublicKey, SigningKey};

use crate::message::{Caller, Job, Message, Node};
use crate::network::{Network, Outage};
use crate::setting::{DISPATCHERS, Setting, millis};

impl machine::Job for Job {
    type Id = IntentId;
    /// With the gateway that asked.
    type Caller = (Node, Caller);
    type Proof = (Intent, Bytes);
    type Fault = ();

    fn id(&self) -> IntentId {
        self.intent.id()
    }
}

pub struct Pool {
    dispatchers: Vec<Dispatcher<Job>>,
    provers: Vec<Worker>,
    connections: u64,
    /// A wallet holds a ticket as its index here, where the product has a signature.
    tickets: Vec<Ticket>,
    /// The chance that a prover returns the proof of another job.
    pub swap_chance: f64,
}

struct Worker {
    prover: Prover,
    key: PublicKey,
    /// The dispatcher, and the connection's number.
    link: Option<(usize, u64)>,
    last_proof: Bytes,
}

impl Worker {
    fn new(net: &mut Network, setting: &Setting) -> Self {
        let key = SigningKey::from_seed(&net.rng.random());
        Self {
            key: key.public(),
            prover: setting.prover(Grant::Prover, key),
            link: None,
            last_proof: Bytes::new(),
        }
    }
}

impl Pool {
    pub fn new(net: &mut Network, setting: &Setting) -> Self {
        Self {
            dispatchers: (0..DISPATCHERS)
                .map(|_| Dispatcher::new(Config::default()))
                .collect(),
            provers: (0..setting.provers)
                .map(|_| Worker::new(net, setting))
                .collect(),
            connections: 0,
            tickets: Vec::new(),
            swap_chance: 0.0,
        }
    }

    pub fn crash_dispatcher(&mut self, index: usize) {
        self.dispatchers[index] = Dispatcher::new(Config::default());
        for worker in &mut self.provers {
            worker.link.take_if(|(dispatcher, _)| *dispatcher == index);
        }
    }

    pub fn disconnect_prover(&mut self, net: &Network, index: usize) {
        if let Some((dispatcher, connection)) = self.provers[index].link.take() {
            self.dispatchers[dispatcher].handle_prover_lost(net.now, connection);
        }
    }

    /// Gives the prover a new key, and returns the old one.
    pub fn replace_key(&mut self, net: &mut Network, setting: &Setting, index: usize) -> PublicKey {
        self.disconnect_prover(net, index);
        std::mem::replace(&mut self.provers[index], Worker::new(net, setting)).key
    }

    pub fn handle(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        (from, to): (Node, Node),
        message: Message,
    ) -> Result<()> {
        match (to, message) {
            (
                Node::Dispatcher(index),
                Message::Prove {
                    caller,
                    job,
                    time_left,
                },
            ) => {
                // As the gateway's client does, pass over a dispatcher that has no provers.
                let has_provers = |other: &usize| {
                    self.dispatchers[*other].weight() > 0
                        && net.is_running(Node::Dispatcher(*other))
                };
                let index = [index]
                    .into_iter()
                    .chain(0..DISPATCHERS)
                    .find(has_provers)
                    .unwrap_or(index);
                let request = self.request((from, caller), job, time_left);
                self.dispatchers[index].handle_request(net.now, request);
            }
            (Node::Prover(index), Message::Worked { connection, job }) => {
                self.finish(net, setting, index, connection, &job)?;
            }
            (_, message) => bail!("the pool got {}", message.describe()),
        }
        self.carry_out(net)
    }

    pub fn tick(&mut self, net: &mut Network) -> Result<()> {
        for (index, worker) in self.provers.iter_mut().enumerate() {
            if worker.link.is_some() {
                continue;
            }
            let dispatcher = net.rng.random_range(0..DISPATCHERS);
            if net.connects(Node::Prover(index), Node::Dispatcher(dispatcher)) {
                self.connections += 1;
                worker.link = Some((dispatcher, self.connections));
                self.dispatchers[dispatcher].handle_prover_joined(net.now, self.connections, 1);
            }
        }
        for (index, dispatcher) in self.dispatchers.iter_mut().enumerate() {
            if net.is_running(Node::Dispatcher(index)) {
                dispatcher.handle_tick(net.now);
            }
        }
        self.carry_out(net)
    }

    fn request(
        &self,
        caller: (Node, Caller),
        job: Job,
        time_left: Duration,
    ) -> machine::Request<Job> {
        let intent = &job.intent;
        let applicant = Applicant {
            account: u64::from_le_bytes(intent.account().0.as_chunks().0[0]),
            nonce: intent.nonce(),
            class: Class::of(intent),
        };
        let ticket = (job.ticket.first_chunk())
            .map(|index| self.tickets[u64::from_le_bytes(*index) as usize])
            .filter(|ticket| ticket.applicant == applicant);
        machine::Request {
            own_proof: job.own_proof,
            job,
            caller,
            applicant,
            time_left,
            ticket,
        }
    }

    fn finish(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        index: usize,
        connection: u64,
        job: &Job,
    ) -> Result<()> {
        let (worker, intent) = (&mut self.provers[index], &job.intent);
        let Some((dispatcher, _)) = worker.link.filter(|(_, current)| *current == connection)
        else {
            return Ok(());
        };
        let witness = Witness::open(&setting.pool_secret, intent.id(), &job.sealed_witness)?;
        let executed = execute(setting.genesis(), intent, &witness);
        let executed = executed.context("a wallet built a transaction that the kernel refuses")?;
        if !net.chance(self.swap_chance) {
            worker.last_proof = executed.prove(&worker.prover, Effort::Timer);
        }
        let (dispatcher, proof) = (&mut self.dispatchers[dispatcher], worker.last_proof.clone());
        if dispatcher
            .handle_returned(net.now, connection, intent.id())
            .is_some()
        {
            let holds = setting.verifier.verify(intent.clone(), &proof).is_ok();
            let checked = holds.then(|| (intent.clone(), proof));
            dispatcher.handle_checked(net.now, connection, intent.id(), checked);
        }
        Ok(())
    }

    fn carry_out(&mut self, net: &mut Network) -> Result<()> {
        for index in 0..DISPATCHERS {
            let node = Node::Dispatcher(index);
            while net.outages.get(&node) != Some(&Outage::Paused)
                && let Some(output) = self.dispatchers[index].poll_output()
            {
                let worker_on = |connection| {
                    self.provers
                        .iter()
                        .position(|worker| worker.link == Some((index, connection)))
                };
                match output {
                    Output::Assign {
                        prover: connection,
                        job,
                    } => {
                        if let Some(worker) = worker_on(connection) {
                            let took = millis(&mut net.rng, 190..260);
                            net.set_timer(
                                Node::Prover(worker),
                                took,
                                Message::Worked { connection, job },
                            );
                        }
                    }
                    Output::Dismiss { prover, .. } => {
                        if let Some(worker) = worker_on(prover) {
                            net.note(node, "provers dismissed");
                            self.provers[worker].link = None;
                        }
                    }
                    Output::Proved {
                        caller: (gateway, caller),
                        proof,
                        ..
                    } => {
                        net.send(node, gateway, Message::ProveDone(caller, Ok(proof)));
                    }
                    Output::Refused {
                        caller: (gateway, caller),
                        refusal,
                    } => {
                        net.note(node, "jobs refused");
                        net.send(
                            node,
                            gateway,
                            Message::ProveDone(caller, Err(self.word(&refusal))),
                        );
                    }
                    Output::BadWitness { .. } => bail!("no prover refused a witness"),
                }
            }
        }
        Ok(())
    }

    fn word(&mut self, refusal: &machine::Refusal) -> Refusal {
        tally_dispatch::refusal_to_wire(refusal, |ticket| {
            self.tickets.push(ticket);
            Bytes::copy_from_slice(&(self.tickets.len() as u64 - 1).to_le_bytes())
        })
    }
}
