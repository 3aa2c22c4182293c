//! A task for each connection of a gateway, a prover or another dispatcher.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tally_node::{Connection, Peer, Role, Tls};
use tally_pool_link::wire::{Address, FromProver};
use tally_timing::RESTART;
use tokio::sync::mpsc::{Receiver, unbounded_channel};
use tokio::task::JoinSet;

use super::Shared;
use crate::dial::{Dialer, Redial};
use crate::frames::{exchange, exchange_patiently};

/// A silent prover loses its jobs soon, and its link only after this long. Provers that were paused
/// together then go on at once, with no handshakes. One that was cut off dials again by itself.
const PROVER_PATIENCE: Duration = RESTART.saturating_mul(12);
/// The longest host name, a port and a zone.
const MAX_ADDRESS_BYTES: usize = 300;

/// Dropping this closes every link.
pub(super) async fn serve(shared: &Shared, mut connections: Receiver<Connection>) {
    let mut links = JoinSet::new();
    while let Some(connection) = connections.recv().await {
        while links.try_join_next().is_some() {}
        if let Some(peer) = connection.caller().peer {
            links.spawn(serve_link(shared.clone(), peer, connection));
        }
    }
}

async fn serve_link(shared: Shared, peer: Peer, connection: Connection) {
    let link = {
        let mut state = shared.0.lock();
        state.last_link += 1;
        state.last_link
    };
    let ended = match peer.role {
        Role::Gateway => {
            let (sender, mut outbox) = unbounded_channel();
            shared.0.lock().gateways.insert(link, sender);
            shared.with(|machine, _| machine.handle_gateway_joined(link));
            exchange(connection, &mut outbox, |messages| {
                shared.with(|machine, now| {
                    messages
                        .drain(..)
                        .for_each(|it| machine.handle_gateway_message(now, link, it));
                });
                Ok(())
            })
            .await
        }
        Role::Prover => {
            let (sender, mut outbox) = unbounded_channel();
            shared.add_prover(link, sender);
            let handle = |messages: &mut Vec<FromProver>| {
                shared.with(|machine, now| {
                    messages
                        .drain(..)
                        .for_each(|it| machine.handle_prover_message(now, link, it));
                });
                Ok(())
            };
            let is_present = |is_present| {
                shared.with(|machine, now| machine.handle_presence(now, link, is_present))
            };
            exchange_patiently(connection, &mut outbox, handle, PROVER_PATIENCE, is_present).await
        }
        _ => {
            let (_open, mut nothing) = unbounded_channel::<Address>();
            exchange(connection, &mut nothing, |messages: &mut Vec<Address>| {
                for address in messages.drain(..) {
                    let is_own = address.dispatcher == peer.index;
                    ensure!(
                        is_own && address.address.len() + address.zone.len() <= MAX_ADDRESS_BYTES,
                        "it gave a bad address"
                    );
                    shared.with(|machine, _| machine.handle_announcement(address));
                }
                Ok(())
            })
            .await
        }
    };
    if let Err(error) = ended {
        tracing::debug!(%peer, error = format!("{error:#}"), "a link ended");
    }
    shared.with(|machine, now| machine.handle_closed(now, link));
    let mut state = shared.0.lock();
    state.gateways.remove(&link);
    state.provers.remove(&link);
}

/// Keeps the other dispatchers told of this one's address, as they keep nothing over a restart.
pub(super) async fn announce(tls: &Tls, dispatchers: &[Address]) -> Result<()> {
    let (dialer, index) = (Dialer::new(tls)?, tls.peer().index);
    if let Some(own) = dispatchers.iter().find(|it| it.dispatcher == index) {
        let tell = async |other: &Address| {
            let mut redial = Redial::default();
            loop {
                if let Ok(stream) = dialer.dial(other.dispatcher, &other.address).await {
                    let (sender, mut outbox) = unbounded_channel();
                    _ = sender.send(own.clone());
                    _ = exchange(stream, &mut outbox, |_: &mut Vec<Address>| Ok(())).await;
                }
                redial.pause().await;
            }
        };
        let others = dispatchers.iter().filter(|it| it.dispatcher != index);
        join_all(others.map(tell).collect::<Vec<_>>()).await;
    }
    std::future::pending().await
}
