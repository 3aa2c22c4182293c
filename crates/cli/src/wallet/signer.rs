//! `--signer`: a program that signs for the wallet.

use std::{
    io::Write,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::json;
use tally_kernel::SignerKey;
use tally_wallet::{ShownOrder, Signer, SigningRequest};

pub struct SignerProgram {
    program: PathBuf,
    key: SignerKey,
}

impl SignerProgram {
    pub fn new(program: &Path) -> Result<Self> {
        let key = run(program, &["key"], "").and_then(|text| Ok(text.parse()?));
        Ok(Self {
            key: key.with_context(|| format!("the signer {} gave no key", program.display()))?,
            program: program.to_owned(),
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
            &shown.to_string(),
        );
        let signature = answer
            .and_then(|text| Ok(BASE64_STANDARD.decode(text.replace(char::is_whitespace, ""))?));
        signature
            .inspect_err(|why| eprintln!("the signer did not sign: {why:#}"))
            .ok()
    }
}

fn run(program: &Path, arguments: &[&str], input: &str) -> Result<String> {
    let mut command = Command::new(program);
    let mut child = command
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    // A signer need not read what it is shown.
    _ = child
        .stdin
        .take()
        .map(|mut it| it.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "it ended with {}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}
