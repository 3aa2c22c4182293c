//! Reads the notary until the replica has caught up, and founds it at a network's first start.

use std::{io, sync::Arc, thread, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tally_api::pb::{ReadNotaryRequest, restore_client::RestoreClient};
use tally_history::NotaryStore;
use tally_protocol::decode;
use tally_recovery::{Head, Notary, Phase, Problem, Recovery};
use tally_timing::{HICCUP, RESTART};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::Restore;
use crate::links::{self, Links};

const READ_EVERY: Duration = HICCUP.saturating_mul(5);

impl Restore {
    /// Runs `call` on a thread that no stop waits for, since the store may hang.
    pub async fn ask_notary<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Notary<NotaryStore>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, String> {
        let (notary, (done, result)) = (self.notary.clone(), oneshot::channel());
        let asked = async {
            let thread = thread::Builder::new().name("notary".to_owned());
            thread.spawn(move || _ = done.send(call(&notary)))?;
            result.await.map_err(io::Error::other)?
        };
        (asked.await).map_err(|error| format!("{} cannot be used: {error}", self.notary.0.name()))
    }

    /// Tells the machine what the place in the settings holds.
    pub(super) async fn look(self: &Arc<Self>) -> Result<()> {
        let found = self.ask_notary(Notary::look).await;
        self.tell(|it| it.handle_look(found)).await
    }

    /// It ends only with an error.
    pub(super) async fn read_notary<T>(self: &Arc<Self>) -> Result<T> {
        // One that fails is passed over, since a store that has been moved may be gone.
        for place in self.ask(Recovery::former_notaries).await? {
            let look = self.ask_former(place, |it| it.look());
            if let Ok(Ok(Some(found))) = timeout(RESTART, look).await {
                self.tell(move |it| it.handle_former(found.head)).await?;
            }
        }
        let directly = async {
            while self.shown.borrow().report.phase != Phase::Running {
                self.look().await?;
                sleep(READ_EVERY).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            failed = directly => failed,
            failed = self.read_through_peers() => failed,
        }
    }

    /// It ends only with an error.
    pub(super) async fn found_notary<T>(self: &Arc<Self>) -> Result<T> {
        let mut shown = self.shown.subscribe();
        loop {
            shown.wait_for(|it| it.would_begin).await?;
            let reading = match self.meet_peers().await {
                Ok(()) => self.ask_notary(Notary::begin).await,
                Err(why) => Err(why),
            };
            self.tell(|it| it.handle_founded(reading)).await?;
            sleep(HICCUP).await;
        }
    }

    /// Shows that every replica has the same notary, unless each is meant to have its own.
    pub(super) async fn meet_peers(&self) -> Result<(), String> {
        let me = self.folder.config.index;
        let others = links::members(&self.folder).without(me);
        self.ask_notary(move |notary| match notary.0.is_own {
            true => Ok(()),
            false => notary.meet(me, others.iter()),
        })
        .await
    }

    /// Otherwise one replica that cannot reach it would keep all the others waiting.
    async fn read_through_peers<T>(self: &Arc<Self>) -> Result<T> {
        let links = Links::to_any_chain(&self.folder);
        let ask = async |peer| -> Option<Head> {
            let mut client = tally_node::client!(RestoreClient, links.to(peer).ok()?);
            let answer = timeout(RESTART, client.read_notary(ReadNotaryRequest {})).await;
            decode("head", &answer.ok()?.ok()?.get_ref().head).ok()?
        };
        let hear = async |peer| match ask(peer).await {
            None => Ok(()),
            Some(head) => self.tell(move |it| it.handle_relayed(peer, head)).await,
        };
        loop {
            sleep(READ_EVERY).await;
            let is_unread = |it: &Problem| matches!(it, Problem::NeedsNotary(_));
            if self.shown.borrow().problems.iter().any(is_unread) {
                let heard = join_all(links.peers().iter().map(&hear)).await;
                heard.into_iter().collect::<Result<()>>()?;
            }
        }
    }
}
