//! A dispatcher with provers that take exactly a proof's time, unless they are told otherwise.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tally_dispatch::machine::*;

pub const PROOF: Duration = ms(200);
pub const LIFE: Duration = secs(600);
pub const BYTES: usize = 1000;
pub const STEP: Duration = ms(10);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Witness {
    Good,
    Bad,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TestJob {
    pub id: u64,
    pub witness: Witness,
    pub bytes: usize,
}

impl Job for TestJob {
    type Id = u64;
    type Caller = u64;
    /// The id of the job that it proves.
    type Proof = u64;
    type Fault = ();

    fn id(&self) -> u64 {
        self.id
    }

    fn bytes(&self) -> usize {
        self.bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Proved(u64),
    Refused(Refusal),
    BadWitness,
    Returned,
}

pub struct Pool {
    pub machine: Dispatcher<TestJob>,
    pub now: Time,
    /// By caller, in the order given.
    pub answers: Vec<(u64, Answer)>,
    /// The waits quoted to callers, and those told of a check.
    pub quotes: Vec<(u64, Duration)>,
    pub checked: Vec<u64>,
    /// Proofs only.
    pub assigned: Vec<(ProverId, u64)>,
    pub dismissed: Vec<(ProverId, Dismissal)>,
    /// These provers keep their jobs and say nothing.
    pub frozen: BTreeSet<ProverId>,
    checks: VecDeque<(ProverId, TestJob)>,
    slots: BTreeMap<ProverId, u32>,
    running: VecDeque<(Time, ProverId, u64)>,
    /// Jobs that wait at a prover for a slot.
    spares: BTreeMap<ProverId, u64>,
    next_tick: Time,
}

/// Job, caller and account are all `number`.
pub fn payment(number: u64) -> Request<TestJob> {
    Request {
        job: TestJob {
            id: number,
            witness: Witness::Good,
            bytes: BYTES,
        },
        caller: number,
        applicant: Applicant {
            account: number,
            nonce: 1,
            class: Class::Payment,
        },
        held: false,
        check: false,
        time_left: LIFE,
        waited: Duration::ZERO,
        moved: false,
        own_proof: None,
        ticket: None,
    }
}

pub fn claim(number: u64) -> Request<TestJob> {
    let mut request = payment(number);
    request.applicant.class = Class::Claim;
    request
}

pub fn bulk_claim(number: u64) -> Request<TestJob> {
    let mut request = payment(number);
    request.applicant.class = Class::BulkClaim;
    request
}

/// The request as one of this account's chain.
pub fn link(mut request: Request<TestJob>, account: u64, nonce: u64) -> Request<TestJob> {
    (request.applicant.account, request.applicant.nonce) = (account, nonce);
    request
}

pub fn forged(mut request: Request<TestJob>) -> Request<TestJob> {
    request.job.witness = Witness::Bad;
    request
}

impl Pool {
    pub fn new(provers: u64, slots: u32) -> Self {
        Self::with(Config::default(), provers, slots)
    }

    /// Provers of one slot, and room for this many jobs.
    pub fn holding(jobs: usize, provers: u64) -> Self {
        let max_bytes = jobs * BYTES;
        Self::with(
            Config {
                max_bytes,
                ..Config::default()
            },
            provers,
            1,
        )
    }

    pub fn with(config: Config, provers: u64, slots: u32) -> Self {
        let mut pool = Self {
            machine: Dispatcher::new(config),
            now: secs(1_800_000_000),
            answers: Vec::new(),
            quotes: Vec::new(),
            checked: Vec::new(),
            checks: VecDeque::new(),
            assigned: Vec::new(),
            dismissed: Vec::new(),
            frozen: BTreeSet::new(),
            slots: BTreeMap::new(),
            running: VecDeque::new(),
            spares: BTreeMap::new(),
            next_tick: Time::ZERO,
        };
        (0..provers).for_each(|prover| pool.join(prover, slots));
        pool
    }

    pub fn join(&mut self, prover: ProverId, slots: u32) {
        self.slots.insert(prover, slots);
        self.input(|machine, now| machine.handle_offer(now, prover, slots));
    }

    pub fn kill(&mut self, prover: ProverId) {
        self.running.retain(|(_, holder, _)| *holder != prover);
        self.spares.remove(&prover);
        self.checks.retain(|(holder, _)| *holder != prover);
        self.input(|machine, now| machine.handle_prover_lost(now, prover));
    }

    pub fn ask(&mut self, request: Request<TestJob>) {
        self.input(|machine, now| machine.handle_request(now, request));
    }

    /// Asks, and expects to be refused at once.
    pub fn refusal_of(&mut self, request: Request<TestJob>) -> Refusal {
        let (caller, before) = (request.caller, self.answers.len());
        self.ask(request);
        match self.answers[before..] {
            [(to, Answer::Refused(refusal))] if to == caller => refusal,
            ref other => panic!("{caller} was not refused: {other:?}"),
        }
    }

    pub fn answer(&self, caller: u64) -> Option<Answer> {
        self.answers
            .iter()
            .rev()
            .find(|(to, _)| *to == caller)
            .map(|(_, answer)| *answer)
    }

    pub fn figures(&self) -> Figures {
        self.machine.figures(self.now)
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            self.answer_checks();
            while let Some(index) = self.next_finished() {
                let (_, prover, id) = self.running.remove(index).unwrap();
                if let Some(spare) = self.spares.remove(&prover) {
                    self.running.push_back((self.now + PROOF, prover, spare));
                }
                self.input(|machine, now| machine.handle_proof(now, prover, id, |job| job.id));
            }
            if self.now >= self.next_tick {
                self.next_tick = self.now + TICK;
                self.input(Dispatcher::handle_tick);
            }
        }
    }

    /// The jobs that got a slot, in order.
    pub fn started(&self) -> Vec<u64> {
        self.assigned.iter().map(|(_, job)| *job).collect()
    }

    pub fn turn_of(&self, job: u64) -> Option<usize> {
        self.assigned.iter().position(|(_, other)| *other == job)
    }

    fn answer_checks(&mut self) {
        while let Some(index) = (self.checks.iter()).position(|(it, _)| !self.frozen.contains(it)) {
            let (prover, job) = self.checks.remove(index).unwrap();
            self.input(|machine, now| match job.witness {
                Witness::Good => machine.handle_check_passed(now, prover, job.id),
                Witness::Bad => machine.handle_bad_witness(now, prover, Task::Check, job.id, ()),
            });
        }
    }

    fn next_finished(&self) -> Option<usize> {
        let mut due = self.running.iter().take_while(|(end, ..)| *end <= self.now);
        due.position(|(_, prover, _)| !self.frozen.contains(prover))
    }

    pub fn input(&mut self, input: impl FnOnce(&mut Dispatcher<TestJob>, Time)) {
        input(&mut self.machine, self.now);
        while let Some(output) = self.machine.poll_output() {
            match output {
                Output::Queued { caller, wait } => self.quotes.push((caller, wait)),
                Output::Checked { caller } => self.checked.push(caller),
                Output::Returned { caller } => self.answers.push((caller, Answer::Returned)),
                Output::Assign {
                    prover,
                    job,
                    task: Task::Check,
                } => self.checks.push_back((prover, job)),
                Output::Assign { prover, job, .. } => {
                    self.assigned.push((prover, job.id));
                    let held = self
                        .running
                        .iter()
                        .filter(|(_, holder, _)| *holder == prover);
                    let is_full = held.count() == self.slots[&prover] as usize;
                    match job.witness {
                        Witness::Good if is_full => {
                            assert_eq!(self.spares.insert(prover, job.id), None)
                        }
                        Witness::Good => self.running.push_back((self.now + PROOF, prover, job.id)),
                        Witness::Bad => self.machine.handle_bad_witness(
                            self.now,
                            prover,
                            Task::Prove,
                            job.id,
                            (),
                        ),
                    }
                }
                Output::Proved { caller, proof, .. } => {
                    self.answers.push((caller, Answer::Proved(proof)));
                }
                Output::Refused { caller, refusal } => {
                    self.answers.push((caller, Answer::Refused(refusal)));
                }
                Output::BadWitness { caller, .. } => {
                    self.answers.push((caller, Answer::BadWitness))
                }
                Output::Dismiss { prover, why } => self.dismissed.push((prover, why)),
            }
        }
    }
}
