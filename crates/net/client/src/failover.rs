//! Sends each call to one server, and to the next if that one is late or cannot answer.

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use tally_api::{Answer, CallBody, Cause, Refusal, ReplyBody, Request, Response};
use tokio::time::Instant;

use crate::{
    Dialer, Gateways, Learned, Link, Patience, Sent,
    errand::Errand,
    gateways::Memory,
    sockets::{Sockets, System},
    standing::Standing,
};

/// Clones share the links. Make one inside a Tokio runtime.
///
/// A call ends with an answer or a refusal, however slow the link, so it needs no time-out.
#[derive(Clone)]
pub struct Client(Arc<Servers>);

pub(crate) struct Servers {
    pub links: Vec<Link>,
    pub standing: Mutex<Standing>,
    seed: u64,
    /// A phone's.
    memory: Option<Arc<Mutex<Memory>>>,
}

impl Client {
    /// For one wallet. It uses one gateway at a time, by datagram where it can, and has no socket
    /// or task while it has no call.
    pub fn phone(gateways: &Gateways, learned: Learned) -> Self {
        Self::phone_over(gateways, learned, Arc::new(System))
    }

    pub fn phone_over(gateways: &Gateways, learned: Learned, sockets: Arc<dyn Sockets>) -> Self {
        let mut memory = Memory::new(learned, Patience::WALLET.round_trip);
        let seed = memory.seed();
        let memory = Arc::new(Mutex::new(memory));
        let link = |(dialer, listed): &(Dialer, _)| {
            let key = memory.lock().key(&dialer.address).or(*listed);
            let mut dialer = dialer.clone();
            dialer.sockets = sockets.clone();
            Link::on_demand(dialer, memory.clone(), key)
        };
        let links = gateways.0.iter().map(link).collect();
        Self::build(links, seed, Some(memory))
    }

    /// For a back end or a tool. It keeps a session open to every gateway.
    pub fn to_gateways(authority_pem: &str, addresses: &[String]) -> anyhow::Result<Self> {
        let gateways = Gateways::new(authority_pem, addresses, &[])?;
        let link = |(dialer, _): &(Dialer, _)| Link::new(dialer.clone(), Patience::WALLET);
        Self::over(gateways.0.iter().map(link).collect())
    }

    pub fn over(links: Vec<Link>) -> anyhow::Result<Self> {
        ensure!(!links.is_empty(), "no server is listed");
        Ok(Self::build(links, rand::random(), None))
    }

    fn build(links: Vec<Link>, seed: u64, memory: Option<Arc<Mutex<Memory>>>) -> Self {
        let standing = Standing::new(links.len()).into();
        Self(Arc::new(Servers {
            links,
            standing,
            seed,
            memory,
        }))
    }

    /// What a phone should store for its next process, if that has changed since it last asked.
    pub fn take_learned(&self) -> Option<Learned> {
        self.0.memory.as_ref()?.lock().take_learned()
    }

    /// For how long a phone has been owed an answer and has heard no gateway. Its calls go round
    /// silent gateways without an end, so the caller must decide when to stop waiting.
    pub fn silence(&self) -> Option<Duration> {
        Some(self.0.memory.as_ref()?.lock().silent_since?.elapsed())
    }

    /// The shortest to any server, which is a guess until one has answered.
    pub fn round_trip(&self) -> Duration {
        let round_trips = self.links().iter().map(Link::round_trip);
        round_trips.min().expect("a client has a link")
    }

    /// In the order of the addresses.
    pub fn links(&self) -> &[Link] {
        &self.0.links
    }

    pub fn is_up(&self) -> bool {
        self.links().iter().any(Link::is_up)
    }

    /// Calls `done` once, unless the call is cancelled. That may be before it returns.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) -> Sent {
        self.send_as(self.0.seed, body, done)
    }

    /// Like [`send`](Self::send), for one of many wallets that share this client. Each has its own
    /// order of servers.
    pub fn send_as(
        &self,
        wallet: u64,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) -> Sent {
        let order = self.0.standing.lock().order(Instant::now(), wallet);
        Errand::start(&self.0, order, body, Box::new(done))
    }

    /// The server that [`send_as`](Self::send_as) would try first now, if all were up.
    pub fn first_choice(&self, wallet: u64) -> usize {
        self.0.standing.lock().order(Instant::now(), wallet)[0]
    }

    /// Like [`send`](Self::send), starting at server `first`, modulo their number.
    pub fn send_from(
        &self,
        first: usize,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) -> Sent {
        let mut order: Vec<_> = (0..self.links().len()).collect();
        order.rotate_left(first % self.links().len());
        Errand::start(&self.0, order, body, Box::new(done))
    }

    /// Returns once a server is up, or every one has been tried and has failed. A phone connects
    /// only for a call, so for one it returns at once.
    pub async fn connected(&self) {
        if self.0.memory.is_none() {
            let links = self.links().iter();
            let any_up = select_all(links.clone().map(|link| Box::pin(link.wait_until_up())));
            let all_failed =
                join_all(links.map(|link| link.wait_until(|it| it.failure().is_some())));
            tokio::select! {
                _ = any_up => {}
                _ = all_failed => {}
            }
        }
    }

    /// Dropping the future cancels the call.
    pub async fn call(&self, request: Request) -> Result<Response, Refusal> {
        let min_height = request.min_height;
        let reply = Sent::reply(|done| self.send(request.into(), done)).await;
        let response = reply.into_response()?;
        if response.height < min_height {
            return Err(Refusal::new(
                Cause::Behind,
                "the server answered from an older block",
            ));
        }
        Ok(response)
    }

    /// [`call`](Self::call), for the kind of answer that the request should get.
    pub async fn ask<T: TryFrom<Answer, Error = Refusal>>(
        &self,
        request: Request,
    ) -> Result<T, Refusal> {
        self.call(request).await?.answer.try_into()
    }
}
