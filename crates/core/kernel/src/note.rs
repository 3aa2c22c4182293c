use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, Genesis, Hash, Namespace, Nullifier, Output, decode, encode};

use crate::{Address, Salt, SealError, SealingSecret, seal::seal};

pub const MAX_MEMO_BYTES: usize = 140;

const SEALED_NOTE: &[u8] = b"tally1 sealed note\n";

/// Money on its way to an account. Whoever holds this opening can see the note's contents and
/// whether it is spent, but only its recipient, or a reclaiming sender, can consume it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    /// First, because sealing leaves it out: the one who opens the note knows it.
    pub recipient: AccountId,
    pub amount: u64,
    pub serial: Salt,
    pub memo: String,
    pub return_address: Option<Address>,
    pub reclaim: Option<Reclaim>,
}

/// Lets `sender` consume the note in a transaction whose reference block has reached `height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reclaim {
    pub sender: AccountId,
    pub height: u64,
}

impl Note {
    pub fn commitment(&self) -> Hash {
        Namespace::Note.hash(self)
    }

    /// The serial keeps an onlooker from linking the nullifier to the commitment.
    pub fn nullifier(&self, genesis: &Genesis, position: u64) -> Nullifier {
        let digest = Namespace::Nullifier.hash(&(self.serial, self.commitment(), position));
        Nullifier {
            era: genesis.era_of(position),
            digest,
        }
    }

    pub fn may_be_consumed_by(&self, account: &AccountId, reference_height: u64) -> bool {
        self.recipient == *account
            || self
                .reclaim
                .is_some_and(|r| r.sender == *account && r.height <= reference_height)
    }

    /// `to.account` must be the note's recipient, or nobody will be able to open it.
    pub fn seal(&self, to: &Address) -> Result<Output, SealError> {
        let commitment = self.commitment();
        let without_recipient = &encode(self)[size_of::<AccountId>()..];
        let sealed = seal(
            &to.sealing_key,
            SEALED_NOTE,
            &commitment.0,
            without_recipient,
        )?;
        Ok(Output {
            commitment,
            tag: to.tag,
            sealed,
        })
    }

    /// Succeeds only if what it unseals is a note to `recipient` that matches `commitment`.
    pub fn open(
        secret: &SealingSecret,
        recipient: &AccountId,
        commitment: &Hash,
        sealed: &[u8],
    ) -> Result<Self, SealError> {
        let plain = secret.open(SEALED_NOTE, &commitment.0, sealed)?;
        decode("note", &[&recipient.0[..], &plain].concat())
            .ok()
            .filter(|note: &Self| note.commitment() == *commitment)
            .ok_or(SealError::Unreadable)
    }
}

/// Shows only what is public, so that no log can hold an amount or a memo.
impl std::fmt::Debug for Note {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Note({})", self.commitment())
    }
}
