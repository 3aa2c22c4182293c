//! When a peer is slow or silent, and how long it is then left alone. It does no I/O.
//!
//! A peer is slow if it does far worse than another ([`Margin`]) for a while ([`Evidence`]). It
//! then has a [`Rest`], which doubles with each relapse. [`Health`] tracks its [`State`] by them. Since peers
//! are judged only against each other, nobody moves when all are slow.
//!
//! Both [`Evidence`] and [`Silence`] count the spans that their owner hands them and never read a
//! clock, so an owner that was itself frozen blames nobody for it.

mod silence;
mod slowness;
mod tracker;

pub use silence::Silence;
pub use slowness::{Evidence, Margin, Policy, Rest, Time};
pub use tracker::{Health, State};
