//! Tells a resume of every block on this disk. A killed replica's last ones are only in its log.

use anyhow::{Context, Result};
use tally_api::pb::{CeilingAt, GetBlocksRequest, HeldBlocks, ListedBlock};
use tally_consensus::Position;
use tally_files::is_damage;
use tally_ledger::Ledger;
use tally_proof::Verifier;
use tally_protocol::Header;

use super::{Restore, blocks::listing};
use crate::{LoggedBlocks, machine::Tip};

/// What the log makes.
#[derive(Default)]
struct Replayed {
    headers: Vec<Header>,
    listed: Vec<ListedBlock>,
    ceiling: Option<CeilingAt>,
    /// Where it ends.
    last: Option<Position>,
}

impl Restore {
    /// Blocks on the disk. It is exact only while the replica waits, with its log closed.
    pub(super) fn held_blocks(&self, asked: &GetBlocksRequest) -> Result<HeldBlocks> {
        let running = self.driver.get().map(|it| it.tip.borrow().clone());
        let tip = running.clone().or_else(|| self.first_tip.upgrade());
        let tip = tip.context("it is starting: run this again")?;
        let (replayed, is_damaged) = match self.replay_after(&tip, asked) {
            Ok(replayed) => (replayed, false),
            // The log may have been purged meanwhile.
            Err(_) if running.is_some() => (Replayed::default(), false),
            Err(error) if self.disk().is_damaged || error.downcast_ref().is_some_and(is_damage) => {
                (Replayed::default(), true)
            }
            Err(error) => return Err(error.context("its log cannot be read")),
        };
        let (mut logged, mut listed) = (replayed.headers, replayed.listed);
        listed.extend(asked.listed.iter().filter_map(|it| self.blocks.listed(*it)));
        if is_damaged || self.disk().is_damaged {
            // No replay shows its last blocks, but the last one that it served stands for them.
            let end = logged
                .last()
                .map_or(0, |it| it.height)
                .max(self.blocks.height());
            let served = self.last_block.header().map(|it| it.header);
            logged.extend(served.filter(|it| it.restored_ms == self.chain().0 && it.height > end));
        }
        let blocks = self.blocks.clone().with_logged(logged);
        let held = blocks.held(&asked.heights);
        Ok(HeldBlocks {
            last_term: replayed.last.max(tip.position).map_or(0, |it| it.term),
            is_damaged,
            listed,
            ceiling: replayed.ceiling,
            ..held.context("its newest block cannot be read")?
        })
    }

    fn replay_after(&self, tip: &Tip, asked: &GetBlocksRequest) -> Result<Replayed> {
        let (data, bodies) = (self.folder.data_dir(), &self.bodies);
        let logged = LoggedBlocks::after(&data, bodies, tip.header.height, tip.position)?;
        let mut replayed = Replayed {
            last: logged.last,
            ..Replayed::default()
        };
        if logged.height <= self.blocks.height() && !asked.wants_ceiling {
            return Ok(replayed);
        }
        let verifier = Verifier::new(self.folder.genesis().clone());
        let mut ledger = Ledger::from_view(tip.view.clone());
        logged.replay(bodies, &mut ledger, &verifier, |made| {
            if asked.listed.contains(&made.header.height) {
                (replayed.listed).push(listing(&made.header, made.transactions.leaves()));
            }
            replayed.headers.push(made.header);
        })?;
        let controls = ledger.view().controls();
        replayed.ceiling = asked.wants_ceiling.then_some(CeilingAt {
            serial: controls.serial,
            ceiling: controls.ceiling,
        });
        Ok(replayed)
    }
}
