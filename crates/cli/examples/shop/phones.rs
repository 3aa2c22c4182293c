//! The customers: real wallets that live in memory, and share their connections.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use tally_client::Client;
use tally_cluster::Funded;
use tally_node::ClientFile;
use tally_protocol::{Hash, HeaderChecker};
use tally_timing::unix_time;
use tally_wallet::{Action, Event, Keys, Order, Output, PaymentRequest, Seed, Wallet};
use tokio::{sync::Mutex, time::sleep};

const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

pub struct Phones {
    wallets: Vec<Mutex<Wallet>>,
    headers: HeaderChecker,
    client: Client,
}

fn seed(phone: u64) -> Seed {
    let mut bytes = [7; 32];
    bytes[..8].copy_from_slice(&phone.to_le_bytes());
    Seed::from_bytes(bytes)
}

pub fn funding(count: u32) -> Funded {
    Funded::new(count.into(), 1_000_000, |phone| seed(phone).first_owner())
}

impl Phones {
    pub fn new(network: &Path, count: u32) -> Result<Self> {
        let network = ClientFile::read(&network.join("client.json"))?;
        let keyring = &network.keyring;
        let wallet = |phone| Wallet::funded(Keys::new(&seed(phone), &keyring.network()), keyring);
        Ok(Self {
            wallets: (0..count.into()).map(|it| wallet(it).into()).collect(),
            headers: HeaderChecker::new(keyring.clone()),
            client: Client::to_network(&network)?,
        })
    }

    /// Gives the payment's id, once the phone has its receipt.
    pub async fn pay(&self, sale: usize, link: &str) -> Result<Hash> {
        let request: PaymentRequest = link.parse()?;
        let mut wallet = self.wallets[sale % self.wallets.len()].lock().await;
        let order = Order {
            key: request.key().context("the request has no id")?,
            action: Action::Pay(request.payment(None)?),
            give_up_at: unix_time() + GIVE_UP_AFTER,
        };
        wallet.order(self.headers.keyring(), order)?;
        let mut calls = FuturesUnordered::new();
        let poll =
            |wallet: &mut Wallet| wallet.poll_output(unix_time(), &self.headers, &mut rand::rng());
        loop {
            while let Some(output) = poll(&mut wallet) {
                match output {
                    Output::Send { call, request } => {
                        calls.push(async move { (call, self.client.call(request).await) })
                    }
                    Output::Event(Event::Committed {
                        note: Some(note), ..
                    }) => return Ok(note),
                    Output::Event(Event::Failed { failure, .. }) => bail!("sale {sale}: {failure}"),
                    _ => {}
                }
            }
            let wait = wallet
                .wake_at()
                .map_or(GIVE_UP_AFTER, |at| at.saturating_sub(unix_time()));
            tokio::select! {
                Some((call, reply)) = calls.next() => {
                    wallet.handle_reply(unix_time(), &self.headers, call, reply);
                }
                () = sleep(wait) => {}
            }
        }
    }
}
