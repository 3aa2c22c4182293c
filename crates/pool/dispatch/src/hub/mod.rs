//! The whole dispatcher, with no I/O and no clock: the messages of its links and the chain's
//! headers go in, and messages come out.
//!
//! Call [`Hub::handle_tick`] every [`TICK`](crate::machine::TICK), and [`Hub::drain`] after any
//! batch of inputs.

mod balance;
mod chain;
mod gateways;
mod job;
mod provers;
mod ticket;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashSet;
use tally_pool_link::wire::{self, MAX_DISPATCHERS, to_gateway, to_prover};
use tally_proof::Verifier;
use tally_protocol::{BlockPath, CheckedHeader, Genesis, ProofError, PublicKey};

use self::chain::Chain;
use self::gateways::{Gateway, Parked};
use self::job::SharedJob;
use self::provers::{Echoes, Prover};
use self::ticket::TicketKey;
use crate::Report;
use crate::machine::{self, Config, Dispatcher, Figures, Stages, Time};

/// One connection. The caller chooses it, and never uses it again, even after a restart.
pub type LinkId = u64;

#[derive(Debug)]
pub enum Output {
    ToGateway(LinkId, wire::ToGateway),
    ToProver(LinkId, wire::ToProver),
    /// The hub has forgotten this link: close it after what was sent on it.
    Close(LinkId),
    /// Ask a replica for this block's path, and answer with [`Hub::handle_path`] either way.
    FetchPath {
        block: u64,
    },
    /// Where a proved job's time went.
    Measured(Stages),
}

pub struct Hub {
    index: u32,
    genesis: Genesis,
    machine: Dispatcher<SharedJob>,
    tickets: TicketKey,
    verifier: Verifier,
    chain: Chain,
    parked: Parked,
    gateways: BTreeMap<LinkId, Gateway>,
    /// What the gateways were last told, and when.
    last_status: (Time, wire::Status),
    provers: BTreeMap<LinkId, Prover>,
    echoes: Echoes,
    /// Names that may not join, until when, and what they are told.
    barred: BTreeMap<String, (Time, &'static str)>,
    revoked: HashSet<PublicKey>,
    others: BTreeMap<u32, wire::Address>,
    stopping: bool,
    outputs: VecDeque<Output>,
}

impl Hub {
    /// Dispatchers with the same `ticket_key` honour each other's tickets.
    pub fn new(index: u32, genesis: &Genesis, config: Config, ticket_key: &[u8]) -> Self {
        Self {
            index,
            genesis: genesis.clone(),
            machine: Dispatcher::new(config),
            tickets: TicketKey::new(ticket_key),
            verifier: Verifier::new(genesis.clone()),
            chain: Chain::default(),
            parked: Parked::default(),
            gateways: BTreeMap::new(),
            last_status: Default::default(),
            provers: BTreeMap::new(),
            echoes: Echoes::default(),
            barred: BTreeMap::new(),
            revoked: HashSet::default(),
            others: BTreeMap::new(),
            stopping: false,
            outputs: VecDeque::new(),
        }
    }

    /// Everything that the inputs so far have led to.
    pub fn drain(&mut self, now: Time) -> impl Iterator<Item = Output> {
        self.carry_out(now);
        self.report_changes(now);
        self.outputs.drain(..)
    }

    pub fn figures(&self, now: Time) -> Figures {
        self.machine.figures(now)
    }

    pub fn report(&self, now: Time, started_at: Time) -> Report {
        Report {
            started_at,
            figures: self.figures(now),
            provers: self.prover_figures(),
            dispatchers: (self.others.values())
                .map(|it| (it.dispatcher, it.address.clone()))
                .collect(),
        }
    }

    /// The block that proofs are bound to.
    pub fn height(&self) -> Option<u64> {
        self.chain.tip().map(|tip| tip.height)
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping
    }

    pub fn is_idle(&self) -> bool {
        self.machine.is_idle()
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.machine.handle_tick(now);
        self.carry_out(now);
        self.barred.retain(|_, (until, _)| *until > now);
        self.unpark(now, ..);
        self.send_echo(now);
        self.call_provers(now);
    }

    /// Finishes the proofs in progress. Its provers then move, and gateways recall the rest.
    pub fn handle_stop(&mut self, now: Time) {
        self.stopping = true;
        self.release_provers(now, |_| true);
    }

    pub fn handle_closed(&mut self, now: Time, link: LinkId) {
        self.gateway_lost(now, link);
        self.prover_lost(now, link);
    }

    /// Another dispatcher has said where it is, which gateways and provers may not know.
    pub fn handle_announcement(&mut self, address: wire::Address) {
        let index = address.dispatcher;
        if index < MAX_DISPATCHERS
            && self.others.insert(index, address.clone()).as_ref() != Some(&address)
        {
            for link in self.gateways.keys().copied().collect::<Vec<_>>() {
                self.tell_gateway(link, to_gateway::Message::Dispatcher(address.clone()));
            }
            for link in self.provers.keys().copied().collect::<Vec<_>>() {
                self.tell_prover(link, to_prover::Message::Dispatcher(address.clone()));
            }
        }
    }

    /// Any replica's header, in any order. `false` if it is news that does not follow the chain as
    /// it is known here: then call [`handle_start`](Self::handle_start) with it.
    #[must_use]
    pub fn handle_header(&mut self, now: Time, header: &CheckedHeader) -> bool {
        let known = self.chain.push(header);
        self.chain_moved(now);
        known
    }

    /// Takes up the chain at `header`. `before` is the block before it under the block `under`,
    /// which is no earlier than `header`; or block 0 itself, if that is the header.
    pub fn handle_start(
        &mut self,
        now: Time,
        header: &CheckedHeader,
        before: &BlockPath,
        under: &CheckedHeader,
    ) -> Result<(), ProofError> {
        if !self.chain.push(header) {
            self.chain = Chain::starting_at(header, before, under)?;
            self.machine.forget_proofs(|_| true);
        }
        self.chain_moved(now);
        Ok(())
    }

    /// What came of [`Output::FetchPath`]: the path and the block that it is under, or nothing.
    pub fn handle_path(
        &mut self,
        now: Time,
        block: u64,
        found: Option<(BlockPath, CheckedHeader)>,
    ) {
        // After a failure, the next tick asks again.
        if self.chain.learn_path(block, found) {
            self.unpark(now, block..=block);
        }
    }

    fn chain_moved(&mut self, now: Time) {
        if let Some(tip) = self.chain.tip() {
            let (height, interval) = (tip.height, Duration::from_millis(tip.interval_ms.into()));
            self.machine.handle_block_interval(interval);
            self.unpark(now, height..=height);
        }
    }

    fn other_dispatchers(&self) -> Vec<wire::Address> {
        self.others.values().cloned().collect()
    }

    fn carry_out(&mut self, now: Time) {
        use machine::Output::*;
        while let Some(output) = self.machine.poll_output() {
            match output {
                Assign { prover, job, task } => self.assign(now, prover, &job, task),
                Dismiss { prover, why } => self.dismissed(prover, why),
                Queued { caller, wait } => {
                    let (job, wait_us) = (caller.job, wait.as_micros() as u64);
                    let queued = wire::Queued { job, wait_us };
                    self.tell_gateway(caller.link, to_gateway::Message::Queued(queued));
                }
                Checked { caller } => {
                    self.tell_gateway(caller.link, to_gateway::Message::Checked(caller.job));
                }
                Returned { caller } => {
                    self.end_call(caller, to_gateway::Message::Returned(caller.job))
                }
                Proved {
                    caller,
                    proof,
                    stages,
                } => {
                    self.outputs.extend(stages.map(Output::Measured));
                    self.end_call(
                        caller,
                        to_gateway::Message::Proved(proof.for_job(caller.job)),
                    );
                }
                Refused { caller, refusal } => self.refuse(caller, &refusal),
                BadWitness { caller, fault } => self.refuse_witness(caller, &fault),
            }
        }
    }

    fn tell_gateway(&mut self, link: LinkId, message: to_gateway::Message) {
        self.outputs
            .push_back(Output::ToGateway(link, message.into()));
    }

    fn tell_prover(&mut self, link: LinkId, message: to_prover::Message) {
        self.outputs
            .push_back(Output::ToProver(link, message.into()));
    }
}
