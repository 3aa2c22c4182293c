//! A gateway's stream of entries: the leader takes it, and a follower relays it.

use std::{future::ready, pin::pin, sync::Arc};

use futures::{StreamExt, stream, stream::BoxStream};
use tally_api::{
    Refusal,
    pb::{Grant, Offered, replica_client::ReplicaClient},
};
use tally_timing::ELECTION;
use tokio::{sync::watch, time::timeout};
use tonic::{Status, Streaming, transport::Channel};

use crate::{leader::Leader, rules::StreamId};

pub type Grants = BoxStream<'static, Result<Grant, Status>>;

pub struct Offers {
    pub leader: Arc<Leader>,
    /// By index.
    pub replicas: Vec<Channel>,
}

impl Offers {
    /// A stream that was relayed once is not relayed again.
    pub async fn serve(
        &self,
        offers: Streaming<Offered>,
        may_relay: bool,
    ) -> Result<Grants, Status> {
        // Waiting out an election spares the gateway a search.
        let found = timeout(ELECTION / 2, self.find_leader()).await;
        match found.ok().flatten() {
            Some(Found::Here(open)) => Ok(take(open, offers)),
            Some(Found::At(leader, term)) if may_relay => self.relay(leader, term, offers).await,
            _ => Err(self.leader.not_leader().into()),
        }
    }

    async fn find_leader(&self) -> Option<Found> {
        let mut status = self.leader.consensus.status();
        loop {
            let began = pin!(self.leader.spell.began.notified());
            let (leader, term) = {
                let status = status.borrow_and_update();
                (status.leader, status.term)
            };
            if let Ok((id, grants)) = self.leader.open() {
                let leader = self.leader.clone();
                return Some(Found::Here(Open { leader, id, grants }));
            }
            if let Some(other) = leader.filter(|leader| *leader != self.leader.index) {
                return Some(Found::At(other, term));
            }
            tokio::select! {
                () = began => {}
                changed = status.changed() => changed.ok()?,
            }
        }
    }

    async fn relay(
        &self,
        leader: u32,
        term: u64,
        offers: Streaming<Offered>,
    ) -> Result<Grants, Status> {
        let this = self.leader.clone();
        let mut replaced = Box::pin(async move {
            let mut status = this.consensus.status();
            _ = (status.wait_for(|now| (now.leader, now.term) != (Some(leader), term))).await;
            Status::from(this.not_leader())
        });
        let mut client = ReplicaClient::new(self.replicas[leader as usize].clone());
        let offers = offers.scan((), |(), offered| ready(offered.ok()));
        let grants = tokio::select! {
            opened = client.offer(offers) => opened?.into_inner(),
            refusal = &mut replaced => return Err(refusal),
        };
        Ok(stream::select(grants, stream::once(replaced).map(Err)).boxed())
    }
}

enum Found {
    Here(Open),
    /// Another replica leads this term.
    At(u32, u64),
}

struct Open {
    leader: Arc<Leader>,
    id: StreamId,
    grants: watch::Receiver<Grant>,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.leader.end(self.id);
    }
}

impl Open {
    /// Takes offers until there is a grant to send.
    async fn next(&mut self, offers: &mut Option<Streaming<Offered>>) -> Result<Grant, Refusal> {
        loop {
            let offered = async { Some(offers.as_mut()?.message().await) };
            tokio::select! {
                biased;
                changed = self.grants.changed() => {
                    changed.map_err(|_| self.leader.not_leader())?;
                    return Ok(*self.grants.borrow_and_update());
                }
                Some(offered) = offered => match offered? {
                    Some(offered) => self.leader.offer(self.id, &offered)?,
                    None => *offers = None,
                },
            }
        }
    }
}

fn take(open: Open, offers: Streaming<Offered>) -> Grants {
    let next = async |(mut open, mut offers): (Open, _)| {
        let grant = open.next(&mut offers).await?;
        Ok(Some((grant, (open, offers))))
    };
    stream::try_unfold((open, Some(offers)), next).boxed()
}
