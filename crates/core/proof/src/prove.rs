use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{
    Credential, Genesis, Hash, Namespace, RELEASE, Rulebook, RulebookId, Signature, SigningKey,
    TxId, encode,
};

/// What one proof takes, in CPU or on a timer.
pub const PROOF_TIME: Duration = tally_timing::PROOF;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effort {
    /// The genesis amount of real computation.
    Work,
    /// No computation: the caller holds its slot on a timer instead. Only for load tests.
    Timer,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Proof {
    pub credential: Credential,
    pub body: Body,
    pub signature: Signature,
}

/// What a prover signs beside the transaction's id.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Body {
    pub effort: Effort,
    /// The start of the work's last hash.
    result: [u8; 8],
    /// That of the prover's kernel. Earlier releases have zeros here, or more of that hash.
    release: u64,
    /// Release 0.4.0 has the rest of that hash here, which is no rulebook's id.
    pub rulebook: RulebookId,
}

impl Body {
    /// 0 for a release before 0.6.0. To get a hash with seven zero bytes takes 2^56 proofs' work.
    pub fn release(&self) -> u16 {
        u8::try_from(self.release).map_or(0, u16::from)
    }

    pub fn digest(&self, id: TxId) -> Hash {
        Namespace::Proof.hash(&(id, self))
    }
}

impl Proof {
    fn encode(
        credential: Credential,
        rulebook: RulebookId,
        id: TxId,
        effort: Effort,
        result: Hash,
        sign: impl FnOnce(&Hash) -> Signature,
    ) -> Bytes {
        let body = Body {
            effort,
            result: *result.0.first_chunk().expect("a hash is longer"),
            release: RELEASE.into(),
            rulebook,
        };
        let signature = sign(&body.digest(id));
        encode(&Self {
            credential,
            body,
            signature,
        })
        .into()
    }
}

#[derive(Debug)]
pub struct Prover {
    key: SigningKey,
    credential: Credential,
    work_rounds: u64,
}

impl Prover {
    pub fn new(genesis: &Genesis, key: SigningKey, credential: Credential) -> Self {
        Self {
            key,
            credential,
            work_rounds: genesis.parameters().work_rounds,
        }
    }

    /// For tests and load generators that run no kernel, on a network that has its first rulebook.
    pub fn prove(&self, id: TxId, effort: Effort) -> Bytes {
        self.prove_under(Rulebook::FIRST.id(), id, effort)
    }

    /// Vouches that the kernel accepted this transaction under `rulebook`, so the product calls it only
    /// through the kernel's `Executed::prove`. With `Effort::Work` it blocks for about `PROOF_TIME`.
    pub fn prove_under(&self, rulebook: RulebookId, id: TxId, effort: Effort) -> Bytes {
        let result = match effort {
            Effort::Work => work(Hash(id.0), self.work_rounds),
            Effort::Timer => Hash::ZERO,
        };
        Proof::encode(self.credential, rulebook, id, effort, result, |digest| {
            self.key.sign(digest)
        })
    }
}

/// A timer proof under the first rulebook, for a load generator that has its own way to sign.
pub fn timer_proof(
    credential: Credential,
    id: TxId,
    sign: impl FnOnce(&Hash) -> Signature,
) -> Bytes {
    let rulebook = Rulebook::FIRST.id();
    Proof::encode(credential, rulebook, id, Effort::Timer, Hash::ZERO, sign)
}

/// A chain of hashes: more cores cannot shorten it.
fn work(seed: Hash, rounds: u64) -> Hash {
    (0..rounds).fold(seed, |link, _| Namespace::Work.hash(&link))
}

/// The `work_rounds` that take `PROOF_TIME` on this machine.
pub fn calibrate() -> u64 {
    // Samples are far shorter than a time slice, so the median one ran undisturbed.
    const SAMPLE_ROUNDS: u64 = 4096;
    const SAMPLES: usize = 201;
    let mut samples: Vec<Duration> = (0..SAMPLES)
        .map(|_| {
            let start = Instant::now();
            std::hint::black_box(work(std::hint::black_box(Hash::ZERO), SAMPLE_ROUNDS));
            start.elapsed()
        })
        .collect();
    samples.sort_unstable();
    (PROOF_TIME.div_duration_f64(samples[SAMPLES / 2]) * SAMPLE_ROUNDS as f64) as u64
}
