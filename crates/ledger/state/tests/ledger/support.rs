//! A ledger with shorthand for making its blocks.

use tally_ledger::{Ledger, Verdict, View, funding};
use tally_protocol::testing::{
    TestNetwork, key, opening_fields, transaction, version_1_transaction,
};
use tally_protocol::{
    AccountId, Amendment, Batch, Close, Directive, Entry, FIRST_VERSION, FundedAccount, Hash,
    Intent, IntentFields, Namespace, Nullifier, Output, Pace, PublicKey, Tag, Transaction, VERSION,
};

pub const CLOSE: Close = Close {
    time_ms: 0,
    pace: None,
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
        Self::of_version(VERSION, accounts, era_size)
    }

    pub fn of_version(version: u8, accounts: u64, era_size: u64) -> Self {
        let funding = funding(funded(accounts), 10).unwrap();
        let network = TestNetwork::new(
            3,
            |it| (it.version, it.era_size) = (version, era_size),
            |_| funding,
        );
        let ledger = Ledger::from_genesis(network.genesis.clone(), funded(accounts)).unwrap();
        Self { network, ledger }
    }

    pub fn view(&self) -> &View {
        self.ledger.view()
    }

    /// A valid next transaction for the account, with no notes.
    pub fn next(&self, account: AccountId) -> IntentFields {
        let mut fields = opening_fields(account);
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

    /// Refers to the tip, and has the next block's version.
    pub fn transaction(&self, fields: &IntentFields) -> Transaction {
        let tip = self.view().header();
        match self.view().next_version() {
            FIRST_VERSION => version_1_transaction(&tip.network, fields, tip, 60),
            _ => transaction(self.intent(fields), tip),
        }
    }

    pub fn batch_by(&self, gateway: PublicKey, proved: &[(Transaction, PublicKey)]) -> Entry {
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
            .map(|fields| (self.transaction(fields), prover()))
            .collect();
        self.batch_by(gateway(), &proved)
    }

    pub fn directive(&self, directive: Directive) -> Entry {
        Entry::Directive(directive.sign(&self.network.genesis.network(), &self.network.authority))
    }

    pub fn open_register(&mut self) {
        self.close(&[self.opening()]);
    }

    pub fn opening(&self) -> Entry {
        self.directive(Directive::Amend(Amendment::opening(Vec::new()).into()))
    }

    pub fn close(&mut self, entries: &[Entry]) -> Vec<Verdict> {
        self.close_after(100, entries)
    }

    pub fn close_after(&mut self, elapsed_ms: u64, entries: &[Entry]) -> Vec<Verdict> {
        let (time_ms, interval_ms) = (self.view().header().time_ms, 125);
        let pace = Some(Pace {
            elapsed_ms,
            interval_ms,
        });
        let applied = self.ledger.apply(entries, &Close { time_ms, pace });
        applied.unwrap().verdicts.concat()
    }

    pub fn order(&mut self, transaction: &Transaction) -> Verdict {
        self.close(&[self.batch_by(gateway(), &[(transaction.clone(), prover())])])[0]
    }

    pub fn commit(&mut self, all: &[&IntentFields]) -> Vec<Verdict> {
        self.close(&[self.batch(all)])
    }

    pub fn idle(&mut self, blocks: u64) {
        for _ in 0..blocks {
            self.close(&[]);
        }
    }
}
