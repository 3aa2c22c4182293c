//! Both ends of the pipes by which a load test drives `tally prover --host`.
//!
//! In: a verb and a node's name on each line. Out: `proofs N`, whenever the total has changed,
//! and `link NAME DISPATCHER PORT` for each new link, by which a proxy tells the nodes apart.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tally_dispatch::check_name;
use tally_node::{CertifiedKey, NodeFolder, files};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio_util::sync::CancellationToken;

use crate::Nodes;
use crate::engine::Signer;

const REPORT_INTERVAL: Duration = Duration::from_millis(50);
const KEYS_FILE: &str = "hosted-keys.json";

/// A process that hosts prover nodes. Dropping this, or this process's death, ends it.
pub struct Host {
    process: Child,
    commands: ChildStdin,
    proofs_made: Arc<AtomicU64>,
    /// By node, then by dispatcher.
    ports: Arc<Mutex<BTreeMap<String, BTreeMap<u32, u16>>>>,
}

impl Host {
    /// Has node `n` of a later host on this folder sign with `keys[n % keys.len()]`, as if each were a
    /// machine with its own credential. Otherwise they all use the folder's key.
    pub fn give_keys(folder: &NodeFolder, keys: &[CertifiedKey]) -> Result<()> {
        files::write_secret(&folder.secret_path(KEYS_FILE), serde_json::to_vec(keys)?)
    }

    /// Runs `program` (the `tally` binary) on a prover's folder, with no nodes yet.
    pub fn spawn(program: &Path, folder: &Path, log: Stdio) -> Result<Self> {
        let mut process = Command::new(program)
            .args(["prover", "--host", "--no-metrics", "--dir"])
            .arg(folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            // Ctrl-C then reaches only its owner, which stops it in turn.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", program.display()))?;
        let commands = process.stdin.take().expect("it is piped");
        let reports = BufReader::new(process.stdout.take().expect("it is piped"));
        let proofs_made = Arc::new(AtomicU64::new(0));
        let latest = proofs_made.clone();
        let ports = Arc::<Mutex<BTreeMap<String, BTreeMap<_, _>>>>::default();
        let known = ports.clone();
        let hear = move |line: &str| {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["proofs", total] => latest.store(total.parse().ok()?, Relaxed),
                ["link", name, dispatcher, port] => {
                    let mut known = known.lock();
                    let links = known.entry(name.to_owned()).or_default();
                    links.insert(dispatcher.parse().ok()?, port.parse().ok()?);
                }
                _ => {}
            }
            Some(())
        };
        std::thread::spawn(move || {
            for line in reports.lines().map_while(Result::ok) {
                hear(&line);
            }
        });
        Ok(Self {
            process,
            commands,
            proofs_made,
            ports,
        })
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }

    /// Proofs finished by all its nodes, dead ones included, as of at most 50 ms ago.
    pub fn proofs_made(&self) -> u64 {
        self.proofs_made.load(Relaxed)
    }

    /// For each dispatcher, the local port of the node's latest link to it.
    pub fn ports(&self, name: &str) -> BTreeMap<u32, u16> {
        self.ports.lock().get(name).cloned().unwrap_or_default()
    }

    /// Names that end in consecutive numbers spread evenly over the dispatchers.
    pub fn start(&self, name: &str) -> Result<()> {
        self.send("start", name)
    }

    /// The node finishes its jobs, then stops.
    pub fn drain(&self, name: &str) -> Result<()> {
        self.send("drain", name)
    }

    /// The node drops its connection and its jobs at once.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.send("kill", name)
    }

    /// The node goes silent with its connection open, as if frozen or cut off.
    pub fn pause(&self, name: &str) -> Result<()> {
        self.send("pause", name)
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        self.send("resume", name)
    }

    fn send(&self, verb: &str, name: &str) -> Result<()> {
        check_name(name)?;
        // One short write to a pipe is atomic, so threads need no lock.
        let line = format!("{verb} {name}\n");
        (&self.commands)
            .write_all(line.as_bytes())
            .context("the prover host has exited")
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub(crate) fn read_keys(folder: &NodeFolder) -> Result<Vec<Arc<Signer>>> {
    let path = folder.secret_path(KEYS_FILE);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let keys: Vec<CertifiedKey> = files::read_json(&path)?;
    let signer =
        |it: CertifiedKey| Signer::new(folder.genesis(), it.secret.signing_key(), it.credential);
    Ok(keys.into_iter().map(signer).map(Arc::new).collect())
}

/// Returns at `shutdown` or at the end of the input.
pub(crate) async fn obey_standard_input(
    nodes: &mut Nodes,
    shutdown: &CancellationToken,
) -> Result<()> {
    let mut commands = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    let (mut output, mut reported) = (tokio::io::stdout(), 0);
    let mut reports = tokio::time::interval(REPORT_INTERVAL);
    let (watcher, mut links) = tokio::sync::mpsc::unbounded_channel();
    _ = nodes.setup().link_watcher.set(watcher);
    loop {
        tokio::select! {
            () = shutdown.cancelled() => return Ok(()),
            line = commands.next_line() => {
                let Some(line) = line.context("cannot read standard input")? else { return Ok(()) };
                if let Err(error) = obey(nodes, &line) {
                    tracing::warn!(error = format!("{error:#}"), "ignored a command");
                }
            }
            Some((name, dispatcher, port)) = links.recv() => {
                output.write_all(format!("link {name} {dispatcher} {port}\n").as_bytes()).await?;
                output.flush().await?;
            }
            _ = reports.tick() => {
                let total = nodes.setup().engine().proofs_made();
                if total != std::mem::replace(&mut reported, total) {
                    output.write_all(format!("proofs {total}\n").as_bytes()).await?;
                    output.flush().await?;
                }
            }
        }
    }
}

fn obey(nodes: &mut Nodes, line: &str) -> Result<()> {
    match line.split_once(' ') {
        Some(("start", name)) => nodes.start(name)?,
        Some(("drain", name)) => nodes.drain(name),
        Some(("kill", name)) => nodes.kill(name),
        Some(("pause", name)) => nodes.set_paused(name, true),
        Some(("resume", name)) => nodes.set_paused(name, false),
        _ => bail!("{line:?} is not start, drain, kill, pause or resume, then a name"),
    }
    Ok(())
}
