//! What the operator's rulebook asks of plain and ruled accounts alike.

use std::collections::BTreeMap;

use tally_protocol::{AccountId, ChainTime, Genesis, Nullifier, Rulebook, Tier, Tiers};

use crate::{AccountState, Condition, Forbidden, InputNote, Note, Witness, ruled::require};

/// Each amount of others' money that a transaction takes in. Change and reclaims are the account's own.
pub(crate) fn income<'a>(
    account: &AccountId,
    inputs: &[InputNote],
    spent: &[(u64, Nullifier)],
    made: impl Iterator<Item = &'a Note>,
) -> Vec<u64> {
    let returned = BTreeMap::from_iter(made.filter_map(|it| Some((it.change_of()?, it.amount))));
    let taken = inputs
        .iter()
        .zip(spent)
        .filter_map(|(InputNote { note, .. }, (position, _))| {
            let is_income = note.recipient == *account && note.change_of().is_none();
            is_income.then(|| {
                note.amount
                    .saturating_sub(returned.get(position).copied().unwrap_or(0))
            })
        });
    taken.filter(|it| *it > 0).collect()
}

/// If a transaction only passes on a payment that it consumes, the income that the account keeps of it.
/// The caps need not count what is passed on, since its payer could have sent it there directly.
///
/// It goes whole to its return address, or in part to the account itself, where it waits unclaimed again.
/// The new note is final and has no return address, so it is no means of payment.
pub(crate) fn kept_of_one_passed_on<'a>(
    account: &AccountId,
    inputs: &[InputNote],
    mut made: impl Iterator<Item = &'a Note>,
) -> Option<Vec<u64>> {
    let ([InputNote { note, .. }], Some(passed), None) = (inputs, made.next(), made.next()) else {
        return None;
    };
    let is_payment = note.recipient == *account
        && matches!(note.condition, Condition::Final | Condition::Reclaimable(_));
    let ends_there = passed.condition == Condition::Final && passed.return_address.is_none();
    let kept = note.amount.checked_sub(passed.amount)?;
    let goes_back =
        kept == 0 && (note.return_address).is_some_and(|it| it.account == passed.recipient);
    (is_payment && ends_there && (goes_back || passed.recipient == *account))
        .then(|| Vec::from_iter(Some(kept).filter(|it| *it > 0)))
}

/// An account that is over its cap can still pay, and take back its own money.
pub(crate) fn check_balance_cap(
    tier: &Tier,
    income: &[u64],
    balance: u64,
) -> Result<(), Forbidden> {
    let is_within = income.is_empty() || tier.balance_cap.is_none_or(|cap| balance <= cap);
    require(is_within, Forbidden::BalanceCap)
}

/// With no count of the day, the daily cap can only bound each transaction.
pub(crate) fn check_plain<'a>(
    tiers: &Tiers,
    account: &AccountId,
    new: &AccountState,
    (inputs, spent): (&[InputNote], &[(u64, Nullifier)]),
    made: impl Iterator<Item = &'a Note> + Clone,
) -> Result<(), Forbidden> {
    let (income, sent) = match kept_of_one_passed_on(account, inputs, made.clone()) {
        Some(kept) => (kept, 0),
        None => {
            let payments = made.clone().filter(|it| it.change_of().is_none());
            let sent = payments.map(|it| it.amount).fold(0, u64::saturating_add);
            (income(account, inputs, spent, made), sent)
        }
    };
    let may_stay_plain = tiers.plain_last_nonce.is_none_or(|last| new.nonce <= last);
    require(
        may_stay_plain || (sent == 0 && income.is_empty()),
        Forbidden::PlainAccount,
    )?;
    require(
        tiers.base.daily_cap.is_none_or(|cap| sent <= cap),
        Forbidden::DailyCap,
    )?;
    check_balance_cap(&tiers.base, &income, new.balance)
}

/// The witness's blocks have been checked.
pub(crate) fn check_bond(
    genesis: &Genesis,
    rulebook: &Rulebook,
    account: &AccountId,
    witness: &Witness,
    now: ChainTime,
) -> Result<(), Forbidden> {
    let Some(bond) = rulebook.bond() else {
        return Ok(());
    };
    let is_early = |InputNote { note, path }: &&InputNote| {
        let found = witness
            .blocks
            .binary_search_by_key(&path.height, |it| it.header.height);
        let made = found.map_or(now, |at| {
            genesis.clock_at(&witness.blocks[at].header).into()
        });
        !bond.is_served(note.amount, made, now)
    };
    let reclaimed = witness
        .inputs
        .iter()
        .filter(|it| it.note.recipient != *account);
    require(
        reclaimed.filter(is_early).count() <= bond.prompt_notes.into(),
        Forbidden::BulkReclaim,
    )
}
