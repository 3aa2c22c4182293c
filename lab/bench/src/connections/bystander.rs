//! One wallet that keeps reading from the replicas while the crowd rushes in, now and then on a new
//! connection. It has a thread of its own, so that it waits for the gateway and not behind the crowd's tasks.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tally_api::Call;
use tally_client::Client;
use tally_node::ClientFile;
use tally_protocol::AccountId;
use tokio::{sync::watch, time::sleep};

use super::crowd::ask_until_answered;

const BETWEEN_READS: Duration = Duration::from_millis(10);
const READS_A_HANDSHAKE: usize = 50;

pub(crate) struct Bystander {
    longest: Arc<Mutex<Duration>>,
    answered: watch::Receiver<()>,
}

impl Bystander {
    /// It reads until it is dropped.
    pub fn start(network: &ClientFile) -> Result<Self> {
        let network = network.clone();
        let (longest, (answers, answered)) =
            (Arc::<Mutex<Duration>>::default(), watch::channel(()));
        let noted = longest.clone();
        let read = async move || {
            let wallet = Client::to_network(&network).ok()?;
            for read in (0..READS_A_HANDSHAKE).cycle() {
                let (began, call) = (Instant::now(), Call::Account(AccountId(rand::random())));
                let answer = match read {
                    0 => ask_until_answered(&Client::to_network(&network).ok()?, call).await,
                    _ => ask_until_answered(&wallet, call).await,
                };
                {
                    let mut longest = noted.lock();
                    *longest = began.elapsed().max(*longest);
                }
                answer.ok().and_then(|_| answers.send(()).ok())?;
                sleep(BETWEEN_READS).await;
            }
            None
        };
        crate::setup::on_own_thread::<Option<()>>("bystander".to_owned(), read)?;
        Ok(Self { longest, answered })
    }

    /// Since the last call, and with the read that is under way.
    pub async fn take_longest_wait(&mut self) -> Result<Duration> {
        self.answered.mark_unchanged();
        let answered = self.answered.changed().await;
        answered.context("the bystander's read was refused for good")?;
        Ok(std::mem::take(&mut self.longest.lock()))
    }
}
