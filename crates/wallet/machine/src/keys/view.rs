//! The keys that read an account, without those that sign for it.

use std::{collections::HashSet, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Namespace, NetworkId, PublicKey, Tag, encode};
use zeroize::{Zeroize, Zeroizing};

use super::{Generation, Keys, Secret, leading};
use crate::Key;

const PREFIX: &str = "tallyview1";

/// What a view key shows of the generations up to its making.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub(super) struct Viewed {
    #[zeroize(skip)]
    pub tag: Tag,
    /// Generation 0 is the first, and the current one the last.
    pub generations: Vec<ViewedGeneration>,
    /// The owner that each rotation brought in.
    #[zeroize(skip)]
    pub rotations: Vec<(Key, PublicKey)>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub(super) struct ViewedGeneration {
    pub sealing: Secret,
    pub record: Secret,
    #[zeroize(skip)]
    pub owner: PublicKey,
}

/// Reads an account's balance, history and notes until its next rotation, and cannot spend.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ViewKey(Keys);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ViewKeyError {
    #[error("not a view key: it must start with {PREFIX:?}")]
    NotAViewKey,
    #[error("the view key is mistyped or cut short: its checksum does not match")]
    Mistyped,
    #[error("the view key is of a form that this program does not know")]
    UnknownForm,
    #[error("the view key belongs to another network")]
    WrongNetwork,
}

impl Keys {
    /// A device numbers generations as it meets them, so those after `current` may be older. A view key
    /// has them all, and ends with `current`.
    pub fn view_key(&self, current: Generation) -> ViewKey {
        let others = (0..=self.newest()).filter(|it| current != 0 && *it != current);
        let shown = Vec::from_iter(others.chain([current]));
        let mut listed = HashSet::new();
        let viewed = |generation| ViewedGeneration {
            sealing: *self.sealing_secret(generation),
            record: *self.record_secret(generation),
            owner: self.owner_of(generation),
        };
        let viewed = Viewed {
            tag: self.tag(),
            generations: shown.iter().copied().map(viewed).collect(),
            rotations: self
                .rotations()
                .filter(|(key, _)| listed.insert(*key))
                .map(|(key, owner)| (key.clone(), owner))
                .collect(),
        };
        ViewKey(Self {
            network: self.network,
            account: self.account,
            first_owner: self.first_owner,
            first: Secret::default(),
            later: self.later_for_view(viewed, &shown),
        })
    }

    pub(super) fn viewed(&self) -> Option<&Viewed> {
        self.later().viewed.as_ref()
    }
}

fn checksum(body: &[u8]) -> [u8; 4] {
    leading(Namespace::WalletKey.hash(&("view key", body)).0)
}

impl ViewKey {
    pub fn keys(&self, network: &NetworkId) -> Result<Keys, ViewKeyError> {
        match self.0.network == network.prefix() {
            true => Ok(self.0.clone()),
            false => Err(ViewKeyError::WrongNetwork),
        }
    }

    /// It is no `Display`, so that no log can hold it by mistake.
    pub fn to_text(&self) -> Zeroizing<String> {
        let body = Zeroizing::new(encode(&self.0));
        let checked = Zeroizing::new([&body[..], &checksum(&body)].concat());
        let mut text = Zeroizing::new(PREFIX.to_owned());
        BASE64.encode_string(&checked, &mut text);
        text
    }
}

impl FromStr for ViewKey {
    type Err = ViewKeyError;

    /// Mail programs break long lines, so spacing does not matter.
    fn from_str(text: &str) -> Result<Self, ViewKeyError> {
        let text = Zeroizing::new(text.replace(char::is_whitespace, ""));
        let rest = text.strip_prefix(PREFIX).ok_or(ViewKeyError::NotAViewKey)?;
        let checked = Zeroizing::new(BASE64.decode(rest).or(Err(ViewKeyError::Mistyped))?);
        let parts = checked.split_last_chunk();
        let (body, _) = parts
            .filter(|(body, sum)| checksum(body) == **sum)
            .ok_or(ViewKeyError::Mistyped)?;
        let is_whole = |keys: &Keys| {
            let count = keys.viewed().map_or(0, |it| it.generations.len());
            (1..=usize::from(Generation::MAX) + 1).contains(&count)
                && keys.later().generations.is_empty()
        };
        let keys = borsh::from_slice(body).ok().filter(is_whole);
        keys.map(Self).ok_or(ViewKeyError::UnknownForm)
    }
}
