//! Answers from one block, whether its index is in memory or on disk.

use std::{io, ops::Range};

use bytes::Bytes;
use tally_files::{Bodies, Location};
use tally_protocol::{
    AccountId, CheckedHeader, FIRST_VERSION, Hash, Header, Intent, ListTree, NotePath, Output,
    Receipt, SignedHeader,
};

use crate::{
    catalog::Listing,
    files,
    index::{self, AccountRow, EarlierBlock, GROUP_LEAVES, Head, Layout, Span, Table},
    slots::Slot,
};

/// Bodies are read by the page, so spans this close together are read at once.
const NEARBY_BYTES: usize = 8 << 10;
/// A search of a table on disk reads its last steps at once.
const ROWS_AT_ONCE: usize = 256;

/// A committed block on its way into the archive.
pub struct NewBlock {
    pub header: CheckedHeader,
    /// Each with the place where its bytes are already durable.
    pub entries: Vec<(tally_protocol::JudgedEntry, Location)>,
    pub transactions: ListTree,
    pub notes: ListTree,
    /// For each accepted transaction, the block of its account's transaction before, or 0. A
    /// version 1 block needs none.
    pub links: Vec<u64>,
}

impl NewBlock {
    /// No header covers the links. Whoever follows one checks the nonce that it leads to.
    pub fn takes_links(header: &Header, links: &[u64]) -> bool {
        header.version == FIRST_VERSION
            || links.len() == header.transaction_count as usize
                && links.iter().all(|link| *link <= header.height)
    }
}

/// One account's transactions in one block.
pub struct Turns {
    /// One for each of `indexes`.
    pub nonces: Range<u64>,
    pub indexes: Vec<usize>,
    /// The block of the account's transaction before these. `None` if there is none, and in a
    /// version 1 block.
    pub earlier_block: Option<u64>,
}

impl Turns {
    pub fn index_of(&self, nonce: u64) -> Option<usize> {
        let place = nonce.checked_sub(self.nonces.start)?;
        self.indexes.get(usize::try_from(place).ok()?).copied()
    }
}

/// Its methods may block on the disk. Indexes count the block's accepted transactions, or notes.
pub struct StoredBlock {
    signed: SignedHeader,
    layout: Layout,
    home: Home,
    bodies: Bodies,
}

enum Home {
    Memory {
        index: Bytes,
        transactions: ListTree,
        notes: ListTree,
    },
    Disk {
        indexes: Bodies,
        index: Location,
    },
}

impl StoredBlock {
    /// Also returns the bytes of the block's index.
    pub(crate) fn build(block: NewBlock, bodies: &Bodies) -> io::Result<(Self, Bytes)> {
        let (index, layout) = index::build(&block)?;
        let stored = Self {
            signed: block.header.signed().clone(),
            layout,
            home: Home::Memory {
                index: index.clone(),
                transactions: block.transactions,
                notes: block.notes,
            },
            bodies: bodies.clone(),
        };
        Ok((stored, index))
    }

    pub(crate) fn load(listing: &Listing, indexes: &Bodies, bodies: &Bodies) -> io::Result<Self> {
        let head_bytes = listing.head_bytes as usize;
        let head = Head::decode(&indexes.read_range(listing.index, 0..head_bytes)?)?;
        Ok(Self {
            layout: Layout::new(&head, head_bytes),
            signed: head.signed,
            home: Home::Disk {
                indexes: indexes.clone(),
                index: listing.index,
            },
            bodies: bodies.clone(),
        })
    }

    pub(crate) fn listing(&self, index: Location) -> Listing {
        Listing {
            index,
            head_bytes: self.layout.head_bytes as u32,
            positions: self.positions(),
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let leaves = self.layout.transactions.rows + self.layout.notes.rows;
        size_of::<Self>()
            + match &self.home {
                Home::Memory { index, .. } => index.len() + 2 * leaves * size_of::<Hash>(),
                Home::Disk { .. } => 0,
            }
    }

    pub fn signed(&self) -> &SignedHeader {
        &self.signed
    }

    pub fn header(&self) -> &Header {
        &self.signed.header
    }

    /// The positions of the block's notes.
    pub fn positions(&self) -> Range<u64> {
        self.header().first_position..self.header().next_position()
    }

    pub fn entry_count(&self) -> usize {
        self.layout.entries.rows
    }

    /// An entry's bytes, and its accepted bits.
    pub fn entry(&self, number: usize) -> io::Result<(Bytes, Vec<u8>)> {
        let row = self.row(&self.layout.entries, number)?;
        let accepted = row.accepted.start as usize..row.accepted.end as usize;
        let accepted = self.rows(&self.layout.accepted, accepted)?;
        Ok((self.bodies.read(row.body)?, accepted))
    }

    pub fn notes(&self, indexes: Range<usize>) -> io::Result<Vec<Output>> {
        let spans = self.rows(&self.layout.notes, indexes)?;
        let decode = |bytes: Bytes| Output::decode(&bytes).map(Output::to_owned);
        let notes = self.read_spans(&spans)?.into_iter().map(decode);
        notes.collect::<Result<_, _>>().map_err(files::damaged)
    }

    /// The path of each note under the block's note root. Neighbours share their work.
    pub fn note_paths(&self, indexes: &[usize]) -> io::Result<Vec<NotePath>> {
        let paths = if let Home::Memory { notes, .. } = &self.home {
            indexes.iter().map(|index| notes.path(*index)).collect()
        } else {
            let (groups, count) = (&self.layout.note_groups, self.layout.notes.rows);
            self.paths_by_group(groups, count, indexes, |group| {
                let notes = self.notes(group)?;
                Ok(notes.iter().map(|note| note.commitment).collect())
            })?
        };
        let placed = |(path, index): (Vec<Hash>, &usize)| NotePath {
            height: self.header().height,
            index: *index as u32,
            path,
        };
        Ok(paths.into_iter().zip(indexes).map(placed).collect())
    }

    /// The path of the first note that a transaction made, if it made any.
    pub fn first_note(&self, transaction: usize) -> io::Result<Option<NotePath>> {
        let (notes, intent) = (
            &self.layout.notes,
            self.row(&self.layout.transactions, transaction)?,
        );
        let first = self.rows_below(notes, intent)?;
        if first == notes.rows || !intent.holds(self.row(notes, first)?) {
            return Ok(None);
        }
        Ok(self.note_paths(&[first])?.pop())
    }

    pub fn intent(&self, index: usize) -> io::Result<Intent> {
        Ok(self.intents(index..index + 1)?.remove(0))
    }

    /// Of the accepted transactions.
    pub fn transaction_ids(&self) -> io::Result<Vec<Hash>> {
        match &self.home {
            Home::Memory { transactions, .. } => Ok(transactions.leaves().to_vec()),
            Home::Disk { .. } => self.ids(0..self.layout.transactions.rows),
        }
    }

    pub(crate) fn note_commitments(&self) -> io::Result<Vec<Hash>> {
        if let Home::Memory { notes, .. } = &self.home {
            return Ok(notes.leaves().to_vec());
        }
        let notes = self.notes(0..self.layout.notes.rows)?;
        Ok(notes.iter().map(|note| note.commitment).collect())
    }

    /// Reads every byte of the block against its checksums.
    pub fn verify(&self) -> io::Result<()> {
        if let Home::Disk { indexes, index } = &self.home {
            indexes.read(*index)?;
        }
        let entries = self.rows(&self.layout.entries, 0..self.entry_count())?;
        (entries.iter()).try_for_each(|entry| self.bodies.read(entry.body).map(drop))
    }

    /// The transactions of every account whose id starts as this one's does.
    fn likely_indexes(&self, account: &AccountId) -> io::Result<Vec<usize>> {
        let first = self.rows_below(&self.layout.accounts, AccountRow::new(account, 0))?;
        let end = self.rows_below(&self.layout.accounts, AccountRow::new(account, u32::MAX))?;
        let rows = self.rows(&self.layout.accounts, first..end)?;
        Ok(rows.into_iter().map(AccountRow::transaction).collect())
    }

    /// How many transactions the account has here, and its block before, by the index alone. It is
    /// wrong if another account's id starts alike.
    pub(crate) fn likely_step(&self, account: &AccountId) -> io::Result<Option<(u64, u64)>> {
        let indexes = self.likely_indexes(account)?;
        let first = indexes.first().filter(|_| self.layout.links.rows > 0);
        let link = first.map(|first| self.row(&self.layout.links, *first));
        Ok((link.transpose()?).map(|link| (indexes.len() as u64, link.height())))
    }

    /// `None` if the block holds no transaction of the account.
    pub fn turns(&self, account: &AccountId) -> io::Result<Option<Turns>> {
        let mut indexes = self.likely_indexes(account)?;
        let own_nonce = |index: usize| {
            let (owner, nonce) = self.peek(index..index + 1)?[0];
            io::Result::Ok((owner == *account).then_some(nonce))
        };
        // The table holds only the start of each id. Nonces have no gaps, so its two ends nearly
        // always show that no other account's transaction lies between.
        let (mut first_nonce, count) = (None, indexes.len() as u64);
        if let [first, ..] = indexes[..] {
            first_nonce = own_nonce(first)?;
        }
        if let [_, .., last] = indexes[..]
            && (first_nonce.zip(own_nonce(last)?)).is_none_or(|(from, to)| from + count != to + 1)
        {
            let nonces = indexes.iter().map(|index| own_nonce(*index));
            let nonces: Vec<_> = nonces.collect::<io::Result<_>>()?;
            first_nonce = nonces.iter().flatten().next().copied();
            let mut owned = nonces.iter().map(Option::is_some);
            indexes.retain(|_| owned.next() == Some(true));
        }
        let Some(first_nonce) = first_nonce else {
            return Ok(None);
        };
        let has_link = first_nonce > 1 && self.layout.links.rows > 0;
        let link = has_link.then(|| self.row(&self.layout.links, indexes[0]));
        Ok(Some(Turns {
            nonces: first_nonce..first_nonce + indexes.len() as u64,
            earlier_block: link.transpose()?.map(EarlierBlock::height),
            indexes,
        }))
    }

    /// See [`NewBlock::links`].
    pub fn links(&self) -> io::Result<Vec<u64>> {
        let links = self.rows(&self.layout.links, 0..self.layout.links.rows)?;
        Ok(links.into_iter().map(EarlierBlock::height).collect())
    }

    /// The account and nonce of each of these transactions.
    pub(crate) fn peek(&self, indexes: Range<usize>) -> io::Result<Vec<(AccountId, u64)>> {
        let spans = self.rows(&self.layout.transactions, indexes)?.into_iter();
        let starts: Vec<_> = spans.map(|span| span.start(Intent::PEEK_BYTES)).collect();
        let starts = self.read_spans(&starts)?;
        let peeked = starts.iter().map(|start| Intent::peek(start));
        peeked.collect::<Result<_, _>>().map_err(files::damaged)
    }

    /// The index of the intent's transaction, if this block holds it.
    pub fn find(&self, intent: &Intent) -> io::Result<Option<usize>> {
        let turns = self.turns(&intent.account())?;
        let Some(index) = turns.and_then(|turns| turns.index_of(intent.nonce())) else {
            return Ok(None);
        };
        let id = match &self.home {
            Home::Memory { transactions, .. } => transactions.leaves()[index],
            Home::Disk { .. } => self.intent(index)?.id().into(),
        };
        Ok((id == intent.id().into()).then_some(index))
    }

    /// About how many bytes it takes to read a transaction and make its paths.
    pub fn transaction_cost(&self, index: usize) -> io::Result<usize> {
        let (spans, first) = (&self.layout.transactions, index - index % GROUP_LEAVES);
        let (read, roots) = match self.home {
            Home::Memory { .. } => (index..index + 1, 0),
            Home::Disk { .. } => (
                first..spans.rows.min(first + GROUP_LEAVES),
                self.layout.transaction_groups.rows + self.layout.note_groups.rows,
            ),
        };
        let lengths = self.rows(spans, read)?.into_iter();
        Ok(lengths.map(|span| span.range().len()).sum::<usize>() + roots * 3 * size_of::<Hash>())
    }

    pub fn receipt(&self, index: usize) -> io::Result<Receipt> {
        let path = if let Home::Memory { transactions, .. } = &self.home {
            transactions.path(index)
        } else {
            let groups = &self.layout.transaction_groups;
            let ids = |group| self.ids(group);
            let count = self.layout.transactions.rows;
            self.paths_by_group(groups, count, &[index], ids)?.remove(0)
        };
        Ok(Receipt {
            block: self.signed.clone(),
            index: index as u32,
            path,
        })
    }

    fn ids(&self, indexes: Range<usize>) -> io::Result<Vec<Hash>> {
        let intents = self.intents(indexes)?;
        Ok(intents.iter().map(|one| one.id().into()).collect())
    }

    fn intents(&self, indexes: Range<usize>) -> io::Result<Vec<Intent>> {
        let spans = self.rows(&self.layout.transactions, indexes)?;
        let decode = |bytes| Intent::decode(&self.header().network, bytes);
        let intents = self.read_spans(&spans)?.into_iter().map(decode);
        intents.collect::<Result<_, _>>().map_err(files::damaged)
    }

    /// A path is the leaf's path in its group, followed by the group's path among the groups.
    fn paths_by_group(
        &self,
        groups: &Table<Hash>,
        leaf_count: usize,
        indexes: &[usize],
        leaves: impl Fn(Range<usize>) -> io::Result<Vec<Hash>>,
    ) -> io::Result<Vec<Vec<Hash>>> {
        let above = ListTree::new(self.rows(groups, 0..groups.rows)?);
        let mut paths = Vec::with_capacity(indexes.len());
        for neighbours in indexes.chunk_by(|a, b| a / GROUP_LEAVES == b / GROUP_LEAVES) {
            let group = neighbours[0] / GROUP_LEAVES;
            let first = group * GROUP_LEAVES;
            let below = ListTree::new(leaves(first..leaf_count.min(first + GROUP_LEAVES))?);
            let path = |index: &usize| [below.path(index - first), above.path(group)].concat();
            paths.extend(neighbours.iter().map(path));
        }
        Ok(paths)
    }

    /// How many rows of a sorted table come before `key`.
    fn rows_below<Row: Slot + Ord>(&self, table: &Table<Row>, key: Row) -> io::Result<usize> {
        let at_once = match self.home {
            Home::Memory { .. } => 0,
            Home::Disk { .. } => ROWS_AT_ONCE,
        };
        let mut open = 0..table.rows;
        while open.len() > at_once {
            let middle = open.start.midpoint(open.end);
            if self.row(table, middle)? < key {
                open.start = middle + 1;
            } else {
                open.end = middle;
            }
        }
        Ok(open.start + self.rows(table, open)?.partition_point(|row| *row < key))
    }

    /// `spans` must be in the block's order.
    fn read_spans(&self, spans: &[Span]) -> io::Result<Vec<Bytes>> {
        let nearby = |a: &Span, b: &Span| {
            a.entry() == b.entry() && b.range().start <= a.range().end + NEARBY_BYTES
        };
        let mut parts = Vec::with_capacity(spans.len());
        for together in spans.chunk_by(nearby) {
            let (first, last) = (together[0], together[together.len() - 1]);
            let body = self.row(&self.layout.entries, first.entry())?.body;
            let start = first.range().start;
            let bytes = self.bodies.read_range(body, start..last.range().end)?;
            let ranges = together.iter().map(|span| span.range());
            parts.extend(ranges.map(|range| bytes.slice(range.start - start..range.end - start)));
        }
        Ok(parts)
    }

    fn row<Row: Slot>(&self, table: &Table<Row>, row: usize) -> io::Result<Row> {
        self.read_index(table.bytes(row..row + 1)?, borsh::from_slice)
    }

    fn rows<Row: Slot>(&self, table: &Table<Row>, rows: Range<usize>) -> io::Result<Vec<Row>> {
        self.read_index(table.bytes(rows)?, |bytes| {
            bytes.chunks(Row::BYTES).map(borsh::from_slice).collect()
        })
    }

    fn read_index<T>(
        &self,
        range: Range<usize>,
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        match &self.home {
            Home::Memory { index, .. } => decode(&index[range]),
            Home::Disk { .. } if range.is_empty() => decode(&[]),
            Home::Disk { indexes, index } => decode(&indexes.read_range(*index, range)?),
        }
    }
}
