//! Which streams watch each key, so that a block costs one look-up for each row however many there are.

use foldhash::HashMap;

/// One table of millions would hold up every slice for a tenth of a second whenever it grew.
pub const TABLES: usize = 256;

/// A stream's place in the sets. It is used again once its stream has been swept out of every table.
pub type Slot = usize;

/// A bit for each of 64 slots.
pub type Slots = u64;
pub const PAGE: usize = Slots::BITS as usize;

/// Keys of `N` bytes. Each page of slots has its own tables, and most replicas need only the first.
#[derive(Default)]
pub struct Watchers<const N: usize> {
    pages: Vec<Vec<HashMap<[u8; N], Slots>>>,
}

pub fn page_and_bit(slot: Slot) -> (usize, Slots) {
    (slot / PAGE, 1 << (slot % PAGE))
}

impl<const N: usize> Watchers<N> {
    fn table(&mut self, page: usize, key: &[u8; N]) -> &mut HashMap<[u8; N], Slots> {
        if self.pages.len() <= page {
            self.pages
                .resize(page + 1, vec![HashMap::default(); TABLES]);
        }
        &mut self.pages[page][usize::from(key[0])]
    }

    /// Whether the slot did not watch it.
    pub fn add(&mut self, slot: Slot, key: &[u8; N]) -> bool {
        let (page, bit) = page_and_bit(slot);
        let slots = self.table(page, key).entry(*key).or_default();
        std::mem::replace(slots, *slots | bit) & bit == 0
    }

    /// Whether the slot watched it.
    pub fn remove(&mut self, slot: Slot, key: &[u8; N]) -> bool {
        let (page, bit) = page_and_bit(slot);
        let table = self.table(page, key);
        let Some(slots) = table.get_mut(key).filter(|slots| **slots & bit != 0) else {
            return false;
        };
        *slots &= !bit;
        if *slots == 0 {
            table.remove(key);
        }
        true
    }

    /// Calls `found` with the index of each key, rising, and each slot of `among` that watches it.
    pub fn find<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8; N]> + Clone,
        among: &[Slots],
        mut found: impl FnMut(Slot, u32),
    ) {
        let pages = self.pages.iter().zip(among).enumerate();
        for (page, (tables, among)) in pages.filter(|(_, (_, among))| **among != 0) {
            // With no other work between them, the look-ups' cache misses overlap.
            let look_up = |key: &[u8; N]| tables[usize::from(key[0])].get(key).map_or(0, |it| *it);
            let watchers = Vec::from_iter(keys.clone().map(look_up));
            for (slots, index) in watchers.into_iter().zip(0..) {
                let mut slots = slots & among;
                while slots != 0 {
                    found(page * PAGE + slots.trailing_zeros() as usize, index);
                    slots &= slots - 1;
                }
            }
        }
    }

    /// Takes `gone` out of one table of each page.
    pub fn sweep(&mut self, table: usize, gone: &[Slots]) {
        for (tables, gone) in (self.pages.iter_mut().zip(gone)).filter(|(_, gone)| **gone != 0) {
            let table = &mut tables[table];
            table.retain(|_, slots| {
                *slots &= !gone;
                *slots != 0
            });
            table.shrink_to(2 * table.len());
        }
    }
}
