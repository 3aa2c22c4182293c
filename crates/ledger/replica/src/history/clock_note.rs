//! Keeps a [`ClockNote`] beside the data folder, by which the next start measures the outage.

use std::{fs, io, os::unix::fs::FileExt, sync::Arc, time::Duration};

use anyhow::Result;
use borsh::BorshDeserialize;
use tally_files::read_unless_damaged;
use tally_node::{NodeFolder, files};
use tally_protocol::encode;
use tally_timing::{HICCUP, unix_ms};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    driver::{Driver, time_since_boot},
    rules::{ClockNote, Uptime},
};

const FILE: &str = "chain-clock";
/// An older note says the same, but for drift.
const RENEWED_AFTER_MS: u64 = Duration::from_secs(10).as_millis() as u64;

/// Call it before the log is opened. A note that is missing or damaged counts as none.
pub fn recall_clock(folder: &NodeFolder, driver: &Driver) -> io::Result<()> {
    let bytes = read_unless_damaged(&folder.path().join(FILE))?;
    let Some((note, date_ms)) = bytes.and_then(|it| parse(&it, folder)) else {
        return Ok(());
    };
    if let Some(reckoning) = note.reckon(uptime()) {
        driver.tell(|machine, now| machine.handle_reckoning(now, reckoning));
    }
    if let Some(date_ms) = date_ms {
        driver.tell(|machine, _| machine.handle_dated_note(note, date_ms));
    }
    Ok(())
}

/// It never ends by itself.
pub async fn note_clock(folder: NodeFolder, driver: Arc<Driver>) -> Result<()> {
    // On the chain clock, so that a leap is noted at once.
    let mut due_ms = 0;
    loop {
        // In this order, a delay between the two readings can only make an outage seem shorter.
        let reckoning = driver.ask(|machine| machine.chain_clock(driver.now()));
        if let Some(reckoning) = reckoning.filter(|it| it.now_ms >= due_ms) {
            due_ms = reckoning.now_ms + RENEWED_AFTER_MS;
            let (folder, note) = (folder.clone(), ClockNote::new(reckoning, uptime()));
            let date_ms = unix_ms();
            if let Err(error) = spawn_blocking(move || write(&folder, note, date_ms)).await? {
                tracing::debug!(%error, "cannot note the chain clock");
            }
        }
        sleep(HICCUP).await;
    }
}

/// In place, since the file may be a link to a volume.
fn write(folder: &NodeFolder, note: ClockNote, date_ms: u64) -> io::Result<()> {
    let note = (note.since_ms, note.chain_ms, date_ms, note.uptime);
    let bytes = files::with_checksum(encode(&(folder.genesis().network(), note)));
    let mut options = fs::File::options();
    let options = options.write(true).create(true).truncate(false);
    let file = options.open(folder.path().join(FILE))?;
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_data()
}

/// With the machine's date, unless release 0.5.0 wrote it.
fn parse(bytes: &[u8], folder: &NodeFolder) -> Option<(ClockNote, Option<u64>)> {
    // A volume may have served another network.
    let network = encode(&folder.genesis().network());
    let note = files::checked(bytes)?.strip_prefix(&network[..])?;
    let undated = borsh::from_slice(note).ok().map(|it| (it, None));
    undated.or_else(|| parse_dated(note))
}

/// Release 0.4.0 put more after these fields.
fn parse_dated(mut bytes: &[u8]) -> Option<(ClockNote, Option<u64>)> {
    let (since_ms, chain_ms, date_ms, uptime) = <(_, _, u64, _)>::deserialize(&mut bytes).ok()?;
    let note = ClockNote {
        since_ms,
        chain_ms,
        uptime,
    };
    Some((note, Some(date_ms)))
}

fn uptime() -> Uptime {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Uptime {
        boot: u128::from_str_radix(&boot.trim().replace('-', ""), 16).unwrap_or(0),
        ms: time_since_boot().as_millis() as u64,
    }
}
