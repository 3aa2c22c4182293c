//! One lane. Its clients take turns, and its calls become overdue in the order in which they came.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use smart_default::SmartDefault;

use crate::{
    Client,
    limits::{LANE_BURST, LANE_BYTES},
    shares::Shares,
};

/// Calls are numbered as they come.
type Number = u64;

struct Queued<T> {
    call: T,
    client: Client,
    bytes: usize,
    came: Instant,
    /// Its client's next.
    next: Option<Number>,
}

/// One client's calls.
#[derive(Clone, Copy)]
struct List {
    first: Number,
    last: Number,
}

#[derive(SmartDefault)]
pub(super) struct Queue<T> {
    /// By number, from `first`. A call that has left is a gap, and there is none at the front.
    calls: VecDeque<Option<Queued<T>>>,
    first: Number,
    len: usize,
    /// Has the clients of `round`. One whose calls were all shed stays until its turn.
    lists: HashMap<Client, Option<List>>,
    round: VecDeque<Client>,
    #[default(Shares::new(LANE_BYTES))]
    bytes: Shares<Client>,
    /// When it was last empty.
    filled_at: Option<Instant>,
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn wait(&self, now: Instant) -> Duration {
        let oldest = self.calls.front().and_then(Option::as_ref);
        oldest.map_or(Duration::ZERO, |it| now - it.came)
    }

    pub fn push(&mut self, now: Instant, client: Client, bytes: usize, call: T) -> Option<T> {
        if !self.bytes.try_take(client.holder(), bytes) {
            return Some(call);
        }
        let number = self.first + self.calls.len() as Number;
        self.calls.push_back(Some(Queued {
            call,
            client,
            bytes,
            came: now,
            next: None,
        }));
        self.len += 1;
        self.filled_at.get_or_insert(now);
        let list = self.lists.entry(client).or_insert_with(|| {
            self.round.push_back(client);
            None
        });
        let first = list.map_or(number, |it| it.first);
        if let Some(before) = list.replace(List {
            first,
            last: number,
        }) {
            let last = self.calls[(before.last - self.first) as usize].as_mut();
            last.expect("a list ends with a waiting call").next = Some(number);
        }
        None
    }

    pub fn pop(&mut self) -> Option<T> {
        loop {
            let client = self.round.pop_front()?;
            let Entry::Occupied(list) = self.lists.entry(client) else {
                unreachable!("every client in the round has a list");
            };
            match *list.get() {
                Some(List { first, .. }) => {
                    self.round.push_back(client);
                    return Some(self.take(first));
                }
                None => _ = list.remove(),
            }
        }
    }

    /// A burst may wait until it has been worked off. As in CoDel, a queue that outlasts any burst is
    /// an overload, and is then kept short.
    pub fn pop_overdue(&mut self, now: Instant, longest_wait: Duration) -> Option<T> {
        let stands = now >= self.filled_at? + LANE_BURST;
        (stands && self.wait(now) >= longest_wait).then(|| self.take(self.first))
    }

    /// The call is its client's first.
    fn take(&mut self, number: Number) -> T {
        let it = (self.calls[(number - self.first) as usize].take()).expect("it is waiting");
        let list = (self.lists.get_mut(&it.client)).expect("a waiting call is in a list");
        debug_assert_eq!(list.map(|it| it.first), Some(number));
        *list = (list.zip(it.next)).map(|(list, first)| List { first, ..list });
        self.bytes.give_back(it.client.holder(), it.bytes);
        self.len -= 1;
        while self.calls.pop_front_if(|it| it.is_none()).is_some() {
            self.first += 1;
        }
        self.filled_at.take_if(|_| self.len == 0);
        if self.round.len() > 2 * self.len {
            self.round.retain(|client| self.lists[client].is_some());
            self.lists.retain(|_, list| list.is_some());
        }
        it.call
    }
}
