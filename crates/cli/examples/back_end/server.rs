//! One `tally wallet serve`, and what it costs.

use std::{fs, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tally_node::ClientFile;
use tally_wallet::OpenWallet;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::{Setting, seed};

pub struct Server {
    process: Child,
    url: String,
    token: String,
    client: reqwest::Client,
}

impl Server {
    pub async fn start(
        setting: &Setting<'_>,
        network: &ClientFile,
        account: u64,
        options: &[&str],
    ) -> Result<Self> {
        let file = setting.dir.join("wallet");
        OpenWallet::create(&file, network, &seed(account), None)?;
        let mut command = Command::new(setting.tally);
        command.args(["wallet", "--wallet"]).arg(&file);
        command
            .args(["serve", "--listen", "127.0.0.1:0", "--json"])
            .args(options);
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let mut lines = BufReader::new(process.stdout.take().context("no output")?).lines();
        let said: Value = serde_json::from_str(&lines.next_line().await?.context("it has ended")?)?;
        let text = |name: &str| said[name].as_str().unwrap_or_default().to_owned();
        Ok(Self {
            process,
            url: text("url"),
            token: fs::read_to_string(text("token_file"))?,
            client: reqwest::Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .build()?,
        })
    }

    pub async fn call(&self, path: &str, body: Option<Value>) -> Result<Value> {
        let url = format!("{}/v1/{path}", self.url);
        let call = match body {
            Some(body) => self.client.post(url).body(body.to_string()),
            None => self.client.get(url),
        };
        let answer = call.bearer_auth(self.token.trim()).send().await?;
        let (status, text) = (answer.status(), answer.text().await?);
        ensure!(status.is_success(), "{path} gave {status}: {text}");
        Ok(serde_json::from_str(&text)?)
    }

    pub fn cpu(&self) -> Result<Duration> {
        cpu_of(&self.process)
    }
}

pub fn cpu_of(process: &Child) -> Result<Duration> {
    let stat = fs::read_to_string(format!(
        "/proc/{}/stat",
        process.id().context("it has ended")?
    ))?;
    let fields = stat
        .rsplit(')')
        .next()
        .unwrap_or_default()
        .split_whitespace();
    let ticks = fields.skip(11).take(2).map(str::parse::<u64>);
    Ok(Duration::from_millis(10 * ticks.sum::<Result<u64, _>>()?))
}
