//! A new rulebook may refuse a witness that the last one accepted, so it waits for the payments that
//! gateways have promised. See `journal/bugs/caveat-6-new-tier-ends-an-accepted-payment.md`.

use std::{collections::BTreeMap, pin::pin};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tally_api::pb::{OpenPromises, PauseRequest, promises_client::PromisesClient};
use tally_node::{Peer, Role};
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
        let mut gateways = Vec::new();
        for place in self.layout().of(Role::Gateway) {
            if let Some(address) = place.address() {
                let channel = self.folder().tls.channel(place.node, &address)?;
                gateways.push((place.node.index, PromisesClient::new(channel)));
            }
        }
        let pause = async |(index, mut gateway): (u32, PromisesClient<_>)| {
            let answer = timeout(SLOWEST_ANSWER, gateway.pause(PauseRequest {})).await;
            Some((index, answer.ok()?.ok()?.into_inner()))
        };
        let pause_all = async || -> BTreeMap<u32, OpenPromises> {
            let answers = join_all(gateways.iter().cloned().map(pause)).await;
            answers.into_iter().flatten().collect()
        };
        let (mut on_waiting, mut busy_at, mut was_clear) =
            (Some(on_waiting), Instant::now(), false);
        loop {
            let answers = pause_all().await;
            let others = answers.values().flat_map(|it| &it.others);
            let silent = others.copied().find(|it| !answers.contains_key(it));
            let is_busy = answers.values().any(|it| it.has_any);
            let is_clear = !is_busy && !answers.is_empty() && silent.is_none();
            // A job may have passed from one gateway to another between their answers.
            if is_clear && was_clear {
                break;
            }
            was_clear = is_clear;
            if is_busy {
                busy_at = Instant::now();
                on_waiting.take().into_iter().for_each(|it| it());
            }
            ensure!(
                is_clear || busy_at.elapsed() < RESTART,
                "{}, so payments that were accepted may still be under way, and new tiers could end them. \
                 Start or upgrade it, or add --now to go on regardless",
                silent.map_or("no gateway answers".to_owned(), |it| {
                    format!("{} does not answer", Peer::gateway(it))
                })
            );
            sleep(HICCUP).await;
        }
        let mut order = pin!(order);
        loop {
            tokio::select! {
                done = &mut order => {
                    pause_all().await;
                    return done;
                }
                _ = async { tokio::join!(pause_all(), sleep(5 * HICCUP)) } => {}
            }
        }
    }
}
