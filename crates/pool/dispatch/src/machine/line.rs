use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;

use super::census::Census;
use super::{Applicant, ByClass, Class, Ticket, Time};

/// Those who were turned away. Their tickets alone would keep the order; remembering them too lets
/// the dispatcher quote a wait, count a repeat once, and know a hammerer who hides his ticket.
#[derive(Default)]
pub(super) struct Line {
    holders: HashMap<Applicant, Holder>,
    /// By the second of their time to come back. An entry may be out of date.
    due: BTreeMap<u64, Vec<Applicant>>,
    expected: ByClass<Census>,
}

struct Holder {
    place: Time,
    come_back: Time,
    /// False for a phone that was told to prove for itself.
    expected_back: bool,
}

impl Line {
    pub fn remembered(&self) -> usize {
        self.holders.len()
    }

    pub fn expected(&self, class: Class) -> &Census {
        &self.expected[class]
    }

    pub fn ticket_of(&self, applicant: Applicant) -> Option<Ticket> {
        let &Holder {
            place, come_back, ..
        } = self.holders.get(&applicant)?;
        Some(Ticket {
            applicant,
            place,
            come_back,
        })
    }

    pub fn join(&mut self, ticket: Ticket, expected_back: bool) {
        let Ticket {
            applicant,
            place,
            come_back,
        } = ticket;
        if expected_back {
            self.expected[applicant.class].add(place);
        }
        let earlier = self.holders.insert(
            applicant,
            Holder {
                place,
                come_back,
                expected_back,
            },
        );
        if earlier
            .as_ref()
            .is_none_or(|earlier| earlier.come_back != come_back)
        {
            self.due
                .entry(come_back.as_secs())
                .or_default()
                .push(applicant);
        }
        self.uncount(applicant.class, earlier);
    }

    pub fn leave(&mut self, applicant: Applicant) {
        let holder = self.holders.remove(&applicant);
        self.uncount(applicant.class, holder);
    }

    /// Forgets those who are more than `grace` late.
    pub fn forget_absent(&mut self, now: Time, grace: Duration) {
        let cutoff = now.saturating_sub(grace).as_secs();
        while let Some(second) = self
            .due
            .first_entry()
            .filter(|second| *second.key() < cutoff)
        {
            for applicant in second.remove() {
                if self
                    .holders
                    .get(&applicant)
                    .is_some_and(|h| h.come_back.as_secs() < cutoff)
                {
                    self.leave(applicant);
                }
            }
        }
        if self.holders.is_empty() {
            self.holders.shrink_to_fit();
        }
    }

    fn uncount(&mut self, class: Class, holder: Option<Holder>) {
        if let Some(holder) = holder.filter(|holder| holder.expected_back) {
            self.expected[class].remove(holder.place);
        }
    }
}
