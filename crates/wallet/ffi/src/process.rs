//! What each process needs of its own. A fork copies memory but no thread, and Python forks freely.

use std::{
    mem::ManuallyDrop,
    process,
    sync::{Mutex, Once, PoisonError},
};

use tally_wallet::forks::{after_fork_in_child, after_fork_in_parent, before_fork};
use tokio::runtime::{Builder, Runtime};

use crate::error::WalletError;

/// It carries only the connections: each wallet has a thread of its own.
pub fn runtime() -> &'static Runtime {
    guard_forks();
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

/// From now on, a fork waits for the reads and writes of wallets' files that are under way.
#[expect(unsafe_code, reason = "the standard library has no hooks for forks")]
pub fn guard_forks() {
    static HOOKS: Once = Once::new();
    HOOKS.call_once(|| {
        let (parent, child) = (after_fork_in_parent, after_fork_in_child);
        // SAFETY: the hooks only sleep and use atomics.
        let code = unsafe { libc::pthread_atfork(Some(before_fork), Some(parent), Some(child)) };
        assert_eq!(code, 0, "the system has memory for the hooks");
    });
}

/// The Python package calls this in each forked child. It does nothing anywhere else.
#[uniffi::export]
fn drop_inherited_locks() {
    tally_wallet::Store::drop_inherited_locks();
    crate::callbacks::forget_parents_callbacks();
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
        value.ok_or_else(|| tally_wallet::Error::Storage(why.to_owned()).into())
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.owner == process::id() {
            self.value.take();
        }
    }
}
