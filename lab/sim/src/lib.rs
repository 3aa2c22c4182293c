//! A whole Tally network in one thread and in virtual time, with every choice drawn from a seed.
//!
//! First one machine limps, and payments must go on. Then comes a storm of every fault at once, and
//! then a calm, in which every order must end and every note be claimed. Last, a machine limps
//! again. An oracle checks the promises throughout.
//!
//! Other scenes give the machines a capacity, and offer them more than that.
//!
//! Every decision is made by the product's own state machines. This crate stands in for what is
//! around them: sockets, timers and threads, and Raft, which `tally-consensus` simulates by itself.

mod accepted;
mod backlog;
mod business;
mod client;
mod clock;
mod crowd;
mod device;
mod disk;
mod door;
mod faults;
mod gateway;
mod log;
mod network;
mod oracle;
mod overload;
mod pool;
mod promised;
mod regions;
mod replica;
mod rivals;
mod rogue;
mod setting;
mod users;
mod world;

pub use accepted::leave_at_accepted;
pub use backlog::backlog_in_trouble;
pub use business::{business_among_forgers, business_in_a_storm, business_through_an_upgrade};
pub use crowd::{Fleet, Limp, Mix, Narrow, Report, Scene, Trouble, table_of_scenes};
pub use network::Capacity;
pub use overload::{Goodput, overload};
pub use regions::{RegionWaits, lose_a_region};
pub use rivals::rivals_in_a_storm;
pub use world::{Summary, run, run_with_mirrors, run_with_real_clients, slow_gateway};
