//! Accounts that obey a policy instead of one all-powerful key.
//!
//! A ruled account's state has the bytes of a plain one's, with the hash of its [`Rules`] in the place
//! of the owner's key. Nobody can sign under a hash, so it never acts as a plain account again.
//!
//! Rules have two versions. Wallets of 0.5.0 read only the first, and the second has [`Additions`].
//!
//! Provers of 0.5.0 let a plain account take any hash as its key, so what rules of version 1 hold may be
//! made up. Whatever in them gives more than a first policy could, the certificate and the fees owed, is
//! checked at each use.

mod additions;
mod approval;
mod authority;
mod fees;
mod policy;
mod record;
mod tiers;
mod transition;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{ChainTime, Namespace, NullifierProof, PublicKey, SealingKey};

pub(crate) use self::transition::Transition;
pub use self::{
    additions::{Additions, Debt, Sale, Upgrade},
    approval::{Approval, Proposal, Spending, Subject},
    policy::{MAX_KEYS, MAX_ROLES, Policy, PolicyError, Power, Role},
    record::CheckedRecord,
};
use crate::{Note, SignerKey};
pub use tally_protocol::RuledRecord;

/// Days are counted in the chain clock's measured time, from the network's start.
pub const DAY_MS: u64 = 24 * 3_600_000;
/// In version 1, a transaction's deadline may lie this far past the end of the day that it counts towards.
pub const DAY_GRACE_MS: u64 = 2 * 3_600_000;

/// What a ruled account holds beside its balance.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
#[debug("Rules {{ .. }}")]
pub struct Rules {
    pub policy: Arc<Policy>,
    pub counters: Counters,
    /// What each of the policy's roles has used on the day of `counters`.
    pub usage: Vec<Usage>,
    /// `None` in version 1. Whatever holds rules writes these apart, after all that 0.5.0 would write.
    #[borsh(skip)]
    pub additions: Option<Additions>,
}

/// The part of [`Rules`] that survives a change of policy.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Counters {
    pub day: u32,
    /// By all roles together, on that day.
    pub sent: u64,
    /// Fees that have left the balance under version 1, which names no collector for them.
    pub owed: u64,
    pub recovery: Option<Recovery>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub sent: u64,
    pub transactions: u32,
}

/// Unless a governing key acts first, `heir` may set the policy from `ready_ms` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    pub heir: SignerKey,
    /// In measured time, which no leap of the chain clock brings nearer.
    pub ready_ms: u64,
}

impl Rules {
    /// What the account's state holds as its owner.
    pub fn owner(&self) -> PublicKey {
        let hash = match &self.additions {
            None => Namespace::Rules.hash(self),
            Some(additions) => Namespace::Rules.hash(&(self, additions)),
        };
        PublicKey(hash.0)
    }

    /// All the fees that have left the balance, and have not reached a collector yet.
    pub fn owed(&self) -> u64 {
        let debt = self.additions.and_then(|it| it.debt);
        (self.counters.owed).saturating_add(debt.map_or(0, |it| it.amount))
    }

    /// What `role` has used on `day`, which is the day of the counters or a later one.
    pub fn usage_on(&self, day: u32, role: u8) -> Usage {
        let usage = self.usage.get(usize::from(role));
        usage
            .filter(|_| day == self.counters.day)
            .copied()
            .unwrap_or_default()
    }
}

/// Whose key signs a ruled account's intent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Actor {
    /// The key of a plain account, which takes its first policy.
    Owner,
    /// Places in the policy's roles, and in that role's keys.
    Member { role: u8, key: u8 },
    /// The heir of `recovery`, who starts it with the approval of the guardians in `role`.
    Claimant { role: u8, recovery: Recovery },
    /// The heir of the pending recovery, who finishes it.
    Heir,
    /// A governing member who ends the pending recovery and does nothing else, and shows the ledger so.
    Vetoer { role: u8, key: u8 },
}

/// Shows that the account has claimed a final payment, which a till may then give back once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refund {
    pub note: Note,
    pub position: u64,
    /// Under the witness's anchor.
    pub spent: NullifierProof,
}

/// What a ruled account's transaction has beyond a plain one's: the tail of its witness.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ruled {
    /// Before the transaction. `None` if the account was plain.
    pub rules: Option<Arc<Rules>>,
    pub actor: Actor,
    pub approval: Option<Approval>,
    /// The policy from now on, if the transaction sets one.
    pub policy: Option<Arc<Policy>>,
    /// The day that the transaction counts towards.
    pub day: u32,
    /// A till shows one for each output.
    pub refunds: Vec<Refund>,
    /// The key in each output's address. A draft fills these in.
    pub sealing_keys: Vec<SealingKey>,
    /// Moves the account to version 2. This and the next are sent only if the transaction leaves it there.
    #[borsh(skip)]
    pub upgrade: Option<Upgrade>,
    /// The sales that a key which may pay gives back, so that no till can do so again.
    #[borsh(skip)]
    pub refunded: Vec<Sale>,
    /// The rules that the transaction leaves. A draft fills them in for its maker, and they are not sent.
    #[borsh(skip)]
    pub after: Option<Arc<Rules>>,
}

impl Ruled {
    /// Counts towards the day that had begun at `seen`, or a later one if `deadline` needs that.
    pub fn new(
        rules: Option<Arc<Rules>>,
        actor: Actor,
        seen: ChainTime,
        deadline: ChainTime,
    ) -> Self {
        let span = Span::new(seen, deadline);
        let begun_ms = (span.earliest_ms).max(span.latest_ms.saturating_sub(DAY_GRACE_MS));
        let last = rules.as_ref().map_or(0, |it| it.counters.day);
        Self {
            rules,
            actor,
            approval: None,
            policy: None,
            day: day_of(begun_ms).max(last),
            refunds: Vec::new(),
            sealing_keys: Vec::new(),
            upgrade: None,
            refunded: Vec::new(),
            after: None,
        }
    }

    pub fn leaves_version_2(&self) -> bool {
        self.upgrade.is_some() || self.rules.as_ref().is_some_and(|it| it.additions.is_some())
    }

    /// Counts towards the day of `now`, and gives the last deadline that version 2 then allows.
    pub fn keep_to_the_day(&mut self, now: ChainTime) -> u64 {
        let last = self.rules.as_ref().map_or(0, |it| it.counters.day);
        self.day = day_of(now.measured_ms()).max(last);
        let leapt = u64::from(now) - now.measured_ms();
        leapt + (u64::from(self.day) + 1) * DAY_MS - 1
    }
}

/// The day that a moment of measured time lies in.
pub fn day_of(measured_ms: u64) -> u32 {
    (measured_ms / DAY_MS).try_into().unwrap_or(u32::MAX)
}

/// The measured times between which a transaction commits, if it does. "Not before" is checked against
/// the first, and "not after" against the second.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Span {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl Span {
    /// A deadline beyond a leap that is yet to come bounds nothing, and so lies decades ahead.
    /// One that has passed makes no witness bad: the ledger refuses its transaction.
    pub fn new(reference: ChainTime, deadline: ChainTime) -> Self {
        let earliest_ms = reference.measured_ms();
        let leapt = u64::from(reference) - earliest_ms;
        Self {
            earliest_ms,
            latest_ms: u64::from(deadline).saturating_sub(leapt),
        }
    }
}

/// What an account's policy or the network's rulebook forbids. No message holds an amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Forbidden {
    #[error("the account's policy gives this key no such power")]
    NoPower,
    #[error("it needs the approval of more of the role's keys")]
    NeedsApproval,
    #[error("its approval has expired")]
    ApprovalExpired,
    #[error("it would pass the role's daily amount")]
    RoleAmount,
    #[error("the role has used all of the day's transactions")]
    RoleTransactions,
    #[error("a till only gives back a final payment that was claimed, to its return address")]
    NoRefund,
    #[error("a recovery is pending already")]
    RecoveryPending,
    #[error("the recovery's delay has not passed")]
    RecoveryTooSoon,
    #[error("the day that the transaction names has not begun, or is over")]
    WrongDay,
    #[error("a ruled account gives no return address but its own")]
    AnothersReturnAddress,
    #[error("it would take the balance past the cap of the account's tier")]
    BalanceCap,
    #[error("it would pass the daily cap of the account's tier")]
    DailyCap,
    #[error("the account must take a policy to go on, which needs a wallet of 0.5.0 or later")]
    PlainAccount,
    #[error(
        "the tier's certificate is another account's, is not in force, or is older than the present one"
    )]
    BadCertificate,
    #[error("so many small and recent notes cannot be taken back in one transaction")]
    BulkReclaim,
    /// Only a wallet gives this and the next two.
    #[error("the signer declined, or gave no signature by its key")]
    Declined,
    #[error(
        "the provers refuse it, as those of 0.4.0 refuse every hold and policy: try again once the operator has upgraded them"
    )]
    Unprovable,
    #[error(
        "approvals hold only for a final payment, and not for a hold or one that can be taken back"
    )]
    ApprovedOnlyIfFinal,
    #[error(
        "the policy names a key that a rotation has replaced, which a stolen device may hold: take the present keys from `policy show`"
    )]
    RetiredKey,
    #[error("the account has version 2 already")]
    Upgraded,
    #[error("the account has no policy, and so needs no upgrade")]
    NothingToUpgrade,
    #[error("the operator has not finished upgrading the network from 0.5.0: try again after that")]
    NetworkNotUpgraded,
    #[error(
        "the payment was claimed before the account had version 2, so its refund needs a key that may pay"
    )]
    EarlierSale,
    #[error(
        "a till with no daily amount refunds at most the payment less its fee: name that amount, or give the role a `daily_amount`"
    )]
    RefundsFee,
}

pub(crate) fn require(holds: bool, or_else: Forbidden) -> Result<(), Forbidden> {
    holds.then_some(()).ok_or(or_else)
}
