//! Which disks a resume goes on from.
//!
//! Consensus takes the log with the newest term, which is right only among logs of one history. So
//! a resume keeps the disks of one, and replaces the others. It does that only if they hold no
//! transaction that those lack.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use rangemap::RangeSet;
use tally_api::pb::{BlockId, HeldBlocks, ListedBlock};
use tally_protocol::LIFETIME_BLOCKS;

use crate::Terms;

/// A disk that has history, with its blocks at every height that another's newest or last paid is,
/// and its transactions at the [`disputed_heights`].
#[derive(Clone, Debug)]
pub struct Holdings {
    pub replica: u32,
    pub chain: u64,
    pub blocks: HeldBlocks,
}

/// No disk can stand for all. It lists what each holds.
#[derive(Debug, derive_more::Display)]
#[display(
    "no sound disk of the newest chain holds every payment that the others may, so nothing was \
     done. Restore the right backup on the replicas whose blocks are to be given up, or empty \
     their data folders, and run this again.{_0}"
)]
pub struct Misfit(String);

impl std::error::Error for Misfit {}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// A bit for each replica that must set its data aside.
    pub replaced: u32,
    /// The last block that is kept.
    pub height: u64,
}

pub fn plan(disks: &[Holdings]) -> Result<Plan, Misfit> {
    // A resume that was cut off has left some disks on a chain that has served nobody.
    let served = |it: &Holdings| it.blocks.chain_before.unwrap_or(it.chain);
    let newest_chain = disks.iter().map(served).max().unwrap_or(0);
    let may_lead = |it: &&Holdings| {
        let is_extended = |other: &Holdings| other.height() > it.height() && other.goes_on_from(it);
        it.chain >= newest_chain && !it.blocks.is_damaged && !disks.iter().any(is_extended)
    };
    let mut sources: Vec<_> = disks.iter().filter(may_lead).collect();
    sources.sort_by_key(|it| Reverse((it.chain, it.height(), it.blocks.last_term)));
    let going_on_from = |source: &Holdings| {
        // A disk that has taken another history's checkpoint may still list the terms of its own.
        let alike = Vec::from_iter(disks.iter().filter(|it| source.goes_on_from(it)));
        let is_refuted =
            |disk: &Holdings| (alike.iter()).any(|it| it.holds(&disk.blocks.newest) == Some(false));
        let mut others = (disks.iter()).filter(|it| !source.goes_on_from(it) || is_refuted(it));
        let replaced = others.try_fold(0, |replaced, it| {
            (source.holds_payments_of(it)).then_some(replaced | 1 << it.replica)
        })?;
        let height = source.height();
        Some(Plan { replaced, height })
    };
    let found = sources.into_iter().find_map(going_on_from);
    (found.or(disks.is_empty().then(Plan::default)))
        .ok_or_else(|| Misfit(disks.iter().map(Holdings::describe).collect()))
}

/// The old blocks that every disk lacks. One of a disk that is replaced can still be salvaged.
pub fn holes(disks: &[Holdings]) -> Vec<Range<u64>> {
    let held = |disk: &Holdings| {
        let mut held = RangeSet::from_iter(Some(0..disk.height() + 1));
        let awaited = disk.blocks.awaited.iter().filter(|it| it.start < it.end);
        awaited.for_each(|it| held.remove(it.start..it.end));
        held
    };
    let end = disks.iter().map(|it| it.height() + 1).max().unwrap_or(0);
    RangeSet::from_iter(disks.iter().flat_map(held))
        .gaps(&(0..end))
        .collect()
}

/// Where one disk has its last payments, and another has a different block. Also the later ones at
/// which those payments could still commit.
pub fn disputed_heights(disks: &[Holdings]) -> Vec<u64> {
    let last_paid = disks.iter().map(|it| &it.blocks.last_paid);
    let disputed = last_paid.filter(|block| disks.iter().any(|it| it.holds(block) == Some(false)));
    let heights = disputed
        .map(height_of)
        .flat_map(|it| it..=it.saturating_add(LIFETIME_BLOCKS));
    Vec::from_iter(BTreeSet::from_iter(heights))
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

    /// Whether this disk's history is known to pass through the other's newest block. Two that
    /// cannot be compared do not agree.
    fn passes_through(&self, other: &Self) -> bool {
        let (blocks, height) = (&self.blocks, other.height());
        let mut known = blocks
            .newest
            .iter()
            .chain(&blocks.found)
            .chain(&blocks.unread);
        let terms = |it: &Self| Terms::from(&it.blocks.terms[..]);
        match known.find(|it| it.height == height) {
            Some(own) => other.blocks.newest.as_ref() == Some(own),
            None => height == 0 || terms(self).agrees_at(&terms(other), height),
        }
    }

    /// A snapshot of a busy replica ends in an open block. After a rollback it closes that itself, so
    /// its last payments are in a sibling of the real block. That or a later one has them too.
    fn holds_payments_of(&self, other: &Self) -> bool {
        let last_paid = &other.blocks.last_paid;
        let has_sibling = |theirs: &ListedBlock| {
            let mut lacking = BTreeSet::from_iter(transactions(theirs));
            for own in self.blocks.listed.iter().flat_map(transactions) {
                lacking.remove(own);
            }
            lacking.is_empty() && (self.blocks.listed.iter()).any(|it| it.parent == theirs.parent)
        };
        let listed = other.blocks.listed.iter().find(|it| it.id == *last_paid);
        // Nothing shows what is in the blocks that a damaged disk has served and cannot make again.
        let hides_blocks =
            other.chain == self.chain && other.blocks.served_index > self.blocks.last_index;
        !hides_blocks && (self.holds(last_paid) == Some(true) || listed.is_some_and(has_sibling))
    }

    /// Whether the two logs are of one history, in which this disk has come at least as far, so that
    /// no election would drop its blocks for the other's log.
    fn goes_on_from(&self, other: &Self) -> bool {
        (self.chain, self.blocks.is_damaged) == (other.chain, other.blocks.is_damaged)
            && self.height() >= other.height()
            && self.blocks.last_term >= other.blocks.last_term
            && self.passes_through(other)
    }

    fn describe(&self) -> String {
        let Self {
            replica,
            chain,
            blocks,
        } = self;
        let height = self.height();
        let paid = blocks.last_paid.clone().unwrap_or_default();
        let hash: String = paid
            .hash
            .iter()
            .take(4)
            .map(|it| format!("{it:02x}"))
            .collect();
        let damage = if blocks.is_damaged {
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

fn transactions(block: &ListedBlock) -> &[[u8; 32]] {
    block.transactions.as_chunks().0
}

fn height_of(block: &Option<BlockId>) -> u64 {
    block.as_ref().map_or(0, |it| it.height)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    fn replaced(disks: &[Holdings]) -> Option<u32> {
        plan(disks).ok().map(|it| it.replaced)
    }

    /// Its last block, 5, has this parent and these transactions.
    fn disk(replica: u32, parent: u8, transactions: &[u8]) -> Holdings {
        let id = BlockId {
            height: 5,
            hash: vec![replica as u8; 32].into(),
        };
        let blocks = HeldBlocks {
            newest: Some(id.clone()),
            last_paid: Some(id.clone()),
            found: vec![id.clone()],
            listed: vec![ListedBlock {
                id: Some(id),
                parent: vec![parent; 32].into(),
                transactions: transactions.iter().flat_map(|it| [*it; 32]).collect(),
            }],
            ..HeldBlocks::default()
        };
        Holdings {
            replica,
            chain: 0,
            blocks,
        }
    }

    #[test]
    fn a_disk_that_has_yet_to_fetch_its_old_blocks_goes_on_only_from_one_with_the_same_term() {
        let term = |id, last_height| {
            let term = Term::starting_with(1, 1, [id; 32]);
            Vec::from(&Terms(vec![Term {
                last_height,
                ..term
            }]))
        };
        let beside_one_with = |terms| {
            let (mut shorter, mut longer) = (disk(0, 0, &[1]), disk(1, 0, &[2]));
            longer.blocks.found[0].height = 500;
            longer.blocks.newest = Some(longer.blocks.found[0].clone());
            longer.blocks.last_paid = longer.blocks.newest.clone();
            (shorter.blocks.terms, longer.blocks.terms) = (term(7, 5), terms);
            replaced(&[shorter, longer])
        };
        assert_eq!(beside_one_with(term(7, 5)), Some(0));
        for other in [Vec::new(), term(8, 500), term(7, 4)] {
            assert_eq!(beside_one_with(other), None);
        }
    }

    #[test]
    fn terms_do_not_outweigh_a_block_that_another_disk_of_that_history_holds() {
        let longer = |replica, term_id| {
            let mut disk = disk(replica, 0, &[2]);
            let newest = BlockId {
                height: 500,
                hash: vec![9; 32].into(),
            };
            disk.blocks.found.push(newest.clone());
            disk.blocks.newest = Some(newest);
            disk.blocks.last_paid = disk.blocks.newest.clone();
            disk.blocks.terms = Vec::from(&Terms(vec![Term::starting_with(1, 5, [term_id; 32])]));
            disk
        };
        // It was once of the shorter's history, and has yet to fetch block 5 of the other.
        let mut rebuilt = longer(2, 7);
        rebuilt.blocks.found.remove(0);
        let mut shorter = disk(0, 0, &[1]);
        shorter.blocks.terms = rebuilt.blocks.terms.clone();
        assert_eq!(replaced(&[longer(1, 8), rebuilt.clone()]), Some(0));
        assert_eq!(replaced(&[shorter, longer(1, 8), rebuilt]), None);
    }

    #[test]
    fn a_block_is_given_up_only_for_a_sibling_that_has_all_its_transactions() {
        let beside = |other| replaced(&[other, disk(1, 0, &[1, 2, 3])]);
        assert_eq!(beside(disk(0, 0, &[1, 3])), Some(0b01));
        assert_eq!(beside(disk(0, 0, &[1, 2, 3, 4])), Some(0b10));
        assert_eq!(beside(disk(0, 0, &[1, 4])), None);
        assert_eq!(beside(disk(0, 9, &[1, 3])), None);
        let mut unlisted = disk(0, 0, &[1]);
        unlisted.blocks.listed.clear();
        assert_eq!(beside(unlisted), None);

        let mut longer = disk(1, 0, &[1]);
        longer.blocks.last_paid.as_mut().unwrap().height += 1;
        longer.blocks.listed.extend(disk(2, 7, &[2]).blocks.listed);
        assert_eq!(replaced(&[disk(0, 0, &[1, 2]), longer]), Some(0b01));
    }
}
