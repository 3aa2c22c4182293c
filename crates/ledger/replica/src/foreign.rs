//! Finds lost blocks in the archive. Up to 71001ba, a disk from before a resume could join the new
//! chain and keep them, with their rows in the mailbox index and the chain tree.

use std::sync::Arc;

use anyhow::Result;
use tally_archive::Archive;
use tally_files::with_remote_reads;
use tally_protocol::Header;
use tally_timing::{READING_LIFE, RESTART};
use tokio::{task::spawn_blocking, time::sleep};

use crate::driver::Driver;

/// The most blocks that are read before each loss: an hour's.
const IDLE_BLOCKS: usize = 1 << 15;

/// Looks once the replica serves, and stops it from serving if there are any. It never ends by itself.
pub async fn look_for_lost_blocks(archive: Arc<Archive>, driver: Arc<Driver>) -> Result<()> {
    loop {
        let Ok(tip) = driver.serving_tip().map(|it| Header::clone(&it.header)) else {
            sleep(READING_LIFE).await;
            continue;
        };
        let archive = archive.clone();
        let read = move |height| archive.read(height, |it| Ok(it.header().clone()));
        match spawn_blocking(|| with_remote_reads(|| last_lost_block(tip, read))).await? {
            Ok(None) => break,
            Ok(Some(height)) => break driver.tell(|machine, _| machine.handle_lost_block(height)),
            Err(_) => sleep(RESTART).await,
        }
    }
    std::future::pending().await
}

/// Such a disk's own blocks end either where the archive first shows the loss, or among the blocks
/// before that, which took no transaction.
fn last_lost_block<E>(
    mut later: Header,
    read: impl Fn(u64) -> Result<Header, E>,
) -> Result<Option<u64>, E> {
    while later.restored_ms > 0 {
        let showing = first_of_chain(later, &read)?;
        later = read(showing.height - 1)?;
        let mut parent = showing.parent;
        for height in (0..showing.height).rev().take(IDLE_BLOCKS) {
            let header = read(height)?;
            if header.hash() != parent {
                return Ok(Some(height));
            } else if header.account_root != later.account_root {
                break;
            }
            parent = header.parent;
        }
    }
    Ok(None)
}

/// The first block that shows the same loss as `found`.
fn first_of_chain<E>(
    mut found: Header,
    read: impl Fn(u64) -> Result<Header, E>,
) -> Result<Header, E> {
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

    #[test]
    #[should_panic(expected = "they are not found")]
    fn lost_blocks_are_found_however_long_the_resume_took() {
        let genesis = vec![TestNetwork::default().genesis.header().clone()];
        let lost = grow(genesis.clone(), 1, ".p");
        let real = grow(genesis, 2, &(".".repeat(IDLE_BLOCKS + 9) + "r"));
        let archive = [&lost[..], &real[lost.len()..]].concat();
        let read = |height: u64| archive.get(height as usize).cloned().ok_or(());
        let found = last_lost_block(archive.last().unwrap().clone(), read);
        assert!(found == Ok(Some(2)), "they are not found");
    }

    #[test]
    fn lost_blocks_are_found_wherever_they_end_and_a_sound_archive_passes() {
        let genesis = TestNetwork::default().genesis.header().clone();
        let shared = grow(vec![genesis], 1, ".p..");
        let lost = grow(shared.clone(), 2, "..p.p.......");
        let real = grow(shared.clone(), 3, ".....r..p.......r.p.");
        let look = |archive: &[Header]| {
            let read = |height: u64| archive.get(height as usize).cloned().ok_or(());
            last_lost_block(archive.last().unwrap().clone(), read).unwrap()
        };
        assert_eq!(look(&real), None);
        for end in shared.len() + 1..=lost.len() {
            let archive = [&lost[..end], &real[end..]].concat();
            assert_eq!(look(&archive), Some(end as u64 - 1));
        }
    }
}
