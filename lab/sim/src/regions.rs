//! Three regions, 30, 50 and 70 ms apart. The leader's is cut off, and later returns.

use std::time::Duration;

use anyhow::{Result, ensure};
use tally_wallet_machine::Proving;

use crate::network::{Network, Node};
use crate::setting::{FUNDED, Setting};
use crate::world::World;

/// From region 0 to 1, from 0 to 2 and from 1 to 2.
const ONE_WAY_MS: [u64; 3] = [15, 25, 35];
/// Time for the lead to move, with some to spare.
const PHASE: Duration = Duration::from_secs(15);

/// The longest wait for a receipt in each part of a run, in whole ticks.
#[derive(Debug, Clone, Copy)]
pub struct RegionWaits {
    /// The lead moves in this part, if the first election went to the far region.
    pub at_first: Duration,
    pub as_it_goes: Duration,
    pub while_gone: Duration,
    pub as_it_returns: Duration,
}

/// Each role's nodes go round the regions. Devices are equally far from all.
fn region_of(node: Node) -> Option<usize> {
    match node {
        Node::Gateway(index)
        | Node::Dispatcher(index)
        | Node::Prover(index)
        | Node::Replica(index) => Some(index % 3),
        _ => None,
    }
}

pub fn one_way(from: Node, to: Node) -> Duration {
    match region_of(from).zip(region_of(to)) {
        Some((from, to)) if from != to => Duration::from_millis(ONE_WAY_MS[from + to - 1]),
        _ => Duration::ZERO,
    }
}

pub fn lose_a_region(seed: u64) -> Result<RegionWaits> {
    let mut net = Network::new(seed, false);
    net.has_regions = true;
    let setting = Setting::draw(&mut net.rng, 0, &[])?;
    let mut world = World::new(net, setting)?;
    for device in &mut world.devices {
        device.wallet.set_proving(Proving::Pool);
        device.wallet.set_watching(false);
    }
    world.run_until(PHASE / 5)?;
    let at_first = world.longest_wait()?;
    let region = (world.log.leader).and_then(|it| region_of(Node::Replica(it)));
    ensure!(matches!(region, Some(0 | 1)), "the lead is in {region:?}");

    let servers = world
        .nodes()
        .into_iter()
        .filter(|it| region_of(*it).is_some());
    let (inside, outside): (Vec<_>, Vec<_>) = servers.partition(|it| region_of(*it) == region);
    for one in inside {
        let both_ways = outside
            .iter()
            .flat_map(|&other| [(one, other), (other, one)]);
        world.net.cuts.extend(both_ways);
    }
    let (as_it_goes, while_gone) = (world.longest_wait()?, world.longest_wait()?);
    world.net.cuts.clear();
    Ok(RegionWaits {
        at_first,
        as_it_goes,
        while_gone,
        as_it_returns: world.longest_wait()?,
    })
}

impl World {
    /// Each funded device pays without a break for one phase. A payment that is left open counts too.
    fn longest_wait(&mut self) -> Result<Duration> {
        let (end, mut longest) = (self.net.now + PHASE, Duration::ZERO);
        let mut tapped_at = [self.net.now; FUNDED.end];
        while self.net.now < end {
            for index in FUNDED {
                longest = longest.max(self.net.now - tapped_at[index]);
                if self.devices[index].open.is_empty() {
                    tapped_at[index] = self.net.now;
                    self.sure_order(index)?;
                }
            }
            self.run_until(self.net.now + crate::world::TICK)?;
        }
        Ok(longest)
    }
}
