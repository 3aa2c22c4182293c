//! Sizes the proving pool to the load, and starts and stops its nodes through a provider.
//!
//! The scaler is on no payment's path and is no prover's parent. If it dies, the pool keeps its size.

mod local_pool;
pub mod machine;
mod monitor;
mod provider;
mod settings;
mod shell;
mod store;

pub use local_pool::{LocalCounts, LocalPool, LocalPoolSpec};
pub use settings::{Commands, Settings};
pub use shell::run;
pub use store::seed_history;
