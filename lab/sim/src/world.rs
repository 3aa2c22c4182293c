//! One run: a storm, the healing, and the demand that everything then settles.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tally_dispatch::machine::TICK;

use crate::device::Device;
use crate::disk::Disk;
use crate::faults::Repair;
use crate::gateway::Gateway;
use crate::log::Log;
use crate::message::Node;
use crate::network::{Delivery, Network, Weather};
use crate::oracle::Oracle;
use crate::pool::Pool;
use crate::replica::Replica;
use crate::setting::{ACCOUNTS, GATEWAYS, ISSUER, Setting, Time, pick};
use crate::users::{self, ACCOUNT_OF_DEVICE};

const STORM: Duration = Duration::from_secs(45);
/// Room for a stray message (25 s), a call's time-out and a transaction's lifetime (15 s each),
/// and the pool's memory of a witness that it gave up (30 s).
const SETTLE_WITHIN: Duration = Duration::from_secs(90);
/// After this, no attempt that was made during the storm can still commit.
const QUIET: Duration = Duration::from_secs(17);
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
    pub setting: Setting,
    pub oracle: Oracle,
    pub log: Log,
    /// `None` while it is down.
    pub replicas: Vec<Option<Replica>>,
    pub disks: Vec<Disk>,
    pub gateways: Vec<Gateway>,
    pub pool: Pool,
    pub devices: Vec<Device>,
    pub repairs: Vec<(Time, Repair)>,
}

/// Runs one seed. The error names the promise that was broken, and when.
pub fn run(seed: u64, print_trace: bool) -> Result<Summary> {
    let mut world = World::new(Network::new(seed, print_trace))?;
    let outcome = world
        .storm()
        .and_then(|()| world.heal())
        .and_then(|()| world.settle());
    let settled_after = outcome.with_context(|| format!("at {:.3?}", world.net.now))?;
    Ok(Summary {
        fingerprint: world.net.fingerprint(),
        settled_after,
        counts: world.net.counts,
    })
}

impl World {
    fn new(mut net: Network) -> Result<Self> {
        let setting = Setting::draw(&mut net.rng)?;
        let disks = (0..setting.replicas())
            .map(|_| Disk::new())
            .collect::<Result<Vec<_>, _>>()?;
        let start = |(index, disk): (usize, &Disk)| {
            Replica::start(index, &disk.data(), None, &setting).map(Some)
        };
        let device = |(index, account)| Device::new(&mut net, &setting, index, account);
        Ok(Self {
            devices: ACCOUNT_OF_DEVICE
                .into_iter()
                .enumerate()
                .map(device)
                .collect(),
            replicas: disks.iter().enumerate().map(start).collect::<Result<_>>()?,
            gateways: (0..GATEWAYS)
                .map(|index| Gateway::start(index, &setting))
                .collect(),
            pool: Pool::new(&mut net, &setting),
            oracle: Oracle::new(&setting)?,
            log: Log::new(),
            repairs: Vec::new(),
            disks,
            setting,
            net,
        })
    }

    fn storm(&mut self) -> Result<()> {
        let rng = &mut self.net.rng;
        let (faults, actions) = (pick(rng, &[0.01, 0.04, 0.1]), pick(rng, &[0.1, 0.3, 0.8]));
        self.pool.swap_chance = pick(rng, &[0.0, 0.05]);
        self.net.weather = Weather::draw(rng);
        for device in &mut self.devices {
            device.poll(&mut self.net, &self.setting, &mut self.oracle)?;
        }
        while self.net.now < STORM {
            self.tick()?;
            if self.net.chance(actions) {
                users::act(
                    &mut self.net,
                    &self.setting,
                    &mut self.oracle,
                    &mut self.devices,
                )?;
            }
            if self.net.chance(faults) {
                self.strike()?;
            }
        }
        Ok(())
    }

    fn heal(&mut self) -> Result<()> {
        self.net.trace("healing");
        (self.net.weather, self.pool.swap_chance) = (Weather::default(), 0.0);
        while let Some((_, repair)) = self.repairs.pop() {
            self.repair(repair)?;
        }
        for device in &mut self.devices {
            let order = users::sure_order(
                &mut self.net,
                &self.setting,
                &mut self.oracle,
                device.account,
            );
            device.order(&self.setting, order)?;
            device.poll(&mut self.net, &self.setting, &mut self.oracle)?;
        }
        Ok(())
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
            if self.net.now >= next_claim {
                next_claim += CLAIM_EVERY;
                self.on_every_device(tally_wallet::Wallet::claim)?;
            }
            self.tick()?;
        }
        let settled = self.net.now;
        // Stray copies go on arriving, and must change nothing that was said.
        while self.net.now < settled.max(healed + QUIET) {
            self.tick()?;
        }
        self.on_every_device(tally_wallet::Wallet::sync)?;
        let deadline = self.net.now + SETTLE_WITHIN;
        while let Some(unfinished) = self.unfinished() {
            ensure!(
                self.net.now < deadline,
                "P8, no progress in the last sync: {unfinished}"
            );
            if self.devices.iter().all(|device| !device.wallet.is_busy()) {
                self.on_every_device(|wallet| {
                    wallet.claim();
                    wallet.sync();
                })?;
            }
            self.tick()?;
        }
        self.check_balances()?;
        Ok(settled - healed)
    }

    fn unfinished(&self) -> Option<String> {
        let report = self.oracle.report();
        let unclaimed = report.notes_made - report.notes_spent;
        let is_busy = |device: &Device| device.wallet.is_busy() || device.open_orders() > 0;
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
        let lags = |it: &Option<Replica>| it.as_ref().is_none_or(|it| it.height() + 2 < height);
        let is_paying = |device: &Device| device.account != ISSUER && device.open_orders() > 0;
        if let Some(index) = self.devices.iter().position(is_paying) {
            Some(format!("device {index} still has an open order"))
        } else {
            let index = self.replicas.iter().position(lags)?;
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

    fn on_every_device(&mut self, act: impl Fn(&mut tally_wallet::Wallet)) -> Result<()> {
        self.devices.iter_mut().try_for_each(|device| {
            act(&mut device.wallet);
            device.poll(&mut self.net, &self.setting, &mut self.oracle)
        })
    }

    /// Delivers one tick's messages, and then lets every running node look at the clock.
    fn tick(&mut self) -> Result<()> {
        let until = self.net.now + TICK;
        while let Some(delivery) = self.net.next_by(until) {
            self.deliver(delivery)?;
        }
        let due: Vec<_> = self
            .repairs
            .extract_if(.., |(time, _)| *time <= until)
            .collect();
        due.into_iter()
            .try_for_each(|(_, repair)| self.repair(repair))?;

        let Self {
            net,
            setting,
            oracle,
            ..
        } = self;
        self.log.tick(net, setting);
        self.pool.tick(net)?;
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            if let Some(replica) = replica
                .as_mut()
                .filter(|_| net.is_running(Node::Replica(index)))
            {
                replica.tick(net, setting, oracle)?;
            }
        }
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            if net.is_running(Node::Gateway(index)) {
                gateway.tick(net, &self.log)?;
            }
        }
        for device in &mut self.devices {
            if net.is_running(device.node())
                && device.wallet.wake_at().is_some_and(|at| at <= until)
            {
                device.poll(net, setting, oracle)?;
            }
        }
        Ok(())
    }

    fn deliver(&mut self, Delivery { from, to, message }: Delivery) -> Result<()> {
        let Self {
            net,
            setting,
            oracle,
            log,
            ..
        } = self;
        match to {
            Node::Device(index) => {
                self.devices[index].handle(net, setting, message)?;
                self.devices[index].poll(net, setting, oracle)
            }
            Node::Gateway(index) => self.gateways[index].handle(net, setting, message),
            Node::Dispatcher(_) | Node::Prover(_) => {
                self.pool.handle(net, setting, (from, to), message)
            }
            Node::Replica(index) => match &mut self.replicas[index] {
                Some(replica) => replica.handle(net, (setting, log, oracle), from, message),
                None => bail!("a replica that is down got a message"),
            },
        }
    }
}
