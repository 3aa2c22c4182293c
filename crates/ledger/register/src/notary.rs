//! What the replicas keep of each amendment at the notary, which outlives their snapshots.

use tally_protocol::{
    Amendment, Change, Controls, Directive, Genesis, PublicKey, Register, Revision,
    SignedAmendment, SignedDirective, decode, encode,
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

    /// `None` for a stray file's name.
    pub fn of(name: &str) -> Option<Self> {
        let [kind, number, hash] = Vec::from_iter(name.split('-')).try_into().ok()?;
        let kind = match kind {
            "proposed" => Self::Proposed,
            FIRST_SETTLED => Self::Settled,
            _ => return None,
        };
        (number.len() == 12 && hash.len() == 32).then_some(kind)
    }
}

/// Whether it is ordered although the notary is down. These answer a theft, or start or resume a network.
pub fn cannot_wait(amendment: &Amendment, in_force: &Controls) -> bool {
    let is_urgent = |change: &Change| {
        matches!(change, Change::Charter(_) | Change::LeastLeaps(_)) || change.restricts(in_force)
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

/// The name and the bytes under which the notary keeps a revocation that is in no amendment.
pub fn bare_record(order: &SignedDirective) -> Option<(String, Vec<u8>)> {
    let Directive::Revoke(key) = order.directive else {
        return None;
    };
    Some((format!("revoked-{key}"), encode(order)))
}

/// The keys of the genuine ones among such `records`.
pub fn bare_revocations<'a>(
    genesis: &Genesis,
    records: impl Iterator<Item = &'a [u8]>,
) -> impl Iterator<Item = PublicKey> {
    let orders = records.filter_map(|it| decode::<SignedDirective>("directive", it).ok());
    orders.filter_map(|it| match it.directive {
        Directive::Revoke(key) if it.is_issued_by(genesis) => Some(key),
        _ => None,
    })
}

/// The next order that puts a restriction of the `lost` amendments back in force. It needs no key,
/// so a replica gives it.
pub fn reinstatement(register: &Register, lost: &[SignedAmendment]) -> Option<SignedDirective> {
    let is_needed = |amendment: &&SignedAmendment| {
        let is_lifted = |change: &Change| {
            lost.iter()
                .any(|it| it.overrules(change, amendment.drafted))
        };
        !register.restrictions_of(amendment).iter().all(is_lifted)
    };
    let first = lost.iter().filter(is_needed).min_by_key(|it| it.drafted)?;
    Some(SignedDirective {
        directive: Directive::Reinstate(first.amendment.clone()),
        signature: first.signature,
    })
}

/// The controls of `lost` amendments that stop nothing yet, as when their officer has been revoked since.
pub fn unenforced(register: &Register, lost: &[SignedAmendment]) -> Vec<Change> {
    let of = |amendment: &SignedAmendment| {
        let is_unenforced = |change: &Change| {
            let mut all = lost.iter().chain(register.history());
            matches!(change, Change::Control(_))
                && change.restricts(register.controls())
                && !(register.lists(change) && register.applies_controls())
                && !all.any(|it| it.overrules(change, amendment.drafted))
        };
        Vec::from_iter(
            amendment
                .changes
                .iter()
                .map(Change::as_order)
                .filter(is_unenforced),
        )
    };
    lost.iter().flat_map(of).collect()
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
            changes: vec![Change::Control(tally_protocol::Control::Ceiling(ceiling))],
            ..opening
        };
        cannot_wait(&amendment, &in_force)
    });
    assert_eq!(passes, [true, false, false]);
}
