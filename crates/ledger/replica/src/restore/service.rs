//! The `Restore` service, which the other replicas and the operator call.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use anyhow::{Result, ensure};
use tally_api::{
    adopt_charter,
    pb::{
        BeginRequest, Disk, GetBlocksRequest, GetDiskRequest, HeldBlocks, Loss, NotarizedOrder,
        NotarizedOrders, NotarizedRequest, ReportLossRequest,
        restore_server::{self, RestoreServer},
    },
};
use tally_consensus::ReplicaSet;
use tally_files::with_remote_reads;
use tally_node::{Peer, Role, disks::is_removed, last_block};
use tokio::task::spawn_blocking;
use tonic::{Request, Response, Status};

use super::{Restore, show_loss};
use crate::machine::Replica;

/// A store that takes 100 ms over each is still done before the operator gives up.
const ORDERS_PER_PAGE: usize = 32;

pub struct Service(Arc<Restore>);

type Served<T> = Result<Response<T>, Status>;

impl Restore {
    pub fn service(self: &Arc<Self>) -> RestoreServer<Service> {
        RestoreServer::new(Service(self.clone()))
    }

    fn describe(&self) -> Result<Disk> {
        let mut disk = self.disk();
        disk.has_history |= self.data.has_entries()?;
        Ok(self.with_voters(disk))
    }

    pub(super) fn with_voters(&self, disk: Disk) -> Disk {
        let ask = |set: fn(&Replica) -> ReplicaSet| {
            self.driver.get().map(|it| it.ask(set)).unwrap_or_default()
        };
        let charter = self.folder.keyring().keys();
        Disk {
            voters: ask(Replica::possible_voters).bits(),
            has_caught_up: self
                .driver
                .get()
                .is_some_and(|it| it.ask(Replica::is_caught_up)),
            names_the_removed: ask(Replica::needed_voters)
                .iter()
                .any(|it| is_removed(&charter, it)),
            ..disk
        }
    }

    fn take_announcement(&self, mut loss: Loss) -> Result<Disk> {
        ensure!(
            ReplicaSet::from_bits(loss.members).contains(self.folder.config.index),
            "the announcement does not name this replica as a member, or is an earlier release's"
        );
        adopt_charter(self.folder.keyring(), &loss.charter)?;
        let mut take = |disk: &mut Disk, last: &mut Loss| {
            if (loss.time_ms, loss.members) == (last.time_ms, last.members) {
                return Ok(());
            }
            let known_ms = disk.chain().max(last.time_ms);
            ensure!(loss.time_ms > known_ms, "it knows of a later loss");
            loss.was_doubted = disk.is_doubted;
            self.data.keep_loss(&loss)?;
            show_loss(disk, &loss, true);
            last.clone_from(&loss);
            Ok(())
        };
        let mut taken = Ok(());
        // Under the lock, so that the end of an earlier hold cannot remove the file.
        (self.disk).send_modify(|(disk, last)| taken = take(disk, last));
        taken.and_then(|()| self.describe())
    }
}

impl Service {
    async fn for_operator<Q: Send + 'static, A: Send + 'static>(
        &self,
        request: Request<Q>,
        answer: fn(&Restore, Q) -> Result<A>,
    ) -> Served<A> {
        Peer::require(&request, &[Role::Operator])?;
        let restore = self.0.clone();
        let answered = spawn_blocking(move || answer(&restore, request.into_inner())).await;
        respond(answered.map_err(Into::into).flatten())
    }
}

fn respond<T>(answer: Result<T>) -> Served<T> {
    (answer.map(Response::new)).map_err(|error| Status::failed_precondition(format!("{error:#}")))
}

#[tonic::async_trait]
impl restore_server::Restore for Service {
    async fn get_disk(&self, request: Request<GetDiskRequest>) -> Served<Disk> {
        let (restore, keyring) = (&self.0, self.0.folder.keyring());
        // A false one changes nothing.
        _ = adopt_charter(keyring, &request.get_ref().charter);
        if request.get_ref().is_rejoining {
            restore.clear(Peer::require(&request, &[Role::Replica])?.index);
        }
        let heard = match last_block::shown(&request, keyring) {
            Some(seen) => restore.hear_of(seen).await,
            None => Ok(()),
        };
        respond(heard.and_then(|()| restore.describe()))
    }

    async fn begin(&self, request: Request<BeginRequest>) -> Served<Disk> {
        let begin = |restore: &Restore, _| {
            restore.may_begin.store(true, Relaxed);
            restore.describe()
        };
        self.for_operator(request, begin).await
    }

    async fn get_blocks(&self, request: Request<GetBlocksRequest>) -> Served<HeldBlocks> {
        let read = |restore: &Restore, asked: GetBlocksRequest| {
            with_remote_reads(|| restore.held_blocks(&asked))
        };
        self.for_operator(request, read).await
    }

    async fn report_loss(&self, request: Request<ReportLossRequest>) -> Served<Disk> {
        let take = |restore: &Restore, lost: ReportLossRequest| {
            restore.take_verdict(lost.chain.saturating_add(1))?;
            restore.describe()
        };
        self.for_operator(request, take).await
    }

    async fn announce(&self, request: Request<Loss>) -> Served<Disk> {
        self.for_operator(request, Restore::take_announcement).await
    }

    async fn notarize(&self, request: Request<NotarizedOrder>) -> Served<NotarizedOrder> {
        let store = |restore: &Restore, NotarizedOrder { name, order }| {
            let order = restore.notary.notarize(&name, &order)?.into();
            Ok(NotarizedOrder { name, order })
        };
        self.for_operator(request, store).await
    }

    async fn notarized(&self, request: Request<NotarizedRequest>) -> Served<NotarizedOrders> {
        let read = |restore: &Restore, NotarizedRequest { from }| {
            let found = restore.notary.notarized(&from, ORDERS_PER_PAGE)?;
            let orders = found.into_iter().map(|(name, order)| {
                let order = order.into();
                NotarizedOrder { name, order }
            });
            let orders = orders.collect();
            Ok(NotarizedOrders { orders })
        };
        self.for_operator(request, read).await
    }
}
