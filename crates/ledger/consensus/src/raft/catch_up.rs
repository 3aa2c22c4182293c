//! Holds a follower's catching up to the application's pace, so that it fills no link that commits need.
//!
//! Only what the follower gains is held. It may always take the log as fast as that grows, and faster while
//! nothing commits, since it may then be the vote that is missing.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use tally_timing::{HICCUP, READING_LIFE};
use tokio::time::{Instant, timeout};

use super::{Payload, Types};
use crate::node::Node;

/// A log that commits does so more often than this.
const STALLED_AFTER: Duration = HICCUP.saturating_mul(5);
/// A new leader sends this much at once, since it cannot know yet which followers it needs.
const HEAD_START_BYTES: usize = 1 << 20;

/// One stream's view of the log's growth.
#[derive(Default)]
struct CatchUp {
    /// The committed index at the last look, and when that was.
    seen: Option<(u64, Instant)>,
    /// Or else the first look. Socket buffers take megabytes before the next commit.
    grew_at: Option<Instant>,
    head_start: usize,
    /// Entries that were committed while the follower was behind, and have not been made up for.
    free_entries: u64,
}

impl CatchUp {
    fn handle_committed(&mut self, now: Instant, committed: u64) {
        self.grew_at.get_or_insert(now);
        // What a follower misses while it takes nothing is a gain like any other.
        let last = self.seen.replace((committed, now));
        let Some((before, at)) = last.filter(|(before, _)| committed > *before) else {
            return;
        };
        self.grew_at = Some(now);
        self.free_entries = match now < at + READING_LIFE {
            true => self.free_entries + (committed - before),
            false => 0,
        };
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.grew_at.is_none_or(|at| now > at + STALLED_AFTER)
    }

    /// Whether `count` entries that end at index `last` must wait for the pace.
    fn is_a_gain(&mut self, last: u64, count: u64) -> bool {
        if self.seen.is_none_or(|(committed, _)| last >= committed) {
            self.free_entries = 0;
            return false;
        }
        let left = self.free_entries.checked_sub(count);
        self.free_entries = left.unwrap_or(self.free_entries);
        left.is_none()
    }
}

type Request = AppendEntriesRequest<Types>;

pub fn paced(
    node: Arc<Node>,
    requests: impl Stream<Item = Request> + Send + 'static,
) -> impl Stream<Item = Request> + Send + 'static {
    let state = (node, requests.boxed(), CatchUp::default());
    stream::unfold(state, |(node, mut requests, mut catch_up)| async move {
        let request = requests.next().await?;
        hold(&node, &mut catch_up, &request).await;
        Some((request, (node, requests, catch_up)))
    })
}

async fn hold(node: &Node, catch_up: &mut CatchUp, request: &Request) {
    let (Some(pace), Some(last)) = (&node.config.pace, request.entries.last()) else {
        return;
    };
    let look = |catch_up: &mut CatchUp| {
        let (now, committed) = (Instant::now(), node.log.state.get().committed);
        catch_up.handle_committed(now, committed.map_or(0, |it| it.index));
        catch_up.is_stalled(now)
    };
    let is_stalled = look(catch_up);
    if catch_up.is_a_gain(last.log_id.index, request.entries.len() as u64) && !is_stalled {
        let bytes = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(Payload::Loaded(bytes)) => bytes.len(),
            _ => 0,
        });
        let (bytes, committed) = (bytes.sum(), node.log.state.get().committed);
        let is_new = committed.is_none_or(|it| it.term < request.vote.leader_id.term);
        if is_new && catch_up.head_start < HEAD_START_BYTES {
            catch_up.head_start += bytes;
            return;
        }
        let mut turn = pace(bytes);
        while timeout(HICCUP, &mut turn).await.is_err() && !look(catch_up) {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_held_only_for_what_it_gains_while_the_log_commits() {
        let (mut it, start) = (CatchUp::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        it.handle_committed(at(0), 1000);
        assert!(!it.is_stalled(at(0)));
        it.handle_committed(at(100), 1025);
        let gains = [110, 120, 130, 140].map(|last| it.is_a_gain(last, 10));
        assert_eq!(gains, [false, false, true, true]);
        assert!(!it.is_stalled(at(600)) && it.is_stalled(at(601)));

        // It was paused, and then it is level.
        it.handle_committed(at(5000), 2000);
        assert!(it.is_a_gain(150, 10));
        it.handle_committed(at(5100), 2050);
        assert!(!it.is_a_gain(2060, 1000) && it.free_entries == 0);
    }
}
