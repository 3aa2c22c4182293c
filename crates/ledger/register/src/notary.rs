//! What the replicas keep of each amendment at the notary, which outlives their snapshots.

use tally_protocol::{Amendment, Change, Genesis, Revision, SignedAmendment, decode};

use crate::Remembered;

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
            Self::Settled => "settled",
        };
        format!("{kind}-{number:012}-{:.32}", hash.to_string())
    }
}

/// Whether it is ordered although the notary is down. These answer a theft, or start or resume a network.
pub fn cannot_wait(amendment: &Amendment) -> bool {
    let is_urgent = |change: &Change| match change {
        Change::Revoke(_) | Change::Dismiss(_) | Change::Charter(_) | Change::LeastLeaps(_) => true,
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
