//! Small files that are replaced whole and durably, with errors that name them.

use std::{
    fs::{DirBuilder, File},
    io::{Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

pub fn read_text(path: &Path) -> Result<String> {
    let text = File::open(path).map_err(Into::into).and_then(text_of);
    text.with_context(|| format!("cannot read {}", path.display()))
}

/// UTF-8, or what a byte-order mark says: Windows writes those.
pub fn text_of(mut input: impl Read) -> Result<String> {
    let mut bytes = Zeroizing::new(Vec::new());
    input.read_to_end(&mut bytes)?;
    let (text, _, malformed) = encoding_rs::UTF_8.decode(&bytes);
    anyhow::ensure!(!malformed, "it is not UTF-8 text");
    Ok(text.into_owned())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = Zeroizing::new(read_text(path)?);
    serde_json::from_str(&text).with_context(|| format!("{} is not valid", path.display()))
}

/// Parses each line that is not blank.
pub fn read_lines<T>(path: &Path, parse: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    read_each_line(path, parse)?.into_iter().collect()
}

/// The same, but a line that is bad, or is no text, spoils no other.
pub fn read_each_line<T>(path: &Path, parse: impl Fn(&str) -> Result<T>) -> Result<Vec<Result<T>>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let lines = (1..).zip(text.lines().map(str::trim));
    let parse = |(n, line): (u64, &str)| {
        let parsed = match line.contains(char::REPLACEMENT_CHARACTER) {
            true => Err(anyhow::anyhow!("it is not UTF-8 text")),
            false => parse(line),
        };
        parsed.with_context(|| format!("{}, line {n}", path.display()))
    };
    Ok(lines.filter(|it| !it.1.is_empty()).map(parse).collect())
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_public(path, serde_json::to_string_pretty(value)? + "\n")
}

pub fn write_public(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    write_public_parts(path, &[contents.as_ref()])
}

/// The same, for contents that are too large to join.
pub fn write_public_parts(path: &Path, parts: &[&[u8]]) -> Result<()> {
    replace(path, parts, 0o644)
}

/// Writes a file that only its owner can read.
pub fn write_secret(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace(path, &[contents.as_ref()], 0o600)
}

/// Makes a folder, and any missing parents, that only its owner can enter, durably.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let create = || {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|dir| !dir.exists()).count();
        let mut folders = DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut folders, 0o700);
        folders.recursive(true).create(&path)?;
        let mut parents = path.ancestors().skip(1).take(missing);
        parents.try_for_each(|parent| File::open(parent)?.sync_all())
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

pub fn folder_of(path: &Path) -> &Path {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// The file in the same folder whose name goes on with `suffix`.
pub fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

#[cfg_attr(not(unix), expect(unused_variables))]
fn replace(path: &Path, parts: &[&[u8]], mode: u32) -> Result<()> {
    let dir = folder_of(path);
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        #[cfg(unix)]
        (file.as_file()).set_permissions(std::os::unix::fs::PermissionsExt::from_mode(mode))?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Appends a CRC-32.
pub fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Undoes [`with_checksum`], or gives `None` if the bytes have changed.
pub fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *sum).then_some(body)
}

pub fn check_version(path: &Path, found: u32, known: u32) -> Result<()> {
    let path = path.display();
    anyhow::ensure!(
        found == known,
        "{path} has version {found}, and this program reads version {known}"
    );
    Ok(())
}
