//! `tally wallet request`.

use std::{path::PathBuf, time::UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use qrcode::{
    QrCode,
    render::{svg, unicode::Dense1x2},
};
use serde_json::{Value, json};
use tally_client::CheckedReader;
use tally_kernel::Address;
use tally_node::files;
use tally_wallet::{
    Key, OpenWallet, PaymentRequest, RequestPage, RequestStatus, Requested, check_not_stopped,
    payout::parse_amount,
};

use super::{errors::ErrorReport, open::WalletArgs, serve::Server};

#[derive(clap::Args, serde::Serialize, serde::Deserialize, Default)]
#[serde(default, deny_unknown_fields)]
pub struct Args {
    /// In minor units. [default: the payer chooses, and may pay many times]
    #[arg(value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    /// Comes back with the payment. It and the id have 139 bytes between them.
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    memo: String,
    /// One account pays a request with an id at most once. [default: random, if there is an amount]
    #[arg(long)]
    id: Option<String>,
    /// Leave out the id, for a code that is paid again and again.
    #[arg(long, conflicts_with = "id")]
    reusable: bool,
    /// No wallet pays it after this many seconds.
    #[arg(long, value_name = "SECONDS")]
    expires_in: Option<u64>,
    /// Write the QR code to an SVG file, in place of the terminal.
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    svg: Option<PathBuf>,
}

impl Args {
    pub fn request(&self, to: Address) -> Result<PaymentRequest> {
        ensure!(
            !(self.reusable && self.id.is_some()),
            "a reusable request has no id"
        );
        let single = self.amount.is_some() && !self.reusable;
        let id = (self.id.clone()).or_else(|| single.then(|| Key::random().to_string()));
        let now = UNIX_EPOCH.elapsed()?.as_secs();
        Ok(PaymentRequest {
            to,
            amount: self.amount,
            memo: self.memo.clone(),
            refundable: id.is_some(),
            id,
            expires: self.expires_in.map(|seconds| now.saturating_add(seconds)),
            stamp: None,
        })
    }
}

async fn make(wallet: &WalletArgs, args: &Args) -> Result<PaymentRequest> {
    if let Some(server) = Server::of(&wallet.path) {
        let made = wallet.ask(&server, "requests", Some(json!(args))).await?;
        return Ok(made["uri"].as_str().unwrap_or_default().parse()?);
    }
    let book = wallet.book()?;
    let ledger = CheckedReader::to_network(&book.network()?)?;
    check_not_stopped(&ledger, book.address()?.account).await?;
    Ok(book.remember_request(&args.request(book.address()?)?)?)
}

pub async fn run(wallet: &WalletArgs, args: Args) -> Result<()> {
    let request = make(wallet, &args).await?;
    let uri = request.to_string();
    let code = QrCode::new(&uri).context("the request is too long for a QR code")?;
    let text = if let Some(file) = &args.svg {
        files::write_public(file, code.render::<svg::Color>().build())?;
        uri
    } else {
        // Most terminals draw light on dark.
        let mut drawing = code.render::<Dense1x2>();
        let drawing = drawing
            .dark_color(Dense1x2::Light)
            .light_color(Dense1x2::Dark);
        format!("{}\n{uri}", drawing.build())
    };
    wallet.print(&request_json(&request), text)
}

pub async fn status(wallet: &WalletArgs, id: &str) -> Result<()> {
    let json = match Server::of(&wallet.path) {
        Some(server) => {
            let id = String::from_iter(form_urlencoded::byte_serialize(id.as_bytes()));
            wallet
                .ask(&server, &format!("requests?id={id}"), None)
                .await?
        }
        None => {
            wallet
                .with(async |open| status_json(open, id).await)
                .await?
        }
    };
    let status = json["status"].as_str().unwrap_or_default();
    match json["refunded"].as_u64() {
        Some(amount @ 1..) => wallet.print(&json, format_args!("{status}, and {amount} refunded")),
        _ => wallet.print(&json, status),
    }
}

pub async fn withdraw(wallet: &WalletArgs, id: &str) -> Result<()> {
    match Server::of(&wallet.path) {
        Some(server) => drop(
            wallet
                .ask(&server, "requests/withdrawals", Some(json!({"id": id})))
                .await?,
        ),
        None => {
            wallet
                .with(async |open| Ok(open.withdraw_request(id).await?))
                .await?
        }
    }
    wallet.print(
        &withdrawn_json(id),
        "Withdrawn: a payment of its link is late from now on.",
    )
}

pub fn withdrawn_json(id: &str) -> Value {
    json!({"status": "withdrawn", "id": id})
}

pub async fn status_json(open: &OpenWallet, id: &str) -> Result<Value> {
    let Some((found, status)) = open.look_up_request(id).await? else {
        bail!(ErrorReport::new(
            "not_found",
            "this wallet knows no request with that id"
        ));
    };
    Ok(state_json(id, found, status))
}

/// A later expiry of a pair's may yet be dropped, so a list gives out no link.
pub fn list_json(page: RequestPage) -> Value {
    let listed = page.requests.into_iter().map(|(id, found, status)| {
        let mut state = state_json(&id, found, status);
        state.as_object_mut().map(|it| it.remove("uri"));
        state
    });
    json!({"requests": Vec::from_iter(listed), "next": page.next})
}

fn state_json(id: &str, found: Requested, status: RequestStatus) -> Value {
    json!({
        "id": id,
        "status": status,
        "uri": found.request.map(|it| it.to_string()),
        "amount": found.terms.and_then(|it| it.amount),
        "expires": found.terms.and_then(|it| it.expires),
        "settled_by": found.settled_by,
        "refunded": found.refunded,
        "payments": found.payments,
    })
}

pub fn request_json(request: &PaymentRequest) -> Value {
    json!({"uri": request.to_string(), "id": request.id, "expires": request.expires})
}
