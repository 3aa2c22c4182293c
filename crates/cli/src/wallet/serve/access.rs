//! Who may call: the holder of the token, and for reads also that of the read-only token.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use axum::{
    extract::{Request, State},
    http::header::AUTHORIZATION,
    middleware::Next,
    response::Response,
};
use subtle::ConstantTimeEq;
use tally_node::{Secret, files};
use zeroize::Zeroizing;

use crate::wallet::errors::ErrorReport;

const SHORTEST_TOKEN: usize = 32;

pub struct Tokens {
    full: Zeroizing<String>,
    read_only: Zeroizing<String>,
}

impl Tokens {
    pub fn read(full: &Path, read_only: &Path) -> Result<Self> {
        let make = || String::from(Secret::generate());
        let (full, read_only) = (read_or_make(full, make)?, read_or_make(read_only, make)?);
        ensure!(
            full != read_only,
            "the read-only token must differ from the one that can pay"
        );
        Ok(Self { full, read_only })
    }
}

pub fn read_or_make(file: &Path, make: impl FnOnce() -> String) -> Result<Zeroizing<String>> {
    if !file.exists() {
        files::write_secret(file, &*Zeroizing::new(make()))?;
    }
    let secret = read_secret(file)?;
    ensure!(
        secret.len() >= SHORTEST_TOKEN,
        "the secret in {} must have at least {SHORTEST_TOKEN} characters",
        file.display()
    );
    Ok(secret)
}

pub fn read_secret(file: &Path) -> Result<Zeroizing<String>> {
    let text = Zeroizing::new(files::read_text(file)?);
    Ok(Zeroizing::new(text.trim().to_owned()))
}

pub async fn check(
    State(tokens): State<Arc<Tokens>>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorReport> {
    let header = request.headers().get(AUTHORIZATION);
    let given = header.and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    let is = |token: &str| given.is_some_and(|given| given.ct_eq(token.as_bytes()).into());
    match (is(&tokens.full), is(&tokens.read_only)) {
        (false, false) => Err(ErrorReport::new(
            "unauthorized",
            "send the token as \"Authorization: Bearer TOKEN\"",
        )),
        (false, true) if !request.method().is_safe() => {
            Err(ErrorReport::new("read_only", "this token can only read"))
        }
        _ => Ok(next.run(request).await),
    }
}
