//! The transactions that have lately lost their nonce, at any gateway. They go out with their
//! account's receipts, so that a device which is always a nonce ahead learns that another waits.
//! The loser's gateway tells every replica, and each tells the gateways that watch the account there.
//!
//! It is only a hint. One that is dropped is made good by the loser's next try.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use tally_api::{LostRace, pb};
use tally_protocol::{decode, encode};

use crate::{
    Client, accounts::AccountKey, chain::ChainView, limits::REFUSAL_COST, placed::Placed,
    rate_limit::RateLimit,
};

/// A winner whose receipts come further apart leaves room for the slowest phone anyway.
const KEPT_FOR: Duration = Duration::from_secs(10);
const MOST_KEPT: usize = 1 << 16;
/// A stranger's forgeries must come this thickly to push out the owner's.
const MOST_OF_ACCOUNT: usize = 16;
const MOST_UNTOLD: usize = 256;

struct Entry {
    came: Instant,
    account: AccountKey,
    race: LostRace,
}

#[derive(Default)]
pub(crate) struct LostRaces {
    /// Oldest first, as is each list.
    all: VecDeque<Entry>,
    by_account: HashMap<AccountKey, VecDeque<LostRace>>,
    /// Those that this gateway has seen itself, and not yet told the replicas.
    untold: VecDeque<pb::AccountsLostRace>,
    budget: RateLimit,
}

impl LostRaces {
    /// A caller is about to be told what became of `intent`. One that committed before its account's
    /// last transaction is noted too, since only a replica or the wallet can tell.
    pub fn note(&mut self, now: Instant, chain: &ChainView, client: Client, intent: &Placed) {
        let (account, nonce) = intent.slot;
        let state = chain.accounts.get(&account);
        let has_lost = state.is_some_and(|it| nonce <= it.nonce && !it.has(&intent.new_commitment));
        if !has_lost || self.budget.is_spent(now, client) {
            return;
        }
        let new = Vec::from_iter(LostRace::of(intent).filter(|it| self.keep(now, account, *it)));
        if !new.is_empty() {
            self.budget.spend(now, client, REFUSAL_COST);
        }
        for race in new {
            if self.untold.len() == MOST_UNTOLD {
                self.untold.pop_front();
            }
            self.untold.push_back(pb::AccountsLostRace {
                account: account.to_vec().into(),
                race: encode(&race).into(),
            });
        }
    }

    /// Whether it is new.
    fn keep(&mut self, came: Instant, account: AccountKey, race: LostRace) -> bool {
        let races = self.by_account.entry(account).or_default();
        if races.contains(&race) {
            return false;
        }
        if races.len() == MOST_OF_ACCOUNT {
            races.pop_front();
        }
        races.push_back(race);
        self.all.push_back(Entry {
            came,
            account,
            race,
        });
        self.forget_old(came);
        true
    }

    fn forget_old(&mut self, now: Instant) {
        while (self.all.front()).is_some_and(|it| it.came + KEPT_FOR <= now)
            || self.all.len() > MOST_KEPT
        {
            let Entry { account, race, .. } = self.all.pop_front().expect("it has a front");
            if let Some(races) = self.by_account.get_mut(&account) {
                races.pop_front_if(|it| *it == race);
                if races.is_empty() {
                    self.by_account.remove(&account);
                }
            }
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.forget_old(now);
        self.budget.forget_paid(now);
    }

    /// As a receipt carries them.
    pub fn of(&self, account: &AccountKey) -> Option<Vec<Bytes>> {
        let races = self.by_account.get(account)?;
        Some(races.iter().map(|it| encode(it).into()).collect())
    }

    pub fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    pub fn take_untold(&mut self) -> Vec<pb::AccountsLostRace> {
        std::mem::take(&mut self.untold).into()
    }

    pub fn hear(&mut self, now: Instant, races: &[pb::AccountsLostRace]) {
        for it in races {
            if let (Ok(account), Ok(race)) = (it.account[..].try_into(), decode("race", &it.race)) {
                self.keep(now, account, race);
            }
        }
    }
}
