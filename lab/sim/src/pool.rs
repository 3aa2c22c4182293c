//! Joins the gateways' routers, the dispatchers and the provers' slots with links.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::prelude::*;
use tally_api::{Answer, BlockSummary, Call, pb::FollowRequest};
use tally_dispatch::frames::SILENCE;
use tally_dispatch::machine::{self, Config, Dispatcher, TICK};
use tally_kernel::SealingSecret;
use tally_node::ProveMode;
use tally_pool_link::wire::{self, answer, from_prover, to_prover::Message};
use tally_pool_link::{self as router, Event};
use tally_protocol::testing::TestNetwork;
use tally_protocol::{BlockPath, CheckedHeader, Grant, PublicKey, SigningKey};
use tally_prover::Engine;
use tally_prover::slots::{self, Connection, Slots};
use tally_timing::PROOF;

use crate::network::{Act, Kind, LinkId, Network, Node};
use crate::setting::{DISPATCHERS, Setting, millis, pick};
use crate::world::World;

/// What a dispatcher has last told the others, and its link to each.
#[derive(Default)]
struct News {
    status: wire::Status,
    links: BTreeMap<usize, LinkId>,
}

pub struct Prover {
    pub key: PublicKey,
    engine: Engine,
    pub size: u32,
    slots: Slots,
    last_proof: Bytes,
}

impl Prover {
    pub fn new(net: &mut Network, setting: &Setting) -> Result<Self> {
        let key = SigningKey::from_seed(&net.rng.random());
        let credential = setting.network.certify(Grant::Prover, &key);
        let (keyring, secret) = (
            setting.keyring().clone(),
            SealingSecret::new(&TestNetwork::POOL_SECRET),
        );
        // The pool begins with room to spare, and may come out of the storm with too little.
        let size = if net.now.is_zero() {
            4
        } else {
            pick(&mut net.rng, &[1, 4])
        };
        Ok(Self {
            size,
            key: key.public(),
            engine: Engine::new(keyring, secret, key, credential, ProveMode::Hold)?,
            slots: Slots::new(size, net.rng.random()),
            last_proof: Bytes::new(),
        })
    }
}

pub fn dispatcher(index: usize, setting: &Setting) -> Dispatcher {
    let config = Config {
        max_bytes: setting.queue_bytes,
        ..Config::default()
    };
    Dispatcher::new(index as u32, setting.genesis(), config, &[9; 32])
}

/// Each dispatcher shares a zone with some provers, and with the gateway of its own number.
fn prover_link(prover: usize, dispatcher: u32, number: u64) -> Connection {
    Connection {
        dispatcher,
        is_near: prover % (DISPATCHERS + 1) == dispatcher as usize,
        number,
    }
}

impl World {
    fn redial(&mut self, node: Node, dial: impl Act) {
        let pause = millis(&mut self.net.rng, 25..500);
        self.net.after(node, pause, dial);
    }

    /// One link carries both lanes, which the dispatcher knows as twice its number and one more.
    pub fn dial_as_gateway(&mut self, index: usize, to: usize) {
        let (node, far_end) = (Node::Gateway(index), Node::Dispatcher(to));
        self.redial(node, move |world| {
            let link = world.net.open(node, far_end, SILENCE, move |world| {
                if world.gateways[index].pool_links.remove(&to).is_some() {
                    (world.gateways[index].router).handle_lost(world.net.now, to as u32);
                }
                world.dial_as_gateway(index, to);
                Ok(())
            });
            world.net.send(link, node, Kind::Jobs.bare(), move |world| {
                (0..2)
                    .for_each(|lane| world.dispatchers[to].handle_gateway_joined(2 * link + lane));
                world.close_if_lost(to, link);
                world
                    .net
                    .send(link, far_end, Kind::Proofs.bare(), move |world| {
                        world.gateways[index].pool_links.insert(to, link);
                        (world.gateways[index].router).handle_connected(
                            world.net.now,
                            to as u32,
                            index == to,
                        );
                        Ok(())
                    });
                Ok(())
            });
            Ok(())
        });
    }

    fn close_if_lost(&mut self, index: usize, link: LinkId) {
        self.net
            .if_lost(link, Node::Dispatcher(index), move |world| {
                (0..2).for_each(|lane| {
                    world.dispatchers[index].handle_closed(world.net.now, 2 * link + lane)
                });
                Ok(())
            });
    }

    pub fn poll_router(&mut self, index: usize) -> Vec<Event> {
        let (node, mut events) = (Node::Gateway(index), Vec::new());
        while let Some(output) = self.gateways[index].router.poll_output() {
            let links = &mut self.gateways[index].pool_links;
            match output {
                router::Output::Event(event) => events.push(event),
                router::Output::Send {
                    dispatcher,
                    lane,
                    message,
                } => {
                    let to = dispatcher as usize;
                    let Some(&link) = links.get(&to) else {
                        continue;
                    };
                    self.net
                        .send(link, node, Kind::Jobs.of(&message), move |world| {
                            (world.dispatchers[to]).handle_gateway_message(
                                world.net.now,
                                2 * link + lane as u64,
                                message,
                            );
                            Ok(())
                        });
                }
                router::Output::Reset { dispatcher } => {
                    self.net.note(node, "dispatchers left");
                    if let Some(link) = links.remove(&(dispatcher as usize)) {
                        self.net.hang_up(link, node);
                        self.dial_as_gateway(index, dispatcher as usize);
                    }
                }
                router::Output::Dial(_) => {}
            }
        }
        events
    }

    pub fn start_dispatcher(&mut self, index: usize) {
        let news = Rc::new(RefCell::new(News::default()));
        for to in (0..self.setting.dispatchers).filter(|it| *it != index) {
            self.dial_as_dispatcher(index, to, news.clone());
        }
        self.net.every(Node::Dispatcher(index), TICK, move |world| {
            world.dispatchers[index].handle_tick(world.net.now);
            if let Some(status) = world.dispatchers[index].poll_news(world.net.now) {
                news.borrow_mut().status = status;
                for (&to, &link) in &news.borrow().links {
                    world.tell_news(index, to, link, status);
                }
            }
            Ok(())
        });
        (0..self.replicas.len()).for_each(|replica| self.follow_headers(index, replica));
    }

    fn dial_as_dispatcher(&mut self, index: usize, to: usize, news: Rc<RefCell<News>>) {
        let node = Node::Dispatcher(index);
        self.redial(node, move |world| {
            let again = news.clone();
            let link = (world.net).open(node, Node::Dispatcher(to), SILENCE, move |world| {
                world.dial_as_dispatcher(index, to, again);
                Ok(())
            });
            news.borrow_mut().links.insert(to, link);
            world.tell_news(index, to, link, news.borrow().status);
            Ok(())
        });
    }

    fn tell_news(&mut self, index: usize, to: usize, link: LinkId, status: wire::Status) {
        let (node, message) = (Node::Dispatcher(index), Kind::Probe.of(&status));
        self.net.send(link, node, message, move |world| {
            world.close_if_lost(to, link);
            world.dispatchers[to].handle_news(2 * link, index as u32, status);
            Ok(())
        });
    }

    fn follow_headers(&mut self, index: usize, replica: usize) {
        let node = Node::Dispatcher(index);
        let take = move |world: &mut World, summary: BlockSummary| {
            let (dispatcher, now) = (&mut world.dispatchers[index], world.net.now);
            (summary.revoked.into_iter()).for_each(|key| dispatcher.handle_revoked(now, key));
            let header = world.setting.headers.check(summary.header)?;
            if !dispatcher.handle_header(now, &header) {
                let height = header.height;
                world.fetch_path(
                    node,
                    height.saturating_sub(1),
                    height,
                    move |world, found| {
                        let start = |(before, under)| {
                            world.dispatchers[index].handle_start(
                                world.net.now,
                                &header,
                                &before,
                                &under,
                            )
                        };
                        Ok(found.map_or(Ok(()), start)?)
                    },
                );
            }
            Ok(())
        };
        self.redial(node, move |world| {
            let request = FollowRequest {
                from_height: world.dispatchers[index].height(),
                headers_only: true,
                ..FollowRequest::default()
            };
            world.follow((node, replica), request, take, move |world| {
                world.follow_headers(index, replica);
                Ok(())
            });
            Ok(())
        });
    }

    fn fetch_path(
        &mut self,
        node: Node,
        block: u64,
        min_height: u64,
        done: impl Fn(&mut World, Option<(BlockPath, CheckedHeader)>) -> Result<()> + 'static,
    ) {
        let replica = self.net.rng.random_range(0..self.replicas.len());
        let request = Call::BlockPath { block }.at_least(min_height);
        self.read(node, replica, request, move |world, heard| {
            let found = match heard.and_then(Result::ok).map(|it| it.answer) {
                Some(Answer::BlockPath(it)) => {
                    Some((it.path, world.setting.headers.check(it.tip)?))
                }
                _ => None,
            };
            done(world, found)
        });
    }

    pub fn poll_dispatcher(&mut self, index: usize) {
        let node = Node::Dispatcher(index);
        for output in Vec::from_iter(self.dispatchers[index].drain(self.net.now)) {
            match output {
                machine::Output::ToGateway(lane, message) => {
                    if let Some(Node::Gateway(to)) = self.net.peer(lane / 2, node) {
                        self.net
                            .send(lane / 2, node, Kind::Proofs.of(&message), move |world| {
                                (world.gateways[to].router).handle_message(
                                    world.net.now,
                                    index as u32,
                                    message,
                                );
                                Ok(())
                            });
                    }
                }
                machine::Output::ToProver(lane, message) => {
                    let (dispatcher, number) = (index as u32, lane / 2);
                    if let Some(Node::Prover(to)) = self.net.peer(number, node) {
                        self.net
                            .send(number, node, Kind::Task.of(&message), move |world| {
                                world.tell_prover(to, prover_link(to, dispatcher, number), message)
                            });
                    }
                }
                machine::Output::Close(lane, _) => self.net.hang_up(lane / 2, node),
                machine::Output::FetchPath { block } => {
                    let height = self.dispatchers[index].height().unwrap_or(block);
                    self.fetch_path(node, block, height, move |world, found| {
                        world.dispatchers[index].handle_path(world.net.now, block, found);
                        Ok(())
                    });
                }
                machine::Output::Measured(_) => {}
            }
        }
    }

    pub fn start_prover(&mut self, index: usize) {
        (0..self.setting.dispatchers).for_each(|to| self.dial_as_prover(index, to));
    }

    fn dial_as_prover(&mut self, index: usize, to: usize) {
        let (node, dispatcher) = (Node::Prover(index), to as u32);
        self.redial(node, move |world| {
            let number = (world.net).open(node, Node::Dispatcher(to), SILENCE, |_| Ok(()));
            world.net.if_lost(number, node, move |world| {
                (world.provers[index].slots).handle_closed(prover_link(index, dispatcher, number));
                world.dial_as_prover(index, to);
                Ok(())
            });
            let Prover {
                key, engine, size, ..
            } = &world.provers[index];
            let hello = from_prover::Message::Hello(wire::Hello {
                release: tally_protocol::RELEASE.into(),
                name: format!("prover-{index}-{}-{}", key.0[0], key.0[1]),
                slots: *size,
                credential: engine.credential(),
            });
            world.send_to_dispatcher(node, prover_link(index, dispatcher, number), hello);
            Ok(())
        });
    }

    fn send_to_dispatcher(&mut self, node: Node, link: Connection, message: from_prover::Message) {
        let (to, number) = (link.dispatcher as usize, link.number);
        let message = wire::FromProver::from(message);
        self.net
            .send(number, node, Kind::TaskDone.of(&message), move |world| {
                world.close_if_lost(to, number);
                (world.dispatchers[to]).handle_prover_message(world.net.now, 2 * number, message);
                Ok(())
            });
    }

    fn tell_prover(
        &mut self,
        index: usize,
        link: Connection,
        message: wire::ToProver,
    ) -> Result<()> {
        let slots = &mut self.provers[index].slots;
        match message.message {
            Some(Message::Task(task)) => slots.handle_task(link, task),
            Some(Message::ComeFrom(from)) => slots.handle_call(self.net.now, link, from),
            Some(Message::Unused(is_unused)) => slots.handle_unused(link, is_unused),
            Some(Message::Echo(echo)) => slots.handle_echo(link, echo),
            // The operator replaces a prover that is barred or revoked.
            Some(Message::Refused(_)) => {
                self.net.note(Node::Prover(index), "provers turned away");
                self.net.crash(Node::Prover(index));
                self.restart(Node::Prover(index))?;
            }
            Some(
                Message::Dispatcher(_)
                | Message::Charter(_)
                | Message::Chain(_)
                | Message::Rulebook(_)
                | Message::Void(_),
            )
            | None => {}
        }
        Ok(())
    }

    pub fn poll_prover(&mut self, index: usize) {
        let node = Node::Prover(index);
        while let Some(output) = self.provers[index].slots.poll_output() {
            let (it, net) = (&mut self.provers[index], &mut self.net);
            match output {
                slots::Output::Send(link, message) => self.send_to_dispatcher(node, link, message),
                slots::Output::Work(link, task) => {
                    let (mut answer, mut takes) = (it.engine.answer(task), Duration::ZERO);
                    if let (false, Some(answer::Result::Proof(proof))) =
                        (answer.check, &mut answer.result)
                    {
                        net.note(node, "proofs in the pool");
                        let last = std::mem::replace(&mut it.last_proof, proof.clone());
                        if net.chance(net.fault_rates.bad_proof) {
                            *proof = last;
                        }
                        takes = PROOF;
                    }
                    net.after(node, takes, move |world| {
                        world.provers[index].slots.handle_done(link, answer);
                        Ok(())
                    });
                }
            }
        }
    }
}
