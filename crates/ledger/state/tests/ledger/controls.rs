//! Controls and a change of issuer, each from its place in the log.

use tally_ledger::{Checkpoints, Ledger, Outlook};
use tally_protocol::{
    AccountId, Amendment, Change, Charter, Control, Directive, Entry, IntentFields, Nullifier,
    Rejection, Supply, testing::key,
};

use crate::support::{Chain, account};

fn control(chain: &Chain, serial: u64, control: Control) -> Entry {
    chain.directive(Directive::Control { serial, control })
}

fn change(chain: &Chain, account: AccountId, supply: Supply) -> IntentFields {
    IntentFields {
        supply,
        ..chain.next(account)
    }
}

#[test]
fn a_freeze_is_never_a_never_and_cannot_be_ordered_again() {
    let mut chain = Chain::new(4, 100);
    let freeze = control(&chain, 1, Control::Freeze(account(0)));
    let (first, other) = (chain.next(account(0)), chain.next(account(1)));
    let verdicts = chain.close(&[freeze.clone(), chain.batch(&[&first, &other])]);
    assert_eq!(verdicts, [Err(Rejection::Frozen), Ok(())]);
    let outlook = chain.view().outlook(&chain.intent(&first)).unwrap();
    assert_eq!(outlook, Outlook::Possible);

    let (unfreeze, batch) = (
        control(&chain, 2, Control::Unfreeze(account(0))),
        chain.batch(&[&first]),
    );
    let verdicts = chain.close(&[batch.clone(), unfreeze, freeze, batch]);
    assert_eq!(verdicts, [Err(Rejection::Frozen), Ok(())]);
}

#[test]
fn a_ceiling_stops_only_mints_that_pass_it() {
    let mut chain = Chain::new(4, 100);
    let issuer = chain.network.keyring().issuer_account();
    for (serial, ceiling, supply, verdict) in [
        (1, Some(50), Supply::Mint(11), Err(Rejection::OverCeiling)),
        (2, Some(50), Supply::Mint(10), Ok(())),
        (3, Some(0), Supply::Redeem(1), Ok(())),
        (4, Some(0), Supply::Unchanged, Ok(())),
        (5, None, Supply::Mint(100), Ok(())),
    ] {
        let order = control(&chain, serial, Control::Ceiling(ceiling));
        let batch = chain.batch(&[&change(&chain, issuer, supply)]);
        assert_eq!(chain.close(&[order, batch]), [verdict]);
    }
    assert_eq!(chain.view().header().supply, 149);
}

#[test]
fn only_an_unopened_account_needs_a_permit_and_a_restart_keeps_all_that_was_ordered() {
    let mut chain = Chain::new(4, 100);
    let (genesis, owner) = (chain.network.genesis.clone(), key(77).public());
    let (old_issuer, issuer) = (
        genesis.issuer_under(&genesis.first_charter()),
        AccountId::derive(&genesis.network(), &owner),
    );
    let charter = Charter {
        serial: 1,
        issuer: owner,
        ..genesis.first_charter()
    };
    chain.close(&[
        chain.batch(&[&change(&chain, old_issuer, Supply::Mint(1))]),
        control(&chain, 1, Control::RequirePermits(true)),
        chain.directive(Directive::Permit(vec![account(10)])),
        chain.directive(Directive::Charter(charter.into())),
    ]);

    let dir = tempfile::tempdir().unwrap();
    let mut checkpoints = Checkpoints::open(dir.path()).unwrap();
    checkpoints.write(chain.view(), Vec::new()).unwrap();
    let checkpoints = Checkpoints::open(dir.path()).unwrap();
    chain.ledger = Ledger::from_checkpoint(genesis.clone(), checkpoints.latest().unwrap()).unwrap();
    assert_eq!(
        genesis.issuer_under(chain.view().charter().unwrap()),
        issuer
    );

    let [funded, permitted, stranger] = [0, 10, 11].map(|it| chain.next(account(it)));
    let [old_mint, mint] = [old_issuer, issuer].map(|it| change(&chain, it, Supply::Mint(1)));
    assert_eq!(
        chain.commit(&[&funded, &permitted, &stranger, &old_mint, &mint]),
        [
            Ok(()),
            Ok(()),
            Err(Rejection::NoPermit),
            Err(Rejection::Supply),
            Ok(())
        ]
    );
    assert!(chain.view().permits().is_empty());
    assert_eq!(chain.commit(&[&chain.next(account(10))]), [Ok(())]);
}

#[test]
fn a_freeze_lets_a_veto_through_once_release_5_is_shut_out() {
    let mut chain = Chain::new(4, 100);
    let veto = |chain: &Chain, nonce_offset| {
        let next = chain.next(account(0));
        IntentFields {
            nullifiers: vec![Nullifier::of_veto(&account(0), next.nonce + nonce_offset)],
            ..next
        }
    };
    let freeze = control(&chain, 1, Control::Freeze(account(0)));
    let verdicts = chain.close(&[freeze, chain.batch(&[&veto(&chain, 0)])]);
    assert_eq!(verdicts, [Err(Rejection::Frozen)]);
    let amendment = Amendment {
        expects: chain.view().register().revision(),
        drafted: Default::default(),
        is_replay: false,
        officer: None,
        changes: vec![Change::LeastRelease(6)],
    };
    let finish = chain.directive(Directive::Amend(amendment.into()));
    let verdicts = chain.close(&[finish, chain.batch(&[&veto(&chain, 1), &veto(&chain, 0)])]);
    assert_eq!(verdicts, [Err(Rejection::Frozen), Ok(())]);
}
