//! Reads processes' CPU time and memory from the operating system.

use std::collections::BTreeMap;

use anyhow::Result;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::record::Usage;

/// The role of the benchmark's own processes.
pub const GENERATOR: &str = "generator";

pub struct Meter {
    system: System,
    cpu_ms: BTreeMap<u32, u64>,
    /// By role, over all looks.
    pub usage: BTreeMap<String, Usage>,
}

impl Meter {
    pub fn new() -> Result<Self> {
        Ok(Self {
            system: System::new()?,
            cpu_ms: BTreeMap::new(),
            usage: BTreeMap::new(),
        })
    }

    /// Takes each process with its role. Gives each role's CPU ms since the last look, and the
    /// resident bytes of all but the generator.
    pub fn look<'a>(
        &mut self,
        processes: impl IntoIterator<Item = (&'a str, u32)>,
    ) -> (BTreeMap<String, u64>, u64) {
        let (mut cpu_ms, mut memory) = (BTreeMap::new(), 0);
        for (role, pid) in processes {
            let (used, bytes) = self.measure(role, pid);
            *cpu_ms.entry(role.to_owned()).or_default() += used;
            memory += if role == GENERATOR { 0 } else { bytes };
        }
        (cpu_ms, memory)
    }

    /// The process's CPU ms since the last look, and its resident bytes.
    fn measure(&mut self, role: &str, id: u32) -> (u64, u64) {
        let Some((total, bytes)) = totals(&mut self.system, id) else {
            return (0, 0);
        };
        let cpu_ms = total.saturating_sub(self.cpu_ms.insert(id, total).unwrap_or(0));
        let usage = self.usage.entry(role.to_owned()).or_default();
        usage.cpu_s += cpu_ms as f64 / 1000.0;
        usage.peak_memory_mb = usage.peak_memory_mb.max(bytes >> 20);
        (cpu_ms, bytes)
    }
}

/// A process's CPU ms since it began, and its resident bytes.
pub fn totals(system: &mut System, id: u32) -> Option<(u64, u64)> {
    let (pid, wanted) = (Pid::from_u32(id), ProcessRefreshKind::nothing());
    let wanted = wanted.without_tasks().with_cpu().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
    let process = system.process(pid)?;
    Some((process.accumulated_cpu_time(), process.memory()))
}
