//! Exhaustive searches of small models of the lanes, each also with its rules broken in turn.

mod disks;
mod order;
mod weaving;

use std::{collections::HashSet, fmt::Debug, hash::Hash};

use tally_consensus::Position;

fn position(index: usize) -> Position {
    let index = index as u64;
    Position { term: 1, index }
}

/// Visits every state that `steps` can reach. Returns their number, or one that is not `sound`.
fn search<S: Clone + Eq + Hash + Debug>(
    first: S,
    steps: impl Fn(&S) -> Vec<S>,
    sound: impl Fn(&S) -> bool,
) -> Result<usize, String> {
    let (mut seen, mut open) = (HashSet::from([first.clone()]), vec![first]);
    while let Some(state) = open.pop() {
        if !sound(&state) {
            return Err(format!("{state:?}"));
        }
        let next = steps(&state).into_iter();
        open.extend(next.filter(|next| seen.insert(next.clone())));
    }
    println!("{} states", seen.len());
    Ok(seen.len())
}

/// Collects the states that follow one.
struct Steps<'a, S>(&'a S, Vec<S>);

impl<S: Clone> Steps<'_, S> {
    fn when(&mut self, is_possible: bool, change: impl FnOnce(&mut S)) {
        if is_possible {
            let mut next = self.0.clone();
            change(&mut next);
            self.1.push(next);
        }
    }
}
