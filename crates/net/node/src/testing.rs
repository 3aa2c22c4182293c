//! Throwaway identities and ports for tests.

mod proxy;
pub mod relay;

use std::net::Ipv4Addr;

use tally_protocol::PublicKey;
use tokio::net::TcpListener;

pub use self::proxy::{Conditions, Proxy, Traffic};
use crate::{CertificateAuthority, Peer, Terms, Tls};

/// A certificate authority that lives in memory.
pub struct TestAuthority(CertificateAuthority);

impl TestAuthority {
    pub fn new() -> Self {
        Self(CertificateAuthority::generate().expect("a new authority"))
    }

    pub fn identity(&self, peer: Peer) -> Tls {
        self.0
            .issue(peer, &Terms::default())
            .expect("a new identity")
    }

    /// An identity that ends with the revocation of `key`.
    pub fn identity_tied_to(&self, peer: Peer, key: PublicKey) -> Tls {
        let terms = Terms {
            signing_key: Some(key),
            ..Terms::default()
        };
        self.0.issue(peer, &terms).expect("a new identity")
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

/// A listener on a loopback port that is free for UDP too, and its `host:port`.
pub fn loopback_listener() -> (TcpListener, String) {
    loop {
        let listener = crate::bind((Ipv4Addr::LOCALHOST, 0).into()).expect("a free loopback port");
        let address = listener.local_addr().expect("a bound address");
        if std::net::UdpSocket::bind(address).is_ok() {
            return (listener, address.to_string());
        }
    }
}
