//! Dates a new try, so that it passes over only the voids that came before it.

use std::collections::HashSet;

use super::{
    OpenWallet, Prepared, Terms,
    answers::wait_for_all,
    driver::{Driver, Input, Sender},
};
use crate::{Error, Key, TryId, TryStart};

/// A try that the wallet follows for as long as its caller waits.
pub(crate) struct NewTry {
    id: TryId,
    inputs: Sender<Input>,
}

impl Drop for NewTry {
    fn drop(&mut self) {
        let id = self.id;
        let end = move |driver: &mut Driver| _ = driver.end_try(id);
        _ = self.inputs.send(Input::Run(Box::new(end)));
    }
}

impl Driver {
    fn end_try(&mut self, id: TryId) -> Option<u64> {
        let now = self.now();
        self.wallet.end_try(now, id)
    }
}

impl OpenWallet {
    /// Dates the new try, if `terms` ask for one, so call it before anything that waits for the network.
    /// It then waits for the voids that this device owes `keys`.
    pub(crate) async fn begin_try(
        &self,
        terms: Terms,
        keys: impl IntoIterator<Item = &Key>,
    ) -> Result<Option<NewTry>, Error> {
        if !terms.retry_failed {
            return Ok(None);
        }
        let keys: HashSet<Key> = keys.into_iter().cloned().collect();
        let begin = move |driver: &mut Driver| {
            let now = (driver.now(), driver.wallet.progress().seen_clock_ms);
            let (at, seen_ms) = driver.backdated.unwrap_or(now);
            let (owed_ms, other_ms) = match seen_ms < now.1 {
                true => driver.store.book().voids_since(seen_ms, &keys)?,
                false => (0, 0),
            };
            let start = TryStart {
                at,
                seen_ms,
                owed_ms,
                other_ms,
            };
            let new_try = NewTry {
                id: driver.wallet.begin_try(keys.clone(), start),
                inputs: driver.handles.inputs.clone(),
            };
            Ok((new_try, driver.wait_for_stopped(Vec::from_iter(keys))))
        };
        let (new_try, owed) = self.with(begin).await?;
        wait_for_all(owed).await.map(|()| Some(new_try))
    }

    /// Call it just after catching up.
    pub(crate) async fn date_try(
        &self,
        prepared: Prepared,
        new_try: Option<NewTry>,
    ) -> Result<Prepared, Error> {
        self.with(move |driver| {
            Ok(Prepared {
                began_ms: new_try.and_then(|it| driver.end_try(it.id)),
                ..prepared
            })
        })
        .await
    }
}
