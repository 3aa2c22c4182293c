//! Where cores are counted, a gateway serves its calls in rounds, as the real driver does.

use std::time::Duration;

use tally_gateway_machine::limits::WORK_PER_ROUND;

use crate::network::Node;
use crate::world::World;

/// For each unit of the lanes' work. A transaction has eight, and takes 34 µs with its call.
const UNIT_OF_WORK: Duration = Duration::from_nanos(3560);

pub struct Rounds {
    /// What was left of this one when the cores were last charged.
    work_left: usize,
    awaits_next: bool,
}

impl World {
    pub(super) fn begin_round(&mut self, index: usize) {
        let work_left = WORK_PER_ROUND.div_ceil(self.net.scale);
        self.gateways[index].machine.allow_work(work_left);
        self.door(index).rounds = Some(Rounds {
            work_left,
            awaits_next: false,
        });
    }

    /// The next round waits for the work that this one has begun.
    pub(super) fn charge_for_work(&mut self, index: usize) {
        let Some(it) = self.doors.get_mut(&index).and_then(|it| it.rounds.as_mut()) else {
            return;
        };
        let (node, scale) = (Node::Gateway(index), self.net.scale);
        let left = self.gateways[index].machine.work_left();
        let spent = (std::mem::replace(&mut it.work_left, left) - left) * scale;
        if spent > 0 {
            self.net.work(node, UNIT_OF_WORK * spent as u32, |_| Ok(()));
        }
        if left * scale <= WORK_PER_ROUND / 2 && !std::mem::replace(&mut it.awaits_next, true) {
            self.net.work(node, Duration::ZERO, move |world| {
                world.begin_round(index);
                Ok(())
            });
        }
    }
}
