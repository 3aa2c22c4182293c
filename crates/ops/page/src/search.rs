//! The page's one look-up box, which takes whatever the page or a receipt prints.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tally_client::CheckedReader;
use tally_protocol::{Hash, Intent};

use crate::views;

const TRANSACTIONS_SHOWN: usize = 100;
/// The ledger keeps no index of ids. A bare one is sought from the newest block back, until one of
/// these two limits is reached.
const SEARCHED_TRANSACTIONS: usize = 200_000;
const SEARCH_TIME: Duration = Duration::from_secs(15);
const HEADERS_AT_ONCE: u64 = 8;

type Rows = Vec<(String, String)>;

pub async fn find(reader: &CheckedReader, query: &str) -> Result<Rows> {
    let words: Vec<_> = query.split_whitespace().collect();
    let id = words.iter().find_map(|word| word.parse::<Hash>().ok());
    let named = words.windows(2).find(|pair| pair[0] == "block");
    let bare = words.last().filter(|_| words.len() <= 2);
    let height = named.map(|pair| &pair[1]).or(bare);
    match (
        id,
        height.and_then(|word| word.replace(',', "").parse().ok()),
    ) {
        (Some(id), Some(height)) => {
            let (found, _) = in_block(reader, id, height).await?;
            found.with_context(|| format!("block {height} holds no such transaction or payment"))
        }
        (Some(id), None) => anywhere(reader, id).await,
        (None, Some(height)) if words.len() == 1 || named.is_some() => block(reader, height).await,
        _ => views::rows(&views::account(reader, query).await?),
    }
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

/// The transaction with this id, or the one that made the payment with it. Also returns how many
/// transactions the block has.
async fn in_block(reader: &CheckedReader, id: Hash, height: u64) -> Result<(Option<Rows>, usize)> {
    let block = reader
        .block(views::existing(reader, Some(height)).await?)
        .await?;
    let is_meant =
        |it: &&Intent| Hash::from(it.id()) == id || it.outputs().any(|note| note.commitment == id);
    let place = || vec![("committed in block".to_owned(), height.to_string())];
    let found = block.transactions().find(is_meant).map(views::transaction);
    let rows = found.as_ref().map(views::rows).transpose()?;
    let count = block.signed.header.transaction_count as usize;
    Ok((rows.map(|rows| [place(), rows].concat()), count))
}

async fn account_root(reader: &CheckedReader, height: u64) -> Result<(u64, Hash)> {
    Ok((height, reader.header(height).await?.account_root))
}

async fn anywhere(reader: &CheckedReader, id: Hash) -> Result<Rows> {
    let account = views::account(reader, &id.to_string()).await?;
    if account.exists {
        return views::rows(&account);
    }
    let (tip, began) = (account.proved_at_height, Instant::now());
    // The accounts' root after some blocks, oldest first. Every transaction changes it, so there is none
    // between two that are equal. All blocks after the last of them have been searched.
    let root_at = |height| account_root(reader, height);
    let (mut roots, mut searched) = (try_join_all([0, tip].map(root_at)).await?, 0);
    while let [.., (low, before), (high, after)] = roots[..]
        && searched < SEARCHED_TRANSACTIONS
        && began.elapsed() < SEARCH_TIME
    {
        roots.pop();
        if before != after && high > low + 1 {
            let step = (high - low).div_ceil(HEADERS_AT_ONCE) as usize;
            let between = Vec::from_iter((low..high).step_by(step).skip(1).map(root_at));
            roots.extend(try_join_all(between).await?);
            roots.push((high, after));
        } else if before != after {
            match in_block(reader, id, high).await? {
                (Some(rows), _) => return Ok(rows),
                (None, count) => searched += count,
            }
        }
    }
    let oldest = roots.last().filter(|it| it.0 > 0).map_or(0, |it| it.0 + 1);
    let advice = format!(
        "not found by a search of blocks {oldest} to {tip}. To be sure, give the id, a space and \
         its block's height, or paste all that `tally receipt verify` prints"
    );
    let no_account = format!("none has this id, as of block {tip}");
    Ok(vec![
        ("payment or transaction".to_owned(), advice),
        ("account".to_owned(), no_account),
    ])
}
