//! One test for each rule of judging.

use tally_ledger::{ApplyError, FundingError, Ledger, Outlook};
use tally_protocol::testing::{key, transaction, version_1_transaction};
use tally_protocol::{Close, Directive, Entry, Hash, IntentFields, NeverReason, Rejection, Supply};

use crate::support::{CLOSE, Chain, account, funded, gateway, notes, nullifier, prover};

fn chain() -> Chain {
    Chain::new(4, 8)
}

fn outlook(chain: &Chain, fields: &IntentFields) -> Outlook {
    chain.view().outlook(&chain.intent(fields)).unwrap()
}

fn upgrade(chain: &Chain, version: u8, height: u64) -> Entry {
    chain.directive(Directive::Upgrade { version, height })
}

#[test]
fn reference_plus_60_commits_and_reference_plus_61_never_does() {
    for (version, after) in [
        (1, Outlook::Never(NeverReason::Expired)),
        (2, Outlook::Possible),
    ] {
        let mut chain = Chain::of_version(version, 4, 8);
        let [in_time, late] = [0, 1].map(|payer| chain.transaction(&chain.next(account(payer))));
        chain.idle(59);
        assert_eq!(
            chain.view().outlook(&late.intent).unwrap(),
            Outlook::Possible
        );
        assert_eq!(chain.order(&in_time), Ok(()));
        assert_eq!(chain.view().outlook(&late.intent).unwrap(), after);
        assert_eq!(chain.order(&late), Err(Rejection::Expired));
    }
}

#[test]
fn an_intent_outlives_its_reference_and_commits_once_under_any() {
    let mut chain = chain();
    let fields = chain.next(account(0));
    let first = chain.transaction(&fields);
    chain.idle(60);
    assert_eq!(chain.order(&first), Err(Rejection::Expired));
    assert_eq!(chain.commit(&[&fields]), [Ok(())]);
    assert_eq!(chain.commit(&[&fields]), [Err(Rejection::StaleAccount)]);
}

#[test]
fn a_block_at_the_deadline_commits_and_one_a_millisecond_later_never_does() {
    let mut chain = chain();
    let [in_time, late] = [(0, 500), (1, 499)].map(|(payer, deadline)| IntentFields {
        deadline,
        ..chain.next(account(payer))
    });
    chain.close_after(498, &[]);
    assert_eq!(outlook(&chain, &late), Outlook::Possible);
    let verdicts = chain.close_after(2, &[chain.batch(&[&in_time, &late])]);
    assert_eq!(verdicts, [Ok(()), Err(Rejection::PastDeadline)]);
    assert_eq!(outlook(&chain, &late), Outlook::Never(NeverReason::Expired));
}

#[test]
fn never_at_the_deadline_holds_even_if_the_next_close_says_that_no_time_has_passed() {
    let mut chain = chain();
    let late = IntentFields {
        deadline: 500,
        ..chain.next(account(0))
    };
    chain.close_after(500, &[]);
    assert_eq!(outlook(&chain, &late), Outlook::Never(NeverReason::Expired));
    let verdicts = chain.close_after(0, &[chain.batch(&[&late])]);
    assert_eq!(verdicts, [Err(Rejection::PastDeadline)]);
}

#[test]
fn an_earlier_expiry_is_kept_to() {
    let mut chain = Chain::of_version(1, 4, 8);
    let tip = chain.view().header();
    let brief = version_1_transaction(&tip.network, &chain.next(account(0)), tip, 2);
    chain.idle(2);
    assert_eq!(chain.order(&brief), Err(Rejection::Expired));
}

#[test]
fn the_reference_block_must_be_an_ancestor() {
    for (version, on_a_fork) in [
        (1, Outlook::Never(NeverReason::UnknownReference)),
        (2, Outlook::Possible),
    ] {
        let mut chain = Chain::of_version(version, 4, 8);
        let (mut fork, mut ahead) = (
            Chain::of_version(version, 4, 8),
            Chain::of_version(version, 4, 8),
        );
        chain.idle(1);
        fork.commit(&[&fork.next(account(3))]);
        ahead.idle(2);
        let [forked, own_block] = [fork, ahead].map(|it| it.transaction(&it.next(account(0))));
        assert_eq!(chain.view().outlook(&forked.intent).unwrap(), on_a_fork);
        let early = chain.view().outlook(&own_block.intent).unwrap();
        assert_eq!(early, Outlook::Possible, "this replica may be behind");
        let batch = chain.batch_by(gateway(), &[(forked, prover()), (own_block, prover())]);
        assert_eq!(chain.close(&[batch]), [Err(Rejection::UnknownReference); 2]);
    }
}

#[test]
fn each_block_takes_only_its_own_version_and_the_clock_goes_on_across_an_upgrade() {
    let mut chain = Chain::of_version(1, 4, 8);
    let old = [0, 1].map(|payer| chain.transaction(&chain.next(account(payer))));
    let new = transaction(chain.intent(&chain.next(account(2))), chain.view().header());
    chain.close(&[upgrade(&chain, 2, 4)]);
    assert_eq!(chain.view().planned_upgrade(), Some((4, 2)));
    assert_eq!(chain.order(&new), Err(Rejection::WrongVersion));
    let outlook = |chain: &Chain, intent| chain.view().outlook(intent).unwrap();
    assert_eq!(outlook(&chain, &new.intent), Outlook::Possible);
    assert_eq!(outlook(&chain, &old[1].intent), Outlook::Possible);
    assert_eq!(chain.order(&old[0]), Ok(()));

    assert_eq!(
        outlook(&chain, &old[1].intent),
        Outlook::Never(NeverReason::Expired)
    );
    assert_eq!(chain.order(&new), Ok(()));
    let header = chain.view().header();
    assert_eq!((header.version, header.clock_ms), (2, 3 * 125 + 100));
    assert_eq!(chain.view().planned_upgrade(), None);
    chain.close(&[upgrade(&chain, 1, 6)]);
    assert_eq!(chain.order(&old[1]), Err(Rejection::WrongVersion));
    assert_eq!(
        outlook(&chain, &old[0].intent),
        Outlook::NonceUsed { blocks: 3..=3 }
    );
}

#[test]
fn a_restore_shows_in_every_later_header() {
    let mut chain = chain();
    for (ordered, shown) in [(70, 70), (50, 70), (90, 90)] {
        chain.close(&[chain.directive(Directive::Restored { time_ms: ordered })]);
        assert_eq!(chain.view().header().restored_ms, shown);
        chain.idle(1);
        assert_eq!(chain.view().header().restored_ms, shown);
    }
}

#[test]
fn of_two_spends_of_one_note_the_first_wins_and_blocks_go_on() {
    let mut chain = chain();
    let note = nullifier(0, 1);
    let [first, second, third] = [0, 1, 2].map(|payer| chain.spend(payer, &[note]));
    let neighbour = chain.next(account(3));
    let verdicts = chain.close(&[chain.batch(&[&first]), chain.batch(&[&second, &neighbour])]);
    assert_eq!(verdicts, [Ok(()), Err(Rejection::NoteSpent), Ok(())]);
    assert_eq!(
        outlook(&chain, &second),
        Outlook::Never(NeverReason::NoteSpent(note))
    );
    assert_eq!(chain.commit(&[&third]), [Err(Rejection::NoteSpent)]);
    assert_eq!(chain.view().spent_at(&note).unwrap(), Some(1));
}

#[test]
fn of_two_transactions_on_one_state_the_first_wins() {
    let mut chain = chain();
    let first = chain.next(account(0));
    let second = IntentFields {
        new_commitment: Hash([2; 32]),
        ..first.clone()
    };
    let verdicts = chain.close(&[chain.batch(&[&first]), chain.batch(&[&second, &first])]);
    assert_eq!(
        verdicts,
        [
            Ok(()),
            Err(Rejection::StaleAccount),
            Err(Rejection::StaleAccount)
        ]
    );
    assert_eq!(
        outlook(&chain, &first),
        Outlook::NonceUsed { blocks: 1..=1 }
    );
    assert_eq!(
        outlook(&chain, &second),
        Outlook::Never(NeverReason::NonceTaken)
    );
}

#[test]
fn the_right_nonce_on_another_commitment_is_rejected() {
    let mut chain = chain();
    let wrong = IntentFields {
        old_commitment: Hash([2; 32]),
        ..chain.next(account(0))
    };
    let reopening = IntentFields {
        old_commitment: Hash::ZERO,
        ..chain.next(account(1))
    };
    let skipping = IntentFields {
        nonce: 2,
        ..chain.next(account(2))
    };
    assert_eq!(
        outlook(&chain, &wrong),
        Outlook::Never(NeverReason::WrongState)
    );
    assert_eq!(
        chain.commit(&[&wrong, &reopening, &skipping]),
        [Err(Rejection::StaleAccount); 3]
    );
}

#[test]
fn a_rejected_transaction_spends_none_of_its_notes() {
    let mut chain = chain();
    let (contested, safe) = (nullifier(0, 1), nullifier(0, 2));
    let (winner, loser) = (
        chain.spend(0, &[contested]),
        chain.spend(1, &[safe, contested]),
    );
    let verdicts = chain.commit(&[&winner, &loser, &chain.spend(1, &[safe])]);
    assert_eq!(verdicts, [Ok(()), Err(Rejection::NoteSpent), Ok(())]);
}

#[test]
fn a_note_of_an_era_that_has_not_begun_cannot_be_spent() {
    let mut chain = chain();
    let fill_era = IntentFields {
        outputs: notes(8),
        ..chain.next(account(0))
    };
    let early = chain.spend(1, &[nullifier(1, 1)]);
    let absurd = chain.spend(2, &[nullifier(u32::MAX, 1)]);
    assert_eq!(
        chain.commit(&[&fill_era, &early]),
        [Ok(()), Err(Rejection::UnknownEra)]
    );
    assert_eq!(
        chain.commit(&[&early, &absurd]),
        [Ok(()), Err(Rejection::UnknownEra)]
    );
}

#[test]
fn a_revocation_counts_from_its_place_in_the_log() {
    for (key, rejection) in [
        (prover(), Rejection::RevokedProver),
        (gateway(), Rejection::RevokedGateway),
    ] {
        let mut chain = chain();
        let (before, after) = (chain.next(account(0)), chain.next(account(1)));
        let revoke = chain.directive(Directive::Revoke(key));
        let verdicts = chain.close(&[chain.batch(&[&before]), revoke, chain.batch(&[&after])]);
        assert_eq!(verdicts, [Ok(()), Err(rejection)]);
        assert_eq!(chain.commit(&[&after]), [Err(rejection)]);
        assert_eq!(
            outlook(&chain, &after),
            Outlook::Possible,
            "another key can prove it"
        );
    }
}

#[test]
fn only_the_authority_gives_directives() {
    let mut chain = chain();
    let forged = Directive::Revoke(prover()).sign(&chain.network.genesis.network(), &key(99));
    let payment = chain.batch(&[&chain.next(account(0))]);
    assert_eq!(chain.close(&[Entry::Directive(forged), payment]), [Ok(())]);
}

#[test]
fn only_the_issuer_changes_the_supply_and_it_never_wraps() {
    let mut chain = chain();
    let issuer = chain.network.keyring().issuer_account();
    for (account, supply, verdict, after) in [
        (account(0), Supply::Mint(1), Err(Rejection::Supply), 40),
        (issuer, Supply::Redeem(41), Err(Rejection::Supply), 40),
        (
            issuer,
            Supply::Mint(u64::MAX - 39),
            Err(Rejection::Supply),
            40,
        ),
        (issuer, Supply::Mint(u64::MAX - 40), Ok(()), u64::MAX),
        (issuer, Supply::Redeem(u64::MAX), Ok(()), 0),
    ] {
        assert_eq!(
            chain.commit(&[&IntentFields {
                supply,
                ..chain.next(account)
            }]),
            [verdict]
        );
        assert_eq!(chain.view().header().supply, after);
    }
}

#[test]
fn an_upgrade_to_unknown_rules_stops_the_ledger_at_that_height() {
    let mut chain = chain();
    chain.close(&[upgrade(&chain, 3, 3)]);
    chain.idle(1);
    let stopped = chain.ledger.apply(&[], &CLOSE);
    assert!(matches!(
        stopped,
        Err(ApplyError::UnknownRules {
            version: 3,
            height: 3
        })
    ));
    assert_eq!(chain.view().height(), 2);
}

#[test]
fn an_upgrade_that_is_late_or_called_off_changes_nothing() {
    let mut chain = Chain::of_version(1, 4, 8);
    let [late, planned, called_off] =
        [(2, 1), (2, 3), (1, 3)].map(|(version, height)| upgrade(&chain, version, height));
    chain.close(&[late, planned.clone(), called_off, planned]);
    assert_eq!(chain.view().planned_upgrade(), None);
    chain.idle(3);
    assert_eq!(
        (chain.view().height(), chain.view().header().version),
        (4, 1)
    );
}

#[test]
fn a_blocks_time_goes_back_only_by_over_a_minute() {
    let mut chain = chain();
    let later = chain.view().header().time_ms + 500;
    let mut close = |time_ms| {
        chain
            .ledger
            .apply(&[], &Close { time_ms, ..CLOSE })
            .unwrap()
            .header
            .time_ms
    };
    assert_eq!(close(later), later);
    assert_eq!(close(later - 100), later);
    assert_eq!(close(later - 60_000), later);
    assert_eq!(close(later - 60_001), later - 60_001);
}

#[test]
fn genesis_takes_only_its_own_funded_accounts() {
    let open = |rows| Ledger::from_genesis(chain().network.genesis, rows).err();
    assert_eq!(open(funded(3)), Some(FundingError::Mismatch));
    assert_eq!(
        open([funded(4), funded(1)].concat()),
        Some(FundingError::Repeated)
    );
}
