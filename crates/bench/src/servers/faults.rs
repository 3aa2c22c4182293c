//! Inflicts a workload's faults from outside the servers.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use tally_node::{Peer, Role};
use tokio::task::{block_in_place, spawn_blocking};

use super::{Servers, disk::DiskCopy};
use crate::{
    clock::Clock,
    draws::{Purpose, Stream, stream},
    record::Struck,
    workload::{Action, Fault, Ms, Target, Workload, ms},
};

/// The bulk of a disk is copied this long before the moment that the copy is of.
const COPY_LEAD_MS: [Ms; 2] = [15_000, 2_000];
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const FREEZE_POLL: Duration = Duration::from_micros(200);
const FREEZE_POLLS: usize = 1000;

/// Returns when the run ends, with the faults that happened.
pub async fn inflict(
    servers: Arc<Servers>,
    workload: &Workload,
    clock: Clock,
) -> Result<Vec<Struck>> {
    let faults = Arc::new(Faults {
        servers,
        clock,
        ailing: Mutex::default(),
    });
    let due = (0..)
        .zip(&workload.faults)
        .filter(|(_, fault)| ms(fault.at_s.0) <= workload.schedule_end());
    let each = due.map(|(number, &fault)| {
        let (rng, run_end) = (
            stream(workload.seed, Purpose::Fault, number),
            workload.run_end(),
        );
        let task = tokio::spawn(faults.clone().run(number, fault, rng, run_end));
        let task = tokio_util::task::AbortOnDropHandle::new(task);
        async move {
            task.await?
                .with_context(|| format!("cannot inflict fault {}", number + 1))
        }
    });
    let mut struck = try_join_all(each).await?;
    struck.sort_by_key(|fault| fault.at_ms);
    Ok(struck)
}

struct Faults {
    servers: Arc<Servers>,
    clock: Clock,
    /// The nodes under a fault now.
    ailing: Mutex<BTreeMap<Peer, Action>>,
}

#[derive(Default)]
struct Victims {
    nodes: Vec<Peer>,
    provers: Vec<u32>,
}

impl Faults {
    async fn run(
        self: Arc<Self>,
        number: u64,
        fault: Fault,
        mut rng: Stream,
        run_end: Ms,
    ) -> Result<Struck> {
        let (at, action) = (ms(fault.at_s.0), fault.action);
        let copies = self
            .servers
            .cluster
            .dir()
            .join(format!("old-disks-{number}"));
        if action == Action::OldDisk {
            let copy = |node| {
                self.clone()
                    .copy_disk(node, copies.join(format!("{node}")), at / 2)
            };
            try_join_all(self.candidates(fault.target).into_iter().map(copy)).await?;
        }
        self.clock.sleep_until(at).await;
        let victims = self.choose(&fault, &mut rng).await;
        let at_ms = self.clock.now();
        block_in_place(|| self.strike(&fault, &victims, copies))?;

        let until = fault
            .for_s
            .map(|length| at.saturating_add(ms(length.0)))
            .filter(|&until| until < run_end);
        if let Some(until) = until {
            self.clock.sleep_until(until).await;
            block_in_place(|| self.undo(action, &victims))?;
        }
        let (hit, replica) = match (&victims.nodes[..], victims.provers.len()) {
            ([], 0) => ("nothing: no target was healthy".to_owned(), None),
            ([], provers) => (format!("{provers} of them"), None),
            ([node], 0) => (
                node.to_string(),
                (node.role == Role::Replica).then_some(node.index),
            ),
            (nodes, provers) => (
                format!("{} servers and {provers} provers", nodes.len()),
                None,
            ),
        };
        Ok(Struck {
            at_ms,
            role: fault.target,
            action,
            hit,
            replica,
            undone_ms: until,
        })
    }

    fn candidates(&self, target: Target) -> Vec<Peer> {
        let cluster = &self.servers.cluster;
        match target {
            Target::Leader | Target::Follower => cluster.nodes_of(Role::Replica),
            Target::FrontDoor => cluster.nodes_of(Role::Gateway),
            Target::Coordinator => cluster.nodes_of(Role::Dispatcher),
            Target::Provers => Vec::new(),
            Target::Everything => cluster.pids().into_iter().map(|(node, _)| node).collect(),
        }
    }

    async fn choose(&self, fault: &Fault, rng: &mut Stream) -> Victims {
        let (cluster, mut nodes) = (&self.servers.cluster, self.candidates(fault.target));
        nodes.retain(|node| !self.ailing.lock().contains_key(node) && cluster.pid(*node).is_some());
        if matches!(fault.target, Target::Provers | Target::Everything) {
            let serving = self.servers.pool.serving();
            let share = fault.share.map_or(1.0, |share| share.0);
            // Less a rounding error, or 7% of 100 would be 8.
            let count = (serving.len() as f64 * share - 1e-9).ceil() as usize;
            return Victims {
                nodes,
                provers: serving.sample(rng, count).copied().collect(),
            };
        }
        let ask = async |&node: &Peer| {
            let status = tokio::time::timeout(STATUS_TIMEOUT, cluster.status(node))
                .await
                .ok()?
                .ok()?;
            (status.ready && status.leader == (fault.target == Target::Leader)).then_some(node)
        };
        let fitting: Vec<_> = join_all(nodes.iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .collect();
        let choices = if fitting.is_empty() { nodes } else { fitting };
        Victims {
            nodes: choices.choose(rng).into_iter().copied().collect(),
            ..Victims::default()
        }
    }

    fn strike(&self, fault: &Fault, victims: &Victims, copies: PathBuf) -> Result<()> {
        let Servers {
            cluster,
            pool,
            links,
            ..
        } = &*self.servers;
        if fault.target == Target::Everything {
            cluster.kill_all();
        }
        for &prover in &victims.provers {
            // A prover has no disk, and talks only to other servers.
            match (fault.action, fault.for_s) {
                (Action::Pause | Action::Partition, _) => pool.pause(prover)?,
                (_, Some(_)) => pool.kill(prover)?,
                (_, None) => pool.lose(prover)?,
            }
        }
        for &node in &victims.nodes {
            self.ailing.lock().insert(node, fault.action);
            match fault.action {
                Action::Pause => cluster.pause(node)?,
                Action::Partition => links.cut_off(node),
                Action::Kill | Action::WipeDisk | Action::OldDisk => cluster.kill(node),
            }
            if matches!(fault.action, Action::WipeDisk | Action::OldDisk) {
                cluster.wipe(node)?;
            }
            if fault.action == Action::OldDisk {
                fs::rename(
                    copies.join(node.to_string()),
                    cluster.folder(node)?.data_dir(),
                )?;
            }
        }
        if copies.exists() {
            fs::remove_dir_all(copies)?;
        }
        Ok(())
    }

    fn undo(&self, action: Action, victims: &Victims) -> Result<()> {
        let Servers {
            cluster,
            pool,
            links,
            ..
        } = &*self.servers;
        for &node in &victims.nodes {
            let mut ailing = self.ailing.lock();
            ailing.remove(&node);
            match (action, cluster.pid(node)) {
                (Action::Partition, _) => links.heal(node),
                (Action::Pause, Some(_)) => cluster.resume(node)?,
                (_, None) => cluster.start(node)?,
                (_, Some(_)) => {}
            }
        }
        victims.provers.iter().try_for_each(|&prover| match action {
            Action::Pause | Action::Partition => pool.resume(prover),
            _ => pool.restart(prover),
        })
    }

    async fn copy_disk(self: Arc<Self>, node: Peer, to: PathBuf, at: Ms) -> Result<()> {
        let mut copy = DiskCopy::new(self.servers.cluster.folder(node)?.data_dir(), to);
        for lead in COPY_LEAD_MS {
            self.clock.sleep_until(at.saturating_sub(lead)).await;
            copy = spawn_blocking(move || copy.copy_files_at_rest().map(|()| copy)).await??;
        }
        self.clock.sleep_until(at).await;
        let finish = move || {
            let moment = self.while_frozen(node, || copy.read_changes())??;
            Ok(copy.finish(moment)?)
        };
        spawn_blocking(finish).await?
    }

    /// Holds off other faults meanwhile, and so freezes one node at a time.
    fn while_frozen<T>(&self, node: Peer, work: impl FnOnce() -> T) -> Result<T> {
        let (cluster, ailing) = (&self.servers.cluster, self.ailing.lock());
        let Some(pid) = cluster
            .pid(node)
            .filter(|_| ailing.get(&node) != Some(&Action::Pause))
        else {
            return Ok(work());
        };
        let started = std::time::Instant::now();
        cluster.pause(node)?;
        wait_until_stopped(Pid::from_u32(pid));
        let result = work();
        cluster.resume(node)?;
        eprintln!(
            "froze {node} for {} ms to copy its disk",
            started.elapsed().as_millis()
        );
        Ok(result)
    }
}

/// A signal takes effect only when its process next runs.
fn wait_until_stopped(pid: Pid) {
    let Ok(mut system) = System::new() else {
        return;
    };
    for _ in 0..FREEZE_POLLS {
        let nothing = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, nothing);
        if system
            .process(pid)
            .is_none_or(|process| process.status() == ProcessStatus::Stop)
        {
            return;
        }
        std::thread::sleep(FREEZE_POLL);
    }
}
