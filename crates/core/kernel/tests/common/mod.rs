//! A short chain, in which block 1 holds some notes.

use tally_kernel::{AccountState, Address, Condition, Draft, InputNote, Note};
use tally_protocol::{
    AccountId, BlockPath, Genesis, Hash, Header, ListTree, NotePath, SealingKey, SigningKey, Tag,
    testing::key,
};

pub const FIRST_POSITION: u64 = (1 << 24) - 1;

pub const ANCHOR_CLOCK: u64 = 1000;

/// Block 3, and the path of the witness's anchor under it.
pub fn reference(genesis: &Genesis, anchor: Option<&Header>) -> (Header, Vec<Hash>) {
    let anchor = anchor.map_or(Hash::ZERO, Header::hash);
    let chain = ListTree::new(vec![genesis.header().hash(), Hash::ZERO, anchor]);
    let header = Header {
        height: 3,
        clock_ms: ANCHOR_CLOCK + 250,
        chain_root: chain.root(),
        ..genesis.header()
    };
    (header, chain.path(2))
}

pub struct Person {
    pub key: SigningKey,
    pub sealing_secret: [u8; 32],
    pub address: Address,
}

impl Person {
    pub fn new(genesis: &Genesis, seed: u8) -> Self {
        let (key, sealing_secret, network) = (key(seed), [seed + 100; 32], genesis.network());
        let address = Address {
            network: network.prefix(),
            account: AccountId::derive(&network, &key.public()),
            sealing_key: SealingKey::from_secret(&sealing_secret),
            tag: Tag([seed; 8]),
        };
        Self {
            key,
            sealing_secret,
            address,
        }
    }

    pub fn note(&self, amount: u64) -> Note {
        let recipient = self.address.account;
        Note {
            recipient,
            amount,
            serial: [5; 16],
            memo: "tea".into(),
            return_address: None,
            condition: Condition::Final,
        }
    }

    /// Consumes all of `notes`, under block 2.
    pub fn draft(&self, genesis: &Genesis, balance: u64, notes: &[Note]) -> Draft {
        let tree = ListTree::new(notes.iter().map(Note::commitment).collect());
        let block = Header {
            height: 1,
            first_position: FIRST_POSITION,
            note_count: notes.len() as u32,
            note_root: tree.root(),
            ..genesis.header()
        };
        let chain = ListTree::new(Vec::<Hash>::from([genesis.header().hash(), block.hash()]));
        let anchor = Header {
            height: 2,
            clock_ms: ANCHOR_CLOCK,
            chain_root: chain.root(),
            ..genesis.header()
        };
        let input = |(note, index): (&Note, u32)| InputNote {
            note: note.clone(),
            path: NotePath {
                height: 1,
                index,
                path: tree.path(index as usize),
            },
        };
        let old = AccountState::funded(self.key.public(), balance);
        Draft {
            blocks: vec![BlockPath {
                header: block,
                path: chain.path(1),
            }],
            inputs: notes.iter().zip(0..).map(input).collect(),
            anchor: Some(anchor),
            ..Draft::new(self.address.account, old, [6; 16], ANCHOR_CLOCK + 20_000)
        }
    }
}
