//! When a checkpoint is due. Replicas take turns, so that one slows only a minority of them.

use crate::Settings;

pub struct Cadence {
    settings: Settings,
    /// Since the last checkpoint.
    blocks: u64,
    /// Counts on across checkpoints, so that the turns are still apart when a flood begins.
    transactions: u64,
}

impl Cadence {
    pub fn new(settings: Settings, replica: u32, replicas: u32) -> Self {
        let head_start = |period: u64| period / u64::from(replicas) * u64::from(replica);
        Self {
            blocks: head_start(settings.checkpoint_blocks),
            transactions: head_start(settings.checkpoint_transactions),
            settings,
        }
    }

    /// Counts one block of this many transactions.
    pub fn is_due_after(&mut self, transactions: u64) -> bool {
        self.blocks += 1;
        self.transactions += transactions;
        self.blocks >= self.settings.checkpoint_blocks
            || self.transactions >= self.settings.checkpoint_transactions
    }

    pub fn handle_saved(&mut self) {
        self.blocks = 0;
        self.transactions %= self.settings.checkpoint_transactions.max(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heights at which one of three replicas saves, given each block's size.
    fn saved_at(replica: u32, sizes: &[u64]) -> Vec<usize> {
        let settings = Settings {
            checkpoint_blocks: 240,
            ..Settings::default()
        };
        let mut cadence = Cadence::new(settings, replica, 3);
        let saves = |height: &usize| {
            let is_due = cadence.is_due_after(sizes[height - 1]);
            is_due.then(|| cadence.handle_saved()).is_some()
        };
        (1..=sizes.len()).filter(saves).collect()
    }

    #[test]
    fn replicas_take_turns_when_idle_and_in_a_flood_that_follows() {
        let sizes = [[0; 240], [100_000; 240]].concat();
        assert_eq!(saved_at(0, &sizes), [240, 320, 400, 480]);
        assert_eq!(saved_at(1, &sizes), [160, 294, 374, 454]);
        assert_eq!(saved_at(2, &sizes), [80, 267, 347, 427]);
    }
}
