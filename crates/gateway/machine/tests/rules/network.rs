//! Gateways that stand by for each other. Each has a ledger of its own here, so a commit shows which
//! gateway did the work.

use std::time::Duration;

use tally_api::pb::{RosterEntries, RosterEntry};
use tally_gateway_machine::{RosterAnswer, limits::ROSTER_PERIOD};
use tally_protocol::{Charter, Directive, Intent};

use crate::world::{STRAYS_MS, World};

pub const QUEUE: Duration = Duration::from_secs(10);

pub struct Network {
    pub worlds: Vec<World>,
    zones: Vec<u8>,
    called_ms: Vec<u64>,
    had_promises: Vec<bool>,
    /// When the replicas last started.
    pub rosters_ms: u64,
    /// They neither run nor hear.
    pub stopped: Vec<usize>,
    /// Bulletins from the first to the second are lost.
    pub cuts: Vec<(usize, usize)>,
}

impl Network {
    pub fn new(zones: &[u8]) -> Self {
        let mut network = Self {
            worlds: zones.iter().map(|_| World::new()).collect(),
            zones: zones.to_vec(),
            called_ms: vec![0; zones.len()],
            had_promises: vec![false; zones.len()],
            rosters_ms: 0,
            stopped: Vec::new(),
            cuts: Vec::new(),
        };
        for index in 0..zones.len() {
            network.worlds[index].pool.wait = QUEUE;
            network.meet(index);
        }
        network.run(STRAYS_MS + 300);
        network
    }

    pub fn meet(&mut self, index: usize) {
        let world = &mut self.worlds[index];
        for (peer, zone) in (0..).zip(&self.zones).filter(|it| it.0 != index as u32) {
            (world.gateway).meet(world.now, peer, *zone == self.zones[index]);
        }
    }

    /// The replicas hear from every gateway that runs and reaches them, and tell it of the others.
    fn call_roster(&mut self, from: usize) {
        let now = self.worlds[from].clock_ms();
        let is_cut = self.worlds[from].replicas.iter().all(|it| it.is_cut);
        let is_due = self.called_ms[from] + ROSTER_PERIOD.as_millis() as u64 <= now;
        if is_due && !is_cut && !self.stopped.contains(&from) {
            self.called_ms[from] = now;
            self.had_promises[from] = self.worlds[from].figures().has_promises;
            let entries = (0..).zip(&self.called_ms).map(|(gateway, at)| RosterEntry {
                gateway,
                silent_ms: Some(now.saturating_sub(*at) as u32),
                has_promises: self.had_promises[gateway as usize],
                ..RosterEntry::default()
            });
            let running_ms = Some((now - self.rosters_ms) as u32);
            let roster = RosterEntries {
                entries: entries.filter(|it| it.silent_ms <= running_ms).collect(),
                former: Vec::new(),
                running_ms,
            };
            let world = &mut self.worlds[from];
            for replica in (0..3).filter(|it| !world.replicas[*it].is_cut) {
                let answer = RosterAnswer {
                    replica,
                    asked: world.now,
                    roster: roster.clone(),
                };
                world.gateway.handle_roster(world.now, &answer);
            }
        }
    }

    pub fn run(&mut self, ms: u64) {
        let count = self.zones.len();
        for from in (0..ms.div_ceil(5)).flat_map(|_| 0..count) {
            self.call_roster(from);
            match self.stopped.contains(&from) {
                true => self.worlds[from].freeze(5),
                false => self.worlds[from].run(5),
            }
            for (to, bulletin) in std::mem::take(&mut self.worlds[from].bulletins) {
                let to = to as usize;
                if let Some(world) = self.worlds.get_mut(to)
                    && !self.stopped.contains(&to)
                    && !self.cuts.contains(&(from, to))
                {
                    (world.gateway).handle_bulletin(world.now, from as u32, bulletin);
                }
            }
        }
    }

    pub fn restart(&mut self, gateway: usize) {
        self.worlds[gateway].restart();
        self.meet(gateway);
    }

    /// A restart with an empty disk.
    pub fn replace(&mut self, gateway: usize) {
        self.worlds[gateway].journal.clear();
        self.restart(gateway);
    }

    pub fn revoke(&mut self, gateway: usize) {
        for keys in self.worlds.iter().map(|it| &it.ledger.network) {
            let mut charter = Charter::clone(&keys.keyring().keys());
            charter.serial += 1;
            charter.retire(format!("gateway-{gateway}"));
            let charter = Directive::Charter(charter.into());
            let signed = charter.sign(&keys.genesis.network(), &keys.authority);
            assert!(keys.keyring().adopt(&signed.to_charter().unwrap()).unwrap());
        }
    }

    /// Through gateway 0, by phones that leave at "accepted". A claim is promised only with its payment.
    pub fn accept(&mut self, intents: &[Intent]) {
        let phones: Vec<_> = intents.iter().map(|it| self.worlds[0].prove(it)).collect();
        self.run(100);
        for (phone, intent) in phones.iter().zip(intents) {
            assert!((intent.is_claim() && phone.is_only_queued()) || phone.is_accepted());
        }
    }

    /// Until a gateway that has just vanished is found gone, and all that it sent is too old.
    pub fn outwait_strays(&mut self) {
        self.run(2000 + STRAYS_MS);
    }

    pub fn payments(&self, count: u32) -> Vec<Intent> {
        (0..count).map(|it| self.worlds[0].first(it)).collect()
    }

    pub fn committed(&self, gateway: usize, intents: &[Intent]) -> usize {
        let ledger = &self.worlds[gateway].ledger;
        intents.iter().filter_map(|it| ledger.height_of(it)).count()
    }

    pub fn dormant(&self) -> Vec<usize> {
        (self.worlds.iter().map(|it| it.figures().dormant_jobs)).collect()
    }
}
