//! The operator's date: a witness of how long the replicas' machines were all off, and itself checked
//! against theirs.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tally_api::pb::{TellDateRequest, authority_client::AuthorityClient};
use tally_node::{Peer, Role};
use tally_protocol::{Charter, CheckedHeader};
use tally_timing::{SLOWEST_ANSWER, unix_ms};
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::Operator;

const LAG: &str = "date-lag.json";
/// No certificate is asked for with a shorter life.
const DAY: Duration = Duration::from_hours(24);

/// Wallets judge certificates by it, so no one wrong date may decide it.
pub(crate) fn date_of_next_charter(in_force: &Charter, tip: &CheckedHeader) -> u64 {
    let mut dates = [in_force.time_ms, tip.time_ms, unix_ms()];
    dates.sort_unstable();
    dates[1]
}

impl Operator {
    /// Notes by how many whole days this machine's date is behind the replicas'.
    pub(crate) fn note_date_lag(&self, tip: &CheckedHeader) -> Result<()> {
        let lag = Duration::from_millis(tip.time_ms.saturating_sub(unix_ms()));
        let days = (lag.as_secs() / DAY.as_secs()).try_into();
        self.amend_file(LAG, |noted| *noted = days.unwrap_or(u16::MAX))
    }

    /// A certificate must last that much longer, or it could be written already expired.
    pub(crate) fn date_lag(&self) -> Result<Duration> {
        Ok(DAY * self.read_file::<u16>(LAG)?.into())
    }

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
