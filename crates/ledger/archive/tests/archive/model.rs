use std::{
    ops::Range,
    path::Path,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_archive::{Archive, Limits, NewBlock, ReadError};
use tally_files::Bodies;
use tally_protocol::{
    AccountId, Batch, Block, CheckedHeader, Directive, Entry, Hash, Header, Intent, JudgedEntry,
    Output, Tag, entries_hash,
    list_tree::{self, Frontier},
    testing::{TestNetwork, key, opening_fields},
};

pub const TAGS: u8 = 6;

/// Keeps nothing in memory that is on disk, and writes many small files.
pub const ON_DISK: Limits = Limits {
    recent_bytes: 0,
    unwritten_blocks: 2,
    blocks_per_flush: 2,
};

pub fn tag(number: u8) -> Tag {
    Tag([number.wrapping_mul(51); 8])
}

pub struct Chain {
    pub network: TestNetwork,
    /// By height.
    pub blocks: Vec<Block>,
}

impl Chain {
    /// Each number is how many transactions are ordered into one block.
    pub fn new(seed: u64, sizes: impl IntoIterator<Item = usize>) -> Self {
        let (network, rng) = (TestNetwork::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut blocks = vec![Block {
            signed: CheckedHeader::genesis(&network.genesis).signed().clone(),
            entries: Vec::new(),
        }];
        let mut frontier = Frontier::default();
        for size in sizes {
            let parent = blocks[blocks.len() - 1].signed.clone();
            frontier.push(parent.header.hash());
            let mut block = Block {
                entries: entries(&network, &parent.header, size, rng),
                signed: parent,
            };
            let (transactions, notes) = (block.transaction_tree(), block.note_tree());
            let parent = &block.signed.header;
            block.signed = network.sign(Header {
                parent: parent.hash(),
                height: parent.height + 1,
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
        Self { network, blocks }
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
            };
            archive.append(block).unwrap();
        }
    }

    /// Does what a peer would.
    pub fn restore(&self, archive: &Archive, heights: Range<u64>) {
        let blocks = heights.rev().map(|height| &self.blocks[height as usize]);
        let blocks = blocks.map(|block| (self.checked(block), block.clone()));
        archive.restore(blocks.collect()).unwrap();
    }

    fn checked(&self, block: &Block) -> CheckedHeader {
        block.signed.clone().check(&self.network.genesis).unwrap()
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
                let entry = (judged.entry.to_bytes(), judged.accepted.clone());
                assert_eq!(block.entry(number)?, entry);
            }
            let mut first_note = 0;
            for (index, intent) in expected.transactions().enumerate() {
                assert_eq!(&block.intent(index)?, intent);
                let receipt = block.find_receipt(&intent.account(), intent.id())?;
                let receipt = receipt.expect("the block holds it");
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
                        assert_eq!(block.find_receipt(&ordered.account(), ordered.id())?, None);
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

    pub fn compare(&self, archive: &Archive) -> Result<(), ReadError> {
        for height in 0..self.end() {
            self.compare_block(archive, height)?;
            self.compare_path(archive, height, self.end() - 1)?;
        }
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
    mut left: usize,
    rng: &mut ChaCha8Rng,
) -> Vec<JudgedEntry> {
    let (mut entries, signer) = (Vec::new(), key(9).public());
    while left > 0 {
        let count = rng.random_range(1..=left.min(60));
        let intents: Vec<_> = (0..count).map(|_| intent(parent, rng)).collect();
        let proved = intents.iter().map(|intent| (intent, &signer));
        let bytes = Batch::encode(&parent.network, &signer, proved, |_| vec![7; 20]).unwrap();
        let entry = Entry::decode(&parent.network, bytes).unwrap();
        let verdicts = (0..count).map(|_| rng.random_bool(0.8));
        entries.push(JudgedEntry::new(entry, verdicts));
        if rng.random_bool(0.2) {
            let signed = Directive::Revoke(signer).sign(&parent.network, &network.authority);
            entries.push(JudgedEntry::new(Entry::Directive(signed), []));
        }
        left -= count;
    }
    entries
}

fn intent(reference: &Header, rng: &mut ChaCha8Rng) -> Intent {
    // Few accounts, whose ids often start alike.
    let mut account = AccountId([rng.random_range(0..=u8::MAX) & 0xf1; 32]);
    account.0[31] = rng.random_range(0..4);
    let mut fields = opening_fields(account, reference);
    fields.new_commitment = Hash(rng.random());
    fields.record = vec![5; if rng.random_bool(0.01) { 20_000 } else { 50 }];
    let notes = if rng.random_bool(0.02) { 70 } else { 2 };
    fields.outputs = (0..rng.random_range(0..=notes))
        .map(|_| Output {
            commitment: Hash(rng.random()),
            tag: tag(rng.random_range(0..TAGS)),
            sealed: vec![rng.random(); rng.random_range(0..200)],
        })
        .collect();
    fields.encode(&reference.network).unwrap()
}
