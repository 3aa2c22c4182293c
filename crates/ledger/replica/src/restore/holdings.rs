//! Tells a resume of every block on this disk. A killed replica's last ones are only in its log.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tally_api::pb::{GetBlocksRequest, HeldBlocks, ListedBlock, StoredBackup};
use tally_consensus::{Position, read_served};
use tally_files::is_damage;
use tally_history::{Backup, Settings, Store};
use tally_ledger::{Ledger, View};
use tally_proof::Verifier;
use tally_protocol::Header;
use tally_recovery::{Contents, Report};

use super::{Restore, blocks::listing};
use crate::{LoggedBlocks, machine::Tip, storage::log_dir};

/// What the log makes.
#[derive(Default)]
struct Replayed {
    headers: Vec<Header>,
    listed: Vec<ListedBlock>,
    /// If it was replayed.
    key_set_ends: Option<Vec<u64>>,
    /// Where it ends.
    last: Option<Position>,
    /// Its last block, and the close of that.
    height: u64,
    last_close: Option<Position>,
}

impl Restore {
    /// Blocks on the disk. It is exact only while the replica waits, with its log closed.
    pub(super) fn held_blocks(&self, asked: &GetBlocksRequest) -> Result<HeldBlocks> {
        let is_running = self.driver.get().is_some();
        let tip = self.tip().context("it is starting: run this again")?;
        let Report {
            chain,
            contents,
            mut terms,
            ..
        } = self.shown.borrow().report.clone();
        let is_damaged = contents == Contents::Damaged;
        let (replayed, is_damaged) = match self.replay_after(&tip, asked) {
            Ok(replayed) => (replayed, is_damaged),
            // The log may have been purged meanwhile.
            Err(_) if is_running => (Replayed::default(), is_damaged),
            Err(error) if is_damaged || error.downcast_ref().is_some_and(is_damage) => {
                (Replayed::default(), true)
            }
            Err(error) => return Err(error.context("its log cannot be read")),
        };
        let (logged, mut listed) = (replayed.headers, replayed.listed);
        listed.extend(asked.listed.iter().filter_map(|it| self.blocks.listed(*it)));
        let blocks = self.blocks.clone().with_logged(logged);
        let held = blocks.held(&asked.heights);
        if let Some(close) = replayed.last_close.or(tip.position).filter(|_| !is_damaged) {
            terms.extend(close.term, replayed.height.max(tip.header.height));
        }
        let last = replayed.last.max(tip.position).unwrap_or_default();
        let served = is_damaged.then(|| read_served(&log_dir(&self.folder.data_dir())));
        Ok(HeldBlocks {
            chain_before: Some(blocks.newest_restored_ms()).filter(|it| !is_damaged && *it < chain),
            last_term: last.term,
            last_index: last.index,
            served_index: served.transpose()?.flatten().unwrap_or(0),
            terms: (&terms).into(),
            key_set_ends: (replayed.key_set_ends).unwrap_or_else(|| key_set_ends(&tip.view)),
            is_damaged,
            listed,
            ..held.context("its newest block cannot be read")?
        })
    }

    /// The newest of each chain from `least_chain` on. Blocks on the store.
    pub(super) fn stored_backups(&self, least_chain: u64) -> Result<Vec<StoredBackup>> {
        let settings = Settings::of(&self.folder)?;
        let Some(store) = Store::of(&self.folder, &settings)? else {
            return Ok(Vec::new());
        };
        // A store in the replica's folder is new if that is.
        let is_right = match settings.shared_location() {
            Some(_) => store.check_is_used(),
            None => store.check_mark(),
        };
        let all = is_right.and_then(|()| Backup::all(&store));
        let all = all.with_context(|| format!("cannot read {}", store.name()))?;
        let newest = BTreeMap::from_iter(all.into_iter().map(|it| (it.chain, it)));
        let describe = |(_, backup): (_, &Backup)| {
            let header = backup.header(&store, self.folder.path()).ok();
            StoredBackup {
                chain: backup.chain,
                height: backup.height,
                account_root: header
                    .into_iter()
                    .flat_map(|it| it.account_root.0)
                    .collect(),
            }
        };
        Ok(newest.range(least_chain..).map(describe).collect())
    }

    fn replay_after(&self, tip: &Tip, asked: &GetBlocksRequest) -> Result<Replayed> {
        let (data, bodies) = (self.folder.data_dir(), &self.bodies);
        let logged = LoggedBlocks::after(&data, bodies, tip.header.height, tip.position)?;
        let mut replayed = Replayed {
            last: logged.last,
            height: logged.height,
            last_close: logged.last_close(),
            ..Replayed::default()
        };
        if logged.height <= self.blocks.height() && !logged.has_charter {
            return Ok(replayed);
        }
        ensure!(!tip.is_emptied, "it is loading a peer's checkpoint");
        let verifier = Verifier::new(self.folder.genesis().clone());
        let mut ledger = Ledger::from_view(tip.view.clone());
        logged.replay(bodies, &mut ledger, &verifier, |made| {
            if asked.listed.contains(&made.header.height) {
                (replayed.listed).push(listing(&made.header, made.transactions.leaves()));
            }
            replayed.headers.push(made.header);
        })?;
        let view = ledger.view();
        replayed.key_set_ends = Some(key_set_ends(view));
        Ok(replayed)
    }
}

fn key_set_ends(view: &View) -> Vec<u64> {
    let charter = view.charter();
    let sets = charter.iter().flat_map(|it| &it.key_sets);
    sets.map(|it| it.last_height.unwrap_or(u64::MAX)).collect()
}
