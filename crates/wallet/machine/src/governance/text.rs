//! The text in which a document travels: a prefix, and then its bytes and their checksum in Base64.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Namespace, encode};

use super::DocumentError;
use crate::keys::leading;

pub(super) struct Form {
    pub name: &'static str,
    pub prefix: &'static str,
}

impl Form {
    fn checksum(&self, body: &[u8]) -> [u8; 4] {
        leading(Namespace::WalletKey.hash(&(self.prefix, body)).0)
    }

    pub fn write(&self, document: &impl BorshSerialize) -> String {
        let mut bytes = encode(document);
        bytes.extend(self.checksum(&bytes));
        format!("{}{}", self.prefix, BASE64.encode(bytes))
    }

    /// Mail programs break long lines, so spacing does not matter.
    pub fn read<T: BorshDeserialize>(&self, text: &str) -> Result<T, DocumentError> {
        let Self { name, prefix } = *self;
        let text = text.replace(char::is_whitespace, "");
        let rest = (text.strip_prefix(prefix)).ok_or(DocumentError::OtherKind { name, prefix })?;
        let bytes = BASE64.decode(rest).unwrap_or_default();
        let whole = (bytes.split_last_chunk()).filter(|(body, sum)| self.checksum(body) == **sum);
        let document = whole.and_then(|(body, _)| borsh::from_slice(body).ok());
        document.ok_or(DocumentError::Damaged(name))
    }
}

/// Gives a document `Display` and `FromStr` in a [`Form`].
macro_rules! as_text {
    ($document:ty, $form:expr) => {
        impl std::fmt::Display for $document {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&$form.write(self))
            }
        }

        impl std::str::FromStr for $document {
            type Err = DocumentError;

            fn from_str(text: &str) -> Result<Self, DocumentError> {
                $form.read(text)
            }
        }
    };
}
pub(super) use as_text;
