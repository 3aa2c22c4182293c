use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    AccountId, ChainTime, Genesis, Hash, Namespace, Nullifier, Output, decode, encode,
};

use crate::{Address, Salt, SealError, SealingSecret};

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
    #[borsh(serialize_with = "write_reclaim", deserialize_with = "read_reclaim")]
    pub reclaim: Option<Reclaim>,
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

/// One byte says whether there is a reclaim and of which kind, so old notes keep their bytes.
fn write_reclaim(reclaim: &Option<Reclaim>, out: &mut impl io::Write) -> io::Result<()> {
    match reclaim.map(|reclaim| (reclaim.sender, reclaim.from)) {
        None => 0u8.serialize(out),
        Some((sender, Moment::Height(height))) => (1u8, sender, height).serialize(out),
        Some((sender, Moment::Clock(clock_ms))) => (2u8, sender, clock_ms).serialize(out),
    }
}

fn read_reclaim(input: &mut impl io::Read) -> io::Result<Option<Reclaim>> {
    let moment = match u8::deserialize_reader(input)? {
        0 => return Ok(None),
        1 => Moment::Height,
        2 => Moment::Clock,
        _ => {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "unknown kind of reclaim",
            ));
        }
    };
    let (sender, value) = BorshDeserialize::deserialize_reader(input)?;
    Ok(Some(Reclaim {
        sender,
        from: moment(value),
    }))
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

    /// `made` is the chain clock at the note's block.
    pub fn may_be_consumed_by(
        &self,
        genesis: &Genesis,
        account: &AccountId,
        made: ChainTime,
        now: ChainTime,
    ) -> bool {
        let is_reclaim =
            |it: Reclaim| it.sender == *account && it.from.as_of(genesis, made, now) <= now;
        self.recipient == *account || self.reclaim.is_some_and(is_reclaim)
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
        let (plain, _) = secret.open(SEALED_NOTE, &commitment.0, sealed)?;
        decode("note", &[&recipient.0[..], &plain].concat())
            .ok()
            .filter(|note: &Self| note.commitment() == *commitment)
            .ok_or(SealError::Unreadable)
    }
}
