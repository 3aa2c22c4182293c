//! One session to one server, reopened whenever it breaks or goes silent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use parking_lot::Mutex;
use tally_api::{
    CallBody, Cause, MAX_CALLS_PER_SECOND, MAX_MESSAGE_BYTES, Refusal, ReplyBody, Request,
    Response, frames,
    pb::{self, tally_client::TallyClient},
};
use tokio::{
    sync::{Notify, mpsc, oneshot},
    task::AbortHandle,
    time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout},
};
use tonic::transport::Channel;

use crate::pace::{LONGEST_HOLD, Pace, Turn};

const MAX_CALLS_IN_FLIGHT: usize = 1 << 18;
const FIRST_RETRY: Duration = Duration::from_millis(25);
const LONGEST_RETRY: Duration = Duration::from_millis(500);
/// Silence is counted in this many checks, not by the clock, so that a client that was itself
/// frozen does not blame the server.
const CHECKS_OF_PATIENCE: u32 = 4;

/// How long a link waits on a server that says nothing, not even to a ping.
#[derive(Debug, Clone, Copy)]
pub struct Patience {
    pub silence: Duration,
    /// A large call holds up the ping behind it, so it earns more time at this rate.
    pub bytes_per_second: usize,
    pub connect: Duration,
    /// The server's limit, if it has one. Calls past it wait their turn.
    pub calls_per_second: Option<u32>,
}

impl Patience {
    /// Five slow mobile round trips.
    pub const WALLET: Self = Self {
        silence: Duration::from_secs(1),
        bytes_per_second: 64 << 10,
        connect: Duration::from_secs(20),
        calls_per_second: Some(MAX_CALLS_PER_SECOND),
    };
    pub const SERVER: Self = Self {
        silence: Duration::from_millis(400),
        bytes_per_second: 16 << 20,
        connect: Duration::from_secs(2),
        calls_per_second: None,
    };
}

type Completion = Box<dyn FnOnce(ReplyBody) + Send>;

/// Clones share the session, which ends with the last of them.
#[derive(Clone)]
pub struct Link {
    shared: Arc<Shared>,
    _driver: Arc<AbortOnDrop>,
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    up: AtomicBool,
    came_up: Notify,
    became_busy: Notify,
}

#[derive(Default)]
struct State {
    /// Present while a session is open.
    queues: Option<Queues>,
    pace: Option<Pace>,
    last_id: u64,
    in_flight: HashMap<u64, Completion>,
    /// Those in flight that the server may hold. They start no pings, which would keep a phone's
    /// radio awake; the channel's slower keep-alive finds a silent server for them.
    long_polls: HashSet<u64>,
    largest_unheard_call: usize,
    last_failure: Option<String>,
}

struct Queues {
    /// An item with no call is a ping.
    outgoing: mpsc::UnboundedSender<Option<pb::Call>>,
    /// Apart from the others, so that no ping waits behind them.
    held: mpsc::UnboundedSender<(Instant, pb::Call)>,
}

impl State {
    fn expects_an_answer(&self) -> bool {
        self.in_flight.len() > self.long_polls.len()
    }
}

impl Link {
    /// Starts connecting in the background. Call it inside a Tokio runtime.
    pub fn new(channel: Channel, patience: Patience) -> Self {
        let shared = Arc::<Shared>::default();
        let pace = |limit| Pace::new(Instant::now(), limit);
        shared.state.lock().pace = patience.calls_per_second.map(pace);
        let driver = tokio::spawn(keep_open(shared.clone(), channel, patience));
        Self {
            shared,
            _driver: Arc::new(AbortOnDrop(driver.abort_handle())),
        }
    }

    pub fn is_up(&self) -> bool {
        self.shared.up.load(Relaxed)
    }

    pub async fn wait_until_up(&self) {
        loop {
            let came_up = self.shared.came_up.notified();
            if self.is_up() {
                return;
            }
            came_up.await;
        }
    }

    /// Why the link is down, once an attempt to connect has failed.
    pub fn failure(&self) -> Option<String> {
        self.shared.state.lock().last_failure.clone()
    }

    pub fn calls_in_flight(&self) -> usize {
        self.shared.state.lock().in_flight.len()
    }

    /// Calls `done` exactly once, on the link's task, or at once if the link is down or full.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) {
        let bytes = body.encoded_len();
        let done: Completion = Box::new(done);
        let mut guard = self.shared.state.lock();
        let state = &mut *guard;
        let take_turn = |pace: &mut Pace| pace.take_turn(Instant::now());
        let refusal = match &state.queues {
            _ if bytes > MAX_MESSAGE_BYTES * 3 / 4 => {
                Refusal::new(Cause::TooLarge, "the request is over 6 MiB")
            }
            None => Refusal::new(
                Cause::Unavailable,
                state.last_failure.as_deref().unwrap_or("not connected yet"),
            ),
            Some(_) if state.in_flight.len() >= MAX_CALLS_IN_FLIGHT => Refusal::new(
                Cause::Overloaded,
                "too many calls are in flight on this link",
            ),
            Some(queues) => match state.pace.as_mut().map_or(Turn::Now, take_turn) {
                // With this cause, a client tries its next server.
                Turn::None => Refusal::new(Cause::Unavailable, "too many calls wait for this link")
                    .with_retry_after(LONGEST_HOLD),
                turn => {
                    state.last_id += 1;
                    if matches!(&body, CallBody::GetNotes(call) if call.wait_ms > 0) {
                        state.long_polls.insert(state.last_id);
                    } else if !state.expects_an_answer() {
                        self.shared.became_busy.notify_one();
                    }
                    state.in_flight.insert(state.last_id, done);
                    state.largest_unheard_call = state.largest_unheard_call.max(bytes);
                    let call = pb::Call {
                        id: state.last_id,
                        body: Some(body),
                    };
                    match turn {
                        Turn::At(time) => _ = queues.held.send((time, call)),
                        _ => _ = queues.outgoing.send(Some(call)),
                    }
                    return;
                }
            },
        };
        drop(guard);
        done(ReplyBody::Refusal(refusal));
    }

    pub async fn call_raw(&self, body: CallBody) -> ReplyBody {
        let (sender, reply) = oneshot::channel();
        self.send(body, |body| _ = sender.send(body));
        reply.await.unwrap_or_else(|_| {
            ReplyBody::Refusal(Refusal::new(Cause::Unavailable, "the link has closed"))
        })
    }

    pub async fn call(&self, request: Request) -> Result<Response, Refusal> {
        self.call_raw(request.into()).await.into_response()
    }
}

async fn keep_open(shared: Arc<Shared>, channel: Channel, patience: Patience) {
    let mut client = TallyClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let mut retry = FIRST_RETRY;
    loop {
        let failure = run_session(&shared, &mut client, patience).await;
        tracing::debug!(failure, "session ended");
        if shared.up.swap(false, Relaxed) {
            retry = FIRST_RETRY;
        }
        let abandoned = {
            let mut state = shared.state.lock();
            state.queues = None;
            state.last_failure = Some(failure.clone());
            state.long_polls.clear();
            std::mem::take(&mut state.in_flight)
        };
        for done in abandoned.into_values() {
            done(ReplyBody::Refusal(Refusal::new(
                Cause::Unavailable,
                &failure,
            )));
        }
        // The jitter spreads out clients that all lost the same server.
        sleep(retry.mul_f64(rand::random_range(0.5..1.5))).await;
        retry = (retry * 2).min(LONGEST_RETRY);
    }
}

/// Returns why the session ended.
async fn run_session(
    shared: &Shared,
    client: &mut TallyClient<Channel>,
    patience: Patience,
) -> String {
    let (queue, queued) = mpsc::unbounded_channel();
    let calls = frames::pack(queued, |call| call).map(|calls| pb::Calls { calls });
    let mut replies = match timeout(patience.connect, client.session(calls)).await {
        Ok(Ok(response)) => response.into_inner(),
        Ok(Err(status)) => return describe(&status),
        Err(_) => return "the server did not answer a new connection".to_owned(),
    };
    let (held, waiting) = mpsc::unbounded_channel();
    let _releaser = AbortOnDrop(tokio::spawn(release(waiting, queue.clone())).abort_handle());
    {
        let (mut state, outgoing) = (shared.state.lock(), queue.clone());
        (state.queues, state.last_failure) = (Some(Queues { outgoing, held }), None);
    }
    shared.up.store(true, Relaxed);
    shared.came_up.notify_waiters();

    let period = patience.silence / CHECKS_OF_PATIENCE;
    let mut checks = interval(period);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut silent_checks, mut busy) = (0, false);
    loop {
        tokio::select! {
            biased;
            frame = replies.message() => match frame {
                Ok(Some(frame)) => {
                    silent_checks = 0;
                    complete(shared, frame.replies);
                }
                Ok(None) => return "the server closed the session".to_owned(),
                Err(status) => return describe(&status),
            },
            () = shared.became_busy.notified(), if !busy => {
                (silent_checks, busy) = (0, true);
                checks.reset();
            }
            _ = checks.tick(), if busy => {
                let state = shared.state.lock();
                busy = state.expects_an_answer();
                let upload = state.largest_unheard_call as f64 / patience.bytes_per_second as f64;
                if busy && period * silent_checks >= patience.silence + Duration::from_secs_f64(upload).saturating_sub(period) {
                    return "the server has gone silent".to_owned();
                }
                silent_checks += 1;
                if busy && silent_checks == 2 {
                    _ = queue.send(None);
                }
            }
        }
    }
}

async fn release(
    mut held: mpsc::UnboundedReceiver<(Instant, pb::Call)>,
    outgoing: mpsc::UnboundedSender<Option<pb::Call>>,
) {
    while let Some((time, call)) = held.recv().await {
        if time > Instant::now() {
            sleep_until(time).await;
        }
        _ = outgoing.send(Some(call));
    }
}

fn complete(shared: &Shared, replies: Vec<pb::Reply>) {
    let completions: Vec<_> = {
        let mut state = shared.state.lock();
        state.largest_unheard_call = 0;
        replies
            .iter()
            .map(|reply| {
                state.long_polls.remove(&reply.id);
                state.in_flight.remove(&reply.id)
            })
            .collect()
    };
    for (reply, done) in replies.into_iter().zip(completions) {
        let unknown = || {
            ReplyBody::Refusal(Refusal::new(
                Cause::Unavailable,
                "the reply is of an unknown kind",
            ))
        };
        if let Some(done) = done {
            done(reply.body.unwrap_or_else(unknown));
        }
    }
}

/// A transport error names its real cause only at the end of its chain.
fn describe(status: &tonic::Status) -> String {
    let causes = std::iter::successors(std::error::Error::source(status), |error| error.source());
    causes
        .last()
        .map_or_else(|| status.message().to_owned(), ToString::to_string)
}
