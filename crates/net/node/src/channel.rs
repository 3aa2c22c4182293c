//! Outgoing gRPC links. They connect on first use, reconnect by themselves, and check the server's
//! role rather than its address, so a proxy or a moved host needs no new certificate.

use std::time::Duration;

use anyhow::Result;
use tally_client::{
    Client, Patience,
    channel::{KeepAlive, endpoint},
};
use tonic::transport::{Channel, ClientTlsConfig, Endpoint, Identity};

use crate::{Peer, Role, Tls};

/// A silent server is dropped within 1.5 s, inside the 2 s that a pause may stall payments.
const BETWEEN_SERVERS: KeepAlive = KeepAlive {
    handshake: Duration::from_secs(1),
    ping_after: Duration::from_millis(500),
    ping_timeout: Duration::from_secs(1),
};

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

    /// What [`channel`](Self::channel) connects with, for a caller that needs other time-outs.
    pub fn endpoint(&self, server: Peer, address: &str) -> Result<Endpoint> {
        let tls = ClientTlsConfig::new()
            .domain_name(server.server_name())
            .identity(Identity::from_pem(self.certificate_pem(), self.key_pem()));
        let endpoint = endpoint(address, self.authority_pem(), tls, &BETWEEN_SERVERS)?;
        Ok(endpoint.keep_alive_while_idle(true))
    }

    /// A client that sends each call to a replica that is up.
    pub fn replica_client(&self, addresses: &[String]) -> Result<Client> {
        Client::new(self.channels(Role::Replica, addresses)?, Patience::SERVER)
    }
}
