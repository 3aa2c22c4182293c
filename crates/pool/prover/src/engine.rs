//! One task: open the witness, run the kernel, prove.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tally_kernel::{Executed, KernelError, SealingSecret, Witness, execute_all};
use tally_node::{NodeFolder, ProveMode, Reloaded, metrics};
use tally_pool_link::wire::{Answer, Sealed, Task, answer};
use tally_proof::{Effort, Prover};
use tally_protocol::{
    Credential, Genesis, Hash, Header, Intent, Keyring, PublicKey, SealingKey, SigningKey, decode,
    encode,
};

/// The kernel takes under a millisecond on a job this small, so it needs no thread of its own.
const SMALL_JOB_BYTES: usize = 32 << 10;

pub struct Engine {
    keyring: Keyring,
    /// That of its rulebook.
    chain: parking_lot::Mutex<u64>,
    keys: Reloaded<Keys>,
    effort: Effort,
    proofs_made: AtomicU64,
    proofs_metric: metrics::Counter,
    refusals_metric: metrics::Counter,
}

struct Keys {
    /// Oldest first.
    pool_secrets: Vec<Arc<SealingSecret>>,
    /// Those that the folder has lost since the start, as when an old copy is put over it.
    overwritten: Vec<Arc<SealingSecret>>,
    signer: Signer,
}

/// A key that signs proofs.
pub(crate) struct Signer {
    prover: Prover,
    pub credential: Credential,
}

impl Signer {
    pub fn new(genesis: &Genesis, key: SigningKey, credential: Credential) -> Self {
        let prover = Prover::new(genesis, key, credential);
        Self { prover, credential }
    }
}

/// A task, and the key that signs its proof unless the folder's does.
pub(crate) type Work = (Task, Option<Arc<Signer>>);

impl Keys {
    fn read(folder: &NodeFolder) -> Result<Self> {
        let (credential, key) = (folder.credential()?, folder.signing_key()?);
        ensure!(credential.key == key.public(), "its key is being replaced");
        let pool_secrets = folder.pool_secrets()?;
        Ok(Self {
            pool_secrets: pool_secrets
                .iter()
                .map(|it| SealingSecret::new(it).into())
                .collect(),
            overwritten: Vec::new(),
            signer: Signer::new(folder.genesis(), key, credential),
        })
    }

    fn read_again(&self, folder: &NodeFolder) -> Result<Self> {
        let mut keys = Self::read(folder)?;
        let lost = self.secrets().filter(|it| !keys.has_file_of(it.public()));
        keys.overwritten = lost.cloned().collect();
        Ok(keys)
    }

    fn has_file_of(&self, key: SealingKey) -> bool {
        self.pool_secrets.iter().any(|it| it.public() == key)
    }

    /// The likeliest first.
    fn secrets(&self) -> impl Iterator<Item = &Arc<SealingSecret>> {
        self.pool_secrets.iter().rev().chain(&self.overwritten)
    }
}

impl Engine {
    pub fn from_folder(folder: &NodeFolder) -> Result<Self> {
        let keys = folder.keep_updating(Keys::read(folder)?, Keys::read_again)?;
        Self::with_keys(folder.keyring().clone(), keys, folder.prover()?.mode)
    }

    pub fn new(
        keyring: Keyring,
        pool_secret: SealingSecret,
        key: SigningKey,
        credential: Credential,
        mode: ProveMode,
    ) -> Result<Self> {
        let keys = Keys {
            pool_secrets: vec![pool_secret.into()],
            overwritten: Vec::new(),
            signer: Signer::new(&keyring, key, credential),
        };
        Self::with_keys(keyring, Reloaded::fixed(keys), mode)
    }

    fn with_keys(keyring: Keyring, keys: Reloaded<Keys>, mode: ProveMode) -> Result<Self> {
        let effort = match mode {
            ProveMode::Burn => Effort::Work,
            ProveMode::Hold => Effort::Timer,
        };
        ensure!(
            effort == Effort::Work || keyring.parameters().allow_timer_proofs,
            "this prover is set to hold its slots on a timer, which this network does not accept"
        );
        Ok(Self {
            keyring,
            chain: 0.into(),
            keys,
            effort,
            proofs_made: AtomicU64::new(0),
            proofs_metric: metrics::counter("prover_proofs", "Proofs made"),
            refusals_metric: metrics::counter("prover_bad_witnesses", "Witnesses refused"),
        })
    }

    pub fn proofs_made(&self) -> u64 {
        self.proofs_made.load(Relaxed)
    }

    pub fn credential(&self) -> Bytes {
        encode(&self.keys.get().signer.credential).into()
    }

    /// The key that signs its proofs, and the newest that opens witnesses.
    pub(crate) fn public_keys(&self) -> (PublicKey, Option<SealingKey>) {
        let keys = self.keys.get();
        (
            keys.signer.credential.key,
            keys.pool_secrets.last().map(|it| it.public()),
        )
    }

    pub(crate) fn alarm(&self) -> Option<String> {
        let alarm = "its folder lacks the pool's key in force: copy secrets/pool-*.key into it from \
                     the copy of the operator's folder that made that key";
        (!self.keys.get().has_file_of(self.keyring.keys().pool)).then(|| alarm.to_owned())
    }

    /// Fails if it lacks the charter's pool key, as it would then call good witnesses bad.
    pub(crate) fn follow(&self, charter: &[u8]) -> Result<()> {
        self.keyring.adopt(&decode("charter", charter)?)?;
        let (wanted, keys) = (self.keyring.keys().pool, self.keys.get());
        ensure!(
            keys.secrets().any(|it| it.public() == wanted),
            "this prover's folder lacks the pool's new key"
        );
        Ok(())
    }

    /// Fails if the rulebook has a rule that this program's kernel could not apply.
    pub(crate) fn follow_rulebook(&self, chain: u64, rulebook: &[u8]) -> Result<()> {
        let (told, mut newest) = (decode("rulebook", rulebook)?, self.chain.lock());
        if chain > *newest {
            *newest = chain;
            self.keyring.replace_rulebook(told);
        } else if chain == *newest {
            self.keyring.follow_rulebook(told);
        }
        Ok(())
    }

    /// Whether a proof's slot is held on a timer after [`answer`](Self::answer) has returned.
    pub(crate) fn uses_timer(&self) -> bool {
        self.effort == Effort::Timer
    }

    pub(crate) fn is_quick(&self, task: &Task) -> bool {
        let bytes = task.sealed.as_ref().map_or(0, Sealed::bytes);
        (task.check || self.uses_timer()) && bytes <= SMALL_JOB_BYTES
    }

    pub(crate) fn count_proof(&self) {
        self.proofs_made.fetch_add(1, Relaxed);
        self.proofs_metric.inc();
    }

    /// One answer for each task, in order. Blocks for as long as the work takes.
    pub(crate) fn answer_all(&self, mut tasks: Vec<Work>) -> Vec<Answer> {
        let opened: Vec<_> = tasks.iter_mut().map(|(task, _)| self.open(task)).collect();
        let executions = opened.iter().flatten();
        let executions: Vec<_> = executions
            .map(|(intent, witness, reference, path)| (intent, witness, reference, &path[..]))
            .collect();
        let mut executed = execute_all(
            &self.keyring,
            &self.keyring.keys(),
            &self.keyring.rulebook(),
            &executions,
        )
        .into_iter();
        let answer = |(task, opened): (Work, Result<_, _>)| {
            let next = |_| executed.next().expect("each one that opened was executed");
            self.conclude(task, opened.and_then(next))
        };
        tasks.into_iter().zip(opened).map(answer).collect()
    }

    pub fn answer(&self, task: Task) -> Answer {
        self.answer_all(vec![(task, None)]).remove(0)
    }

    fn conclude(&self, (task, signer): Work, executed: Result<Executed, KernelError>) -> Answer {
        let mut answer = Answer {
            job: task.job,
            check: task.check,
            ..Answer::default()
        };
        answer.result = Some(match executed {
            Ok(_) if task.check => answer::Result::Proof(Bytes::new()),
            Ok(executed) => {
                let reference = executed.transaction().reference;
                answer.reference_height = reference.height;
                answer.reference_hash = Bytes::copy_from_slice(&reference.hash.0);
                let keys = self.keys.get();
                let signer = signer.as_deref().unwrap_or(&keys.signer);
                answer::Result::Proof(executed.prove(&signer.prover, self.effort))
            }
            Err(fault) => {
                self.refusals_metric.inc();
                answer::Result::BadWitness(fault.to_string())
            }
        });
        answer
    }

    fn open(&self, task: &mut Task) -> Result<(Intent, Witness, Header, Vec<Hash>), KernelError> {
        let Sealed { intent, witness } = task.sealed.take().unwrap_or_default();
        let intent = Intent::decode(&self.keyring.network(), intent)?;
        let reference: Header = decode("reference", &task.reference)?;
        let path: Vec<_> = task
            .anchor_path
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Hash)
            .collect();
        let keys = self.keys.get();
        let open = |secret| Witness::open(secret, intent.id(), &witness).ok();
        let witness = keys.secrets().map(Arc::as_ref).find_map(open);
        let witness = witness.ok_or(tally_kernel::SealError::Unreadable)?;
        Ok((intent, witness, reference, path))
    }
}

#[test]
fn the_rulebook_of_a_later_chain_holds_whatever_its_serial() {
    use tally_protocol::{
        Grant, Rulebook, encode,
        testing::{TestNetwork, key},
    };

    let network = TestNetwork::default();
    let (secret, credential) = (
        SealingSecret::new(&[1; 32]),
        network.certify(Grant::Prover, &key(9)),
    );
    let engine = Engine::new(
        network.keyring().clone(),
        secret,
        key(9),
        credential,
        ProveMode::Burn,
    )
    .unwrap();
    for (chain, serial, in_force) in [(0, 3, 3), (7, 1, 1), (0, 3, 1), (7, 2, 2), (7, 1, 2)] {
        let told = encode(&Rulebook {
            serial,
            ..Rulebook::FIRST
        });
        engine.follow_rulebook(chain, &told).unwrap();
        assert_eq!(engine.keyring.rulebook().serial, in_force);
    }
}
