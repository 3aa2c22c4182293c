//! Which account made a payment. A return address is only the payer's word, so the ledger is asked
//! for the transaction that made the note.

use std::collections::{BTreeMap, HashMap};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tally_api::{Call, TransactionsPage};
use tally_client::CheckedReader;
use tally_protocol::{AccountId, Hash, Intent};

use super::{OpenWallet, live::unreachable};
use crate::{Entry, Error, Incoming, Kind, Status};

/// For more of one block's payments than this, the block itself is the cheaper read.
const MOST_ASKED_ONE_BY_ONE: usize = 16;
const BLOCKS_AT_ONCE: usize = 8;

struct Wanted {
    note: Hash,
    /// The account of its return address.
    likely_payer: Option<AccountId>,
}

impl OpenWallet {
    /// Sets each payment's `payer`. That reads a transaction for each, or else its whole block.
    pub async fn name_payers(&self, payments: &mut [Incoming]) -> Result<(), Error> {
        let mut blocks = BTreeMap::<u64, Vec<Wanted>>::new();
        for payment in payments.iter() {
            blocks.entry(payment.height).or_default().push(Wanted {
                note: payment.note,
                likely_payer: payment.return_address.map(|it| it.account),
            });
        }
        let reads = stream::iter(blocks).map(|(height, notes)| self.payers_in(height, notes));
        let payers = reads.buffer_unordered(BLOCKS_AT_ONCE).try_concat().await?;
        for payment in payments {
            payment.payer = payers.get(&payment.note).copied();
        }
        Ok(())
    }

    /// `None` unless it is a received payment that the chain holds.
    pub async fn payer_of(&self, entry: &Entry) -> Result<Option<AccountId>, Error> {
        let is_in_chain = entry.kind == Kind::Received && entry.status != Status::Lost;
        let Some((note, height)) = entry.note.zip(entry.height).filter(|_| is_in_chain) else {
            return Ok(None);
        };
        let likely_payer = entry.address.map(|it| it.account);
        let payers = self.payers_in(height, vec![Wanted { note, likely_payer }]);
        Ok(payers.await?.remove(&note))
    }

    async fn payers_in(
        &self,
        height: u64,
        notes: Vec<Wanted>,
    ) -> Result<HashMap<Hash, AccountId>, Error> {
        let ledger = self.ledger();
        self.patiently(async {
            if notes.len() <= MOST_ASKED_ONE_BY_ONE {
                let asked = Vec::from_iter(notes.iter().map(|it| confirm(&ledger, height, it)));
                if let Some(payers) = join_all(asked).await.into_iter().collect() {
                    return Ok(payers);
                }
            }
            let block = ledger.block(height).await.map_err(unreachable)?;
            let mut makers = HashMap::new();
            for intent in block.transactions() {
                for output in intent.outputs() {
                    makers.entry(output.commitment).or_insert(intent.account());
                }
            }
            let payer = |it: &Wanted| Some((it.note, *makers.get(&it.note)?));
            Ok(notes.iter().filter_map(payer).collect())
        })
        .await
    }
}

/// The note and its likely payer, if that account has a committed transaction which made it.
async fn confirm(ledger: &CheckedReader, block: u64, wanted: &Wanted) -> Option<(Hash, AccountId)> {
    let account = wanted.likely_payer?;
    let call = Call::Transactions {
        account,
        block,
        from_nonce: 0,
    };
    let page: TransactionsPage = ledger.ask(call).await.ok()?;
    let network = ledger.headers().genesis().network();
    page.transactions.into_iter().rev().find_map(|listed| {
        let intent = Intent::decode(&network, listed.intent).ok()?;
        intent.outputs().find(|it| it.commitment == wanted.note)?;
        let receipt = listed.receipt.check(ledger.headers(), intent.id()).ok()?;
        (receipt.header().height == block).then_some((wanted.note, intent.account()))
    })
}
