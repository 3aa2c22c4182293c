//! What keeps a network on one history when disks are lost or rolled back.

mod checked;
mod notary;

pub use notary::{Head, Notary, Objects, Term, Tip};
