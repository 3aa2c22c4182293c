//! Ends a restore with the search that only the phrase allows: see [`Wallet::try_seed_on`](crate::Wallet::try_seed_on).

use tally_api::{Call, NotesPage};

use super::{OpenWallet, live::unreachable};
use crate::{Error, Seed};

/// Each takes a core about 0.6 s.
const NOTES_AT_ONCE: usize = 16;

impl OpenWallet {
    pub(super) async fn try_seed_on(&self, seed: &Seed, positions: &[u64]) -> Result<(), Error> {
        for positions in positions.chunks(NOTES_AT_ONCE) {
            let (seed, positions) = (seed.clone(), positions.to_vec());
            let call = Call::NotePaths(positions.clone());
            let read = async { self.ledger().ask(call).await.map_err(unreachable) };
            let page: NotesPage = self.patiently(read).await.map_err(|why| {
                Error::Setup(format!(
                    "the wallet file is made, but may lack a payment to an address that was lost with its block. Delete it, and restore again: {why}"
                ))
            })?;
            let search = self.with(move |driver| {
                if driver.wallet.try_seed_on(&seed, page.notes.clone())? {
                    let range = positions[0]..positions[positions.len() - 1] + 1;
                    let known = driver.store.book().notes_in(&range)?;
                    let consumed = driver.store.book().consumed_in(&range)?;
                    let is_new = |at| positions.contains(&at) && !known.contains(&at);
                    let (now, headers) = (driver.now(), &driver.handles.headers);
                    let taken = (driver.wallet).take_missed(now, headers, page, is_new, &consumed);
                    taken.map_err(unreachable)?;
                }
                Ok(driver.next_write())
            });
            search.await?.await.map_err(|_| Error::Closed)??;
        }
        Ok(())
    }
}
