//! What the authority has ordered so far.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    AccountId, Controls, Directive, Genesis, Header, PublicKey, Register, SignedCharter,
    SignedDirective, encode,
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Directives {
    pub register: Arc<Register>,
    /// Those not yet used. Persistent, as each block that uses one needs its own copy.
    pub permits: rpds::RedBlackTreeSetSync<AccountId>,
    /// Each height with the version that starts there, in log order.
    upgrades: Vec<(u64, u8)>,
}

/// A manifest holds only this part in place. The rest is its [appendix](Directives::appendix).
impl BorshSerialize for Directives {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.register.revoked(), &self.upgrades).serialize(out)
    }
}

impl BorshDeserialize for Directives {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (revoked, upgrades) = <(BTreeSet<PublicKey>, _)>::deserialize_reader(input)?;
        Ok(Self {
            register: Register::unopened(revoked, None, Controls::default()).into(),
            upgrades,
            ..Self::default()
        })
    }
}

impl Directives {
    /// What follows a checkpoint's manifest. The whole register comes last and only once it is open,
    /// so that a replica of release 0.4.0 can read the checkpoint until then.
    pub fn appendix(&self) -> Vec<u8> {
        let (register, permits) = (&*self.register, Vec::from_iter(&self.permits));
        let mut bytes = encode(&(register.charter(), register.controls(), permits));
        if register.is_open() {
            bytes.extend(encode(register));
        }
        bytes
    }

    pub fn read_appendix(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        let (charter, controls, permits) =
            <(Option<SignedCharter>, Controls, Vec<AccountId>)>::deserialize(bytes)?;
        self.permits = permits.into_iter().collect();
        self.register = Arc::new(match bytes {
            [] => Register::unopened(self.register.revoked().clone(), charter, controls),
            _ => Register::deserialize(bytes)?,
        });
        Ok(())
    }

    /// Takes a directive that is ordered into block `height`. An upgrade counts only if it names a
    /// later block, as no order can change the rules of a block already begun.
    pub fn obey(&mut self, genesis: &Genesis, signed: &SignedDirective, height: u64) {
        match &signed.directive {
            &Directive::Upgrade {
                version,
                height: from,
            } => {
                if from > height && !self.upgrades.contains(&(from, version)) {
                    self.upgrades.push((from, version));
                }
            }
            // The header keeps that.
            Directive::Restored { .. } => {}
            Directive::OfficersPermit(by, _) if self.register.check_officer(by).is_err() => {}
            Directive::Permit(accounts) | Directive::OfficersPermit(_, accounts) => {
                accounts.iter().for_each(|it| self.permits.insert_mut(*it));
            }
            Directive::Reinstate(lost) => {
                Arc::make_mut(&mut self.register).reinstate(genesis, lost, height);
            }
            Directive::Revoke(_)
            | Directive::Charter(_)
            | Directive::Control { .. }
            | Directive::Amend(_) => {
                Arc::make_mut(&mut self.register).obey(genesis, signed, height)
            }
        }
    }

    pub fn issuer(&self, genesis: &Genesis) -> AccountId {
        let named = self.register.charter().map(|it| &it.issuer);
        let key = named.unwrap_or(&genesis.parameters().issuer);
        AccountId::derive(&genesis.network(), key)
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
