//! The operator's date, as a witness of how long the replicas' machines were all off.

use futures::future::join_all;
use tally_api::pb::{TellDateRequest, authority_client::AuthorityClient};
use tally_node::{Peer, Role};
use tally_timing::{SLOWEST_ANSWER, unix_ms};
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::Operator;

impl Operator {
    /// Tells this machine's date to the replicas among `nodes`, which may be waiting for it.
    pub async fn tell_date(&self, nodes: impl IntoIterator<Item = Peer>) {
        let replicas = nodes.into_iter().filter(|it| it.role == Role::Replica);
        let channel = |node| {
            let address = self.layout().place(node).ok()?.address()?;
            self.folder().tls.channel(node, &address).ok()
        };
        tell_date(replicas.filter_map(channel)).await;
    }
}

/// One that does not hear it goes on waiting, with its alarm.
pub async fn tell_date(replicas: impl IntoIterator<Item = Channel>) {
    let tell = async |channel| {
        let (mut replica, date_ms) = (AuthorityClient::new(channel), unix_ms());
        _ = timeout(
            SLOWEST_ANSWER,
            replica.tell_date(TellDateRequest { date_ms }),
        )
        .await;
    };
    join_all(replicas.into_iter().map(tell)).await;
}
