//! `tally wallet watch`: a merchant's loop.

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use anyhow::{Result, ensure};
use tally_wallet::{Error, Event, OpenWallet};
use tokio::{
    sync::broadcast::Receiver,
    time::{Instant, interval},
};

use super::open::{WalletArgs, report_loss};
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

pub async fn run(wallet: &WalletArgs, Args { mut cursor, once }: Args) -> Result<()> {
    if once {
        let once = async |open: &OpenWallet| {
            let keep_printing = async {
                // What the file holds may be from blocks that the network has lost since.
                open.sync().await?;
                keep_printing(open, &mut cursor, async || Ok(false)).await
            };
            tokio::select! {
                claimed = async { tokio::try_join!(open.sync(), open.claim()) } => drop(claimed?),
                printing = keep_printing => printing?,
            }
            print_new(open, &mut cursor).await
        };
        return wallet.with(once).await;
    }
    let (shutdown, options) = (shutdown_token()?, wallet.options(wallet.passphrase()?)?);
    while !shutdown.is_cancelled() {
        wallet.check_not_served()?;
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
        report_loss(&open).await;
        open.close().await;
        turn.transpose()?;
    }
    Ok(())
}

/// Returns when another command wants the wallet, such as a refund.
async fn take_turn(open: &OpenWallet, cursor: &mut u64) -> Result<()> {
    open.set_watching(true).await?;
    while let Err(error) = open.sync().await {
        ensure!(matches!(error, Error::Unreachable(_)), error);
    }
    let started = Instant::now();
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
        report_loss(open).await;
        print_new(open, cursor).await?;
        let change = next_change(&mut events);
        tokio::pin!(change);
        while !is_over().await? {
            tokio::select! {
                () = &mut change => break,
                _ = ticks.tick() => {}
            }
        }
    }
    Ok(())
}

/// Returns when there may be new payments to read, or the wallet has stopped.
pub async fn next_change(events: &mut Receiver<Event>) {
    use Event::{LockedOut, NoteFound, Reread, Settled};
    while !matches!(
        events.recv().await,
        Ok(Settled(_) | NoteFound(_) | Reread | LockedOut) | Err(_)
    ) {}
    *events = events.resubscribe();
}

async fn print_new(open: &OpenWallet, cursor: &mut u64) -> Result<()> {
    loop {
        let page = open.incoming(*cursor, PAGE).await?;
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
