//! The thread that copies segments to the store, drops old ones from the disk, and saves backups.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tally_archive::Archive;
use tally_files::{Bodies, Segment, SegmentCheck};
use tally_node::{
    NodeFolder,
    metrics::{self, Gauge},
};
use tally_timing::READING_LIFE;

use crate::{
    Settings, Store, pieces::pieces, save::Saver, scrub::Scrub, segment_list::list_segment,
};

const LOOK_EVERY: Duration = READING_LIFE;
/// Of the newest segments: more than a minute's at the peak. A start doubts all that is on the disk.
const COMPARED_BYTES: u64 = 1 << 30;

/// The running replica.
pub trait Host {
    fn height(&self) -> u64;
    /// The segments that the log's durable entries are in, oldest first.
    fn log_segments(&self) -> Vec<u64>;
    /// How long the log's oldest unsynced write has waited.
    fn log_delay(&self) -> Duration;
    /// The time of the chain's last loss of blocks, or 0. `None` while the replica does not serve.
    fn last_loss_ms(&self) -> Option<u64>;
}

pub struct Keeper<H> {
    store: Arc<Store>,
    archive: Arc<Archive>,
    host: H,
    saver: Saver,
    local_bytes: u64,
    scrub: Scrub,
    data: PathBuf,
    /// That of the store which `copied` describes.
    mark: Option<String>,
    /// How much the store holds of each segment on this disk.
    copied: HashMap<u64, u64>,
    /// From where on each one's copy is newer than the last backup.
    fresh: HashMap<u64, u64>,
    /// Those that could not be matched with the store's copy since the last backup, and so stay.
    disputed: HashSet<u64>,
    /// Those that fail their checksums here and in the store alike, and so stay: the disk may have
    /// misread both times. A crash's torn tail never passes, so each backup has only one tried again.
    unsound: VecDeque<u64>,
    /// When the last look was, and the segments that were then closed and out of the log.
    spare: Option<(Instant, HashSet<u64>)>,
    on_disk: Gauge,
    shares_disk: Gauge,
}

struct Found {
    bodies: Bodies,
    segment: Segment,
    is_index: bool,
}

impl<H: Host> Keeper<H> {
    pub fn new(
        store: Arc<Store>,
        archive: Arc<Archive>,
        host: H,
        folder: &NodeFolder,
        settings: &Settings,
    ) -> Self {
        _ = store.beside.set(folder.data_dir());
        Self {
            saver: Saver::new(folder),
            scrub: Scrub::new(host.height()),
            data: folder.data_dir(),
            shares_disk: metrics::gauge(
                "store_shares_disk",
                "1 if the store is on the data's disk",
            ),
            store,
            archive,
            host,
            local_bytes: settings.local_bytes,
            mark: None,
            copied: HashMap::new(),
            fresh: HashMap::new(),
            disputed: HashSet::new(),
            unsound: VecDeque::new(),
            spare: None,
            on_disk: metrics::gauge("store_local_bytes", "Blocks and their indexes on this disk"),
        }
    }

    /// Returns once the store is closed. A failure loses nothing, so it is an alarm and no more.
    pub fn run(mut self) -> Result<()> {
        while self.store.is_open() {
            self.store.set_busy(true);
            match self.look() {
                Ok(()) => self.store.set_busy(false),
                Err(error) => self.store.report_failure(format!("{error:#}")),
            }
            self.store.pause(LOOK_EVERY);
        }
        Ok(())
    }

    fn look(&mut self) -> Result<()> {
        let found = self.segments()?;
        let mut bytes: u64 = found.iter().map(|found| found.segment.bytes).sum();
        self.on_disk.set(bytes as i64);
        let store = self.store.clone();
        let shares_disk = store.room_on_shared_disk()?.is_some();
        self.shares_disk.set(shares_disk.into());
        store.recognize(&self.data)?;
        if std::mem::replace(&mut self.mark, store.mark()) != self.mark {
            self.copied.clear();
            self.saver.forget_the_last();
        }
        let droppable = self.droppable(&found);
        for Found {
            bodies, segment, ..
        } in found.iter().filter(|it| it.segment.is_closed)
        {
            let is_copied = store.pass_over(self.copy(segment))?.is_some();
            if !is_copied || bytes <= self.local_bytes || !droppable.contains(&segment.id) {
                continue;
            }
            let mut check = SegmentCheck::of(segment.id);
            let confirmed =
                store.confirm_pieces(segment, pieces(segment.bytes), |it| check.push(it));
            if store.pass_over(confirmed)? != Some(true) {
                self.disputed.insert(segment.id);
            } else if !check.has_passed() {
                self.unsound.push_back(segment.id);
            } else {
                // The store may have been unmounted meanwhile, and the copy made on the bare folder.
                store.check_mark()?;
                bodies.remove(segment)?;
                self.copied.remove(&segment.id);
                self.fresh.remove(&segment.id);
                bytes -= segment.bytes;
                self.on_disk.set(bytes as i64);
            }
        }

        self.back_up()
    }

    fn back_up(&mut self) -> Result<()> {
        let (store, archive) = (self.store.clone(), self.archive.clone());
        let Some(start) = self.saver.begin(&archive, self.host.last_loss_ms())? else {
            return Ok(());
        };
        // The fault may have passed.
        for id in self.disputed.drain() {
            self.copied.remove(&id);
        }
        self.unsound.pop_front();
        let copied = self
            .segments()?
            .into_iter()
            .filter_map(|Found { segment, .. }| {
                let bytes = *self.copied.get(&segment.id)?;
                Some(Segment { bytes, ..segment })
            });
        let copied: Vec<_> = copied.collect();
        if !self.scrub.segments(&store, &copied)? {
            self.copied.clear();
        }
        if let Some(last) = self.saver.last_manifest() {
            self.scrub.files(&store, last)?;
        }
        self.scrub.blocks(&store, &archive, start.end())?;
        // Listed after the checkpoint was chosen, so that these hold all of its blocks.
        for Found { segment, .. } in self.segments()? {
            self.copy(&segment)?;
        }
        self.scrub.new_blocks(&archive, start.end())?;
        if !archive.awaited(start.end()).is_empty() {
            return Ok(());
        }
        self.compare_fresh()?;
        self.saver.finish(&store, &archive, start)
    }

    /// The new blocks have just read whole from the disk, but it may have been misread as they were
    /// copied.
    fn compare_fresh(&mut self) -> Result<()> {
        let mut left = COMPARED_BYTES;
        for Found { segment, .. } in self.segments()?.into_iter().rev() {
            let (id, store) = (segment.id, &self.store);
            let Some((&from, &bytes)) = self.fresh.get(&id).zip(self.copied.get(&id)) else {
                continue;
            };
            let fresh = pieces(bytes).filter(|(_, range)| range.end > from);
            if left == 0
                || store
                    .pass_over(store.confirm_pieces(&segment, fresh, |_| {}))?
                    .is_some()
            {
                self.fresh.remove(&id);
            }
            left = left.saturating_sub(bytes - from.min(bytes));
        }
        Ok(())
    }

    /// Oldest first.
    fn segments(&self) -> Result<Vec<Found>> {
        let mut found = Vec::new();
        for (bodies, is_index) in self
            .archive
            .segment_folders()
            .into_iter()
            .zip([false, true])
        {
            let segments = bodies.segments()?.into_iter();
            found.extend(segments.map(|segment| Found {
                bodies: bodies.clone(),
                segment,
                is_index,
            }));
        }
        found.sort_by_key(|found| found.segment.id);
        Ok(found)
    }

    fn copy(&mut self, segment: &Segment) -> Result<()> {
        if self.copied.get(&segment.id) == Some(&segment.bytes) {
            return Ok(());
        }
        let before = self.copied.get(&segment.id).copied();
        self.fresh.entry(segment.id).or_insert(before.unwrap_or(0));
        if self.store.copy_segment(segment)?.is_disputed {
            self.disputed.insert(segment.id);
        }
        if before.is_none() {
            list_segment(&self.data, segment.id)?;
        }
        self.copied.insert(segment.id, segment.bytes);
        Ok(())
    }

    /// The segments that were out of the log at two looks, between which it synced all that it had.
    /// One look would miss an entry that is still being written, and a purge that a crash undoes.
    fn droppable(&mut self, found: &[Found]) -> HashSet<u64> {
        let before = self.spare.take();
        let before = before.filter(|(at, _)| at.elapsed() > self.host.log_delay());
        let in_log = self.host.log_segments();
        // A peer that follows the log also asks for its blocks' proofs, which are in their indexes.
        // A replica that is being rebuilt writes the indexes of all history, and cannot keep those.
        let log_began = in_log.first().map(|id| Segment::created(*id));
        let log_began = log_began.filter(|_| self.archive.awaited(self.host.height()).is_empty());
        let is_spare = |Found {
                            segment, is_index, ..
                        }: &&Found| {
            segment.is_closed && !(*is_index && log_began.is_some_and(|at| segment.modified >= at))
        };
        let spare: HashSet<_> = (found.iter().filter(is_spare))
            .map(|found| found.segment.id)
            .filter(|id| !in_log.contains(id) && !self.disputed.contains(id))
            .filter(|id| !self.unsound.contains(id))
            .collect();
        let droppable = before.map_or_else(HashSet::new, |(_, before)| &before & &spare);
        self.spare = Some((Instant::now(), spare));
        droppable
    }
}
