//! `tally credential replace`.

use anyhow::{Result, bail, ensure};
use tally_cluster::Operator;
use tally_node::{Peer, Role, SecretName};
use tally_protocol::PublicKey;

#[derive(clap::Args)]
pub struct Args {
    /// pool, ticket, issuer, tls-authority, monitor, or a node such as replica-1 or prover-0.
    what: String,
    /// End the old key, once every node has the new one. For pool, tls-authority and a prover.
    #[arg(long)]
    finish: bool,
    /// For issuer: the first owner key of the account that takes over, in place of a new issuer.key.
    #[arg(long, value_name = "PUBLIC_KEY")]
    owner: Option<PublicKey>,
}

pub async fn run(
    operator: &mut Operator,
    Args {
        what,
        finish,
        owner,
    }: Args,
) -> Result<()> {
    let node = match what.as_str() {
        "monitor" => Some(Peer::new(Role::Monitor, 0)),
        name => name.parse::<Peer>().ok(),
    };
    let is_prover = node.is_some_and(|it| it.role == Role::Prover);
    let has_two_steps = is_prover || ["pool", "tls-authority"].contains(&&*what);
    ensure!(
        has_two_steps || !finish,
        "{what} is replaced in one step, with no --finish"
    );
    ensure!(
        what == "issuer" || owner.is_none(),
        "--owner is only for the issuer"
    );
    let folders = operator.network_dir().display().to_string();
    let copy = |whose: &str| format!("Copy {whose} in {folders} over the running ones.");
    let next = match (what.as_str(), node, finish) {
        ("pool", _, false) => operator
            .prepare_pool_key()
            .await
            .map(|()| copy("the provers' folders"))?,
        ("pool", _, true) => {
            operator.finish_pool_key().await?;
            "Wallets now seal their witnesses to the new key.".to_owned()
        }
        ("tls-authority", _, false) => {
            operator.prepare_tls_authority().await?;
            copy("the nodes' folders") + " Issue monitors' folders again."
        }
        ("tls-authority", _, true) => {
            operator.finish_tls_authority().await?;
            "Only the new TLS authority is trusted.".to_owned()
        }
        ("ticket", ..) => operator
            .replace_ticket_key()
            .await
            .map(|()| copy("the dispatchers' folders"))?,
        ("issuer", ..) => replace_issuer(operator, owner).await?,
        (_, Some(node), false) if is_prover => {
            operator.prepare_prover_key(node).await?;
            copy(&format!("the files of {node}"))
        }
        (_, Some(node), true) => {
            operator.finish_prover_key(node).await?;
            format!("The old keys of {node} are revoked.")
        }
        (_, Some(node), false) => {
            match node.role {
                Role::Replica => operator.replace_replica_keys(node).await?,
                Role::Dispatcher | Role::Scaler | Role::Monitor => {
                    operator.replace_certificate(node).await?
                }
                Role::Gateway | Role::Mirror => {
                    bail!("issue another {}, and then revoke {node}", node.role)
                }
                _ => bail!("the operator's TLS key is replaced with tls-authority"),
            }
            match node.role {
                Role::Monitor => "Every monitor's folder is refused. Issue new ones.".to_owned(),
                _ => format!("The old keys of {node} are refused. ") + &copy("its files"),
            }
        }
        _ => bail!("{what:?} is not pool, ticket, issuer, tls-authority, monitor or a node's name"),
    };
    println!("{next}");
    if has_two_steps && !finish {
        println!("The old key holds until you run: tally credential replace {what} --finish");
    }
    Ok(())
}

async fn replace_issuer(operator: &Operator, owner: Option<PublicKey>) -> Result<String> {
    let former = operator.replace_issuer(owner).await?;
    let (new, name) = (
        operator.keyring().issuer_account(),
        SecretName::Issuer.file_name(),
    );
    let key = operator.folder().secret_path(name);
    let wallet = match owner {
        None => format!(
            " Make its wallet with: tally wallet new --issuer-key {}",
            key.display()
        ),
        Some(_) => String::new(),
    };
    let advice = former.iter().map(|old| {
        format!("\nThe old key can still spend what its account holds. To stop that: tally control freeze {old}")
    });
    let advice: String = advice.collect();
    Ok(format!(
        "Only account {new} mints and redeems now.{wallet}{advice}"
    ))
}
