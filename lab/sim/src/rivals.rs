//! A storm over three gateways and a short pool. Each account has two devices, which
//! send rivals for one nonce and never call again, so nothing mends a promise that is broken.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use tally_api::Call;
use tally_kernel::SignedIntent;
use tally_proof::Effort;
use tally_protocol::{
    Grant, Hash, IntentFields, Nullifier, Reference, SigningKey, Transaction, testing::key,
};

use crate::device::Question;
use crate::network::{Network, Node};
use crate::promised::VOID_MS;
use crate::setting::{Setting, millis, pick};
use crate::world::{ADOPTED_AFTER_A_STORM, PROMISING, STORM, Summary, TICK, World};

/// With their chains, they ask for a little more than one prover can do.
const ACCOUNTS: usize = 350;
/// A prover may come back with one slot.
const DRAINED_WITHIN: Duration = Duration::from_secs(400);

pub fn rivals_in_a_storm(seed: u64, print_trace: bool) -> Result<Summary> {
    let mut net = Network::new(seed, print_trace);
    let owners = Vec::from_iter((0..ACCOUNTS).map(|_| SigningKey::from_seed(&net.rng.random())));
    let setting = Setting {
        gateways: 3,
        provers: 1,
        queue_bytes: usize::MAX / 2,
        ..Setting::draw(&mut net.rng, 0, &owners)?
    };
    let mut world = World::new(net, setting)?;
    world.run_until(PROMISING)?;
    for owner in owners {
        let at = PROMISING + STORM.mul_f64(world.net.rng.random());
        (world.repairs).push((at, Box::new(move |world| world.send_rivals(&owner))));
    }
    let outcome = (world.storm(World::trouble_a_gateway)).and_then(|()| world.drain());
    let settled_after = outcome.with_context(|| format!("at {:.3?}", world.net.now))?;
    (world.net.counts).insert("promises kept", world.oracle.promised.kept);
    Ok(world.summary(settled_after))
}

impl World {
    fn send_rivals(&mut self, owner: &SigningKey) -> Result<()> {
        let first = self.sign_chain(owner, 1)?.remove(0);
        let call = match self.net.rng.random_range(0..4) {
            0 => Some(self.prove_call(&first)?),
            1 => self.proved_rival(&first, |it| {
                it.nullifiers = vec![Nullifier {
                    era: 0,
                    digest: it.new_commitment,
                }]
            })?,
            _ => None,
        };
        call.into_iter()
            .for_each(|it| self.send_later(Duration::ZERO, vec![it]));
        let (length, longest_ms) = (
            self.net.rng.random_range(1..7),
            pick(&mut self.net.rng, &[800, 4000, 15_000]),
        );
        let chain = self.sign_chain(owner, length)?;
        let calls = chain
            .iter()
            .map(|it| self.prove_call(it))
            .collect::<Result<_>>()?;
        let delay = millis(&mut self.net.rng, 0..longest_ms);
        self.send_later(delay, calls);
        if self.net.chance(0.25) {
            let at = self.net.now + delay + millis(&mut self.net.rng, 0..3000);
            (self.repairs).push((at, Box::new(move |world| world.send_void(&first))));
        }
        Ok(())
    }

    /// An order has failed on another device, which proves its own void.
    fn send_void(&mut self, rival: &SignedIntent) -> Result<()> {
        let deadline = self.oracle.promised.clock_ms + VOID_MS;
        let call = self.proved_rival(rival, |it| it.deadline = deadline)?;
        self.send_later(Duration::ZERO, Vec::from_iter(call));
        Ok(())
    }

    /// Another transaction for the same nonce, which waits for no prover.
    fn proved_rival(
        &mut self,
        rival: &SignedIntent,
        change: impl FnOnce(&mut IntentFields),
    ) -> Result<Option<Call>> {
        let Some(reference) = self.oracle.newest_header().map(Reference::of) else {
            return Ok(None);
        };
        let mut fields = rival.intent.to_fields();
        fields.new_commitment = Hash(self.net.rng.random());
        change(&mut fields);
        let intent = fields.encode(&self.setting.genesis().network())?;
        (self.oracle).built((usize::MAX, 0), &intent, Vec::new(), false)?;
        let (bytes, id) = (
            intent.bytes().clone(),
            Transaction { intent, reference }.id(),
        );
        Ok(Some(Call::Submit {
            intent: bytes,
            reference,
            proof: (self.setting.prover(Grant::Prover, key(102))).prove(id, Effort::Timer),
        }))
    }

    fn send_later(&mut self, delay: Duration, calls: Vec<Call>) {
        let gateway = self.net.rng.random_range(0..self.setting.gateways);
        self.net.after(Node::Gateway(gateway), delay, move |world| {
            calls.into_iter().try_for_each(|call| {
                world.call_arrived(gateway, 0, Question::stray(world.net.now, gateway, call))
            })
        });
    }

    /// The storm's own faults seldom hit a gateway just as the ledger stalls.
    fn trouble_a_gateway(&mut self) -> Result<()> {
        if !self.net.chance(0.015) {
            return Ok(());
        }
        let rng = &mut self.net.rng;
        let gateway = Node::Gateway(rng.random_range(0..self.setting.gateways));
        let longest_ms = pick(rng, &[100, 2000, 20_000]);
        let (lasts, stall) = (millis(rng, 0..longest_ms), millis(rng, 0..6000));
        let replicas = Vec::from_iter((0..self.replicas.len()).map(Node::Replica));
        match rng.random_range(0..4) {
            0 => self.cut(vec![gateway], replicas.clone(), lasts),
            1 => self.pause(gateway, lasts),
            _ => self.crash(gateway, lasts),
        }
        if self.net.chance(0.5) {
            let leader = self.log.leader.map(Node::Replica);
            let followers = replicas.into_iter().filter(|it| Some(*it) != leader);
            followers.for_each(|it| self.pause(it, stall));
        }
        Ok(())
    }

    /// Returns how long it took until every promise was kept, and nothing was left of any job.
    fn drain(&mut self) -> Result<Duration> {
        let healed = self.net.now;
        self.run_until(healed + ADOPTED_AFTER_A_STORM)?;
        self.check_promises_are_run()?;
        while self.check_at_rest().is_err() && self.net.now < healed + DRAINED_WITHIN {
            // The storm may have revoked the only prover's key.
            if (self.net.now - healed).as_secs() == 15 {
                self.crash(Node::Prover(0), TICK);
            }
            self.run_until(self.net.now + 10 * TICK)?;
        }
        self.check_at_rest().map(|()| self.net.now - healed)
    }

    fn check_at_rest(&self) -> Result<()> {
        self.oracle.promised.check_kept()?;
        for (index, it) in self.gateways.iter().enumerate() {
            let figures = it.machine.figures(self.epoch + self.net.now);
            let left = figures.jobs + figures.debts;
            ensure!(left == 0, "gateway {index} still has {left} jobs");
        }
        Ok(())
    }
}
