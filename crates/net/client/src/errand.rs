//! One call of a client, on its way through as many servers as it takes. Every call is safe to
//! repeat, so it may be on two at once, and the first answer ends it.

use std::{
    mem,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tally_api::{CallBody, Cause, Refusal, ReplyBody, pb::outcome_response::Outcome};
use tally_timing::RETRY_PAUSE;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    failover::Servers,
    link::{Caller, Shared, Wait},
};

type Done = Box<dyn FnOnce(ReplyBody) + Send>;

/// A call under way. Dropping this does nothing.
#[derive(Default)]
pub struct Sent(Option<Place>);

enum Place {
    Link(Weak<Shared>, u64),
    Errand(Weak<Errand>),
}

impl Sent {
    pub(crate) fn on_link(link: &Arc<Shared>, id: u64) -> Self {
        Self(Some(Place::Link(Arc::downgrade(link), id)))
    }

    /// Tells the server that nobody waits, and drops the callback if it has not been called.
    pub fn cancel(self) {
        match self.0 {
            Some(Place::Link(link, id)) if let Some(link) = link.upgrade() => link.cancel(id),
            Some(Place::Errand(errand)) if let Some(errand) = errand.upgrade() => {
                errand.step(|_, _| Next::Drop);
            }
            _ => {}
        }
    }

    /// The reply to what `send` sends. Dropping the future cancels the call.
    pub(crate) async fn reply(send: impl FnOnce(Done) -> Self) -> ReplyBody {
        struct CancelOnDrop(Sent);
        impl Drop for CancelOnDrop {
            fn drop(&mut self) {
                mem::take(&mut self.0).cancel();
            }
        }
        let (sender, reply) = oneshot::channel();
        let mut sent = CancelOnDrop(send(Box::new(|body| _ = sender.send(body))));
        let reply = reply.await;
        sent.0 = Self::default();
        reply.unwrap_or_else(|_| Refusal::new(Cause::Unavailable, "the link has closed").into())
    }
}

pub(crate) struct Errand {
    /// Weak, or a call in flight would keep its own link alive.
    servers: Weak<Servers>,
    body: CallBody,
    order: Vec<usize>,
    state: Mutex<Progress>,
}

struct Progress {
    done: Option<Done>,
    /// By position in `order`.
    tried: Vec<bool>,
    copies: Vec<Copy>,
    /// Servers that failed this call. That counts against them only if another answers it.
    failed: Vec<usize>,
    refusal: Option<Refusal>,
    /// While its only copies are on silent servers, it goes round the others again from then.
    next_round: Instant,
}

struct Copy {
    server: usize,
    id: u64,
    since: Instant,
    is_silent: bool,
}

enum Next {
    Wait,
    Answer(ReplyBody),
    Drop,
}

impl Errand {
    pub fn start(servers: &Arc<Servers>, order: Vec<usize>, body: CallBody, done: Done) -> Sent {
        let state = Mutex::new(Progress {
            done: Some(done),
            tried: vec![false; order.len()],
            copies: Vec::new(),
            failed: Vec::new(),
            refusal: None,
            next_round: Instant::now(),
        });
        let servers = Arc::downgrade(servers);
        let errand = Arc::new(Self {
            servers,
            body,
            order,
            state,
        });
        errand.step(|servers, progress| errand.go_on(servers, progress));
        Sent(Some(Place::Errand(Arc::downgrade(&errand))))
    }

    pub fn answer_from(self: &Arc<Self>, server: usize, reply: ReplyBody) {
        self.step(|servers, progress| {
            let copy = progress.copies.iter().position(|it| it.server == server);
            let copy = copy.map(|at| progress.copies.swap_remove(at));
            match reply {
                ReplyBody::Refusal(refusal) if refusal.cause().is_local_to_server() => {
                    if refusal.cause() == Cause::Unavailable {
                        progress.failed.push(server);
                    }
                    progress.refusal = Some(refusal);
                    self.go_on(servers, progress)
                }
                // A copy that is only there for speed must not spoil the first one's chance.
                ReplyBody::Refusal(refusal)
                    if refusal.cause().is_temporary()
                        && progress.copies.iter().any(|it| !it.is_silent) =>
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

    /// Called at each check for as long as the server is silent.
    pub fn silent_on(self: &Arc<Self>, server: usize) {
        self.step(|servers, progress| {
            let copies = progress.copies.iter_mut();
            copies
                .filter(|it| it.server == server)
                .for_each(|it| it.is_silent = true);
            let now = Instant::now();
            if now >= progress.next_round {
                progress.next_round = now + RETRY_PAUSE / 2;
                progress.tried.fill(false);
            }
            self.go_on(servers, progress)
        });
    }

    /// The server is alive after all, or for the first time. Silent ones need not be waited for,
    /// and a copy that is only there because this one was silent would waste a slow link.
    pub fn heard_from(self: &Arc<Self>, server: usize) {
        self.step(|servers, progress| {
            let Some(at) = progress.copies.iter().position(|it| it.server == server) else {
                return Next::Wait;
            };
            let mut kept = progress.copies.swap_remove(at);
            kept.is_silent = false;
            let now = Instant::now();
            for copy in mem::take(&mut progress.copies) {
                servers.links[copy.server].shared().cancel(copy.id);
                if copy.since < kept.since {
                    servers.standing.lock().lost(now, copy.server);
                }
            }
            progress.copies.push(kept);
            Next::Wait
        });
    }

    pub fn overdue_on(self: &Arc<Self>, server: usize) {
        self.step(|servers, progress| {
            if progress.copies.len() == 1
                && servers
                    .standing
                    .lock()
                    .may_copy_from(Instant::now(), server)
            {
                self.send_copy(servers, progress, false, true);
            }
            Next::Wait
        });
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
        drop(progress);
        for copy in copies {
            servers.links[copy.server].shared().cancel(copy.id);
        }
        if let Some((done, reply)) = done.zip(reply) {
            done(reply);
        }
    }

    /// Sees that some server with a chance has the call, or ends it if none has it at all.
    fn go_on(self: &Arc<Self>, servers: &Servers, progress: &mut Progress) -> Next {
        let racing = !progress.copies.is_empty();
        let is_placed = progress.copies.iter().any(|it| !it.is_silent)
            || self.send_copy(servers, progress, racing, true)
            || racing
            || self.send_copy(servers, progress, false, false);
        match progress.refusal.take_if(|_| !is_placed) {
            Some(refusal) => Next::Answer(refusal.into()),
            None => Next::Wait,
        }
    }

    fn send_copy(
        self: &Arc<Self>,
        servers: &Servers,
        progress: &mut Progress,
        racing: bool,
        only_promising: bool,
    ) -> bool {
        for (&server, tried) in self.order.iter().zip(&mut progress.tried) {
            let link = servers.links[server].shared();
            let has_it = progress.copies.iter().any(|it| it.server == server);
            if *tried || has_it || (only_promising && !link.is_promising()) {
                continue;
            }
            *tried = true;
            match link.submit(
                self.body.clone(),
                Caller::Errand((self.clone(), server), racing),
            ) {
                Ok(id) => {
                    let since = Instant::now();
                    progress.copies.push(Copy {
                        server,
                        id,
                        since,
                        is_silent: false,
                    });
                    progress.next_round = since + RETRY_PAUSE / 2;
                    return true;
                }
                // What a server said explains more than that another is down.
                Err((_, refusal)) => _ = progress.refusal.get_or_insert(refusal),
            }
        }
        false
    }

    fn record(&self, servers: &Servers, progress: &Progress, winner: &Copy, reply: &ReplyBody) {
        let is_receipt = matches!(reply, ReplyBody::Outcome(it) if matches!(it.outcome, Some(Outcome::Committed(_))));
        let is_sample = is_receipt && Wait::of(&self.body) == Wait::SmallPayment;
        let overtaken = progress.copies.iter().filter(|it| it.since < winner.since);
        let mut losers = (overtaken.map(|it| it.server))
            .chain(progress.failed.iter().copied())
            .peekable();
        if is_sample || losers.peek().is_some() {
            let (now, mut standing) = (Instant::now(), servers.standing.lock());
            losers
                .filter(|&it| it != winner.server)
                .for_each(|server| standing.lost(now, server));
            if is_sample {
                standing.paid(now, winner.server, now - winner.since);
            }
        }
    }
}
