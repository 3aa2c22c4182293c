//! The keys and nodes that only this folder knows, until it has imported them into the register.
//!
//! Those are a new network's, and all that release 0.4.0 and earlier ones issued from this copy.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde::Deserialize;
use tally_node::{Role, amendments};
use tally_protocol::{Change, Charter, PublicKey, Register, RegisteredKey};

use crate::{Operator, Place, layout::has_left};

const ISSUED: &str = "issued.json";
/// Ends the name of a key that has been replaced.
pub const OLD: &str = ".old";

/// What copies of release 0.4.0 told each other, as JSON in the name of a retirement.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    Dispatcher(Place),
    /// For the prover whose first key was `first`.
    NewKey {
        first: PublicKey,
        key: PublicKey,
    },
    Ticket(PublicKey),
}

fn notes(charter: &Charter) -> impl Iterator<Item = Note> {
    (charter.retired.iter()).filter_map(|it| serde_json::from_str(&it.node).ok())
}

/// By rising index.
pub(crate) fn noted_dispatchers(charter: &Charter) -> impl Iterator<Item = Place> {
    notes(charter).filter_map(|note| match note {
        Note::Dispatcher(place) => Some(place),
        _ => None,
    })
}

impl Operator {
    /// Keeps a key that cannot be registered yet.
    pub(crate) fn keep_for_import(&self, keys: Vec<RegisteredKey>) -> Result<()> {
        self.amend_file(ISSUED, |issued: &mut Vec<_>| issued.extend(keys))
    }

    pub(crate) fn with_imports(&self, mut register: Register) -> Result<Register> {
        self.import_into(&mut register)?;
        // So that `revoke` knows them.
        for contested in self.keys_to_import(&register)? {
            register.change(self.genesis(), &Change::Register(contested), 0);
        }
        Ok(register)
    }

    /// Whether the key's name is not its to take. The register would revoke it for a dismissed name,
    /// and nothing undoes that. Only the folders of earlier releases may share a name in use.
    fn is_contested(&self, register: &Register, key: &RegisteredKey) -> Result<bool> {
        if register.is_revoked(&key.key) || register.keys_of(&key.name).next().is_none() {
            return Ok(false);
        }
        let is_alike = register.keys_of(&key.name).any(|it| it.grant == key.grant);
        let opening = self.folder().path().join(amendments::OPENING);
        Ok(register.is_dismissed(&key.name) && is_alike || opening.try_exists()?)
    }

    /// Call it after an import, which passes over a contested key.
    pub fn check_no_key_is_contested(&self) -> Result<()> {
        let register = self.cached_register()?;
        for line in self.keys_to_import(&register)? {
            if self.is_contested(&register, &line)? {
                bail!(
                    "this folder's {} is not imported, since another copy has given or revoked that \
                     name. If it is in use, issue and start another in its place. Then run `tally \
                     credential revoke {}` here, and this command again",
                    line.name,
                    line.key
                );
            }
        }
        Ok(())
    }

    /// Gives `register` all that it lacks, but for contested keys, and returns those changes.
    pub(crate) fn import_into(&self, register: &mut Register) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        let mut make = |register: &mut Register, change| {
            register.change(self.genesis(), &change, 0);
            changes.push(change);
        };
        for key in self.recorded_as_revoked()? {
            if !register.is_revoked(&key) {
                make(register, Change::Revoke(key));
            }
        }
        let mut keys = Vec::new();
        for key in self.keys_to_import(register)? {
            if !self.is_contested(register, &key)? {
                keys.push(Change::Register(key));
            }
        }
        keys.into_iter().for_each(|key| make(register, key));
        for place in self
            .layout()
            .0
            .iter()
            .filter(|it| it.node.role != Role::Replica)
        {
            let name = place.node.to_string();
            if !register.nodes().contains_key(&name) && !has_left(register, &name) {
                make(register, Change::Node(place.into()));
            }
        }
        for note in notes(&self.keyring().keys()) {
            if let (Note::Ticket(key), None) = (note, register.ticket_key()) {
                make(register, Change::TicketKey(key));
            }
        }
        Ok(changes)
    }

    /// Each replaces the one before it of the same name.
    fn keys_to_import(&self, register: &Register) -> Result<Vec<RegisteredKey>> {
        let mut keys: Vec<RegisteredKey> = self.read_file(ISSUED)?;
        for note in notes(&self.keyring().keys()) {
            if let Note::NewKey { first, key } = note
                && keys.iter().all(|it| it.key != key)
                && let Some(prover) = keys.iter().find(|it| it.key == first).cloned()
            {
                keys.push(RegisteredKey { key, ..prover });
            }
        }
        let mut newest = BTreeMap::new();
        for key in &mut keys {
            key.name = key.name.trim_end_matches(OLD).to_owned();
            key.replaces = newest.insert(key.name.clone(), key.key);
        }
        keys.retain(|it| !register.is_registered(&it.key));
        Ok(keys)
    }
}
