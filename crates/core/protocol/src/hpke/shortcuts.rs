//! Lets a load generator stand in for the curve arithmetic of the wallets that it plays, which is
//! most of their cost. See `journal/bulk-load.md`.
//!
//! What a stand-in seals or signs is valid, and need not be secret. So one can be set only with the
//! feature `shortcuts`, for one thread, and for the length of one call. Without the feature, [`ask`]
//! is always `None`.

use crate::{Hash, PublicKey, SealingKey, Signature};

/// Each answer must be one that the curve allows. `None` leaves the work to the library.
pub trait Shortcuts: Send {
    fn sealing_key(&mut self, secret: &[u8; 32]) -> Option<SealingKey>;
    /// What the owner of `own` shares with the owner of `other`.
    fn agree(&mut self, own: &SealingKey, other: &SealingKey) -> Option<[u8; 32]>;
    /// An ephemeral key for one message, and what it shares with `to`.
    fn ephemeral(&mut self, to: &SealingKey) -> Option<(SealingKey, [u8; 32])>;
    fn public_key(&mut self, seed: &[u8; 32]) -> Option<PublicKey>;
    fn sign(&mut self, seed: &[u8; 32], digest: &Hash) -> Option<Signature>;
}

#[cfg(feature = "shortcuts")]
thread_local! {
    static TAKEN: std::cell::RefCell<Option<Box<dyn Shortcuts>>> = const { std::cell::RefCell::new(None) };
}

/// Runs `work`, in which this thread takes `shortcuts` if there are any. They are then handed back.
#[cfg(feature = "shortcuts")]
pub fn taking<T>(shortcuts: &mut Option<Box<dyn Shortcuts>>, work: impl FnOnce() -> T) -> T {
    struct Loan<'a>(&'a mut Option<Box<dyn Shortcuts>>);

    impl Drop for Loan<'_> {
        fn drop(&mut self) {
            *self.0 = TAKEN.replace(self.0.take());
        }
    }

    *shortcuts = TAKEN.replace(shortcuts.take());
    let _loan = Loan(shortcuts);
    work()
}

#[cfg(feature = "shortcuts")]
pub(crate) fn ask<T>(question: impl FnOnce(&mut dyn Shortcuts) -> Option<T>) -> Option<T> {
    TAKEN.with_borrow_mut(|it| question(it.as_deref_mut()?))
}

#[cfg(not(feature = "shortcuts"))]
pub(crate) fn ask<T>(_: impl FnOnce(&mut dyn Shortcuts) -> Option<T>) -> Option<T> {
    None
}
