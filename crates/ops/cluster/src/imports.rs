//! The keys and nodes that only this folder knows, until it has imported them into the register.
//!
//! Those are a new network's, and all that release 0.4.0 and earlier ones issued from this copy.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use tally_node::{Peer, Role};
use tally_protocol::{Change, Charter, PublicKey, Register, RegisteredKey};

use crate::{Operator, Place};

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

    /// Wallets are told a revoked gateway's address, after it has left the list of nodes.
    pub(crate) fn keep_addresses_of(&self, keys: &[PublicKey]) -> Result<()> {
        self.amend_file(ISSUED, |issued: &mut Vec<RegisteredKey>| {
            for line in issued.iter_mut().filter(|it| keys.contains(&it.key)) {
                let listed = || self.layout().place(line.name.parse().ok()?).ok()?.address();
                line.address = line.address.clone().or_else(listed);
            }
        })
    }

    pub(crate) fn with_imports(&self, mut register: Register) -> Result<Register> {
        self.import_into(&mut register)?;
        Ok(register)
    }

    /// Gives `register` all that it lacks, and returns those changes.
    pub(crate) fn import_into(&self, register: &mut Register) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        let mut make = |register: &mut Register, change| {
            register.change(self.genesis(), &change, 0);
            changes.push(change);
        };
        let keys = self.keys_to_import(register)?;
        (keys.iter().cloned()).for_each(|key| make(register, Change::Register(key)));
        for key in self.recorded_as_revoked()? {
            if !register.is_revoked(&key) {
                make(register, Change::Revoke(key));
            }
        }
        // `revoke` took such a node out of this folder's list.
        for node in keys.iter().filter_map(|it| it.name.parse::<Peer>().ok()) {
            let name = node.to_string();
            if self.layout().place(node).is_err()
                && !register.is_dismissed(&name)
                && register
                    .keys_of(&name)
                    .all(|it| register.is_revoked(&it.key))
            {
                make(register, Change::Dismiss(name));
            }
        }
        for place in self
            .layout()
            .0
            .iter()
            .filter(|it| it.node.role != Role::Replica)
        {
            let name = place.node.to_string();
            if !register.nodes().contains_key(&name) && !register.is_dismissed(&name) {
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
