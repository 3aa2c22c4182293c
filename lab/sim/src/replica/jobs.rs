//! The `JobStore` calls: the real store on the replica's disk, on simulated links.

use anyhow::Result;
use tally_api::pb::{FoundJobs, JobBundle};
use tally_protocol::IntentId;
use tally_timing::READING_LIFE;

use crate::network::{Kind, Node};
use crate::world::World;

impl World {
    /// `stored` is called at `from`, with whether the replica took the bundle. A call that is lost has no answer.
    pub fn put_jobs(
        &mut self,
        (from, replica): (Node, usize),
        mut bundle: JobBundle,
        stored: impl FnOnce(&mut World, bool) -> Result<()> + 'static,
    ) {
        let node = Node::Replica(replica);
        (self.net).post(from, node, Kind::Jobs.of(&bundle), move |world| {
            let it = &mut world.replicas[replica];
            (it.watches.machine).handle_lost_races(std::mem::take(&mut bundle.lost_races));
            let is_stored = it.jobs.put(&it.tip.view, &[bundle])[0].is_ok();
            let sync = world.log.members[replica].disk_delay(world.net.now);
            world.net.after(node, sync, move |world| {
                (world.net).post(node, from, Kind::Stored.bare(), move |it| {
                    stored(it, is_stored)
                });
                Ok(())
            });
            Ok(())
        });
    }

    /// `found` is called at `from`. A call that is lost has no answer.
    pub fn get_jobs(
        &mut self,
        (from, replica): (Node, usize),
        ids: Vec<IntentId>,
        found: impl FnOnce(&mut World, FoundJobs) -> Result<()> + 'static,
    ) {
        let node = Node::Replica(replica);
        (self.net).post(from, node, Kind::Jobs.sized(32 * ids.len()), move |world| {
            let jobs = world.replicas[replica].jobs.get(&ids)?;
            (world.net).post(node, from, Kind::Jobs.of(&jobs), move |it| found(it, jobs));
            Ok(())
        });
    }

    /// Sweeps the store, and fetches what it lacks from one peer after another.
    pub(super) fn keep_jobs(&mut self, index: usize) {
        let (node, period) = (Node::Replica(index), READING_LIFE / 2);
        self.net.every(node, period, move |world| {
            let (count, it) = (world.replicas.len(), &mut world.replicas[index]);
            it.jobs.sweep(&it.tip.view)?;
            let lacking = it.jobs.lacking(&it.tip.view);
            if !lacking.is_empty() && count > 1 {
                let turn = world.net.now.div_duration_f64(period) as usize % (count - 1);
                world.get_jobs(
                    (node, (index + 1 + turn) % count),
                    lacking,
                    move |world, found| {
                        let it = &mut world.replicas[index];
                        Ok(it.jobs.refill(&it.tip.view, found.jobs)?)
                    },
                );
            }
            Ok(())
        });
    }
}
