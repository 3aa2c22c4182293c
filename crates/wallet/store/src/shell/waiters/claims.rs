//! A caller who waits for notes waits for its own: those that were due once the wallet had looked.

use std::{sync::Arc, time::Duration};

use tally_protocol::AccountId;

use super::{Answer, Waiters};
use crate::{Book, CallId, Claimed, Error, HeldNote, Time, Wallet, shell::claims::Wanted};

pub(super) struct Claim {
    wanted: Wanted,
    since: CallId,
    /// The positions of its notes that may be unconsumed. `None` until they are found.
    left: Option<Vec<u64>>,
    so_far: Claimed,
    /// The wallet has started over, so its notes are no longer due even if nobody consumed them.
    is_forgotten: bool,
    /// Since when the network has had its notes to consume, and has consumed none.
    stalled_at: Option<Time>,
    /// The longest wait that the pool has quoted.
    pub quoted: Duration,
    pub answer: Answer<Claimed>,
}

/// Who consumed a note.
#[derive(Clone, Copy)]
pub(in crate::shell) enum Consumer {
    ThisProcess,
    ThisAccount,
    OtherParty,
}

impl Claim {
    /// `held` is no live hold.
    fn wants(&self, account: &AccountId, held: &HeldNote) -> bool {
        let is_incoming = held.note.recipient == *account || held.note.hold().is_some();
        match self.wanted {
            Wanted::Received => is_incoming,
            Wanted::Sent => !is_incoming,
            Wanted::One(commitment) => held.commitment == commitment,
        }
    }

    /// Its outcome, if it has one now.
    fn review(
        &mut self,
        now: Time,
        wallet: &Wallet,
        limit: Duration,
    ) -> Option<Result<Claimed, Error>> {
        let is_for_one = matches!(self.wanted, Wanted::One(_));
        if !wallet.has_found_notes(self.since) || (self.is_forgotten && !is_for_one) {
            return None;
        }
        if self.left.is_none() {
            let account = wallet.account();
            let due = wallet.due_notes();
            let own = due
                .filter(|(held, is_ripe)| self.wants(&account, held) && (*is_ripe || is_for_one));
            self.left = Some(own.map(|(held, _)| held.position).collect());
        }
        let left = self.left.as_mut()?;
        while left.pop_if(|at| wallet.due_note(*at).is_none()).is_some() {}
        let Some(is_ripe) = left.last().and_then(|at| wallet.due_note(*at)) else {
            if self.is_forgotten && self.so_far.consumed.is_empty() {
                return Some(Err(Error::Rereading));
            }
            return Some(Ok(std::mem::take(&mut self.so_far)));
        };
        let due = left.iter().filter(|at| wallet.due_note(**at).is_some());
        let refusals: Option<Vec<_>> = due.map(|at| wallet.claim_is_forbidden(*at)).collect();
        if let Some(&[why, ..]) = refusals.as_deref() {
            return Some(Err(crate::OrderError::Forbidden(why).into()));
        }
        let is_late = is_ripe
            && now - *self.stalled_at.get_or_insert(now) >= limit.saturating_add(self.quoted);
        is_late.then(|| Err(Error::Unreachable(NOT_PROVED.to_owned())))
    }
}

const NOT_PROVED: &str =
    "it has not proved the transaction that takes the notes in, and a repeat is safe";

impl Waiters {
    pub fn wait_for_notes(&mut self, wanted: Wanted, since: CallId, answer: Answer<Claimed>) {
        // A call for one note has the first right to it.
        let place = self.claims.partition_point(|it| match wanted {
            Wanted::One(_) => matches!(it.wanted, Wanted::One(_)),
            _ => true,
        });
        let claim = Claim {
            wanted,
            since,
            left: None,
            so_far: Claimed::default(),
            is_forgotten: false,
            stalled_at: None,
            quoted: Duration::ZERO,
            answer,
        };
        self.claims.insert(place, claim);
    }

    pub(super) fn end_stalled_claims(&mut self, now: Time, patience: Duration) {
        let is_late = |began| self.stall.outlasts(now, began, patience);
        for claim in (self.claims).extract_if(.., |it| it.stalled_at.is_some_and(is_late)) {
            let why = self.stall.cause(NOT_PROVED);
            _ = claim.answer.send(Err(Error::Unreachable(why)));
        }
    }

    pub fn blocks_lost(&mut self) {
        self.stall.end();
        for claim in &mut self.claims {
            claim.is_forgotten = true;
        }
    }

    /// Begins each call for all notes anew, on the chain that is left. It keeps what that still holds.
    pub fn renew_claims(&mut self, wallet: &mut Wallet, book: &Book) -> Result<(), Error> {
        for claim in self.claims.iter_mut().filter(|it| it.is_forgotten) {
            match claim.wanted {
                Wanted::Received => wallet.claim(),
                Wanted::Sent => wallet.reclaim_all(),
                Wanted::One(_) => continue,
            }
            let Claimed {
                consumed,
                elsewhere,
                lost,
            } = &mut claim.so_far;
            for notes in [consumed, elsewhere] {
                for held in std::mem::take(notes) {
                    notes.extend(book.has_consumed_note(&held)?.then_some(held));
                }
            }
            lost.retain(|it| wallet.notes().all(|open| open.commitment != it.commitment));
            (claim.since, claim.left, claim.stalled_at) = (wallet.next_call(), None, None);
            claim.is_forgotten = false;
        }
        Ok(())
    }

    pub fn count_note(&mut self, account: &AccountId, held: &Arc<HeldNote>, mut by: Consumer) {
        for claim in self.claims.iter_mut().filter(|it| it.wants(account, held)) {
            claim.stalled_at = None;
            match by {
                Consumer::ThisProcess => {
                    claim.so_far.consumed.push(held.clone());
                    by = Consumer::ThisAccount;
                }
                Consumer::ThisAccount => claim.so_far.elsewhere.push(held.clone()),
                Consumer::OtherParty => claim.so_far.lost.push(held.clone()),
            }
        }
    }

    /// Answers those whose notes are consumed, or have seen no progress for `limit`. Every note
    /// that the wallet has given up must have been counted.
    pub fn end_claims(&mut self, now: Time, wallet: &mut Wallet, limit: Duration) {
        for mut claim in std::mem::take(&mut self.claims) {
            match claim.review(now, wallet, limit) {
                Some(outcome) => _ = claim.answer.send(outcome),
                None if claim.answer.is_closed() => {}
                None => self.claims.push(claim),
            }
        }
        let is_wanted = |held: &HeldNote| {
            let wanted = Wanted::One(held.commitment);
            self.claims.iter().any(|it| it.wanted == wanted)
        };
        wallet.keep_reclaims(is_wanted);
    }
}
