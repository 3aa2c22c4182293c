//! Verifies returned proofs in batches, on a thread of its own.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tally_proof::Verifier;
use tally_protocol::{Genesis, Intent};
use tokio::sync::mpsc;

use super::hub::Hub;
use super::job::CheckedProof;
use crate::machine::ProverId;

/// Past this many, a larger batch is no cheaper for each proof.
const MAX_BATCH: usize = 256;
/// At 7,500 proofs a second this gathers 15, which cost half as much each as one alone.
const GATHER: Duration = Duration::from_millis(2);
/// When this many wait, provers' streams are read no further.
const MAX_UNCHECKED: usize = 16_384;

pub(super) struct Returned {
    pub prover: ProverId,
    /// The dispatcher's own copy, never the prover's word for it.
    pub intent: Intent,
    pub proof: Bytes,
}

/// The thread ends with the last sender.
pub(super) fn spawn(
    genesis: Genesis,
    hub: Arc<Mutex<Hub>>,
) -> std::io::Result<mpsc::Sender<Returned>> {
    let (sender, mut unchecked) = mpsc::channel::<Returned>(MAX_UNCHECKED);
    let verifier = Verifier::new(genesis);
    std::thread::Builder::new()
        .name("proof-checker".to_owned())
        .spawn(move || {
            let mut batch = Vec::new();
            while unchecked.blocking_recv_many(&mut batch, MAX_BATCH) > 0 {
                let proofs = batch.iter().map(|one| (one.intent.clone(), &one.proof[..]));
                let verdicts = verifier.verify_all(proofs);
                {
                    let mut hub = hub.lock();
                    for (
                        Returned {
                            prover,
                            intent,
                            proof,
                        },
                        verdict,
                    ) in batch.drain(..).zip(verdicts)
                    {
                        // A copy, since a slice would keep the stream's whole buffer alive.
                        let checked = verdict.map(|proved| CheckedProof {
                            bytes: Bytes::copy_from_slice(&proof),
                            key: *proved.prover(),
                        });
                        hub.proof_checked(prover, intent.id(), checked);
                    }
                }
                if unchecked.len() < MAX_BATCH {
                    std::thread::sleep(GATHER);
                }
            }
        })?;
    Ok(sender)
}
