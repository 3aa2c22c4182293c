//! Carries offers from a gRPC stream to the machine or the leader, and grants back.

use std::{future::ready, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use tally_api::{
    Cause, Refusal,
    pb::{Grant, Offered, replica_client::ReplicaClient},
};
use tally_consensus::ReplicaSet;
use tally_node::{Peer, Role, metrics, roster::Roster};
use tally_proof::Verifier;
use tokio::sync::watch;
use tonic::{Status, Streaming};

use crate::{
    driver::{Driver, StreamNews},
    links::Links,
    machine::{Offer, Sender},
    roster::Leased,
    rules::StreamId,
};

pub type Grants = BoxStream<'static, Result<Grant, Status>>;

#[derive(Clone)]
pub struct Offers {
    pub driver: Arc<Driver>,
    pub verifier: Arc<Verifier>,
    pub links: Links,
    pub roster: Arc<Roster>,
}

impl Offers {
    pub async fn serve(&self, offers: Streaming<Offered>, by: Peer) -> Result<Grants, Status> {
        let sender = match by.role {
            Role::Replica => Sender::Direct,
            _ => Sender::Gateway,
        };
        let offers = Leased::new(self.roster.clone(), by, offers);
        let mut open = self.open(sender);
        let routed = open.wait_for(|news| news.grant.is_some() || news.relay_to.is_some());
        if let Some(leader) = routed.await?.relay_to {
            return self.relay(open, leader, offers).await;
        }
        open.news.mark_changed();
        let next = async |(mut open, mut offers): (Open, _)| {
            let grant = open.next_grant(&mut offers).await?;
            Ok(Some((grant, (open, offers))))
        };
        Ok(stream::try_unfold((open, Some(offers)), next).boxed())
    }

    /// Returns once a majority has stored the directive. It has a stream's credit to itself, so no
    /// flood keeps a revocation out.
    pub async fn order(&self, directive: Bytes) -> Result<(), Refusal> {
        let offer = Offer::directive(&self.verifier, directive)?;
        self.driver.tell(|machine, _| machine.handle_coming(&offer));
        let mut open = self.open(Sender::Direct);
        (open.wait_for(|news| news.grant.is_some_and(|it| it.credit_bytes > 0))).await?;
        open.give(offer);
        (open.wait_for(|news| news.grant.is_some_and(|it| it.stored > 0))).await?;
        Ok(())
    }

    fn open(&self, sender: Sender) -> Open {
        let (stream, news) = self.driver.open_stream(sender);
        Open {
            driver: self.driver.clone(),
            verifier: self.verifier.clone(),
            stream,
            news,
            sent: None,
        }
    }

    async fn relay(&self, mut open: Open, leader: u32, offers: Leased) -> Result<Grants, Status> {
        let mut ended = Box::pin(async move {
            let ended = open.wait_for(|_| false).await;
            Status::from(ended.err().unwrap_or_else(stopped))
        });
        let channel = self.links.to(leader);
        let mut client = tally_node::client!(
            ReplicaClient,
            channel.map_err(|it| Status::unavailable(it.to_string()))?
        );
        let (fail, failure) = futures::channel::mpsc::unbounded();
        let offers = offers.scan(fail, |fail, offered| {
            ready(offered.map_err(|status| fail.unbounded_send(status)).ok())
        });
        let grants = tokio::select! {
            opened = client.offer(offers) => opened?.into_inner(),
            refusal = &mut ended => return Err(refusal),
        };
        let ends = stream::select(stream::once(ended), failure);
        Ok(stream::select(grants, ends.map(Err)).boxed())
    }
}

/// A stream that the machine knows of.
struct Open {
    driver: Arc<Driver>,
    verifier: Arc<Verifier>,
    stream: StreamId,
    news: watch::Receiver<StreamNews>,
    sent: Option<Grant>,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.driver.close_stream(self.stream);
    }
}

impl Open {
    /// Fails if the stream ends first.
    async fn wait_for(
        &mut self,
        holds: impl Fn(&StreamNews) -> bool,
    ) -> Result<StreamNews, Refusal> {
        let news = self.news.wait_for(|it| holds(it) || it.ended.is_some());
        let news = news.await.map_err(|_| stopped())?.clone();
        match news.ended {
            Some(refusal) if !holds(&news) => Err(refusal),
            _ => Ok(news),
        }
    }

    fn give(&self, offer: Offer) {
        (self.driver).tell(|machine, now| machine.handle_offer(now, self.stream, offer));
    }

    fn take(&self, offered: Offered) -> Result<(), Refusal> {
        for entry in offered.entries.iter().filter(|_| offered.copied_to != 0) {
            (self.driver.stash).note_copies(entry, ReplicaSet::from_bits(offered.copied_to));
        }
        self.give(Offer::check(&self.verifier, offered)?);
        Ok(())
    }

    /// Takes offers until there is a grant to send.
    async fn next_grant(&mut self, offers: &mut Option<Leased>) -> Result<Grant, Refusal> {
        loop {
            let offered = async { Some(offers.as_mut()?.try_next().await) };
            tokio::select! {
                biased;
                changed = self.news.changed() => {
                    changed.map_err(|_| stopped())?;
                    return self.read_news();
                }
                Some(offered) = offered => match offered? {
                    Some(offered) => self.take(offered)?,
                    None => *offers = None,
                },
            }
        }
    }

    /// The last grant goes out before the end does.
    fn read_news(&mut self) -> Result<Grant, Refusal> {
        let StreamNews { grant, ended, .. } = self.news.borrow_and_update().clone();
        let is_new = std::mem::replace(&mut self.sent, grant) != grant;
        match ended {
            Some(_) if is_new => self.news.mark_changed(),
            Some(refusal) => {
                if refusal.cause() == Cause::Overloaded {
                    metrics::counter("orders_refused", "Entries refused for lack of credit").inc();
                }
                return Err(refusal);
            }
            None => {}
        }
        grant.ok_or_else(stopped)
    }
}

fn stopped() -> Refusal {
    Refusal::new(Cause::Unavailable, "this replica has stopped")
}
