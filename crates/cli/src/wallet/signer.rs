//! `--signer`: a program that signs for the wallet.

use std::{
    io::{Write, read_to_string},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::json;
use tally_kernel::SignerKey;
use tally_wallet::{ShownOrder, Signer, SigningRequest};

/// On top of the give-up time, so that an order ends by its own limit.
const GRACE: Duration = Duration::from_secs(2);

pub struct SignerProgram {
    /// A run that takes longer is killed.
    limit: Duration,
    program: PathBuf,
    key: SignerKey,
}

impl SignerProgram {
    pub fn new(program: &Path, give_up_after: Duration) -> Result<Self> {
        let limit = give_up_after.saturating_add(GRACE);
        let key = run(program, &["key"], String::new(), limit).and_then(|text| Ok(text.parse()?));
        Ok(Self {
            key: key.with_context(|| format!("the signer {} gave no key", program.display()))?,
            program: program.to_owned(),
            limit,
        })
    }
}

impl Signer for SignerProgram {
    fn key(&self) -> SignerKey {
        self.key
    }

    fn sign(&self, request: &SigningRequest) -> Option<Vec<u8>> {
        let orders = Vec::from_iter(request.orders.iter().cloned().map(ShownOrder::new));
        let shown =
            json!({"orders": orders, "claims": request.claims, "is_approval": request.is_approval});
        let answer = run(
            &self.program,
            &["sign", &request.message.to_string()],
            shown.to_string(),
            self.limit,
        );
        let signature = answer
            .and_then(|text| Ok(BASE64_STANDARD.decode(text.replace(char::is_whitespace, ""))?));
        signature
            .inspect_err(|why| eprintln!("the signer did not sign: {why:#}"))
            .ok()
    }
}

fn run(program: &Path, arguments: &[&str], input: String, limit: Duration) -> Result<String> {
    let mut command = Command::new(program);
    let mut child = command
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let (stdin, stdout) = (
        child.stdin.take(),
        child.stdout.take().expect("it is piped"),
    );
    // A signer need not read what it is shown.
    thread::spawn(move || stdin.map(|mut it| it.write_all(input.as_bytes())));
    let (answer, answered) = mpsc::channel();
    thread::spawn(move || _ = answer.send(read_to_string(stdout)));
    let output = answered.recv_timeout(limit);
    if output.is_err() {
        child.kill()?;
    }
    let status = child.wait()?;
    let output = output
        .ok()
        .with_context(|| format!("it gave no answer in {} s", limit.as_secs()))?;
    ensure!(status.success(), "it ended with {status}");
    Ok(output?)
}
