//! Takes up a new place for the store and the notary, and retires the notary's former one.

use std::{collections::BTreeMap, io, sync::Arc};

use anyhow::{Error, Result, ensure};
use tally_api::pb::{AdoptStoreRequest, AdoptStoreResponse};
use tally_history::NotaryStore;
use tally_recovery::{Notary, Recovery};

use super::Restore;
use crate::links;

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
        let (me, members) = (
            self.folder.config.index,
            links::members(&self.folder).bits(),
        );
        let former = self.ask_notary(move |it| it.sign_in(me, members)).await;
        let Some(former) = former.map_err(Error::msg)? else {
            return Ok(None);
        };
        (self.tell(|it| former.into_iter().for_each(|place| it.handle_used(place)))).await?;
        let retire = move |former: &Notary<NotaryStore>| {
            former.retire()?;
            // The next replica's move copies its objects again.
            former.sign_out(me, members, &former.0.location)
        };
        let mut failures = BTreeMap::new();
        for place in self.ask(Recovery::former_notaries).await? {
            match self.ask_former(place.clone(), retire).await {
                Err(why) if !is_gone => _ = failures.insert(place, why),
                _ => {
                    let left = place.clone();
                    let signed_out = self.ask_notary(move |it| it.sign_out(me, members, &left));
                    signed_out.await.map_err(Error::msg)?;
                    self.tell(move |it| it.handle_retired(&place)).await?;
                }
            }
        }
        let restore = self.clone();
        // Under the machine's lock, since the operator's word may have come meanwhile.
        self.ask(move |machine| {
            let failure = (machine.former_notaries().iter()).find_map(|it| failures.remove(it));
            restore.health.lock().unretired.clone_from(&failure);
            failure
        })
        .await
    }

    pub(super) async fn ask_former<T: Send + 'static>(
        &self,
        place: String,
        call: impl FnOnce(&Notary<NotaryStore>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, String> {
        let former = NotaryStore::former(&self.folder, place.clone());
        let call = move |_: &_| Ok(former.and_then(|it| Ok(call(&it)?)));
        (self.ask_notary(call).await?).map_err(|error| format!("{place}: {error:#}"))
    }
}
