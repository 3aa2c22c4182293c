//! `tally bench`: runs a workload of real wallets against a real cluster, and audits the result.
//!
//! A [`workload`] and its seed give a [`plan`]. The generator plays it and keeps a record, the
//! audit holds that record against the chain, and the output is made from both.

#[macro_use]
extern crate anstream;

mod accounts;
mod audit;
mod clock;
mod command;
pub mod connections;
mod cores;
pub mod draws;
pub mod gateway;
mod generator;
mod history;
pub mod ledger;
mod meter;
mod output;
mod own_address;
mod parts;
pub mod phones;
pub mod plan;
mod record;
mod servers;
mod setup;
mod told;
mod walks;
pub mod workload;

pub use accounts::Accounts;
pub use command::{Args, run};
