//! The calls to the replicas' stores of reserved jobs. Each ends in one input, whatever its replica does.

use std::time::Duration;

use anyhow::Result;
use tally_api::pb::{JobBundle, JobIds, job_store_client::JobStoreClient};
use tally_node::{NodeFolder, Role, threads};
use tally_timing::SLOWEST_ANSWER;
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::driver::{Inbox, Input};

/// A bundle may wait behind others on a full link, and then for a busy disk.
const LONGEST_PUT: Duration = SLOWEST_ANSWER.saturating_mul(2);

pub(crate) struct JobStores {
    /// By replica. They connect at their first call, so a calm gateway has no such connection.
    replicas: Vec<JobStoreClient<Channel>>,
    inbox: Inbox,
}

impl JobStores {
    pub fn new(folder: &NodeFolder, inbox: Inbox) -> Result<Self> {
        let channels = (folder.tls).channels(Role::Replica, &folder.replica_places())?;
        let client = |channel| tally_node::client!(JobStoreClient, channel);
        Ok(Self {
            replicas: channels.into_iter().map(client).collect(),
            inbox,
        })
    }

    pub fn put(&self, serial: u64, replica: usize, bundle: JobBundle) {
        let (mut store, inbox) = (self.replicas[replica].clone(), self.inbox.clone());
        threads::others().spawn(async move {
            let answer = timeout(LONGEST_PUT, store.put_jobs(bundle)).await;
            _ = inbox.send(Input::JobsStored(serial, matches!(answer, Ok(Ok(_)))));
        });
    }

    pub fn get(&self, serial: u64, replica: usize, ids: JobIds) {
        let (mut store, inbox) = (self.replicas[replica].clone(), self.inbox.clone());
        threads::others().spawn(async move {
            let answer = timeout(SLOWEST_ANSWER, store.get_jobs(ids)).await;
            let found = answer.ok().and_then(Result::ok).map(|it| it.into_inner());
            _ = inbox.send(Input::JobsFound(serial, found));
        });
    }
}
