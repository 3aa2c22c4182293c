//! Takes stashed payloads out of appends, and puts them back at the other end. The gate and Raft
//! see only whole appends, and a payload that is missing looks to them like a broken connection.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::stash::{Digest, Stash};
use crate::wire::{AppendRequest, Name, NamingAppend};

/// How long an append waits for payloads that may be on their way. Later entries wait behind it.
const WAIT_FOR_PAYLOADS: Duration = Duration::from_millis(250);
/// A follower whose stream broke is sent whole entries for this long, so that a sender that cannot
/// reach it costs it under a tenth of its time.
const WHOLE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// The leader's end, for one follower.
pub struct Namer {
    stash: Arc<Stash>,
    failed_at: Mutex<Option<Instant>>,
}

impl Namer {
    pub fn new(stash: Arc<Stash>) -> Self {
        Self {
            stash,
            failed_at: Mutex::default(),
        }
    }

    pub fn handle_failure(&self) {
        *self.failed_at.lock() = Some(Instant::now());
    }

    pub fn name(&self, mut append: AppendRequest) -> NamingAppend {
        let failed_at = *self.failed_at.lock();
        let mut names = Vec::new();
        if failed_at.is_none_or(|at| at.elapsed() >= WHOLE_AFTER_FAILURE) {
            for (index, entry) in (0..).zip(&mut append.entries) {
                let payload = entry.payload.as_ref();
                if let Some(digest) = payload.and_then(|bytes| self.stash.digest_of(bytes)) {
                    entry.payload = None;
                    names.push(Name {
                        entry: index,
                        digest: digest.as_bytes().to_vec().into(),
                    });
                }
            }
        }
        NamingAppend {
            append: Some(append),
            names,
        }
    }
}

/// The follower's end.
pub async fn restore(stash: &Stash, request: NamingAppend) -> anyhow::Result<AppendRequest> {
    let mut append = request.append.context("an empty append")?;
    let deadline = Instant::now() + WAIT_FOR_PAYLOADS;
    for name in request.names {
        let entry = append.entries.get_mut(name.entry as usize);
        let entry = entry.context("a name belongs to no entry")?;
        let digest = Digest::from_slice(&name.digest)?;
        let payload = timeout_at(deadline, stash.wait_for(&digest)).await;
        entry.payload = Some(payload.context("a named payload did not arrive")?);
    }
    Ok(append)
}
