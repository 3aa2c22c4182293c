//! Takes out of an append the payloads that its follower has copies of, and puts them back at the
//! other end. The gate and Raft see only whole appends, and to them a copy that is missing is a
//! broken connection.

use std::future::ready;
use std::time::Duration;

use anyhow::Context;
use futures::channel::oneshot;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tally_timing::{LATEST_COPY, RESTART};
use tokio::time::{Instant, timeout};
use tonic::{Code, Status, Streaming};

use crate::ReplicaIndex;
use crate::stash::{Digest, Stash};
use crate::wire::{AppendRequest, Name};

/// A follower that missed a copy twice in this time is sent whole entries for as long. So a sender
/// that lies about its copies costs it about a tenth of its time.
const REST: Duration = RESTART;
const NO_COPY: Code = Code::NotFound;

/// The leader's end, for one follower.
#[derive(Default)]
pub struct Namer(Mutex<Record>);

#[derive(Default)]
struct Record {
    failed_at: Option<Instant>,
    whole_until: Option<Instant>,
}

impl Namer {
    pub fn handle_failure(&self, status: &Status) {
        let (record, now) = (&mut *self.0.lock(), Instant::now());
        if status.code() == NO_COPY
            && (record.failed_at.replace(now)).is_some_and(|before| now < before + REST)
        {
            record.whole_until = Some(now + REST);
        }
    }

    pub fn name(&self, stash: &Stash, follower: ReplicaIndex, append: &mut AppendRequest) {
        if self.0.lock().whole_until > Some(Instant::now()) {
            return;
        }
        for (index, entry) in (0..).zip(&mut append.entries) {
            let payload = entry.payload.as_ref();
            if let Some(digest) = payload.and_then(|it| stash.name_for(follower, it)) {
                entry.payload = None;
                append.names.push(Name {
                    entry: index,
                    digest: digest.as_bytes().to_vec().into(),
                });
            }
        }
    }
}

/// The follower's end. The appends stop at the first that cannot be made whole, and the second
/// stream then says why.
pub fn made_whole(
    stash: Stash,
    appends: Streaming<AppendRequest>,
) -> (
    BoxStream<'static, AppendRequest>,
    BoxStream<'static, Status>,
) {
    let (report, failure) = oneshot::channel();
    let next = async |(stash, mut appends, report): (Stash, Streaming<_>, oneshot::Sender<_>)| {
        let append = appends.message().await.ok()??;
        let whole = timeout(LATEST_COPY, restore(&stash, append)).await;
        match whole.context("a copy did not come").flatten() {
            Ok(append) => Some((append, (stash, appends, report))),
            Err(error) => {
                tracing::warn!("asking the leader for whole entries: {error}");
                _ = report.send(Status::new(NO_COPY, error.to_string()));
                None
            }
        }
    };
    let failure = stream::once(async { failure.now_or_never()?.ok() }).filter_map(ready);
    (
        stream::unfold((stash, appends, report), next).boxed(),
        failure.boxed(),
    )
}

async fn restore(stash: &Stash, mut append: AppendRequest) -> anyhow::Result<AppendRequest> {
    for name in std::mem::take(&mut append.names) {
        let entry = append.entries.get_mut(name.entry as usize);
        let entry = entry.context("a name belongs to no entry")?;
        entry.payload = Some(stash.take(&Digest::from_slice(&name.digest)?).await);
    }
    Ok(append)
}
