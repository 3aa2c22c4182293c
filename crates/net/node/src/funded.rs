//! The file of accounts that genesis funds: a tag, 64-byte rows sorted by id, and a CRC-32.
//! Whoever builds the state from it also checks it against the account root in genesis.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use tally_protocol::{FundedAccount, Genesis};

use crate::files;

pub const FILE_NAME: &str = "funded.bin";
const TAG: &[u8] = b"tally funded v1\n";

pub fn write(path: &Path, accounts: &[FundedAccount]) -> Result<()> {
    let rows = bytemuck::cast_slice(accounts);
    files::write_public(
        path,
        [TAG, rows, &crc32fast::hash(rows).to_le_bytes()].concat(),
    )
}

/// Needs no file if genesis funds nobody.
pub fn read(path: &Path, genesis: &Genesis) -> Result<Vec<FundedAccount>> {
    let expected = genesis.funding().accounts;
    if expected == 0 {
        return Ok(Vec::new());
    }
    let name = path.display();
    let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
    let (rows, checksum) = bytes
        .strip_prefix(TAG)
        .and_then(<[u8]>::split_last_chunk)
        .with_context(|| format!("{name} is not a version 1 list of funded accounts"))?;
    let accounts: &[FundedAccount] = bytemuck::try_cast_slice(rows)
        .ok()
        .filter(|_| crc32fast::hash(rows) == u32::from_le_bytes(*checksum))
        .with_context(|| format!("{name} is damaged: copy it from another replica"))?;
    ensure!(
        accounts.len() as u64 == expected,
        "{name} belongs to another network"
    );
    Ok(accounts.to_vec())
}

/// Reads the file that is `named`, or else the one near `network`: a client.json, or its folder.
pub fn find(named: Option<&Path>, network: &Path, genesis: &Genesis) -> Result<Vec<FundedAccount>> {
    if genesis.funding().accounts == 0 {
        return Ok(Vec::new());
    }
    let dir = match network.is_dir() {
        true => network,
        false => files::folder_of(network),
    };
    let usual = [dir.join(FILE_NAME), dir.join("operator").join(FILE_NAME)];
    let path = named.or_else(|| usual.iter().map(|it| &**it).find(|path| path.exists()));
    let unnamed =
        || format!("genesis funds accounts: name the operator's {FILE_NAME} with --funded");
    read(path.with_context(unnamed)?, genesis)
}
