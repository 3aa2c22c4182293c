//! Posts claimed payments to a merchant's URL, in order and at least once, signed as the Standard
//! Webhooks specification says. The cursor moves only when the receiver has answered 2xx.
//!
//! Posts go out in rounds, each of which reads the wallet once and saves its place before and after.

mod following;
mod place;

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};
use reqwest::{
    Client, ClientBuilder, StatusCode, Url, dns,
    header::{CONTENT_TYPE, RETRY_AFTER},
    redirect::Policy,
};
use serde_json::{Value, json};
use tally_client::names;
use tally_node::{
    Secret,
    metrics::{counter_with, gauge},
};
use tally_timing::{RETRY_PAUSE, backoff, unix_time};
use tally_wallet::{Book, Error, Incoming, OpenWallet};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use self::place::Place;
pub use self::{
    following::{AskedRewind, hear_rewind},
    place::Delivered,
};
use super::{Api, access::read_or_make};
use crate::wallet::watch::next_change;

const SECRET_PREFIX: &str = "whsec_";
const PAYMENTS_A_ROUND: usize = 2000;
/// What a round has not posted by then is read again, since its blocks may have been lost.
const LONGEST_ROUND: Duration = Duration::from_secs(1);
const PAYMENTS_A_POST: usize = 100;
/// What the specification recommends. Payers write the memos, so the count alone bounds too little.
const BYTES_A_POST: usize = 20_000;
/// The least that the specification recommends.
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A receiver's `Retry-After` is heeded up to this, so that a slip of its own stops no shop for days.
const LONGEST_ASKED_PAUSE: Duration = Duration::from_secs(600);

/// Why a post was not taken.
struct Failure {
    why: anyhow::Error,
    /// The receiver may take a smaller one.
    was_too_much: bool,
    asked_pause: Duration,
}

struct Names;

impl dns::Resolve for Names {
    fn resolve(&self, host: dns::Name) -> dns::Resolving {
        Box::pin(async move {
            Ok(Box::new(names::of_host(host.as_str()).await?.into_iter()) as dns::Addrs)
        })
    }
}

pub struct Webhook {
    url: Url,
    client: Client,
    key: hmac::Key,
    place: Place,
    names_payers: bool,
    /// It is halved after a post that was too much, and grows by one after a full one that was taken quickly.
    payments_a_post: usize,
}

/// Refuses a URL that strangers could listen in on.
pub fn client_for(url: &Url) -> Result<ClientBuilder> {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    let client = Client::builder()
        .user_agent(concat!("tally/", env!("CARGO_PKG_VERSION")))
        .dns_resolver(Names)
        .redirect(Policy::none());
    match url.scheme() {
        "https" => Ok(client),
        "http" if is_local => Ok(client.no_proxy().tls_certs_only([])),
        _ => bail!("its URL is https, or http on this machine"),
    }
}

impl Webhook {
    pub fn new(
        url: Url,
        secret_file: &Path,
        cursor_file: PathBuf,
        names_payers: bool,
    ) -> Result<Self> {
        let client = client_for(&url).context("a webhook holds amounts and memos")?;
        let make = || {
            format!(
                "{SECRET_PREFIX}{}",
                BASE64_STANDARD.encode(*Secret::generate())
            )
        };
        let secret = read_or_make(secret_file, make)?;
        let secret = BASE64_STANDARD.decode(secret.trim_start_matches(SECRET_PREFIX));
        let secret = secret
            .ok()
            .with_context(|| format!("the secret in {} is not Base64", secret_file.display()))?;
        Ok(Self {
            url,
            client: client.timeout(ANSWER_WITHIN).build()?,
            names_payers,
            payments_a_post: PAYMENTS_A_POST,
            key: hmac::Key::new(hmac::HMAC_SHA256, &secret),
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

    async fn deliver(&mut self, Api { wallet, pair, .. }: &Api) -> Result<()> {
        let mut events = wallet.events();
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
                        next_change(&mut events).await;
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
                let payments = first_post_of(rest, self.payments_a_post);
                let cursor = payments.last().map_or(next, |it| it.cursor);
                let event = json!({"type": kind, "payments": payments, "cursor": cursor});
                tell_partner(&self.place);
                // A restart may cut the same round into other posts.
                let id = format!("{round}_{:x}_{cursor:x}", self.place.taken);
                if !self.post_or_pause(&id, &event, payments.len()).await {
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

    /// Says whether the receiver has taken the post, which has so many `payments`.
    async fn post_or_pause(&mut self, id: &str, event: &Value, payments: usize) -> bool {
        let in_a_row = gauge("wallet_webhook_failures", "Posts that have failed in a row");
        let count = |result| {
            counter_with(
                "wallet_webhooks",
                "Posts to the webhook",
                &[("result", result)],
            )
            .inc()
        };
        let began = Instant::now();
        let Err(failure) = self.post(id, event.to_string()).await else {
            let has_room = payments == self.payments_a_post && began.elapsed() < ANSWER_WITHIN / 2;
            self.payments_a_post =
                PAYMENTS_A_POST.min(self.payments_a_post + usize::from(has_room));
            in_a_row.set(0);
            count("delivered");
            return true;
        };
        if failure.was_too_much {
            self.payments_a_post = (payments / 2).max(1);
        }
        let failures = in_a_row.inc() as u32 + 1;
        count("failed");
        eprintln!("the webhook failed, and is tried again: {:#}", failure.why);
        let pause = backoff(FIRST_PAUSE, LONGEST_PAUSE, failures, rand::random());
        sleep(pause.max(failure.asked_pause)).await;
        false
    }

    async fn post(&self, id: &str, body: String) -> Result<(), Failure> {
        let now = unix_time().as_secs();
        let signature = hmac::sign(&self.key, format!("{id}.{now}.{body}").as_bytes());
        let post = (self.client.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now)
            .header(
                "webhook-signature",
                format!("v1,{}", BASE64_STANDARD.encode(signature)),
            );
        let answer = post.body(body).send().await.map_err(|error| Failure {
            was_too_much: error.is_timeout() && !error.is_connect(),
            asked_pause: Duration::ZERO,
            // The URL may hold a secret of the receiver's.
            why: error.without_url().into(),
        })?;
        let status = answer.status();
        if status.is_success() {
            return Ok(());
        }
        let asked_s =
            (answer.headers().get(RETRY_AFTER)).and_then(|it| it.to_str().ok()?.parse().ok());
        Err(Failure {
            why: anyhow!("it answered {status}"),
            was_too_much: matches!(
                status,
                StatusCode::PAYLOAD_TOO_LARGE
                    | StatusCode::REQUEST_TIMEOUT
                    | StatusCode::GATEWAY_TIMEOUT
            ),
            asked_pause: match status {
                // It wants no more, but to stop would lose payments for a receiver that comes back.
                StatusCode::GONE => LONGEST_ASKED_PAUSE,
                _ => Duration::from_secs(asked_s.unwrap_or(0)).min(LONGEST_ASKED_PAUSE),
            },
        })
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
