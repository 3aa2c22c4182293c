//! A gateway sends a chain, each batch the child of the one before, and changes lanes at any
//! moment. Whatever it has let go of must be accepted, so no child may be judged before its parent.

use tally_replica::lanes::{Braid, Strand};

use crate::{Steps, position, search};

const BATCHES: u8 = 2;
const CHANGES: u8 = 2;
const LANES: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    LetsGoOnceStored,
    ResendsOnlyWhatIsUnstored,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Item {
    Batch(u8),
    Cut(Vec<u64>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stream {
    lane: usize,
    /// Sent, and not committed. They may still be, in order, after the gateway has left.
    on_the_way: Vec<u8>,
    /// Each committed batch, with the length of its log after it.
    stored: Vec<(u8, usize)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    logs: [Vec<Item>; LANES],
    cut: [usize; LANES],
    /// The last is the gateway's present one.
    streams: Vec<Stream>,
    let_go: u8,
    next: u8,
}

fn steps(world: &World, fault: Fault) -> Vec<World> {
    let mut steps = Steps(world, Vec::new());
    let (now, stream) = (world.streams.len() - 1, world.streams.last().unwrap());
    steps.when(world.next < BATCHES, |it| {
        it.streams[now].on_the_way.push(it.next);
        it.next += 1;
    });
    for lane in 0..LANES {
        steps.when(now < CHANGES.into(), |it| {
            it.next = match (fault, stream.stored.last()) {
                (Fault::ResendsOnlyWhatIsUnstored, Some((batch, _))) => batch + 1,
                _ => it.let_go,
            };
            it.streams[now].stored.clear();
            it.streams.push(Stream {
                lane,
                ..Stream::default()
            });
        });
    }
    for (number, stream) in world.streams.iter().enumerate() {
        steps.when(!stream.on_the_way.is_empty(), |it| {
            let (batch, log) = (stream.on_the_way[0], &mut it.logs[stream.lane]);
            log.push(Item::Batch(batch));
            it.streams[number].on_the_way.remove(0);
            if number == now {
                it.streams[number].stored.push((batch, log.len()));
            }
        });
    }
    for first in world.cut[1]..=world.logs[1].len() {
        for second in world.cut[2]..=world.logs[2].len() {
            steps.when([0, first, second] != world.cut, |it| {
                it.cut = [0, first, second];
                it.logs[0].push(Item::Cut(vec![first as u64, second as u64]));
            });
        }
    }
    for &(batch, length) in &stream.stored {
        let is_placed = stream.lane == 0 || length <= world.cut[stream.lane];
        steps.when(is_placed || fault == Fault::LetsGoOnceStored, |it| {
            it.let_go = it.let_go.max(batch + 1);
        });
    }
    steps.1
}

/// How much of the chain the ledger accepts, once everything that is committed has been cut.
fn accepted(world: &World) -> u8 {
    let mut braid = Braid::new(&[]);
    braid.widen(LANES);
    for (lane, log) in (0..).zip(&world.logs).skip(1) {
        for (index, item) in log.iter().enumerate() {
            braid.push(lane, position(index), Strand::Batch(item.clone(), 1));
        }
    }
    let mut order = Vec::new();
    for item in world.logs[0].iter().chain([&Item::Cut(braid.next_cut())]) {
        match item {
            Item::Batch(_) => order.push(item.clone()),
            Item::Cut(counts) => braid.handle_cut(counts),
        }
        order.extend(std::iter::from_fn(|| braid.poll()));
    }
    let judge = |next, item| next + u8::from(item == Item::Batch(next));
    order.into_iter().fold(0, judge)
}

fn search_with(fault: Fault) -> Result<usize, String> {
    let first = World {
        streams: vec![Stream {
            lane: 2,
            ..Stream::default()
        }],
        ..World::default()
    };
    let sound = |it: &World| accepted(it) >= it.let_go;
    search(first, |it| steps(it, fault), sound)
}

#[test]
fn no_child_passes_its_parent_when_a_gateway_changes_lanes() {
    search_with(Fault::None).unwrap();
}

#[test]
fn a_batch_that_is_stored_and_not_placed_must_be_sent_again() {
    search_with(Fault::LetsGoOnceStored).unwrap_err();
    search_with(Fault::ResendsOnlyWhatIsUnstored).unwrap_err();
}
