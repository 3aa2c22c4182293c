//! Deletes a writer's old backups, and the pieces that none of its others uses.
//!
//! A listing can leave a backup out, and a read can miss it. So a writer also records the backups
//! that it keeps, and deletes no piece unless it has read that record and each backup in it.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;

use crate::{
    Backup, Manifest, Store,
    backups::{open_sealed, seal},
};

/// Among the writer's pieces.
const RECORD: &str = "kept";
const RECORD_TAG: &[u8] = b"tally kept backups v1\n";

/// Each has a folder of pieces to itself, and they may share a store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writer {
    /// A running replica, on one chain.
    Replica { chain: u64, index: u32 },
    /// `tally backup save`, of whichever replica.
    Operator,
}

impl Writer {
    pub(crate) fn folder(self) -> String {
        match self {
            Self::Replica { chain, index } => format!("pieces/{chain}-{index}"),
            Self::Operator => "pieces/saved".to_owned(),
        }
    }

    /// By its name alone.
    fn may_own(self, backup: &Backup) -> bool {
        match self {
            Self::Replica { index, .. } => backup.replica == index,
            Self::Operator => true,
        }
    }

    pub(crate) fn owns(self, manifest: &Manifest) -> bool {
        manifest.has_log == (self == Self::Operator)
    }

    /// Keeps `newest`, which has just been verified and written, and the highest others on its
    /// chain, `keep` in all. It also keeps each that `is_needed`. Returns the backups that could
    /// not be read, and so held all pieces.
    pub fn prune(
        self,
        store: &Store,
        newest: Backup,
        keep: usize,
        is_needed: impl Fn(Backup) -> Result<bool>,
    ) -> Result<Vec<Backup>> {
        let record = format!("{}/{RECORD}", self.folder());
        let recorded = store.get_sound(&record, |it| open_sealed(RECORD_TAG, &it))?;
        let has_record = recorded.is_some();
        let mut recorded: BTreeSet<Backup> = recorded.unwrap_or_default();
        recorded.insert(newest);
        let mut all = recorded.clone();
        all.extend(
            Backup::all(store)?
                .into_iter()
                .filter(|it| self.may_own(it)),
        );

        let (mut kept, mut due, mut unread) = (BTreeSet::new(), Vec::new(), Vec::new());
        let (mut folders, mut used) = (HashSet::new(), HashSet::from([record.clone()]));
        let mut room = keep - 1;
        for backup in all.into_iter().rev() {
            let is_on_chain = backup.chain == newest.chain;
            // The one just saved stays, even if higher ones are there.
            let is_rival = is_on_chain && backup != newest;
            let is_due = is_rival && room == 0 && !is_needed(backup)?;
            match backup.read(store)? {
                Some(manifest) if !self.owns(&manifest) => {}
                Some(manifest) => {
                    folders.extend(is_on_chain.then(|| manifest.pieces_folder.clone()));
                    if is_due {
                        due.push(backup);
                    } else {
                        room = room.saturating_sub(usize::from(is_rival));
                        kept.insert(backup);
                        used.extend(manifest.pieces().map(|it| manifest.piece_name(it)));
                    }
                }
                // Only the record shows whose it is.
                None if is_due => due.extend(recorded.get(&backup)),
                None if is_on_chain || self == Self::Operator => unread.push(backup),
                None => {}
            }
        }
        if !unread.is_empty() {
            // Another writer may have pruned its own meanwhile, and an operator a whole chain.
            let listed = Backup::all(store)?;
            let is_awaited = |it: &Backup| it.chain == newest.chain && recorded.contains(it);
            unread.retain(|it| is_awaited(it) || listed.contains(it));
            kept.extend(unread.iter().filter(|it| recorded.contains(it)));
        }

        store.put(&record, seal(RECORD_TAG, &kept))?;
        due.iter().try_for_each(|it| store.delete(&it.name()))?;
        for folder in folders.iter().filter(|_| has_record && unread.is_empty()) {
            let names = store.list(folder)?.objects.into_keys();
            let names = names.map(|name| format!("{folder}/{name}"));
            (names.filter(|name| !used.contains(name))).try_for_each(|name| store.delete(&name))?;
        }
        Ok(unread)
    }
}
