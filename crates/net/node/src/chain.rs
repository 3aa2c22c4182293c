//! The label that keeps replicas of different histories apart.
//!
//! After a loss of blocks the log uses the lost terms and indexes again, so consensus cannot tell
//! the two histories from each other. Every call between replicas therefore names its chain.

use anyhow::Result;
use tonic::{Request, Status};

use crate::Endpoint;

const PRODUCT: &str = "tally-chain/";

/// The time of the loss of blocks after which a chain began, or 0 for a network's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub struct ChainLabel(pub u64);

impl ChainLabel {
    /// Has every call over `endpoint` name this chain.
    pub fn label(self, endpoint: Endpoint) -> Result<Endpoint> {
        endpoint.with_user_agent(format!("{PRODUCT}{self}"))
    }

    /// Refuses a call that names another chain. Only replicas name any.
    pub(crate) fn admit<T>(self, request: &Request<T>) -> Result<(), Status> {
        match Self::of(request) {
            Some(other) if other != self => Err(Status::failed_precondition(format!(
                "this replica is on chain {self}, and not on chain {other}"
            ))),
            _ => Ok(()),
        }
    }

    fn of<T>(request: &Request<T>) -> Option<Self> {
        let agent = request.metadata().get("user-agent")?.to_str().ok()?;
        let number = agent.strip_prefix(PRODUCT)?.split(' ').next()?;
        number.parse().ok().map(Self)
    }
}
