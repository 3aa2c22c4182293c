//! Blocks, accounts and nullifiers as people see them. Each is checked against a block proof first.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;
use tally_client::CheckedReader;
use tally_kernel::Address;
use tally_protocol::{
    AccountId, AccountLeaf, Entry, Hash, Header, Intent, IntentId, NetworkId, Nullifier, Supply,
};

#[derive(Serialize)]
pub struct BlockView {
    hash: Hash,
    #[serde(flatten)]
    header: Header,
    attested_by: Vec<u8>,
    rejected_count: usize,
    directives: Vec<String>,
    pub transactions: Vec<TransactionView>,
}

#[derive(Serialize)]
pub struct TransactionView {
    id: IntentId,
    account: AccountId,
    nonce: u64,
    nullifiers: Vec<Nullifier>,
    notes: Vec<Hash>,
    minted: Option<u64>,
    redeemed: Option<u64>,
}

#[derive(Serialize)]
pub struct AccountView {
    account: AccountId,
    pub exists: bool,
    state: Option<AccountLeaf>,
    pub proved_at_height: u64,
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
    let entries = || block.entries.iter().map(|judged| &judged.entry);
    let transactions: Vec<_> = block.transactions().map(transaction).collect();
    let ordered: usize = entries().map(|entry| entry.intents().len()).sum();
    Ok(BlockView {
        hash: block.signed.header.hash(),
        header: block.signed.header.clone(),
        attested_by: block
            .signed
            .attestations
            .iter()
            .map(|word| word.replica)
            .collect(),
        rejected_count: ordered - transactions.len(),
        directives: entries().filter_map(directive).collect(),
        transactions,
    })
}

pub async fn account(reader: &CheckedReader, id_or_address: &str) -> Result<AccountView> {
    let account = parse_account(&reader.headers().genesis().network(), id_or_address)?;
    let (tip, state) = reader.account(account).await?;
    Ok(AccountView {
        account,
        exists: state.is_some(),
        state,
        proved_at_height: tip.height,
    })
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

pub fn parse_account(network: &NetworkId, id_or_address: &str) -> Result<AccountId> {
    let text = id_or_address.trim();
    if text.to_ascii_lowercase().starts_with("tally") {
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

pub(crate) fn transaction(intent: &Intent) -> TransactionView {
    let (minted, redeemed) = match intent.supply() {
        Supply::Unchanged => (None, None),
        Supply::Mint(amount) => (Some(amount), None),
        Supply::Redeem(amount) => (None, Some(amount)),
    };
    TransactionView {
        id: intent.id(),
        account: intent.account(),
        nonce: intent.nonce(),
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
