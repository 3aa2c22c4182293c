//! One test for each rule of judging.

use tally_ledger::{ApplyError, FundingError, Ledger, Outlook};
use tally_protocol::testing::key;
use tally_protocol::{Directive, Entry, Hash, IntentFields, NeverReason, Rejection, Supply};

use crate::support::{Chain, account, funded, gateway, notes, nullifier, prover};

fn chain() -> Chain {
    Chain::new(4, 8)
}

fn outlook(chain: &Chain, fields: &IntentFields) -> Outlook {
    chain.view().outlook(&chain.intent(fields)).unwrap()
}

#[test]
fn reference_plus_60_commits_and_reference_plus_61_never_does() {
    let mut chain = chain();
    let (in_time, late) = (chain.next(account(0)), chain.next(account(1)));
    chain.idle(59);
    assert_eq!(outlook(&chain, &late), Outlook::Possible);
    assert_eq!(chain.commit(&[&in_time]), [Ok(())]);
    assert_eq!(outlook(&chain, &late), Outlook::Never(NeverReason::Expired));
    assert_eq!(chain.commit(&[&late]), [Err(Rejection::Expired)]);
}

#[test]
fn an_earlier_expiry_is_kept_to() {
    let mut chain = chain();
    let brief = IntentFields {
        expiry: 2,
        ..chain.next(account(0))
    };
    chain.idle(2);
    assert_eq!(chain.commit(&[&brief]), [Err(Rejection::Expired)]);
}

#[test]
fn the_reference_block_must_be_an_ancestor() {
    let mut chain = chain();
    let forked = IntentFields {
        reference_hash: Hash([1; 32]),
        ..chain.next(account(0))
    };
    let own_block = IntentFields {
        reference_height: 1,
        ..chain.next(account(1))
    };
    assert_eq!(
        outlook(&chain, &forked),
        Outlook::Never(NeverReason::UnknownReference)
    );
    assert_eq!(
        outlook(&chain, &own_block),
        Outlook::Possible,
        "this replica may be behind"
    );
    assert_eq!(
        chain.commit(&[&forked, &own_block]),
        [Err(Rejection::UnknownReference); 2]
    );
}

#[test]
fn of_two_spends_of_one_note_the_first_wins_and_blocks_go_on() {
    let mut chain = chain();
    let note = nullifier(0, 1);
    let [first, second, third] = [0, 1, 2].map(|payer| chain.spend(payer, &[note]));
    let neighbour = chain.next(account(3));
    let verdicts = chain.seal(&[chain.batch(&[&first]), chain.batch(&[&second, &neighbour])]);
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
    let verdicts = chain.seal(&[chain.batch(&[&first]), chain.batch(&[&second, &first])]);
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
        let verdicts = chain.seal(&[chain.batch(&[&before]), revoke, chain.batch(&[&after])]);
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
    assert_eq!(chain.seal(&[Entry::Directive(forged), payment]), [Ok(())]);
}

#[test]
fn only_the_issuer_changes_the_supply_and_it_never_wraps() {
    let mut chain = chain();
    let issuer = chain.network.genesis.issuer_account();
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
    chain.seal(&[chain.directive(Directive::Upgrade {
        version: 2,
        height: 3,
    })]);
    chain.idle(1);
    let stopped = chain.ledger.apply(&[], 0);
    assert!(matches!(
        stopped,
        Err(ApplyError::UnknownRules {
            version: 2,
            height: 3
        })
    ));
    assert_eq!(chain.view().height(), 2);
}

#[test]
fn an_upgrade_that_is_late_or_called_off_changes_nothing() {
    let mut chain = chain();
    let [late, planned, called_off] = [(2, 1), (2, 3), (1, 3)]
        .map(|(version, height)| chain.directive(Directive::Upgrade { version, height }));
    chain.seal(&[late, planned.clone(), called_off, planned]);
    chain.idle(3);
    assert_eq!(chain.view().height(), 4);
}

#[test]
fn a_blocks_time_goes_back_only_by_over_a_minute() {
    let mut chain = chain();
    let later = chain.view().header().time_ms + 500;
    let mut seal = |time_ms| chain.ledger.apply(&[], time_ms).unwrap().header.time_ms;
    assert_eq!(seal(later), later);
    assert_eq!(seal(later - 100), later);
    assert_eq!(seal(later - 60_000), later);
    assert_eq!(seal(later - 60_001), later - 60_001);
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
