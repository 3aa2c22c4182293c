//! Finding the dispatchers, and connecting to them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use smart_default::SmartDefault;
use tally_client::{
    Trust, names,
    sockets::{self, PacketSize},
    wire::{Socket, Wire},
};
use tally_node::{NodeConfig, Peer, Tls};
use tally_pool_link::wire::{Address, MAX_DISPATCHERS};
use tally_timing::{HICCUP, RETRY_PAUSE, backoff};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::frames::SILENCE;

/// A node's zone, and the dispatchers that it knows at its start.
#[derive(Clone)]
pub struct Directory {
    pub zone: String,
    pub dispatchers: Vec<Address>,
}

impl Directory {
    pub fn from_config(config: &NodeConfig) -> Self {
        let mut directory = Self::without_zones(&config.dispatchers);
        directory.zone.clone_from(&config.zone);
        for it in &mut directory.dispatchers {
            it.zone = config.zone_of(&it.address).to_owned();
        }
        directory
    }

    pub fn without_zones(addresses: &[String]) -> Self {
        let entry = |(dispatcher, address): (u32, &String)| Address {
            dispatcher,
            address: address.clone(),
            zone: String::new(),
        };
        // A revoked dispatcher leaves a gap.
        let listed = (0..).zip(addresses).filter(|it| !it.1.is_empty());
        Self {
            zone: String::new(),
            dispatchers: listed.map(entry).collect(),
        }
    }

    pub fn is_near(&self, dispatcher: &Address) -> bool {
        !self.zone.is_empty() && self.zone == dispatcher.zone
    }

    pub fn check(&self) -> Result<()> {
        ensure!(
            !self.dispatchers.is_empty(),
            "node.toml lists no dispatchers"
        );
        Ok(())
    }
}

pub struct Discovery {
    known: Mutex<[bool; MAX_DISPATCHERS as usize]>,
    found: UnboundedSender<Address>,
}

impl Discovery {
    /// The receiver gets each dispatcher once: those that are `listed`, then those that are heard of.
    pub fn of(listed: &[Address]) -> (Self, UnboundedReceiver<Address>) {
        let (found, addresses) = unbounded_channel();
        let known = Mutex::new([false; MAX_DISPATCHERS as usize]);
        let discovery = Self { known, found };
        listed.iter().for_each(|it| discovery.hear_of(it.clone()));
        (discovery, addresses)
    }

    pub fn hear_of(&self, address: Address) {
        if let Some(known @ false) = self.known.lock().get_mut(address.dispatcher as usize) {
            *known = true;
            _ = self.found.send(address);
        }
    }
}

/// Opens links to dispatchers as one node.
#[derive(Clone)]
pub struct Dialer(TlsConnector, Trust);

impl Dialer {
    pub fn new(tls: &Tls) -> Result<Self> {
        Ok(Self(
            Arc::new(tls.client_config()?).into(),
            tls.trust().clone(),
        ))
    }

    /// The link ends once a charter retires the dispatcher's certificate.
    pub async fn dial(&self, dispatcher: u32, address: &str) -> Result<Wire> {
        let name = Peer::dispatcher(dispatcher).server_name().try_into()?;
        names::resolve(address).await?;
        let dialing = async {
            let socket = sockets::connect(address, PacketSize::Largest).await?;
            self.0.connect(name, Socket::new(Box::new(socket))).await
        };
        // Its frames have their own beat, and need no filler.
        Ok(Wire::new(timeout(SILENCE, dialing).await??, &[]).while_trusted_by(&self.1))
    }
}

/// The pauses between one link's attempts to connect.
#[derive(SmartDefault)]
pub struct Redial {
    failures: u32,
    #[default(Instant::now())]
    since: Instant,
}

impl Redial {
    /// Attempts in a row that have ended soon after they began.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub async fn pause(&mut self) {
        self.failures = match self.since.elapsed() > 2 * SILENCE {
            true => 1,
            false => self.failures.saturating_add(1),
        };
        sleep(backoff(
            HICCUP / 2,
            RETRY_PAUSE / 2,
            self.failures,
            rand::random(),
        ))
        .await;
        self.since = Instant::now();
    }
}
