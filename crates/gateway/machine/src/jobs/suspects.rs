//! A rejection costs a proof and stays in the log for good, so it must not be had again for nothing.
//!
//! Others can cause one: a payer reclaims a note ahead of its claim, or someone replays a transaction
//! just before its deadline. So no account is ever locked. After a rejection, each of its
//! transactions is only looked at more closely for that same fault, until one commits.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tally_api::{Cause, Refusal};
use tally_protocol::{IntentId, Keyring, Rejection, Supply};

use super::job::{Account, Job};
use crate::{
    accounts::AccountKey,
    chain::ChainView,
    limits::{CLOSE_CALL, CLOSE_CALLS_LOST, SUSPECTS, SUSPICION},
    placed::Placed,
};

/// How long after a control is lifted a gateway may still refuse an intent that it stopped.
const CONTROL_MEMORY: Duration = tally_timing::RETRY_PAUSE;

struct Suspect {
    at: Instant,
    has_lost_a_note: bool,
    times_late: u32,
    /// Its last intent that a control stopped, and when.
    stopped: Option<(IntentId, Rejection, Instant)>,
}

#[derive(Default)]
pub(crate) struct Suspects {
    accounts: HashMap<AccountKey, Suspect>,
    next_sweep: Option<Instant>,
}

impl Suspects {
    pub fn rejected(&mut self, now: Instant, account: AccountKey, why: Rejection) {
        if self.accounts.len() >= SUSPECTS && !self.accounts.contains_key(&account) {
            return;
        }
        let suspect = self.accounts.entry(account).or_insert(Suspect {
            at: now,
            has_lost_a_note: false,
            times_late: 0,
            stopped: None,
        });
        suspect.at = now;
        match why {
            _ if control_of(why).is_some() => {}
            Rejection::NoteSpent => suspect.has_lost_a_note = true,
            _ => suspect.times_late += 1,
        }
    }

    pub fn committed(&mut self, account: &AccountKey) {
        self.accounts.remove(account);
    }

    /// Whether to ask a replica about its notes before spending anything on it.
    pub fn needs_vetting(&self, intent: &Placed) -> bool {
        let suspect = self.accounts.get(&intent.slot.0);
        intent.newest_era.is_some()
            && suspect.map_or(self.accounts.len() >= SUSPECTS, |it| it.has_lost_a_note)
    }

    pub fn stop(&mut self, now: Instant, intent: &Placed, why: Rejection) {
        self.rejected(now, intent.slot.0, why);
        if let Some(suspect) = self.accounts.get_mut(&intent.slot.0) {
            suspect.stopped = Some((intent.id(), why, now));
        }
    }

    /// Repeats the ledger's word on this very intent for a while, or anyone who has seen it could
    /// fill the log with copies. Only the ledger knows the controls.
    pub fn stopped(&self, now: Instant, intent: &Placed) -> Option<Refusal> {
        let stopped = self.accounts.get(&intent.slot.0)?.stopped;
        let (_, why, at) = stopped.filter(|(id, ..)| *id == intent.id())?;
        let left = (at + CONTROL_MEMORY).checked_duration_since(now)?;
        Some(refusal_for(why).with_retry_after(left))
    }

    /// The account's other intents wait as long, or a new salt would get each of them into the log.
    pub fn must_wait(&self, now: Instant, intent: &Placed) -> bool {
        let is_mint = matches!(intent.supply, Supply::Mint(_));
        let stopped = self.accounts.get(&intent.slot.0).and_then(|it| it.stopped);
        stopped.is_some_and(|(_, why, at)| {
            now < at + CONTROL_MEMORY && (why != Rejection::OverCeiling || is_mint)
        })
    }

    /// Refuses what may well be late, if the account's last few transactions were.
    pub fn too_close(&self, chain: &ChainView, intent: &Placed) -> Option<Refusal> {
        (self.accounts.get(&intent.slot.0)).filter(|it| it.times_late >= CLOSE_CALLS_LOST)?;
        let left = Duration::from_millis(intent.deadline.saturating_sub(chain.tip().clock_ms));
        let why = "its deadline is close, and this account's last few transactions were late";
        (left < CLOSE_CALL).then(|| Refusal::new(Cause::RateLimited, why).with_retry_after(left))
    }

    pub fn tick(&mut self, now: Instant) {
        if self.next_sweep <= Some(now) {
            self.next_sweep = Some(now + SUSPICION / 10);
            self.accounts.retain(|_, it| now < it.at + SUSPICION);
        }
    }
}

/// What the ledger is sure to say of a job whose blocks the gateway has.
pub(crate) fn sure_rejection<C>(
    keyring: &Keyring,
    chain: &ChainView,
    job: &Job<C>,
) -> Option<Rejection> {
    // The kernel refuses such a witness by itself, and names the rule.
    let intent = job.witness().is_none().then_some(&job.intent)?;
    let tip = chain.tip();
    if intent.newest_era > Some(keyring.era_of(tip.next_position())) {
        return Some(Rejection::UnknownEra);
    }
    // Only the issuer changes the supply, so its next transaction meets the tip's.
    let meets_tip = job.account == Account::Extended;
    let breaks_supply = intent.supply != Supply::Unchanged
        && (intent.account() != keyring.issuer_account()
            || (meets_tip && intent.supply.apply_to(tip.supply).is_none()));
    breaks_supply.then_some(Rejection::Supply)
}

pub(crate) fn refusal_for(why: Rejection) -> Refusal {
    match control_of(why) {
        Some(cause) => Refusal::new(cause, why).with_retry_after(CONTROL_MEMORY),
        None => Refusal::new(Cause::Malformed, why),
    }
}

fn control_of(why: Rejection) -> Option<Cause> {
    match why {
        Rejection::Frozen => Some(Cause::Frozen),
        Rejection::OverCeiling => Some(Cause::OverCeiling),
        Rejection::NoPermit => Some(Cause::NoPermit),
        _ => None,
    }
}
