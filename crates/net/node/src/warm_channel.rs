//! A channel that is kept connected for a failover, and costs about a packet a second meanwhile.
//!
//! Its connection is not pinged often enough to find a silent loss. Its owner finds that by a stream that
//! stalls, and opens another. So the connection is tried whenever a stream is opened, and replaced if
//! it does not answer.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_api::pb::{GetHeaderRequest, tally_client::TallyClient};
use tally_client::channel::{Endpoint, KeepAlive};
use tally_timing::{RESTART, RETRY_PAUSE};
use tokio::{sync::Notify, time::timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Channel;

/// A channel dials only when it is used, so it is used this often.
const PERIOD: Duration = RESTART.checked_div(2).unwrap();

/// To a replica or a mirror. Its clones share the connection.
#[derive(Clone)]
pub struct WarmChannel {
    shared: Arc<(Mutex<Channel>, Notify)>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl WarmChannel {
    /// Give it a [`quiet_endpoint`](crate::Tls::quiet_endpoint), inside a Tokio runtime.
    pub fn new(endpoint: Endpoint) -> Self {
        let shared = Arc::new((Mutex::new(endpoint.connect_lazy()), Notify::new()));
        let task = tokio::spawn(keep_warm(endpoint, shared.clone()));
        Self {
            shared,
            _task: Arc::new(AbortOnDropHandle::new(task)),
        }
    }

    pub fn for_stream(&self) -> Channel {
        self.shared.1.notify_one();
        self.shared.0.lock().clone()
    }
}

async fn keep_warm(endpoint: Endpoint, shared: Arc<(Mutex<Channel>, Notify)>) {
    let (channel, is_doubted) = &*shared;
    loop {
        let mut client = TallyClient::new(channel.lock().clone());
        let call = client.get_header(GetHeaderRequest::default());
        let pause = match timeout(KeepAlive::BETWEEN_SERVERS.silence, call).await {
            Ok(Ok(_)) => PERIOD,
            Ok(Err(_)) => RETRY_PAUSE,
            Err(_) => {
                // A stream that is only slow keeps the old one.
                *channel.lock() = endpoint.connect_lazy();
                RETRY_PAUSE
            }
        };
        _ = timeout(pause, is_doubted.notified()).await;
    }
}
