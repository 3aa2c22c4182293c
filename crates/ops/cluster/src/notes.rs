//! What one copy of the operator's folder tells the others. A charter has no field for it, and
//! released wallets read no other form, so each note is the name of a retirement that retires nothing.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tally_node::{Role, Secret};
use tally_protocol::{Charter, PublicKey, Retired};

use crate::{Operator, Place};

/// About 11 KiB of a charter's 48.
const MOST_NEW_KEYS: usize = 64;

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    Dispatcher(Place),
    /// Two copies can give two provers one name, so a prover is known by its first key.
    NewKey {
        first: PublicKey,
        key: PublicKey,
    },
    /// The public key that the newest ticket key would have as a signing key.
    Ticket(PublicKey),
}

impl Note {
    fn read(entry: &Retired) -> Option<Self> {
        serde_json::from_str(&entry.node).ok()
    }

    fn all_in(charter: &Charter) -> impl Iterator<Item = Self> {
        charter.retired.iter().filter_map(Self::read)
    }

    fn add_to(&self, charter: &mut Charter) -> Result<()> {
        if Self::all_in(charter).all(|it| it != *self) {
            let node = serde_json::to_string(self)?;
            charter.retired.push(Retired { node, serial: 0 });
        }
        Ok(())
    }
}

/// By rising index.
pub(crate) fn noted_dispatchers(charter: &Charter) -> impl Iterator<Item = Place> {
    Note::all_in(charter).filter_map(|note| match note {
        Note::Dispatcher(place) => Some(place),
        _ => None,
    })
}

/// The keys that any copy has given the prover whose first key was `prover`.
pub(crate) fn noted_keys(charter: &Charter, prover: PublicKey) -> impl Iterator<Item = PublicKey> {
    Note::all_in(charter).filter_map(move |note| match note {
        Note::NewKey { first, key } => (first == prover).then_some(key),
        _ => None,
    })
}

/// Whether any copy has made a later ticket key.
pub(crate) fn is_replaced_ticket(charter: &Charter, secret: &Secret) -> bool {
    let own = secret.signing_key().public();
    Note::all_in(charter).any(|note| matches!(note, Note::Ticket(newest) if newest != own))
}

impl Operator {
    pub(crate) async fn note_ticket(&self, secret: &Secret) -> Result<()> {
        self.amend_charter(|charter| {
            (charter.retired).retain(|it| !matches!(Note::read(it), Some(Note::Ticket(_))));
            Note::Ticket(secret.signing_key().public()).add_to(charter)
        })
        .await
    }

    /// Tells the other copies of every dispatcher, so that they give none's name to another.
    pub async fn note_dispatchers(&self) -> Result<()> {
        self.check_upgraded(&[]).await?;
        self.rules(&[]).await?;
        self.amend_charter(|charter| {
            let noted = noted_dispatchers(charter).count();
            let mut places = self.layout().of(Role::Dispatcher).skip(noted);
            places.try_for_each(|it| Note::Dispatcher(it.clone()).add_to(charter))
        })
        .await
    }

    /// Tells the other copies of a prover's new key. The oldest such note gives way to it.
    pub(crate) async fn note_new_key(&self, first: PublicKey, key: PublicKey) -> Result<()> {
        self.amend_charter(|charter| {
            Note::NewKey { first, key }.add_to(charter)?;
            let is_of_key = |it: &Retired| matches!(Note::read(it), Some(Note::NewKey { .. }));
            let retired = &mut charter.retired;
            if retired.iter().filter(|it| is_of_key(it)).count() > MOST_NEW_KEYS
                && let Some(oldest) = retired.iter().position(is_of_key)
            {
                retired.remove(oldest);
            }
            Ok(())
        })
        .await
    }
}
