//! The balance and the history.

use std::{
    io::{self, BufWriter, Write},
    num::NonZeroUsize,
    ops::RangeInclusive,
    time::UNIX_EPOCH,
};

use anyhow::Result;
use serde::Serialize;
use tally_client::CheckedReader;
use tally_wallet::{Balance, Book, Entry, Movement, MovementKind, OpenWallet, SupplyAt, supply_at};

use super::{claim::count, format_time, open::WalletArgs, print, print_json, serve::Server};

/// No more than the wallet's server gives at once.
const STATEMENT_PAGE: usize = 1 << 13;

#[derive(clap::Args)]
pub struct Args {
    /// Print the statement, as CSV: each movement of the balance, which never changes afterwards.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Do not catch up with the ledger first.
    #[arg(long)]
    offline: bool,
    /// The first day, such as 2027-05-01, or a time, such as 2027-05-01T08:00:00. Both are in UTC.
    #[arg(long, value_name = "DATE", value_parser = parse_period)]
    from: Option<RangeInclusive<u64>>,
    /// The last day or time. With this, orders that are in no block are left out.
    #[arg(long, value_name = "DATE", value_parser = parse_period)]
    to: Option<RangeInclusive<u64>>,
    /// List only so many, newest first, and say how to go on.
    #[arg(long, conflicts_with_all = ["csv", "from", "to"])]
    limit: Option<NonZeroUsize>,
    /// Go on from where a page ended.
    #[arg(long, requires = "limit")]
    cursor: Option<String>,
}

/// The first and the last millisecond of a day, a second or a millisecond.
pub fn parse_period(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    let (time, length_ms) = match text.trim() {
        day if !day.contains(':') => (format!("{day}T00:00:00"), DAY_MS),
        time if time.contains('.') => (time.to_owned(), 1),
        time => (time.to_owned(), 1000),
    };
    // After a fraction, the parser passes over any offset.
    let time = time.strip_suffix("+00:00").unwrap_or(&time);
    let start = humantime::parse_rfc3339_weak(time).ok();
    let start = start.filter(|_| !time.contains('+'));
    let start = start.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let start = start.ok_or("write it as 2027-05-01 or 2027-05-01T08:00:00, in UTC")?;
    let start_ms = start.as_millis() as u64;
    Ok(start_ms..=start_ms + length_ms - 1)
}

#[derive(clap::Args)]
pub struct SupplyArgs {
    /// At the end of this day, such as 2027-05-31, or at a time. Both are in UTC. [default: now]
    #[arg(long, value_name = "DATE", value_parser = parse_period)]
    at: Option<RangeInclusive<u64>>,
}

pub async fn supply(wallet: &WalletArgs, args: SupplyArgs) -> Result<()> {
    let ledger = CheckedReader::to_network(&wallet.book()?.network()?)?;
    let found = supply_at(&ledger, args.at.map(|it| *it.end())).await?;
    let SupplyAt {
        supply,
        height,
        block,
        time_ms,
    } = found;
    let time = format_time(time_ms);
    wallet.print(
        &found,
        format_args!("Supply: {supply}\nBlock {height} of {time}: {block}"),
    )
}

pub async fn balance(wallet: &WalletArgs, offline: bool) -> Result<()> {
    if !offline {
        wallet.sync().await?;
    }
    print_balance(wallet, wallet.book()?.balance()?)
}

pub fn print_balance(wallet: &WalletArgs, balance: Balance) -> Result<()> {
    let mut text = format!("Balance: {}", balance.balance);
    if balance.unclaimed > 0 {
        let notes = count(balance.unclaimed_notes as usize);
        text += &format!("\nUnclaimed: {} in {notes}", balance.unclaimed);
    }
    if balance.revocable > 0 {
        text += &format!(
            ", of which senders can still take back {}",
            balance.revocable
        );
    }
    if balance.set_aside > 0 {
        text += &format!("\nSet aside for unfinished payments: {}", balance.set_aside);
    }
    if balance.spendable != balance.balance {
        text += &format!("\nSpendable: {}", balance.spendable);
    }
    if let Some(stop) = balance.stopped_by {
        text += &format!("\nThe account can neither pay nor claim: {stop}");
    }
    if balance.reclaimable > 0 {
        text += &format!("\nSent and still reclaimable: {}", balance.reclaimable);
    }
    if balance.held > 0 {
        text += &format!("\nIn holds: {}", balance.held);
    }
    if balance.mandated > 0 {
        text += &format!("\nIn mandates: {}", balance.mandated);
    }
    if balance.lost_payments > 0 {
        text += &format!(
            "\nPayments that the network has lost: {}",
            balance.lost_payments
        );
    }
    if let Some(height) = balance.statements_void_after {
        text += &format!("\n{}", void_statements(height));
    }
    if let Some(count) = balance.unsearched_notes {
        text += &format!(
            "\nNotes that may hold more: {count}. Repeat the `restore` or `join` that made this file, to finish its search"
        );
    }
    wallet.print(&balance, text)
}

pub async fn run(wallet: &WalletArgs, args: Args) -> Result<()> {
    if !args.offline {
        wallet.sync().await?;
    }
    let book = wallet.book()?;
    let first = args.from.map_or(0, |it| *it.start());
    let period = first..=args.to.map_or(u64::MAX, |it| *it.end());
    if args.csv {
        let online = (!args.offline).then_some(wallet);
        return write_statement(io::stdout(), online, &book, period, u64::MAX)
            .await
            .map(drop);
    }
    if let Some(limit) = args.limit {
        let page = book.history_page(args.cursor.as_deref(), limit.get())?;
        if wallet.json {
            return print_json(&page);
        }
        write_table(io::stdout(), &page.entries)?;
        return page.next.map_or(Ok(()), |next| {
            print(format_args!("For older ones, add --cursor {next}"))
        });
    }
    book.check_is_open(&period)?;
    let mut entries = book.history()?;
    entries.retain(|entry| period.contains(&entry.time_ms.unwrap_or(u64::MAX)));
    match wallet.json {
        true => print_json(&entries),
        false => write_table(io::stdout(), &entries),
    }
}

pub fn write_table(out: impl Write, entries: &[Entry]) -> Result<()> {
    let mut out = BufWriter::new(out);
    let header =
        "TIME                  KIND      STATUS           AMOUNT  ADDRESS           KEY, MEMO";
    writeln!(out, "{header}")?;
    for entry in entries {
        let time = entry.time_ms.map(format_time).unwrap_or_default();
        let (kind, amount) = (name(&entry.kind), entry.amount);
        let status = match entry.revocable {
            true => "revocable".to_owned(),
            false => name(&entry.status),
        };
        let address = entry.address.map(|it| it.to_string()).unwrap_or_default();
        // The start of every address on one network is the same.
        let tail = &address[address.len().saturating_sub(15)..];
        let address = if tail.is_empty() {
            String::new()
        } else {
            format!("\u{2026}{tail}")
        };
        write!(
            out,
            "{time:20}  {kind:8}  {status:9}  {amount:12}  {address:16} "
        )?;
        // Quoted, so that a stranger's memo cannot drive the terminal.
        let memo = Some(&entry.memo).filter(|memo| !memo.is_empty());
        entry.key.iter().try_for_each(|key| write!(out, " {key}"))?;
        memo.iter().try_for_each(|memo| write!(out, " {memo:?}"))?;
        writeln!(out)?;
    }
    Ok(out.flush()?)
}

/// From the file, once the wallet has looked for any note that a gateway may have hidden.
async fn statement_page(
    online: Option<&WalletArgs>,
    book: &Book,
    after: Option<&str>,
    period: &RangeInclusive<u64>,
) -> Result<Vec<Movement>> {
    let (page, unseen) = book.statement_and_unseen(after, period.clone(), STATEMENT_PAGE)?;
    let Some(wallet) = online.filter(|_| !unseen.is_empty()) else {
        return Ok(page);
    };
    let Some(server) = Server::of(&wallet.path) else {
        let (after, period) = (after.map(str::to_owned), period.clone());
        let read = async |open: &OpenWallet| {
            open.sync().await?;
            Ok(open.statement(after, period, STATEMENT_PAGE).await?)
        };
        return wallet.with(read).await;
    };
    let (from, to) = period.clone().into_inner();
    let cursor = after.map(|it| format!("&cursor={it}")).unwrap_or_default();
    let call = format!("statement?from_ms={from}&to_ms={to}&limit={STATEMENT_PAGE}{cursor}");
    wallet.ask(&server, &call, None).await?;
    Ok(book.statement(after, period.clone(), STATEMENT_PAGE)?)
}

/// Gives the number of rows.
pub async fn write_statement(
    out: impl Write,
    online: Option<&WalletArgs>,
    book: &Book,
    period: RangeInclusive<u64>,
    last_height: u64,
) -> Result<u64> {
    let mut page = statement_page(online, book, None, &period).await?;
    let mut out = csv::Writer::from_writer(out);
    let columns = "time,height,kind,status,amount,address,key,memo,transaction,note,request,revocable,change,balance";
    out.write_record(columns.split(','))?;
    let mut rows = 0;
    while let Some(last) = page.iter().rfind(|it| it.height <= last_height) {
        for row in page.iter().filter(|it| it.height <= last_height) {
            rows += 1;
            out.serialize((
                format_time(row.time_ms),
                row.height,
                row.kind,
                if row.kind == MovementKind::Received {
                    "claimed"
                } else {
                    "committed"
                },
                row.amount,
                row.address,
                row.key.as_deref().map(as_text),
                as_text(&row.memo),
                row.transaction,
                row.note,
                row.request.as_deref().map(as_text),
                row.revocable,
                row.change(),
                row.balance,
            ))?;
        }
        page = statement_page(online, book, Some(&last.cursor), &period).await?;
    }
    out.flush()?;
    if let Balance {
        unclaimed: unclaimed @ 1..,
        ..
    } = book.balance()?
    {
        eprintln!(
            "{unclaimed} is unclaimed, and enters the statement on the day that it is claimed."
        );
    }
    Ok(rows)
}

pub fn void_statements(height: u64) -> String {
    format!(
        "Blocks of a closed period were lost. In the statements that you saved before that, the rows after height {height} are void."
    )
}

/// A spreadsheet would run `=1+1` and drop the zeros of `007`. A leading apostrophe stops both.
/// One that splits on semicolons or tabs would start a new cell inside the text, so the same goes
/// for a formula's sign after one of those.
fn as_text(text: &str) -> String {
    let mut cell = String::new();
    let mut at_break = false;
    for character in text.chars() {
        let first = cell.is_empty() && !character.is_alphabetic();
        if first || (at_break && matches!(character, '=' | '+' | '-' | '@')) {
            cell.push('\'');
        }
        at_break = matches!(character, ';' | '\t' | '\r' | '\n')
            || (at_break && matches!(character, ' ' | '"'));
        cell.push(character);
    }
    cell
}

pub fn name(variant: &impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}

#[test]
fn a_time_is_in_utc_and_as_exact_as_it_is_written() {
    let period = |time| parse_period(&format!("1970-01-01T00:00:{time}")).ok();
    assert_eq!(period("01"), Some(1000..=1999));
    for time in ["01.999", "01.999Z", "01.999+00:00", "01.999999"] {
        assert_eq!(period(time), Some(1999..=1999));
    }
    for time in ["01+02:00", "01.596+02:00", "01.596-02:00", "01.596+0200"] {
        assert_eq!(period(time), None);
    }
}
