//! Holds what a replica sends to its [`Pacer`]: reads one by one, and long streams piece by piece.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::BoxFuture,
    stream::{self, Stream},
};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use parking_lot::Mutex;
use tally_node::metrics::{self, Counter, Gauge};
use tokio::time::sleep;
use tonic::{
    Status,
    body::Body,
    codegen::{Service, http},
    server::NamedService,
};

use crate::rules::{Pacer, Purpose};

/// A stream leaves in pieces that each take the link for about this long, or else for one TLS record.
const PIECES_PER_SECOND: u64 = 500;
const LEAST_PIECE_BYTES: usize = 16 << 10;

pub struct Egress {
    /// `None` in a mirror, whose link carries no votes.
    pacer: Option<Mutex<Pacer>>,
    began: Instant,
    sent: [Counter; Purpose::ALL.len()],
    rate: Gauge,
}

pub fn sent_bytes(purpose: &str) -> Counter {
    let help = "Bytes sent beside the log's, by what they were for";
    metrics::counter_with("sent_bytes", help, &[("purpose", purpose)])
}

impl Egress {
    pub fn paced() -> Self {
        Self {
            pacer: Some(Pacer::new(Duration::ZERO).into()),
            ..Self::unpaced()
        }
    }

    pub fn unpaced() -> Self {
        let help = "What a replica may send a second for each purpose that can wait";
        Self {
            pacer: None,
            began: Instant::now(),
            sent: Purpose::ALL.map(|it| sent_bytes(&it.to_string())),
            rate: metrics::gauge("send_rate_bytes", help),
        }
    }

    fn with<T: Default>(&self, work: impl FnOnce(&mut Pacer, Duration) -> T) -> T {
        let work = |pacer: &Mutex<Pacer>| work(&mut pacer.lock(), self.began.elapsed());
        self.pacer.as_ref().map(work).unwrap_or_default()
    }

    /// Passes if the pacer is in use, since the reader that holds it may be waiting for a core.
    pub fn steer(&self, steer: impl FnOnce(&mut Pacer, Duration)) {
        if let Some(mut pacer) = self.pacer.as_ref().and_then(Mutex::try_lock) {
            steer(&mut pacer, self.began.elapsed());
            self.rate.set(pacer.rate() as i64);
        }
    }

    /// Whether a newcomer may be sent at once.
    pub fn is_clear(&self, purpose: Purpose) -> bool {
        !self.with(|it, now| it.is_holding(purpose) || !it.wait(now, purpose).is_zero())
    }

    /// Blocks until a message may leave. False if that would be after `deadline`.
    pub fn await_turn(&self, purpose: Purpose, deadline: Instant) -> bool {
        loop {
            let (wait, is_holding) =
                self.with(|it, now| (it.wait(now, purpose), it.is_holding(purpose)));
            if is_holding && Instant::now() > deadline {
                return false;
            } else if wait.is_zero() {
                return true;
            }
            std::thread::sleep(wait);
        }
    }

    pub fn spend(&self, purpose: Purpose, bytes: usize) {
        self.with(|pacer, now| pacer.spend(now, purpose, bytes));
        self.sent[purpose as usize].inc_by(bytes as u64);
    }

    /// Waits until `bytes` may leave, and counts them.
    pub async fn take_turn(&self, purpose: Purpose, bytes: usize) {
        while let wait = self.with(|it, now| it.wait(now, purpose))
            && !wait.is_zero()
        {
            sleep(wait).await;
        }
        self.spend(purpose, bytes);
    }

    async fn next_piece(&self, purpose: Purpose, rest: &mut Bytes) -> Bytes {
        let most = self.with(|it, _| it.rate() / PIECES_PER_SECOND) as usize;
        let piece = rest.split_to(most.max(LEAST_PIECE_BYTES).min(rest.len()));
        self.take_turn(purpose, piece.len()).await;
        piece
    }

    fn pace(
        self: Arc<Self>,
        purpose: Purpose,
        body: Body,
    ) -> impl Stream<Item = Result<Frame<Bytes>, Status>> {
        stream::unfold(
            (self, body, Bytes::new()),
            move |(egress, mut body, mut rest)| async move {
                while rest.is_empty() {
                    match body.frame().await?.map(Frame::into_data) {
                        Ok(Ok(data)) => rest = data,
                        Ok(Err(trailers)) => return Some((Ok(trailers), (egress, body, rest))),
                        Err(status) => return Some((Err(status), (egress, body, rest))),
                    }
                }
                let piece = egress.next_piece(purpose, &mut rest).await;
                Some((Ok(Frame::data(piece)), (egress, body, rest)))
            },
        )
    }
}

/// A service, of which the long streams leave at the pacer's rate.
#[derive(Clone)]
pub struct Paced<S>(pub S, pub Arc<Egress>);

fn purpose_of(path: &str) -> Option<Purpose> {
    match path {
        "/tally.replication.v1.Replication/FetchCheckpoint" | "/tally.v1.Replica/Accounts" => {
            Some(Purpose::Checkpoints)
        }
        "/tally.peer.v1.Blocks/Fetch" | "/tally.v1.JobStore/GetJobs" => Some(Purpose::Blocks),
        "/tally.peer.v1.Mirroring/Blocks" => Some(Purpose::Mirrors),
        _ => None,
    }
}

impl<S: NamedService> NamedService for Paced<S> {
    const NAME: &'static str = S::NAME;
}

impl<S> Service<http::Request<Body>> for Paced<S>
where
    S: Service<http::Request<Body>, Response = http::Response<Body>, Future: Send + 'static>,
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = BoxFuture<'static, Result<S::Response, S::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let (purpose, egress) = (purpose_of(request.uri().path()), self.1.clone());
        // A refusal has no body, and must still end with its headers.
        let pace =
            move |body: Body| match purpose.filter(|_| !http_body::Body::is_end_stream(&body)) {
                Some(purpose) => Body::new(StreamBody::new(egress.pace(purpose, body))),
                None => body,
            };
        self.0.call(request).map_ok(|it| it.map(pace)).boxed()
    }
}
