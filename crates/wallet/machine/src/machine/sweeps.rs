//! Late claims. A final note is as safe in the mailbox as in the account, so it waits for the next
//! payment, which takes it along for no proof of its own.

use std::time::Duration;

use tally_api::Call;
use tally_protocol::BULK_CLAIM_NOTES;

use super::{Wallet, calls::Topic, notes::Entry, paths::PathCache, work::Step};

/// Replicas keep only recent nullifiers in memory, and a listening wallet holds each waiting note's path.
const LONGEST_WAIT: Duration = Duration::from_hours(7 * 24);

#[derive(Clone, Default)]
pub(super) struct Sweeps {
    /// The mailbox's cursor and the newest block when the waiting notes were last looked at.
    looked_at: Option<(u64, u64)>,
}

impl Wallet {
    /// Whether a wallet that claims late leaves so many final notes waiting, when the oldest is of this age.
    pub fn lets_notes_wait(count: usize, age: Duration) -> bool {
        count < BULK_CLAIM_NOTES && age < LONGEST_WAIT
    }

    /// While this is on, the wallet listens, and leaves final notes to its next payment. It claims a note
    /// that could be taken back at once, and the others when 32 wait or one has waited for a week.
    pub fn set_claiming_late(&mut self, on: bool) {
        self.subscription(on).claiming_late = on;
        self.work.get_or_insert_default().sweeps = Sweeps::default();
    }
}

impl Step<'_> {
    pub fn tend_waiting_notes(&mut self) {
        let (sweeps, progress) = (&mut self.work.sweeps, &self.core.progress);
        let read_to = (progress.cursor, progress.seen.height);
        let is_reading = self.work.mailbox.is_reading() || self.work.account.is_behind();
        if !self.work.mailbox.claiming_late
            || is_reading
            || sweeps.looked_at.replace(read_to) == Some(read_to)
        {
            return;
        }
        let date_ms = self.core.tip.as_ref().map_or(0, |it| it.time_ms);
        let waiting = Vec::from_iter(self.core.notes.largest_first().take(BULK_CLAIM_NOTES));
        let can_wait = |it: &&Entry| {
            let age = Duration::from_millis(date_ms.saturating_sub(it.held.time_ms));
            it.reclaim_ms == u64::MAX && Wallet::lets_notes_wait(waiting.len(), age)
        };
        if !waiting.iter().all(can_wait) {
            // The others cost nothing more in the same claim, which their older paths would split.
            if waiting.len() > 1 && !self.core.notes.has_due() {
                self.work.paths = PathCache::default();
            }
            self.core.notes.make_due(|it| it.incoming);
            return;
        }
        if self.core.notes.has_due() || self.work.orders.waiting().next().is_some() {
            // These have the first right to the paths.
            self.work.sweeps.looked_at = None;
            return;
        }
        // One transaction's notes share an anchor. Their paths are fetched now, so that no payment waits for them.
        let mut positions = Vec::from_iter(waiting.iter().map(|it| it.held.position));
        let has_path = |at: &u64| {
            self.work
                .paths
                .newest()
                .is_some_and(|it| it.of(*at).is_some())
        };
        if !positions.iter().all(has_path) {
            positions.sort_unstable();
            self.work.paths = PathCache::default();
            self.ask(Topic::Paths, Call::NotePaths(positions));
        }
    }
}
