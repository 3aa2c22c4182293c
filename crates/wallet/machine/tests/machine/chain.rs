//! One honest server in memory: the real ledger, with the plainest answer to each call.

use std::collections::BTreeSet;

use bytes::Bytes;
use tally_api::{
    AccountAnswer, Answer, Call, CommittedTransaction, LedgerNote, NotesPage, NullifiersAnswer,
    Response, TransactionsPage,
};
use tally_kernel::{AccountState, SealingSecret, Witness, execute};
use tally_ledger::{Ledger, Outlook, funding};
use tally_protocol::{
    Batch, BlockPath, Entry, Genesis, Header, Intent, ListTree, Never, NeverReason, NotePath,
    Outcome, Receipt, SignedHeader, Tag, testing::TestNetwork,
};
use tally_wallet_machine::Seed;

pub const OPENING_BALANCE: u64 = 1_000_000;
/// Seeds below this are funded.
pub const FUNDED: u8 = 8;
pub const ISSUER: u8 = 99;

pub struct Block {
    pub signed: SignedHeader,
    pub intents: Vec<Intent>,
    transactions: ListTree,
    notes: ListTree,
}

pub struct Chain {
    network: TestNetwork,
    ledger: Ledger,
    pub blocks: Vec<Block>,
    /// By position.
    notes: Vec<LedgerNote>,
    pub queue: Vec<Intent>,
    /// The most notes or transactions in one answer.
    pub page_size: usize,
}

pub fn seed(number: u8) -> Seed {
    Seed::from_bytes([number; 32])
}

impl Chain {
    pub fn new() -> Self {
        let rows = |network| {
            let row =
                |n| AccountState::genesis_row(&network, seed(n).first_owner(), OPENING_BALANCE);
            (0..FUNDED).map(row).collect::<Vec<_>>()
        };
        let network = TestNetwork::new(
            3,
            |parameters| parameters.issuer = seed(ISSUER).first_owner(),
            |parameters| funding(rows(parameters.network()), OPENING_BALANCE).unwrap(),
        );
        let genesis = network.genesis.clone();
        let first = Block {
            signed: network.sign(genesis.header()),
            intents: Vec::new(),
            transactions: ListTree::new(Vec::new()),
            notes: ListTree::new(Vec::new()),
        };
        Self {
            ledger: Ledger::from_genesis(genesis.clone(), rows(genesis.network())).unwrap(),
            network,
            blocks: vec![first],
            notes: Vec::new(),
            queue: Vec::new(),
            page_size: usize::MAX,
        }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.network.genesis
    }

    pub fn tip(&self) -> &Header {
        self.ledger.view().header()
    }

    pub fn committed(&self) -> impl Iterator<Item = &Intent> {
        self.blocks.iter().flat_map(|block| &block.intents)
    }

    pub fn seal(&mut self) {
        let (network, key) = (self.genesis().network(), self.network.authority.public());
        let batch = |intent| {
            let bytes = Batch::encode(&network, &key, [(intent, &key)].into_iter(), |_| vec![0]);
            Entry::decode(&network, bytes.unwrap()).unwrap()
        };
        let mut intents = std::mem::take(&mut self.queue);
        let entries: Vec<_> = intents.iter().map(batch).collect();
        let applied = self
            .ledger
            .apply(&entries, self.tip().time_ms + 250)
            .unwrap();
        let mut verdicts = applied.verdicts.iter().flatten();
        intents.retain(|_| verdicts.next().unwrap().is_ok());
        let block = Block {
            signed: self.network.sign(applied.header),
            intents,
            transactions: applied.transactions,
            notes: applied.notes,
        };
        let outputs = block.intents.iter().flat_map(Intent::outputs);
        self.notes
            .extend(outputs.enumerate().map(|(index, output)| LedgerNote {
                commitment: output.commitment,
                tag: output.tag,
                sealed: Bytes::copy_from_slice(output.sealed),
                path: block.note_path(index),
            }));
        self.blocks.push(block);
    }

    /// Makes a note's sealed bytes what a careless or hostile payer might have sent.
    pub fn garble_note(&mut self, position: usize) {
        self.notes[position].sealed = Bytes::from_static(&[7; 80]);
    }

    /// What a server does once, when a call arrives.
    pub fn receive(&mut self, call: &Call) {
        let (Call::Prove { intent, .. } | Call::Submit { intent, .. }) = call else {
            return;
        };
        let intent = self.decode(intent);
        if let Call::Prove { sealed_witness, .. } = call {
            let pool = SealingSecret::new(&TestNetwork::POOL_SECRET);
            let witness = Witness::open(&pool, intent.id(), sealed_witness).unwrap();
            execute(self.genesis(), &intent, &witness).expect("the kernel accepts it");
        }
        self.queue.push(intent);
    }

    /// `None` while the call waits.
    pub fn answer(&self, call: &Call) -> Option<Response> {
        let (view, tip) = (
            self.ledger.view(),
            self.blocks.last().unwrap().signed.clone(),
        );
        let answer = match call {
            Call::Header { block: None } => Answer::Header(tip),
            Call::Account(id) => Answer::Account(AccountAnswer {
                tip,
                proof: view.account_proof(id),
            }),
            Call::Nullifiers(asked) => {
                let proofs = asked
                    .iter()
                    .map(|it| view.nullifier_proof(it).unwrap())
                    .collect();
                Answer::Nullifiers(NullifiersAnswer { tip, proofs })
            }
            Call::Notes {
                tag,
                from_position,
                limit,
                wait_ms,
            } => {
                let page = self.mailbox(*tag, *from_position, self.page_size.min(*limit as usize));
                Answer::Notes(Some(page).filter(|page| *wait_ms == 0 || !page.notes.is_empty())?)
            }
            Call::NotePaths(positions) => Answer::Notes(self.page(positions)),
            Call::Transactions {
                account,
                block,
                from_nonce,
            } => {
                let own = |it: &&Intent| it.account() == *account && it.nonce() >= *from_nonce;
                let listed = |block: &Block| -> Vec<_> {
                    let own = block.intents.iter().filter(own);
                    own.map(|it| block.listed(it)).collect()
                };
                let mut transactions = listed(&self.blocks[*block as usize]);
                let more = transactions.len() > self.page_size;
                transactions.truncate(self.page_size);
                // A replica reaches back as far as it likes, so this one does only at times.
                let reach = if more || transactions.is_empty() {
                    0
                } else {
                    *block as usize % 8
                };
                for earlier in self.blocks[..*block as usize].iter().rev().take(reach) {
                    transactions.splice(..0, listed(earlier));
                }
                Answer::Transactions(TransactionsPage { transactions, more })
            }
            Call::Prove { intent, .. } | Call::Submit { intent, .. } => {
                Answer::Outcome(self.outcome(&self.decode(intent))?)
            }
            other => panic!("no wallet asks {other:?}"),
        };
        Some(Response {
            height: self.tip().height,
            answer,
        })
    }

    fn decode(&self, intent: &Bytes) -> Intent {
        Intent::decode(&self.genesis().network(), intent.clone()).unwrap()
    }

    fn outcome(&self, intent: &Intent) -> Option<Outcome> {
        let reason = match self.ledger.view().outlook(intent).unwrap() {
            Outlook::Possible => return None,
            Outlook::Never(reason) => reason,
            Outlook::NonceUsed { .. } => NeverReason::NonceTaken,
        };
        let holder = self.blocks.iter().find(|it| it.intents.contains(intent));
        Some(match holder {
            Some(block) => Outcome::Committed(block.listed(intent).receipt.into()),
            None => Outcome::Never(Never {
                height: self.tip().height,
                reason,
            }),
        })
    }

    fn mailbox(&self, tag: Tag, from: u64, limit: usize) -> NotesPage {
        let end = self.notes.len() as u64;
        let mut tagged = (from..end).filter(|at| self.notes[*at as usize].tag == tag);
        let page = self.page(&tagged.by_ref().take(limit).collect::<Vec<_>>());
        let next = tagged.next();
        NotesPage {
            next_position: next.unwrap_or(end),
            more: next.is_some(),
            ..page
        }
    }

    fn page(&self, positions: &[u64]) -> NotesPage {
        let notes: Vec<_> = positions
            .iter()
            .map(|at| self.notes[*at as usize].clone())
            .collect();
        let (tip, earlier) = self.blocks.split_last().unwrap();
        let chain = ListTree::new(earlier.iter().map(|it| it.signed.header.hash()).collect());
        let heights: BTreeSet<_> = notes.iter().map(|it| it.path.height as usize).collect();
        let path = |height: usize| BlockPath {
            header: self.blocks[height].signed.header.clone(),
            path: if height < earlier.len() {
                chain.path(height)
            } else {
                Vec::new()
            },
        };
        NotesPage {
            tip: tip.signed.clone(),
            notes,
            blocks: heights.into_iter().map(path).collect(),
            next_position: 0,
            more: false,
        }
    }
}

impl Block {
    fn note_path(&self, index: usize) -> NotePath {
        NotePath {
            height: self.signed.header.height,
            index: index as u32,
            path: self.notes.path(index),
        }
    }

    fn listed(&self, intent: &Intent) -> CommittedTransaction {
        let index = self.intents.iter().position(|it| it == intent).unwrap();
        let notes_before = self.intents[..index]
            .iter()
            .map(|it| it.outputs().len())
            .sum();
        CommittedTransaction {
            intent: intent.bytes().clone(),
            receipt: Receipt {
                block: self.signed.clone(),
                index: index as u32,
                path: self.transactions.path(index),
            },
            first_note: intent
                .outputs()
                .next()
                .map(|_| self.note_path(notes_before)),
        }
    }
}
