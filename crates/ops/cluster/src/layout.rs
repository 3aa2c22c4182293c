//! Which nodes a network has, and where each one listens.

use std::{
    collections::HashSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;
use tally_node::{Peer, Role, join_address};
use tally_protocol::{Change, Charter, Member, Register, RegisteredNode};

use crate::imports::noted_dispatchers;

/// Phones are told every gateway's zone.
const MAX_ZONE_BYTES: usize = 32;
/// Lists of addresses have a place for each index up to the highest.
const MAX_INDEX: u32 = 1 << 16;

/// How many nodes of each role a network has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SmartDefault)]
pub struct Shape {
    #[default(3)]
    pub replicas: u32,
    #[default(2)]
    pub gateways: u32,
    #[default(2)]
    pub dispatchers: u32,
    #[default(2)]
    pub provers: u32,
    pub mirrors: u32,
    pub scaler: bool,
}

impl Shape {
    pub fn peers(&self) -> impl Iterator<Item = Peer> + use<> {
        let counts = [
            (Role::Replica, self.replicas),
            (Role::Mirror, self.mirrors),
            (Role::Dispatcher, self.dispatchers),
            (Role::Gateway, self.gateways),
            (Role::Prover, self.provers),
            (Role::Scaler, self.scaler.into()),
        ];
        counts
            .into_iter()
            .flat_map(|(role, count)| (0..count).map(move |i| Peer::new(role, i)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub node: Peer,
    /// The name or IP address at which others reach the node.
    pub host: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// The gRPC port, for the roles that have one.
    pub port: Option<u16>,
    pub metrics_port: u16,
}

impl Place {
    /// `host` may end in `@ZONE`. Takes one port from `next_port` for metrics, after one for gRPC
    /// if the role serves it.
    pub fn new(node: Peer, host: &str, mut next_port: impl FnMut() -> Result<u16>) -> Result<Self> {
        let (host, zone) = split_zone(host)?;
        check_host(host)?;
        let serves = matches!(
            node.role,
            Role::Replica | Role::Mirror | Role::Gateway | Role::Dispatcher
        );
        let port = serves.then(&mut next_port).transpose()?;
        Ok(Self {
            node,
            host: host.to_owned(),
            zone: zone.to_owned(),
            port,
            metrics_port: next_port()?,
        })
    }

    /// The same ports on another host.
    pub fn on_host(&self, host: &str) -> Result<Self> {
        check_host(host)?;
        Ok(Self {
            host: host.to_owned(),
            ..self.clone()
        })
    }

    /// The gRPC `host:port`.
    pub fn address(&self) -> Option<String> {
        self.port.map(|port| join_address(&self.host, port))
    }

    pub fn metrics_address(&self) -> String {
        join_address(&self.host, self.metrics_port)
    }

    pub fn is_loopback(&self) -> bool {
        self.listen_on(0).ip().is_loopback()
    }

    /// A node on loopback stays there. Any other listens on every interface, because the address
    /// that others dial is often not one that the machine itself holds.
    pub fn listen_on(&self, port: u16) -> SocketAddr {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            // This takes IPv4 too, and a name may have addresses of both kinds.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, port)
    }
}

impl From<&Place> for RegisteredNode {
    fn from(place: &Place) -> Self {
        Self {
            name: place.node.to_string(),
            host: place.host.clone(),
            zone: place.zone.clone(),
            port: place.port,
            metrics_port: place.metrics_port,
        }
    }
}

impl TryFrom<&RegisteredNode> for Place {
    type Error = anyhow::Error;

    fn try_from(node: &RegisteredNode) -> Result<Self> {
        Ok(Self {
            node: node.name.parse()?,
            host: node.host.clone(),
            zone: node.zone.clone(),
            port: node.port,
            metrics_port: node.metrics_port,
        })
    }
}

/// Whether the node is dismissed, or has only revoked keys.
pub(crate) fn has_left(register: &Register, name: &str) -> bool {
    let mut keys = register.keys_of(name).peekable();
    register.is_dismissed(name)
        || keys.peek().is_some() && keys.all(|it| register.is_revoked(&it.key))
}

fn is_name(text: &str) -> bool {
    let in_name = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '-');
    !text.is_empty() && text.chars().all(in_name)
}

/// `HOST@ZONE` as its two parts. The zone of a plain `HOST` is empty.
pub(crate) fn split_zone(text: &str) -> Result<(&str, &str)> {
    let Some((host, zone)) = text.split_once('@') else {
        return Ok((text, ""));
    };
    ensure!(
        is_name(zone) && zone.len() <= MAX_ZONE_BYTES,
        "{zone:?} is not a zone's name: up to {MAX_ZONE_BYTES} letters, digits, dots and dashes"
    );
    Ok((host, zone))
}

pub(crate) fn check_host(host: &str) -> Result<()> {
    let valid = host.parse::<IpAddr>().is_ok() || is_name(host);
    ensure!(valid, "{host:?} is not a host name or an IP address");
    Ok(())
}

/// The places of each role are in order of index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Layout(pub Vec<Place>);

impl Layout {
    pub const DEFAULT_FIRST_PORT: u16 = 7400;

    /// One node for each `(role, host)`. The ports on each host count up from `first_port`.
    pub fn on_hosts<'a>(
        nodes: impl IntoIterator<Item = (Role, &'a str)>,
        first_port: u16,
    ) -> Result<Self> {
        let mut layout = Self::default();
        for (role, host) in nodes {
            layout.add(
                Peer::new(role, layout.of(role).count() as u32),
                host,
                first_port,
            )?;
        }
        Ok(layout)
    }

    /// Adds `node` on the lowest ports from `first_port` that `host` has free.
    pub fn add(&mut self, node: Peer, host: &str, first_port: u16) -> Result<()> {
        let place = self.choose_place(node, host, first_port)?;
        self.check_reach(&place)?;
        self.insert(place);
        Ok(())
    }

    /// A network leaves loopback by way of its own machine's address, which both kinds of node can dial.
    fn check_reach(&self, new: &Place) -> Result<()> {
        let Place { node, host, .. } = new;
        ensure!(
            !new.is_loopback() || self.0.iter().all(Place::is_loopback),
            "the other nodes could not reach {node} on {host}: all hosts must be loopback, or none"
        );
        let is_own = || (host.parse::<IpAddr>()).is_ok_and(|ip| UdpSocket::bind((ip, 0)).is_ok());
        let mut dialled = self.of(Role::Replica).chain(self.of(Role::Dispatcher));
        match dialled.find(|it| it.is_loopback()) {
            Some(Place { node: other, .. }) if !new.is_loopback() && !is_own() => bail!(
                "{node} on {host} could not reach {other}, which is on loopback. First put the \
                 replicas and dispatchers on an IP address of this machine, as docs/growing.md shows"
            ),
            _ => Ok(()),
        }
    }

    fn choose_place(&self, node: Peer, host: &str, first_port: u16) -> Result<Place> {
        let (machine, zone) = split_zone(host)?;
        let neighbours = self.0.iter().filter(|place| place.host == machine);
        ensure!(
            neighbours.clone().all(|place| place.zone == zone),
            "give {machine} the same zone wherever it is named"
        );
        let taken: HashSet<_> = neighbours
            .flat_map(|place| place.port.into_iter().chain([place.metrics_port]))
            .collect();
        let mut free = (first_port..=u16::MAX).filter(|port| !taken.contains(port));
        Place::new(node, host, || {
            free.next().context("the ports run past 65535")
        })
    }

    fn insert(&mut self, place: Place) {
        let node = place.node;
        let is_later = |it: &Place| it.node.role == node.role && it.node.index > node.index;
        let at = self.0.iter().position(is_later).unwrap_or(self.0.len());
        self.0.insert(at, place);
    }

    /// Lists the nodes that these changes add, and drops those that they dismiss.
    pub(crate) fn follow_changes(&mut self, changes: &[Change]) {
        for change in changes {
            if let Change::Dismiss(name) = change {
                self.0.retain(|place| place.node.to_string() != *name);
            } else if let Change::Node(node) = change
                && let Ok(place) = Place::try_from(node)
                && self.place(place.node).is_err()
            {
                self.insert(place);
            }
        }
    }

    /// Lists the replicas of `charter` where it has them, and each dispatcher that it notes. A change
    /// that was cut off, or came from another copy of the operator's folder, has not changed this list.
    pub(crate) fn follow(&mut self, charter: &Charter) {
        let members = || charter.replicas.iter().chain(&charter.leaving);
        let is_member = |node: Peer| members().any(|it| it.index == node.index);
        self.0
            .retain(|it| it.node.role != Role::Replica || is_member(it.node));
        for member in &charter.replicas {
            if let Some(moved) = self.with_moved(member) {
                *self = moved;
            }
        }
        for place in noted_dispatchers(charter) {
            if self.place(place.node).is_err() {
                self.insert(place);
            }
        }
    }

    /// Its ports are chosen as the move chose them.
    fn with_moved(&self, member: &Member) -> Option<Self> {
        let node = Peer::replica(member.index);
        if self
            .place(node)
            .is_ok_and(|it| it.address().as_ref() == Some(&member.address))
        {
            return None;
        }
        let (host, port) = member.address.rsplit_once(':')?;
        let host = match (host.trim_matches(['[', ']']), &*member.zone) {
            (host, "") => host.to_owned(),
            (host, zone) => format!("{host}@{zone}"),
        };
        let mut moved = self.clone();
        moved.0.retain(|place| place.node != node);
        moved.insert(moved.choose_place(node, &host, port.parse().ok()?).ok()?);
        (moved.place(node).ok()?.address()? == member.address).then_some(moved)
    }

    pub(crate) fn check(&self) -> Result<()> {
        for node in self.nodes() {
            ensure!(node.index <= MAX_INDEX, "no network has a {node}");
        }
        Ok(())
    }

    pub fn nodes(&self) -> impl Iterator<Item = Peer> {
        self.0.iter().map(|place| place.node)
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Place> {
        self.0.iter().filter(move |place| place.node.role == role)
    }

    pub fn place(&self, node: Peer) -> Result<&Place> {
        let place = self.0.iter().find(|place| place.node == node);
        place.with_context(|| format!("the network has no {node}"))
    }

    /// Nodes are known by their places in this list, so a removed one leaves an empty string.
    pub fn addresses(&self, role: Role) -> Vec<String> {
        self.spaced(role, self.of(role).filter_map(Place::address).collect())
    }

    /// `addresses` has one for each node of `role`.
    pub(crate) fn spaced(&self, role: Role, addresses: Vec<String>) -> Vec<String> {
        let mut spaced = Vec::new();
        for (place, address) in self.of(role).zip(addresses) {
            spaced.resize(place.node.index as usize, String::new());
            spaced.push(address);
        }
        spaced
    }
}
