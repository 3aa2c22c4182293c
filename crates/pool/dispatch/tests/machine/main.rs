//! The dispatcher's rules, in virtual time.

mod accounts;
mod admission;
mod balance;
mod chaos;
mod leases;
mod overload;
mod pool;
mod promises;
mod voids;
