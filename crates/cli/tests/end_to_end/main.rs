//! Tests that run the real program, as real processes on loopback.

mod bad_input;
mod balancers;
#[cfg(feature = "lab")]
mod bench;
mod credentials;
mod docs;
mod floods;
mod freshness;
mod gateway_rules;
mod gateways;
mod getting_started;
mod harness;
mod key_changes;
mod layering;
mod leaps;
mod links;
#[cfg(feature = "lab")]
mod live_page;
mod look_ups;
mod membership;
mod mirrors;
mod monitoring;
mod offering;
mod operations;
mod payments;
mod pool;
mod ports;
mod releases;
mod replicas;
mod scaling;
mod support;
mod wallets;
