//! The `Watch` call: the real subscriptions, on simulated links.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::Result;
use tally_api::pb::{Interest, Slice};
use tally_replica::LedgerState;
use tally_watch::{Output, Subscriptions};

use super::{SILENCE, serving::Handler};
use crate::network::{Act, Kind, LinkId, Node};
use crate::world::World;

#[derive(Default)]
pub struct Watches {
    pub machine: Subscriptions<LedgerState>,
    takers: BTreeMap<LinkId, Handler<Slice>>,
}

impl World {
    /// The `first` interest has the opening.
    pub fn open_watch(
        &mut self,
        (from, replica): (Node, usize),
        first: Interest,
        take: impl Fn(&mut World, Slice) -> Result<()> + 'static,
        if_lost: impl Act,
    ) -> LinkId {
        let node = Node::Replica(replica);
        let link = self.net.open(from, node, SILENCE, if_lost);
        (self.net).send(link, from, Kind::Follow.of(&first), move |world| {
            let it = &mut world.replicas[replica];
            if it.serves(world.net.now) {
                it.watches.takers.insert(link, Rc::new(take));
                it.watches.machine.handle_interest(link, &first);
            } else {
                world.net.hang_up(link, node);
            }
            Ok(())
        });
        link
    }

    pub fn send_interest(&mut self, link: LinkId, from: Node, interest: Interest) {
        if let Some(Node::Replica(replica)) = self.net.peer(link, from) {
            (self.net).send(link, from, Kind::Follow.of(&interest), move |world| {
                (world.replicas[replica].watches.machine).handle_interest(link, &interest);
                Ok(())
            });
        }
    }

    pub(super) fn send_slices(&mut self, index: usize) {
        let (Watches { machine, takers }, net) = (&mut self.replicas[index].watches, &mut self.net);
        let node = Node::Replica(index);
        takers.retain(|link, _| {
            let is_open = net.peer(*link, node).is_some();
            if !is_open {
                machine.handle_closed(*link);
            }
            is_open
        });
        while let Some(output) = machine.poll_output() {
            match output {
                Output::Slice(link, slice) => {
                    let take = takers[&link].clone();
                    net.send(link, node, Kind::Feed.of(&*slice), move |it| {
                        take(it, *slice)
                    });
                }
                Output::End(link, _) => net.hang_up(link, node),
            }
        }
    }
}
