//! One gateway, and everything around it, on a virtual clock.

mod feed;
mod ledger;
mod link;
mod pool;
mod replicas;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tally_api::{Answer, Call, Cause, Refusal, ReplyBody, Request, Response};
use tally_gateway_machine::{Caller, Client, Config, Decoded, Figures, Gateway, Output};
use tally_proof::{Effort, Prover, Verifier};
use tally_protocol::{
    AccountId, Grant, Hash, HeaderChecker, Intent, IntentFields, Namespace, Nullifier, Outcome,
    Reference, Tag, Transaction, VERSION,
    testing::{TestNetwork, key, opening_fields},
};

use self::{
    feed::Follower,
    ledger::Ledger,
    link::Link,
    pool::Pool,
    replicas::{Offers, Replica},
};

pub const MS: Duration = Duration::from_millis(1);
pub const BLOCK: Duration = Duration::from_millis(125);
/// A call has its account's row by then, from a replica with no delay.
pub const ROW_MS: u64 = 5;
/// A job that is far back in the pool has its reservation by then: a bundle, and a block.
pub const GRANT_MS: u64 = 170;
/// The filter of an order's key.
pub const KEY: u64 = 0x0f;
pub const GOOD_WITNESS: &[u8] = b"the owner's";
/// The seed of the key that makes every proof.
pub const PROVER: u8 = 40;

#[derive(Clone, Default)]
pub struct Phone(Rc<Screen>);

#[derive(Default)]
pub struct Screen {
    reply: RefCell<Option<Result<Response, Refusal>>>,
    is_gone: Cell<bool>,
}

impl Caller for Phone {
    fn is_gone(&self) -> bool {
        self.0.is_gone.get()
    }
}

impl Phone {
    pub fn hang_up(&self) {
        self.0.is_gone.set(true);
    }

    pub fn waits(&self) -> bool {
        self.0.reply.borrow().is_none()
    }

    pub fn reply(&self) -> Result<Response, Refusal> {
        self.0
            .reply
            .borrow()
            .clone()
            .expect("the call has no answer yet")
    }

    pub fn cause(&self) -> Cause {
        self.reply().expect_err("the call was answered").cause()
    }

    pub fn outcome(&self) -> Outcome {
        self.reply().unwrap().answer.try_into().unwrap()
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.outcome(), Outcome::Pending { .. })
    }

    pub fn is_never(&self) -> bool {
        matches!(self.outcome(), Outcome::Never { .. })
    }

    pub fn is_accepted(&self) -> bool {
        matches!(self.outcome(), Outcome::Accepted { .. })
    }

    /// Whether or not it has been answered.
    pub fn was_promised(&self) -> bool {
        !self.waits() && self.reply().is_ok() && self.is_accepted()
    }

    /// Its job waits in the pool, with no promise.
    pub fn is_only_queued(&self) -> bool {
        self.reply().is_err_and(|it| it.is_queued)
    }

    pub fn answer(&self) -> Answer {
        self.reply().unwrap().answer
    }

    fn hear(&self, reply: ReplyBody) {
        assert!(self.0.reply.replace(Some(reply.into_response())).is_none());
    }
}

pub fn config(network: &TestNetwork, run: u64) -> Config {
    Config {
        index: 1,
        keyring: network.keyring(),
        key: key(30),
        credential: network.certify(Grant::Gateway, &key(30)),
        cores: 2,
        run,
        near_replicas: Vec::new(),
    }
}

type Step = Box<dyn FnOnce(&mut World)>;

pub struct World {
    pub now: Instant,
    pub gateway: Gateway<Phone>,
    pub ledger: Ledger,
    pub pool: Pool,
    /// The first three, and two mirrors that a test may tell the gateway of.
    pub replicas: [Replica; tally_gateway_machine::FIRST_MIRROR + 2],
    pub link: Link,
    pub leader: usize,
    pub makes_blocks: bool,
    /// No block is cut.
    pub feed_is_frozen: bool,
    /// How long each block occupies the way to the gateway.
    pub block_time: Duration,
    feed_free: Instant,
    /// A height, and how long that block takes to arrive on each stream that sends it.
    pub large_block: Option<(u64, Duration)>,
    /// Offers are lost on every route.
    pub stores_nothing: bool,
    pub credit_per_block: u64,
    /// How long each byte of a batch occupies the way into the log.
    pub log_time: Duration,
    /// The leader's round trip to a majority.
    pub quorum_time: Duration,
    log_free: Instant,
    /// How long each read occupies the way to the replicas.
    pub read_time: Duration,
    reads_free: Instant,
    pub others_delay_ms: Option<u32>,
    /// Each block has a transaction of another gateway's.
    pub others_are_busy: bool,
    /// The same, at one replica alone.
    pub stalled_cutter: Option<usize>,
    /// Slices are held back from the first that has rows.
    pub rows_are_frozen: bool,
    /// The rows and notes that slices have brought.
    pub items_fed: usize,
    pub client: Client,
    pub run: u64,
    /// As the leader counts them. With several, a [`Network`](crate::network::Network) closes the blocks.
    pub gateways: u32,
    pub promise_credit: u32,
    pub loses_orders: bool,
    pub jobs_stored: usize,
    pub follows: usize,
    pub offer_streams: usize,
    pub verified: usize,
    pub batches: usize,
    pub most_reads_in_flight: usize,
    /// By a replica, for want of room.
    pub reads_refused: usize,
    reads_in_flight: usize,
    follower: Option<Follower>,
    offers: Option<Offers>,
    headers: HeaderChecker,
    verifier: Verifier,
    prover: Prover,
    started: Instant,
    closes: Instant,
    steps: BTreeMap<(Instant, u64), Step>,
    last_step: u64,
}

impl World {
    /// A gateway that has been serving for a while.
    pub fn new() -> Self {
        let mut world = Self::starting(TestNetwork::default());
        world.run(14_000);
        world
    }

    pub fn starting(network: TestNetwork) -> Self {
        Self::of_run(network, 1)
    }

    pub fn of_run(network: TestNetwork, run: u64) -> Self {
        let (now, genesis) = (Instant::now(), network.genesis.clone());
        let mut world = Self {
            now,
            gateway: Gateway::new(now, config(&network, run)),
            pool: Pool::default(),
            replicas: Default::default(),
            link: Link::new(now),
            leader: 0,
            makes_blocks: true,
            feed_is_frozen: false,
            block_time: Duration::ZERO,
            feed_free: now,
            large_block: None,
            stores_nothing: false,
            credit_per_block: 2 << 20,
            log_time: Duration::ZERO,
            quorum_time: Duration::ZERO,
            log_free: now,
            read_time: Duration::ZERO,
            reads_free: now,
            others_delay_ms: Some(1),
            others_are_busy: false,
            stalled_cutter: None,
            rows_are_frozen: false,
            items_fed: 0,
            client: Client::Connection(1),
            run,
            gateways: 1,
            promise_credit: 10_000,
            loses_orders: false,
            jobs_stored: 0,
            follows: 0,
            offer_streams: 0,
            verified: 0,
            batches: 0,
            most_reads_in_flight: 0,
            reads_refused: 0,
            reads_in_flight: 0,
            follower: None,
            offers: None,
            headers: HeaderChecker::new(network.keyring()),
            prover: Prover::new(
                &genesis,
                key(PROVER),
                network.certify(Grant::Prover, &key(PROVER)),
            ),
            verifier: Verifier::new(genesis),
            ledger: Ledger::new(network),
            started: now,
            closes: now + BLOCK,
            steps: BTreeMap::new(),
            last_step: 0,
        };
        world.after(BLOCK, Self::close_block);
        world
    }

    /// A new process, which the pool and the replicas know nothing of.
    pub fn restart(&mut self) {
        self.restart_with(config(&self.ledger.network, self.run + 100));
    }

    pub fn restart_with(&mut self, config: Config) {
        self.run = config.run;
        self.gateway = Gateway::new(self.now, config);
        (self.pool.jobs, self.follower, self.offers) = Default::default();
    }

    fn close_block(&mut self) {
        self.closes = self.now + BLOCK;
        if self.makes_blocks {
            if self.others_are_busy {
                self.commit_elsewhere(&self.first(1 << 30 | self.last_step as u32));
            }
            if self.gateways == 1 {
                self.ledger.close(self.clock_ms());
            }
            self.renew_credit();
        }
        self.send_blocks();
        self.outlook();
        self.after(BLOCK, Self::close_block);
    }

    pub fn clock_ms(&self) -> u64 {
        (self.now - self.started).as_millis() as u64
    }

    fn after(&mut self, wait: Duration, step: impl FnOnce(&mut Self) + 'static) {
        self.last_step += 1;
        (self.steps).insert((self.now + wait, self.last_step), Box::new(step));
    }

    pub fn run(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        loop {
            self.gateway.handle_timeout(self.now);
            while let Some(output) = self.gateway.poll_output(self.now) {
                self.carry_out(output);
            }
            let timeout = self.gateway.poll_timeout();
            assert!(timeout > self.now, "the gateway would spin");
            match self.steps.first_entry() {
                Some(step) if step.key().0 <= timeout.min(end) => {
                    self.now = self.now.max(step.key().0);
                    step.remove()(self);
                }
                _ if self.now >= end => return,
                _ => self.now = timeout.min(end),
            }
        }
    }

    /// Time passes, and the gateway does not run.
    pub fn freeze(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
    }

    fn carry_out(&mut self, output: Output<Phone>) {
        match output {
            Output::Reply(phone, reply) => phone.hear(reply),
            Output::Receipts(receipts) => {
                (receipts.into_replies()).for_each(|(phone, reply)| phone.hear(reply))
            }
            Output::Pool(commands) => commands.into_iter().for_each(|it| self.command(it)),
            Output::Verify(batch) => {
                self.verified += batch.proofs();
                let verdicts = batch.run(&self.verifier);
                self.after(MS, |it| it.gateway.handle_verdicts(it.now, verdicts));
            }
            Output::Read(read) => self.read(read),
            Output::Probe { replica } => self.probe(replica),
            Output::Watch {
                stream,
                replica,
                opening,
            } => self.follow(stream, replica, opening),
            Output::Interest(interest) => self.interest(interest),
            Output::OpenOffers { stream, replica } => self.open_offers(stream, replica),
            Output::Offer(offered) => self.offer(offered),
            Output::PutJobs {
                serial,
                replicas,
                bundle,
            } => {
                (replicas.into_iter()).for_each(|it| self.put_jobs(serial, it, &bundle));
            }
            Output::GetJobs {
                serial,
                replica,
                ids,
            } => self.get_jobs(serial, replica, &ids.ids),
        }
    }

    pub fn figures(&self) -> Figures {
        self.gateway.figures(self.now)
    }

    pub fn reads(&self) -> usize {
        self.replicas.iter().map(|it| it.reads).sum()
    }

    pub fn request(&mut self, request: Request) -> Phone {
        let (phone, network) = (Phone::default(), self.ledger.tip().network);
        if let Some(refusal) =
            (self.gateway.gate()).refusal_for(self.now, self.client, &request.call)
        {
            phone.hear(refusal.into());
            return phone;
        }
        let call = Decoded::new(&network, request, VERSION.into()).unwrap();
        (self.gateway).handle_call(self.now, self.client, call, phone.clone());
        phone
    }

    /// All are for one key, which whatever moves nothing cancels.
    pub fn call(&mut self, call: Call) -> Phone {
        self.request(Request {
            is_cancel: Some(true),
            order_keys: Some(KEY),
            ..call.at_least(0)
        })
    }

    pub fn prove(&mut self, intent: &Intent) -> Phone {
        self.prove_with(intent, GOOD_WITNESS, 0)
    }

    pub fn prove_with(&mut self, intent: &Intent, witness: &[u8], patience_ms: u32) -> Phone {
        self.call(Self::prove_call(intent, witness, patience_ms))
    }

    pub fn prove_call(intent: &Intent, witness: &[u8], patience_ms: u32) -> Call {
        Call::Prove {
            intent: intent.bytes().clone(),
            sealed_witness: Bytes::copy_from_slice(witness),
            ticket: Bytes::new(),
            own_proof_ms: 0,
            anchor_height: None,
            patience_ms,
        }
    }

    pub fn proof(&self, intent: &Intent, reference: Reference) -> Bytes {
        let transaction = Transaction {
            intent: intent.clone(),
            reference,
        };
        self.prover.prove(transaction.id(), Effort::Timer)
    }

    /// With a proof against the block before the newest, which the gateway surely has.
    pub fn submit(&mut self, intent: &Intent) -> Phone {
        self.submit_at(intent, self.ledger.height() - 1)
    }

    pub fn submit_at(&mut self, intent: &Intent, height: u64) -> Phone {
        self.call(self.submit_call(intent, height))
    }

    pub fn submit_call(&self, intent: &Intent, height: u64) -> Call {
        let reference = Reference::of(&self.ledger.signed(height).header);
        let (intent, proof) = (intent.bytes().clone(), self.proof(intent, reference));
        Call::Submit {
            intent,
            reference,
            proof,
        }
    }

    pub fn await_outcome(&mut self, intent: &Intent, wait_ms: u32) -> Phone {
        let intent = intent.bytes().clone();
        self.call(Call::Outcome { intent, wait_ms })
    }

    /// As another gateway would.
    pub fn commit_elsewhere(&mut self, intent: &Intent) {
        let reference = Reference::of(self.ledger.tip());
        (self.ledger.open).push((intent.clone(), reference, key(PROVER + 1).public()));
    }

    /// The block of the receipt that the phone holds for `intent`.
    pub fn receipt(&self, phone: &Phone, intent: &Intent) -> u64 {
        match phone.outcome() {
            Outcome::Committed(receipt) => {
                receipt
                    .check(&self.headers, intent.id())
                    .unwrap()
                    .header()
                    .height
            }
            other => panic!("no receipt: {other:?}"),
        }
    }

    /// The first transaction of an account.
    pub fn first(&self, account: u32) -> Intent {
        let account = AccountId(Namespace::AccountId.hash(&account).0);
        opening_fields(account)
            .encode(&self.ledger.tip().network)
            .unwrap()
    }

    pub fn changed(&self, intent: &Intent, change: impl FnOnce(&mut IntentFields)) -> Intent {
        let mut fields = intent.to_fields();
        change(&mut fields);
        fields.encode(&self.ledger.tip().network).unwrap()
    }

    pub fn child(&self, parent: &Intent) -> Intent {
        self.changed(parent, |it| {
            (it.nonce, it.old_commitment) = (it.nonce + 1, it.new_commitment);
            (it.new_commitment, it.nullifiers) = (parent.id().into(), Vec::new());
        })
    }

    /// Another transaction for the same nonce.
    pub fn rival(&self, intent: &Intent, salt: u32) -> Intent {
        let state: Hash = Namespace::AccountId.hash(&(intent.id(), salt));
        self.changed(intent, |it| it.new_commitment = state)
    }

    /// A claim for the same nonce as `intent`.
    pub fn claiming(&self, intent: &Intent, note: u8) -> Intent {
        let digest = Hash([note; 32]);
        self.changed(intent, |it| {
            (it.nullifiers, it.outputs) = (vec![Nullifier { era: 0, digest }], Vec::new());
            it.new_commitment = digest;
        })
    }

    /// The same transaction with a note for someone, so that it cannot pass for a cancel.
    pub fn paying(&self, intent: &Intent) -> Intent {
        self.changed(intent, |it| {
            it.outputs = vec![tally_protocol::Output {
                commitment: it.new_commitment,
                tag: Tag([0; 8]),
                sealed: vec![0; 80],
            }];
        })
    }

    pub fn chain(&self, account: u32, length: usize) -> Vec<Intent> {
        let chain = std::iter::successors(Some(self.first(account)), |it| Some(self.child(it)));
        chain.take(length).collect()
    }
}
