//! The gateway's rules, in virtual time, against a small model of the ledger and the pool.

mod bounds;
mod chains;
mod chaos;
mod crowding;
mod disks;
mod expiries;
mod health;
mod lanes;
mod listening;
mod mirrors;
mod overload;
mod payments;
mod payrolls;
mod reads;
mod regions;
mod setbacks;
mod strangers;
mod watches;
mod world;
