//! A committed block with everything that was ordered into it.

use crate::{Entry, Hash, Intent, ListTree, SignedHeader, entries_hash};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    pub signed: SignedHeader,
    /// Batches and directives in log order, without the close.
    pub entries: Vec<JudgedEntry>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct JudgedEntry {
    pub entry: Entry,
    /// Bit `i % 8` of byte `i / 8` is set if intent `i` was accepted.
    pub committed: Vec<u8>,
}

impl JudgedEntry {
    /// `verdicts` has one item for each of the entry's intents.
    pub fn new(entry: Entry, verdicts: impl IntoIterator<Item = bool>) -> Self {
        let mut accepted = vec![0; entry.intents().len().div_ceil(8)];
        for (index, verdict) in verdicts.into_iter().enumerate() {
            accepted[index / 8] |= u8::from(verdict) << (index % 8);
        }
        Self {
            entry,
            committed: accepted,
        }
    }

    pub fn is_accepted(&self, index: usize) -> bool {
        self.committed
            .get(index / 8)
            .is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn transactions(&self) -> impl Iterator<Item = &Intent> {
        let intents = self.entry.read_intents().enumerate();
        intents
            .filter(|(index, _)| self.is_accepted(*index))
            .map(|(_, intent)| intent)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the {part} of block {height} do not match its header")]
pub struct BlockError {
    pub height: u64,
    pub part: &'static str,
}

impl Block {
    /// The accepted transactions, in order.
    pub fn transactions(&self) -> impl Iterator<Item = &Intent> {
        self.entries.iter().flat_map(JudgedEntry::transactions)
    }

    pub fn transaction_tree(&self) -> ListTree {
        ListTree::new(
            self.transactions()
                .map(|intent| intent.id().into())
                .collect(),
        )
    }

    pub fn note_tree(&self) -> ListTree {
        let outputs = self.transactions().flat_map(Intent::outputs);
        ListTree::new(outputs.map(|output| output.commitment).collect())
    }

    /// Checks the body against the header. It checks no signature and replays no state.
    pub fn check_body(&self) -> Result<(), BlockError> {
        let header = &self.signed.header;
        let matches = |tree: ListTree, root: Hash, count: u32| {
            tree.root() == root && tree.leaves().len() == count as usize
        };
        let entries = self.entries.iter().map(|judged| &judged.entry);
        let part = if entries_hash(&header.network, entries) != header.entries_hash {
            "entries"
        } else if !matches(
            self.transaction_tree(),
            header.transaction_root,
            header.transaction_count,
        ) {
            "transactions"
        } else if !matches(self.note_tree(), header.note_root, header.note_count) {
            "notes"
        } else {
            return Ok(());
        };
        Err(BlockError {
            height: header.height,
            part,
        })
    }
}
