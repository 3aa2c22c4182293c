use std::collections::HashSet;

use bytes::Bytes;
use parking_lot::RwLock;
use tally_protocol::{
    Batch, Credential, DecodeError, Entry, Genesis, Grant, Intent, Orders, PublicKey, RulebookId,
    SignatureBatch, Transaction, decode,
};

use crate::{Effort, fold::BatchProof, prove::Proof};

/// Past this many, the memory of checked credentials starts again.
const REMEMBERED_CREDENTIALS: usize = 1 << 16;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the proof's key is unknown: this network's authority did not certify it")]
    UnknownKey,
    #[error("the proof's key is not certified for this")]
    WrongGrant,
    #[error("this network does not accept timer proofs")]
    TimerNotAllowed,
    #[error("the proof does not hold for this transaction")]
    Forged,
    #[error("the directive is not signed by this network's authority")]
    ForgedDirective,
}

/// A transaction whose proof holds. Whether its key is revoked, or its rulebook outdated, is for the
/// chain to say.
#[derive(Debug, Clone)]
pub struct Proved {
    transaction: Transaction,
    prover: PublicKey,
    rulebook: RulebookId,
    release: u16,
}

impl Proved {
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    pub fn prover(&self) -> &PublicKey {
        &self.prover
    }

    /// The rulebook that the prover's kernel applied.
    pub fn rulebook(&self) -> RulebookId {
        self.rulebook
    }

    /// Whether a network with that least release takes the prover's kernel. Proofs name it from 0.6.0 on.
    pub fn meets_release(&self, least: u16) -> bool {
        /// The last that changed the kernel's rules. Its wallets go on proving for themselves.
        const KERNEL_RELEASE: u16 = 6;
        least.min(KERNEL_RELEASE) <= self.release.max(5)
    }
}

/// A log entry whose batch proof or authority's signature holds.
#[derive(Debug, Clone, PartialEq, Eq, derive_more::Deref)]
pub struct CheckedEntry(Entry);

impl CheckedEntry {
    pub fn into_inner(self) -> Entry {
        self.0
    }
}

#[derive(Debug)]
pub struct Verifier {
    genesis: Genesis,
    issued: RwLock<HashSet<Credential>>,
}

impl Verifier {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            genesis,
            issued: RwLock::default(),
        }
    }

    pub fn verify(&self, transaction: Transaction, proof: &[u8]) -> Result<Proved, VerifyError> {
        self.verify_all([(transaction, proof)])
            .pop()
            .expect("one result for one proof")
    }

    /// One result for each proof, in order. Many at once cost the least each, and a bad
    /// one fails alone.
    pub fn verify_all<'a>(
        &self,
        proofs: impl IntoIterator<Item = (Transaction, &'a [u8])>,
    ) -> Vec<Result<Proved, VerifyError>> {
        let mut signatures = SignatureBatch::default();
        let mut results: Vec<_> = (proofs.into_iter())
            .map(|(transaction, proof)| {
                let Proof {
                    credential,
                    body,
                    signature,
                } = self.admit(&transaction.intent, proof)?;
                let digest = body.digest(transaction.id());
                signatures.add(&credential.key, &digest, &signature);
                Ok(Proved {
                    transaction,
                    prover: credential.key,
                    rulebook: body.rulebook,
                    release: body.release(),
                })
            })
            .collect();
        let admitted = results.iter_mut().filter(|it| it.is_ok());
        for (result, _) in admitted.zip(signatures.verdicts()).filter(|it| !it.1) {
            *result = Err(VerifyError::Forged);
        }
        results
    }

    /// Decodes and checks a log entry's bytes.
    pub fn verify_entry_bytes(&self, bytes: Bytes) -> Result<CheckedEntry, VerifyError> {
        self.verify_entry(Entry::decode(&self.genesis.network(), bytes)?)
    }

    pub fn verify_entry(&self, entry: Entry) -> Result<CheckedEntry, VerifyError> {
        match &entry {
            Entry::Batch(batch) => self.verify_batch(batch)?,
            Entry::Directive(signed) if !signed.is_issued_by(&self.genesis) => {
                return Err(VerifyError::ForgedDirective);
            }
            Entry::Orders(orders) => self.verify_orders(orders)?,
            Entry::Directive(_) | Entry::Close(_) => {}
        }
        Ok(CheckedEntry(entry))
    }

    fn verify_batch(&self, batch: &Batch) -> Result<(), VerifyError> {
        let BatchProof {
            credential,
            signature,
        } = decode("batch proof", batch.proof())?;
        self.check_issued(&credential)?;
        if credential.grant != Grant::Gateway || credential.key != *batch.gateway() {
            return Err(VerifyError::WrongGrant);
        }
        credential
            .key
            .signed(&batch.digest(), &signature)
            .then_some(())
            .ok_or(VerifyError::Forged)
    }

    fn verify_orders(&self, orders: &Orders) -> Result<(), VerifyError> {
        self.check_issued(&orders.gateway)?;
        if orders.gateway.grant != Grant::Gateway {
            return Err(VerifyError::WrongGrant);
        }
        (orders.is_signed(&self.genesis.network()).then_some(())).ok_or(VerifyError::Forged)
    }

    fn admit(&self, intent: &Intent, proof: &[u8]) -> Result<Proof, VerifyError> {
        let proof: Proof = decode("proof", proof)?;
        self.check_issued(&proof.credential)?;
        if ![Grant::Prover, Grant::Device(intent.account())].contains(&proof.credential.grant) {
            return Err(VerifyError::WrongGrant);
        }
        if proof.body.effort == Effort::Timer && !self.genesis.parameters().allow_timer_proofs {
            return Err(VerifyError::TimerNotAllowed);
        }
        Ok(proof)
    }

    fn check_issued(&self, credential: &Credential) -> Result<(), VerifyError> {
        if self.issued.read().contains(credential) {
            return Ok(());
        }
        if !credential.is_issued_by(&self.genesis) || !credential.key.is_sound() {
            return Err(VerifyError::UnknownKey);
        }
        let mut issued = self.issued.write();
        if issued.len() >= REMEMBERED_CREDENTIALS {
            issued.clear();
        }
        issued.insert(*credential);
        Ok(())
    }
}
