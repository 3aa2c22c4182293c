//! Figures and draining, for the scaler and the operator.

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use tally_api::adopt_charter;
use tally_node::{NodeFolder, Peer, Role, Tls};
use tally_timing::SLOWEST_ANSWER;
use tokio::time::timeout;
use tonic::transport::Channel;

use self::pb::admin_client::AdminClient;
use crate::machine::{ByClass, Class, Counters, Figures, Time};

pub mod pb {
    tonic::include_proto!("tally.pool.v1");
}

const FIGURES_TIMEOUT: Duration = SLOWEST_ANSWER.checked_div(2).unwrap();
/// Longer than a dispatcher waits for a prover that hangs.
const DRAIN_TIMEOUT: Duration = SLOWEST_ANSWER.saturating_mul(10);

/// One dispatcher's view of its part of the pool.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// Since 1970. A new value means that the counters began again.
    pub started_at: Time,
    pub figures: Figures,
    pub provers: Vec<pb::ProverFigures>,
    /// The address of each dispatcher that has announced itself to this one.
    pub dispatchers: BTreeMap<u32, String>,
}

/// It also reaches the dispatchers that were added after its folder was made.
#[derive(Clone)]
pub struct PoolAdmin {
    tls: Tls,
    dispatchers: Arc<Mutex<BTreeMap<u32, AdminClient<Channel>>>>,
}

impl PoolAdmin {
    /// Needs the folder of a scaler or an operator. Links are made on first use.
    pub fn connect(folder: &NodeFolder) -> Result<Self> {
        Self::new(&folder.tls, &folder.config.dispatchers)
    }

    pub fn new(tls: &Tls, addresses: &[String]) -> Result<Self> {
        let channels = tls.channels(Role::Dispatcher, addresses)?;
        let clients = (0..).zip(channels.into_iter().map(AdminClient::new));
        Ok(Self {
            tls: tls.clone(),
            dispatchers: Arc::new(Mutex::new(clients.collect())),
        })
    }

    /// Each dispatcher's report in order of index, or `None` for one that did not answer in time.
    pub async fn figures(&self) -> Vec<Option<Report>> {
        let ask = |mut dispatcher: AdminClient<Channel>| async move {
            let call = timeout(
                FIGURES_TIMEOUT,
                dispatcher.get_figures(pb::GetFiguresRequest {}),
            );
            let figures = call.await.ok()?.ok()?.into_inner();
            if let Some(keyring) = self.tls.trust().keyring() {
                adopt_charter(keyring, &figures.charter).ok()?;
            }
            Some(Report::from(figures))
        };
        let mut reports = join_all(self.clients().into_iter().map(ask)).await;
        let mut known = self.dispatchers.lock();
        for (&index, address) in reports.iter().flatten().flat_map(|it| &it.dispatchers) {
            if let Entry::Vacant(new) = known.entry(index)
                && let Ok(channel) = self.tls.channel(Peer::dispatcher(index), address)
            {
                new.insert(AdminClient::new(channel));
            }
        }
        // One that has only now been heard of has not answered yet.
        reports.resize(known.len(), None);
        reports
    }

    fn clients(&self) -> Vec<AdminClient<Channel>> {
        self.dispatchers.lock().values().cloned().collect()
    }

    /// Returns once the named prover holds no job at any dispatcher that can be reached. It gets
    /// none for the next 60 s, and serves again after that unless it has been stopped.
    pub async fn drain(&self, name: &str) -> Result<()> {
        crate::check_name(name)?;
        let ask = |mut dispatcher: AdminClient<Channel>| async move {
            dispatcher
                .drain(pb::DrainRequest {
                    name: name.to_owned(),
                })
                .await
        };
        let replies = timeout(DRAIN_TIMEOUT, join_all(self.clients().into_iter().map(ask)))
            .await
            .with_context(|| format!("{name} still holds a job after {DRAIN_TIMEOUT:?}"))?;
        let errors: Vec<_> = replies
            .iter()
            .filter_map(|reply| reply.as_ref().err())
            .collect();
        ensure!(
            errors.len() < replies.len(),
            "no dispatcher could drain {name}: {errors:?}"
        );
        Ok(())
    }
}

impl From<Report> for pb::Figures {
    fn from(report: Report) -> Self {
        let (figures, counters) = (report.figures, report.figures.counters);
        let class = |class| pb::ClassFigures {
            offered: counters.offered[class],
            queued: figures.queued[class],
            in_line: figures.in_line[class],
            expected_wait_us: figures.expected_wait[class].as_micros() as u64,
        };
        Self {
            started_at_ms: report.started_at.as_millis() as u64,
            payments: Some(class(Class::Payment)),
            claims: Some(class(Class::Claim)),
            bulk_claims: Some(class(Class::BulkClaim)),
            voids: Some(class(Class::Void)),
            refusals: counters.refusals,
            proofs_made: counters.proofs_made,
            proofs_wasted: counters.proofs_wasted,
            second_attempts: counters.second_attempts,
            bad_witnesses: counters.bad_witnesses,
            bad_proofs: counters.bad_proofs,
            given_up: counters.given_up,
            provers_serving: figures.provers_serving,
            slots_serving: figures.slots_serving,
            slots_busy: figures.slots_busy,
            proof_time_us: figures.proof_time.as_micros() as u64,
            provers: report.provers,
            dispatchers: report.dispatchers,
            out_of_time: counters.out_of_time,
            charter: Vec::new(),
        }
    }
}

impl From<pb::Figures> for Report {
    fn from(wire: pb::Figures) -> Self {
        let classes = ByClass {
            payments: wire.payments.unwrap_or_default(),
            claims: wire.claims.unwrap_or_default(),
            bulk_claims: wire.bulk_claims.unwrap_or_default(),
            voids: wire.voids.unwrap_or_default(),
        };
        let counters = Counters {
            offered: ByClass::from_fn(|class| classes[class].offered),
            refusals: wire.refusals,
            proofs_made: wire.proofs_made,
            proofs_wasted: wire.proofs_wasted,
            second_attempts: wire.second_attempts,
            bad_witnesses: wire.bad_witnesses,
            bad_proofs: wire.bad_proofs,
            given_up: wire.given_up,
            out_of_time: wire.out_of_time,
        };
        let figures = Figures {
            counters,
            provers_serving: wire.provers_serving,
            slots_serving: wire.slots_serving,
            slots_busy: wire.slots_busy,
            queued: ByClass::from_fn(|class| classes[class].queued),
            in_line: ByClass::from_fn(|class| classes[class].in_line),
            expected_wait: ByClass::from_fn(|class| {
                Duration::from_micros(classes[class].expected_wait_us)
            }),
            proof_time: Duration::from_micros(wire.proof_time_us),
        };
        Self {
            started_at: Time::from_millis(wire.started_at_ms),
            figures,
            provers: wire.provers,
            dispatchers: wire.dispatchers,
        }
    }
}
