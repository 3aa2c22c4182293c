//! The vote, the roster, and each entry's position and location, in raft-log's checksummed chunks.

use std::cmp::Ordering;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::{Decode, Encode};
use raft_log::{RaftLog, chunked_wal};

use super::repair::{self, Repairs};
use crate::log::{OnDurable, Recovered, Vote, next_index};
use crate::members::Roster;
use crate::{Location, Position, ReplicaSet, files};

/// About 80,000 entries. A chunk is deleted once all of them are purged.
const CHUNK_BYTES: usize = 4 << 20;
/// The record of an entry with a payload: its kind, position, location and checksum.
pub const ENTRY_BYTES: u64 = 4 + 16 + 17 + 8;

pub struct Index {
    log: RaftLog<Records>,
    /// How much of its end was cut off as it was opened.
    pub cut_bytes: u64,
}

impl Index {
    pub fn open(folder: &Path, repairs: &mut Repairs) -> anyhow::Result<Self> {
        let chunks = folder.join("index");
        files::create_folder(&chunks)?;
        let wal = chunked_wal::Config {
            chunk_max_size: Some(CHUNK_BYTES),
            read_buffer_size: Some(CHUNK_BYTES),
            // Writes arrive already grouped.
            flush_batch_wait: Some(Duration::ZERO),
            ..chunked_wal::Config::new(chunks.to_str().context("the path is not UTF-8")?)
        };
        let cut_bytes = repair::cut_torn_tail(&wal, &folder.join("damaged"), repairs)?;
        // `LogState` is the cache.
        let config = raft_log::Config {
            wal,
            log_cache_max_items: Some(0),
            ..Default::default()
        };
        let log = RaftLog::open(Arc::new(config))?;
        Ok(Self { log, cut_bytes })
    }

    /// Syncs first: what a killed process wrote may be readable without being durable.
    pub fn recover(&mut self) -> io::Result<Recovered> {
        let (done, synced) = std::sync::mpsc::channel();
        let completion = Completion::new(Box::new(move |result| drop(done.send(result))));
        self.sync(vec![completion], None)?;
        synced.recv().map_err(io::Error::other)??;

        let state = self.log.log_state();
        Ok(Recovered {
            vote: state.vote().map(|vote| vote.0.0),
            roster: state.user_data.as_ref().map(|it| it.0.0.clone()),
            purged: state.purged().map(|purged| purged.0),
            entries: self.entries()?,
            alarms: Vec::new(),
        })
    }

    pub fn entries(&self) -> io::Result<Vec<(Position, Option<Location>)>> {
        let first = next_index(self.log.log_state().purged().map(|purged| purged.0));
        let check = |(index, record): (u64, io::Result<(Borsh<Position>, Borsh<_>)>)| {
            let (Borsh(position), Borsh(location)) = record?;
            match position.index == index {
                true => Ok((position, location)),
                false => Err(files::damaged(format!(
                    "the log's index lacks entry {index}"
                ))),
            }
        };
        (first..)
            .zip(self.log.read(first, u64::MAX))
            .map(check)
            .collect()
    }

    pub fn save_vote(&mut self, vote: Vote) -> io::Result<()> {
        self.log.save_vote(Borsh(ByTerm(vote))).map(drop)
    }

    pub fn save_roster(&mut self, roster: &Roster) -> io::Result<()> {
        (self
            .log
            .save_user_data(Some(Borsh(Versioned(roster.clone())))))
        .map(drop)
    }

    pub fn append(&mut self, position: Position, location: Option<Location>) -> io::Result<()> {
        self.log
            .append([(Borsh(position), Borsh(location))])
            .map(drop)
    }

    pub fn truncate(&mut self, from: u64) -> io::Result<()> {
        self.log.truncate(from).map(drop)
    }

    pub fn purge(&mut self, through: Position) -> io::Result<()> {
        self.log.purge(Borsh(through)).map(drop)
    }

    /// Starts a sync, and leaves it to finish the completions once `bodies` are synced too.
    pub fn sync(&mut self, completions: Vec<Completion>, bodies: Option<Synced>) -> io::Result<()> {
        self.log.flush(true, Some(Group(completions, bodies)))
    }
}

/// Reports a write's fate exactly once: as a failure, if nothing else is said.
pub struct Completion {
    on_durable: Option<OnDurable>,
    pub locations: Vec<Option<Location>>,
}

impl Completion {
    pub fn new(on_durable: OnDurable) -> Self {
        Self {
            on_durable: Some(on_durable),
            locations: Vec::new(),
        }
    }

    pub fn fail(mut self, error: &io::Error) {
        self.finish(Err(io::Error::new(error.kind(), error.to_string())));
    }

    fn finish(&mut self, result: io::Result<()>) {
        if let Some(on_durable) = self.on_durable.take() {
            on_durable(result.map(|()| std::mem::take(&mut self.locations)));
        }
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        if self.on_durable.is_some() {
            self.finish(Err(io::Error::other("the index's writer has stopped")));
        }
    }
}

pub type Synced = Receiver<io::Result<()>>;

pub struct Group(Vec<Completion>, Option<Synced>);

impl raft_log::Callback for Group {
    fn send(self, synced: io::Result<()>) {
        let bodies = self.1.map_or(Ok(Ok(())), |bodies| bodies.recv());
        let synced = synced.and(bodies.unwrap_or_else(|gone| Err(io::Error::other(gone))));
        for mut completion in self.0 {
            match &synced {
                Ok(()) => completion.finish(Ok(())),
                Err(error) => completion.fail(error),
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records;

impl raft_log::Types for Records {
    type LogId = Borsh<Position>;
    type LogPayload = Borsh<Option<Location>>;
    type Vote = Borsh<ByTerm>;
    type Callback = Group;
    type UserData = Borsh<Versioned>;

    fn log_index(position: &Self::LogId) -> u64 {
        position.0.index
    }

    fn payload_size(_: &Self::LogPayload) -> u64 {
        size_of::<Location>() as u64
    }
}

/// The roster behind the format's version. Format 1 is only a count of replicas. It is written for
/// as long as that says all, so that the log of a network that never changed opens in any release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned(Roster);

impl BorshSerialize for Versioned {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let count = self.0.first.voters().len() as u32;
        match self.0 == Roster::new(ReplicaSet::first(count)) {
            true => (1u32, count).serialize(writer),
            false => (2u32, &self.0).serialize(writer),
        }
    }
}

impl BorshDeserialize for Versioned {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(match u32::deserialize_reader(reader)? {
            1 => Roster::new(ReplicaSet::first(
                u32::deserialize_reader(reader)?.min(u32::BITS),
            )),
            2 => Roster::deserialize_reader(reader)?,
            version => {
                let what =
                    format!("the log has format {version}, which this program does not know");
                return Err(io::Error::new(io::ErrorKind::InvalidData, what));
            }
        }))
    }
}

/// raft-log refuses a vote that is lower than the last. Within a term, Raft judges that.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ByTerm(Vote);

impl PartialEq for ByTerm {
    fn eq(&self, other: &Self) -> bool {
        self.0.term == other.0.term
    }
}

impl Eq for ByTerm {}

impl PartialOrd for ByTerm {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        self.0.term.partial_cmp(&other.0.term)
    }
}

/// Gives raft-log our encoding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Borsh<T>(T);

impl<T: BorshSerialize> Encode for Borsh<T> {
    fn encode<W: io::Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = borsh::to_vec(&self.0)?;
        writer.write_all(&bytes).map(|()| bytes.len())
    }
}

impl<T: BorshDeserialize> Decode for Borsh<T> {
    fn decode<R: io::Read>(mut reader: R) -> io::Result<Self> {
        let mut reader = Ending(&mut reader, false);
        match T::deserialize_reader(&mut reader) {
            Err(_) if reader.1 => Err(io::ErrorKind::UnexpectedEof.into()),
            decoded => decoded.map(Self),
        }
    }
}

/// Says whether a read has met the end. Borsh calls a short record invalid, as it does a damaged one.
struct Ending<R>(R, bool);

impl<R: io::Read> io::Read for Ending<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1 |= count == 0 && !buffer.is_empty();
        Ok(count)
    }
}
