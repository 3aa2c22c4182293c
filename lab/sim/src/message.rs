//! What the nodes say to each other.

use std::time::Duration;

use bytes::Bytes;
use tally_api::{Answer, BlockSummary, Call, Refusal, Request, Response};
use tally_proof::Proved;
use tally_protocol::{Attestation, Hash, Intent, IntentId, Outcome};
use tally_wallet::CallId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Device(usize),
    Gateway(usize),
    Dispatcher(usize),
    Prover(usize),
    Replica(usize),
}

/// Whoever waits for the answer to one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller {
    pub device: usize,
    /// How often the device has started. A connection does not outlive its process.
    pub life: u32,
    pub call: CallId,
    pub min_height: u64,
}

#[derive(Clone)]
pub struct Job {
    pub intent: Intent,
    pub sealed_witness: Bytes,
    pub ticket: Bytes,
    pub own_proof: Option<Duration>,
}

/// What a gateway does if the replica that it asked says "pending".
#[derive(Clone)]
pub enum IfPending {
    Report,
    Prove(Job),
    Order(Proved),
}

pub type Reply = Result<Response, Refusal>;

#[derive(Clone)]
pub enum Message {
    Call(Caller, Request),
    Reply(Caller, Reply),
    /// The device's connection broke.
    Lost(Caller),
    /// The device has finished a proof of its own.
    OwnProof {
        life: u32,
        id: IntentId,
        proof: Bytes,
    },
    Read(Caller, Request, IfPending),
    ReadDone(Caller, Reply, IfPending),
    Prove {
        caller: Caller,
        job: Job,
        time_left: Duration,
    },
    ProveDone(Caller, Result<(Intent, Bytes), Refusal>),
    /// A prover has finished a job that it took over `connection`.
    Worked {
        connection: u64,
        job: Job,
    },
    Order(Bytes),
    /// This many entries of the log are committed.
    Committed(usize),
    AskAttestations {
        from_height: u64,
    },
    Attestations(Vec<(u64, Hash, Attestation)>),
    Block(BlockSummary),
}

impl Message {
    /// A line for the trace. It holds no hash, since those differ between replays.
    pub fn describe(&self) -> String {
        match self {
            Self::Call(caller, request) | Self::Read(caller, request, _) => {
                format!("{caller:?} asks {}", describe_call(&request.call))
            }
            Self::Reply(caller, reply) | Self::ReadDone(caller, reply, _) => match reply {
                Ok(Response { height, answer }) => {
                    format!("{caller:?} gets {} at {height}", describe_answer(answer))
                }
                Err(refusal) => format!("{caller:?} is refused: {:?}", refusal.cause()),
            },
            Self::Lost(caller) => format!("{caller:?} loses its connection"),
            Self::OwnProof { .. } => "own proof".to_owned(),
            Self::Prove { caller, job, .. } => {
                format!("{caller:?} needs a proof of nonce {}", job.intent.nonce())
            }
            Self::ProveDone(caller, result) => {
                format!(
                    "{caller:?} proved: {:?}",
                    result.as_ref().map(drop).map_err(Refusal::cause)
                )
            }
            Self::Worked { connection, .. } => format!("worked for connection {connection}"),
            Self::Order(bytes) => format!("order {} bytes", bytes.len()),
            Self::Committed(length) => format!("{length} entries are committed"),
            Self::AskAttestations { from_height } => format!("attest from {from_height}"),
            Self::Attestations(all) => format!("{} attestations", all.len()),
            Self::Block(BlockSummary {
                header,
                accepted,
                rejected,
                ..
            }) => {
                let (height, accepted, rejected) =
                    (header.header.height, accepted.len(), rejected.len());
                format!("block {height} accepts {accepted} and rejects {rejected}")
            }
        }
    }
}

fn describe_call(call: &Call) -> &'static str {
    match call {
        Call::Genesis | Call::Header { .. } | Call::Block { .. } => "a header",
        Call::Account(_) => "its account",
        Call::Nullifiers(_) => "nullifiers",
        Call::Notes { .. } => "its mailbox",
        Call::NotePaths(_) => "paths",
        Call::Transactions { .. } => "its transactions",
        Call::Outcome { .. } => "an outcome",
        Call::Submit { .. } => "to submit",
        Call::Prove { .. } => "to prove",
    }
}

fn describe_answer(answer: &Answer) -> String {
    match answer {
        Answer::Outcome(Outcome::Committed(receipt)) => {
            format!("a receipt of {}", receipt.height())
        }
        Answer::Outcome(Outcome::Never(_)) => "never".to_owned(),
        Answer::Outcome(Outcome::Pending { .. }) => "pending".to_owned(),
        Answer::Notes(page) => format!("{} notes", page.notes.len()),
        _ => "its answer".to_owned(),
    }
}
