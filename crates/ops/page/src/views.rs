//! Blocks, accounts and nullifiers as people see them. Each is checked against a block proof first.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;
use tally_api::{AccountAnswer, AccountControl, Call, TransactionsPage};
use tally_client::CheckedReader;
use tally_kernel::Address;
use tally_protocol::{
    AccountId, AccountLeaf, Block, Entry, Hash, Header, Intent, IntentId, NetworkId, Nullifier,
    Supply,
};

use crate::mailbox::{self, MailboxView};

/// How many of an account's transactions are shown, unless more are asked for.
pub const LATEST: u64 = 10;
/// The last moment of the year 9999.
const LAST_DATE_MS: u64 = 253_402_300_799_999;

#[derive(Serialize)]
pub struct BlockView {
    #[serde(flatten)]
    pub outline: BlockOutline,
    attested_by: Vec<u8>,
    pub transactions: Vec<TransactionView>,
}

/// A block without its transactions. Every server gives the same.
#[derive(Serialize)]
pub struct BlockOutline {
    hash: Hash,
    #[serde(flatten)]
    pub header: Header,
    rejected_count: usize,
    directives: Vec<String>,
}

#[derive(Serialize)]
pub struct TransactionView {
    id: IntentId,
    account: AccountId,
    nonce: u64,
    kind: &'static str,
    nullifiers: Vec<Nullifier>,
    notes: Vec<Hash>,
    minted: Option<u64>,
    redeemed: Option<u64>,
}

#[derive(Serialize)]
pub struct AccountView {
    account: AccountId,
    pub exists: bool,
    /// A replica's word, with no proof.
    control: Option<&'static str>,
    state: Option<AccountLeaf>,
    pub proved_at_height: u64,
    /// The latest, newest first.
    transactions: Vec<PastTransaction>,
    /// Only for an address, since an account's id does not name its mailbox.
    sent_to_address: Option<MailboxView>,
    not_known: &'static str,
}

#[derive(Serialize)]
struct PastTransaction {
    block: u64,
    time: String,
    #[serde(flatten)]
    transaction: TransactionView,
}

#[derive(Serialize)]
pub struct NullifierView {
    nullifier: Nullifier,
    spent: bool,
    spent_at_height: Option<u64>,
    proved_at_height: u64,
}

/// The newest block's height, unless `height` names another.
pub(crate) async fn existing(reader: &CheckedReader, height: Option<u64>) -> Result<u64> {
    let tip = reader.tip().await?.height;
    let height = height.unwrap_or(tip);
    ensure!(
        height <= tip,
        "there is no block {height} yet: the newest is {tip}"
    );
    Ok(height)
}

/// The newest block, unless `height` names another.
pub async fn block(reader: &CheckedReader, height: Option<u64>) -> Result<BlockView> {
    let block = reader.block(existing(reader, height).await?).await?;
    Ok(BlockView::of(&block))
}

impl BlockView {
    pub(crate) fn of(block: &Block) -> Self {
        Self {
            outline: BlockOutline::of(block),
            attested_by: block
                .signed
                .attestations
                .iter()
                .map(|word| word.replica)
                .collect(),
            transactions: block.transactions().map(transaction).collect(),
        }
    }
}

impl BlockOutline {
    pub fn of(block: &Block) -> Self {
        let entries = || block.entries.iter().map(|judged| &judged.entry);
        let ordered: usize = entries().map(|entry| entry.intents().len()).sum();
        Self {
            hash: block.signed.header.hash(),
            header: block.signed.header.clone(),
            rejected_count: ordered - block.transactions().count(),
            directives: entries().filter_map(directive).collect(),
        }
    }
}

pub async fn account(
    reader: &CheckedReader,
    id_or_address: &str,
    latest: u64,
) -> Result<AccountView> {
    let network = reader.headers().genesis().network();
    let account = parse_account(&network, id_or_address)?;
    let address = Address::parse(&network, id_or_address.trim()).ok();
    let (tip, state) = reader.account(account).await?;
    let AccountAnswer { control, .. } = reader.ask(Call::Account(account)).await?;
    Ok(AccountView {
        account,
        exists: state.is_some(),
        control: match control {
            AccountControl::Unknown => None,
            AccountControl::Free if state.is_none() => Some("may_open"),
            AccountControl::Free => Some("none"),
            AccountControl::Frozen => Some("frozen"),
            AccountControl::NoPermit => Some("needs_permit"),
        },
        state,
        proved_at_height: tip.height,
        transactions: match state {
            Some(leaf) => latest_transactions(reader, account, leaf, latest).await?,
            None => Vec::new(),
        },
        sent_to_address: match address {
            Some(address) => Some(mailbox::view(reader, address.mailbox(), &tip, latest).await?),
            None => None,
        },
        not_known: match address {
            Some(_) => "amounts, the balance, and which of those notes have been claimed",
            None => "amounts, the balance, and what was sent to it: give its address to see that",
        },
    })
}

/// It stops early at a block of protocol version 1, which names no earlier one.
async fn latest_transactions(
    reader: &CheckedReader,
    account: AccountId,
    leaf: AccountLeaf,
    count: u64,
) -> Result<Vec<PastTransaction>> {
    let network = reader.headers().genesis().network();
    let from_nonce = leaf.nonce.saturating_sub(count) + 1;
    let (mut found, mut wanted, mut next) = (Vec::new(), leaf.nonce, Some(leaf.height));
    while let Some(block) = next
        && wanted >= from_nonce
    {
        let page: TransactionsPage = reader
            .ask(Call::Transactions {
                account,
                block,
                from_nonce,
            })
            .await?;
        let (mut read, mut more) = (page.transactions, page.more);
        while let Some(last) = read.last().filter(|_| more) {
            let from_nonce = Intent::decode(&network, last.intent.clone())?
                .nonce()
                .saturating_add(1);
            ensure!(
                read.len() as u64 <= count,
                "a gateway repeats the account's transactions"
            );
            let rest: TransactionsPage = reader
                .ask(Call::Transactions {
                    account,
                    block,
                    from_nonce,
                })
                .await?;
            more = rest.more && !rest.transactions.is_empty();
            read.extend(rest.transactions);
        }
        let before = wanted;
        for committed in read.into_iter().rev() {
            let intent = Intent::decode(&network, committed.intent)?;
            if (intent.account(), intent.nonce()) == (account, wanted) {
                let (block, time) = (
                    committed.receipt.height(),
                    date(&committed.receipt.block.header),
                );
                committed.receipt.check(reader.headers(), intent.id())?;
                let transaction = transaction(&intent);
                found.push(PastTransaction {
                    block,
                    time,
                    transaction,
                });
                wanted -= 1;
            }
        }
        ensure!(
            wanted < before,
            "a gateway left out the account's transaction {wanted}"
        );
        next = page.earlier_block;
    }
    Ok(found)
}

pub fn date(header: &Header) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(header.time_ms.min(LAST_DATE_MS));
    humantime::format_rfc3339_millis(time).to_string()
}

pub async fn nullifier(reader: &CheckedReader, nullifier: Nullifier) -> Result<NullifierView> {
    let (tip, spent_at_height) = reader.nullifier(nullifier).await?;
    let spent = spent_at_height.is_some();
    Ok(NullifierView {
        nullifier,
        spent,
        spent_at_height,
        proved_at_height: tip.height,
    })
}

/// Whether it is meant as one. It may be mistyped.
pub(crate) fn is_address(text: &str) -> bool {
    text.to_ascii_lowercase().starts_with("tally")
}

pub fn parse_account(network: &NetworkId, id_or_address: &str) -> Result<AccountId> {
    let text = id_or_address.trim();
    if is_address(text) {
        return Ok(Address::parse(network, text)?.account);
    }
    text.parse()
        .ok()
        .with_context(|| format!("{text:?} is neither an address nor an account id"))
}

/// A view as `(name, value)` pairs, such as `("state.nonce", "3")`, without its empty fields.
pub fn rows(view: &impl Serialize) -> Result<Vec<(String, String)>> {
    let mut rows = Vec::new();
    flatten(String::new(), serde_json::to_value(view)?, &mut rows);
    Ok(rows)
}

fn flatten(name: String, value: Value, rows: &mut Vec<(String, String)>) {
    match value {
        Value::Null => {}
        Value::String(text) => rows.push((name, text)),
        Value::Object(fields) => {
            let dot = if name.is_empty() { "" } else { "." };
            fields
                .into_iter()
                .for_each(|(key, v)| flatten(format!("{name}{dot}{key}"), v, rows));
        }
        Value::Array(items) if !items.first().is_some_and(Value::is_number) => {
            (0..)
                .zip(items)
                .for_each(|(i, item)| flatten(format!("{name}[{i}]"), item, rows));
        }
        other => rows.push((name, other.to_string())),
    }
}

pub fn transaction(intent: &Intent) -> TransactionView {
    let (minted, redeemed) = match intent.supply() {
        Supply::Unchanged => (None, None),
        Supply::Mint(amount) => (Some(amount), None),
        Supply::Redeem(amount) => (None, Some(amount)),
    };
    TransactionView {
        id: intent.id(),
        account: intent.account(),
        nonce: intent.nonce(),
        kind: match intent.supply() {
            Supply::Mint(_) => "mint",
            Supply::Redeem(_) => "redemption",
            Supply::Unchanged if intent.moves_nothing() => "void_or_change_of_keys",
            Supply::Unchanged if intent.is_claim() => "claim",
            Supply::Unchanged => "payment",
        },
        nullifiers: intent.nullifiers().collect(),
        notes: intent.outputs().map(|output| output.commitment).collect(),
        minted,
        redeemed,
    }
}

fn directive(entry: &Entry) -> Option<String> {
    let Entry::Directive(signed) = entry else {
        return None;
    };
    Some(signed.directive.to_string())
}
