//! A new rulebook may refuse a witness that the last one accepted, so it waits for the payments that
//! gateways have promised. See `journal/bugs/caveat-6-new-tier-ends-an-accepted-payment.md`.

use std::pin::pin;

use anyhow::{Result, ensure};
use futures::future::select_ok;
use tally_api::pb::{PausePromisesRequest, reservations_client::ReservationsClient};
use tally_node::Role;
use tally_timing::{HICCUP, RESTART, SLOWEST_ANSWER};
use tokio::time::{Instant, sleep, timeout};

use crate::Operator;

impl Operator {
    /// Runs `order` once every accepted payment has ended. No other is accepted until it is done.
    pub async fn between_promises<T>(
        &self,
        on_waiting: impl FnOnce(),
        order: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.check_tiers_can_change().await?;
        ensure!(
            self.snapshot().await?.register.allows_reservations(),
            "gateways of 0.6.0 may have accepted payments that new tiers could end. \
             Run `tally upgrade --finish` first, or add --now to go on regardless"
        );
        let mut replicas = Vec::new();
        for place in self.layout().of(Role::Replica) {
            if let Some(address) = place.address() {
                let channel = self.folder().tls.channel(place.node, &address)?;
                replicas.push(ReservationsClient::new(channel));
            }
        }
        ensure!(
            !replicas.is_empty(),
            "this folder knows no replica's address"
        );
        // Only the leader answers, with the number of reservations that stand.
        let pause = async || {
            let calls = replicas.iter().cloned().map(|mut replica| {
                Box::pin(async move { replica.pause_promises(PausePromisesRequest {}).await })
            });
            let (answer, _) = timeout(SLOWEST_ANSWER, select_ok(calls)).await.ok()?.ok()?;
            Some(answer.into_inner().count)
        };
        let (mut on_waiting, mut heard_at) = (Some(on_waiting), Instant::now());
        loop {
            match pause().await {
                Some(0) => break,
                Some(_) => {
                    heard_at = Instant::now();
                    on_waiting.take().into_iter().for_each(|it| it());
                }
                None => ensure!(
                    heard_at.elapsed() < RESTART,
                    "no leader answers, so payments that were accepted may still be under way"
                ),
            }
            sleep(HICCUP).await;
        }
        let mut order = pin!(order);
        loop {
            tokio::select! {
                done = &mut order => return done,
                _ = async { tokio::join!(pause(), sleep(5 * HICCUP)) } => {}
            }
        }
    }
}
