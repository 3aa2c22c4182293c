//! The shop's pair of `tally wallet serve`, and the load balancer in front of it.

use std::{
    fs,
    net::TcpListener,
    path::Path,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use reqwest::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::{
    process::{Child, Command},
    sync::{Mutex, Semaphore},
    time::{Instant, sleep, sleep_until},
};

const TOKEN: &str = "the token of a shop that only this benchmark calls";
/// The balancer leaves a server that has not answered in this time.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const MOST_CONNECTIONS: usize = 400;
const PAUSE: Duration = Duration::from_millis(50);

struct Server {
    url: String,
    process: Mutex<(Command, Child)>,
    is_up: AtomicBool,
}

pub struct Servers {
    pair: Vec<Server>,
    client: Client,
    connections: Semaphore,
}

impl Servers {
    pub async fn start(tally: &Path, network: &Path, dir: &Path, webhook: &str) -> Result<Self> {
        let wallet = |index: usize| {
            let mut command = Command::new(tally);
            command
                .args(["wallet", "--wallet"])
                .arg(dir.join(index.to_string()));
            command.stdout(Stdio::null()).kill_on_drop(true);
            command
        };
        ensure!(
            wallet(0)
                .args(["new", "--network"])
                .arg(network)
                .status()
                .await?
                .success()
        );
        fs::copy(dir.join("0"), dir.join("1"))?;
        fs::write(dir.join("token"), TOKEN)?;
        let listeners = [
            TcpListener::bind("127.0.0.1:0")?,
            TcpListener::bind("127.0.0.1:0")?,
        ];
        let addresses = [listeners[0].local_addr()?, listeners[1].local_addr()?];
        drop(listeners);
        let mut pair = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            let (mut command, partner) =
                (wallet(index), format!("http://{}", addresses[1 - index]));
            command.args([
                "serve",
                "--listen",
                &address.to_string(),
                "--partner",
                &partner,
            ]);
            command
                .args(["--webhook", webhook, "--token-file"])
                .arg(dir.join("token"));
            let child = command.spawn()?;
            pair.push(Server {
                url: format!("http://{address}"),
                process: Mutex::new((command, child)),
                is_up: true.into(),
            });
        }
        let client = Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .timeout(ANSWER_WITHIN)
            .build()?;
        let servers = Self {
            pair,
            client,
            connections: Semaphore::new(MOST_CONNECTIONS),
        };
        servers.with_role("follower").await?;
        Ok(servers)
    }

    async fn ask(&self, server: &Server, path: &str, body: Option<&Value>) -> Result<String> {
        let url = format!("{}/{path}", server.url);
        let call = match body {
            Some(body) => self.client.post(url).body(body.to_string()),
            None => self.client.get(url),
        };
        let answer = call.bearer_auth(TOKEN).send().await?;
        let (status, text) = (answer.status(), answer.text().await?);
        ensure!(status.is_success(), "{path} gave {status}: {text}");
        Ok(text)
    }

    /// Repeats the call until it is answered. `turn` picks the server, unless that one is down.
    pub async fn call(&self, turn: usize, path: &str, body: Option<&Value>) -> Result<Value> {
        let (_connection, mut failures) = (self.connections.acquire().await?, 0);
        loop {
            let server = &self.pair[(turn + failures) % 2];
            let other = &self.pair[(turn + failures + 1) % 2];
            let server = [server, other]
                .into_iter()
                .find(|it| it.is_up.load(Relaxed))
                .unwrap_or(server);
            let answer = self.ask(server, path, body).await;
            server.is_up.store(answer.is_ok(), Relaxed);
            match answer {
                Ok(text) => return Ok(serde_json::from_str(&text)?),
                Err(error) if failures == 30 => return Err(error),
                Err(_) => failures += 1,
            }
            sleep(PAUSE).await;
        }
    }

    async fn with_role(&self, role: &str) -> Result<&Server> {
        for server in self.pair.iter().cycle().take(2000) {
            if let Ok(health) = self.ask(server, "health", None).await
                && serde_json::from_str::<Value>(&health)?["role"] == role
            {
                return Ok(server);
            }
            sleep(PAUSE).await;
        }
        bail!("no server became the {role}")
    }

    pub async fn fail_leader_until(&self, time: Instant, is_killed: bool) -> Result<()> {
        let leader = self.with_role("leader").await?;
        self.report_work(leader).await?;
        let (command, child) = &mut *leader.process.lock().await;
        let pid = child
            .id()
            .and_then(|it| Pid::from_raw(it as i32))
            .context("it has ended")?;
        kill_process(
            pid,
            if is_killed {
                Signal::KILL
            } else {
                Signal::STOP
            },
        )?;
        sleep_until(time).await;
        match is_killed {
            true => *child = command.spawn()?,
            false => kill_process(pid, Signal::CONT)?,
        }
        self.with_role("follower").await?;
        leader.is_up.store(true, Relaxed);
        Ok(())
    }

    async fn report_work(&self, server: &Server) -> Result<()> {
        let metrics = self.ask(server, "metrics", None).await?;
        let count = |name| {
            metrics
                .lines()
                .find_map(|it| it.strip_prefix(name))
                .unwrap_or("0")
        };
        println!(
            "{} has sent {} transactions, of which {} have committed.",
            server.url,
            count("tally_wallet_transactions_sent_total "),
            count("tally_wallet_transactions_committed_total "),
        );
        Ok(())
    }

    /// Both have the right balance. The follower, left alone, says of each request what the leader said.
    pub async fn check(&self, sales: usize, takings: u64) -> Result<()> {
        let mut stories = Vec::new();
        for server in [
            self.with_role("leader").await?,
            self.with_role("follower").await?,
        ] {
            let balance: Value =
                serde_json::from_str(&self.ask(server, "v1/balance", None).await?)?;
            ensure!(
                balance["balance"] == takings,
                "the shop took {takings}, and has {balance}"
            );
            let mut story = Vec::new();
            for sale in (0..sales).step_by(sales.div_ceil(200)) {
                story.push(
                    self.ask(server, &format!("v1/requests?id={sale}"), None)
                        .await?,
                );
            }
            ensure!(
                story.iter().all(|it| it.contains(r#""status":"paid""#)),
                "a request is unpaid"
            );
            stories.push(story);
            self.report_work(server).await?;
            server.process.lock().await.1.kill().await?;
        }
        ensure!(
            stories[0] == stories[1],
            "the servers differ about a request"
        );
        Ok(())
    }
}
