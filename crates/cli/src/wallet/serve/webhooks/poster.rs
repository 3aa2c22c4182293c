//! Sends one receiver its posts, signed as the Standard Webhooks specification says, and at its pace.

use std::{net::IpAddr, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};
use reqwest::{
    Client, ClientBuilder, StatusCode, Url, dns,
    header::{CONTENT_TYPE, RETRY_AFTER},
    redirect::Policy,
};
use tally_client::names;
use tally_node::{
    Secret,
    metrics::{counter_with, gauge},
};
use tally_timing::{backoff, unix_time};
use tokio::time::{Instant, sleep};

use crate::wallet::serve::access::read_or_make;

const SECRET_PREFIX: &str = "whsec_";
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

pub struct Poster {
    url: Url,
    client: Client,
    key: hmac::Key,
    /// The names of its metrics: of its posts, and of its failures in a row.
    metrics: [&'static str; 2],
    largest: usize,
    /// It is halved after a post that was too much, and grows by one after a full one that was taken quickly.
    most: usize,
}

impl Poster {
    pub fn new(
        url: Url,
        secret_file: &Path,
        metrics: [&'static str; 2],
        largest: usize,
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
            key: hmac::Key::new(hmac::HMAC_SHA256, &secret),
            metrics,
            largest,
            most: largest,
        })
    }

    /// How many items the next post may have.
    pub fn most(&self) -> usize {
        self.most
    }

    /// Says whether the receiver has taken the post, which has so many `items`.
    pub async fn post_or_pause(&mut self, id: &str, body: String, items: usize) -> bool {
        let [posts, failures] = self.metrics;
        let in_a_row = gauge(failures, "Posts that have failed in a row");
        let count =
            |result| counter_with(posts, "Posts to the webhook", &[("result", result)]).inc();
        let began = Instant::now();
        let Err(failure) = self.post(id, body).await else {
            let has_room = items == self.most && began.elapsed() < ANSWER_WITHIN / 2;
            self.most = self.largest.min(self.most + usize::from(has_room));
            in_a_row.set(0);
            count("delivered");
            return true;
        };
        if failure.was_too_much {
            self.most = (items / 2).max(1);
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
