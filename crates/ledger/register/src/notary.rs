//! What the replicas keep of each amendment at the notary, which outlives their snapshots.

use tally_protocol::{
    Amendment, Change, Control, Controls, Genesis, Revision, SignedAmendment, decode,
};

use crate::Remembered;

/// The names of settled records begin with this, and come after all others.
pub const FIRST_SETTLED: &str = "settled";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record {
    /// Written before the amendment is ordered.
    Proposed,
    /// Written once the ledger has taken it, and after those of all the amendments before it.
    Settled,
}

impl Record {
    /// Amendments that race for a revision, or hold it in different histories, get different names.
    pub fn name(self, amendment: &Amendment) -> String {
        let Revision { number, hash } = amendment.revision();
        let kind = match self {
            Self::Proposed => "proposed",
            Self::Settled => FIRST_SETTLED,
        };
        format!("{kind}-{number:012}-{:.32}", hash.to_string())
    }
}

/// Whether it is ordered although the notary is down. These answer a theft, or start or resume a network.
pub fn cannot_wait(amendment: &Amendment, in_force: &Controls) -> bool {
    let is_urgent = |change: &Change| match change {
        Change::Revoke(_) | Change::Dismiss(_) | Change::Charter(_) | Change::LeastLeaps(_) => true,
        Change::Control(Control::Ceiling(Some(new))) => {
            in_force.ceiling.is_none_or(|it| *new <= it)
        }
        Change::Control(control) => control.restricts(),
        _ => false,
    };
    amendment.expects == Revision::EMPTY || amendment.changes.iter().all(is_urgent)
}

/// A stolen replica can write to the notary, so this passes over what no ledger would have taken.
pub fn read<'a>(
    genesis: &Genesis,
    records: impl IntoIterator<Item = (&'a str, &'a [u8])>,
) -> Remembered {
    let mut remembered = Remembered::default();
    for (name, bytes) in records {
        let Ok(amendment) = decode::<SignedAmendment>("amendment", bytes) else {
            continue;
        };
        if !amendment.is_within_powers() || !amendment.to_directive().is_issued_by(genesis) {
            continue;
        }
        match name == Record::Settled.name(&amendment) {
            true => remembered.settled.push(amendment),
            false => remembered.proposed.push(amendment),
        }
    }
    remembered
}

#[test]
fn a_ceiling_waits_for_the_notary_only_if_it_rises() {
    let in_force = Controls {
        ceiling: Some(5),
        ..Controls::default()
    };
    let passes = [Some(4), Some(6), None].map(|ceiling| {
        let opening = Amendment::opening(Vec::new());
        let amendment = Amendment {
            expects: opening.revision(),
            changes: vec![Change::Control(Control::Ceiling(ceiling))],
            ..opening
        };
        cannot_wait(&amendment, &in_force)
    });
    assert_eq!(passes, [true, false, false]);
}
