//! Rows as a user names them: `2,5-9`.

use std::{ops::RangeInclusive, str::FromStr};

/// As a spreadsheet numbers them.
#[derive(Debug, Clone, Default)]
pub struct RowNumbers(Vec<RangeInclusive<usize>>);

impl RowNumbers {
    pub fn contains(&self, number: usize) -> bool {
        self.0.iter().any(|it| it.contains(&number))
    }

    /// The first end of a range that `is_row` denies.
    pub(super) fn find_stray(&self, is_row: impl Fn(usize) -> bool) -> Option<usize> {
        self.0
            .iter()
            .flat_map(|it| [*it.start(), *it.end()])
            .find(|it| !is_row(*it))
    }
}

impl FromStr for RowNumbers {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let range = first.trim().parse().ok()?..=last.trim().parse().ok()?;
            Some(range).filter(|it: &RangeInclusive<usize>| !it.is_empty())
        };
        let ranges = text.split(',').map(range).collect::<Option<_>>();
        ranges
            .map(Self)
            .ok_or("give the numbers of rows, such as 2,5-9")
    }
}
