//! A store that is slow, damaged, moved, or brought back as it once was.

use std::{collections::BTreeMap, mem};

use rand::seq::IteratorRandom;
use tally_recovery::{Notary, Recovery};

use crate::{operator::Resume, search::Without, store::Store, world::World};

impl World {
    /// Begins a reading, or ends the one that it has begun.
    pub fn read_notary_slowly(&mut self, replica: usize) {
        let reading = self.notary_of(replica).head().map_err(|it| it.to_string());
        let Some(process) = self.processes[replica].as_mut() else {
            return;
        };
        match process.late_reading.take() {
            Some(late) => _ = self.tell(replica, |it| it.handle_notary(late)),
            None => process.late_reading = Some(reading),
        }
    }

    /// Nothing is promised of what the damaged object held.
    pub fn damage_the_notary(&mut self) {
        let mut objects = self.notary.0.objects.borrow_mut();
        let Some((name, bytes)) = objects.iter_mut().choose(&mut self.random) else {
            return;
        };
        bytes.clear();
        if let Some(tip) = self.notarized
            && name.ends_with(&format!("{:020}-{:020}", tip.chain, tip.height))
        {
            self.notarized = None;
        }
        if !name.starts_with("tips") || self.notarized.is_none() {
            self.claimed = 0;
        }
    }

    /// It may be older or newer than the disks, or of another history.
    pub fn bring_back_the_notary(&mut self, objects: BTreeMap<String, Vec<u8>>) {
        if !objects.is_empty() {
            self.notary.0.set_unmounted(false);
            self.notary.0.objects.replace(objects);
            self.notary.0.delayed.take();
            (self.claimed, self.notarized) = (0, None);
        }
    }

    /// As the manual says, if all is well. Returns whether it did. While the old place
    /// `is_unmounted`, the operator mounts it again only if an alarm asks for that.
    pub fn move_the_notary(&mut self, is_unmounted: bool) -> Result<bool, &'static str> {
        let kill_chance = mem::take(&mut self.kill_chance);
        self.notary.0.fails_from.set(None);
        self.notary.0.set_unmounted(false);
        self.resume = Resume::Idle;
        let is_well = self.settle()?
            && self.settle()?
            && self.disks.iter().all(|it| it.old_place.is_none())
            && self
                .notary
                .head()
                .is_ok_and(|it| it.is_some_and(|it| it.tip.is_some()));
        if is_well {
            let (old_place, objects) = (self.former.len(), self.notary.0.objects.clone());
            let new = Notary(Store {
                objects,
                location: format!("place {old_place}"),
                ..Store::default()
            });
            self.former.push(mem::replace(&mut self.notary, new));
            self.former[old_place].0.set_unmounted(is_unmounted);
            (0..5).for_each(|it| self.kill(it));
            self.settle()?;
            self.settle()?;
            self.former[old_place].0.set_unmounted(false);
            (0..5).for_each(|it| self.retire_the_former(it));
        }
        self.kill_chance = kill_chance;
        Ok(is_well)
    }

    pub fn retire_the_former(&mut self, replica: usize) {
        let places = self.machine(replica).map(Recovery::former_notaries);
        for place in places.unwrap_or_default() {
            let former = self.former.iter().find(|it| it.0.location == place);
            if former.is_some_and(|it| self.lacks(Without::Retiring) || it.retire().is_ok()) {
                self.tell(replica, |it| it.handle_retired(&place));
            }
        }
    }
}
