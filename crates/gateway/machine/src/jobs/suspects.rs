//! Accounts whose last transaction the ledger rejected. A rejection costs a proof and stays in the
//! log for good, so it must not be had again for nothing. A commit clears the account.

use std::time::Instant;

use foldhash::HashMap;
use tally_api::{Cause, Refusal};
use tally_protocol::{IntentId, Rejection};
use tally_timing::{RETRY_PAUSE, backoff};

use crate::{
    accounts::AccountKey,
    limits::{FREE_REJECTIONS, SUSPECTS, SUSPICION},
    placed::Placed,
};

struct Suspect {
    rejections: u32,
    at: Instant,
    /// An intent that no new proof would mend, and that a replica would still call pending.
    hopeless: Option<(IntentId, Rejection)>,
}

pub(crate) enum Standing {
    Clear,
    /// Ask a replica before spending anything on it.
    Vet,
    Refuse(Refusal),
}

#[derive(Default)]
pub(crate) struct Suspects {
    accounts: HashMap<AccountKey, Suspect>,
    next_sweep: Option<Instant>,
}

impl Suspects {
    pub fn rejected(&mut self, now: Instant, intent: &Placed, hopeless: Option<Rejection>) {
        let account = intent.slot.0;
        let earlier = self.accounts.get(&account).map(|it| it.rejections);
        if earlier.is_some() || self.accounts.len() < SUSPECTS {
            let suspect = Suspect {
                rejections: earlier.unwrap_or(0) + 1,
                at: now,
                hopeless: hopeless.map(|why| (intent.id(), why)),
            };
            self.accounts.insert(account, suspect);
        }
    }

    pub fn committed(&mut self, account: &AccountKey) {
        self.accounts.remove(account);
    }

    pub fn standing(&self, now: Instant, intent: &Placed) -> Standing {
        let Some(suspect) = self.accounts.get(&intent.slot.0) else {
            return match self.accounts.len() < SUSPECTS {
                true => Standing::Clear,
                false => Standing::Vet,
            };
        };
        let excess = suspect.rejections.saturating_sub(FREE_REJECTIONS);
        let pause = backoff(RETRY_PAUSE, SUSPICION, excess, u32::MAX);
        match suspect.hopeless {
            Some((id, why)) if id == intent.id() => Standing::Refuse(refusal_for(why)),
            _ if excess > 0 && now < suspect.at + pause => {
                let why = "the ledger has rejected this account's last few transactions";
                let refusal = Refusal::new(Cause::RateLimited, why);
                Standing::Refuse(refusal.with_retry_after(suspect.at + pause - now))
            }
            _ => Standing::Vet,
        }
    }

    pub fn tick(&mut self, now: Instant) {
        if self.next_sweep <= Some(now) {
            self.next_sweep = Some(now + SUSPICION / 10);
            self.accounts.retain(|_, it| now < it.at + 2 * SUSPICION);
        }
    }
}

pub(crate) fn refusal_for(why: Rejection) -> Refusal {
    Refusal::new(Cause::Malformed, why)
}
