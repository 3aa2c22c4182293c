//! What a replica or mirror gives gateways and dispatchers: reads, the feed of blocks, and the accounts.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream::BoxStream};
use tally_api::{BlockSummary, Call, Cause, Refusal, ReplyBody, Request, Response, pb};
use tally_gateway_machine::FIRST_MIRROR;
use tally_replica::rules::{LONGEST_READ_WAIT, Purpose};
use tally_replica::{Answers, Failure};
use tally_timing::HICCUP;

use super::{Mirror, Replica};
use crate::network::{Act, Kind, LinkId, Node};
use crate::setting::Time;
use crate::world::World;

/// A link between servers ends after this long with no byte.
pub const SILENCE: Duration = Duration::from_millis(1250);
/// A call to a replica is given up sooner.
const CALL_SILENCE: Duration = HICCUP.saturating_mul(4);

/// `None` if the link failed.
pub type Heard = Option<Result<Response, Refusal>>;
pub(super) type Handler<T> = Rc<dyn Fn(&mut World, T) -> Result<()>>;

pub struct Held {
    since: Time,
    link: LinkId,
    request: Request,
    done: Handler<Heard>,
}

pub struct Subscriber {
    summaries: BoxStream<'static, Result<pb::BlockSummary, tonic::Status>>,
    handle: Handler<BlockSummary>,
}

/// `index` is as a gateway numbers them.
fn node_of(index: usize) -> Node {
    index
        .checked_sub(FIRST_MIRROR)
        .map_or(Node::Replica(index), Node::Mirror)
}

/// The reverse.
pub fn number_of(node: Node) -> usize {
    match node {
        Node::Replica(index) => index,
        Node::Mirror(index) => FIRST_MIRROR + index,
        _ => unreachable!("only replicas and mirrors serve"),
    }
}

fn server<'a>(
    replicas: &'a mut [Replica],
    mirrors: &'a mut [Mirror],
    index: usize,
) -> &'a mut Replica {
    match node_of(index) {
        Node::Mirror(index) => &mut mirrors[index].copy,
        _ => &mut replicas[index],
    }
}

impl World {
    pub fn read(
        &mut self,
        from: Node,
        index: usize,
        request: Request,
        done: impl Fn(&mut World, Heard) -> Result<()> + 'static,
    ) {
        let done: Handler<Heard> = Rc::new(done);
        let lost = done.clone();
        let link = (self.net).open(from, node_of(index), CALL_SILENCE, move |world| {
            lost(world, None)
        });
        let kind = match request.call == Call::TIP {
            true => Kind::Probe,
            false => Kind::Read,
        };
        self.net
            .send(link, from, kind.of_request(&request), move |world| {
                let purpose = Purpose::of(&request.call);
                if index >= FIRST_MIRROR || purpose == Purpose::Outcomes {
                    return world.answer(index, link, request, done, 3);
                }
                let since = world.net.now;
                (world.replicas[index].held[purpose as usize]).push_back(Held {
                    since,
                    link,
                    request,
                    done,
                });
                world.answer_held(index)
            });
    }

    /// Answers the reads that the pacer lets out, and refuses those that it has held too long.
    pub(super) fn answer_held(&mut self, index: usize) -> Result<()> {
        let (now, node) = (self.net.now, Node::Replica(index));
        for purpose in [Purpose::Reads, Purpose::Pages] {
            while let Replica { held, pacer, .. } = &mut self.replicas[index]
                && let Some(Held { since, .. }) = held[purpose as usize].front()
            {
                let (wait, is_overdue) =
                    (pacer.wait(now, purpose), now > *since + LONGEST_READ_WAIT);
                let is_due = |_: &mut Held| is_overdue || wait.is_zero();
                let Some(Held {
                    link,
                    request,
                    done,
                    ..
                }) = held[purpose as usize].pop_front_if(is_due)
                else {
                    self.net.wake(node, now + wait);
                    break;
                };
                if is_overdue {
                    let refusal = Refusal::new(Cause::Overloaded, "too many reads wait");
                    let message = Kind::Answer.of_reply(&refusal.clone().into());
                    self.net.note(node, "reads that the pacer refused");
                    (self.net).reply(link, node, message, move |it| done(it, Some(Err(refusal))));
                } else {
                    self.answer(index, link, request, done, 3)?;
                }
            }
        }
        Ok(())
    }

    /// A read that needs a later block is tried a few times more.
    fn answer(
        &mut self,
        index: usize,
        link: LinkId,
        mut request: Request,
        done: Handler<Heard>,
        tries: u32,
    ) -> Result<()> {
        let (it, node) = (
            server(&mut self.replicas, &mut self.mirrors, index),
            node_of(index),
        );
        if let Call::Notes { limit, .. } = &mut request.call {
            *limit = self.setting.page_size.min(*limit);
        }
        let serves = it.serves(self.net.now);
        let (tip, archive) = (&*it.tip, &it.archive);
        let reply = match serves.then(|| Answers { tip, archive }.respond(&request)) {
            None => Err(Refusal::new(
                Cause::Unavailable,
                "this replica does not serve",
            )),
            Some(Ok(response)) => Ok(response),
            Some(Err(Failure::Refused(refusal)))
                if refusal.cause() == Cause::Behind && tries > 0 =>
            {
                let again =
                    move |world: &mut World| world.answer(index, link, request, done, tries - 1);
                self.net.after(node, HICCUP / tries.pow(2), again);
                return Ok(());
            }
            Some(Err(Failure::Refused(refusal))) => Err(refusal),
            Some(Err(failure)) => anyhow::bail!("a read failed: {failure:?}"),
        };
        let body = (reply.clone()).map_or_else(ReplyBody::Refusal, ReplyBody::from);
        let bytes = Kind::Answer.of_reply(&body).cost(self.net.scale).bytes;
        (it.pacer).spend(self.net.now, Purpose::of(&request.call), bytes);
        if index >= FIRST_MIRROR && reply.is_ok() && request.call != Call::TIP {
            self.net.note(node, "reads that mirrors answered");
        }
        let kind = match request.call == Call::TIP {
            true => Kind::Probe,
            false => Kind::Answer,
        };
        self.net
            .reply(link, node, kind.of_reply(&body), move |world| {
                done(world, Some(reply))
            });
        Ok(())
    }

    pub fn follow(
        &mut self,
        (from, index): (Node, usize),
        request: pb::FollowRequest,
        handle: impl Fn(&mut World, BlockSummary) -> Result<()> + 'static,
        if_lost: impl Act,
    ) -> LinkId {
        let node = node_of(index);
        let link = self.net.open(from, node, SILENCE, if_lost);
        self.net
            .send(link, from, Kind::Follow.of(&request), move |world| {
                let it = server(&mut world.replicas, &mut world.mirrors, index);
                match it.feed.subscribe(request) {
                    Ok(summaries) if it.serves(world.net.now) => {
                        let handle = Rc::new(handle);
                        it.subscribers
                            .insert(link, Subscriber { summaries, handle });
                    }
                    _ => world.net.hang_up(link, node),
                }
                Ok(())
            });
        link
    }

    pub(super) fn feed_subscribers(&mut self, index: usize) {
        let (net, node) = (&mut self.net, node_of(index));
        server(&mut self.replicas, &mut self.mirrors, index)
            .subscribers
            .retain(|link, it| {
                while net.has_room(*link, node)
                    && let Some(next) = it.summaries.next().now_or_never()
                {
                    let (Some(Ok(summary)), Some(_)) = (next, net.peer(*link, node)) else {
                        net.hang_up(*link, node);
                        return false;
                    };
                    let handle = it.handle.clone();
                    net.send(*link, node, Kind::Feed.of(&summary), move |world| {
                        handle(world, summary.try_into()?)
                    });
                }
                true
            });
    }
}
