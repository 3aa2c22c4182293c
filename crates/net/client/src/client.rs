//! Sends each call to one server, and to the next if that one is late or cannot answer.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use futures::future::{join_all, select_all};
use tally_api::{Answer, CallBody, Cause, Refusal, ReplyBody, Request, Response};
use tally_config::ClientFile;

use crate::{
    Connection, Gateways, Learned, Link, Patience, Sent, Trust,
    driver::{Driver, Kind, Owner},
    learned::Storage,
    machine::Machine,
    renewal::Renewal,
    sent::Done,
    sockets::{Sockets, System},
};

/// Clones share the links. Make one inside a Tokio runtime.
///
/// A call ends with an answer or a refusal, however slow the link, so it needs no time-out.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Servers>);

pub(crate) struct Servers {
    pub links: Vec<Link>,
    /// Both are there if it follows the network's charters.
    pub trust: Option<Trust>,
    pub renewal: Option<Renewal>,
}

impl Servers {
    pub fn driver(&self) -> &Arc<Driver> {
        self.links[0].driver()
    }

    pub fn first_choice(&self) -> usize {
        self.driver()
            .read(|it, now| it.first_choice(now, it.seed()))
    }

    pub fn send_from(&self, first: usize, body: CallBody, done: Done) -> Sent {
        self.driver()
            .send(done, |it, now| Ok(it.send_from(now, first, body)))
    }
}

impl Client {
    /// For one wallet. It calls one gateway at a time, by datagram where it can, and has no socket
    /// or task while it has no call.
    pub fn phone(gateways: &Gateways, learned: Learned) -> Self {
        Self::phone_over(gateways, learned, Arc::new(System))
    }

    pub fn phone_over(gateways: &Gateways, learned: Learned, sockets: Arc<dyn Sockets>) -> Self {
        if let Some((keyring, charter)) = gateways.trust.keyring().zip(learned.charter()) {
            _ = keyring.adopt(charter);
        }
        let gateways = &gateways.amended();
        let kind = Kind::Phone(Box::new(Storage::new(learned, gateways.clone())));
        let owner = Owner::start(
            gateways.list.clone(),
            Some(sockets.clone()),
            gateways.patience_of_phones,
            kind,
        );
        Self::build(owner, Some((gateways, Some(sockets))))
    }

    /// For a back end or a tool. It keeps a session open to every gateway.
    pub fn to_network(network: &ClientFile) -> anyhow::Result<Self> {
        Ok(Self::back_end(&Gateways::of(network)?))
    }

    /// A back end's, for these gateways alone and with no regard to charters.
    pub fn to_gateways(authority_pem: &str, addresses: &[String]) -> anyhow::Result<Self> {
        Ok(Self::back_end(&Gateways::new(
            authority_pem,
            addresses,
            &[],
        )?))
    }

    fn back_end(gateways: &Gateways) -> Self {
        Self::back_end_over(gateways, Arc::new(System))
    }

    pub fn back_end_over(gateways: &Gateways, sockets: Arc<dyn Sockets>) -> Self {
        let kind = Kind::BackEnd {
            is_alone: gateways.list.len() == 1,
        };
        let owner = Owner::start(
            gateways.list.clone(),
            Some(sockets),
            Patience::BACK_END,
            kind,
        );
        Self::build(owner, Some((gateways, None)))
    }

    /// For the servers of these links. It keeps sessions of its own to them.
    pub fn over(links: Vec<Link>) -> anyhow::Result<Self> {
        let patience = links
            .first()
            .context("no server is listed")?
            .driver()
            .patience;
        let list = links
            .iter()
            .map(|it| (it.driver().dialer(it.server), None))
            .collect();
        drop(links);
        let owner = Owner::start(list, None, patience, Kind::BackEnd { is_alone: false });
        Ok(Self::build(owner, None))
    }

    fn build(owner: Arc<Owner>, source: Option<(&Gateways, Option<Arc<dyn Sockets>>)>) -> Self {
        let source = source.filter(|(gateways, _)| gateways.trust.keyring().is_some());
        Self(Arc::new(Servers {
            links: (0..owner.0.list.len())
                .map(|it| Link::of(owner.clone(), it))
                .collect(),
            trust: source.as_ref().map(|(gateways, _)| gateways.trust.clone()),
            renewal: source.map(|(gateways, sockets)| Renewal::new(gateways.clone(), sockets)),
        }))
    }

    fn driver(&self) -> &Arc<Driver> {
        self.servers().driver()
    }

    /// Those that take new calls.
    pub(crate) fn servers(&self) -> &Arc<Servers> {
        self.follow_gateways();
        match self.0.renewal.as_ref().and_then(|it| it.successor.get()) {
            Some(successor) => successor.servers(),
            None => &self.0,
        }
    }

    /// What a phone should store for its next process, if that has changed since it last asked.
    pub fn take_learned(&self) -> Option<Learned> {
        self.driver()
            .store(|it, machine| it.take_learned(machine.known()))?
    }

    /// Says whether somebody is waiting for a note: at a till, on an open request or with the app
    /// in front. Each subscription is then kept at two gateways, in different zones, and a phone
    /// checks its connections every few seconds. Otherwise it lets its radio sleep for minutes.
    pub fn expect_money(&self, expects: bool) {
        self.driver().input(|it, now| it.expect_money(now, expects));
    }

    /// Says that the phone woke or changed network. Every connection is checked at once.
    pub fn woke(&self) {
        self.driver().input(Machine::woke);
    }

    pub fn connection(&self) -> Connection {
        self.driver().read(Machine::connection)
    }

    /// For how long a phone has been owed an answer and has heard no gateway. Its calls go round
    /// silent gateways without an end, so the caller must decide when to stop waiting.
    pub fn silence(&self) -> Option<Duration> {
        self.driver().read(Machine::silence)
    }

    /// It grows while a long reply is coming in, and is zero between replies.
    pub fn bytes_arriving(&self) -> u64 {
        self.links().iter().map(Link::bytes_arriving).sum()
    }

    /// The shortest to any server, which is a guess until one has answered.
    pub fn round_trip(&self) -> Duration {
        let round_trips = self.links().iter().map(Link::round_trip);
        round_trips.min().expect("a client has a link")
    }

    /// In the order of the addresses.
    pub fn links(&self) -> &[Link] {
        &self.servers().links
    }

    pub fn is_up(&self) -> bool {
        self.driver().read(|it, _| it.is_up())
    }

    /// Calls `done` once, unless the call is cancelled. That may be before it returns.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) -> Sent {
        let (driver, done) = (self.driver(), self.once_up_to_date(Box::new(done)));
        driver.send(done, |it, now| Ok(it.send(now, body)))
    }

    /// Like [`send`](Self::send), for one of many wallets that share this client. Each has its own
    /// order of servers.
    pub fn send_as(
        &self,
        wallet: u64,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) -> Sent {
        let (driver, done) = (self.driver(), self.once_up_to_date(Box::new(done)));
        driver.send(done, |it, now| Ok(it.send_as(now, wallet, body)))
    }

    /// The server that [`send_as`](Self::send_as) would try first now, if all were up.
    pub fn first_choice(&self, wallet: u64) -> usize {
        self.driver().read(|it, now| it.first_choice(now, wallet))
    }

    /// Rests the server that [`send`](Self::send) tries first, if there is another. Only the caller
    /// can tell that its answers are wrong.
    pub fn leave_first_choice(&self) {
        self.driver().input(Machine::leave_first_choice);
    }

    /// Like [`send`](Self::send), starting at server `first`, modulo their number.
    pub fn send_from(
        &self,
        first: usize,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) -> Sent {
        (self.servers()).send_from(first, body, self.once_up_to_date(Box::new(done)))
    }

    /// Returns once a server is up, or every one has been tried and has failed. A phone connects
    /// only for a call, so for one it returns at once.
    pub async fn connected(&self) {
        if !self.driver().is_phone {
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
