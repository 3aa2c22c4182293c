//! A sorted run on disk: a B-tree that is written once, from the leaves up.
//!
//! Page 0 is the head. The rows follow in full pages, then the first row of each of those pages in
//! the same form, and so on until one page is left. The row count fixes the whole shape.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use borsh::BorshDeserialize;
use itertools::Itertools;
use tally_files::LazyFile;

use super::{Extent, Row};
use crate::files::{self, CHECKSUM_BYTES};

pub const EXTENSION: &str = "run";
/// A run with no other rows is written as version 1, whose head has zeros where their count is.
const VERSION: u32 = 2;
const PAGE_BYTES: usize = 4096;
const WRITE_BYTES: usize = 256 << 10;
/// Syncing as we go keeps a large merge from queueing ahead of the log's own syncs.
const SYNC_PAGES: u64 = 1024;

const fn page_rows<R: Row>() -> u64 {
    ((PAGE_BYTES - CHECKSUM_BYTES) / R::BYTES) as u64
}

pub struct RunFile<R> {
    file: LazyFile,
    /// Mixed into every checksum, so that a page of another run does not pass.
    salt: u64,
    /// The leaves first.
    levels: Vec<Level>,
    root: Vec<R>,
}

#[derive(Clone, Copy)]
struct Level {
    first_page: u64,
    rows: u64,
}

impl Level {
    fn pages<R: Row>(self) -> u64 {
        self.rows.div_ceil(page_rows::<R>())
    }
}

impl<R: Row> RunFile<R> {
    /// `rows` are sorted, and as many as the extent says.
    pub fn write(
        dir: &Path,
        extent: &Extent,
        rows: impl Iterator<Item = io::Result<R>>,
    ) -> io::Result<Self> {
        let name = format!("{:012}-{:012}", extent.heights.start, extent.heights.end);
        let path = dir.join(name).with_extension(EXTENSION);
        let temporary = path.with_extension(files::UNFINISHED);
        let written = File::create(&temporary).and_then(|file| {
            write_pages(&file, extent, rows)?;
            files::finish(&file, &temporary, &path)
        });
        if let Err(error) = written {
            _ = fs::remove_file(&temporary);
            return Err(files::naming(&path)(error));
        }
        Ok(Self::open(&path)?.1)
    }

    pub fn open(path: &Path) -> io::Result<(Extent, Self)> {
        let mut run = Self {
            file: LazyFile::new(path.to_owned()),
            salt: 0,
            levels: Vec::new(),
            root: Vec::new(),
        };
        let extent = run.read_page(0, |mut head| {
            files::check_version(u32::deserialize(&mut head)?, VERSION)?;
            Extent::deserialize(&mut head)
        })?;
        run.salt = salt(&extent);
        let leaves = Level {
            first_page: 1,
            rows: extent.rows(),
        };
        let above = |level: &Level| {
            (level.pages::<R>() > 1).then(|| Level {
                first_page: level.first_page + level.pages::<R>(),
                rows: level.pages::<R>(),
            })
        };
        run.levels = std::iter::successors(Some(leaves), above).collect();
        if extent.rows() > 0 {
            run.root = run.read_rows(run.levels[run.levels.len() - 1], 0)?;
        }
        Ok((extent, run))
    }

    pub fn delete(&self) -> io::Result<()> {
        let path = self.file.path();
        LazyFile::delete(path).map_err(files::naming(path))
    }

    /// The rows from `first` on, in order.
    pub fn rows_from(&self, first: R) -> io::Result<impl Iterator<Item = io::Result<R>>> {
        let (mut page, mut rows) = (0, self.root.clone());
        for level in self.levels.iter().rev().skip(1) {
            let child = rows.partition_point(|row| *row <= first).saturating_sub(1);
            page = page * page_rows::<R>() + child as u64;
            rows = self.read_rows(*level, page)?;
        }
        rows.drain(..rows.partition_point(|row| *row < first));
        let leaves = self.levels[0];
        let later = (page + 1..leaves.pages::<R>()).map(move |page| self.read_rows(leaves, page));
        Ok(std::iter::once(Ok(rows)).chain(later).flatten_ok())
    }

    fn read_rows(&self, level: Level, page: u64) -> io::Result<Vec<R>> {
        let count = (level.rows - page * page_rows::<R>()).min(page_rows::<R>());
        self.read_page(level.first_page + page, |bytes| {
            Ok(R::read_all(&bytes[..count as usize * R::BYTES]))
        })
    }

    fn read_page<T>(
        &self,
        page: u64,
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut bytes = [0; PAGE_BYTES];
        let content = tally_files::confirming_damage(|| {
            (self.file.open()?).read_exact_at(&mut bytes, page * PAGE_BYTES as u64)?;
            let content = files::checked(self.salt ^ page, &bytes).map(<[u8]>::len);
            content.ok_or_else(|| files::damaged(format!("page {page} fails its checksum")))
        });
        (content.and_then(|length| decode(&bytes[..length])))
            .map_err(files::naming(self.file.path()))
    }
}

fn salt(extent: &Extent) -> u64 {
    extent.heights.start.rotate_left(32) ^ extent.heights.end
}

fn write_pages<R: Row>(
    file: &File,
    extent: &Extent,
    rows: impl Iterator<Item = io::Result<R>>,
) -> io::Result<()> {
    let mut writer = PageWriter {
        out: BufWriter::with_capacity(WRITE_BYTES, file),
        content: borsh::to_vec(&(if extent.other_rows == 0 { 1 } else { VERSION }, extent))?,
        page: 0,
        salt: 0,
    };
    writer.end_page()?;
    writer.salt = salt(extent);
    let mut firsts = writer.write_level(rows)?;
    while firsts.len() > 1 {
        firsts = writer.write_level(firsts.into_iter().map(Ok))?;
    }
    writer.out.flush()
}

struct PageWriter<'a> {
    out: BufWriter<&'a File>,
    content: Vec<u8>,
    page: u64,
    salt: u64,
}

impl PageWriter<'_> {
    /// Returns the first row of each page.
    fn write_level<R: Row>(
        &mut self,
        rows: impl Iterator<Item = io::Result<R>>,
    ) -> io::Result<Vec<R>> {
        let mut firsts = Vec::new();
        for row in rows {
            let row = row?;
            if self.content.is_empty() {
                firsts.push(row);
            }
            row.write(&mut self.content);
            if self.content.len() == page_rows::<R>() as usize * R::BYTES {
                self.end_page()?;
            }
        }
        if !self.content.is_empty() {
            self.end_page()?;
        }
        Ok(firsts)
    }

    fn end_page(&mut self) -> io::Result<()> {
        self.content.resize(PAGE_BYTES - CHECKSUM_BYTES, 0);
        let checksum = files::checksum(self.salt ^ self.page, &self.content);
        self.out.write_all(&self.content)?;
        self.out.write_all(&checksum)?;
        self.content.clear();
        self.page += 1;
        if self.page.is_multiple_of(SYNC_PAGES) {
            self.out.flush()?;
            self.out.get_ref().sync_data()?;
        }
        Ok(())
    }
}
