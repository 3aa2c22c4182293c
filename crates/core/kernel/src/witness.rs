use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{
    BlockPath, Charter, Header, IntentId, NotePath, PublicKey, Signature, Tag, decode, encode, hpke,
};

use crate::{AccountState, Note, Ruled, SealError, SealingSecret};

const SEALED_WITNESS: &[u8] = b"tally1 sealed witness\n";

/// What the kernel needs beside the intent. It gives no power to spend: the owner has signed
/// the intent's id, which fixes everything but the reference block.
#[derive(Debug, Clone, PartialEq, Eq)]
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
    pub ruled: Option<Box<Ruled>>,
    /// Over the intent's id, by the key that a plain account rotates to.
    pub countersignature: Option<Signature>,
}

// Each of the last two fields is a tail that begins with its byte. A witness has at most one.
const RULED_TAIL: u8 = 1;
const ROTATION_TAIL: u8 = 2;
/// A ruled tail, and then what version 2 adds to it.
const LONGER_RULED_TAIL: u8 = 3;

impl BorshSerialize for Witness {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.old, self.new, &self.anchor, &self.blocks).serialize(out)?;
        (&self.inputs, &self.outputs, self.signature).serialize(out)?;
        match (&self.ruled, self.countersignature) {
            (Some(ruled), _) if ruled.leaves_version_2() => {
                let additions = ruled.rules.as_ref().and_then(|it| it.additions);
                let added = (additions, ruled.upgrade, &ruled.refunded);
                (LONGER_RULED_TAIL, ruled, added).serialize(out)
            }
            (Some(ruled), _) => (RULED_TAIL, ruled).serialize(out),
            (None, Some(signature)) => (ROTATION_TAIL, signature).serialize(out),
            (None, None) => Ok(()),
        }
    }
}

impl BorshDeserialize for Witness {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (mut old, mut new) = <(AccountState, AccountState)>::deserialize_reader(input)?;
        let (anchor, blocks) = BorshDeserialize::deserialize_reader(input)?;
        let (inputs, outputs, signature) = BorshDeserialize::deserialize_reader(input)?;
        let mut tag = [0];
        let (ruled, countersignature) = match (input.read(&mut tag)?, tag) {
            (0, _) => (None, None),
            (_, [RULED_TAIL]) => (Some(Ruled::deserialize_reader(input)?.into()), None),
            (_, [ROTATION_TAIL]) => (None, Some(Signature::deserialize_reader(input)?)),
            (_, [LONGER_RULED_TAIL]) => {
                let mut ruled = Ruled::deserialize_reader(input)?;
                let additions;
                (additions, ruled.upgrade, ruled.refunded) =
                    BorshDeserialize::deserialize_reader(input)?;
                if let Some(rules) = &mut ruled.rules {
                    Arc::make_mut(rules).additions = additions;
                }
                old.has_written_rules = additions.is_some();
                new.has_written_rules = true;
                (Some(ruled.into()), None)
            }
            _ => return Err(io::Error::other("unknown kind of tail")),
        };
        Ok(Self {
            old,
            new,
            anchor,
            blocks,
            inputs,
            outputs,
            signature,
            ruled,
            countersignature,
        })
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

    /// The key that a plain account rotates to, which must countersign.
    pub fn next_key(&self) -> Option<PublicKey> {
        Some(self.new.owner).filter(|it| self.ruled.is_none() && *it != self.old.owner)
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
