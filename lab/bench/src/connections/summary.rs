use std::{fmt, time::Duration};

use serde::Serialize;

use super::{crowd::Failures, gateway::ProcessUsage};

/// `summary.json`, with the steps in the order in which they ran.
#[derive(Serialize)]
pub(crate) struct Summary {
    pub connections: u32,
    /// The gateway's resident memory before the crowd came.
    pub empty_bytes: u64,
    pub connect: Rush,
    pub idle: Hold,
    pub watching: Hold,
    /// The gateway is killed and started again, and the wallets come back unaided.
    pub restart: Rush,
    pub redials: Vec<Rush>,
    pub last: Hold,
}

/// From the moment when all begin to connect until each holds a checked header.
#[derive(Serialize)]
pub(crate) struct Rush {
    p50_ms: u128,
    p99_ms: u128,
    max_ms: u128,
    bystander_max_ms: u128,
    gateway_cpu_ms: u128,
    gateway_bytes: u64,
}

#[derive(Serialize)]
pub(crate) struct Hold {
    /// The crowd's connections at the end, by its own count or the gateway's, whichever is lower.
    pub open: u32,
    pub failed_polls: Failures,
    pub gateway_cores: f64,
    pub gateway_bytes: u64,
}

impl Rush {
    pub fn new(mut waits: Vec<Duration>, bystander: Duration, gateway: ProcessUsage) -> Self {
        waits.sort_unstable();
        let wait_ms = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1].as_millis();
        Self {
            p50_ms: wait_ms(50),
            p99_ms: wait_ms(99),
            max_ms: wait_ms(100),
            bystander_max_ms: bystander.as_millis(),
            gateway_cpu_ms: gateway.cpu.as_millis(),
            gateway_bytes: gateway.bytes,
        }
    }
}

impl Summary {
    pub fn all_were_held(&self) -> bool {
        let holds = [&self.idle, &self.watching, &self.last];
        holds.iter().all(|hold| hold.open >= self.connections)
    }

    fn kb_each(&self, bytes: u64) -> f64 {
        bytes.saturating_sub(self.empty_bytes) as f64 / f64::from(self.connections) / 1000.0
    }

    fn rush_line(&self, name: &str, rush: &Rush) -> String {
        format!(
            "{name:<9} p50 {} ms, p99 {} ms, all in {} ms; bystander {} ms; {} CPU ms; {:.0} KB each",
            rush.p50_ms,
            rush.p99_ms,
            rush.max_ms,
            rush.bystander_max_ms,
            rush.gateway_cpu_ms,
            self.kb_each(rush.gateway_bytes),
        )
    }

    fn hold_line(&self, name: &str, hold: &Hold) -> String {
        format!(
            "{name:<9} {} open, {} failed polls; {:.3} cores; {:.0} KB each",
            hold.open,
            hold.failed_polls.values().sum::<u64>(),
            hold.gateway_cores,
            self.kb_each(hold.gateway_bytes),
        )
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.rush_line("connect", &self.connect))?;
        writeln!(f, "{}", self.hold_line("idle", &self.idle))?;
        writeln!(f, "{}", self.hold_line("watching", &self.watching))?;
        writeln!(f, "{}", self.rush_line("restart", &self.restart))?;
        for redial in &self.redials {
            writeln!(f, "{}", self.rush_line("redial", redial))?;
        }
        write!(f, "{}", self.hold_line("last", &self.last))
    }
}
