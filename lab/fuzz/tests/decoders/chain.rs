//! A real chain of three blocks, from which the samples are taken.

use tally_kernel::{AccountState, Address, Draft, InputNote, Moment, Note, Reclaim, SignedIntent};
use tally_ledger::{Ledger, View};
use tally_proof::{Batcher, Effort, Prover, Verifier};
use tally_protocol::testing::{self, TestNetwork, key};
use tally_protocol::{
    AccountId, BlockPath, Close, Entry, Genesis, Grant, Header, Keyring, NotePath, Pace, Receipt,
    SealingKey, SignedHeader, Supply, Tag, Transaction,
};

pub const SEALING_SECRET: [u8; 32] = [9; 32];
pub const CLOSE: Close = Close {
    time_ms: 7,
    pace: Some(Pace {
        elapsed_ms: 125,
        interval_ms: 125,
    }),
};
const DEADLINE: u64 = 60_000;

pub struct Chain {
    pub network: TestNetwork,
    pub address: Address,
    /// The issuer's, in block 2. It takes back the notes of block 1, and makes one.
    pub transaction: SignedIntent,
    /// Block 1, which is also its anchor.
    pub reference: Header,
    pub proof: Vec<u8>,
    pub batch: Entry,
    pub receipt: Receipt,
    pub view: View,
}

impl Chain {
    pub fn new() -> Self {
        let network = TestNetwork::new(3, |it| it.era_size = 2, |_| tally_protocol::Funding::NONE);
        let genesis = &network.genesis;
        let (issuer, id) = (network.keyring().issuer_account(), genesis.network());
        let address = Address {
            network: id.prefix(),
            account: AccountId::derive(&id, &key(8).public()),
            sealing_key: SealingKey::from_secret(&SEALING_SECRET),
            tag: Tag([8; 8]),
        };
        let note = |amount| Note {
            recipient: address.account,
            amount,
            serial: [5; 16],
            memo: "tea".into(),
            return_address: Some(address),
            condition: tally_kernel::Condition::Reclaimable(Reclaim {
                sender: issuer,
                from: Moment::Clock(0),
            }),
        };
        let prover = Prover::new(genesis, key(6), network.certify(Grant::Prover, &key(6)));
        let folder = Batcher::new(genesis, key(7), network.certify(Grant::Gateway, &key(7)));
        let mut ledger = Ledger::from_genesis(genesis.clone(), Vec::new()).unwrap();
        let mut commit = |draft: Draft, reference: &Header| {
            let transaction = draft.sign(genesis, &network.issuer, vec![4; 30]).unwrap();
            let bound = testing::transaction(transaction.intent.clone(), reference);
            let proof = prover.prove(bound.id(), Effort::Timer).to_vec();
            let proved = Verifier::new(genesis.clone()).verify(bound, &proof);
            let batch = Entry::decode(&id, folder.fold(&[proved.unwrap()]).unwrap()).unwrap();
            let applied = ledger.apply(std::slice::from_ref(&batch), &CLOSE).unwrap();
            assert_eq!(applied.verdicts, [[Ok(())]]);
            (transaction, proof, batch, applied)
        };

        let unopened = AccountState::unopened(network.issuer.public());
        let (mint, _, _, first) = commit(
            Draft {
                supply: Supply::Mint(100),
                outputs: [1, 2, 3].map(|amount| (note(amount), address)).into(),
                ..Draft::new(issuer, unopened, [1; 16], DEADLINE)
            },
            &genesis.header(),
        );
        let input = |index: u32| InputNote {
            note: mint.witness.outputs[index as usize].note.clone(),
            path: NotePath {
                height: 1,
                index,
                path: first.notes.path(index as usize),
            },
        };
        let (transaction, proof, batch, second) = commit(
            Draft {
                anchor: Some(first.header.clone()),
                blocks: vec![BlockPath {
                    header: first.header.clone(),
                    path: Vec::new(),
                }],
                inputs: (0..3).map(input).collect(),
                outputs: vec![(note(4), address)],
                ..Draft::new(issuer, mint.witness.new, [2; 16], DEADLINE)
            },
            &first.header,
        );
        Self {
            receipt: Receipt {
                path: second.transactions.path(0),
                block: network.sign(second.header),
                index: 0,
            },
            view: ledger.view().clone(),
            network,
            address,
            transaction,
            reference: first.header,
            proof,
            batch,
        }
    }

    pub fn keyring(&self) -> Keyring {
        Keyring::new(self.genesis().clone())
    }

    pub fn genesis(&self) -> &Genesis {
        &self.network.genesis
    }

    pub fn bound(&self) -> Transaction {
        testing::transaction(self.transaction.intent.clone(), &self.reference)
    }

    pub fn tip(&self) -> SignedHeader {
        self.receipt.block.clone()
    }
}
