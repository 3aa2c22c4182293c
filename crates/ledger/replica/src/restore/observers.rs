//! The `Witness` service, by which gateways and dispatchers keep the register's amendments, and give
//! back those that a loss of blocks has taken.

use std::{collections::BTreeSet, slice, sync::Arc};

use tally_api::pb::{
    Comparison, Testimony,
    witness_server::{Witness, WitnessServer},
};
use tally_node::{Role, observer::genuine};
use tally_protocol::{Change, Drafted, Register, SignedAmendment, decode, encode};
use tally_register::{Remembered, notary::unenforced};
use tally_timing::{READING_LIFE, RESTART};
use tokio::time::{sleep, timeout};
use tonic::{Request, Response, Status};

use super::Restore;

pub const OBSERVERS: &[Role] = &[Role::Gateway, Role::Dispatcher];

/// The observers show the others again.
const MOST_DISOWNED: usize = 16;

pub struct Service(Arc<Restore>);

impl Restore {
    pub fn observer_service(self: &Arc<Self>) -> WitnessServer<Service> {
        WitnessServer::new(Service(self.clone())).max_decoding_message_size(usize::MAX)
    }

    /// What observers have shown since the start, and the ledger lacks.
    pub fn observed(&self) -> Vec<SignedAmendment> {
        let mut observed = self.observed.lock();
        if let Some(tip) = self.tip().filter(|_| !observed.is_empty()) {
            *observed = Remembered::lacking(tip.view.register(), &observed);
        }
        observed.clone()
    }

    /// A lost freeze that only an observer has shown, whose officer has been revoked, and that no
    /// later order has settled.
    pub fn disowned(&self, register: &Register) -> Option<Change> {
        let mut disowned = self.disowned.lock();
        disowned.retain(|it| !unenforced(register, slice::from_ref(it)).is_empty());
        unenforced(register, &disowned).pop()
    }

    /// A revoked officer's thief could sign anything, and show it through a stolen gateway. So its
    /// orders only raise an alarm.
    fn take_shown(&self, register: &Register, shown: impl Iterator<Item = SignedAmendment>) {
        let shown = Vec::from_iter(shown);
        let chain = self.tip().map_or(0, |it| it.header.restored_ms);
        for amendment in Remembered::lacking(register, &shown) {
            let is_revoked = (amendment.officer).is_some_and(|it| register.is_revoked(&it.key));
            let mut kept = if is_revoked {
                &self.disowned
            } else {
                &self.observed
            }
            .lock();
            // Only an order of an earlier chain is sure to be overruled by the operator's answer.
            let is_worth_an_alarm = || {
                kept.len() < MOST_DISOWNED
                    && amendment.drafted.chain < chain
                    && !unenforced(register, slice::from_ref(&amendment)).is_empty()
            };
            if (!is_revoked || is_worth_an_alarm())
                && !kept.iter().any(|it| it.drafted == amendment.drafted)
            {
                kept.push(amendment);
            }
        }
    }
}

/// Those that forbid something, and the lifts that go with them. Most amendments only register keys, and
/// the first may do so by the million.
fn is_worth_keeping(amendment: &SignedAmendment) -> bool {
    let is_guard = |change: &Change| {
        matches!(
            change,
            Change::Revoke(_) | Change::Dismiss(_) | Change::Control(_) | Change::LeastRelease(_)
        )
    };
    amendment.expects.number > 0 && amendment.changes.iter().any(is_guard)
}

#[tonic::async_trait]
impl Witness for Service {
    async fn compare(&self, request: Request<Testimony>) -> Result<Response<Comparison>, Status> {
        let (restore, Testimony { held, shown }) = (&self.0, request.into_inner());
        let held = decode::<Vec<Drafted>>("stamps", &held);
        let held = held.map_err(|it| Status::invalid_argument(it.to_string()))?;
        let register = || {
            let register = restore.tip().map(|it| it.view.register().clone());
            register.ok_or_else(|| Status::unavailable("this replica is starting"))
        };
        let (first, mut wanted) = (register()?, BTreeSet::from_iter(held));
        restore.take_shown(&first, genuine(restore.folder.genesis(), &shown));
        let news = (first.history().iter())
            .filter(|it| !wanted.remove(&it.drafted) && is_worth_keeping(it));
        let news = Vec::from_iter(news.map(|it| encode(it).into()));
        (restore.observed().iter()).for_each(|it| _ = wanted.remove(&it.drafted));
        // What has just been shown, and is still wanted, was refused.
        if news.is_empty() && (wanted.is_empty() || !shown.is_empty()) {
            match restore.driver.get().map(|it| it.tip.subscribe()) {
                Some(mut tip) => {
                    let amended = tip.wait_for(|it| !Arc::ptr_eq(it.view.register(), &first));
                    _ = timeout(RESTART, amended).await;
                }
                None => sleep(READING_LIFE).await,
            }
        }
        let wanted = encode(&Vec::from_iter(wanted)).into();
        Ok(Comparison { news, wanted }.into())
    }
}
