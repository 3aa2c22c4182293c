//! The `Restore` service, which the other replicas and the operator call.

use std::{io, sync::Arc, time::Instant};

use anyhow::{Error, Result, ensure};
use tally_api::{
    adopt_charter,
    pb::{
        AdoptStoreRequest, AdoptStoreResponse, Amendments, BeginRequest, ClaimChainRequest,
        ClaimChainResponse, Disk, GetBackupsRequest, GetBlocksRequest, GetDiskRequest,
        GiveUpRequest, GiveUpResponse, HeldBlocks, Loss, MeetRequest, MeetResponse, NotarizedOrder,
        NotarizedOrders, NotarizedRequest, NotaryHead, ReadNotaryRequest, StoredBackups,
        WitnessedRequest,
        restore_server::{self, RestoreServer},
    },
};
use tally_consensus::ReplicaSet;
use tally_files::with_remote_reads;
use tally_history::Settings;
use tally_node::{Peer, Role};
use tally_protocol::{RELEASE, encode};
use tally_recovery::{Leave, Notary};
use tally_timing::SLOWEST_ANSWER;
use tokio::task::spawn_blocking;
use tonic::{Request, Response, Status};

use super::{Restore, StartOver, Step};

const ORDERS_PER_PAGE: usize = 1024;

pub struct Service(Arc<Restore>);

type Served<T> = Result<Response<T>, Status>;

impl Restore {
    pub fn service(self: &Arc<Self>) -> RestoreServer<Service> {
        RestoreServer::new(Service(self.clone()))
    }

    fn describe(&self) -> Disk {
        let mut disk = Disk::from(&self.shown.borrow().report);
        disk.release = RELEASE.into();
        if let Some(driver) = self.driver.get() {
            let header = &driver.tip.borrow().header;
            (disk.height, disk.version) = (header.height, header.version.into());
        }
        disk
    }

    async fn take_announcement(self: &Arc<Self>, loss: Loss) -> Result<Disk> {
        ensure!(
            ReplicaSet::from_bits(loss.members).contains(self.folder.config.index),
            "the announcement does not name this replica as a member"
        );
        adopt_charter(self.folder.keyring(), &loss.charter)?;
        let taken = self.tell(move |machine| match loss.is_undecided {
            true => machine.handle_stop(loss.time_ms),
            false => machine.handle_decision(loss.stopped_ms, (&loss).into(), loss.is_forced),
        });
        taken.await?.map_err(Error::msg)?;
        Ok(self.describe())
    }

    async fn head(self: &Arc<Self>) -> Result<NotaryHead> {
        let head = self.ask_notary(Notary::head).await;
        let head = self.tell(|machine| machine.credit(head?)).await?;
        Ok(NotaryHead {
            head: encode(&head.map_err(Error::msg)?).into(),
            is_makeshift: self.notary.0.is_makeshift,
        })
    }
}

fn from_operator<T>(request: Request<T>) -> Result<T, Status> {
    Peer::require(&request, &[Role::Operator])?;
    Ok(request.into_inner())
}

/// A refusal is final, whereas the next process answers a call that meets a restart.
fn respond<T>(answer: Result<T>) -> Served<T> {
    answer.map(Response::new).map_err(|error| {
        let why = format!("{error:#}");
        match error.is::<StartOver>() {
            true => Status::unavailable(why),
            false => Status::failed_precondition(why),
        }
    })
}

#[tonic::async_trait]
impl restore_server::Restore for Service {
    async fn get_disk(&self, request: Request<GetDiskRequest>) -> Served<Disk> {
        // The operator's may have been lost with its block, and a ledger that serves has the true one.
        let is_operator = Peer::require(&request, &[Role::Operator]).is_ok();
        if !(is_operator && self.0.shown.borrow().may_serve) {
            // A false one changes nothing.
            _ = adopt_charter(self.0.folder.keyring(), &request.get_ref().charter);
        }
        // A stop shows only once the log is closed, so until then the disk would seem to have none.
        let disk = self.0.describe();
        if self.0.shown.borrow().step == Step::Restarting {
            return respond(Err(StartOver.into()));
        }
        Ok(disk.into())
    }

    async fn read_notary(&self, _: Request<ReadNotaryRequest>) -> Served<NotaryHead> {
        respond(self.0.head().await)
    }

    async fn meet(&self, request: Request<MeetRequest>) -> Served<MeetResponse> {
        from_operator(request)?;
        let met = self.0.meet_peers().await.map_err(Error::msg);
        respond(met.map(|()| MeetResponse {}))
    }

    async fn begin(&self, request: Request<BeginRequest>) -> Served<Disk> {
        from_operator(request)?;
        let leave = self.0.usable(Leave::Given);
        let told = self.0.tell(move |it| it.handle_leave(leave)).await;
        respond(told.map(|()| self.0.describe()))
    }

    async fn get_blocks(&self, request: Request<GetBlocksRequest>) -> Served<HeldBlocks> {
        let (asked, restore) = (from_operator(request)?, self.0.clone());
        let held = spawn_blocking(move || with_remote_reads(|| restore.held_blocks(&asked))).await;
        respond(held.map_err(Error::from).flatten())
    }

    async fn get_backups(&self, request: Request<GetBackupsRequest>) -> Served<StoredBackups> {
        let (asked, restore) = (from_operator(request)?, self.0.clone());
        let location = (Settings::of(&restore.folder).ok()).and_then(|it| it.location);
        let backups = spawn_blocking(move || restore.stored_backups(asked.least_chain)).await;
        let backups = backups.map_err(Error::from).flatten();
        respond(backups.map(|backups| StoredBackups { backups, location }))
    }

    async fn give_up(&self, request: Request<GiveUpRequest>) -> Served<GiveUpResponse> {
        let (asked, blocks) = (from_operator(request)?, self.0.blocks.clone());
        let given_up = spawn_blocking(move || blocks.give_up(&asked.blocks)).await;
        respond((given_up.map_err(Error::from).flatten()).map(|()| GiveUpResponse {}))
    }

    async fn witnessed(&self, request: Request<WitnessedRequest>) -> Served<Amendments> {
        from_operator(request)?;
        let amendments = Vec::from_iter(self.0.observed().iter().map(|it| encode(it).into()));
        Ok(Amendments { amendments }.into())
    }

    async fn announce(&self, request: Request<Loss>) -> Served<Disk> {
        respond(self.0.take_announcement(from_operator(request)?).await)
    }

    async fn claim_chain(&self, request: Request<ClaimChainRequest>) -> Served<ClaimChainResponse> {
        let ClaimChainRequest { claims, chain } = from_operator(request)?;
        match self.0.ask_notary(move |it| it.claim(claims, chain)).await {
            Ok(true) => Ok(ClaimChainResponse {}.into()),
            Ok(false) => Err(Status::aborted(
                "another resume has just claimed the next chain",
            )),
            Err(why) => Err(Status::resource_exhausted(why)),
        }
    }

    async fn adopt_store(&self, request: Request<AdoptStoreRequest>) -> Served<AdoptStoreResponse> {
        respond(self.0.adopt_store(from_operator(request)?).await)
    }

    async fn notarized(&self, request: Request<NotarizedRequest>) -> Served<NotarizedOrders> {
        let NotarizedRequest { from } = from_operator(request)?;
        let page = self.0.ask_notary(move |notary| {
            // It may be a bare mount point, and another replica may reach the real one.
            (notary.head()?).ok_or_else(|| io::Error::other("it is empty"))?;
            let (began, mut orders) = (Instant::now(), Vec::new());
            for name in notary.orders(&from)?.into_iter().take(ORDERS_PER_PAGE) {
                let order = notary.order(&name)?.unwrap_or_default().into();
                orders.push(NotarizedOrder { name, order });
                if began.elapsed() > SLOWEST_ANSWER {
                    break;
                }
            }
            Ok(NotarizedOrders { orders })
        });
        respond(page.await.map_err(Error::msg))
    }
}
