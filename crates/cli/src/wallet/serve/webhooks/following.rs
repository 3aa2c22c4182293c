//! The webhook of a server in a pair. The follower keeps the leader's place as its own. But first it
//! tells each new leader what only its own place shows: a replay, or a posted payment that was lost.

use std::time::Duration;

use anyhow::Result;
use axum::{Json, extract::State};
use tally_timing::RETRY_PAUSE;
use tally_wallet::{Book, Error, OpenWallet};
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{Webhook, place::Rewind};
use crate::wallet::{
    errors::ErrorReport,
    serve::{
        Api, Shared,
        answers::{Body, JsonResult},
        pair::Pair,
    },
};

const REWIND_WITHIN: Duration = Duration::from_secs(10);

/// It is answered once it is saved.
pub type AskedRewind = (Rewind, oneshot::Sender<()>);

impl Webhook {
    pub(super) async fn run_in_pair(
        &mut self,
        api: &Api,
        pair: &Pair,
        mut rewinds: mpsc::Receiver<AskedRewind>,
    ) -> Result<()> {
        let mut followed = None;
        loop {
            let leaders = pair
                .leaders_delivered
                .lock()
                .expect("no holder panics")
                .take();
            if let Some((tenure, delivered)) = leaders {
                if followed != Some(tenure) {
                    tokio::select! {
                        told = self.tell_leader(&api.wallet, pair) => {
                            followed = Some(tenure);
                            if told? {
                                continue;
                            }
                        }
                        () = pair.until_leading_is(true) => continue,
                    }
                }
                self.place.follow(delivered).await?;
            }
            while pair.leads() {
                followed = None;
                tokio::select! {
                    stopped = self.deliver(api) => return stopped,
                    () = pair.until_leading_is(false) => {}
                    Some((rewind, saved)) = rewinds.recv() => {
                        self.place.rewind(rewind).await?;
                        _ = saved.send(());
                    }
                }
            }
            *pair.delivered.lock().expect("no holder panics") = None;
            _ = timeout(RETRY_PAUSE, pair.until_leading_is(true)).await;
        }
    }

    /// Says whether there was anything to tell.
    async fn tell_leader(&self, wallet: &OpenWallet, pair: &Pair) -> Result<bool> {
        loop {
            match self.wanted_rewind(wallet).await {
                Ok(None) => return Ok(false),
                Ok(Some(rewind)) => match pair.call("rewinds", &rewind, REWIND_WITHIN).await {
                    Ok(()) => return Ok(true),
                    Err(why) => {
                        eprintln!(
                            "the leader has yet to take the webhook back to an earlier cursor: {why:#}"
                        );
                        sleep(REWIND_WITHIN).await;
                    }
                },
                Err(error) if error.code() == "unavailable" => sleep(RETRY_PAUSE).await,
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn wanted_rewind(&self, wallet: &OpenWallet) -> Result<Option<Rewind>, Error> {
        let lost = match wallet.incoming(self.place.last_sent(), 0).await {
            Err(Error::UnknownCursor { cursor, before }) => {
                (wallet.read(Book::has_seen_a_loss).await?).then_some((before, cursor))
            }
            Ok(_) | Err(Error::PeriodClosed { .. }) => None,
            Err(error) => return Err(error),
        };
        let replay_from = self.place.replay_from();
        Ok((lost.is_some() || replay_from.is_some()).then_some(Rewind { replay_from, lost }))
    }
}

pub async fn hear_rewind(State(api): Shared, Body(rewind): Body<Rewind>) -> JsonResult<()> {
    let (saved, is_saved) = oneshot::channel();
    let refusal = || ErrorReport::new("invalid", "this server posts no webhooks");
    if !api.has_webhook || !api.pair.as_ref().is_some_and(Pair::leads) {
        return Err(refusal());
    }
    api.rewinds
        .send((rewind, saved))
        .await
        .map_err(|_| refusal())?;
    is_saved.await.map(Json).map_err(|_| refusal())
}
