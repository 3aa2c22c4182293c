//! Which leaders' terms a history is made of. Two disks can be compared by these even if they have
//! no block in common.

use borsh::{BorshDeserialize, BorshSerialize};

/// Elections are rare, so this reaches back past any backup that is worth comparing.
const KEPT_TERMS: usize = 256;
/// While the notary takes no tip, the oldest stay too, since its last tip is of one of them.
const PINNED_TERMS: usize = KEPT_TERMS + 64;

/// The blocks that one leader closed, as far as they are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Term {
    pub number: u64,
    /// The start of its first block's hash. Histories that have parted use the same numbers again,
    /// but never the same ids.
    pub id: [u8; 16],
    pub first_height: u64,
    pub last_height: u64,
}

impl Term {
    pub fn starting_with(number: u64, height: u64, hash: [u8; 32]) -> Self {
        Self {
            number,
            id: std::array::from_fn(|at| hash[at]),
            first_height: height,
            last_height: height,
        }
    }

    /// Whether no history can have both.
    fn contradicts(&self, other: &Self) -> bool {
        match self.number.cmp(&other.number) {
            std::cmp::Ordering::Equal => self.id != other.id,
            std::cmp::Ordering::Less => self.last_height >= other.first_height,
            std::cmp::Ordering::Greater => other.last_height >= self.first_height,
        }
    }
}

/// Some terms of one history, oldest first. Any may be missing, or longer than it says.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms(pub(crate) Vec<Term>);

impl Terms {
    pub fn get(&self, number: u64) -> Option<Term> {
        self.0.iter().copied().find(|it| it.number == number)
    }

    pub(crate) fn last(&self) -> Option<Term> {
        self.0.last().copied()
    }

    pub fn contradicts(&self, term: &Term) -> bool {
        self.0.iter().any(|it| it.contradicts(term))
    }

    pub fn contradicts_any(&self, other: &Self) -> bool {
        other.0.iter().any(|it| self.contradicts(it))
    }

    /// Whether the two histories are known to have the same block at `height`.
    pub fn agrees_at(&self, other: &Self, height: u64) -> bool {
        let id_at = |terms: &Self| {
            let spans = |it: &&Term| (it.first_height..=it.last_height).contains(&height);
            terms.0.iter().find(spans).map(|it| it.id)
        };
        id_at(self).is_some_and(|id| id_at(other) == Some(id))
    }

    /// The history has `term`, whatever was taken to be in its place.
    pub fn add(&mut self, mut term: Term) {
        self.0.retain(|it| !it.contradicts(&term));
        let known = self.get(term.number).map_or(0, |it| it.last_height);
        term.last_height = term.last_height.max(known);
        self.0.retain(|it| it.number != term.number);
        let place = self.0.partition_point(|it| it.number < term.number);
        self.0.insert(place, term);
        if self.0.len() > PINNED_TERMS + KEPT_TERMS {
            self.0.remove(PINNED_TERMS);
        }
    }

    /// The notary has a tip of the newest.
    pub fn forget_old(&mut self) {
        self.0.drain(..self.0.len().saturating_sub(KEPT_TERMS));
    }

    /// Whether it has forgotten that term, or would.
    pub fn is_past(&self, term: &Term) -> bool {
        self.0.len() >= KEPT_TERMS && term.number < self.0[0].number
    }

    /// Block `height` was closed in term `number`.
    pub fn extend(&mut self, number: u64, height: u64) {
        if let Some(term) = self.0.iter_mut().find(|it| it.number == number) {
            term.last_height = term.last_height.max(height);
        }
    }

    /// Forgets the blocks after `height`.
    pub fn cut(&mut self, height: u64) {
        self.0.retain(|it| it.first_height <= height);
        for term in &mut self.0 {
            term.last_height = term.last_height.min(height);
        }
    }
}
