//! What a data folder says of where it comes from, and of the chain that it is on.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use prost::Message;
use tally_api::pb::{Disk, Loss};
use tally_consensus::{Bodies, ReplicaSet};
use tally_files::{
    ANNOUNCED_LOSS, CHAIN_LABEL, RESTORED_MARK, create_folder, sync_folder, unless_damaged,
};
use tally_node::files;

use super::{blocks::Blocks, show_loss};
use crate::{LoggedBlocks, machine::Tip, storage};

/// In a data folder that was lost, from when its replica joins until its log has caught up.
const CATCHING_UP: &str = "catching-up";
/// What the folder held until a resume went on without it, for an operator to look at.
pub const REPLACED: &str = "replaced";
/// The same, while it is being filled.
const REPLACING: &str = "replacing";
/// No message begins so, and a damaged note cannot pass for an earlier release's bare [`Loss`].
const LOSS_TAG: &[u8] = &[7];

pub struct Data(PathBuf);

impl Data {
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    /// `is_log_unusable` says that the log is unreadable, or begins after the ledger's last block.
    pub fn read(&self, blocks: &Blocks, is_log_unusable: bool) -> Result<(Disk, Loss)> {
        let is_restored = self.has(RESTORED_MARK)?;
        let is_lost = self.must_ask()? || self.has(CATCHING_UP)? || is_log_unusable;
        let has_history = is_restored || blocks.height() > 0 || self.has_entries()?;
        let label = self.read_label()?;
        let chain = label.unwrap_or_else(|| blocks.newest_restored_ms());
        let chain = chain.max(blocks.checkpoint.restored_ms);
        if has_history && label != Some(chain) {
            self.label(chain)?;
        }
        let loss = self.read_loss(chain)?;
        let is_rebuilding = is_lost && !is_restored && storage::lost_its_ledger(&self.0)?;
        let mut disk = Disk {
            is_lost,
            has_history,
            is_damaged: is_log_unusable || is_rebuilding,
            chain: Some(chain),
            restored_ms: blocks.checkpoint.restored_ms,
            ..Disk::default()
        };
        show_loss(&mut disk, &loss, loss.time_ms > 0);
        Ok((disk, loss))
    }

    /// An earlier release labelled no disk, and after a kill only the log may show the last resume.
    /// A log that cannot be read is left to the start, which says why.
    pub fn label_by_log(&self, blocks: &Blocks, bodies: &Bodies, tip: &Tip) -> Result<()> {
        if self.read_label()?.is_none()
            && self.has_entries()?
            && let Ok(log) = LoggedBlocks::after(&self.0, bodies, tip.header.height, tip.position)
            && log.restored_ms > blocks.newest_restored_ms()
        {
            self.label(log.restored_ms)?;
        }
        Ok(())
    }

    /// Whether the folder is empty or restored, and its replica has yet to join the others.
    pub fn must_ask(&self) -> io::Result<bool> {
        Ok(self.has(RESTORED_MARK)? || !storage::has_log(&self.0)?)
    }

    pub fn has_entries(&self) -> io::Result<bool> {
        storage::has_entries(&self.0)
    }

    /// Gives the folder a log on the first chain.
    pub fn begin(&self) -> Result<()> {
        self.label(0)?;
        Ok(create_folder(&storage::log_dir(&self.0))?)
    }

    pub fn join_as_minority(&self, chain: u64) -> Result<()> {
        files::write_public(&self.0.join(CATCHING_UP), [])?;
        self.label(chain)?;
        Ok(self.remove(RESTORED_MARK)?)
    }

    /// The label comes last, so that a replica which is stopped on the way does all this again.
    pub fn join_after(&self, loss: &Loss) -> Result<()> {
        let voters = ReplicaSet::from_bits(loss.members);
        tally_consensus::reset_voters(&storage::log_dir(&self.0), voters)?;
        self.set_caught_up()?;
        self.remove(RESTORED_MARK)?;
        self.label(loss.time_ms)
    }

    pub fn set_caught_up(&self) -> io::Result<()> {
        self.remove(CATCHING_UP)
    }

    pub fn set_log_aside(&self) -> Result<()> {
        storage::set_log_aside(&self.0)
    }

    /// The files are open, so it is left to [`finish_replacing`] at the next start.
    pub fn begin_replacing(&self) -> io::Result<()> {
        create_folder(&self.0.join(REPLACING))
    }

    pub fn label(&self, chain: u64) -> Result<()> {
        let label = files::with_checksum(chain.to_le_bytes().into());
        files::write_public(&self.0.join(CHAIN_LABEL), label)
    }

    pub fn keep_loss(&self, loss: &Loss) -> Result<()> {
        let bytes = files::with_checksum([LOSS_TAG, &loss.encode_to_vec()].concat());
        files::write_public(&self.0.join(ANNOUNCED_LOSS), bytes)
    }

    pub fn forget_loss(&self) -> io::Result<()> {
        self.remove(ANNOUNCED_LOSS)
    }

    /// A damaged one is made again from the blocks, like that of a backup or an earlier release.
    fn read_label(&self) -> Result<Option<u64>> {
        let parse = |it: Vec<u8>| Some(u64::from_le_bytes(files::checked(&it)?.try_into().ok()?));
        let label = unless_damaged(|| fs::read(self.0.join(CHAIN_LABEL)));
        Ok((label.with_context(|| self.cannot_read(CHAIN_LABEL))?).and_then(parse))
    }

    /// A damaged one holds the replica until the next resume, like a loss that it has found itself.
    fn read_loss(&self, chain: u64) -> Result<Loss> {
        if !self.has(ANNOUNCED_LOSS)? {
            return Ok(Loss::default());
        }
        let parse = |bytes: Vec<u8>| {
            let checked = files::checked(&bytes).and_then(|it| it.strip_prefix(LOSS_TAG));
            let loss = Loss::decode(checked.unwrap_or(&bytes)).ok();
            loss.filter(|it| it.time_ms > 0)
                .ok_or(io::ErrorKind::InvalidData.into())
        };
        let loss = unless_damaged(|| parse(fs::read(self.0.join(ANNOUNCED_LOSS))?));
        let loss = loss.with_context(|| self.cannot_read(ANNOUNCED_LOSS))?;
        Ok(loss.unwrap_or_else(|| found_loss(chain + 1)))
    }

    fn cannot_read(&self, name: &str) -> String {
        format!("cannot read {}", self.0.join(name).display())
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        self.0.join(name).try_exists()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| sync_folder(&self.0)),
        }
    }
}

/// For a folder that has just been restored, whose blocks record the loss at `restored_ms`. An
/// announcement was for the disks of its time, and is dropped. A doubt stays, since the last blocks
/// are still those that were made in the place of lost ones. Returns whether there is one.
pub fn keep_only_doubt(data_dir: &Path, restored_ms: u64) -> Result<bool> {
    let data = Data::new(data_dir.to_owned());
    let chain = data.read_label()?.unwrap_or(0).max(restored_ms);
    let mut disk = Disk {
        chain: Some(chain),
        ..Disk::default()
    };
    let loss = data.read_loss(chain)?;
    show_loss(&mut disk, &loss, true);
    match disk.is_doubted {
        true => data.keep_loss(&found_loss(loss.time_ms))?,
        false => data.forget_loss()?,
    }
    Ok(disk.is_doubted)
}

/// What a replica notes when it finds by itself that blocks are lost.
fn found_loss(time_ms: u64) -> Loss {
    Loss {
        time_ms,
        ..Loss::default()
    }
}

/// Leaves a folder that a resume replaces with nothing of its own but the announcement. Call it
/// before any of its files is opened.
pub fn finish_replacing(data_dir: &Path) -> Result<()> {
    let (replacing, replaced) = (data_dir.join(REPLACING), data_dir.join(REPLACED));
    if !replacing.try_exists()? {
        return Ok(());
    }
    let set_aside = || {
        if replaced.try_exists()? {
            fs::remove_dir_all(&replaced)?;
        }
        for entry in fs::read_dir(data_dir)?.collect::<io::Result<Vec<_>>>()? {
            let name = entry.file_name();
            if ![REPLACING, ANNOUNCED_LOSS, "lost+found"]
                .iter()
                .any(|it| name == *it)
            {
                fs::rename(entry.path(), replacing.join(name))?;
            }
        }
        sync_folder(&replacing)?;
        sync_folder(data_dir)?;
        fs::rename(&replacing, &replaced)?;
        sync_folder(data_dir)
    };
    set_aside().with_context(|| format!("cannot move the data to {}", replaced.display()))?;
    tracing::warn!(kept_in = %replaced.display(), "the resume goes on from other disks");
    Ok(())
}

#[cfg(test)]
mod tests {
    use tally_node::disks::{Disks, Leave};
    use tally_protocol::testing::TestNetwork;

    use super::*;
    use crate::restore::{show_caught_up, show_joined};

    #[test]
    fn no_damage_to_the_note_of_a_loss_changes_it_or_ends_the_hold() {
        let dir = tempfile::tempdir().unwrap();
        let (data, path) = (
            Data::new(dir.path().into()),
            dir.path().join(ANNOUNCED_LOSS),
        );
        let blocks = Blocks::of_checkpoint(TestNetwork::default().genesis.header().clone());
        let read = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            data.read(&blocks, false).unwrap()
        };
        let mut loss = Loss {
            time_ms: 1_800_000_000_000,
            revoked: vec![7; 32].into(),
            ..Loss::default()
        };
        assert_eq!(read(&loss.encode_to_vec()).1, loss, "as 71001ba wrote it");
        (loss.members, loss.replaced) = (0b111, 0b10);
        data.keep_loss(&loss).unwrap();
        let whole = fs::read(&path).unwrap();
        assert_eq!(read(&whole).1, loss);
        for bit in 0..8 * whole.len() {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped, &whole[..bit / 8]] {
                let (disk, loss) = read(damaged);
                assert!(disk.is_doubted && loss.time_ms == 1, "{bit}: {loss:?}");
            }
        }
    }

    #[test]
    fn a_replaced_disk_does_not_count_as_kept_until_its_log_has_caught_up() {
        let dir = std::env::temp_dir().join(format!("tally-{:x}", rand::random::<u64>()));
        fs::create_dir(&dir).unwrap();
        let (data, blocks) = (
            Data::new(dir.clone()),
            Blocks::of_checkpoint(TestNetwork::default().genesis.header().clone()),
        );
        let start = || data.read(&blocks, false).unwrap().0;
        let (empty, mut running) = (start(), start());
        assert!(empty.is_lost && data.must_ask().unwrap());
        let kept = Disk {
            has_history: true,
            chain: Some(0),
            ..Disk::default()
        };
        let way_beside = |peer| {
            let disks = Disks((0..).zip([empty, peer, kept].map(Some)).collect());
            disks.way_to_join(0, Leave::None)
        };
        show_joined(&mut running, way_beside(kept).unwrap(), 0);
        data.join_as_minority(0).unwrap();
        fs::create_dir(storage::log_dir(&dir)).unwrap();
        assert!(!data.must_ask().unwrap());

        let next_may_join = |first| way_beside(first).is_some();
        assert!(!next_may_join(running) && !next_may_join(start()));
        data.set_caught_up().unwrap();
        show_caught_up(&mut running);
        assert!(next_may_join(running) && next_may_join(start()));
        fs::remove_dir_all(&dir).unwrap();
    }
}
