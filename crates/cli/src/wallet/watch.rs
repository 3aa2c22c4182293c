//! `tally wallet watch`: a merchant's loop.

mod printer;

use std::{convert::Infallible, num::NonZeroUsize, time::Duration};

use anyhow::Result;
use tally_wallet::{Error, Event, OpenWallet};
use tokio::{
    sync::{Notify, broadcast::Receiver},
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use self::printer::Printer;
use super::open::{WalletArgs, report_loss};
use crate::process::shutdown_token;

const PAGE: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// However many other commands wait for the wallet, the loop keeps it long enough to claim.
const SHORTEST_TURN: Duration = Duration::from_millis(1500);
/// That time counts from when it has caught up, or has tried to with no answer for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
/// A claim on a slow link may keep it for up to this long. Other commands wait for a minute.
const LONGEST_CLAIM: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Go on after the line that had this cursor. [default: from the account's first payment]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    cursor: u64,
    /// Claim and print what is there, then exit.
    #[arg(long)]
    once: bool,
    /// Name each payment's paying account. That takes further reads of the ledger.
    #[arg(long)]
    payers: bool,
}

pub async fn run(
    wallet: &WalletArgs,
    Args {
        mut cursor,
        once,
        payers,
    }: Args,
) -> Result<()> {
    let printer = Printer::start(payers);
    if once {
        let done = print_once(wallet, &printer, &mut cursor).await;
        return printer.finish().await.and(done);
    }
    let shutdown = shutdown_token()?;
    let done = follow(wallet, &printer, &mut cursor, &shutdown).await;
    let printed = shutdown.run_until_cancelled(printer.finish()).await;
    printed.unwrap_or(Ok(())).and(done)
}

#[derive(clap::Args)]
pub struct ArrivalsArgs {
    /// Go on after the line that had this cursor. [default: from the first]
    #[arg(long)]
    cursor: Option<String>,
    /// Print at most so many.
    #[arg(long, default_value = "10000")]
    limit: NonZeroUsize,
}

pub async fn arrivals(
    wallet: &WalletArgs,
    ArrivalsArgs { cursor, limit }: ArrivalsArgs,
) -> Result<()> {
    let read = async |limit| {
        wallet.sync().await?;
        anyhow::Ok(wallet.book()?.arrivals(cursor.as_deref(), limit)?)
    };
    // The second sync reads every withdrawal that came before the payments of the first.
    let page = read(read(limit.get()).await?.len()).await?;
    page.iter().try_for_each(super::print_json)
}

/// It steps aside only for a slow reader, which may be the one that wants the wallet.
async fn print_once(wallet: &WalletArgs, printer: &Printer, cursor: &mut u64) -> Result<()> {
    let mut turn = async |open: &OpenWallet| {
        let work = async {
            let keep_printing = async {
                // What the file holds may be from blocks that the network has lost since.
                open.sync().await?;
                keep_printing(open, printer, cursor).await
            };
            tokio::select! {
                claimed = async { tokio::try_join!(open.sync(), open.claim()) } => drop(claimed?),
                Err(error) = keep_printing => return Err(error),
            }
            print_new(open, printer, cursor).await
        };
        tokio::select! {
            done = work => done.map(|()| true),
            wanted = until_wanted(open, || printer.is_full()) => wanted.map(|()| false),
        }
    };
    while !wallet.with(&mut turn).await? {
        drop(printer.room().await?);
    }
    Ok(())
}

async fn follow(
    wallet: &WalletArgs,
    printer: &Printer,
    cursor: &mut u64,
    shutdown: &CancellationToken,
) -> Result<()> {
    let options = wallet.options(wallet.passphrase()?)?;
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
            .run_until_cancelled(take_turn(&open, printer, cursor))
            .await;
        report_loss(&open).await;
        open.close().await;
        turn.transpose()?;
    }
    Ok(())
}

/// Returns when another command wants the wallet, such as a refund.
async fn take_turn(open: &OpenWallet, printer: &Printer, cursor: &mut u64) -> Result<()> {
    let events = open.events();
    open.set_watching(true).await?;
    let caught_up = Notify::new();
    let work = async {
        loop {
            let Err(error) = async {
                open.sync().await?;
                caught_up.notify_one();
                keep_printing(open, printer, cursor).await
            }
            .await;
            match error.downcast_ref() {
                Some(Error::Unreachable(_)) => eprintln!("trying again: {error}"),
                _ => return Err(error),
            }
            sleep(LOOK_EVERY).await;
        }
    };
    let wanted = async {
        tokio::select! {
            () = caught_up.notified() => {}
            quiet = open.until_quiet_for(LONGEST_SILENCE) => {
                quiet?;
                sleep(SHORTEST_TURN).await;
                return until_wanted(open, || true).await;
            }
        }
        tokio::join!(sleep(SHORTEST_TURN), until_claimed(open, events)).1?;
        until_wanted(open, || true).await
    };
    tokio::select! {
        stopped = work => stopped,
        wanted = wanted => wanted,
    }
}

/// Returns once a claim has committed, or nothing moves. The next turn would begin it anew.
async fn until_claimed(open: &OpenWallet, mut events: Receiver<Event>) -> Result<()> {
    if open.balance().await.is_ok_and(|it| it.unclaimed > 0) {
        let claimed = async {
            while !matches!(events.recv().await, Ok(Event::NoteConsumed { .. }) | Err(_)) {}
        };
        tokio::select! {
            () = claimed => {}
            quiet = open.until_quiet_for(SHORTEST_TURN) => quiet?,
            () = sleep(LONGEST_CLAIM) => {}
        }
    }
    Ok(())
}

async fn until_wanted(open: &OpenWallet, may_yield: impl Fn() -> bool) -> Result<()> {
    while !(may_yield() && open.is_wanted().await?) {
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

async fn keep_printing(
    open: &OpenWallet,
    printer: &Printer,
    cursor: &mut u64,
) -> Result<Infallible> {
    let mut events = open.events();
    loop {
        report_loss(open).await;
        print_new(open, printer, cursor).await?;
        tokio::select! {
            () = next_change(&mut events) => {}
            () = printer.closed() => {}
        }
    }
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

/// It can be dropped at any point: the cursor moves as a page is handed over.
async fn print_new(open: &OpenWallet, printer: &Printer, cursor: &mut u64) -> Result<()> {
    loop {
        let room = printer.room().await?;
        let mut page = open.incoming(*cursor, PAGE).await?;
        if printer.names_payers {
            open.name_payers(&mut page).await?;
        }
        let is_last = page.len() < PAGE;
        if let Some(last) = page.last() {
            *cursor = last.cursor;
            room.send(page);
        }
        if is_last {
            return Ok(());
        }
    }
}
