//! How far a saved log leads. A replica whose archive went further would make those blocks anew,
//! and differently.

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow};
use tally_files::{Bodies, damaged, is_damage};
use tally_ledger::Checkpoint;
use tally_protocol::{Entry, decode};
use tally_replica::Bookmark;

pub const FOLDER: &str = "log";
pub const INDEX: &str = "log/index";

pub struct Reach {
    /// The last block that a replay from the checkpoint makes.
    pub height: u64,
    /// Otherwise a replica starts only without the log.
    pub opens: bool,
}

pub fn reach(data: &Path, bodies: &Bodies, checkpoint: Option<&Checkpoint>) -> Result<Reach> {
    let bookmark = checkpoint.map(|it| decode::<Bookmark>("bookmark", it.position()));
    let resume_at = bookmark.transpose()?.map(|it| it.position);
    let mut height = checkpoint.map_or(0, Checkpoint::height);

    // Opening an index repairs it, and the replica is to do that itself, with its alarm.
    let scratch = tempfile::tempdir_in(data);
    // This failure must not pass for a missing file of the backup.
    let scratch = scratch.map_err(|error| anyhow!("cannot copy its log: {error}"))?;
    if data.join(INDEX).try_exists()? {
        tally_files::create_folder(&scratch.path().join(INDEX))?;
        for file in fs::read_dir(data.join(INDEX))? {
            let name = Path::new(INDEX).join(file?.file_name());
            fs::copy(data.join(&name), scratch.path().join(&name))?;
        }
    }
    let log = match tally_consensus::read_index(&scratch.path().join(FOLDER)) {
        Ok(log) => log,
        Err(error) => {
            // The copy has just been written, so an error of the system's is not the log's.
            let cause = error.root_cause().downcast_ref::<std::io::Error>();
            return match cause.and_then(std::io::Error::raw_os_error) {
                Some(_) => Err(anyhow!("cannot open a copy of its log: {error:#}")),
                None => Ok(Reach {
                    height,
                    opens: false,
                }),
            };
        }
    };
    if log.purged > resume_at {
        return Err(damaged("it lacks the checkpoint that its log goes on from").into());
    }
    // A crash can fall between installing a checkpoint and purging the log up to it.
    let first = match log
        .entries
        .iter()
        .position(|(at, _)| Some(*at) == resume_at)
    {
        Some(place) => place + 1,
        None if log.purged == resume_at => 0,
        None => log.entries.len(),
    };
    for location in log.entries[first..].iter().filter_map(|(_, at)| *at) {
        match bodies.read(location) {
            Err(error) if is_damage(&error) => break,
            read => height += u64::from(Entry::is_close(&read.context("cannot read its log")?)),
        }
    }
    Ok(Reach {
        height,
        opens: true,
    })
}
