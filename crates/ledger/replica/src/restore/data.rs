//! A data folder's [`Record`], and the data that a resume sets aside.

use std::{fs, io, path::Path};

use anyhow::{Context, Result, ensure};
use tally_files::{RECOVERY, create_folder, is_there, read_unless_damaged, sync_folder};
use tally_node::files;
use tally_recovery::{Contents, Found, Origin, Record};

use super::{blocks::Blocks, markers};
use crate::{
    LoggedBlocks,
    machine::Tip,
    storage::{self, LogFault, Storage},
};

/// What the folder held until a resume went on without it, for an operator to look at.
pub const REPLACED: &str = "replaced";

/// An empty file, from when the replica finds that it was rolled back until it serves.
pub const BEHIND: &str = "behind-the-notary";

/// The part of the record that it has only while a former notary is not retired.
const NOTARIES: &str = "notaries";

pub fn note_behind(data: &Path, is_behind: bool) -> Result<()> {
    let path = data.join(BEHIND);
    match (is_behind, is_there(&path)?) {
        (true, false) => files::write_public(&path, []),
        (false, true) => Ok(fs::remove_file(path)?),
        _ => Ok(()),
    }
}

/// `None` if the folder does not say which chain it is on. A record that is damaged reads as that of
/// an empty folder, so the disk counts as lost.
pub fn read_record(data: &Path) -> Result<Option<Record>> {
    if let Some(record) = markers::read(data)? {
        return Ok(Some(record));
    }
    let path = data.join(RECOVERY);
    let read = || io::Result::Ok(read_unless_damaged(&path)?.and_then(|it| Record::decode(&it)));
    let record = match read()? {
        None if is_there(&path)? => Some(read()?.unwrap_or_default()),
        record => record,
    };
    let notaries = read_unless_damaged(&data.join(NOTARIES))?;
    Ok(record.map(|it| it.with_notaries(notaries)))
}

/// A kill on the way leaves at worst a notary that is retired again.
pub fn save(data: &Path, record: &Record) -> Result<()> {
    let (path, notaries) = (data.join(NOTARIES), record.encode_notaries());
    if let Some(notaries) = &notaries {
        files::write_public(&path, notaries)?;
    }
    files::write_public(&data.join(RECOVERY), record.encode())?;
    if notaries.is_none() && is_there(&path)? {
        fs::remove_file(path)?;
        sync_folder(data)?;
    }
    markers::remove(data)
}

pub fn examine(
    data: &Path,
    storage: &Storage,
    blocks: &Blocks,
    tip: &Tip,
    log: LogFault,
) -> Result<Found> {
    let (stored, has_log) = (read_record(data)?, storage::has_log(data)?);
    let mut record = stored.clone().unwrap_or(Record {
        origin: if has_log { Origin::Kept } else { Origin::Lost },
        ..Record::default()
    });
    // Up to release 0.3.0 no disk named its chain, and after a kill only the log may show it.
    if stored.as_ref().is_none_or(|it| it.origin == Origin::Lost) {
        let logged = || LoggedBlocks::after(data, &storage.bodies, tip.header.height, tip.position);
        // A log that cannot be read is left to its opening, which says why.
        let logged = (storage::has_entries(data)?.then(logged)).and_then(Result::ok);
        let shown = [
            blocks.newest_restored_ms(),
            logged.map_or(0, |it| it.restored_ms),
        ];
        record.chain = shown.into_iter().fold(record.chain, u64::max);
    }
    let notary = &storage.notary.0;
    let is_lost = record.origin == Origin::Lost;
    if let Some(place) = (record.notary.as_mut()).filter(|it| notary.was_recorded_as(it)) {
        ensure!(
            is_lost,
            "release 0.5.0 last used this data, and does not say on which server its notary was: run \
             release 0.6.0 here first, with the store's settings as they were"
        );
        place.clone_from(&notary.location);
    }
    if stored.unwrap_or_default() != record {
        save(data, &record)?;
    }
    (record.terms).extend(tip.position.map_or(0, |it| it.term), tip.header.height);
    let is_rebuilding = record.origin == Origin::CatchingUp || !has_log;
    let contents = if log != LogFault::None || is_rebuilding && storage::lost_its_ledger(data)? {
        Contents::Damaged
    } else if blocks.height() > 0 || storage::has_entries(data)? {
        Contents::Blocks
    } else {
        Contents::Nothing
    };
    Ok(Found {
        record,
        contents,
        has_usable_log: has_log && log == LogFault::None,
        notary: notary.location.clone(),
        is_notary_own: notary.is_own,
    })
}

/// For a folder that has just been filled from a backup. Its blocks end at `height`, and record the
/// loss at `restored_ms`.
pub fn mark_restored(data: &Path, height: u64, restored_ms: u64) -> Result<Record> {
    let mut record = read_record(data)?.unwrap_or_default().restored(height);
    record.chain = record.chain.max(restored_ms);
    save(data, &record).map(|()| record)
}

pub fn drop_replaced(data: &Path) -> io::Result<()> {
    if is_there(&data.join(REPLACED))? {
        fs::remove_dir_all(data.join(REPLACED))?;
    }
    Ok(())
}

/// Empties a folder that a resume replaces, but for its record. Call it before any file is opened.
pub fn finish_replacing(data: &Path) -> Result<()> {
    markers::carry_over_replacing(data)?;
    let Some(emptied) = read_record(data)?.and_then(|it| it.after_replacing()) else {
        return Ok(());
    };
    let replaced = data.join(REPLACED);
    let set_aside = || {
        create_folder(&replaced)?;
        for entry in fs::read_dir(data)?.collect::<io::Result<Vec<_>>>()? {
            let name = entry.file_name();
            if ![REPLACED, RECOVERY, NOTARIES, "lost+found"]
                .iter()
                .any(|it| name == *it)
            {
                fs::rename(entry.path(), replaced.join(name))?;
            }
        }
        sync_folder(&replaced)?;
        sync_folder(data)
    };
    set_aside().with_context(|| format!("cannot move the data to {}", replaced.display()))?;
    tracing::warn!(kept_in = %replaced.display(), "the resume goes on from other disks");
    save(data, &emptied)
}
