//! Finds an account's key boxes in the ledger, with a kit and no keys.

use std::time::Duration;

use tally_api::{Call, TransactionsPage};
use tally_client::CheckedReader;
use tally_config::ClientFile;
use tally_protocol::Intent;
use tally_runtime::timeout;

use super::{connect, live::unreachable};
use crate::{Error, KeyBox, Kit};

/// Shows `visit` the boxes, newest first, until it finds something. `patience` is for each read.
pub(super) async fn search<T>(
    network: &ClientFile,
    kit: &Kit,
    patience: Duration,
    mut visit: impl FnMut(KeyBox) -> Option<T>,
) -> Result<Option<T>, Error> {
    kit.check_network(&network.keyring.network())?;
    let client = connect(network, Default::default())?;
    let ledger = CheckedReader::new(client, network.keyring.clone());
    let leaf = timeout(patience, ledger.current_account(kit.account)).await;
    let (_, leaf) = leaf.map_err(unreachable)?.map_err(unreachable)?;
    let (mut next_block, mut oldest) = (leaf.map(|it| it.height), u64::MAX);
    while let Some(block) = next_block {
        let (intents, earlier_block) = read_back(&ledger, kit, block, patience).await?;
        let first = intents.first().map(Intent::nonce).filter(|it| *it < oldest);
        oldest = first.ok_or_else(|| unreachable("a gateway left out a transaction"))?;
        let mut boxes = intents.iter().rev().filter_map(|it| kit.box_in(it));
        if let Some(found) = boxes.find_map(&mut visit) {
            return Ok(Some(found));
        }
        next_block = earlier_block;
    }
    Ok(None)
}

/// A run of the account's transactions that ends with `block`, and the block of the one before it.
async fn read_back(
    ledger: &CheckedReader,
    kit: &Kit,
    block: u64,
    patience: Duration,
) -> Result<(Vec<Intent>, Option<u64>), Error> {
    let (mut intents, mut earlier_block) = (Vec::<Intent>::new(), None);
    loop {
        let from_nonce = intents.last().map_or(1, |it| it.nonce() + 1);
        let call = Call::Transactions {
            account: kit.account,
            block,
            from_nonce,
        };
        let page = timeout(patience, ledger.ask(call)).await;
        let page: TransactionsPage = page.map_err(unreachable)?.map_err(unreachable)?;
        if intents.is_empty() {
            earlier_block = page.earlier_block;
        }
        for listed in page.transactions {
            let intent = Intent::decode(&kit.network, listed.intent).map_err(unreachable)?;
            let receipt = listed.receipt.check(ledger.headers(), intent.id());
            receipt.map_err(unreachable)?;
            intents.push(intent);
        }
        if !page.more || intents.last().is_none_or(|it| it.nonce() < from_nonce) {
            return Ok((intents, earlier_block));
        }
    }
}
