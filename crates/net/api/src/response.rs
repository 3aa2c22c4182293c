//! Answers with their fields decoded. No signature or path in them has been checked.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tally_protocol::{
    AccountProof, BlockPath, DecodeError, Genesis, Hash, NeverReason, NotePath, NullifierProof,
    Outcome, Receipt, SignedHeader, Tag, decode,
};

use crate::{
    Cause, Refusal, ReplyBody,
    pb::{self, never::Reason, outcome_response::Outcome as WireOutcome},
    request::to_bytes,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Response {
    /// The committed height at which the answer holds.
    pub height: u64,
    pub answer: Answer,
}

#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every answer holds a header, and none is kept"
)]
pub enum Answer {
    Genesis(Genesis),
    Header(SignedHeader),
    BlockPath(BlockPathAnswer),
    Block(BlockPage),
    Account(AccountAnswer),
    Nullifiers(NullifiersAnswer),
    Notes(NotesPage),
    NotePositions(PositionsPage),
    Transactions(TransactionsPage),
    Outcome(Outcome),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockPathAnswer {
    pub tip: SignedHeader,
    pub path: BlockPath,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockPage {
    pub header: SignedHeader,
    pub entries: Vec<pb::BlockEntry>,
    pub entry_count: u32,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccountAnswer {
    pub tip: SignedHeader,
    pub proof: AccountProof,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NullifiersAnswer {
    pub tip: SignedHeader,
    pub proofs: Vec<NullifierProof>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NotesPage {
    pub tip: SignedHeader,
    pub notes: Vec<LedgerNote>,
    pub blocks: Vec<BlockPath>,
    pub next_position: u64,
    pub more: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PositionsPage {
    pub positions: Vec<u64>,
    pub next_position: u64,
    pub more: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LedgerNote {
    pub commitment: Hash,
    pub tag: Tag,
    pub sealed: Bytes,
    pub path: NotePath,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransactionsPage {
    pub transactions: Vec<CommittedTransaction>,
    pub more: bool,
    pub earlier_block: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CommittedTransaction {
    pub intent: Bytes,
    pub receipt: Receipt,
    pub first_note: Option<NotePath>,
}

/// Lets a caller ask for the kind of answer that its call should get.
macro_rules! answer_kinds {
    ($($variant:ident($kind:ty)),*) => {$(
        impl TryFrom<Answer> for $kind {
            type Error = Refusal;

            fn try_from(answer: Answer) -> Result<Self, Refusal> {
                match answer {
                    Answer::$variant(value) => Ok(value),
                    _ => Err(Refusal::new(Cause::Unavailable, "the server answered another question")),
                }
            }
        }
    )*};
}

answer_kinds!(
    Genesis(Genesis),
    Header(SignedHeader),
    BlockPath(BlockPathAnswer),
    Block(BlockPage),
    Account(AccountAnswer),
    Nullifiers(NullifiersAnswer),
    Notes(NotesPage),
    NotePositions(PositionsPage),
    Transactions(TransactionsPage),
    Outcome(Outcome)
);

impl From<Response> for ReplyBody {
    fn from(Response { height, answer }: Response) -> Self {
        match answer {
            Answer::Genesis(genesis) => {
                let json = serde_json::to_string(&genesis).expect("genesis is plain data");
                Self::Genesis(pb::GetGenesisResponse {
                    height,
                    json,
                    charter: crate::charter_bytes(&genesis),
                })
            }
            Answer::Header(header) => Self::Header(pb::GetHeaderResponse {
                height,
                header: to_bytes(&header),
            }),
            Answer::BlockPath(BlockPathAnswer { tip, path }) => {
                Self::BlockPath(pb::GetBlockPathResponse {
                    height,
                    tip: to_bytes(&tip),
                    path: to_bytes(&path),
                })
            }
            Answer::Block(BlockPage {
                header,
                entries,
                entry_count,
            }) => Self::Block(pb::GetBlockResponse {
                height,
                header: to_bytes(&header),
                entries,
                entry_count,
            }),
            Answer::Account(AccountAnswer { tip, proof }) => {
                Self::Account(pb::GetAccountResponse {
                    height,
                    tip: to_bytes(&tip),
                    proof: to_bytes(&proof),
                })
            }
            Answer::Nullifiers(NullifiersAnswer { tip, proofs }) => {
                let proofs = proofs.iter().map(to_bytes).collect();
                Self::Nullifiers(pb::GetNullifiersResponse {
                    height,
                    tip: to_bytes(&tip),
                    proofs,
                })
            }
            Answer::Notes(page) => Self::Notes(pb::NotesResponse {
                height,
                tip: to_bytes(&page.tip),
                notes: page.notes.into_iter().map(note_to_wire).collect(),
                blocks: page.blocks.iter().map(to_bytes).collect(),
                next_position: page.next_position,
                more: page.more,
            }),
            Answer::NotePositions(page) => Self::NotePositions(pb::GetNotePositionsResponse {
                height,
                positions: page.positions,
                next_position: page.next_position,
                more: page.more,
            }),
            Answer::Transactions(TransactionsPage {
                transactions,
                more,
                earlier_block,
            }) => {
                let transactions = transactions.into_iter().map(transaction_to_wire).collect();
                Self::Transactions(pb::GetTransactionsResponse {
                    height,
                    transactions,
                    more,
                    earlier_block,
                })
            }
            Answer::Outcome(outcome) => Self::Outcome(outcome_to_wire(height, outcome)),
        }
    }
}

impl ReplyBody {
    /// An answer that does not decode counts as the server being unavailable.
    pub fn into_response(self) -> Result<Response, Refusal> {
        self.try_decode().unwrap_or_else(|error| {
            Err(Refusal::new(
                Cause::Unavailable,
                format!("the server's answer is unreadable: {error}"),
            ))
        })
    }

    fn try_decode(self) -> Result<Result<Response, Refusal>, DecodeError> {
        let (height, answer) = match self {
            Self::Refusal(refusal) => return Ok(Err(refusal)),
            Self::Genesis(r) => {
                let genesis = serde_json::from_str(&r.json)
                    .map_err(|e| DecodeError::malformed("genesis", e))?;
                crate::adopt_charter(&genesis, &r.charter)?;
                (r.height, Answer::Genesis(genesis))
            }
            Self::Header(r) => (r.height, Answer::Header(decode("header", &r.header)?)),
            Self::BlockPath(r) => {
                let (tip, path) = (decode("header", &r.tip)?, decode("block path", &r.path)?);
                (r.height, Answer::BlockPath(BlockPathAnswer { tip, path }))
            }
            Self::Block(r) => {
                let header = decode("header", &r.header)?;
                (
                    r.height,
                    Answer::Block(BlockPage {
                        header,
                        entries: r.entries,
                        entry_count: r.entry_count,
                    }),
                )
            }
            Self::Account(r) => {
                let (tip, proof) = (
                    decode("header", &r.tip)?,
                    decode("account proof", &r.proof)?,
                );
                (r.height, Answer::Account(AccountAnswer { tip, proof }))
            }
            Self::Nullifiers(r) => {
                let (tip, proofs) = (
                    decode("header", &r.tip)?,
                    decode_each("nullifier proof", &r.proofs)?,
                );
                (
                    r.height,
                    Answer::Nullifiers(NullifiersAnswer { tip, proofs }),
                )
            }
            Self::Notes(r) => {
                let page = NotesPage {
                    tip: decode("header", &r.tip)?,
                    notes: r
                        .notes
                        .into_iter()
                        .map(note_from_wire)
                        .collect::<Result<_, _>>()?,
                    blocks: decode_each("block path", &r.blocks)?,
                    next_position: r.next_position,
                    more: r.more,
                };
                (r.height, Answer::Notes(page))
            }
            Self::NotePositions(r) => {
                let page = PositionsPage {
                    positions: r.positions,
                    next_position: r.next_position,
                    more: r.more,
                };
                (r.height, Answer::NotePositions(page))
            }
            Self::Transactions(r) => {
                let transactions = r
                    .transactions
                    .into_iter()
                    .map(transaction_from_wire)
                    .collect::<Result<_, _>>()?;
                (
                    r.height,
                    Answer::Transactions(TransactionsPage {
                        transactions,
                        more: r.more,
                        earlier_block: r.earlier_block,
                    }),
                )
            }
            Self::Outcome(r) => (r.height, Answer::Outcome(outcome_from_wire(r)?)),
        };
        Ok(Ok(Response { height, answer }))
    }
}

fn decode_each<T: BorshDeserialize>(
    what: &'static str,
    items: &[Bytes],
) -> Result<Vec<T>, DecodeError> {
    items.iter().map(|bytes| decode(what, bytes)).collect()
}

fn note_to_wire(
    LedgerNote {
        commitment,
        tag,
        sealed,
        path,
    }: LedgerNote,
) -> pb::LedgerNote {
    pb::LedgerNote {
        commitment: to_bytes(&commitment),
        tag: to_bytes(&tag),
        sealed,
        path: to_bytes(&path),
    }
}

fn note_from_wire(note: pb::LedgerNote) -> Result<LedgerNote, DecodeError> {
    Ok(LedgerNote {
        commitment: decode("note commitment", &note.commitment)?,
        tag: decode("tag", &note.tag)?,
        sealed: note.sealed,
        path: decode("note path", &note.path)?,
    })
}

fn transaction_to_wire(transaction: CommittedTransaction) -> pb::CommittedTransaction {
    pb::CommittedTransaction {
        intent: transaction.intent,
        receipt: to_bytes(&transaction.receipt),
        first_note: transaction.first_note.as_ref().map(to_bytes),
    }
}

fn transaction_from_wire(
    wire: pb::CommittedTransaction,
) -> Result<CommittedTransaction, DecodeError> {
    Ok(CommittedTransaction {
        intent: wire.intent,
        receipt: decode("receipt", &wire.receipt)?,
        first_note: wire
            .first_note
            .map(|path| decode("note path", &path))
            .transpose()?,
    })
}

fn outcome_to_wire(height: u64, outcome: Outcome) -> pb::OutcomeResponse {
    let never = |reason: Reason, nullifier| {
        WireOutcome::Never(pb::Never {
            reason: reason.into(),
            nullifier,
        })
    };
    let tip = outcome.tip().map(to_bytes).unwrap_or_default();
    let outcome = Some(match outcome {
        Outcome::Committed(receipt) => WireOutcome::Committed(to_bytes(&receipt)),
        Outcome::Pending { .. } => WireOutcome::Pending(pb::Pending {}),
        Outcome::Accepted {
            expected_wait_ms, ..
        } => WireOutcome::Accepted(pb::Accepted { expected_wait_ms }),
        Outcome::Never { reason, .. } => match reason {
            NeverReason::Expired => never(Reason::Expired, Bytes::new()),
            NeverReason::NonceTaken => never(Reason::NonceTaken, Bytes::new()),
            NeverReason::NoteSpent(nullifier) => never(Reason::NoteSpent, to_bytes(&nullifier)),
            NeverReason::WrongState => never(Reason::WrongState, Bytes::new()),
            NeverReason::UnknownReference => never(Reason::UnknownReference, Bytes::new()),
        },
    });
    pb::OutcomeResponse {
        height,
        outcome,
        tip,
    }
}

fn outcome_from_wire(
    pb::OutcomeResponse { outcome, tip, .. }: pb::OutcomeResponse,
) -> Result<Outcome, DecodeError> {
    let tip = || decode("header", &tip);
    let unknown = || DecodeError::malformed("outcome", "it is of an unknown kind");
    Ok(match outcome.ok_or_else(unknown)? {
        WireOutcome::Committed(receipt) => Outcome::Committed(decode("receipt", &receipt)?),
        WireOutcome::Pending(_) => Outcome::Pending { tip: tip()? },
        WireOutcome::Accepted(pb::Accepted { expected_wait_ms }) => Outcome::Accepted {
            expected_wait_ms,
            tip: tip()?,
        },
        WireOutcome::Never(never) => {
            let reason = match never.reason() {
                Reason::Unspecified => return Err(unknown()),
                Reason::Expired => NeverReason::Expired,
                Reason::NonceTaken => NeverReason::NonceTaken,
                Reason::NoteSpent => NeverReason::NoteSpent(decode("nullifier", &never.nullifier)?),
                Reason::WrongState => NeverReason::WrongState,
                Reason::UnknownReference => NeverReason::UnknownReference,
            };
            Outcome::Never {
                reason,
                tip: tip()?,
            }
        }
    })
}
