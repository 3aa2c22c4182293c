//! Gateways that share one ledger. Each has a pool of its own, so a proof shows which did the work.

use std::{collections::HashSet, time::Duration};

use tally_protocol::{Intent, testing::TestNetwork};

use crate::world::{BLOCK, GRANT_MS, World};

pub const QUEUE: Duration = Duration::from_secs(10);
/// A gateway's jobs are at another by then, once it is gone or cannot finish them.
pub const MOVED_MS: u64 = 3000;
const STEP_MS: u64 = 5;

pub struct Network {
    worlds: Vec<World>,
    /// The one that has the ledger just now.
    holder: usize,
    clock_ms: u64,
    pub makes_blocks: bool,
    /// They neither run nor hear.
    pub stopped: Vec<usize>,
}

impl Network {
    pub fn new(gateways: usize) -> Self {
        let start = |run| {
            let mut world = World::of_run(TestNetwork::default(), run as u64);
            (world.pool.wait, world.pool.is_all_in_reach) = (QUEUE, true);
            world.gateways = gateways.max(2) as u32;
            world
        };
        let mut network = Self {
            worlds: (1..=gateways).map(start).collect(),
            holder: 0,
            clock_ms: 0,
            makes_blocks: true,
            stopped: Vec::new(),
        };
        network.run(5000);
        network
    }

    pub fn at(&mut self, gateway: usize) -> &mut World {
        if let Ok([old, new]) = self.worlds.get_disjoint_mut([self.holder, gateway]) {
            std::mem::swap(&mut old.ledger, &mut new.ledger);
        }
        self.holder = gateway;
        &mut self.worlds[gateway]
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(STEP_MS) {
            self.clock_ms += STEP_MS;
            if self.makes_blocks && self.clock_ms.is_multiple_of(BLOCK.as_millis() as u64) {
                self.worlds[self.holder].ledger.close(self.clock_ms);
            }
            for gateway in 0..self.worlds.len() {
                match self.stopped.contains(&gateway) {
                    true => self.at(gateway).freeze(STEP_MS),
                    false => self.at(gateway).run(STEP_MS),
                }
            }
        }
    }

    pub fn cut_from_replicas(&mut self, gateway: usize, is_cut: bool) {
        (self.at(gateway).replicas.iter_mut()).for_each(|it| it.is_cut = is_cut);
    }

    /// By phones that leave at "accepted". A claim is promised only with its payment.
    pub fn accept(&mut self, gateway: usize, intents: &[Intent]) {
        let phones = Vec::from_iter(intents.iter().map(|it| self.at(gateway).prove(it)));
        self.run(GRANT_MS + BLOCK.as_millis() as u64);
        for (phone, intent) in phones.iter().zip(intents) {
            assert!((intent.is_claim() && phone.is_only_queued()) || phone.is_accepted());
        }
    }

    pub fn payments(&self, count: u32) -> Vec<Intent> {
        let world = &self.worlds[0];
        (0..count)
            .map(|it| world.paying(&world.first(it)))
            .collect()
    }

    pub fn committed(&self, intents: &[Intent]) -> usize {
        let ledger = &self.worlds[self.holder].ledger;
        let all = ledger.blocks.iter().flat_map(|it| &it.intents);
        let ids = HashSet::<_>::from_iter(all.map(Intent::id));
        intents.iter().filter(|it| ids.contains(&it.id())).count()
    }

    pub fn reservations(&self) -> usize {
        self.worlds[self.holder].ledger.reservations.len()
    }

    /// By gateway, with those that it is still fetching.
    pub fn jobs(&self) -> Vec<usize> {
        let figures = self.worlds.iter().map(World::figures);
        figures.map(|it| it.jobs + it.debts).collect()
    }

    pub fn proofs(&self) -> usize {
        self.worlds.iter().map(|it| it.pool.proofs).sum()
    }
}
