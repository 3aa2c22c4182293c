//! Posts claimed payments to a merchant's URL, in order and at least once. The cursor moves only when the receiver has answered 2xx.
//!
//! Posts go out in rounds, each of which reads the wallet once and saves its place before and after.

mod events;
mod following;
mod place;
mod poster;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;
use tally_timing::RETRY_PAUSE;
use tally_wallet::{Book, Error, Incoming, OpenWallet};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use self::place::Place;
pub use self::{
    events::EventWebhook,
    following::{AskedRewind, hear_rewind},
    place::Delivered,
    poster::{Poster, client_for},
};
use super::Api;

const PAYMENTS_A_ROUND: usize = 2000;
/// What a round has not posted by then is read again, since its blocks may have been lost.
const LONGEST_ROUND: Duration = Duration::from_secs(1);
const PAYMENTS_A_POST: usize = 100;
/// What the specification recommends. Payers write the memos, so the count alone bounds too little.
const BYTES_A_POST: usize = 20_000;

pub struct Webhook {
    poster: Poster,
    place: Place,
    names_payers: bool,
}

impl Webhook {
    pub fn new(
        url: reqwest::Url,
        secret_file: &std::path::Path,
        cursor_file: PathBuf,
        names_payers: bool,
    ) -> Result<Self> {
        Ok(Self {
            poster: Poster::new(
                url,
                secret_file,
                ["wallet_webhooks", "wallet_webhook_failures"],
                PAYMENTS_A_POST,
            )?,
            names_payers,
            place: Place::read(cursor_file)?,
        })
    }

    /// Returns only if the wallet or the cursor's file cannot be used.
    pub async fn run(mut self, api: &Api, rewinds: mpsc::Receiver<AskedRewind>) -> Result<()> {
        self.place.belongs_to(api.wallet.address().await?.account);
        match &api.pair {
            Some(pair) => self.run_in_pair(api, pair, rewinds).await,
            None => self.deliver(api).await,
        }
    }

    async fn deliver(
        &mut self,
        Api {
            wallet, pair, news, ..
        }: &Api,
    ) -> Result<()> {
        let mut news = news.incoming.subscribe();
        let tell_partner = |place: &Place| {
            if let Some(pair) = pair {
                *pair.delivered.lock().expect("no holder panics") = Some(place.delivered());
            }
        };
        loop {
            tell_partner(&self.place);
            let (kind, data, next) = match self.next_payments(wallet).await {
                Ok(payments) => {
                    let Some(cursor) = payments.last().map(|it| it.cursor) else {
                        _ = news.changed().await;
                        continue;
                    };
                    ("payments.received", payments, cursor)
                }
                Err(unknown @ Error::UnknownCursor { cursor, before }) => {
                    let has_lost_blocks = wallet.read(Book::has_seen_a_loss).await?;
                    if !self.place.may_have_posted(cursor, has_lost_blocks) {
                        return Err(unknown).context("the webhook cannot go on from its cursor");
                    }
                    ("payments.lost", Vec::new(), before.min(self.place.taken))
                }
                Err(Error::PeriodClosed { cursor }) => {
                    eprintln!(
                        "the webhook's cursor is in a closed period, so it goes on from {cursor}"
                    );
                    self.place.skip_to(cursor.parse()?).await?;
                    continue;
                }
                Err(error) if error.code() == "unavailable" => {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
            let round = self.place.begin_round(next, data.is_empty()).await?;
            let ends_at = Instant::now() + LONGEST_ROUND;
            let mut rest = &data[..];
            loop {
                let payments = first_post_of(rest, self.poster.most());
                let cursor = payments.last().map_or(next, |it| it.cursor);
                let event = json!({"type": kind, "payments": payments, "cursor": cursor});
                tell_partner(&self.place);
                // A restart may cut the same round into other posts.
                let id = format!("{round}_{:x}_{cursor:x}", self.place.taken);
                if !self
                    .poster
                    .post_or_pause(&id, event.to_string(), payments.len())
                    .await
                {
                    continue;
                }
                (self.place.taken, rest) = (cursor, &rest[payments.len()..]);
                if rest.is_empty() || Instant::now() > ends_at {
                    break;
                }
            }
            self.place.end_round().await?;
        }
    }

    /// Fails if the ledger lacks a payment that was posted, whether or not the answer came.
    async fn next_payments(&self, wallet: &OpenWallet) -> Result<Vec<Incoming>, Error> {
        let most = match self.names_payers {
            true => PAYMENTS_A_POST,
            false => PAYMENTS_A_ROUND,
        };
        let mut payments = wallet.incoming(self.place.taken, most).await?;
        if let Some(last) = payments
            .iter()
            .position(|it| self.place.ends_round(it.cursor))
        {
            payments.truncate(last + 1);
        }
        if let Some(sent) = self.place.sent_beyond() {
            wallet.incoming(sent, 0).await?;
        }
        if self.names_payers {
            wallet.name_payers(&mut payments).await?;
        }
        Ok(payments)
    }
}

/// It is empty only if `payments` is.
fn first_post_of(payments: &[Incoming], most: usize) -> &[Incoming] {
    let mut bytes = 0;
    let fits = |payment: &&Incoming| {
        let is_first = bytes == 0;
        bytes += json!(payment).to_string().len() + 1;
        is_first || bytes <= BYTES_A_POST
    };
    &payments[..payments.iter().take(most).take_while(fits).count()]
}
