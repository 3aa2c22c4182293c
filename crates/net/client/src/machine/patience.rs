//! A link's timing, as plain data.

use std::time::Duration;

use tally_timing::{
    HICCUP, IDLE_CONNECTION, PHONE_ROUND_TRIP, RESTART, SLOWEST_BYTES_PER_SECOND,
    SLOWEST_ROUND_TRIP, STALL, ZONE_ROUND_TRIP,
};

use super::ranking::OVERDUE;

/// What a link assumes until it has measured better.
#[derive(Debug, Clone, Copy)]
pub struct Patience {
    pub round_trip: Duration,
    /// A server that owes an answer is pinged after this much silence.
    pub quiet: Duration,
    /// The same in a long wait, when every phone has a call under way.
    pub quiet_in_a_long_wait: Duration,
    pub check_period: Duration,
    /// The same once a server has been silent for `quiet_in_a_long_wait`.
    pub check_period_in_a_silence: Duration,
    pub slowest_bytes_per_second: u64,
    /// No stutter excuses a longer silence.
    pub longest_excuse: Duration,
    pub dead_after: Duration,
    pub idle_ping: Duration,
    /// A phone spends no packet on guarding against the loss of another, until one is missed.
    pub is_frugal: bool,
    /// A phone takes silence for overload, names its calls' class, and obeys long pauses.
    pub hushes: bool,
    /// A payment is probed once its gateway's usual time has passed, or else after this long, but never
    /// before `quiet`.
    pub longest_payment: Duration,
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
        is_frugal: true,
        hushes: true,
        check_period_in_a_silence: HICCUP.saturating_mul(2),
        longest_payment: OVERDUE,
    };
    /// For simulations of a network whose phones have not been updated.
    pub const PHONE_OF_0_6: Self = Self {
        is_frugal: false,
        hushes: false,
        longest_payment: Duration::ZERO,
        check_period_in_a_silence: Self::PHONE.check_period,
        ..Self::PHONE
    };
    pub const BACK_END: Self = Self {
        // A busy link brings receipts with every block, and then needs no ping.
        quiet: Duration::from_millis(150),
        quiet_in_a_long_wait: Duration::from_millis(150),
        check_period_in_a_silence: Self::PHONE.check_period,
        idle_ping: STALL.checked_div(2).unwrap(),
        hushes: false,
        ..Self::PHONE
    };
    pub const SERVER: Self = Self {
        round_trip: ZONE_ROUND_TRIP,
        quiet: HICCUP.saturating_mul(3),
        quiet_in_a_long_wait: HICCUP.saturating_mul(3),
        check_period: HICCUP.checked_div(2).unwrap(),
        slowest_bytes_per_second: 16 * SLOWEST_BYTES_PER_SECOND,
        check_period_in_a_silence: HICCUP.checked_div(2).unwrap(),
        longest_excuse: Duration::ZERO,
        dead_after: STALL,
        // Probes on other links watch the same servers.
        idle_ping: RESTART,
        hushes: false,
        ..Self::PHONE
    };
}
