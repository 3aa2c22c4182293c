//! The operator's limits, as they stand.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, Control};

type Permits = rpds::RedBlackTreeSetSync<AccountId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Controls {
    /// That of the last control that counted.
    pub serial: u64,
    pub frozen: BTreeSet<AccountId>,
    pub ceiling: Option<u64>,
    pub requires_permits: bool,
    /// Those not yet used. Persistent, as each block that uses one needs its own copy.
    #[borsh(serialize_with = "write_permits", deserialize_with = "read_permits")]
    pub permits: Permits,
}

impl Controls {
    pub fn obey(&mut self, serial: u64, control: Control) {
        if serial <= self.serial {
            return;
        }
        self.serial = serial;
        match control {
            Control::Freeze(account) => _ = self.frozen.insert(account),
            Control::Unfreeze(account) => _ = self.frozen.remove(&account),
            Control::Ceiling(supply) => self.ceiling = supply,
            Control::RequirePermits(is_on) => self.requires_permits = is_on,
        }
    }
}

fn write_permits(permits: &Permits, out: &mut impl std::io::Write) -> std::io::Result<()> {
    permits.iter().collect::<Vec<_>>().serialize(out)
}

fn read_permits(input: &mut impl std::io::Read) -> std::io::Result<Permits> {
    Vec::<AccountId>::deserialize_reader(input).map(Permits::from_iter)
}
