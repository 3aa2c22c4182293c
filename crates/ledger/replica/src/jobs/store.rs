//! Append-only files of jobs, and an index in memory that a start rebuilds.
//!
//! 1. A job that [`JobStore::put`] has taken is synced.
//! 2. It stays until a block's clock is past its `order_by` and no reservation names it there. No later
//!    block grants it, unless it is put again.
//! 3. Its bytes then go with its file, which is rewritten if most of it has gone.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use prost::Message;
use smart_default::SmartDefault;
use tally_api::{
    Cause, MAX_SEALED_WITNESS_BYTES, PAGE_BYTES, Refusal,
    pb::{FoundJobs, JobBundle, StoredJob},
};
use tally_files::{create_folder, sync_folder};
use tally_ledger::View;
use tally_protocol::{AccountId, Intent, IntentId, encode};

/// No caller can have a job kept for long without a reservation.
const LONGEST_ORDER_BY_MS: u64 = 300_000;
/// A file takes jobs until it has this much, or for this long.
const FILE_BYTES: u64 = 16 << 20;
const FILE_MS: u64 = 5_000;
/// A file that is still needed this long after its last `order_by` may be rewritten.
const REWRITE_AFTER_MS: u64 = 60_000;
const EXTENSION: &str = "jobs";

#[derive(Clone, Copy, Debug, SmartDefault)]
pub struct JobLimits {
    /// Two million jobs, and those of half a minute that were never granted.
    #[default(8 << 30)]
    pub bytes: u64,
    /// Jobs leave this much of the disk to the log.
    #[default(256 << 20)]
    pub free_bytes: u64,
    /// Only a simulation does without.
    #[default(true)]
    pub syncs: bool,
}

/// Every method blocks on the disk.
pub struct JobStore {
    folder: PathBuf,
    limits: JobLimits,
    index: HashMap<IntentId, Place>,
    segments: BTreeMap<u64, Segment>,
    next_segment: u64,
    /// The last segment while it takes jobs, and the chain clock when it was begun.
    open: Option<(File, u64)>,
    /// Reserved jobs that were lacking, and the block up to which grants have been looked at.
    wanted: Vec<Name>,
    looked_at: u64,
}

/// What a reservation knows a job by.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Name {
    intent: IntentId,
    account: AccountId,
    nonce: u64,
}

/// A record is a CRC-32 of the rest, this, and a `StoredJob`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Head {
    length: u32,
    order_by: u64,
    name: Name,
}

const RECORD_HEAD_BYTES: usize = 4 + 4 + 8 + 72;

#[derive(Clone, Copy)]
struct Place {
    segment: u64,
    offset: u64,
    length: u32,
    order_by: u64,
}

#[derive(Default)]
struct Segment {
    bytes: u64,
    /// Those that may still be needed.
    names: Vec<Name>,
    /// The latest of its jobs', or the clock when it was last found not worth rewriting.
    order_by: u64,
}

impl Name {
    fn is_reserved(&self, view: &View) -> bool {
        (view.reservations()).names(&self.account, self.nonce, &self.intent)
    }
}

impl JobStore {
    /// A file counts up to its first bad record. The folder is made when a job first comes.
    pub fn open(folder: PathBuf, limits: JobLimits) -> io::Result<Self> {
        let number_of = |path: &Path| path.file_stem()?.to_str()?.parse::<u64>().ok();
        let mut numbers = Vec::new();
        if folder.try_exists()? {
            for entry in fs::read_dir(&folder)? {
                numbers.extend(number_of(&entry?.path()));
            }
        }
        numbers.sort_unstable();
        let mut store = Self {
            folder,
            limits,
            index: HashMap::new(),
            segments: BTreeMap::new(),
            next_segment: numbers.last().map_or(0, |it| it + 1),
            open: None,
            wanted: Vec::new(),
            looked_at: 0,
        };
        for number in numbers {
            // The other replicas have what it held.
            let bytes = fs::read(store.path(number)).unwrap_or_default();
            store.segments.insert(number, Segment::default());
            store.note_records(number, &bytes);
        }
        Ok(store)
    }

    /// The jobs, and the bytes of their files.
    pub fn size(&self) -> (usize, u64) {
        let bytes = self.segments.values().map(|it| it.bytes);
        (self.index.len(), bytes.sum())
    }

    /// Takes or refuses each bundle whole, with one sync for all.
    pub fn put(&mut self, tip: &View, bundles: &[JobBundle]) -> Vec<Result<(), Refusal>> {
        let (mut records, room) = (Vec::new(), self.room());
        let mut order_bys = HashMap::new();
        let mut add = |bundle: &JobBundle| {
            let names = check(tip, bundle)?;
            let bytes = (bundle.jobs.iter()).map(|it| RECORD_HEAD_BYTES + it.encoded_len());
            if (records.len() + bytes.sum::<usize>()) as u64 > room {
                let why = "this replica has no room for more jobs";
                return Err(Refusal::new(Cause::Overloaded, why));
            }
            for (name, job) in names.into_iter().zip(&bundle.jobs) {
                // Another gateway may rely on the later time of the copy that this replaces.
                let earlier = self.index.get(&name.intent).map_or(0, |it| it.order_by);
                let order_by = order_bys.entry(name.intent).or_insert(earlier);
                *order_by = bundle.order_by.max(*order_by);
                write_record(&mut records, name, *order_by, &job.encode_to_vec());
            }
            Ok(())
        };
        let verdicts = Vec::from_iter(bundles.iter().map(&mut add));
        let written = self.append(tip, &records).map_err(|error| {
            let why = format!("this replica cannot write jobs: {error}");
            Refusal::new(Cause::Unavailable, why)
        });
        let verdicts = verdicts.into_iter();
        verdicts.map(|it| it.and(written.clone())).collect()
    }

    /// Takes what a peer had of [`Self::lacking`]. An older `tip` after a restart will not drop them.
    pub fn refill(&mut self, tip: &View, jobs: Vec<StoredJob>) -> Result<(), Refusal> {
        let bundle = JobBundle {
            jobs,
            order_by: tip.header().clock_ms,
            lost_races: Vec::new(),
        };
        self.put(tip, &[bundle]).remove(0)
    }

    /// Fails if it cannot tell whether it has one, since a job that every replica lacks is given up.
    pub fn get(&mut self, ids: &[IntentId]) -> io::Result<FoundJobs> {
        let (mut found, mut bytes) = (FoundJobs::default(), 0);
        for id in ids {
            if bytes >= PAGE_BYTES {
                break;
            }
            found.answered += 1;
            if let Some(job) = self.read(id)? {
                bytes += job.len();
                found.jobs.push(StoredJob::decode(job)?);
            }
        }
        Ok(found)
    }

    /// The reserved jobs that it lacks now and lacked at the last call, so that a gateway's own copy has
    /// had time to come.
    pub fn lacking(&mut self, tip: &View) -> Vec<IntentId> {
        let lacks = |it: &Name| !self.index.contains_key(&it.intent);
        self.wanted.retain(|it| lacks(it) && it.is_reserved(tip));
        let ids = self.wanted.iter().map(|it| it.intent).collect();
        let granted = tip.reservations().granted_after(self.looked_at);
        let names = granted.map(|(account, it)| Name {
            intent: it.intent,
            nonce: it.nonce,
            account,
        });
        self.wanted.extend(names.filter(lacks));
        self.looked_at = tip.height();
        ids
    }

    /// Deletes what is no longer needed. `tip` may be any committed block.
    pub fn sweep(&mut self, tip: &View) -> io::Result<()> {
        let clock = tip.header().clock_ms;
        self.open.take_if(|(_, began)| clock >= *began + FILE_MS);
        let end = self.next_segment - u64::from(self.open.is_some());
        let due = self
            .segments
            .range(..end)
            .filter(|it| it.1.order_by < clock);
        for number in Vec::from_iter(due.map(|it| *it.0)) {
            let segment = self.segments.get_mut(&number).expect("it was just listed");
            let mut is_needed = |name: &Name| {
                let is_here = (self.index.get(&name.intent)).is_some_and(|it| it.segment == number);
                if is_here && !name.is_reserved(tip) {
                    self.index.remove(&name.intent);
                    return false;
                }
                is_here
            };
            // Jobs end in about the order that they came, so one look mostly settles it.
            while segment.names.pop_if(|it| !is_needed(it)).is_some() {}
            if !segment.names.is_empty() && clock >= segment.order_by + REWRITE_AFTER_MS {
                segment.names.retain(is_needed);
                segment.order_by = clock;
                self.rewrite_if_sparse(tip, number)?;
            }
            if self.segments[&number].names.is_empty() {
                match fs::remove_file(self.path(number)) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => self.segments.remove(&number),
                };
            }
        }
        if self.index.is_empty() {
            self.index.shrink_to_fit();
        }
        Ok(())
    }

    fn rewrite_if_sparse(&mut self, tip: &View, number: u64) -> io::Result<()> {
        let Segment { bytes, names, .. } = &self.segments[&number];
        let needed = names.iter().map(|it| self.index[&it.intent].length);
        if 2 * needed.map(u64::from).sum::<u64>() > *bytes {
            return Ok(());
        }
        let mut records = Vec::new();
        for name in names.clone() {
            if let Some(job) = self.read(&name.intent)? {
                write_record(&mut records, name, tip.header().clock_ms, &job);
            }
        }
        self.append(tip, &records)?;
        self.segments.entry(number).or_default().names.clear();
        Ok(())
    }

    /// A damaged job is forgotten, and fetched again.
    fn read(&mut self, id: &IntentId) -> io::Result<Option<Bytes>> {
        let Some(&place) = self.index.get(id) else {
            return Ok(None);
        };
        let mut record = vec![0; place.length as usize];
        let file = File::open(self.path(place.segment));
        match file.and_then(|it| it.read_exact_at(&mut record, place.offset)) {
            Ok(()) if head_of(&record).is_some_and(|it| it.name.intent == *id) => {
                return Ok(Some(Bytes::from(record).slice(RECORD_HEAD_BYTES..)));
            }
            Err(error) if !tally_files::is_damage(&error) => return Err(error),
            _ => tracing::warn!(%id, "a stored job is damaged"),
        }
        self.index.remove(id);
        (self.wanted, self.looked_at) = Default::default();
        Ok(None)
    }

    /// Nothing counts until it is synced. A file that has failed takes no more.
    fn append(&mut self, tip: &View, records: &[u8]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (mut file, began) = match self.open.take() {
            Some(open) => open,
            None => (self.create()?, tip.header().clock_ms),
        };
        file.write_all(records)?;
        if self.limits.syncs {
            file.sync_data()?;
        }
        let number = self.next_segment - 1;
        self.note_records(number, records);
        self.open = (self.segments[&number].bytes < FILE_BYTES).then_some((file, began));
        Ok(())
    }

    fn create(&mut self) -> io::Result<File> {
        create_folder(&self.folder)?;
        let mut options = File::options();
        let file = (options.write(true).create_new(true).mode(0o600))
            .open(self.path(self.next_segment))?;
        self.segments.insert(self.next_segment, Segment::default());
        self.next_segment += 1;
        if self.limits.syncs {
            sync_folder(&self.folder)?;
        }
        Ok(file)
    }

    /// They are at the end of that segment.
    fn note_records(&mut self, number: u64, mut records: &[u8]) {
        let segment = self.segments.entry(number).or_default();
        while let Some(Head {
            length,
            order_by,
            name,
        }) = head_of(records)
        {
            let place = Place {
                segment: number,
                offset: segment.bytes,
                length,
                order_by,
            };
            let replaced = self.index.insert(name.intent, place);
            if replaced.is_none_or(|it| it.segment != number) {
                segment.names.push(name);
            }
            segment.order_by = segment.order_by.max(order_by);
            segment.bytes += u64::from(length);
            records = &records[length as usize..];
        }
        segment.bytes += records.len() as u64;
    }

    fn room(&self) -> u64 {
        let disk = self.folder.parent().map(rustix::fs::statvfs);
        let free = (disk.and_then(Result::ok)).map_or(u64::MAX, |it| it.f_bavail * it.f_frsize);
        let unused = self.limits.bytes.saturating_sub(self.size().1);
        unused.min(free.saturating_sub(self.limits.free_bytes))
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number}.{EXTENSION}"))
    }
}

fn check(tip: &View, bundle: &JobBundle) -> Result<Vec<Name>, Refusal> {
    if bundle.order_by > tip.header().clock_ms + LONGEST_ORDER_BY_MS {
        let why = "this replica's chain clock is too far behind the jobs' time";
        return Err(Refusal::new(Cause::Behind, why));
    }
    let name_of = |job: &StoredJob| {
        if job.sealed_witness.len() > MAX_SEALED_WITNESS_BYTES {
            return Err(Refusal::new(Cause::Malformed, "a witness is too large"));
        }
        let intent = Intent::decode(&tip.header().network, job.intent.clone())?;
        Ok(Name {
            intent: intent.id(),
            account: intent.account(),
            nonce: intent.nonce(),
        })
    };
    bundle.jobs.iter().map(name_of).collect()
}

fn write_record(records: &mut Vec<u8>, name: Name, order_by: u64, job: &[u8]) {
    let head = encode(&Head {
        length: (RECORD_HEAD_BYTES + job.len()) as u32,
        order_by,
        name,
    });
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&head);
    checksum.update(job);
    for part in [&checksum.finalize().to_le_bytes(), &head[..], job] {
        records.extend_from_slice(part);
    }
}

/// That of the first record, if it is whole.
fn head_of(records: &[u8]) -> Option<Head> {
    let (checksum, head) = <(u32, Head)>::deserialize(&mut &*records).ok()?;
    let checked = records.get(4..(head.length as usize).max(RECORD_HEAD_BYTES))?;
    (crc32fast::hash(checked) == checksum).then_some(head)
}
