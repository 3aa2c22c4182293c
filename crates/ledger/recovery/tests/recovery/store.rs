//! An object store in memory, which fails when it is told to.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    io,
};

use tally_recovery::Objects;

#[derive(Default)]
pub struct Store {
    pub objects: RefCell<BTreeMap<String, Vec<u8>>>,
    /// Those under the mount point, or the real ones while the store `is_unmounted`.
    pub hidden: RefCell<BTreeMap<String, Vec<u8>>>,
    pub is_unmounted: Cell<bool>,
    /// It is unmounted just before this call.
    pub unmounts_at: Cell<Option<u64>>,
    /// It says that it has taken each write, and keeps none.
    pub drops_writes: Cell<bool>,
    pub location: String,
    pub calls: Cell<u64>,
    pub keeps_versions: bool,
    /// If so, their names, and how many of those listings have walked past.
    pub deleted: RefCell<BTreeSet<String>>,
    pub passed: Cell<usize>,
    /// Every call from this one on fails.
    pub fails_from: Cell<Option<u64>>,
    /// Writes that have failed, and may yet arrive.
    pub delayed: RefCell<Vec<(String, Vec<u8>)>>,
}

impl Store {
    pub fn deliver_delayed(&self) {
        for (name, bytes) in self.delayed.take() {
            self.objects.borrow_mut().entry(name).or_insert(bytes);
        }
    }

    pub fn set_unmounted(&self, is_unmounted: bool) {
        if self.is_unmounted.replace(is_unmounted) != is_unmounted {
            self.objects.swap(&self.hidden);
            self.delayed.take();
        }
    }

    fn call(&self) -> io::Result<()> {
        let number = self.calls.replace(self.calls.get() + 1);
        if self.unmounts_at.get() == Some(number) {
            self.set_unmounted(true);
        }
        match self.fails_from.get() {
            Some(first) if number >= first => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

impl Objects for Store {
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let (called, name) = (self.call(), name.to_owned());
        match called {
            Ok(()) if self.drops_writes.get() => {}
            Ok(()) => _ = self.objects.borrow_mut().entry(name).or_insert(bytes),
            Err(_) => self.delayed.borrow_mut().push((name, bytes)),
        }
        called
    }

    fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.call()?;
        Ok(self.objects.borrow().get(name).cloned())
    }

    fn list(&self, folder: &str, after: Option<&str>) -> io::Result<Vec<String>> {
        self.call()?;
        let (objects, prefix) = (self.objects.borrow(), format!("{folder}/"));
        let (start, deleted) = (
            format!("{prefix}{}", after.unwrap_or("")),
            self.deleted.borrow(),
        );
        let passed = deleted
            .range(start..)
            .take_while(|it| it.starts_with(&prefix));
        self.passed.set(self.passed.get() + passed.count());
        let names = objects.keys().filter_map(|it| it.strip_prefix(&prefix));
        Ok(names
            .filter(|it| Some(*it) > after)
            .map(str::to_owned)
            .collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.call()?;
        self.objects.borrow_mut().remove(name);
        if self.keeps_versions {
            self.deleted.borrow_mut().insert(name.to_owned());
        }
        Ok(())
    }

    fn location(&self) -> &str {
        &self.location
    }
}
