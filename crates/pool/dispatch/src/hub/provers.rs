//! The dispatcher's side of its links to provers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_pool_link::wire::{self, answer, from_prover::Message, to_prover};
use tally_proof::MAX_PROOF_BYTES;
use tally_protocol::{Credential, Grant, Hash, PublicKey, Reference, Transaction, decode};

use super::job::{JobKey, Made, SharedJob};
use super::{Hub, LinkId, Output};
use crate::admin::pb::ProverFigures;
use crate::machine::{Dismissal, Job, Task, Time};
use crate::{MAX_SLOTS, check_name};

/// Long enough for the scaler to stop the node; short enough that a dead scaler idles nothing.
const DRAIN_BAR: Duration = Duration::from_secs(60);
const BAD_PROOF_BAR: Duration = Duration::from_secs(600);
/// Ten times the pool that one dispatcher is sized for.
const MAX_PROVERS: usize = 20_000;
const ECHO_SAMPLES: usize = 16;

pub(super) struct Prover {
    name: String,
    pub slots: u32,
    key: PublicKey,
    /// Its last word on whom it serves.
    pub offer: wire::Offer,
    /// When it was last called here, unless it has answered that.
    pub called: Option<Time>,
    /// Its link is closed once it holds no job here.
    pub is_leaving: bool,
}

/// Round trips to the provers, taken in turn.
#[derive(Default)]
pub(super) struct Echoes {
    last_asked: LinkId,
    samples: VecDeque<Duration>,
    usual: Duration,
}

impl Echoes {
    /// The lower quartile, which a large job ahead of some echoes does not move.
    pub fn usual(&self) -> Duration {
        self.usual
    }

    fn add(&mut self, sample: Duration) {
        self.samples.truncate(ECHO_SAMPLES - 1);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.usual = sorted[sorted.len() / 4];
    }
}

impl Hub {
    /// A link's first message must be its hello.
    pub fn handle_prover_message(&mut self, now: Time, link: LinkId, message: wire::FromProver) {
        match (self.provers.contains_key(&link), message.message) {
            (false, Some(Message::Hello(hello))) => match self.check_hello(hello) {
                Ok(prover) => {
                    self.provers.insert(link, prover);
                    for address in self.other_dispatchers() {
                        self.tell_prover(link, to_prover::Message::Dispatcher(address));
                    }
                    // Its first echo tells a prover that it is welcome.
                    self.tell_prover(link, to_prover::Message::Echo(now.as_micros() as u64));
                }
                Err(why) => self.turn_away(link, why),
            },
            (false, _) => self.outputs.push_back(Output::Close(link)),
            (true, Some(Message::Offer(offer))) => self.take_offer(now, link, offer),
            (true, Some(Message::Answer(answer))) => self.take_answer(now, link, answer),
            (true, Some(Message::Echo(sent_us))) => {
                self.echoes
                    .add(now.saturating_sub(Duration::from_micros(sent_us)));
            }
            (true, Some(Message::Hello(_)) | None) => {}
        }
        self.carry_out(now);
    }

    /// Gives the named prover no job for a while.
    pub fn handle_drain(&mut self, now: Time, name: &str) {
        self.bar(name, now + DRAIN_BAR, "this prover is being drained");
        self.release_provers(now, |prover| prover.name == name);
    }

    pub fn has_prover(&self, name: &str) -> bool {
        self.provers.values().any(|prover| prover.name == name)
    }

    pub fn handle_revoked(&mut self, now: Time, key: PublicKey) {
        if self.revoked.insert(key) {
            self.machine.forget_proofs(|made| made.key == key);
            // All stop taking jobs first, or each would inherit the jobs of the one before.
            self.release_provers(now, |prover| prover.key == key);
            for link in self.provers_where(|prover| prover.key == key) {
                self.prover_lost(now, link);
                self.turn_away(link, "this prover's key is revoked".to_owned());
            }
        }
    }

    pub(super) fn prover_figures(&self) -> Vec<ProverFigures> {
        let figures = |(link, prover): (&LinkId, &Prover)| {
            Some(ProverFigures {
                name: prover.name.clone(),
                slots: prover.slots,
                slots_busy: self.machine.busy_slots(*link)?,
                draining: prover.is_leaving,
            })
        };
        self.provers.iter().filter_map(figures).collect()
    }

    pub(super) fn prover_lost(&mut self, now: Time, link: LinkId) {
        if self.forget_prover(link).is_some() {
            self.machine.handle_prover_lost(now, link);
        }
    }

    /// Lets these provers finish what they hold here, and then closes their links.
    pub(super) fn release_provers(&mut self, now: Time, select: impl Fn(&Prover) -> bool) {
        for link in self.provers_where(select) {
            self.release_prover(now, link);
        }
        self.carry_out(now);
    }

    /// A gateway's word alone would not do: a stolen one could then shut out every prover.
    pub(super) fn examine_proofs_of(&mut self, now: Time, link: LinkId) {
        let made = self.machine.recent_proofs().filter(|it| it.prover == link);
        let verdicts =
            (self.verifier).verify_all(made.map(|it| (it.transaction.clone(), &it.proof[..])));
        if verdicts.iter().any(Result::is_err) {
            self.punish(now, link);
        }
    }

    pub(super) fn assign(&mut self, now: Time, link: LinkId, job: &SharedJob, task: Task) {
        let Some((reference, path)) = self.chain.bind(job.0.anchor_height) else {
            return self.machine.handle_unsent(now, link, task, job.id());
        };
        let task = wire::Task {
            job: Bytes::copy_from_slice(&job.id()),
            sealed: Some(wire::Sealed {
                intent: job.0.intent.bytes().clone(),
                witness: job.0.witness.clone(),
            }),
            check: task == Task::Check,
            reference,
            anchor_path: path
                .iter()
                .flat_map(|hash| hash.0)
                .collect::<Vec<_>>()
                .into(),
        };
        self.tell_prover(link, to_prover::Message::Task(task));
    }

    pub(super) fn dismissed(&mut self, link: LinkId, why: Dismissal) {
        // One that has moved to another dispatcher stays connected, to be called back.
        if why == Dismissal::Drained && self.provers.get(&link).is_some_and(|it| !it.is_leaving) {
            return;
        }
        if let (Some(prover), Dismissal::Hung) = (self.forget_prover(link), why) {
            tracing::warn!(prover = prover.name, "dropped a prover that hung on a job");
        }
        self.outputs.push_back(Output::Close(link));
    }

    pub(super) fn send_echo(&mut self, now: Time) {
        let later = self.provers.range(self.echoes.last_asked + 1..);
        match later.chain(&self.provers).next() {
            Some((&link, _)) => {
                self.echoes.last_asked = link;
                self.tell_prover(link, to_prover::Message::Echo(now.as_micros() as u64));
            }
            None => self.echoes = Echoes::default(),
        }
    }

    fn check_hello(&self, hello: wire::Hello) -> Result<Prover, String> {
        let wire::Hello {
            name,
            slots,
            credential,
        } = hello;
        check_name(&name).map_err(|error| error.to_string())?;
        let credential: Credential =
            decode("credential", &credential).map_err(|error| error.to_string())?;
        let why = if !(1..=MAX_SLOTS).contains(&slots) {
            &format!("a prover has 1 to {MAX_SLOTS} slots")
        } else if credential.grant != Grant::Prover || !credential.is_issued_by(&self.genesis) {
            "this network's authority did not certify this key for proving"
        } else if self.revoked.contains(&credential.key) {
            "this prover's key is revoked"
        } else if let Some((_, why)) = self.barred.get(&name) {
            why
        } else if self.stopping {
            "this dispatcher is stopping"
        } else if self.provers.len() >= MAX_PROVERS {
            &format!("this dispatcher has {MAX_PROVERS} provers")
        } else {
            return Ok(Prover {
                name,
                slots,
                key: credential.key,
                offer: wire::Offer::default(),
                called: None,
                is_leaving: false,
            });
        };
        Err(why.to_owned())
    }

    fn take_offer(&mut self, now: Time, link: LinkId, offer: wire::Offer) {
        let prover = self.provers.get_mut(&link).expect("it has said hello");
        (prover.offer, prover.called) = (offer, None);
        match offer.serving {
            None => self.release_prover(now, link),
            Some(index) if index == self.index && !prover.is_leaving => {
                self.machine
                    .handle_offer(now, link, offer.slots.min(prover.slots));
            }
            Some(_) => self.machine.handle_prover_draining(now, link),
        }
    }

    fn take_answer(&mut self, now: Time, link: LinkId, answer: wire::Answer) {
        let id = JobKey::try_from(&answer.job[..]).unwrap_or_default();
        let task = if answer.check {
            Task::Check
        } else {
            Task::Prove
        };
        match (answer.result, task) {
            (Some(answer::Result::BadWitness(fault)), _) => {
                self.machine.handle_bad_witness(now, link, task, id, fault);
            }
            (Some(answer::Result::Proof(_)), Task::Check) => {
                self.machine.handle_check_passed(now, link, id)
            }
            (Some(answer::Result::Proof(proof)), Task::Prove) => {
                let hash = answer.reference_hash[..].try_into().map(Hash);
                let (Ok(hash), ..=MAX_PROOF_BYTES) = (hash, proof.len()) else {
                    return self.punish(now, link);
                };
                let (key, height) = (self.provers[&link].key, answer.reference_height);
                self.machine.handle_proof(now, link, id, |job| {
                    let (intent, reference) = (job.0.intent.clone(), Reference { height, hash });
                    Arc::new(Made {
                        transaction: Transaction { intent, reference },
                        proof,
                        prover: link,
                        key,
                    })
                });
            }
            (Some(answer::Result::Declined(_)) | None, _) => {
                self.machine.handle_declined(now, link, task, id)
            }
        }
    }

    fn punish(&mut self, now: Time, link: LinkId) {
        self.machine.forget_proofs(|made| made.prover == link);
        self.machine.handle_bad_proof(now, link);
        if let Some(Prover { name, .. }) = self.forget_prover(link) {
            tracing::error!(prover = name, "dropped a prover for a bad proof");
            let why = "it returned a bad proof";
            self.bar(&name, now + BAD_PROOF_BAR, why);
            self.turn_away(link, why.to_owned());
        }
    }

    fn release_prover(&mut self, now: Time, link: LinkId) {
        self.provers
            .entry(link)
            .and_modify(|it| it.is_leaving = true);
        match self.machine.busy_slots(link) {
            Some(_) => self.machine.handle_prover_draining(now, link),
            None => self.dismissed(link, Dismissal::Drained),
        }
    }

    fn bar(&mut self, name: &str, until: Time, why: &'static str) {
        let bar = self.barred.entry(name.to_owned()).or_insert((until, why));
        *bar = (*bar).max((until, why));
    }

    fn turn_away(&mut self, link: LinkId, why: String) {
        self.tell_prover(link, to_prover::Message::Refused(why));
        self.outputs.push_back(Output::Close(link));
    }

    fn forget_prover(&mut self, link: LinkId) -> Option<Prover> {
        self.provers.remove(&link)
    }

    fn provers_where(&self, select: impl Fn(&Prover) -> bool) -> Vec<LinkId> {
        let selected = self.provers.iter().filter(|(_, prover)| select(prover));
        selected.map(|(link, _)| *link).collect()
    }
}
