//! The audit passes an honest chain, and flags each kind of doctored one even when a majority of
//! replicas has signed it.

use tally_audit::{Auditor, HeldBack, Report, Violations};
use tally_ledger::{Ledger, Source, Verdict};
use tally_proof::{Batcher, Effort, Prover, Verifier};
use tally_protocol::testing::{
    TestNetwork, key, opening_fields, transaction, version_1_transaction,
};
use tally_protocol::{
    AccountId, Amendment, Block, Close, Control, Directive, Entry, FundedAccount, Grant, Hash,
    IntentFields, JudgedEntry, Keyring, Nullifier, Supply, Transaction,
};

const PROVER: u8 = 20;
const GATEWAY: u8 = 21;
const NOTE: Nullifier = Nullifier {
    era: 0,
    digest: Hash([9; 32]),
};

struct Chain {
    network: TestNetwork,
    ledger: Ledger,
    blocks: Vec<Block>,
}

impl Chain {
    fn new() -> Self {
        Self::on(TestNetwork::default())
    }

    fn on(network: TestNetwork) -> Self {
        let ledger = Ledger::from_genesis(network.genesis.clone(), Vec::new()).unwrap();
        Self {
            network,
            ledger,
            blocks: Vec::new(),
        }
    }

    fn opening(&self, account: u8) -> IntentFields {
        opening_fields(AccountId([account; 32]))
    }

    fn batch(&self, fields: &IntentFields) -> Entry {
        let intent = fields.encode(&self.network.genesis.network()).unwrap();
        self.batch_of(transaction(intent, self.ledger.view().header()))
    }

    fn version_1_batch(&self, fields: &IntentFields) -> Entry {
        let tip = self.ledger.view().header();
        self.batch_of(version_1_transaction(&tip.network, fields, tip, 60))
    }

    fn directive(&self, directive: Directive) -> Entry {
        Entry::Directive(directive.sign(&self.network.genesis.network(), &self.network.authority))
    }

    fn batch_of(&self, transaction: Transaction) -> Entry {
        let (genesis, network) = (&self.network.genesis, self.network.genesis.network());
        let certify = |grant, seed| self.network.certify(grant, &key(seed));
        let prover = Prover::new(genesis, key(PROVER), certify(Grant::Prover, PROVER));
        let proof = prover.prove(transaction.id(), Effort::Timer);
        let proved = Verifier::new(genesis.clone())
            .verify(transaction, &proof)
            .unwrap();
        let folder = Batcher::new(genesis, key(GATEWAY), certify(Grant::Gateway, GATEWAY));
        Entry::decode(&network, folder.fold(&[proved]).unwrap()).unwrap()
    }

    fn close(&mut self, entries: Vec<Entry>) -> &mut Block {
        self.close_from(&Source::Log { orders: Vec::new() }, entries)
    }

    fn close_from(&mut self, source: &Source, entries: Vec<Entry>) -> &mut Block {
        let close = Close {
            time_ms: 0,
            pace: None,
        };
        let applied = self.ledger.apply_from(source, &entries, &close).unwrap();
        let judged = |(entry, verdicts): (_, Vec<_>)| {
            JudgedEntry::new(entry, verdicts.iter().map(Verdict::is_ok))
        };
        let entries = entries
            .into_iter()
            .zip(applied.verdicts)
            .map(judged)
            .collect();
        self.blocks.push_mut(Block {
            signed: self.network.sign(applied.header),
            entries,
        })
    }

    fn commit(&mut self, fields: &IntentFields) -> &mut Block {
        self.close(vec![self.batch(fields)])
    }

    /// Has the block claim to have accepted a transaction that the rules reject.
    fn force(&mut self, fields: &IntentFields) -> Violations {
        self.force_batch(self.batch(fields))
    }

    fn force_batch(&mut self, batch: Entry) -> Violations {
        let judged = &mut self.close(vec![batch]).entries[0];
        assert!(!judged.is_accepted(0));
        judged.committed = vec![1];
        self.audit().violations
    }

    fn audit(&self) -> Report {
        let mut auditor = Auditor::new(self.network.keyring(), Vec::new()).unwrap();
        self.blocks
            .iter()
            .for_each(|block| auditor.check(block).unwrap());
        auditor.report().clone()
    }
}

fn wrong_block() -> Violations {
    Violations {
        wrong_blocks: 1,
        ..Violations::default()
    }
}

#[test]
fn an_honest_chain_is_clean_and_its_supply_adds_up() {
    let mut chain = Chain::new();
    let account = chain.network.keyring().issuer_account();
    let mint = IntentFields {
        account,
        supply: Supply::Mint(70),
        ..chain.opening(0)
    };
    let (nonce, old_commitment) = (2, mint.new_commitment);
    let redeem = IntentFields {
        nonce,
        old_commitment,
        supply: Supply::Redeem(20),
        ..mint.clone()
    };
    for fields in [&mint, &mint, &redeem] {
        chain.commit(fields);
    }
    let report = chain.audit();
    assert_eq!(report.findings, [""; 0]);
    assert_eq!(
        (report.transactions, report.rejected, report.accounts),
        (2, 1, 1)
    );
    assert_eq!(
        (report.minted, report.redeemed, report.supply),
        (70, 20, 50)
    );
}

#[test]
fn rejections_for_reservations_are_counted_with_what_became_of_their_nonces() {
    let mut chain = Chain::new();
    chain.close(vec![
        chain.directive(Directive::Amend(Amendment::opening(Vec::new()).into())),
    ]);
    let holding_back = Source::Block { rejected: vec![0] };
    for account in 1..=3 {
        chain.close_from(&holding_back, vec![chain.batch(&chain.opening(account))]);
    }
    chain.commit(&chain.opening(1));
    chain.commit(&IntentFields {
        nullifiers: vec![NOTE],
        ..chain.opening(2)
    });
    // This one breaks another rule.
    chain.commit(&chain.opening(2));
    let (report, expected) = (
        chain.audit(),
        HeldBack {
            rejections: 3,
            lost_to_a_rival: 1,
            committed_later: 1,
        },
    );
    assert!(report.is_clean());
    assert_eq!((report.rejected, report.held_back), (4, expected));
}

#[test]
fn a_note_spent_twice_is_flagged() {
    let mut chain = Chain::new();
    chain.commit(&IntentFields {
        nullifiers: vec![NOTE],
        ..chain.opening(1)
    });
    let found = chain.force(&IntentFields {
        nullifiers: vec![NOTE],
        ..chain.opening(2)
    });
    assert_eq!(
        found,
        Violations {
            notes_spent_twice: 1,
            ..wrong_block()
        }
    );
}

#[test]
fn a_broken_account_chain_is_flagged() {
    let mut chain = Chain::new();
    chain.commit(&chain.opening(1));
    let found = chain.force(&IntentFields {
        nonce: 2,
        ..chain.opening(1)
    });
    assert_eq!(
        found,
        Violations {
            broken_chains: 1,
            ..wrong_block()
        }
    );
}

fn stale() -> Violations {
    Violations {
        stale_committed: 1,
        ..wrong_block()
    }
}

#[test]
fn a_late_transaction_is_flagged() {
    let mut chain = Chain::new();
    let late = chain.batch(&chain.opening(1));
    (0..60).for_each(|_| _ = chain.close(Vec::new()));
    assert_eq!(chain.force_batch(late), stale());

    let mut chain = Chain::new();
    let deadline = chain.network.genesis.shortest_interval().as_millis() as u64 - 1;
    let late = IntentFields {
        deadline,
        ..chain.opening(1)
    };
    assert_eq!(chain.force(&late), stale());
}

#[test]
fn a_chain_audits_across_its_upgrade_and_a_restore_and_an_old_transaction_after_it_is_flagged() {
    let mut chain = Chain::on(TestNetwork::version_1());
    let (version, height) = (2, 2);
    let upgrade = chain.directive(Directive::Upgrade { version, height });
    chain.close(vec![upgrade, chain.version_1_batch(&chain.opening(1))]);
    chain.commit(&chain.opening(2));
    chain.close(vec![chain.directive(Directive::Restored { time_ms: 9 })]);
    let report = chain.audit();
    assert_eq!(report.findings, [""; 0]);
    assert_eq!((report.transactions, report.restores), (2, vec![3]));
    assert_eq!(
        chain.force_batch(chain.version_1_batch(&chain.opening(3))),
        stale()
    );
}

#[test]
fn a_revoked_key_counts_before_its_revocation_and_is_flagged_after() {
    let mut chain = Chain::new();
    let revoke = Directive::Revoke(key(PROVER).public());
    let revoke = revoke.sign(&chain.network.genesis.network(), &chain.network.authority);
    chain.close(vec![
        chain.batch(&chain.opening(1)),
        Entry::Directive(revoke),
    ]);
    assert!(chain.audit().is_clean());
    let found = chain.force(&chain.opening(2));
    assert_eq!(
        found,
        Violations {
            revoked_committed: 1,
            ..wrong_block()
        }
    );
}

#[test]
fn a_strangers_mint_is_flagged() {
    let mut chain = Chain::new();
    let found = chain.force(&IntentFields {
        supply: Supply::Mint(5),
        ..chain.opening(1)
    });
    assert_eq!(
        found,
        Violations {
            wrong_supplies: 2,
            ..wrong_block()
        }
    );
}

#[test]
fn a_wrong_root_is_flagged_though_a_majority_signed_it() {
    let mut chain = Chain::new();
    let mut header = chain.commit(&chain.opening(1)).signed.header.clone();
    header.account_root = Hash([5; 32]);
    chain.blocks[0].signed = chain.network.sign(header);
    let report = chain.audit();
    assert_eq!(report.violations, wrong_block());
    assert_eq!(
        report.findings,
        ["block 1: its account root is not what the rules give"]
    );
}

#[test]
fn a_forged_batch_proof_and_a_minoritys_block_proof_are_flagged() {
    let mut chain = Chain::new();
    let mut bytes = chain.batch(&chain.opening(1)).to_bytes().to_vec();
    let in_signature = bytes.len() - 20;
    bytes[in_signature] ^= 1;
    let forged = Entry::decode(&chain.network.genesis.network(), bytes.into()).unwrap();
    chain.close(vec![forged]);
    chain.close(Vec::new()).signed.attestations.pop();
    assert_eq!(
        chain.audit().violations,
        Violations {
            bad_proofs: 2,
            ..Violations::default()
        }
    );
}

#[test]
fn a_missing_block_or_another_funded_list_stops_the_audit() {
    let mut chain = Chain::new();
    chain.close(Vec::new());
    chain.close(Vec::new());
    let genesis = chain.network.genesis;
    assert!(
        Auditor::new(Keyring::new(genesis.clone()), Vec::new())
            .unwrap()
            .check(&chain.blocks[1])
            .is_err()
    );
    let stranger = FundedAccount {
        account: AccountId([1; 32]),
        commitment: Hash([1; 32]),
    };
    assert!(Auditor::new(Keyring::new(genesis), vec![stranger]).is_err());
}

#[test]
fn a_transaction_that_a_control_forbids_is_flagged() {
    let account = AccountId([1; 32]);
    for control in [
        Control::Freeze(account),
        Control::RequirePermits(true),
        Control::Ceiling(Some(9)),
    ] {
        let mut chain = Chain::new();
        let mut fields = chain.opening(1);
        if let Control::Ceiling(_) = control {
            (fields.account, fields.supply) =
                (chain.network.keyring().issuer_account(), Supply::Mint(10));
        }
        chain.close(vec![
            chain.directive(Directive::Control { serial: 1, control }),
        ]);
        assert_eq!(chain.audit().orders, [(1, control.to_string())]);
        assert_eq!(chain.force(&fields).forbidden_committed, 1, "{control}");
    }
}

#[test]
fn a_block_proved_by_a_removed_key_is_flagged() {
    let mut chain = Chain::new();
    let mut charter = chain.network.genesis.first_charter();
    let mut members = charter.replicas.clone();
    (charter.serial, members[0].key) = (1, charter.add_key(key(99).public()).unwrap());
    charter.set_replicas(members);
    chain.close(Vec::new());
    chain.close(vec![chain.directive(Directive::Charter(charter.into()))]);
    assert_eq!(
        chain.audit().findings,
        ["block 2: its proof rests on a key that had been removed"]
    );
}
