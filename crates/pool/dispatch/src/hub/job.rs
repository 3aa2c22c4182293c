//! What the machine's job, caller and proof are in the real dispatcher.

use std::sync::Arc;

use aws_lc_rs::digest;
use bytes::Bytes;
use tally_pool_link::wire;
use tally_protocol::{Intent, PublicKey, Transaction};

use super::LinkId;
use crate::machine::Job;

/// What a job takes in the dispatcher's tables, beside its own bytes.
const OVERHEAD_BYTES: usize = 768;

pub(super) type JobKey = [u8; 16];

pub(super) struct SealedJob {
    key: JobKey,
    pub intent: Intent,
    pub witness: Bytes,
    pub anchor_height: Option<u64>,
}

#[derive(Clone)]
pub(super) struct SharedJob(pub Arc<SealedJob>);

impl SharedJob {
    pub fn new(intent: Intent, witness: Bytes, anchor_height: Option<u64>) -> Self {
        let mut hasher = digest::Context::new(&digest::SHA256);
        hasher.update(&intent.id().0);
        hasher.update(&[anchor_height.is_some().into()]);
        hasher.update(&anchor_height.unwrap_or(0).to_le_bytes());
        hasher.update(&witness);
        Self(Arc::new(SealedJob {
            key: *hasher
                .finish()
                .as_ref()
                .first_chunk()
                .expect("a digest has 32 bytes"),
            intent,
            witness,
            anchor_height,
        }))
    }
}

impl Job for SharedJob {
    type Id = JobKey;
    type Caller = Call;
    type Proof = Arc<Made>;
    type Fault = String;

    fn id(&self) -> JobKey {
        self.0.key
    }

    fn bytes(&self) -> usize {
        self.0.intent.bytes().len() + self.0.witness.len() + OVERHEAD_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Call {
    pub link: LinkId,
    pub job: u64,
}

/// A proof that nobody has verified.
pub(super) struct Made {
    pub transaction: Transaction,
    pub proof: Bytes,
    pub prover: LinkId,
    pub key: PublicKey,
}

impl Made {
    pub fn for_job(&self, job: u64) -> wire::Proved {
        let reference = self.transaction.reference;
        wire::Proved {
            job,
            reference_height: reference.height,
            reference_hash: Bytes::copy_from_slice(&reference.hash.0),
            proof: self.proof.clone(),
            prover: self.prover,
        }
    }
}
