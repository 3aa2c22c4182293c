//! The scaler's logic, with no I/O and no clock.
//!
//! Call [`Scaler::handle_readings`] every [`TICK`], tell [`Scaler::fleet`] what the provider says,
//! and carry out its actions after either.

mod alarm;
mod fleet;
mod history;
mod load;
mod node;
mod policy;
mod sizer;

use std::str::FromStr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_dispatch::machine::Figures;
pub use tally_dispatch::machine::Time;

pub use self::alarm::Alarm;
pub use self::fleet::{Action, Counts, Fleet, FleetRecord};
pub use self::history::History;
pub use self::policy::{Policy, Spike};
pub use self::sizer::Reasons;
use self::sizer::Sizer;

/// How often the dispatchers are read. Each second lost in a surge adds half a second to the wait.
pub const TICK: Duration = Duration::from_secs(1);
/// Lists that have failed for this long are no passing trouble.
const LONGEST_WITHOUT_LISTING: Duration = Duration::from_secs(60);
/// After a longer gap in the figures, the scaler knows as little as after a restart.
const MAX_BLIND_TIME: Duration = Duration::from_secs(10);

/// A node that a scaler manages. The provider and the dispatchers know it as `node-N`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
#[display("node-{_0}")]
pub struct NodeId(pub u32);

impl NodeId {
    /// Its number gives its zone, so that nothing has to remember that.
    pub fn zone(self, zones: u32) -> u32 {
        self.0 % zones.max(1)
    }
}

impl FromStr for NodeId {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        let id = name
            .strip_prefix("node-")
            .and_then(|number| number.parse().ok());
        id.map(Self)
            .filter(|id| id.to_string() == name)
            .ok_or_else(|| anyhow::anyhow!("{name:?} is not a node name such as node-7"))
    }
}

/// What one dispatcher says.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// Changes when its counters start again from zero.
    pub started_at: Time,
    pub figures: Figures,
    pub nodes: Vec<NodeId>,
    /// Provers under other names. They count as capacity, and are never stopped.
    pub other_provers: u32,
}

/// Why the pool is not being sized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    NoFigures,
    /// A dispatcher is silent and may have some of the nodes, so the pool may only grow.
    PartialFigures,
    /// No list has come since the start, so the provider may have nodes that the scaler does not know.
    NoListing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Status {
    /// The nodes that the provider should have.
    pub wanted: u32,
    pub counts: Counts,
    pub reasons: Reasons,
    /// Proofs asked for each second.
    pub offered: f64,
    pub holding: Option<Holding>,
}

pub struct Scaler {
    policy: Policy,
    sizer: Sizer,
    fleet: Fleet,
    wanted: Option<u32>,
    holding: Option<Holding>,
    last_listing: Option<Time>,
    /// Since when every list has failed, and why the last did.
    listing_failure: Option<(Time, String)>,
    last_decision: Option<Time>,
}

impl Scaler {
    /// `now` is the time since the Unix epoch, which ties the history to the time of day.
    pub fn new(now: Time, policy: Policy, history: History, roster: FleetRecord) -> Self {
        Self {
            sizer: Sizer::new(history),
            fleet: Fleet::new(now, roster, policy.zones),
            policy,
            wanted: None,
            holding: Some(Holding::NoFigures),
            last_listing: None,
            listing_failure: None,
            last_decision: None,
        }
    }

    /// Replaces the spikes that were announced before.
    pub fn announce(&mut self, spikes: &[Spike]) {
        spikes.clone_into(&mut self.sizer.spikes);
    }

    pub fn history(&self) -> &History {
        &self.sizer.history
    }

    pub fn fleet(&mut self) -> &mut Fleet {
        &mut self.fleet
    }

    pub fn status(&self) -> Status {
        let counts = self.fleet.counts();
        Status {
            wanted: self.wanted.unwrap_or(counts.staying()),
            counts,
            reasons: self.sizer.reasons,
            offered: self.sizer.load.jobs(),
            holding: self.holding,
        }
    }

    /// The nodes that the provider had when it was asked at `asked`.
    pub fn handle_listing(&mut self, asked: Time, listed: Vec<NodeId>) {
        (self.last_listing, self.listing_failure) = (Some(asked), None);
        self.fleet.handle_listing(asked, listed);
    }

    /// The pool is still sized meanwhile, since the fleet counts every node until a list leaves it out.
    pub fn handle_no_listing(&mut self, asked: Time, cause: String) {
        let since = self.listing_failure.take().map_or(asked, |it| it.0);
        self.listing_failure = Some((since, cause));
    }

    pub fn alarm(&self, now: Time) -> Option<Alarm> {
        match &self.listing_failure {
            Some((since, cause))
                if self.last_listing.is_none() || *since + LONGEST_WITHOUT_LISTING <= now =>
            {
                let cause = cause.clone();
                Some(Alarm::NoListing { cause })
            }
            _ => self.fleet.alarm(self.last_listing?),
        }
    }

    /// One entry for each dispatcher, `None` if it did not answer.
    pub fn handle_readings(&mut self, now: Time, readings: &[Option<Reading>]) {
        let answers = || readings.iter().flatten();
        let connected = answers().flat_map(|reading| reading.nodes.iter().copied());
        let strangers = self.fleet.handle_connected(now, connected.collect());
        let others = strangers + answers().map(|reading| reading.other_provers).sum::<u32>();
        let counts = self.fleet.counts();
        let size = counts.staying();

        let all_answered = answers().count() == readings.len();
        if !all_answered {
            self.fleet.doubt_absences(now);
        }
        // A silent dispatcher that has none of the nodes is given none of the jobs.
        let complete = all_answered || (counts.missing == 0 && counts.serving > 0);
        if self.listing_failure.is_some() {
            self.fleet.repeat_failed_orders(now);
        }
        let listed = self.last_listing.is_some();
        if listed
            && self
                .last_decision
                .is_none_or(|last| last + MAX_BLIND_TIME < now)
        {
            self.sizer.hold(now, size + others);
        }
        let needed = self.sizer.size(now, &self.policy, readings, complete);
        self.holding = match needed {
            None => Some(Holding::NoFigures),
            Some(_) if !listed => Some(Holding::NoListing),
            Some(_) => (!complete).then_some(Holding::PartialFigures),
        };
        let Some(needed) = needed.filter(|_| listed) else {
            self.wanted = None;
            return;
        };
        let within_limits =
            |nodes: u32| nodes.max(self.policy.min_nodes).min(self.policy.max_nodes);
        let wanted = within_limits(needed.saturating_sub(others));
        // The dispatchers that answer must have the nodes for their load, which is all of it if the
        // others have died.
        let in_sight = match complete {
            true => wanted,
            false => within_limits(self.sizer.reasons.present().saturating_sub(others)),
        };
        let floor = if complete { 0 } else { within_limits(size) };
        (self.wanted, self.last_decision) = (Some(wanted.max(floor)), Some(now));
        self.fleet
            .resize(now, &self.policy, [wanted, in_sight], complete);
    }
}
