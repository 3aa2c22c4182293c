//! A crowd that is told "accepted" and goes offline, after which a gateway, a whole zone or every gateway fails.
//! A gateway that comes back has kept nothing.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;

use crate::network::{Network, Node};
use crate::setting::{GATEWAYS, millis};
use crate::users::ACCOUNT_OF_DEVICE;
use crate::world::{PROMISING, World};

/// Each taps up to three times, which is 10 s of work for one prover.
const PHONES: usize = 100;
const TAPPING: Duration = Duration::from_secs(3);
const GIVE_UP: Duration = Duration::from_secs(120);
const MOVED_WITHIN: Duration = Duration::from_secs(5);
const SETTLED_WITHIN: Duration = Duration::from_secs(42);

/// Returns how many accepted payments had yet to commit when the phones left. It fails unless all did.
pub fn leave_at_accepted(seed: u64) -> Result<usize> {
    let owed = leave_before(seed, |world| world.lose_a_gateway(seed))?;
    Ok(owed.min(leave_before(seed, World::replace_every_gateway)?))
}

fn leave_before(seed: u64, fault: impl FnOnce(&mut World) -> Result<()>) -> Result<usize> {
    let mut world = World::with_one_prover(Network::new(seed, false), PHONES, &[])?;
    world.run_until(PROMISING)?;
    for index in ACCOUNT_OF_DEVICE.len()..world.devices.len() {
        for _ in 0..world.net.rng.random_range(1..=3) {
            let delay = TAPPING.mul_f64(world.net.rng.random());
            world.tap_later(index, delay, GIVE_UP);
        }
    }
    let leaving = PROMISING + TAPPING + millis(&mut world.net.rng, 0..1000) - TAPPING / 6;
    world.run_until(leaving)?;
    (0..world.devices.len()).for_each(|index| world.net.crash(Node::Device(index)));
    let owed = world.oracle.promised.count_uncommitted();
    fault(&mut world)?;
    world.run_until(world.net.now + MOVED_WITHIN)?;
    world.check_promises_are_run()?;
    world.run_until(PROMISING + SETTLED_WITHIN)?;
    let lost = world.oracle.promised.count_uncommitted();
    ensure!(lost == 0, "{lost} of {owed} accepted payments failed");
    Ok(owed)
}

impl World {
    fn replace_every_gateway(&mut self) -> Result<()> {
        let mut gateways = (0..GATEWAYS).map(Node::Gateway);
        gateways.clone().for_each(|it| self.net.crash(it));
        let outage = millis(&mut self.net.rng, 0..10_000);
        self.run_until(self.net.now + outage)?;
        gateways.try_for_each(|it| self.restart(it))
    }

    /// The seed chooses how.
    fn lose_a_gateway(&mut self, seed: u64) -> Result<()> {
        let index = self.net.rng.random_range(0..GATEWAYS);
        let [gateway, other] = [index, (index + 1) % GATEWAYS].map(Node::Gateway);
        let replicas = (0..self.replicas.len()).map(Node::Replica);
        match seed % 6 {
            0 => self.net.crash(gateway),
            1 => self.net.machine(gateway).is_paused = true,
            2 => (self.net.cuts).extend(replicas.flat_map(|it| [(gateway, it), (it, gateway)])),
            3 => {
                for node in [gateway, Node::Dispatcher(index), Node::Replica(index)] {
                    self.net.crash(node);
                }
            }
            4 => {
                self.net.crash(gateway);
                self.restart(gateway)?;
            }
            // A rolling restart that ends badly.
            _ => {
                self.net.crash(other);
                self.restart(other)?;
                self.run_until(self.net.now + Duration::from_secs(3))?;
                self.net.crash(gateway);
            }
        }
        Ok(())
    }
}
