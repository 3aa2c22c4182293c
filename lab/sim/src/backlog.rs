//! Long chains, single taps and cancels are accepted, and their phones leave. Troubles then come one
//! after another, and at every tick some replica must still have each job.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use rand::prelude::*;
use tally_api::Call;
use tally_kernel::{AccountState, Draft, SignedIntent};
use tally_protocol::{AccountId, Control, Directive, Intent, SigningKey, testing::key};
use tally_timing::PROOF;

use crate::device::Question;
use crate::network::{Network, Node};
use crate::setting::{DISPATCHERS, GATEWAYS, OPENING_BALANCE, millis};
use crate::users::ACCOUNT_OF_DEVICE;
use crate::world::{PROMISING, Summary, TICK, World};

/// With the chains, that is about 20 s of work for one prover.
const PHONES: usize = 40;
/// The seeds of their owners' keys. A wallet would gather so many payments into a few transactions.
const CHAINS: [u8; 4] = [200, 201, 202, 203];
/// Only the first 64 of an account are reserved.
const CHAIN_LENGTHS: [usize; 4] = [180, 60, 60, 60];
const CANCELS: usize = 10;
const FEWEST_OWED: usize = 200;
const TAPPING: Duration = Duration::from_secs(3);
const GIVE_UP: Duration = Duration::from_secs(600);
/// Longer than a reference lives, and than a gateway drains.
const LONG: Duration = Duration::from_secs(11);
/// A first proof, and one more for each trouble.
const PROOFS_OF_JOB: usize = 3;

type Trouble = fn(&mut World) -> Result<()>;

const TROUBLES: [Trouble; 8] = [
    |world| world.lose(Node::Dispatcher, DISPATCHERS),
    |world| world.lose(Node::Gateway, GATEWAYS),
    World::roll_gateways,
    World::freeze_a_chain,
    |world| world.without(Node::Replica, world.replicas.len(), |it| it.watch(LONG)),
    |world| world.without(Node::Replica, world.replicas.len(), World::roll_gateways),
    |world| world.without(Node::Dispatcher, DISPATCHERS, World::roll_gateways),
    |world| world.without(Node::Prover, world.provers.len(), |it| it.watch(LONG)),
];

/// The seed chooses two troubles, and 64 seeds in a row have every pair.
pub fn backlog_in_trouble(seed: u64, print_trace: bool) -> Result<Summary> {
    let mut world =
        World::with_one_prover(Network::new(seed, print_trace), PHONES, &CHAINS.map(key))?;
    world.run_until(PROMISING)?;
    world.build_backlog()?;
    (0..world.devices.len()).for_each(|index| world.net.crash(Node::Device(index)));
    let owed = world.oracle.promised.open().count();
    ensure!(owed >= FEWEST_OWED, "only {owed} were accepted");
    let (first, kinds) = (seed as usize, TROUBLES.len());
    for trouble in [first, first + first / kinds + 1] {
        TROUBLES[trouble % kinds](&mut world)?;
        world.watch(TAPPING)?;
    }
    let healed = world.net.now;
    // A prover may come back with fewer slots.
    let work = PROOF * world.oracle.promised.count_built() as u32 / world.provers[0].size;
    while let open @ 1.. = world.oracle.promised.open().count() {
        ensure!(
            world.net.now < healed + work + LONG,
            "{open} of {owed} never commit"
        );
        world.watch(TICK)?;
    }
    let proofs = world.net.counts["proofs in the pool"] as usize;
    let jobs = world.oracle.promised.count_built();
    ensure!(
        proofs <= PROOFS_OF_JOB * jobs,
        "{jobs} jobs took {proofs} proofs"
    );
    Ok(Summary {
        fingerprint: world.net.fingerprint(),
        settled_after: world.net.now - healed,
        counts: world.net.counts,
    })
}

impl World {
    fn build_backlog(&mut self) -> Result<()> {
        let phones = ACCOUNT_OF_DEVICE.len()..self.devices.len();
        (CHAINS.into_iter().zip(CHAIN_LENGTHS))
            .try_for_each(|(it, length)| self.send_chain(&key(it), length))?;
        for index in phones.clone() {
            for _ in 0..self.net.rng.random_range(1..=2) {
                let delay = TAPPING.mul_f64(self.net.rng.random());
                self.tap_later(index, delay, GIVE_UP);
            }
        }
        self.run_until(self.net.now + TAPPING)?;
        for index in phones.rev().take(CANCELS) {
            let device = &mut self.devices[index];
            self.oracle.promised.cancellers.insert(index);
            (device.open.iter()).for_each(|it| _ = device.wallet.cancel(&it.key));
            self.poll(Node::Device(index))?;
        }
        let leaving = self.net.now + millis(&mut self.net.rng, 500..1500);
        self.run_until(leaving)
    }

    fn account_of(&self, owner: &SigningKey) -> AccountId {
        let network = self.setting.genesis().network();
        AccountState::genesis_row(&network, owner.public(), OPENING_BALANCE).account
    }

    fn send_chain(&mut self, owner: &SigningKey, length: usize) -> Result<()> {
        let gateway = self.net.rng.random_range(0..GATEWAYS);
        for signed in self.sign_chain(owner, length)? {
            let call = self.prove_call(&signed)?;
            self.call_arrived(gateway, 0, Question::stray(self.net.now, gateway, call))?;
        }
        self.poll(Node::Gateway(gateway))
    }

    /// The first transactions of an account that uses no wallet.
    pub fn sign_chain(&mut self, owner: &SigningKey, length: usize) -> Result<Vec<SignedIntent>> {
        let account = self.account_of(owner);
        let mut state = AccountState::funded(owner.public(), OPENING_BALANCE);
        let deadline_ms = self.oracle.promised.clock_ms + GIVE_UP.as_millis() as u64;
        let sign = |_| {
            let draft = Draft::new(account, state, self.net.rng.random(), deadline_ms);
            let signed = draft.sign(self.setting.genesis(), owner, Vec::new())?;
            (self.oracle).built((usize::MAX, 0), &signed.intent, Vec::new(), false)?;
            state = signed.witness.new;
            Ok(signed)
        };
        (0..length).map(sign).collect()
    }

    pub fn prove_call(&self, SignedIntent { intent, witness }: &SignedIntent) -> Result<Call> {
        Ok(Call::Prove {
            intent: intent.bytes().clone(),
            sealed_witness: witness.seal(&self.setting.genesis().first_charter(), intent.id())?,
            ticket: Default::default(),
            own_proof_ms: 0,
            anchor_height: None,
            patience_ms: 0,
        })
    }

    /// Lets time pass, and fails at the tick in which an accepted job's last copy goes.
    fn watch(&mut self, time: Duration) -> Result<()> {
        let end = self.net.now + time;
        while self.net.now < end {
            self.run_until(self.net.now + TICK)?;
            let mut lost = Vec::from_iter(self.oracle.promised.open().cloned());
            for replica in &mut self.replicas {
                let ids = Vec::from_iter(lost.iter().map(Intent::id));
                let found = replica.jobs.get(&ids)?.jobs.into_iter();
                let found = BTreeSet::from_iter(found.map(|it| it.intent));
                lost.retain(|it| !found.contains(it.bytes()));
            }
            ensure!(lost.is_empty(), "at {:?} nobody has {lost:?}", self.net.now);
        }
        Ok(())
    }

    fn lose(&mut self, role: fn(usize) -> Node, count: usize) -> Result<()> {
        let node = role(self.net.rng.random_range(0..count));
        self.net.crash(node);
        let lasts = millis(&mut self.net.rng, 0..4000);
        self.watch(lasts)?;
        self.restart(node)
    }

    fn without(&mut self, role: fn(usize) -> Node, count: usize, meanwhile: Trouble) -> Result<()> {
        (0..count).for_each(|index| self.net.crash(role(index)));
        self.watch(TAPPING)?;
        meanwhile(self)?;
        (0..count).try_for_each(|index| self.restart(role(index)))
    }

    /// With no pause between them, and no time to finish a job.
    fn roll_gateways(&mut self) -> Result<()> {
        for index in 0..GATEWAYS {
            self.net.crash(Node::Gateway(index));
            self.restart(Node::Gateway(index))?;
        }
        Ok(())
    }

    fn freeze_a_chain(&mut self) -> Result<()> {
        let account = self.account_of(&key(CHAINS[0]));
        for control in [Control::Freeze(account), Control::Unfreeze(account)] {
            while self.log.leader.is_none() {
                self.watch(TICK)?;
            }
            let serial = self.net.now.as_millis() as u64;
            self.direct(Directive::Control { serial, control });
            self.watch(LONG)?;
        }
        Ok(())
    }
}
