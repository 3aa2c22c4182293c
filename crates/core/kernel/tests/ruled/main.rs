//! The rules of accounts that have a policy. Each test names what a cheating wallet cannot do.

#[path = "../common/mod.rs"]
#[allow(dead_code)]
mod common;
mod forged;
mod passing;
mod recovery;
mod roles;
mod shop;
mod tiers;
mod upgraded;
mod vectors;
