//! The stand-in proof system, behind the three operations that a STARK would fill: [`Prover::prove`],
//! [`Verifier::verify`] and [`Batcher::fold`]. Outside this crate a proof is opaque bytes.
//!
//! A proof here is an attestation. It is sound only while the holders of certified keys are honest.

mod fold;
mod prove;
mod verify;

pub use fold::Batcher;
pub use prove::{Effort, PROOF_TIME, Prover, calibrate, timer_proof};
pub use verify::{CheckedEntry, Proved, Verifier, VerifyError};

/// No transaction's proof is longer.
pub const MAX_PROOF_BYTES: usize = 256;
