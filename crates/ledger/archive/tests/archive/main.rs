//! The archive against a model that keeps every block whole, in memory.

mod answers;
mod faults;
mod given_up;
mod ids;
mod model;
mod trimmed;
