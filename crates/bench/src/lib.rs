//! `tally bench`: runs a workload of real wallets against a real cluster, and audits the result.

pub mod draws;
pub mod plan;
pub mod workload;
