use std::time::Duration;

use smart_default::SmartDefault;

use super::Time;

/// How much earlier or later than on other days a peak may come.
pub(super) const FORECAST_MARGIN: Duration = Duration::from_secs(45);
/// A rising load is assumed to stop at this multiple of where it is now.
pub(super) const MAX_GROWTH: f64 = 4.0;
/// How soon after new nodes join they should have cleared the backlog.
pub(super) const CATCH_UP: Duration = Duration::from_secs(60);
/// How long nodes are kept for a load that no forecast explained, since it may well return.
pub(super) const SURPRISE_HOLD: Duration = Duration::from_secs(300);
/// How long they are kept for any other reason to have them.
pub(super) const HOLD: Duration = Duration::from_secs(30);
/// The largest share of the serving nodes that is drained in a minute.
pub(super) const SHRINK_PER_MINUTE: f64 = 0.5;
/// A surge is ridden out if no payment waits longer: nine tenths of the two minutes that wallets allow.
const LONGEST_WAIT: Duration = Duration::from_secs(108);
/// Added to twice the usual join time, before a node is given up.
const JOIN_GRACE: Duration = Duration::from_secs(60);

/// How large the pool should be. The defaults assume that a node takes up to three minutes to join.
#[derive(Clone, Debug, PartialEq, SmartDefault)]
pub struct Policy {
    #[default(1)]
    pub min_nodes: u32,
    /// Joining and stopping nodes count toward it.
    #[default(1000)]
    pub max_nodes: u32,
    /// The longest that a node usually takes from its order to its first job.
    #[default(Duration::from_secs(180))]
    pub join_time: Duration,
    /// Spare capacity, as a share of the load.
    #[default(0.25)]
    pub headroom: f64,
    /// The nodes are spread over so many zones, with room for the loss of one.
    #[default(1)]
    pub zones: u32,
    /// The multiple of the present payments that may come with no warning, and all be paid.
    #[default(3.0)]
    pub surge: f64,
    /// Whether to prepare for what earlier days did at this time.
    #[default(true)]
    pub forecast: bool,
}

/// A load that the operator has announced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spike {
    pub from: Time,
    pub until: Time,
    pub payments_per_s: f64,
}

impl Policy {
    /// Spare capacity as a share of the load: the headroom, or what a lost zone takes if that is more.
    pub(super) fn spare(&self) -> f64 {
        match self.zones {
            0 | 1 => self.headroom,
            zones => self.headroom.max(1.0 / f64::from(zones - 1)),
        }
    }

    /// The multiple of the present payments that the pool must prove to ride out the surge. The longest
    /// wait is that of the payment which is proved just as the new nodes join.
    pub(super) fn surge_cover(&self) -> f64 {
        self.surge * (1.0 - LONGEST_WAIT.div_duration_f64(self.join_time)).max(0.0)
    }

    /// The most payments a second that nodes must be serving or on order for.
    pub(super) fn announced(&self, now: Time, spikes: &[Spike]) -> f64 {
        let soon = now + self.join_time + FORECAST_MARGIN;
        let near = spikes
            .iter()
            .filter(|it| it.from <= soon && now <= it.until);
        near.map(|it| it.payments_per_s).fold(0.0, f64::max)
    }

    pub(super) fn longest_join(&self) -> Duration {
        self.join_time * 2 + JOIN_GRACE
    }
}
