//! A task for each connection of a gateway, a prover or another dispatcher.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tally_node::{Connection, Peer, Role, Tls};
use tally_pool_link::wire::{Address, FromDispatcher, FromGateway, FromProver};
use tally_timing::RESTART;
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, unbounded_channel};
use tokio::task::JoinSet;

use super::Shared;
use crate::dial::{Dialer, Discovery, Redial};
use crate::frames::{SILENCE, Side, exchange_patiently, exchange_quietly};

/// A silent prover loses its jobs soon, and its link only after this long. Provers that were paused
/// together then go on at once, with no handshakes. One that was cut off dials again by itself.
const PROVER_PATIENCE: Duration = RESTART.saturating_mul(12);
/// The longest host name, a port and a zone.
const MAX_ADDRESS_BYTES: usize = 300;

/// Dropping this closes every link.
pub(super) async fn serve(
    shared: &Shared,
    mut connections: Receiver<Connection>,
    others: Discovery,
) {
    let (mut links, others) = (JoinSet::new(), Arc::new(others));
    while let Some(connection) = connections.recv().await {
        while links.try_join_next().is_some() {}
        if let Some(peer) = connection.caller().peer {
            links.spawn(serve_link(shared.clone(), others.clone(), peer, connection));
        }
    }
}

async fn serve_link(shared: Shared, others: Arc<Discovery>, peer: Peer, connection: Connection) {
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
            let handle = |messages: &mut Vec<FromGateway>| {
                shared.with(|machine, now| {
                    messages
                        .drain(..)
                        .for_each(|it| machine.handle_gateway_message(now, link, it));
                });
                Ok(())
            };
            let is_idle = || !shared.0.lock().machine.has_jobs_of(link);
            exchange_quietly(connection, &mut outbox, handle, Side::Callee, is_idle).await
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
            let (_open, mut nothing) = unbounded_channel::<()>();
            let handle = |messages: &mut Vec<FromDispatcher>| {
                for said in messages.drain(..) {
                    let is_own = said.dispatcher == peer.index;
                    ensure!(
                        is_own && said.address.len() + said.zone.len() <= MAX_ADDRESS_BYTES,
                        "it gave a bad address"
                    );
                    let address = Address {
                        dispatcher: said.dispatcher,
                        address: said.address,
                        zone: said.zone,
                    };
                    others.hear_of(address.clone());
                    shared.with(|machine, _| {
                        machine.handle_announcement(address);
                        (said.status).inspect(|it| machine.handle_news(link, peer.index, *it));
                    });
                }
                Ok(())
            };
            exchange_quietly(connection, &mut nothing, handle, Side::Callee, || true).await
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

/// Keeps the other dispatchers told of this one's address and figures, if `listed` has its address.
pub(super) async fn tell_others(
    shared: &Shared,
    tls: &Tls,
    listed: &[Address],
    mut others: UnboundedReceiver<Address>,
) -> Result<()> {
    let (dialer, index) = (Dialer::new(tls)?, tls.peer().index);
    let Some(own) = listed.iter().find(|it| it.dispatcher == index) else {
        return std::future::pending().await;
    };
    let tell = async |other: Address| {
        let mut redial = Redial::default();
        loop {
            if let Ok(stream) = dialer.dial(other.dispatcher, &other.address).await {
                let (sender, mut outbox) = unbounded_channel();
                let mut news = shared.0.lock().news.subscribe();
                let pass_on = async {
                    loop {
                        _ = sender.send(FromDispatcher {
                            dispatcher: index,
                            address: own.address.clone(),
                            zone: own.zone.clone(),
                            status: Some(news.borrow_and_update().1),
                        });
                        _ = news.changed().await;
                    }
                };
                // News that does not get through ends the link, so that it is not told late.
                let is_idle = || shared.0.lock().news.borrow().0.elapsed() > 2 * SILENCE;
                let ignore = |_: &mut Vec<()>| Ok(());
                tokio::select! {
                    _ = exchange_quietly(stream, &mut outbox, ignore, Side::Caller, is_idle) => {}
                    () = pass_on => {}
                }
            }
            redial.pause().await;
        }
    };
    let mut links = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(other) = others.recv() => links.extend((other.dispatcher != index).then(|| tell(other))),
            Some(never) = links.next() => never,
            else => return Ok(()),
        }
    }
}
