//! Several logs on one port.
//!
//! A call to any log but the first has a path of its own. A program that lacks the log therefore
//! refuses the call, where it would have ignored a header and mixed two logs.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::RwLock;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::{BoxFuture, Service, http};
use tonic::server::NamedService;

use crate::Consensus;

/// Serves the other replicas every log but log 0. Clones share their logs.
#[derive(Clone, Default)]
pub struct MoreLogs(Arc<RwLock<BTreeMap<u8, super::Service>>>);

pub fn origin(log: u8) -> anyhow::Result<http::Uri> {
    Ok(match log {
        0 => http::Uri::default(),
        _ => format!("/{}/{log}", MoreLogs::NAME).parse()?,
    })
}

impl MoreLogs {
    pub fn add(&self, consensus: &Consensus) {
        (self.0.write()).insert(consensus.0.config.log, consensus.service());
    }

    /// The log that `path` names, and what it asks of it.
    fn route(&self, path: &str) -> Option<(super::Service, http::Uri)> {
        let (_, rest) = path.get(1..)?.split_once('/')?;
        let (log, call) = rest.split_at(rest.find('/')?);
        let service = self.0.read().get(&log.parse().ok()?)?.clone();
        Some((service, call.parse().ok()?))
    }
}

impl NamedService for MoreLogs {
    const NAME: &str = "tally.replication.v1.Logs";
}

impl Service<http::Request<Body>> for MoreLogs {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<Self::Response, Infallible>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: http::Request<Body>) -> Self::Future {
        let Some((mut service, call)) = self.route(request.uri().path()) else {
            let unknown = Status::unavailable("this replica has not opened that log");
            return Box::pin(ready(Ok(unknown.into_http())));
        };
        *request.uri_mut() = call;
        service.call(request)
    }
}
