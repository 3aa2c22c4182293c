//! A recovery's steps, for a server that is a guardian or an heir. No phrase travels in a call.

use std::{
    mem,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    routing::{get, post},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tally_kernel::SignerKey;
use tally_node::{ClientFile, files::beside};
use tally_wallet::{
    Book, DocumentError, Error, Kit, OpenWallet, Options, RecoveryRequest, Seed, approve_recovery,
    request_recovery,
};
use tokio::sync::Mutex;

use super::{
    Api, Shared,
    access::read_secret,
    answers::{Body, JsonResult},
};
use crate::wallet::{errors::ErrorReport, recover::request_json};

/// What the server is in other accounts' policies.
pub struct Member {
    seed: Seed,
    /// For the files of the accounts that it inherits.
    options: Options,
    /// Held while one of those is open, so that a repeated call waits for the first.
    inheriting: Mutex<()>,
}

impl Member {
    pub fn read(phrase_file: &Path, options: Options) -> Result<Self> {
        Ok(Self {
            seed: Seed::from_phrase(&read_secret(phrase_file)?)?,
            options,
            inheriting: Mutex::new(()),
        })
    }
}

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/v1/member", get(key))
        .route("/v1/recoveries/requests", post(request))
        .route("/v1/recoveries/approvals", post(approve))
        .route("/v1/recoveries", post(start))
        .route("/v1/recoveries/completions", post(finish))
}

impl Api {
    fn member(&self) -> Result<&Member> {
        (self.member.as_ref()).context("start the server with --member-phrase-file for this call")
    }

    async fn network(&self) -> Result<ClientFile, Error> {
        self.wallet.read(Book::network).await
    }

    /// The newest file that it has made for the account, and the name for another. A file that a rotation
    /// has shut out is kept, since it may have been used.
    fn inherited_files(&self, kit: &Kit) -> (Option<PathBuf>, PathBuf) {
        let first = beside(&self.wallet_file, &format!("-recovered-{}", kit.account));
        let (mut newest, mut next) = (None, first.clone());
        for number in 2.. {
            if !next.exists() {
                break;
            }
            newest = Some(mem::replace(
                &mut next,
                beside(&first, &format!("-{number}")),
            ));
        }
        (newest, next)
    }
}

async fn key(State(api): Shared) -> JsonResult {
    let key = SignerKey::from(api.member()?.seed.member_key());
    Ok(Json(json!({"key": key.to_string()})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GivenKit {
    kit: String,
}

async fn request(State(api): Shared, Body(GivenKit { kit }): Body<GivenKit>) -> JsonResult {
    let (heir, network) = (api.member()?, api.network().await?);
    let request =
        request_recovery(&network, &kit.parse()?, &heir.seed, heir.options.patience).await?;
    Ok(Json(request_json(&request)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    request: String,
    account: String,
    heir: String,
}

async fn approve(State(api): Shared, Body(given): Body<Approval>) -> JsonResult {
    let (Member { seed, options, .. }, network) = (api.member()?, api.network().await?);
    let mut request = given.request.parse()?;
    let known = (given.account.as_str(), given.heir.as_str());
    approve_recovery(&network, &mut request, known, seed, options.patience).await?;
    Ok(Json(request_json(&request)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Start {
    kit: String,
    approved: Vec<String>,
}

async fn start(
    State(api): Shared,
    Body(given): Body<Start>,
) -> Result<(StatusCode, Json<Value>), ErrorReport> {
    let (heir, network) = (api.member()?, api.network().await?);
    let copies: Result<_, _> = given.approved.iter().map(|it| it.parse()).collect();
    let (kit, request) = (given.kit.parse()?, RecoveryRequest::merged(copies?)?);
    let _alone = heir.inheriting.lock().await;
    let (newest, next) = api.inherited_files(&kit);
    let start_in = |file| {
        OpenWallet::start_recovery(
            file,
            &network,
            (&kit, &request),
            &heir.seed,
            heir.options.clone(),
        )
    };
    let (open, pending) = match start_in(newest.as_ref().unwrap_or(&next)).await {
        Err(Error::Document(DocumentError::OutdatedFile)) => start_in(&next).await?,
        started => started?,
    };
    open.close().await;
    let answer = json!({"status": "pending", "recovery": pending});
    Ok((StatusCode::ACCEPTED, Json(answer)))
}

async fn finish(State(api): Shared, Body(GivenKit { kit }): Body<GivenKit>) -> JsonResult {
    let heir = api.member()?;
    let _alone = heir.inheriting.lock().await;
    let Some(file) = api.inherited_files(&kit.parse()?).0 else {
        let why = "this server has started no recovery of that account";
        return Err(ErrorReport::new("not_found", why));
    };
    let open = OpenWallet::open(&file, heir.options.clone()).await?;
    let kit = open.finish_recovery(&heir.seed).await;
    open.close().await;
    Ok(Json(
        json!({"status": "committed", "kit": kit?.to_string(), "wallet_file": file}),
    ))
}
