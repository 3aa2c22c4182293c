//! Every nullifier seen so far, in a fixed amount of memory and with none of the ledger's code.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::mem;
use std::os::unix::fs::FileExt;

use foldhash::HashSet;
use rayon::prelude::*;
use smart_default::SmartDefault;
use tally_files::LazyFile;
use tally_protocol::{Nullifier, Parameters};
use tempfile::{NamedTempFile, TempPath};

/// Half of a digest: two honest ones agree there with a chance of 2^-128.
type Half = [u8; HALF_BYTES];
const HALF_BYTES: usize = 16;

#[derive(SmartDefault)]
pub(crate) struct Spent {
    eras: BTreeMap<u32, Era>,
    in_memory: usize,
    /// Enough that the claims of an era are nearly over before it goes to disk.
    #[default(Parameters::DEFAULT_ERA_SIZE as usize * 3 / 2)]
    limit: usize,
}

#[derive(Default)]
struct Era {
    in_memory: HashSet<Half>,
    /// A scratch file of sorted halves, and their count.
    on_disk: Option<(LazyFile, usize, TempPath)>,
}

impl Spent {
    /// Returns whether the nullifier is new.
    pub fn insert(&mut self, nullifier: &Nullifier) -> io::Result<bool> {
        let half = nullifier.digest.0.as_chunks().0[0];
        let era = self.eras.entry(nullifier.era).or_default();
        let is_new = !era.has_on_disk(&half)? && era.in_memory.insert(half);
        self.in_memory += usize::from(is_new);
        if self.in_memory > self.limit
            && let Some(largest) = self.eras.values_mut().max_by_key(|era| era.in_memory.len())
        {
            self.in_memory -= largest.in_memory.len();
            largest.move_to_disk()?;
        }
        Ok(is_new)
    }
}

impl Era {
    fn has_on_disk(&self, half: &Half) -> io::Result<bool> {
        let Some((file, count, _)) = &self.on_disk else {
            return Ok(false);
        };
        let file = file.open()?;
        let (mut open, mut found) = (0..*count, Half::default());
        while !open.is_empty() {
            let middle = open.start.midpoint(open.end);
            file.read_exact_at(&mut found, (middle * HALF_BYTES) as u64)?;
            if found == *half {
                return Ok(true);
            } else if found < *half {
                open.start = middle + 1;
            } else {
                open.end = middle;
            }
        }
        Ok(false)
    }

    fn move_to_disk(&mut self) -> io::Result<()> {
        let mut all = Vec::new();
        if let Some((file, count, _path)) = self.on_disk.take() {
            all.resize(count, Half::default());
            file.open()?.read_exact_at(all.as_flattened_mut(), 0)?;
        }
        all.extend(mem::take(&mut self.in_memory));
        all.par_sort_unstable();
        let mut file = NamedTempFile::with_prefix("tally-audit-")?;
        file.write_all(all.as_flattened())?;
        let path = file.into_temp_path();
        self.on_disk = Some((LazyFile::new(path.to_path_buf()), all.len(), path));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::Namespace;

    use super::*;

    #[test]
    fn a_repeat_is_found_in_memory_and_on_disk() {
        let mut spent = Spent {
            limit: 50,
            ..Spent::default()
        };
        let mut model = HashSet::default();
        for step in 0..5000_u32 {
            let (era, note) = (step % 7, step * step % 499);
            let digest = Namespace::Nullifier.hash(&note);
            let is_new = spent.insert(&Nullifier { era, digest }).unwrap();
            assert_eq!(is_new, model.insert((era, note)), "step {step}");
            let held = spent.eras.values().map(|era| era.in_memory.len());
            assert!(held.sum::<usize>() <= 50);
        }
        assert!(model.len() > 1000);
    }
}
