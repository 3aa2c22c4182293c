//! How the dispatchers' promised queues share the pool once one of them has promised more than it can prove.
//!
//! A queue's *need* is the least part of its dispatcher's slots with which it would meet every deadline.
//! A dispatcher hands promised jobs back, and their gateways place them, by this one rule.

/// Needs are counted in thousandths.
pub const ALL_SLOTS: u32 = 1000;
/// A queue that needs more is *short*. None is, while it has the slots on which it made its promises.
pub const SHORT: u32 = 600;
/// Any more is as hopeless.
pub const GREATEST: u32 = 2 * ALL_SLOTS;
/// A queue that needs no more gets through by itself, and moving its jobs would only load the links.
const IN_DANGER: u32 = 750;
/// Lines that are this close to the mean are even.
const EVEN: u32 = 20;

#[derive(Clone, Copy)]
pub struct PromisedNeed {
    pub dispatcher: u32,
    pub slots: u32,
    pub need: u32,
}

pub struct Needs {
    queues: Vec<PromisedNeed>,
    /// By slots.
    mean: u32,
}

impl Needs {
    pub fn of(queues: impl Iterator<Item = PromisedNeed>) -> Self {
        let queues = Vec::from_iter(queues.filter(|it| it.slots > 0));
        let slots: f64 = queues.iter().map(|it| f64::from(it.slots)).sum();
        let needed = |it: &PromisedNeed| f64::from(it.slots) * f64::from(it.need);
        let mean = (queues.iter().map(needed).sum::<f64>() / slots.max(1.0)) as u32;
        Self { queues, mean }
    }

    fn givers(&self) -> impl Iterator<Item = &PromisedNeed> {
        let most = IN_DANGER.max(self.mean.saturating_add(EVEN));
        self.queues.iter().filter(move |it| it.need > most)
    }

    /// Each with how much it has to spare.
    fn takers(&self) -> impl Iterator<Item = (&PromisedNeed, u32)> {
        let most = self.mean.min(ALL_SLOTS);
        let takers = self.queues.iter().filter(move |it| it.need < most);
        takers.map(move |it| (it, most - it.need))
    }

    /// The slots elsewhere that this dispatcher is to keep busy with its first promised jobs.
    pub fn slots_for(&self, dispatcher: u32) -> f64 {
        if !self.givers().any(|it| it.dispatcher == dispatcher) {
            return 0.0;
        }
        let slots: f64 = self.takers().map(|(it, _)| f64::from(it.slots)).sum();
        slots / self.givers().count() as f64
    }

    /// The dispatchers that take promised jobs, and the weight of each.
    pub(crate) fn weights(&self) -> impl Iterator<Item = (u32, u32)> {
        (self.takers()).map(|(it, spare)| (it.dispatcher, it.slots.saturating_mul(spare)))
    }
}
