//! Which disks a resume goes on from.
//!
//! Consensus takes the log with the newest term, which is right only among logs of one history. So
//! a resume keeps the disks of one, and replaces the others. It does that only if they hold no
//! transaction that those lack.

use std::cmp::Reverse;

use tally_api::pb::{BlockId, Disk, HeldBlocks};

/// A disk that has history, with its blocks at every height that another's newest or last paid is.
#[derive(Clone, Debug)]
pub struct Holdings {
    pub replica: u32,
    pub disk: Disk,
    pub blocks: HeldBlocks,
}

/// No disk can stand for all. It lists what each holds.
#[derive(Debug, derive_more::Display)]
#[display(
    "no sound disk of the newest chain holds every payment that the others do, so nothing was \
     done. Restore the right backup on the replicas whose blocks are to be given up, or empty \
     their data folders, and run this again. A disk that was rolled back may hold a newer \
     backup's payments in a block of its own, which counts as different.{_0}"
)]
pub struct Misfit(String);

impl std::error::Error for Misfit {}

/// A bit for each replica that must set its data aside.
pub fn disks_to_replace(disks: &[Holdings]) -> Result<u32, Misfit> {
    let newest_chain = disks.iter().map(|it| it.disk.chain).max();
    let may_lead = |it: &&Holdings| {
        let is_extended = |other: &Holdings| other.height() > it.height() && other.goes_on_from(it);
        Some(it.disk.chain) == newest_chain && !it.disk.is_damaged && !disks.iter().any(is_extended)
    };
    let mut sources: Vec<_> = disks.iter().filter(may_lead).collect();
    // A doubted one's last blocks may never have been served.
    sources.sort_by_key(|it| {
        (
            it.disk.is_doubted,
            Reverse((it.height(), it.blocks.last_term)),
        )
    });
    let replaced_by = |source: &Holdings| {
        let mut others = disks.iter().filter(|it| !source.goes_on_from(it));
        others.try_fold(0, |replaced, it| {
            let holds_all = source.holds(&it.blocks.last_paid) == Some(true);
            holds_all.then_some(replaced | 1 << it.replica)
        })
    };
    let replaced = sources.into_iter().find_map(replaced_by);
    (replaced.or(disks.is_empty().then_some(0)))
        .ok_or_else(|| Misfit(disks.iter().map(Holdings::describe).collect()))
}

impl Holdings {
    pub fn height(&self) -> u64 {
        height_of(&self.blocks.newest)
    }

    /// `None` if this disk has no block at that height.
    fn holds(&self, block: &Option<BlockId>) -> Option<bool> {
        let block = block.as_ref()?;
        let own = (self.blocks.found.iter()).find(|it| it.height == block.height)?;
        Some(own == block)
    }

    /// Whether the two logs are of one history, in which this disk has come at least as far, so that
    /// no election would drop its blocks for the other's log.
    fn goes_on_from(&self, other: &Self) -> bool {
        let kind = |Disk {
                        chain,
                        is_doubted,
                        is_damaged,
                        ..
                    }| (chain, is_doubted, is_damaged);
        kind(self.disk) == kind(other.disk)
            && self.height() >= other.height()
            && self.blocks.last_term >= other.blocks.last_term
            && self.holds(&other.blocks.newest) != Some(false)
    }

    fn describe(&self) -> String {
        let Self {
            replica,
            disk,
            blocks,
        } = self;
        let (chain, height) = (disk.chain.unwrap_or_default(), self.height());
        let paid = blocks.last_paid.clone().unwrap_or_default();
        let hash: String = paid
            .hash
            .iter()
            .take(4)
            .map(|it| format!("{it:02x}"))
            .collect();
        let damage = if disk.is_damaged {
            ", and its ledger is damaged"
        } else {
            ""
        };
        format!(
            "\nreplica-{replica} has chain {chain} up to block {height}, with no payment after \
             block {} ({hash}){damage}",
            paid.height
        )
    }
}

fn height_of(block: &Option<BlockId>) -> u64 {
    block.as_ref().map_or(0, |it| it.height)
}
