//! Passes reads on to the replicas.

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use tally_api::{Call, CallBody, ReplyBody};
use tally_client::Client;
use tally_node::NodeFolder;

use crate::Gateway;

/// Each has its own connections, so that no flood of reads can hold up a payment.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// What the gateway itself asks on a transaction's way to its receipt.
    Payments,
    Reads,
    Blocks,
}

pub(crate) struct Replicas([Client; 3]);

impl Replicas {
    pub fn connect(folder: &NodeFolder) -> Result<Self> {
        let lane = || folder.tls.replica_client(&folder.config.replicas);
        Ok(Self([lane()?, lane()?, lane()?]))
    }

    pub fn are_reachable(&self) -> bool {
        self.0.iter().all(Client::is_up)
    }
}

impl Gateway {
    pub(crate) fn confirm_tip(self: &Arc<Self>) {
        let (gateway, asked) = (self.clone(), Instant::now());
        self.read(Lane::Payments, Call::TIP.at_least(0).into(), move |reply| {
            if let Ok(response) = reply.into_response() {
                gateway.chain.confirm(asked, response.height);
            }
        });
    }

    pub(crate) fn read(
        &self,
        lane: Lane,
        call: CallBody,
        done: impl FnOnce(ReplyBody) + Send + 'static,
    ) {
        self.replicas.0[lane as usize].send_from(self.chain.freshest_replica(), call, done);
    }
}
