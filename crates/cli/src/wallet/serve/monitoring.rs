//! The health check and the metrics.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{MatchedPath, Request, State},
    http::header::CONTENT_TYPE,
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde_json::json;
use tally_node::metrics::{counter, counter_with, histogram, render, show};
use tally_timing::{SLOWEST_ANSWER, SLOWEST_ROUND_TRIP};
use tally_wallet::{Commit, Error, Event};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::{Instant, sleep, timeout},
};

use super::{Api, Shared, answers::JsonResult, pair::Role};
use crate::wallet::errors::ErrorReport;

const READ_ACCOUNT_EVERY: Duration = Duration::from_millis(750);
/// Longer than any ordinary write or signature. What takes longer counts as hung.
const WORK_WITHIN: Duration = Duration::from_secs(10);
/// A well server may have to connect first, and on the slowest link.
const LEDGER_WITHIN: Duration = SLOWEST_ANSWER.saturating_add(SLOWEST_ROUND_TRIP.saturating_mul(2));

impl Api {
    async fn check_signs(&self) -> Result<(), ErrorReport> {
        self.wallet.check_signs_claims().await?;
        match self.wallet.signer_wait().await? > WORK_WITHIN {
            true => Err(ErrorReport::new(
                "unavailable",
                "the signer does not answer",
            )),
            false => Ok(()),
        }
    }

    /// The file has just been used, the ledger has just answered, and this device can sign its
    /// claims. Gives the ledger's height.
    async fn check_works(&self, ledger_within: Duration) -> Result<u64, ErrorReport> {
        let unavailable = |why| ErrorReport::new("unavailable", why);
        let check = async {
            let address = self.wallet.address().await;
            address.map_err(|why| ErrorReport::new(why.code(), "the wallet has stopped"))?;
            let height = self.wallet.read_control(ledger_within).await;
            let height = height.map_err(|_| unavailable("the network does not answer"))?;
            self.check_signs().await.map(|()| height)
        };
        let checked = timeout(WORK_WITHIN, check).await;
        checked.map_err(|_| unavailable("the wallet's file does not answer"))?
    }
}

/// The server works, and the ledger does not refuse the account. It needs no token, so it shows no money.
pub async fn health(State(api): Shared) -> JsonResult {
    let height = api.check_works(LEDGER_WITHIN).await?;
    api.wallet.check_can_claim().await?;
    let mut answer = json!({"status": "ok", "height": height});
    if let Some(pair) = &api.pair {
        answer["role"] = json!(pair.shown_role());
    }
    Ok(Json(answer))
}

/// Learns of a freeze while nobody calls, and keeps a request from waiting for that read.
pub async fn watch_account(api: Arc<Api>) {
    // A pair changes places cheaply, so it does not wait for a slow link.
    let ledger_within = match api.pair {
        Some(_) => SLOWEST_ANSWER,
        None => LEDGER_WITHIN,
    };
    let mut has_caught_up = false;
    loop {
        let works = api.check_works(ledger_within).await.is_ok();
        if let Some(pair) = &api.pair {
            has_caught_up = has_caught_up || api.wallet.sync().await.is_ok();
            pair.set_works(works && has_caught_up);
        }
        sleep(READ_ACCOUNT_EVERY).await;
    }
}

/// Those that are sent and do not commit are wasted proofs.
pub async fn count_transactions(mut events: Receiver<Event>) {
    let sent = counter(
        "wallet_transactions_sent",
        "Transactions that this server has built",
    );
    let committed = counter("wallet_transactions_committed", "Those that have committed");
    loop {
        match events.recv().await {
            Ok(Event::Submitted { .. }) => _ = sent.inc(),
            Ok(Event::Settled(it)) if it.own => _ = committed.inc(),
            Err(RecvError::Closed) => return,
            _ => {}
        }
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
    let signs = api.check_signs().await.is_ok();
    show(
        "wallet_signs",
        "Whether its signer and its role let it claim",
        signs,
    );
    if let Some(pair) = &api.pair {
        show(
            "wallet_leads",
            "Whether this server of a pair leads",
            pair.leads(),
        );
        let is_paired = matches!(pair.shown_role(), Role::Leader | Role::Follower);
        show(
            "wallet_paired",
            "Whether its partner answers, and each has the other's requests",
            is_paired,
        );
    }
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
