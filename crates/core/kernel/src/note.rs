use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    AccountId, ChainTime, Genesis, Hash, Namespace, Nullifier, Output, decode, encode,
};

use crate::{Address, Hold, Salt, SealError, SealingSecret};

pub const MAX_MEMO_BYTES: usize = 140;

const SEALED_NOTE: &[u8] = b"tally1 sealed note\n";

/// Money on its way to an account. Whoever holds this opening can see the note's contents and
/// whether it is spent, but only its recipient, or a reclaiming sender, can consume it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
// Shows only what is public, so that no log can hold an amount or a memo.
#[debug("Note({})", self.commitment())]
pub struct Note {
    /// First, because sealing leaves it out: the one who opens the note knows it.
    pub recipient: AccountId,
    pub amount: u64,
    pub serial: Salt,
    pub memo: String,
    pub return_address: Option<Address>,
    pub condition: Condition,
}

/// Who can consume a note, and how.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    /// Only its recipient.
    Final,
    Reclaimable(Reclaim),
    Hold(Hold),
    /// Final, and what was left of the hold at this position. It may be nothing.
    Change {
        hold: u64,
    },
}

impl From<Option<Reclaim>> for Condition {
    fn from(reclaim: Option<Reclaim>) -> Self {
        reclaim.map_or(Self::Final, Self::Reclaimable)
    }
}

/// Lets `sender` consume the note in a transaction whose reference block has reached `from`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reclaim {
    pub sender: AccountId,
    pub from: Moment,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Moment {
    /// Only in a note that version 1 made. It means the time that so many blocks took then.
    Height(u64),
    Clock(u64),
}

impl Moment {
    /// On the chain clock, as it stood at the note's block.
    pub fn clock_ms(self, genesis: &Genesis) -> u64 {
        match self {
            Self::Height(height) => genesis.clock_of_blocks(height),
            Self::Clock(clock_ms) => clock_ms,
        }
    }

    /// The same once the clock reads `now`, for a note whose block's clock read `made`.
    pub fn as_of(self, genesis: &Genesis, made: ChainTime, now: ChainTime) -> ChainTime {
        ChainTime::from(self.clock_ms(genesis)).postponed(made, now)
    }
}

/// The bytes 1 and 2 both stand for a reclaim, so notes of version 1 keep theirs.
impl BorshSerialize for Condition {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        match *self {
            Self::Final => 0u8.serialize(out),
            Self::Reclaimable(Reclaim { sender, from }) => match from {
                Moment::Height(height) => (1u8, sender, height).serialize(out),
                Moment::Clock(clock_ms) => (2u8, sender, clock_ms).serialize(out),
            },
            Self::Hold(hold) => (3u8, hold).serialize(out),
            Self::Change { hold } => (4u8, hold).serialize(out),
        }
    }
}

impl BorshDeserialize for Condition {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let reclaimable = |input: &mut R, moment: fn(u64) -> Moment| {
            let (sender, value) = BorshDeserialize::deserialize_reader(input)?;
            let from = moment(value);
            Ok(Self::Reclaimable(Reclaim { sender, from }))
        };
        match u8::deserialize_reader(input)? {
            0 => Ok(Self::Final),
            1 => reclaimable(input, Moment::Height),
            2 => reclaimable(input, Moment::Clock),
            3 => Hold::deserialize_reader(input).map(Self::Hold),
            4 => u64::deserialize_reader(input).map(|hold| Self::Change { hold }),
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "unknown kind of note",
            )),
        }
    }
}

impl Note {
    pub fn reclaim(&self) -> Option<Reclaim> {
        match self.condition {
            Condition::Reclaimable(reclaim) => Some(reclaim),
            _ => None,
        }
    }

    pub fn hold(&self) -> Option<Hold> {
        match self.condition {
            Condition::Hold(hold) => Some(hold),
            _ => None,
        }
    }

    /// The position of the hold whose change this is.
    pub fn change_of(&self) -> Option<u64> {
        match self.condition {
            Condition::Change { hold } => Some(hold),
            _ => None,
        }
    }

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

    /// `made` is the chain clock at the note's block.
    pub fn may_be_consumed_by(
        &self,
        genesis: &Genesis,
        account: &AccountId,
        made: ChainTime,
        now: ChainTime,
    ) -> bool {
        self.recipient == *account
            || match self.condition {
                Condition::Final | Condition::Change { .. } => false,
                Condition::Reclaimable(it) => {
                    it.sender == *account && it.from.as_of(genesis, made, now) <= now
                }
                Condition::Hold(it) => {
                    self.return_address.is_some_and(|it| it.account == *account)
                        && (it.is_cancellable || it.expires_ms <= now.measured_ms())
                }
            }
    }

    /// `to.account` must be the note's recipient, or nobody will be able to open it.
    ///
    /// The note and the address fix the result, so whoever is shown both can check that an output
    /// really delivers the note. The serial keeps everyone else from guessing the ephemeral key.
    pub fn seal(&self, to: &Address) -> Result<Output, SealError> {
        let commitment = self.commitment();
        let without_recipient = &encode(self)[size_of::<AccountId>()..];
        let ephemeral = SealingSecret::new(&Namespace::SealingSeed.hash(&(to.sealing_key, self)).0);
        let (sealed, _) = ephemeral.seal_once(
            &to.sealing_key,
            SEALED_NOTE,
            &commitment.0,
            without_recipient,
        )?;
        Ok(Output {
            commitment,
            tag: to.mailbox(),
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
        let mut opened = Self::open_each(secret, recipient, &[(commitment, sealed)]);
        opened.pop().expect("there is a result for each")
    }

    /// Takes each sealed note after its commitment. Several cost far less each than one.
    pub fn open_each(
        secret: &SealingSecret,
        recipient: &AccountId,
        all: &[(&Hash, &[u8])],
    ) -> Vec<Result<Self, SealError>> {
        let bound = Vec::from_iter(
            all.iter()
                .map(|(commitment, sealed)| (&commitment.0[..], *sealed)),
        );
        let opened = secret.open_each(SEALED_NOTE, &bound).into_iter().zip(all);
        Vec::from_iter(opened.map(|(opened, (commitment, _))| {
            decode("note", &[&recipient.0[..], &opened?.0].concat())
                .ok()
                .filter(|note: &Self| note.commitment() == **commitment)
                .ok_or(SealError::Unreadable)
        }))
    }
}
