//! The proving pool's dispatcher, and the links that gateways ([`PoolLink`]) and the scaler
//! ([`PoolAdmin`]) reach it by.
//!
//! [`machine`] decides which job gets which slot, with no I/O. [`run`] is the process around it.

pub mod admin;
pub mod dial;
pub mod frames;
mod link;
pub mod machine;
mod server;

pub use admin::{PoolAdmin, Report};
pub use link::PoolLink;
pub use server::{Server, run};

pub const MAX_SLOTS: u32 = 1024;
const MAX_NAME_BYTES: usize = 128;

/// Prover names go into logs, metrics and the operator's commands, so they are kept plain.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    let plain = name
        .bytes()
        .all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte));
    anyhow::ensure!(
        plain && (1..=MAX_NAME_BYTES).contains(&name.len()),
        "a prover's name is 1 to {MAX_NAME_BYTES} letters, digits and -_.:"
    );
    Ok(())
}
