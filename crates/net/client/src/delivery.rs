//! One call of a client, on its way through as many servers as it takes. Every call is safe to
//! repeat, so it may be on several at once, and the first answer ends it. Each try after the
//! first is charged to the client's budget.

use std::{
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tally_api::{CallBody, Cause, Refusal, ReplyBody, pb::outcome_response::Outcome};
use tally_timing::{RETRY_PAUSE, STALL};
use tokio::time::Instant;

use crate::{
    Sent,
    budget::Extra,
    client::Servers,
    link::{Caller, Scout, Wait},
    sent::Done,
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

pub(crate) struct Delivery {
    /// Weak, or a call in flight would keep its own link alive.
    servers: Weak<Servers>,
    pub body: CallBody,
    wait: Wait,
    order: Vec<usize>,
    state: Mutex<Progress>,
}

struct Progress {
    done: Option<Done>,
    /// The servers that it has not been sent to in this round, best first.
    untried: Vec<usize>,
    /// It is a subscription that may be kept at two gateways.
    may_double: bool,
    /// Oldest first.
    copies: Vec<Copy>,
    scouts: Vec<(usize, Scout)>,
    /// Servers that failed this call. That counts against them only if another answers it.
    failed: Vec<usize>,
    refusal: Option<Refusal>,
    next_round: Instant,
    may_move: bool,
}

struct Copy {
    server: usize,
    id: u64,
    since: Instant,
    is_charged: bool,
    silent_since: Option<Instant>,
    was_silent: bool,
    /// Its server is alive, and has held this call for too long.
    is_overdue: bool,
}

impl Copy {
    fn is_silent(&self) -> bool {
        self.silent_since.is_some()
    }

    fn withdraw(&self, servers: &Servers) {
        let link = servers.link(self.server);
        if self.is_charged && !link.has_sent(self.id) {
            servers.budget.lock().refund();
        }
        link.cancel(self.id);
    }
}

/// What the next copy or scout costs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Charge {
    /// No live server has worked on this call, or a listener wants it at two.
    Free,
    Budget(Extra),
}

impl Charge {
    /// Returns false if the budget is spent.
    fn pay(self, servers: &Servers) -> bool {
        match self {
            Self::Free => true,
            Self::Budget(extra) => servers.spend(extra),
        }
    }
}

enum Next {
    Wait,
    Answer(ReplyBody),
    Drop,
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

impl Delivery {
    pub fn start(servers: &Arc<Servers>, order: Vec<usize>, body: CallBody, done: Done) -> Sent {
        let state = Mutex::new(Progress {
            done: Some(done),
            untried: order.clone(),
            // Or the second might be in the same zone. The first session brings the zones.
            may_double: servers.has_directory(),
            copies: Vec::new(),
            scouts: Vec::new(),
            failed: Vec::new(),
            refusal: None,
            next_round: Instant::now(),
            may_move: true,
        });
        let delivery = Arc::new(Self {
            servers: Arc::downgrade(servers),
            wait: Wait::of(&body),
            body,
            order,
            state,
        });
        servers.budget.lock().handle_new_call(servers.now());
        if delivery.wait == Wait::SmallPayment {
            servers.ranking.lock().handle_payment(servers.now());
        }
        delivery.step(|servers, progress| {
            let next = delivery.go_on(servers, progress, Charge::Free);
            if delivery.wait == Wait::SmallPayment && servers.wants_scouts(delivery.order[0]) {
                delivery.scout(servers, progress, Charge::Free);
            }
            next
        });
        Sent::by(&delivery)
    }

    pub fn cancel(&self) {
        self.step(|_, _| Next::Drop);
    }

    pub fn answer_from(self: &Arc<Self>, server: usize, reply: ReplyBody) {
        self.step(|servers, progress| {
            let copy = progress.copies.iter().position(|it| it.server == server);
            let copy = copy.map(|at| progress.copies.remove(at));
            if self.wait == Wait::SmallPayment
                && matches!(&reply, ReplyBody::Refusal(it) if it.cause() == Cause::Overloaded)
            {
                (servers.ranking.lock()).handle_shed_payment(servers.now(), server);
            }
            match reply {
                ReplyBody::Refusal(refusal) if refusal.cause().is_local_to_server() => {
                    if refusal.cause() == Cause::Unavailable {
                        progress.failed.push(server);
                    }
                    servers.ranking.lock().refused(servers.now(), server);
                    progress.refusal = Some(refusal);
                    self.doubt_twins(servers, progress);
                    self.go_on(servers, progress, Charge::Budget(Extra::Retry))
                }
                // A copy that is only there for speed must not spoil the first one's chance.
                ReplyBody::Refusal(refusal)
                    if refusal.cause().is_temporary()
                        && progress.copies.iter().any(|it| !it.is_silent()) =>
                {
                    progress.refusal = Some(refusal);
                    Next::Wait
                }
                reply => {
                    if let Some(copy) = copy {
                        self.record(servers, progress, &copy, &reply);
                    }
                    Next::Answer(reply)
                }
            }
        });
    }

    /// The connection has ended, or could not be made. Each link paces its own dialling.
    pub fn failed_on(self: &Arc<Self>, server: usize, refusal: Refusal) {
        self.step(|servers, progress| {
            progress.copies.retain(|it| it.server != server);
            if self.is_in_background(servers) && servers.link(server).is_crowded() {
                // A crowd is connecting, and most likely to every gateway.
                let pause = rand::random_range(RETRY_PAUSE..LONGEST_PAUSE_IN_A_CROWD);
                return Next::Answer(refusal.with_retry_after(pause).into());
            }
            progress.failed.push(server);
            progress.refusal = Some(refusal);
            self.doubt_twins(servers, progress);
            self.go_on(servers, progress, Charge::Free)
        });
    }

    fn is_in_background(&self, servers: &Servers) -> bool {
        self.wait == Wait::Subscription && !servers.expects_money()
    }

    /// Whether a link may send something more for this call.
    pub fn spend(&self, extra: Extra) -> bool {
        (self.servers.upgrade()).is_some_and(|servers| servers.spend(extra))
    }

    /// Called at each check for as long as the server is silent.
    pub fn silent_on(self: &Arc<Self>, server: usize) {
        self.step(|servers, progress| {
            let copy = progress.copies.iter_mut().find(|it| it.server == server);
            let fresh = copy.filter(|it| !it.is_silent());
            let is_news = fresh
                .map(|it| it.silent_since = Some(Instant::now()))
                .is_some();
            if is_news {
                self.doubt_twins(servers, progress);
            }
            let next = self.go_round(servers, progress);
            let newest = progress.copies.last().map(|it| servers.link(it.server));
            // A copy probes its own gateway, which is enough for one failure.
            let is_second = progress.copies.iter().filter(|it| it.is_silent()).count() > 1;
            if is_news && is_second && !newest.is_some_and(|it| it.has_just_answered()) {
                self.scout(servers, progress, Charge::Budget(Extra::Packet));
            }
            next
        });
    }

    /// The server is alive after all, or for the first time. Silent ones need not be waited for,
    /// and a copy that is only there because this one was silent would waste a slow link.
    pub fn heard_from(self: &Arc<Self>, server: usize) {
        self.step(|servers, progress| {
            if let Some(copy) = progress.copies.iter_mut().find(|it| it.server == server) {
                copy.was_silent |= copy.silent_since.take().is_some();
                self.withdraw_spares(servers, progress, server);
            }
            Next::Wait
        });
    }

    /// Called at each of a listening phone's pings, to keep as many subscriptions as it wants.
    pub fn review(self: &Arc<Self>, server: usize) {
        self.step(|servers, progress| {
            progress.may_double = true;
            self.withdraw_spares(servers, progress, server);
            self.go_round(servers, progress)
        });
    }

    /// Whether an earlier copy, on another server, still has a chance.
    pub fn is_spare_on(&self, server: usize) -> bool {
        let progress = self.state.lock();
        let first = progress.copies.iter().find(|it| !it.is_silent());
        first.is_some_and(|it| it.server != server)
    }

    /// When another server that holds a copy was last heard, if that one's session is well.
    pub fn twin_heard_at(&self, server: usize) -> Option<Instant> {
        let (servers, progress) = (self.servers.upgrade()?, self.state.lock());
        let mut others = progress.copies.iter().filter(|it| it.server != server);
        others.find_map(|it| servers.link(it.server).heard_on_session_at())
    }

    /// What ended one of a listener's connections may have ended the other too.
    fn doubt_twins(&self, servers: &Servers, progress: &Progress) {
        if self.wait == Wait::Subscription {
            (progress.copies.iter()).for_each(|it| servers.link(it.server).doubt());
        }
    }

    /// A live server has `held` this payment for too long. Returns `false` to be told again.
    pub fn overdue_on(self: &Arc<Self>, server: usize, held: Duration) -> bool {
        self.hedge(server, |servers| servers.is_worth_a_copy(server, held))
    }

    /// Copies this read if the client has left `server`. Returns `false` if it has not.
    pub fn follow_payments(self: &Arc<Self>, server: usize) -> bool {
        self.hedge(server, |servers| {
            servers
                .ranking
                .lock()
                .reads_should_leave(servers.now(), server)
        })
    }

    fn hedge(self: &Arc<Self>, server: usize, is_worth_it: impl FnOnce(&Servers) -> bool) -> bool {
        let mut is_handled = true;
        self.step(|servers, progress| {
            let is_elsewhere = |it: &Copy| it.server != server && !it.is_silent() && !it.is_overdue;
            let charge = Charge::Budget(Extra::Hedge);
            is_handled = progress.copies.iter().any(is_elsewhere)
                || (is_worth_it(servers)
                    && self.send_copy(servers, progress, charge, false, Among::Promising)
                        != Copied::OverBudget);
            let copies = progress.copies.iter_mut();
            (copies.filter(|it| it.server == server)).for_each(|it| it.is_overdue = is_handled);
            Next::Wait
        });
        is_handled
    }

    /// Runs `change` unless the call has ended, and calls back with no lock held.
    fn step(&self, change: impl FnOnce(&Servers, &mut Progress) -> Next) {
        let Some(servers) = self.servers.upgrade() else {
            return;
        };
        let mut progress = self.state.lock();
        if progress.done.is_none() {
            return;
        }
        let reply = match change(&servers, &mut progress) {
            Next::Wait => return,
            Next::Answer(reply) => Some(reply),
            Next::Drop => None,
        };
        let (done, copies) = (progress.done.take(), mem::take(&mut progress.copies));
        progress.scouts.clear();
        drop(progress);
        for copy in copies {
            copy.withdraw(&servers);
        }
        if let Some((done, reply)) = done.zip(reply) {
            done(reply);
        }
    }

    fn copies_wanted(&self, servers: &Servers, progress: &Progress) -> usize {
        let is_watched = self.wait == Wait::Subscription && servers.expects_money();
        1 + usize::from(is_watched && progress.may_double)
    }

    /// Keeps the copy on `server`. A payment that has gone out costs nothing more, so it stays too.
    fn withdraw_spares(&self, servers: &Servers, progress: &mut Progress, server: usize) {
        let (mut room, mut is_older) = (self.copies_wanted(servers, progress) - 1, true);
        progress.copies.retain(|copy| {
            let link = servers.link(copy.server);
            is_older &= copy.server != server;
            if copy.server == server || (self.wait == Wait::SmallPayment && link.has_sent(copy.id))
            {
                return true;
            }
            if !copy.is_silent() && room > 0 {
                room -= 1;
                return true;
            }
            copy.withdraw(servers);
            if copy.is_silent() && is_older {
                (servers.ranking.lock()).lost(servers.now(), copy.server, server);
            }
            false
        });
    }

    fn go_round(self: &Arc<Self>, servers: &Servers, progress: &mut Progress) -> Next {
        let now = Instant::now();
        if now >= progress.next_round {
            progress.next_round = now + ROUND;
            progress.untried = servers.order_now().unwrap_or_else(|| self.order.clone());
        }
        let is_gone = |it: &Copy| it.silent_since.is_some_and(|at| at.elapsed() >= GONE_AFTER);
        if !progress.copies.iter().any(Copy::is_silent) {
            self.go_on(servers, progress, Charge::Free)
        } else if progress.may_move && progress.copies.iter().any(is_gone) {
            let copies = progress.copies.len();
            let extra = match self.wait {
                Wait::Subscription => Extra::Resubscribe,
                _ => Extra::Move,
            };
            let next = self.go_on(servers, progress, Charge::Budget(extra));
            progress.may_move = progress.copies.len() == copies;
            next
        } else {
            self.go_on(servers, progress, Charge::Budget(Extra::Retry))
        }
    }

    /// Sees that enough servers with a chance have the call, or ends it if none has it at all.
    fn go_on(self: &Arc<Self>, servers: &Servers, progress: &mut Progress, charge: Charge) -> Next {
        let hopeful = progress.copies.iter().filter(|it| !it.is_silent()).count();
        let racing = progress.copies.len() > hopeful;
        // With two gateways silent, the fault is more likely the phone's own, and its scouts are out.
        let is_recent = |it: &&Copy| it.is_silent() && it.since.elapsed() < RETRY_PAUSE;
        let among = match progress.copies.iter().filter(is_recent).count() {
            2.. if servers.can_scout() => Among::Heard,
            _ => Among::Promising,
        };
        for _ in hopeful..self.copies_wanted(servers, progress) {
            self.send_copy(servers, progress, charge, racing, among);
        }
        if !progress.copies.is_empty() {
            return Next::Wait;
        }
        let copied = self.send_copy(servers, progress, charge, false, Among::All);
        match progress.refusal.take_if(|_| copied != Copied::Yes) {
            // The caller's own retry is a new call, which only this can slow.
            Some(refusal) if copied == Copied::OverBudget => {
                let pause = refusal.retry_after().max(PAUSE_IN_DEBT);
                Next::Answer(refusal.with_retry_after(pause).into())
            }
            Some(refusal) => Next::Answer(refusal.into()),
            None => Next::Wait,
        }
    }

    /// A phone probes the next gateways, so that it knows where to go if it must.
    fn scout(&self, servers: &Servers, progress: &mut Progress, charge: Charge) {
        let is_new = |server: &usize| !progress.scouts.iter().any(|it| it.0 == *server);
        let next = progress.untried.iter().copied().filter(is_new);
        let scouts: Vec<_> = (next.take(servers.scouts_at_once()))
            .take_while(|_| charge.pay(servers))
            .map(|server| (server, servers.link(server).scout()))
            .collect();
        progress.scouts.extend(scouts);
    }

    fn send_copy(
        self: &Arc<Self>,
        servers: &Servers,
        progress: &mut Progress,
        charge: Charge,
        racing: bool,
        among: Among,
    ) -> Copied {
        if !charge.pay(servers) {
            return Copied::OverBudget;
        }
        let is_charged = matches!(charge, Charge::Budget(Extra::Hedge | Extra::Retry));
        let has_scouts = among == Among::Promising && !progress.scouts.is_empty();
        if (has_scouts && self.place(servers, progress, is_charged, racing, Among::Heard))
            || self.place(servers, progress, is_charged, racing, among)
        {
            return Copied::Yes;
        }
        if is_charged {
            servers.budget.lock().refund();
        }
        Copied::NoServer
    }

    /// Returns whether a server took the copy.
    fn place(
        self: &Arc<Self>,
        servers: &Servers,
        progress: &mut Progress,
        is_charged: bool,
        racing: bool,
        among: Among,
    ) -> bool {
        let is_spare =
            self.wait == Wait::Subscription && progress.copies.iter().any(|it| !it.is_silent());
        let mut passed_over = Vec::new();
        servers.put_other_zones_first(
            &mut progress.untried,
            progress.copies.iter().map(|it| it.server),
        );
        if is_charged {
            // A call may get only one retry, so those of successive calls must not all go the same way.
            (progress.untried).sort_by_cached_key(|&server| servers.refused_at(server));
        }
        let mut at = 0;
        while let Some(&server) = progress.untried.get(at) {
            at += 1;
            let link = servers.link(server);
            let has_it = progress.copies.iter().any(|it| it.server == server);
            let is_fit = || link.is_promising() && (!racing || link.may_stand_in());
            if has_it || (among != Among::All && !is_fit()) || (is_spare && !link.takes_spares()) {
                continue;
            }
            if among == Among::Heard && servers.refused_at(server).is_some() {
                continue;
            }
            if among == Among::Heard && !link.has_just_answered() {
                let was_asked = progress.scouts.iter().any(|it| it.0 == server);
                passed_over.extend(was_asked.then_some(server));
                continue;
            }
            at -= 1;
            progress.untried.remove(at);
            let caller = Caller::Delivery((self.clone(), server), racing);
            match link.submit(self.body.clone(), caller) {
                Ok(id) => {
                    let since = Instant::now();
                    progress.copies.push(Copy {
                        server,
                        id,
                        since,
                        is_charged,
                        silent_since: None,
                        was_silent: false,
                        is_overdue: false,
                    });
                    progress.failed.extend(passed_over);
                    progress.next_round = since + ROUND;
                    return true;
                }
                // What a server said explains more than that another is down.
                Err((_, refusal)) => _ = progress.refusal.get_or_insert(refusal),
            }
        }
        false
    }

    fn record(&self, servers: &Servers, progress: &Progress, winner: &Copy, reply: &ReplyBody) {
        let receipt = match reply {
            ReplyBody::Outcome(it) if matches!(it.outcome, Some(Outcome::Committed(_))) => Some(it),
            _ => None,
        };
        if let Some(receipt) = receipt {
            let mut ranking = servers.ranking.lock();
            ranking.handle_receipt(servers.now());
            ranking.handle_distance(
                winner.server,
                Duration::from_millis(receipt.distance_ms.into()),
            );
        }
        let is_lost = |it: &Copy| {
            it.is_silent() || servers.ranking.lock().is_resting(servers.now(), it.server)
        };
        if winner.is_charged
            && !matches!(reply, ReplyBody::Refusal(_))
            && progress.copies.iter().all(is_lost)
            && !servers.ranking.lock().is_in_outage(servers.now())
        {
            servers.budget.lock().refund();
        }
        let is_sample = receipt.is_some() && self.wait == Wait::SmallPayment;
        let is_slow =
            |it: &Copy| it.is_overdue || (it.was_silent && self.wait == Wait::SmallPayment);
        let is_overtaken = |it: &&Copy| it.since < winner.since && (it.is_silent() || is_slow(it));
        let overtaken = progress.copies.iter().filter(is_overtaken);
        let mut losers = (overtaken.map(|it| it.server))
            .chain(progress.failed.iter().copied())
            .filter(|&it| it != winner.server)
            .peekable();
        if is_sample || losers.peek().is_some() {
            let took =
                (winner.since.elapsed()).saturating_sub(servers.link(winner.server).distance());
            let (now, mut ranking) = (servers.now(), servers.ranking.lock());
            losers.for_each(|server| ranking.lost(now, server, winner.server));
            if is_sample {
                ranking.paid(now, winner.server, took);
            }
        }
    }
}
