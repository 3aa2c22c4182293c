//! A prover node: it takes jobs from a dispatcher, runs the kernel on each witness, and proves it.

pub mod cell;
mod engine;
mod gateways;
mod gather;
mod host;
mod node;
mod nodes;
pub mod slots;
mod timer;

use anyhow::Result;
use tally_node::{NodeFolder, NodeStatus, status};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

pub use engine::Engine;
pub use host::Host;
pub use node::Setup;
pub use nodes::Nodes;

#[derive(clap::Args)]
pub struct ProverArgs {
    /// What the scaler calls this node. The default is the folder's, such as prover-0.
    #[arg(long, env = "TALLY_PROVER_NAME")]
    pub name: Option<String>,
    /// The zone of this machine, if the folder is shared across zones. Its work then stays there.
    #[arg(long, env = "TALLY_ZONE")]
    pub zone: Option<String>,
    /// Host many nodes, as told by lines on standard input: `start`, `drain`, `kill`, `pause` or
    /// `resume`, then a name. For load tests.
    #[arg(long, conflicts_with = "name")]
    pub host: bool,
}

/// Proves until `shutdown`, then finishes the jobs in hand.
pub async fn run(args: ProverArgs, folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let mut setup = Setup::from_folder(&folder, args.zone)?;
    if args.host {
        setup.hosted_keys = host::read_keys(&folder)?;
    }
    let mut nodes = Nodes::new(setup);
    let (setup, stopping) = (nodes.setup(), shutdown.clone());
    status::publish(move || {
        let connected = setup.serving() > 0;
        let state = match (stopping.is_cancelled(), connected) {
            (true, _) => "draining",
            (false, true) => "serving",
            (false, false) => "looking for a dispatcher",
        };
        let (signing_key, pool_key) = setup.engine().public_keys();
        let details = serde_json::json!({
            "proofs_made": setup.engine().proofs_made(),
            "signing_key": signing_key,
            "pool_key": pool_key,
        });
        NodeStatus {
            ready: connected,
            state: state.to_owned(),
            alarm: setup.engine().alarm(),
            details,
            ..NodeStatus::default()
        }
    });
    let (setup, own) = (nodes.setup(), folder.clone());
    let asking = async move { setup.keep_asking_for_charters(&own).await };
    let _asking = AbortOnDropHandle::new(tokio::spawn(asking));
    if args.host {
        host::obey_standard_input(&mut nodes, &shutdown).await?;
    } else {
        nodes.start(&args.name.unwrap_or_else(|| folder.peer().to_string()))?;
        shutdown.cancelled().await;
    }
    nodes.drain_all().await;
    Ok(())
}
