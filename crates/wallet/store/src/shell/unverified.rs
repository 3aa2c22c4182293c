//! Asks the ledger about the notes that a migrated file may have closed wrongly.

use futures::future::join_all;

use super::OpenWallet;
use crate::{Error, HeldNote};

/// Few enough for a slow link. The rest wait for the next sync.
const NOTES_A_SYNC: usize = 16;

impl OpenWallet {
    /// Opens a note again only on a proof that it is unspent, so no true answer is taken back.
    pub(super) async fn verify_closed_notes(&self) -> Result<(), Error> {
        let read = self.read(|book| Ok((book.unverified_notes(NOTES_A_SYNC)?, book.progress()?)));
        let (notes, progress) = read.await?;
        if notes.is_empty() {
            return Ok(());
        }
        let ledger = self.ledger();
        let ask = |it: &HeldNote| ledger.nullifier(it.note.nullifier(self.genesis(), it.position));
        let asked = join_all(Vec::from_iter(notes.iter().map(ask)));
        let Ok(answers) = self.patiently(async { Ok(asked.await) }).await else {
            return Ok(());
        };
        self.with(move |driver| {
            let (mut spent, restored_ms) = (Vec::new(), driver.wallet.progress().restored_ms);
            for (held, answer) in notes.into_iter().zip(answers) {
                match answer {
                    Ok((_, Some(_))) => spent.push(held.position),
                    Ok((tip, None))
                        if tip.height >= progress.seen.height
                            && [tip.restored_ms, progress.restored_ms] == [restored_ms; 2]
                            && !driver.store.book().has_consumed(held.position)? =>
                    {
                        driver.wallet.reopen(driver.handles.headers.genesis(), held);
                    }
                    _ => {}
                }
            }
            driver.store.set_verified(&spent)
        })
        .await
    }
}
