//! Sorts the log's entries into blocks. Whatever reads the log does it here, so all make the same blocks.

use std::mem;

use tally_consensus::Location;
use tally_ledger::Source;
use tally_protocol::{Close, Entry, Orders};

/// The entries since the last close.
#[derive(Default)]
pub struct Gathering {
    entries: Vec<Entry>,
    locations: Vec<Location>,
    orders: Vec<Orders>,
}

pub struct Gathered {
    /// The block's batches and directives, and where the log has each.
    pub entries: Vec<Entry>,
    pub locations: Vec<Location>,
    /// It has the orders, which are in no block.
    pub source: Source,
    pub close: Close,
}

impl Gathering {
    /// Takes the next checked entry, and gives the block if that closes it.
    pub fn take(&mut self, entry: Entry, location: Location) -> Option<Gathered> {
        match entry {
            Entry::Close(close) => return Some(mem::take(self).close(close)),
            Entry::Orders(orders) => self.orders.push(orders),
            Entry::Batch(_) | Entry::Directive(_) => {
                self.entries.push(entry);
                self.locations.push(location);
            }
        }
        None
    }

    /// The open block's so far. Its close may leave out a directive.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn close(mut self, close: Close) -> Gathered {
        for place in Entry::left_out_of(&self.entries) {
            self.entries.remove(place);
            self.locations.remove(place);
        }
        Gathered {
            entries: self.entries,
            locations: self.locations,
            source: Source::Log {
                orders: self.orders,
            },
            close,
        }
    }
}
