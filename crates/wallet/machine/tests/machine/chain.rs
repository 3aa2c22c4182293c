//! One honest server in memory: the real ledger, with the plainest answer to each call.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tally_api::{
    AccountAnswer, Answer, BlockPathAnswer, Call, Cause, CommittedTransaction, LedgerNote,
    NotesPage, NullifiersAnswer, Refusal, Request, Response, TransactionsPage,
};
use tally_kernel::{AccountState, SealingSecret, Witness, execute};
use tally_ledger::{Ledger, Outlook, funding};
use tally_protocol::{
    AccountId, Batch, BlockPath, Close, Directive, Entry, FIRST_VERSION, FundedAccount, Genesis,
    Header, Intent, IntentId, ListTree, NetworkId, NeverReason, NotePath, Outcome, Pace, Receipt,
    Reference, SignedHeader, Tag, Transaction, VERSION, testing::TestNetwork,
};
use tally_wallet_machine::Seed;

pub const OPENING_BALANCE: u64 = 1_000_000;
/// Seeds below this are funded.
pub const FUNDED: u8 = 8;
pub const ISSUER: u8 = 99;

pub struct Block {
    pub signed: SignedHeader,
    pub intents: Vec<Intent>,
    entries: Vec<Entry>,
    close: Close,
    links: Vec<u64>,
    transactions: ListTree,
    notes: ListTree,
}

pub struct Chain {
    network: TestNetwork,
    ledger: Ledger,
    pub blocks: Vec<Block>,
    /// By position.
    notes: Vec<LedgerNote>,
    /// For the next block.
    pub queue: Vec<Transaction>,
    /// While this is set, the pool quotes it and keeps every job in `held`.
    pub pool_wait: Option<Duration>,
    pub held: Vec<Intent>,
    pub interval: Duration,
    /// The most notes or transactions in one answer.
    pub page_size: usize,
}

pub fn seed(number: u8) -> Seed {
    Seed::from_bytes([number; 32])
}

fn funded(network: NetworkId) -> Vec<FundedAccount> {
    let row = |n| AccountState::genesis_row(&network, seed(n).first_owner(), OPENING_BALANCE);
    (0..FUNDED).map(row).collect()
}

impl Chain {
    pub fn new(version: u8) -> Self {
        let network = TestNetwork::new(
            3,
            |parameters| {
                (parameters.issuer, parameters.version) = (seed(ISSUER).first_owner(), version);
                if version == FIRST_VERSION {
                    parameters.block_interval_ms = 250;
                }
            },
            |parameters| funding(funded(parameters.network()), OPENING_BALANCE).unwrap(),
        );
        let genesis = network.genesis.clone();
        let first = Block {
            signed: network.sign(genesis.header()),
            intents: Vec::new(),
            entries: Vec::new(),
            close: Close::of(&genesis, &genesis.header(), &genesis.header()),
            links: Vec::new(),
            transactions: ListTree::new(Vec::new()),
            notes: ListTree::new(Vec::new()),
        };
        Self {
            ledger: Ledger::from_genesis(genesis.clone(), funded(genesis.network())).unwrap(),
            interval: Duration::from_millis(genesis.parameters().block_interval_ms.into()),
            network,
            blocks: vec![first],
            notes: Vec::new(),
            queue: Vec::new(),
            pool_wait: None,
            held: Vec::new(),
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

    /// What anyone who holds its witness can do with an intent.
    pub fn order(&mut self, intent: Intent) {
        let reference = Reference::of(self.tip());
        self.queue.push(Transaction { intent, reference });
    }

    pub fn close(&mut self, elapsed: Duration, directive: Option<Directive>) {
        if self.pool_wait.is_none() {
            std::mem::take(&mut self.held)
                .into_iter()
                .for_each(|it| self.order(it));
        }
        let (network, key) = (self.genesis().network(), self.network.authority.public());
        let batch = |it| {
            let bytes = Batch::encode(&network, &key, [(it, &key)].into_iter(), |_| vec![0]);
            Entry::decode(&network, bytes.unwrap()).unwrap()
        };
        // A child waits for its parent.
        let queued: Vec<_> = self
            .queue
            .iter()
            .map(|it| (it.intent.account(), it.intent.nonce()))
            .collect();
        self.queue.sort_by_key(|Transaction { intent, .. }| {
            let is_ancestor = |(account, nonce): &&(AccountId, u64)| {
                *account == intent.account() && *nonce < intent.nonce()
            };
            queued.iter().filter(is_ancestor).count()
        });
        let mut entries: Vec<_> = self.queue.iter().map(batch).collect();
        let sign = |it: Directive| it.sign(&network, &self.network.authority);
        entries.extend(directive.map(sign).map(Entry::Directive));
        let close = Close {
            time_ms: self.tip().time_ms + elapsed.as_millis() as u64,
            pace: Some(Pace {
                elapsed_ms: elapsed.as_millis() as u64,
                interval_ms: self.interval.as_millis() as u32,
            }),
        };
        self.queue.clear();
        self.apply(entries, close);
    }

    /// Every replica is restored from a backup that ends at `height`.
    pub fn lose_blocks_after(&mut self, height: u64) {
        let kept = self
            .blocks
            .drain(1..)
            .take(height as usize)
            .collect::<Vec<_>>();
        *self = Self::new(self.genesis().parameters().version);
        kept.into_iter()
            .for_each(|it| self.apply(it.entries, it.close));
    }

    fn apply(&mut self, entries: Vec<Entry>, close: Close) {
        let applied = self.ledger.apply(&entries, &close).unwrap();
        let mut verdicts = applied.verdicts.iter().flatten();
        let intents = entries.iter().flat_map(Entry::intents);
        let block = Block {
            signed: self.network.sign(applied.header),
            intents: intents
                .filter(|_| verdicts.next().unwrap().is_ok())
                .cloned()
                .collect(),
            entries,
            close,
            links: applied.links,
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
        match call {
            Call::Submit {
                intent, reference, ..
            } => {
                let (intent, reference) = (self.decode(intent), *reference);
                self.queue.push(Transaction { intent, reference });
            }
            Call::Prove {
                intent,
                sealed_witness,
                anchor_height,
                ..
            } => {
                let (intent, pool) = (
                    self.decode(intent),
                    SealingSecret::new(&TestNetwork::POOL_SECRET),
                );
                let witness = Witness::open(&pool, intent.id(), sealed_witness).unwrap();
                assert_eq!(witness.anchor_height(), *anchor_height);
                let is_here = |it: &Header| {
                    self.blocks
                        .get(it.height as usize)
                        .is_some_and(|own| own.signed.header == *it)
                };
                if witness.anchor.iter().all(is_here) {
                    let path = anchor_height.map_or(Vec::new(), |it| self.block_path(it).path);
                    let executed = execute(self.genesis(), &intent, &witness, self.tip(), &path);
                    executed.expect("the kernel accepts it");
                    self.held.push(intent);
                }
            }
            _ => {}
        }
    }

    /// `None` while the call waits. It has waited for `waited` so far.
    pub fn reply(&self, request: &Request, waited: Duration) -> Option<Result<Response, Refusal>> {
        let height = self.tip().height;
        let refuse = |cause| Some(Err(Refusal::new(cause, "no")));
        match &request.call {
            _ if request.min_height > height => refuse(Cause::Behind),
            Call::Header { block: Some(block) } if *block > height => refuse(Cause::Behind),
            Call::NotePaths(at) if at.iter().any(|at| *at >= self.notes.len() as u64) => {
                refuse(Cause::NotFound)
            }
            Call::Prove { .. } if self.ledger.view().next_version() < VERSION => {
                refuse(Cause::Unavailable)
            }
            Call::Submit {
                intent, reference, ..
            } if reference.expiry() <= height && self.decided(&self.decode(intent)).is_none() => {
                refuse(Cause::StaleReference)
            }
            call => self.answer_after(call, waited).map(Ok),
        }
    }

    pub fn answer(&self, call: &Call) -> Option<Response> {
        self.answer_after(call, Duration::ZERO)
    }

    pub fn signed_tip(&self) -> SignedHeader {
        self.blocks.last().unwrap().signed.clone()
    }

    fn answer_after(&self, call: &Call, waited: Duration) -> Option<Response> {
        let (view, tip) = (self.ledger.view(), self.signed_tip());
        let is_over = |wait_ms: &u32| waited.as_millis() >= (*wait_ms).into();
        let answer = match call {
            Call::Header { block } => {
                Answer::Header(block.map_or(tip, |it| self.blocks[it as usize].signed.clone()))
            }
            Call::BlockPath { block } => Answer::BlockPath(BlockPathAnswer {
                tip,
                path: self.block_path(*block),
            }),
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
                Answer::Notes(Some(page).filter(|page| is_over(wait_ms) || !page.notes.is_empty())?)
            }
            Call::NotePaths(positions) => Answer::Notes(self.page(positions)),
            Call::Transactions {
                account,
                block,
                from_nonce,
            } => Answer::Transactions(self.history(*account, *block, *from_nonce)),
            Call::Prove { intent, .. } | Call::Submit { intent, .. } => {
                Answer::Outcome(self.outcome(&self.decode(intent), self.pool_wait.is_some())?)
            }
            Call::Outcome { intent, wait_ms } => {
                Answer::Outcome(self.outcome(&self.decode(intent), is_over(wait_ms))?)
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

    fn outcome(&self, intent: &Intent, must_answer: bool) -> Option<Outcome> {
        let tip = Box::new(self.signed_tip());
        self.decided(intent).or_else(|| match self.pool_wait {
            _ if self.queue.iter().any(|it| it.intent == *intent) => None,
            _ if !self.held.contains(intent) => Some(Outcome::Pending { tip }),
            wait => wait.filter(|_| must_answer).map(|wait| Outcome::Accepted {
                expected_wait_ms: wait.as_millis() as u32,
                tip,
            }),
        })
    }

    fn decided(&self, intent: &Intent) -> Option<Outcome> {
        let reason = match self.ledger.view().outlook(intent).unwrap() {
            Outlook::Possible => return None,
            Outlook::Never(reason) => reason,
            Outlook::NonceUsed { .. } | Outlook::NoncePassed { .. } => NeverReason::NonceTaken,
        };
        let tip = Box::new(self.signed_tip());
        Some(match self.find(intent.id()) {
            Some((block, index)) => Outcome::Committed(block.listed(index).receipt.into()),
            None => Outcome::Never { reason, tip },
        })
    }

    fn find(&self, id: IntentId) -> Option<(&Block, usize)> {
        let mut blocks = self.blocks.iter().rev();
        blocks.find_map(|block| Some((block, block.intents.iter().position(|it| it.id() == id)?)))
    }

    /// Follows the links back from `block` while whole blocks fit. Version 1 blocks have none.
    fn history(&self, account: AccountId, block: u64, from_nonce: u64) -> TransactionsPage {
        let own = |block: u64| {
            let intents = self
                .blocks
                .get(block as usize)
                .map_or(&[][..], |it| &it.intents);
            let is_own = |at: &usize| {
                intents[*at].account() == account && intents[*at].nonce() >= from_nonce
            };
            (0..intents.len())
                .filter(is_own)
                .map(|at| (block as usize, at))
                .collect::<Vec<_>>()
        };
        let link = |page: &[(usize, usize)]| {
            let (block, index) = page
                .first()
                .map(|(block, index)| (&self.blocks[*block], *index))?;
            Some(block.links[index])
                .filter(|it| *it > 0 && block.signed.header.version > FIRST_VERSION)
        };
        let mut page = own(block);
        let more = page.len() > self.page_size;
        page.truncate(self.page_size);
        while let Some(earlier) = link(&page).filter(|it| *it < page[0].0 as u64).map(own)
            && (1..=self.page_size - page.len()).contains(&earlier.len())
        {
            page.splice(..0, earlier);
        }
        TransactionsPage {
            transactions: page
                .iter()
                .map(|(block, at)| self.blocks[*block].listed(*at))
                .collect(),
            more,
            earlier_block: link(&page),
        }
    }

    fn block_path(&self, height: u64) -> BlockPath {
        let (_, earlier) = self.blocks.split_last().unwrap();
        let later = &self.blocks[1..];
        let chain = || ListTree::new(later.iter().map(|it| it.signed.header.parent).collect());
        let path = ((height as usize) < earlier.len()).then(|| chain().path(height as usize));
        BlockPath {
            header: self.blocks[height as usize].signed.header.clone(),
            path: path.unwrap_or_default(),
        }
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
        let heights: BTreeSet<_> = notes.iter().map(|it| it.path.height).collect();
        NotesPage {
            tip: self.signed_tip(),
            notes,
            blocks: heights.into_iter().map(|it| self.block_path(it)).collect(),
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

    fn listed(&self, index: usize) -> CommittedTransaction {
        let intent = &self.intents[index];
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
