//! What the upgrade from release 0.6.0 needs: its journal of accepted jobs, and its roster. This file can go with it.
//!
//! A gateway of 0.6.0 promises nothing while another calls the roster and does not answer it. So this one
//! calls until the upgrade is finished, and learns there whether any still has promises to keep.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::join_all;
use prost::Message;
use tally_api::pb::{JournalSegment, RosterEntry, roster_client::RosterClient};
use tally_gateway_machine::Figures;
use tally_node::{NodeFolder, Role, files};
use tally_timing::{SLOWEST_ANSWER, STALL};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tonic::transport::Channel;

use crate::driver::{Inbox, Input};

/// As release 0.6.0 calls. It takes a gateway for gone after three such periods.
const ROSTER_PERIOD: Duration = STALL.checked_div(4).unwrap();
/// By then each has heard of this gateway, and has told the roster of the last promise that it made.
const SPREADS_WITHIN: Duration = ROSTER_PERIOD.saturating_mul(5);

pub(crate) struct Journal(PathBuf);

impl Journal {
    pub fn of(folder: &NodeFolder) -> Self {
        Self(folder.data_dir().join("accepted"))
    }

    /// Oldest first. A file that was never finished, or is damaged, is reported and left out.
    pub fn read(&self) -> Result<Vec<JournalSegment>> {
        let unreadable = |path: &Path| format!("cannot read {}", path.display());
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.with_context(|| unreadable(&self.0))?,
        };
        let mut segments: Vec<(u64, JournalSegment)> = Vec::new();
        for entry in entries {
            let path = entry?.path();
            let bytes = fs::read(&path).with_context(|| unreadable(&path))?;
            let number = path.file_name().and_then(|it| it.to_str()?.parse().ok());
            let segment = files::checked(&bytes).and_then(|it| JournalSegment::decode(it).ok());
            match number.zip(segment) {
                Some(it) => segments.push(it),
                None => {
                    tracing::warn!(path = %path.display(), "left out an unfinished or damaged file")
                }
            }
        }
        segments.sort_by_key(|it| it.0);
        Ok(segments.into_iter().map(|it| it.1).collect())
    }

    /// Once each of its jobs has ended or is reserved. The folder itself may be a volume's.
    pub async fn empty_when_done(self, mut figures: watch::Receiver<Figures>) {
        if figures.wait_for(|it| !it.has_inherited_jobs).await.is_ok() {
            let files = move || fs::read_dir(&self.0).into_iter().flatten().flatten();
            _ = spawn_blocking(move || files().for_each(|it| _ = fs::remove_file(it.path()))).await;
        }
    }
}

pub(crate) fn call_rosters(
    folder: &NodeFolder,
    figures: watch::Receiver<Figures>,
    inbox: Inbox,
) -> Result<impl Future<Output = ()> + use<>> {
    let config = &folder.config;
    let own = RosterEntry {
        address: (config.gateways.get(config.index as usize).cloned())
            .or(config.listen.map(|it| it.to_string()))
            .unwrap_or_default(),
        zone: config.zone.clone(),
        ..RosterEntry::default()
    };
    let channels = (folder.tls).channels(Role::Replica, &folder.replica_places())?;
    let (keyring, index) = (folder.keyring().clone(), config.index);
    // By replica: whether its last answer, if it gave one, ruled out other gateways' promises.
    let all_clear = watch::Sender::new(vec![None; channels.len()]);
    Ok(async move {
        let keep_calling = async |(replica, channel): (usize, Channel)| {
            let (mut roster, mut known_since) = (RosterClient::new(channel), None);
            while !figures.borrow().is_upgraded {
                let next_call = sleep(ROSTER_PERIOD);
                let entry = RosterEntry {
                    has_promises: figures.borrow().has_inherited_jobs,
                    ..own.clone()
                };
                let answer = timeout(SLOWEST_ANSWER, roster.exchange(entry)).await;
                let answer = answer.ok().and_then(Result::ok);
                known_since = answer
                    .as_ref()
                    .map(|_| known_since.unwrap_or(Instant::now()));
                let has_spread = known_since.is_some_and(|it| it.elapsed() >= SPREADS_WITHIN);
                let is_clear = answer.and_then(|it| {
                    let mut others = it.get_ref().entries.iter().filter(|it| it.gateway != index);
                    match others.any(|it| it.has_promises) {
                        true => Some(false),
                        false => has_spread.then_some(true),
                    }
                });
                all_clear.send_modify(|it| it[replica] = is_clear);
                let words = all_clear.borrow().clone();
                let may_have_some = words.contains(&Some(false))
                    || words.iter().flatten().count() < keyring.majority();
                _ = inbox.send(Input::OlderPromises(may_have_some));
                next_call.await;
            }
        };
        join_all(channels.into_iter().enumerate().map(keep_calling)).await;
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_to_one_segment_costs_no_other() {
        let folder = tempfile::tempdir().unwrap();
        for number in [2, 3, 10] {
            let segment = JournalSegment {
                clock_ms: number,
                jobs: vec![Default::default()],
            };
            let bytes = files::with_checksum(segment.encode_to_vec());
            fs::write(folder.path().join(number.to_string()), bytes).unwrap();
        }
        fs::write(folder.path().join("3"), b"not what was written").unwrap();
        let read = Journal(folder.path().to_owned()).read().unwrap();
        assert_eq!(Vec::from_iter(read.iter().map(|it| it.clock_ms)), [2, 10]);
    }
}
