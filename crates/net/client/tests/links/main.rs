//! The client and the serving shell, over real sockets and TLS, against scripted servers.

mod budget;
mod charters;
mod clock;
mod datagrams;
mod failover;
mod full_links;
mod hang_ups;
mod listening;
mod one_failure;
mod paths;
mod servers;
mod slow;
mod stored;
