//! Outgoing links. They reconnect by themselves, and check the server's role rather than its
//! address, so a proxy or a moved host needs no new certificate.

use std::{io, net::SocketAddr, pin::Pin, sync::Arc};

use anyhow::Result;
use futures::future::err;
use parking_lot::Mutex;
use tally_api::frames::SESSION_PROTOCOL;
use tally_client::{
    Client, Dialer, Link, Patience,
    channel::{Endpoint, HTTP2, KeepAlive},
    sockets::{Datagrams, Sockets, Stream, System},
};
use tally_protocol::Keyring;
use tally_timing::SLOWEST_ANSWER;
use tonic::transport::Channel;

use crate::{Peer, Role, Tls};

/// It is also how a server watches the nodes that call it. One that is in a hurry pings for itself.
pub(crate) const QUIET: KeepAlive = KeepAlive {
    ping_after: SLOWEST_ANSWER.saturating_mul(3),
    silence: SLOWEST_ANSWER.saturating_mul(7),
};

/// `host:port`, with an IPv6 address in brackets.
pub fn join_address(host: &str, port: u16) -> String {
    match host.parse() {
        Ok(ip) => SocketAddr::new(ip, port).to_string(),
        Err(_) => format!("{host}:{port}"),
    }
}

impl Tls {
    /// A mutual-TLS link to `server` at `address` (`host:port`). Each call makes its own TCP
    /// connection, which clones of the channel share. Call it inside a Tokio runtime.
    pub fn channel(&self, server: Peer, address: &str) -> Result<Channel> {
        Ok(self.endpoint(server, address)?.connect_lazy())
    }

    /// One link to each node of `role`, where `addresses[i]` is that of index `i`.
    pub fn channels(&self, role: Role, addresses: &[String]) -> Result<Vec<Channel>> {
        let link = |(index, address): (u32, &String)| self.channel(Peer::new(role, index), address);
        (0..).zip(addresses).map(link).collect()
    }

    /// For a caller that makes a new [`channel`](Self::channel) for each attempt.
    pub fn endpoint(&self, server: Peer, address: &str) -> Result<Endpoint> {
        Endpoint::new(
            self.dialer(server, address, HTTP2)?,
            KeepAlive::BETWEEN_SERVERS,
        )
    }

    /// The same for a link that is seldom pinged, because no payment waits for its loss to be found.
    pub fn quiet_endpoint(&self, server: Peer, address: &str) -> Result<Endpoint> {
        Endpoint::new(self.dialer(server, address, HTTP2)?, QUIET)
    }

    /// A session for the reads of the `Tally` service.
    pub fn replica_link(&self, index: u32, address: &str) -> Result<Link> {
        self.session(Peer::replica(index), address)
    }

    /// The same with a replica or a mirror.
    pub fn session(&self, server: Peer, address: &str) -> Result<Link> {
        let dialer = self.dialer(server, address, SESSION_PROTOCOL)?;
        Ok(Link::new(dialer, Patience::SERVER))
    }

    /// One to each replica, where `addresses[i]` is that of index `i`.
    pub fn replica_links(&self, addresses: &[String]) -> Result<Vec<Link>> {
        let link = |(index, address): (u32, &String)| self.replica_link(index, address);
        (0..).zip(addresses).map(link).collect()
    }

    /// A client that sends each call to a replica that is up.
    pub fn replica_client(&self, addresses: &[String]) -> Result<Client> {
        Client::over(self.replica_links(addresses)?)
    }

    fn dialer(&self, server: Peer, address: &str, protocol: &[u8]) -> Result<Dialer> {
        let mut tls = self.client_config()?;
        tls.alpn_protocols = vec![protocol.to_vec()];
        let (name, trust) = (server.server_name(), self.trust());
        let Some(keyring) = trust.keyring().filter(|_| server.role == Role::Replica) else {
            return Dialer::new(address, &name, tls.into(), trust);
        };
        let sockets = ToReplica {
            keyring: keyring.clone(),
            index: server.index,
            address: address.to_owned().into(),
        };
        let shown = match address {
            "" => &format!("{name}:0"),
            _ => address,
        };
        Ok(Dialer::new(shown, &name, tls.into(), trust)?.over(Arc::new(sockets)))
    }
}

/// Dials a replica where the newest charter has it, so that one which is added or moved is found.
struct ToReplica {
    keyring: Keyring,
    index: u32,
    /// The last that was known, which may be none.
    address: Mutex<String>,
}

type Opening<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

impl ToReplica {
    fn at_its_address<T: Send + 'static>(
        &self,
        open: impl FnOnce(&str) -> Opening<T>,
    ) -> Opening<T> {
        let (charter, mut address) = (self.keyring.keys(), self.address.lock());
        let mut listed = charter.replicas.iter().chain(&charter.leaving);
        if let Some(member) = listed.find(|it| it.index == self.index && !it.address.is_empty()) {
            address.clone_from(&member.address);
        }
        if address.is_empty() {
            return Box::pin(err(io::Error::other("the network has no such replica")));
        }
        open(&address)
    }
}

impl Sockets for ToReplica {
    fn resolve(&self, _: &str) -> Opening<()> {
        self.at_its_address(|address| System.resolve(address))
    }

    fn connect(&self, _: &str) -> Opening<Box<dyn Stream>> {
        self.at_its_address(|address| System.connect(address))
    }

    fn datagrams(&self, address: &str) -> Opening<Box<dyn Datagrams>> {
        System.datagrams(address)
    }
}

/// Makes the client of another node's service, as in `client!(ReplicaClient, channel)`.
///
/// It takes messages of 512 MiB, which hold the summary of a million transactions, or 16 million
/// registered keys. A generated client's own `new` takes only 4 MiB.
#[macro_export]
macro_rules! client {
    ($client:ident, $channel:expr) => {
        $client::new($channel).max_decoding_message_size(512 << 20)
    };
}
