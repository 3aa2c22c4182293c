//! The clients of phones whose apps are open, and what closed ones have left in their storage.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use anyhow::Result;
use foldhash::HashMap;
use tally_api::{CallBody, ReplyBody};
use tally_client::{Client, Gateways, Learned, Sent};

use super::{
    Connection,
    network::{Network, PhoneNetwork, Ports},
    visit::Visit,
};

pub(crate) struct Clients {
    gateways: Gateways,
    network: Arc<Network>,
    visit: Visit,
    stored: HashMap<u64, Learned>,
    /// Each with its calls, by their ids.
    open: HashMap<Connection, (Client, Vec<(u64, Sent)>)>,
}

impl Clients {
    pub async fn start(gateways: &Gateways, ports: Ports) -> Result<Self> {
        Ok(Self {
            visit: Visit::make(gateways).await?,
            gateways: gateways.clone(),
            network: Network::new(ports).into(),
            stored: HashMap::default(),
            open: HashMap::default(),
        })
    }

    /// Makes the client if there is none.
    pub fn call(
        &mut self,
        on: Connection,
        id: u64,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) {
        let (client, calls) = match self.open.entry(on) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(place) => {
                let sockets = Arc::new(PhoneNetwork {
                    network: self.network.clone(),
                    device: on.device,
                    one_way: Duration::from_millis(on.rtt_ms.into()) / 2,
                });
                let learned = self.stored.get(&on.device).cloned();
                let learned = learned.unwrap_or_else(|| self.visit.by(&on));
                let client = Client::phone_over(&self.gateways, learned, sockets);
                client.expect_money(on.expects_money);
                place.insert((client, Vec::new()))
            }
        };
        let call = client.send(body, done);
        calls.retain(|(_, call)| call.is_under_way());
        calls.push((id, call));
    }

    pub fn cancel(&mut self, on: Connection, id: u64) {
        if let Some((_, calls)) = self.open.get_mut(&on) {
            let withdrawn = calls.extract_if(.., |it| it.0 == id);
            withdrawn.for_each(|(_, call)| call.cancel());
        }
    }

    pub fn woke(&self, on: Connection) {
        self.open.get(&on).into_iter().for_each(|it| it.0.woke());
    }

    /// Drops the client and its calls.
    pub fn close(&mut self, on: Connection) {
        if let Some((client, calls)) = self.open.remove(&on) {
            calls.into_iter().for_each(|(_, call)| call.cancel());
            (self.stored).extend(client.take_learned().map(|it| (on.device, it)));
        }
    }

    /// How often since this was last asked the machine had no socket for a phone.
    pub fn take_shortages(&self) -> u32 {
        self.network.take_shortages()
    }
}
