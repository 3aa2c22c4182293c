//! `tally wallet serve`: one open wallet behind a local HTTP API. `openapi.yaml` describes it.

mod access;
mod answers;
mod events;
mod finding;
mod holds;
mod monitoring;
mod news;
mod orders;
mod pair;
mod places;
mod policies;
mod reads;
mod recoveries;
mod webhooks;

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::{Context, Result, ensure};
use axum::{
    Router,
    extract::{DefaultBodyLimit, State},
    middleware,
    routing::{get, post},
};
use serde_json::json;
use tally_node::files::beside;
use tally_node::{
    http::{self, Callers},
    room_for_strangers,
};
use tally_timing::RETRY_PAUSE;
use tally_wallet::{Book, EVENTS_CURSOR, Error, OpenWallet, OrderError, WEBHOOK_CURSOR};
use tokio::{
    sync::{Semaphore, SetOnce, mpsc},
    time::sleep,
};

pub use self::finding::Server;
use self::{
    access::{Tokens, read_secret},
    news::News,
    pair::Pair,
    recoveries::Member,
    webhooks::{EventWebhook, Webhook},
};
use super::{
    errors::ErrorReport,
    open::{WalletArgs, report_loss},
};
use crate::process::shutdown_token;

const OPENAPI: &str = include_str!("openapi.yaml");
/// Room for a batch of the greatest length.
const MAX_BODY_BYTES: usize = 8 << 20;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("webhooks").multiple(true)))]
pub struct Args {
    /// A loopback address, since the API has no TLS.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8420")]
    listen: SocketAddr,
    /// Holds the token that callers must send, and is made if it is missing. [default: the wallet's
    /// file with -token added]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The same for a token that can only read. [default: the wallet's file with -read-token added]
    #[arg(long, value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// Post each claimed payment there, signed, until it answers 2xx. It is https or on this machine.
    #[arg(long, value_name = "URL", group = "webhooks")]
    webhook: Option<reqwest::Url>,
    /// Post every event there in the same way: payments received, made, failed and refunded, and
    /// requests that expire or are withdrawn.
    #[arg(long, value_name = "URL", group = "webhooks")]
    events_webhook: Option<reqwest::Url>,
    /// The most events in one post. Each takes about 700 bytes, and many proxies refuse over 1 MB.
    #[arg(long, value_name = "COUNT", default_value_t = 1000, requires = "events_webhook",
        value_parser = clap::value_parser!(u16).range(1..=10_000))]
    events_per_post: u16,
    /// Holds the secret that signs webhooks, and is made if it is missing. [default: the wallet's
    /// file with -webhook-secret added]
    #[arg(long, value_name = "FILE", requires = "webhooks")]
    webhook_secret_file: Option<PathBuf>,
    /// Name each payment's paying account in the webhooks. That takes further reads of the ledger.
    #[arg(long, requires = "webhook")]
    payers: bool,
    /// The other server of a pair, which has its own wallet file of this account and the same token.
    /// It is https or on this machine.
    #[arg(long, value_name = "URL")]
    partner: Option<reqwest::Url>,
    /// Holds a phrase from `member new`. With it, the server can be other accounts' guardian or heir.
    #[arg(long, value_name = "FILE")]
    member_phrase_file: Option<PathBuf>,
}

struct Api {
    wallet: OpenWallet,
    /// Further payments wait for one.
    places: Semaphore,
    pair: Option<Pair>,
    member: Option<Member>,
    wallet_file: PathBuf,
    has_webhook: bool,
    news: News,
    /// Set once somebody reads events, here or on the partner.
    keeps_events: SetOnce<()>,
    /// It had all of any partner's requests when it last looked for those that have ended.
    has_ended_every_request: AtomicBool,
    rewinds: mpsc::Sender<webhooks::AskedRewind>,
}

type Shared = State<Arc<Api>>;

pub async fn run(wallet: &WalletArgs, args: Args) -> Result<()> {
    ensure!(
        args.listen.ip().is_loopback(),
        "the API has no TLS, so it listens only on a loopback address: put a proxy in front of it"
    );
    let shutdown = shutdown_token()?;
    let options = wallet.options(wallet.passphrase()?)?;
    let member = (args.member_phrase_file).map(|file| Member::read(&file, options.clone()));
    let (member, open) = (member.transpose()?, wallet.open(options).await?);
    let file =
        |given: Option<PathBuf>, suffix| given.unwrap_or_else(|| beside(&wallet.path, suffix));
    let token_file = file(args.token_file, "-token");
    let read_token_file = file(args.read_token_file, "-read-token");
    let tokens = Tokens::read(&token_file, &read_token_file)?;
    let secret_file = file(args.webhook_secret_file, "-webhook-secret");
    let webhook = args
        .webhook
        .map(|url| Webhook::new(url, &secret_file, file(None, WEBHOOK_CURSOR), args.payers));
    let webhook = webhook.transpose()?;
    let event_webhook = (args.events_webhook).map(|url| {
        EventWebhook::new(
            url,
            &secret_file,
            file(None, EVENTS_CURSOR),
            args.events_per_post.into(),
        )
    });
    let event_webhook = event_webhook.transpose()?;
    let keeps_events = event_webhook.is_some() || open.read(Book::keeps_events).await?;
    let listener = tally_node::bind(args.listen)?;
    let url = format!("http://{}", listener.local_addr()?);
    let _announcement = Server::announce(&wallet.path, &url, &token_file)?;

    let pair = match args.partner {
        Some(url) => Some(Pair::new(&url, read_secret(&token_file)?, &open).await?),
        None => None,
    };
    // A follower opens a second connection for each call that it passes on.
    let callers = Callers::Programs(room_for_strangers() / (1 + usize::from(pair.is_some())));
    tokio::spawn(monitoring::count_transactions(open.events()));
    open.set_following(pair.is_some()).await?;
    match open.set_watching(true).await {
        Err(Error::Refused(OrderError::ViewOnly)) => open.set_listening(true).await?,
        watching => watching?,
    }
    let (rewinds, asked_rewinds) = mpsc::channel(1);
    let api = Arc::new(Api {
        wallet: open,
        has_webhook: webhook.is_some(),
        news: News::default(),
        has_ended_every_request: pair.is_none().into(),
        keeps_events: SetOnce::new_with(keeps_events.then_some(())),
        wallet_file: wallet.path.clone(),
        rewinds,
        places: Semaphore::new(orders::MAX_UNDER_WAY),
        pair,
        member,
    });
    let (heard, events) = (api.clone(), api.wallet.events());
    tokio::spawn(async move { heard.news.spread(events).await });
    tokio::spawn(events::end_requests(api.clone()));
    tokio::spawn(report_losses(api.clone()));
    tokio::spawn(monitoring::watch_account(api.clone()));
    let json = json!({
        "url": url,
        "token_file": token_file,
        "read_token_file": read_token_file,
        "webhook_secret_file": (webhook.is_some() || event_webhook.is_some()).then_some(secret_file),
    });
    wallet.print(
        &json,
        format_args!("Serving {url}, with the token in {}", token_file.display()),
    )?;
    let routes = routes(api.clone(), tokens);
    let stopped = async {
        let cause = api.wallet.stopped().await;
        // So that the calls under way are told too.
        sleep(RETRY_PAUSE).await;
        Err(cause).context("the wallet has stopped")
    };
    // A caller that is cut off repeats its call under the same key.
    let served = tokio::select! {
        () = shutdown.cancelled() => Ok(()),
        served = http::serve(listener, routes, callers) => served,
        stopped = stopped => stopped,
        Some(stopped) = async { Some(webhook?.run(&api, asked_rewinds).await) } => stopped,
        Some(stopped) = async { Some(event_webhook?.run(&api).await) } => stopped,
        Some(stopped) = async { Some(api.pair.as_ref()?.run(&api.wallet).await) } => stopped,
    };
    api.wallet.close().await;
    served
}

async fn report_losses(api: Arc<Api>) {
    let mut news = api.news.events.subscribe();
    loop {
        report_loss(&api.wallet).await;
        _ = news.changed().await;
    }
}

fn routes(api: Arc<Api>, tokens: Tokens) -> Router {
    let unknown =
        async || ErrorReport::new("not_found", "there is no such call: see /openapi.yaml");
    Router::new()
        .route("/v1/payments", post(orders::pay).get(reads::payment))
        .route("/v1/batches", post(orders::pay_each))
        .route("/v1/lists", post(orders::pay_all))
        .route("/v1/top-ups", post(orders::top_up))
        .route("/v1/mints", post(orders::mint))
        .route("/v1/redemptions", post(orders::redeem))
        .route("/v1/cancellations", post(orders::cancel))
        .route("/v1/refunds", post(orders::refund))
        .route("/v1/reclaims", post(orders::reclaim))
        .route("/v1/requests", post(orders::request).get(reads::request))
        .route("/v1/requests/list", get(reads::requests))
        .route("/v1/holds", post(holds::hold).get(holds::list))
        .route("/v1/mandates", post(holds::mandate))
        .route("/v1/captures", post(holds::capture))
        .route("/v1/collections", post(holds::collect))
        .route("/v1/releases", post(holds::release))
        .route("/v1/requests/withdrawals", post(orders::withdraw_request))
        .route("/v1/supply", get(reads::supply))
        .route("/v1/arrivals", get(reads::arrivals))
        .route("/v1/balance", get(reads::balance))
        .merge(policies::routes())
        .route("/v1/receipt", get(reads::receipt))
        .route("/v1/incoming", get(reads::incoming))
        .route("/v1/events", get(events::list))
        .route("/v1/history", get(reads::history))
        .route("/v1/statement", get(reads::statement))
        .route_layer(middleware::from_fn_with_state(api.clone(), pair::to_leader))
        .merge(recoveries::routes())
        .route("/v1/closings", post(orders::close_period))
        .route("/pair/heartbeats", post(pair::hear_heartbeat))
        .route("/pair/requests", post(pair::hear_requests))
        .route("/pair/losses", post(pair::hear_losses))
        .route("/pair/rewinds", post(webhooks::hear_rewind))
        .route("/metrics", get(monitoring::metrics))
        .route_layer(middleware::from_fn_with_state(
            Arc::new(tokens),
            access::check,
        ))
        .route_layer(middleware::from_fn(monitoring::count))
        .route("/health", get(monitoring::health))
        .route("/openapi.yaml", get(OPENAPI))
        .fallback(unknown)
        .method_not_allowed_fallback(unknown)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(api)
}
