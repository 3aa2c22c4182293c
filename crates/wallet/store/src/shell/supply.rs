//! The money in circulation at a date, for reconciling it with the reserves behind it.

use futures::future::try_join_all;
use serde::Serialize;
use tally_client::CheckedReader;
use tally_protocol::Hash;

use super::{OpenWallet, live::unreachable};
use crate::Error;

/// Each round of the search cuts the heights into so many parts. A year of blocks takes seven rounds.
const PARTS: u64 = 16;

/// What the replicas have attested of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct SupplyAt {
    pub supply: u64,
    pub height: u64,
    pub time_ms: u64,
    pub block: Hash,
}

/// At the last block that is dated `time_ms` or earlier, or with none at the newest. A date that no
/// block has passed is refused, since its answer could still change.
pub async fn supply_at(ledger: &CheckedReader, time_ms: Option<u64>) -> Result<SupplyAt, Error> {
    let mut found = ledger.tip().await.map_err(unreachable)?;
    if let Some(time_ms) = time_ms {
        let mut later = found.height;
        if found.time_ms <= time_ms {
            return Err(Error::Setup(
                "no block is dated after that time yet".to_owned(),
            ));
        }
        found = ledger.header(0).await.map_err(unreachable)?;
        if found.time_ms > time_ms {
            return Err(Error::Setup("the network began after that time".to_owned()));
        }
        while later - found.height > 1 {
            let step = (later - found.height).div_ceil(PARTS);
            let heights = (found.height + step..later).step_by(step as usize);
            let headers = try_join_all(Vec::from_iter(heights.map(|it| ledger.header(it))));
            for header in headers.await.map_err(unreachable)? {
                if header.time_ms > time_ms {
                    later = header.height;
                    break;
                }
                found = header;
            }
        }
    }
    Ok(SupplyAt {
        supply: found.supply,
        height: found.height,
        time_ms: found.time_ms,
        block: found.hash(),
    })
}

impl OpenWallet {
    /// [`supply_at`], within the wallet's patience.
    pub async fn supply_at(&self, time_ms: Option<u64>) -> Result<SupplyAt, Error> {
        self.patiently(supply_at(&self.ledger(), time_ms)).await
    }
}
