//! `tally up`: a whole network on this machine, left running.

use std::{
    collections::HashMap,
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tally_cluster::{Layout, LocalCluster, Operator, Place, Shape};
use tally_node::{ClientFile, Peer, Role, SecretName, files};
use tally_scaler::{LocalPool, LocalPoolSpec};
use tokio::net::TcpListener;

use crate::{init::NetworkArgs, process};

/// Every node of the pool runs from this one folder.
const POOL: Peer = Peer::prover(0);
const PAGE_PORT: &str = "page-port";
const HOST: &str = "host";
const PIDS: &str = "pids";
const WATCH_PERIOD: Duration = Duration::from_millis(250);
/// In the alarm of a replica that waits for that command.
const RESUME: &str = "tally backup resume";
/// Keeps a node that cannot start from flooding the terminal.
const RESTART_GAP: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder. The first run makes the network, and later ones go on with its data.
    #[arg(long)]
    dir: PathBuf,
    /// The fewest provers that the scaler keeps.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    provers: u32,
    /// The most provers that the scaler orders.
    #[arg(long, default_value_t = 8)]
    max_provers: u32,
    /// From ordering a prover to its first job.
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    join_delay: u32,
    /// For a new network that may grow onto other machines: the name or address by which they reach
    /// this one. Its ports count up from 7400 [default: free ports on loopback]
    #[arg(long, conflicts_with = "public_host")]
    host: Option<String>,
    /// Open only the gateways to other machines, which reach this one by this name or address.
    #[arg(long, value_name = "HOST")]
    public_host: Option<String>,
    /// Where to serve the live page [default: its last port on loopback, or else a free one]
    #[arg(long, value_name = "IP:PORT")]
    page: Option<SocketAddr>,
    #[command(flatten)]
    network: NetworkArgs,
    /// 3 or 5.
    #[arg(long, default_value_t = Shape::default().replicas)]
    replicas: u32,
    /// How many mirrors answer reads in place of the replicas.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=16))]
    mirrors: u32,
}

pub async fn run(args: Args) -> Result<()> {
    let shutdown = process::shutdown_token()?;
    let _lock = lock(&args.dir)?;
    let named_page = args.page.map(tally_node::bind).transpose()?;
    let mut cluster = open_or_create(&args)?;
    let home = Home::of(&args.dir);
    for node in cluster.leave_out_nodes_elsewhere(|it| home.has(it)).await {
        println!("{node} runs elsewhere, so this command does not start it.");
    }
    cluster.operator().renew_expiring()?;
    cluster.operator().update_all_contacts()?;
    let page = named_page.map_or_else(|| bind_page(&args.dir), Ok)?;
    expose_gateways(&cluster, args.public_host.as_deref())?;
    let pool = start_pool(&args, &cluster).await?;
    let serve = async {
        start(&cluster, &args.dir).await?;
        if let Err(error) = cluster.operator().raise_least_release().await
            && let Some(warning) = crate::upgrade::unfinished(cluster.operator())?
        {
            println!("{warning} It cannot finish now: {error:#}");
        }
        let timing = crate::tier::Timing::default();
        if let Err(error) = timing.end_revoked_certificates(cluster.operator()).await {
            println!("Run `tally upgrade` later: {error:#}");
        }
        print_guide(&cluster, &args.dir, page.local_addr()?);
        tokio::select! {
            served = tally_page::serve(page, cluster.operator().clone()) => served,
            kept = keep_running(&cluster, &pool, &home) => kept,
        }
    };
    if let Some(ended) = shutdown.run_until_cancelled(serve).await {
        return ended;
    }
    println!("Stopping.");
    _ = note_pids(&args.dir, &[]);
    // The gateways need provers to finish the payments that they have accepted.
    let (cluster_stopped, pool_stopped) = (cluster.stop_all().await, pool.stop().await);
    cluster_stopped.and(pool_stopped)
}

/// The host whose nodes this command runs. A folder that another command made names none.
struct Home(Option<String>);

impl Home {
    fn of(dir: &Path) -> Self {
        Self(files::read_text(&dir.join(HOST)).ok())
    }

    fn has(&self, place: &Place) -> bool {
        (self.0.as_ref()).map_or(place.is_loopback(), |host| *host == place.host)
    }
}

/// Giving up lost blocks cannot be undone, so it waits for the operator to order that.
async fn start(cluster: &LocalCluster, dir: &Path) -> Result<()> {
    // Until a new network has begun, its replicas' alarms name a resume too.
    if tally_node::FirstStart::of(cluster.operator().folder()).is_granted(Peer::replica(0)) {
        return cluster.start_all().await;
    }
    let waiting = async || {
        let reports = cluster.operator().reports().await.into_iter();
        let mut alarms = reports.filter_map(|it| it.status.alarm);
        alarms.find(|it| it.contains(RESUME))
    };
    let found_waiting = async {
        while waiting().await.is_none() {
            tokio::time::sleep(WATCH_PERIOD).await;
        }
    };
    let mut starting = std::pin::pin!(cluster.start_all());
    tokio::select! {
        started = &mut starting => return started,
        () = found_waiting => {}
    }
    let (tally, dir) = (program(), quote(dir));
    match cluster.operator().notary_head().await {
        Ok(_) => {
            println!(
                "Most replicas have restored, old or empty disks. To go on without the blocks that"
            );
            println!(
                "they lack, run this in another terminal:\n\n  {tally} backup resume --dir {dir}\n"
            );
        }
        Err(why) => {
            println!("The replicas may have been rolled back, and {why}.");
            println!(
                "Put it back, or run this in another terminal:\n\n  {tally} backup resume --force --dir {dir}\n"
            );
        }
    }
    // Data from before there was a notary raises that alarm too, until the start has founded one.
    if starting.await.is_ok() {
        return Ok(());
    }
    while waiting().await.is_some() {
        tokio::time::sleep(WATCH_PERIOD).await;
    }
    cluster.start_all().await
}

/// An open page, or a bookmark, then works after a restart.
fn bind_page(dir: &Path) -> Result<TcpListener> {
    let (noted, on) = (dir.join(PAGE_PORT), |port| {
        (Ipv4Addr::LOCALHOST, port).into()
    });
    let last = files::read_text(&noted).and_then(|text| Ok(text.trim().parse()?));
    let listener = last.and_then(|port| tally_node::bind(on(port)));
    let listener = listener.or_else(|_| tally_node::bind(on(0)))?;
    files::write_public(&noted, format!("{}\n", listener.local_addr()?.port()))?;
    Ok(listener)
}

fn lock(dir: &Path) -> Result<File> {
    let open = || std::fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let folder = open().with_context(|| format!("cannot use {} as a folder", dir.display()))?;
    ensure!(
        folder.try_lock().is_ok(),
        "`tally up` is already running in {}",
        dir.display()
    );
    Ok(folder)
}

fn open_or_create(args: &Args) -> Result<LocalCluster> {
    let program = std::env::current_exe()?;
    if args.dir.join(ClientFile::FILE_NAME).exists() {
        let places = Operator::open(&args.dir)?.layout().0.clone();
        let home = Home::of(&args.dir);
        ensure!(
            places.iter().any(|place| home.has(place)),
            "the network in {} is for other machines",
            args.dir.display()
        );
        println!(
            "Going on with the network in {}. Options for a new network do not apply.",
            args.dir.display()
        );
        LocalCluster::open(&program, &args.dir)
    } else {
        let shape = Shape {
            replicas: args.replicas,
            mirrors: args.mirrors,
            provers: 1,
            scaler: true,
            ..Shape::default()
        };
        let spec = args.network.spec()?;
        let created = match &args.host {
            Some(host) => {
                let nodes = shape.peers().map(|it| (it.role, &**host));
                let layout = Layout::on_hosts(nodes, Layout::DEFAULT_FIRST_PORT)?;
                tally_cluster::init(&args.dir, layout, spec)?;
                LocalCluster::open(&program, &args.dir)?
            }
            None => LocalCluster::create(&program, &args.dir, shape, spec)?,
        };
        let home = &created.operator().layout().place(POOL)?.host;
        files::write_public(&args.dir.join(HOST), home)?;
        // The scaler runs the provers, so they are not among the nodes that we start and watch.
        created.operator().clone().forget(POOL)?;
        // `created` holds the ports until this does.
        LocalCluster::open(&program, &args.dir)
    }
}

/// Done at every start, so that leaving out `--public-host` closes the gateways again.
fn expose_gateways(cluster: &LocalCluster, public_host: Option<&str>) -> Result<()> {
    for node in cluster.nodes_of(Role::Gateway) {
        let place = cluster.operator().layout().place(node)?;
        let place = public_host.map_or(Ok(place.clone()), |host| place.on_host(host))?;
        let mut folder = cluster.folder(place.node)?;
        folder.config.listen = place.port.map(|port| place.listen_on(port));
        folder.save_config()?;
    }
    cluster.operator().set_public_host(public_host)
}

async fn start_pool(args: &Args, cluster: &LocalCluster) -> Result<LocalPool> {
    let delay = Duration::from_secs(args.join_delay.into());
    let scaler = cluster.nodes_of(Role::Scaler).pop();
    // A drill's first prover has a higher number if the real network had dismissed some.
    let mut folders = (0..=u16::MAX).map(|it| cluster.folder_path(Peer::prover(it.into())));
    let prover_dir = folders
        .find(|it| it.exists())
        .context("the network has no prover's folder")?;
    LocalPool::start(LocalPoolSpec {
        program: std::env::current_exe()?,
        prover_dirs: vec![prover_dir],
        log: pool_log(cluster),
        scaler_dir: scaler.map(|scaler| cluster.folder_path(scaler)),
        min: args.provers,
        at_start: args.provers,
        max: args.max_provers.max(args.provers),
        join_delay: delay..=delay,
        seed: 0,
    })
    .await
}

/// Starts any node again that ends, so that a reader can kill one and watch the network recover.
/// One that has been moved or revoked stays stopped.
async fn keep_running(cluster: &LocalCluster, pool: &LocalPool, home: &Home) -> Result<()> {
    let (mut restarted, mut kept) = (HashMap::<Peer, Instant>::new(), cluster.nodes());
    let mut noted = Vec::new();
    loop {
        let pids = cluster.pids();
        if pids != noted && note_pids(cluster.dir(), &pids).is_ok() {
            noted = pids;
        }
        tokio::time::sleep(WATCH_PERIOD).await;
        let has_left = |node| {
            let now = Operator::open(cluster.dir());
            now.is_ok_and(|now| !now.layout().place(node).is_ok_and(|it| home.has(it)))
        };
        for node in kept.extract_if(.., |it| cluster.pid(*it).is_none() && has_left(*it)) {
            println!("{node} has left this machine, so this command no longer runs it.");
        }
        let ended = kept
            .iter()
            .copied()
            .filter(|&node| cluster.pid(node).is_none());
        for node in ended.chain(pool.failure().map(|_| POOL)) {
            if (restarted.get(&node)).is_some_and(|at| at.elapsed() < RESTART_GAP) {
                continue;
            }
            restarted.insert(node, Instant::now());
            let (name, log, started) = match node {
                POOL => (
                    "The provers' process".to_owned(),
                    pool_log(cluster),
                    pool.restart_all(),
                ),
                _ => (
                    node.to_string(),
                    cluster.log_path(node),
                    cluster.start(node),
                ),
            };
            match started {
                Ok(()) => println!(
                    "{name} ended, and is starting again. See {}.",
                    log.display()
                ),
                Err(error) => println!("{name} ended, and cannot start again yet: {error:#}"),
            }
        }
    }
}

/// A file for each running node, so that it can be stopped by name.
fn note_pids(dir: &Path, pids: &[(Peer, u32)]) -> Result<()> {
    let folder = dir.join(PIDS);
    std::fs::create_dir_all(&folder)?;
    for (node, pid) in pids {
        files::write_public(&folder.join(node.to_string()), format!("{pid}\n"))?;
    }
    for file in std::fs::read_dir(folder)?.flatten() {
        if !pids.iter().any(|it| file.file_name() == *it.0.to_string()) {
            std::fs::remove_file(file.path())?;
        }
    }
    Ok(())
}

fn pool_log(cluster: &LocalCluster) -> PathBuf {
    cluster.dir().join("logs").join("provers.log")
}

fn quote(path: &Path) -> String {
    shell_words::quote(&path.to_string_lossy()).into_owned()
}

/// As the user typed it.
fn program() -> String {
    let typed = std::env::args_os().next();
    quote(&typed.map_or("tally".into(), PathBuf::from))
}

fn print_guide(cluster: &LocalCluster, dir: &Path, page: SocketAddr) {
    let tally = program();
    let [network, issuer, alice] =
        [ClientFile::FILE_NAME, "issuer.wallet", "alice.wallet"].map(|name| quote(&dir.join(name)));
    let key = cluster
        .operator()
        .folder()
        .secret_path(SecretName::Issuer.file_name());
    println!("Tally is up. Ctrl-C stops it and keeps its data.\n");
    println!("Live page: http://{page}/");
    println!("Nodes:     {tally} status --dir {}", quote(dir));
    println!("Logs:      {}", dir.join("logs").display());
    if key.exists() {
        let key = quote(&key);
        println!(
            "\nMake a first payment, in another terminal:\n
  {tally} wallet --wallet {issuer} new --network {network} --issuer-key {key}
  {tally} wallet --wallet {alice} new --network {network}
  {tally} wallet --wallet {issuer} mint 1000
  {tally} wallet --wallet {issuer} pay \"$({tally} wallet --wallet {alice} address)\" 250
  {tally} wallet --wallet {alice} claim
  {tally} wallet --wallet {alice} balance\n"
        );
    }
}
