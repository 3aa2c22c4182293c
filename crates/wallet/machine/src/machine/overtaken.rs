//! A payment that replaces a queued claim loses its nonce if the pool has just begun that claim. So the
//! wallet goes on waiting for the claim's receipt, which spares it two reads before it builds again.

use tally_api::{Call, Refusal};
use tally_protocol::{Intent, Outcome};

use super::{
    calls::{Question, Topic},
    chain::Serial,
    work::{Step, unsound},
};

impl Step<'_> {
    /// Call it before the claim is dropped.
    pub fn keep_waiting_for_claim(&mut self, serial: Serial) {
        let work = &mut *self.work;
        let is_out = |it: &&Question| it.sent_at.is_some() && !it.wait().is_zero();
        let question = work.calls.on(Topic::Attempt(serial)).filter(is_out);
        if let Some((question, claim)) = question.cloned().zip(work.chain.get(serial)) {
            work.chain.raced_built_at = claim.built_at;
            work.calls.cancel(question.topic);
            let topic = Topic::Overtaken;
            work.calls.put(Question { topic, ..question });
        }
    }

    /// Whether a lost nonce is most likely that claim's, whose receipt is then on its way.
    pub fn expects_claims_receipt(&self) -> bool {
        self.is_asking(Topic::Overtaken) && self.work.chain.setbacks == 0
    }

    /// It is asked once. Any answer but a receipt leaves the wallet to read its account.
    pub fn overtaken_answer(&mut self, asked: &Question, outcome: Outcome) -> Result<(), Refusal> {
        let (Call::Outcome { intent, .. }, Outcome::Committed(receipt)) = (&asked.call, outcome)
        else {
            return Ok(());
        };
        let intent = Intent::decode(&self.genesis().network(), intent.clone()).map_err(unsound)?;
        let receipt = receipt.check(self.headers, intent.id()).map_err(unsound)?;
        self.check_same_chain(receipt.header())?;
        self.saw(receipt.header(), self.work.chain.raced_built_at);
        if let Some(opened) = self.open(intent, receipt, None) {
            self.settle(opened);
        }
        Ok(())
    }
}
