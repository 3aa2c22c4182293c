use std::{
    collections::BTreeMap,
    ops::Range,
    path::Path,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_archive::{Archive, Limits, NewBlock, ReadError};
use tally_files::Bodies;
use tally_protocol::{
    AccountId, AccountLeaf, Batch, Block, CheckedHeader, Directive, Entry, Hash, Header, Intent,
    JudgedEntry, Output, Tag, Transaction, entries_hash,
    list_tree::{self, Frontier},
    testing::{TestNetwork, key, opening_fields, transaction, version_1_transaction},
};

pub const TAGS: u8 = 6;
pub const BUSY: AccountId = AccountId([0; 32]);

/// Keeps nothing in memory that is on disk, and writes many small files.
pub const ON_DISK: Limits = Limits {
    recent_bytes: 0,
    unwritten_blocks: 2,
    blocks_per_flush: 2,
    ids_kept: Duration::MAX,
};

pub fn tag(number: u8) -> Tag {
    Tag([number.wrapping_mul(51); 8])
}

type Histories = BTreeMap<AccountId, Vec<u64>>;

pub struct Chain {
    pub network: TestNetwork,
    /// By height.
    pub blocks: Vec<Block>,
    pub links: Vec<Vec<u64>>,
    /// The block of each of an account's transactions, by nonce from 1.
    pub histories: Histories,
}

impl Chain {
    /// Each number is how many transactions are ordered into one block.
    pub fn new(seed: u64, sizes: impl IntoIterator<Item = usize>) -> Self {
        Self::upgraded_at(3, seed, sizes)
    }

    pub fn upgraded_at(upgrade: u64, seed: u64, sizes: impl IntoIterator<Item = usize>) -> Self {
        let (network, rng) = (
            TestNetwork::version_1(),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let mut blocks = vec![Block {
            signed: CheckedHeader::genesis(&network.genesis).signed().clone(),
            entries: Vec::new(),
        }];
        let mut frontier = Frontier::default();
        let (mut histories, mut links) = (Histories::new(), vec![Vec::new()]);
        for size in sizes {
            let parent = blocks[blocks.len() - 1].signed.clone();
            frontier.push(parent.header.hash());
            let version = if parent.header.height + 1 < upgrade {
                1
            } else {
                2
            };
            let mut block = Block {
                entries: entries(&network, &parent.header, version, size, &mut histories, rng),
                signed: parent,
            };
            let (transactions, notes) = (block.transaction_tree(), block.note_tree());
            let link = |intent: &Intent| {
                let before = intent.nonce().checked_sub(2);
                before.map_or(0, |before| histories[&intent.account()][before as usize])
            };
            links.push(
                block
                    .transactions()
                    .filter(|_| version > 1)
                    .map(link)
                    .collect(),
            );
            let parent = &block.signed.header;
            block.signed = network.sign(Header {
                version,
                parent: parent.hash(),
                height: parent.height + 1,
                clock_ms: parent.clock_ms + 1000 * u64::from(version > 1),
                first_position: parent.next_position(),
                note_count: notes.leaves().len() as u32,
                transaction_count: transactions.leaves().len() as u32,
                note_root: notes.root(),
                transaction_root: transactions.root(),
                chain_root: frontier.root(),
                entries_hash: entries_hash(&parent.network, block.entries.iter().map(|e| &e.entry)),
                ..parent.clone()
            });
            blocks.push(block);
        }
        Self {
            network,
            blocks,
            links,
            histories,
        }
    }

    pub fn end(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub fn header(&self, height: u64) -> &Header {
        &self.blocks[height as usize].signed.header
    }

    pub fn next_position(&self) -> u64 {
        self.header(self.end() - 1).next_position()
    }

    pub fn open(&self, dir: &Path, limits: Limits) -> Archive {
        let genesis = &self.network.genesis;
        Archive::open(&dir.join("archive"), bodies(dir), genesis, limits).unwrap()
    }

    /// Writes the entries as the log would, and then hands the blocks over.
    pub fn append(&self, dir: &Path, archive: &Archive, heights: Range<u64>) {
        let blocks = &self.blocks[heights.start as usize..heights.end as usize];
        let entries = blocks.iter().flat_map(|block| &block.entries);
        let bytes: Vec<_> = entries.map(|judged| judged.entry.to_bytes()).collect();
        let mut locations = bodies(dir).writer().write(&bytes).unwrap().into_iter();
        for block in blocks {
            let block = NewBlock {
                header: self.checked(block),
                entries: block.entries.iter().cloned().zip(&mut locations).collect(),
                transactions: block.transaction_tree(),
                notes: block.note_tree(),
                links: self.links_of(block),
            };
            archive.append(block).unwrap();
        }
    }

    /// Does what a peer would.
    pub fn restore(&self, archive: &Archive, heights: Range<u64>) {
        let blocks = heights.rev().map(|height| &self.blocks[height as usize]);
        let blocks = blocks.map(|block| (self.checked(block), block.clone(), self.links_of(block)));
        archive.restore(blocks.collect()).unwrap();
    }

    fn links_of(&self, block: &Block) -> Vec<u64> {
        self.links[block.signed.header.height as usize].clone()
    }

    fn checked(&self, block: &Block) -> CheckedHeader {
        block.signed.clone().check(&self.network.keyring()).unwrap()
    }

    pub fn mailbox(&self, tag: Tag) -> Vec<u64> {
        let transactions = self.blocks.iter().flat_map(Block::transactions);
        let notes = transactions.flat_map(Intent::outputs).zip(0..);
        let tagged = notes.filter(|(note, _)| note.tag == tag);
        tagged.map(|(_, position)| position).collect()
    }

    /// Asks everything about one block. An answer that is given must be right.
    pub fn compare_block(&self, archive: &Archive, height: u64) -> Result<(), ReadError> {
        let (expected, header) = (&self.blocks[height as usize], self.header(height));
        archive.read(height, |block| {
            assert_eq!(block.signed(), &expected.signed);
            assert_eq!(block.entry_count(), expected.entries.len());
            for (number, judged) in expected.entries.iter().enumerate() {
                let entry = (judged.entry.to_bytes(), judged.committed.clone());
                assert_eq!(block.entry(number)?, entry);
            }
            assert_eq!(block.links()?, self.links_of(expected));
            let mut first_note = 0;
            for (index, intent) in expected.transactions().enumerate() {
                assert_eq!(&block.intent(index)?, intent);
                assert_eq!(block.find(intent)?, Some(index));
                let receipt = block.receipt(index)?;
                assert!(list_tree::includes(
                    &header.transaction_root,
                    header.transaction_count.into(),
                    receipt.index.into(),
                    &intent.id().into(),
                    &receipt.path
                ));
                let notes: Vec<_> = intent.outputs().map(Output::to_owned).collect();
                let indexes = first_note..first_note + notes.len();
                assert_eq!(block.notes(indexes.clone())?, notes);
                let paths = block.note_paths(&indexes.clone().collect::<Vec<_>>())?;
                assert_eq!(block.first_note(index)?.as_ref(), paths.first());
                for ((note, path), index) in notes.iter().zip(&paths).zip(indexes) {
                    let position = header.first_position + index as u64;
                    assert_eq!(path.check(header, &note.commitment), Ok(position));
                }
                first_note += notes.len();
            }
            for judged in &expected.entries {
                for (index, ordered) in judged.entry.intents().iter().enumerate() {
                    if !judged.is_accepted(index) {
                        assert_eq!(block.find(ordered)?, None);
                    }
                }
            }
            Ok(())
        })?;
        if header.note_count > 0 {
            assert_eq!(archive.height_of(header.first_position)?, height);
            assert_eq!(archive.height_of(header.next_position() - 1)?, height);
        }
        Ok(())
    }

    pub fn compare_path(&self, archive: &Archive, height: u64, to: u64) -> Result<(), ReadError> {
        let path = archive.block_path(height, to)?;
        assert_eq!(&path.header, self.header(height));
        path.check(self.header(to)).unwrap();
        Ok(())
    }

    pub fn compare_mailboxes(&self, archive: &Archive, page: usize) -> Result<(), ReadError> {
        for tag in (0..=TAGS).map(tag) {
            let mut found: Vec<u64> = Vec::new();
            loop {
                let from = found.last().map_or(0, |last| last + 1);
                let more = archive.find_notes(tag, from..self.next_position(), page)?;
                assert!(more.len() <= page);
                found.extend(&more);
                if more.len() < page {
                    break;
                }
            }
            assert_eq!(found, self.mailbox(tag));
        }
        Ok(())
    }

    pub fn latest(&self, account: &AccountId) -> AccountLeaf {
        let history = &self.histories[account];
        AccountLeaf {
            commitment: Hash::ZERO,
            nonce: history.len() as u64,
            height: history[history.len() - 1],
        }
    }

    pub fn compare_histories(&self, archive: &Archive) -> Result<(), ReadError> {
        for (account, history) in self.histories.iter().filter(|(_, all)| !all.is_empty()) {
            for (nonce, height) in (1..).zip(history) {
                match archive.block_of_nonce(account, nonce, &self.latest(account))? {
                    Some(found) => assert_eq!(found, *height),
                    None => assert_eq!(self.header(*height).version, 1),
                }
            }
        }
        Ok(())
    }

    pub fn compare(&self, archive: &Archive) -> Result<(), ReadError> {
        for height in 0..self.end() {
            self.compare_block(archive, height)?;
            self.compare_path(archive, height, self.end() - 1)?;
        }
        self.compare_histories(archive)?;
        self.compare_mailboxes(archive, 100)
    }

    /// Fills each gap as it is found, until every answer is given.
    pub fn repair_and_compare(&self, archive: &Archive) {
        eventually(|| {
            for gap in archive.gaps(self.end()) {
                self.restore(archive, gap);
            }
            match self.compare(archive) {
                Err(ReadError::NotHereYet { .. }) => false,
                compared => compared.map(|()| true).unwrap(),
            }
        });
    }
}

pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came to hold");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn bodies(dir: &Path) -> Bodies {
    Bodies::open(&dir.join("bodies")).unwrap()
}

fn entries(
    network: &TestNetwork,
    parent: &Header,
    version: u8,
    mut left: usize,
    histories: &mut Histories,
    rng: &mut ChaCha8Rng,
) -> Vec<JudgedEntry> {
    let (mut entries, signer) = (Vec::new(), key(9).public());
    while left > 0 {
        let count = rng.random_range(1..=left.min(60));
        let verdicts: Vec<_> = (0..count).map(|_| rng.random_bool(0.8)).collect();
        let make = |accepted: &bool| {
            let account = account(rng);
            let history = histories.entry(account).or_default();
            let nonce = history.len() as u64 + 1;
            history.extend(accepted.then_some(parent.height + 1));
            next_transaction(parent, version, account, nonce, rng)
        };
        let made: Vec<_> = verdicts.iter().map(make).collect();
        let proved = made.iter().map(|one| (one, &signer));
        let bytes = Batch::encode(&parent.network, &signer, proved, |_| vec![7; 20]).unwrap();
        let entry = Entry::decode(&parent.network, bytes).unwrap();
        entries.push(JudgedEntry::new(entry, verdicts));
        if rng.random_bool(0.2) {
            let signed = Directive::Revoke(signer).sign(&parent.network, &network.authority);
            entries.push(JudgedEntry::new(Entry::Directive(signed), []));
        }
        left -= count;
    }
    entries
}

/// One busy account and a few others, whose ids often start alike.
fn account(rng: &mut ChaCha8Rng) -> AccountId {
    if rng.random_bool(0.4) {
        return BUSY;
    }
    let mut account = AccountId([rng.random_range(0..=u8::MAX) & 0xf1; 32]);
    account.0[31] = rng.random_range(0..4);
    account
}

fn next_transaction(
    reference: &Header,
    version: u8,
    account: AccountId,
    nonce: u64,
    rng: &mut ChaCha8Rng,
) -> Transaction {
    let mut fields = opening_fields(account);
    fields.nonce = nonce;
    fields.new_commitment = Hash(rng.random());
    fields.record = vec![
        5;
        if version == 1 && rng.random_bool(0.01) {
            20_000
        } else {
            50
        }
    ];
    let notes = if rng.random_bool(0.02) { 70 } else { 2 };
    fields.outputs = (0..rng.random_range(0..=notes))
        .map(|_| Output {
            commitment: Hash(rng.random()),
            tag: tag(rng.random_range(0..TAGS)),
            sealed: vec![rng.random(); rng.random_range(0..200)],
        })
        .collect();
    match version {
        1 => version_1_transaction(&reference.network, &fields, reference, 60),
        _ => transaction(fields.encode(&reference.network).unwrap(), reference),
    }
}
