//! Ends a restore with the search that only the phrase allows: see [`Wallet::try_seed_on`](crate::Wallet::try_seed_on).

use std::{collections::BTreeSet, path::Path};

use tally_api::{Call, NotesPage};

use super::{OpenWallet, Options, live::unreachable};
use crate::{Book, Error, Seed};

/// Each takes a core about 0.6 s.
const NOTES_AT_ONCE: usize = 16;

impl OpenWallet {
    pub(super) async fn finish_restore(
        path: &Path,
        seed: Option<&Seed>,
        options: Options,
    ) -> Result<Self, Error> {
        let wallet = Self::open(path, options).await?;
        let Some(seed) = seed else {
            return Ok(wallet);
        };
        let Err(error) = wallet.search_with(seed).await else {
            return Ok(wallet);
        };
        wallet.close().await;
        Err(match error {
            Error::Unreachable(why) => unreachable(format!(
                "{why}. The wallet file is made, but may lack a payment until this command is run again"
            )),
            other => other,
        })
    }

    async fn search_with(&self, seed: &Seed) -> Result<(), Error> {
        let mut left = self.read(Book::notes_that_await_the_phrase).await?;
        if left.is_empty() {
            return Ok(());
        }
        // The chain may have lost blocks since the file was made.
        self.sync_with(Some(seed.clone())).await?;
        let (end, more) = self
            .with(|it| {
                Ok((
                    it.wallet.progress().cursor,
                    it.wallet.notes_that_await_the_seed(),
                ))
            })
            .await?;
        left = Vec::from_iter(
            BTreeSet::from_iter(left.into_iter().chain(more))
                .range(..end)
                .copied(),
        );
        loop {
            let saved = left.clone();
            self.with(move |it| it.store.await_the_phrase(&saved))
                .await?;
            if left.is_empty() {
                return Ok(());
            }
            let next = left.drain(..NOTES_AT_ONCE.min(left.len())).collect();
            self.try_seed_on(seed.clone(), next).await?;
        }
    }

    async fn try_seed_on(&self, seed: Seed, positions: Vec<u64>) -> Result<(), Error> {
        let call = Call::NotePaths(positions.clone());
        let read = async { self.ledger().ask(call).await.map_err(unreachable) };
        let page: NotesPage = self.patiently(read).await?;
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
        search.await?.await.map_err(|_| Error::Closed)?
    }
}
