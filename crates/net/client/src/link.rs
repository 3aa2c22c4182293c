//! The way to one server.

use std::{sync::Arc, time::Duration};

use tally_api::{CallBody, Refusal, ReplyBody, Request, Response};

use crate::{
    Dialer, Patience, Sent,
    driver::{Driver, Kind, Owner},
    machine::LinkStatus,
    sockets::Segments,
};

/// Clones share the connection. It ends with the last of them, and of its client's other links.
#[derive(Clone)]
pub struct Link {
    owner: Arc<Owner>,
    pub(crate) server: usize,
}

impl Link {
    /// Keeps a session open, and starts connecting in the background. Call it inside a Tokio
    /// runtime.
    pub fn new(dialer: Dialer, patience: Patience) -> Self {
        let kind = Kind::BackEnd { is_alone: false };
        Self::of(
            Owner::start([(dialer, None)].into(), None, patience, kind),
            0,
        )
    }

    pub(crate) fn of(owner: Arc<Owner>, server: usize) -> Self {
        Self { owner, server }
    }

    pub(crate) fn driver(&self) -> &Arc<Driver> {
        &self.owner.0
    }

    pub(crate) fn dialer(&self) -> &Dialer {
        &self.driver().list[self.server].0
    }

    fn status<T>(&self, read: impl FnOnce(LinkStatus) -> T) -> T {
        self.driver().read(|it, _| read(it.link(self.server)))
    }

    pub fn address(&self) -> &str {
        &self.dialer().address
    }

    /// A session is open, and the server is not overdue with an answer.
    pub fn is_up(&self) -> bool {
        self.status(|it| it.is_up)
    }

    /// A session is open and late. Until it is given up, a long reply may be held back on the way.
    pub fn is_overdue(&self) -> bool {
        self.status(|it| it.is_overdue)
    }

    /// For how long sessions have opened and then fallen silent, one after another. That is the mark
    /// of a path that drops large packets.
    pub fn black_hole_age(&self) -> Option<Duration> {
        self.driver()
            .read(|it, now| it.black_hole_age(now, self.server))
    }

    /// The server's last word was that a long call is still coming in.
    pub fn is_sending(&self) -> bool {
        self.status(|it| it.is_sending)
    }

    pub async fn wait_until_up(&self) {
        self.wait_until(Self::is_up).await;
    }

    pub(crate) async fn wait_until(&self, done: impl Fn(&Self) -> bool) {
        loop {
            let changed = self.driver().changed.notified();
            if done(self) {
                return;
            }
            changed.await;
        }
    }

    /// Why the link is down, once an attempt to connect has failed.
    pub fn failure(&self) -> Option<String> {
        self.status(|it| it.failure.map(str::to_owned))
    }

    pub fn calls_in_flight(&self) -> usize {
        self.status(|it| it.calls_in_flight)
    }

    /// Of the present session, as of when it last heard the server, or up to 50 ms before. They
    /// stay zero for a phone, and on a system that does not count them.
    pub fn segments(&self) -> Segments {
        self.driver().segments(self.server)
    }

    /// How much has come of a large message that is not whole yet.
    pub fn bytes_arriving(&self) -> u64 {
        self.status(|it| it.bytes_arriving)
    }

    pub fn round_trip(&self) -> Duration {
        self.driver().read(|it, _| it.round_trip(self.server))
    }

    /// Calls `done` once, unless the call is cancelled: on one of the link's tasks, or at once if the
    /// link is down or full. A server that goes silent fails the call as unavailable.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) -> Sent {
        (self.driver()).send(Box::new(done), |it, now| it.send_to(now, self.server, body))
    }

    /// Dropping the future cancels the call.
    pub async fn call_raw(&self, body: CallBody) -> ReplyBody {
        Sent::reply(|done| self.send(body, done)).await
    }

    pub async fn call(&self, request: Request) -> Result<Response, Refusal> {
        self.call_raw(request.into()).await.into_response()
    }
}
