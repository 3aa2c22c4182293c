//! Decides every call's way: its server, its repeats, probes and copies, and when to open a session.
//! It does no I/O and no cryptography, and reads no clock.
//!
//! A driver hands it calls, packets and the time. After each, it carries out what
//! [`Machine::poll_output`] gives, and sets its timer by [`Machine::poll_timeout`]. Times are since the
//! Unix epoch, so that a phone can store them, and never fall. Servers are named by their places.

mod backoff;
mod black_hole;
mod budget;
mod delivery;
mod io;
mod link;
mod memory;
mod patience;
mod pings;
mod ranking;
mod servers;
mod status;

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use rand::{RngExt, rngs::StdRng};
use tally_api::{CallBody, Refusal, ReplyBody, datagram::Packet};

pub(crate) use self::link::MAX_REPEATS;
use self::{
    budget::{BACK_END_RESERVE, PHONE_RESERVE, RetryBudget},
    delivery::Delivery,
    io::Place,
    link::{Caller, Common, EXPECTING_PING, Link, Notice, Scope},
    memory::Memory,
    ranking::{LONG_RESTS, Ranking, SHORT_RESTS},
    servers::Servers,
};
pub use self::{
    io::{CallId, Failure, Heard, Hello, Message, Output, Received, Socket},
    memory::Known,
    patience::Patience,
    status::{Connection, LinkStatus},
};

pub struct Machine {
    servers: Servers,
    /// Boxed, since a phone has few and a map has room for many.
    deliveries: BTreeMap<u64, Box<Delivery>>,
    last_delivery: u64,
    seed: u64,
}

impl Machine {
    /// For one wallet. It calls one gateway at a time, by datagram where it can, and has no socket
    /// or timer while it has no call.
    pub fn phone(
        now: Duration,
        servers: usize,
        patience: Patience,
        mut known: Known,
        rng: StdRng,
    ) -> Self {
        let mut rests = vec![None; servers];
        for (server, rest) in mem::take(&mut known.rests) {
            rests[server] = Some(rest);
        }
        let common = common(now, patience, servers == 1, PHONE_RESERVE, rng);
        let (seed, memories) = (known.seed, vec![Memory::new(known, patience.round_trip)]);
        let ranking = Ranking::new(now, LONG_RESTS, rests);
        Self::new(servers, true, common, ranking, memories, seed)
    }

    /// Keeps a session open to every server. `is_alone` if its only address may be a load balancer's.
    pub fn back_end(
        now: Duration,
        servers: usize,
        patience: Patience,
        is_alone: bool,
        mut rng: StdRng,
    ) -> Self {
        let seed = rng.random();
        let common = common(now, patience, is_alone, BACK_END_RESERVE, rng);
        let memories = (0..servers).map(|_| Memory::new(Known::default(), patience.round_trip));
        let ranking = Ranking::new(now, SHORT_RESTS, vec![None; servers]);
        let mut machine = Self::new(servers, false, common, ranking, memories.collect(), seed);
        (0..servers).for_each(|server| machine.change(now, server, |_, _| ()));
        machine.handle_timeout(now);
        machine
    }

    fn new(
        count: usize,
        is_phone: bool,
        common: Common,
        ranking: Ranking,
        memories: Vec<Memory>,
        seed: u64,
    ) -> Self {
        assert!(count > 0, "a client needs a server");
        let servers = Servers {
            count,
            is_phone,
            expects_money: false,
            common,
            ranking,
            memories,
            links: Vec::new(),
            stirred: Vec::new(),
        };
        Self {
            servers,
            deliveries: BTreeMap::new(),
            last_delivery: 0,
            seed,
        }
    }

    /// Sends a call to the best server, and to the next if that one is late or cannot answer.
    pub fn send(&mut self, now: Duration, body: CallBody) -> CallId {
        self.send_as(now, self.seed, body)
    }

    /// For one of many wallets that share this client. Each has its own order of servers.
    pub fn send_as(&mut self, now: Duration, wallet: u64, body: CallBody) -> CallId {
        self.deliver(now, self.servers.order(now, wallet), body)
    }

    /// Starts at server `first`, modulo their number.
    pub fn send_from(&mut self, now: Duration, first: usize, body: CallBody) -> CallId {
        // In the order of the list, all calls of a lost server would land on its neighbour.
        let wallet = self.servers.common.rng.random();
        let mut order = self.servers.order(now, wallet);
        order.sort_by_key(|&server| server != first % self.servers.count);
        self.deliver(now, order, body)
    }

    /// Sends a call to this server alone. If that goes silent, the call fails as unavailable.
    pub fn send_to(
        &mut self,
        now: Duration,
        server: usize,
        body: CallBody,
    ) -> Result<CallId, Refusal> {
        let id = self.change(now, server, |link, scope| {
            link.submit(scope, body, Caller::Direct)
        })?;
        Ok(CallId(Place::Link(server, id)))
    }

    /// Tells the servers that nobody waits.
    pub fn cancel(&mut self, now: Duration, call: CallId) {
        self.at(now, |machine| match call.0 {
            Place::Link(server, id) => machine
                .servers
                .change(server, |_, link| link.state.cancel(id)),
            Place::Delivery(id) => machine.end(id),
        });
    }

    /// Says whether somebody is waiting for a note. Each subscription is then kept at two gateways.
    pub fn expect_money(&mut self, now: Duration, expects: bool) {
        if mem::replace(&mut self.servers.expects_money, expects) != expects {
            self.servers.memories[0].pings.handle_news();
            self.at(now, |machine| {
                machine
                    .servers
                    .change_all(|_, link| link.state.expects_money = expects);
                let used = Vec::from_iter(machine.servers.states().map(|it| it.server));
                used.into_iter()
                    .for_each(|it| machine.review_subscriptions(it));
            });
        }
    }

    /// Says that the phone woke or changed network. Every connection is checked at once.
    pub fn woke(&mut self, now: Duration) {
        self.at(now, |Self { servers, .. }| {
            for it in &mut servers.memories {
                (it.datagram_heard_at, it.pings) = Default::default();
            }
            servers.common.backoff.end();
            servers.change_all(|_, link| link.state.woke(link.now));
        });
    }

    /// Rests the server that [`send`](Self::send) tries first, if there is another.
    pub fn leave_first_choice(&mut self, now: Duration) {
        if let [first, next, ..] = self.servers.order(now, self.seed)[..] {
            self.servers.ranking.lost(now, first, next);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.servers.common.outputs.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.servers.links.iter().filter_map(|it| it.timeout).min()
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        let is_due = |it: &&servers::Entry| it.timeout.is_some_and(|at| at <= now);
        while let Some(entry) = self.servers.links.iter().find(is_due) {
            self.change(now, entry.server, Link::handle_timeout);
        }
    }

    /// The device slept for so long, and the clock that gives `now` did not count it. Routers did.
    pub fn handle_suspension(&mut self, now: Duration, length: Duration) {
        let earlier = |until: Duration| until.saturating_sub(length);
        self.at(now, |it| {
            it.servers.change_all(|link, _| link.move_rest(earlier))
        });
    }

    /// Follows [`Output::Bind`].
    pub fn handle_bound(&mut self, now: Duration, socket: Socket) {
        self.change(now, socket.server, |link, scope| {
            link.handle_bound(scope, socket)
        });
    }

    /// For every packet on a UDP socket, the parts of a reply too.
    pub fn handle_packet(&mut self, now: Duration, socket: Socket, packet: &Packet) {
        self.change(now, socket.server, |link, scope| {
            link.handle_packet(scope, socket, packet)
        });
    }

    /// The reply to request `number` is whole and has been opened. It took so many `bytes` when sealed.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        socket: Socket,
        number: u64,
        bytes: usize,
        reply: ReplyBody,
    ) {
        self.change(now, socket.server, |link, scope| {
            link.handle_reply(scope, socket, number, bytes, reply)
        });
    }

    /// A dial has begun to wait for a name server, or `has_ended` that wait. Most need none.
    pub fn handle_look_up(&mut self, now: Duration, socket: Socket, has_ended: bool) {
        self.change(now, socket.server, |link, scope| {
            link.handle_look_up(scope, socket, has_ended)
        });
    }

    /// Follows [`Output::Dial`].
    pub fn handle_connected(&mut self, now: Duration, socket: Socket) {
        self.change(now, socket.server, |link, scope| {
            link.handle_connected(scope, socket)
        });
    }

    /// Follows [`Output::ShakeHands`], as soon as the client's last flight is written.
    pub fn handle_secured(&mut self, now: Duration, socket: Socket) {
        self.change(now, socket.server, |link, scope| {
            link.handle_secured(scope, socket)
        });
    }

    /// Call it once all that it gave before has been written.
    pub fn poll_message(&mut self, now: Duration, socket: Socket) -> Option<Message> {
        self.on_session(now, socket, Link::poll_message)?
    }

    /// The session's socket has taken only a part of the last message.
    pub fn handle_blocked(&mut self, now: Duration, socket: Socket) {
        self.on_session(now, socket, |_, link| link.state.is_writing = true);
    }

    pub fn handle_received(&mut self, now: Duration, socket: Socket, received: Received) {
        self.on_session(now, socket, |_, link| Link::handle_received(link, received));
    }

    /// For any socket.
    pub fn handle_failure(&mut self, now: Duration, socket: Socket, failure: Failure) {
        self.change(now, socket.server, |link, scope| {
            link.handle_failure(scope, socket, failure)
        });
    }

    /// The phone now has this gateway's key for datagrams.
    pub fn handle_key(&mut self, server: usize) {
        self.servers.memories[0]
            .known
            .keyless
            .retain(|&it| it != server);
    }

    /// A gateway has told a phone the `zones`, if it knows any, and how many gateways there are.
    pub fn handle_directory(&mut self, zones: Option<Arc<[usize]>>, gateways: usize) {
        let memory = &mut self.servers.memories[0];
        memory.known.zones = zones.or(memory.known.zones.take());
        memory.known.has_directory = true;
        memory.may_meet_balancers = gateways > self.servers.count;
    }

    /// Runs `change`, and then all that follows from it.
    fn at<T>(&mut self, now: Duration, change: impl FnOnce(&mut Self) -> T) -> T {
        self.servers.common.now = now.max(self.servers.now());
        let result = change(self);
        loop {
            if let Some((server, notice)) = self.servers.common.notices.pop_front() {
                self.handle_notice(server, notice);
            } else if !self.servers.advance_one() {
                return result;
            }
        }
    }

    fn change<T>(
        &mut self,
        now: Duration,
        server: usize,
        change: impl FnOnce(&mut Link, &mut Scope) -> T,
    ) -> T {
        self.at(now, |machine| machine.servers.change(server, change))
    }

    fn on_session<T>(
        &mut self,
        now: Duration,
        socket: Socket,
        change: impl FnOnce(&mut Link, &mut Scope) -> T,
    ) -> Option<T> {
        self.change(now, socket.server, |link, scope| {
            link.is_open_on(socket).then(|| change(link, scope))
        })
    }

    fn deliver(&mut self, now: Duration, order: Vec<usize>, body: CallBody) -> CallId {
        self.last_delivery += 1;
        let id = self.last_delivery;
        self.at(now, |machine| {
            let delivery = Delivery::new(&machine.servers, id, order, body);
            machine.deliveries.insert(id, Box::new(delivery));
            machine.step(id, Delivery::start);
        });
        CallId(Place::Delivery(id))
    }

    /// Runs `step` unless the call has ended, and ends the call if that gives its reply.
    fn step(
        &mut self,
        id: u64,
        step: impl FnOnce(&mut Delivery, &mut Servers) -> Option<ReplyBody>,
    ) {
        if let Some(reply) =
            (self.deliveries.get_mut(&id)).and_then(|it| step(it, &mut self.servers))
        {
            self.end(id);
            let answer = Output::Answer(CallId(Place::Delivery(id)), reply);
            self.servers.common.outputs.push_back(answer);
        }
    }

    fn end(&mut self, id: u64) {
        if let Some(delivery) = self.deliveries.remove(&id) {
            delivery.end(&mut self.servers);
        }
    }

    fn handle_notice(&mut self, server: usize, notice: Notice) {
        match notice {
            Notice::Answered(id, reply) => {
                self.step(id, |it, servers| it.answer_from(servers, server, reply))
            }
            Notice::Failed(id, refusal) => {
                self.step(id, |it, servers| it.failed_on(servers, server, refusal))
            }
            Notice::Silent(id) => self.step(id, |it, servers| it.silent_on(servers, server)),
            Notice::Heard(id) => self.step(id, |it, servers| {
                it.heard_from(servers, server);
                None
            }),
            Notice::Unwritten(call, id) => self.step(id, |it, servers| {
                servers.change(server, |_, link| {
                    link.state.offer_to_session(call, &it.body)
                });
                None
            }),
            Notice::Alive => {
                self.copy_overdue_payments(server);
                self.move_reads(server);
            }
            Notice::Pings => self.review_subscriptions(server),
            Notice::AwaitsTurn => {
                let turn = self.turn_to_ping(server);
                self.servers
                    .change(server, |link, _| link.move_rest(|_| turn));
            }
            Notice::Connected(socket) => {
                let is_spare = self.has_only_spares(server);
                (self.servers).change(server, |link, scope| {
                    link.say_hello(scope, socket, is_spare)
                });
            }
        }
    }

    fn subscriptions(&self, server: usize) -> impl Iterator<Item = u64> {
        let state = self.servers.state(server).filter(|it| it.on_demand);
        state.into_iter().flat_map(|it| it.subscriptions())
    }

    fn review_subscriptions(&mut self, server: usize) {
        for id in Vec::from_iter(self.subscriptions(server)) {
            self.step(id, |it, servers| it.review(servers, server));
        }
    }

    fn has_only_spares(&self, server: usize) -> bool {
        let spares =
            (self.subscriptions(server)).filter(|id| self.deliveries[id].is_spare_on(server));
        let calls = self.link(server).calls_in_flight;
        calls > 0 && spares.count() == calls
    }

    /// Of two links that hold the same subscriptions, the one that was heard earlier pings first.
    fn turn_to_ping(&self, server: usize) -> Duration {
        let (servers, now) = (&self.servers, self.servers.now());
        let twins = (self.subscriptions(server))
            .map(|id| self.deliveries[&id].twin_heard_at(servers, server));
        let period = servers.memory(server).pings.period(EXPECTING_PING);
        match twins.min().flatten() {
            Some(twin) if Some(twin) > servers.state(server).and_then(|it| it.heard_at) => {
                twin + period
            }
            Some(_) => now + period,
            None => now,
        }
    }

    fn copy_overdue_payments(&mut self, server: usize) {
        let (now, servers) = (self.servers.now(), &mut self.servers);
        // An overloaded server is slow to answer pings too, which must not excuse it. A phone's
        // round trip does change.
        let on_the_way = match servers.memory(server).least_round_trip() {
            Some(least) if !servers.is_phone => least,
            _ => servers.memory(server).round_trip().smoothed(),
        };
        if servers.is_phone {
            servers.change(server, |_, link| link.state.excuse_payments(now));
        }
        // Asking takes a round trip, and so begins that much sooner.
        let asks = servers.asks_before_copying();
        let allowed = on_the_way * u32::from(!asks) + on_the_way / 4;
        let next = |_: &mut Link, link: &mut Scope| link.state.next_overdue(now, allowed);
        while let Some((id, held)) = servers.change(server, next)
            && let Some(delivery) = self.deliveries.get_mut(&id)
            && delivery.hedge(servers, server, |it, servers| {
                servers.is_worth_a_copy(server, held)
                    && (!asks || it.is_quicker_elsewhere(servers, held))
            })
        {
            servers.change(server, |_, link| link.state.first_in_time += 1);
        }
    }

    /// A read may take any time, so a back end judges it by how its server does with payments.
    fn move_reads(&mut self, server: usize) {
        let servers = &mut self.servers;
        while !servers.is_phone
            && let Some(id) = servers.change(server, |_, link| link.state.next_read())
            && let Some(delivery) = self.deliveries.get_mut(&id)
            && delivery.hedge(servers, server, |_, it| {
                it.ranking.reads_should_leave(it.now(), server)
            })
        {
            servers.change(server, |_, link| link.state.first_read += 1);
        }
    }
}

fn common(now: Duration, patience: Patience, is_alone: bool, reserve: u8, rng: StdRng) -> Common {
    Common {
        now,
        patience,
        is_alone,
        heard_at: None,
        budget: RetryBudget::new(now, reserve),
        backoff: Default::default(),
        rng,
        outputs: Default::default(),
        notices: Default::default(),
        sockets: 0,
    }
}
