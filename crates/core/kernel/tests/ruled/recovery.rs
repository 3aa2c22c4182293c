use tally_kernel::{Actor, Draft, Forbidden::*, KernelError, Policy, Recovery, Subject};
use tally_protocol::{ChainTime, Supply, testing::key};

use crate::shop::*;

const HEIR: Who = (Actor::Heir, 30);
const BOTH: &[(u8, u8)] = &[(0, 16), (1, 17)];

impl Shop {
    fn starting(&self, role: u8, signers: &[(u8, u8)], wait_ms: u64) -> Draft {
        let (heir, ready_ms) = (key(HEIR.1).public().into(), self.now_ms + LIFE_MS + wait_ms);
        let recovery = Recovery { heir, ready_ms };
        let mut draft = self.taking((Actor::Claimant { role, recovery }, HEIR.1), &[]);
        ruled(&mut draft).approval = Some(self.approval(&Subject::Recovery { heir }, signers));
        draft
    }

    fn start(&mut self) -> Result<(), KernelError> {
        self.commit(self.starting(GUARDIANS, BOTH, DELAY_MS), HEIR.1)
    }

    fn finish(&mut self, seed: u8) -> Result<(), KernelError> {
        let policy = Policy::of_one_key(&self.own.address, key(seed).public().into());
        self.commit(self.setting(HEIR, policy), seed)
    }
}

#[test]
fn only_enough_guardians_start_a_recovery_and_it_moves_nothing_and_tells_the_owner() {
    let mut shop = Shop::open();
    let refused = [
        (GUARDIANS, &BOTH[..1], DELAY_MS, NeedsApproval),
        (GUARDIANS, &[(0, 16), (0, 16)], DELAY_MS, NeedsApproval),
        (1, &[(0, TILL.1)], DELAY_MS, NoPower),
        (GUARDIANS, BOTH, DELAY_MS - 1, RecoveryTooSoon),
    ];
    for (role, signers, wait_ms, why) in refused {
        assert_eq!(
            shop.commit(shop.starting(role, signers, wait_ms), HEIR.1),
            forbidden(why)
        );
    }
    let start = shop.starting(GUARDIANS, BOTH, DELAY_MS);
    let mut governing = start.clone();
    ruled(&mut governing).policy = Some(shop.policy().into());
    let as_start = |draft| Draft {
        ruled: start.ruled.clone(),
        ..draft
    };
    let redeeming = Draft {
        supply: Supply::Redeem(1),
        ..start.clone()
    };
    for draft in [
        governing,
        redeeming,
        as_start(shop.paying(HEIR, 1)),
        as_start(shop.taking(HEIR, &[shop.own.note(1)])),
    ] {
        assert_eq!(shop.commit(draft, HEIR.1), forbidden(NoPower));
    }
    let signed = shop.sign(start, HEIR.1).unwrap();
    shop.execute(&signed).unwrap();
    assert_eq!(
        signed.intent.outputs().next().unwrap().tag,
        shop.own.address.mailbox()
    );
}

#[test]
fn the_heir_waits_out_the_whole_delay_which_no_leap_shortens_and_no_lesser_key_ends() {
    let mut shop = Shop::open();
    shop.start().unwrap();
    shop.take(TILL, &[]).unwrap();
    shop.pay(CLERK, 1).unwrap();
    shop.now_ms += LIFE_MS + DELAY_MS - 1;
    assert_eq!(shop.start(), forbidden(RecoveryPending));
    shop.now_ms = ChainTime::from(shop.now_ms).after_a_leap().into();
    assert_eq!(shop.finish(HEIR.1), forbidden(RecoveryTooSoon));
    shop.now_ms += 1;
    assert_eq!(shop.finish(16), Err(KernelError::NotSignedByOwner));
    assert_eq!(shop.pay(HEIR, 1), forbidden(NoPower));
    shop.finish(HEIR.1).unwrap();
    assert_eq!(shop.pay(OWNER, 1), Err(KernelError::NotSignedByOwner));
    shop.pay((OWNER.0, HEIR.1), 999).unwrap();
}

#[test]
fn any_governing_key_vetoes() {
    for who in [OWNER, DIRECTOR] {
        let mut shop = Shop::open();
        shop.start().unwrap();
        shop.take(who, &[]).unwrap();
        shop.now_ms += 2 * DELAY_MS;
        assert_eq!(shop.finish(HEIR.1), forbidden(NoPower));
    }
}

#[test]
fn a_recovery_that_nobody_finishes_can_be_replaced_and_the_delay_starts_again() {
    let mut shop = Shop::open();
    shop.start().unwrap();
    shop.now_ms += LIFE_MS + DELAY_MS;
    shop.start().unwrap();
    assert_eq!(shop.finish(HEIR.1), forbidden(RecoveryTooSoon));
}

#[test]
fn only_a_governing_key_that_ends_a_recovery_and_moves_nothing_gets_a_vetos_stamp() {
    let vetoer = |role, seed| (Actor::Vetoer { role, key: 0 }, seed);
    let mut shop = Shop::with_base_fee();
    shop.set_base_fee(shop.fee(1000));
    shop.commit(shop.setting((Actor::Owner, 1), shop.policy()), 1)
        .unwrap();
    let (mut shop, owner) = (shop.upgraded(), vetoer(0, 1));
    shop.take(OWNER, &[shop.own.note(100)]).unwrap();
    assert_eq!(shop.take(owner, &[]), forbidden(NoPower));
    shop.start().unwrap();
    assert_eq!(shop.take(vetoer(2, CLERK.1), &[]), forbidden(NoPower));
    assert_eq!(shop.pay(owner, 1), forbidden(NoPower));
    assert_eq!(shop.take(owner, &[shop.own.note(1)]), forbidden(NoPower));
    assert_eq!(
        shop.commit(shop.setting(owner, shop.policy()), 1),
        forbidden(NoPower)
    );

    // Any other transaction would now sweep the fee.
    shop.set_base_fee(None);
    let intent = shop.sign(shop.taking(owner, &[]), 1).unwrap().intent;
    let stamp = tally_protocol::Nullifier::of_veto(&intent.account(), intent.nonce());
    assert!(intent.nullifiers().eq([stamp]) && intent.outputs().all(|it| it.sealed.is_empty()));
    shop.take(owner, &[]).unwrap();
    assert_eq!(shop.rules.unwrap().counters.recovery, None);
}
