//! A dispatcher with provers that take exactly a proof's time, unless they are told otherwise.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tally_dispatch::machine::*;
use tally_pool_link::wire::answer::Result::{BadWitness, Proof};
use tally_pool_link::wire::{self, to_gateway::Message, to_prover};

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

const FORGED: &[u8] = b"forged";
pub const GATEWAY: LinkId = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Refusal {
    pub cause: Cause,
    pub retry_after: Duration,
    pub expected_wait: Duration,
    pub ticket: Option<Ticket>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Proved(u64),
    Refused(Refusal),
    BadWitness,
    Returned,
}

pub struct Pool {
    pub machine: Dispatcher,
    pub now: Time,
    /// By caller, in the order given.
    pub answers: Vec<(u64, Answer)>,
    /// The waits quoted to callers, and those told of a check.
    pub quotes: Vec<(u64, Duration)>,
    pub checked: Vec<u64>,
    /// Each caller's latest.
    pub longest_waits: BTreeMap<u64, Duration>,
    /// Proofs only.
    pub assigned: Vec<(LinkId, u64)>,
    pub dismissed: Vec<(LinkId, Dismissal)>,
    /// These provers keep their jobs and say nothing.
    pub frozen: BTreeSet<LinkId>,
    checks: VecDeque<(LinkId, wire::FromProver)>,
    applicants: BTreeMap<u64, Applicant>,
    slots: BTreeMap<LinkId, u32>,
    running: VecDeque<(Time, LinkId, u64)>,
    /// Jobs that wait at a prover for a slot.
    spares: BTreeMap<LinkId, u64>,
    next_tick: Time,
}

pub fn call(job: u64) -> Call {
    Call { link: GATEWAY, job }
}

pub fn signed(ticket: Option<Ticket>) -> Bytes {
    let sign = |ticket| TicketKey::new(testing::TICKET_KEY).sign(&ticket);
    ticket.map(sign).unwrap_or_default()
}

/// Job, intent, caller and account are all `number`.
pub fn payment(number: u64) -> Request {
    Request {
        job: Job {
            key: number.into(),
            sealed: wire::Sealed {
                intent: number.to_le_bytes().to_vec().into(),
                ..wire::Sealed::default()
            },
            anchor_height: None,
            bytes: BYTES,
        },
        caller: call(number),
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
        ticket: Bytes::new(),
    }
}

pub fn claim(number: u64) -> Request {
    let mut request = payment(number);
    request.applicant.class = Class::Claim;
    request
}

pub fn bulk_claim(number: u64) -> Request {
    let mut request = payment(number);
    request.applicant.class = Class::BulkClaim;
    request
}

/// The request as one of this account's chain.
pub fn link(mut request: Request, account: u64, nonce: u64) -> Request {
    (request.applicant.account, request.applicant.nonce) = (account, nonce);
    request
}

pub fn forged(mut request: Request) -> Request {
    request.job.sealed.witness = FORGED.into();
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
            machine: testing::dispatcher(0, config),
            now: secs(1_800_000_000),
            answers: Vec::new(),
            quotes: Vec::new(),
            checked: Vec::new(),
            longest_waits: BTreeMap::new(),
            checks: VecDeque::new(),
            applicants: BTreeMap::new(),
            assigned: Vec::new(),
            dismissed: Vec::new(),
            frozen: BTreeSet::new(),
            slots: BTreeMap::new(),
            running: VecDeque::new(),
            spares: BTreeMap::new(),
            next_tick: Time::ZERO,
        };
        pool.machine.handle_block_interval(Duration::ZERO);
        pool.machine.handle_gateway_joined(GATEWAY);
        (0..provers).for_each(|prover| pool.join(prover, slots));
        pool
    }

    pub fn join(&mut self, prover: LinkId, slots: u32) {
        self.slots.insert(prover, slots);
        self.say(prover, testing::hello(prover, slots));
        self.say(prover, testing::offer(slots));
    }

    /// It forgets its tasks.
    pub fn kill_work(&mut self, prover: LinkId) {
        self.running.retain(|(_, holder, _)| *holder != prover);
        self.spares.remove(&prover);
        self.checks.retain(|(holder, _)| *holder != prover);
    }

    pub fn kill(&mut self, prover: LinkId) {
        self.kill_work(prover);
        self.input(|machine, now| machine.handle_closed(now, prover));
    }

    pub fn ask(&mut self, request: Request) {
        (self.applicants).insert(request.caller.job, request.applicant);
        self.input(|machine, now| machine.handle_request(now, request));
    }

    /// Asks, and expects to be refused at once.
    pub fn refusal_of(&mut self, request: Request) -> Refusal {
        let (caller, before) = (request.caller.job, self.answers.len());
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
                self.prove(prover, id);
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
            let (prover, answer) = self.checks.remove(index).unwrap();
            self.say(prover, answer);
        }
    }

    fn next_finished(&self) -> Option<usize> {
        let mut due = self.running.iter().take_while(|(end, ..)| *end <= self.now);
        due.position(|(_, prover, _)| !self.frozen.contains(prover))
    }

    pub fn say(&mut self, prover: LinkId, message: wire::FromProver) {
        self.input(|machine, now| machine.handle_prover_message(now, prover, message));
    }

    /// A proof is the number of the job that it proves.
    pub fn prove(&mut self, prover: LinkId, job: u64) {
        let proof = Proof(Bytes::copy_from_slice(&job.to_le_bytes()));
        self.say(prover, testing::answer(job.into(), Task::Prove, proof));
    }

    pub fn drain(&mut self, prover: LinkId) {
        self.say(prover, testing::offer(0));
    }

    pub fn input(&mut self, input: impl FnOnce(&mut Dispatcher, Time)) {
        input(&mut self.machine, self.now);
        for output in Vec::from_iter(self.machine.drain(self.now)) {
            match output {
                Output::ToGateway(_, message) => self.hear(message.message.unwrap()),
                Output::ToProver(prover, message) => match message.message.unwrap() {
                    to_prover::Message::Task(task) => self.work(prover, task),
                    to_prover::Message::Echo(_)
                    | to_prover::Message::Refused(_)
                    | to_prover::Message::Void(_) => {}
                    other => panic!("{other:?}"),
                },
                // It went on talking after its link was closed.
                Output::Close(_, Dismissal::Unwelcome) => {}
                Output::Close(prover, why) => self.dismissed.push((prover, why)),
                Output::FetchPath { .. } | Output::Measured(_) => {}
            }
        }
    }

    fn work(&mut self, prover: LinkId, task: wire::Task) {
        let (key, is_forged) = (key_of(&task.job), task.sealed.unwrap().witness == FORGED);
        let (job, refusal) = (key as u64, BadWitness(String::new()));
        if task.check {
            let result = if is_forged {
                refusal
            } else {
                Proof(Bytes::new())
            };
            let answer = testing::answer(key, Task::Check, result);
            return self.checks.push_back((prover, answer));
        }
        self.assigned.push((prover, job));
        let held = self.running.iter().filter(|it| it.1 == prover).count();
        if is_forged {
            self.say(prover, testing::answer(key, Task::Prove, refusal));
        } else if held == self.slots[&prover] as usize {
            assert_eq!(self.spares.insert(prover, job), None);
        } else {
            self.running.push_back((self.now + PROOF, prover, job));
        }
    }

    fn hear(&mut self, message: Message) {
        let answer = match message {
            Message::Queued(it) => {
                let longest = Duration::from_micros(it.wait_us.max(it.longest_wait_us));
                self.longest_waits.insert(it.job, longest);
                return self
                    .quotes
                    .push((it.job, Duration::from_micros(it.wait_us)));
            }
            Message::Checked(caller) => return self.checked.push(caller),
            Message::Returned(caller) => (caller, Answer::Returned),
            Message::Proved(mut it) => (it.job, Answer::Proved(it.proof.get_u64_le())),
            Message::Refused(it) => (it.job, self.read(&it)),
            other => panic!("{other:?}"),
        };
        self.answers.push(answer);
    }

    fn read(&self, refused: &wire::Refused) -> Answer {
        use Cause::*;
        let is_named = |it: &Cause| it.refusal(Duration::ZERO).message == refused.message;
        let Some(cause) = [Full, FasterOnDevice, OutOfTime, GivenUp]
            .into_iter()
            .find(is_named)
        else {
            assert_eq!(refused.cause(), wire::refused::Cause::BadWitness);
            return Answer::BadWitness;
        };
        let applicant = self.applicants[&refused.job];
        Answer::Refused(Refusal {
            cause,
            retry_after: Duration::from_micros(refused.retry_after_us),
            expected_wait: Duration::from_micros(refused.expected_wait_us),
            ticket: TicketKey::new(testing::TICKET_KEY).check(applicant, &refused.ticket),
        })
    }
}
