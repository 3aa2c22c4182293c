//! Runs one server role from its folder.

use std::{
    backtrace::Backtrace,
    convert::Infallible,
    env,
    ffi::{CString, OsString},
    net::SocketAddr,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tally_node::{NodeFolder, Role, fullness, logs, monitor, status, threads};
use tally_replica::StartOver;
use tally_timing::PROOF;
use tokio_util::sync::CancellationToken;

use crate::process;

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, as made by `tally init`.
    #[arg(long)]
    dir: PathBuf,
    /// Serve metrics and status here instead of at the address in node.toml.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Serve no metrics or status, as when many provers share one folder on one machine.
    #[arg(long, conflicts_with = "metrics")]
    no_metrics: bool,
    /// Answer /live and /ready here, in plain HTTP and to anyone, for an orchestrator's probes.
    #[arg(long, value_name = "IP:PORT")]
    probes: Option<SocketAddr>,
    /// Exit when standard input closes, so that a supervisor's death leaves nothing behind.
    #[arg(long)]
    supervised: bool,
}

pub async fn run(
    role: Role,
    args: Args,
    node: impl AsyncFnOnce(NodeFolder, CancellationToken) -> Result<()>,
) -> Result<()> {
    logs::init("info,openraft=error,raft_log=warn,chunked_wal=warn");
    if args.supervised {
        exit_with_supervisor();
    }
    abort_on_panic();
    if let Some(turn) = longest_turn(role) {
        threads::start(turn)?;
    }
    let shutdown = process::shutdown_token()?;
    let folder = NodeFolder::open(&args.dir)?;
    let peer = folder.peer();
    ensure!(
        peer.role == role,
        "{} is the folder of {peer}, not of a {role}",
        args.dir.display()
    );
    let _keys = folder.keep_up_to_date()?;
    if let Some(address) = args.probes {
        tokio::spawn(monitor::serve_probes(tally_node::bind(address)?));
    }
    if let Some(address) = args
        .metrics
        .or(folder.config.metrics)
        .filter(|_| !args.no_metrics)
    {
        let (listener, tls) = (tally_node::bind(address)?, folder.tls.clone());
        tokio::spawn(async move {
            if let Err(error) = monitor::serve(listener, &tls).await {
                tracing::error!(error = format!("{error:#}"), "the metrics port stopped");
            }
        });
    }
    // A prover's limit is its slots, which the dispatchers count.
    if !matches!(role, Role::Prover | Role::Scaler) {
        let has_data = matches!(role, Role::Replica | Role::Mirror);
        fullness::start(has_data.then(|| folder.data_dir()))?;
    }
    tracing::info!(node = %peer, version = env!("CARGO_PKG_VERSION"), "starting");
    tokio::spawn(status::log_changes());
    match node(folder, shutdown).await {
        Err(error) if error.is::<StartOver>() => match start_over().context(error)? {},
        ended => ended?,
    }
    tracing::info!(node = %peer, "stopped");
    Ok(())
}

/// Keeps the process's id and standard streams, so a supervisor sees nothing. It returns only if
/// that fails.
fn start_over() -> Result<Infallible> {
    tracing::info!("starting again");
    logs::flush();
    let for_c = |text: OsString| CString::new(text.into_vec());
    let args = env::args_os().map(for_c).collect::<Result<Vec<_>, _>>()?;
    // An upgrade may have replaced the program's file. The link still leads to this program, but
    // would make "exe" the process's name.
    let program = Some(env::current_exe()?).filter(|it| it.exists());
    let program = program.unwrap_or_else(|| "/proc/self/exe".into());
    // `Command::exec` would first let SIGPIPE kill the process, whose threads still write to sockets.
    Ok(nix::unistd::execv(&for_c(program.into())?, &args)?)
}

/// For the roles that have a home thread. A payment waits for half a turn each time that it enters
/// one: twice at a gateway and twice at a dispatcher. In a replica only reads wait for it.
fn longest_turn(role: Role) -> Option<Duration> {
    match role {
        Role::Gateway => Some(PROOF / 80),
        Role::Dispatcher => Some(PROOF / 100),
        Role::Replica | Role::Mirror => Some(PROOF / 50),
        _ => None,
    }
}

/// The supervisor holds the other end of standard input, which closes however it dies.
fn exit_with_supervisor() {
    std::thread::spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(1);
    });
}

/// A node that lost one task would look alive and do half its job; a dead one is failed over.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        logs::say(format_args!("{panic}\n{}", Backtrace::capture()));
        logs::flush();
        std::process::abort();
    }));
}
