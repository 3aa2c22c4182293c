//! The file in which one of several generators leaves its record, and the merging of those.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{NetworkId, decode, encode};

use crate::{plan::Part, record::Record, workload::Workload};

const VERSION: u32 = 2;

/// What the parts of one run have in common.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunName {
    network: NetworkId,
    workload: String,
}

impl RunName {
    pub fn new(network: NetworkId, workload: &Workload) -> Self {
        Self {
            network,
            workload: format!("{workload:?}"),
        }
    }
}

pub fn save(dir: &Path, run: &RunName, part: Part, record: &Record) -> Result<PathBuf> {
    let path = dir.join(format!("part-{}-of-{}.record", part.index, part.of));
    let mut bytes = encode(&(VERSION, run, part, record));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

fn load(path: &Path, run: &RunName) -> Result<(Part, Record)> {
    let bytes = fs::read(path)?;
    let checked = bytes
        .split_last_chunk()
        .filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
    let (body, _) = checked.context("it is damaged, or not a part's record")?;
    let body = body
        .strip_prefix(&VERSION.to_le_bytes())
        .context("another version of this program wrote it")?;
    let (name, part, record): (RunName, _, _) = decode("record", body)?;
    ensure!(name.network == run.network, "it is from another network");
    ensure!(
        name == *run,
        "it is from another workload: give the same file and options as to the parts"
    );
    Ok((part, record))
}

/// Needs each part of the run exactly once.
pub fn merge(paths: &[PathBuf], run: &RunName) -> Result<Record> {
    let load = |path: &PathBuf| {
        load(path, run).with_context(|| format!("cannot merge {}", path.display()))
    };
    let mut parts: Vec<_> = paths.iter().map(load).collect::<Result<_>>()?;
    parts.sort_by_key(|(part, _)| part.index);
    let of = parts.len() as u32;
    let mut whole: Option<Record> = None;
    for (index, (part, record)) in (0..).zip(parts) {
        ensure!(
            part == Part { index, of },
            "give each of the run's {} records exactly once",
            part.of
        );
        match &mut whole {
            Some(whole) => {
                ensure!(
                    whole.start_unix_ms == record.start_unix_ms,
                    "the parts started at different times"
                );
                whole.merge(record);
            }
            None => whole = Some(record),
        }
    }
    whole.context("no record was given")
}
