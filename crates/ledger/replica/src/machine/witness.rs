//! Finds whether the log lacks a block that was committed before the start.

use std::collections::BTreeMap;

use tally_consensus::Witnessed;
use tally_history::HighWater;
use tally_protocol::Header;

/// How far the ledger had come by the end of each term. New blocks soon pass the height of any lost
/// one, even before a slow replay ends, but they are of later terms.
pub struct Replay(BTreeMap<u64, HighWater>);

impl Replay {
    pub fn from_checkpoint(header: &Header) -> Self {
        Self([(0, HighWater::of(header))].into())
    }

    pub fn handle_block(&mut self, term: u64, header: &Header) {
        self.0.insert(term, HighWater::of(header));
    }

    /// The block that is missing, once the replay has caught up.
    pub fn lacks(self, witnessed: Witnessed) -> Option<HighWater> {
        let (chain, height) = witnessed.high_water;
        let (_, reached) = self.0.range(..=witnessed.term).next_back()?;
        Some(HighWater { chain, height }).filter(|mark| mark > reached)
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn blocks_made_since_the_start_do_not_stand_in_for_lost_ones() {
        let genesis = TestNetwork::default().genesis.header();
        let lacks = |height| {
            let mut replay = Replay::from_checkpoint(&genesis);
            for (term, height) in [(1, 5), (3, 10), (4, 99)] {
                replay.handle_block(
                    term,
                    &Header {
                        height,
                        ..genesis.clone()
                    },
                );
            }
            let (high_water, term) = ((0, height), 3);
            replay.lacks(Witnessed { high_water, term }).is_some()
        };
        assert_eq!([0, 10, 11, 99].map(lacks), [false, false, true, true]);
    }
}
