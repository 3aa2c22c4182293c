//! Finds lost blocks in the archive, and replaces them. Up to 0.3.0, a disk from before a resume
//! could join the new chain and keep them, with their rows in the mailbox index and the chain tree.
//!
//! Each disk follows the links from the last resume down to block 0, once.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_archive::{Archive, ReadError};
use tally_files::{ARCHIVE, unless_damaged, with_remote_reads};
use tally_node::files;
use tally_protocol::{Hash, Header, encode};
use tally_timing::READING_LIFE;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{StartOver, backfill::fetch_header, driver::Driver, links::Links};

/// In the archive's folder.
const FILE: &str = "linked";
/// A stop waits for this many headers to be read.
const STRETCH_BLOCKS: u64 = 64;
/// A restart repeats the search of up to this many.
const NOTED_BLOCKS: u64 = 1 << 14;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// The lowest block that is known to be this chain's.
    linked: u64,
    /// How many blocks under it are lost ones, which the next start drops.
    lost: u64,
}

impl Progress {
    /// A damaged note only makes the search begin again.
    fn read(data_dir: &Path) -> Result<Option<Self>> {
        let bytes = unless_damaged(|| fs::read(data_dir.join(ARCHIVE).join(FILE)))?;
        Ok(bytes.and_then(|it| borsh::from_slice(files::checked(&it)?).ok()))
    }

    fn note(data_dir: &Path, linked: u64, lost: u64) -> Result<()> {
        let bytes = files::with_checksum(encode(&Self { linked, lost }));
        files::write_public(&data_dir.join(ARCHIVE).join(FILE), bytes)
    }
}

/// Makes a gap of those that the last process found. Call it before the archive is opened.
pub fn drop_lost_blocks(data_dir: &Path) -> Result<()> {
    if let Some(Progress { linked, lost }) = Progress::read(data_dir)?
        && lost > 0
    {
        let heights = linked - lost..linked;
        tracing::warn!(?heights, "blocks of a lost chain are replaced by a peer's");
        tally_archive::forget_blocks(&data_dir.join(ARCHIVE), heights)?;
        Progress::note(data_dir, linked, 0)?;
    }
    Ok(())
}

pub struct Search {
    pub data_dir: PathBuf,
    pub archive: Arc<Archive>,
    pub driver: Arc<Driver>,
}

impl Search {
    /// If there are any, the replica stops serving, and has a [`StartOver`] once a peer has shown
    /// which they are. Otherwise it never ends by itself.
    pub async fn run(self, links: Links) -> Result<()> {
        let Some((last, real)) = self.last_lost_block().await? else {
            return std::future::pending().await;
        };
        (self.driver).tell(|machine, _| machine.handle_lost_block(last));
        loop {
            for peer in links.peers().iter() {
                match self.first_lost_block(&links, peer, last, real).await {
                    Ok(first) => {
                        Progress::note(&self.data_dir, last + 1, last + 1 - first)?;
                        return Err(StartOver.into());
                    }
                    Err(error) => tracing::debug!(peer, "cannot compare blocks: {error:#}"),
                }
            }
            sleep(READING_LIFE).await;
        }
    }

    /// With the hash of the real block at that height.
    async fn last_lost_block(&self) -> Result<Option<(u64, Hash)>> {
        let mut linked = match Progress::read(&self.data_dir)? {
            Some(progress) => progress.linked,
            None => match self.last_resume().await? {
                Some(height) => height,
                None => return Ok(None),
            },
        };
        while linked > 0 {
            let (began, low) = (
                Instant::now(),
                (linked - 1) / STRETCH_BLOCKS * STRETCH_BLOCKS,
            );
            match self
                .read(move |read| broken_link(low, linked, read))
                .await?
            {
                Ok(None) => linked = low,
                Ok(found) => return Ok(found),
                Err(_) => sleep(READING_LIFE).await,
            }
            if linked == low && low % NOTED_BLOCKS == 0 {
                Progress::note(&self.data_dir, linked, 0)?;
            }
            // Leaves at least half of a core's and of the disk's time to new blocks.
            sleep(began.elapsed()).await;
        }
        Ok(None)
    }

    /// The first block that shows it, once the replica serves.
    async fn last_resume(&self) -> Result<Option<u64>> {
        loop {
            if let Ok(tip) = self
                .driver
                .serving_tip()
                .map(|it| Header::clone(&it.header))
            {
                if tip.restored_ms == 0 {
                    return Ok(None);
                }
                // Lost blocks may reach past the tip, until the chain has passed them.
                let find = move |read: Read| match read(tip.height)? == tip {
                    true => first_of_chain(tip, read).map(Some),
                    false => Ok(None),
                };
                if let Ok(Some(first)) = self.read(find).await? {
                    return Ok(Some(first.height));
                }
            }
            sleep(READING_LIFE).await;
        }
    }

    /// Where the blocks that differ from `peer`'s begin. If the peer has lost blocks too, this may be
    /// wrong either way: the search then finds the rest, or real blocks are fetched again.
    async fn first_lost_block(
        &self,
        links: &Links,
        peer: u32,
        last: u64,
        real: Hash,
    ) -> Result<u64> {
        let theirs = async |height| fetch_header(links.to(peer)?, height).await;
        ensure!(theirs(last).await?.hash() == real, "it lacks the real one");
        let (mut first, mut step) = (last, 1);
        while step > 0 {
            let height = first.saturating_sub(step);
            let differs = height > 0
                && match self.read(move |read| read(height)).await? {
                    Err(ReadError::NotHereYet { .. }) => true,
                    own => own? != theirs(height).await?,
                };
            (first, step) = match differs {
                true => (height, step * 2),
                false => (first, step / 2),
            };
        }
        Ok(first)
    }

    async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(Read) -> T + Send + 'static,
    ) -> Result<T> {
        let archive = self.archive.clone();
        let work = move || work(&|height| archive.stored_header(height));
        let done = spawn_blocking(|| with_remote_reads(work)).await;
        done.context("the search for lost blocks panicked")
    }
}

type Read<'a> = &'a dyn Fn(u64) -> Result<Header, ReadError>;

/// The highest block from `low` up to `linked` that is not the parent of the next, and the hash of
/// that parent.
fn broken_link(low: u64, linked: u64, read: Read) -> Result<Option<(u64, Hash)>, ReadError> {
    let mut parent = read(linked)?.parent;
    for height in (low..linked).rev() {
        let header = read(height)?;
        if header.hash() != parent {
            return Ok(Some((height, parent)));
        }
        parent = header.parent;
    }
    Ok(None)
}

/// The first block that shows the same loss as `found`.
fn first_of_chain(mut found: Header, read: Read) -> Result<Header, ReadError> {
    let mut first_unseen = 0;
    while first_unseen < found.height {
        let middle = read(first_unseen.midpoint(found.height))?;
        match middle.restored_ms == found.restored_ms {
            true => found = middle,
            false => first_unseen = middle.height + 1,
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use tally_protocol::{Hash, testing::TestNetwork};

    use super::*;

    /// Adds a block for each letter: `p` takes a payment, `r` records a loss, and `.` is empty.
    fn grow(mut chain: Vec<Header>, date: u64, blocks: &str) -> Vec<Header> {
        for letter in blocks.chars() {
            let parent = chain.last().unwrap();
            let mut next = Header {
                height: parent.height + 1,
                parent: parent.hash(),
                time_ms: date,
                ..parent.clone()
            };
            match letter {
                'p' => next.account_root = Hash(next.hash().0),
                'r' => next.restored_ms += 1,
                _ => {}
            }
            chain.push(next);
        }
        chain
    }

    fn look(archive: &[Header]) -> Option<u64> {
        let read = |height: u64| Ok(archive[height as usize].clone());
        let resumed = first_of_chain(archive.last().unwrap().clone(), &read).unwrap();
        let found = broken_link(0, resumed.height, &read).unwrap();
        found.map(|(height, _)| height)
    }

    #[test]
    fn lost_blocks_are_found_however_long_the_resume_took() {
        let genesis = vec![TestNetwork::default().genesis.header().clone()];
        let lost = grow(genesis.clone(), 1, ".p");
        let real = grow(genesis, 2, &(".".repeat((1 << 15) + 9) + "p.r"));
        assert_eq!(look(&[&lost[..], &real[lost.len()..]].concat()), Some(2));
    }

    #[test]
    fn lost_blocks_are_found_wherever_they_end_and_a_sound_archive_passes() {
        let genesis = TestNetwork::default().genesis.header().clone();
        let shared = grow(vec![genesis], 1, ".p..");
        let lost = grow(shared.clone(), 2, "..p.p.......");
        let real = grow(shared.clone(), 3, ".....r..p.......r.p.");
        assert_eq!(look(&real), None);
        for end in shared.len() + 1..=lost.len() {
            let archive = [&lost[..end], &real[end..]].concat();
            assert_eq!(look(&archive), Some(end as u64 - 1));
        }
    }
}
