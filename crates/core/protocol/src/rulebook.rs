//! The rules that the kernel applies beyond its fixed ones.
//!
//! The ledger never sees what a transaction does, so it cannot check a rule itself. Instead each proof
//! names the rulebook that its kernel applied, and gateways refuse one that names another.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChainTime, Fee, Namespace, Tiers, ids::byte_string};

byte_string!(
    /// The start of a rulebook's hash. A serial would not do, since a restored chain may use one again.
    RulebookId, 16
);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rulebook {
    /// Counts from 1.
    pub serial: u32,
    pub rules: Cow<'static, [Rule]>,
}

/// A new rule is a new variant at the end, with its settings as fields. Earlier rulebooks then keep
/// their bytes and their ids, and a program cannot read one with a rule that it could not apply.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Rule {
    /// A leap of the chain clock brings no reclaim moment nearer. The clock never leaps without this.
    LeapsEndNoWindow,
    Bond(Bond),
    /// The first is in force. A second is an earlier one, under which accounts may still owe more.
    Tiers(Box<Tiers>),
}

/// Makes it cost something to fill a mailbox with notes and take them back. See `journal/reclaim-bond.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bond {
    /// A note has served its bond once its amount times its age reaches this.
    pub unit_ms: u64,
    /// A transaction takes back at most so many that have not.
    pub prompt_notes: u16,
}

impl Bond {
    /// One minor unit for a day, which is 35 s for a note of 2,500.
    const FIRST: Self = Self {
        unit_ms: 24 * 3_600_000,
        prompt_notes: 8,
    };

    pub fn is_served(&self, amount: u64, made: ChainTime, now: ChainTime) -> bool {
        u128::from(amount) * now.measured_since(made).as_millis() >= self.unit_ms.into()
    }
}

impl Rulebook {
    pub const FIRST: Self = Self {
        serial: 1,
        rules: Cow::Borrowed(&[Rule::LeapsEndNoWindow, Rule::Bond(Bond::FIRST)]),
    };

    pub fn id(&self) -> RulebookId {
        let hash = Namespace::Rulebook.hash(self);
        RulebookId(*hash.0.first_chunk().expect("a hash is longer"))
    }

    pub fn bond(&self) -> Option<Bond> {
        self.rules.iter().find_map(|rule| match rule {
            Rule::Bond(bond) => Some(*bond),
            _ => None,
        })
    }

    pub fn tiers(&self) -> Option<&Tiers> {
        self.all_tiers().next()
    }

    fn all_tiers(&self) -> impl Iterator<Item = &Tiers> {
        self.rules.iter().filter_map(|rule| match rule {
            Rule::Tiers(tiers) => Some(&**tiers),
            _ => None,
        })
    }

    /// An account owes less than this in fees, unless the authority's certificate lets it owe more.
    pub fn owed_bound(&self) -> u64 {
        let fees = self.all_tiers().filter_map(|it| it.base.fee);
        fees.map(|it| it.sweep_at)
            .fold(Fee::USUAL_SWEEP_AT, u64::max)
    }

    /// The next rulebook, which has `tiers`. It keeps the highest [`Self::owed_bound`] of `earlier`.
    pub fn followed_by<'a>(&self, tiers: Tiers, earlier: impl Iterator<Item = &'a Self>) -> Self {
        let others = self.rules.iter().filter(|it| !matches!(it, Rule::Tiers(_)));
        let mut next = Self {
            serial: self.serial + 1,
            rules: others.cloned().chain([Rule::Tiers(tiers.into())]).collect(),
        };
        let sweep_at = |it: &&Tiers| it.base.fee.map_or(0, |fee| fee.sweep_at);
        let highest = earlier.flat_map(Self::all_tiers).max_by_key(sweep_at);
        if let Some(Tiers { base, .. }) = highest.filter(|it| sweep_at(it) > next.owed_bound()) {
            let kept = Tiers {
                base: base.clone(),
                ..Tiers::default()
            };
            next.rules.to_mut().push(Rule::Tiers(kept.into()));
        }
        next
    }

    pub fn may_follow(&self, in_force: Option<&Self>) -> bool {
        self.serial.checked_sub(1) == Some(in_force.map_or(0, |it| it.serial))
            && self.rules.contains(&Rule::LeapsEndNoWindow)
    }
}
