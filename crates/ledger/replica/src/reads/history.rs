//! An account's transactions, for a wallet that is walking back through its records.

use std::io;

use tally_api::{CommittedTransaction, PAGE_BYTES, TransactionsPage};
use tally_archive::{Archive, ReadError, StoredBlock};
use tally_protocol::{AccountId, encode};

/// Only a record, which the ledger cannot read, names the block before. So the search for it is
/// blind, and ends after this many blocks without the account: 30 s at the shipped interval.
const LONGEST_GAP: u64 = 120;
const MOST_EARLIER_BLOCKS: u64 = 1200;

/// What one block holds of the account.
#[derive(Default)]
struct Found {
    transactions: Vec<CommittedTransaction>,
    first_nonce: Option<u64>,
    bytes: usize,
    more: bool,
}

/// The transactions in block `height`, after those of as many earlier blocks as are cheap to find.
/// Each of those saves the wallet a round trip.
pub fn page(
    archive: &Archive,
    account: &AccountId,
    height: u64,
    from_nonce: u64,
) -> Result<TransactionsPage, ReadError> {
    let read = |height, room| archive.read(height, |it| find(it, account, from_nonce, room));
    let mut page = read(height, PAGE_BYTES)?;
    let mut last_hit = height;
    for earlier in (height.saturating_sub(MOST_EARLIER_BLOCKS)..height).rev() {
        let wants_earlier = page.first_nonce > Some(from_nonce.max(1));
        if !wants_earlier || page.more || last_hit - earlier > LONGEST_GAP {
            break;
        }
        let found = match read(earlier, PAGE_BYTES.saturating_sub(page.bytes)) {
            Ok(found) if !found.more && page.bytes + found.bytes <= PAGE_BYTES => found,
            // The wallet will ask for that block itself.
            _ => break,
        };
        if found.first_nonce.is_some() {
            page.transactions.splice(..0, found.transactions);
            page.bytes += found.bytes;
            (page.first_nonce, last_hit) = (found.first_nonce, earlier);
        }
    }
    Ok(TransactionsPage {
        transactions: page.transactions,
        more: page.more,
    })
}

fn find(
    block: &StoredBlock,
    account: &AccountId,
    from_nonce: u64,
    room: usize,
) -> io::Result<Found> {
    let mut found = Found::default();
    for index in block.candidates(account)? {
        let intent = block.intent(index)?;
        if intent.account() != *account || intent.nonce() < from_nonce {
            continue;
        }
        if found.bytes >= room {
            found.more = true;
            break;
        }
        let (receipt, first_note) = (block.receipt(index)?, block.first_note(index)?);
        found.bytes += intent.bytes().len() + encode(&(&receipt, &first_note)).len();
        found.first_nonce.get_or_insert(intent.nonce());
        found.transactions.push(CommittedTransaction {
            intent: intent.bytes().clone(),
            receipt,
            first_note,
        });
    }
    Ok(found)
}
