//! Sends each call to one server, and to the next if that one is late or cannot answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::ensure;
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use tally_api::{
    Answer, CallBody, Cause, Refusal, ReplyBody, Request, Response, datagram::unix_time,
};
use tally_config::ClientFile;
use tally_timing::{READING_LIFE, SLOWEST_ANSWER};
use tokio::time::Instant;

use crate::{
    Dialer, Gateways, Learned, Link, Patience, Sent, Trust,
    budget::{BACK_END_RESERVE, Budget, Extra, PHONE_RESERVE},
    delivery::Delivery,
    link::Shared,
    memory::Memory,
    ranking::{LONG_RESTS, Ranking, SHORT_RESTS},
    renewal::Renewal,
    sent::Done,
    sockets::{Sockets, System},
};

/// Clones share the links. Make one inside a Tokio runtime.
///
/// A call ends with an answer or a refusal, however slow the link, so it needs no time-out.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Servers>);

/// What an app may show of its connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Connection {
    /// There is no call, and so nothing to know.
    Idle,
    Connecting,
    Connected,
    /// Every gateway that was tried has failed, or none has been heard for a while.
    Unreachable,
}

pub(crate) struct Servers {
    links: Vec<Link>,
    pub ranking: Mutex<Ranking>,
    pub budget: Mutex<Budget>,
    pub seed: u64,
    /// A phone's.
    memory: Option<Arc<Mutex<Memory>>>,
    expects_money: AtomicBool,
    /// The same moment, on both clocks.
    start: (Instant, Duration),
    /// Both are there if it follows the network's charters.
    pub trust: Option<Trust>,
    pub renewal: Option<Renewal>,
}

impl Servers {
    pub fn link_count(&self) -> usize {
        self.links.len()
    }

    pub fn learned(&self) -> Learned {
        self.memory
            .as_ref()
            .map(|it| it.lock().learned())
            .unwrap_or_default()
    }

    pub fn send_from(self: &Arc<Self>, first: usize, body: CallBody, done: Done) -> Sent {
        // In the order of the list, all calls of a lost server would land on its neighbour.
        let mut order = self.order(rand::random());
        order.sort_by_key(|&server| server != first % self.links.len());
        Delivery::start(self, order, body, done)
    }

    pub fn link(&self, server: usize) -> &Arc<Shared> {
        self.links[server].shared()
    }

    /// Unix time that never falls.
    pub fn now(&self) -> Duration {
        self.start.1 + self.start.0.elapsed()
    }

    pub fn can_scout(&self) -> bool {
        (self.memory.as_ref()).is_some_and(|it| !it.lock().is_udp_blocked())
    }

    pub fn has_directory(&self) -> bool {
        (self.memory.as_ref()).is_some_and(|it| !it.lock().wants_directory())
    }

    /// A phone's own order, which changes as it learns.
    pub fn order_now(&self) -> Option<Vec<usize>> {
        self.memory.as_ref().map(|_| self.order(self.seed))
    }

    /// Moves back the gateways that share a zone with one of `taken`, but not behind resting ones.
    pub fn put_other_zones_first(&self, order: &mut [usize], taken: impl Iterator<Item = usize>) {
        if let Some(zones) = self.memory.as_ref().map(|it| it.lock().zones()) {
            let taken: Vec<_> = taken.map(|server| zones[server]).collect();
            let (now, ranking) = (self.now(), self.ranking.lock());
            order.sort_by_key(|&it| (ranking.is_resting(now, it), taken.contains(&zones[it])));
        }
    }

    pub fn spend(&self, extra: Extra) -> bool {
        self.budget.lock().spend(self.now(), extra)
    }

    /// When `server` last refused a call, if that was lately.
    pub fn refused_at(&self, server: usize) -> Option<Duration> {
        self.ranking.lock().refused_at(self.now(), server)
    }

    pub fn expects_money(&self) -> bool {
        self.expects_money.load(Relaxed)
    }

    /// Whether a phone probes other gateways as it sends a payment to `first`.
    pub fn wants_scouts(&self, first: usize) -> bool {
        self.can_scout() && !self.link(first).was_heard_within(READING_LIFE)
    }

    /// One in another zone outlives any one failure.
    pub fn scouts_at_once(&self) -> usize {
        match self.memory.as_ref().filter(|_| self.can_scout()) {
            Some(memory) => 1 + usize::from(self.links.len() > 3 && !memory.lock().knows_zones()),
            None => 0,
        }
    }

    pub fn is_worth_a_copy(&self, server: usize, held: Duration) -> bool {
        let told = self.memory.as_ref().and_then(|it| it.lock().shared_delay);
        let shared_delay = told.filter(|it| it.0.elapsed() < SLOWEST_ANSWER);
        (self.ranking.lock()).is_worth_a_copy(self.now(), server, held, shared_delay.map(|it| it.1))
    }

    fn order(&self, wallet: u64) -> Vec<usize> {
        let zones = self.memory.as_ref().map(|it| it.lock().zones());
        (self.ranking.lock()).order(self.now(), wallet, zones.as_deref())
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
        let mut memory = Memory::new(learned, Patience::PHONE.round_trip, Some(gateways.clone()));
        let seed = memory.seed();
        let memory = Arc::new(Mutex::new(memory));
        let link = |(dialer, listed): &(Dialer, _)| {
            let key = memory.lock().key(&dialer.address).or(*listed);
            Link::on_demand(dialer.clone().over(sockets.clone()), memory.clone(), key)
        };
        let links = gateways.list.iter().map(link).collect();
        Self::build(links, seed, Some(memory), Some((gateways, Some(sockets))))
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
        let link = |(dialer, _): &(Dialer, _)| {
            Link::new(dialer.clone().over(sockets.clone()), Patience::BACK_END)
        };
        let links = gateways.list.iter().map(link).collect();
        Self::build(links, rand::random(), None, Some((gateways, None)))
    }

    pub fn over(links: Vec<Link>) -> anyhow::Result<Self> {
        ensure!(!links.is_empty(), "no server is listed");
        Ok(Self::build(links, rand::random(), None, None))
    }

    fn build(
        links: Vec<Link>,
        seed: u64,
        memory: Option<Arc<Mutex<Memory>>>,
        source: Option<(&Gateways, Option<Arc<dyn Sockets>>)>,
    ) -> Self {
        let source = source.filter(|(gateways, _)| gateways.trust.keyring().is_some());
        let start = (Instant::now(), unix_time());
        let ranking = match &memory {
            Some(memory) => Ranking::new(start.1, LONG_RESTS, memory.lock().rests()),
            None => Ranking::new(start.1, SHORT_RESTS, vec![None; links.len()]),
        };
        let reserve = memory.as_ref().map_or(BACK_END_RESERVE, |_| PHONE_RESERVE);
        Self(Arc::new(Servers {
            budget: Budget::new(start.1, reserve).into(),
            links,
            ranking: ranking.into(),
            seed,
            memory,
            expects_money: false.into(),
            start,
            trust: source.as_ref().map(|(gateways, _)| gateways.trust.clone()),
            renewal: source.map(|(gateways, sockets)| Renewal::new(gateways.clone(), sockets)),
        }))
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
        let servers = self.servers();
        let mut memory = servers.memory.as_ref()?.lock();
        memory.set_rests(servers.ranking.lock().rests());
        memory.take_learned()
    }

    /// Says whether somebody is waiting for a note: at a till, on an open request or with the app
    /// in front. Each subscription is then kept at two gateways, in different zones, and a phone
    /// checks its connections every few seconds. Otherwise it lets its radio sleep for minutes.
    pub fn expect_money(&self, expects: bool) {
        if self.servers().expects_money.swap(expects, Relaxed) != expects {
            (self.links().iter()).for_each(|link| link.shared().expect_money(expects));
        }
    }

    /// Says that the phone woke or changed network. Every connection is checked at once.
    pub fn woke(&self) {
        self.links().iter().for_each(|link| link.shared().woke());
    }

    pub fn connection(&self) -> Connection {
        let links = || self.links().iter();
        if links().any(|link| link.shared().is_answering()) {
            Connection::Connected
        } else if links().all(|link| link.failure().is_some())
            || self.silence().is_some_and(|it| it >= SLOWEST_ANSWER)
        {
            Connection::Unreachable
        } else if self.servers().memory.is_some() && links().all(|link| link.calls_in_flight() == 0)
        {
            Connection::Idle
        } else {
            Connection::Connecting
        }
    }

    /// For how long a phone has been owed an answer and has heard no gateway. Its calls go round
    /// silent gateways without an end, so the caller must decide when to stop waiting.
    pub fn silence(&self) -> Option<Duration> {
        let since = self.servers().memory.as_ref()?.lock().silent_since?;
        (!self.is_up()).then(|| since.elapsed())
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
        self.links().iter().any(Link::is_up)
    }

    /// Calls `done` once, unless the call is cancelled. That may be before it returns.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) -> Sent {
        self.send_as(self.servers().seed, body, done)
    }

    /// Like [`send`](Self::send), for one of many wallets that share this client. Each has its own
    /// order of servers.
    pub fn send_as(
        &self,
        wallet: u64,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) -> Sent {
        let (servers, done) = (self.servers(), self.once_up_to_date(Box::new(done)));
        Delivery::start(servers, servers.order(wallet), body, done)
    }

    /// The server that [`send_as`](Self::send_as) would try first now, if all were up.
    pub fn first_choice(&self, wallet: u64) -> usize {
        self.servers().order(wallet)[0]
    }

    /// Rests the server that [`send`](Self::send) tries first, if there is another. Only the caller
    /// can tell that its answers are wrong.
    pub fn leave_first_choice(&self) {
        let servers = self.servers();
        if let [first, next, ..] = servers.order(servers.seed)[..] {
            servers.ranking.lock().lost(servers.now(), first, next);
        }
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
        if self.servers().memory.is_none() {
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
