use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{
    BlockPath, Charter, Header, IntentId, NotePath, Signature, Tag, decode, encode, hpke,
};

use crate::{AccountState, Note, Ruled, SealError, SealingSecret};

const SEALED_WITNESS: &[u8] = b"tally1 sealed witness\n";

/// What the kernel needs beside the intent. It gives no power to spend: the owner has signed
/// the intent's id, which fixes everything but the reference block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    pub old: AccountState,
    pub new: AccountState,
    /// Any committed header under which the consumed notes are shown. Absent if there are none.
    pub anchor: Option<Header>,
    /// The blocks that hold the consumed notes, in rising order, each with its path to `anchor`.
    pub blocks: Vec<BlockPath>,
    pub inputs: Vec<InputNote>,
    pub outputs: Vec<OutputNote>,
    /// Over the intent's id, by `old.owner` or by a ruled account's actor.
    pub signature: Signature,
    #[borsh(serialize_with = "write_tail", deserialize_with = "read_tail")]
    pub ruled: Option<Box<Ruled>>,
}

const RULED_TAIL: u8 = 1;

/// A plain account's witness ends with its signature, as it does in 0.4.0.
fn write_tail(ruled: &Option<Box<Ruled>>, out: &mut impl io::Write) -> io::Result<()> {
    (ruled.iter()).try_for_each(|it| (RULED_TAIL, it).serialize(out))
}

fn read_tail(input: &mut impl io::Read) -> io::Result<Option<Box<Ruled>>> {
    let mut tag = [0];
    match (input.read(&mut tag)?, tag) {
        (0, _) => Ok(None),
        (_, [RULED_TAIL]) => Ok(Some(Ruled::deserialize_reader(input)?.into())),
        _ => Err(io::Error::other("unknown kind of tail")),
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InputNote {
    pub note: Note,
    pub path: NotePath,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputNote {
    pub note: Note,
    /// The tag in the recipient's address.
    pub address_tag: Tag,
}

impl Witness {
    /// What the pool is told in clear, so that it can add the anchor's path to the reference block.
    pub fn anchor_height(&self) -> Option<u64> {
        self.anchor.as_ref().map(|anchor| anchor.height)
    }

    /// Seals the witness to the pool, for this one job.
    pub fn seal(&self, charter: &Charter, id: IntentId) -> Result<Bytes, SealError> {
        hpke::seal(&charter.pool, SEALED_WITNESS, &id.0, &encode(self))
            .map(|(sealed, _)| sealed.into())
    }

    pub fn open(
        pool_secret: &SealingSecret,
        id: IntentId,
        sealed: &[u8],
    ) -> Result<Self, SealError> {
        let (plain, _) = pool_secret.open(SEALED_WITNESS, &id.0, sealed)?;
        decode("witness", &plain).map_err(|_| SealError::Unreadable)
    }
}
