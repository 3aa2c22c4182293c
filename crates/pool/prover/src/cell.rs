//! Which dispatchers a prover links to. No I/O and no clock.
//!
//! The provers that link to the same two dispatchers are a *cell*, and those two share them out. Each
//! prover ranks the dispatchers for itself, so nothing assigns cells, a lost dispatcher's provers
//! spread over all its neighbours as its jobs do, and a new one moves no prover between two others.

use std::cmp::Reverse;

use tally_pool_link::rendezvous;

/// So few dispatchers share every prover. Each of three zones can then borrow from both others.
const MOST_IN_ONE_CELL: usize = 3;

/// One prover's order of the dispatchers: those of its zone, and then the rest.
#[derive(Default)]
pub struct Ranking {
    seed: u64,
    order: Vec<(Reverse<bool>, u64, u32)>,
    outsiders_tried: usize,
}

impl Ranking {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            ..Self::default()
        }
    }

    pub fn add(&mut self, dispatcher: u32, is_near: bool) {
        (self.order).push((
            Reverse(is_near),
            rendezvous(self.seed, dispatcher),
            dispatcher,
        ));
        self.order.sort_unstable();
    }

    /// The dispatchers that it keeps dialling.
    pub fn cell(&self) -> impl Iterator<Item = u32> + Clone {
        let size = if self.is_one_cell() {
            MOST_IN_ONE_CELL
        } else {
            2
        };
        self.order.iter().take(size).map(|it| it.2)
    }

    pub fn is_in_cell(&self, dispatcher: u32) -> bool {
        self.cell().any(|it| it == dispatcher)
    }

    /// The dispatcher that this one shares the prover with, unless all do.
    pub fn partner_of(&self, dispatcher: u32) -> Option<u32> {
        let partner = self.cell().find(|it| *it != dispatcher);
        partner.filter(|_| !self.is_one_cell())
    }

    /// Each dispatcher beyond the cell in turn, for a prover whose own do not answer.
    pub fn next_outsider(&mut self) -> Option<u32> {
        let outsiders = &self.order[self.cell().count()..];
        let turn = self.outsiders_tried.checked_rem(outsiders.len())?;
        self.outsiders_tried += 1;
        Some(outsiders[turn].2)
    }

    fn is_one_cell(&self) -> bool {
        self.order.len() <= MOST_IN_ONE_CELL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both kinds of node take turns in three zones.
    fn cells(dispatchers: u32) -> Vec<Vec<u32>> {
        let cell = |prover: u32| {
            let mut ranking = Ranking::new(prover.into());
            (0..dispatchers).for_each(|it| ranking.add(it, it % 3 == prover % 3));
            Vec::from_iter(ranking.cell())
        };
        (0..32_000).map(cell).collect()
    }

    #[test]
    fn each_of_33_dispatchers_gets_an_even_share_of_its_own_zones_links() {
        let mut links = [0; 33];
        for (prover, cell) in (0..).zip(cells(33)) {
            assert!(cell.len() == 2 && cell.iter().all(|it| it % 3 == prover % 3));
            cell.iter().for_each(|it| links[*it as usize] += 1);
        }
        assert!(
            links.iter().all(|it| (1750..2150).contains(it)),
            "{links:?}"
        );
    }

    #[test]
    fn a_new_dispatcher_brings_no_link_to_any_other() {
        for (before, after) in cells(32).iter().zip(cells(33)) {
            assert!(after.iter().all(|it| before.contains(it) || *it == 32));
        }
    }
}
