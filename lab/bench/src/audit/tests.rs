//! An honest run, doctored one way at a time.

use tally_protocol::{
    Header, IntentFields, JudgedEntry, Nullifier,
    testing::{TestNetwork, key, opening_fields, transaction},
};

use super::*;
use crate::{
    plan::{Kind, Payment},
    record::{Evidence, InflictedFault, Row},
    workload::{Action, Target},
};

const PAYER: WalletId = 1000;
const PAYEE: WalletId = 1001;
const OPENING: u64 = 500;
const POOL: u8 = 50;
const BLOCKS: u64 = 100;

/// The payer pays 7 in block 1, and the payee claims it in block 2.
struct Case {
    network: TestNetwork,
    /// With its height and the seed of its prover's key.
    chain: Vec<(u64, u8, Intent)>,
    record: Record,
    /// What the second replica serves in place of block 1.
    second_copy: fn(Block) -> Option<Block>,
    /// The ms between a block and its parent, by its height.
    gap_before: fn(u64) -> u64,
    clock_error: fn(u64) -> i64,
}

impl Case {
    fn new() -> Self {
        let funding = tally_protocol::Funding {
            accounts: 2,
            opening_balance: OPENING,
            account_root: Hash::ZERO,
        };
        let network = TestNetwork::new(3, |_| {}, |_| funding);
        let row = Row {
            tap: Some(0),
            attempts: 1,
            deadline: 16_000,
            receipt: Some(300),
            claim_receipt: Some(600),
            ..Row::default()
        };
        let beliefs = [(PAYER, OPENING - 7), (PAYEE, OPENING + 7)];
        let beliefs = beliefs
            .map(|(wallet, balance)| Belief {
                wallet,
                nonce: 1,
                balance,
            })
            .into();
        let record = Record {
            start_unix_ms: network.genesis.header().time_ms,
            gateways: 2,
            rows: vec![row],
            evidence: Evidence {
                beliefs,
                ..Evidence::default()
            },
            ..Record::default()
        };
        let mut case = Self {
            network,
            chain: Vec::new(),
            record,
            second_copy: Some,
            gap_before: |_| 250,
            clock_error: |_| 0,
        };
        let payment = case.commit(1, PAYER, |_| {});
        let claim = case.commit(2, PAYEE, |fields| fields.nullifiers.push(nullifier()));
        case.record.evidence.built = vec![
            built(payment, PAYER, &[0], &[]),
            built(claim, PAYEE, &[], &[0]),
        ];
        case.record.evidence.receipts = vec![(payment, 1), (claim, 2)];
        case
    }

    /// The wallet's first transaction, unless `alter` makes it another.
    fn commit(
        &mut self,
        height: u64,
        wallet: WalletId,
        alter: impl FnOnce(&mut IntentFields),
    ) -> Fingerprint {
        let genesis = &self.network.genesis;
        let mut fields = opening_fields(AccountId([wallet as u8; 32]));
        alter(&mut fields);
        let intent = fields.encode(&genesis.network()).unwrap();
        let id = intent.id().into();
        self.chain.push((height, POOL, intent));
        id
    }

    fn audit(&self) -> Findings {
        let workload = Workload::parse("rate = [[0, 1], [10, 1]]\ngive_up_s = 15", &[]).unwrap();
        let payment = Payment {
            method: crate::plan::Method::Push,
            kind: Kind::Rate,
            payer: PAYER,
            payee: PAYEE,
            amount: 7,
            at: Some(0),
            claim_after: Some(0),
            reclaim_after: None,
            second_device: None,
            respend: None,
            forgeries: 0,
        };
        let (plan, genesis) = (
            Plan {
                payments: vec![payment],
                stale: Vec::new(),
            },
            &self.network.genesis,
        );
        let (mut audit, mut header) = (
            Audit::new(&workload, &plan, &self.record, genesis, &[]),
            genesis.header(),
        );
        let mut time_ms = header.time_ms;
        for height in 1..=BLOCKS {
            time_ms += (self.gap_before)(height);
            header = Header {
                parent: header.hash(),
                height,
                clock_ms: time_ms - genesis.header().time_ms,
                interval_ms: 250,
                time_ms: time_ms.strict_add_signed((self.clock_error)(height)),
                ..header
            };
            let batch = |(_, prover, intent): &(u64, u8, Intent)| {
                let (network, prover) = (genesis.network(), key(*prover).public());
                let bytes = tally_protocol::Batch::encode(
                    &network,
                    &prover,
                    [(&transaction(intent.clone(), &genesis.header()), &prover)].into_iter(),
                    |_| vec![],
                );
                JudgedEntry::new(Entry::decode(&network, bytes.unwrap()).unwrap(), [true])
            };
            let entries = self
                .chain
                .iter()
                .filter(|entry| entry.0 == height)
                .map(batch)
                .collect();
            let block = Block {
                signed: self.network.sign(header.clone()),
                entries,
            };
            let second = if height == 1 {
                (self.second_copy)(block.clone())
            } else {
                Some(block.clone())
            };
            audit.add_copies(&[Some(block), second]);
        }
        audit.finish()
    }
}

fn nullifier() -> Nullifier {
    Nullifier {
        era: 0,
        digest: Hash([7; 32]),
    }
}

fn built(id: Fingerprint, wallet: WalletId, pays: &[u32], consumes: &[u32]) -> Built {
    Built {
        id,
        wallet,
        pays: pays.into(),
        consumes: consumes.into(),
    }
}

fn second_transaction(fields: &mut IntentFields) {
    (fields.nonce, fields.old_commitment) = (2, fields.new_commitment);
}

/// The doctored run must show this one count, and no other.
#[track_caller]
fn assert_fires(counter: &str, expected: u64, doctor: impl FnOnce(&mut Case)) {
    let mut case = Case::new();
    doctor(&mut case);
    let mut wanted = serde_json::json!(Violations::default());
    *wanted.get_mut(counter).unwrap() = expected.into();
    assert_eq!(serde_json::json!(case.audit().violations), wanted);
}

/// Leaves the payment out of the chain, with no outcome at its wallet.
fn lose_everything(case: &mut Case) {
    case.chain.clear();
    case.record.evidence = Evidence::default();
    (
        case.record.rows[0].receipt,
        case.record.rows[0].claim_receipt,
    ) = (None, None);
}

#[test]
fn an_honest_run_is_clean() {
    let findings = Case::new().audit();
    assert!(findings.violations.is_clean());
    assert_eq!(
        findings.fates,
        [Fate {
            commits: 1,
            height: 1,
            consumer: Some(PAYEE)
        }]
    );
    assert_eq!(
        findings
            .blocks
            .iter()
            .map(|block| block.pool_committed)
            .sum::<u32>(),
        2
    );
}

#[test]
fn a_repeated_nullifier_is_a_note_spent_twice() {
    assert_fires("notes_spent_twice", 1, |case| {
        _ = case.commit(3, 5, |fields| fields.nullifiers.push(nullifier()))
    });
}

#[test]
fn a_note_consumed_twice_under_different_nullifiers_is_caught_and_makes_money() {
    let mut case = Case::new();
    let reclaim = case.commit(3, PAYER, second_transaction);
    case.record
        .evidence
        .built
        .push(built(reclaim, PAYER, &[], &[0]));
    let expected = Violations {
        notes_spent_twice: 1,
        value_drift: 7,
        ..Violations::default()
    };
    assert_eq!(case.audit().violations, expected);
}

#[test]
fn a_wrong_nonce_or_old_commitment_breaks_the_chain() {
    assert_fires("broken_chains", 1, |case| {
        _ = case.commit(3, PAYER, |fields| fields.nonce = 2)
    });
    assert_fires("broken_chains", 1, |case| {
        _ = case.commit(3, PAYER, |it| it.old_commitment = it.new_commitment)
    });
    assert_fires("broken_chains", 1, |case| {
        _ = case.commit(3, 5, |fields| fields.old_commitment = Hash([5; 32]))
    });
}

#[test]
fn a_payment_in_two_transactions_is_committed_twice() {
    assert_fires("payments_committed_twice", 1, |case| {
        let again = case.commit(3, PAYER, second_transaction);
        case.record
            .evidence
            .built
            .push(built(again, PAYER, &[0], &[]));
    });
}

#[test]
fn a_receipt_that_the_ledger_does_not_bear_out_is_missing() {
    assert_fires("receipts_missing", 1, |case| {
        case.record.evidence.receipts[0].1 = 2
    });
    assert_fires("receipts_missing", 1, |case| {
        lose_everything(case);
        case.record.rows[0].receipt = Some(300);
    });
}

#[test]
fn a_commit_after_either_kind_of_never_is_caught() {
    assert_fires("commits_after_failure", 1, |case| {
        case.record.rows[0].failed = Some(100)
    });
    assert_fires("commits_after_failure", 1, |case| {
        case.record
            .evidence
            .nevers
            .push(case.chain[0].2.id().into())
    });
}

#[test]
fn a_forgery_is_known_by_its_id_or_by_its_prover() {
    assert_fires("forged_committed", 1, |case| {
        let forged = case.commit(3, 5, |_| {});
        case.record.evidence.forged.push(forged);
    });
    assert_fires("forged_committed", 1, |case| {
        case.chain[0].1 = POOL + 1;
        case.record
            .evidence
            .forger_keys
            .insert(key(POOL + 1).public());
    });
}

#[test]
fn a_transaction_is_stale_from_the_block_after_its_expiry() {
    assert_fires("stale_committed", 0, |case| _ = case.commit(60, 5, |_| {}));
    assert_fires("stale_committed", 1, |case| _ = case.commit(61, 5, |_| {}));
    assert_fires("stale_committed", 1, |case| {
        case.record.evidence.stale.push(case.chain[0].2.id().into())
    });
}

#[test]
fn a_transaction_is_stale_from_a_millisecond_after_its_deadline() {
    for (deadline, stale) in [(1000, 0), (999, 1)] {
        assert_fires("stale_committed", stale, |case| {
            _ = case.commit(4, 5, |fields| fields.deadline = deadline)
        });
    }
}

#[test]
fn a_header_that_is_not_in_the_final_chain_is_a_forked_read() {
    for height in [3, BLOCKS + 1] {
        assert_fires("backward_or_forked_reads", 1, |case| {
            _ = case.record.evidence.headers.insert((height, Hash::ZERO))
        });
    }
    assert_fires("backward_or_forked_reads", 2, |case| {
        case.record.evidence.bad_answers = 2
    });
}

#[test]
fn a_missing_or_different_block_is_a_disagreement() {
    assert_fires("replica_disagreements", 1, |case| {
        case.second_copy = |_| None
    });
    assert_fires("replica_disagreements", 1, |case| {
        case.second_copy = |block| {
            Some(Block {
                entries: vec![],
                ..block
            })
        }
    });
    assert_fires("replica_disagreements", 1, |case| {
        case.second_copy = |mut block| {
            block.signed.header.account_root = Hash([1; 32]);
            Some(block)
        };
    });
}

#[test]
fn balances_that_are_off_drift_even_if_they_cancel_out() {
    assert_fires("value_drift", 6, |case| {
        case.record.evidence.beliefs[0].balance += 3;
        case.record.evidence.beliefs[1].balance -= 3;
    });
}

/// The payment must be known to have failed at `due`, and no later.
#[track_caller]
fn assert_failure_due_at(due: u32, doctor: impl Fn(&mut Case)) {
    for late in [0_u32, 1] {
        assert_fires("unresolved_payments", late.into(), |case| {
            lose_everything(case);
            doctor(case);
            case.record.rows[0].failed = Some(due + late);
        });
    }
}

#[test]
fn a_wallet_has_five_seconds_to_learn_of_a_commit() {
    for (receipt, late) in [(5250, 0), (5251, 1)] {
        assert_fires("unresolved_payments", late, |case| {
            case.record.rows[0].receipt = Some(receipt)
        });
    }
}

#[test]
fn a_wallet_has_five_seconds_from_the_first_block_past_its_deadline() {
    assert_failure_due_at(21_250, |_| {});
    // It gives up only at 15 s, and may try again until then.
    assert_failure_due_at(20_000, |case| case.record.rows[0].deadline = 13_000);
    assert_failure_due_at(27_000, |case| {
        case.record.rows[0].dropped_until = Some(22_000)
    });
    assert_fires("unresolved_payments", 1, lose_everything);
}

#[test]
fn a_wallet_that_says_expired_within_five_seconds_has_sixty_to_say_failed() {
    for (expired, failed, late) in [
        (21_250, 76_250, 0),
        (21_251, 30_000, 1),
        (21_250, 76_251, 1),
    ] {
        assert_fires("unresolved_payments", late, |case| {
            lose_everything(case);
            case.record.rows[0].expired = Some(expired);
            case.record.rows[0].failed = Some(failed);
        });
    }
}

#[test]
fn a_commit_of_a_try_that_was_called_expired_is_caught() {
    assert_fires("commits_after_failure", 1, |case| {
        case.record.rows[0].expired = Some(100)
    });
}

#[test]
fn the_five_seconds_stop_while_the_ledger_is_down_and_at_no_other_time() {
    let is_due_at = |gap_before: fn(u64) -> u64, dropped_until, due| {
        assert_failure_due_at(due, |case| {
            case.gap_before = gap_before;
            case.record.rows[0].deadline = 14_999;
            case.record.rows[0].dropped_until = dropped_until;
        });
    };
    // Down from 17 s, a second after block 64, until 26 s.
    let outage = |height| if height == 65 { 10_000 } else { 250 };
    is_due_at(outage, None, 29_000);
    is_due_at(outage, Some(20_000), 31_000);
    is_due_at(outage, Some(27_000), 32_000);
    let later_outage = |height| if height == 77 { 10_000 } else { 250 };
    is_due_at(later_outage, None, 20_000);
    let slow_blocks = |height| if height > 60 { 1000 } else { 250 };
    is_due_at(slow_blocks, None, 20_000);
}

#[test]
fn the_five_seconds_stop_while_faults_hold_every_gateway() {
    let pause = |at_ms, until| InflictedFault {
        at_ms,
        role: Target::FrontDoor,
        action: Action::Pause,
        hit: String::new(),
        gateways: vec![u32::from(at_ms > 16_000)],
        replica: None,
        undone_ms: Some(until),
    };
    assert_failure_due_at(21_250, |case| {
        case.record.faults = vec![pause(16_000, 18_000), pause(18_000, 22_000)]
    });
    assert_failure_due_at(22_250, |case| {
        case.record.faults = vec![pause(16_000, 19_000), pause(18_000, 22_000)]
    });
    let excuse_nothing: [fn(&mut InflictedFault); 3] = [
        |fault| fault.action = Action::Slow,
        |fault| fault.gateways = vec![0],
        |fault| fault.undone_ms = None,
    ];
    for change in excuse_nothing {
        assert_failure_due_at(21_250, |case| {
            case.record.faults = vec![pause(16_000, 19_000), pause(18_000, 22_000)];
            case.record.faults.iter_mut().for_each(change);
        });
    }
}

#[test]
fn deadlines_hold_again_once_the_clocks_are_put_right() {
    let ahead: fn(u64) -> i64 = |height| 3_600_000 * i64::from((10..30).contains(&height));
    let behind: fn(u64) -> i64 = |height| -3_600_000 * i64::from((10..30).contains(&height));
    for clock_error in [ahead, behind] {
        assert_failure_due_at(21_250, |case| case.clock_error = clock_error);
    }
}

#[test]
fn an_answer_that_an_outage_excuses_is_still_late_by_the_clock() {
    for (receipt, late) in [(5250, 0), (5251, 1)] {
        let mut case = Case::new();
        case.gap_before = |height| if height == 5 { 10_000 } else { 250 };
        case.record.rows[0].receipt = Some(receipt);
        let found = case.audit();
        assert!(found.violations.is_clean());
        assert_eq!(found.late_by_the_clock, late);
    }
}

#[test]
fn what_only_the_replay_finds_fails_the_audit_too() {
    let mut violations = Violations::default();
    violations.include(&tally_audit::Violations {
        wrong_blocks: 1,
        bad_proofs: 2,
        ..Default::default()
    });
    assert_eq!(
        (
            violations.replica_disagreements,
            violations.forged_committed
        ),
        (1, 2)
    );
}

#[test]
fn a_funded_account_is_found_however_the_ids_are_spread() {
    let hashed = |it: u32| tally_protocol::Namespace::WalletKey.hash(&it).0;
    let crowded =
        |it: u32| std::array::from_fn(|i| if i < 28 { 9 } else { it.to_be_bytes()[i - 28] });
    for id in [hashed as fn(u32) -> [u8; 32], crowded] {
        let row = |it: u32| FundedAccount {
            account: AccountId(id(2 * it)),
            commitment: EMPTY_COMMITMENT,
        };
        let mut funded = Vec::from_iter((0..3000).map(row));
        funded.sort_by_key(|it| it.account);
        for number in 0..6000 {
            let account = AccountId(id(number));
            let found = find(&funded, &account).map(|it| it.account);
            assert_eq!(found, (number % 2 == 0).then_some(account));
        }
        assert!(find(&[], &AccountId(id(0))).is_none());
    }
}
