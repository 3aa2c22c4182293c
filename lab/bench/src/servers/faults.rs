//! Inflicts a workload's faults from outside the servers.

mod victims;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tally_node::{Peer, Role};
use tokio::task::{block_in_place, spawn_blocking};

use super::{
    Servers,
    disk::DiskCopy,
    proxy::{Harm, prover_link},
};
use crate::{
    clock::Clock,
    draws::{Purpose, Stream, stream},
    record::InflictedFault,
    workload::{Action, Fault, Ms, Target, Workload, Zone, ms},
};

/// The bulk of a disk is copied this long before the moment that the copy is of.
const COPY_LEAD_MS: [Ms; 2] = [15_000, 2_000];
/// A slow process runs for the last `SLOW_AWAKE_MS` of each period.
const SLOW_PERIOD_MS: Ms = 100;
const SLOW_AWAKE_MS: Ms = 10;

/// Returns when the run ends, with the faults that happened.
pub async fn inflict(
    servers: Arc<Servers>,
    workload: &Workload,
    clock: Clock,
) -> Result<Vec<InflictedFault>> {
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
    /// Theirs, if the fault is of a whole zone.
    zone: Option<Zone>,
}

impl Victims {
    /// For a fault that leaves a zone's processes alone, and harms only its links to the others.
    fn harm_to_zone(&self, action: Action) -> Option<(Zone, Harm)> {
        self.zone.zip(match action {
            Action::Partition => Some(Harm::CutOff),
            Action::SlowLink => Some(Harm::Slow(Arc::default())),
            _ => None,
        })
    }
}

impl Faults {
    async fn run(
        self: Arc<Self>,
        number: u64,
        fault: Fault,
        mut rng: Stream,
        run_end: Ms,
    ) -> Result<InflictedFault> {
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
        let leader = async {
            match action {
                Action::CutFromLeader => self.find_leader().await,
                _ => None,
            }
        };
        let (statuses, leader) = tokio::join!(self.ask_statuses(fault.target), leader);
        let (at_ms, victims) = block_in_place(|| {
            // One lock spans both steps, so that simultaneous faults never share a victim.
            let mut ailing = self.ailing.lock();
            let victims = self.choose(&fault, &statuses, &ailing, &mut rng);
            ailing.extend(victims.nodes.iter().map(|&node| (node, action)));
            let at_ms = self.clock.now();
            if action == Action::CutFromLeader {
                self.cut_from_leader(&victims, leader, &mut rng);
            }
            (self.strike(&fault, &victims, &copies)).map(|()| (at_ms, victims))
        })?;
        if copies.exists() {
            spawn_blocking(move || fs::remove_dir_all(copies)).await??;
        }

        let until = fault
            .for_s
            .map(|length| at.saturating_add(ms(length.0)))
            .filter(|&until| until < run_end);
        if action == Action::Slow {
            self.limp(&victims, at_ms..until.unwrap_or(run_end)).await?;
        }
        if action == Action::SlowLink && fault.target == Target::Provers {
            self.slow_provers_links(&victims.provers, at_ms..until.unwrap_or(run_end))
                .await;
        }
        if let Some(until) = until {
            self.clock.sleep_until(until).await;
            block_in_place(|| self.undo(action, &victims))?;
        }
        let (hit, replica) = match (&victims.nodes[..], victims.provers.len()) {
            (nodes, _) if let Some(zone) = victims.zone => {
                let replica = nodes.iter().find(|node| node.role == Role::Replica);
                (zone.to_string(), replica.map(|node| node.index))
            }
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
        Ok(InflictedFault {
            at_ms,
            role: fault.target,
            action,
            hit,
            gateways: (victims.nodes.iter())
                .filter(|node| node.role == Role::Gateway)
                .map(|node| node.index)
                .collect(),
            replica,
            undone_ms: until,
        })
    }

    /// Provers have no link to a replica, and the leader none to itself, so they lose nothing.
    fn cut_from_leader(&self, victims: &Victims, leader: Option<Peer>, rng: &mut Stream) {
        let leader = leader.or_else(|| self.candidates(Target::Leader).choose(rng).copied());
        for (&node, leader) in victims.nodes.iter().zip(leader) {
            if node != leader {
                self.servers.links.harm(node, Harm::CutFrom(leader));
            }
        }
    }

    /// Looks once a period for links that they have opened since.
    async fn slow_provers_links(&self, provers: &[u32], during: Range<Ms>) {
        let Servers { pool, links, .. } = &*self.servers;
        let harms: Vec<_> = provers.iter().map(|_| Harm::Slow(Arc::default())).collect();
        let (mut slowed, end) = (BTreeSet::new(), during.end);
        for period in during.step_by(SLOW_PERIOD_MS as usize) {
            for (&prover, harm) in provers.iter().zip(&harms) {
                for (dispatcher, port) in pool.ports(prover) {
                    let link = prover_link(dispatcher, port);
                    if slowed.insert(link) {
                        links.harm(link, harm.clone());
                    }
                }
            }
            self.clock
                .sleep_until((period + SLOW_PERIOD_MS).min(end))
                .await;
        }
        slowed.into_iter().for_each(|link| links.heal(link));
    }

    /// Freezes the victims for most of each period, and leaves them awake at the end.
    async fn limp(&self, victims: &Victims, during: Range<Ms>) -> Result<()> {
        let Servers { cluster, pool, .. } = &*self.servers;
        let set_frozen = |frozen: bool| {
            let _no_other_fault = self.ailing.lock();
            // A blackout may have killed it.
            for &node in victims
                .nodes
                .iter()
                .filter(|&&it| cluster.pid(it).is_some())
            {
                match frozen {
                    true => cluster.pause(node)?,
                    false => cluster.resume(node)?,
                }
            }
            victims.provers.iter().try_for_each(|&prover| match frozen {
                true => pool.pause(prover),
                false => pool.resume(prover),
            })
        };
        let end = during.end;
        for period in during.step_by(SLOW_PERIOD_MS as usize) {
            block_in_place(|| set_frozen(true))?;
            let wake = period + SLOW_PERIOD_MS - SLOW_AWAKE_MS;
            self.clock.sleep_until(wake.min(end)).await;
            block_in_place(|| set_frozen(false))?;
            self.clock
                .sleep_until((period + SLOW_PERIOD_MS).min(end))
                .await;
        }
        Ok(())
    }

    fn strike(&self, fault: &Fault, victims: &Victims, copies: &Path) -> Result<()> {
        let Servers {
            cluster,
            pool,
            links,
            ..
        } = &*self.servers;
        if let Some((zone, harm)) = victims.harm_to_zone(fault.action) {
            links.harm(zone, harm);
            return Ok(());
        }
        if fault.target == Target::Everything {
            cluster.kill_all();
        }
        for &prover in &victims.provers {
            // A prover has no disk, and talks only to other servers.
            match (fault.action, fault.for_s) {
                (Action::Pause | Action::Partition, _) => pool.pause(prover)?,
                (Action::Slow | Action::SlowLink | Action::CutFromLeader, _) => {}
                (_, Some(_)) => pool.kill(prover)?,
                (_, None) => pool.lose(prover)?,
            }
        }
        for &node in &victims.nodes {
            match fault.action {
                Action::Slow | Action::CutFromLeader => {}
                Action::SlowLink => links.harm(node, Harm::Slow(Arc::default())),
                Action::Pause => cluster.pause(node)?,
                Action::Partition => links.harm(node, Harm::CutOff),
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
        Ok(())
    }

    fn undo(&self, action: Action, victims: &Victims) -> Result<()> {
        let pool = &self.servers.pool;
        if let Some(zone) = victims.zone {
            self.servers.links.heal(zone);
        }
        for &node in &victims.nodes {
            let mut ailing = self.ailing.lock();
            ailing.remove(&node);
            self.servers.revive(node)?;
        }
        victims.provers.iter().try_for_each(|&prover| match action {
            Action::Slow | Action::SlowLink | Action::CutFromLeader => Ok(()),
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
        if cluster.pid(node).is_none() || ailing.get(&node) == Some(&Action::Pause) {
            return Ok(work());
        }
        let started = std::time::Instant::now();
        cluster.pause(node)?;
        let result = work();
        cluster.resume(node)?;
        eprintln!(
            "froze {node} for {} ms to copy its disk",
            started.elapsed().as_millis()
        );
        Ok(result)
    }
}
