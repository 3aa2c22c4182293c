//! Sends each call to a server that is up, and to the next one if that server cannot answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::ensure;
use futures::future::select_all;
use tally_api::{Answer, CallBody, Cause, Refusal, ReplyBody, Request, Response};
use tokio::sync::oneshot;
use tonic::transport::Channel;

use crate::{Link, Patience, channel::public_channel};

/// How often a call that waits for a first connection looks whether every attempt has failed.
const CONNECT_POLL: Duration = Duration::from_millis(20);

/// Clones share the links.
#[derive(Clone)]
pub struct Client(Arc<Servers>);

struct Servers {
    links: Vec<Link>,
    /// Calls go here first. It moves on from a server that could not answer.
    preferred: AtomicUsize,
}

impl Client {
    /// Call these inside a Tokio runtime. They connect in the background.
    pub fn to_gateways(authority_pem: &str, addresses: &[String]) -> anyhow::Result<Self> {
        let channels = addresses
            .iter()
            .map(|address| public_channel(authority_pem, address));
        Self::new(channels.collect::<anyhow::Result<_>>()?, Patience::WALLET)
    }

    pub fn new(channels: Vec<Channel>, patience: Patience) -> anyhow::Result<Self> {
        Self::over(
            channels
                .into_iter()
                .map(|channel| Link::new(channel, patience))
                .collect(),
        )
    }

    pub fn over(links: Vec<Link>) -> anyhow::Result<Self> {
        ensure!(!links.is_empty(), "no server is listed");
        let preferred = rand::random_range(..links.len()).into();
        Ok(Self(Arc::new(Servers { links, preferred })))
    }

    /// In the order of the addresses.
    pub fn links(&self) -> &[Link] {
        &self.0.links
    }

    pub fn is_up(&self) -> bool {
        self.links().iter().any(Link::is_up)
    }

    /// Tries each server at most once, and calls `done` exactly once. It does not wait for a
    /// connection.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) {
        self.send_from(self.0.preferred.load(Relaxed), body, done);
    }

    /// Like [`send`](Self::send), starting at server `first`, modulo their number.
    pub fn send_from(
        &self,
        first: usize,
        body: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) {
        self.attempt(
            first % self.links().len(),
            self.links().len(),
            body,
            None,
            done,
        );
    }

    fn attempt<F>(
        &self,
        from: usize,
        left: usize,
        body: CallBody,
        refused: Option<Refusal>,
        done: F,
    ) where
        F: FnOnce(ReplyBody) + Send + 'static,
    {
        let links = self.links();
        let Some(skipped) = (0..left).find(|step| links[(from + step) % links.len()].is_up())
        else {
            return done(ReplyBody::Refusal(
                refused.unwrap_or_else(|| self.unreachable()),
            ));
        };
        let index = (from + skipped) % links.len();
        // Weak, or a call in flight would keep its own link alive.
        let (servers, again) = (Arc::downgrade(&self.0), body.clone());
        links[index].send(body, move |reply| match (reply, servers) {
            (ReplyBody::Refusal(refusal), servers) if refusal.cause().is_local_to_server() => {
                let Some(servers) = servers.upgrade() else {
                    return done(ReplyBody::Refusal(refusal));
                };
                let next = (index + 1) % servers.links.len();
                _ = servers
                    .preferred
                    .compare_exchange(index, next, Relaxed, Relaxed);
                Self(servers).attempt(next, left - skipped - 1, again, Some(refusal), done);
            }
            (reply, _) => done(reply),
        });
    }

    fn unreachable(&self) -> Refusal {
        let why = self
            .links()
            .iter()
            .find_map(Link::failure)
            .unwrap_or_else(|| "not connected yet".to_owned());
        Refusal::new(
            Cause::Unavailable,
            format!("no server can be reached: {why}"),
        )
    }

    /// Returns once a server is up, or every one has been tried and has failed.
    pub async fn connected(&self) {
        while !self.is_up() && self.links().iter().any(|link| link.failure().is_none()) {
            let any_up = select_all(
                self.links()
                    .iter()
                    .map(|link| Box::pin(link.wait_until_up())),
            );
            _ = tokio::time::timeout(CONNECT_POLL, any_up).await;
        }
    }

    pub async fn call(&self, request: Request) -> Result<Response, Refusal> {
        self.connected().await;
        let min_height = request.min_height;
        let (sender, reply) = oneshot::channel();
        self.send(request.into(), |body| _ = sender.send(body));
        let response = reply
            .await
            .map_err(|_| self.unreachable())?
            .into_response()?;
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
