//! Replays a chain from genesis, trusting only the genesis itself.
//!
//! Each block is checked twice. The replay runs the replicas' own state machine and must arrive at
//! the same header. The books use plain hash tables and none of that code, so a fault that all
//! replicas share is found too.

mod accounts;
mod auditor;
mod books;
mod chain;
mod command;
mod directives;
mod held_back;
mod replay;
mod report;
mod spent;

pub use auditor::Auditor;
pub use chain::{audit, read_chain};
pub use command::{Args, run};
pub use held_back::HeldBack;
pub use report::{Report, Violations};
