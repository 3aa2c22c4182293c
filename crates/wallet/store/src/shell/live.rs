//! Gives and checks receipts by the ledger as it is now.

use std::time::Duration;

use serde::Serialize;
use tally_api::{Call, TransactionsPage};
use tally_client::CheckedReader;
use tally_config::ClientFile;
use tally_protocol::{AccountId, Nullifier};
use tally_runtime::timeout;
use tally_timing::SLOWEST_ANSWER;

use super::OpenWallet;
use crate::{Book, Error, HeldNote, Key, PaymentProof, ProvedPayment, Status};

/// What has become of a payment that is in the chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NoteStatus {
    Unclaimed,
    Claimed,
    /// Its payer took it back.
    Reclaimed,
}

impl Book {
    /// When the network was last restored from a backup, as far as the wallet has read, or 0.
    pub fn restored_ms(&self) -> Result<u64, Error> {
        Ok(self.progress()?.restored_ms)
    }

    /// Whether the payment under `key` is made, and no other device can have taken it back unseen.
    pub fn has_last_word_on(&self, key: &Key) -> Result<bool, Error> {
        use Status::{Claimed, Committed, Reclaimed};
        Ok(self.entry_of_key(key)?.is_some_and(|it| match it.status {
            // A reclaimable note may have yet to be located.
            Committed => it.reclaimable.reclaim_time_ms.is_none(),
            status => matches!(status, Claimed | Reclaimed),
        }))
    }
}

impl OpenWallet {
    /// The receipt of the payment under `key`. It catches up if that could change the answer.
    pub async fn receipt(&self, key: Key) -> Result<PaymentProof, Error> {
        let asked = key.clone();
        let known =
            self.read(move |book| Ok((book.has_last_word_on(&asked)?, book.restored_ms()?)));
        let (has_last_word, restored_ms) = known.await?;
        if !has_last_word || shows_a_later_restore(&self.ledger(), restored_ms).await {
            self.sync().await?;
        }
        self.read(move |book| book.payment_proof(&key)).await
    }

    /// [`look_up`], within the wallet's patience.
    pub async fn look_up(&self, paid: &ProvedPayment) -> Result<NoteStatus, Error> {
        self.patiently(look_up(&self.ledger(), paid)).await
    }

    pub(super) async fn patiently<T>(
        &self,
        reads: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let patience = self.with(|driver| Ok(driver.patience)).await?;
        let client = self.client();
        unless_stalled(patience, || client.bytes_arriving(), reads).await
    }
}

/// A block can take a slow link longer than any `patience`, so no second counts in which much of it came.
async fn unless_stalled<T>(
    mut patience: Duration,
    bytes_arriving: impl Fn() -> u64,
    reads: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    /// More than gets through before a path drops its first large packet.
    const LEAST_BYTES: u64 = 2000;
    let mut reads = std::pin::pin!(reads);
    loop {
        let (before, step) = (bytes_arriving(), patience.min(Duration::from_secs(1)));
        match timeout(step, &mut reads).await {
            Ok(outcome) => return outcome,
            Err(_) if bytes_arriving() >= before + LEAST_BYTES => {}
            Err(late) if patience == step => return Err(unreachable(late)),
            Err(_) => patience -= step,
        }
    }
}

/// It waits only briefly, so that a final payment's receipt needs no network.
pub async fn shows_a_later_restore(ledger: &CheckedReader, restored_ms: u64) -> bool {
    let tip = timeout(SLOWEST_ANSWER, ledger.any_tip()).await;
    matches!(tip, Ok(Ok(tip)) if tip.restored_ms > restored_ms)
}

/// [`look_up`] for one who is shown a receipt. It also fails if the payer has taken the payment back.
pub async fn confirm(network: &ClientFile, paid: &ProvedPayment) -> Result<NoteStatus, Error> {
    let ledger = CheckedReader::to_network(network);
    let ledger = ledger.map_err(|why| Error::Setup(format!("{why:#}")))?;
    match look_up(&ledger, paid).await? {
        NoteStatus::Reclaimed => Err(Error::PayerTookItBack),
        status => Ok(status),
    }
}

pub async fn look_up(ledger: &CheckedReader, paid: &ProvedPayment) -> Result<NoteStatus, Error> {
    let held = locate(ledger, paid).await?;
    let nullifier = held
        .note
        .nullifier(ledger.headers().genesis(), held.position);
    let (_, spent_at) = ledger.nullifier(nullifier).await.map_err(unreachable)?;
    Ok(match (spent_at, held.note.reclaim()) {
        (None, _) => NoteStatus::Unclaimed,
        (Some(height), Some(_))
            if spender(ledger, height, nullifier).await? != held.note.recipient =>
        {
            NoteStatus::Reclaimed
        }
        (Some(_), _) => NoteStatus::Claimed,
    })
}

/// The payment's note with its position, if the receipt's block is in the chain.
pub(super) async fn locate(
    ledger: &CheckedReader,
    paid: &ProvedPayment,
) -> Result<HeldNote, Error> {
    let height = paid.height;
    let block = match ledger.header(height).await {
        Ok(block) => block,
        Err(why) => {
            let tip = ledger.tip().await.map_err(unreachable)?.height;
            let short = format!("its block is {height}, and the chain ends at {tip}");
            return Err(if tip < height {
                Error::NotInChain(short)
            } else {
                unreachable(why)
            });
        }
    };
    if block.hash() != paid.block {
        let why = match ledger.tip().await.map_err(unreachable)?.restored_ms > paid.time_ms {
            true => "was lost when the network was restored",
            false => "is not the chain's, and no restore explains that: suspect a forgery",
        };
        return Err(Error::NotInChain(format!("its block {height} {why}")));
    }
    let call = Call::Transactions {
        account: paid.payer,
        block: height,
        from_nonce: paid.nonce,
    };
    let page: TransactionsPage = ledger.ask(call).await.map_err(unreachable)?;
    let mut listed = page.transactions.iter();
    let held = listed.find_map(|it| paid.locate(ledger.headers(), it));
    held.ok_or_else(|| unreachable("no path to the note"))
}

async fn spender(
    ledger: &CheckedReader,
    height: u64,
    spent: Nullifier,
) -> Result<AccountId, Error> {
    let block = ledger.block(height).await.map_err(unreachable)?;
    let mut accepted = block.transactions();
    let found = accepted.find(|intent| intent.nullifiers().any(|it| it == spent));
    found
        .map(|intent| intent.account())
        .ok_or_else(|| unreachable("the block does not spend the note"))
}

pub(super) fn unreachable(why: impl ToString) -> Error {
    Error::Unreachable(why.to_string())
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_block_is_waited_for_while_it_comes_in_and_no_longer() {
    for (bytes_a_second, ends_after_s) in [(4000, 55), (0, 30), (100, 30)] {
        let start = tokio::time::Instant::now();
        let block = async {
            tokio::time::sleep(Duration::from_secs(55)).await;
            Ok(())
        };
        let arriving = || bytes_a_second * start.elapsed().as_secs();
        let outcome = unless_stalled(Duration::from_secs(30), arriving, block).await;
        assert_eq!(
            (outcome.is_ok(), start.elapsed().as_secs()),
            (ends_after_s == 55, ends_after_s)
        );
    }
}
