//! The stream of slices, from the replicas' real cutter.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tally_api::{AccountRow, pb};
use tally_gateway_machine::{Slice, StreamId};
use tally_ledger::Reservations;
use tally_protocol::{AccountReservations, Run};
use tally_watch::{AccountKey, KEPT_BLOCKS, Output, RegisterNews, State, Subscriptions};

use super::{BLOCK, Ledger, World};

/// The ledger after the last block that the cutter was given.
#[derive(Clone, Default)]
struct View(Rc<RefCell<(Rows, RegisterNews, Reservations)>>);

type Rows = BTreeMap<AccountKey, AccountRow>;

impl State for View {
    fn rows(&self, keys: &[AccountKey]) -> Vec<AccountRow> {
        let rows = &self.0.borrow().0;
        let row = |key| *rows.get(key).unwrap_or(&AccountRow::unopened(*key));
        keys.iter().map(row).collect()
    }

    fn register(&self) -> RegisterNews {
        self.0.borrow().1.clone()
    }

    fn reservations(&self, keys: &[AccountKey]) -> Vec<Arc<AccountReservations>> {
        let all = &self.0.borrow().2;
        keys.iter()
            .filter_map(|it| all.of(it).map(Into::into))
            .collect()
    }

    fn kept_by(&self, run: Run) -> Vec<AccountKey> {
        self.0.borrow().2.kept_by(run).collect()
    }
}

pub(super) struct Follower {
    stream: StreamId,
    replica: usize,
    cutter: Subscriptions<View>,
    view: View,
    /// The next block for the cutter.
    next: u64,
    /// They wait in the sockets while the link is cut or busy.
    inbound: Vec<pb::Interest>,
    outbound: VecDeque<Output>,
    last_arrival: Instant,
    /// When it began to send the large block.
    began: Option<Instant>,
}

impl Follower {
    /// Gives the cutter the blocks up to `newest`.
    fn catch_up(&mut self, ledger: &Ledger, newest: u64) {
        for height in self.next..=newest {
            let whole = &ledger.blocks[height as usize].whole;
            let mut view = self.view.0.borrow_mut();
            (view.0).extend(whole.contents.changes.iter().map(|row| (row.account, *row)));
            view.1 = whole.contents.register.clone();
            let block = &ledger.blocks[height as usize];
            view.2 = block.reservations.clone();
            drop(view);
            self.cutter.handle_lost_races(block.lost_races.clone());
            self.cutter.handle_block(whole.clone(), self.view.clone());
            self.next = height + 1;
            self.poll();
        }
    }

    fn poll(&mut self) {
        (self.outbound).extend(std::iter::from_fn(|| self.cutter.poll_output()));
    }
}

impl World {
    pub(super) fn follow(&mut self, stream: StreamId, replica: usize, opening: Vec<pb::Interest>) {
        let mut follower = Follower {
            stream,
            replica,
            cutter: Subscriptions::default(),
            view: View::default(),
            next: 0,
            inbound: opening,
            outbound: VecDeque::new(),
            last_arrival: self.now,
            began: None,
        };
        let frozen_at = self.figures().height.filter(|_| self.feed_is_frozen);
        let newest = self.height_at(replica);
        follower.catch_up(&self.ledger, frozen_at.map_or(newest, |it| it.min(newest)));
        self.follower = Some(follower);
        self.follows += 1;
        self.send_blocks();
    }

    pub(super) fn interest(&mut self, interest: pb::Interest) {
        if let Some(follower) = &mut self.follower {
            follower.inbound.push(interest);
            self.send_blocks();
        }
    }

    /// The replica ends the stream, and the ledger goes on for longer than another can replay.
    pub fn make_gap(&mut self) {
        (0..=KEPT_BLOCKS).for_each(|_| self.ledger.close(self.clock_ms()));
        self.break_feed();
    }

    pub fn break_feed(&mut self) {
        if let Some(Follower { stream, .. }) = self.follower.take() {
            self.gateway.handle_stream_ended(self.now, stream, None);
        }
    }

    /// The accounts and tags that the replica watches for the gateway.
    pub fn watches(&self) -> usize {
        self.follower.as_ref().map_or(0, |it| it.cutter.counts().1)
    }

    pub(super) fn send_blocks(&mut self) {
        let is_up = |it: &mut Follower| !self.replicas[it.replica].is_cut;
        let Some(mut it) = self.follower.take_if(is_up) else {
            return;
        };
        if !self.feed_is_frozen && self.stalled_cutter != Some(it.replica) {
            it.catch_up(&self.ledger, self.height_at(it.replica));
        }
        (it.inbound.drain(..)).for_each(|interest| it.cutter.handle_interest(0, &interest));
        it.poll();
        while let Some(mut output) = it.outbound.pop_front() {
            if let Output::Slice(_, slice) = &mut output
                && self.rows_are_frozen
                && !slice.first_rows.is_empty()
            {
                // Its block may go ahead, as it does when the rows are too many for one slice.
                let ahead = slice.block.take().map(|block| pb::Slice {
                    block: Some(block),
                    height: slice.height,
                    ..pb::Slice::default()
                });
                it.outbound.push_front(output);
                let Some(ahead) = ahead else { break };
                output = Output::Slice(0, ahead.into());
            }
            if let Output::Slice(_, slice) = &output
                && self.holds_up(slice, &mut it)
            {
                it.outbound.push_front(output);
                break;
            }
            it.last_arrival = it.last_arrival.max(self.now + self.round_trip(it.replica));
            let stream = it.stream;
            self.after(it.last_arrival - self.now, move |it| {
                it.deliver(stream, output)
            });
        }
        self.follower = Some(it);
    }

    fn holds_up(&mut self, slice: &pb::Slice, follower: &mut Follower) -> bool {
        if slice.block.is_none() {
            return false;
        }
        if self.feed_is_frozen {
            return Some(slice.height) > self.figures().height;
        }
        let large = self.large_block.filter(|it| it.0 == slice.height);
        let ends = large.map(|(_, time)| *follower.began.get_or_insert(self.now) + time);
        if self.now < self.feed_free || Some(self.now) < ends {
            let stream = follower.stream;
            for wait in [Duration::ZERO, BLOCK / 2] {
                self.after(wait, move |it| it.gateway.handle_feed_bytes(it.now, stream));
            }
            return true;
        }
        self.feed_free = self.now + self.block_time;
        false
    }

    fn deliver(&mut self, stream: StreamId, output: Output) {
        let Output::Slice(_, mut slice) = output else {
            return self.gateway.handle_stream_ended(self.now, stream, None);
        };
        if let Some(cut) = &mut slice.block {
            cut.leader = Some(self.leader as u32);
            self.items_fed += cut.indexes.len() + cut.note_indexes.len();
        }
        let slice = Slice::check(&self.headers, *slice).unwrap();
        self.gateway.handle_slice(self.now, stream, slice);
    }
}
