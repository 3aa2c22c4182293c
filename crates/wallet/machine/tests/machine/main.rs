//! The payment logic against the real kernel and ledger, in virtual time.

mod chain;
mod devices;
mod notes;
mod payments;
mod pool;
mod verdicts;
mod world;
