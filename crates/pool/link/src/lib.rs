//! The proving pool as a gateway sees it: [`Command`]s go in and [`Event`]s come out. Nothing here
//! does I/O or reads a clock.

mod types;

pub use types::*;
