//! The operator's limits on what accounts may do.

use std::{collections::BTreeSet, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Intent, Namespace, Nullifier, Register};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    /// No transaction of the account is accepted, but for a [veto](Register::freezes). Notes can still be sent to it.
    Freeze(AccountId),
    Unfreeze(AccountId),
    /// No mint may take the supply above this.
    Ceiling(Option<u64>),
    /// Whether an account needs a permit to open.
    RequirePermits(bool),
}

impl Control {
    /// Whether it forbids something that a new network allows.
    pub fn restricts(self) -> bool {
        matches!(
            self,
            Self::Freeze(_) | Self::Ceiling(Some(_)) | Self::RequirePermits(true)
        )
    }
}

/// The limits as they stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Controls {
    /// A [`Directive::Control`](crate::Directive::Control) counts only above this.
    pub serial: u64,
    pub frozen: BTreeSet<AccountId>,
    pub ceiling: Option<u64>,
    pub requires_permits: bool,
}

impl Controls {
    /// A serial above those of all controls that were signed before `time_ms`.
    pub fn serial_at(time_ms: u64) -> u64 {
        // A date after the year 2109 must not use up the serials.
        time_ms.clamp(1, 1 << 42) << 20
    }

    pub(crate) fn obey(&mut self, serial: u64, control: Control) {
        if serial > self.serial {
            self.serial = serial;
            self.set(control);
        }
    }

    /// A numbered control that is still on its way must not undo an amendment.
    pub(crate) fn overrule_until(&mut self, time_ms: u64) {
        self.serial = self.serial.max(Self::serial_at(time_ms));
    }

    pub(crate) fn set(&mut self, control: Control) {
        match control {
            Control::Freeze(account) => _ = self.frozen.insert(account),
            Control::Unfreeze(account) => _ = self.frozen.remove(&account),
            Control::Ceiling(supply) => self.ceiling = supply,
            Control::RequirePermits(is_on) => self.requires_permits = is_on,
        }
    }
}

impl Nullifier {
    /// The kernel gives this stamp only to a transaction that ends a recovery and does nothing else.
    pub fn of_veto(account: &AccountId, nonce: u64) -> Self {
        Self {
            era: 0,
            digest: Namespace::Veto.hash(&(account, nonce)),
        }
    }
}

impl Intent {
    /// It ends a recovery, and does nothing else.
    pub fn is_veto(&self) -> bool {
        // A gateway asks this of every transaction, and few get as far as the hash.
        self.nullifiers().map(|it| it.era).eq([0])
            && (self.nullifiers()).eq([Nullifier::of_veto(&self.account(), self.nonce())])
    }
}

impl Register {
    /// Whether a freeze stops `intent`. It stops no veto, since it does not stop a recovery's delay.
    pub fn freezes(&self, intent: &Intent) -> bool {
        self.controls().frozen.contains(&intent.account())
            && !(self.is_past_release_5() && intent.is_veto())
    }
}

impl fmt::Display for Control {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Freeze(account) => write!(f, "freeze {account}"),
            Self::Unfreeze(account) => write!(f, "unfreeze {account}"),
            Self::Ceiling(Some(supply)) => write!(f, "a ceiling of {supply} on the supply"),
            Self::Ceiling(None) => f.write_str("no ceiling on the supply"),
            Self::RequirePermits(true) => f.write_str("an account needs a permit to open"),
            Self::RequirePermits(false) => f.write_str("an account opens with no permit"),
        }
    }
}
