//! Throwaway identities and ports for tests.

use std::net::Ipv4Addr;

use tally_protocol::PublicKey;
use tokio::net::TcpListener;

use crate::{CertificateAuthority, Peer, Tls};

/// A certificate authority that lives in memory.
pub struct TestAuthority(CertificateAuthority);

impl TestAuthority {
    pub fn new() -> Self {
        Self(CertificateAuthority::generate().expect("a new authority"))
    }

    pub fn identity(&self, peer: Peer) -> Tls {
        self.0.issue(peer, &[], None).expect("a new identity")
    }

    /// An identity that ends with the revocation of `key`.
    pub fn identity_tied_to(&self, peer: Peer, key: PublicKey) -> Tls {
        self.0.issue(peer, &[], Some(key)).expect("a new identity")
    }

    pub fn certificate_pem(&self) -> &str {
        self.0.certificate_pem()
    }
}

impl Default for TestAuthority {
    fn default() -> Self {
        Self::new()
    }
}

/// A listener on a free loopback port, and its `host:port`.
pub fn loopback_listener() -> (TcpListener, String) {
    let listener = crate::bind((Ipv4Addr::LOCALHOST, 0).into()).expect("a free loopback port");
    let address = listener.local_addr().expect("a bound address").to_string();
    (listener, address)
}
