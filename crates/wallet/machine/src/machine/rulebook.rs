//! Keeps the wallet's copy of the rulebook in force.
//!
//! It is asked for only after a refusal, and is taken on a gateway's word. A wrong one moves no money:
//! the kernel that applies the right one refuses whatever was built or proved under it.

use tally_api::{Answer, Call, Refusal};
use tally_protocol::Rulebook;

use super::{
    Progress,
    calls::Lane,
    work::{Step, unsound},
};

impl Progress {
    /// The newest that the wallet has been told of.
    pub fn rulebook(&self) -> &Rulebook {
        self.rulebook.as_deref().unwrap_or(&Rulebook::FIRST)
    }
}

impl Step<'_> {
    pub fn doubt_rulebook(&mut self) {
        self.ask_once(Lane::Rulebook, Call::Genesis);
    }

    pub fn rulebook_answer(&mut self, answer: Answer) -> Result<(), Refusal> {
        let Answer::Genesis(told) = answer else {
            return Err(unsound("it answers another call"));
        };
        let told = told.rulebook();
        if *told != *self.core.progress.rulebook() {
            self.core.progress.rulebook = Some(told);
            self.save_progress();
        }
        Ok(())
    }
}
