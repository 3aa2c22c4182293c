//! The `[settings]` table of a replica's or a mirror's `node.toml`.

use serde::Deserialize;
use smart_default::SmartDefault;

#[derive(Clone, Debug, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A checkpoint is written after this many blocks: a minute's worth. Under load there are early
    /// ones too: see `journal/early-checkpoints.md`.
    #[default(480)]
    pub checkpoint_blocks: u64,
    /// It is written sooner after this many transactions, which a restart replays in about 10 s.
    #[default(8_000_000)]
    pub checkpoint_transactions: u64,
    /// The most log kept from before the checkpoint, so that a peer that was briefly away needs no checkpoint.
    #[default(tally_consensus::Config::new(0, Default::default(), "").retained_bytes)]
    pub retained_log_bytes: u64,
    /// Memory for the indexes and trees of the newest blocks.
    #[default(tally_archive::Limits::default().recent_bytes)]
    pub recent_block_bytes: usize,
    /// How many of the newest nullifier trees stay in memory.
    #[default(tally_ledger::DEFAULT_RESIDENT_ERAS)]
    pub resident_eras: usize,
    /// Memory for the claims that older trees have had since their pages were written.
    #[default(tally_ledger::DEFAULT_LATE_CLAIM_BYTES)]
    pub late_claim_bytes: u64,
    /// While blocks bring this much, gateways send their batches straight to the followers too.
    #[default(crate::rules::Copying::FROM_BYTES_PER_SECOND)]
    pub copy_bytes_per_second: u64,
    /// A mirror deletes its oldest blocks once they take this much of its disk.
    #[default(64 << 30)]
    pub mirror_block_bytes: u64,
    /// A setting of release 0.4.0, which must not keep an upgraded replica from starting.
    pub trusted_outage_seconds: serde::de::IgnoredAny,
    /// Where old blocks and backups go.
    pub store: tally_history::Settings,
}
