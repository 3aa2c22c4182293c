//! What a door does with its calls: it asks the gate, hashes their intents, and hands them to the table.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tally_api::{
    Cause, Refusal, Request,
    datagram::Condition,
    pb,
    serve::{Chore, Class, ConnectionId, Handler, Incoming, Responder, Socket},
};
use tally_gateway_machine::{Caller, Client, Decoded, Figures, Gate};
use tally_protocol::Keyring;
use tally_timing::RETRY_PAUSE;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::metrics::Metrics;

/// The gate keeps far fewer on their way to the table, unless that has stopped.
const UNSEEN_CALLS: usize = 128 << 10;

/// Calls that came together.
pub(crate) struct Calls {
    pub calls: Vec<(Client, Decoded, Wallet)>,
    pub came: Instant,
    _room: OwnedSemaphorePermit,
}

pub(crate) struct Wallet(pub Responder);

impl Caller for Wallet {
    fn is_gone(&self) -> bool {
        self.0.is_gone()
    }
}

pub(crate) struct Door {
    keyring: Keyring,
    gate: Arc<Gate>,
    table: mpsc::UnboundedSender<Calls>,
    room: Arc<Semaphore>,
    metrics: Arc<Metrics>,
    figures: watch::Receiver<Figures>,
    directory: Vec<pb::Gateway>,
}

impl Door {
    pub fn new(
        keyring: Keyring,
        directory: Vec<pb::Gateway>,
        gate: Arc<Gate>,
        figures: watch::Receiver<Figures>,
        metrics: Arc<Metrics>,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Calls>) {
        let (table, calls) = mpsc::unbounded_channel();
        let door = Self {
            keyring,
            figures,
            directory,
            gate,
            table,
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
            metrics,
        };
        (Arc::new(door), calls)
    }

    fn refuse(&self, responder: Responder, refusal: Refusal) {
        self.metrics.count(&refusal);
        responder.refuse(refusal);
    }
}

impl Handler for Door {
    /// So a session's flood meets the gate, and does not wait in its socket.
    const CALLS_PER_TURN: u32 = 1024;

    fn refusal_for(&self, from: ConnectionId, request: &Request, class: Class) -> Option<Refusal> {
        (self.gate).refusal_for_class(Instant::now(), from.into(), &request.call, class)
    }

    fn pause_for(&self, class: Class, is_full: bool) -> Option<Duration> {
        self.gate.pause_for(Instant::now(), class, is_full)
    }

    fn delay_for(&self, chore: Chore) -> Duration {
        self.gate.delay_for(Instant::now(), chore)
    }

    fn waited(&self, socket: Socket, wait: Duration) {
        self.gate.waited(socket.into(), wait);
    }

    fn handle(self: &Arc<Self>, incoming: Vec<Incoming>) {
        let Ok(room) = (self.room.clone()).try_acquire_many_owned(incoming.len() as u32) else {
            let why = "calls are coming faster than this gateway can take them";
            let refusal = Refusal::new(Cause::Overloaded, why).with_retry_after(RETRY_PAUSE);
            return (incoming.into_iter())
                .for_each(|it| self.refuse(it.responder, refusal.clone()));
        };
        let mut calls = Vec::with_capacity(incoming.len());
        for Incoming { request, responder } in incoming {
            match Decoded::new(&self.keyring.network(), request, responder.version()) {
                Ok(call) => calls.push((responder.connection().into(), call, Wallet(responder))),
                Err(refusal) => self.refuse(responder, refusal),
            }
        }
        _ = self.table.send(Calls {
            calls,
            came: Instant::now(),
            _room: room,
        });
    }

    fn condition(&self) -> Condition {
        let figures = self.figures.borrow();
        Condition {
            is_turning_away: figures.unfit.is_some(),
            shared_delay: figures.shared_delay,
        }
    }

    fn gateways(&self) -> Vec<pb::Gateway> {
        self.directory.clone()
    }

    fn charter(&self) -> u32 {
        self.keyring.charter_serial()
    }

    fn refused(&self, refusal: &Refusal) {
        self.metrics.count(refusal);
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, time::Duration};

    use tally_api::{
        Call, CallBody, ReplyBody,
        datagram::{self, Kind, Packet, unix_time},
        serve::DatagramServer,
    };
    use tally_node::Peer;
    use tally_protocol::{hpke::SealingSecret, testing::TestNetwork};

    use super::*;
    use crate::traces::Traces;

    struct Porch {
        door: Arc<Door>,
        table: mpsc::UnboundedReceiver<Calls>,
        server: DatagramServer<Door, ()>,
        calls: u64,
    }

    fn secret() -> SealingSecret {
        SealingSecret::new(&[1; 32])
    }

    impl Porch {
        fn new() -> Self {
            let metrics = Arc::new(Metrics::new(Traces::new(Peer::gateway(0)).unwrap()));
            let (keyring, figures) = (
                TestNetwork::default().keyring(),
                watch::channel(Figures::default()),
            );
            let (door, table) = Door::new(keyring, Vec::new(), Arc::default(), figures.1, metrics);
            let server = DatagramServer::new(door.clone(), secret(), Duration::ZERO);
            Self {
                door,
                table,
                server,
                calls: 0,
            }
        }

        /// Returns the door's own reply.
        async fn ask(&mut self, call: Call) -> Option<ReplyBody> {
            self.calls += 1;
            let (server, id, body) = (
                &mut self.server,
                self.calls,
                CallBody::from(call.at_least(0)),
            );
            let (sealed, reply_key) =
                datagram::seal_request(&secret().public(), body.into(), 1).unwrap();
            (datagram::split(Kind::Request, id, 0, &sealed))
                .for_each(|packet| server.handle_packet(unix_time(), (), &packet));
            server.end_turn(unix_time());
            let packets = poll_fn(|context| server.poll_packets(unix_time(), context)).await;
            let packets = packets.iter().filter_map(|it| Packet::decode(&it.1));
            let reply = packets
                .filter(|it| it.call == id)
                .find(|it| it.kind == Kind::Reply);
            reply.map(|it| reply_key.open(it.part, drop).unwrap().0)
        }
    }

    #[tokio::test]
    async fn a_call_that_finds_the_queue_full_is_refused_and_the_table_makes_room_by_taking() {
        let mut it = Porch::new();
        let _others = (it.door.room.clone()).try_acquire_many_owned(UNSEEN_CALLS as u32 - 1);
        assert_eq!(it.ask(Call::TIP).await, None);
        let Some(ReplyBody::Refusal(refusal)) = it.ask(Call::TIP).await else {
            panic!("the second call was not refused");
        };
        assert_eq!(refusal.cause(), Cause::Overloaded);
        assert_eq!(u128::from(refusal.retry_after_ms), RETRY_PAUSE.as_millis());
        assert_eq!(it.table.try_recv().unwrap().calls.len(), 1);
        assert!(it.table.is_empty());
        assert_eq!(it.ask(Call::TIP).await, None);
        assert_eq!(it.table.try_recv().unwrap().calls.len(), 1);
    }
}
