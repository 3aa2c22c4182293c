//! The calls for holds and mandates.

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::{Json, extract::State};
use serde::Deserialize;
use serde_json::{Value, json};
use tally_protocol::Hash;
use tally_wallet::{Action, Authorisation, Charge, Error, HoldRefusal, Key, Schedule, Terms};

use super::{
    Api, Shared,
    answers::{Body, JsonResult, Parameters},
    monitoring::count_order,
    orders::MAX_BATCH,
    places::in_places,
    reads::{USUAL_PAGE, page_size},
};
use crate::wallet::{errors::ErrorReport, holds::charged_json, pay::commit_json};

fn terms(again: bool) -> Terms {
    Terms {
        retry_failed: again,
        ends_at_expiry: true,
        ..Terms::default()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewHold {
    to: String,
    amount: u64,
    key: String,
    expires_in_seconds: u64,
    #[serde(default)]
    memo: String,
    #[serde(default)]
    again: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewMandate {
    to: String,
    amount: u64,
    key: String,
    every: String,
    periods: u16,
    #[serde(default)]
    memo: String,
    #[serde(default)]
    again: bool,
}

pub async fn hold(State(api): Shared, Body(new): Body<NewHold>) -> JsonResult {
    let schedule = Schedule::Firm(Duration::from_secs(new.expires_in_seconds).into());
    let (to, amount, memo) = (new.to.parse()?, new.amount, new.memo);
    api.authorise(
        &new.key,
        new.again,
        Authorisation {
            to,
            amount,
            memo,
            schedule,
        },
    )
    .await
}

pub async fn mandate(State(api): Shared, Body(new): Body<NewMandate>) -> JsonResult {
    let schedule = Schedule::Mandate(new.every.parse()?, new.periods);
    let (to, amount, memo) = (new.to.parse()?, new.amount, new.memo);
    api.authorise(
        &new.key,
        new.again,
        Authorisation {
            to,
            amount,
            memo,
            schedule,
        },
    )
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewCapture {
    hold: Hash,
    amount: Option<u64>,
    key: String,
    #[serde(default)]
    again: bool,
}

pub async fn capture(State(api): Shared, Body(new): Body<NewCapture>) -> JsonResult {
    let charge = Charge {
        key: Key::new(&new.key)?,
        hold: new.hold,
        amount: new.amount,
    };
    Ok(Json(
        api.capture_each(new.again, vec![charge]).await?.remove(0)?,
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Collection {
    key: String,
    charges: Vec<Row>,
    #[serde(default)]
    again: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    hold: Hash,
    amount: Option<u64>,
}

pub async fn collect(State(api): Shared, Body(run): Body<Collection>) -> JsonResult {
    let charge = |Row { hold, amount }| {
        Charge::key_in_run(&run.key, &hold).map(|key| Charge { key, hold, amount })
    };
    let charges = run
        .charges
        .into_iter()
        .map(charge)
        .collect::<Result<_, _>>()?;
    let answer = |it: Result<Value>| it.unwrap_or_else(|error| json!(ErrorReport::of(&error)));
    Ok(Json(
        api.capture_each(run.again, charges)
            .await?
            .into_iter()
            .map(answer)
            .collect(),
    ))
}

impl Api {
    async fn authorise(&self, key: &str, again: bool, authorisation: Authorisation) -> JsonResult {
        let (key, action) = (Key::new(key)?, Action::Hold(authorisation));
        let order = self
            .wallet
            .order_on(terms(again), key.clone(), action.clone());
        let (_, commit) = in_places(&self.places, 1, order).await?;
        count_order(commit.as_ref());
        Ok(Json(commit_json(&self.wallet, &key, &action, &commit?)))
    }

    async fn capture_each(&self, again: bool, charges: Vec<Charge>) -> Result<Vec<Result<Value>>> {
        ensure!(
            charges.len() <= MAX_BATCH,
            "a call has at most {MAX_BATCH} charges"
        );
        let capture = self.wallet.capture_each(terms(again), charges.clone());
        let outcomes = in_places(&self.places, charges.len(), capture).await?.1?;
        let answers = charges.iter().zip(outcomes).map(|(charge, outcome)| {
            count_order(outcome.as_ref().map(|it| &it.commit));
            Ok(charged_json(charge, &outcome?))
        });
        Ok(answers.collect())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Release {
    hold: Hash,
}

pub async fn release(State(api): Shared, Body(Release { hold }): Body<Release>) -> JsonResult {
    Ok(Json(json!({"holds": api.wallet.release(hold).await?})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichHolds {
    hold: Option<Hash>,
    after: Option<u64>,
    cursor: Option<String>,
    limit: Option<usize>,
}

pub async fn list(State(api): Shared, Parameters(which): Parameters<WhichHolds>) -> JsonResult {
    let limit = page_size(which.limit, 10 * USUAL_PAGE)?;
    if let Some(cursor) = which.cursor {
        let holds = api.wallet.holds_after(which.hold, cursor, limit).await?;
        return Ok(Json(json!({"holds": holds})));
    }
    let holds = api.wallet.holds(which.hold, which.after, limit).await?;
    if holds.is_empty() && which.hold.is_some() && which.after.is_none() {
        return Err(Error::from(HoldRefusal::NotFound).into());
    }
    Ok(Json(json!({"holds": holds})))
}
