//! A dispatcher with provers that take exactly a proof's time, unless they are told otherwise.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tally_dispatch::machine::*;

pub const PROOF: Duration = ms(200);
pub const LIFE: Duration = secs(15);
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

    fn same_witness(&self, copy: &Self) -> bool {
        self.witness == copy.witness
    }

    fn bytes(&self) -> usize {
        1000
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Proved(u64),
    Refused(Refusal),
    BadWitness,
}

pub struct Pool {
    pub machine: Dispatcher<TestJob>,
    pub now: Time,
    /// By caller, in the order given.
    pub answers: Vec<(u64, Answer)>,
    pub assigned: Vec<(ProverId, u64)>,
    pub dismissed: Vec<(ProverId, Dismissal)>,
    /// These provers keep their jobs and say nothing.
    pub frozen: BTreeSet<ProverId>,
    /// These provers return proofs that do not verify.
    pub liars: BTreeSet<ProverId>,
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
        },
        caller: number,
        applicant: Applicant {
            account: number,
            nonce: 1,
            class: Class::Payment,
        },
        time_left: LIFE,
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

impl Pool {
    pub fn new(provers: u64, slots: u32) -> Self {
        Self::with(Config::default(), provers, slots)
    }

    pub fn with(config: Config, provers: u64, slots: u32) -> Self {
        let mut pool = Self {
            machine: Dispatcher::new(config),
            now: secs(1_800_000_000),
            answers: Vec::new(),
            assigned: Vec::new(),
            dismissed: Vec::new(),
            frozen: BTreeSet::new(),
            liars: BTreeSet::new(),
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
        self.input(|machine, now| machine.handle_prover_joined(now, prover, slots));
    }

    pub fn kill(&mut self, prover: ProverId) {
        self.running.retain(|(_, holder, _)| *holder != prover);
        self.spares.remove(&prover);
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
            while let Some(index) = self.next_finished() {
                let (_, prover, id) = self.running.remove(index).unwrap();
                if let Some(spare) = self.spares.remove(&prover) {
                    self.running.push_back((self.now + PROOF, prover, spare));
                }
                let proof = Some(id).filter(|_| !self.liars.contains(&prover));
                self.input(|machine, now| {
                    if machine.handle_returned(now, prover, id).is_some() {
                        machine.handle_checked(now, prover, id, proof);
                    }
                });
            }
            if self.now >= self.next_tick {
                self.next_tick = self.now + TICK;
                self.input(Dispatcher::handle_tick);
            }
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
                Output::Assign { prover, job } => {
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
                        Witness::Bad => {
                            self.machine
                                .handle_bad_witness(self.now, prover, job.id, ())
                        }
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
