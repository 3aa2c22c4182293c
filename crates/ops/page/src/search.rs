//! The page's one look-up box, which takes whatever the page or a receipt prints.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tally_client::CheckedReader;
use tally_protocol::IntentId;

use crate::views;

const TRANSACTIONS_SHOWN: usize = 100;
/// The ledger keeps no index of ids, so a bare one is sought only this far back.
const SEARCHED_BLOCKS: u64 = 480;
const SEARCHED_TRANSACTIONS: u32 = 100_000;
const HEADERS_AT_ONCE: usize = 32;

type Rows = Vec<(String, String)>;

pub async fn find(reader: &CheckedReader, query: &str) -> Result<Rows> {
    let (first, rest) = query.split_once(' ').unwrap_or((query, ""));
    match (first.parse::<IntentId>(), height(rest), height(query)) {
        (Ok(id), Some(height), _) => {
            let found = transaction(reader, id, height).await?;
            found.with_context(|| format!("block {height} does not hold that transaction"))
        }
        (Ok(id), ..) if rest.is_empty() => account_or_transaction(reader, id).await,
        (_, _, Some(height)) => block(reader, height).await,
        _ => views::rows(&views::account(reader, query).await?),
    }
}

/// As the page prints one, with commas, or plain.
fn height(text: &str) -> Option<u64> {
    text.replace(',', "").trim().parse().ok()
}

async fn block(reader: &CheckedReader, height: u64) -> Result<Rows> {
    let mut block = views::block(reader, Some(height)).await?;
    let hidden = block.transactions.len().saturating_sub(TRANSACTIONS_SHOWN);
    block.transactions.truncate(TRANSACTIONS_SHOWN);
    let mut rows = views::rows(&block)?;
    if hidden > 0 {
        let rest = format!("{hidden} more: run `tally block {height}`");
        rows.push(("not shown".to_owned(), rest));
    }
    Ok(rows)
}

async fn transaction(reader: &CheckedReader, id: IntentId, height: u64) -> Result<Option<Rows>> {
    let block = views::block(reader, Some(height)).await?;
    let Some(found) = block.transactions.iter().find(|it| it.id == id) else {
        return Ok(None);
    };
    let place = ("committed in block".to_owned(), height.to_string());
    Ok(Some([vec![place], views::rows(found)?].concat()))
}

async fn account_or_transaction(reader: &CheckedReader, id: IntentId) -> Result<Rows> {
    let account = views::account(reader, &id.to_string()).await?;
    if account.exists {
        return views::rows(&account);
    }
    let tip = account.proved_at_height;
    let heights = stream::iter((tip.saturating_sub(SEARCHED_BLOCKS)..=tip).rev());
    let mut headers = heights
        .map(|it| reader.header(it))
        .buffered(HEADERS_AT_ONCE);
    let (mut searched, mut oldest) = (0, tip);
    while let Some(header) = headers
        .try_next()
        .await?
        .filter(|_| searched < SEARCHED_TRANSACTIONS)
    {
        (searched, oldest) = (searched + header.transaction_count, header.height);
        if header.transaction_count > 0
            && let Some(rows) = transaction(reader, id, header.height).await?
        {
            return Ok(rows);
        }
    }
    let advice = format!(
        "none in blocks {oldest} to {tip}. For an older one, give its id, a space and its block's height"
    );
    Ok(vec![
        (
            "account".to_owned(),
            format!("none has this id, as of block {tip}"),
        ),
        ("transaction".to_owned(), advice),
    ])
}
