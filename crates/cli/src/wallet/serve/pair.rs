//! Two servers of one account. The leader answers every call, claims and posts the webhooks. The
//! follower reads the ledger, and is sent the rest: the requests, and how far the webhooks have come.

mod copies;
mod election;
mod forward;
mod losses;

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use axum::{Json, extract::State};
use reqwest::{Client, Url};
use serde::{Deserialize, Serialize};
use tally_protocol::AccountId;
use tally_timing::unix_time;
use tally_wallet::{Book, OpenWallet};
use tokio::sync::watch;
use zeroize::Zeroizing;

use self::election::{Candidate, Election, SILENCE};
pub use self::{
    copies::hear_requests,
    election::Role,
    forward::{ANSWER_HERE, to_leader},
    losses::hear_losses,
};
use super::{
    Shared,
    answers::{Body, JsonResult},
    webhooks::{Delivered, client_for},
};
use crate::wallet::errors::ErrorReport;

const CALL_EVERY: Duration = Duration::from_millis(200);
/// A block answers hundreds of calls at once. If their connections were closed, each would hold a port
/// for a minute, so they are kept. But they may take no more than this part of the open files, since
/// each takes a place at the partner too.
const IDLE_PART: usize = 8;
const IDLE_FOR: Duration = tally_node::http::LONGEST_IDLE.checked_div(8).unwrap();

pub struct Pair {
    /// The partner's, with no slash at the end.
    url: String,
    client: Client,
    /// For callers' calls, so that no crowd of them holds up a heartbeat.
    forwarder: Client,
    token: Zeroizing<String>,
    account: AccountId,
    election: watch::Sender<Election>,
    /// Counts the changes to requests, and those that the partner has answered.
    changed: watch::Sender<u64>,
    shared: watch::Sender<u64>,
    /// Counts the answers in which the partner has refused a change.
    refusals: AtomicU64,
    /// See [`Book::led_at`].
    led_at: AtomicU64,
    partner_led_at: AtomicU64,
    /// It ran release 0.5.0 when it last called.
    partner_is_old: AtomicBool,
    /// See [`Self::fall_into_step`].
    is_in_step: AtomicBool,
    /// This server's own, while it leads.
    pub delivered: Mutex<Option<Delivered>>,
    /// The leader's newest, with its [`Candidate::tenure`], until the webhook takes it.
    pub leaders_delivered: Mutex<Option<((u64, u64), Delivered)>>,
    /// How far this server's webhook of events has come, while it leads.
    pub events_posted: Mutex<Option<String>>,
    /// The leader's newest, until this server's has taken it.
    pub leaders_events_posted: Mutex<Option<String>>,
    /// Somebody reads events on one of the two, so the other must be ready to go on.
    pub keeps_events: AtomicBool,
}

#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    account: AccountId,
    candidate: Candidate,
    /// Its partner may lack some of its requests.
    #[serde(default)]
    is_ahead: bool,
    delivered: Option<Delivered>,
    #[serde(default)]
    keeps_events: bool,
    events_posted: Option<String>,
}

impl Pair {
    pub async fn new(url: &Url, token: Zeroizing<String>, wallet: &OpenWallet) -> Result<Self> {
        let client = || client_for(url).context("calls to the partner hold the token");
        Ok(Self {
            client: client()?.build()?,
            forwarder: (client()?.pool_idle_timeout(IDLE_FOR))
                .pool_max_idle_per_host(tally_node::room_for_strangers() / IDLE_PART)
                .build()?,
            url: url.as_str().trim_end_matches('/').to_owned(),
            token,
            account: wallet.address().await?.account,
            election: watch::Sender::new(Election::new(Instant::now(), rand::random())),
            changed: watch::Sender::default(),
            shared: watch::Sender::default(),
            refusals: AtomicU64::default(),
            led_at: wallet.read(Book::led_at).await?.into(),
            partner_led_at: AtomicU64::default(),
            partner_is_old: AtomicBool::default(),
            is_in_step: AtomicBool::default(),
            delivered: Mutex::default(),
            leaders_delivered: Mutex::default(),
            events_posted: Mutex::default(),
            leaders_events_posted: Mutex::default(),
            keeps_events: AtomicBool::default(),
        })
    }

    pub fn role(&self) -> Role {
        self.election.borrow().role(Instant::now())
    }

    /// See [`Election::shown_role`].
    pub fn shown_role(&self) -> Role {
        self.election.borrow().shown_role(Instant::now())
    }

    async fn until_role(&self, is_wanted: impl Fn(Role) -> bool) {
        let mut election = self.election.subscribe();
        _ = election
            .wait_for(|it| is_wanted(it.role(Instant::now())))
            .await;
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

    pub fn set_works(&self, works: bool) {
        self.election.send_modify(|it| it.handle_works(works));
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
            stopped = self.send_losses(wallet) => stopped,
            stopped = self.date_leads(wallet) => stopped,
            stopped = self.fall_into_step(wallet) => stopped,
            stopped = follow => stopped,
        }
    }

    /// A loss of blocks changes a file's requests. So a follower's verdicts are the pair's only once it
    /// has caught up, and its leader has answered for what that brought.
    async fn fall_into_step(&self, wallet: &OpenWallet) -> Result<()> {
        while wallet.sync().await.is_err() || self.share(async || Ok(())).await.is_err() {
            tokio::time::sleep(CALL_EVERY).await;
        }
        self.is_in_step.store(true, SeqCst);
        std::future::pending().await
    }

    /// A partner that wakes sends the claims that it had under way, and wants no turn for them.
    async fn watch_for_returns(&self, wallet: &OpenWallet) -> Result<()> {
        loop {
            for role in [Role::Alone, Role::Leader] {
                self.until_role(|it| it == role).await;
            }
            wallet.forget_lost_races().await?;
        }
    }

    /// Lets two servers that meet tell which of them answered callers last, and up to when.
    async fn date_leads(&self, wallet: &OpenWallet) -> Result<()> {
        let mut dated = None;
        loop {
            let (until, role) = (Instant::now() + SILENCE, self.role());
            if self.shown_role() != Role::Undecided
                && (self.leads() || self.is_in_step.load(SeqCst))
            {
                wallet.set_answers_until(until).await?;
            }
            if dated.replace(role) != Some(role) && matches!(role, Role::Leader | Role::Alone) {
                let known = self
                    .led_at
                    .load(SeqCst)
                    .max(self.partner_led_at.load(SeqCst));
                let now = known.saturating_add(1).max(unix_time().as_millis() as u64);
                self.led_at.store(now, SeqCst);
                wallet.set_led_at(now).await?;
            }
            _ = tokio::time::timeout(CALL_EVERY, self.until_role(|it| it != role)).await;
        }
    }

    /// It never waits for the wallet's file, so a long write starts no take-over.
    async fn elect(&self) -> Result<()> {
        let mut told = None;
        loop {
            let asked_at = Instant::now();
            let answer = self
                .call::<Heartbeat>("heartbeats", &self.heartbeat(), SILENCE)
                .await;
            match answer {
                Ok(answer) => {
                    self.election.send_modify(|it| {
                        it.handle_partner_is_ahead(answer.is_ahead);
                        it.handle_answer(asked_at, answer.candidate);
                    });
                    self.keeps_events.fetch_or(answer.keeps_events, SeqCst);
                    if self.role() == Role::Follower {
                        *self.leaders_events_posted.lock().expect("no holder panics") =
                            answer.events_posted;
                        *self.leaders_delivered.lock().expect("no holder panics") =
                            answer.delivered.map(|it| (answer.candidate.tenure(), it));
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
        let election = *self.election.borrow();
        Heartbeat {
            account: self.account,
            candidate: election.candidate(),
            is_ahead: election.is_ahead(),
            delivered: *self.delivered.lock().expect("no holder panics"),
            keeps_events: self.keeps_events.load(SeqCst),
            events_posted: self.events_posted.lock().expect("no holder panics").clone(),
        }
    }

    /// The partner's own refusal is an [`ErrorReport`].
    pub async fn call<T: serde::de::DeserializeOwned>(
        &self,
        name: &str,
        body: &impl Serialize,
        within: Duration,
    ) -> Result<T> {
        let call = (self.client.post(format!("{}/pair/{name}", self.url)))
            .bearer_auth(&*self.token)
            .timeout(within)
            .body(serde_json::to_vec(body)?);
        let answer = call.send().await?;
        if answer.status().is_server_error() {
            answer.error_for_status_ref()?;
        }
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
