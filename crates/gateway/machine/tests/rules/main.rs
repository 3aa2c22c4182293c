//! The gateway's rules, in virtual time, against a small model of the ledger and the pool.

mod bounds;
mod chains;
mod chaos;
mod crowding;
mod evidence;
mod expiries;
mod health;
mod lanes;
mod links;
mod listening;
mod lost_races;
mod mirrors;
mod network;
mod outages;
mod overload;
mod payments;
mod payrolls;
mod quotes;
mod reads;
mod regions;
mod rivals;
mod setbacks;
mod standby;
mod stops;
mod strangers;
mod world;
