//! Holds the chain against the rules, and against what the senders were told.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tally_client::{CheckedReader, Client, ReadError};
use tally_cluster::Operator;
use tally_protocol::CheckedHeader;

use crate::{
    accounts::Accounts,
    observed::{IdSet, Observed},
};

/// A majority sets the pace, so a replica on a slower link ends the run behind.
const CATCH_UP: Duration = Duration::from_secs(300);

/// A number of violations, and what they are.
pub(crate) type Finding = (u64, String);

pub(crate) async fn against_chain(
    operator: &Operator,
    accounts: &Accounts,
    observed: &Observed,
) -> Result<Vec<Finding>> {
    let folder = operator.folder();
    let replicas = Client::to_replicas(&folder.tls, &folder.config.replicas)?;
    let reader = |client| CheckedReader::new(client, operator.genesis().clone());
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
    for (index, link) in replicas.links().iter().enumerate() {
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

    let mut in_chain = BTreeMap::<u64, IdSet>::new();
    let report = tally_audit::audit(
        any,
        folder.funded_accounts()?,
        tip.height,
        |header, statement| {
            if accounts.holds(&statement.account()) {
                in_chain
                    .entry(header.height)
                    .or_default()
                    .add(statement.id());
            }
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

/// Every receipt must be in its block, and every transaction in a block must have got its receipt.
fn mismatches(
    receipted: &BTreeMap<u64, IdSet>,
    mut in_chain: BTreeMap<u64, IdSet>,
) -> Vec<Finding> {
    for height in receipted.keys() {
        in_chain.entry(*height).or_default();
    }
    let compare = |(height, held): (u64, IdSet)| {
        let told = receipted.get(&height).copied().unwrap_or_default();
        let what = format!(
            "block {height} holds {} transactions that are not its {} receipts",
            held.count, told.count
        );
        (held != told).then_some((held.count.abs_diff(told.count).max(1), what))
    };
    in_chain.into_iter().filter_map(compare).collect()
}

#[cfg(test)]
mod tests {
    use tally_protocol::TxId;

    use super::*;

    fn blocks(ids: &[(u64, u8)]) -> BTreeMap<u64, IdSet> {
        let mut blocks = BTreeMap::<u64, IdSet>::new();
        ids.iter()
            .for_each(|(height, id)| blocks.entry(*height).or_default().add(TxId([*id; 32])));
        blocks
    }

    #[test]
    fn a_lost_swapped_moved_or_unreported_transaction_is_a_violation() {
        let receipted = blocks(&[(1, 1), (1, 2), (2, 3)]);
        let violations = |chain: &[(u64, u8)]| mismatches(&receipted, blocks(chain)).len();
        assert_eq!(violations(&[(1, 2), (1, 1), (2, 3)]), 0);
        assert_eq!(violations(&[(1, 1), (1, 2)]), 1);
        assert_eq!(violations(&[(1, 1), (1, 4), (2, 3)]), 1);
        assert_eq!(violations(&[(1, 1), (2, 2), (2, 3)]), 2);
        assert_eq!(violations(&[(1, 1), (1, 2), (2, 3), (3, 5)]), 1);
    }
}
