//! Wallets that each have their own connection.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tally_api::{Answer, Call, MAX_WAIT_MS, Refusal};
use tally_client::{Client, Gateways, Learned};
use tally_node::ClientFile;
use tally_protocol::{HeaderChecker, Tag};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

const GIVE_UP: Duration = Duration::from_secs(120);

/// How many calls failed for each reason.
pub(crate) type Failures = BTreeMap<String, u64>;

/// Dropping it closes every connection.
pub(crate) struct Crowd {
    wallets: Vec<Client>,
    are_phones: bool,
    headers: Arc<HeaderChecker>,
    watchers: JoinSet<()>,
    failed_polls: Arc<Mutex<Failures>>,
}

impl Crowd {
    pub fn dial(network: &ClientFile, count: u32, are_phones: bool) -> Result<Self> {
        // Each has its own store of TLS tickets.
        let dial = |_| match are_phones {
            true => Ok(Client::phone(&Gateways::of(network)?, Learned::default())),
            false => Client::to_network(network),
        };
        let mut crowd = Self {
            wallets: (0..count).map(dial).collect::<Result<_>>()?,
            are_phones,
            headers: Arc::new(HeaderChecker::new(network.keyring.clone())),
            watchers: JoinSet::new(),
            failed_polls: Arc::default(),
        };
        // A phone connects only for a subscription.
        if are_phones {
            crowd.watch_mailboxes();
        }
        Ok(crowd)
    }

    /// How long after `since` each wallet held a checked header.
    pub async fn all_served(&self, since: Instant) -> Result<Vec<Duration>> {
        let serve = |wallet: &Client| {
            let (wallet, headers) = (wallet.clone(), self.headers.clone());
            async move {
                headers.check(ask_until_answered(&wallet, Call::TIP).await?.try_into()?)?;
                Ok(since.elapsed())
            }
        };
        let served: JoinSet<_> = self.wallets.iter().map(serve).collect();
        let waits = timeout(GIVE_UP, served.join_all()).await.with_context(|| {
            let why = self.wallets.iter().find_map(|w| w.links()[0].failure());
            let why = why.as_deref().unwrap_or("no answer");
            format!("some wallets were not served in {GIVE_UP:?}: {why}")
        })?;
        waits.into_iter().collect()
    }

    /// From now on each wallet keeps a long poll open, as one that expects a payment does.
    pub fn watch_mailboxes(&mut self) {
        let are_phones = self.are_phones;
        for wallet in &self.wallets[self.watchers.len()..] {
            let (wallet, failed) = (wallet.clone(), self.failed_polls.clone());
            let poll = Call::Notes {
                tag: Tag(rand::random()),
                from_position: 0,
                limit: 1,
                wait_ms: MAX_WAIT_MS,
            };
            self.watchers.spawn(async move {
                loop {
                    if !are_phones {
                        wallet.links()[0].wait_until_up().await;
                    }
                    if let Err(refusal) = wallet.call(poll.clone().at_least(0)).await {
                        *failed.lock().entry(refusal.to_string()).or_default() += 1;
                        sleep(refusal.retry_after()).await;
                    }
                }
            });
        }
    }

    /// Those whose connections have not failed.
    pub fn connected(&self) -> u32 {
        let is_open = |it: &&Client| it.links()[0].failure().is_none();
        self.wallets.iter().filter(is_open).count() as u32
    }

    /// Those since the last call.
    pub fn take_failed_polls(&self) -> Failures {
        std::mem::take(&mut self.failed_polls.lock())
    }
}

async fn ask(wallet: &Client, call: Call) -> Result<Answer, Refusal> {
    wallet.links()[0].wait_until_up().await;
    Ok(wallet.call(call.at_least(0)).await?.answer)
}

pub(crate) async fn ask_until_answered(wallet: &Client, call: Call) -> Result<Answer, Refusal> {
    loop {
        match ask(wallet, call.clone()).await {
            Err(refusal) if refusal.cause().is_temporary() => sleep(refusal.retry_after()).await,
            answer => return answer,
        }
    }
}
