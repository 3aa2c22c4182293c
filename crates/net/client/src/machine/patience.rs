//! A link's timing, as plain data.

use std::time::Duration;

use tally_timing::{
    HICCUP, IDLE_CONNECTION, PHONE_ROUND_TRIP, SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP, STALL,
    ZONE_ROUND_TRIP,
};

/// What a link assumes until it has measured better.
#[derive(Debug, Clone, Copy)]
pub struct Patience {
    pub round_trip: Duration,
    /// A server that owes an answer is pinged after this much silence.
    pub quiet: Duration,
    /// The same in a long wait, when every phone has a call under way.
    pub quiet_in_a_long_wait: Duration,
    pub check_period: Duration,
    pub slowest_bytes_per_second: u64,
    /// No stutter excuses a longer silence.
    pub longest_excuse: Duration,
    pub dead_after: Duration,
    pub idle_ping: Duration,
}

impl Patience {
    pub const PHONE: Self = Self {
        round_trip: PHONE_ROUND_TRIP,
        // A calm payment then needs one ping, and few need two.
        quiet: Duration::from_millis(250),
        quiet_in_a_long_wait: STALL.checked_div(2).unwrap(),
        check_period: HICCUP.checked_div(4).unwrap(),
        slowest_bytes_per_second: SLOWEST_BYTES_PER_SECOND,
        longest_excuse: STALL.checked_div(2).unwrap(),
        dead_after: SLOWEST_ROUND_TRIP.saturating_mul(3),
        // Well inside the four minutes for which a common load balancer remembers a connection.
        idle_ping: IDLE_CONNECTION.checked_div(5).unwrap().saturating_mul(3),
    };
    pub const BACK_END: Self = Self {
        // A busy link brings receipts with every block, and then needs no ping.
        quiet: Duration::from_millis(150),
        quiet_in_a_long_wait: Duration::from_millis(150),
        idle_ping: STALL.checked_div(2).unwrap(),
        ..Self::PHONE
    };
    pub const SERVER: Self = Self {
        round_trip: ZONE_ROUND_TRIP,
        quiet: HICCUP.saturating_mul(3),
        quiet_in_a_long_wait: HICCUP.saturating_mul(3),
        check_period: HICCUP.checked_div(2).unwrap(),
        slowest_bytes_per_second: 16 * SLOWEST_BYTES_PER_SECOND,
        longest_excuse: Duration::ZERO,
        dead_after: STALL,
        idle_ping: STALL.checked_div(2).unwrap(),
    };
}
