//! One node's child process.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
use rustix::{
    io::retry_on_intr,
    process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid},
};
use tally_node::Peer;

/// Killed when dropped. If we die first, its standard input closes and it exits by itself.
pub(crate) struct Process {
    child: Child,
    pub(crate) paused: bool,
    /// Told to stop, so its exit is no surprise.
    pub(crate) stopping: bool,
}

impl Process {
    pub(crate) fn spawn(program: &Path, node: Peer, folder: &Path, log: &Path) -> Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(log)
            .with_context(|| format!("cannot open {}", log.display()))?;
        let child = Command::new(program)
            .args([node.role.name(), "--supervised", "--dir"])
            .arg(folder)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C then reaches only us, and we stop the nodes in order.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self {
            child,
            paused: false,
            stopping: false,
        })
    }

    pub(crate) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub(crate) fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once it has been reaped, its id may be another process's.
        if self.exit_status().is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Returns once every thread has stopped. On a busy machine they run on for a while after the
    /// signal, which is long enough to store an entry.
    pub(crate) fn pause(&mut self) -> Result<()> {
        self.paused = true;
        self.signal(Signal::STOP)?;
        if self.exit_status().is_none() {
            let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), stopped))?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(crate) fn last_lines(log: &Path, count: usize) -> String {
    let bytes = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(count)..].join("\n")
}
