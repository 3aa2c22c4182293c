//! Reads segments from the store, through a cache.

use std::{
    collections::{HashMap, HashSet},
    io,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use quick_cache::sync::Cache;
use tally_files::{Remote, Segment, is_damage};
use tally_node::metrics::{self, Counter};

use crate::{Manifest, PIECE_BYTES, Store, segments::name_of};

/// Why a segment is not read from the store.
pub const UNLISTED: &str = "store-segments does not name it";
/// The least that is fetched, and the unit of the cache.
const WINDOW_BYTES: u64 = 16 << 10;
const CACHE_BYTES: u64 = 128 << 20;
const CACHED_NAMES: usize = 4096;
/// A growing segment's last piece may be replaced between the list and the read.
const LISTS: usize = 2;

pub struct Cached {
    /// By segment and offset.
    windows: Cache<(u64, u64), Bytes>,
    /// Of short pieces, by segment and piece.
    names: Cache<(u64, u64), String>,
    fetches: Counter,
}

impl Default for Cached {
    fn default() -> Self {
        Self {
            windows: Cache::new((CACHE_BYTES / WINDOW_BYTES) as usize),
            names: Cache::new(CACHED_NAMES),
            fetches: metrics::counter("store_reads", "Reads of old blocks that the cache missed"),
        }
    }
}

impl Cached {
    pub fn clear(&self) {
        self.windows.clear();
    }

    fn forget(&self, segment: u64) {
        self.windows.retain(|(id, _), _| *id != segment);
    }
}

/// Reads a backup's segments, whether it holds them as its own files or leaves them to the store.
pub struct Reader {
    store: Arc<Store>,
    piece_bytes: u64,
    /// The names of each one's pieces.
    own: HashMap<u64, Vec<String>>,
    listed: Option<HashSet<u64>>,
}

impl Reader {
    /// If some segments are `listed`, no other is read from the store.
    pub fn new(store: Arc<Store>, manifest: &Manifest, listed: Option<HashSet<u64>>) -> Self {
        store.cached.clear();
        let own = manifest.files.iter().filter_map(|(name, file)| {
            let names = file.pieces.iter().map(|hash| manifest.piece_name(hash));
            Some((Segment::id_of(name.as_ref())?, names.collect()))
        });
        Self {
            store,
            piece_bytes: manifest.piece_bytes,
            own: own.collect(),
            listed,
        }
    }
}

impl Remote for Reader {
    fn read_exact_at(&self, id: u64, to: &mut [u8], at: u64, near: &Range<u64>) -> io::Result<()> {
        let Some(names) = self.own.get(&id) else {
            if self.listed.as_ref().is_some_and(|it| !it.contains(&id)) {
                return Err(tally_files::damaged(UNLISTED));
            }
            return self.store.read_exact_at(id, to, at, near);
        };
        let fetch = |piece, range, _| match names.get(piece as usize) {
            Some(name) => self.store.get_range(name, range),
            None => Ok(Bytes::new()),
        };
        (self.store.cached).read(id, to, at, near, self.piece_bytes, fetch)
    }

    fn forget(&self, segment: u64) {
        self.store.cached.forget(segment);
    }
}

impl Remote for Store {
    fn read_exact_at(&self, id: u64, to: &mut [u8], at: u64, near: &Range<u64>) -> io::Result<()> {
        let fetch = |piece, range, needed| {
            self.cached.fetches.inc();
            let fetched = self.fetch(id, piece, range, needed);
            let is_lacking = match &fetched {
                Ok(bytes) => (bytes.len() as u64) < needed,
                Err(error) => is_damage(error),
            };
            let failure = match fetched {
                Err(error) if !is_lacking => error.into(),
                fetched if !is_lacking => return fetched,
                lacking => match self.check_mark() {
                    Ok(()) => return lacking,
                    Err(error) => error,
                },
            };
            let why = format!("cannot read segment {id:016x}: {failure:#}");
            self.report_failure(why.clone());
            Err(io::Error::other(why))
        };
        self.cached.read(id, to, at, near, PIECE_BYTES, fetch)
    }

    fn forget(&self, segment: u64) {
        self.cached.forget(segment);
    }
}

impl Store {
    /// As much of `range` of a piece as there is. It looks further only for `needed` bytes.
    fn fetch(&self, id: u64, piece: u64, range: Range<u64>, needed: u64) -> io::Result<Bytes> {
        let name = self.cached.names.get(&(id, piece));
        let name = name.unwrap_or_else(|| name_of(id, piece, PIECE_BYTES));
        let mut bytes = self.get_range(&name, range.clone())?;
        for _ in 0..LISTS {
            if bytes.len() as u64 >= needed {
                return Ok(bytes);
            }
            if let Some((_, name)) = self.stored(id)?.longest(piece) {
                self.cached.names.insert((id, piece), name.clone());
                bytes = self.get_range(name, range.clone())?;
            }
        }
        Ok(bytes)
    }
}

impl Cached {
    /// `fetch` is given a piece's number, a range of it, and how much of that range is needed.
    fn read(
        &self,
        segment: u64,
        mut buffer: &mut [u8],
        mut at: u64,
        nearby: &Range<u64>,
        piece_bytes: u64,
        fetch: impl Fn(u64, Range<u64>, u64) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let mut nearby = nearby.clone();
        let floor = |offset: u64, unit: u64| offset - offset % unit;
        while !buffer.is_empty() {
            let (mut start, end) = (floor(at, WINDOW_BYTES), at + buffer.len() as u64);
            let needed = (end - start).min(WINDOW_BYTES) as usize;
            let cached = self.windows.get(&(segment, start));
            let bytes = match cached.filter(|window| window.len() >= needed) {
                Some(window) => window,
                None => {
                    let (base, mut wanted) = (floor(at, piece_bytes), at..end);
                    if nearby.contains(&at) {
                        wanted = nearby.start.max(base)..nearby.end.max(end);
                    }
                    start = floor(wanted.start, WINDOW_BYTES);
                    let last = wanted.end.next_multiple_of(WINDOW_BYTES) - base;
                    let needed = end.min(base + piece_bytes) - start;
                    let range = start - base..last.min(piece_bytes);
                    let bytes = match fetch(base / piece_bytes, range, needed) {
                        // The unreadable sector may be a neighbour's.
                        Err(error) if is_damage(&error) && !nearby.is_empty() => {
                            nearby = 0..0;
                            continue;
                        }
                        fetched => fetched?,
                    };
                    if (bytes.len() as u64) < needed {
                        return Err(tally_files::damaged("the store's copy is short or missing"));
                    }
                    let offsets = (start..).step_by(WINDOW_BYTES as usize);
                    for (offset, window) in offsets.zip(bytes.chunks(WINDOW_BYTES as usize)) {
                        (self.windows).insert((segment, offset), Bytes::copy_from_slice(window));
                    }
                    bytes
                }
            };
            let (there, part) = (&bytes[(at - start) as usize..], buffer);
            let (part, rest) = part.split_at_mut(there.len().min(part.len()));
            part.copy_from_slice(&there[..part.len()]);
            (buffer, at) = (rest, at + part.len() as u64);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const PIECE: u64 = 4 * WINDOW_BYTES;

    /// Returns how many calls it took.
    fn read(cached: &Cached, whole: &Bytes, range: Range<u64>, nearby: Range<u64>) -> Option<u32> {
        let (calls, mut buffer) = (Cell::new(0), vec![0; (range.end - range.start) as usize]);
        let fetch = |piece: u64, part: Range<u64>, _| {
            assert!(part.end <= PIECE);
            calls.set(calls.get() + 1);
            let at = |offset| whole.len().min((piece * PIECE + offset) as usize);
            Ok(whole.slice(at(part.start)..at(part.end)))
        };
        let read = cached.read(1, &mut buffer, range.start, &nearby, PIECE, fetch);
        read.ok()?;
        assert_eq!(buffer, whole[range.start as usize..range.end as usize]);
        Some(calls.get())
    }

    #[test]
    fn any_range_reads_back_and_a_record_takes_one_call_for_each_piece() {
        let length = 2 * PIECE + 100;
        let whole: Bytes = (0..length).map(|it| (it % 251) as u8).collect();
        let edges = [0, 1, WINDOW_BYTES, PIECE - 1, PIECE, PIECE + 7, length];
        let warm = Cached::default();
        for (start, end) in edges
            .iter()
            .flat_map(|start| edges.map(|end| (*start, end)))
        {
            for nearby in [0..0, 5..PIECE + 9, 0..9 * PIECE] {
                for cached in [&warm, &Cached::default()] {
                    assert!(
                        start > end || read(cached, &whole, start..end, nearby.clone()).is_some()
                    );
                }
            }
        }
        assert_eq!(read(&warm, &whole, length - 1..length + 1, 0..0), None);

        let (cached, record) = (Cached::default(), 10..PIECE - 10);
        assert_eq!(
            read(&cached, &whole, 40_000..40_001, record.clone()),
            Some(1)
        );
        assert_eq!(read(&cached, &whole, record.clone(), record), Some(0));
    }
}
