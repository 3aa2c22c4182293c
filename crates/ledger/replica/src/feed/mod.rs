//! What gateways and dispatchers are sent of each attested block.
//!
//! A gateway names what it watches, and `slicer` sends it slices. A dispatcher follows `headers`.
//! `service` admits both.

mod contents;
mod headers;
pub(crate) mod service;
pub(crate) mod slicer;
mod whole;

pub use self::{
    contents::{LedgerState, summarize},
    headers::Feed,
};
