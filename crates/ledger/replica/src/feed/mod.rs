//! What gateways and dispatchers are sent of each attested block.
//!
//! A gateway names what it watches, and `cutter` sends it slices. A dispatcher follows `headers`.
//! `service` admits both.

mod contents;
pub(crate) mod cutter;
mod headers;
pub(crate) mod service;
mod whole;

pub use self::{
    contents::{LedgerState, summarize},
    headers::Feed,
};
