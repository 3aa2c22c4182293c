//! The connections that one shard's wallets share.
//!
//! A gateway limits each connection's calls. Real phones have a connection each and never meet
//! that limit, so the retries of a shard's many phones must not meet it either.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tally_api::{Call, MAX_CALLS_PER_SECOND};
use tally_client::Client;
use tally_node::ClientFile;
use tally_protocol::SignedHeader;

use crate::workload::Ms;

/// Half of what a gateway allows a connection.
const CALLS_PER_SECOND_PER_CLIENT: usize = MAX_CALLS_PER_SECOND as usize / 2;
/// Together they carry more calls than one thread can make.
const CLIENTS: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Trunk {
    /// Each has its own connection to every gateway.
    clients: Vec<Client>,
    meter: Meter,
}

impl Trunk {
    pub async fn connect(network: &ClientFile) -> Result<Self> {
        let open = |_| Client::to_gateways(&network.authority_pem, &network.gateways);
        let clients = (0..CLIENTS).map(open).collect::<Result<Vec<_>>>()?;
        let links = clients.iter().flat_map(Client::links);
        let all_up = join_all(links.map(|link| link.wait_until_up()));
        _ = tokio::time::timeout(CONNECT_TIMEOUT, all_up).await;
        let tip = clients[0].ask::<SignedHeader>(Call::TIP.at_least(0)).await;
        tip.context("no gateway answers")?;
        let meter = Meter::default();
        Ok(Self { clients, meter })
    }

    pub fn gateways(&self) -> usize {
        self.clients[0].links().len()
    }

    /// The client for one more call.
    pub fn next_client(&mut self, now: Ms) -> &Client {
        &self.clients[self.meter.count_call(now)]
    }
}

/// Fills one client before it uses the next, so that calls travel in as few frames as can be.
#[derive(Default)]
struct Meter {
    second: Ms,
    calls: usize,
}

impl Meter {
    /// Returns which client takes the call.
    fn count_call(&mut self, now: Ms) -> usize {
        if now / 1000 != self.second {
            (self.second, self.calls) = (now / 1000, 0);
        }
        let client = self.calls / CALLS_PER_SECOND_PER_CLIENT % CLIENTS;
        self.calls += 1;
        client
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_of_calls_is_spread_and_a_calm_second_uses_one_client() {
        let mut meter = Meter::default();
        let mut spread = |second: Ms, calls: Ms| {
            let mut taken = [0; CLIENTS];
            for call in 0..calls {
                taken[meter.count_call(second * 1000 + call * 1000 / calls)] += 1;
            }
            taken
        };
        let storm = spread(7, 300_000);
        assert_eq!(storm.iter().max(), Some(&CALLS_PER_SECOND_PER_CLIENT));
        assert_eq!(spread(8, 10_000)[0], 10_000);
    }
}
