//! `tally replicas`: change which replicas a running network has, and where they run.

use anyhow::Result;
use tally_cluster::{Layout, Operator};
use tally_node::Peer;

pub type Args = crate::network::OperatorArgs<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a folder for each new replica. It votes once it runs and has caught up.
    Add {
        /// Where each will run, as HOST or HOST@ZONE.
        #[arg(required = true, value_delimiter = ',')]
        hosts: Vec<String>,
        #[command(flatten)]
        ports: Ports,
    },
    /// Take replicas out. Leave them running, if they can, until this returns.
    Remove {
        /// Such as replica-3.
        #[arg(required = true, value_delimiter = ',')]
        replicas: Vec<Peer>,
    },
    /// Shut out a replica's machine, dead or alive, and expect it on another.
    Move {
        replica: Peer,
        /// HOST or HOST@ZONE.
        host: String,
        #[command(flatten)]
        ports: Ports,
    },
}

#[derive(clap::Args)]
pub struct Ports {
    /// It takes the lowest ports from this one that the network does not use on that host.
    #[arg(long, default_value_t = Layout::DEFAULT_FIRST_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    pub first_port: u16,
}

pub async fn run(args: Args) -> Result<()> {
    let (mut operator, _turn) = args.folder.open_up_to_date().await?;
    let how_to_run = |operator: &Operator, node| {
        let (host, folder) = (
            &operator.layout().place(node)?.host,
            operator.folder_of(node),
        );
        anyhow::Ok(format!(
            "On {host}, run: tally replica --dir {}",
            folder.display()
        ))
    };
    match args.command {
        Command::Add { hosts, ports } => {
            for node in operator.add_replicas(&hosts, ports.first_port).await? {
                println!("Added {node}. {}", how_to_run(&operator, node)?);
            }
            println!(
                "Once all vote, run `tally credential publish`. Until then, the keys of a majority \
                 of the earlier replicas can forge a receipt, and `tally status` fails."
            );
        }
        Command::Remove { replicas } => {
            operator.remove_replicas(&replicas).await?;
            for node in replicas {
                println!("Removed {node}. Stop it, and delete its folder.");
            }
        }
        Command::Move {
            replica,
            host,
            ports,
        } => {
            let keys = match operator
                .move_replica(replica, &host, ports.first_port)
                .await?
            {
                true => "",
                false => ", with new keys, as its folder is not here",
            };
            let next = how_to_run(&operator, replica)?;
            println!("Moved {replica}{keys}. Stop the old process. {next}");
        }
    }
    let count = operator.keyring().replica_count();
    if count.is_multiple_of(2) {
        println!(
            "{count} replicas outlast no more failures than {} would.",
            count - 1
        );
    }
    Ok(())
}
