//! The rules that the kernel applies beyond its fixed ones.
//!
//! The ledger never sees what a transaction does, so it cannot check a rule itself. Instead each proof
//! names the rulebook that its kernel applied, and gateways refuse one that names another.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Namespace, ids::byte_string};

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
// Borsh refuses a list of values that take no memory.
#[repr(u8)]
pub enum Rule {
    /// A leap of the chain clock brings no reclaim moment nearer. The clock never leaps without this.
    LeapsEndNoWindow,
}

impl Rulebook {
    pub const FIRST: Self = Self {
        serial: 1,
        rules: Cow::Borrowed(&[Rule::LeapsEndNoWindow]),
    };

    pub fn id(&self) -> RulebookId {
        let hash = Namespace::Rulebook.hash(self);
        RulebookId(*hash.0.first_chunk().expect("a hash is longer"))
    }

    pub fn may_follow(&self, in_force: Option<&Self>) -> bool {
        self.serial.checked_sub(1) == Some(in_force.map_or(0, |it| it.serial))
            && self.rules.contains(&Rule::LeapsEndNoWindow)
    }
}
