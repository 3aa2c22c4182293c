//! A crowd that asks for more than the pool can prove, for longer than anyone will wait.

use std::time::Duration;

use anyhow::Result;

use crate::network::{Network, Node};
use crate::setting::GATEWAYS;
use crate::users::ACCOUNT_OF_DEVICE;
use crate::world::World;

/// Each taps once. That is twice what one prover can prove.
const TAPS_A_SECOND: u32 = 40;
const GIVE_UP: Duration = Duration::from_secs(8);
/// By then the queue is as long as the callers' patience.
const COUNT_FROM: Duration = Duration::from_secs(25);
const LASTS: Duration = Duration::from_secs(35);

/// Over the last 10 s, in which the pool can make nearly 200 proofs.
#[derive(Debug)]
pub struct Goodput {
    pub proofs: u64,
    pub commits: u64,
}

/// Every replica's disk takes `disk_delay` for a write, and every gateway's link adds `link_delay`.
pub fn overload(disk_delay: Duration, link_delay: Duration) -> Result<Goodput> {
    let taps = TAPS_A_SECOND * LASTS.as_secs() as u32;
    let mut world = World::with_one_prover(Network::new(0, false), taps as usize, &[])?;
    for index in 0..world.replicas.len() {
        world.net.machine(Node::Replica(index)).disk_delay = disk_delay;
    }
    (0..GATEWAYS).for_each(|index| world.net.machine(Node::Gateway(index)).link_delay = link_delay);
    for tap in 0..taps {
        let index = ACCOUNT_OF_DEVICE.len() + tap as usize;
        world.tap_later(index, LASTS * tap / taps, GIVE_UP);
    }
    let mut counts_at = |time| {
        world.run_until(time)?;
        let count = |what| world.net.counts.get(what).copied().unwrap_or(0);
        anyhow::Ok([count("proofs in the pool"), count("transactions committed")])
    };
    let (before, after) = (counts_at(COUNT_FROM)?, counts_at(LASTS)?);
    Ok(Goodput {
        proofs: after[0] - before[0],
        commits: after[1] - before[1],
    })
}
