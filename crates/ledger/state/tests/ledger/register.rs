//! Amendments, and what the register then lets through.

use tally_ledger::{ApplyError, Checkpoints, Ledger};
use tally_protocol::{
    Amendment, Change, Control, Directive, Drafted, Entry, Grant, PublicKey, RELEASE,
    RegisteredKey, Rejection, testing::key,
};

use crate::support::{CLOSE, Chain, account, gateway, prover};

const OFFICER: u8 = 30;

fn opened(changes: Vec<Change>) -> Chain {
    let mut chain = Chain::new(4, 100);
    chain.close(&[chain.directive(Directive::Amend(Amendment::opening(changes).into()))]);
    chain
}

fn draft(chain: &Chain, changes: Vec<Change>) -> Amendment {
    Amendment {
        expects: chain.view().register().revision(),
        drafted: Drafted {
            time_ms: chain.view().header().time_ms,
            ..Drafted::default()
        },
        is_replay: false,
        officer: None,
        changes,
    }
}

fn amendment(chain: &Chain, change: Change) -> Entry {
    chain.directive(Directive::Amend(draft(chain, vec![change]).into()))
}

fn register(name: &str, grant: Grant, key: PublicKey) -> Change {
    Change::Register(RegisteredKey {
        name: name.to_owned(),
        grant,
        key,
        replaces: None,
        datagram_key: None,
        address: None,
    })
}

#[test]
fn of_two_amendments_of_one_revision_the_second_stays_refused() {
    let mut chain = opened(Vec::new());
    let [freeze, unfreeze] = [Control::Freeze, Control::Unfreeze]
        .map(|control| amendment(&chain, Change::Control(control(account(0)))));
    let numbered = chain.directive(Directive::Control {
        serial: 7,
        control: Control::Unfreeze(account(0)),
    });
    chain.close(&[freeze, unfreeze.clone()]);
    chain.close(&[unfreeze, numbered]);
    assert_eq!(chain.view().register().revision().number, 2);
    assert_eq!(
        chain.commit(&[&chain.next(account(0))]),
        [Err(Rejection::Frozen)]
    );
}

#[test]
fn once_registration_is_required_only_registered_keys_prove_and_fold() {
    let mut chain = opened(Vec::new());
    assert_eq!(chain.commit(&[&chain.next(account(0))]), [Ok(())]);
    for (change, verdict) in [
        (Change::RequireRegistration, Err(Rejection::RevokedGateway)),
        (
            register("gateway-0", Grant::Gateway, gateway()),
            Err(Rejection::RevokedProver),
        ),
        (register("prover-0", Grant::Prover, prover()), Ok(())),
        (
            Change::Dismiss("prover-0".into()),
            Err(Rejection::RevokedProver),
        ),
    ] {
        chain.close(&[amendment(&chain, change)]);
        assert_eq!(chain.commit(&[&chain.next(account(0))]), [verdict]);
    }
}

#[test]
fn a_key_that_is_imported_under_a_dismissed_name_is_revoked_unless_it_is_another_accounts() {
    let [ada, bob] = [0, 1].map(|it| Grant::Device(account(it)));
    let chain = opened(vec![
        register("prover-1", Grant::Prover, key(40).public()),
        register("device-0", ada, key(41).public()),
        Change::Dismiss("prover-1".into()),
        Change::Dismiss("device-0".into()),
        register("prover-1", Grant::Prover, key(42).public()),
        register("device-0", ada, key(43).public()),
        register("device-0", bob, key(44).public()),
    ]);
    let revoked = [40, 41, 42, 43, 44].map(|it| chain.view().is_revoked(&key(it).public()));
    assert_eq!(revoked, [true, true, true, true, false]);
}

#[test]
fn an_officer_only_permits_and_freezes_and_only_while_it_is_registered() {
    let mut chain = opened(Vec::new());
    let officer = chain.network.certify(Grant::Officer, &key(OFFICER));
    let order = |chain: &mut Chain, directive: Directive| {
        let signed = directive.sign(&chain.network.genesis.network(), &key(OFFICER));
        chain.close(&[Entry::Directive(signed)]);
    };
    let amends = |chain: &mut Chain, officer, changes| {
        let amendment = Amendment {
            officer: Some(officer),
            ..draft(chain, changes)
        };
        order(chain, Directive::Amend(amendment.clone().into()));
        chain.view().register().revision() == amendment.revision()
    };
    let freeze = Change::Control(Control::Freeze(account(0)));
    let powers = |chain: &mut Chain, officer, newcomer| {
        let permit =
            Directive::OfficersPermit(std::sync::Arc::new(officer), vec![account(newcomer)]);
        order(chain, permit);
        let permits = chain.view().permits().contains(&account(newcomer));
        [permits, amends(chain, officer, vec![freeze.clone()])]
    };
    assert_eq!(powers(&mut chain, officer, 10), [false; 2]);
    chain.close(&[amendment(
        &chain,
        register("officer-0", Grant::Officer, officer.key),
    )]);
    assert_eq!(powers(&mut chain, officer, 11), [true; 2]);

    let as_prover = chain.network.certify(Grant::Prover, &key(OFFICER));
    assert_eq!(powers(&mut chain, as_prover, 12), [false; 2]);
    for beyond in [
        Change::Control(Control::Unfreeze(account(0))),
        Change::Control(Control::Ceiling(Some(1))),
        Change::Revoke(prover()),
        register("prover-9", Grant::Prover, key(40).public()),
    ] {
        assert!(!amends(&mut chain, officer, vec![freeze.clone(), beyond]));
    }
    chain.close(&[amendment(&chain, Change::Dismiss("officer-0".into()))]);
    assert_eq!(powers(&mut chain, officer, 13), [false; 2]);
}

#[test]
fn a_checkpoint_holds_the_whole_register() {
    let mut chain = opened(vec![register("prover-0", Grant::Prover, prover())]);
    chain.close(&[amendment(&chain, Change::Dismiss("prover-0".into()))]);
    let dir = tempfile::tempdir().unwrap();
    let checkpoint = Checkpoints::open(dir.path())
        .unwrap()
        .write(chain.view(), Vec::new());
    let loaded = Ledger::from_checkpoint(chain.network.genesis.clone(), &checkpoint.unwrap());
    assert_eq!(loaded.unwrap().view().register(), chain.view().register());
}

#[test]
fn a_program_below_the_least_release_judges_no_block() {
    let mut chain = opened(vec![Change::LeastRelease(RELEASE + 1)]);
    assert!(matches!(
        chain.ledger.apply(&[], &CLOSE),
        Err(ApplyError::Outdated(_))
    ));
}

#[test]
fn a_block_with_a_batch_leaves_out_only_what_old_wallets_cannot_parse() {
    let chain = opened(Vec::new());
    let new = amendment(&chain, Change::Revoke(prover()));
    let old = chain.directive(Directive::Revoke(prover()));
    let batch = chain.batch(&[&chain.next(account(0))]);
    assert!(Entry::left_out_of(&[new.clone(), old.clone()]).is_empty());
    assert_eq!(Entry::left_out_of(&[new.clone(), old, batch, new]), [3, 0]);
}

#[test]
fn the_chain_clock_takes_the_least_leaps_in_the_block_that_orders_them_and_only_once() {
    let mut chain = opened(Vec::new());
    for (least, leaps) in [(3, 3), (3, 3), (1, 3), (4, 4)] {
        let before = chain.view().header().clock();
        chain.close(&[amendment(&chain, Change::LeastLeaps(least))]);
        let after = chain.view().header().clock();
        assert_eq!(after.leaps(), leaps);
        assert!(after > before && after.measured_since(before).as_secs() == 0);
    }
}

#[test]
fn a_reinstated_amendment_only_restricts_and_undoes_no_later_one() {
    let mut chain = opened(Vec::new());
    let control = Change::Control;
    chain.close(&[amendment(&chain, control(Control::Freeze(account(2))))]);
    let changes = [
        Control::Freeze(account(0)),
        Control::Freeze(account(1)),
        Control::Unfreeze(account(2)),
    ];
    let mut lost = draft(&chain, changes.map(control).into());
    let mut later = draft(&chain, vec![control(Control::Unfreeze(account(1)))]);
    (lost.drafted.random, later.drafted.chain) = (1, 1);
    chain.close(&[chain.directive(Directive::Amend(later.into()))]);
    chain.close(&[chain.directive(Directive::Reinstate(lost.into()))]);
    let frozen = &chain.view().register().controls().frozen;
    assert_eq!(*frozen, [account(0), account(2)].into());
}

#[test]
fn a_reinstated_freeze_stops_payments_except_in_blocks_that_release_5_may_have_judged() {
    let mut chain = Chain::new(4, 100);
    chain.close(&[amendment(&chain, Change::LeastRelease(5))]);
    let freeze = Change::Control(Control::Freeze(account(0)));
    for (change, verdict) in [
        (freeze, Ok(())),
        (Change::LeastRelease(6), Err(Rejection::Frozen)),
    ] {
        let mut lost = draft(&chain, vec![change]);
        lost.drafted.random = 1;
        chain.close(&[chain.directive(Directive::Reinstate(lost.into()))]);
        assert_eq!(
            chain.close(&[chain.batch(&[&chain.next(account(0))])]),
            [verdict]
        );
    }
}
