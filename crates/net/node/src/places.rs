//! A port's places for connections. One address may have nearly all of them, as many phones can share
//! it, but gives them up to others once the port is full.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tally_api::serve::{Port, Source};

/// This last part of the places is for newcomers, while the connections that they displace end.
const RESERVED_PART: usize = 64;
/// One subscriber has all the IPv6 addresses with these bits.
const SUBSCRIBER_MASK: u128 = !0 << 64;

pub(crate) struct Places {
    pub capacity: usize,
    port: Arc<Port>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With those of displaced connections that have not ended yet.
    used: usize,
    serial: u64,
    holders: HashMap<IpAddr, Holder>,
    by_weight: BTreeSet<(usize, IpAddr)>,
}

struct Holder {
    weight: usize,
    /// Oldest first, each with its weight.
    places: BTreeMap<u64, (usize, Arc<Notice>)>,
    source: Arc<Source>,
}

#[derive(Default)]
struct Notice {
    is_given: AtomicBool,
    waker: AtomicWaker,
}

impl Places {
    pub fn new(capacity: usize, port: Arc<Port>) -> Arc<Self> {
        let state = Mutex::default();
        Arc::new(Self {
            capacity,
            port,
            state,
        })
    }

    pub fn free(&self) -> usize {
        self.capacity - self.state.lock().used
    }

    pub fn take(self: &Arc<Self>, address: IpAddr) -> Option<Place> {
        let address = match address.to_canonical() {
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() & SUBSCRIBER_MASK).into(),
            address => address,
        };
        let mut state = self.state.lock();
        if !state.make_room(self.capacity, address, 0, 1) {
            return None;
        }
        state.serial += 1;
        let (serial, notice) = (state.serial, Arc::<Notice>::default());
        let holder = state.holders.entry(address).or_insert_with(|| Holder {
            weight: 0,
            places: BTreeMap::new(),
            source: self.port.source(),
        });
        holder.places.insert(serial, (0, notice.clone()));
        let source = holder.source.clone();
        state.add(address, serial, 1);
        Some(Place {
            places: self.clone(),
            address,
            serial,
            weight: 1,
            notice,
            source,
        })
    }
}

impl State {
    /// For `more` places for a connection that `has` some already.
    fn make_room(&mut self, capacity: usize, address: IpAddr, has: usize, more: usize) -> bool {
        let Some(left) = capacity.checked_sub(self.used + more) else {
            return false;
        };
        if left >= capacity / RESERVED_PART {
            return true;
        }
        let held = self.holders.get(&address).map_or(0, |it| it.weight);
        let mut freed = 0;
        while freed < more
            && let Some(&(most, largest)) = self.by_weight.last()
            && most > held + more
            && let Some((&newest, _)) = self.holders[&largest].places.last_key_value()
            && let Some((weight, notice)) = self.remove(largest, newest)
        {
            notice.is_given.store(true, Relaxed);
            notice.waker.wake();
            freed += weight;
        }
        freed >= more || held == has
    }

    fn add(&mut self, address: IpAddr, serial: u64, more: usize) -> Option<()> {
        let holder = self.holders.get_mut(&address)?;
        holder.places.get_mut(&serial)?.0 += more;
        self.by_weight.remove(&(holder.weight, address));
        holder.weight += more;
        self.by_weight.insert((holder.weight, address));
        self.used += more;
        Some(())
    }

    fn remove(&mut self, address: IpAddr, serial: u64) -> Option<(usize, Arc<Notice>)> {
        let holder = self.holders.get_mut(&address)?;
        let (weight, notice) = holder.places.remove(&serial)?;
        self.by_weight.remove(&(holder.weight, address));
        holder.weight -= weight;
        if holder.places.is_empty() {
            self.holders.remove(&address);
        } else {
            self.by_weight.insert((holder.weight, address));
        }
        Some((weight, notice))
    }
}

/// One connection's, until it is dropped.
pub(crate) struct Place {
    places: Arc<Places>,
    address: IpAddr,
    serial: u64,
    weight: usize,
    notice: Arc<Notice>,
    pub source: Arc<Source>,
}

impl Place {
    /// Makes the connection count as `more` others too, if there is room.
    #[must_use]
    pub fn grow(&mut self, more: usize) -> bool {
        let mut state = self.places.state.lock();
        let has_grown = state.make_room(self.places.capacity, self.address, self.weight, more)
            && state.add(self.address, self.serial, more).is_some();
        self.weight += more * usize::from(has_grown);
        has_grown
    }

    /// Ready once the connection must end. Only the last task that asked is woken.
    pub fn poll_displaced(&self, context: &Context<'_>) -> Poll<()> {
        self.notice.waker.register(context.waker());
        match self.notice.is_given.load(Relaxed) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.places.state.lock();
        state.remove(self.address, self.serial);
        state.used -= self.weight;
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, task::Waker};

    use super::*;

    fn is_displaced(place: &Place) -> bool {
        (place.poll_displaced(&Context::from_waker(Waker::noop()))).is_ready()
    }

    /// Connects from `address` until it is refused. Displaced connections end at once.
    fn fill(places: &Arc<Places>, open: &mut Vec<Place>, address: &str) -> usize {
        let before = open.len();
        let taken = iter::from_fn(|| {
            open.push(places.take(address.parse().unwrap())?);
            open.retain(|it| !is_displaced(it));
            Some(())
        });
        let taken = taken.count();
        assert!(open.len() >= before);
        taken
    }

    #[test]
    fn one_address_may_have_nearly_all_places_until_others_want_their_share() {
        let (places, mut open) = (Places::new(640, Port::for_strangers()), Vec::new());
        assert_eq!(fill(&places, &mut open, "10.0.0.1"), 630);
        assert_eq!(fill(&places, &mut open, "::ffff:10.0.0.1"), 0);
        assert_eq!(fill(&places, &mut open, "2001:db8::1"), 315);
        assert_eq!(fill(&places, &mut open, "2001:db8::2"), 0);
        assert_eq!(fill(&places, &mut open, "10.0.0.2"), 210);
        drop(open);
        let state = places.state.lock();
        assert!(state.used == 0 && state.holders.is_empty() && state.by_weight.is_empty());
    }

    #[test]
    fn a_heavy_newcomer_displaces_its_weight_and_single_connections_are_never_displaced() {
        let (places, mut open) = (Places::new(640, Port::for_strangers()), Vec::new());
        fill(&places, &mut open, "10.0.0.1");
        assert!(!open[0].grow(7));
        let mut heavy = places.take([10, 0, 0, 2].into()).unwrap();
        assert!(heavy.grow(7));
        assert_eq!(open.iter().filter(|it| is_displaced(it)).count(), 8);
        drop((open, heavy));

        let single = |number: u32| places.take(IpAddr::V4(number.into()));
        let open: Vec<_> = (0..700).filter_map(single).collect();
        assert!(open.len() == 640 && !open.iter().any(is_displaced));
    }
}
