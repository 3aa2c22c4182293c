//! Two servers of one account. The leader answers every call, claims and posts the webhooks. The
//! follower reads the ledger, and is sent the rest: the requests, and how far the webhooks have come.

mod election;
mod forward;

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use axum::{Json, extract::State};
use reqwest::{Client, Url};
use serde::{Deserialize, Serialize};
use tally_protocol::AccountId;
use tally_wallet::{OpenWallet, RequestChanges, RequestCursor};
use tokio::{sync::watch, time::timeout};
use zeroize::Zeroizing;

use self::election::{Candidate, Election, SILENCE};
pub use self::{
    election::Role,
    forward::{ANSWER_HERE, to_leader},
};
use super::{
    Shared,
    answers::{Body, JsonResult},
    webhooks::{Delivered, client_for},
};
use crate::wallet::errors::ErrorReport;

const CALL_EVERY: Duration = Duration::from_millis(200);
const REQUESTS_A_CALL: usize = 2000;

pub struct Pair {
    /// The partner's, with no slash at the end.
    url: String,
    client: Client,
    token: Zeroizing<String>,
    account: AccountId,
    election: watch::Sender<Election>,
    /// Counts the changes to requests, and those that need no longer wait for the partner.
    changed: watch::Sender<u64>,
    shared: watch::Sender<u64>,
    /// This server's own while it leads, and otherwise the leader's.
    pub delivered: Mutex<Option<Delivered>>,
}

#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    account: AccountId,
    candidate: Candidate,
    delivered: Option<Delivered>,
}

#[derive(Serialize, Deserialize)]
pub struct Copies {
    account: AccountId,
    is_from_leader: bool,
    changes: RequestChanges,
}

impl Pair {
    pub fn new(url: &Url, token: Zeroizing<String>, account: AccountId) -> Result<Self> {
        Ok(Self {
            client: client_for(url)
                .context("calls to the partner hold the token")?
                .build()?,
            url: url.as_str().trim_end_matches('/').to_owned(),
            token,
            account,
            election: watch::Sender::new(Election::new(Instant::now(), rand::random())),
            changed: watch::Sender::default(),
            shared: watch::Sender::default(),
            delivered: Mutex::default(),
        })
    }

    pub fn role(&self) -> Role {
        self.election.borrow().role(Instant::now())
    }

    pub fn leads(&self) -> bool {
        self.election.borrow().candidate().leads
    }

    pub async fn until_leading_is(&self, leads: bool) {
        _ = self
            .election
            .subscribe()
            .wait_for(|it| it.candidate().leads == leads)
            .await;
    }

    pub fn set_reaches_ledger(&self, is_reached: bool) {
        self.election.send_modify(|it| it.handle_ledger(is_reached));
    }

    /// Returns once the partner has saved every request so far, or cannot.
    pub async fn share_requests(&self) {
        self.changed.send_modify(|it| *it += 1);
        let (wanted, mut shared) = (*self.changed.borrow(), self.shared.subscribe());
        if self.role() != Role::Alone {
            _ = timeout(2 * SILENCE, shared.wait_for(|it| *it >= wanted)).await;
        }
    }

    /// Returns only if the wallet has stopped, or the partner is not this server's.
    pub async fn run(&self, wallet: &OpenWallet) -> Result<()> {
        let follow = async {
            loop {
                let leads = self.leads();
                wallet.set_following(!leads).await?;
                self.until_leading_is(!leads).await;
            }
        };
        tokio::select! {
            stopped = self.elect() => stopped,
            stopped = self.watch_for_returns(wallet) => stopped,
            stopped = self.send_requests(wallet) => stopped,
            stopped = follow => stopped,
        }
    }

    /// A partner that wakes sends the claims that it had under way, and wants no turn for them.
    async fn watch_for_returns(&self, wallet: &OpenWallet) -> Result<()> {
        let mut election = self.election.subscribe();
        loop {
            for role in [Role::Alone, Role::Leader] {
                election
                    .wait_for(|it| it.role(Instant::now()) == role)
                    .await?;
            }
            wallet.forget_lost_races().await?;
        }
    }

    /// It never waits for the wallet's file, so a long write starts no take-over.
    async fn elect(&self) -> Result<()> {
        let mut told = None;
        loop {
            let asked_at = Instant::now();
            match self
                .call::<Heartbeat>("heartbeats", &self.heartbeat())
                .await
            {
                Ok(answer) => {
                    self.election
                        .send_modify(|it| it.handle_answer(asked_at, answer.candidate));
                    if self.role() == Role::Follower {
                        *self.delivered.lock().expect("no holder panics") = answer.delivered;
                    }
                }
                Err(refusal) if told.is_none() && refusal.is::<ErrorReport>() => {
                    return Err(refusal).context("the partner refuses this server. Both need --partner, the same token and a wallet of the same account");
                }
                Err(_) => self
                    .election
                    .send_modify(|it| it.handle_failure(Instant::now(), asked_at)),
            }
            let role = self.role();
            match role {
                _ if told.replace(role) == Some(role) => {}
                Role::Leader => eprintln!("this server leads, and its partner follows"),
                Role::Follower => eprintln!("this server follows its partner"),
                Role::Alone => eprintln!("this server leads, and its partner does not answer"),
                Role::Undecided => {}
            }
            tokio::time::sleep_until((asked_at + CALL_EVERY).into()).await;
        }
    }

    fn heartbeat(&self) -> Heartbeat {
        Heartbeat {
            account: self.account,
            candidate: self.election.borrow().candidate(),
            delivered: *self.delivered.lock().expect("no holder panics"),
        }
    }

    async fn send_requests(&self, wallet: &OpenWallet) -> Result<()> {
        let (mut wanted_from, mut changed) = (RequestCursor::default(), self.changed.subscribe());
        loop {
            let (count, from) = (*changed.borrow_and_update(), wanted_from.clone());
            let copies = Copies {
                changes: wallet
                    .read(|book| book.request_changes(from, REQUESTS_A_CALL))
                    .await?,
                account: self.account,
                is_from_leader: self.role() == Role::Leader,
            };
            if let Ok(copied) = self.call("requests", &copies).await {
                wanted_from = copied;
                if copies.changes.more || wanted_from != copies.changes.to {
                    continue;
                }
            }
            self.shared.send_replace(count);
            _ = timeout(CALL_EVERY, changed.changed()).await;
        }
    }

    /// The partner's own refusal is an [`ErrorReport`].
    async fn call<T: serde::de::DeserializeOwned>(
        &self,
        name: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let call = (self.client.post(format!("{}/pair/{name}", self.url)))
            .bearer_auth(&*self.token)
            .timeout(SILENCE)
            .body(serde_json::to_vec(body)?);
        let answer = call.send().await?;
        let (status, body) = (answer.status(), answer.bytes().await?);
        if status.is_client_error() {
            anyhow::bail!(serde_json::from_slice::<ErrorReport>(&body)?);
        }
        Ok(serde_json::from_slice(&body)?)
    }
}

fn pair_of(api: &super::Api, account: AccountId) -> Result<&Pair, ErrorReport> {
    let pair = api.pair.as_ref().filter(|it| it.account == account);
    pair.ok_or_else(|| {
        ErrorReport::new("invalid", "it has no --partner, or serves another account")
    })
}

pub async fn hear_heartbeat(
    State(api): Shared,
    Body(heard): Body<Heartbeat>,
) -> JsonResult<Heartbeat> {
    let own = pair_of(&api, heard.account)?.heartbeat();
    match own.candidate == heard.candidate {
        true => Err(ErrorReport::new(
            "invalid",
            "a server cannot be its own partner",
        )),
        false => Ok(Json(own)),
    }
}

pub async fn hear_requests(
    State(api): Shared,
    Body(copies): Body<Copies>,
) -> JsonResult<RequestCursor> {
    let pair = pair_of(&api, copies.account)?;
    let last = (!copies.changes.more).then(|| copies.changes.to.clone());
    let prevails = copies.is_from_leader && !pair.leads();
    let copied = api.wallet.copy_requests(copies.changes, prevails).await?;
    if last.as_ref() == Some(&copied) {
        // It changes nobody's role, so no waiting call is woken.
        pair.election.send_if_modified(|it| {
            it.handle_all_requests_copied();
            false
        });
    }
    Ok(Json(copied))
}
