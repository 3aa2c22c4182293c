//! One call of a client, on its way through as many servers as it takes. Every call is safe to
//! repeat, so it may be on several at once, and the first answer ends it. Each try after the
//! first is charged to the client's budget.

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;
use tally_api::{
    CallBody, Cause, Refusal, ReplyBody, datagram::Class, pb::outcome_response::Outcome,
};
use tally_timing::{RETRY_PAUSE, STALL};

use super::{
    Socket,
    budget::Extra,
    link::{Caller, Wait},
    ranking::{CALM_PAYMENT, LONGEST_SHARED_WAIT, patience_beside},
    servers::Servers,
};

/// A call whose only copies are on silent servers goes round the others again this often.
const ROUND: Duration = RETRY_PAUSE.checked_div(2).unwrap();
/// A server that has been late for this long is not just busy. Each call may leave one such server
/// even in debt, since a long wait for a note or an outcome earns no refund.
const GONE_AFTER: Duration = STALL.checked_div(2).unwrap();
/// The least that a refused caller is told to wait while the budget is spent.
const PAUSE_IN_DEBT: Duration = RETRY_PAUSE.checked_div(2).unwrap();
/// A gateway then meets a tenth of the listeners that it has sent away in each second.
const LONGEST_PAUSE_IN_A_CROWD: Duration = RETRY_PAUSE.saturating_mul(6);

pub(super) struct Delivery {
    id: u64,
    pub body: CallBody,
    wait: Wait,
    /// The phone's answers come in their time. So it sends no scout, and puts the first
    /// silence down to the gateway.
    is_steady: bool,
    order: Vec<usize>,
    /// The servers that it has not been sent to in this round, best first.
    untried: Vec<usize>,
    /// It is a subscription that may be kept at two gateways.
    may_double: bool,
    /// Oldest first.
    copies: Vec<Copy>,
    scouts: Vec<Socket>,
    /// The gateway that has been asked whether it would be quicker, and when.
    asked: Option<(usize, Duration)>,
    /// How long the payment must have been held for the next such question.
    asks_again_at: Duration,
    /// Servers that failed this call. That counts against them only if another answers it.
    failed: Vec<usize>,
    /// When each server that could not be reached last failed it.
    unreached: BTreeMap<usize, Duration>,
    refusal: Option<Refusal>,
    /// A full gateway has refused one copy, and until then the call only waits for its silent ones.
    paused_until: Option<Duration>,
    next_round: Duration,
    may_move: bool,
}

struct Copy {
    server: usize,
    id: u64,
    since: Duration,
    is_charged: bool,
    silent_since: Option<Duration>,
    was_silent: bool,
    /// Its server is alive, and has held this call for too long.
    is_overdue: bool,
}

impl Copy {
    fn is_silent(&self) -> bool {
        self.silent_since.is_some()
    }

    fn withdraw(&self, servers: &mut Servers) {
        if self.is_charged && !servers.has_sent(self.server, self.id) {
            servers.common.budget.refund();
        }
        servers.change(self.server, |_, link| link.state.cancel(self.id));
    }
}

/// What the next copy or scout costs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Charge {
    /// No live server has worked on this call, or a listener wants it at two.
    Free,
    RetryBudget(Extra),
}

impl Charge {
    /// Returns false if the budget is spent.
    fn pay(self, servers: &mut Servers) -> bool {
        match self {
            Self::Free => true,
            Self::RetryBudget(extra) => servers.spend(extra),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Copied {
    Yes,
    NoServer,
    OverBudget,
}

/// Which servers may take the next copy.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Among {
    /// Those that have just answered a scout.
    Heard,
    Promising,
    All,
}

/// A method that returns a reply has ended the call with it.
impl Delivery {
    pub fn new(servers: &Servers, id: u64, order: Vec<usize>, body: CallBody) -> Self {
        Self {
            id,
            wait: Wait::of(&body),
            is_steady: servers.common.patience.is_frugal
                && servers
                    .phone()
                    .is_some_and(|it| it.is_steady(servers.now())),
            body,
            untried: order.clone(),
            order,
            // Or the second might be in the same zone. The first session brings the zones.
            may_double: servers.phone().is_some_and(|it| it.known.has_directory),
            copies: Vec::new(),
            scouts: Vec::new(),
            asked: None,
            asks_again_at: Duration::ZERO,
            failed: Vec::new(),
            unreached: BTreeMap::new(),
            refusal: None,
            paused_until: None,
            next_round: servers.now(),
            may_move: true,
        }
    }

    pub fn start(&mut self, servers: &mut Servers) -> Option<ReplyBody> {
        let (now, is_payment) = (servers.now(), self.wait == Wait::SmallPayment);
        servers.common.budget.handle_new_call(now);
        if is_payment {
            servers.ranking.handle_payment(now);
            let wary = &mut servers.memories[0].known.wary_payments;
            *wary = wary.saturating_sub(1);
        }
        let reply = self.go_on(servers, Charge::Free);
        if is_payment && !self.is_steady && servers.wants_scouts(self.order[0]) {
            self.scout(servers, Charge::Free);
        }
        reply
    }

    pub fn end(self, servers: &mut Servers) {
        for socket in self.scouts {
            servers.change(socket.server, |link, scope| link.end_scout(scope, socket));
        }
        self.copies.iter().for_each(|it| it.withdraw(servers));
    }

    pub fn answer_from(
        &mut self,
        servers: &mut Servers,
        server: usize,
        reply: ReplyBody,
    ) -> Option<ReplyBody> {
        let copy = self.copies.iter().position(|it| it.server == server);
        let (now, copy) = (servers.now(), copy.map(|at| self.copies.remove(at)));
        let is_payment = Class::of(&self.body) == Class::Payment;
        match &reply {
            ReplyBody::Refusal(it) if is_turned_away(it) => {
                // A gateway that has acknowledged the call is still probed for its receipt.
                let is_taken = |it: &Copy| {
                    servers
                        .state(it.server)
                        .is_some_and(|it| it.liveness.is_greeted)
                };
                if !self.copies.iter().any(is_taken) {
                    (servers.common.backoff).handle_full_gateway(now, it.retry_after(), is_payment);
                }
                if self.wait == Wait::SmallPayment {
                    servers.ranking.handle_shed_payment(now, server);
                }
            }
            _ => servers.common.backoff.handle_answer(is_payment),
        }
        match reply {
            ReplyBody::Refusal(refusal) if refusal.cause().is_local_to_server() => {
                if refusal.cause() == Cause::Unavailable {
                    self.failed.push(server);
                }
                servers.ranking.refused(now, server);
                self.refusal = Some(refusal);
                self.doubt_twins(servers);
                self.go_on(servers, Charge::RetryBudget(Extra::Retry))
            }
            // A copy that is only there for speed must not spoil the first one's chance.
            ReplyBody::Refusal(refusal)
                if refusal.cause().is_temporary()
                    && self.copies.iter().any(|it| !it.is_silent()) =>
            {
                self.refusal = Some(refusal);
                None
            }
            // A silent gateway may have taken the payment, and its receipt must find the phone listening.
            ReplyBody::Refusal(refusal)
                if is_turned_away(&refusal) && is_payment && self.may_be_taken(servers) =>
            {
                self.paused_until = Some(now + refusal.retry_after());
                self.refusal = Some(refusal);
                None
            }
            reply => {
                if let Some(copy) = copy {
                    self.record(servers, &copy, &reply);
                }
                Some(reply)
            }
        }
    }

    /// The connection has ended, or could not be made. Each link paces its own dialling. The call ends
    /// once every server has failed it, and none has been heard in between.
    pub fn failed_on(
        &mut self,
        servers: &mut Servers,
        server: usize,
        refusal: Refusal,
    ) -> Option<ReplyBody> {
        self.copies.retain(|it| it.server != server);
        if let Some(until) = self.paused_until {
            return self.sit_out(servers.now(), until);
        }
        let is_in_background = self.wait == Wait::Subscription && !servers.expects_money;
        if is_in_background && servers.state(server).is_some_and(|it| it.is_crowded) {
            // A crowd is connecting, and most likely to every gateway.
            let pause = (servers.common.rng).random_range(RETRY_PAUSE..LONGEST_PAUSE_IN_A_CROWD);
            return Some(refusal.with_retry_after(pause).into());
        }
        self.unreached.insert(server, servers.now());
        (self.unreached).retain(|_, at| Some(*at) >= servers.common.heard_at);
        // Dials are spaced, so one copy may always be waiting for its own while another fails.
        if self.unreached.len() == servers.count {
            return Some(refusal.into());
        }
        self.failed.push(server);
        self.refusal = Some(refusal);
        self.doubt_twins(servers);
        match servers.common.backoff.is_on() && !self.copies.is_empty() {
            true => self.go_on(servers, Charge::RetryBudget(Extra::Move)),
            false => self.go_on(servers, Charge::Free),
        }
    }

    /// Called at each check for as long as the server is silent.
    pub fn silent_on(&mut self, servers: &mut Servers, server: usize) -> Option<ReplyBody> {
        if let Some(until) = self.paused_until {
            return self.sit_out(servers.now(), until);
        }
        let copy = self.copies.iter_mut().find(|it| it.server == server);
        let fresh = copy.filter(|it| !it.is_silent());
        let is_news = fresh
            .map(|it| it.silent_since = Some(servers.now()))
            .is_some();
        if is_news {
            self.doubt_twins(servers);
        }
        let reply = self.go_round(servers);
        // A copy probes its own gateway, which is enough for one failure.
        let is_second = self.copies.iter().filter(|it| it.is_silent()).count() > 1;
        let is_sure = (self.copies.last()).is_some_and(|it| servers.has_just_answered(it.server));
        if is_news && is_second && !is_sure {
            self.scout(servers, Charge::RetryBudget(Extra::Packet));
        }
        reply
    }

    /// The server is alive after all, or for the first time. Silent ones need not be waited for,
    /// and a copy that is only there because this one was silent would waste a slow link.
    pub fn heard_from(&mut self, servers: &mut Servers, server: usize) {
        if let Some(copy) = self.copies.iter_mut().find(|it| it.server == server) {
            if copy.silent_since.take().is_some() {
                (copy.was_silent, self.paused_until) = (true, None);
            }
            self.withdraw_spares(servers, server);
        }
    }

    /// Called at each of a listening phone's pings, to keep as many subscriptions as it wants.
    pub fn review(&mut self, servers: &mut Servers, server: usize) -> Option<ReplyBody> {
        self.may_double = true;
        self.withdraw_spares(servers, server);
        self.go_round(servers)
    }

    /// Whether an earlier copy, on another server, still has a chance.
    pub fn is_spare_on(&self, server: usize) -> bool {
        let first = self.copies.iter().find(|it| !it.is_silent());
        first.is_some_and(|it| it.server != server)
    }

    /// When another server that holds a copy was last heard, if that one's session is well.
    pub fn twin_heard_at(&self, servers: &Servers, server: usize) -> Option<Duration> {
        let mut others = self.copies.iter().filter(|it| it.server != server);
        others.find_map(|it| servers.heard_on_session_at(it.server))
    }

    /// Copies a call that a live `server` holds, if that `is_worth_it`. Returns false to be asked again.
    pub fn hedge(
        &mut self,
        servers: &mut Servers,
        server: usize,
        is_worth_it: impl FnOnce(&mut Self, &mut Servers) -> bool,
    ) -> bool {
        let is_elsewhere = |it: &Copy| it.server != server && !it.is_silent() && !it.is_overdue;
        let charge = Charge::RetryBudget(Extra::Hedge);
        let is_handled = self.copies.iter().any(is_elsewhere)
            || (is_worth_it(self, servers)
                && self.send_copy(servers, charge, false, Among::Promising) != Copied::OverBudget);
        let copies = self.copies.iter_mut();
        (copies.filter(|it| it.server == server)).for_each(|it| it.is_overdue = is_handled);
        is_handled
    }

    /// Whether a gateway that would take the copy has just said that it is quick enough. The one that has
    /// `held` the payment cannot be sure whose fault that is. If the other is late as well, so is the
    /// ledger or the pool, and a second proof would add to that. See `journal/ask-before-copying.md`.
    pub fn is_quicker_elsewhere(&mut self, servers: &mut Servers, held: Duration) -> bool {
        let now = servers.now();
        if held >= LONGEST_SHARED_WAIT {
            return true;
        }
        if let Some((server, at)) = self.asked {
            let condition = servers.condition_since(server, at);
            if condition.is_none() && now < at + servers.memory(server).round_trip().late_after() {
                return false;
            }
            self.asked = None;
            let Some(condition) = condition.filter(|it| !it.is_turning_away) else {
                // The next is asked. It does not count against this one, which may only be busy.
                self.untried.sort_by_key(|&it| it == server);
                return false;
            };
            let patience = patience_beside(CALM_PAYMENT + condition.shared_delay);
            // That delay may end at any time, and the holder's may not.
            self.asks_again_at = patience.min(held + held / 2);
            return held >= patience;
        }
        if held >= self.asks_again_at {
            let holders = self.copies.iter().map(|it| it.server);
            servers.put_other_zones_first(&mut self.untried, holders.clone());
            let is_free = |it: &&usize| !holders.clone().any(|holder| holder == **it);
            if let Some(&server) = self.untried.iter().find(is_free)
                && servers.spend(Extra::Packet)
            {
                self.asked = Some((server, now));
                self.send_scout(servers, server);
            }
        }
        false
    }

    fn may_be_taken(&self, servers: &Servers) -> bool {
        let has_gone_out = |it: &Copy| servers.has_sent(it.server, it.id);
        servers.common.patience.hushes && self.copies.iter().any(has_gone_out)
    }

    /// Gives the caller what is left of the pause, once that is over or no copy is.
    fn sit_out(&mut self, now: Duration, until: Duration) -> Option<ReplyBody> {
        let refusal = (self.refusal).take_if(|_| now >= until || self.copies.is_empty())?;
        Some(refusal.with_retry_after(until.saturating_sub(now)).into())
    }

    /// What ended one of a listener's connections may have ended the other too.
    fn doubt_twins(&self, servers: &mut Servers) {
        if self.wait == Wait::Subscription {
            self.copies.iter().for_each(|it| servers.doubt(it.server));
        }
    }

    fn copies_wanted(&self, servers: &Servers) -> usize {
        let is_watched = self.wait == Wait::Subscription && servers.expects_money;
        let is_spared = servers.phone().is_some_and(|it| it.pings.are_too_many());
        1 + usize::from(is_watched && self.may_double && !is_spared)
    }

    /// Keeps the copy on `server`. A payment that has gone out costs nothing more, so it stays too.
    fn withdraw_spares(&mut self, servers: &mut Servers, server: usize) {
        let (mut room, mut is_older) = (self.copies_wanted(servers) - 1, true);
        self.copies.retain(|copy| {
            is_older &= copy.server != server;
            if copy.server == server
                || (self.wait == Wait::SmallPayment && servers.has_sent(copy.server, copy.id))
            {
                return true;
            }
            if !copy.is_silent() && room > 0 {
                room -= 1;
                return true;
            }
            copy.withdraw(servers);
            if copy.is_silent() && is_older {
                servers.ranking.lost(servers.now(), copy.server, server);
            }
            false
        });
    }

    fn go_round(&mut self, servers: &mut Servers) -> Option<ReplyBody> {
        let now = servers.now();
        if now >= self.next_round {
            self.next_round = now + ROUND;
            self.untried = servers.order_now().unwrap_or_else(|| self.order.clone());
        }
        let is_gone = |it: &Copy| it.silent_since.is_some_and(|at| now - at >= GONE_AFTER);
        if !self.copies.iter().any(Copy::is_silent) {
            self.go_on(servers, Charge::Free)
        } else if self.may_move && self.copies.iter().any(is_gone) {
            let copies = self.copies.len();
            let extra = match self.wait {
                Wait::Subscription => Extra::Resubscribe,
                _ => Extra::Move,
            };
            let reply = self.go_on(servers, Charge::RetryBudget(extra));
            self.may_move = self.copies.len() == copies;
            reply
        } else {
            self.go_on(servers, Charge::RetryBudget(Extra::Retry))
        }
    }

    /// Sees that enough servers with a chance have the call, or ends it if none has it at all.
    fn go_on(&mut self, servers: &mut Servers, charge: Charge) -> Option<ReplyBody> {
        let hopeful = self.copies.iter().filter(|it| !it.is_silent()).count();
        let racing = self.copies.len() > hopeful;
        // With two gateways silent, the fault is more likely the phone's own, and its scouts are out.
        let is_recent = |it: &&Copy| it.is_silent() && servers.now() - it.since < RETRY_PAUSE;
        let among = match self.copies.iter().filter(is_recent).count() {
            2.. if servers.can_scout() => Among::Heard,
            _ => Among::Promising,
        };
        for _ in hopeful..self.copies_wanted(servers) {
            self.send_copy(servers, charge, racing, among);
        }
        if !self.copies.is_empty() {
            return None;
        }
        let copied = self.send_copy(servers, charge, false, Among::All);
        let refusal = self.refusal.take_if(|_| copied != Copied::Yes)?;
        let pause = refusal.retry_after().max(PAUSE_IN_DEBT);
        Some(match copied {
            // The caller's own retry is a new call, which only this can slow.
            Copied::OverBudget => refusal.with_retry_after(pause).into(),
            _ => refusal.into(),
        })
    }

    fn has_scouted(&self, server: usize) -> bool {
        self.scouts.iter().any(|it| it.server == server)
    }

    /// A phone probes the next gateways, so that it knows where to go if it must.
    fn scout(&mut self, servers: &mut Servers, charge: Charge) {
        for _ in 0..servers.scouts_at_once() {
            let next = self.untried.iter().find(|&&it| !self.has_scouted(it));
            let Some(&server) = next.filter(|_| charge.pay(servers)) else {
                break;
            };
            self.send_scout(servers, server);
        }
    }

    fn send_scout(&mut self, servers: &mut Servers, server: usize) {
        (self.scouts).push(servers.change(server, |link, scope| link.scout(scope)));
    }

    fn send_copy(
        &mut self,
        servers: &mut Servers,
        charge: Charge,
        racing: bool,
        among: Among,
    ) -> Copied {
        let backoff = servers.common.backoff;
        if !charge.pay(servers) {
            return Copied::OverBudget;
        }
        let is_charged = matches!(charge, Charge::RetryBudget(Extra::Hedge | Extra::Retry));
        let has_scouts = among == Among::Promising && !self.scouts.is_empty();
        if (has_scouts && self.place(servers, is_charged, racing, Among::Heard))
            || self.place(servers, is_charged, racing, among)
        {
            return Copied::Yes;
        }
        if is_charged {
            servers.common.budget.refund();
        }
        servers.common.backoff = backoff;
        Copied::NoServer
    }

    /// Returns whether a server took the copy.
    fn place(
        &mut self,
        servers: &mut Servers,
        is_charged: bool,
        is_racing: bool,
        among: Among,
    ) -> bool {
        let now = servers.now();
        let is_spare =
            self.wait == Wait::Subscription && self.copies.iter().any(|it| !it.is_silent());
        let mut passed_over = Vec::new();
        servers.put_other_zones_first(&mut self.untried, self.copies.iter().map(|it| it.server));
        (self.untried).sort_by_key(|server| self.unreached.get(server).copied());
        if is_charged {
            // A call may get only one retry, so those of successive calls must not all go the same way.
            (self.untried).sort_by_cached_key(|&server| servers.refused_at(server));
        }
        let mut at = 0;
        while let Some(&server) = self.untried.get(at) {
            at += 1;
            let has_it = self.copies.iter().any(|it| it.server == server);
            let is_fit =
                || servers.is_promising(server) && (!is_racing || servers.may_stand_in(server));
            let takes_spares = || servers.state(server).is_none_or(|it| it.takes_spares(now));
            if has_it || (among != Among::All && !is_fit()) || (is_spare && !takes_spares()) {
                continue;
            }
            if among == Among::Heard && servers.refused_at(server).is_some() {
                continue;
            }
            if among == Among::Heard && !servers.has_just_answered(server) {
                passed_over.extend(self.has_scouted(server).then_some(server));
                continue;
            }
            at -= 1;
            self.untried.remove(at);
            let (id, body) = (self.id, self.body.clone());
            let is_steady = self.is_steady && self.copies.len() < 2;
            let caller = Caller::Delivery {
                id,
                is_racing,
                is_steady,
            };
            match servers.change(server, |link, scope| link.submit(scope, body, caller)) {
                Ok(id) => {
                    self.copies.push(Copy {
                        server,
                        id,
                        since: now,
                        is_charged,
                        silent_since: None,
                        was_silent: false,
                        is_overdue: false,
                    });
                    self.failed.extend(passed_over);
                    self.next_round = now + ROUND;
                    return true;
                }
                // What a server said explains more than that another is down.
                Err(refusal) => _ = self.refusal.get_or_insert(refusal),
            }
        }
        false
    }

    fn record(&self, servers: &mut Servers, winner: &Copy, reply: &ReplyBody) {
        // The least round trip is its server's distance, and no fault.
        let distance = servers.memory(winner.server).least_round_trip();
        let (now, ranking) = (servers.now(), &mut servers.ranking);
        let receipt = match reply {
            ReplyBody::Outcome(it) if matches!(it.outcome, Some(Outcome::Committed(_))) => Some(it),
            _ => None,
        };
        if let Some(receipt) = receipt {
            ranking.handle_receipt(now);
            ranking.handle_distance(
                winner.server,
                Duration::from_millis(receipt.distance_ms.into()),
            );
        }
        let is_lost = |it: &Copy| it.is_silent() || ranking.is_resting(now, it.server);
        if winner.is_charged
            && !matches!(reply, ReplyBody::Refusal(_))
            && self.copies.iter().all(is_lost)
            && !ranking.is_in_outage(now)
        {
            servers.common.budget.refund();
        }
        let is_payment = self.wait == Wait::SmallPayment;
        let is_slow = |it: &Copy| it.is_overdue || (it.was_silent && is_payment);
        let is_overtaken = |it: &&Copy| it.since < winner.since && (it.is_silent() || is_slow(it));
        let overtaken = self.copies.iter().filter(is_overtaken).map(|it| it.server);
        let losers = overtaken.chain(self.failed.iter().copied());
        (losers.filter(|&it| it != winner.server))
            .for_each(|it| ranking.lost(now, it, winner.server));
        if receipt.is_some() && is_payment {
            let took = (now - winner.since).saturating_sub(distance.unwrap_or_default());
            ranking.paid(now, winner.server, took);
        }
    }
}

/// A payment that is queued in the pool is refused only a promise.
fn is_turned_away(refusal: &Refusal) -> bool {
    matches!(refusal.cause(), Cause::Overloaded | Cause::PoolFull) && !refusal.is_queued
}
