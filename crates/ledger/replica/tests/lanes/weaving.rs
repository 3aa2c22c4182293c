//! The same logs give the same order, however their entries are interleaved on the way in, and
//! wherever a peer's checkpoint is taken up.

use tally_replica::lanes::{Braid, Reach, Strand};

use crate::position;

/// The last cut of lane 2 names batches that a restore lost. One cut falls behind an earlier one.
const CUTS: [[u64; 2]; 4] = [[1, 0], [3, 1], [2, 4], [4, 5]];
const ORDER: &str = "a|bp|q|cr|";

fn lanes() -> [Vec<Strand<char>>; 2] {
    let batch = |name| Strand::Batch(name, 1);
    [
        vec![
            batch('a'),
            Strand::Void,
            Strand::Skip(1),
            batch('b'),
            batch('c'),
        ],
        vec![batch('p'), batch('q'), Strand::Skip(4), batch('r')],
    ]
}

#[derive(Clone)]
struct Replica {
    braid: Braid<char>,
    delivered: [usize; 2],
    is_cutting: bool,
    order: String,
    /// What was placed at each close.
    closes: Vec<Vec<Reach>>,
}

impl Replica {
    fn new() -> Self {
        Self {
            braid: Braid::new(&[Reach::default(); 2]),
            delivered: [0; 2],
            is_cutting: false,
            order: String::new(),
            closes: Vec::new(),
        }
    }

    /// After the next entry of a log, if that can be delivered.
    fn after(&self, lane: u8) -> Option<Self> {
        let mut next = self.clone();
        if let Some(other) = usize::from(lane).checked_sub(1) {
            let strand = lanes()[other].get(self.delivered[other])?.clone();
            (next.braid).push(lane, position(self.delivered[other]), strand);
            next.delivered[other] += 1;
        } else {
            let cut = CUTS.get(self.closes.len()).filter(|_| !self.is_cutting)?;
            next.braid.handle_cut(cut);
            next.is_cutting = true;
        }
        next.order.extend(std::iter::from_fn(|| next.braid.poll()));
        if next.is_cutting && next.braid.is_done() {
            next.is_cutting = false;
            next.order.push('|');
            next.closes.push(next.braid.placed());
        }
        Some(next)
    }

    fn installing(&self, closes: &[Vec<Reach>]) -> Self {
        let mut next = self.clone();
        next.braid.jump_to(closes.last().unwrap());
        next.order = ORDER.split_inclusive('|').take(closes.len()).collect();
        (next.closes, next.is_cutting) = (closes.to_vec(), false);
        next
    }
}

fn explore(replica: &Replica, peer: &[Vec<Reach>], may_install: bool) {
    let next: Vec<_> = (0..3).filter_map(|lane| replica.after(lane)).collect();
    if next.is_empty() {
        assert_eq!((&*replica.order, &*replica.closes), (ORDER, peer));
    }
    next.iter().for_each(|it| explore(it, peer, may_install));
    for closes in (replica.closes.len() + 1..=peer.len()).filter(|_| may_install) {
        explore(&replica.installing(&peer[..closes]), peer, false);
    }
}

#[test]
fn every_interleaving_and_every_checkpoint_gives_the_same_blocks() {
    let step = |it: &Replica| (0..3).find_map(|lane| it.after(lane));
    let peer = std::iter::successors(Some(Replica::new()), step).last();
    explore(&Replica::new(), &peer.unwrap().closes, true);
}
