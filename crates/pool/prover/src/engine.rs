//! One job: open the witness, run the kernel, prove.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tally_dispatch::wire::{Answer, Job, answer};
use tally_kernel::{KernelError, SealingSecret, Witness, execute};
use tally_node::{NodeFolder, ProveMode, metrics};
use tally_proof::{Effort, PROOF_TIME, Prover};
use tally_protocol::{Credential, Genesis, Intent, SigningKey, encode};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

/// The kernel takes under a millisecond on a witness this small, so it needs no thread of its own.
const SMALL_WITNESS_BYTES: usize = 32 << 10;

pub struct Engine {
    genesis: Genesis,
    pool_secret: SealingSecret,
    prover: Prover,
    credential: Bytes,
    effort: Effort,
    proofs_made: AtomicU64,
    proofs_metric: metrics::Counter,
    refusals_metric: metrics::Counter,
}

impl Engine {
    pub fn from_folder(folder: &NodeFolder) -> Result<Self> {
        Self::new(
            folder.genesis().clone(),
            SealingSecret::new(&*folder.pool_secret()?),
            folder.signing_key()?,
            folder.credential()?,
            folder.prover()?.mode,
        )
    }

    pub fn new(
        genesis: Genesis,
        pool_secret: SealingSecret,
        key: SigningKey,
        credential: Credential,
        mode: ProveMode,
    ) -> Result<Self> {
        let effort = match mode {
            ProveMode::Burn => Effort::Work,
            ProveMode::Hold => Effort::Timer,
        };
        ensure!(
            effort == Effort::Work || genesis.parameters().allow_timer_proofs,
            "this prover is set to hold its slots on a timer, which this network does not accept"
        );
        Ok(Self {
            prover: Prover::new(&genesis, key, credential),
            genesis,
            pool_secret,
            credential: encode(&credential).into(),
            effort,
            proofs_made: AtomicU64::new(0),
            proofs_metric: metrics::counter("prover_proofs", "Proofs made"),
            refusals_metric: metrics::counter("prover_bad_witnesses", "Witnesses refused"),
        })
    }

    pub fn proofs_made(&self) -> u64 {
        self.proofs_made.load(Relaxed)
    }

    pub(crate) fn credential(&self) -> Bytes {
        self.credential.clone()
    }

    /// A bad witness is answered at once, and a good one after a proof's time.
    pub(crate) async fn answer(self: &Arc<Self>, job: Job) -> Result<Answer> {
        let started = Instant::now();
        let Job {
            intent,
            sealed_witness,
        } = job;
        let intent = Intent::decode(&self.genesis.network(), intent)
            .context("the dispatcher sent a bad intent")?;
        let id = intent.id();
        let proof = if self.effort == Effort::Timer && sealed_witness.len() <= SMALL_WITNESS_BYTES {
            self.prove(&intent, &sealed_witness)
        } else {
            let engine = self.clone();
            spawn_blocking(move || engine.prove(&intent, &sealed_witness)).await?
        };
        let result = match proof {
            Ok(proof) => {
                if self.effort == Effort::Timer {
                    sleep_until(started + PROOF_TIME).await;
                }
                self.proofs_made.fetch_add(1, Relaxed);
                self.proofs_metric.inc();
                answer::Result::Proof(proof)
            }
            Err(fault) => {
                self.refusals_metric.inc();
                answer::Result::BadWitness(fault.to_string())
            }
        };
        Ok(Answer {
            job: Bytes::copy_from_slice(&id.0),
            result: Some(result),
        })
    }

    fn prove(&self, intent: &Intent, sealed_witness: &[u8]) -> Result<Bytes, KernelError> {
        let witness = Witness::open(&self.pool_secret, intent.id(), sealed_witness)?;
        Ok(execute(&self.genesis, intent, &witness)?.prove(&self.prover, self.effort))
    }
}
