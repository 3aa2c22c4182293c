//! One look-up for whatever the page, a receipt or another command prints.

use anyhow::{Context, Result};
use serde::Serialize;
use tally_client::CheckedReader;
use tally_cluster::Operator;
use tally_protocol::{Hash, Intent, Nullifier};

use crate::views::{self, AccountView, BlockView, NullifierView, TransactionView};

/// As many as the page shows of a block's hash.
const LEAST_ID_BYTES: usize = 6;
/// An honest replica names a wrong block in about one search of twenty.
const MOST_BLOCKS_CHECKED: usize = 16;

#[derive(Serialize)]
#[serde(untagged)]
pub enum Found {
    Block(Box<BlockView>),
    Account(AccountView),
    Nullifier(NullifierView),
    Transaction {
        committed_in_block: u64,
        committed_at: String,
        #[serde(flatten)]
        transaction: TransactionView,
    },
}

#[derive(Debug, PartialEq)]
enum Query<'a> {
    Nullifier(Nullifier),
    /// An id or its start, with the block to look in.
    Id(Vec<u8>, Option<u64>),
    Block(u64),
    Address(&'a str),
    Unclear,
}

impl<'a> Query<'a> {
    fn parse(text: &'a str) -> Self {
        let bare = |word: &'a str| word.trim_matches(|it: char| !it.is_alphanumeric());
        let words: Vec<_> = text.split_whitespace().map(bare).collect();
        if let Some(nullifier) = words.iter().find_map(|word| word.parse().ok()) {
            return Self::Nullifier(nullifier);
        }
        // Among other words, a long number is more likely an amount or a date.
        let least = if words.len() == 1 {
            LEAST_ID_BYTES
        } else {
            size_of::<Hash>()
        };
        let mut ids = words.iter().filter_map(|word| hex::decode(word).ok());
        let id = ids.find(|it| (least..=size_of::<Hash>()).contains(&it.len()));
        let named = words.windows(2).find(|pair| pair[0] == "block");
        let last = words
            .last()
            .filter(|_| words.len() == 1 + usize::from(id.is_some()));
        let height = named.map(|pair| &pair[1]).or(last);
        match (id, height.and_then(|it| it.replace(',', "").parse().ok())) {
            (Some(id), height) => Self::Id(id, height),
            (None, Some(height)) => Self::Block(height),
            (None, None) if views::is_address(text) => Self::Address(text),
            (None, None) => Self::Unclear,
        }
    }
}

/// `operator` may be a monitor's folder. Whatever is found has been checked against a block proof.
pub async fn find(operator: &Operator, reader: &CheckedReader, query: &str) -> Result<Found> {
    Ok(match Query::parse(query.trim()) {
        Query::Nullifier(it) => Found::Nullifier(views::nullifier(reader, it).await?),
        Query::Block(height) => Found::Block(views::block(reader, Some(height)).await?.into()),
        Query::Unclear => anyhow::bail!(
            "cannot look up \"{query}\": give a whole id or its first {} digits, an address, a \
             nullifier or a block's height",
            2 * LEAST_ID_BYTES
        ),
        Query::Address(text) => Found::Account(views::account(reader, text, views::LATEST).await?),
        Query::Id(id, None) => anywhere(operator, reader, &id).await?,
        Query::Id(id, height) => {
            let height = views::existing(reader, height).await?;
            (in_block(reader, &id, height).await?)
                .with_context(|| format!("block {height} holds no such transaction or payment"))?
        }
    })
}

/// The block if it has this hash, or else its transaction with this id, or the one that made the
/// payment with it.
async fn in_block(reader: &CheckedReader, id: &[u8], height: u64) -> Result<Option<Found>> {
    let block = reader.block(height).await?;
    let is_id = |hash: Hash| hash.0.starts_with(id);
    if is_id(block.signed.header.hash()) {
        return Ok(Some(Found::Block(BlockView::of(&block).into())));
    }
    let is_meant =
        |it: &&Intent| is_id(it.id().into()) || it.outputs().any(|it| is_id(it.commitment));
    let intent = block.transactions().find(is_meant);
    Ok(intent.map(|intent| Found::Transaction {
        committed_in_block: height,
        committed_at: views::date(&block.signed.header),
        transaction: views::transaction(intent),
    }))
}

async fn anywhere(operator: &Operator, reader: &CheckedReader, id: &[u8]) -> Result<Found> {
    let mut no_account = String::new();
    if id.len() == size_of::<Hash>() {
        let account = views::account(reader, &hex::encode(id), views::LATEST).await?;
        if account.exists {
            return Ok(Found::Account(account));
        }
        let tip = account.proved_at_height;
        no_account = format!(". Of the accounts, none has this id, as of block {tip}");
    }
    let candidates = (operator.find_id(id).await).context("the index of ids cannot be read")?;
    for &height in candidates.heights.iter().take(MOST_BLOCKS_CHECKED) {
        if let Some(found) = in_block(reader, id, height).await? {
            return Ok(found);
        }
    }
    anyhow::ensure!(
        candidates.heights.len() <= MOST_BLOCKS_CHECKED,
        "too many ids start alike: give the id, a space and its block's height"
    );
    anyhow::bail!(
        "not found by a search of blocks {} to {}{no_account}. For any other block, give the id, a \
         space and the block's height, or paste all that `tally receipt verify` prints",
        candidates.searched_start,
        candidates.searched_end.saturating_sub(1),
    )
}

#[test]
fn a_query_is_read_as_people_paste_it() {
    let (text, id) = ("ab".repeat(32), vec![0xab; 32]);
    for pasted in [
        text.to_uppercase(),
        format!("\"id\": \"{text}\","),
        format!("Payment id: {text}."),
    ] {
        assert_eq!(Query::parse(&pasted), Query::Id(id.clone(), None));
    }
    for pasted in [
        format!("{text} 1,204"),
        format!("100000000000 paid in block 1204. Id: {text}"),
    ] {
        assert_eq!(Query::parse(&pasted), Query::Id(id.clone(), Some(1204)));
    }
    assert_eq!(
        Query::parse("010203040506"),
        Query::Id(vec![1, 2, 3, 4, 5, 6], None)
    );
    for cut_id in ["5f0c", "5f0c19a2b7e4d"] {
        assert_eq!(Query::parse(cut_id), Query::Unclear);
    }
    assert_eq!(Query::parse("TALLY1Q8"), Query::Address("TALLY1Q8"));
    assert_eq!(Query::parse("1204"), Query::Block(1204));
    assert!(matches!(
        Query::parse(&format!("3:{text}")),
        Query::Nullifier(_)
    ));
}
