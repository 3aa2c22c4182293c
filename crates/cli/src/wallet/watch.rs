//! `tally wallet watch`: a merchant's loop.

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use anyhow::{Result, ensure};
use tally_wallet::{Error, Event, OpenWallet};
use tokio::time::{Instant, interval};

use super::open::Wallet;
use crate::process::shutdown_token;

const PAGE: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// However many other commands wait for the wallet, the loop keeps it long enough to claim.
const SHORTEST_TURN: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Args {
    /// Go on after the line that had this cursor. [default: from the account's first payment]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    cursor: u64,
    /// Claim and print what is there, then exit.
    #[arg(long)]
    once: bool,
}

pub async fn run(wallet: &Wallet, Args { mut cursor, once }: Args) -> Result<()> {
    if once {
        let once = async |open: &OpenWallet| {
            check_cursor(open, cursor).await?;
            let claim = async { tokio::try_join!(open.sync(), open.claim()) };
            tokio::select! {
                claimed = claim => drop(claimed?),
                printing = keep_printing(open, &mut cursor, async || Ok(false)) => printing?,
            }
            print_new(open, &mut cursor).await
        };
        return wallet.with(once).await;
    }
    let (shutdown, options) = (shutdown_token()?, wallet.options(wallet.passphrase()?)?);
    while !shutdown.is_cancelled() {
        let open = match shutdown
            .run_until_cancelled(wallet.open(options.clone()))
            .await
        {
            None => break,
            Some(Err(error)) if matches!(error.downcast_ref(), Some(Error::InUse(_))) => continue,
            Some(open) => open?,
        };
        let turn = shutdown
            .run_until_cancelled(take_turn(&open, &mut cursor))
            .await;
        open.close().await;
        turn.transpose()?;
    }
    Ok(())
}

/// Returns when another command wants the wallet, such as a refund.
async fn take_turn(open: &OpenWallet, cursor: &mut u64) -> Result<()> {
    check_cursor(open, *cursor).await?;
    let started = Instant::now();
    open.set_watching(true).await?;
    let is_over = async || Ok(started.elapsed() >= SHORTEST_TURN && open.is_wanted().await?);
    keep_printing(open, cursor, is_over).await
}

async fn keep_printing(
    open: &OpenWallet,
    cursor: &mut u64,
    is_over: impl AsyncFn() -> Result<bool>,
) -> Result<()> {
    let (mut events, mut ticks) = (open.events(), interval(LOOK_EVERY));
    while !is_over().await? {
        print_new(open, cursor).await?;
        let settled =
            async { while !matches!(events.recv().await, Ok(Event::Settled(_)) | Err(_)) {} };
        tokio::select! {
            _ = settled => {}
            _ = ticks.tick() => {}
        }
    }
    Ok(())
}

/// A mistyped cursor, or another account's, would silently skip every payment below it.
pub async fn check_cursor(open: &OpenWallet, cursor: u64) -> Result<()> {
    let is_known = || open.read(move |book| book.has_cursor(cursor));
    if cursor > 0 && !is_known().await? {
        open.sync().await?;
        ensure!(
            is_known().await?,
            "no payment to this account has the cursor {cursor}"
        );
    }
    Ok(())
}

async fn print_new(open: &OpenWallet, cursor: &mut u64) -> Result<()> {
    loop {
        let after = *cursor;
        let page = open.read(move |book| book.incoming(after, PAGE)).await?;
        let mut out = BufWriter::new(io::stdout());
        for payment in &page {
            writeln!(out, "{}", serde_json::to_string(payment)?)?;
            *cursor = payment.cursor;
        }
        out.flush()?;
        if page.len() < PAGE {
            return Ok(());
        }
    }
}
