//! Keeps the wallet's copy of the rulebook in force.
//!
//! It is asked for after a refusal, or when a gateway names a later one, and is taken on a gateway's word.
//! A wrong one moves no money: the kernel that applies the right one refuses whatever was built or proved under it.

use tally_api::{Answer, Call, Cause, Refusal};
use tally_protocol::Rulebook;

use super::{
    CallId, Core, Event, Progress, Wallet,
    calls::Topic,
    work::{Step, unsound},
};

impl Progress {
    /// The newest that the wallet has been told of.
    pub fn rulebook(&self) -> &Rulebook {
        self.rulebook.as_deref().unwrap_or(&Rulebook::FIRST)
    }
}

#[derive(Clone, Default)]
pub(super) struct RulebookReader {
    /// The last call that brought the rulebook.
    pub checked: CallId,
    pub needed: CallId,
    /// The highest serial that a gateway has named.
    heard: u32,
}

impl RulebookReader {
    /// Nothing is built until a call that is made after now has brought it.
    pub fn doubt(&mut self, core: &Core) {
        self.needed = core.next_call;
    }

    /// Each serial is asked for once, so no gateway can keep the wallet asking for one that it lacks.
    pub fn hear(&mut self, core: &Core, serial: Option<u32>) {
        if let Some(serial) =
            serial.filter(|it| *it > self.heard.max(core.progress.rulebook().serial))
        {
            self.heard = serial;
            if !self.is_behind() {
                self.doubt(core);
            }
        }
    }

    pub fn is_behind(&self) -> bool {
        self.checked < self.needed
    }
}

impl Wallet {
    /// The next `sync` also waits for the rulebook in force.
    pub fn doubt_rulebook(&mut self) {
        self.work
            .get_or_insert_default()
            .account
            .rulebook
            .doubt(&self.core);
    }
}

impl Step<'_> {
    pub fn read_rulebook(&mut self) {
        if self.work.account.rulebook.is_behind() {
            self.ask_once(Topic::Rulebook, Call::Genesis);
        }
    }

    pub fn rulebook_answer(&mut self, call: CallId, answer: Answer) -> Result<(), Refusal> {
        let Answer::Genesis(told) = answer else {
            return Err(unsound("it answers another call"));
        };
        self.work.account.rulebook.checked = call;
        let is_past_release_5 = told.least_release() > 5;
        if is_past_release_5 != self.core.progress.is_past_release_5 {
            self.core.progress.is_past_release_5 = is_past_release_5;
            self.save_progress();
        }
        let told = told.rulebook();
        let was_refused = std::mem::take(&mut self.work.chain.refusal_awaits_rulebook);
        if *told != *self.core.progress.rulebook() {
            self.core.progress.rulebook = Some(told);
            self.save_progress();
            // That explains the refusal, so there is nothing to wait for.
            self.work.chain.not_before = self.now;
            self.work.chain.device_refused = false;
            self.work.account.governing.over_cap = None;
        } else if was_refused {
            self.tell(Event::ProofRefused(Cause::BadProof));
        }
        Ok(())
    }
}
