//! The dispatcher's rules, in virtual time.

mod accounts;
mod admission;
mod chaos;
mod leases;
mod overload;
mod pool;
