//! The `[settings]` table of a replica's `node.toml`.

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A checkpoint is written after this many blocks: a minute's worth.
    pub checkpoint_blocks: u64,
    /// It is written sooner after this many transactions, which a restart replays in about 10 s.
    pub checkpoint_transactions: u64,
    /// Log kept from before the checkpoint, so that a peer that was briefly away needs no checkpoint.
    pub retained_log_bytes: u64,
    /// Memory for the indexes and trees of the newest blocks.
    pub recent_block_bytes: usize,
    /// How many of the newest nullifier trees stay in memory.
    pub resident_eras: usize,
    /// While blocks bring this much, gateways send their batches straight to the followers too.
    pub copy_bytes_per_second: u64,
    /// Where old blocks and backups go.
    pub store: tally_history::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            checkpoint_blocks: 480,
            checkpoint_transactions: 8_000_000,
            retained_log_bytes: tally_consensus::Config::new(0, Default::default(), "")
                .retained_bytes,
            recent_block_bytes: tally_archive::Limits::default().recent_bytes,
            resident_eras: tally_ledger::DEFAULT_RESIDENT_ERAS,
            copy_bytes_per_second: crate::rules::Copying::FROM_BYTES_PER_SECOND,
            store: tally_history::Settings::default(),
        }
    }
}
