//! A client's links, and what it knows of all its servers together.

use std::time::Duration;

use tally_api::datagram::Condition;
use tally_timing::{READING_LIFE, SLOWEST_ANSWER};

use super::{
    budget::Extra,
    link::{Common, Link, Scope, State},
    memory::Memory,
    ranking::Ranking,
};

pub(super) struct Servers {
    pub count: usize,
    /// A phone's links connect only when a call needs it, and share one memory.
    pub is_phone: bool,
    pub expects_money: bool,
    pub common: Common,
    pub ranking: Ranking,
    /// A phone's one, or else each link's own.
    pub memories: Vec<Memory>,
    /// Those that have been used, in the order of their servers.
    pub links: Vec<Entry>,
    /// The servers whose links have changed since they last advanced.
    pub stirred: Vec<usize>,
}

pub(super) struct Entry {
    pub server: usize,
    /// As of its last advance.
    pub timeout: Option<Duration>,
    is_stirred: bool,
    parts: Box<(Link, State)>,
}

impl Servers {
    pub fn now(&self) -> Duration {
        self.common.now
    }

    fn place_of(&self, server: usize) -> Result<usize, usize> {
        self.links.binary_search_by_key(&server, |it| it.server)
    }

    /// `None` if a phone has never used it.
    pub fn state(&self, server: usize) -> Option<&State> {
        Some(&self.links[self.place_of(server).ok()?].parts.1)
    }

    pub fn states(&self) -> impl Iterator<Item = &State> {
        self.links.iter().map(|it| &it.parts.1)
    }

    pub fn memory(&self, server: usize) -> &Memory {
        &self.memories[if self.is_phone { 0 } else { server }]
    }

    /// A phone's memory.
    pub fn phone(&self) -> Option<&Memory> {
        self.memories.first().filter(|_| self.is_phone)
    }

    /// The link advances before the machine next returns.
    pub fn change<T>(
        &mut self,
        server: usize,
        change: impl FnOnce(&mut Link, &mut Scope) -> T,
    ) -> T {
        assert!(server < self.count, "there is no server {server}");
        let at = self
            .place_of(server)
            .unwrap_or_else(|at| self.add(at, server));
        if !std::mem::replace(&mut self.links[at].is_stirred, true) {
            self.stirred.push(server);
        }
        self.enter(at, change)
    }

    pub fn change_all(&mut self, mut change: impl FnMut(&mut Link, &mut Scope)) {
        (0..self.links.len()).for_each(|at| self.change(self.links[at].server, &mut change));
    }

    /// Returns false if no link has changed.
    pub fn advance_one(&mut self) -> bool {
        let Some(Ok(at)) = self.stirred.pop().map(|it| self.place_of(it)) else {
            return false;
        };
        self.links[at].is_stirred = false;
        self.links[at].timeout = self.enter(at, |link, scope| {
            link.advance(scope);
            link.poll_timeout(scope.state)
        });
        true
    }

    fn add(&mut self, at: usize, server: usize) -> usize {
        let mut state = State::new(server, self.common.patience, self.is_phone);
        state.expects_money = self.expects_money;
        let entry = Entry {
            server,
            timeout: None,
            is_stirred: false,
            parts: Box::new((Link::default(), state)),
        };
        self.links.insert(at, entry);
        at
    }

    fn enter<T>(&mut self, at: usize, change: impl FnOnce(&mut Link, &mut Scope) -> T) -> T {
        let (link, state) = &mut *self.links[at].parts;
        let mut scope = Scope {
            now: self.common.now,
            memory: &mut self.memories[if self.is_phone { 0 } else { state.server }],
            state,
            common: &mut self.common,
        };
        change(link, &mut scope)
    }

    pub fn order(&self, now: Duration, wallet: u64) -> Vec<usize> {
        self.ranking.order(now, wallet, self.zones())
    }

    /// A phone's own order, which changes as it learns.
    pub fn order_now(&self) -> Option<Vec<usize>> {
        self.phone().map(|it| self.order(self.now(), it.known.seed))
    }

    fn zones(&self) -> Option<&[usize]> {
        self.phone()?.known.zones.as_deref()
    }

    /// Moves back the gateways that share a zone with one of `taken`, but not behind resting ones.
    pub fn put_other_zones_first(&self, order: &mut [usize], taken: impl Iterator<Item = usize>) {
        if self.is_phone {
            let zone = |server| self.zones().map_or(server, |zones| zones[server]);
            let taken: Vec<_> = taken.map(zone).collect();
            let is_resting = |server| self.ranking.is_resting(self.now(), server);
            order.sort_by_cached_key(|&it| (is_resting(it), taken.contains(&zone(it))));
        }
    }

    pub fn spend(&mut self, extra: Extra) -> bool {
        let trusts = self
            .phone()
            .is_some_and(|it| it.trusts_datagrams(self.now()));
        self.common.spend(extra, trusts)
    }

    /// When `server` last refused a call, if that was lately.
    pub fn refused_at(&self, server: usize) -> Option<Duration> {
        self.ranking.refused_at(self.now(), server)
    }

    pub fn is_promising(&self, server: usize) -> bool {
        self.state(server)
            .is_none_or(|it| it.is_promising(self.now()))
    }

    /// If this server too keeps a back end waiting, the delay may be common to all.
    pub fn may_stand_in(&self, server: usize) -> bool {
        self.is_phone || self.state(server).is_some_and(|it| it.liveness.is_prompt())
    }

    pub fn has_just_answered(&self, server: usize) -> bool {
        let round_trip = self.memory(server).round_trip().smoothed();
        (self.state(server)).is_some_and(|it| it.has_just_answered(self.now(), round_trip))
    }

    pub fn has_sent(&self, server: usize, id: u64) -> bool {
        self.state(server).is_some_and(|it| it.has_sent(id))
    }

    /// When its open session last heard the server, unless that is overdue.
    pub fn heard_on_session_at(&self, server: usize) -> Option<Duration> {
        self.state(server).filter(|it| it.is_up())?.heard_at
    }

    /// Pings now, unless the server has just been heard.
    pub fn doubt(&mut self, server: usize) {
        if (self.heard_on_session_at(server)).is_some_and(|at| self.now() - at > READING_LIFE) {
            self.change(server, |_, link| link.state.liveness.want_ping(link.now));
        }
    }

    pub fn can_scout(&self) -> bool {
        self.phone().is_some_and(|it| !it.known.udp_blocked)
    }

    /// Whether a phone probes other gateways as it sends a payment to `first`.
    pub fn wants_scouts(&self, first: usize) -> bool {
        let is_well = |it: &State| it.was_heard_within(self.now(), READING_LIFE);
        self.can_scout() && !self.state(first).is_some_and(is_well)
    }

    /// One in another zone outlives any one failure.
    pub fn scouts_at_once(&self) -> usize {
        match self.can_scout() {
            true => 1 + usize::from(self.count > 3 && self.zones().is_none()),
            false => 0,
        }
    }

    /// What `server` has said of itself by datagram since then.
    pub fn condition_since(&self, server: usize, since: Duration) -> Option<Condition> {
        let state = self.state(server)?;
        (state.datagram_heard_at >= Some(since)).then_some(state.condition)
    }

    pub fn asks_before_copying(&self) -> bool {
        let trusts = |it: &Memory| it.trusts_datagrams(self.now());
        self.common.patience.is_frugal && self.phone().is_some_and(trusts)
    }

    pub fn is_worth_a_copy(&mut self, server: usize, held: Duration) -> bool {
        let (now, told) = (self.now(), self.phone().and_then(|it| it.shared_delay));
        let shared_delay = match self.asks_before_copying() {
            // Only the word of the gateway that it asks will count.
            true => Some(Duration::ZERO),
            false => told.filter(|it| now - it.0 < SLOWEST_ANSWER).map(|it| it.1),
        };
        (self.ranking).is_worth_a_copy(now, server, held, shared_delay)
    }
}
