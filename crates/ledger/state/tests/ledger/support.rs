//! A ledger with shorthand for making its blocks.

use tally_ledger::{Ledger, Verdict, View, funding};
use tally_protocol::testing::{TestNetwork, key, opening_fields};
use tally_protocol::{
    AccountId, Batch, Directive, Entry, FundedAccount, Hash, Intent, IntentFields, Namespace,
    Nullifier, Output, PublicKey, Tag,
};

pub struct Chain {
    pub network: TestNetwork,
    pub ledger: Ledger,
}

pub fn scatter(seed: u64) -> Hash {
    Namespace::Work.hash(&seed)
}

pub fn account(index: u64) -> AccountId {
    AccountId(scatter(index).0)
}

pub fn nullifier(era: u32, index: u64) -> Nullifier {
    Nullifier {
        era,
        digest: scatter(index),
    }
}

pub fn notes(count: usize) -> Vec<Output> {
    let note = |index| Output {
        commitment: scatter(index),
        tag: Tag([0; 8]),
        sealed: Vec::new(),
    };
    (0..count as u64).map(note).collect()
}

pub fn gateway() -> PublicKey {
    key(20).public()
}

pub fn prover() -> PublicKey {
    key(21).public()
}

pub fn funded(count: u64) -> Vec<FundedAccount> {
    let row = |index| FundedAccount {
        account: account(index),
        commitment: scatter(!index),
    };
    (0..count).map(row).collect()
}

impl Chain {
    pub fn new(accounts: u64, era_size: u64) -> Self {
        let funding = funding(funded(accounts), 10).unwrap();
        let network = TestNetwork::new(3, |parameters| parameters.era_size = era_size, |_| funding);
        let ledger = Ledger::from_genesis(network.genesis.clone(), funded(accounts)).unwrap();
        Self { network, ledger }
    }

    pub fn view(&self) -> &View {
        self.ledger.view()
    }

    /// A valid next transaction for the account, with no notes.
    pub fn next(&self, account: AccountId) -> IntentFields {
        let mut fields = opening_fields(account, self.view().header());
        if let Some(current) = self.view().account(&account) {
            (fields.nonce, fields.old_commitment) = (current.nonce + 1, current.commitment);
        }
        fields.new_commitment = scatter(fields.nonce);
        fields
    }

    pub fn spend(&self, payer: u64, nullifiers: &[Nullifier]) -> IntentFields {
        IntentFields {
            nullifiers: nullifiers.to_vec(),
            ..self.next(account(payer))
        }
    }

    pub fn intent(&self, fields: &IntentFields) -> Intent {
        fields.encode(&self.network.genesis.network()).unwrap()
    }

    pub fn batch_by(&self, gateway: PublicKey, proved: &[(Intent, PublicKey)]) -> Entry {
        let (network, pairs) = (
            self.network.genesis.network(),
            proved.iter().map(|(s, k)| (s, k)),
        );
        let bytes = Batch::encode(&network, &gateway, pairs, |_| Vec::new()).unwrap();
        Entry::decode(&network, bytes).unwrap()
    }

    pub fn batch(&self, all: &[&IntentFields]) -> Entry {
        let proved: Vec<_> = all
            .iter()
            .map(|fields| (self.intent(fields), prover()))
            .collect();
        self.batch_by(gateway(), &proved)
    }

    pub fn directive(&self, directive: Directive) -> Entry {
        Entry::Directive(directive.sign(&self.network.genesis.network(), &self.network.authority))
    }

    pub fn seal(&mut self, entries: &[Entry]) -> Vec<Verdict> {
        let time_ms = self.view().header().time_ms;
        self.ledger
            .apply(entries, time_ms)
            .unwrap()
            .verdicts
            .concat()
    }

    pub fn commit(&mut self, all: &[&IntentFields]) -> Vec<Verdict> {
        self.seal(&[self.batch(all)])
    }

    pub fn idle(&mut self, blocks: u64) {
        for _ in 0..blocks {
            self.seal(&[]);
        }
    }
}
