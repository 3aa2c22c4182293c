//! Closing a period of the account's books.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use tally_config::files::read_json;
use tally_protocol::CLOCK_TOLERANCE_MS;
use tally_runtime::sleep;

use super::OpenWallet;
use crate::{Book, Closing, Error, OpenPeriod};

const ROWS_A_READ: usize = 1024;
/// Added to the name of a wallet's file, it names the one in which a server keeps its webhook's cursor.
pub const WEBHOOK_CURSOR: &str = "-webhook-cursor";

/// The same for the webhook of events. It holds `null` until the first post is taken.
pub const EVENTS_CURSOR: &str = "-events-cursor";

/// How far the wallet's webhook has come, if it has had one. It counts while it is turned off too.
pub fn webhook_cursor(wallet: &Path) -> Result<Option<u64>, Error> {
    read_beside(wallet, WEBHOOK_CURSOR)
}

fn read_beside<T: DeserializeOwned>(wallet: &Path, suffix: &str) -> Result<Option<T>, Error> {
    let mut file = wallet.as_os_str().to_owned();
    file.push(suffix);
    let file = Path::new(&file);
    let cursor = file.exists().then(|| read_json(file)).transpose();
    cursor.map_err(|why| Error::Setup(format!("{why:#}")))
}

impl OpenWallet {
    /// The wallet's file.
    pub async fn file(&self) -> Result<PathBuf, Error> {
        self.with(|driver| Ok(driver.store.file().to_owned())).await
    }

    /// Moves the payments of the [`OpenPeriod`] up to the date `to_ms` out of the file, so save its
    /// statement first. It refuses unless that has `rows` rows. Other calls go on meanwhile, and one
    /// that was cut off can be repeated. `delivered` is the [`webhook_cursor`], which must have had them all.
    pub async fn close_period(
        &self,
        to_ms: u64,
        rows: Option<u64>,
        delivered: Option<u64>,
    ) -> Result<Closing, Error> {
        if !self.sync_past(to_ms).await? {
            return Err(Error::Setup(
                "no block is dated after that time yet".to_owned(),
            ));
        }
        // Afterwards nothing could tell a hidden note from one that was moved out.
        self.finish_cross_check().await?;
        match self.read(move |book| book.period(to_ms)).await {
            Ok(period) => {
                self.check_is_saved(period, rows).await?;
                self.check_events_were_posted(period).await?;
                self.with(move |driver| driver.store.end_period(period, delivered))
                    .await?;
            }
            Err(Error::PeriodClosed { .. }) => {}
            Err(error) => return Err(error),
        }
        let (mut closing, mut is_done) = (Closing::default(), false);
        while !is_done {
            let some = self.with(move |it| Ok((it.store.move_some_out(&mut closing)?, closing)));
            (is_done, closing) = some.await?;
        }
        Ok(closing)
    }

    /// Catches up before a statement up to `to_ms` is read. The caller's clock may be ahead of the
    /// blocks' dates, so this waits for an end that is near, or the rows would pass for all.
    pub async fn sync_for_statement(&self, to_ms: u64) -> Result<(), Error> {
        while !self.sync_past(to_ms).await?
            && to_ms.saturating_sub(self.newest_block().await?.1) < CLOCK_TOLERANCE_MS
        {
            sleep(self.genesis().shortest_interval()).await;
        }
        Ok(())
    }

    /// Catches up, and says whether that has passed the date.
    async fn sync_past(&self, to_ms: u64) -> Result<bool, Error> {
        // A sync reads at least up to the block that was newest before it.
        let had_passed = self.newest_block().await?.1 > to_ms;
        self.sync().await?;
        let has_passed = self.newest_block().await?.1 > to_ms;
        if has_passed && !had_passed {
            self.sync().await?;
        }
        Ok(has_passed)
    }

    async fn check_is_saved(&self, period: OpenPeriod, saved: Option<u64>) -> Result<(), Error> {
        let why = match saved {
            None if period.has_stray_dates => "a block of the period is dated outside it. Save the statement with no dates, up to the period's last row, and give the number of rows".to_owned(),
            None => return Ok(()),
            Some(saved) => match self.count_rows(period).await? {
                rows if rows == saved => return Ok(()),
                rows => format!("the period has {rows} rows, up to block {}, and {saved} were saved", period.last_height),
            },
        };
        Err(Error::Setup(format!("nothing was closed: {why}")))
    }

    async fn check_events_were_posted(&self, period: OpenPeriod) -> Result<(), Error> {
        let Some(cursor) = read_beside::<Option<String>>(&self.file().await?, EVENTS_CURSOR)?
        else {
            return Ok(());
        };
        let has_passed = move |book: &Book| book.events_have_passed(cursor.as_deref(), period);
        self.read(has_passed).await?.then_some(()).ok_or_else(|| Error::Setup(format!(
            "nothing was closed: the webhook of events has yet to take some of the period's. If you no longer have one, delete the file beside the wallet's whose name ends in {EVENTS_CURSOR}"
        )))
    }

    async fn count_rows(&self, period: OpenPeriod) -> Result<u64, Error> {
        let (mut count, mut after) = (0, None);
        loop {
            let mut page = self.statement(after, 0..=u64::MAX, ROWS_A_READ).await?;
            page.retain(|it| it.height <= period.last_height);
            count += page.len() as u64;
            match page.pop() {
                Some(last) => after = Some(last.cursor),
                None => return Ok(count),
            }
        }
    }
}
