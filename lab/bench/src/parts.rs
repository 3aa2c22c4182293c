//! A run that several generators share: the file in which each leaves its record, and the merging
//! of those.

use std::{
    collections::BTreeSet,
    fmt::Debug,
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tally_node::files;
use tally_protocol::{NetworkId, decode, encode};

use crate::plan::Part;

const VERSION: u32 = 7;

/// What one generator saw of a run.
pub trait Merge: BorshSerialize + BorshDeserialize + Send {
    /// Adds another generator's.
    fn merge(&mut self, other: Self);

    /// Takes the form in which it is written and merged.
    fn pack(&mut self) {}

    /// Undoes that, once all are merged. `None` if it makes no sense.
    fn unpack(&mut self) -> Option<()> {
        Some(())
    }
}

/// For a command that also has `--cluster`.
#[derive(clap::Args)]
pub struct Parts {
    /// Run one share of the load, from 0/N, and leave a record in --out for --merge.
    #[arg(long, value_name = "I/N", requires_all = ["cluster", "start_at"])]
    part: Option<Part>,
    /// When the load starts, in seconds since 1970.
    #[arg(long, value_name = "TIME", requires = "cluster")]
    start_at: Option<u32>,
    /// Run nothing: audit these parts' records against the cluster, and write the results.
    #[arg(long, value_name = "RECORDS", num_args = 1.., requires = "cluster", conflicts_with = "part")]
    merge: Vec<PathBuf>,
}

/// What the parts of one run have in common.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunName {
    network: NetworkId,
    load: String,
}

impl RunName {
    pub fn new(network: NetworkId, load: &impl Debug) -> Self {
        Self {
            network,
            load: format!("{load:?}"),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Label {
    run: RunName,
    part: Part,
    start_at: Option<u32>,
}

impl Parts {
    /// The part that this command runs. When it merges, only their number counts.
    pub fn part(&self) -> Part {
        self.part.unwrap_or(Part {
            index: 0,
            of: self.merge.len().max(1) as u32,
        })
    }

    pub fn start(&self) -> Option<SystemTime> {
        (self.start_at).map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()))
    }

    /// The whole run's record, by `play` or from the parts' files. `None` if this was one part,
    /// whose record is then in `out`.
    pub async fn gather<T: Merge>(
        &self,
        out: &Path,
        run: RunName,
        play: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if !self.merge.is_empty() {
            return merge(&self.merge, &run).map(Some);
        }
        let (mut record, start_at) = (play.await?, self.start_at);
        let Some(part) = self.part else {
            return Ok(Some(record));
        };
        let path = out.join(format!("part-{}-of-{}.record", part.index, part.of));
        let label = Label {
            run,
            part,
            start_at,
        };
        record.pack();
        let bytes = files::with_checksum(encode(&(VERSION, label, record)));
        fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
        println!("{}", path.display());
        Ok(None)
    }
}

fn load<T: Merge>(path: &Path, run: &RunName) -> Result<(Label, T)> {
    let bytes = fs::read(path)?;
    let body = files::checked(&bytes).context("it is damaged, or not a part's record")?;
    let body = body
        .strip_prefix(&VERSION.to_le_bytes())
        .context("another version of this program wrote it")?;
    let (label, record): (Label, T) = decode("record", body)?;
    ensure!(
        label.run.network == run.network,
        "it is from another network"
    );
    ensure!(
        label.run == *run,
        "it is from another workload: give the same file and options as to the parts"
    );
    Ok((label, record))
}

/// Needs each part of the run exactly once. It reads few at a time, since they can be gigabytes.
fn merge<T: Merge>(paths: &[PathBuf], run: &RunName) -> Result<T> {
    let (mut whole, mut seen) = (None::<(Label, T)>, BTreeSet::new());
    let read = |path: &PathBuf| {
        load::<T>(path, run).with_context(|| format!("cannot merge {}", path.display()))
    };
    let groups = paths.chunks(rayon::current_num_threads());
    for part in groups.flat_map(|it| it.par_iter().map(read).collect::<Vec<_>>()) {
        let (label, record) = part?;
        ensure!(
            label.part.of as usize == paths.len() && seen.insert(label.part.index),
            "give each of the run's {} records exactly once",
            label.part.of
        );
        match &mut whole {
            None => whole = Some((label, record)),
            Some((first, whole)) => {
                ensure!(
                    label.start_at == first.start_at,
                    "the parts started at different times"
                );
                whole.merge(record);
            }
        }
    }
    let (_, mut whole) = whole.context("no record was given")?;
    whole.unpack().context("the records do not fit together")?;
    Ok(whole)
}
