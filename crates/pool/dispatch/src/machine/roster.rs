//! Which provers may serve, and the dispatcher's side of its links to them.

use std::collections::VecDeque;
use std::time::Duration;

use tally_pool_link::wire::{self, from_prover::Message, to_prover};
use tally_protocol::{
    Credential, Grant, Hash, Intent, OLDEST_SERVER_RELEASE, PublicKey, Reference, Requirements,
    Transaction, decode,
};
use tally_timing::HICCUP;

use super::attempts::Made;
use super::job::Need;
use super::provers::Prover;
use super::{Dismissal, Dispatcher, LinkId, Output, Time};
use crate::{MAX_SLOTS, check_name};

/// Long enough for the scaler to stop the node; short enough that a dead scaler idles nothing.
const DRAIN_BAR: Duration = Duration::from_secs(60);
const BAD_PROOF_BAR: Duration = Duration::from_secs(600);
/// Ten times the pool that one dispatcher is sized for.
const MAX_PROVERS: usize = 20_000;
const REVOKED: &str = "this prover's key is revoked";
const UNREGISTERED: &str =
    "this prover's key is not registered: run `tally upgrade` in the folder that issued it";
const OUTDATED: &str = "this network needs a later release: upgrade this prover";
const ECHO_SAMPLES: usize = 16;
/// Provers that were silent together return within this long. Sharing out the first of them would
/// only move them twice.
const RETURN_TIME: Duration = HICCUP.saturating_mul(5);

/// Round trips to a fair sample of the provers.
#[derive(Default)]
pub(super) struct Echoes {
    /// How far along the provers the last one was, as a fraction.
    position: u32,
    /// Late provers are also asked for echoes, which are no fair sample.
    asked: VecDeque<(LinkId, u64)>,
    samples: VecDeque<Duration>,
    usual: Duration,
}

impl Echoes {
    /// The lower quartile, which a large job ahead of some echoes does not move.
    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// One machine's provers join in a row, so each step is the golden section of them all.
    fn ask_one_of(&mut self, now: Time, links: &[LinkId]) -> Option<LinkId> {
        self.position = self.position.wrapping_add(0x9e37_79b9);
        let link = *links.get(((u64::from(self.position) * links.len() as u64) >> 32) as usize)?;
        self.asked.truncate(4 * ECHO_SAMPLES);
        self.asked.push_front((link, now.as_micros() as u64));
        Some(link)
    }

    /// Until a few echoes show otherwise. It would take most of a second's to show that they are.
    fn presume_late(&mut self) {
        (0..ECHO_SAMPLES).for_each(|_| self.add(HICCUP));
    }

    fn add(&mut self, sample: Duration) {
        self.samples.truncate(ECHO_SAMPLES - 1);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.usual = sorted[sorted.len() / 4];
    }
}

impl Dispatcher {
    /// A link's first message must be its hello.
    pub fn handle_prover_message(&mut self, now: Time, link: LinkId, message: wire::FromProver) {
        match (self.provers.hear(link), message.message) {
            (false, Some(Message::Hello(hello))) => match self.check_hello(hello) {
                Ok(mut prover) => {
                    prover.present_since = Some(now);
                    if !self.is_idle() {
                        self.prover_comes(now);
                    }
                    self.provers.add(link, prover);
                    for address in self.others.clone().into_values() {
                        self.tell_prover(link, to_prover::Message::Dispatcher(address));
                    }
                    // Its first echo tells a prover that it is welcome.
                    self.tell_prover(link, to_prover::Message::Echo(now.as_micros() as u64));
                }
                Err(why) => self.turn_away(now, link, &why, Dismissal::Unwelcome),
            },
            (false, _) => self.dismiss(now, link, Dismissal::Unwelcome),
            (true, Some(Message::Offer(offer))) => {
                (self.provers).take_offer(link, offer, offer.serving == Some(self.index));
                self.after_answer(now, link);
            }
            (true, Some(Message::Answer(answer))) => self.take_answer(now, link, answer),
            (true, Some(Message::Echo(sent_us))) => {
                let sent = Duration::from_micros(sent_us);
                if (self.provers[link].present_since).is_some_and(|since| since <= sent)
                    && self.echoes.asked.contains(&(link, sent_us))
                {
                    self.echoes.add(now.saturating_sub(sent));
                }
                self.try_suspects(now, link, sent);
            }
            (true, Some(Message::Hello(_)) | None) => {}
        }
    }

    /// A prover's link has gone silent, or speaks again. Meanwhile it counts as lost, and what it
    /// then says of its earlier jobs is ignored, as their references may have died.
    pub fn handle_presence(&mut self, now: Time, link: LinkId, is_present: bool) {
        if is_present {
            self.prover_comes(now);
            let left = self.provers.update(link, |it| {
                it.present_since = Some(now);
                std::mem::take(&mut it.left)
            });
            (left.into_iter().flatten()).for_each(|key| self.take_attempt_back(key));
        } else if let Some(held) = self.provers.update(link, Prover::go_absent) {
            self.tell_prover(link, to_prover::Message::Void(true));
            self.prover_failed(now, held);
        }
        self.after_answer(now, link);
    }

    /// If it is the first, the rest are close behind, and their time is for the payments that wait.
    fn prover_comes(&mut self, now: Time) {
        if self.slots() > 0 || self.provers.all().values().any(Prover::is_available) {
            return;
        }
        self.no_calls_until = now + RETURN_TIME;
        if self.queue.counts().total() == 0 {
            return;
        }
        self.echoes.presume_late();
        // A payment's place is still the first, and a claim has no reason to pass the others.
        for key in std::mem::take(&mut self.retries) {
            match self.jobs.get(&key).and_then(|it| it.run()) {
                Some(run) if run.needs == Need::AnySlot && run.unanswered == 0 => {
                    self.start_or_queue(now, key)
                }
                _ => self.retries.push_back(key),
            }
        }
    }

    /// Gives the named prover no job for a while.
    pub fn handle_drain(&mut self, now: Time, name: &str) {
        self.bar(name, now + DRAIN_BAR, "this prover is being drained");
        self.release_provers(now, |prover| prover.name == name);
    }

    pub fn has_prover(&self, name: &str) -> bool {
        self.provers.all().values().any(|it| it.name == name)
    }

    pub fn handle_revoked(&mut self, now: Time, key: PublicKey) {
        if self.revoked.insert(key) {
            self.proofs.retain(|_, made| made.key != key);
            for link in self.provers.select(|prover| prover.key == key) {
                self.turn_away(now, link, REVOKED, Dismissal::Unwelcome);
            }
            self.fill_slots(now);
        }
    }

    /// Returns whether they are the newest so far.
    pub fn handle_requirements(
        &mut self,
        now: Time,
        chain: u64,
        requirements: Requirements,
    ) -> bool {
        if (chain, requirements.revision) < (self.chain_of_requirements, self.requirements.revision)
        {
            return false;
        }
        for link in self
            .provers
            .select(|prover| requirements.lacks(&prover.key))
        {
            self.turn_away(now, link, UNREGISTERED, Dismissal::Unwelcome);
        }
        for link in self
            .provers
            .select(|prover| prover.release < requirements.least_release.into())
        {
            self.turn_away(now, link, OUTDATED, Dismissal::Unwelcome);
        }
        self.proofs.retain(|_, made| !requirements.lacks(&made.key));
        if self.requirements.rulebook.is_some()
            && self.requirements.rulebook != requirements.rulebook
        {
            self.rules_changed = Some(now);
        }
        (self.chain_of_requirements, self.requirements) = (chain, requirements);
        self.fill_slots(now);
        true
    }

    pub fn slow_provers(&self) -> tally_node::SlowProvers {
        self.provers.slow()
    }

    /// A prover that the end of an upgrade would turn away for its program.
    pub fn older_prover(&self) -> Option<String> {
        let older = self
            .provers
            .all()
            .values()
            .filter(|it| it.release < tally_protocol::RELEASE.into());
        older.map(|it| it.name.to_string()).min()
    }

    /// The provers' keys, for as long as they need not be registered.
    pub fn unchecked_keys(&self) -> std::collections::BTreeSet<PublicKey> {
        let provers = self.provers.all().values();
        provers
            .filter(|_| self.requirements.registered.is_none())
            .map(|it| it.key)
            .collect()
    }

    /// A proof of this prover's has turned out not to verify.
    pub fn handle_bad_proof(&mut self, now: Time, link: LinkId) {
        self.counters.bad_proofs += 1;
        self.proofs.retain(|_, made| made.proved.prover != link);
        if let Some(name) = self.provers.all().get(&link).map(|it| it.name.clone()) {
            tracing::error!(prover = name, "dropped a prover for a bad proof");
            let why = "it returned a bad proof";
            self.bar(&name, now + BAD_PROOF_BAR, why);
            self.turn_away(now, link, why, Dismissal::BadProof);
            self.fill_slots(now);
        }
    }

    /// A gateway's word alone would not do: a stolen one could then shut out every prover.
    pub(super) fn examine_proofs_of(&mut self, now: Time, link: LinkId) {
        let transaction = |Made { intent, proved, .. }: &Made| {
            let intent = Intent::decode(&self.genesis.network(), intent.clone()).ok()?;
            let hash = Hash(proved.reference_hash[..].try_into().ok()?);
            let height = proved.reference_height;
            let reference = Reference { height, hash };
            Some(Transaction { intent, reference })
        };
        let made = self.proofs.values().filter(|it| it.proved.prover == link);
        let made = made.filter_map(|it| Some((transaction(it)?, &it.proved.proof[..])));
        if self.verifier.verify_all(made).iter().any(Result::is_err) {
            self.handle_bad_proof(now, link);
        }
    }

    /// Lets these provers finish what they hold here, and then closes their links.
    pub(super) fn release_provers(&mut self, now: Time, select: impl Fn(&Prover) -> bool) {
        for link in self.provers.select(select) {
            self.provers.update(link, |it| it.is_leaving = true);
            self.after_answer(now, link);
        }
    }

    pub(super) fn prover_lost(&mut self, now: Time, link: LinkId) {
        self.forget_prover(now, link);
        self.fill_slots(now);
    }

    pub(super) fn dismiss(&mut self, now: Time, link: LinkId, why: Dismissal) {
        if let (Some(prover), Dismissal::Hung) = (self.forget_prover(now, link), why) {
            tracing::warn!(prover = prover.name, "dropped a prover that hung on a job");
        }
        self.outputs.push(Output::Close(link, why));
    }

    fn turn_away(&mut self, now: Time, link: LinkId, message: &str, why: Dismissal) {
        self.tell_prover(link, to_prover::Message::Refused(message.to_owned()));
        self.dismiss(now, link, why);
    }

    fn forget_prover(&mut self, now: Time, link: LinkId) -> Option<Prover> {
        let prover = self.provers.remove(link)?;
        self.prover_failed(now, prover.held().collect());
        Some(prover)
    }

    fn bar(&mut self, name: &str, until: Time, why: &'static str) {
        let bar = self.barred.entry(name.to_owned()).or_insert((until, why));
        *bar = (*bar).max((until, why));
    }

    /// Only the provers of its own zone are asked, if it has any. The others may be a region away, and
    /// a dispatcher that was judged by them would be left for good, though its own are close.
    pub(super) fn send_echo(&mut self, now: Time) {
        let mut present =
            (self.provers).select(|it| it.present_since.is_some() && it.offer.is_near);
        if present.is_empty() {
            present = self.provers.select(|it| it.present_since.is_some());
        }
        match self.echoes.ask_one_of(now, &present) {
            Some(link) => self.tell_prover(link, to_prover::Message::Echo(now.as_micros() as u64)),
            None => self.echoes = Echoes::default(),
        }
    }

    fn check_hello(&self, hello: wire::Hello) -> Result<Prover, String> {
        let wire::Hello {
            name,
            slots,
            credential,
            release,
            ..
        } = hello;
        check_name(&name).map_err(|error| error.to_string())?;
        let credential: Credential =
            decode("credential", &credential).map_err(|error| error.to_string())?;
        let why = if !(1..=MAX_SLOTS).contains(&slots) {
            &format!("a prover has 1 to {MAX_SLOTS} slots")
        } else if credential.grant != Grant::Prover || !credential.is_issued_by(&self.genesis) {
            "this network's authority did not certify this key for proving"
        } else if self.revoked.contains(&credential.key) {
            REVOKED
        } else if self.requirements.lacks(&credential.key) {
            UNREGISTERED
        } else if release
            < OLDEST_SERVER_RELEASE
                .max(self.requirements.least_release)
                .into()
        {
            OUTDATED
        } else if let Some((_, why)) = self.barred.get(&name) {
            why
        } else if self.is_stopping {
            "this dispatcher is stopping"
        } else if self.provers.all().len() >= MAX_PROVERS {
            &format!("this dispatcher has {MAX_PROVERS} provers")
        } else {
            return Ok(Prover::new(name, credential.key, slots, release));
        };
        Err(why.to_owned())
    }
}
