//! Catching up from a peer when there is no leader. Raft is stopped, so nothing is acknowledged,
//! and nothing copied counts as committed.

use anyhow::{Context, bail, ensure};

use crate::config::BATCH_TIMEOUT;
use crate::log::next_index;
use crate::node::Node;
use crate::raft::convert;
use crate::wire::{CopyReply, CopyRequest, Report, reply, request};
use crate::{Position, ReplicaIndex};

/// Makes this log a copy of the one that `source` reported, unless that one changes.
pub async fn copy_log(node: &Node, source: ReplicaIndex, report: Report) -> anyhow::Result<()> {
    let log = &node.log;
    while log.state.get().last() < report.last {
        let ask = request::Kind::Copy(CopyRequest {
            term_ends: log.state.get().term_ends(),
        });
        let reply::Kind::Copy(reply) = node.call(source, ask, BATCH_TIMEOUT).await? else {
            bail!("the source answered another question");
        };
        ensure!(
            (reply.nonce, reply.last) == (report.nonce, report.last),
            "the source changed"
        );

        if reply.purged {
            let staged = node.fetch_checkpoint(source).await?;
            let position = staged.position;
            ensure!(Some(position) <= report.last, "the source changed");
            ensure!(
                Some(position) > log.state.get().committed,
                "the source is behind"
            );
            node.feeder.install(staged).await?;
            log.purge(position);
        } else {
            let entries = convert::entries_from_wire(reply.shared, reply.entries)?;
            ensure!(!entries.is_empty(), "the source sent nothing");
            let held = |shared: Position| log.state.get().contains(shared);
            ensure!(
                reply.shared.is_none_or(held),
                "the source shares nothing with this log"
            );
            // A log with a later last term can still lack an entry that was committed after it.
            log.truncate_after(reply.shared)
                .await
                .context("the source is behind")?;
            log.append_and_wait(entries).await?;
        }
    }
    Ok(())
}

/// The source's side, which answers in every phase.
pub async fn serve(node: &Node, request: CopyRequest) -> anyhow::Result<CopyReply> {
    let (mut reply, slots) = {
        let log = node.log.state.get();
        let shared = log.last_shared(&request.term_ends);
        let purged = shared < log.purged;
        let slots = if purged {
            Vec::new()
        } else {
            log.batch(next_index(shared)..u64::MAX)
        };
        let entries = Vec::new();
        (
            CopyReply {
                nonce: node.nonce,
                last: log.last(),
                purged,
                shared,
                entries,
            },
            slots,
        )
    };
    reply.entries = node
        .log
        .load(&slots)
        .await?
        .into_iter()
        .map(convert::entry_to_wire)
        .collect();
    Ok(reply)
}
