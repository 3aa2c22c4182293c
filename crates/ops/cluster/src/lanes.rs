//! Adds lanes to a running network.

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use tally_node::Role;
use tally_protocol::{Directive, Entry};
use tally_timing::{HICCUP, RESTART};
use tokio::time::sleep;

use crate::{NodeReport, Operator, Orderer};

impl NodeReport {
    /// Each lane's leader as this replica sees it, from lane 1 on. `None` if it did not answer,
    /// or its program knows of no lanes.
    pub fn lane_leaders(&self) -> Option<Vec<Option<u64>>> {
        let lanes = self.status.details["lanes"].as_array()?;
        Some(
            lanes
                .iter()
                .skip(1)
                .map(|lane| lane["leader"].as_u64())
                .collect(),
        )
    }
}

impl Operator {
    /// Returns once every replica has at least `count` lanes with a leader, and says how many.
    pub async fn add_lanes(&self, count: u8) -> Result<usize> {
        let replicas = async || {
            let mut reports = self.reports().await;
            reports.retain(|it| it.node.role == Role::Replica);
            reports
        };
        // An older program would leave the directive out of its block, and part from the others.
        if let Some(old) = replicas()
            .await
            .iter()
            .find(|it| it.lane_leaders().is_none())
        {
            bail!(
                "{} does not answer as a program that knows of lanes: restart every replica with this one first",
                old.node
            );
        }
        let directive = Entry::Directive(self.sign(Directive::Lanes { count })?);
        let orderer = Orderer::new(self.folder().replica_channels()?);
        orderer.order(directive.to_bytes(), RESTART).await?;
        let deadline = Instant::now() + RESTART;
        loop {
            let led = |it: &NodeReport| Some(it.lane_leaders()?.iter().flatten().count());
            let fewest = replicas().await.iter().map(led).min().flatten();
            if let Some(lanes) = fewest.filter(|lanes| *lanes >= count.into()) {
                return Ok(lanes);
            }
            ensure!(
                Instant::now() < deadline,
                "the lanes are ordered, and start once every replica is up: see `tally status`"
            );
            sleep(HICCUP).await;
        }
    }
}
