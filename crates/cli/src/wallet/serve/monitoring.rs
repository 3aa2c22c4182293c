//! The health check and the metrics.

use axum::{
    Json,
    extract::{MatchedPath, Request, State},
    http::header::CONTENT_TYPE,
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde_json::json;
use tally_node::metrics::{counter_with, histogram, render, show};
use tally_timing::SLOWEST_ROUND_TRIP;
use tally_wallet::{Commit, Error};
use tokio::time::{Instant, timeout};

use super::{Shared, answers::JsonResult};
use crate::wallet::errors::ErrorReport;

/// The file can be used, the ledger has just answered, and it does not refuse the account.
/// It needs no token, so it shows no money.
pub async fn health(State(api): Shared) -> JsonResult {
    api.wallet
        .address()
        .await
        .map_err(|why| ErrorReport::new(why.code(), "the wallet has stopped"))?;
    api.wallet.check_can_claim().await?;
    match timeout(SLOWEST_ROUND_TRIP, api.wallet.ledger().tip()).await {
        Ok(Ok(tip)) => Ok(Json(json!({"status": "ok", "height": tip.height}))),
        _ => Err(ErrorReport::new(
            "unavailable",
            "the network does not answer",
        )),
    }
}

pub async fn metrics(State(api): Shared) -> Response {
    let balance = api.wallet.balance().await;
    let help = "Whether the wallet can read its file and its account";
    show("wallet_usable", help, balance.is_ok());
    let is_refused = matches!(
        api.wallet.check_can_claim().await,
        Err(Error::CannotClaim(_))
    );
    show(
        "wallet_stopped",
        "Whether a control of the operator's refuses the account",
        is_refused,
    );
    if let Ok(it) = balance {
        show("wallet_balance", "In the account", it.balance);
        show(
            "wallet_unclaimed",
            "In notes that wait for it",
            it.unclaimed,
        );
        show("wallet_set_aside", "For unfinished payments", it.set_aside);
        show("wallet_lost_payments", "In lost blocks", it.lost_payments);
        show("wallet_height", "The newest block seen", it.height);
    }
    let text = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, text)], render()).into_response()
}

pub async fn count(path: MatchedPath, request: Request, next: Next) -> Response {
    let (is_write, began) = (!request.method().is_safe(), Instant::now());
    let response = next.run(request).await;
    let status = response.status();
    let labels = [("path", path.as_str()), ("status", status.as_str())];
    counter_with("wallet_calls", "Calls of the API", &labels).inc();
    if is_write && path.as_str() == "/v1/payments" && status.is_success() {
        let waits = histogram("wallet_payment_seconds", "From a call to its receipt");
        waits.observe(began.elapsed().as_secs_f64());
    }
    response
}

pub fn count_order(outcome: Result<&Commit, &Error>) {
    let code = outcome.map_or_else(
        Error::code,
        |it| if it.repeat { "repeat" } else { "committed" },
    );
    counter_with(
        "wallet_orders",
        "Answers to payments and refunds",
        &[("code", code)],
    )
    .inc();
}
