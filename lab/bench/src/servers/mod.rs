//! The cluster that a run starts for itself.

mod disk;
mod faults;
mod proxy;
mod settings;
mod watch;

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tally_cluster::{Funded, LocalCluster, NetworkSpec, Operator, Shape};
use tally_dispatch::PoolAdmin;
use tally_node::{NodeFolder, Peer, ProveMode, ProverConfig, Role};
use tally_protocol::Grant;
use tally_prover::Host;
use tally_scaler::{LocalPool, LocalPoolSpec, seed_history};
use tokio::{runtime::Handle, task::block_in_place};

pub use faults::inflict;
pub use proxy::Switchboard;
pub use settings::Settings;
pub use watch::watch;

use crate::{
    clock::Clock,
    history::{Growth, History},
    workload::{Fault, Target, Workload, Zones},
};

const POOL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);
const SCALER: Peer = Peer::new(Role::Scaler, 0);

/// Dropping it kills every process.
pub struct Servers {
    pub cluster: LocalCluster,
    pub history: History,
    pool: LocalPool,
    slots_per_prover: u32,
    zones: Zones,
    links: Arc<Switchboard>,
    settings: Settings,
}

impl Servers {
    /// Returns once every server is ready and the first provers have joined.
    pub async fn start(
        workload: &Workload,
        dir: &Path,
        funded: Funded,
        settings: &Settings,
        growth: &Growth,
    ) -> Result<Self> {
        let program = std::env::current_exe()?;
        let (provers, slots) = (workload.provers, workload.slots_per_prover.0);
        let loses_provers = workload
            .faults
            .iter()
            .any(|f| f.target == Target::Provers && f.for_s.is_none());
        let zones = workload.zones;
        let shape = Shape {
            replicas: workload.replicas.0,
            gateways: settings.gateways(zones.count(), workload.gateways),
            dispatchers: (workload.dispatchers.map(|it| it.0))
                .unwrap_or(Shape::default().dispatchers.max(zones.count())),
            provers: zones.count(),
            mirrors: workload.mirrors.into(),
            scaler: provers.min < provers.max || loses_provers,
        };
        let links = Arc::new(Switchboard::new(zones));
        let proxied = workload.faults.iter().filter_map(Fault::role_to_proxy);
        let mut spec = settings.spec();
        spec.settings.insert(0, growth.replica_settings());
        let spec = NetworkSpec {
            allow_timer_proofs: workload.prove_mode == ProveMode::Hold
                || workload.generator_proves(),
            prover: ProverConfig {
                slots,
                mode: workload.prove_mode,
            },
            era_size: growth.era_size,
            funded: Some(funded),
            route: Some(links.route(proxied.collect())),
            ..spec
        };
        let cluster = block_in_place(|| {
            LocalCluster::create_in_zones(&program, dir, shape, spec, |node| zones.name_for(node))
        })?;
        let history = block_in_place(|| growth.age(&cluster))?;
        let nodes = cluster.nodes().into_iter();
        let nodes: Vec<_> = nodes
            .filter(|node| !matches!(node.role, Role::Prover | Role::Scaler))
            .collect();
        settings.start(&cluster, &nodes).await?;

        let hosts = cluster.nodes_of(Role::Prover);
        let folders = hosts.iter().map(|&host| cluster.folder(host));
        give_prover_keys(
            cluster.operator(),
            workload,
            &folders.collect::<Result<Vec<_>>>()?,
        )
        .await?;
        let join_delay = workload.join_delay_s;
        let pool = LocalPool::start(LocalPoolSpec {
            program,
            prover_dirs: hosts.iter().map(|&it| cluster.folder_path(it)).collect(),
            log: cluster.log_path(hosts[0]),
            scaler_dir: shape.scaler.then(|| cluster.folder_path(SCALER)),
            min: provers.min,
            at_start: provers.start,
            max: provers.max,
            join_delay: Duration::try_from_secs_f64(join_delay.lo)?
                ..=Duration::try_from_secs_f64(join_delay.hi)?,
            seed: workload.seed as u64,
        });
        let servers = Self {
            pool: block_in_place(|| {
                settings.pinned(Role::Prover, || Handle::current().block_on(pool))
            })?,
            cluster,
            history,
            slots_per_prover: slots,
            zones,
            links,
            settings: settings.clone(),
        };
        servers.wait_for_provers(provers.start).await?;
        Ok(servers)
    }

    async fn wait_for_provers(&self, count: u32) -> Result<()> {
        let admin = PoolAdmin::connect(self.cluster.operator().folder())?;
        let deadline = Instant::now() + POOL_TIMEOUT;
        loop {
            let reports = admin.figures().await.into_iter().flatten();
            let serving: u32 = reports.map(|report| report.figures.provers_serving).sum();
            if serving >= count {
                return Ok(());
            }
            ensure!(
                self.pool.failure().is_none() && Instant::now() < deadline,
                "only {serving} of {count} provers joined the pool"
            );
            tokio::time::sleep(POLL).await;
        }
    }

    /// The scaler starts with the schedule, so that it orders nothing during the set-up.
    pub async fn start_scaler(&self, workload: &Workload, clock: Clock) -> Result<()> {
        if self.cluster.nodes().contains(&SCALER) {
            let days: Vec<_> = workload.history.iter().map(|day| day.0.clone()).collect();
            seed_history(&self.cluster.folder_path(SCALER), &days, clock.wall_start)?;
            clock.sleep_until(0).await;
            self.start_node(SCALER)?;
        }
        Ok(())
    }

    /// Brings back every replica that a fault has left out, so that the audit can read them all.
    pub fn revive_replicas(&self) -> Result<()> {
        self.links.heal_all();
        let replicas = self.cluster.nodes_of(Role::Replica);
        replicas.into_iter().try_for_each(|node| self.revive(node))
    }

    fn start_node(&self, node: Peer) -> Result<()> {
        self.settings.pinned(node.role, || self.cluster.start(node))
    }

    fn revive(&self, node: Peer) -> Result<()> {
        self.links.heal(node);
        // A blackout may have killed a node that was only paused or cut off.
        match self.cluster.pid(node) {
            Some(_) => self.cluster.resume(node),
            None => self.start_node(node),
        }
    }

    pub fn crashes(&self) -> Vec<String> {
        let exits = self
            .cluster
            .unordered_exits()
            .into_iter()
            .map(|exit| exit.to_string());
        exits.chain(self.pool.failure()).collect()
    }

    fn processes(&self) -> Vec<(Role, u32)> {
        let nodes = self
            .cluster
            .pids()
            .into_iter()
            .map(|(node, pid)| (node.role, pid));
        nodes
            .chain(self.pool.pids().into_iter().map(|pid| (Role::Prover, pid)))
            .collect()
    }
}

/// Each node that is hosted from one of `folders` then signs with a key of its own.
pub async fn give_prover_keys(
    operator: &Operator,
    workload: &Workload,
    folders: &[NodeFolder],
) -> Result<()> {
    let grants = vec![Grant::Prover; workload.provers.max as usize];
    let keys = operator.issue_keys(&grants).await?;
    folders.iter().try_for_each(|it| Host::give_keys(it, &keys))
}
