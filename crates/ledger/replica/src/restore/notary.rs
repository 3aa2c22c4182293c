//! Reads the notary until the replica has caught up, and gives it tips while the replica serves.

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::join_all;
use tally_api::pb::{ReadNotaryRequest, restore_client::RestoreClient};
use tally_consensus::Consensus;
use tally_history::NotaryStore;
use tally_node::metrics;
use tally_protocol::decode;
use tally_recovery::{Head, Notary, Phase, Problem, Tip};
use tally_timing::{HICCUP, RESTART};
use tokio::{
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

use super::Restore;
use crate::{driver::Driver, links::Links};

/// So much can be rolled back unnoticed, beside the time that a write takes.
pub const LEADER_WRITES_EVERY: Duration = Duration::from_secs(1);
/// Every replica then adds its tip too, in case the leader alone is cut off from the notary.
pub const MAINTAIN_EVERY: Duration = Duration::from_secs(10);
const READ_EVERY: Duration = HICCUP.saturating_mul(5);

impl Restore {
    /// Runs `call` on a thread that no stop waits for, since the store may hang.
    pub(super) async fn ask_notary<T: Send + 'static>(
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

    /// It ends only with an error.
    pub(super) async fn read_notary<T>(self: &Arc<Self>) -> Result<T> {
        let directly = async {
            while self.shown.borrow().report.phase != Phase::Running {
                let reading = self.ask_notary(Notary::head).await;
                self.tell(|it| it.handle_notary(reading)).await?;
                sleep(READ_EVERY).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            failed = directly => failed,
            failed = self.read_through_peers() => failed,
        }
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
            head => self.tell(move |it| it.handle_notary(Ok(head))).await,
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

    /// No payment waits for it. It ends only with an error of this replica's own disk.
    pub(super) async fn write_tips(
        self: &Arc<Self>,
        driver: &Driver,
        log: &Consensus,
        mut tips: watch::Receiver<Arc<crate::Tip>>,
    ) -> Result<()> {
        let gauge = metrics::gauge(
            "notary_height",
            "The last block that this replica has notarized",
        );
        let (mut written, mut maintained) = (None::<(Instant, Tip)>, None::<Instant>);
        loop {
            _ = timeout(LEADER_WRITES_EVERY, tips.changed()).await;
            let newest = tips.borrow().clone();
            let Some((tip, is_leader)) = self.tip_to_write(newest, driver, log) else {
                continue;
            };
            let maintains = maintained.is_none_or(|at| at.elapsed() >= MAINTAIN_EVERY);
            let is_old = |(at, last): (Instant, Tip)| {
                at.elapsed() >= LEADER_WRITES_EVERY || last.position.0 != tip.position.0
            };
            if !(maintains || is_leader && written.is_none_or(is_old)) {
                continue;
            }
            written = Some((Instant::now(), tip));
            let newest = self.ask_notary(move |notary| {
                let newest = maintains.then(|| notary.maintain(tip.chain)).transpose()?;
                notary.add_tip(&tip).map(|()| newest.unwrap_or(tip.chain))
            });
            let newest = newest.await;
            let has_failed = newest.is_err();
            self.tell(move |it| it.handle_written(tip, newest)).await?;
            if has_failed {
                maintained = None;
                sleep(LEADER_WRITES_EVERY).await;
            } else {
                maintained = maintains.then(Instant::now).or(maintained);
                gauge.set(tip.height as i64);
            }
        }
    }

    /// Also says whether this replica leads.
    fn tip_to_write(
        &self,
        served: Arc<crate::Tip>,
        driver: &Driver,
        log: &Consensus,
    ) -> Option<(Tip, bool)> {
        driver.serving_tip().ok()?;
        let (header, status) = (&served.header, log.status().borrow().clone());
        let close = served.position.filter(|it| it.term == status.term)?;
        let tip = Tip {
            chain: self.chain().0,
            height: header.height,
            hash: header.hash().0,
            clock_ms: header.clock_ms,
            position: (close.term, close.index),
            term: self.shown.borrow().report.terms.get(close.term),
        };
        Some((tip, status.leading))
    }
}
