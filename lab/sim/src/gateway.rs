//! Carries out what a gateway's machine and its router of jobs ask for.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{cell::Cell, rc::Rc};

use anyhow::Result;
use rand::prelude::*;
use tally_api::{Call, Cause, Refusal, ReplyBody, pb};
use tally_gateway_machine::{
    self as machine, Config, Output, Probed, Read, ReadKind, Slice, StreamId, limits::TICK,
};
use tally_pool_link::Router;
use tally_protocol::{Grant, IntentId, Run, SigningKey};
use tally_timing::SLOWEST_ANSWER;

use crate::door::Caller;
use crate::network::{Kind, LinkId, Network, Node};
use crate::replica::{Heard, SILENCE, number_of};
use crate::setting::{Setting, millis};
use crate::world::World;

pub struct Gateway {
    pub machine: machine::Gateway<Caller>,
    pub router: Router,
    run: Run,
    /// By dispatcher.
    pub pool_links: BTreeMap<usize, LinkId>,
    feed: (LinkId, StreamId),
    offers: (LinkId, StreamId),
}

impl Gateway {
    pub fn new(index: usize, epoch: Instant, net: &mut Network, setting: &Setting) -> Self {
        let key = SigningKey::from_seed(&net.rng.random());
        let config = Config {
            index: index as u32,
            keyring: setting.keyring().clone(),
            credential: setting.network.certify(Grant::Gateway, &key),
            key,
            cores: 2,
            run: ((net.now.as_micros() as u64 + 1) << 16) + index as u64,
            near_replicas: Vec::from_iter(
                (0..setting.replicas()).filter(|it| setting.are_near(index, *it)),
            ),
        };
        Self {
            run: config.run,
            machine: machine::Gateway::new(epoch + net.now, config),
            router: Router::default(),
            pool_links: BTreeMap::new(),
            feed: (0, 0),
            offers: (0, 0),
        }
    }
}

fn body(heard: Heard) -> ReplyBody {
    let lost = || Err(Refusal::new(Cause::Unavailable, "the link failed"));
    (heard.unwrap_or_else(lost)).map_or_else(ReplyBody::Refusal, ReplyBody::from)
}

impl World {
    pub fn start_gateway(&mut self, index: usize) {
        self.net
            .every(Node::Gateway(index), tally_pool_link::TICK, move |world| {
                world.gateways[index].router.handle_tick(world.net.now);
                Ok(())
            });
        (0..self.setting.dispatchers).for_each(|to| self.dial_as_gateway(index, to));
        if self.net.has_capacity(Node::Gateway(index)) {
            self.net
                .every(Node::Gateway(index), TICK / 2, move |world| {
                    world.tell_of_arriving_bytes(index);
                    Ok(())
                });
        }
        self.introduce_mirrors(index);
    }

    pub fn introduce_mirrors(&mut self, index: usize) {
        let own = (index % self.setting.zones..self.mirrors.len()).step_by(self.setting.zones);
        let mirrors = Vec::from_iter(own.map(|it| machine::FIRST_MIRROR + it));
        if !mirrors.is_empty() {
            (self.gateways[index].machine).set_mirrors(self.epoch + self.net.now, &mirrors);
        }
    }

    /// Gives the machine an input.
    pub fn tell_gateway(
        &mut self,
        index: usize,
        input: impl FnOnce(&mut machine::Gateway<Caller>, Instant),
    ) -> Result<()> {
        input(&mut self.gateways[index].machine, self.epoch + self.net.now);
        Ok(())
    }

    /// Where links have a rate, a block or an answer may take long. Its first bytes show that it comes.
    fn tell_of_arriving_bytes(&mut self, index: usize) {
        let (it, node) = (&mut self.gateways[index], Node::Gateway(index));
        let servers = (0..self.replicas.len()).map(Node::Replica);
        let servers = servers.chain((0..self.mirrors.len()).map(Node::Mirror));
        for (from, kind) in self.net.arriving(node, servers) {
            if kind == Kind::Feed && self.net.peer(it.feed.0, node) == Some(from) {
                (it.machine).handle_feed_bytes(self.epoch + self.net.now, it.feed.1);
            } else if kind == Kind::Answer {
                for kind in ReadKind::ALL {
                    it.machine.handle_read_bytes(number_of(from), kind);
                }
            }
        }
    }

    pub fn granted(&mut self, index: usize, grant: &pb::Grant) {
        let Gateway {
            machine, offers, ..
        } = &mut self.gateways[index];
        machine.handle_grant(self.epoch + self.net.now, offers.1, grant);
    }

    pub fn offers_ended(&mut self, index: usize, leader: Option<usize>) -> Result<()> {
        let (stream, leader) = (self.gateways[index].offers.1, leader.map(|it| it as u32));
        self.tell_gateway(index, |it, now| it.handle_stream_ended(now, stream, leader))
    }

    pub fn poll_gateway(&mut self, index: usize) -> Result<()> {
        let now = self.epoch + self.net.now;
        self.gateways[index].machine.handle_timeout(now);
        loop {
            let events = self.poll_router(index);
            let machine = &mut self.gateways[index].machine;
            if !events.is_empty() {
                machine.handle_pool(now, events);
            }
            let Some(output) = machine.poll_output(now) else {
                let due = machine.poll_timeout() - self.epoch;
                self.net.wake(Node::Gateway(index), due);
                return Ok(());
            };
            self.carry_out(index, output)?;
        }
    }

    /// The machine is told once: of the answer that the result is called with, or that none came in time.
    fn await_answer<T: 'static, Tell>(
        &mut self,
        index: usize,
        longest: Duration,
        tell: Tell,
    ) -> impl FnOnce(&mut World, T) -> Result<()> + use<T, Tell>
    where
        Tell: FnOnce(&mut machine::Gateway<Caller>, Instant, Option<T>) + 'static,
    {
        let run = self.gateways[index].run;
        let tell = Rc::new(Cell::new(Some(tell)));
        let end = move |world: &mut World, answer| match tell.take() {
            Some(tell) if world.gateways[index].run == run => {
                world.tell_gateway(index, |it, now| tell(it, now, answer))
            }
            _ => Ok(()),
        };
        let late = end.clone();
        (self.net).after(Node::Gateway(index), longest, move |it| late(it, None));
        move |world, answer| end(world, Some(answer))
    }

    fn carry_out(&mut self, index: usize, output: Output<Caller>) -> Result<()> {
        let node = Node::Gateway(index);
        let ended = move |stream| {
            move |world: &mut World| {
                world.tell_gateway(index, |it, now| it.handle_stream_ended(now, stream, None))
            }
        };
        match output {
            Output::Reply(caller, reply) => self.reply_to(index, caller, reply)?,
            Output::Receipts(receipts) => {
                for (caller, reply) in receipts.into_replies() {
                    self.carry_out(index, Output::Reply(caller, reply))?;
                }
            }
            Output::Pool(commands) => {
                let router = &mut self.gateways[index].router;
                (commands.into_iter()).for_each(|it| router.handle_command(self.net.now, it));
            }
            Output::Verify(batch) => {
                let (verdicts, takes) = (
                    batch.run(&self.setting.verifier),
                    millis(&mut self.net.rng, 0..3),
                );
                self.net.after(node, takes, move |world| {
                    world.tell_gateway(index, |it, now| it.handle_verdicts(now, verdicts))
                });
            }
            Output::Read(Read {
                id,
                replica,
                request,
                ..
            }) => self.read(node, replica, request, move |world, heard| {
                world.tell_gateway(index, |it, now| it.handle_read(now, id, body(heard)))
            }),
            Output::Probe { replica } => {
                self.read(node, replica, Call::TIP.at_least(0), move |world, heard| {
                    let is_up = heard.is_some();
                    let probed = Probed::from_reply(body(heard), is_up);
                    world.tell_gateway(index, |it, now| it.handle_probe(now, replica, probed))
                })
            }
            Output::Watch {
                stream,
                replica,
                opening,
            } => {
                let take = move |world: &mut World, slice| {
                    let slice = Slice::check(&world.setting.headers, slice)?;
                    world.tell_gateway(index, |it, now| it.handle_slice(now, stream, slice))
                };
                self.net.hang_up(self.gateways[index].feed.0, node);
                let mut opening = opening.into_iter();
                let first = opening.next().expect("one has the opening");
                let link = self.open_watch((node, replica), first, take, ended(stream));
                opening.for_each(|it| self.send_interest(link, node, it));
                self.gateways[index].feed = (link, stream);
            }
            Output::Interest(it) => self.send_interest(self.gateways[index].feed.0, node, it),
            Output::OpenOffers { stream, replica } => {
                self.net.hang_up(self.gateways[index].offers.0, node);
                let link = (self.net).open(node, Node::Replica(replica), SILENCE, ended(stream));
                self.gateways[index].offers = (link, stream);
                self.open_stream(node, replica, link);
            }
            Output::PutJobs {
                serial,
                replicas,
                bundle,
            } => {
                for replica in replicas {
                    let end =
                        self.await_answer(index, 2 * SLOWEST_ANSWER, move |it, _, is_stored| {
                            it.handle_jobs_stored(serial, is_stored == Some(true))
                        });
                    self.put_jobs((node, replica), bundle.clone(), end);
                }
            }
            Output::GetJobs {
                serial,
                replica,
                ids,
            } => {
                let end = self.await_answer(index, SLOWEST_ANSWER, move |it, now, found| {
                    it.handle_jobs_found(now, serial, found)
                });
                let ids = ids.ids.as_chunks().0.iter().copied().map(IntentId);
                self.get_jobs((node, replica), ids.collect(), end);
            }
            Output::Offer(offered) => self.offer(node, self.gateways[index].offers.0, offered),
        }
        Ok(())
    }
}
