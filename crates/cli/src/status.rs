//! `tally status`: what every node says about itself.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::Serialize;
use tally_cluster::Operator;
use tally_node::{NodeStatus, Peer};

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, or the operator's or a monitor's.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Serialize)]
pub struct Row {
    pub node: Peer,
    /// Why the node did not answer.
    pub unreachable: Option<String>,
    #[serde(flatten)]
    pub status: NodeStatus,
}

impl Row {
    pub fn new(node: Peer, answer: Result<NodeStatus>) -> Self {
        let (status, unreachable) = match answer {
            Ok(status) => (status, None),
            Err(error) => {
                let status = NodeStatus {
                    state: "unreachable".to_owned(),
                    ..Default::default()
                };
                (status, Some(format!("{error:#}")))
            }
        };
        Self {
            node,
            unreachable,
            status,
        }
    }

    pub fn remarks(&self) -> String {
        let awaited = self
            .status
            .waiting_for
            .iter()
            .map(|&index| Peer::replica(index).to_string());
        let awaited = awaited.collect::<Vec<_>>().join(", ");
        let remarks = [
            self.status
                .alarm
                .as_ref()
                .map(|alarm| format!("ALARM: {alarm}")),
            (!awaited.is_empty()).then(|| format!("waiting for {awaited}")),
            self.unreachable.clone(),
        ];
        remarks.into_iter().flatten().collect::<Vec<_>>().join("; ")
    }
}

/// Fails unless every node is ready and none has an alarm, so that a script can wait on it.
pub async fn run(args: Args) -> Result<()> {
    let answers = Operator::open(&args.dir)?.statuses().await;
    let rows: Vec<_> = answers
        .into_iter()
        .map(|(node, answer)| Row::new(node, answer))
        .collect();
    if args.json {
        println!("{}", serde_json::to_string_pretty(&rows)?);
    } else {
        println!(
            "{:<14} {:<5} {:<14} {:>10}",
            "NODE", "READY", "STATE", "HEIGHT"
        );
        for row in &rows {
            let ready = if row.status.ready { "yes" } else { "no" };
            let height = row
                .status
                .height
                .map_or("-".to_owned(), |height| height.to_string());
            let (node, state, remarks) = (row.node, &row.status.state, row.remarks());
            let line = format!("{node:<14} {ready:<5} {state:<14} {height:>10}  {remarks}");
            println!("{}", line.trim_end());
        }
    }
    let unwell = rows
        .iter()
        .filter(|row| !row.status.ready || row.status.alarm.is_some())
        .count();
    ensure!(
        unwell == 0,
        "{unwell} of {} nodes are not ready or have an alarm",
        rows.len()
    );
    Ok(())
}
