//! How far a door is behind with its socket, and so how much room that socket is to have.
//!
//! A packet that waits long is repeated, and answered in vain. So a door that cannot keep up has the kernel
//! drop the rest, which costs nothing. See `journal/gate.md`.

use std::time::Duration;

use tally_timing::{HICCUP, READING_LIFE};

/// About a tenth of a second of requests at the most that one core can open.
pub const SOCKET_BYTES: usize = 4 << 20;
/// About 256 packets, which is what a door reads in one turn.
const CROWDED_SOCKET_BYTES: usize = 256 << 10;
/// A small socket loses a few packets in any burst. It overflows when it drops one for so many that are read.
const READ_PER_DROP: usize = 4;

#[derive(Default)]
pub(super) struct Backlog {
    /// Since when the socket has had more to read.
    behind_since: Option<Duration>,
    /// When its packets last had a long wait, if that was lately.
    crowded_at: Option<Duration>,
    /// When this span began, how many had been dropped by then, and how many have been read since.
    span: (Duration, usize, usize),
    overflows: bool,
}

impl Backlog {
    pub fn packet_came(&mut self) {
        self.span.2 += 1;
    }

    /// Returns how long packets wait. The `oldest` request that has been read and not opened came then.
    pub fn end_turn(
        &mut self,
        now: Duration,
        has_more: bool,
        dropped: usize,
        oldest: Duration,
    ) -> Duration {
        self.behind_since = has_more.then(|| self.behind_since.unwrap_or(now));
        let (began, dropped_before, read) = self.span;
        if now.abs_diff(began) >= HICCUP {
            self.overflows =
                self.is_crowded() && READ_PER_DROP * dropped.saturating_sub(dropped_before) > read;
            self.span = (now, dropped, 0);
        }
        // A small socket has no long waits, however far behind its door is.
        let wait = now.saturating_sub(oldest.min(self.behind_since.unwrap_or(now)));
        let wait = wait.max(HICCUP * u32::from(self.overflows));
        self.crowded_at = match wait >= HICCUP {
            true => Some(now),
            false => self
                .crowded_at
                .filter(|at| now.abs_diff(*at) < READING_LIFE),
        };
        wait
    }

    pub fn is_crowded(&self) -> bool {
        self.crowded_at.is_some()
    }

    pub fn room(&self) -> usize {
        self.crowded_at
            .map_or(SOCKET_BYTES, |_| CROWDED_SOCKET_BYTES)
    }
}

#[test]
fn a_socket_is_small_from_when_its_door_falls_behind_until_it_drops_little() {
    let (mut backlog, mut now, mut dropped) = (Backlog::default(), Duration::ZERO, 0);
    let mut after = |turns, has_more, drops| {
        let mut wait = Duration::ZERO;
        for _ in 0..turns {
            (now, dropped) = (now + HICCUP / 10, dropped + drops);
            (0..100).for_each(|_| backlog.packet_came());
            wait = backlog.end_turn(now, has_more, dropped, now);
        }
        (wait >= HICCUP, backlog.room() < SOCKET_BYTES)
    };
    assert_eq!(after(5, true, 0), (false, false));
    assert_eq!(after(10, true, 0), (true, true));
    assert_eq!(after(500, false, 100), (true, true));
    assert_eq!(after(50, false, 5), (false, true));
    assert_eq!(after(100, false, 5), (false, false));
}
