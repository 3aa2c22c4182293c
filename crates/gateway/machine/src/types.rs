//! What the machine and its owner say to each other.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal, ReplyBody, Request, pb, serve::ConnectionId};
use tally_pool_link::Command;
use tally_protocol::{Credential, Intent, Keyring, NetworkId, SigningKey, VERSION};

use crate::{
    Kind, Obstacle, Read, Receipts, Totals, Trouble, Unfit, Verification,
    jobs::{Unverified, unverified},
    limits::JOB_OVERHEAD_BYTES,
    placed::Placed,
    reads,
};

pub struct Config {
    /// Among the gateways.
    pub index: u32,
    pub keyring: Keyring,
    pub key: SigningKey,
    pub credential: Credential,
    /// How many verifications may run at once.
    pub cores: usize,
    /// A random number other than 0, by which reservations name this process as their keeper.
    pub run: u64,
    /// The replicas in its own zone.
    pub near_replicas: Vec<usize>,
}

/// The way back to whoever made a call. The machine answers each one once, unless it has gone.
pub trait Caller {
    fn is_gone(&self) -> bool;
}

/// Whose share a call counts against: a connection, or the address that a datagram came from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Client {
    Connection(u64),
    Datagram(u64),
}

impl From<ConnectionId> for Client {
    fn from(connection: ConnectionId) -> Self {
        match connection.is_datagram() {
            true => Self::Datagram(connection.0),
            false => Self::Connection(connection.0),
        }
    }
}

impl Client {
    /// Anyone can make up addresses, so all datagrams hold memory and have pages built as one client.
    pub(crate) fn holder(self) -> Self {
        match self {
            Self::Datagram(_) => Self::Datagram(0),
            connection => connection,
        }
    }
}

/// A request whose intent, if it has one, is well formed and hashed.
#[derive(Debug, Clone)]
pub struct Decoded {
    pub(crate) request: Request,
    /// A transaction's has been moved here from the request.
    pub(crate) intent: Option<Placed>,
    pub(crate) unverified: Option<Box<Unverified>>,
}

impl Decoded {
    /// `version` is the protocol's, as the caller speaks it.
    pub fn new(network: &NetworkId, mut request: Request, version: u32) -> Result<Self, Refusal> {
        let bytes = match &mut request.call {
            Call::Outcome { intent, .. } => Some(intent.clone()),
            Call::Submit { intent, .. } | Call::Prove { intent, .. } => {
                Some(std::mem::take(intent))
            }
            _ => None,
        };
        let intent = bytes
            .map(|bytes| Intent::decode(network, bytes))
            .transpose()?;
        // A wallet that has been upgraded still asks what became of its old attempts.
        let sent = (intent.as_ref()).filter(|_| !matches!(request.call, Call::Outcome { .. }));
        if version < VERSION.into() || sent.is_some_and(|it| it.version() != VERSION) {
            let why = "this wallet speaks version 1 of the protocol: upgrade it";
            return Err(Refusal::new(Cause::Malformed, why));
        }
        let unverified = match (&request.call, &intent) {
            (
                &Call::Submit {
                    reference,
                    ref proof,
                    ..
                },
                Some(intent),
            ) => Some(unverified(intent.clone(), reference, proof.clone())),
            _ => None,
        };
        Ok(Self {
            intent: intent.map(|it| Placed::new(it, &request)),
            request,
            unverified,
        })
    }

    pub(crate) fn memory(&self) -> usize {
        let sent = match &self.request.call {
            Call::Prove {
                sealed_witness: bytes,
                ..
            }
            | Call::Submit { proof: bytes, .. } => bytes.len(),
            call => return reads::size(call),
        };
        JOB_OVERHEAD_BYTES + sent + self.intent.as_ref().map_or(0, |it| it.bytes().len())
    }

    pub(crate) fn is_transaction(&self) -> bool {
        matches!(self.request.call, Call::Prove { .. } | Call::Submit { .. })
    }
}

/// Names one opening of a stream, so that word from an abandoned one is ignored.
pub type StreamId = u64;

/// A gateway has one stream of each kind. Opening another abandons it.
///
/// In a read or a probe, a `replica` from [`FIRST_MIRROR`](crate::FIRST_MIRROR) up is a mirror.
pub enum Output<C> {
    Reply(C, ReplyBody),
    Receipts(Receipts<C>),
    Pool(Vec<Command>),
    /// Answer with `handle_verdicts`.
    Verify(Verification),
    /// Answer with `handle_read`, with a refusal as unavailable if the link fails.
    Read(Read),
    /// Ask a replica for its newest header, on a link that carries nothing else. Answer with
    /// `handle_probe`.
    Probe {
        replica: usize,
    },
    /// Answer with `handle_slice`, and `handle_stream_ended`.
    Watch {
        stream: StreamId,
        replica: usize,
        opening: Vec<pb::Interest>,
    },
    /// On the stream of watches that was opened last.
    Interest(pb::Interest),
    /// Answer with `handle_grant`, and `handle_stream_ended`.
    OpenOffers {
        stream: StreamId,
        replica: usize,
    },
    /// On the stream of offers that was opened last.
    Offer(pb::Offered),
    /// Answer once for each of the replicas with `handle_jobs_stored`.
    PutJobs {
        serial: u64,
        replicas: Vec<usize>,
        bundle: pb::JobBundle,
    },
    /// Answer with `handle_jobs_found`.
    GetJobs {
        serial: u64,
        replica: usize,
        ids: pb::JobIds,
    },
}

/// For status and metrics.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Figures {
    pub height: Option<u64>,
    /// Why wallets are sent to other gateways.
    pub unfit: Option<Unfit>,
    /// Why payments are not completing, and for how long.
    pub trouble: Option<(Trouble, Duration)>,
    /// How long payments have been waiting or turned away with none completing.
    pub stuck_for: Duration,
    pub jobs: usize,
    pub job_bytes: usize,
    /// Some new jobs are refused, since more come than leave.
    pub is_shedding: bool,
    /// In the order of [`Kind::ALL`].
    pub calls: [Totals; Kind::COUNT],
    /// How much longer than usual a payment would take at any gateway.
    pub shared_delay: Duration,
    /// Why nobody is told "accepted", and for how long nobody could be.
    pub obstacle: Option<(Obstacle, Duration)>,
    /// Reservations that it keeps, and has no job for.
    pub debts: usize,
    /// Jobs from a journal of release 0.6.0 have neither ended nor been reserved.
    pub has_inherited_jobs: bool,
    /// The register shuts that release out.
    pub is_upgraded: bool,
    pub listeners: usize,
    pub reads: usize,
    /// Those that it watches.
    pub accounts: usize,
    pub mailboxes: usize,
    pub usable_replicas: usize,
    pub feed_from: Option<usize>,
    pub offers_to: Option<usize>,
    /// What this gateway and its link add to a payment.
    pub delay: Duration,
    pub pool_slots: u64,
    /// Totals: jobs whose owner's signature held, and what became of them.
    pub taken: u64,
    pub folded: u64,
    pub committed: u64,
    pub proved_again: u64,
    pub taken_up: u64,
}
