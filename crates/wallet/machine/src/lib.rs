//! A wallet's keys and payment logic. [`Wallet`] is a state machine with no I/O.

mod allowance;
mod governance;
mod holds;
mod keys;
mod machine;
mod order;
mod payment_proof;
mod record;
mod request;
mod subject;
mod voids;

pub use allowance::Allowance;
pub use governance::{
    Approvals, Certificate, DocumentError, Governance, KeyBox, Kit, PROPOSAL_LIFE_MS, PolicyTerms,
    Proposed, RecoveryRequest, Shutouts, Succession,
};
pub use holds::{Authorisation, Capture, MAX_PERIODS, Period, Schedule, hold_id};
pub use keys::{Generation, Keys, Origin, PhraseError, Seed, ViewKey, ViewKeyError, new_phrase};
pub use machine::{
    BlockMark, CallId, Change, CheckedHistory, DeviceJob, Done, Event, Evidence, Exposure,
    HeldNote, Limit, List, OpenOrder, Output, Precondition, Progress, ProgressV1, Proving, Saved,
    SentCancel, Settled, SigningRequest, TryId, TryStart, Wallet, is_unsound,
};
pub use order::{
    Action, Failure, Key, MAX_KEY_BYTES, MAX_ORDERS, Order, OrderError, Payment, Time,
};
pub use payment_proof::{Delivery, PaymentProof, ProofError, ProvedPayment};
pub use record::{Recorded, TYPICAL_RECORD_BYTES, Writer, is_stand_in};
pub use request::{PaymentRequest, RequestError, RequestTerms, Stamp, StampedTerms};
pub use subject::{
    Subject, folded, may_be_cut, payout_of, refund_prefix, refunded_under, request_of,
    split_row_key,
};
pub use voids::{record_of_voids, voided_by};
