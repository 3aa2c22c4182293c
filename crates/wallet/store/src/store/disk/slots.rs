//! Named files on a fixed set of slots. A browser opens, renames and removes a file only
//! asynchronously, and SQLite cannot wait. So the slots are opened once, and each begins with a label
//! that says which file it holds.
//!
//! A name belongs to the slot that has it on the newest label. So one synced label renames a file over
//! another, and a crash at any point leaves the name with one of the two, whole.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::BorshDeserialize;
use tally_config::files::{checked, with_checksum};

/// One sector, which a disk writes whole or not at all.
const LABEL_BYTES: usize = 512;
/// Where the file begins, so that no write to it shares a block with the label.
const START: u64 = 4096;

/// One file of the browser's private storage, which this worker alone has open.
pub trait Slot: Send + Sync {
    /// It reads less only at the end.
    fn read(&self, bytes: &mut [u8], at: u64) -> io::Result<usize>;
    fn write(&self, bytes: &[u8], at: u64) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    fn flush(&self) -> io::Result<()>;
}

/// Its slot is not used again while a clone lives, even if it has lost its name.
#[derive(Clone)]
pub(super) struct Contents(Arc<dyn Slot>);

impl Contents {
    pub fn read(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
        self.0.read(bytes, START + at)
    }

    pub fn write(&self, bytes: &[u8], at: u64) -> io::Result<()> {
        self.0.write(bytes, START + at)
    }

    pub fn length(&self) -> io::Result<u64> {
        Ok(self.0.size()?.saturating_sub(START))
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.truncate(START + length)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.flush()
    }

    #[cfg(target_family = "wasm")]
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn label(&self) -> io::Result<Option<(u64, String)>> {
        let mut label = [0; LABEL_BYTES];
        self.0.read(&mut label, 0)?;
        if label == [0; LABEL_BYTES] {
            return Ok(None);
        }
        // To take it for free would destroy what may be the wallet.
        let read = checked(&label).and_then(|mut it| BorshDeserialize::deserialize(&mut it).ok());
        read.map(Some)
            .ok_or_else(|| io::Error::other("the browser's storage is damaged"))
    }

    fn clear(&self) -> io::Result<()> {
        self.0.truncate(0)?;
        self.0.flush()
    }
}

pub(super) struct Slots {
    named: BTreeMap<PathBuf, Contents>,
    free: Vec<Contents>,
    /// The number on the newest label.
    labels: u64,
}

impl Slots {
    pub fn mount(slots: Vec<Arc<dyn Slot>>) -> io::Result<Self> {
        let slots = slots.into_iter().map(Contents);
        let mut slots = (slots.map(|it| Ok((it.label()?, it)))).collect::<io::Result<Vec<_>>>()?;
        slots.sort_by(|one, other| one.0.cmp(&other.0));
        let mut all = Self {
            named: BTreeMap::new(),
            free: Vec::new(),
            labels: 0,
        };
        for (label, slot) in slots {
            match label {
                None => all.free.push(slot),
                Some((number, name)) => {
                    all.labels = number;
                    all.give(name.into(), slot)?;
                }
            }
        }
        Ok(all)
    }

    pub fn names(&self) -> impl Iterator<Item = &PathBuf> {
        self.named.keys()
    }

    pub fn open(&self, name: &Path) -> io::Result<Contents> {
        Ok(self.named.get(name).ok_or(ErrorKind::NotFound)?.clone())
    }

    pub fn create(&mut self, name: &Path) -> io::Result<Contents> {
        if self.named.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let unused = (self.free.iter()).position(|it| Arc::strong_count(&it.0) == 1);
        let slot = self.free.remove(unused.ok_or(ErrorKind::StorageFull)?);
        if slot.0.size()? > 0 {
            slot.clear()?;
        }
        self.write_label(&slot, name)?;
        self.give(name.into(), slot.clone()).map(|()| slot)
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let slot = self.open(from)?;
        self.write_label(&slot, to)?;
        self.named.remove(from);
        self.give(to.into(), slot)
    }

    pub fn remove(&mut self, name: &Path) -> io::Result<()> {
        self.open(name)?.clear()?;
        self.free.extend(self.named.remove(name));
        Ok(())
    }

    fn write_label(&mut self, slot: &Contents, name: &Path) -> io::Result<()> {
        self.labels += 1;
        let name = name.to_str().ok_or(ErrorKind::InvalidFilename)?;
        let mut label = vec![0; LABEL_BYTES - 4];
        borsh::to_writer(&mut label[..], &(self.labels, name))?;
        slot.0.write(&with_checksum(label), 0)?;
        slot.sync()
    }

    fn give(&mut self, name: PathBuf, slot: Contents) -> io::Result<()> {
        if let Some(replaced) = self.named.insert(name, slot) {
            replaced.clear()?;
            self.free.push(replaced);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Mutex,
        atomic::{AtomicI64, Ordering::Relaxed},
    };

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// What is written, and what is flushed. It fails once the power has run out.
    struct Fake(Mutex<[Vec<u8>; 2]>, Arc<AtomicI64>);

    impl Fake {
        fn change(&self, change: impl FnOnce(&mut [Vec<u8>; 2])) -> io::Result<()> {
            if self.1.fetch_sub(1, Relaxed) <= 0 {
                return Err(io::Error::other("the power is cut"));
            }
            change(&mut self.0.lock().unwrap());
            Ok(())
        }
    }

    impl Slot for Fake {
        fn read(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
            let all = &self.0.lock().unwrap()[0];
            io::Read::read(&mut all.get(at as usize..).unwrap_or_default(), bytes)
        }

        fn write(&self, bytes: &[u8], at: u64) -> io::Result<()> {
            self.change(|[all, _]| {
                all.resize(all.len().max(at as usize + bytes.len()), 0);
                all[at as usize..][..bytes.len()].copy_from_slice(bytes);
            })
        }

        fn size(&self) -> io::Result<u64> {
            Ok(self.0.lock().unwrap()[0].len() as u64)
        }

        fn truncate(&self, size: u64) -> io::Result<()> {
            self.change(|[all, _]| all.resize(size as usize, 0))
        }

        fn flush(&self) -> io::Result<()> {
            self.change(|[all, flushed]| flushed.clone_from(all))
        }
    }

    fn fakes(power: &Arc<AtomicI64>) -> Vec<Arc<Fake>> {
        Vec::from_iter((0..3).map(|_| Arc::new(Fake(Mutex::default(), power.clone()))))
    }

    fn mount(fakes: &[Arc<Fake>]) -> io::Result<Slots> {
        struct Opened(Arc<Fake>);
        impl Slot for Opened {
            fn read(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
                self.0.read(bytes, at)
            }
            fn write(&self, bytes: &[u8], at: u64) -> io::Result<()> {
                self.0.write(bytes, at)
            }
            fn size(&self) -> io::Result<u64> {
                self.0.size()
            }
            fn truncate(&self, size: u64) -> io::Result<()> {
                self.0.truncate(size)
            }
            fn flush(&self) -> io::Result<()> {
                self.0.flush()
            }
        }
        let open = |it: &Arc<Fake>| Arc::new(Opened(it.clone())) as Arc<dyn Slot>;
        Slots::mount(fakes.iter().map(open).collect())
    }

    fn replace(slots: &mut Slots, version: u8) -> io::Result<()> {
        if slots.names().any(|it| it == "copy") {
            slots.remove("copy".as_ref())?;
        }
        let copy = slots.create("copy".as_ref())?;
        assert_eq!(copy.length()?, 0);
        copy.set_length(1)?;
        copy.write(&[version], 0)?;
        copy.sync()?;
        slots.rename("copy".as_ref(), "wallet".as_ref())
    }

    #[test]
    fn a_power_cut_leaves_a_replaced_file_as_it_was_or_as_it_was_to_be() {
        let (mut rng, power) = (StdRng::seed_from_u64(1), Arc::new(AtomicI64::new(99)));
        let (fakes, mut stored) = (fakes(&power), 0_u8);
        replace(&mut mount(&fakes).unwrap(), stored).unwrap();
        for _ in 0..5000 {
            power.store(rng.random_range(0..14), Relaxed);
            let next = stored.wrapping_add(1);
            let done = mount(&fakes).and_then(|mut it| replace(&mut it, next));
            for fake in &fakes {
                let both = &mut *fake.0.lock().unwrap();
                let kept = both[rng.random_range(0..2)].clone();
                *both = [kept.clone(), kept];
            }
            // A copy is looked at, so that the next mount meets what the cut has left.
            power.store(99, Relaxed);
            let copy = |it: &Arc<Fake>| Fake(it.0.lock().unwrap().clone().into(), power.clone());
            let slots = mount(&Vec::from_iter(fakes.iter().map(copy).map(Arc::new))).unwrap();
            let (wallet, mut found) = (slots.open("wallet".as_ref()).unwrap(), [0]);
            assert_eq!(wallet.read(&mut found, 0).unwrap(), 1);
            assert!(found == [next] || (found == [stored] && done.is_err()));
            [stored] = found;
        }
    }

    #[test]
    fn a_damaged_label_is_refused_and_its_slot_is_left_alone() {
        let fakes = fakes(&Arc::new(AtomicI64::new(99)));
        replace(&mut mount(&fakes).unwrap(), 7).unwrap();
        fakes[0].write(&[0xff], 13).unwrap();
        assert!(mount(&fakes).is_err());
        assert_eq!(fakes[0].size().unwrap(), START + 1);
    }

    #[test]
    fn a_removed_file_that_is_still_open_keeps_its_slot() {
        let mut slots = mount(&fakes(&Arc::new(AtomicI64::new(99)))[..1]).unwrap();
        let open = slots.create("old".as_ref()).unwrap();
        slots.remove("old".as_ref()).unwrap();
        assert!(slots.create("new".as_ref()).is_err());
        drop(open);
        slots.create("new".as_ref()).unwrap();
    }
}
