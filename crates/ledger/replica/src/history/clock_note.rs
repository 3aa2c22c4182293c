//! Keeps a [`ClockNote`] beside the data folder, by which the next start reckons the outage.

use std::{fs, io, os::unix::fs::FileExt, sync::Arc, time::Duration};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use tally_files::read_unless_damaged;
use tally_node::{NodeFolder, files};
use tally_protocol::encode;
use tally_timing::READING_LIFE;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Settings,
    driver::Driver,
    rules::{ClockNote, OperatorsNote, SystemClocks},
};

const FILE: &str = "chain-clock";
/// The uptime that counts sleep.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// Call it before the log is opened. A note that is missing or damaged counts as none.
pub fn recall_clock(folder: &NodeFolder, driver: &Driver) -> io::Result<()> {
    if let Ok(Settings {
        trusted_outage_seconds,
        ..
    }) = folder.settings()
    {
        let trusted = Duration::from_secs(trusted_outage_seconds);
        driver.tell(|machine, _| machine.trust_outages_up_to(trusted));
    }
    let bytes = read_unless_damaged(&folder.path().join(FILE))?;
    if let Some((note, operators)) = bytes.and_then(|it| parse(&it, folder)) {
        let reckoning = note.reckon(system_clocks());
        driver.tell(|machine, now| machine.handle_reckoning(now, reckoning));
        driver.tell(|machine, _| machine.recall_operators_date(operators));
    }
    Ok(())
}

/// It never ends by itself.
pub async fn note_clock(folder: NodeFolder, driver: Arc<Driver>) -> Result<()> {
    loop {
        let (folder, driver) = (folder.clone(), driver.clone());
        if let Err(error) = spawn_blocking(move || write(&folder, &driver)).await? {
            tracing::debug!(%error, "cannot note the chain clock");
        }
        sleep(READING_LIFE).await;
    }
}

/// It is not synced: an older note says the same.
fn write(folder: &NodeFolder, driver: &Driver) -> io::Result<()> {
    // In this order, a delay between the two can only make an outage seem shorter.
    let Some((chain, operators)) = driver.tell(|machine, now| machine.chain_clock(now)) else {
        return Ok(());
    };
    let note = ClockNote {
        since_ms: chain.since_ms,
        chain_ms: chain.now_ms,
        system: system_clocks(),
    };
    let bytes = files::with_checksum(encode(&(folder.genesis().network(), note, operators)));
    let mut options = fs::File::options();
    let options = options.write(true).create(true).truncate(false);
    let file = options.open(folder.path().join(FILE))?;
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

fn parse(bytes: &[u8], folder: &NodeFolder) -> Option<(ClockNote, Option<OperatorsNote>)> {
    // A volume may have served another network.
    let network = encode(&folder.genesis().network());
    borsh::from_slice(files::checked(bytes)?.strip_prefix(&network[..])?).ok()
}

fn system_clocks() -> SystemClocks {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let uptime = Duration::try_from(clock_gettime(UPTIME));
    SystemClocks {
        date_ms: tally_timing::unix_ms(),
        boot: u128::from_str_radix(&boot.trim().replace('-', ""), 16).unwrap_or(0),
        uptime_ms: uptime.unwrap_or_default().as_millis() as u64,
    }
}
