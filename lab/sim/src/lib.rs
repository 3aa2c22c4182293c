//! A whole Tally network in one thread and in virtual time, with every choice drawn from a seed.
//!
//! A run has a storm, in which messages are delayed, lost, repeated and reordered while nodes
//! crash, pause and roll back, and then a calm, in which every payment must end and every note be
//! claimed. An oracle checks the promises throughout.
//!
//! The wallet, kernel, proofs, dispatcher, ledger, checkpoints, archive, the replica's sealer,
//! quorum and answers, and the gateway's waiting list are the product's own. The async shells
//! around them are replaced, and so is Raft, which `tally-consensus` simulates by itself.
//!
//! A seed replays the same events at the same times. Hashes differ between replays, as sealing
//! draws on the system's randomness, so nothing here may depend on one.

mod device;
mod disk;
mod faults;
mod gateway;
mod log;
mod message;
mod network;
mod oracle;
mod pool;
mod replica;
mod setting;
mod users;
mod world;

pub use world::{Summary, run};
