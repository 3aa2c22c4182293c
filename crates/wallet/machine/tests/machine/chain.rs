//! The real ledger in memory, with every block that it has made.

use std::time::Duration;

use bytes::Bytes;
use tally_api::LedgerNote;
use tally_kernel::AccountState;
use tally_ledger::{Ledger, funding};
use tally_protocol::{
    AccountId, Batch, Close, Directive, Entry, FIRST_VERSION, FundedAccount, Genesis, Header,
    Intent, Keyring, ListTree, NetworkId, Pace, Reference, SignedHeader, Transaction,
    testing::TestNetwork,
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
    pub links: Vec<u64>,
    pub transactions: ListTree,
    pub notes: ListTree,
}

pub struct Chain {
    network: TestNetwork,
    pub ledger: Ledger,
    pub blocks: Vec<Block>,
    /// By position.
    pub notes: Vec<LedgerNote>,
    /// For the next block.
    pub queue: Vec<Transaction>,
    /// While this is set, the pool quotes it and keeps every job in `held`.
    pub pool_wait: Option<Duration>,
    pub held: Vec<Intent>,
    /// Each with the chain clock at which it was told so.
    pub lost_races: std::cell::RefCell<Vec<(u64, Intent)>>,
    pub interval: Duration,
    /// What every answer asks for.
    pub defer: Duration,
    /// While this is set, an account's answer gives it as the pause of a full pool, and so does the
    /// refusal of each void.
    pub full_pool: Option<Duration>,
    /// The most notes or transactions in one answer.
    pub page_size: usize,
    pub rulebook: tally_protocol::Rulebook,
    /// What wallets are told.
    pub least_release: u16,
    /// Built by a wallet that had not heard of a later rulebook, and refused under it.
    pub refused: Vec<Intent>,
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
            lost_races: Default::default(),
            defer: Duration::ZERO,
            full_pool: None,
            page_size: usize::MAX,
            rulebook: tally_protocol::Rulebook::FIRST,
            least_release: tally_protocol::RELEASE,
            refused: Vec::new(),
        }
    }

    pub fn keyring(&self) -> Keyring {
        self.network.keyring()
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
}
