//! Reads the file of addresses whenever it changes, and the file of changes as it grows.

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use rayon::prelude::*;
use tally_kernel::Address;
use tally_protocol::{NetworkId, Tag};

use super::mailboxes::{Mailboxes, Mention};

/// About 130,000 lines, which are parsed on all cores.
const BYTES_A_READ: u64 = 16 << 20;

/// How far a file has been read.
#[derive(Default)]
struct Progress {
    bytes: u64,
    lines: u64,
    /// The end of what was read, which a file that has only grown still has in its place.
    last: Vec<u8>,
}

struct Changes {
    path: PathBuf,
    inode: u64,
    read: Progress,
}

pub struct Lists {
    network: NetworkId,
    file: PathBuf,
    version: Option<(SystemTime, u64, u64)>,
    changes: Option<Changes>,
    mailboxes: Mailboxes,
    began: Instant,
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

impl Lists {
    pub fn new(network: NetworkId, file: PathBuf, changes: Option<PathBuf>) -> Self {
        Self {
            file,
            version: None,
            changes: changes.map(|path| Changes {
                path,
                inode: 0,
                read: Progress::default(),
            }),
            mailboxes: Mailboxes::new(network.prefix()),
            network,
            began: Instant::now(),
        }
    }

    fn now_s(&self) -> u32 {
        self.began.elapsed().as_secs() as u32
    }

    /// Those of the mailboxes' addresses that count, as text.
    pub fn addresses_of(&self, mailboxes: &[Tag]) -> Vec<String> {
        let now_s = self.now_s();
        let texts = |it: &Tag| self.mailboxes.of(*it, now_s).map(|it| it.to_string());
        mailboxes
            .par_iter()
            .with_min_len(512)
            .flat_map_iter(texts)
            .collect()
    }

    /// A bad line is an error, but the others count.
    pub fn refresh(&mut self) -> Result<()> {
        let of_file = self.read_file();
        let Some(mut changes) = self.changes.take() else {
            return of_file;
        };
        let of_changes = self.read_changes(&mut changes);
        self.changes = Some(changes);
        of_file.and(of_changes)
    }

    fn read_file(&mut self) -> Result<()> {
        let path = self.file.clone();
        let file = File::open(&path).with_context(|| cannot_read(&path))?;
        let about = file.metadata()?;
        let version = Some((about.modified()?, about.len(), about.ino()));
        if self.version == version {
            return Ok(());
        }
        self.mailboxes.doubt_file();
        let first_bad = self.read_on(&path, &file, &mut Progress::default(), false)?;
        self.version = version;
        // A bad line may stand for any address from before.
        first_bad.map_or_else(
            || {
                self.mailboxes.unlist_doubted(self.now_s());
                Ok(())
            },
            Err,
        )
    }

    /// One that was replaced or cut is read from its start. What the old one said stays, until the next run.
    fn read_changes(&mut self, Changes { path, inode, read }: &mut Changes) -> Result<()> {
        let mut file = File::open(&path).with_context(|| cannot_read(path))?;
        let mut last = vec![0; read.last.len()];
        file.seek(SeekFrom::Start(read.bytes - last.len() as u64))?;
        let has_grown = file.read_exact(&mut last).is_ok() && last == read.last;
        if std::mem::replace(inode, file.metadata()?.ino()) != *inode || !has_grown {
            *read = Progress::default();
            file.rewind()?;
        }
        self.read_on(path, &file, read, true)?.map_or(Ok(()), Err)
    }

    /// Gives the first bad line. A change counts only once its line has ended, since it may be half written.
    fn read_on(
        &mut self,
        path: &Path,
        file: &File,
        read: &mut Progress,
        are_changes: bool,
    ) -> Result<Option<anyhow::Error>> {
        let (mut bytes, mut first_bad) = (Vec::new(), None);
        loop {
            let more = file.take(BYTES_A_READ).read_to_end(&mut bytes);
            let is_end = more.with_context(|| cannot_read(path))? < BYTES_A_READ as usize;
            let whole = match bytes.iter().rposition(|it| *it == b'\n') {
                _ if is_end && !are_changes => bytes.len(),
                end => end.map_or(0, |it| it + 1),
            };
            let lines = Vec::from_iter(bytes[..whole].split_inclusive(|it| *it == b'\n'));
            let parse = |it: &&[u8]| parse(&self.network, it, are_changes);
            let parsed: Vec<_> = lines.par_iter().with_min_len(256).map(parse).collect();
            let mut mentions = Vec::with_capacity(parsed.len());
            for line in parsed {
                read.lines += 1;
                match line {
                    Ok(mention) => mentions.extend(mention),
                    Err(why) if first_bad.is_none() => {
                        first_bad =
                            Some(why.context(format!("{}, line {}", path.display(), read.lines)));
                    }
                    Err(_) => {}
                }
            }
            self.mailboxes.take(&mentions, self.now_s());
            if let Some(last) = lines.last() {
                (read.bytes, read.last) = (read.bytes + whole as u64, last.to_vec());
            }
            bytes.drain(..whole);
            if is_end {
                return Ok(first_bad);
            }
            ensure!(whole > 0, "{} is not a list of addresses", path.display());
        }
    }
}

fn parse(network: &NetworkId, line: &[u8], is_change: bool) -> Result<Option<(Address, Mention)>> {
    let line = str::from_utf8(line).map_err(|_| anyhow!("it is not UTF-8 text"))?;
    let (text, mention) = match line.trim_start_matches('\u{feff}').trim() {
        "" => return Ok(None),
        line if !is_change => (line, Mention::InFile),
        line => match line.strip_prefix('-') {
            Some(rest) => (rest, Mention::Removed),
            None => (line.strip_prefix('+').unwrap_or(line), Mention::Added),
        },
    };
    Ok(Some((Address::parse(network, text)?, mention)))
}
