//! A client's one budget for all its copies and retries.
//!
//! As in gRPC's proposal A6, each new call earns a tenth of a further try. A further try puts the
//! client in debt, and the debt has a limit. So when every server is in trouble, a client sends about
//! a tenth more than it is asked to. When only one is, the tries that succeed elsewhere are refunded,
//! and its calls leave as fast as the others answer them.
//!
//! A phone also owes for the packets and dials that it adds on meeting silence. They are counted apart, so
//! that they never use up the try that would take a call away from a dead server.

use std::time::Duration;

use tally_timing::READING_LIFE;

/// What each new call pays off.
const EARNED_BY_A_CALL: f64 = 0.1;
/// Time alone pays off one try in this long, so that a phone's only call is never stuck.
const TRY_EVERY: Duration = Duration::from_secs(5);
/// A failed server holds under half a second of calls by the time that it is noticed. Below 0.9, no
/// second's calls can double.
const LIMIT_IN_SECONDS_OF_CALLS: f64 = 0.75;

/// Millions of phones each start with this, so it is what trouble can multiply their calls by.
pub(crate) const PHONE_RESERVE: u8 = 2;
pub(crate) const BACK_END_RESERVE: u8 = 40;
/// Beyond what its calls earn, so that a quiet back end's calls soon leave a dead server.
const MOVES_A_SECOND: f64 = 500.0;
/// A tenth of the calls that a gateway takes from one connection.
const RESUBSCRIPTIONS_A_SECOND: f64 = 5000.0;

/// A phone may send so many further packets at once, which is about what a calm payment takes.
const SPARE_PACKETS: f64 = 4.0;
/// Enough for a link that loses one packet in ten each way.
const PACKETS_EARNED_BY_A_CALL: f64 = 0.5;
/// A phone that hears nothing sends no more often than one that is kept waiting.
const PACKET_EVERY: Duration = Duration::from_secs(1);
/// The second is for a network that blocks datagrams on the day that a gateway is dead. They come back
/// as slowly as tries, since the system repeats each one's packets.
const SPARE_DIALS: f64 = 2.0;

/// What is sent beyond a call's first try.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extra {
    /// Its server is alive and may yet answer. These get half the limit, and leave the rest for retries.
    Hedge,
    /// Its server has refused it, or is silent.
    Retry,
    /// A retry on a further connection to a client's only address.
    Redial,
    /// Its server seems gone for good. Every call must leave in the end, so these are only paced.
    Move,
    /// The same for a subscription. Other calls pile up in an outage, but a wallet has only one of these.
    Resubscribe,
    /// A datagram is repeated, or a further gateway is probed.
    Packet,
    /// A connection is opened because datagrams go unanswered.
    Dial,
}

pub(crate) struct RetryBudget {
    reserve: f64,
    debt: f64,
    packets_owed: f64,
    dials_owed: f64,
    /// In these three, each one fades in about a second.
    recent_calls: f64,
    recent_moves: f64,
    recent_resubscriptions: f64,
    as_of: Duration,
}

impl RetryBudget {
    pub fn new(now: Duration, reserve: u8) -> Self {
        Self {
            reserve: reserve.into(),
            debt: 0.0,
            packets_owed: 0.0,
            dials_owed: 0.0,
            recent_calls: 0.0,
            recent_moves: 0.0,
            recent_resubscriptions: 0.0,
            as_of: now,
        }
    }

    pub fn handle_new_call(&mut self, now: Duration) {
        self.advance(now);
        self.recent_calls += 1.0;
        self.pay_off(EARNED_BY_A_CALL, PACKETS_EARNED_BY_A_CALL);
    }

    /// Returns whether the try may be made.
    pub fn spend(&mut self, now: Duration, extra: Extra) -> bool {
        self.advance(now);
        let limit = self.reserve + LIMIT_IN_SECONDS_OF_CALLS * self.recent_calls;
        let (used, limit) = match extra {
            Extra::Hedge => (&mut self.debt, limit / 2.0),
            Extra::Retry | Extra::Redial => (&mut self.debt, limit),
            Extra::Move => (&mut self.recent_moves, limit / 2.0 + MOVES_A_SECOND),
            Extra::Resubscribe => (&mut self.recent_resubscriptions, RESUBSCRIPTIONS_A_SECOND),
            Extra::Packet => (&mut self.packets_owed, SPARE_PACKETS),
            Extra::Dial => (&mut self.dials_owed, SPARE_DIALS),
        };
        let has_room = *used + 1.0 <= limit;
        *used += f64::from(has_room);
        has_room
    }

    /// A try has cost the servers nothing extra: it never went out, or it did another's work.
    pub fn refund(&mut self) {
        self.pay_off(1.0, 0.0);
    }

    pub fn refund_dial(&mut self) {
        self.dials_owed = (self.dials_owed - 1.0).max(0.0);
    }

    fn advance(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.as_of);
        self.as_of += passed;
        let kept = (-passed.div_duration_f64(READING_LIFE)).exp();
        self.recent_calls *= kept;
        self.recent_moves *= kept;
        self.recent_resubscriptions *= kept;
        let [tries, packets] = [TRY_EVERY, PACKET_EVERY].map(|it| passed.div_duration_f64(it));
        self.pay_off(tries, packets);
        self.dials_owed = (self.dials_owed - tries).max(0.0);
    }

    fn pay_off(&mut self, tries: f64, packets: f64) {
        self.packets_owed = (self.packets_owed - packets).max(0.0);
        self.debt = (self.debt - tries).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn spend_all(budget: &mut RetryBudget, now: Duration, extra: Extra) -> usize {
        std::iter::from_fn(|| budget.spend(now, extra).then_some(())).count()
    }

    /// After 5 s of 10,000 calls a second.
    fn busy() -> RetryBudget {
        let mut budget = RetryBudget::new(ms(0), BACK_END_RESERVE);
        (0..50_000).for_each(|call| budget.handle_new_call(ms(call / 10)));
        budget
    }

    #[test]
    fn whatever_is_asked_no_second_doubles_and_a_minute_gains_under_an_eighth() {
        for seed in 0..50 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (per_ms, trouble) = (rng.random_range(1..10), 0.1f64.powi(rng.random_range(0..5)));
            let (mut budget, mut extras) = (RetryBudget::new(ms(0), BACK_END_RESERVE), [0; 60]);
            for now in 0..60_000 {
                (0..per_ms).for_each(|_| budget.handle_new_call(ms(now)));
                if rng.random_bool(trouble) {
                    let extra = [Extra::Hedge, Extra::Retry][rng.random_range(..2usize)];
                    extras[now as usize / 1000] += spend_all(&mut budget, ms(now), extra);
                }
            }
            assert!(extras.iter().all(|&it| it < 1000 * per_ms), "seed {seed}");
            assert!(
                extras.iter().sum::<usize>() < 60_000 * per_ms / 8,
                "seed {seed}"
            );
        }
    }

    #[test]
    fn hedges_leave_half_for_a_server_that_fails() {
        let mut budget = busy();
        let spent = [Extra::Hedge, Extra::Retry].map(|it| spend_all(&mut budget, ms(5000), it));
        assert!(
            spent.iter().all(|it| (3700..3800).contains(it)),
            "{spent:?}"
        );
    }

    #[test]
    fn a_backlog_leaves_a_dead_server_steadily_even_while_the_client_is_in_debt() {
        let (mut budget, mut moved) = (busy(), [0; 5]);
        for now in 5000..10_000 {
            (0..10).for_each(|_| budget.handle_new_call(ms(now)));
            spend_all(&mut budget, ms(now), Extra::Retry);
            moved[now as usize / 1000 - 5] += spend_all(&mut budget, ms(now), Extra::Move);
        }
        assert!(
            moved.iter().all(|it| (4000..9000).contains(it)),
            "{moved:?}"
        );
    }

    #[test]
    fn a_refund_buys_another_try_but_is_not_saved_up() {
        let mut budget = RetryBudget::new(ms(0), PHONE_RESERVE);
        (0..100).for_each(|_| budget.refund());
        assert_eq!(spend_all(&mut budget, ms(0), Extra::Retry), 2);
        budget.refund();
        assert_eq!(spend_all(&mut budget, ms(0), Extra::Retry), 1);
    }

    #[test]
    fn packets_leave_room_for_every_dial_and_try() {
        let mut budget = RetryBudget::new(ms(0), PHONE_RESERVE);
        let kinds = [Extra::Packet, Extra::Dial, Extra::Retry];
        assert_eq!(kinds.map(|it| spend_all(&mut budget, ms(0), it)), [4, 2, 2]);
        let packets = (0..=10_500).map(|now| spend_all(&mut budget, ms(now), Extra::Packet));
        assert_eq!(packets.sum::<usize>(), 10);
    }

    #[test]
    fn a_phone_with_no_new_call_still_gets_a_try_now_and_then() {
        let mut budget = RetryBudget::new(ms(0), PHONE_RESERVE);
        let tries = (0..=61_000).map(|now| spend_all(&mut budget, ms(now), Extra::Retry));
        assert_eq!(tries.sum::<usize>(), 2 + 12);
    }
}
