//! Holds the chain against the rules, and against what the senders were told.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tally_client::{CheckedReader, Client, ReadError};
use tally_cluster::Operator;
use tally_protocol::{CheckedHeader, Hash, Intent, ListTree};

use super::{accounts::SeededAccounts, observed::Observed, receipts::ReceiptSet};

/// A majority sets the pace, so a replica on a slower link ends the run behind.
const CATCH_UP: Duration = Duration::from_secs(300);

/// A number of violations, and what they are.
pub(crate) type Finding = (u64, String);

pub(crate) async fn against_chain(
    operator: &Operator,
    accounts: &SeededAccounts,
    observed: &Observed,
) -> Result<Vec<Finding>> {
    let folder = operator.folder();
    let members = operator.keyring().replicas();
    let places = folder.replica_places();
    let link = |index: u32| folder.tls.replica_link(index, &places[index as usize]);
    let links = members.iter().map(|it| link(it.index));
    let replicas = Client::over(links.collect::<Result<_>>()?)?;
    let reader = |client| CheckedReader::new(client, operator.keyring().clone());
    let any = Arc::new(reader(replicas.clone()));
    any.header(
        observed
            .receipts_by_height
            .last_key_value()
            .map_or(0, |(height, _)| *height),
    )
    .await?;
    let tip = any.tip().await?;

    let mut findings = Vec::new();
    for (index, link) in members.iter().map(|it| it.index).zip(replicas.links()) {
        let replica = reader(Client::over(vec![link.clone()])?);
        let header = header_once_caught_up(&replica, tip.height).await;
        if header
            .with_context(|| format!("replica {index} does not have block {}", tip.height))?
            .hash()
            != tip.hash()
        {
            findings.push((
                1,
                format!("replica {index} has another block {}", tip.height),
            ));
        }
    }

    let mut in_chain = BTreeMap::<u64, BlockIds>::new();
    let report = tally_audit::audit(
        any,
        folder.funded_accounts()?,
        tip.height,
        |header, intent| {
            in_chain
                .entry(header.height)
                .or_default()
                .push(intent, accounts);
        },
    )
    .await?;
    findings.push((report.violations.total(), report.findings.join("; ")));
    findings.push((
        observed.wrong_answers,
        observed.first_wrong_answer.clone().unwrap_or_default(),
    ));
    findings.extend(mismatches(&observed.receipts_by_height, in_chain));
    findings.retain(|(count, _)| *count > 0);
    Ok(findings)
}

async fn header_once_caught_up(
    replica: &CheckedReader,
    height: u64,
) -> Result<CheckedHeader, ReadError> {
    let deadline = Instant::now() + CATCH_UP;
    loop {
        match replica.header(height).await {
            Err(ReadError::Refused(refusal))
                if refusal.cause().is_temporary() && Instant::now() < deadline => {}
            result => return result,
        }
    }
}

/// A block's transactions, and the indexes of those that this run sent.
#[derive(Default)]
struct BlockIds {
    all: Vec<Hash>,
    sent: Vec<u32>,
}

impl BlockIds {
    fn push(&mut self, intent: &Intent, accounts: &SeededAccounts) {
        if accounts.holds(&intent.account()) {
            self.sent.push(self.all.len() as u32);
        }
        self.all.push(intent.id().into());
    }
}

/// Every receipt must be right for its block, and every transaction in a block must have got one.
fn mismatches(
    receipted: &BTreeMap<u64, ReceiptSet>,
    mut in_chain: BTreeMap<u64, BlockIds>,
) -> Vec<Finding> {
    for height in receipted.keys() {
        in_chain.entry(*height).or_default();
    }
    let compare = |(height, BlockIds { all, sent })| {
        let owed = ReceiptSet::owed(&ListTree::new(all), &sent);
        let told = receipted.get(&height).copied().unwrap_or_default();
        let what = format!(
            "block {height} holds {} transactions that are not its {} receipts",
            owed.count, told.count
        );
        (owed != told).then_some((owed.count.abs_diff(told.count).max(1), what))
    };
    in_chain.into_par_iter().filter_map(compare).collect()
}

#[cfg(test)]
mod tests {
    use tally_protocol::{IntentId, Receipt};

    use super::*;

    fn chain(ids: &[(u64, u8)]) -> BTreeMap<u64, BlockIds> {
        let mut blocks = BTreeMap::<u64, BlockIds>::new();
        for (height, id) in ids {
            let block = blocks.entry(*height).or_default();
            block.sent.push(block.all.len() as u32);
            block.all.push(Hash([*id; 32]));
        }
        blocks
    }

    /// Each is a height, an id, an index and the path's hashes.
    fn receipts(told: &[(u64, u8, u32, &[u8])]) -> BTreeMap<u64, ReceiptSet> {
        let mut sets = BTreeMap::<u64, ReceiptSet>::new();
        for (height, id, index, path) in told {
            let path: Vec<_> = path.iter().map(|byte| Hash([*byte; 32])).collect();
            let position = Receipt::encode_with(&[], *index, &path);
            let set = sets.entry(*height).or_default();
            set.add(IntentId([*id; 32]), &position);
        }
        sets
    }

    #[test]
    fn a_lost_swapped_moved_or_unreported_transaction_is_a_violation() {
        let receipted = receipts(&[(1, 2, 1, &[1]), (1, 1, 0, &[2]), (2, 3, 0, &[])]);
        let violations = |ids: &[(u64, u8)]| mismatches(&receipted, chain(ids)).len();
        assert_eq!(violations(&[(1, 1), (1, 2), (2, 3)]), 0);
        assert_eq!(violations(&[(1, 2), (1, 1), (2, 3)]), 1);
        assert_eq!(violations(&[(1, 1), (1, 2)]), 1);
        assert_eq!(violations(&[(1, 1), (1, 4), (2, 3)]), 1);
        assert_eq!(violations(&[(1, 1), (2, 2), (2, 3)]), 2);
        assert_eq!(violations(&[(1, 1), (1, 2), (2, 3), (3, 5)]), 1);
    }

    #[test]
    fn a_receipt_with_a_wrong_index_or_path_is_a_violation() {
        let violations = |index, path| {
            let receipted = receipts(&[(1, 1, 0, &[2]), (1, 2, index, path)]);
            mismatches(&receipted, chain(&[(1, 1), (1, 2)])).len()
        };
        assert_eq!(violations(1, &[1]), 0);
        assert_eq!(violations(0, &[1]), 1);
        assert_eq!(violations(1, &[9]), 1);
        assert_eq!(violations(1, &[]), 1);
        assert_eq!(violations(1, &[1, 1]), 1);
    }
}
