//! One node's metrics at one moment.

use std::collections::HashMap;

/// Metric values by name, labels included.
#[derive(Clone, Debug, Default)]
pub struct Reading(HashMap<String, f64>);

impl Reading {
    /// Reads the OpenMetrics text format, skipping any line that is not a value.
    pub fn parse(text: &str) -> Self {
        let value = |line: &str| {
            let (name, value) = line.strip_prefix("tally_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Self(text.lines().filter_map(value).collect())
    }

    /// A name without labels gives the total over all its labels.
    pub fn get(&self, name: &str) -> Option<f64> {
        let matches = |key: &str| key == name || key.split('{').next() == Some(name);
        let values = self
            .0
            .iter()
            .filter(|(key, _)| matches(key))
            .map(|(_, &value)| value);
        values.reduce(|a, b| a + b)
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// How much each counter grew. One that fell was reset by a restart, and counts from 0.
    pub fn since(&self, earlier: &Reading) -> Reading {
        let growth = |(name, &now): (&String, &f64)| {
            let before = earlier.0.get(name).copied().filter(|&before| before <= now);
            (name.clone(), now - before.unwrap_or(0.0))
        };
        Self(self.0.iter().map(growth).collect())
    }
}
