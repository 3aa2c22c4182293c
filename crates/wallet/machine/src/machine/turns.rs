//! Shares the account's nonce among its devices. A device that is alone never waits.
//!
//! - One that sends without a break is always a nonce ahead. When a gateway shows it that another
//!   device has lost to it, it makes way until that one has committed.
//! - Of two that watch, the one that sees the other claim stands by, until notes are left waiting.

use std::{collections::VecDeque, mem, ops::RangeInclusive, time::Duration};

use tally_api::{Call, LostRace};
use tally_kernel::{AccountState, Salt};
use tally_timing::PROOF;

use super::{
    Wallet,
    calls::Topic,
    chain::{Device, Goal},
    work::Step,
};
use crate::{
    Time, Writer,
    record::{Envelope, Record},
};

/// A calm claim takes a fifth of this. With its own claim, a standby has taken over within 3 s.
const TAKE_OVER_AFTER: Duration = Duration::from_millis(1500);
/// How often a device that waits for another reads the account.
const LOOK_EVERY: Duration = Duration::from_millis(125);
/// What a try takes beside its round trips: a proof and a block, with room to spare.
const SHORTEST_PAUSE: Duration = PROOF.saturating_mul(4);
/// Enough for the slowest link. A note that its sender can take back sooner is claimed regardless.
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(15);
/// For a device that waits for a person or a slow signer. A pause ends when the other device commits, so
/// only one that never does costs all of it.
const SIGNERS_PAUSE: RangeInclusive<Duration> = Duration::from_secs(60)..=Duration::from_secs(300);
/// A device that has lost once may have left since. It holds up another for no longer at a time.
const PAUSE_ON_TRUST: Duration = Duration::from_secs(2);
/// A minute of transactions, at one in each block.
const REMEMBERED: usize = 512;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Role {
    #[default]
    Claiming,
    /// Another device claims. It has left notes waiting since then.
    Standby { waiting_since: Option<Time> },
    /// The same, and the caller says when to take over.
    Following,
}

#[derive(Clone, Copy)]
struct Pause {
    /// The nonce that the other device last lost.
    nonce: u64,
    length: Duration,
    from: Time,
    /// When this device may take a turn, with work that is not stopped.
    next_turn: Time,
    /// What has beaten the other device after that had shown that it is still there. Work of up to that priority is stopped.
    stops: Option<Priority>,
}

/// What a transaction is for. Claims make way sooner, since nobody waits for one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    Claim,
    Order,
}

/// A state that the account has had, or that a dropped attempt of this device would have given it.
#[derive(Clone)]
struct KnownState {
    nonce: u64,
    salt: Salt,
    at: Time,
    priority: Priority,
}

#[derive(Clone, Default)]
pub(super) struct Turns {
    role: Role,
    pub is_kept: bool,
    /// The note that was next to be claimed when another device's transaction was read.
    first_due: Option<u64>,
    pause: Option<Pause>,
    /// When the first of the pauses began that have followed each other.
    paused_since: Option<Time>,
    /// After a pause this device has the account for as long, so it keeps half of the time.
    keeps_until: Time,
    /// The last pause, if the other device did not commit in it.
    too_short: Duration,
    /// The account's nonce when the last race was heard of, and until when its loser may be back. A try
    /// for that nonce or a later one shows that it has read the account since.
    awaited: Option<(u64, Time)>,
    /// The nonce of the last transaction that it built for an order.
    pub order_nonce: u64,
    /// Races up to this nonce need no more pause.
    answered_through: u64,
    /// The signer has answered since the last loss that was shown for it.
    pub has_signer_answered: bool,
    known: VecDeque<KnownState>,
    next_look: Time,
}

impl Turns {
    pub fn remember(&mut self, state: &AccountState, at: Time, priority: Priority) {
        if self.known.len() == REMEMBERED {
            let oldest = self.known.pop_front().expect("it is full");
            self.answered_through = self.answered_through.max(oldest.nonce);
        }
        let (nonce, salt) = (state.nonce, state.salt);
        self.known.push_back(KnownState {
            nonce,
            salt,
            at,
            priority,
        });
    }

    /// The chain has lost blocks, so nonces will be used again.
    pub fn forget_states(&mut self) {
        *self = Self {
            role: self.role,
            is_kept: self.is_kept,
            ..Self::default()
        };
    }

    /// Whether its orders have been in the other device's way. That one may want no turn any more, so
    /// nobody is kept waiting for it because it lost to a claim.
    pub fn holds_back_orders(&self) -> bool {
        self.pause.is_some_and(|it| it.nonce <= self.order_nonce)
    }

    fn end_pause(&mut self, at: Time) {
        self.pause = None;
        if let Some(since) = self.paused_since.take() {
            self.keeps_until = at + at.saturating_sub(since);
        }
    }
}

impl Wallet {
    /// Keeps its working memory between calls, so that it makes way even when it pays one order after
    /// another. Every real device does. It is off at first only so that a benchmark can hold millions
    /// of idle wallets. See `journal/taking-turns.md`.
    pub fn stay_awake(&mut self) {
        self.work.get_or_insert_default().turn.is_kept = true;
    }

    /// While this is on, a watching wallet reads what another device claims, and claims nothing.
    pub fn set_following(&mut self, on: bool) {
        self.work.get_or_insert_default().turn.role = match on {
            true => Role::Following,
            false => Role::Claiming,
        };
    }

    /// Makes no way for a device that has lost a nonce so far, even if the news is still to come. It is
    /// for a leader whose partner has returned, and may send what it had built before it stood still.
    /// A device that does want a turn gets it with its next try.
    pub fn forget_lost_races(&mut self) {
        let turn = &mut self.work.get_or_insert_default().turn;
        turn.answered_through = self.core.nonce();
        (turn.pause, turn.paused_since) = (None, None);
    }
}

impl Step<'_> {
    /// A transaction has just brought the account to its present state. Its notes are still held.
    pub fn note_turn(&mut self, is_own: bool, priority: Priority) {
        let turn = &mut self.work.turn;
        let state = self.core.progress.state.expect("it has just been set");
        turn.remember(&state, self.now, priority);
        if is_own {
            // What could not wait for its turn does not use it up.
            let next_turn = turn.pause.as_mut().map(|it| &mut it.next_turn);
            if let Some(next_turn) = next_turn.filter(|at| **at <= self.now) {
                *next_turn = self.now + PAUSE_ON_TRUST;
            }
            return;
        }
        (turn.answered_through, turn.awaited) = (state.nonce, None);
        turn.too_short = Duration::ZERO;
        if turn.pause.is_some_and(|it| it.nonce < state.nonce) {
            turn.end_pause(self.now);
        }
        let first = self.core.notes.due(true, 0, u64::MAX).next();
        let first = first.filter(|_| self.work.mailbox.watching);
        turn.first_due = turn.first_due.or(first.map(|it| it.held.position));
    }

    /// Another device has taken the nonce of the chain's first attempt. If that still waits for its signer,
    /// no gateway has seen it, so the wallet asks for its outcome, which needs no signature.
    ///
    /// A void has no give-up time. So that an absent signer does not hold up a till for ever, one asks
    /// for a turn only as often as the signer answers.
    pub fn show_unsigned_loser(&mut self) {
        let first = self.work.chain.attempts.front();
        let first = first.filter(|it| matches!(it.device, Device::Signing | Device::Signed(_)));
        if let Some(lost) = first.filter(|it| !it.goal.is_claim())
            && (lost.goal != Goal::Race || mem::take(&mut self.work.turn.has_signer_answered))
        {
            let intent = lost.signed.intent.bytes().clone();
            self.ask(Topic::Loss, Call::Outcome { intent, wait_ms: 0 });
        }
    }

    /// Call it once the receipt that `races` came with has been settled.
    pub fn make_way_for(&mut self, races: &[LostRace]) {
        let rules = self.core.progress.rules.as_ref();
        let may_be_a_veto = rules.is_some_and(|it| it.counters.recovery.is_some());
        for race in races {
            let Some((won_at, winner)) = self.won_against_another_device(race) else {
                continue;
            };
            // The loser's view of the account was about that old when its try arrived.
            let length = SHORTEST_PAUSE + 2 * self.now.saturating_sub(won_at);
            let turn = &mut self.work.turn;
            turn.answered_through = race.nonce;
            if self.now > turn.keeps_until + LONGEST_PAUSE {
                turn.too_short = Duration::ZERO;
            }
            let from = self.now.max(turn.keeps_until);
            let is_back = (turn.awaited)
                .is_some_and(|(nonce, until)| race.nonce >= nonce && self.now <= until);
            // No link explains such a loser. And a veto is worth more than the claims that wait for it.
            let length = match is_back && (2 * turn.too_short > LONGEST_PAUSE || may_be_a_veto) {
                true => (2 * turn.too_short).clamp(*SIGNERS_PAUSE.start(), *SIGNERS_PAUSE.end()),
                false => length.max(2 * turn.too_short).min(LONGEST_PAUSE),
            };
            turn.awaited = Some((self.core.nonce(), from + length + LONGEST_PAUSE));
            turn.pause = Some(Pause {
                nonce: race.nonce,
                length,
                from,
                next_turn: from + PAUSE_ON_TRUST,
                stops: is_back.then_some(if may_be_a_veto {
                    Priority::Order
                } else {
                    winner
                }),
            });
        }
    }

    /// When this device won that race, and with what, if it is news and the loser holds the account's keys.
    fn won_against_another_device(&self, race: &LostRace) -> Option<(Time, Priority)> {
        let (turn, keys) = (&self.work.turn, &self.core.keys);
        if !(turn.answered_through + 1..=self.core.nonce()).contains(&race.nonce) {
            return None;
        }
        let (record_nonce, sealed) = race.record_start.split_first_chunk()?;
        let envelope = Envelope::new(keys, self.core.progress.generation, *record_nonce);
        let known = || turn.known.iter().filter(|it| it.nonce == race.nonce);
        let (won, salt) = (
            known().map(|it| (it.at, it.priority)).max()?,
            envelope.salt(),
        );
        // A record of 0.4.0 has no check in its nonce. Only its balance shows who wrote it, and a
        // sealed balance of 0 is the stream that the cipher has added to that.
        let fits_commitment = || {
            let stream = envelope.seal(&Record::default());
            let balance_in = |bytes: &[u8]| bytes.last_chunk().copied().map(u64::from_le_bytes);
            let state = AccountState {
                nonce: race.nonce,
                balance: balance_in(sealed)? ^ balance_in(&stream[..race.record_start.len()])?,
                salt,
                ..self.core.progress.state?
            };
            Some(state.commitment(&keys.account()) == race.new_commitment)
        };
        let is_owners =
            envelope.writer(keys, race.nonce) == Writer::Current || fits_commitment() == Some(true);
        (is_owners && known().all(|it| it.salt != salt)).then_some(won)
    }

    /// Until when work of that priority makes way for another device, if it does now.
    pub fn makes_way_until(&mut self, priority: Priority) -> Option<Time> {
        let pause = self.work.turn.pause.filter(|it| it.from <= self.now)?;
        let until = pause.from + pause.length;
        if self.has_reached(until) {
            self.work.turn.end_pause(until);
            self.work.turn.too_short = pause.length;
            return None;
        }
        if pause.stops < Some(priority) && self.has_reached(pause.next_turn) {
            return None;
        }
        self.work.turn.paused_since.get_or_insert(self.now);
        self.look_at_account();
        Some(until)
    }

    pub fn leaves_claims_to_another(&mut self) -> bool {
        let turn = &mut self.work.turn;
        let was_taken = (turn.first_due.take()).is_some_and(|it| self.core.notes.get(it).is_none());
        if was_taken && turn.role != Role::Following {
            turn.role = Role::Standby {
                waiting_since: None,
            };
        }
        let is_waiting = self.core.notes.due(true, 0, u64::MAX).next().is_some();
        if !self.work.mailbox.watching || !is_waiting {
            return false;
        }
        if let Role::Standby { waiting_since } = &mut self.work.turn.role {
            let take_over_at = *waiting_since.get_or_insert(self.now) + TAKE_OVER_AFTER;
            if self.has_reached(take_over_at) {
                self.work.turn.role = Role::Claiming;
            }
        }
        let leaves_them = self.work.turn.role != Role::Claiming;
        if leaves_them {
            self.look_at_account();
        }
        leaves_them
    }

    pub fn look_at_account(&mut self) {
        if self.has_reached(self.work.turn.next_look) {
            self.work.turn.next_look = self.now + LOOK_EVERY;
            self.has_reached(self.now + LOOK_EVERY);
            self.work.account.read_by(self.now);
        }
    }
}
