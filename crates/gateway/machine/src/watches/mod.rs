//! The accounts and mailboxes that the gateway has asked its replica for. `watch.proto` has the messages.
//!
//! - A key is *live* once a slice's serial has reached the interest that named it. Only a live key has
//!   a row or a start in the [`ChainView`](crate::chain::ChainView), and of any other nothing is known.
//! - A stream's blocks have no gap, and each is complete for every live key.
//! - A new stream is told every key before it sends a block. So a key stays live if that block is the
//!   tip's child. Otherwise the chain starts anew, with no live key.

mod keys;

use std::{collections::VecDeque, time::Instant};

use tally_api::pb::{Interest, Opening};
use tally_protocol::Tag;

use self::keys::Keys;
use crate::{
    accounts::AccountKey,
    chain::ChainView,
    limits::{INTEREST_SPACING, KEYS_IN_INTEREST, ROW_WAIT},
};

#[derive(Default)]
pub(crate) struct Watches {
    pub accounts: Keys<AccountKey>,
    pub tags: Keys<Tag>,
    /// A round trip to the replica is so long that no row can be in time.
    pub is_far: bool,
    told: Option<Told>,
    /// The interests whose rows have not come, oldest first: each one's serial, and when it was sent.
    asked: VecDeque<(u64, Instant)>,
}

/// What the open stream has been told.
#[derive(Default)]
struct Told {
    /// The serial of the last interest, and of the last that is in force.
    sent: u64,
    answered: u64,
    /// The tags of the interests between those two. An account's answer is its row.
    unanswered_tags: VecDeque<(u64, Vec<Tag>)>,
    /// For the next interest.
    dropped_accounts: Vec<AccountKey>,
    dropped_tags: Vec<Tag>,
    not_before: Option<Instant>,
}

impl Watches {
    /// The first messages of a new stream.
    pub fn open(&mut self, now: Instant, opening: Opening) -> Vec<Interest> {
        self.accounts.unname_all();
        self.tags.unname_all();
        let (mut told, mut opening, mut interests) = (Told::default(), Some(opening), Vec::new());
        while opening.is_some() || self.has_unnamed() {
            interests.push(Interest {
                opening: opening.take(),
                ..told.next(&mut self.accounts, &mut self.tags)
            });
        }
        interests.last_mut().expect("one opens").ends_opening = true;
        self.await_only(now, told.sent);
        self.told = Some(told);
        interests
    }

    pub fn close(&mut self, now: Instant) {
        self.told = None;
        self.await_only(now, u64::MAX);
    }

    /// Rows that were late on the last stream stay so.
    fn await_only(&mut self, now: Instant, serial: u64) {
        self.asked = [(serial, self.asked.front().map_or(now, |it| it.1))].into();
    }

    /// After a gap every row is needed anew, and none is late yet.
    pub fn restart_wait(&mut self, now: Instant) {
        self.asked.iter_mut().for_each(|it| it.1 = now);
    }

    /// As in an outage, or behind a slow link. Nothing waits for a row meanwhile, except a batch.
    pub fn are_late(&self, now: Instant) -> bool {
        self.is_far || (self.asked.front()).is_some_and(|(_, sent)| now >= *sent + ROW_WAIT)
    }

    fn has_unnamed(&self) -> bool {
        self.accounts.has_unnamed() || self.tags.has_unnamed()
    }

    /// When [`Self::poll`] will have an interest, unless it has one now.
    pub fn next_interest(&self) -> Option<Instant> {
        let told = self.told.as_ref()?;
        told.not_before.filter(|_| self.has_news(told))
    }

    fn has_news(&self, told: &Told) -> bool {
        self.has_unnamed() || !(told.dropped_accounts.is_empty() && told.dropped_tags.is_empty())
    }

    pub fn poll(&mut self, now: Instant) -> Option<Interest> {
        (self.told.as_ref()).filter(|it| it.not_before <= Some(now) && self.has_news(it))?;
        let told = self.told.as_mut()?;
        told.not_before = Some(now + INTEREST_SPACING);
        let interest = told.next(&mut self.accounts, &mut self.tags);
        (self.asked).extend((!interest.add_accounts.is_empty()).then_some((interest.serial, now)));
        Some(interest)
    }

    /// Whether the open stream has put any key in force.
    pub fn is_answered(&self) -> bool {
        self.told.as_ref().is_some_and(|it| it.answered > 0)
    }

    pub fn is_in_force(&self, account: &AccountKey) -> bool {
        (self.told.as_ref()).is_some_and(|it| self.accounts.is_in_force(account, it.answered))
    }

    /// Takes a slice's serial. Returns the tags that it puts in force.
    pub fn answered(&mut self, serial: u64) -> Vec<Tag> {
        let Some(told) = &mut self.told else {
            return Vec::new();
        };
        told.answered = serial.clamp(told.answered, told.sent);
        while self.asked.pop_front_if(|it| it.0 <= serial).is_some() {}
        let answered =
            std::iter::from_fn(|| told.unanswered_tags.pop_front_if(|it| it.0 <= serial));
        answered.flat_map(|(_, tags)| tags).collect()
    }

    /// Ends the watches that nobody has used for a while.
    pub fn tick(&mut self, now: Instant, chain: Option<&mut ChainView>) {
        let answered = self.told.as_ref().map_or(u64::MAX, |it| it.answered);
        let accounts = self.accounts.expire(now, answered);
        let tags = self.tags.expire(now, answered);
        if let Some(chain) = chain {
            accounts.iter().for_each(|it| chain.accounts.end(it));
            tags.iter().for_each(|it| chain.end_mailbox(it));
        }
        if let Some(told) = &mut self.told {
            told.dropped_accounts.extend(accounts);
            told.dropped_tags.extend(tags);
        }
    }
}

impl Told {
    /// A payment waits for its account, so those go first.
    fn next(&mut self, accounts: &mut Keys<AccountKey>, tags: &mut Keys<Tag>) -> Interest {
        self.sent += 1;
        let accounts = accounts.name(self.sent, KEYS_IN_INTEREST);
        let tags = tags.name(self.sent, KEYS_IN_INTEREST - accounts.len());
        let pack = |tags: &[Tag]| tags.iter().flat_map(|it| it.0).collect();
        let interest = Interest {
            serial: self.sent,
            add_accounts: accounts.into_flattened().into(),
            add_tags: pack(&tags),
            drop_accounts: (std::mem::take(&mut self.dropped_accounts).into_flattened()).into(),
            drop_tags: pack(&std::mem::take(&mut self.dropped_tags)),
            ..Interest::default()
        };
        (self.unanswered_tags).extend((!tags.is_empty()).then_some((self.sent, tags)));
        interest
    }
}
