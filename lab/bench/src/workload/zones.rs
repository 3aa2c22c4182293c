//! How far apart the zones of the benchmark's own cluster are.

use std::time::Duration;

use serde::Deserialize;
use tally_node::Peer;

/// Longer than any way round the earth.
const LONGEST_MS: u16 = 1000;

/// Either one zone, or three with the round trips from a to b, from a to c and from b to c.
#[derive(Debug, Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Zones(Option<[Duration; 3]>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display("{}", char::from(b'a' + _0))]
pub struct Zone(u8);

impl TryFrom<Vec<f64>> for Zones {
    type Error = String;

    fn try_from(ms: Vec<f64>) -> Result<Self, String> {
        let is_possible = |ms: &f64| (0.0..=LONGEST_MS.into()).contains(ms);
        match <[f64; 3]>::try_from(ms) {
            Ok(ms) if ms.iter().all(is_possible) => {
                Ok(Self(Some(ms.map(|ms| Duration::from_secs_f64(ms) / 1000))))
            }
            _ => Err(format!(
                "expected [a to b, a to c, b to c], each of 0 to {LONGEST_MS} ms"
            )),
        }
    }
}

impl Zones {
    pub fn count(self) -> u32 {
        self.0.map_or(1, |pairs| pairs.len() as u32)
    }

    /// The nodes of each role go round the zones.
    pub fn of(self, node: Peer) -> Zone {
        Zone((node.index % self.count()) as u8)
    }

    /// Empty in a network of one zone.
    pub fn name_for(self, node: Peer) -> String {
        (self.0.map(|_| self.of(node).to_string())).unwrap_or_default()
    }

    pub fn round_trip(self, [one, other]: [Zone; 2]) -> Duration {
        match self.0 {
            Some(pairs) if one != other => pairs[usize::from(one.0 + other.0 - 1)],
            _ => Duration::ZERO,
        }
    }
}
