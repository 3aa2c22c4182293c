//! The notary, through the replicas. Only they know where it is, and hold its keys.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tally_api::pb::{
    AdoptStoreRequest, ClaimChainRequest, NotarizedRequest, ReadNotaryRequest, WitnessedRequest,
    restore_client::RestoreClient,
};
use tally_node::{Role, observer};
use tally_protocol::{SignedAmendment, decode};
use tally_recovery::{Head, Phase, Problem, Reports};
use tally_timing::{HICCUP, RESTART, SLOWEST_ANSWER};
use tokio::time::{Instant, timeout, timeout_at};
use tonic::{Code, Status, transport::Channel};

use crate::{
    Operator,
    loss::{Rival, disks, restore_client},
    retry,
};

/// No replica could use the notary. It says why.
#[derive(Debug, derive_more::Display)]
#[display("no replica can use the notary: {_0}")]
pub struct NotaryDown(String);

impl std::error::Error for NotaryDown {}

impl NotaryDown {
    fn silent() -> Self {
        Self(format!("no answer in {RESTART:?}"))
    }
}

impl From<Status> for NotaryDown {
    fn from(status: Status) -> Self {
        Self(status.message().to_owned())
    }
}

impl Operator {
    /// The orders whose names are `from` or later, by name. They are all that any replica finds, so
    /// no one replica can hide any.
    pub async fn notarized(&self, from: &str) -> Result<Vec<(String, Bytes)>, NotaryDown> {
        let read = async |mut replica: RestoreClient<Channel>| {
            let (mut orders, mut from) = (Vec::new(), from.to_owned());
            loop {
                let page = timeout(RESTART, replica.notarized(NotarizedRequest { from })).await;
                let page = page.map_err(|_| NotaryDown::silent())??.into_inner();
                let Some(last) = page.orders.last() else {
                    return Ok::<_, NotaryDown>(orders);
                };
                from = format!("{}\0", last.name);
                orders.extend(page.orders.into_iter().map(|it| (it.name, it.order)));
            }
        };
        let mut answers = join_all(self.restore_clients()?.map(read)).await;
        if answers.iter().all(Result::is_err) && self.notary_head().await?.is_some() {
            answers.pop().transpose()?;
        }
        Ok(Vec::from_iter(BTreeSet::from_iter(
            answers.into_iter().flatten().flatten(),
        )))
    }

    /// `None` if the notary knows nothing of the network.
    pub async fn notary_head(&self) -> Result<Option<Head>, NotaryDown> {
        Ok(self.read_notary().await?.head)
    }

    /// Makes the places in the replicas' settings their store and their notary, although those are
    /// empty or retired. The replicas then fill them. They retire the notary's former place, unless the
    /// operator says that it is gone.
    pub async fn adopt_store(&self, former_is_gone: bool) -> Result<()> {
        let mut members = Vec::from_iter(disks::ask_members(self.folder()).await.0);
        members.sort_by_key(|(_, disk)| disk.as_ref().is_none_or(|it| it.phase != Phase::Running));
        let mut may_found = !matches!(self.notary_head().await, Ok(Some(_)));
        let mut failures = Vec::new();
        for (replica, _) in members {
            let request = AdoptStoreRequest {
                may_found,
                former_is_gone,
            };
            let adopt = async |mut it: RestoreClient<Channel>| it.adopt_store(request).await;
            let adopt = || disks::call(self.folder(), replica, adopt);
            // It may have just restarted, or resumed.
            let adopted = retry(RESTART, HICCUP, adopt).await;
            may_found &= adopted.is_err();
            failures.extend(match adopted.map(|it| it.unretired) {
                Ok(why) if why.is_empty() => None,
                Ok(why) => Some(format!("replica-{replica}: {}", Problem::Unretired(why))),
                Err(error) => Some(format!("{error:#}")),
            });
        }
        ensure!(
            failures.is_empty(),
            "{}\nThe other replicas have adopted their places, and this is safe to repeat",
            failures.join("\n")
        );
        Ok(())
    }

    /// The amendments that observers have shown the replicas, and that their ledgers lack.
    pub(crate) async fn observed(&self) -> Result<Vec<SignedAmendment>> {
        let ask = async |mut replica: RestoreClient<Channel>| {
            let answer = timeout(RESTART, replica.witnessed(WitnessedRequest {})).await;
            Some(answer.ok()?.ok()?.into_inner().amendments)
        };
        let answers = join_all(self.restore_clients()?.map(ask)).await;
        let all = Vec::from_iter(BTreeSet::from_iter(answers.into_iter().flatten().flatten()));
        Ok(observer::genuine(self.genesis(), &all).collect())
    }

    /// Disks from before there was a notary cannot tell an upgrade from a rollback beside a bare mount
    /// point. A folder that has seen no upgrade says that it is the first.
    pub(crate) async fn found_notary_of_an_upgrade(&self) -> Result<()> {
        if self.folder().config.role != Role::Operator || !self.is_of_an_earlier_release()? {
            return Ok(());
        }
        let disks = disks::ask_members(self.folder()).await;
        match disks.have_run() {
            true => self.found_first_notary(&disks).await,
            false => Ok(()),
        }
    }

    /// Unless this folder or one of the `disks` shows that there has been one.
    pub(crate) async fn found_first_notary(&self, disks: &Reports) -> Result<()> {
        if self.has_register()? || disks.any(|it| it.knows_the_notary) {
            return Ok(());
        }
        // The replicas' alarms say why it has failed.
        let mut may_found = true;
        for mut replica in self.restore_clients()? {
            let request = AdoptStoreRequest {
                may_found,
                former_is_gone: false,
            };
            may_found &= !matches!(
                timeout(RESTART, replica.adopt_store(request)).await,
                Ok(Ok(_))
            );
        }
        Ok(())
    }

    /// The same as [`read_notary`](Self::read_notary), but an empty one counts as down.
    pub(crate) async fn read_founded_notary(&self) -> Result<Reading, NotaryDown> {
        let founded = Some(self.read_notary().await?).filter(|it| it.head.is_some());
        founded.ok_or_else(|| NotaryDown("it is empty".to_owned()))
    }

    /// The newest reading of any replica. One with an empty disk cannot tell a bare mount point from
    /// a new notary, so a reading with no tip counts only if no other replica fails.
    pub(crate) async fn read_notary(&self) -> Result<Reading, NotaryDown> {
        let read = async |mut replica: RestoreClient<Channel>| {
            let answer = replica
                .read_notary(ReadNotaryRequest {})
                .await?
                .into_inner();
            let head = decode("notary's head", &answer.head);
            Ok::<_, Status>(Reading {
                head: head.map_err(|error| Status::internal(error.to_string()))?,
                is_makeshift: answer.is_makeshift,
                replica,
            })
        };
        let mut asked = FuturesUnordered::from_iter(self.restore_clients()?.map(read));
        let (mut readings, mut failure) = (Vec::new(), None);
        let mut deadline = Instant::now() + RESTART;
        while let Ok(Some(answer)) = timeout_at(deadline, asked.next()).await {
            match answer {
                Ok(reading) => readings.push(reading),
                Err(status) => failure = Some(status.into()),
            }
            if readings.iter().any(Reading::has_tip) {
                deadline = deadline.min(Instant::now() + SLOWEST_ANSWER);
            }
        }
        let is_unanimous = failure.is_none() && asked.is_empty();
        let newest = (readings.into_iter()).max_by_key(|it| it.head.map(|head| head.progress()));
        let newest = newest.filter(|it| it.has_tip() || is_unanimous);
        newest.ok_or_else(|| failure.unwrap_or_else(NotaryDown::silent))
    }

    fn restore_clients(&self) -> Result<impl Iterator<Item = RestoreClient<Channel>>, NotaryDown> {
        let members = self.keyring().keys();
        let clients = (members.replicas.iter()).map(|it| restore_client(self.folder(), it.index));
        let clients: anyhow::Result<Vec<_>> = clients.collect();
        Ok(clients
            .map_err(|error| NotaryDown(format!("{error:#}")))?
            .into_iter())
    }
}

/// What one replica has just read.
pub(crate) struct Reading {
    pub head: Option<Head>,
    pub is_makeshift: bool,
    replica: RestoreClient<Channel>,
}

impl Reading {
    fn has_tip(&self) -> bool {
        self.head.is_some_and(|it| it.tip.is_some())
    }

    /// Makes `chain` the next, unless another resume has been quicker. Returns whether it did, which a
    /// resume that `is_forced` need not if the notary takes no write.
    pub async fn claim(mut self, chain: u64, is_forced: bool) -> Result<bool> {
        let claims = self.head.map_or(0, |it| it.claims);
        let claimed = (self.replica).claim_chain(ClaimChainRequest { claims, chain });
        let silent = || Status::resource_exhausted(NotaryDown::silent().to_string());
        match timeout(RESTART, claimed)
            .await
            .unwrap_or_else(|_| Err(silent()))
        {
            Ok(_) => Ok(true),
            Err(status) if is_forced && status.code() == Code::ResourceExhausted => Ok(false),
            Err(status) if status.code() == Code::Aborted => bail!(Rival),
            Err(status) => bail!("{}", status.message()),
        }
    }
}
