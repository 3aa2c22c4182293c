//! Serves gateways of release 0.6.0, during the upgrade from it. Their pings have a row for each other
//! dispatcher that they use, which is the only news of one that is not upgraded yet.

use tally_pool_link::wire::{self, Ping, Status};

use super::neighbours::Neighbours;

impl Neighbours {
    pub(super) fn translate(&mut self, ping: &mut Ping) {
        for row in std::mem::take(&mut ping.others) {
            let bit = wire::bit(row.dispatcher);
            ping.uses |= bit;
            if bit != 0
                && self
                    .all
                    .get(&row.dispatcher)
                    .is_none_or(|it| it.0.is_none())
            {
                let status = Status {
                    demand: row.demand,
                    wait_us: row.wait_us,
                    slots: row.slots,
                    need: row.need,
                    ..Status::default()
                };
                self.all.insert(row.dispatcher, (None, status));
            }
        }
    }
}
