use std::time::Duration;

/// How large the pool should be. The defaults assume that a node takes up to three minutes to join.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    pub min_nodes: u32,
    /// Joining and stopping nodes count toward it.
    pub max_nodes: u32,
    /// The longest that a node usually takes from its order to its first job.
    pub join_time: Duration,
    /// Spare capacity, as a share of the load.
    pub headroom: f64,
    /// Whether to prepare for what earlier days did at this time.
    pub forecast: bool,
    /// How much earlier or later than on other days a peak may come.
    pub forecast_margin: Duration,
    /// A rising load is assumed to stop at this multiple of where it is now.
    pub max_growth: f64,
    /// How soon after new nodes join they should have cleared the backlog.
    pub catch_up: Duration,
    /// How long nodes are kept for a load that no forecast explained, since it may well return.
    pub surprise_hold: Duration,
    /// How long they are kept for any other reason to have them.
    pub hold: Duration,
    /// The largest share of the serving nodes that is drained in a minute.
    pub shrink_per_minute: f64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            min_nodes: 1,
            max_nodes: 1000,
            join_time: Duration::from_secs(180),
            headroom: 0.25,
            forecast: true,
            forecast_margin: Duration::from_secs(45),
            max_growth: 4.0,
            catch_up: Duration::from_secs(60),
            surprise_hold: Duration::from_secs(300),
            hold: Duration::from_secs(30),
            shrink_per_minute: 0.5,
        }
    }
}
