//! One run: a machine that limps, a storm, the healing, and the demand that everything then settles.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use tally_dispatch::machine::Dispatcher;
use tally_timing::{HICCUP, STALL};
use tally_wallet_machine::Proving;

use crate::business::Business;
use crate::crowd::Crowd;
use crate::device::Device;
use crate::disk::Disk;
use crate::door::Door;
use crate::gateway::Gateway;
use crate::log::{Log, Member};
use crate::network::{Act, FaultRates, Network, Node};
use crate::oracle::Oracle;
use crate::pool::{self, Prover};
use crate::replica::{Mirror, Replica};
use crate::rogue::Rogue;
use crate::setting::{ACCOUNTS, FUNDED, GATEWAYS, ISSUER, Setting, Time, pick};
use crate::users::ACCOUNT_OF_DEVICE;

pub const TICK: Duration = HICCUP;
const WARM_UP: Duration = Duration::from_secs(3);
const LIMP: Duration = Duration::from_secs(12);
/// From tap to receipt while one machine limps: a stall, and the payment's own second.
const RECEIPT_WITHIN: Duration = STALL.saturating_add(Duration::from_secs(1));
/// Gateways that have just started say "accepted" by then.
pub const PROMISING: Duration = Duration::from_secs(12);
pub const STORM: Duration = Duration::from_secs(45);
/// Room for a stray message (25 s), a wallet's longest wait for an answer (15 s), and blocks of 1 s.
pub const SETTLE_WITHIN: Duration = Duration::from_secs(90);
/// By then every stray message has arrived, and the rogue has used every witness.
const QUIET: Duration = Duration::from_secs(25);
/// An election, a replica's start, and the 5 s in which jobs move.
pub const ADOPTED_AFTER_A_STORM: Duration = Duration::from_secs(15);
const CLAIM_EVERY: Duration = Duration::from_secs(3);

/// What a run that kept every promise went through.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// A hash of the whole trace.
    pub fingerprint: u64,
    pub settled_after: Duration,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Summary {
    pub fn total_counts(runs: &[Self]) -> BTreeMap<&'static str, u64> {
        let mut totals = BTreeMap::new();
        for (what, count) in runs.iter().flat_map(|run| &run.counts) {
            *totals.entry(*what).or_default() += count;
        }
        totals
    }
}

pub struct World {
    pub net: Network,
    /// Time zero, for machines that take an `Instant`.
    pub epoch: Instant,
    pub setting: Setting,
    pub oracle: Oracle,
    pub log: Log,
    pub replicas: Vec<Replica>,
    pub mirrors: Vec<Mirror>,
    pub disks: Vec<Disk>,
    pub gateways: Vec<Gateway>,
    /// By gateway.
    pub doors: BTreeMap<usize, Door>,
    pub dispatchers: Vec<Dispatcher>,
    pub provers: Vec<Prover>,
    pub devices: Vec<Device>,
    pub rogue: Rogue,
    pub business: Option<Business>,
    pub crowd: Option<Crowd>,
    pub repairs: Vec<(Time, Box<dyn Act>)>,
}

/// Runs one seed. The error names the promise that was broken, and when.
pub fn run(seed: u64, print_trace: bool) -> Result<Summary> {
    run_with_mirrors(seed, 0, print_trace)
}

/// The same, with gateways that prefer these mirrors to the replicas.
pub fn run_with_mirrors(seed: u64, mirrors: usize, print_trace: bool) -> Result<Summary> {
    let mut net = Network::new(seed, print_trace);
    let setting = Setting::draw(&mut net.rng, 0, &[])?;
    let mut world = World::new(net, setting)?;
    world.add_mirrors(mirrors)?;
    weather_a_storm(world)
}

/// The same, with phones that run the real client, and gateways that take its datagrams.
pub fn run_with_real_clients(seed: u64, print_trace: bool) -> Result<Summary> {
    let mut net = Network::new(seed, print_trace);
    let setting = Setting::draw(&mut net.rng, 0, &[])?;
    let mut world = World::new(net, setting.for_real_clients())?;
    for index in 0..world.devices.len() {
        world.start_client(index);
    }
    weather_a_storm(world)
}

fn weather_a_storm(mut world: World) -> Result<Summary> {
    let outcome = (world.run_until(WARM_UP))
        .and_then(|()| world.pay_while_one_limps(World::limp))
        .and_then(|()| world.storm(World::act))
        .and_then(|()| world.settle());
    let settled_after = outcome.with_context(|| format!("at {:.3?}", world.net.now))?;
    Ok(world.summary(settled_after))
}

/// Only the first limp, with a fault that few seeds draw: a gateway's links are at their slowest.
pub fn slow_gateway(seed: u64, print_trace: bool) -> Result<()> {
    let mut net = Network::new(seed, print_trace);
    let setting = Setting::draw(&mut net.rng, 0, &[])?;
    let mut world = World::new(net, setting)?;
    world.run_until(WARM_UP)?;
    world.pay_while_one_limps(|world, _| {
        let gateway = Node::Gateway(world.net.rng.random_range(0..GATEWAYS));
        world.net.machine(gateway).link_delay = Duration::from_millis(300);
    })
}

impl World {
    pub fn new(mut net: Network, setting: Setting) -> Result<Self> {
        let epoch = Instant::now();
        let accounts = Vec::from_iter(
            ACCOUNT_OF_DEVICE
                .into_iter()
                .chain(ACCOUNTS..setting.keys.len()),
        );
        let disks: Vec<_> = (0..setting.replicas())
            .map(|_| Disk::new())
            .collect::<Result<_, _>>()?;
        let open = |(index, disk): (usize, &Disk)| {
            Replica::open(Time::ZERO, index, &disk.data(), None, &setting)
        };
        let nodes = (0..setting.replicas())
            .map(Node::Replica)
            .chain((0..setting.gateways).map(Node::Gateway))
            .chain((0..setting.dispatchers).map(Node::Dispatcher))
            .chain((0..setting.provers).map(Node::Prover))
            .chain((0..accounts.len()).map(Node::Device));
        nodes.for_each(|node| _ = net.machine(node));
        let mut world = Self {
            replicas: disks.iter().enumerate().map(open).collect::<Result<_>>()?,
            gateways: (0..setting.gateways)
                .map(|index| Gateway::new(index, epoch, &mut net, &setting))
                .collect(),
            dispatchers: (0..setting.dispatchers)
                .map(|it| pool::dispatcher(it, &setting))
                .collect(),
            provers: (0..setting.provers)
                .map(|_| Prover::new(&mut net, &setting))
                .collect::<Result<_>>()?,
            devices: accounts
                .iter()
                .map(|it| Device::new(&mut net, &setting, *it))
                .collect(),
            oracle: Oracle::new(&setting)?,
            rogue: Rogue::new(&setting),
            business: None,
            crowd: None,
            doors: BTreeMap::new(),
            log: Log::default(),
            repairs: Vec::new(),
            mirrors: Vec::new(),
            epoch,
            disks,
            setting,
            net,
        };
        (world.log.members).resize_with(world.replicas.len(), Member::default);
        (world.nodes().into_iter()).try_for_each(|node| world.start(node))?;
        Ok(world)
    }

    pub fn summary(self, settled_after: Duration) -> Summary {
        Summary {
            fingerprint: self.net.fingerprint(),
            settled_after,
            counts: self.net.counts,
        }
    }

    pub fn add_mirrors(&mut self, count: usize) -> Result<()> {
        for index in 0..count {
            self.net.machine(Node::Mirror(index));
            self.mirrors
                .push(Mirror::new(self.net.now, index, &self.setting)?);
            self.start(Node::Mirror(index))?;
        }
        (0..self.gateways.len()).for_each(|index| self.introduce_mirrors(index));
        Ok(())
    }

    /// Taps must get their receipts in time, and watchers their notes.
    fn pay_while_one_limps(&mut self, limp: fn(&mut Self, Duration)) -> Result<()> {
        FUNDED.for_each(|index| self.devices[index].wallet.set_proving(Proving::Pool));
        limp(self, LIMP);
        let (began, mut tapped_at) = (self.net.now, [Time::ZERO; ACCOUNTS]);
        while self.net.now < began + LIMP {
            for index in FUNDED {
                if !self.devices[index].open.is_empty() {
                    // A twin that claims note after note can win the nonce many times in a row.
                    let mut twins = self.devices[ACCOUNTS..].iter();
                    let is_raced = twins.any(|it| it.account == index && it.is_watching);
                    let is_late = self.net.now > tapped_at[index] + RECEIPT_WITHIN && !is_raced;
                    ensure!(
                        !is_late,
                        "one machine limps, and device {index} has no receipt"
                    );
                } else if self.net.chance(0.2) {
                    tapped_at[index] = self.net.now;
                    self.sure_order(index)?;
                }
            }
            for (index, it) in self.devices.iter().enumerate() {
                let due_by = self.net.now.saturating_sub(RECEIPT_WITHIN);
                let due = (self.oracle).last_note_for(it.wallet.address().mailbox(), due_by);
                let is_late = it.is_watching && it.last_found < due;
                ensure!(
                    !is_late,
                    "one machine limps, and device {index} has not found its note"
                );
            }
            self.tick()?;
        }
        (self.devices.iter_mut()).for_each(|it| it.wallet.set_proving(it.proving));
        Ok(())
    }

    pub fn run_until(&mut self, time: Time) -> Result<()> {
        while self.net.now < time {
            self.tick()?;
        }
        Ok(())
    }

    pub fn storm(&mut self, act: fn(&mut Self) -> Result<()>) -> Result<()> {
        let (rng, ends) = (&mut self.net.rng, self.net.now + STORM);
        let (faults, actions) = (pick(rng, &[0.02, 0.08, 0.2]), pick(rng, &[0.2, 0.5, 1.0]));
        self.rogue.greed = pick(rng, &[0.0, 0.05, 0.3]);
        self.net.fault_rates = FaultRates::draw(rng);
        while self.net.now < ends {
            self.tick()?;
            if self.net.chance(actions) {
                act(self)?;
            }
            if self.net.chance(faults) {
                self.strike();
            }
        }
        self.net.trace(format_args!("healing"));
        (self.net.fault_rates, self.rogue.greed) = (FaultRates::default(), 0.0);
        while let Some((_, repair)) = self.repairs.pop() {
            repair(self)?;
        }
        (0..self.devices.len()).try_for_each(|index| self.sure_order(index))
    }

    /// Returns how long everything took to end.
    fn settle(&mut self) -> Result<Duration> {
        let (healed, mut next_claim) = (self.net.now, self.net.now);
        // The allowance is fixed now, so that nothing a wallet does later can earn it more.
        let deadline = healed + SETTLE_WITHIN;
        let issuers_deadline = deadline + self.devices[ISSUER].supply_backlog();
        while let Some(unfinished) = self.unfinished() {
            let now = self.net.now;
            ensure!(now < issuers_deadline, "P8, no progress: {unfinished}");
            if let Some(late) = self.unfinished_apart_from_the_issuer() {
                ensure!(now < deadline, "P8, no progress: {late}");
            }
            if now >= next_claim {
                if now >= healed + ADOPTED_AFTER_A_STORM {
                    self.check_promises_are_run()?;
                }
                next_claim += CLAIM_EVERY;
                // A watching wallet must find its notes by itself.
                self.on_every_device(|it| _ = (!it.is_watching).then(|| it.wallet.claim()))?;
            }
            self.tick()?;
        }
        let settled = self.net.now;
        // Stray copies go on arriving, and must change nothing that was said.
        self.run_until(healed + QUIET)?;
        self.claim_all_and_sync()?;
        // Whatever the nodes remember of the storm must not keep them from leaving a sick one.
        self.pay_while_one_limps(Self::limp)?;
        self.claim_all_and_sync()?;
        self.check_balances()?;
        self.oracle.promised.check_kept()?;
        Ok(settled - healed)
    }

    /// Until a whole round finds nothing to do, so that each device has seen its twin's last claim.
    fn claim_all_and_sync(&mut self) -> Result<()> {
        let deadline = self.net.now + SETTLE_WITHIN;
        loop {
            let before = self.oracle.report().transactions;
            self.on_every_device(|it| {
                it.wallet.claim();
                it.wallet.sync();
            })?;
            while self.devices.iter().any(|it| it.wallet.is_busy()) {
                let is_late = self.net.now >= deadline;
                ensure!(
                    !is_late,
                    "P8, no progress in a sync: {:?}",
                    self.unfinished()
                );
                self.tick()?;
            }
            if self.unfinished().is_none() && self.oracle.report().transactions == before {
                return Ok(());
            }
        }
    }

    fn unfinished(&self) -> Option<String> {
        let report = self.oracle.report();
        let unclaimed = report.notes_made - report.notes_spent;
        let is_busy = |device: &Device| device.wallet.is_busy() || !device.open.is_empty();
        if let Some(key) = self.oracle.unresolved() {
            Some(format!("order {key} has not ended"))
        } else if let Some(index) = self.devices.iter().position(is_busy) {
            Some(format!("device {index} is still busy"))
        } else if unclaimed > 0 {
            Some(format!("{unclaimed} notes are unclaimed"))
        } else {
            self.unfinished_apart_from_the_issuer()
        }
    }

    /// Claims are left out, as the issuer's late payments make new notes for everyone.
    fn unfinished_apart_from_the_issuer(&self) -> Option<String> {
        let height = self.oracle.report().height;
        let is_paying = |device: &Device| device.account != ISSUER && !device.open.is_empty();
        if let Some(index) = self.devices.iter().position(is_paying) {
            let key = &self.devices[index].open[0].key;
            Some(format!("device {index} still has order {key}"))
        } else {
            let index = self
                .replicas
                .iter()
                .position(|it| it.height() + 2 < height)?;
            Some(format!("replica {index} has not caught up"))
        }
    }

    fn check_balances(&self) -> Result<()> {
        let balances: Vec<u64> = self
            .devices
            .iter()
            .map(|device| device.wallet.balance())
            .collect();
        let (held, supply) = (
            balances[..ACCOUNTS].iter().sum::<u64>(),
            self.oracle.report().supply,
        );
        ensure!(
            held == supply,
            "P8: the wallets hold {held}, and the supply is {supply}"
        );
        for (balance, account) in balances.iter().zip(ACCOUNT_OF_DEVICE) {
            ensure!(
                *balance == balances[account],
                "the devices of account {account} disagree"
            );
        }
        Ok(())
    }

    fn on_every_device(&mut self, act: impl Fn(&mut Device)) -> Result<()> {
        (0..self.devices.len()).try_for_each(|index| {
            act(&mut self.devices[index]);
            self.poll_device(index)
        })
    }

    fn tick(&mut self) -> Result<()> {
        let until = self.net.now + TICK;
        while let Some(delivery) = self.net.next_by(until) {
            (delivery.act)(self)?;
            self.poll(delivery.to)?;
        }
        let due = Vec::from_iter(self.repairs.extract_if(.., |(time, _)| *time <= until));
        due.into_iter().try_for_each(|(_, repair)| repair(self))?;
        self.net.tick();
        self.hold_elections();
        self.forget_lost_disks();
        Ok(())
    }

    pub fn start(&mut self, node: Node) -> Result<()> {
        match node {
            Node::Device(index) => self.start_device(index)?,
            Node::Gateway(index) => {
                self.start_gateway(index);
                self.open_door(index);
            }
            Node::Dispatcher(index) => self.start_dispatcher(index),
            Node::Prover(index) => self.start_prover(index),
            Node::Replica(index) => self.start_replica(index),
            Node::Mirror(index) => self.start_mirror(index),
        }
        self.poll(node)
    }

    /// Carries out whatever the node's last input has led to.
    pub fn poll(&mut self, node: Node) -> Result<()> {
        match node {
            Node::Device(index) => self.poll_device(index)?,
            Node::Gateway(index) => {
                self.poll_gateway(index)?;
                self.poll_door(index);
            }
            Node::Dispatcher(index) => self.poll_dispatcher(index),
            Node::Prover(index) => self.poll_prover(index),
            Node::Replica(index) => self.poll_replica(index)?,
            Node::Mirror(index) => self.poll_mirror(index),
        }
        Ok(())
    }
}
