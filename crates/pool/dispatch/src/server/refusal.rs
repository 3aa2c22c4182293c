//! The dispatcher's refusals, as the public API words them.

use bytes::Bytes;
use tally_api::{Cause as ApiCause, Refusal as ApiRefusal};

use crate::machine::{Cause, Refusal, Ticket};

/// No prover decides how large a reply is.
const MAX_FAULT_BYTES: usize = 256;

/// `sign` gives a ticket the bytes that its holder will bring back.
pub fn to_wire(refusal: &Refusal, sign: impl FnOnce(Ticket) -> Bytes) -> ApiRefusal {
    let (cause, message) = match refusal.cause {
        Cause::Busy => (ApiCause::PoolFull, "the proving pool is busy"),
        Cause::FasterOnDevice => (
            ApiCause::PoolFull,
            "this device can prove sooner than the pool",
        ),
        Cause::NoProvers => (ApiCause::PoolFull, "the proving pool has no provers"),
        Cause::TooLate => (
            ApiCause::PoolFull,
            "the transaction would expire before it is proved",
        ),
        Cause::AccountLimit => (
            ApiCause::RateLimited,
            "this account has too many jobs in the pool",
        ),
        Cause::GivenUp => (
            ApiCause::BadWitness,
            "several provers failed on this witness",
        ),
    };
    ApiRefusal {
        // Rounded up, so that a punctual holder is never early.
        retry_after_ms: refusal.retry_after.as_micros().div_ceil(1000) as u32,
        expected_wait_ms: refusal
            .expected_wait
            .as_millis()
            .try_into()
            .unwrap_or(u32::MAX),
        ticket: refusal.ticket.map(sign).unwrap_or_default(),
        ..ApiRefusal::new(cause, message)
    }
}

pub(super) fn bad_witness(fault: &str) -> ApiRefusal {
    ApiRefusal::new(
        ApiCause::BadWitness,
        &fault[..fault.floor_char_boundary(MAX_FAULT_BYTES)],
    )
}
