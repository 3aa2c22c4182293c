//! The file of accounts that genesis funds: a tag, 64-byte rows sorted by id, and a CRC-32.
//! Whoever builds the state from it also checks it against the account root in genesis.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tally_protocol::{FundedAccount, Genesis};

use crate::files;

pub const FILE_NAME: &str = "funded.bin";
const TAG: &[u8] = b"tally funded v1\n";
const ROW_BYTES: u64 = size_of::<FundedAccount>() as u64;
const ROWS_PER_READ: u64 = 1 << 16;

pub fn write(path: &Path, accounts: &[FundedAccount]) -> Result<()> {
    let rows = bytemuck::cast_slice(accounts);
    files::write_public_parts(path, &[TAG, rows, &crc32fast::hash(rows).to_le_bytes()])
}

/// Needs no file if genesis funds nobody.
pub fn read(path: &Path, genesis: &Genesis) -> Result<Vec<FundedAccount>> {
    let mut accounts = Vec::new();
    scan(path, genesis, |rows| accounts.extend(rows))?;
    Ok(accounts)
}

/// As [`read`], but it keeps nothing.
pub fn check(path: &Path, genesis: &Genesis) -> Result<()> {
    scan(path, genesis, drop)
}

/// Gives the rows at any places, unchecked. It needs no file to give none.
pub fn in_parts(path: &Path) -> impl Fn(Range<u64>) -> io::Result<Vec<FundedAccount>> + use<> {
    let file = File::open(path).map_err(|error| error.kind());
    move |places| match (&file, places.is_empty()) {
        (_, true) => Ok(Vec::new()),
        (Ok(file), _) => rows_at(file, places),
        (Err(kind), _) => Err((*kind).into()),
    }
}

fn rows_at(file: &File, places: Range<u64>) -> io::Result<Vec<FundedAccount>> {
    let mut rows = vec![bytemuck::Zeroable::zeroed(); (places.end - places.start) as usize];
    let offset = TAG.len() as u64 + places.start * ROW_BYTES;
    file.read_exact_at(bytemuck::cast_slice_mut(&mut rows), offset)?;
    Ok(rows)
}

/// Gives the rows in parts. They are known to be sound only once it has returned.
pub fn scan(
    path: &Path,
    genesis: &Genesis,
    mut take: impl FnMut(Vec<FundedAccount>),
) -> Result<()> {
    let (expected, name) = (genesis.funding().accounts, path.display());
    if expected == 0 {
        return Ok(());
    }
    let unreadable = || format!("cannot read {name}");
    let file = File::open(path).with_context(unreadable)?;
    let (mut tag, mut checksum) = ([0; TAG.len()], [0; 4]);
    let length = file.metadata().with_context(unreadable)?.len();
    let other_format = || format!("{name} is not a version 1 list of funded accounts");
    let row_bytes = length.checked_sub((tag.len() + checksum.len()) as u64);
    let row_bytes = row_bytes.with_context(other_format)?;
    (file.read_exact_at(&mut tag, 0))
        .and_then(|()| file.read_exact_at(&mut checksum, TAG.len() as u64 + row_bytes))
        .with_context(unreadable)?;
    ensure!(tag == TAG, other_format());
    let (count, mut found) = (row_bytes / ROW_BYTES, crc32fast::Hasher::new());
    for first in (0..count).step_by(ROWS_PER_READ as usize) {
        let rows = rows_at(&file, first..count.min(first + ROWS_PER_READ));
        let rows = rows.with_context(unreadable)?;
        found.update(bytemuck::cast_slice(&rows));
        take(rows);
    }
    ensure!(
        row_bytes.is_multiple_of(ROW_BYTES) && found.finalize() == u32::from_le_bytes(checksum),
        "{name} is damaged: copy it from another replica"
    );
    ensure!(count == expected, "{name} belongs to another network");
    Ok(())
}

/// The file that is `named`, or else the one near `network`: a client.json, or its folder. It need
/// not exist if genesis funds nobody.
pub fn find(named: Option<&Path>, network: &Path, genesis: &Genesis) -> Result<PathBuf> {
    if genesis.funding().accounts == 0 {
        return Ok(FILE_NAME.into());
    }
    let dir = match network.is_dir() {
        true => network,
        false => files::folder_of(network),
    };
    let usual = [dir.join(FILE_NAME), dir.join("operator").join(FILE_NAME)];
    let path = named.or_else(|| usual.iter().map(|it| &**it).find(|path| path.exists()));
    let unnamed =
        || format!("genesis funds accounts: name the operator's {FILE_NAME} with --funded");
    Ok(path.with_context(unnamed)?.to_owned())
}
