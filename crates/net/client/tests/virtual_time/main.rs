//! The phone's machine against the gateway's real door, in virtual time.

mod frugal;
mod lateness;
mod overload;
mod races;
mod suspension;
mod world;
