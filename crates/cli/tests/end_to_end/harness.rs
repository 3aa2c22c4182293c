//! A running network, and accounts that build transactions without a wallet, so that a test can
//! send what no wallet would.

use std::{
    ffi::OsStr,
    ops::Deref,
    path::Path,
    process::Output,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_api::{Call, NotesPage, Refusal};
use tally_client::{CheckedReader, Client};
use tally_cluster::{Funded, LocalCluster, NetworkSpec, Shape};
use tally_kernel::{AccountState, Address, Draft, InputNote, Note, SignedIntent};
use tally_node::{CertifiedKey, Peer, Role};
use tally_proof::{Effort, Prover};
use tally_protocol::{
    AccountId, CheckedHeader, Genesis, Grant, Intent, NeverReason, Outcome, Receipt, SealingKey,
    Tag, Transaction,
    testing::{key, transaction},
};
use tempfile::TempDir;
use tokio::process::Command;

pub use self::sharing::{Turn, free_ports, turn};

mod sharing;

pub const TALLY: &str = env!("CARGO_BIN_EXE_tally");
pub const OPENING_BALANCE: u64 = 1000;
const FUNDED_ACCOUNTS: u8 = 200;
const ISSUER_SEED: u8 = 255;
/// Long enough for any healthy step on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Network {
    cluster: LocalCluster,
    pub reader: CheckedReader,
    pub prover: Prover,
    /// The newest header that this test has read, which its own proofs refer to.
    seen: Mutex<CheckedHeader>,
    next_account: AtomicU8,
    _dir: TempDir,
    _turn: Turn,
}

impl Deref for Network {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with(|_, _| {}).await
    }

    pub async fn start_with(adjust: impl FnOnce(&mut Shape, &mut NetworkSpec)) -> Self {
        Self::start_by(adjust, async |cluster| cluster.start_all().await.unwrap()).await
    }

    /// As release 0.4.0 leaves a network, with a register that is yet to be opened.
    pub async fn start_unopened() -> Self {
        let start = async |cluster: &LocalCluster| {
            for folder in std::fs::read_dir(cluster.dir()).unwrap() {
                _ = std::fs::remove_file(
                    folder.unwrap().path().join(tally_node::amendments::OPENING),
                );
            }
            cluster
                .nodes()
                .iter()
                .for_each(|it| cluster.start(*it).unwrap());
            cluster.wait_ready(&cluster.nodes()).await.unwrap();
        };
        Self::start_by(|_, _| {}, start).await
    }

    pub async fn start_by(
        adjust: impl FnOnce(&mut Shape, &mut NetworkSpec),
        start: impl AsyncFnOnce(&LocalCluster),
    ) -> Self {
        let turn = turn().await;
        let (dir, mut shape) = (tempfile::tempdir().unwrap(), Shape::default());
        let owner = |index| key(index as u8).public();
        let mut spec = NetworkSpec {
            work_rounds: Some(1000),
            issuer: Some(key(ISSUER_SEED).public()),
            funded: Some(Funded::new(FUNDED_ACCOUNTS.into(), OPENING_BALANCE, owner)),
            ..NetworkSpec::default()
        };
        adjust(&mut shape, &mut spec);
        let cluster = LocalCluster::create(TALLY.as_ref(), dir.path(), shape, spec).unwrap();
        let operator = cluster.operator();
        let keys = operator.issue_keys(&[Grant::Prover]).await.unwrap();
        start(&cluster).await;
        let network = Self {
            seen: CheckedHeader::genesis(cluster.genesis()).into(),
            reader: operator.reader().unwrap(),
            prover: prover(cluster.genesis(), &keys[0]),
            next_account: 0.into(),
            cluster,
            _dir: dir,
            _turn: turn,
        };
        network.tip().await;
        network
    }

    /// A funded account that nobody has used.
    pub fn account(&self) -> Account {
        let seed = self.next_account.fetch_add(1, Relaxed);
        assert!(seed < FUNDED_ACCOUNTS);
        Account::new(self.genesis(), seed, OPENING_BALANCE)
    }

    pub fn issuer(&self) -> Account {
        Account::new(self.genesis(), ISSUER_SEED, 0)
    }

    /// A client of this one gateway.
    pub fn gateway(&self, index: u32) -> Client {
        let place = self
            .operator()
            .layout()
            .place(Peer::gateway(index))
            .unwrap();
        self.client_of(place.address().unwrap())
    }

    pub fn client_of(&self, address: String) -> Client {
        Client::to_gateways(&self.client_file().authority_pem, &[address]).unwrap()
    }

    pub async fn tip(&self) -> CheckedHeader {
        let tip = eventually("the tip can be read", async || self.reader.tip().await.ok()).await;
        *self.seen.lock() = tip.clone();
        tip
    }

    pub async fn wait_for_height(&self, height: u64) -> CheckedHeader {
        let reached = async || Some(self.tip().await).filter(|tip| tip.height >= height);
        eventually("the chain grows", reached).await
    }

    /// A call that carries the test's own proof.
    pub fn submit(&self, intent: &Intent) -> Call {
        self.submit_with(&self.prover, intent)
    }

    pub fn submit_with(&self, prover: &Prover, intent: &Intent) -> Call {
        submit_with(prover, &self.bind(intent))
    }

    /// The intent with the header that `tip` last gave as its reference.
    pub fn bind(&self, intent: &Intent) -> Transaction {
        transaction(intent.clone(), &self.seen.lock())
    }

    /// A call that asks the pool for the proof.
    pub fn prove(&self, SignedIntent { intent, witness }: &SignedIntent) -> Call {
        Call::Prove {
            intent: intent.bytes().clone(),
            sealed_witness: witness.seal(&self.keyring().keys(), intent.id()).unwrap(),
            ticket: Bytes::new(),
            own_proof_ms: 0,
            anchor_height: witness.anchor_height(),
            patience_ms: 0,
        }
    }

    /// Has the pool prove it through any gateway, and checks the receipt.
    pub async fn commit(&self, transaction: &SignedIntent) -> Receipt {
        let outcome = settle(self.reader.client(), self.prove(transaction)).await;
        self.receipt(&transaction.intent, outcome.unwrap())
    }

    pub fn receipt(&self, intent: &Intent, outcome: Outcome) -> Receipt {
        let Outcome::Committed(receipt) = outcome else {
            panic!("expected a receipt, got {outcome:?}");
        };
        receipt
            .clone()
            .check(self.reader.headers(), intent.id())
            .unwrap();
        *receipt
    }

    /// Pays through the pool, and returns the note with the transaction's receipt.
    pub async fn pay(&self, payer: &mut Account, to: &Account, amount: u64) -> Paid {
        self.send(payer, to.note(amount), to).await
    }

    pub async fn send(&self, payer: &mut Account, note: Note, to: &Account) -> Paid {
        let mut draft = payer.draft(&self.tip().await);
        draft.outputs.push((note.clone(), to.address));
        let transaction = payer.sign(draft);
        let receipt = self.commit(&transaction).await;
        payer.state = transaction.witness.new;
        Paid {
            note,
            tag: to.address.mailbox(),
            intent: transaction.intent,
            receipt,
        }
    }

    /// A draft in which `account` consumes the notes, which are all in one mailbox.
    pub async fn consuming(&self, account: &Account, paid: &[&Paid]) -> Draft {
        self.wait_for_height(paid.iter().map(|paid| paid.receipt.height()).max().unwrap())
            .await;
        let call = Call::Notes {
            tag: paid[0].tag,
            from_position: 0,
            limit: 1000,
            wait_ms: 0,
        };
        let page: NotesPage = self.reader.ask(call).await.unwrap();
        let input = |Paid { note, .. }: &&Paid| {
            let found = page
                .notes
                .iter()
                .find(|found| found.commitment == note.commitment());
            InputNote {
                note: note.clone(),
                path: found.unwrap().path.clone(),
            }
        };
        let mut draft = account.draft(&page.tip.clone().check(self.keyring()).unwrap());
        draft.inputs = paid.iter().map(input).collect();
        (draft.anchor, draft.blocks) = (Some(page.tip.header), page.blocks);
        draft
    }

    /// Runs `tally ARGS --dir NETWORK`.
    pub async fn tally(&self, args: &[&str]) -> Ran {
        let dir = ["--dir".as_ref(), self.dir().as_os_str()];
        run(args.iter().map(OsStr::new).chain(dir)).await
    }

    /// Every test ends with this: the chain audits, and no server has crashed or raised an alarm.
    pub async fn finish(self) {
        self.tally(&["audit"]).await.success();
        let exits: Vec<_> = self
            .unordered_exits()
            .iter()
            .map(ToString::to_string)
            .collect();
        assert!(exits.is_empty(), "{}", exits.join("\n"));
        for replica in self.nodes_of(Role::Replica) {
            if self.pid(replica).is_some() {
                assert_eq!(self.status(replica).await.unwrap().alarm, None);
            }
        }
    }
}

pub struct Paid {
    pub note: Note,
    pub tag: Tag,
    pub intent: Intent,
    pub receipt: Receipt,
}

#[derive(Clone)]
pub struct Account {
    pub address: Address,
    pub state: AccountState,
    genesis: Genesis,
    seed: u8,
}

impl Account {
    fn new(genesis: &Genesis, seed: u8, balance: u64) -> Self {
        let (network, owner) = (genesis.network(), key(seed).public());
        let address = Address {
            network: network.prefix(),
            account: AccountId::derive(&network, &owner),
            sealing_key: SealingKey::from_secret(&[seed; 32]),
            tag: Tag([seed; 8]),
        };
        Self {
            address,
            state: AccountState::funded(owner, balance),
            genesis: genesis.clone(),
            seed,
        }
    }

    pub fn id(&self) -> AccountId {
        self.address.account
    }

    /// A new note to this account.
    pub fn note(&self, amount: u64) -> Note {
        Note {
            recipient: self.id(),
            amount,
            serial: rand::random(),
            memo: String::new(),
            return_address: None,
            condition: tally_kernel::Condition::Final,
        }
    }

    /// Its deadline is [`PATIENCE`] after `now`.
    pub fn draft(&self, now: &CheckedHeader) -> Draft {
        let deadline = now.clock_ms + PATIENCE.as_millis() as u64;
        Draft::new(self.id(), self.state, rand::random(), deadline)
    }

    pub fn sign(&self, draft: Draft) -> SignedIntent {
        draft
            .sign(&self.genesis, &key(self.seed), Vec::new())
            .unwrap()
    }

    pub fn payment(&self, now: &CheckedHeader, to: &Account, amount: u64) -> SignedIntent {
        let mut draft = self.draft(now);
        draft.outputs.push((to.note(amount), to.address));
        self.sign(draft)
    }

    /// Signs whatever `change` makes of a valid transaction, as a dishonest owner could.
    pub fn tamper(
        &self,
        SignedIntent {
            intent,
            mut witness,
        }: SignedIntent,
        change: impl FnOnce(&mut tally_protocol::IntentFields, &mut tally_kernel::Witness),
    ) -> SignedIntent {
        let mut fields = intent.to_fields();
        change(&mut fields, &mut witness);
        let intent = fields.encode(&self.genesis.network()).unwrap();
        witness.signature = key(self.seed).sign(&intent.id().into());
        SignedIntent { intent, witness }
    }
}

pub fn prover(genesis: &Genesis, key: &CertifiedKey) -> Prover {
    Prover::new(genesis, key.secret.signing_key(), key.credential)
}

pub fn submit_with(prover: &Prover, transaction: &Transaction) -> Call {
    Call::Submit {
        intent: transaction.intent.bytes().clone(),
        reference: transaction.reference,
        proof: prover.prove(transaction.id(), Effort::Work),
    }
}

/// Asks what has become of it, without waiting.
pub fn outcome_of(intent: &Intent) -> Call {
    Call::Outcome {
        intent: intent.bytes().clone(),
        wait_ms: 0,
    }
}

/// Repeats the call, as the API tells clients to, until the answer is final.
pub async fn settle(client: &Client, call: Call) -> Result<Outcome, Refusal> {
    let attempt = async || match client.ask(call.clone().at_least(0)).await {
        Ok(Outcome::Pending { .. } | Outcome::Accepted { .. }) => None,
        Err(refusal) if refusal.cause().is_temporary() => None,
        answer => Some(answer),
    };
    eventually("the transaction has an outcome", attempt).await
}

pub fn never(outcome: &Outcome) -> Option<NeverReason> {
    match outcome {
        Outcome::Never { reason, .. } => Some(*reason),
        _ => None,
    }
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// In the place of whatever is at `to`.
pub fn copy_folder(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args([from, to]).status().unwrap().success());
}

/// Of the network in `dir`. `--dir` takes it as it takes the original.
pub fn copy_of_operator(dir: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_folder(&dir.join("operator"), &copy.path().join("operator"));
    copy
}

pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

pub struct Ran(pub Output);

pub async fn run(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Ran {
    Ran(Command::new(TALLY)
        .args(args)
        .kill_on_drop(true)
        .output()
        .await
        .unwrap())
}

impl Ran {
    pub fn stdout(&self) -> String {
        String::from_utf8_lossy(&self.0.stdout).into_owned()
    }

    fn stderr(&self) -> String {
        String::from_utf8_lossy(&self.0.stderr).into_owned()
    }

    /// Its standard output.
    #[track_caller]
    pub fn success(self) -> String {
        assert!(
            self.0.status.success(),
            "{}\n{}{}",
            self.0.status,
            self.stdout(),
            self.stderr()
        );
        self.stdout()
    }

    #[track_caller]
    pub fn json(self) -> serde_json::Value {
        serde_json::from_str(&self.success()).unwrap()
    }

    #[track_caller]
    pub fn fails_with(&self, cause: &str) {
        assert!(
            matches!(self.0.status.code(), Some(1..=99)),
            "{}: {}",
            self.0.status,
            self.stdout()
        );
        assert!(
            self.stderr().contains(cause),
            "no {cause:?} in: {}",
            self.stderr()
        );
    }
}
