//! A running gateway: it forwards reads, has jobs proved, folds proofs, and hands out receipts.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use rand::prelude::*;
use tally_api::{Answer, BlockSummary, Call, Request, Response};
use tally_gateway::waiting::{Arrival, Sent, Waiting};
use tally_proof::{Batcher, Proved};
use tally_protocol::testing::key;
use tally_protocol::{Grant, Intent, ListTree, Outcome, Receipt};

use crate::log::Log;
use crate::message::{Caller, IfPending, Job, Message, Node, Reply};
use crate::network::Network;
use crate::setting::{DISPATCHERS, Setting};

const OVERDUE: Duration = Duration::from_secs(3);

pub struct Gateway {
    node: Node,
    replicas: usize,
    folder: Batcher,
    waiting: Waiting<Caller>,
    unfolded: Vec<Proved>,
    height: u64,
    /// `Waiting` counts in instants. This one stands for the time `-OVERDUE`.
    epoch: Instant,
}

impl Gateway {
    pub fn start(index: usize, setting: &Setting) -> Self {
        let key = key(30 + index as u8);
        let credential = setting.network.certify(Grant::Gateway, &key);
        Self {
            node: Node::Gateway(index),
            replicas: setting.replicas(),
            folder: Batcher::new(setting.genesis(), key, credential),
            waiting: Waiting::default(),
            unfolded: Vec::new(),
            height: 0,
            epoch: Instant::now(),
        }
    }

    pub fn handle(&mut self, net: &mut Network, setting: &Setting, message: Message) -> Result<()> {
        match message {
            Message::Call(caller, request) => self.call(net, setting, caller, request)?,
            Message::ReadDone(caller, reply, then) => match (pending_at(&reply), then) {
                (Some(height), IfPending::Prove(job)) => {
                    let blocks_left = job.intent.expiry().saturating_sub(height) as u32;
                    let time_left = setting.genesis().block_interval() * blocks_left;
                    let dispatcher = Node::Dispatcher(net.rng.random_range(0..DISPATCHERS));
                    net.send(
                        self.node,
                        dispatcher,
                        Message::Prove {
                            caller,
                            job,
                            time_left,
                        },
                    );
                }
                (Some(_), IfPending::Order(proved)) => {
                    let (now, intent) = (self.instant(net), proved.intent());
                    match self
                        .waiting
                        .arrive_again(now, intent, *proved.prover(), caller)
                    {
                        Arrival::First => self.unfolded.push(proved),
                        Arrival::Joined => {}
                        Arrival::SeenBefore(_) => self.reply(net, caller, reply),
                    }
                }
                _ => self.reply(net, caller, reply),
            },
            Message::ProveDone(caller, Ok((intent, proof))) => {
                self.submit(net, setting, caller, intent, &proof)?;
            }
            Message::ProveDone(caller, Err(refusal)) => self.reply(net, caller, Err(refusal)),
            Message::Block(summary) if summary.header.header.height > self.height => {
                self.settle(net, summary);
            }
            Message::Block(_) => {}
            _ => bail!("a gateway got {}", message.describe()),
        }
        Ok(())
    }

    pub fn tick(&mut self, net: &mut Network, log: &Log) -> Result<()> {
        if let Some(leader) = log.leader().filter(|_| !self.unfolded.is_empty()) {
            let batch = self.folder.fold(&std::mem::take(&mut self.unfolded))?;
            net.send(self.node, Node::Replica(leader), Message::Order(batch));
        }
        let mut overdue = self.waiting.take_sent_before(self.instant(net) - OVERDUE);
        // They come in a hash table's order.
        overdue.sort_by_key(|sent| (*sent.first_waiter(), sent.since));
        overdue.into_iter().for_each(|sent| self.look_up(net, sent));
        Ok(())
    }

    fn call(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        caller: Caller,
        request: Request,
    ) -> Result<()> {
        let decode = |bytes| Intent::decode(&setting.genesis().network(), bytes);
        match request.call {
            Call::Submit { intent, proof } => {
                self.submit(net, setting, caller, decode(intent)?, &proof)?;
            }
            Call::Prove {
                intent,
                sealed_witness,
                ticket,
                own_proof_ms,
            } => {
                let (bytes, intent) = (intent.clone(), decode(intent)?);
                if self.waiting.join(intent.id(), caller).is_err() {
                    let own_proof =
                        (own_proof_ms > 0).then(|| Duration::from_millis(own_proof_ms.into()));
                    let job = Job {
                        intent,
                        sealed_witness,
                        ticket,
                        own_proof,
                    };
                    self.ask_outcome(net, caller, bytes, IfPending::Prove(job));
                }
            }
            _ => self.read(net, caller, request, IfPending::Report),
        }
        Ok(())
    }

    fn submit(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        caller: Caller,
        intent: Intent,
        proof: &[u8],
    ) -> Result<()> {
        // Devices and dispatchers pass on only proofs that hold.
        let proved = setting.verifier.verify(intent.clone(), proof)?;
        match self
            .waiting
            .arrive(self.instant(net), &intent, *proved.prover(), caller)
        {
            Arrival::First => self.unfolded.push(proved),
            Arrival::Joined => {}
            Arrival::SeenBefore(caller) => {
                self.ask_outcome(
                    net,
                    caller,
                    intent.bytes().clone(),
                    IfPending::Order(proved),
                );
            }
        }
        Ok(())
    }

    fn settle(&mut self, net: &mut Network, summary: BlockSummary) {
        self.height = summary.header.header.height;
        let tree = ListTree::new(summary.accepted);
        for (index, sent) in self.waiting.take_accepted(self.height, tree.leaves()) {
            let (block, path) = (summary.header.clone(), tree.path(index as usize));
            let answer =
                Answer::Outcome(Outcome::Committed(Box::new(Receipt { block, index, path })));
            let intent = sent.intent.clone();
            for caller in sent.into_waiters() {
                if caller.min_height > self.height {
                    self.ask_outcome(net, caller, intent.clone(), IfPending::Report);
                } else {
                    self.reply(
                        net,
                        caller,
                        Ok(Response {
                            height: self.height,
                            answer: answer.clone(),
                        }),
                    );
                }
            }
        }
        for (id, _) in summary.rejected {
            if let Some(sent) = self.waiting.take(id) {
                self.look_up(net, sent);
            }
        }
    }

    fn look_up(&self, net: &mut Network, sent: Sent<Caller>) {
        let intent = sent.intent.clone();
        for caller in sent.into_waiters() {
            self.ask_outcome(net, caller, intent.clone(), IfPending::Report);
        }
    }

    fn ask_outcome(&self, net: &mut Network, caller: Caller, intent: Bytes, then: IfPending) {
        let request = Call::Outcome { intent }.at_least(caller.min_height);
        self.read(net, caller, request, then);
    }

    /// Asks any replica, where the product asks the freshest.
    fn read(&self, net: &mut Network, caller: Caller, request: Request, then: IfPending) {
        let replica = Node::Replica(net.rng.random_range(0..self.replicas));
        net.send(self.node, replica, Message::Read(caller, request, then));
    }

    fn reply(&self, net: &mut Network, caller: Caller, reply: Reply) {
        net.send(
            self.node,
            Node::Device(caller.device),
            Message::Reply(caller, reply),
        );
    }

    fn instant(&self, net: &Network) -> Instant {
        self.epoch + OVERDUE + net.now
    }
}

fn pending_at(reply: &Reply) -> Option<u64> {
    match reply {
        Ok(Response {
            answer: Answer::Outcome(Outcome::Pending { height }),
            ..
        }) => Some(*height),
        _ => None,
    }
}
