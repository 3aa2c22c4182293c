//! Wallets in memory that each stand for many customers. A shop sees the same notes as from phones.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use tally_client::Client;
use tally_node::ClientFile;
use tally_protocol::HeaderChecker;
use tally_timing::unix_time;
use tally_wallet::{Action, Event, Key, Keys, Order, Output, Payment, Wallet};
use tokio::{sync::mpsc, time::sleep};

use crate::seed;

const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

pub struct Payers(Vec<mpsc::UnboundedSender<(usize, Payment)>>);

impl Payers {
    /// They have the accounts from 2 on. `paid` is told the number of each payment that has its receipt.
    pub fn start(
        network: &ClientFile,
        count: u64,
        paid: impl Fn(usize) + Send + Sync + 'static,
    ) -> Result<Self> {
        let (client, paid) = (Client::to_network(network)?, Arc::new(paid));
        let start = |account| {
            let (orders, given) = mpsc::unbounded_channel();
            let (network, client, paid) = (network.clone(), client.clone(), paid.clone());
            let runtime = tokio::runtime::Handle::current();
            // Sealing a transaction's notes would hold up the runtime's timers.
            std::thread::spawn(move || {
                if let Err(why) = runtime.block_on(pay(account, network, client, given, &*paid)) {
                    eprintln!("a payer has stopped: {why:#}");
                }
            });
            orders
        };
        Ok(Self(Vec::from_iter((2..2 + count).map(start))))
    }

    pub fn pay(&self, number: usize, payment: Payment) {
        _ = self.0[number % self.0.len()].send((number, payment));
    }
}

async fn pay(
    account: u64,
    network: ClientFile,
    client: Client,
    mut given: mpsc::UnboundedReceiver<(usize, Payment)>,
    paid: &impl Fn(usize),
) -> Result<()> {
    let keyring = &network.keyring;
    let mut wallet = Wallet::funded(Keys::new(&seed(account), &keyring.network()), keyring);
    let (headers, mut calls) = (HeaderChecker::new(keyring.clone()), FuturesUnordered::new());
    loop {
        while let Some(output) = wallet.poll_output(unix_time(), &headers, &mut rand::rng()) {
            match output {
                Output::Send { call, request } => {
                    let client = client.clone();
                    calls.push(tokio::spawn(
                        async move { (call, client.call(request).await) },
                    ));
                }
                Output::Event(Event::Committed { key, .. }) => {
                    paid(usize::from_str_radix(key.as_str(), 16)?);
                }
                Output::Event(Event::Failed { key, failure }) => bail!("{key}: {failure}"),
                _ => {}
            }
        }
        let wait = (wallet.wake_at()).map_or(GIVE_UP_AFTER, |at| at.saturating_sub(unix_time()));
        let mut orders = Vec::new();
        tokio::select! {
            Some(Ok((call, reply))) = calls.next() => { wallet.handle_reply(unix_time(), &headers, call, reply); }
            count = given.recv_many(&mut orders, usize::MAX) => if count == 0 { return Ok(()) },
            () = sleep(wait) => {}
        }
        for (number, payment) in orders {
            let (key, action) = (Key::from(number as u64), Action::Pay(payment));
            wallet.order(
                keyring,
                Order {
                    key,
                    action,
                    give_up_at: unix_time() + GIVE_UP_AFTER,
                },
            )?;
        }
    }
}
