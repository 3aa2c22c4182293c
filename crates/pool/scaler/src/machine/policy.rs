use std::time::Duration;

use smart_default::SmartDefault;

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
    /// Whether to prepare for what earlier days did at this time.
    #[default(true)]
    pub forecast: bool,
}

impl Policy {
    pub(super) fn longest_join(&self) -> Duration {
        self.join_time * 2 + JOIN_GRACE
    }
}
