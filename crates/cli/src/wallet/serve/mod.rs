//! `tally wallet serve`: one open wallet behind a local HTTP API. `openapi.yaml` describes it.

mod routes;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Result, anyhow, ensure};
use axum::{
    Router,
    extract::{DefaultBodyLimit, Request, State},
    http::{StatusCode, header::AUTHORIZATION},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use serde_json::json;
use subtle::ConstantTimeEq;
use tally_node::{Secret, files};
use zeroize::Zeroizing;

use self::routes::{Api, Refused};
use super::open::Wallet;
use crate::process::shutdown_token;

const OPENAPI: &str = include_str!("openapi.yaml");
const SHORTEST_TOKEN: usize = 32;
/// Room for a batch of the greatest length.
const MAX_BODY_BYTES: usize = 8 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A loopback address, since the API has no TLS.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8420")]
    listen: SocketAddr,
    /// Holds the token that callers must send, and is made if it is missing. [default: the wallet's
    /// file with -token added]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

pub async fn run(wallet: &Wallet, args: Args) -> Result<()> {
    ensure!(
        args.listen.ip().is_loopback(),
        "the API has no TLS, so it listens only on a loopback address: put a proxy in front of it"
    );
    let shutdown = shutdown_token()?;
    let open = wallet.open(wallet.options(wallet.passphrase()?)?).await?;
    open.set_watching(true).await?;
    let token_file = args.token_file.unwrap_or_else(|| {
        let mut name = wallet.path.clone().into_os_string();
        name.push("-token");
        name.into()
    });
    if !token_file.exists() {
        Secret::generate().write(&token_file)?;
    }
    let token = Zeroizing::new(files::read_text(&token_file)?);
    let token = Arc::new(Zeroizing::new(token.trim().to_owned()));
    ensure!(
        token.len() >= SHORTEST_TOKEN,
        "the token in {} must have at least {SHORTEST_TOKEN} characters",
        token_file.display()
    );

    let api = Arc::new(Api::new(open));
    let routes = Router::new()
        .nest("/v1", routes::routes(api.clone()))
        .layer(middleware::from_fn_with_state(token, authenticate))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .route("/openapi.yaml", get(OPENAPI));
    let listener = tally_node::bind(args.listen)?;
    let url = format!("http://{}", listener.local_addr()?);
    let text = format!("Serving {url}, with the token in {}", token_file.display());
    wallet.print(&json!({"url": url, "token_file": token_file}), text)?;
    // A caller that is cut off repeats its call under the same key.
    let served = shutdown.run_until_cancelled(async { axum::serve(listener, routes).await });
    let served = served.await;
    api.wallet.close().await;
    Ok(served.unwrap_or(Ok(()))?)
}

async fn authenticate(
    State(token): State<Arc<Zeroizing<String>>>,
    request: Request,
    next: Next,
) -> Response {
    let header = request.headers().get(AUTHORIZATION);
    let given = header.and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    if given.is_some_and(|given| given.ct_eq(token.as_bytes()).into()) {
        return next.run(request).await;
    }
    let refused = Refused(anyhow!("send the token as \"Authorization: Bearer TOKEN\""));
    (StatusCode::UNAUTHORIZED, refused).into_response()
}
