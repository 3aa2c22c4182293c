//! Lets the doors refuse the reads that their lane would shed, for a fraction of what that costs.
//!
//! While the lane sheds, each connection may bring a little more than the lane serves of any one. So the
//! lane stays full and fair, and it alone decides when the overload is over.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tally_api::{Call, Cause, Refusal};

use super::{Recent, shed_refusal};
use crate::{
    Client,
    accounts::{AccountKey, key_of},
};

/// What a wallet may ask at once, however little the lane serves.
const FEWEST_READS: usize = 4;

/// The table and the doors share it.
#[derive(Default)]
pub struct Gate(Mutex<State>);

#[derive(Default)]
struct State {
    /// The accounts whose payments were shed lately, or whose transactions met an outage.
    payers: Recent,
    /// Each connection's reads in this tick, and the longest pause. Absent while no read is shed.
    ration: Option<(usize, Duration)>,
    came: HashMap<Client, usize>,
    refused: u64,
}

impl Gate {
    /// For a door to ask before it hands a connection's call over.
    pub fn refusal_for(&self, client: Client, call: &Call) -> Option<Refusal> {
        if matches!(
            call,
            Call::Prove { .. } | Call::Submit { .. } | Call::Outcome { .. }
        ) {
            return None;
        }
        let mut state = self.0.lock();
        let (most, pause) = state.ration.filter(|_| !state.is_payers_read(call))?;
        let came = state.came.entry(client).or_default();
        *came += 1;
        (*came > most).then(|| {
            state.refused += 1;
            shed_refusal(Cause::Overloaded, pause, state.refused)
        })
    }

    /// Begins a tick. While the lane sheds, it gives the most reads that one client was served in the last
    /// tick, and its longest pause.
    pub(crate) fn tick(&self, now: Instant, is_outage: bool, shedding: Option<(usize, Duration)>) {
        let mut state = self.0.lock();
        state.ration = shedding.map(|(served, pause)| (served + served / 4 + FEWEST_READS, pause));
        state.came.clear();
        if is_outage {
            state.payers.renew(now);
        }
        state.payers.tick(now);
    }

    pub(crate) fn add_payer(&self, account: &AccountKey) {
        self.0.lock().payers.insert(short(account));
    }

    /// That is how a wallet that has given up learns whether its payment committed.
    pub(crate) fn is_payers_read(&self, call: &Call) -> bool {
        self.0.lock().is_payers_read(call)
    }

    pub(crate) fn refused(&self) -> u64 {
        self.0.lock().refused
    }
}

impl State {
    fn is_payers_read(&self, call: &Call) -> bool {
        let (Call::Account(account) | Call::Transactions { account, .. }) = call else {
            return false;
        };
        self.payers.contains(short(&key_of(account)))
    }
}

fn short(account: &AccountKey) -> u64 {
    u64::from_le_bytes(*account.first_chunk().expect("8 is below 16"))
}
