//! Hears the witnesses that outlive a data folder, and passes on what any of them shows.

use std::{fs, sync::Arc, thread};

use anyhow::Result;
use futures::future::join_all;
use tally_history::{HighWater, Store};
use tally_node::{NodeStatus, disks::Disks, status};
use tally_timing::{HICCUP, SLOWEST_ANSWER};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{Restore, high_water, show_loss};
use crate::{links::Links, machine::Replica, rules::LOOK_EVERY};

/// In the replica's folder, the operator's leave for one start.
const START_WITHOUT_STORE: &str = "start-without-store";

/// What the store has last said, or why it has not.
pub struct StoresWord(watch::Receiver<Result<HighWater, String>>);

impl StoresWord {
    /// Asks on a thread that nothing waits for, until the store answers or this is dropped.
    pub fn ask(store: Option<Arc<Store>>, chain: u64) -> Self {
        let (word, heard) = watch::channel(Err("it does not answer".to_owned()));
        thread::spawn(move || {
            let ask = |store: &Arc<Store>| HighWater::backed_up(store, chain);
            loop {
                let answer = store.as_ref().map_or(Ok(HighWater::default()), ask);
                let is_final = answer.is_ok();
                if word.send(answer.map_err(|it| format!("{it:#}"))).is_err() || is_final {
                    return;
                }
                thread::sleep(HICCUP * 5);
            }
        });
        Self(heard)
    }

    fn get(&self) -> Result<HighWater, String> {
        self.0.borrow().clone()
    }
}

impl Restore {
    /// Gives the store a moment. Says whether the replica must [wait](Self::wait_for_store) longer.
    pub(super) async fn hear_witnesses(&self, word: &mut StoresWord) -> Result<bool> {
        self.raise_high_water(HighWater::noted(&self.folder)?);
        _ = timeout(SLOWEST_ANSWER, word.0.changed()).await;
        let heard = word.get().map(|mark| self.raise_high_water(mark));
        // A lost disk joins only where others have kept theirs, or after a resume.
        let has_used_it = self
            .folder
            .data_dir()
            .join(tally_history::MARK)
            .try_exists()?;
        Ok(heard.is_err() && has_used_it && !self.disk().is_lost)
    }

    /// Only the store may know that every replica was rolled back, and after a site's outage it is as
    /// likely as they are to be still starting.
    pub(super) async fn wait_for_store(&self, word: &StoresWord) {
        let leave = self.folder.path().join(START_WITHOUT_STORE);
        loop {
            let why = match word.get() {
                Ok(mark) => return self.raise_high_water(mark),
                Err(why) => why,
            };
            if self.disk().is_leaving || self.has_running_peer().await || leave.exists() {
                return;
            }
            let waiting = NodeStatus {
                state: "silent".to_owned(),
                alarm: Some(format!(
                    "no replica is running, and only the object store can show whether all were \
                     rolled back, but {why}. Bring it back or, if you know that they were not, run \
                     `touch {}`",
                    leave.display()
                )),
                ..NodeStatus::default()
            };
            status::publish(move || waiting.clone());
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether or not this start needed it.
    pub(super) fn spend_leave(&self) {
        _ = fs::remove_file(self.folder.path().join(START_WITHOUT_STORE));
    }

    /// A mark of a later chain than the one that the others are running is from a drill.
    pub(super) async fn forget_foreign_mark(&self) {
        if high_water(&self.disk()).chain > self.chain().0 && self.has_running_peer().await {
            self.disk.send_modify(|(disk, _)| {
                (disk.high_water_chain, disk.high_water_height) = (0, 0);
            });
        }
    }

    /// One that has caught up and is not held. It could not have, had it restarted with this one.
    async fn has_running_peer(&self) -> bool {
        let links = Links::new(&self.folder, self.chain());
        let ask = |peer| links.progress(peer, Default::default());
        let answers = join_all(links.peers().iter().map(ask)).await;
        answers.iter().flatten().any(|it| it.signed.is_some())
    }

    /// Takes up a loss that a peer on this chain has found, once this replica has caught up with
    /// it. Until then its own disk may be the one that has the blocks.
    pub(super) fn hear_verdicts(&self, disks: &Disks) -> Result<()> {
        if !(self.driver.get()).is_some_and(|it| it.ask(Replica::is_caught_up)) {
            return Ok(());
        }
        let found = (disks.answers().map(|(_, disk)| disk))
            .filter(|it| it.is_doubted && !it.is_leaving && it.chain == Some(self.chain().0));
        (found.map(|it| it.loss_ms).max()).map_or(Ok(()), |time_ms| self.take_verdict(time_ms))
    }

    /// Holds the replica until its chain has recorded a loss at `time_ms` or later.
    pub(super) fn take_verdict(&self, time_ms: u64) -> Result<()> {
        let mut kept = Ok(());
        self.disk.send_if_modified(|(disk, loss)| {
            let is_new = time_ms > loss.time_ms.max(disk.chain());
            if is_new {
                (loss.time_ms, loss.members) = (time_ms, 0);
                show_loss(disk, loss, true);
                kept = self.data.keep_loss(loss);
            }
            is_new
        });
        kept.and_then(|()| self.driver.get().map_or(Ok(()), |it| self.check(it)))
    }
}
