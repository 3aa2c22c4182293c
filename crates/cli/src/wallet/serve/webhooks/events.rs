//! Posts the account's events, in order and at least once. The stream itself tells of lost blocks, so
//! the cursor is all that there is to keep, and one that is a little old only repeats some events.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use reqwest::Url;
use tally_node::files;
use tally_timing::RETRY_PAUSE;
use tally_wallet::{Error, EventPage};
use tokio::{
    sync::{mpsc, watch},
    task::spawn_blocking,
    time::sleep,
};

use super::Poster;
use crate::wallet::serve::{Api, pair::Pair};

/// A read waits for the wallet's next write, and a busy one makes only a few a second.
const EVENTS_A_READ: usize = 16_000;
const SAVE_EVERY: Duration = Duration::from_millis(200);

/// The receiver has answered for all up to this cursor. `None` is the start.
type Taken = watch::Sender<Option<String>>;

pub struct EventWebhook {
    poster: Poster,
    file: PathBuf,
    first: Option<String>,
}

/// Its events are written out beforehand, so that each post follows the last one's answer at once.
struct WrittenPage {
    events: Vec<WrittenEvent>,
    cursor: String,
}

struct WrittenEvent {
    json: String,
    cursor: String,
}

impl WrittenPage {
    fn of(EventPage { events, cursor }: EventPage) -> Result<Self> {
        let events = events.into_iter().map(|it| {
            let (json, cursor) = (serde_json::to_string(&it)?, it.cursor);
            Ok(WrittenEvent { json, cursor })
        });
        let events = events.collect::<Result<_>>()?;
        Ok(Self { events, cursor })
    }
}

impl EventWebhook {
    pub fn new(url: Url, secret_file: &Path, file: PathBuf, a_post: usize) -> Result<Self> {
        let poster = Poster::new(
            url,
            secret_file,
            ["wallet_event_webhooks", "wallet_event_webhook_failures"],
            a_post,
        )?;
        if !file.exists() {
            // From now on a closing waits for it.
            files::write_json(&file, &None::<String>)?;
        }
        let first =
            files::read_json(&file).context("it must hold a cursor in quotation marks, or null")?;
        Ok(Self {
            poster,
            file,
            first,
        })
    }

    /// Returns only if the wallet or the cursor cannot be used.
    pub async fn run(mut self, api: &Api) -> Result<()> {
        let taken = Taken::new(self.first.take());
        let saves = keep_saving(self.file.clone(), taken.subscribe(), api.pair.as_ref());
        let posts = async {
            let Some(pair) = &api.pair else {
                return self.deliver(api, &taken).await;
            };
            loop {
                if let Some(leaders) = pair
                    .leaders_events_posted
                    .lock()
                    .expect("no holder panics")
                    .take()
                {
                    taken.send_if_modified(|it| it.replace(leaders.clone()) != Some(leaders));
                }
                if pair.leads() {
                    taken.send_modify(|_| ());
                    tokio::select! {
                        stopped = self.deliver(api, &taken) => return stopped,
                        () = pair.until_leading_is(false) => {}
                    }
                }
                _ = tokio::time::timeout(SAVE_EVERY, pair.until_leading_is(true)).await;
            }
        };
        tokio::select! {
            stopped = saves => stopped,
            stopped = posts => stopped,
        }
    }

    /// The next page is read while this one is posted.
    async fn deliver(&mut self, api: &Api, taken: &Taken) -> Result<()> {
        let (pages, mut read) = mpsc::channel::<WrittenPage>(2);
        // An unanswered first post may be booked too, and only a cursor shows that its blocks were lost since.
        while taken.borrow().is_none() {
            match api.events(None, 0).await {
                Ok(start) => {
                    files::write_json(&self.file, &start.cursor)?;
                    taken.send_replace(Some(start.cursor));
                }
                Err(error) if error.code() == "unavailable" => sleep(RETRY_PAUSE).await,
                Err(error) => return Err(error.into()),
            }
        }
        let from = taken.borrow().clone();
        let file = self.file.clone();
        let posts = async {
            while let Some(page) = read.recv().await {
                let mut rest = &page.events[..];
                while !rest.is_empty() {
                    rest = &rest[self.post_some_of(rest, taken).await..];
                }
                taken.send_replace(Some(page.cursor));
            }
            Ok(())
        };
        tokio::select! {
            stopped = read_pages(api, from, pages) => stopped.with_context(|| {
                format!("the webhook of events cannot go on from the cursor in {}", file.display())
            }),
            stopped = posts => stopped,
        }
    }

    /// Gives how many the receiver has taken. A post keeps its id until it is cut shorter.
    async fn post_some_of(&mut self, events: &[WrittenEvent], taken: &Taken) -> usize {
        loop {
            let events = &events[..events.len().min(self.poster.most())];
            let (count, cursor) = (events.len(), &events[events.len() - 1].cursor);
            let id = format!("msg_{:032x}", rand::random::<u128>());
            while count <= self.poster.most() {
                let list = Vec::from_iter(events.iter().map(|it| it.json.as_str())).join(",");
                let body = format!(r#"{{"type":"events","events":[{list}],"cursor":"{cursor}"}}"#);
                if self.poster.post_or_pause(&id, body, count).await {
                    taken.send_replace(Some(cursor.clone()));
                    return count;
                }
            }
        }
    }
}

async fn read_pages(
    api: &Api,
    mut cursor: Option<String>,
    pages: mpsc::Sender<WrittenPage>,
) -> Result<()> {
    let mut news = api.news.events.subscribe();
    loop {
        let room = pages.reserve().await?;
        news.mark_unchanged();
        match api.events(cursor.as_deref(), EVENTS_A_READ).await {
            Ok(page) => {
                let is_last = page.events.len() < EVENTS_A_READ;
                if cursor.replace(page.cursor.clone()).as_ref() != Some(&page.cursor) {
                    room.send(spawn_blocking(|| WrittenPage::of(page)).await??);
                }
                if is_last {
                    _ = news.changed().await;
                }
            }
            Err(Error::PeriodClosed { cursor: next }) => {
                eprintln!("the cursor of events is in a closed period, so it goes on from {next}");
                cursor = Some(next);
            }
            Err(error) if error.code() == "unavailable" => sleep(RETRY_PAUSE).await,
            Err(error) => return Err(error.into()),
        }
    }
}

/// It also tells the partner, which takes the word only of a leader.
async fn keep_saving(
    file: PathBuf,
    mut taken: watch::Receiver<Option<String>>,
    pair: Option<&Pair>,
) -> Result<()> {
    loop {
        taken.changed().await?;
        let (file, cursor) = (file.clone(), taken.borrow_and_update().clone());
        if let Some(pair) = pair {
            (pair.events_posted.lock().expect("no holder panics")).clone_from(&cursor);
        }
        spawn_blocking(move || files::write_json(&file, &cursor)).await??;
        sleep(SAVE_EVERY).await;
    }
}
