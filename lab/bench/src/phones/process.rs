//! `tally bench-phones`: holds phones' clients, and makes the calls that its parent orders.

use std::{collections::hash_map::Entry, io, os::fd::AsFd, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use foldhash::HashMap;
use futures::StreamExt;
use prost::Message;
use tally_api::{ReplyBody, Request, pb};
use tally_client::{Client, Gateways, Learned, Traffic};
use tally_node::ClientFile;
use tokio::{
    net::unix::pipe,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    Connection, News, PhoneCommand, network::PhoneNetwork, news::Teller, read_from, visit::Visit,
};
use crate::workload::Ms;

const LATENESS_PROBE: Duration = Duration::from_millis(10);

/// Returns when the standard input ends.
pub async fn run() -> Result<()> {
    let orders = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    let news = pipe::Sender::from_owned_fd(io::stdout().as_fd().try_clone_to_owned()?)?;
    // As a task, it shares a thread with the clients and wakes no other.
    tokio::spawn(obey(orders, news)).await?
}

async fn obey(orders: pipe::Receiver, news: pipe::Sender) -> Result<()> {
    let mut orders = read_from(orders);
    let Some(PhoneCommand::Join { network, block_udp }) = orders.next().await else {
        bail!("only `tally bench` starts this command");
    };
    let file: ClientFile = serde_json::from_str(&network)?;
    let news = Arc::new(Teller::new(news, file.keyring.clone()));
    let gateways = Gateways::of(&file)?;
    tokio::spawn(report(news.clone(), gateways.clone()));
    let visit = Visit::make(&gateways).await?;
    // What each device's client has left in its storage.
    let mut stored = HashMap::<u64, Learned>::default();
    let mut open = HashMap::<Connection, (Client, JoinSet<()>)>::default();
    while let Some(order) = orders.next().await {
        match order {
            PhoneCommand::Join { .. } => bail!("the network was named twice"),
            PhoneCommand::Close(connection) => {
                let learned = open
                    .remove(&connection)
                    .and_then(|(client, _)| client.take_learned());
                stored.extend(learned.map(|learned| (connection.device, learned)));
            }
            PhoneCommand::Call { on, call } => {
                let (client, calls) = match open.entry(on) {
                    Entry::Occupied(it) => it.into_mut(),
                    Entry::Vacant(place) => {
                        let sockets = Arc::new(PhoneNetwork {
                            one_way: Duration::from_millis(on.rtt_ms.into()) / 2,
                            blocks_udp: block_udp,
                        });
                        let learned = stored.get(&on.device).cloned();
                        let learned = learned.unwrap_or_else(|| visit.by(&on));
                        let client = Client::phone_over(&gateways, learned, sockets);
                        client.expect_money(on.expects_money);
                        place.insert((client, JoinSet::new()))
                    }
                };
                while calls.try_join_next().is_some() {}
                let pb::Call { id, body } = pb::Call::decode(call)?;
                let request = Request::try_from(body.expect("the generator gave it one"))?;
                let (client, news) = (client.clone(), news.clone());
                calls.spawn(async move {
                    let body = Some(match client.call(request).await {
                        Ok(response) => response.into(),
                        Err(refusal) => ReplyBody::Refusal(refusal),
                    });
                    news.tell(News::Reply(
                        pb::Reply {
                            id,
                            body,
                            charter: 0,
                        }
                        .encode_to_vec()
                        .into(),
                    ));
                });
            }
        }
    }
    Ok(())
}

async fn report(news: Arc<Teller>, gateways: Gateways) {
    loop {
        let due = Instant::now() + LATENESS_PROBE;
        sleep_until(due).await;
        if due.elapsed() > LATENESS_PROBE {
            news.tell(News::Late(due.elapsed().as_millis() as Ms));
        }
        let Traffic { calls, handshakes } = gateways.take_traffic();
        if calls + handshakes > 0 {
            news.tell(News::Sent { calls, handshakes });
        }
    }
}
