//! The messages of `pool.proto`, and their limits.

tonic::include_proto!("tally.pool.v1");

pub use tally_api::MAX_MESSAGE_BYTES;

pub const MAX_SLOTS: u32 = 1024;
pub const MAX_NAME_BYTES: usize = 128;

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

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "Job({} bytes)",
            self.intent.len() + self.sealed_witness.len()
        )
    }
}

impl From<from_gateway::Message> for FromGateway {
    fn from(message: from_gateway::Message) -> Self {
        Self {
            message: Some(message),
        }
    }
}

impl From<to_gateway::Message> for ToGateway {
    fn from(message: to_gateway::Message) -> Self {
        Self {
            message: Some(message),
        }
    }
}

impl From<from_prover::Message> for FromProver {
    fn from(message: from_prover::Message) -> Self {
        Self {
            message: Some(message),
        }
    }
}

impl From<to_prover::Message> for ToProver {
    fn from(message: to_prover::Message) -> Self {
        Self {
            message: Some(message),
        }
    }
}
