//! Resumes from two copies of the operator's folder at once, each of which spoils the other's steps.

use anyhow::{Result, ensure};
use tally_recovery::{Phase, Report};
use tally_timing::{HICCUP, RESTART};
use tokio::time::sleep;

use super::{RECORD, Record, disks};
use crate::{Operator, retry};

const ATTEMPTS: usize = 4;

#[derive(Debug, derive_more::Display)]
#[display("another resume has just claimed the next chain")]
pub struct Rival;

impl std::error::Error for Rival {}

/// Of the resume that a disk takes part in, or else of its last.
fn loss_ms(disk: &Report) -> u64 {
    disk.resume_ms().unwrap_or(disk.chain)
}

impl Operator {
    /// Gives way to a rival that has stopped the replicas later, and repeats `resume` unless that one
    /// finishes. If it does, this only adds what the folder remembers, and returns the default.
    pub(super) async fn among_rivals<T: Default>(
        &self,
        resume: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        let folder = self.folder();
        let first = self.ask_every_replica().await?;
        let first_ms = first.answers().map(|(_, it)| loss_ms(it)).max();
        let first_chain = first.answers().map(|(_, it)| it.chain).max();
        let has_resumed = async || {
            let disks = disks::ask_members(folder).await;
            ensure!(disks.all(|it| it.phase == Phase::Running && Some(it.chain) > first_chain));
            Ok(())
        };
        for _ in 1..ATTEMPTS {
            let error = match resume().await {
                Err(error) => error,
                ended => return ended,
            };
            let Record {
                restored_ms,
                stopped_ms,
                ..
            } = self.read_file(RECORD)?;
            let is_a_rivals = |it: &Report| {
                Some(loss_ms(it)) > first_ms && ![restored_ms, stopped_ms].contains(&loss_ms(it))
            };
            // A rival's stop restarts them.
            let heard = async || {
                let disks = disks::ask_members(folder).await;
                let is_overtaken = disks.any(is_a_rivals);
                ensure!(is_overtaken || disks.all(|_| true));
                Ok(is_overtaken)
            };
            if retry(RESTART / 2, HICCUP, heard).await.unwrap_or(false) {
                let patience = RESTART.mul_f64(2.0 + rand::random::<f64>());
                if retry(patience, HICCUP, has_resumed).await.is_ok() {
                    for key in self.recorded_as_revoked()? {
                        self.revoke(key).await?;
                    }
                    self.amend_register("change", |_| Ok(Vec::new())).await?;
                    return Ok(T::default());
                }
            } else if error.is::<Rival>() {
                sleep(HICCUP).await;
            } else {
                return Err(error);
            }
        }
        resume().await
    }
}
