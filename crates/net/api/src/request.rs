//! Requests with their fields decoded and their limits checked.

use bytes::Bytes;
use tally_proof::MAX_PROOF_BYTES;
use tally_protocol::{AccountId, DecodeError, Nullifier, Reference, Tag, decode};

use crate::{
    CallBody, MAX_ITEMS, MAX_SEALED_WITNESS_BYTES, MAX_TICKET_BYTES, MAX_WAIT_MS, Pass,
    field::{Field, to_bytes},
    pb,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    /// The highest height that the client has seen.
    pub min_height: u64,
    pub call: Call,
    /// Only with a `Prove` or a `Submit`.
    pub pass: Option<Box<Pass>>,
    /// Only with a `Prove`: whether it does no more than make a failure final, if its wallet says.
    pub is_void: Option<bool>,
    /// Only with a `Prove` or a `Submit` that moves nothing: whether its owner asked for it, if its wallet says.
    pub is_cancel: Option<bool>,
    /// Only with a `Prove` or a `Submit`: the [`OrderKeys`](tally_protocol::OrderKeys) that it pays or cancels.
    pub order_keys: Option<u64>,
    /// Only with `Notes`: that field of the newest header that the client has seen.
    pub restored_ms: Option<u64>,
    /// A replica is to refuse it rather than wait for its object store. Only with reads of old blocks.
    /// A gateway takes it from a client only with `Header`.
    pub skips_store: bool,
}

/// `public.proto` says what each call means. Intents stay bytes, as decoding one needs its network.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Call {
    Genesis,
    Header {
        block: Option<u64>,
    },
    BlockPath {
        block: u64,
    },
    Block {
        block: u64,
        from_entry: u32,
    },
    Account(AccountId),
    Nullifiers(Vec<Nullifier>),
    /// `limit` is 1 to `MAX_ITEMS` once decoded.
    Notes {
        tag: Tag,
        from_position: u64,
        limit: u32,
        wait_ms: u32,
    },
    NotePositions {
        tag: Tag,
        from_position: u64,
    },
    NotePaths(Vec<u64>),
    Transactions {
        account: AccountId,
        block: u64,
        from_nonce: u64,
    },
    Outcome {
        intent: Bytes,
        wait_ms: u32,
    },
    Submit {
        intent: Bytes,
        reference: Reference,
        proof: Bytes,
    },
    Prove {
        intent: Bytes,
        sealed_witness: Bytes,
        ticket: Bytes,
        own_proof_ms: u32,
        anchor_height: Option<u64>,
        patience_ms: u32,
    },
}

impl Call {
    pub const TIP: Self = Self::Header { block: None };

    pub fn at_least(self, min_height: u64) -> Request {
        Request {
            min_height,
            call: self,
            pass: None,
            is_void: None,
            is_cancel: None,
            order_keys: None,
            restored_ms: None,
            skips_store: false,
        }
    }
}

/// Pairs each call with its message, and names the fields once for both directions. Every message
/// has a `min_height` too.
macro_rules! calls {
    ($(
        $body:ident($message:ident) =
        $call:ident $(($only:ident))? $({ $($field:ident),* })? $(and $pass:ident)?
        $(with $extra:ident)* $(or $skips:ident)?;
    )*) => {
        impl From<Request> for CallBody {
            fn from(request: Request) -> Self {
                let Request { min_height, call, pass, skips_store, .. } = request;
                match call {$(
                    Call::$call $(($only))? $({ $($field),* })? => Self::$body(pb::$message {
                        min_height,
                        $($only: $only.to_wire(),)?
                        $($($field: $field.to_wire(),)*)?
                        $($pass: pass.map_or_else(Bytes::new, |it| to_bytes(&it)),)?
                        $($extra: request.$extra,)*
                        $($skips: skips_store,)?
                    }),
                )*}
            }
        }

        fn decode_fields(body: CallBody) -> Result<Request, DecodeError> {
            Ok(match body {$(
                CallBody::$body(message) => Request {
                    $($pass: decode_pass(&message.$pass)?,)?
                    $($extra: message.$extra,)*
                    $($skips: message.$skips,)?
                    ..Call::$call
                        $((Field::from_wire(message.$only)?))?
                        $({ $($field: Field::from_wire(message.$field)?),* })?
                        .at_least(message.min_height)
                },
            )*})
        }
    };
}

calls! {
    GetGenesis(GetGenesisRequest) = Genesis;
    GetHeader(GetHeaderRequest) = Header { block } or skips_store;
    GetBlockPath(GetBlockPathRequest) = BlockPath { block } or skips_store;
    GetBlock(GetBlockRequest) = Block { block, from_entry } or skips_store;
    GetAccount(GetAccountRequest) = Account(account);
    GetNullifiers(GetNullifiersRequest) = Nullifiers(nullifiers);
    GetNotes(GetNotesRequest) = Notes { tag, from_position, limit, wait_ms } with restored_ms
        or skips_store;
    GetNotePositions(GetNotePositionsRequest) = NotePositions { tag, from_position };
    GetNotePaths(GetNotePathsRequest) = NotePaths(positions) or skips_store;
    GetTransactions(GetTransactionsRequest) = Transactions { account, block, from_nonce }
        or skips_store;
    GetOutcome(GetOutcomeRequest) = Outcome { intent, wait_ms } or skips_store;
    Submit(SubmitRequest) = Submit { intent, reference, proof } and pass with is_cancel
        with order_keys;
    Prove(ProveRequest) = Prove {
        intent, sealed_witness, ticket, own_proof_ms, anchor_height, patience_ms
    } and pass with is_void with is_cancel with order_keys;
}

impl TryFrom<CallBody> for Request {
    type Error = DecodeError;

    fn try_from(body: CallBody) -> Result<Self, DecodeError> {
        check_limits(&body)?;
        let mut request = decode_fields(body)?;
        if let Call::Notes {
            limit: limit @ 0, ..
        } = &mut request.call
        {
            *limit = MAX_ITEMS as u32;
        }
        Ok(request)
    }
}

fn check_limits(body: &CallBody) -> Result<(), DecodeError> {
    let limit = DecodeError::check_limit;
    let items = |what, count| limit(what, count, MAX_ITEMS);
    let wait = |wait_ms: u32| limit("wait_ms", wait_ms as usize, MAX_WAIT_MS as usize);
    match body {
        CallBody::GetNullifiers(it) => items("the number of nullifiers", it.nullifiers.len()),
        CallBody::GetNotes(it) => items("the page size", it.limit as usize).and(wait(it.wait_ms)),
        CallBody::GetNotePaths(it) => items("the number of positions", it.positions.len()),
        CallBody::GetOutcome(it) => wait(it.wait_ms),
        CallBody::Submit(it) => limit("the proof's size", it.proof.len(), MAX_PROOF_BYTES),
        CallBody::Prove(it) => {
            let witness = it.sealed_witness.len();
            limit("the witness's size", witness, MAX_SEALED_WITNESS_BYTES)?;
            limit("the ticket's size", it.ticket.len(), MAX_TICKET_BYTES)
        }
        _ => Ok(()),
    }
}

fn decode_pass(pass: &[u8]) -> Result<Option<Box<Pass>>, DecodeError> {
    (!pass.is_empty()).then(|| decode("pass", pass)).transpose()
}
