//! Takes up a new place for the store and the notary, and retires the notary's former one.

use std::{io, sync::Arc};

use anyhow::{Error, Result, ensure};
use tally_api::pb::{AdoptStoreRequest, AdoptStoreResponse};
use tally_history::NotaryStore;
use tally_recovery::Recovery;

use super::Restore;

impl Restore {
    /// The operator says that the places in the settings are the right ones, whatever they lack.
    pub(super) async fn adopt_store(
        self: &Arc<Self>,
        asked: AdoptStoreRequest,
    ) -> Result<AdoptStoreResponse> {
        let shown = self.shown.borrow().clone();
        // A replica that waits would take the old tips there for the network's newest.
        ensure!(
            shown.may_serve || !shown.report.knows_the_notary,
            "it does not serve: `tally status` says why"
        );
        let adopted = self.ask_notary(move |notary| {
            if asked.may_found || notary.0.is_own {
                notary.adopt(shown.report.chain)?;
            }
            notary.head()
        });
        ensure!(
            adopted.await.map_err(Error::msg)?.is_some(),
            "it finds {} empty, and another replica does not: mount it, or correct its node.toml",
            self.notary.0.name()
        );
        let store = self.driver.get().and_then(|it| it.store.get()).cloned();
        let data = self.folder.data_dir();
        tokio::task::spawn_blocking(move || store.map_or(Ok(()), |it| it.adopt(&data))).await??;
        let unretired = self.retire_the_former(asked.former_is_gone).await?;
        Ok(AdoptStoreResponse {
            unretired: unretired.unwrap_or_default(),
        })
    }

    /// Returns why that has failed, which is an alarm until it succeeds or the place `is_gone`.
    pub(super) async fn retire_the_former(
        self: &Arc<Self>,
        is_gone: bool,
    ) -> Result<Option<String>> {
        let Some(place) = self.ask(Recovery::former_notary).await? else {
            self.health.lock().unretired = None;
            return Ok(None);
        };
        let former = NotaryStore::former(&self.folder, place.clone());
        let retire = move |_: &_| io::Result::Ok(former.and_then(|it| Ok(it.retire()?)));
        let retired = self.ask_notary(retire).await.map_err(Error::msg)?;
        let failure = retired.err().filter(|_| !is_gone);
        let (restore, failure) = (self.clone(), failure.map(|it| format!("{place}: {it:#}")));
        // Under the machine's lock, since the operator's word may have come meanwhile.
        self.tell(move |machine| {
            if failure.is_none() {
                machine.handle_retired();
            }
            let failure = machine.former_notary().and(failure);
            restore.health.lock().unretired.clone_from(&failure);
            failure
        })
        .await
    }
}
