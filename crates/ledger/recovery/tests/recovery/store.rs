//! An object store in memory, which fails when it is told to.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
};

use tally_recovery::Objects;

#[derive(Default)]
pub struct Store {
    pub objects: RefCell<BTreeMap<String, Vec<u8>>>,
    /// Those under the mount point, or the real ones while the store `is_unmounted`.
    pub hidden: RefCell<BTreeMap<String, Vec<u8>>>,
    pub is_unmounted: Cell<bool>,
    /// It says that it has taken each write, and keeps none.
    pub drops_writes: Cell<bool>,
    pub location: &'static str,
    pub calls: Cell<u64>,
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

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.call()?;
        let (objects, prefix) = (self.objects.borrow(), format!("{folder}/"));
        let names = objects.keys().filter_map(|it| it.strip_prefix(&prefix));
        Ok(names.map(str::to_owned).collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.call()?;
        self.objects.borrow_mut().remove(name);
        Ok(())
    }

    fn location(&self) -> &str {
        self.location
    }
}
