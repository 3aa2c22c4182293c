//! Keeps the [`Roster`] in step with the log, and on disk before whatever relies on it.

use std::io;

use super::{Log, LogState, Write};
use crate::members::{Change, Roster};
use crate::{Position, ReplicaSet};

impl Log {
    /// `committed` is a committed position, which counts if this log holds it.
    pub fn settle_roster(&self, committed: Option<Position>) {
        self.change_roster(|roster, log| {
            let committed = committed.filter(|it| log.contains(*it));
            roster.settle(|it| log.contains(it), committed);
        });
    }

    /// Takes what a peer knows, whose log ends at `last`.
    pub fn adopt_roster(&self, peers: &Roster, last: Option<Position>) {
        self.change_roster(|roster, log| roster.adopt(peers, last > log.last()));
    }

    pub fn guess_again(&self, voters: ReplicaSet) {
        self.change_roster(|roster, _| {
            if roster.is_guess {
                *roster = Roster::guess(voters);
            }
        });
    }

    /// The roster is no guess from now on, and is durable when this returns.
    pub async fn confirm_roster(&self) -> io::Result<()> {
        self.change_roster(|roster, _| roster.is_guess = false);
        self.write_and_wait(Write::Append(Vec::new())).await
    }

    /// Call it between taking the change's entry and queueing that for the disk.
    pub(super) fn note_change(&self, change: Change) {
        self.change_roster(|roster, log| {
            roster.pending.retain(|it| it.position != change.position);
            roster.pending.push(change);
            roster.settle(|it| log.contains(it), None);
        });
    }

    fn change_roster(&self, change: impl FnOnce(&mut Roster, &LogState)) {
        // Queued under the lock, so that an older roster never overtakes a newer one.
        self.state.update_if(|log| {
            let mut roster = log.roster.clone();
            change(&mut roster, log);
            let has_changed = roster != log.roster;
            if has_changed && !roster.is_guess {
                self.submit(Write::Roster(roster.clone()), drop);
            }
            log.roster = roster;
            has_changed
        });
    }
}
