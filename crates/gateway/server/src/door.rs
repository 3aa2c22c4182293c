//! What a door does with its calls: it hashes their intents, and hands them to the table in batches.

use std::sync::Arc;

use tally_api::{
    Cause, Refusal, Request,
    datagram::Condition,
    pb,
    serve::{ConnectionId, Handler, Incoming, Responder},
};
use tally_gateway_machine::{Caller, Client, Decoded, Figures, Gate, limits::SHED_PAUSE};
use tally_protocol::Keyring;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::metrics::Metrics;

/// Calls on their way to the lanes. They pile up only if the table cannot even refuse them in time.
const UNSEEN_CALLS: usize = 128 << 10;

pub(crate) struct Wallet(pub Responder);

impl Caller for Wallet {
    fn is_gone(&self) -> bool {
        self.0.is_gone()
    }
}

pub(crate) struct Calls {
    pub calls: Vec<(Client, Decoded, Wallet)>,
    _room: OwnedSemaphorePermit,
}

pub(crate) struct Door {
    keyring: Keyring,
    gate: Arc<Gate>,
    room: Arc<Semaphore>,
    machine: mpsc::UnboundedSender<Calls>,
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
        let (machine, calls) = mpsc::unbounded_channel();
        let door = Self {
            keyring,
            figures,
            directory,
            gate,
            room: Arc::new(Semaphore::new(UNSEEN_CALLS)),
            machine,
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
    /// Far more than the table is given in a turn, so that a flood waits in the lanes, where it can be
    /// ranked and shed, and not in its socket.
    const CALLS_PER_TURN: u32 = 4096;

    fn refusal_for(&self, connection: ConnectionId, request: &Request) -> Option<Refusal> {
        (self.gate).refusal_for(Client::Connection(connection.0), &request.call)
    }

    fn handle(self: &Arc<Self>, incoming: Vec<Incoming>) {
        let Ok(room) = self
            .room
            .clone()
            .try_acquire_many_owned(incoming.len() as u32)
        else {
            let why = "calls are coming faster than this gateway can take them";
            let refusal = Refusal::new(Cause::Overloaded, why).with_retry_after(SHED_PAUSE);
            return (incoming.into_iter())
                .for_each(|it| self.refuse(it.responder, refusal.clone()));
        };
        let mut calls = Vec::with_capacity(incoming.len());
        for Incoming { request, responder } in incoming {
            let connection = responder.connection();
            let client = match connection.is_datagram() {
                true => Client::Datagram(connection.0),
                false => Client::Connection(connection.0),
            };
            match Decoded::new(&self.keyring.network(), request, responder.version()) {
                Ok(call) => calls.push((client, call, Wallet(responder))),
                Err(refusal) => self.refuse(responder, refusal),
            }
        }
        if !calls.is_empty() {
            _ = self.machine.send(Calls { calls, _room: room });
        }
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

    #[tokio::test]
    async fn a_call_that_finds_the_queue_full_is_refused_and_the_table_makes_room_by_taking() {
        let metrics = Arc::new(Metrics::new(Traces::new(Peer::gateway(0)).unwrap()));
        let (keyring, figures) = (
            TestNetwork::default().keyring(),
            watch::channel(Figures::default()),
        );
        let (door, mut table) = Door::new(keyring, Vec::new(), Arc::default(), figures.1, metrics);
        let _others = door.room.try_acquire_many(UNSEEN_CALLS as u32 - 1).unwrap();
        let secret = SealingSecret::new(&[1; 32]);
        let (key, mut server) = (
            secret.public(),
            DatagramServer::new(door.clone(), secret, Duration::ZERO),
        );
        let mut ask = async |call| {
            let tip = CallBody::from(Call::TIP.at_least(0)).into();
            let (sealed, reply_key) = datagram::seal_request(&key, tip, 1).unwrap();
            (datagram::split(Kind::Request, call, 0, &sealed))
                .for_each(|packet| server.handle_packet(unix_time(), (), &packet));
            server.end_turn(unix_time());
            let packets = poll_fn(|context| server.poll_packets(context)).await;
            let packets = packets.iter().filter_map(|it| Packet::decode(&it.1));
            let reply = packets
                .filter(|it| it.call == call)
                .find(|it| it.kind == Kind::Reply);
            reply.map(|it| reply_key.open(it.part, drop).unwrap().0)
        };
        assert_eq!(ask(1).await, None);
        let Some(ReplyBody::Refusal(refusal)) = ask(2).await else {
            panic!("the second call was not refused");
        };
        assert_eq!(refusal.cause(), Cause::Overloaded);
        assert_eq!(u128::from(refusal.retry_after_ms), SHED_PAUSE.as_millis());
        assert_eq!(table.try_recv().unwrap().calls.len(), 1);
        assert!(table.is_empty());
        assert_eq!(ask(3).await, None);
        assert_eq!(table.try_recv().unwrap().calls.len(), 1);
    }
}
