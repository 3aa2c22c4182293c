//! A prover's stream to one dispatcher.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tally_dispatch::wire::{
    FromProver, Hello, Leaving, MAX_MESSAGE_BYTES, ToProver, from_prover, to_prover,
    work_client::WorkClient,
};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Streaming, transport::Endpoint};

use crate::Setup;

const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
/// Silence is counted in checks, not by the clock, so that our own stall is not blamed on a peer.
const SILENCE_CHECK: Duration = Duration::from_millis(125);
/// A dispatcher speaks at least every 200 ms. This gives it 375 to 500 ms.
const SILENT_CHECKS: u32 = 4;

pub(crate) struct Signals {
    /// From the session: the dispatcher has gone, or gone silent.
    pub failed: Notify,
    pub has_gateways: AtomicBool,
    /// To the session: take no more jobs.
    pub leave: Notify,
}

pub(crate) struct Session {
    incoming: Streaming<ToProver>,
    outgoing: mpsc::Sender<FromProver>,
    signals: Arc<Signals>,
}

impl Session {
    pub async fn open(dispatcher: &Endpoint, hello: Hello) -> Result<Self> {
        // An answer for each slot and the spare job, and the hello or the goodbye.
        let (outgoing, messages) = mpsc::channel(hello.slots as usize + 2);
        outgoing.try_send(from_prover::Message::Hello(hello).into())?;
        let mut client =
            WorkClient::new(dispatcher.connect_lazy()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let opened = timeout(OPEN_TIMEOUT, client.pull(ReceiverStream::new(messages))).await?;
        let incoming = opened
            .map_err(|status| anyhow!("{}", status.message()))?
            .into_inner();
        let signals = Signals {
            failed: Notify::new(),
            has_gateways: true.into(),
            leave: Notify::new(),
        };
        Ok(Self {
            incoming,
            outgoing,
            signals: Arc::new(signals),
        })
    }

    pub fn signals(&self) -> Arc<Signals> {
        self.signals.clone()
    }

    /// Proves jobs until the stream ends. Jobs in hand then are dropped: nobody would take them.
    pub async fn serve(mut self, setup: &Setup, slots: &Semaphore) {
        let _connected = Counted::new(&setup.connections);
        let mut jobs = FuturesUnordered::new();
        let mut checks = interval(SILENCE_CHECK);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silent_checks = 0;
        loop {
            let reply = tokio::select! {
                biased;
                Some(answer) = jobs.next() => match answer {
                    Ok(answer) => from_prover::Message::Answer(answer),
                    Err(error) => {
                        tracing::error!(error = format!("{error:#}"), "left a dispatcher");
                        break;
                    }
                },
                message = self.incoming.message() => {
                    let Ok(Some(ToProver { message })) = message else { break };
                    silent_checks = 0;
                    match message {
                        Some(to_prover::Message::Job(job)) => {
                            self.signals.has_gateways.store(true, Relaxed);
                            jobs.push(async move {
                                let _slot = slots.acquire().await?;
                                setup.engine().answer(job).await
                            });
                        }
                        Some(to_prover::Message::Heartbeat(heartbeat)) => {
                            self.signals.has_gateways.store(heartbeat.has_gateways, Relaxed);
                        }
                        None => {}
                    }
                    continue;
                }
                () = self.signals.leave.notified() => from_prover::Message::Leaving(Leaving {}),
                _ = checks.tick() => {
                    silent_checks += 1;
                    if silent_checks == SILENT_CHECKS {
                        self.signals.failed.notify_one();
                    }
                    continue;
                }
            };
            if self.outgoing.send(reply.into()).await.is_err() {
                break;
            }
        }
        self.signals.failed.notify_one();
    }
}

/// Adds one to a count for as long as it lives.
struct Counted<'a>(&'a AtomicU32);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicU32) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
