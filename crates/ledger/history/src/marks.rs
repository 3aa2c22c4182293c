//! How a data folder knows its store again.

use std::{fs, io, path::Path};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tally_files::{damaged, unless_damaged};
use tally_node::files;

use crate::{SEGMENT_LIST, Store};

/// In a data folder that has used a store. It names an object, by which it knows that store again.
pub const MARK: &str = "store-mark";
/// The same, with the checksum that the mark lacks.
pub const MARK_COPY: &str = "store-mark-copy";
/// Stands in for a mark that is lost. No store has it.
const LOST: &str = "lost";
const MARKS: &str = "marks";
const CONTENTS: &[u8] = b"tally store v1\n";
const DIGITS: usize = 32;
const REMEDY: &str = "mount the right one, correct [settings.store], or copy its objects here. If \
    those are lost for good, run `tally backup adopt-store`";

impl Store {
    pub(crate) fn mark(&self) -> Option<String> {
        self.mark.lock().clone()
    }

    /// Makes sure that this is the store that the data folder has used. The first call marks both,
    /// and a later one mends the folder's mark.
    pub(crate) fn recognize(&self, data: &Path) -> Result<()> {
        self.check_mark()?;
        let Some(mark) = self.mark() else {
            self.check_founded()?;
            files::write_public(&data.join(SEGMENT_LIST), [])?;
            *self.mark.lock() = Some(self.mark_anew(data)?);
            return self.check_mark();
        };
        if read_both(data)?.iter().any(|it| it.as_ref() != Some(&mark)) {
            write_mark(data, &mark)?;
        }
        Ok(())
    }

    /// On the operator's word, this takes the place of a store that is lost. Blocks that were only
    /// there count as damaged from now on, and come back from any peer that has them.
    pub fn adopt(&self, data: &Path) -> Result<()> {
        if let Some(mark) = self.mark()
            && !self.has(&name_of(&mark))?
        {
            self.check_founded()?;
            *self.mark.lock() = Some(self.mark_anew(data)?);
        }
        self.forget_failure();
        Ok(())
    }

    /// A folder with no mark has only this to tell the store from a bare mount point.
    fn check_founded(&self) -> Result<()> {
        ensure!(self.is_founded()?, "it lacks the notary: {REMEDY}");
        Ok(())
    }

    fn is_founded(&self) -> io::Result<bool> {
        let is_claim = |name: &String| name.parse::<u32>().is_ok();
        (self.founding.get()).map_or(Ok(true), |it| {
            Ok(self.list(it)?.objects.keys().any(is_claim))
        })
    }

    /// Makes this the store of a data folder, all of whose missing segments it must hold.
    pub fn mark_anew(&self, data: &Path) -> Result<String> {
        let mark = format!("{:032x}", rand::random::<u128>());
        self.put(&name_of(&mark), Bytes::from_static(CONTENTS))?;
        write_mark(data, &mark)?;
        Ok(mark)
    }

    /// The same as [`check_mark`](Self::check_mark), but a folder with no mark needs some other's.
    pub fn check_is_used(&self) -> Result<()> {
        ensure!(
            self.mark().is_some() || !self.list(MARKS)?.objects.is_empty(),
            "no replica has used it, so it may not be mounted"
        );
        self.check_mark()
    }

    /// An empty mount point, a wrong bucket or a balancer's page of apology must not pass for a store
    /// that has lost everything.
    pub fn check_mark(&self) -> Result<()> {
        let Some(mark) = self.mark() else {
            return Ok(());
        };
        ensure!(
            mark != LOST,
            "this replica's {MARK} is damaged and has no sound copy: start it again if the fault \
             has passed, or else empty its data folder, and it will rebuild from its peers"
        );
        let name = name_of(&mark);
        if (self.get_sound(&name, |it| (it == CONTENTS).then_some(()))?).is_some() {
            return Ok(());
        }
        // Only the mark is damaged, if the store tells it from a name that was never written.
        ensure!(
            !self.has(&name_of("none"))?,
            "it answers for objects that nobody wrote, so something else answers in its place"
        );
        ensure!(
            self.has(&name)?,
            "it is not the one that holds this replica's old blocks: {REMEDY}"
        );
        Ok(())
    }
}

/// `None` if the folder has never used a store.
pub fn read_mark(data: &Path) -> Result<Option<String>> {
    let read = || {
        let [copy, mark] = read_both(data)?;
        let is_marked = data.join(MARK).try_exists()?;
        io::Result::Ok((copy.or(mark)).or_else(|| is_marked.then(|| LOST.to_owned())))
    };
    read().with_context(|| format!("cannot read {}", data.join(MARK).display()))
}

/// The copy comes first, since it is the one that counts.
pub fn write_mark(data: &Path, mark: &str) -> Result<()> {
    files::write_public(&data.join(MARK_COPY), files::with_checksum(mark.into()))?;
    files::write_public(&data.join(MARK), mark)
}

pub fn forget_mark(data: &Path) -> io::Result<()> {
    [MARK_COPY, MARK]
        .iter()
        .try_for_each(|it| fs::remove_file(data.join(it)))
}

/// The copy and the mark, each unless it is missing or damaged.
fn read_both(data: &Path) -> io::Result<[Option<String>; 2]> {
    let read = |name, check: fn(&[u8]) -> Option<&[u8]>| {
        unless_damaged(|| {
            let bytes = fs::read(data.join(name))?;
            check(&bytes).and_then(parse).ok_or_else(|| damaged(name))
        })
    };
    Ok([read(MARK_COPY, files::checked)?, read(MARK, |it| Some(it))?])
}

fn parse(bytes: &[u8]) -> Option<String> {
    let mark = str::from_utf8(bytes).ok()?.trim_ascii();
    (mark.len() == DIGITS && mark.bytes().all(|it| it.is_ascii_hexdigit())).then(|| mark.to_owned())
}

fn name_of(mark: &str) -> String {
    format!("{MARKS}/{mark}")
}
