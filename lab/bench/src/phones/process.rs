//! `tally bench-phones`: holds phones' clients, and makes the calls that its parent orders.

use std::{collections::hash_map::Entry, io, os::fd::AsFd, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use foldhash::HashMap;
use futures::StreamExt;
use prost::Message;
use tally_api::{datagram::unix_time, pb};
use tally_client::{Client, Gateways, Learned, Sent, Traffic};
use tally_node::ClientFile;
use tokio::{
    net::unix::pipe,
    time::{Instant, sleep_until},
};

use super::{
    Connection, News, PhoneCommand,
    network::{Network, PhoneNetwork},
    news::Teller,
    read_from,
    visit::Visit,
};
use crate::workload::Ms;

const LATENESS_PROBE: Duration = Duration::from_millis(10);

/// Returns when the standard input ends.
pub async fn run(pace_ms: Ms) -> Result<()> {
    // Or among thousands of phones' timers it would take only a few orders in each round, and never catch up.
    let obey = async || tokio::task::coop::unconstrained(obey()).await;
    crate::setup::on_paced_thread("phones".to_owned(), pace_ms, obey)?.await?
}

async fn obey() -> Result<()> {
    let orders = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    let news = pipe::Sender::from_owned_fd(io::stdout().as_fd().try_clone_to_owned()?)?;
    let mut orders = read_from(orders);
    let Some(PhoneCommand::Join { network, links }) = orders.next().await else {
        bail!("only `tally bench` starts this command");
    };
    let file: ClientFile = serde_json::from_str(&network)?;
    let news = Arc::new(Teller::new(news, file.keyring.clone()));
    let gateways = Gateways::of(&file)?.with_patience_of_phones(links.patience());
    let network = Arc::new(Network::new(links.block_udp));
    tokio::spawn(report(news.clone(), gateways.clone(), network.clone()));
    let visit = Visit::make(&gateways).await?;
    // What each device's client has left in its storage.
    let mut stored = HashMap::<u64, Learned>::default();
    let mut open = HashMap::<Connection, (Client, Vec<(u64, Sent)>)>::default();
    while let Some(order) = orders.next().await {
        match order {
            PhoneCommand::Join { .. } => bail!("the network was named twice"),
            PhoneCommand::Close(connection) => {
                if let Some((client, calls)) = open.remove(&connection) {
                    calls.into_iter().for_each(|(_, call)| call.cancel());
                    stored.extend(client.take_learned().map(|it| (connection.device, it)));
                }
            }
            PhoneCommand::Woke(on) => open.get(&on).into_iter().for_each(|it| it.0.woke()),
            PhoneCommand::Cancel { on, id } => {
                if let Some((_, calls)) = open.get_mut(&on) {
                    calls
                        .extract_if(.., |it| it.0 == id)
                        .for_each(|(_, call)| call.cancel());
                }
            }
            PhoneCommand::Call { on, call, unix_ms } => {
                let waited = unix_time().saturating_sub(Duration::from_millis(unix_ms));
                if waited > LATENESS_PROBE {
                    news.tell(News::Late(waited.as_millis() as Ms));
                }
                let (client, calls) = match open.entry(on) {
                    Entry::Occupied(it) => it.into_mut(),
                    Entry::Vacant(place) => {
                        let sockets = Arc::new(PhoneNetwork {
                            network: network.clone(),
                            device: on.device,
                            one_way: Duration::from_millis(on.rtt_ms.into()) / 2,
                        });
                        let learned = stored.get(&on.device).cloned();
                        let learned = learned.unwrap_or_else(|| visit.by(&on));
                        let client = Client::phone_over(&gateways, learned, sockets);
                        client.expect_money(on.expects_money);
                        place.insert((client, Vec::new()))
                    }
                };
                let (pb::Call { id, body }, news) = (pb::Call::decode(call)?, news.clone());
                let call = client.send(body.expect("the generator gave it one"), move |body| {
                    let reply = pb::Reply {
                        id,
                        body: Some(body),
                        charter: 0,
                    };
                    news.tell(News::Reply(reply.encode_to_vec().into()));
                });
                calls.retain(|(_, call)| call.is_under_way());
                calls.push((id, call));
            }
        }
    }
    Ok(())
}

async fn report(news: Arc<Teller>, gateways: Gateways, network: Arc<Network>) {
    loop {
        let due = Instant::now() + LATENESS_PROBE;
        sleep_until(due).await;
        if due.elapsed() > LATENESS_PROBE {
            news.tell(News::Late(due.elapsed().as_millis() as Ms));
        }
        if let times @ 1.. = network.take_shortages() {
            news.tell(News::Shortages(times));
        }
        let Traffic { calls, handshakes } = gateways.take_traffic();
        if calls + handshakes > 0 {
            news.tell(News::Sent { calls, handshakes });
        }
    }
}
