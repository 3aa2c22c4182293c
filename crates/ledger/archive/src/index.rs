//! A block's index: its signed header, then tables of fixed-size rows that say where everything in
//! the block is. Any row can be read alone, so an answer costs the same from a block of any size.

use std::{io, marker::PhantomData, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_files::Location;
use tally_protocol::{AccountId, FIRST_VERSION, Hash, MAX_BATCH_BYTES, Output, SignedHeader};

use crate::{NewBlock, files, slots::Slot};

/// An index has its block's version, so an older program reads all that it could have written.
const NEWEST_VERSION: u32 = tally_protocol::VERSION as u32;

/// The level of each list tree that is stored. A path rehashes one group of leaves below it.
pub const GROUP_LEVEL: usize = 5;
pub const GROUP_LEAVES: usize = 1 << GROUP_LEVEL;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub signed: SignedHeader,
    pub entries: u32,
    pub accepted_bytes: u32,
}

impl Head {
    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        files::check_version(u32::deserialize(&mut bytes)?, NEWEST_VERSION)?;
        borsh::from_slice(bytes)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct EntryRow {
    pub body: Location,
    /// The entry's part of the table of accepted bits.
    pub accepted: Range<u32>,
}

impl Slot for EntryRow {
    const BYTES: usize = 24;
}

/// A stretch of one entry's bytes: the entry's number, an offset and a length, packed so that
/// spans sort in the block's order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Span(u64);

impl Slot for Span {
    const BYTES: usize = 8;
}

impl Span {
    const FIELD_BITS: u32 = MAX_BATCH_BYTES.next_power_of_two().ilog2();
    const MAX_ENTRIES: usize = 1 << (u64::BITS - 2 * Self::FIELD_BITS);

    fn new(entry: usize, offset: usize, length: usize) -> Self {
        Self(((entry << Self::FIELD_BITS | offset) << Self::FIELD_BITS | length) as u64)
    }

    /// At most the first `length` bytes.
    pub fn start(self, length: usize) -> Self {
        let range = self.range();
        Self::new(self.entry(), range.start, range.len().min(length))
    }

    pub fn holds(self, part: Self) -> bool {
        self.entry() == part.entry() && self.range().contains(&part.range().start)
    }

    pub fn entry(self) -> usize {
        (self.0 >> (2 * Self::FIELD_BITS)) as usize
    }

    pub fn range(self) -> Range<usize> {
        let field = |shift: u32| (self.0 >> shift) as usize & ((1 << Self::FIELD_BITS) - 1);
        field(Self::FIELD_BITS)..field(Self::FIELD_BITS) + field(0)
    }
}

/// The start of an account's id above the index of one of its transactions. The table is sorted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AccountRow(u64);

impl Slot for AccountRow {
    const BYTES: usize = 8;
}

impl AccountRow {
    pub fn new(account: &AccountId, transaction: u32) -> Self {
        let [a, b, c, d, ..] = account.0;
        Self(u64::from(u32::from_be_bytes([a, b, c, d])) << 32 | u64::from(transaction))
    }

    pub fn transaction(self) -> usize {
        self.0 as u32 as usize
    }
}

/// The height of the block that holds the account's transaction before, or 0, in 40 bits.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct EarlierBlock(u32, u8);

impl Slot for EarlierBlock {
    const BYTES: usize = 5;
}

impl EarlierBlock {
    fn new(height: u64) -> Self {
        Self(height as u32, (height >> 32) as u8)
    }

    pub fn height(self) -> u64 {
        u64::from(self.0) | u64::from(self.1) << 32
    }
}

impl Slot for u8 {
    const BYTES: usize = 1;
}

pub struct Table<Row> {
    start: usize,
    pub rows: usize,
    row: PhantomData<Row>,
}

impl<Row: Slot> Table<Row> {
    fn next(at: &mut usize, rows: usize) -> Self {
        let start = *at;
        *at += rows * Row::BYTES;
        Self {
            start,
            rows,
            row: PhantomData,
        }
    }

    /// Where these rows are in the index.
    pub fn bytes(&self, rows: Range<usize>) -> io::Result<Range<usize>> {
        if rows.start > rows.end || rows.end > self.rows {
            let message = format!("rows {rows:?} are outside a table of {}", self.rows);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(self.start + rows.start * Row::BYTES..self.start + rows.end * Row::BYTES)
    }
}

/// The tables, in the order in which they follow the head.
pub struct Layout {
    pub head_bytes: usize,
    pub entries: Table<EntryRow>,
    pub accepted: Table<u8>,
    pub transactions: Table<Span>,
    pub notes: Table<Span>,
    pub accounts: Table<AccountRow>,
    pub transaction_groups: Table<Hash>,
    pub note_groups: Table<Hash>,
    /// Empty in a version 1 block.
    pub links: Table<EarlierBlock>,
}

impl Layout {
    pub fn new(head: &Head, head_bytes: usize) -> Self {
        let header = &head.signed.header;
        let (transactions, notes) = (
            header.transaction_count as usize,
            header.note_count as usize,
        );
        let at = &mut { head_bytes };
        Self {
            head_bytes,
            entries: Table::next(at, head.entries as usize),
            accepted: Table::next(at, head.accepted_bytes as usize),
            transactions: Table::next(at, transactions),
            notes: Table::next(at, notes),
            accounts: Table::next(at, transactions),
            transaction_groups: Table::next(at, transactions.div_ceil(GROUP_LEAVES)),
            note_groups: Table::next(at, notes.div_ceil(GROUP_LEAVES)),
            links: Table::next(
                at,
                if header.version == FIRST_VERSION {
                    0
                } else {
                    transactions
                },
            ),
        }
    }
}

pub fn build(block: &NewBlock) -> io::Result<(Bytes, Layout)> {
    let header = &block.header;
    let mut entries = Vec::with_capacity(block.entries.len());
    let mut accepted: Vec<u8> = Vec::new();
    let mut transactions = Vec::with_capacity(header.transaction_count as usize);
    let mut accounts = Vec::with_capacity(header.transaction_count as usize);
    let mut notes = Vec::with_capacity(header.note_count as usize);
    for (number, (judged, body)) in block.entries.iter().enumerate() {
        let accepted_from = accepted.len() as u32;
        accepted.extend(&judged.committed);
        entries.push(EntryRow {
            body: *body,
            accepted: accepted_from..accepted.len() as u32,
        });
        // Intents and outputs are views of their batch's bytes.
        let base = judged.entry.to_bytes().as_ptr().addr();
        for intent in judged.transactions() {
            let bytes = intent.bytes();
            accounts.push(AccountRow::new(&intent.account(), accounts.len() as u32));
            transactions.push(Span::new(number, bytes.as_ptr().addr() - base, bytes.len()));
            notes.extend(intent.outputs().map(|Output { sealed, .. }| {
                let offset = sealed.as_ptr().addr() - base - Output::HEAD_BYTES;
                Span::new(number, offset, Output::HEAD_BYTES + sealed.len())
            }));
        }
    }
    if entries.len() > Span::MAX_ENTRIES
        || transactions.len() != header.transaction_count as usize
        || notes.len() != header.note_count as usize
        || !NewBlock::takes_links(header, &block.links)
    {
        let message = format!("block {} does not fit its header", header.height);
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    accounts.sort_unstable();

    let head = Head {
        signed: header.signed().clone(),
        entries: entries.len() as u32,
        accepted_bytes: accepted.len() as u32,
    };
    let mut bytes = borsh::to_vec(&(u32::from(header.version), &head))?;
    let layout = Layout::new(&head, bytes.len());
    let end = layout.links.bytes(0..layout.links.rows)?.end;
    bytes.reserve_exact(end - bytes.len());
    put(&mut bytes, &entries)?;
    put(&mut bytes, &accepted)?;
    put(&mut bytes, &transactions)?;
    put(&mut bytes, &notes)?;
    put(&mut bytes, &accounts)?;
    put(&mut bytes, block.transactions.level(GROUP_LEVEL))?;
    put(&mut bytes, block.notes.level(GROUP_LEVEL))?;
    let links = block.links.iter().take(layout.links.rows);
    put(
        &mut bytes,
        &links.copied().map(EarlierBlock::new).collect::<Vec<_>>(),
    )?;
    debug_assert_eq!(bytes.len(), end);
    Ok((bytes.into(), layout))
}

fn put(bytes: &mut Vec<u8>, rows: &[impl Slot]) -> io::Result<()> {
    rows.iter().try_for_each(|row| row.serialize(bytes))
}
