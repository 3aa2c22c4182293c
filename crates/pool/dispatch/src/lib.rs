//! The proving pool's dispatcher ([`machine`] is its logic and [`run`] its process), with the
//! clients that gateways ([`PoolClient`]) and the scaler ([`PoolAdmin`]) reach it by.

mod admin;
mod client;
pub mod machine;
mod server;
pub mod wire;

pub use admin::{PoolAdmin, Report};
pub use client::PoolClient;
pub use server::{Server, refusal::to_wire as refusal_to_wire, run};
