//! `tally bench-phones`: holds phones' clients, and makes the calls that its parent orders.

use std::{io, os::fd::AsFd, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::StreamExt;
use prost::Message;
use tally_api::pb;
use tally_client::{Gateways, Traffic};
use tally_node::ClientFile;
use tokio::{
    net::unix::pipe,
    time::{Instant, sleep_until},
};

use super::{Clients, News, PhoneCommand, Ports, news::Teller, read_from};
use crate::workload::Ms;

const LATENESS_PROBE: Duration = Duration::from_millis(10);

/// Returns when the standard input ends.
pub async fn run(pace_ms: Ms) -> Result<()> {
    crate::setup::on_paced_thread("phones".to_owned(), pace_ms, obey)?.await?
}

async fn obey() -> Result<()> {
    let orders = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    let news = pipe::Sender::from_owned_fd(io::stdout().as_fd().try_clone_to_owned()?)?;
    let mut orders = read_from(orders);
    let Some(PhoneCommand::Join { network, block_udp }) = orders.next().await else {
        bail!("only `tally bench` starts this command");
    };
    let file: ClientFile = serde_json::from_str(&network)?;
    let news = Arc::new(Teller::new(news, file.keyring.clone()));
    let gateways = Gateways::of(&file)?;
    tokio::spawn(report(news.clone(), gateways.clone()));
    let ports = if block_udp {
        Ports::Blocked
    } else {
        Ports::Own
    };
    let mut clients = Clients::start(&gateways, ports).await?;
    while let Some(order) = orders.next().await {
        match order {
            PhoneCommand::Join { .. } => bail!("the network was named twice"),
            PhoneCommand::Close(on) => clients.close(on),
            PhoneCommand::Woke(on) => clients.woke(on),
            PhoneCommand::Cancel { on, id } => clients.cancel(on, id),
            PhoneCommand::Call { on, call } => {
                let (pb::Call { id, body }, news) = (pb::Call::decode(call)?, news.clone());
                clients.call(
                    on,
                    id,
                    body.expect("the generator gave it one"),
                    move |body| {
                        let reply = pb::Reply {
                            id,
                            body: Some(body),
                            charter: 0,
                        };
                        news.tell(News::Reply(reply.encode_to_vec().into()));
                    },
                );
            }
        }
        if let times @ 1.. = clients.take_shortages() {
            news.tell(News::Shortages(times));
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
