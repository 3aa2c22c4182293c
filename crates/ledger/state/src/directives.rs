//! What the authority has ordered so far.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Directive, PublicKey, VERSION};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Directives {
    revoked: BTreeSet<PublicKey>,
    /// Each height with the version that starts there, in log order.
    upgrades: Vec<(u64, u8)>,
}

impl Directives {
    /// Takes a directive that is ordered into block `height`. An upgrade counts only if it names a
    /// later block, as no order can change the rules of a block already begun.
    pub fn obey(&mut self, directive: Directive, height: u64) {
        match directive {
            Directive::Revoke(key) => _ = self.revoked.insert(key),
            Directive::Upgrade {
                version,
                height: from,
            } => {
                if from > height && !self.upgrades.contains(&(from, version)) {
                    self.upgrades.push((from, version));
                }
            }
        }
    }

    pub fn revoked(&self) -> impl Iterator<Item = &PublicKey> {
        self.revoked.iter()
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.revoked.contains(key)
    }

    /// Of two upgrades that name one height, the one ordered later holds.
    pub fn version_at(&self, height: u64) -> u8 {
        let begun = self.upgrades.iter().filter(|(from, _)| *from <= height);
        begun
            .max_by_key(|(from, _)| from)
            .map_or(VERSION, |(_, version)| *version)
    }
}
