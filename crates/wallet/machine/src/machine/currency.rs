//! Makes sure that a refusal rests on the ledger as it was after the order came.
//!
//! An ordinary read may lack the newest blocks, and so a policy that another device has just set or a
//! note that was just paid. That is harmless before an attempt, which the ledger judges. A refusal has
//! no such judge, so it waits for an account proof whose age puts it after the doubt arose.

use std::time::Duration;

use tally_timing::HICCUP;

use super::{
    CallId, Core, Wallet,
    work::{Step, Work},
};
use crate::Time;

#[derive(Clone, Default)]
pub(super) struct Currency {
    /// While there is one, nothing is built.
    doubt: Option<Doubt>,
    /// The wallet has read every transaction that was committed before this call was numbered.
    pub covers: CallId,
    /// Calls from this one on are answered with every block that was committed by then.
    pub from: CallId,
}

#[derive(Clone, Copy)]
struct Doubt {
    call: CallId,
    at: Time,
    /// An earlier read would most likely be too old.
    read_at: Time,
}

impl Currency {
    pub fn next_read(&self) -> Option<Time> {
        Some(self.doubt?.read_at)
    }
}

impl Work {
    pub fn doubt_currency(&mut self, core: &mut Core, now: Time) {
        self.account.currency.doubt = Some(Doubt {
            call: core.next_call,
            at: now,
            read_at: now,
        });
        // An order that comes later is not covered.
        core.next_call += 1;
    }
}

impl Wallet {
    /// Like [`sync`](Self::sync), but it also reads what was committed just before `now`.
    pub fn sync_up_to(&mut self, now: Time) {
        self.sync();
        let work = self.work.get_or_insert_default();
        work.doubt_currency(&mut self.core, now);
    }
}

impl Step<'_> {
    /// The wallet has read all that an account proof of this age shows.
    pub fn weigh_age(&mut self, asked_at: Time, age: Duration) {
        let currency = &mut self.work.account.currency;
        let Some(doubt) = &mut currency.doubt else {
            return;
        };
        let enough_at = doubt.at + age;
        if asked_at < enough_at {
            doubt.read_at = enough_at.max(asked_at + HICCUP);
            return;
        }
        (currency.covers, currency.from) = (doubt.call, self.core.next_call);
        currency.doubt = None;
        self.work.mailbox.read_after = self.core.next_call;
    }
}
