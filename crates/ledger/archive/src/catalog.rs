//! Where each block's index is, and the list of heights that are on disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;
use tally_files::{Location, confirming_damage};

use crate::{
    files,
    slots::{Slot, Slots},
};

pub const FILE: &str = "catalog";
pub const HELD: &str = "held";
const HELD_VERSION: u32 = 1;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub index: Location,
    /// The length of the index's head.
    pub head_bytes: u32,
    /// The positions of the block's notes.
    pub positions: Range<u64>,
}

impl Slot for Listing {
    const BYTES: usize = 36;
}

pub struct Catalog {
    listings: Slots<Listing>,
    held_path: PathBuf,
}

impl Catalog {
    pub fn open(dir: &Path) -> io::Result<Self> {
        Ok(Self {
            listings: Slots::open(&dir.join(FILE))?,
            held_path: dir.join(HELD),
        })
    }

    /// For a block that should be there: a slot that cannot be read is damage.
    pub fn listing(&self, height: u64) -> io::Result<Listing> {
        let listing = self.listings.read(height)?;
        listing.ok_or_else(|| files::damaged("its slot in the catalog fails its checksum"))
    }

    /// The index must be durable already, so that every sound slot leads to a sound block.
    pub fn list(&self, height: u64, listing: &Listing) -> io::Result<()> {
        self.listings.write(height, listing)
    }

    /// The heights that were on disk at the last [`Self::save_held`]. The saved list only spares a
    /// start from reading every slot, which is what happens if the list is lost.
    pub fn load_held(&self) -> io::Result<RangeSet<u64>> {
        match confirming_damage(|| self.read_held()).map_err(files::naming(&self.held_path)) {
            Err(error) if files::is_damage(&error) => self.scan(),
            read => read,
        }
    }

    /// Makes these heights' slots durable, and then the list of them.
    pub fn save_held(&self, held: &RangeSet<u64>) -> io::Result<()> {
        self.listings.sync()?;
        let ranges: Vec<_> = held.iter().collect();
        let bytes = files::with_checksum(0, borsh::to_vec(&(HELD_VERSION, ranges))?);
        let temporary = self.held_path.with_extension(files::UNFINISHED);
        let replace = || {
            let mut file = File::create(&temporary)?;
            file.write_all(&bytes)?;
            files::finish(&file, &temporary, &self.held_path)
        };
        replace().map_err(files::naming(&self.held_path))
    }

    /// Forgets the blocks from `end` on, and lists the earlier ones of `held`.
    pub fn cut_back(&self, end: u64, mut held: RangeSet<u64>) -> io::Result<()> {
        self.listings.truncate(end)?;
        held.remove(end..u64::MAX);
        self.save_held(&held)
    }

    fn read_held(&self) -> io::Result<RangeSet<u64>> {
        let bytes = fs::read(&self.held_path)?;
        let mut content =
            files::checked(0, &bytes).ok_or_else(|| files::damaged("it fails its checksum"))?;
        files::check_version(u32::deserialize(&mut content)?, HELD_VERSION)?;
        let ranges: Vec<Range<u64>> = borsh::from_slice(content)?;
        Ok(ranges.into_iter().filter(|run| !run.is_empty()).collect())
    }

    fn scan(&self) -> io::Result<RangeSet<u64>> {
        let mut held = RangeSet::new();
        for height in 0..self.listings.end()? {
            if self.listings.read(height)?.is_some() {
                held.insert(height..height + 1);
            }
        }
        Ok(held)
    }
}
