//! The payment logic against the real kernel and ledger, in virtual time.

mod chain;
mod chains;
mod clocks;
mod currency;
mod devices;
mod holds;
mod leaps;
mod lists;
mod losses;
mod members;
mod notes;
mod outages;
mod payments;
mod policies;
mod pool;
mod preconditions;
mod random;
mod server;
mod store;
mod sweeps;
mod tiers;
mod turns;
mod upgrade;
mod verdicts;
mod voids;
mod world;
