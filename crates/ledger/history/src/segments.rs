//! Closed segments in the store: copying one, comparing the copy, and reading from it.

use std::io;

use anyhow::Result;
use bytes::Bytes;
use quick_cache::sync::Cache;
use tally_files::{Bodies, Remote, Segment};

use crate::{
    Store,
    store::{PIECE_BYTES, pieces, read_piece},
};

/// One read of a block touches a dozen nearby pages, so the store is asked for this much at once.
const WINDOW_BYTES: u64 = 256 << 10;
const CACHED_WINDOWS: usize = 256;

/// By segment and offset.
pub struct Windows(Cache<(u64, u64), Bytes>);

impl Default for Windows {
    fn default() -> Self {
        Self(Cache::new(CACHED_WINDOWS))
    }
}

fn folder_of(segment: u64) -> String {
    format!("segments/{segment:016x}")
}

fn name_of(segment: u64, piece: u64) -> String {
    format!("{}/{piece}", folder_of(segment))
}

impl Store {
    /// Writes the pieces that the store lacks. A longer one stays: this disk may be a copy that was
    /// taken while another replica still wrote to the segment.
    pub(crate) fn copy_segment(&self, segment: &Segment) -> Result<()> {
        // What a killed process left unsynced could still change.
        std::fs::File::open(&segment.path)?.sync_data()?;
        let stored = self.list(&folder_of(segment.id))?;
        for (number, range) in pieces(segment.bytes) {
            if stored.get(&number.to_string()) < Some(&(range.end - range.start)) {
                let bytes = read_piece(&segment.path, range)?;
                self.put(&name_of(segment.id, number), bytes)?;
            }
        }
        Ok(())
    }

    /// Reads the whole copy back, and mends it where this disk's passes its checksums. Returns
    /// whether the store now holds every byte of the segment.
    pub(crate) fn confirm_segment(&self, bodies: &Bodies, segment: &Segment) -> Result<bool> {
        for (number, range) in pieces(segment.bytes) {
            let (name, end) = (name_of(segment.id, number), range.end);
            let (own, stored) = (read_piece(&segment.path, range)?, self.get(&name)?);
            if stored.as_ref().is_some_and(|it| it.starts_with(&own)) {
                continue;
            }
            let may_hold_more = stored.is_some_and(|stored| {
                stored.len() > own.len() || bodies.sound_bytes(segment) < end
            });
            if may_hold_more {
                let path = segment.path.display();
                self.report_damage(format!("{name} differs from {path}, so both are kept"));
                return Ok(false);
            }
            self.check_mark()?;
            self.report_damage(format!("{name} was wrong or missing, and is written again"));
            self.put(&name, own)?;
        }
        Ok(true)
    }

    /// The window that starts at `start`, with at least `needed` bytes.
    fn window(&self, segment: u64, start: u64, needed: usize) -> io::Result<Bytes> {
        let cached = self.windows.0.get(&(segment, start));
        if let Some(window) = cached.filter(|window| window.len() >= needed) {
            return Ok(window);
        }
        let (name, offset) = (name_of(segment, start / PIECE_BYTES), start % PIECE_BYTES);
        let fetch = || {
            let window = self.get_range(&name, offset..offset + WINDOW_BYTES)?;
            if window.len() < needed {
                self.check_mark()?;
            }
            anyhow::Ok(window)
        };
        let window = fetch().map_err(|error| {
            let why = format!("cannot read {name}: {error:#}");
            self.report_failure(why.clone());
            io::Error::other(why)
        })?;
        if window.len() < needed {
            let why = format!("the store's {name} is short or missing");
            return Err(tally_files::damaged(why));
        }
        self.windows.0.insert((segment, start), window.clone());
        Ok(window)
    }
}

impl Remote for Store {
    fn read_exact_at(&self, segment: u64, mut buffer: &mut [u8], mut at: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let skipped = (at % WINDOW_BYTES) as usize;
            let end = (WINDOW_BYTES as usize).min(skipped + buffer.len());
            let window = self.window(segment, at - skipped as u64, end)?;
            let part;
            (part, buffer) = buffer.split_at_mut(end - skipped);
            part.copy_from_slice(&window[skipped..end]);
            at += part.len() as u64;
        }
        Ok(())
    }
}
