//! What the operator's rulebook asks of plain and ruled accounts alike.

use std::collections::BTreeMap;

use tally_protocol::{AccountId, ChainTime, Genesis, Nullifier, Rulebook, Tier, Tiers};

use crate::{AccountState, Forbidden, InputNote, Note, Witness, ruled::require};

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
    new: &AccountState,
    income: &[u64],
    made: impl Iterator<Item = &'a Note>,
) -> Result<(), Forbidden> {
    let payments = made.filter(|it| it.change_of().is_none());
    let sent = payments.map(|it| it.amount).fold(0, u64::saturating_add);
    let may_stay_plain = tiers.plain_last_nonce.is_none_or(|last| new.nonce <= last);
    require(
        may_stay_plain || (sent == 0 && income.is_empty()),
        Forbidden::PlainAccount,
    )?;
    require(
        tiers.base.daily_cap.is_none_or(|cap| sent <= cap),
        Forbidden::DailyCap,
    )?;
    check_balance_cap(&tiers.base, income, new.balance)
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
