//! Decides how many nodes the pool should have.

use std::collections::VecDeque;
use std::time::Duration;

use smart_default::SmartDefault;
use tally_dispatch::machine::Figures;

use super::history::{self, Forecast, History};
use super::load::Load;
use super::{Policy, Reading, Spike, Time, policy};

/// A load this far above the forecast was not explained by it.
const SURPRISE: f64 = 1.1;
/// The time of a proof is averaged over about this many readings, so that a stall is not demand.
const PROOF_TIME_READINGS: f64 = 30.0;
/// Stands in until a prover has connected.
const USUAL_SLOTS: f64 = 4.0;

/// The nodes that each rule asks for. The pool gets the most of them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reasons {
    /// The offered load, with headroom.
    pub load: u32,
    /// Where its slope leads by the time that a node joins.
    pub trend: u32,
    pub forecast: u32,
    /// A spike that the operator has announced.
    pub announced: u32,
    /// Enough to ride out the surge of the policy.
    pub surge: u32,
    /// The load, and clearing those who wait.
    pub backlog: u32,
    /// The slots in use now, whatever the counters say. This never grows the pool.
    pub busy: u32,
    /// What was needed lately.
    pub held: u32,
}

impl Reasons {
    /// What the present figures ask for, whatever was needed lately.
    pub(super) fn present(&self) -> u32 {
        let expected = self.trend.max(self.forecast).max(self.announced);
        self.load.max(expected).max(self.surge).max(self.backlog)
    }
}

/// The highest of some values, each of which counts until its own time.
#[derive(Default)]
struct Held(VecDeque<(Time, u32)>);

impl Held {
    /// `until` must not decrease from call to call.
    fn add(&mut self, until: Time, value: u32) {
        while self.0.pop_back_if(|(_, lower)| *lower <= value).is_some() {}
        self.0.push_back((until, value));
    }

    fn highest(&mut self, now: Time) -> u32 {
        while self.0.pop_front_if(|(until, _)| *until < now).is_some() {}
        self.0.front().map_or(0, |(_, value)| *value)
    }
}

#[derive(SmartDefault)]
pub(super) struct Sizer {
    pub history: History,
    pub load: Load,
    pub spikes: Vec<Spike>,
    pub reasons: Reasons,
    /// The bucket of history being filled, and the samples in it.
    bucket: (u64, Vec<f64>),
    forecast: Forecast,
    proof_seconds: Option<f64>,
    #[default(USUAL_SLOTS)]
    slots_per_node: f64,
    /// Since when the load has exceeded the serving slots.
    short_since: Option<Time>,
    /// Sizes kept for want of figures.
    blind: Held,
    /// Loads that the forecast did not explain, and by how much they exceeded it.
    surprises: Held,
    excesses: Held,
    wishes: Held,
}

impl Sizer {
    pub fn new(history: History) -> Self {
        Self {
            history,
            ..Self::default()
        }
    }

    /// Keeps the pool at this size for a while, for want of knowing what the load has just been.
    pub fn hold(&mut self, now: Time, nodes: u32) {
        self.blind.add(now + policy::SURPRISE_HOLD, nodes);
    }

    /// The nodes wanted, before the limits. `None` if the readings give no rate.
    pub fn size(
        &mut self,
        now: Time,
        policy: &Policy,
        readings: &[Option<Reading>],
        complete: bool,
    ) -> Option<u32> {
        let sample = self.load.read(now, readings)?;
        self.remember(now, policy, complete.then_some(sample.payments));
        let total = |value: fn(&Figures) -> f64| -> f64 {
            readings
                .iter()
                .flatten()
                .map(|reading| value(&reading.figures))
                .sum()
        };
        let (nodes, slots) = (
            total(|f| f.provers_serving.into()),
            total(|f| f.slots_serving.into()),
        );
        if nodes > 0.0 && slots > 0.0 {
            self.slots_per_node = slots / nodes;
        }
        let measured = total(|f| f.proof_time.as_secs_f64()) / total(|_| 1.0);
        let proof = self.proof_seconds.get_or_insert(measured);
        *proof += (measured - *proof) / PROOF_TIME_READINGS;
        let proof = *proof;

        let waiting = total(|f| f.queued.total() as f64 + f.in_line.total() as f64);
        let load = self.load.implied_jobs() * proof;
        // Slots that we cannot see are not a shortage.
        let short = if complete { load - slots } else { 0.0 };
        let backlog = waiting * proof + self.coming_backlog(now, policy.join_time, short);
        let projected = self
            .load
            .projected_payments(policy.join_time, policy::MAX_GROWTH);
        let per_payment = self.load.jobs_per_payment() * proof;
        let to_nodes = |slots: f64| (slots / self.slots_per_node).ceil() as u32;
        // A small pool needs more than its share to absorb chance bunching: the square-root rule.
        let with_headroom =
            |slots: f64| to_nodes(slots + (slots * policy.spare()).max(2.0 * slots.sqrt()));
        let mut reasons = Reasons {
            load: with_headroom(load),
            trend: with_headroom(projected.unwrap_or(0.0) * per_payment),
            forecast: with_headroom(self.forecast.coming * per_payment),
            announced: with_headroom(policy.announced(now, &self.spikes) * per_payment),
            // Claims wait in a surge, so their slots count toward it.
            surge: to_nodes(self.load.payments() * policy.surge_cover() * proof),
            backlog: to_nodes(load + backlog / policy::CATCH_UP.as_secs_f64()),
            busy: with_headroom(self.load.busy_slots()).min(nodes as u32),
            held: 0,
        };
        let usual = with_headroom(self.forecast.usual * per_payment);
        if self.load.payments() > self.forecast.usual * SURPRISE {
            let until = now + policy::SURPRISE_HOLD;
            self.surprises.add(until, reasons.load);
            self.excesses.add(until, reasons.load.saturating_sub(usual));
        }
        // Only the excess may come again. The rest of a peak ends when it did on other days.
        let surprise = self
            .surprises
            .highest(now)
            .min(usual.saturating_add(self.excesses.highest(now)));
        self.wishes.add(now + policy::HOLD, reasons.present());
        reasons.held = self
            .wishes
            .highest(now)
            .max(self.blind.highest(now))
            .max(surprise);
        self.reasons = reasons;
        Some(reasons.held.max(reasons.busy))
    }

    /// The slot-seconds that will pile up until the nodes ordered when the shortage began have joined.
    fn coming_backlog(&mut self, now: Time, join_time: Duration, slots_short: f64) -> f64 {
        if slots_short <= 0.0 {
            self.short_since = None;
            return 0.0;
        }
        let relief = *self.short_since.get_or_insert(now) + join_time;
        slots_short * relief.saturating_sub(now).as_secs_f64()
    }

    fn remember(&mut self, now: Time, policy: &Policy, payments: Option<f64>) {
        let (bucket, samples) = &mut self.bucket;
        if *bucket != history::bucket(now) {
            if !samples.is_empty() {
                self.history
                    .record(*bucket, samples.iter().sum::<f64>() / samples.len() as f64);
            }
            samples.clear();
            *bucket = history::bucket(now);
            if policy.forecast {
                self.forecast =
                    self.history
                        .forecast(now, policy.join_time, policy::FORECAST_MARGIN);
            }
        }
        samples.extend(payments);
    }
}
