//! What the state machine's job, caller and proof are in the real dispatcher.

use std::sync::Arc;

use bytes::Bytes;
use tally_protocol::{Intent, IntentId, PublicKey};

use crate::machine::Job;

pub(super) type GatewayId = u64;

pub(super) struct SealedJob {
    pub intent: Intent,
    pub sealed_witness: Bytes,
}

#[derive(Clone)]
pub(super) struct CheckedProof {
    pub bytes: Bytes,
    pub key: PublicKey,
}

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub gateway: GatewayId,
    pub number: u64,
}

#[derive(Clone)]
pub(super) struct SharedJob(pub Arc<SealedJob>);

impl Job for SharedJob {
    type Id = IntentId;
    type Caller = Call;
    type Proof = CheckedProof;
    type Fault = String;

    fn id(&self) -> IntentId {
        self.0.intent.id()
    }

    fn same_witness(&self, copy: &Self) -> bool {
        self.0.sealed_witness == copy.0.sealed_witness
    }

    fn bytes(&self) -> usize {
        self.0.intent.bytes().len() + self.0.sealed_witness.len()
    }
}
