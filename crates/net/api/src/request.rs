//! Requests with their fields decoded and their limits checked.

use bytes::Bytes;
use tally_proof::MAX_PROOF_BYTES;
use tally_protocol::{AccountId, DecodeError, Nullifier, Reference, Tag, decode, encode};

use crate::{
    CallBody, MAX_ITEMS, MAX_SEALED_WITNESS_BYTES, MAX_TICKET_BYTES, MAX_WAIT_MS, Pass, pb,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    /// The highest height that the client has seen.
    pub min_height: u64,
    pub call: Call,
    /// Only with a `Prove` or a `Submit`.
    pub pass: Option<Box<Pass>>,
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
        }
    }
}

pub(crate) fn to_bytes(value: &impl borsh::BorshSerialize) -> Bytes {
    encode(value).into()
}

impl From<Request> for CallBody {
    fn from(request: Request) -> Self {
        let min_height = request.min_height;
        let pass = request.pass.map_or_else(Bytes::new, |it| to_bytes(&it));
        match request.call {
            Call::Genesis => Self::GetGenesis(pb::GetGenesisRequest { min_height }),
            Call::Header { block } => Self::GetHeader(pb::GetHeaderRequest { min_height, block }),
            Call::BlockPath { block } => {
                Self::GetBlockPath(pb::GetBlockPathRequest { min_height, block })
            }
            Call::Block { block, from_entry } => Self::GetBlock(pb::GetBlockRequest {
                min_height,
                block,
                from_entry,
            }),
            Call::Account(account) => Self::GetAccount(pb::GetAccountRequest {
                min_height,
                account: Bytes::copy_from_slice(&account.0),
            }),
            Call::Nullifiers(nullifiers) => {
                let nullifiers = nullifiers.iter().map(to_bytes).collect();
                Self::GetNullifiers(pb::GetNullifiersRequest {
                    min_height,
                    nullifiers,
                })
            }
            Call::Notes {
                tag,
                from_position,
                limit,
                wait_ms,
            } => {
                let tag = Bytes::copy_from_slice(&tag.0);
                Self::GetNotes(pb::GetNotesRequest {
                    min_height,
                    tag,
                    from_position,
                    limit,
                    wait_ms,
                })
            }
            Call::NotePositions { tag, from_position } => {
                Self::GetNotePositions(pb::GetNotePositionsRequest {
                    min_height,
                    tag: to_bytes(&tag),
                    from_position,
                })
            }
            Call::NotePaths(positions) => Self::GetNotePaths(pb::GetNotePathsRequest {
                min_height,
                positions,
            }),
            Call::Transactions {
                account,
                block,
                from_nonce,
            } => {
                let account = to_bytes(&account);
                Self::GetTransactions(pb::GetTransactionsRequest {
                    min_height,
                    account,
                    block,
                    from_nonce,
                })
            }
            Call::Outcome { intent, wait_ms } => Self::GetOutcome(pb::GetOutcomeRequest {
                min_height,
                intent,
                wait_ms,
            }),
            Call::Submit {
                intent,
                reference,
                proof,
            } => Self::Submit(pb::SubmitRequest {
                min_height,
                intent,
                proof,
                reference: to_bytes(&reference),
                pass,
            }),
            Call::Prove {
                intent,
                sealed_witness,
                ticket,
                own_proof_ms,
                anchor_height,
                patience_ms,
            } => Self::Prove(pb::ProveRequest {
                min_height,
                intent,
                sealed_witness,
                ticket,
                own_proof_ms,
                anchor_height,
                patience_ms,
                pass,
            }),
        }
    }
}

impl TryFrom<CallBody> for Request {
    type Error = DecodeError;

    fn try_from(body: CallBody) -> Result<Self, DecodeError> {
        let limit = DecodeError::check_limit;
        let pass = match &body {
            CallBody::Submit(pb::SubmitRequest { pass, .. })
            | CallBody::Prove(pb::ProveRequest { pass, .. })
                if !pass.is_empty() =>
            {
                Some(decode("pass", pass)?)
            }
            _ => None,
        };
        let request = match body {
            CallBody::GetGenesis(r) => Call::Genesis.at_least(r.min_height),
            CallBody::GetHeader(r) => Call::Header { block: r.block }.at_least(r.min_height),
            CallBody::GetBlockPath(r) => Call::BlockPath { block: r.block }.at_least(r.min_height),
            CallBody::GetBlock(r) => Call::Block {
                block: r.block,
                from_entry: r.from_entry,
            }
            .at_least(r.min_height),
            CallBody::GetAccount(r) => {
                Call::Account(decode("account id", &r.account)?).at_least(r.min_height)
            }
            CallBody::GetNullifiers(r) => {
                limit("the number of nullifiers", r.nullifiers.len(), MAX_ITEMS)?;
                let nullifiers = r.nullifiers.iter().map(|bytes| decode("nullifier", bytes));
                Call::Nullifiers(nullifiers.collect::<Result<_, _>>()?).at_least(r.min_height)
            }
            CallBody::GetNotes(r) => {
                limit("the page size", r.limit as usize, MAX_ITEMS)?;
                limit("wait_ms", r.wait_ms as usize, MAX_WAIT_MS as usize)?;
                let call = Call::Notes {
                    tag: decode("tag", &r.tag)?,
                    from_position: r.from_position,
                    limit: if r.limit == 0 {
                        MAX_ITEMS as u32
                    } else {
                        r.limit
                    },
                    wait_ms: r.wait_ms,
                };
                call.at_least(r.min_height)
            }
            CallBody::GetNotePositions(r) => Call::NotePositions {
                tag: decode("tag", &r.tag)?,
                from_position: r.from_position,
            }
            .at_least(r.min_height),
            CallBody::GetNotePaths(r) => {
                limit("the number of positions", r.positions.len(), MAX_ITEMS)?;
                Call::NotePaths(r.positions).at_least(r.min_height)
            }
            CallBody::GetTransactions(r) => {
                let account = decode("account id", &r.account)?;
                Call::Transactions {
                    account,
                    block: r.block,
                    from_nonce: r.from_nonce,
                }
                .at_least(r.min_height)
            }
            CallBody::GetOutcome(r) => {
                limit("wait_ms", r.wait_ms as usize, MAX_WAIT_MS as usize)?;
                Call::Outcome {
                    intent: r.intent,
                    wait_ms: r.wait_ms,
                }
                .at_least(r.min_height)
            }
            CallBody::Submit(r) => {
                limit("the proof's size", r.proof.len(), MAX_PROOF_BYTES)?;
                Call::Submit {
                    intent: r.intent,
                    reference: decode("reference", &r.reference)?,
                    proof: r.proof,
                }
                .at_least(r.min_height)
            }
            CallBody::Prove(pb::ProveRequest {
                min_height,
                intent,
                sealed_witness,
                ticket,
                own_proof_ms,
                anchor_height,
                patience_ms,
                ..
            }) => {
                limit(
                    "the witness's size",
                    sealed_witness.len(),
                    MAX_SEALED_WITNESS_BYTES,
                )?;
                limit("the ticket's size", ticket.len(), MAX_TICKET_BYTES)?;
                Call::Prove {
                    intent,
                    sealed_witness,
                    ticket,
                    own_proof_ms,
                    anchor_height,
                    patience_ms,
                }
                .at_least(min_height)
            }
        };
        Ok(Self { pass, ..request })
    }
}
