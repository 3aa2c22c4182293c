//! The calls about who controls the account.

use anyhow::anyhow;
use axum::{Json, Router, extract::State, http::StatusCode, routing::post};
use serde::Deserialize;
use serde_json::{Value, json};
use tally_wallet::{
    Action, Governance, Key, Limits, PaymentRequest, PolicyStatus, WrittenPolicy, WrittenProposal,
    as_one_call, payment_to_propose,
};

use super::{
    Api, Shared,
    answers::{Body, JsonResult, Parameters},
    orders::Keyed,
};
use crate::wallet::{errors::ErrorReport, policy};

pub fn routes() -> Router<std::sync::Arc<Api>> {
    Router::new()
        .route("/v1/policy", post(set).get(show))
        .route("/v1/kits", post(kit))
        .route("/v1/view-keys", post(view_key))
        .route("/v1/proposals", post(propose).get(describe))
        .route("/v1/approvals", post(approve))
        .route("/v1/limits", axum::routing::get(limits))
        .route("/v1/tier", post(add_tier))
        .route("/v1/vetoes", post(veto))
}

async fn show(State(api): Shared) -> JsonResult<PolicyStatus> {
    Ok(Json(api.wallet.policy().await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetPolicy {
    key: String,
    policy: WrittenPolicy,
    #[serde(default)]
    hand_over: bool,
}

async fn set(State(api): Shared, Body(given): Body<SetPolicy>) -> JsonResult {
    let key = Key::new(&given.key)?;
    as_one_call(async {
        let action = api
            .wallet
            .policy_order(given.policy, given.hand_over)
            .await?;
        Ok(Json(policy::govern(&api.wallet, Some(key), action).await?))
    })
    .await
}

async fn kit(State(api): Shared) -> JsonResult {
    Ok(Json(json!({"kit": api.wallet.kit().await?.to_string()})))
}

async fn view_key(State(api): Shared) -> JsonResult {
    Ok(Json(
        json!({"view_key": *api.wallet.view_key().await?.to_text()}),
    ))
}

async fn veto(State(api): Shared, Body(Keyed { key }): Body<Keyed>) -> JsonResult {
    let veto = Action::Govern(Governance::Veto);
    Ok(Json(
        policy::govern(&api.wallet, Some(Key::new(&key)?), veto).await?,
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Propose {
    key: String,
    to: Option<String>,
    amount: Option<u64>,
    memo: Option<String>,
    policy: Option<WrittenPolicy>,
    #[serde(default)]
    hand_over: bool,
}

type ApprovalResult = Result<(StatusCode, Json<Value>), ErrorReport>;

/// Only 200 says that an order is made.
fn with_status(answer: Value) -> (StatusCode, Json<Value>) {
    match answer.get("proposal") {
        Some(_) => (StatusCode::ACCEPTED, Json(answer)),
        None => (StatusCode::OK, Json(answer)),
    }
}

async fn propose(api: Shared, given: Body<Propose>) -> ApprovalResult {
    as_one_call(read_and_propose(api, given)).await
}

async fn read_and_propose(State(api): Shared, Body(given): Body<Propose>) -> ApprovalResult {
    let key = Key::new(&given.key)?;
    let action = match (given.to, given.amount, given.memo, given.policy) {
        (Some(to), amount, memo, None) => {
            payment_to_propose(&to.parse::<PaymentRequest>()?.with_memo(memo)?, amount)?
        }
        (None, None, None, Some(policy)) => {
            api.wallet.policy_order(policy, given.hand_over).await?
        }
        _ => return Err(anyhow!("propose either a payment or a policy").into()),
    };
    Ok(with_status(
        policy::propose(&api.wallet, Default::default(), key, action).await?,
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Given {
    proposal: String,
}

async fn describe(
    Parameters(Given { proposal }): Parameters<Given>,
) -> JsonResult<WrittenProposal> {
    Ok(Json(WrittenProposal::of(&proposal.parse()?)?))
}

async fn approve(State(api): Shared, Body(Given { proposal }): Body<Given>) -> ApprovalResult {
    Ok(with_status(
        policy::approve(&api.wallet, Default::default(), proposal.parse()?).await?,
    ))
}

async fn limits(State(api): Shared) -> JsonResult<Limits> {
    Ok(Json(api.wallet.limits().await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AddTier {
    key: String,
    certificate: String,
}

async fn add_tier(State(api): Shared, Body(given): Body<AddTier>) -> ApprovalResult {
    let (key, certificate) = (Key::new(&given.key)?, given.certificate.parse()?);
    let action = Action::Govern(Governance::AddTier(certificate));
    Ok(with_status(
        policy::propose(&api.wallet, Default::default(), key, action).await?,
    ))
}
