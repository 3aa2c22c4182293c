//! All that a data folder remembers of its place in the network.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Terms, checked};

/// The default is that of an empty folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The chain that its log is of. Its blocks show that only once the loss is recorded.
    pub chain: u64,
    pub origin: Origin,
    pub stage: Stage,
    /// Where the replica has seen a tip at the notary, so that a notary with none is lost. After a
    /// move it names the former place until that is retired.
    pub notary: Option<String>,
    pub terms: Terms,
    /// The places that it has written to since, while that one was not retired. They are
    /// [stored apart](Self::encode_notaries), since the record's form is older.
    #[borsh(skip)]
    pub later_notaries: Vec<String>,
}

/// Whether the disk holds all that its replica has ever promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// It is empty, restored or damaged, and its log stays closed until the others admit it.
    #[default]
    Lost,
    /// It was admitted. It still counts as lost, or disks could be replaced one after another.
    CatchingUp,
    Kept,
}

/// How far the disk is through a resume, in the order of the steps.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    #[default]
    Member,
    /// Its log has other blocks in the place of some that were served.
    Diverged,
    /// Its log is closed, so that the disks stand still while they are compared. `at` names the stop.
    Stopped { at: u64 },
    /// It waits until every member has heard the decision.
    Decided(Decision),
    /// Its data is to be set aside before any of it is opened again.
    Replacing(Decision),
    /// It is on the new chain, and serves nobody until that has recorded the loss.
    Recording(Decision),
}

/// How a resume goes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The next chain, which is named by the time of the loss.
    pub chain: u64,
    /// A bit for each of its voters.
    pub members: u32,
    /// A bit for each of them that sets its data aside, and is rebuilt from the others.
    pub replaced: u32,
    /// The last block that is kept.
    pub height: u64,
    /// The keys that it must revoke before anybody is served.
    pub revoked: Vec<[u8; 32]>,
    /// The operator's newest `SignedCharter`, or empty.
    pub charter: Vec<u8>,
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        checked::encode(self)
    }

    /// `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        checked::decode(bytes)
    }

    /// `None` unless there are later ones.
    pub fn encode_notaries(&self) -> Option<Vec<u8>> {
        let all = Vec::from_iter(self.notaries());
        (!self.later_notaries.is_empty()).then(|| checked::encode(&all))
    }

    /// Damaged `bytes` add none, and the notary then [names them](crate::Notary::sign_in).
    pub fn with_notaries(mut self, bytes: Option<Vec<u8>>) -> Self {
        let places = bytes.and_then(|it| checked::decode::<Vec<String>>(&it));
        (places.into_iter().flatten()).for_each(|it| _ = self.add_notary(it));
        self
    }

    /// Returns whether it is new.
    pub(crate) fn add_notary(&mut self, place: String) -> bool {
        let is_new = !self.notaries().any(|it| *it == place);
        self.later_notaries.extend(is_new.then_some(place));
        is_new
    }

    pub(crate) fn notaries(&self) -> impl Iterator<Item = &String> {
        self.notary.iter().chain(&self.later_notaries)
    }

    /// For a folder that was filled from a backup which had this record, and ends at `height`.
    /// A resume that was under way was for the disks of its time.
    pub fn restored(mut self, height: u64) -> Self {
        self.origin = Origin::Lost;
        self.terms.cut(height);
        if self.stage != Stage::Diverged {
            self.stage = Stage::Member;
        }
        self
    }

    /// What it becomes once the data has been set aside, if that is due.
    pub fn after_replacing(&self) -> Option<Self> {
        let Stage::Replacing(decision) = &self.stage else {
            return None;
        };
        Some(Self {
            stage: Stage::Decided(decision.clone()),
            notary: self.notary.clone(),
            later_notaries: self.later_notaries.clone(),
            ..Self::default()
        })
    }
}
