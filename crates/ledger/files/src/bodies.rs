//! Append-only, checksummed files that hold each payload once, for the log and the archive alike.
//!
//! A segment is [`SEGMENT_HEADER`] followed by records. A record is the body's length (`u32`), a
//! CRC-32 for each [`PAGE_BYTES`] of the body, and the body, so that a small part of a large body
//! can be read and checked alone. Each checksum also covers its page's address. All integers are
//! little-endian.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tally_timing::unix_time;

use crate::{Remote, confirming_damage, damaged, folders, is_damage, naming, remote};

/// Names the format and its version.
const SEGMENT_HEADER: &[u8] = b"tally bodies v1\n";
const EXTENSION: &str = ".bodies";
/// A writer starts a new segment once its current one is this long, unless told less.
pub const SEGMENT_BYTES: u32 = 256 << 20;
/// A segment that fills within this is part of a flood, which would push all else out of the page
/// cache. It leaves the cache as the next one enters, so the same memory is used again.
const FLOOD: Duration = Duration::from_secs(5);
/// The longest body, chosen so that offsets fit 32 bits.
const MAX_BODY_BYTES: usize = 1 << 30;
const PAGE_BYTES: usize = 4096;
const WORD_BYTES: usize = size_of::<u32>();
/// Segments kept open for reading.
const MAX_OPEN_SEGMENTS: usize = 256;
/// A look-up reads several parts of one record, so a record up to this size comes from the store
/// whole. A block's index at the evening peak is half of it.
const SMALL_RECORD_BYTES: u64 = 128 << 10;
/// Whoever reads whole records is going through blocks, in one direction or the other.
const SCAN_BYTES: u64 = 1 << 20;

/// Where one replica keeps a body. It means nothing on another replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub segment: u64,
    pub offset: u32,
    pub length: u32,
}

impl Location {
    /// The body's length in bytes.
    pub fn length(&self) -> usize {
        self.length as usize
    }

    fn checksum_offset(&self, page: usize) -> u64 {
        u64::from(self.offset) + (WORD_BYTES * (1 + page)) as u64
    }

    fn body_offset(&self) -> u64 {
        self.checksum_offset(self.length().div_ceil(PAGE_BYTES))
    }

    /// What is likely to be read soon after `range` of the body.
    fn nearby(&self, range: &Range<usize>) -> Range<u64> {
        let (start, end) = (u64::from(self.offset), self.end());
        if range.len() == self.length() {
            start - start % SCAN_BYTES..end.next_multiple_of(SCAN_BYTES)
        } else if end - start <= SMALL_RECORD_BYTES {
            start..end
        } else {
            0..0
        }
    }

    fn end(&self) -> u64 {
        self.body_offset() + u64::from(self.length)
    }

    fn checksum(&self, page: usize, bytes: &[u8]) -> [u8; WORD_BYTES] {
        let address = self.segment as u32 ^ self.checksum_offset(page) as u32;
        let mut hasher = crc32fast::Hasher::new_with_initial(address);
        hasher.update(bytes);
        hasher.finalize().to_le_bytes()
    }

    /// Whether these pages of the body, from the `first` on, have these checksums.
    fn passes(&self, first: usize, pages: &[u8], checksums: &[u8]) -> bool {
        let contents = pages.chunks(PAGE_BYTES).zip(checksums.chunks(WORD_BYTES));
        (first..)
            .zip(contents)
            .all(|(page, (content, checksum))| self.checksum(page, content) == checksum)
    }
}

/// A folder of segments. Cheap to clone. Every method blocks on the disk.
#[derive(Clone)]
pub struct Bodies {
    folder: Arc<Folder>,
    remote: Option<Arc<dyn Remote>>,
}

struct Folder {
    path: PathBuf,
    segment_bytes: u32,
    open: RwLock<HashMap<u64, Arc<File>>>,
    /// A segment is here from before its file exists until its last write.
    growing: Mutex<HashSet<u64>>,
}

/// A segment on this disk.
#[derive(Clone, Debug)]
pub struct Segment {
    pub id: u64,
    pub path: PathBuf,
    pub bytes: u64,
    pub modified: SystemTime,
    /// It will never change again.
    pub is_closed: bool,
}

impl Segment {
    /// `None` for a file that is not a segment.
    pub fn id_of(path: &Path) -> Option<u64> {
        let stem = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?;
        u64::from_str_radix(stem, 16).ok()
    }

    /// When the segment with this id was made, rounded down to a second.
    pub fn created(id: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(id >> 32)
    }
}

impl Bodies {
    /// Opens the folder, making it if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::with_segments_of(path, SEGMENT_BYTES)
    }

    pub fn with_segments_of(path: &Path, segment_bytes: u32) -> io::Result<Self> {
        folders::create_folder(path)?;
        let folder = Arc::new(Folder {
            path: path.to_owned(),
            segment_bytes: segment_bytes.min(SEGMENT_BYTES),
            open: RwLock::default(),
            growing: Mutex::default(),
        });
        let remote = None;
        Ok(Self { folder, remote })
    }

    /// The same folder, but what it lacks is read from `remote`. See [`crate::with_remote_reads`].
    #[must_use]
    pub fn backed_by(&self, remote: Arc<dyn Remote>) -> Self {
        Self {
            folder: self.folder.clone(),
            remote: Some(remote),
        }
    }

    /// Opens another folder, with this one's size of segment and its remote.
    pub fn open_alike(&self, path: &Path) -> io::Result<Self> {
        Ok(Self {
            remote: self.remote.clone(),
            ..Self::with_segments_of(path, self.folder.segment_bytes)?
        })
    }

    pub fn segments(&self) -> io::Result<Vec<Segment>> {
        let mut segments = Vec::new();
        for entry in fs::read_dir(&self.folder.path)? {
            let path = entry?.path();
            let Some(id) = Segment::id_of(&path) else {
                continue;
            };
            // Asked first, so that a closed segment's length is its last.
            let is_closed = !self.folder.growing.lock().contains(&id);
            let metadata = fs::metadata(&path)?;
            segments.push(Segment {
                id,
                bytes: metadata.len(),
                modified: metadata.modified()?,
                path,
                is_closed,
            });
        }
        Ok(segments)
    }

    /// Deletes a closed segment from this disk.
    pub fn remove(&self, segment: &Segment) -> io::Result<()> {
        fs::remove_file(&segment.path).map_err(|error| naming(&segment.path, error))?;
        // The last close frees the file's blocks, which is too slow to do under the lock.
        let _file = self.folder.open.write().remove(&segment.id);
        Ok(())
    }

    /// A writer with segments of its own, which therefore never waits for another writer.
    pub fn writer(&self) -> BodyWriter {
        BodyWriter {
            bodies: self.clone(),
            segment: None,
            flooded: None,
        }
    }

    /// Reads a whole body. A damaged or missing one is an error that names the file.
    pub fn read(&self, location: Location) -> io::Result<Bytes> {
        self.read_range(location, 0..location.length())
    }

    /// Reads and checks only the pages that hold `range` of a body. Damage has been met twice.
    pub fn read_range(&self, location: Location, range: Range<usize>) -> io::Result<Bytes> {
        let read = || {
            (self.read_pages(location, range.clone()))
                .inspect_err(|error| self.forget_if_damaged(location.segment, error))
        };
        confirming_damage(read).map_err(|error| naming(&self.path(location.segment), error))
    }

    /// The next read then finds the segment anew, and may find it mended.
    fn forget_if_damaged(&self, segment: u64, error: &io::Error) {
        if is_damage(error) {
            let _file = self.folder.open.write().remove(&segment);
            self.remote.iter().for_each(|remote| remote.forget(segment));
        }
    }

    /// Whether a part of this record looks as if it never reached the disk.
    pub fn has_hole(&self, location: Location) -> io::Result<bool> {
        crate::has_hole(
            &self.path(location.segment),
            location.offset.into()..location.end(),
        )
    }

    /// Makes a segment durable that an earlier process may have left unsynced.
    pub fn sync(&self, segment: u64) -> io::Result<()> {
        let synced = self.segment(segment).and_then(|file| file.sync_data());
        synced.map_err(|error| naming(&self.path(segment), error))
    }

    fn read_pages(&self, location: Location, range: Range<usize>) -> io::Result<Bytes> {
        if range.start > range.end || range.end > location.length() {
            let message = format!("{range:?} is outside a body of {} bytes", location.length);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let pages = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        let start = pages.start * PAGE_BYTES;
        let mut checksums = vec![0; pages.len() * WORD_BYTES];
        let mut bytes = vec![0; location.length().min(pages.end * PAGE_BYTES) - start];
        let (checksums_at, bytes_at) = (
            location.checksum_offset(pages.start),
            location.body_offset() + start as u64,
        );
        let whence = match (self.segment(location.segment), &self.remote) {
            (Err(error), Some(remote)) if error.kind() == io::ErrorKind::NotFound => {
                remote::check_allowed()?;
                let nearby = location.nearby(&range);
                remote.read_exact_at(location.segment, &mut checksums, checksums_at, &nearby)?;
                remote.read_exact_at(location.segment, &mut bytes, bytes_at, &nearby)?;
                " in the store: it was damaged there, or on this disk before it was copied"
            }
            (file, _) => {
                let file = file?;
                file.read_exact_at(&mut checksums, checksums_at)?;
                file.read_exact_at(&mut bytes, bytes_at)?;
                ""
            }
        };

        if !location.passes(pages.start, &bytes, &checksums) {
            let offset = location.offset;
            let message = format!("the body at offset {offset} fails its checksum{whence}");
            return Err(damaged(message));
        }
        Ok(Bytes::from(bytes).slice(range.start - start..range.end - start))
    }

    fn segment(&self, id: u64) -> io::Result<Arc<File>> {
        if let Some(file) = self.folder.open.read().get(&id) {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(self.path(id))?);
        let mut header = [0; SEGMENT_HEADER.len()];
        file.read_exact_at(&mut header, 0)?;
        if header != SEGMENT_HEADER {
            return Err(damaged("not a version 1 segment"));
        }
        let mut open = self.folder.open.write();
        if open.len() >= MAX_OPEN_SEGMENTS
            && let Some(oldest) = open.keys().min().copied()
        {
            open.remove(&oldest);
        }
        open.insert(id, file.clone());
        Ok(file)
    }

    fn path(&self, segment: u64) -> PathBuf {
        self.folder.path.join(format!("{segment:016x}{EXTENSION}"))
    }
}

/// The parts of a segment that are as they were written: its header, and each record that passes
/// its checksums. Neighbours are joined. Nothing is found behind a record whose length is damaged.
pub fn sound_parts(segment: u64, bytes: &[u8]) -> Vec<Range<usize>> {
    let mut parts = Vec::new();
    parts.extend(
        bytes
            .starts_with(SEGMENT_HEADER)
            .then_some(0..SEGMENT_HEADER.len()),
    );
    let mut offset = SEGMENT_HEADER.len();
    while let Some((length, passes)) = first_record(segment, offset, bytes.get(offset..)) {
        let end = offset + length;
        match parts.last_mut() {
            _ if !passes => {}
            Some(last) if last.end == offset => last.end = end,
            _ => parts.push(offset..end),
        }
        offset = end;
    }
    parts
}

/// The size of the record at `offset`, and whether it passes its checksums. `rest` begins there.
fn first_record(segment: u64, offset: usize, rest: Option<&[u8]>) -> Option<(usize, bool)> {
    let location = Location {
        segment,
        offset: offset as u32,
        length: u32::from_le_bytes(*rest?.first_chunk()?),
    };
    let start = location.body_offset() as usize - offset;
    let record = rest?.get(..start + location.length())?;
    let (checksums, body) = (&record[WORD_BYTES..start], &record[start..]);
    // An empty record has no checksum, so a run of zeros would pass for many.
    (!body.is_empty()).then(|| (record.len(), location.passes(0, body, checksums)))
}

/// Checks a segment that arrives in pieces, and keeps only the record that is under way.
pub struct SegmentCheck {
    segment: u64,
    /// The bytes before this have passed.
    offset: usize,
    rest: Vec<u8>,
}

impl SegmentCheck {
    pub fn of(segment: u64) -> Self {
        Self {
            segment,
            offset: 0,
            rest: Vec::new(),
        }
    }

    pub fn push(&mut self, piece: &[u8]) {
        self.rest.extend_from_slice(piece);
        let mut passed = match self.offset {
            0 if self.rest.starts_with(SEGMENT_HEADER) => SEGMENT_HEADER.len(),
            0 => return,
            _ => 0,
        };
        let at = |passed| first_record(self.segment, self.offset + passed, self.rest.get(passed..));
        while let Some((length, true)) = at(passed) {
            passed += length;
        }
        self.rest.drain(..passed);
        self.offset += passed;
    }

    /// Whether every byte so far is as it was written. A torn tail fails, since a misread length
    /// looks the same.
    pub fn has_passed(&self) -> bool {
        self.rest.is_empty()
    }
}

/// Appends bodies. It never reopens a segment, so a tail torn by a crash is just unused space.
pub struct BodyWriter {
    bodies: Bodies,
    segment: Option<OpenSegment>,
    /// The segment before, if it filled within [`FLOOD`].
    flooded: Option<File>,
}

struct OpenSegment {
    id: u64,
    file: File,
    length: u32,
    created: Instant,
    _growing: Growing,
}

/// Keeps a segment from counting as closed.
struct Growing(Arc<Folder>, u64);

impl Drop for Growing {
    fn drop(&mut self) {
        self.0.growing.lock().remove(&self.1);
    }
}

impl BodyWriter {
    /// Appends the bodies, and returns their locations once all are durable.
    pub fn write<B: AsRef<[u8]>>(&mut self, bodies: &[B]) -> io::Result<Vec<Location>> {
        let locations = self.append(bodies)?;
        self.sync().map(|()| locations)
    }

    /// Appends the bodies, which are durable only after [`sync`](Self::sync).
    pub fn append<B: AsRef<[u8]>>(&mut self, bodies: &[B]) -> io::Result<Vec<Location>> {
        let appended = self.try_append(bodies);
        appended.map_err(|error| self.abandon_segment(error))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let Some(segment) = &self.segment else {
            return Ok(());
        };
        let length = segment.length;
        (segment.file.sync_data()).map_err(|error| self.abandon_segment(error))?;
        self.uncache_flooded(length);
        Ok(())
    }

    /// Neither its length nor its unsynced pages can be trusted after a failure.
    fn abandon_segment(&mut self, error: io::Error) -> io::Error {
        if let Some(segment) = self.segment.take() {
            folders::uncache(&segment.file, u32::MAX.into());
        }
        naming(&self.bodies.folder.path, error)
    }

    fn try_append<B: AsRef<[u8]>>(&mut self, bodies: &[B]) -> io::Result<Vec<Location>> {
        let mut locations = Vec::with_capacity(bodies.len());
        for body in bodies {
            let segment = match self.segment.take() {
                Some(segment) if segment.length < self.bodies.folder.segment_bytes => segment,
                Some(full) => {
                    full.file.sync_data()?;
                    self.uncache_flooded(u32::MAX);
                    self.flooded = (full.created.elapsed() < FLOOD).then_some(full.file);
                    OpenSegment::create(&self.bodies)?
                }
                None => OpenSegment::create(&self.bodies)?,
            };
            locations.push(self.segment.insert(segment).append(body.as_ref())?);
        }
        Ok(locations)
    }

    fn uncache_flooded(&self, first_bytes: u32) {
        if let Some(file) = &self.flooded {
            folders::uncache(file, first_bytes.into());
        }
    }
}

impl OpenSegment {
    fn create(bodies: &Bodies) -> io::Result<Self> {
        // The time sorts the files. The random half keeps a restored disk from reusing a name.
        let id = unix_time().as_secs() << 32 | u64::from(rand::random::<u32>());
        bodies.folder.growing.lock().insert(id);
        let _growing = Growing(bodies.folder.clone(), id);
        let mut file = fs::File::create_new(bodies.path(id))?;
        file.write_all(SEGMENT_HEADER)?;
        folders::sync_folder(&bodies.folder.path)?;
        Ok(Self {
            id,
            file,
            length: SEGMENT_HEADER.len() as u32,
            created: Instant::now(),
            _growing,
        })
    }

    fn append(&mut self, body: &[u8]) -> io::Result<Location> {
        if body.len() > MAX_BODY_BYTES {
            let message = format!("a body of {} bytes exceeds {MAX_BODY_BYTES}", body.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let location = Location {
            segment: self.id,
            offset: self.length,
            length: body.len() as u32,
        };
        let mut head = location.length.to_le_bytes().to_vec();
        for (page, content) in body.chunks(PAGE_BYTES).enumerate() {
            head.extend(location.checksum(page, content));
        }
        let mut parts = &mut [IoSlice::new(&head), IoSlice::new(body)][..];
        while !parts.is_empty() {
            match self.file.write_vectored(parts) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => IoSlice::advance_slices(&mut parts, written),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.length += (head.len() + body.len()) as u32;
        Ok(location)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(length: usize) -> Vec<u8> {
        (0..length).map(|i| (i % 251) as u8).collect()
    }

    #[test]
    fn a_segment_passes_in_pieces_of_any_size_unless_a_bit_is_wrong_or_its_tail_is_torn() {
        let folder = tempfile::tempdir().unwrap();
        let bodies = Bodies::open(folder.path()).unwrap();
        (bodies.writer().write(&[1, PAGE_BYTES + 1, 30].map(body))).unwrap();
        let segment = bodies.segments().unwrap().remove(0);
        let passes = |bytes: &[u8], size| {
            let mut check = SegmentCheck::of(segment.id);
            bytes.chunks(size).for_each(|piece| check.push(piece));
            check.has_passed()
        };
        let mut bytes = fs::read(&segment.path).unwrap();
        for at in 0..bytes.len() {
            assert!(passes(&bytes, at + 1), "{at}");
            bytes[at] ^= 1;
            assert!(!passes(&bytes, 1000), "{at}");
            bytes[at] ^= 1;
        }
        assert!(!passes(&bytes[..bytes.len() - 1], 1000));
        assert!(!passes(&[&bytes[..], &[0; 8]].concat(), 1000));
    }

    #[test]
    fn any_range_of_any_body_reads_back_after_reopening() {
        let folder = tempfile::tempdir().unwrap();
        let written = [0, 1, PAGE_BYTES, PAGE_BYTES + 1, 5 * PAGE_BYTES - 1].map(body);
        let locations = Bodies::open(folder.path())
            .unwrap()
            .writer()
            .write(&written)
            .unwrap();

        let bodies = Bodies::open(folder.path()).unwrap();
        for (body, location) in written.iter().zip(locations) {
            let edges = [
                0,
                1,
                PAGE_BYTES - 1,
                PAGE_BYTES,
                2 * PAGE_BYTES + 7,
                body.len(),
            ];
            for (start, end) in edges
                .iter()
                .flat_map(|start| edges.map(|end| (*start, end)))
            {
                let read = bodies.read_range(location, start..end).ok();
                assert_eq!(read.as_deref(), body.get(start..end), "{start}..{end}");
            }
        }
    }

    #[test]
    fn a_damaged_page_is_never_served_and_spares_the_others() {
        let folder = tempfile::tempdir().unwrap();
        let bodies = Bodies::open(folder.path()).unwrap();
        let location = bodies.writer().write(&[body(3 * PAGE_BYTES)]).unwrap()[0];
        let file = File::options()
            .write(true)
            .open(bodies.path(location.segment))
            .unwrap();
        file.write_all_at(&[0xff], location.body_offset() + PAGE_BYTES as u64)
            .unwrap();

        let error = bodies.read(location).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        assert!(error.to_string().contains(".bodies"), "{error}");
        assert_eq!(bodies.read_range(location, 0..100).unwrap(), body(100));
    }
}
