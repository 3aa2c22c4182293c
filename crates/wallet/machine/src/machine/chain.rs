//! The attempts under way, each built on the one before.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use tally_kernel::SignedIntent;
use tally_protocol::{CheckedReceipt, Hash, IntentId, MAX_NOTES, Reference, Signature};

use super::{
    Core, Exposure,
    calls::Topic,
    orders::{Stage, Voiding},
    paths::Inputs,
    turns::Priority,
    work::{Step, Work},
};
use crate::{Key, Time};

/// A payout of 100,000 rows takes two rounds, and has about 30 MB under way.
pub(super) const MAX_CHAIN: usize = 64;
const MAX_ABANDONED: usize = 16 * MAX_CHAIN;

/// Counts the attempts that one stretch of work builds.
pub(super) type Serial = u64;
/// Stands for all the attempts that an earlier run sent.
pub(super) const EARLIER_RUN: Serial = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// With any safe notes that they need or that are at hand.
    Orders,
    /// Nothing can be built on it, as its keys are the account's only once it commits.
    Rotation,
    /// Only to void the keys of doomed orders, or to take the nonce from an attempt that holds one.
    Race,
    /// Safe notes that an order needs, beyond what its own transaction can hold.
    Funds,
    SafeNotes,
    ContestedNotes,
}

impl Goal {
    /// Nothing waits for it, so it makes way.
    pub fn is_claim(self) -> bool {
        matches!(self, Self::SafeNotes | Self::ContestedNotes)
    }
}

/// What the device's signer or its own prover has to do with an attempt.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Device {
    Nothing,
    /// It waits for an outside signer.
    Signing,
    Signed(Signature),
    Declined,
    /// It is to prove, if the window is wide enough at this time.
    Wanted(Time),
    /// The proof is sure to be of use until `until`.
    Proving {
        reference: Reference,
        began: Time,
        until: Time,
    },
    Proved {
        reference: Reference,
        began: Time,
        proof: Bytes,
    },
    Submitted {
        began: Time,
    },
    Failed,
}

#[derive(Clone)]
pub(super) struct Attempt {
    pub serial: Serial,
    pub signed: Arc<SignedIntent>,
    pub goal: Goal,
    pub keys: Vec<Key>,
    pub voids: Vec<Key>,
    /// It does no more than void them, and nobody waits for that.
    pub is_void: bool,
    /// If it moves nothing: whether the user asked for it. Only then may it beat an accepted payment.
    pub is_cancel: Option<bool>,
    /// Its deadline is before its orders' own, to keep a reclaim moment near.
    pub is_hurried: bool,
    pub inputs: Option<Inputs>,
    /// The soonest of its orders'.
    pub give_up_at: Option<Time>,
    pub built_at: Time,
    /// Kept so that each copy is the same to a gateway.
    pub sealed_witness: Option<Bytes>,
    pub ticket: Bytes,
    /// When the pool expects to prove it, if it has had to wait.
    pub expected_at: Option<Time>,
    /// The pool has accepted it, and the user is told once the chain has reached this height.
    pub promise_at: Option<u64>,
    /// The pool has refused it, and has not taken it since.
    pub turned_away: bool,
    pub device: Device,
    pub too_slow: bool,
    /// It has committed, and the receipt of an ancestor is still on its way.
    pub receipt: Option<CheckedReceipt>,
}

impl Attempt {
    pub fn id(&self) -> IntentId {
        self.signed.intent.id()
    }

    pub fn exposure(&self) -> Exposure {
        Exposure {
            nonce: self.signed.intent.nonce(),
            deadline_ms: self.signed.intent.deadline(),
        }
    }

    pub fn positions(&self) -> &[u64] {
        self.inputs.as_ref().map_or(&[], |it| &it.positions)
    }

    pub fn is_full(&self) -> bool {
        self.signed
            .witness
            .outputs
            .len()
            .max(self.positions().len())
            == MAX_NOTES
    }

    /// It waits for the pool, and for nothing else.
    pub fn is_queued(&self) -> bool {
        self.expected_at.is_some() && self.receipt.is_none() && !self.is_on_device()
    }

    pub fn is_on_device(&self) -> bool {
        match self.device {
            Device::Nothing | Device::Failed => false,
            Device::Wanted(_) => !self.too_slow,
            _ => true,
        }
    }
}

#[derive(Clone)]
struct Abandoned {
    id: IntentId,
    serial: Serial,
    /// The state that it extends, unless it is a claim, which gateways make yield.
    rival_on: Option<Hash>,
    deadline_ms: u64,
}

/// The first attempt extends the account's state, as the wallet has read it.
#[derive(Clone, Default)]
pub(super) struct AttemptChain {
    pub attempts: VecDeque<Attempt>,
    built: u64,
    /// One of its attempts has, so the link carries them.
    pub has_committed: bool,
    /// No attempt up to this one can still commit.
    pub dead_through: Serial,
    /// The last attempt that left the device with an order in it.
    pub last_exposed: Serial,
    /// Bounds the attempts that an earlier run sent, which this one cannot build on.
    pub earlier_run: Exposure,
    /// Dropped from the chain, but they may commit all the same.
    abandoned: VecDeque<Abandoned>,
    /// Attempts that came to nothing since the last commit, and whether one has just now.
    pub setbacks: u32,
    pub needs_pause: bool,
    pub not_before: Time,
    /// A claim has made way for an order, and is not built again before that is.
    pub order_is_next: bool,
    /// The nonce of the last claim that did, which it may yet take.
    pub raced_nonce: u64,
    pub raced_built_at: Time,
    /// Races for a nonce that another device has won since this one last did, and when the first began.
    pub outrun: u32,
    pub outrun_at: Time,
    pub device_refused: bool,
    /// That may be for an old rulebook, so the user has not been told yet.
    pub refusal_awaits_rulebook: bool,
    /// While the device has a proof under way: when the wallet last ran.
    pub ran_at: Option<Time>,
    /// When it last ran again after a pause. A proof that began before then has not shown its speed.
    pub woke_at: Time,
    /// The last attempt that had been built when the pool first refused one.
    pub pool_refused: Option<Serial>,
    /// Rivals may have pushed an attempt out of a gateway, so each now shows whose it is.
    pub shows_pass: bool,
    /// From the start of a proof on the device until it was refused as too late.
    pub slowest_proof: Duration,
    /// When the newest header came, if it was seen to be new.
    pub moved_at: Option<Time>,
    /// The pool's last word on its queue.
    pub quoted_wait: Duration,
}

impl AttemptChain {
    pub fn next_serial(&mut self) -> Serial {
        self.built += 1;
        self.last_serial()
    }

    pub fn last_serial(&self) -> Serial {
        EARLIER_RUN + self.built
    }

    pub fn place_of(&self, serial: Serial) -> Option<usize> {
        self.attempts
            .binary_search_by_key(&serial, |it| it.serial)
            .ok()
    }

    pub fn get(&self, serial: Serial) -> Option<&Attempt> {
        self.attempts.get(self.place_of(serial)?)
    }

    pub fn get_mut(&mut self, serial: Serial) -> Option<&mut Attempt> {
        let place = self.place_of(serial)?;
        self.attempts.get_mut(place)
    }

    /// Until when a dropped attempt may take this one's nonce. A copy of it can reach a gateway late.
    pub fn dropped_rivals_end(&self, attempt: &Attempt) -> Option<u64> {
        let state = Some(attempt.signed.intent.old_commitment());
        let rivals = self.abandoned.iter().filter(|it| it.rival_on == state);
        rivals.map(|it| it.deadline_ms).max()
    }

    /// Counts every attempt so far as alive, and gives a serial that stands for them all.
    pub fn forget_commits(&mut self) -> Serial {
        // They are still this wallet's own, but one that commits no longer ends those before it.
        self.abandoned.iter_mut().for_each(|it| it.serial = 0);
        self.last_exposed = self.next_serial();
        self.last_exposed
    }
}

impl Work {
    /// Takes `serial` and its descendants out of the chain, and frees their orders and notes.
    pub fn drop_attempts_from(&mut self, core: &mut Core, serial: Serial) {
        let kept = self.chain.attempts.partition_point(|it| it.serial < serial);
        for attempt in self.chain.attempts.split_off(kept) {
            self.end_calls(attempt.serial);
            for key in &attempt.keys {
                self.orders.update(key, |it| it.stage = Stage::Waiting);
            }
            for key in &attempt.voids {
                self.orders.update(key, |it| {
                    if it.voiding == Voiding::UnderWay {
                        it.voiding = Voiding::Owed;
                    }
                });
            }
            for position in attempt.positions() {
                core.notes.update(*position, |entry| entry.taken = false);
            }
            if self.chain.abandoned.len() == MAX_ABANDONED {
                self.chain.abandoned.pop_front();
            }
            (self.turn).remember(&attempt.signed.witness.new, Time::ZERO, Priority::Claim);
            let intent = &attempt.signed.intent;
            self.chain.abandoned.push_back(Abandoned {
                id: intent.id(),
                serial: attempt.serial,
                rival_on: (!intent.is_claim()).then(|| intent.old_commitment()),
                deadline_ms: intent.deadline(),
            });
            if let Some(inputs) = attempt.inputs {
                self.paths.add(inputs.paths, &core.notes);
            }
        }
    }

    pub fn end_calls(&mut self, serial: Serial) {
        self.calls.cancel(Topic::Attempt(serial));
        self.calls.cancel(Topic::Reference(serial));
    }
}

impl Step<'_> {
    pub fn drop_attempts(&mut self, from: Serial) {
        self.work.drop_attempts_from(self.core, from);
    }

    /// The account's next transaction is `id`. Gives its serial, if this wallet built it.
    pub fn advance_chain(&mut self, id: IntentId) -> Option<Serial> {
        let lost_a_race = self.work.chain.setbacks > 0 || !self.work.chain.attempts.is_empty();
        let first = self.work.chain.attempts.front();
        let began = first.map_or(self.now, |it| it.built_at);
        let is_claim = first.is_some_and(|it| it.id() == id && it.goal.is_claim());
        let serial = match self.work.chain.attempts.pop_front_if(|it| it.id() == id) {
            Some(attempt) => {
                self.work.end_calls(attempt.serial);
                if attempt.goal == Goal::ContestedNotes {
                    self.work.contests.won();
                }
                self.work.chain.has_committed = true;
                Some(attempt.serial)
            }
            None => {
                self.show_unsigned_loser();
                self.drop_attempts(0);
                let abandoned = &mut self.work.chain.abandoned;
                let place = abandoned.iter().position(|it| it.id == id);
                place
                    .and_then(|it| abandoned.remove(it))
                    .map(|it| it.serial)
            }
        };
        let chain = &mut self.work.chain;
        chain.dead_through = chain.dead_through.max(serial.unwrap_or(0));
        if chain.outrun == 0 {
            chain.outrun_at = began;
        }
        chain.outrun = serial.map_or(chain.outrun.saturating_add(lost_a_race.into()), |_| 0);
        (chain.setbacks, chain.needs_pause, chain.not_before) = Default::default();
        (chain.device_refused, chain.pool_refused) = (false, None);
        self.note_turn(
            serial.is_some(),
            if is_claim {
                Priority::Claim
            } else {
                Priority::Order
            },
        );
        serial
    }
}
