//! What a wallet keeps across restarts.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{AccountState, Rules};
use tally_protocol::{CheckedHeader, Genesis, LIFETIME_BLOCKS, Rulebook};

use super::{Evidence, HeldNote, List, SentCancel, Settled, clock::to_ms};
use crate::{
    Failure, Generation, Key, Keys, Order, Succession, Time,
    keys::{Epoch, leading},
};

/// What version 1 gave an order unless it was told otherwise.
const VERSION_1_GIVE_UP_MS: u64 = 120_000;

/// How far the wallet has come.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Progress {
    /// `None` until the ledger has said whether genesis funded the account.
    pub state: Option<AccountState>,
    /// Of `state`'s owner key.
    pub generation: Generation,
    /// A byte of the stored form that nothing reads.
    pub reserved: u8,
    /// The block of the transaction that made `state`, or 0.
    pub last_height: u64,
    /// The highest header that the wallet has checked, and two of its fields.
    pub seen: BlockMark,
    pub seen_clock_ms: u64,
    pub restored_ms: u64,
    /// The chain clock less the device's, when they were last compared.
    pub clock_offset_ms: Option<i64>,
    /// Of all the unfinished orders together.
    pub exposure: Exposure,
    /// Every note before this position has been read.
    pub cursor: u64,
    /// The same for the mailbox that version 1 blocks use. `u64::MAX` once there can be no more.
    pub old_cursor: u64,
    /// The newest block on which the cursors, or what is known of a note, rest.
    pub notes_block: BlockMark,
    /// How far that block's clock was past what blocks of the shortest interval add up to.
    pub notes_lag_s: u32,
    /// The block and nonce of each transaction whose reclaimable notes have no position yet.
    pub unlocated: Box<[(BlockMark, u64)]>,
    /// Between [`Change::StartOver`] and [`Change::Reread`].
    pub rereading: bool,
    /// What `state`'s owner stands for, if the account is ruled.
    pub rules: Option<Arc<Rules>>,
    /// `None` stands for the first.
    pub rulebook: Option<Arc<Rulebook>>,
    /// Whether the network has shut out provers of 0.5.0, as told with the rulebook.
    pub is_past_release_5: bool,
}

/// Stands before `rules` and `rulebook`, which are stored first and only if there is either. The form
/// of 0.4.0 follows, and begins with 0 or 1.
const HAS_RULES: u8 = 2;
/// The same, with the rules' additions and `is_past_release_5` after those two.
const HAS_MORE_RULES: u8 = 3;

impl BorshSerialize for Progress {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let Self {
            state,
            generation,
            reserved,
            last_height,
            seen,
            seen_clock_ms,
            restored_ms,
            clock_offset_ms,
            exposure,
            cursor,
            old_cursor,
            notes_block,
            notes_lag_s,
            unlocated,
            rereading,
            rules,
            rulebook,
            is_past_release_5,
        } = self;
        let additions = rules.as_ref().and_then(|it| it.additions);
        if additions.is_some() || *is_past_release_5 {
            (
                HAS_MORE_RULES,
                rules,
                rulebook,
                additions,
                is_past_release_5,
            )
                .serialize(out)?;
        } else if rules.is_some() || rulebook.is_some() {
            (HAS_RULES, rules, rulebook).serialize(out)?;
        }
        (
            state,
            generation,
            reserved,
            last_height,
            seen,
            seen_clock_ms,
        )
            .serialize(out)?;
        (restored_ms, clock_offset_ms, exposure, cursor, old_cursor).serialize(out)?;
        (notes_block, notes_lag_s, unlocated, rereading).serialize(out)
    }
}

impl BorshDeserialize for Progress {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        fn next<T: BorshDeserialize>(input: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(input)
        }
        let (mut rules, mut rulebook) = (None::<Rules>, None);
        let (mut additions, mut is_past_release_5) = (None, false);
        let mut first: [u8; 1] = next(input)?;
        match first {
            [HAS_RULES] => (rules, rulebook, first) = next(input)?,
            [HAS_MORE_RULES] => {
                (rules, rulebook, additions, is_past_release_5, first) = next(input)?
            }
            _ => {}
        }
        let input = &mut io::Read::chain(&first[..], input);
        let state: Option<AccountState> = next(input)?;
        Ok(Self {
            state: state.map(|it| AccountState {
                has_written_rules: additions.is_some(),
                ..it
            }),
            generation: next(input)?,
            reserved: next(input)?,
            last_height: next(input)?,
            seen: next(input)?,
            seen_clock_ms: next(input)?,
            restored_ms: next(input)?,
            clock_offset_ms: next(input)?,
            exposure: next(input)?,
            cursor: next(input)?,
            old_cursor: next(input)?,
            notes_block: next(input)?,
            notes_lag_s: next(input)?,
            unlocated: next(input)?,
            rereading: next(input)?,
            rules: rules.map(|it| Rules { additions, ..it }.into()),
            rulebook,
            is_past_release_5,
        })
    }
}

impl Progress {
    pub(super) fn epoch(&self) -> Epoch {
        Epoch::at(self.restored_ms, self.seen_clock_ms)
    }

    /// Sets the guess of the chain clock back. One that is early costs a round trip, and one that
    /// is late would sign a deadline past the give-up time.
    pub fn doubt_clock(&mut self, by: Time) {
        let earlier = |offset: i64| offset.saturating_sub_unsigned(to_ms(by));
        self.clock_offset_ms = self.clock_offset_ms.map(earlier);
    }
}

/// Enough of a block to tell it from the one that a restored chain has at its height.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockMark {
    pub height: u64,
    /// Zeros if it is not known.
    pub hash_prefix: [u8; 8],
}

impl BlockMark {
    pub fn of(header: &CheckedHeader) -> Self {
        Self {
            height: header.height,
            hash_prefix: leading(header.hash().0),
        }
    }

    pub(super) fn is_known(&self) -> bool {
        self.hash_prefix != [0; 8]
    }
}

/// Bounds every attempt that has left the device with an order in it. None of them can commit once
/// the account has this nonce, or the chain clock has reached this deadline.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exposure {
    pub nonce: u64,
    pub deadline_ms: u64,
}

/// How long an unfinished order may go on after a restart, when the device's clock may have moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Limit {
    /// The wallet has heard nothing from the chain around or since the order, so it cannot tell
    /// later how old that is. It makes no new attempt unless the order is given again.
    Unmeasured,
    /// Its give-up time, on the chain clock.
    Deadline(u64),
    /// It was cancelled. A later run voids the key before the order fails.
    Cancelled,
    /// See [`Wallet::withdraw`](super::Wallet::withdraw). A later run drops it, and its key stays good.
    Withdrawn,
    /// The wallet has read a void of its key, which a loss of blocks may undo. So a later run voids it too.
    Voided,
}

impl Limit {
    /// Whether the order may fail only with a void of its key.
    pub fn ends_in_a_void(self) -> bool {
        matches!(self, Self::Cancelled | Self::Voided)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OpenOrder {
    pub order: Order,
    pub limit: Limit,
    pub list: Option<List>,
}

#[derive(Debug, Clone)]
pub enum Change {
    Keys(Keys),
    Progress(Progress),
    Succession(Succession),
    /// A new order, or one whose limit has changed.
    Ordered(OpenOrder),
    Failed(Order, Failure),
    /// Replaces [`Saved::cancels`].
    Cancels(Vec<SentCancel>),
    /// For the order under this key, until it ends. A restart gives it to [`show_saved`](super::Wallet::show_saved).
    Evidence(Key, Evidence),
    /// Ends its orders and consumes its notes, those that are yet to be found too.
    Settled(Arc<Settled>),
    Note(Arc<HeldNote>),
    NoteLost(u64),
    /// Replaces [`Saved::undated`].
    Undated(Vec<Arc<HeldNote>>),
    /// Nobody consumed the hold at this position before its expiry.
    HoldExpired(u64),
    /// Takes back every `Settled`, `Note`, `NoteLost` and `HoldExpired` so far: the chain has lost blocks.
    StartOver,
    /// All that the chain still holds has been saved again since `StartOver`. The rest was lost.
    Reread,
}

/// What the changes add up to: all that a wallet needs after a restart.
#[derive(Debug, Clone)]
pub struct Saved {
    pub keys: Keys,
    pub progress: Progress,
    pub succession: Succession,
    /// The unfinished ones, oldest first.
    pub orders: Vec<OpenOrder>,
    /// The attempts that carry a cancel and may yet commit.
    pub cancels: Vec<SentCancel>,
    /// Those that are neither consumed nor lost, without empty change and the holds that have change.
    pub notes: Vec<Arc<HeldNote>>,
    /// Positions from the cursor on that the account has consumed.
    pub consumed_ahead: Vec<u64>,
    /// Consumed notes whose dates are only a member's word, by rising position. Each is still to come
    /// as a [`Change::Note`].
    pub undated: Vec<Arc<HeldNote>>,
}

/// [`Progress`] as a version 1 wallet stored it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProgressV1 {
    pub state: Option<AccountState>,
    pub generation: Generation,
    pub last_height: u64,
    pub seen_height: u64,
    /// The last block that may hold an attempt that was sent on `state`.
    pub open_until: u64,
    pub cursor: u64,
    pub unlocated: Vec<(u64, u64)>,
}

impl ProgressV1 {
    pub fn upgrade(&self, genesis: &Genesis) -> Progress {
        let mark = |height| BlockMark {
            height,
            ..BlockMark::default()
        };
        Progress {
            state: self.state,
            generation: self.generation,
            last_height: self.last_height,
            seen: mark(self.seen_height),
            seen_clock_ms: genesis.clock_of_blocks(self.seen_height),
            exposure: Exposure {
                nonce: self.state.map_or(0, |state| state.nonce) + 1,
                deadline_ms: genesis.clock_of_blocks(self.open_until),
            },
            cursor: self.cursor,
            old_cursor: self.cursor,
            unlocated: self
                .unlocated
                .iter()
                .map(|(height, nonce)| (mark(*height), *nonce))
                .collect(),
            ..Progress::default()
        }
    }

    /// For the orders that were unfinished. The reference block of their last attempt dates them.
    pub fn limit(&self, genesis: &Genesis) -> Limit {
        match self.open_until.checked_sub(LIFETIME_BLOCKS) {
            Some(sent) => Limit::Deadline(genesis.clock_of_blocks(sent) + VERSION_1_GIVE_UP_MS),
            None => Limit::Unmeasured,
        }
    }
}
