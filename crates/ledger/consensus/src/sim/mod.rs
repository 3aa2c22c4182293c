//! The real replica, openraft included, on a simulated network and disk in virtual time.
//!
//! A run is a function of its seed. [`cases`] scripts the histories that break simpler gates,
//! [`service`] checks what callers rely on, and [`random`] draws faults.

mod cases;
mod changes;
mod disk;
mod machine;
mod network;
mod random;
mod regions;
mod runtime;
mod service;
mod world;

pub use self::runtime::Runtime;
