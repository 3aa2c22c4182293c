//! What the authority has ordered so far.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    AccountId, Directive, Genesis, Header, PublicKey, SignedCharter, SignedDirective,
};

use crate::Controls;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Directives {
    revoked: BTreeSet<PublicKey>,
    /// Each height with the version that starts there, in log order.
    upgrades: Vec<(u64, u8)>,
    #[borsh(skip)]
    pub appendix: Appendix,
}

/// Follows a checkpoint's manifest, and only if it is in use. Until then a program that knows none
/// of this can read the checkpoint.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Appendix {
    pub charter: Option<SignedCharter>,
    pub controls: Controls,
}

impl Directives {
    /// Takes a directive that is ordered into block `height`. An upgrade counts only if it names a
    /// later block, as no order can change the rules of a block already begun.
    pub fn obey(&mut self, genesis: &Genesis, signed: &SignedDirective, height: u64) {
        let Appendix { charter, controls } = &mut self.appendix;
        match signed.directive {
            Directive::Revoke(key) => _ = self.revoked.insert(key),
            Directive::Upgrade {
                version,
                height: from,
            } => {
                if from > height && !self.upgrades.contains(&(from, version)) {
                    self.upgrades.push((from, version));
                }
            }
            // The header keeps that.
            Directive::Restored { .. } => {}
            Directive::Charter(ref next) => {
                let follows = match charter {
                    Some(earlier) => next.check_follows(earlier),
                    None => next.check_follows(&genesis.first_charter()),
                };
                if follows.is_ok() {
                    *charter = signed.to_charter();
                }
            }
            Directive::Control { serial, control } => controls.obey(serial, control),
            Directive::Permit(ref accounts) => {
                accounts
                    .iter()
                    .for_each(|it| controls.permits.insert_mut(*it));
            }
        }
    }

    pub fn issuer(&self, genesis: &Genesis) -> AccountId {
        let named = self.appendix.charter.as_ref().map(|it| &it.issuer);
        let key = named.unwrap_or(&genesis.parameters().issuer);
        AccountId::derive(&genesis.network(), key)
    }

    pub fn revoked(&self) -> impl Iterator<Item = &PublicKey> {
        self.revoked.iter()
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.revoked.contains(key)
    }

    /// The rules of the block after `parent`. Of two upgrades that name one height, the one ordered
    /// later holds, so one can be called off. Once it has begun, the version never falls.
    pub fn version_after(&self, parent: &Header) -> u8 {
        let named = self.version_named_for(parent.height + 1);
        named.unwrap_or(0).max(parent.version)
    }

    /// The next height after `parent` at which the version rises, and that version.
    pub fn planned_upgrade(&self, parent: &Header) -> Option<(u64, u8)> {
        let ahead = self
            .upgrades
            .iter()
            .filter(|(from, _)| *from > parent.height);
        let named = ahead.filter_map(|(from, _)| Some((*from, self.version_named_for(*from)?)));
        named.filter(|(_, version)| *version > parent.version).min()
    }

    fn version_named_for(&self, height: u64) -> Option<u8> {
        let begun = self.upgrades.iter().filter(|(from, _)| *from <= height);
        let latest = begun.max_by_key(|(from, _)| from);
        latest.map(|(_, version)| *version)
    }
}
