//! The page's HTTP routes, all of them `GET`.

use std::{net::IpAddr, sync::Arc};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Query, Request, State},
    http::{
        HeaderValue, StatusCode,
        header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST},
        uri::Authority,
    },
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use serde::Deserialize;
use tally_cluster::Operator;
use tokio::{net::TcpListener, sync::Semaphore};

use crate::{
    PLOT_JS, STYLE_CSS,
    search::{Found, find},
    views,
    watch::Watcher,
};

const INDEX_HTML: &str = include_str!("../assets/index.html");
const LIVE_JS: &str = include_str!("../assets/live.js");
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
const TRANSACTIONS_SHOWN: usize = 100;
/// A look-up may fetch a whole block.
static LOOK_UPS: Semaphore = Semaphore::const_new(4);

/// Serves the page for ever. `operator` may be a monitor's folder.
pub async fn serve(listener: TcpListener, operator: Operator) -> Result<()> {
    let reader = operator.reader()?;
    let watcher = Arc::new(Watcher::new(operator, reader));
    let asset = |kind: &'static str, text: &'static str| {
        get(async move || ([(CONTENT_TYPE, format!("{kind}; charset=utf-8"))], text))
    };
    let loopback = listener.local_addr()?.ip().is_loopback();
    let routes = Router::new()
        .route("/", asset("text/html", INDEX_HTML))
        .route("/style.css", asset("text/css", STYLE_CSS))
        .route("/plot.js", asset("text/javascript", PLOT_JS))
        .route("/live.js", asset("text/javascript", LIVE_JS))
        .route(
            "/api/overview",
            get(async |State::<Arc<Watcher>>(w)| Json(w.overview())),
        )
        .route("/api/look-up", get(look_up))
        .with_state(watcher.clone())
        .layer(middleware::from_fn_with_state(loopback, guard));
    tokio::select! {
        served = tally_node::http::serve(listener, routes, tally_node::http::Callers::Monitors) => served,
        () = watcher.run() => Ok(()),
    }
}

/// A page on loopback answers only to loopback names, or any web site could read it by pointing
/// its own name at 127.0.0.1.
async fn guard(State(loopback): State<bool>, request: Request, next: Next) -> Response {
    if loopback && !request.headers().get(HOST).is_some_and(names_loopback) {
        return (StatusCode::FORBIDDEN, "this page answers only at localhost").into_response();
    }
    let mut response = next.run(request).await;
    response
        .headers_mut()
        .insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    response
}

fn names_loopback(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}

#[derive(Deserialize)]
struct LookUp {
    q: String,
}

async fn look_up(State(watcher): State<Arc<Watcher>>, Query(query): Query<LookUp>) -> Response {
    let Ok(_turn) = LOOK_UPS.try_acquire() else {
        return (StatusCode::TOO_MANY_REQUESTS, "too many look-ups at once").into_response();
    };
    let found = find(&watcher.operator, &watcher.reader, &query.q).await;
    match found.and_then(rows) {
        Ok(rows) => Json(rows).into_response(),
        Err(error) => (StatusCode::UNPROCESSABLE_ENTITY, format!("{error:#}")).into_response(),
    }
}

fn rows(mut found: Found) -> Result<Vec<(String, String)>> {
    let mut rest = None;
    if let Found::Block(block) = &mut found
        && block.transactions.len() > TRANSACTIONS_SHOWN
    {
        let hidden = block.transactions.drain(TRANSACTIONS_SHOWN..).len();
        let advice = format!(
            "{hidden} more: run `tally block {}`",
            block.outline.header.height
        );
        rest = Some(("not shown".to_owned(), advice));
    }
    Ok(views::rows(&found)?.into_iter().chain(rest).collect())
}
