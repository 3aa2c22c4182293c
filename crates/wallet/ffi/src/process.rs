//! What each process needs of its own. A fork copies memory but no thread, and Python forks freely.

use std::{
    mem::ManuallyDrop,
    process,
    sync::{Mutex, PoisonError},
};

use tokio::runtime::{Builder, Runtime};

use crate::error::WalletError;

/// It carries only the connections: each wallet has a thread of its own.
pub fn runtime() -> &'static Runtime {
    static RUNTIME: Mutex<Option<(u32, &'static Runtime)>> = Mutex::new(None);
    let mut newest = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    newest.take_if(|(owner, _)| *owner != process::id());
    let (_, runtime) = newest.get_or_insert_with(|| {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build();
        let runtime = runtime.expect("the system lets a thread start");
        (process::id(), Box::leak(Box::new(runtime)))
    });
    runtime
}

/// The Python package calls this in each forked child. It does nothing anywhere else.
#[uniffi::export]
fn drop_inherited_locks() {
    tally_wallet::Store::drop_inherited_locks();
}

/// A child would otherwise draw the same secrets as its parent and its siblings.
pub fn reseed() {
    let reseeded = rand::rng().reseed();
    reseeded.expect("the system has a source of randomness");
}

/// A value whose threads run in the process that made it. A child neither uses nor drops it.
pub struct Unforked<T> {
    owner: u32,
    value: ManuallyDrop<Option<T>>,
}

impl<T> Unforked<T> {
    pub fn new(value: T) -> Self {
        Self {
            owner: process::id(),
            value: ManuallyDrop::new(Some(value)),
        }
    }

    pub fn get(&self) -> Result<&T, WalletError> {
        let why = "this wallet was opened before a fork: release it there, and load it here";
        let value = self.value.as_ref().filter(|_| self.owner == process::id());
        value.ok_or_else(|| WalletError::Storage(why.to_owned()))
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.owner == process::id() {
            self.value.take();
        }
    }
}
