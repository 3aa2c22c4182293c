//! A wallet that watches may have more notes to read than a caller can wait for.

use tokio::sync::broadcast::error::RecvError;

use super::OpenWallet;
use crate::{Error, Event};

impl OpenWallet {
    /// Gives `None` once the wallet has saved a page of notes with more behind it, if `wait` has not ended
    /// by then. It takes a page only after it has read the account and found the chain whole, so the file
    /// is then right as far as it goes.
    pub async fn unless_on_a_backlog<T>(
        &self,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<Option<T>, Error> {
        let mut events = self.events();
        let on_a_backlog = async {
            let is_on_one =
                |it: &mut super::Driver| Ok(it.expecting.is_watching && it.outputs.expects_a_page);
            loop {
                match events.recv().await {
                    Ok(Event::NoteFound(_)) | Err(RecvError::Lagged(_)) => {}
                    Ok(_) => continue,
                    Err(RecvError::Closed) => return Err(Error::Closed),
                }
                if self.with(is_on_one).await? {
                    return Ok(None);
                }
                events = events.resubscribe();
            }
        };
        tokio::select! {
            biased;
            done = wait => done.map(Some),
            none = on_a_backlog => none,
        }
    }
}
