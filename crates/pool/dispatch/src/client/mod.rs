//! How a gateway gets a job proved.

mod link;
pub(crate) mod route;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tally_api::{Cause, MAX_SEALED_WITNESS_BYTES, MAX_TICKET_BYTES, Refusal};
use tally_node::{NodeFolder, Peer, Tls};
use tally_protocol::{DecodeError, Intent};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::link::{CallError, Link};
use crate::wire::{self, prove_reply};

/// How long a job waits for some dispatcher to have provers: enough for them to move over.
const FAILOVER_PATIENCE: Duration = Duration::from_secs(1);
const FAILOVER_POLL: Duration = Duration::from_millis(25);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// One stream to each dispatcher, shared by all clones and closed with the last of them.
#[derive(Clone)]
pub struct PoolClient {
    links: Arc<Links>,
    _tasks: Arc<JoinSet<()>>,
}

struct Links(Vec<Link>);

impl Links {
    /// The index and weight of each dispatcher that can be reached.
    fn weights(&self) -> impl Iterator<Item = (usize, u32)> {
        self.0
            .iter()
            .enumerate()
            .filter_map(|(index, link)| Some((index, link.weight()?)))
    }
}

impl PoolClient {
    /// Returns at once, and connects in the background. Call it inside a Tokio runtime.
    pub fn connect(folder: &NodeFolder) -> Result<Self> {
        Self::new(&folder.tls, &folder.config.dispatchers)
    }

    pub fn new(tls: &Tls, dispatchers: &[String]) -> Result<Self> {
        ensure!(!dispatchers.is_empty(), "node.toml lists no dispatchers");
        let links = dispatchers.iter().map(|_| Link::new()).collect();
        let links = Arc::new(Links(links));
        let mut tasks = JoinSet::new();
        for (index, address) in (0..).zip(dispatchers) {
            let endpoint = tls.endpoint(Peer::dispatcher(index), address)?;
            tasks.spawn(link::keep_connected(
                links.clone(),
                index as usize,
                endpoint,
            ));
        }
        Ok(Self {
            links,
            _tasks: Arc::new(tasks),
        })
    }

    /// The slots behind the dispatchers that can be reached.
    pub fn slots(&self) -> u64 {
        self.links
            .weights()
            .map(|(_, weight)| u64::from(weight))
            .sum()
    }

    /// The encoded proof, which a dispatcher has verified for this intent.
    ///
    /// `ticket` may be empty, `own_proof_ms` is 0 for a phone that cannot prove, and `time_left` is
    /// the time until the intent expires. If a dispatcher fails, the job moves to another.
    pub async fn prove(
        &self,
        intent: &Intent,
        sealed_witness: Bytes,
        ticket: Bytes,
        own_proof_ms: u32,
        time_left: Duration,
    ) -> Result<Bytes, Refusal> {
        // One oversized message would end the stream for everyone on it.
        let witness_bytes = sealed_witness.len();
        DecodeError::check_limit(
            "the witness's size",
            witness_bytes,
            MAX_SEALED_WITNESS_BYTES,
        )?;
        let deadline = Instant::now() + time_left;
        let account = route::account_digest(&intent.account());
        let mut request = wire::ProveRequest {
            job: Some(wire::Job {
                intent: intent.bytes().clone(),
                sealed_witness,
            }),
            ticket: if ticket.len() <= MAX_TICKET_BYTES {
                ticket
            } else {
                Bytes::new()
            },
            own_proof_ms,
            ..Default::default()
        };
        let mut no_provers = None;
        let mut stranded_since = None;
        loop {
            // A dispatcher without provers is asked once: it counts the load and gives a ticket.
            let any = self
                .links
                .weights()
                .map(|(index, _)| (index, u32::from(no_provers.is_none())));
            let chosen = route::choose(account, self.links.weights());
            if let Some(index) = chosen.or_else(|| route::choose(account, any)) {
                let time_left = deadline.saturating_duration_since(Instant::now());
                request.time_left_ms = time_left.as_millis().try_into().unwrap_or(u32::MAX);
                match self.links.0[index].call(request.clone()).await {
                    Ok(reply) => match reply.result {
                        Some(prove_reply::Result::Proof(proof)) => return Ok(proof),
                        Some(prove_reply::Result::Refusal(refusal)) if reply.try_elsewhere => {
                            request.ticket = refusal.ticket.clone();
                            no_provers = Some(refusal);
                        }
                        Some(prove_reply::Result::Refusal(refusal)) => return Err(refusal),
                        None => return Err(unavailable("a dispatcher sent an empty reply")),
                    },
                    Err(CallError::TooManyCalls) => {
                        let why = format!("{} jobs already wait at this gateway", link::MAX_CALLS);
                        return Err(
                            Refusal::new(Cause::Overloaded, why).with_retry_after(RETRY_AFTER)
                        );
                    }
                    Err(CallError::Lost) => {}
                }
            }
            if route::choose(account, self.links.weights()).is_none_or(|next| Some(next) == chosen)
            {
                if stranded_since.get_or_insert_with(Instant::now).elapsed() >= FAILOVER_PATIENCE {
                    return Err(no_provers.unwrap_or_else(|| unavailable("no dispatcher answers")));
                }
                sleep(FAILOVER_POLL).await;
            }
        }
    }
}

fn unavailable(why: &str) -> Refusal {
    Refusal::new(Cause::Unavailable, why).with_retry_after(RETRY_AFTER)
}
