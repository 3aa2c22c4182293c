//! Where a wallet's files are: in the system's folders, or in a browser's private storage.

#[cfg(target_family = "wasm")]
mod browser;
#[cfg(any(test, target_family = "wasm"))]
mod slots;
#[cfg(not(target_family = "wasm"))]
mod unix;
#[cfg(target_family = "wasm")]
mod vfs;

#[cfg(not(target_family = "wasm"))]
pub(crate) use self::unix::*;
#[cfg(target_family = "wasm")]
pub use self::{browser::*, slots::Slot};
