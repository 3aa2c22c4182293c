//! The links to the mirrors of this gateway's zone, which the register lists.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tally_client::Link;
use tally_gateway_machine::FIRST_MIRROR;
use tally_node::{NodeFolder, Peer, Tls};
use tally_protocol::RegisteredNode;

pub(crate) struct Mirrors {
    tls: Tls,
    zone: String,
    /// Of every zone.
    registered: Vec<RegisteredNode>,
    /// By the machine's number for each.
    links: BTreeMap<usize, MirrorLinks>,
}

pub(crate) struct MirrorLinks {
    pub probes: Link,
    /// By kind.
    pub reads: [Link; 3],
}

impl Mirrors {
    pub fn new(folder: &NodeFolder) -> Self {
        Self {
            tls: folder.tls.clone(),
            zone: folder.config.zone.clone(),
            registered: Vec::new(),
            links: BTreeMap::new(),
        }
    }

    /// `None` for a replica.
    pub fn get(&self, server: usize) -> Option<&MirrorLinks> {
        self.links.get(&server)
    }

    pub fn all(&self) -> impl Iterator<Item = (usize, &MirrorLinks)> {
        self.links.iter().map(|(server, links)| (*server, links))
    }

    /// Dials the new ones and drops the rest. Returns all that it now has, if the list has changed.
    pub fn follow(&mut self, registered: &[RegisteredNode]) -> Option<Vec<usize>> {
        if registered == self.registered {
            return None;
        }
        let mut before = std::mem::take(&mut self.links);
        for node in registered.iter().filter(|it| it.zone == self.zone) {
            let mut link = || {
                let peer: Peer = node.name.parse()?;
                let server = FIRST_MIRROR + peer.index as usize;
                let kept = before
                    .remove(&server)
                    .filter(|_| self.registered.contains(node));
                anyhow::Ok((
                    server,
                    kept.map_or_else(|| dial(&self.tls, peer, node), Ok)?,
                ))
            };
            let linked = link()
                .inspect_err(|error| tracing::warn!(node.name, %error, "cannot dial a mirror"));
            self.links.extend(linked);
        }
        self.registered = registered.into();
        Some(self.links.keys().copied().collect())
    }
}

fn dial(tls: &Tls, mirror: Peer, node: &RegisteredNode) -> Result<MirrorLinks> {
    let address = tally_node::join_address(&node.host, node.port.context("it has no port")?);
    let link = || tls.session(mirror, &address);
    let (probes, reads) = (link()?, [link()?, link()?, link()?]);
    Ok(MirrorLinks { probes, reads })
}
