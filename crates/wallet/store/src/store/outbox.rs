//! Makes new orders durable with one sync, so that they can leave before SQLite's five.
//!
//! They are written behind the count in the lock's file, and wiped once the database has them.
//! After a crash in between, the next process adds them, but only to the very file that they were
//! written for. Any other is a backup, and is left as it is.

use std::{
    io::{self, ErrorKind},
    path::Path,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, TransactionBehavior};
use tally_config::files::beside;
use tally_kernel::Address;

use super::{
    Book, Store, StoredOrder,
    disk::{self, File, FileExt},
    lock::Lock,
    rows::{Fate, Mark, Memory},
    write::{SAFE_WRITES, put, put_open_order},
};
use crate::{Change, Error, Progress};

/// A block of its own, so that a torn write cannot touch the count.
const START: u64 = 4096;
/// More are a payout, to which four syncs are nothing.
const MOST_CHANGES: usize = 64;
/// That many orders, and the longest list of keys that `Memory` holds, take under half of this.
const MOST_BYTES: usize = 1 << 18;

/// It follows its length, in four bytes. `Memory` follows it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Outbox {
    address: Address,
    written_for: Mark,
    progress: Progress,
    orders: Vec<StoredOrder>,
}

impl Store {
    /// Whether `changes` are now durable, which they are if they only hold a few single orders and their
    /// attempts' bounds. Either way, [`apply`](Self::apply) must be given them next.
    pub fn write_ahead(&mut self, changes: &[Change]) -> Result<bool, Error> {
        let (mut progress, mut orders) = (self.mark.progress.clone(), Vec::new());
        progress.doubt_clock(self.clock_doubt);
        for change in changes {
            match change {
                _ if changes.len() > MOST_CHANGES => return Ok(false),
                Change::Progress(new) if new.generation == progress.generation => {
                    progress.clone_from(new)
                }
                Change::Ordered(open) if open.list.is_none() => orders.push(StoredOrder {
                    key: open.order.key.clone(),
                    action: open.order.action.clone(),
                    fate: Fate::pending(open),
                }),
                _ => return Ok(false),
            }
        }
        self.check_unchanged()?;
        let outbox = Outbox {
            address: self.book.address()?,
            written_for: self.mark.clone(),
            progress,
            orders,
        };
        let body = self.book.pack_outside(&(outbox, &self.memory));
        if body.len() > MOST_BYTES {
            return Ok(false);
        }
        let file = self.lock.file();
        if disk::length(file)? <= START {
            self.lock.sync_name()?;
        }
        let length = (body.len() as u32).to_le_bytes();
        file.write_all_at(&[&length[..], &body].concat(), START)?;
        file.sync_data()?;
        Ok(true)
    }
}

/// For a reader, who would not see the orders of a process that has crashed.
pub(super) fn recover_if_free(book: &Book, path: &Path) -> Result<(), Error> {
    let file = File::open(beside(&disk::canonicalize(path)?, "-lock"));
    if !file.is_ok_and(|it| length(&it).is_ok_and(|it| it > 0)) {
        return Ok(());
    }
    match Lock::take(path, Duration::ZERO) {
        Err(Error::InUse(_)) => Ok(()),
        lock => recover(book, &lock?),
    }
}

pub(super) fn recover(book: &Book, lock: &Lock) -> Result<(), Error> {
    // One that is torn was never synced, so nothing has left.
    if let Ok((outbox, memory)) = book.unpack_outside::<(Outbox, Memory)>(&read(lock.file())?)
        && outbox.written_for == book.setting("mark")?
        && outbox.address == book.address()?
    {
        book.connection.execute_batch(SAFE_WRITES)?;
        let db = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        for StoredOrder { key, action, fate } in outbox.orders {
            put_open_order(&db, &key, &action, fate)?;
        }
        let mark = Mark {
            progress: outbox.progress,
            writes: outbox.written_for.writes + 1,
            ..outbox.written_for
        };
        put(&db, "mark", &mark)?;
        put(&db, "memory", &memory)?;
        db.commit()?;
        lock.set_writes(mark.writes)?;
    }
    wipe(lock)
}

/// It needs no sync: the database has moved on from the state that the orders were written for.
pub(super) fn wipe(lock: &Lock) -> Result<(), Error> {
    match length(lock.file())? {
        0 => Ok(()),
        length => Ok(lock.file().write_all_at(&vec![0; 4 + length], START)?),
    }
}

fn length(file: &File) -> Result<usize, Error> {
    let mut length = [0; 4];
    fill(file, &mut length, START)?;
    Ok(MOST_BYTES.min(u32::from_le_bytes(length) as usize))
}

fn read(file: &File) -> Result<Vec<u8>, Error> {
    let mut body = vec![0; length(file)?];
    fill(file, &mut body, START + 4)?;
    Ok(body)
}

/// What lies past the file's end stays zero.
pub(super) fn fill(file: &File, bytes: &mut [u8], at: u64) -> io::Result<()> {
    match file.read_exact_at(bytes, at) {
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(()),
    }
}
