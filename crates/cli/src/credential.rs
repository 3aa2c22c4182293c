//! `tally credential`: issue, list, revoke and replace keys on a running network.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use tally_cluster::{NetworkSpec, Operator, listed_name};
use tally_node::{Peer, ProveMode, ProverConfig, Role};
use tally_page::views::parse_account;
use tally_protocol::{AccountId, Grant, PublicKey};

use crate::network::{OperatorArgs, OperatorFolder};

pub type Args = OperatorArgs<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a new key, and register it in the ledger. No running node needs to be told.
    #[command(subcommand)]
    Issue(Kind),
    /// Show every key issued so far, and whether the ledger has revoked it.
    List,
    /// Order a revocation through the ledger, and wait until a block holds it. This is final.
    Revoke {
        /// A name from `list`, such as prover-1, or its public key. Or a dispatcher's name.
        name_or_key: String,
        /// The key is not in `list`, because the copy of the operator's folder that issued it was never imported.
        #[arg(long)]
        issued_elsewhere: bool,
        #[command(flatten)]
        timing: crate::tier::Timing,
    },
    /// Replace a key that may have been stolen, while payments go on.
    Replace(crate::replace::Args),
    /// Write new certificates into the nodes' folders. A running node takes them up by itself.
    Renew {
        /// Such as gateway-1 [default: every node]
        nodes: Vec<Peer>,
        /// How long they last.
        #[arg(long, default_value_t = Operator::CERTIFICATE_DAYS, value_parser = clap::value_parser!(u32).range(1..=36_500))]
        days: u32,
    },
    /// Give the register all that only this folder or the notary holds, and tell wallets of the
    /// present gateways and replicas.
    Publish,
}

#[derive(clap::Subcommand)]
pub enum Kind {
    /// A folder for `tally prover`.
    Prover {
        #[command(flatten)]
        node: NewNode,
        /// Proofs that it makes at once: one for each of its cores.
        #[arg(long, default_value_t = NetworkSpec::default().prover.slots, value_parser = clap::value_parser!(u32).range(1..))]
        slots: u32,
    },
    /// A folder for `tally gateway`.
    Gateway(NewNode),
    /// A folder for `tally dispatcher`. It announces itself through the running dispatchers.
    Dispatcher(NewNode),
    /// A folder for `tally mirror`. The gateways of its zone find it by themselves.
    Mirror(NewNode),
    /// A key file with which one account's device proves for itself.
    Device {
        /// The account's id or address.
        #[arg(long)]
        account: String,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// A folder for `tally control`, which can only give permits and freeze accounts.
    Officer {
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// A folder for Prometheus, `tally status` and `tally page`, which can only read.
    Monitor {
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct NewNode {
    /// Where the node will run, as HOST or HOST@ZONE.
    #[arg(long)]
    host: String,
    #[command(flatten)]
    ports: crate::replicas::Ports,
    /// Where to write its folder [default: beside the operator's]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = &args.folder;
    match args.command {
        Command::Issue(kind) => {
            let has_key = !matches!(kind, Kind::Monitor { .. });
            issue(folder, kind).await?;
            if has_key && folder.open()?.seems_unstarted()? {
                println!(
                    "The replicas' folders here register it at their first start. If they have been copied already, run `tally credential publish` once they run."
                );
            }
            Ok(())
        }
        Command::Replace(args) => {
            let (mut operator, _turn) = folder.open_up_to_date().await?;
            crate::replace::run(&mut operator, args).await
        }
        Command::Renew { nodes, days } => renew(folder, nodes, days).await,
        Command::Publish => publish(folder).await,
        Command::List => list(&folder.open()?).await,
        Command::Revoke {
            name_or_key,
            issued_elsewhere,
            timing,
        } => revoke(folder, name_or_key.trim(), issued_elsewhere, timing).await,
    }
}

async fn publish(folder: &OperatorFolder) -> Result<()> {
    let (mut operator, _turn) = folder.open_in_turn()?;
    operator.catch_up_with_nodes().await?;
    let published = operator.publish().await;
    operator.name_shut_out().await;
    published?;
    println!("Wallets now learn the present gateways.");
    if operator.end_outgrown_sets().await? {
        println!("A block's proof now takes a majority of the present replicas.");
    }
    operator.check_no_key_is_contested()
}

async fn renew(folder: &OperatorFolder, mut nodes: Vec<Peer>, days: u32) -> Result<()> {
    let (operator, _turn) = folder.open_up_to_date().await?;
    if nodes.is_empty() {
        operator.check_lists_every_node()?;
        nodes = operator.key_holders()?;
    }
    operator
        .renew(&nodes, Duration::from_hours(24) * days)
        .await?;
    println!(
        "Renewed {} certificates for {days} days. Copy the nodes' folders in {} over the running ones.",
        nodes.len(),
        operator.network_dir().display()
    );
    Ok(())
}

async fn issue(folder: &OperatorFolder, kind: Kind) -> Result<()> {
    let (mut operator, _turn) = folder.open_in_turn()?;
    if !matches!(kind, Kind::Device { .. }) {
        let reports = operator.catch_up().await?;
        operator.check_charter_is_not_lost().await?;
        match kind {
            Kind::Prover { .. } => operator.check_has_provers_keys(&reports)?,
            Kind::Dispatcher(_) => operator.check_has_ticket_key()?,
            _ => {}
        }
    }
    let (role, node, prover) = match kind {
        Kind::Prover { node, slots } => (
            Role::Prover,
            node,
            Some(ProverConfig {
                slots,
                mode: match operator.genesis().parameters().allow_timer_proofs {
                    true => ProveMode::Hold,
                    false => ProveMode::Burn,
                },
            }),
        ),
        Kind::Gateway(node) => (Role::Gateway, node, None),
        Kind::Dispatcher(node) => (Role::Dispatcher, node, None),
        Kind::Mirror(node) => (Role::Mirror, node, None),
        Kind::Device { account, out } => {
            let account = parse_account(&operator.genesis().network(), &account)?;
            let name = operator.issue_device(account, &out).await?;
            println!("Issued {name} for account {account} in {}.", out.display());
            return Ok(());
        }
        Kind::Officer { out } => {
            let officer = operator.issue_officer(&out).await?;
            println!("Issued {officer} in {}.", out.display());
            return Ok(());
        }
        Kind::Monitor { out } => {
            operator.issue_monitor(&out)?;
            println!("Issued a monitor's folder in {}.", out.display());
            return Ok(());
        }
    };
    let out = node.out.as_deref();
    let folder = operator
        .issue_node(role, &node.host, node.ports.first_port, prover, out)
        .await?;
    let path = folder.path().display();
    println!(
        "Issued {}. On {}, run: tally {role} --dir {path}",
        folder.peer(),
        node.host
    );
    if role == Role::Gateway {
        announce_gateways(&operator).await?;
    }
    operator.finish_issue()
}

async fn list(operator: &Operator) -> Result<()> {
    let (revoked, snapshot) = tokio::join!(operator.revoked(), operator.snapshot());
    let register = operator.known_register()?;
    for line in register.keys() {
        let state = match &revoked {
            Ok((_, keys)) if keys.contains(&line.key) => "revoked",
            Ok(_)
                if snapshot
                    .as_ref()
                    .is_ok_and(|it| !it.register.admits(&line.key)) =>
            {
                "unregistered"
            }
            Ok(_) => "valid",
            Err(_) => "unknown",
        };
        let scope = match line.grant {
            Grant::Device(account) => format!(" for account {account}"),
            Grant::Prover | Grant::Gateway | Grant::Officer | Grant::Mirror => String::new(),
        };
        println!(
            "{:<12} {state:<8} {}{scope}",
            listed_name(&register, line),
            line.key
        );
    }
    revoked
        .map(drop)
        .context("cannot tell which keys are revoked")
}

/// Nothing undoes a revocation, so it does not wait for another command.
async fn revoke(
    folder: &OperatorFolder,
    name_or_key: &str,
    issued_elsewhere: bool,
    timing: crate::tier::Timing,
) -> Result<()> {
    if let Ok(node) = name_or_key.parse::<Peer>()
        && matches!(node.role, Role::Dispatcher | Role::Scaler)
    {
        let (operator, _turn) = folder.open_up_to_date().await?;
        operator.dismiss_keyless(node).await?;
        if node.role == Role::Scaler {
            println!("Revoked {node}. The pool keeps the provers that it has.");
            return Ok(());
        }
        println!(
            "Revoked {node}. Before a gateway, prover, dispatcher or scaler restarts, its node.toml must list another dispatcher. Those in {} do: copy them over the running ones.",
            operator.network_dir().display()
        );
        return Ok(());
    }
    let operator = folder.open()?;
    if let Ok(key) = name_or_key.parse()
        && !operator.known_register()?.is_registered(&key)
        && !operator.snapshot().await?.register.is_registered(&key)
    {
        check_unregistered(&operator, key, issued_elsewhere).await?;
    }
    let (height, keys) = operator.revoke_named(name_or_key).await?;
    let (register, mut was_gateway) = (operator.known_register()?, false);
    for key in keys {
        let line = register.keys().iter().find(|it| it.key == key);
        was_gateway |= line.is_some_and(|it| it.grant == Grant::Gateway);
        let name = line.map(|it| listed_name(&register, it));
        let name = name
            .as_deref()
            .unwrap_or("a key that is not in the register");
        println!("Revoked {name} ({key}) as of block {height}.");
    }
    if !register.requires_registration() {
        println!("{}", crate::upgrade::UNFINISHED);
    }
    if was_gateway {
        let (operator, _turn) = folder.open_in_turn()?;
        announce_gateways(&operator).await?;
    }
    timing.end_revoked_certificates(&operator).await
}

async fn check_unregistered(
    operator: &Operator,
    key: PublicKey,
    issued_elsewhere: bool,
) -> Result<()> {
    let (authority, charter) = (operator.genesis().authority(), operator.keyring().keys());
    ensure!(
        ![authority, charter.issuer].contains(&key) && !charter.replica_keys.contains(&key),
        "that key is in genesis or the charter, and revoking would not stop it: see `tally credential replace`"
    );
    ensure!(
        issued_elsewhere,
        "no credential in `tally credential list` has that key, so nothing was revoked. An account's id is not a key: its device keys are in that list"
    );
    let (_, account) = operator.reader()?.account(AccountId(key.0)).await?;
    ensure!(
        account.is_none() && key.is_sound(),
        "that is an account's id or no key at all, so nothing was revoked"
    );
    Ok(())
}

async fn announce_gateways(operator: &Operator) -> Result<()> {
    operator.write_client_file()?;
    match operator.publish().await {
        Ok(()) => println!(
            "The list of gateways changed. Wallets learn it from the network, and client.json has it."
        ),
        Err(why) => println!(
            "The list of gateways changed, and client.json has it. Wallets have not been told ({why:#}): run `tally credential publish` later."
        ),
    }
    Ok(())
}
