//! Lets other commands find the server that has their wallet, and ask it in their place.

use std::{
    fs::File,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tally_node::files::beside;
use tally_wallet::Error;

use super::{access::read_secret, pair::ANSWER_HERE};
use crate::wallet::errors::ErrorReport;

const SUFFIX: &str = "-server";

#[derive(Serialize, Deserialize)]
pub struct Server {
    pub url: String,
    token_file: PathBuf,
}

impl Server {
    /// The announcement counts while the file is open, so a server that is killed leaves none.
    pub(super) fn announce(wallet: &Path, url: &str, token_file: &Path) -> Result<File> {
        let server = Self {
            url: url.to_owned(),
            token_file: token_file.canonicalize()?,
        };
        let mut options = File::options();
        let options = options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(beside(&wallet.canonicalize()?, SUFFIX))?;
        file.write_all(&serde_json::to_vec(&server)?)?;
        file.lock()?;
        Ok(file)
    }

    pub fn of(wallet: &Path) -> Option<Self> {
        let file = File::open(beside(&wallet.canonicalize().ok()?, SUFFIX)).ok()?;
        file.try_lock_shared().err()?;
        serde_json::from_reader(file).ok()
    }

    /// Posts `body`, or with none gets.
    pub async fn call(&self, name: &str, body: Option<Value>) -> Result<Value> {
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()?;
        let url = format!("{}/v1/{name}", self.url);
        let call = match body {
            Some(body) => client.post(url).body(body.to_string()),
            None if name.starts_with("requests") => client.get(url),
            // The caller reads this server's wallet file next.
            None => client.get(url).header(ANSWER_HERE, 1),
        };
        let call = call.bearer_auth(&*read_secret(&self.token_file)?);
        let lost = |why| Error::Unreachable(format!("the wallet's server gave no answer: {why}"));
        let answer = call.send().await.map_err(lost)?;
        let (status, body) = (answer.status(), answer.bytes().await.map_err(lost)?);
        if !status.is_success() {
            bail!(serde_json::from_slice::<ErrorReport>(&body)?);
        }
        Ok(serde_json::from_slice(&body)?)
    }
}
